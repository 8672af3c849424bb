//! A cluster under `loft up`, known only through `cluster.json` and the commands.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use loft_cluster::{ClusterFile, Node};
use rustix::process::{Pid, Signal, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::{Copy, PATIENCE, Process, eventually, loft, signal};

pub struct Cluster {
    pub file: ClusterFile,
    up: Process,
    restarted: HashMap<String, Process>,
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
        Self { file, up, restarted: HashMap::new(), root }
    }

    /// Runs `loft up` again, after [`Self::stop`].
    pub fn reopen(&mut self, options: &[&str]) {
        (self.up, self.file) = up(loft(), &self.dir(), options);
    }

    /// Signals `loft up`, waits for it and for every node to end, and returns whether it reported success.
    pub fn stop(&mut self, how: Signal) -> bool {
        self.restarted.clear();
        signal(self.up.child.id(), how);
        let succeeded = self.up.wait();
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

    /// The first process of a machine or a node, and its command.
    fn launch(&self, name: &str) -> (Option<u32>, &[String]) {
        match self.file.machines.iter().find(|machine| machine.name == name) {
            Some(machine) => (machine.pid, &machine.command),
            None => (self.node(name).pid, &self.node(name).command),
        }
    }

    pub fn pid(&self, name: &str) -> u32 {
        self.restarted.get(name).map_or(self.launch(name).0.unwrap(), |process| process.child.id())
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
        if self.restarted.remove(name).is_none() {
            let pid = self.pid(name);
            signal(pid, Signal::KILL);
            eventually("the node is gone", || test_kill_process(Pid::from_raw(pid as i32).unwrap()).is_err());
        }
    }

    /// Runs the node's `command`.
    pub fn restart(&mut self, name: &str) {
        let command = self.launch(name).1;
        let log = File::options().append(true).open(self.dir().join(format!("{name}.log"))).unwrap();
        let process = Process::start(Command::new(&command[0]).args(&command[1..]).stderr(log));
        self.restarted.insert(name.into(), process);
    }

    /// Drops all that each pair's first node or site sends to its second. It needs `--allow-faults`.
    pub fn cut(&self, pairs: &[(&str, &str)]) {
        self.set_faults(&serde_json::json!(pairs));
    }

    /// Delays each `fsync` of a server, in place of any cuts.
    pub fn slow_disk(&self, name: &str, delay_ms: u64) {
        self.set_faults(&serde_json::json!([[name, delay_ms]]));
    }

    fn set_faults(&self, list: &Value) {
        let draft = self.dir().join("cuts.draft");
        fs::write(&draft, list.to_string()).unwrap();
        fs::rename(draft, self.dir().join("cuts.json")).unwrap();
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

fn up(mut program: Command, dir: &Path, options: &[&str]) -> (Process, ClusterFile) {
    let up = Process::start(program.args(["up", "--dir"]).arg(dir).args(options));
    let line = up.lines.recv_timeout(PATIENCE).expect("`loft up` never became ready");
    assert!(line.starts_with("ready"), "{line}");
    (up, ClusterFile::read(&dir.join("cluster.json")).unwrap())
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let status = loft().args(["status", "--cluster"]).arg(self.path()).output();
            eprintln!("{}", String::from_utf8_lossy(&status.map(|it| it.stdout).unwrap_or_default()));
            self.file.nodes.iter().for_each(|node| eprintln!("--- {}\n{}", node.name, self.log(&node.name)));
        }
        if let Ok(None) = self.up.child.try_wait() {
            signal(self.up.child.id(), Signal::TERM);
            _ = self.up.child.wait();
        }
    }
}
