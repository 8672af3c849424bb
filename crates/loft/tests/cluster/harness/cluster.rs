//! A cluster under `loft up`, known only through `cluster.json` and the commands.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use loft_chaos::LocalCluster;
use loft_cluster::{ClusterFile, Node};
use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::{Copy, PATIENCE, eventually, loft};

pub struct Cluster {
    pub file: ClusterFile,
    up: LocalCluster,
    root: TempDir,
}

impl Cluster {
    pub fn start(options: &[&str]) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), options)
    }

    /// Runs `loft up --dir ROOT/cluster`.
    pub fn start_in(root: TempDir, options: &[&str]) -> Self {
        Self::start_as(loft(), root, options)
    }

    pub fn start_as(program: Command, root: TempDir, options: &[&str]) -> Self {
        let (up, file) = up(program, &root.path().join("cluster"), options);
        Self { file, up, root }
    }

    /// Runs `loft up` again, after [`Self::stop`].
    pub fn reopen(&mut self, options: &[&str]) {
        (self.up, self.file) = up(loft(), &self.dir(), options);
    }

    /// Signals `loft up`, waits for it and for every node to end, and returns whether it reported success.
    pub fn stop(&mut self, how: Signal) -> bool {
        let succeeded = self.up.stop(how.as_raw()).unwrap().success();
        for node in &self.file.nodes {
            let is_free = || File::open(self.folder(&node.name)).unwrap().try_lock().is_ok();
            eventually("each node has let go of its folder", is_free);
            eventually("each port is closed", || std::net::TcpStream::connect(&node.address).is_err());
        }
        succeeded
    }

    pub fn dir(&self) -> PathBuf {
        self.root.path().join("cluster")
    }

    pub fn path(&self) -> PathBuf {
        self.dir().join("cluster.json")
    }

    pub fn node(&self, name: &str) -> &Node {
        self.file.nodes.iter().find(|node| node.name == name).unwrap()
    }

    pub fn folder(&self, name: &str) -> PathBuf {
        self.node(name).dir.clone().unwrap()
    }

    /// A machine or a node, with the command that [`Self::file`] has for it now.
    fn launch(&self, name: &str) -> loft_chaos::Node {
        let machine = self.file.machines.iter().find(|machine| machine.name == name);
        let command = machine.map_or_else(|| &self.node(name).command, |it| &it.command).clone();
        loft_chaos::Node { name: name.into(), command, ..Default::default() }
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.up.pid(name).unwrap()
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.dir().join(format!("{name}.log"))).unwrap_or_default()
    }

    pub fn copy(&self, site: &str) -> Copy {
        Copy::open(&self.path(), site)
    }

    /// A copy that knows of no other server than this one.
    pub fn copy_of(&self, name: &str) -> Copy {
        let path = self.root.path().join(format!("only-{name}.json"));
        ClusterFile { nodes: vec![self.node(name).clone()], ..self.file.clone() }.write(&path).unwrap();
        Copy::open(&path, &self.node(name).site)
    }

    pub fn kill(&mut self, name: &str) {
        let pid = Pid::from_raw(self.pid(name) as i32).unwrap();
        assert!(test_kill_process(pid).is_ok(), "{name} has ended by itself");
        self.up.kill(&[&self.launch(name)]).unwrap();
    }

    /// Runs the node's `command`.
    pub fn restart(&mut self, name: &str) {
        self.up.restart(&self.launch(name), None).unwrap();
    }

    /// Drops all that each pair's first node or site sends to its second. It needs `--allow-faults`.
    pub fn cut(&self, pairs: &[(&str, &str)]) {
        self.up.cut(pairs).unwrap();
    }

    /// Delays each `fsync` of a server, in place of any cuts.
    pub fn slow_disk(&self, name: &str, delay_ms: u64) {
        self.up.impair(&[], &[(name, delay_ms)]).unwrap();
    }

    pub fn status(&self) -> Value {
        let output =
            loft().args(["status", "--json", "--no-digests", "--cluster"]).arg(self.path()).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(status["healthy"], output.status.success());
        status
    }

    pub fn status_of(&self, name: &str) -> Value {
        self.status()["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) {
        eventually("every node serves", || self.status()["healthy"] == true);
    }
}

fn up(mut program: Command, dir: &Path, options: &[&str]) -> (LocalCluster, ClusterFile) {
    program.args(["up", "--dir"]).arg(dir).args(options).stderr(Stdio::inherit());
    let up = LocalCluster::start_as(&mut program, dir, PATIENCE).unwrap();
    (up, ClusterFile::read(&dir.join("cluster.json")).unwrap())
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let status = loft().args(["status", "--cluster"]).arg(self.path()).output();
            eprintln!("{}", String::from_utf8_lossy(&status.map(|it| it.stdout).unwrap_or_default()));
            self.file.nodes.iter().for_each(|node| eprintln!("--- {}\n{}", node.name, self.log(&node.name)));
        }
    }
}
