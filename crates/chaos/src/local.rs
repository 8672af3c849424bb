//! A real cluster on this machine, started by `loft up`, whose nodes can be killed, paused and started again.
//!
//! Every process that it starts ends when it is dropped. It signals a process only while that is known to be its own.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::roster::{Node, Roster};

const EXIT_PATIENCE: Duration = Duration::from_secs(60);

enum Process {
    /// A child of `loft up`.
    Original(u32),
    Restarted(Child),
}

impl Process {
    fn pid(&self) -> u32 {
        match self {
            Process::Original(pid) => *pid,
            Process::Restarted(child) => child.id(),
        }
    }

    fn is_running(&mut self) -> bool {
        match self {
            Process::Original(pid) => signal(*pid, None).is_ok(),
            Process::Restarted(child) => matches!(child.try_wait(), Ok(None)),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Process::Restarted(child) = self {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

fn wait_until(failure: &str, mut has_ended: impl FnMut() -> bool) -> Result<()> {
    let deadline = Instant::now() + EXIT_PATIENCE;
    while !has_ended() {
        ensure!(Instant::now() < deadline, "{failure}");
        sleep(Duration::from_millis(5));
    }
    Ok(())
}

pub(crate) fn signal(pid: u32, signal: impl Into<Option<Signal>>) -> Result<()> {
    ensure!(pid > 1, "{pid} is not the id of a process of this test");
    kill(Pid::from_raw(pid.try_into()?), signal).with_context(|| format!("cannot signal process {pid}"))
}

/// A running `loft up`, with its nodes.
pub struct LocalCluster {
    dir: PathBuf,
    up: Child,
    /// Its nodes, as they were first started.
    pub roster: Roster,
    present: Mutex<Roster>,
    /// The nodes that should be running, by name.
    processes: Mutex<HashMap<String, Process>>,
}

impl LocalCluster {
    /// Runs `loft up` on `dir` with these further arguments, and waits until it is ready.
    pub fn start(loft: &Path, dir: &Path, arguments: &[impl AsRef<str>]) -> Result<LocalCluster> {
        fs::create_dir_all(dir)?;
        let log = dir.join("up.log");
        let mut command = Command::new(loft);
        command.args(["up", "--allow-faults", "--dir"]).arg(dir).args(arguments.iter().map(AsRef::as_ref));
        Self::start_as(command.stderr(File::create(&log)?), dir, Duration::MAX)
            .map_err(|error| anyhow!("{error:#}: {}", fs::read_to_string(log).unwrap_or_default().trim()))
    }

    /// The same, for a `loft up --dir DIR` that the caller has put together, and that has so long to become ready.
    pub fn start_as(command: &mut Command, dir: &Path, patience: Duration) -> Result<LocalCluster> {
        let mut up = command.stdout(Stdio::piped()).spawn().context("cannot run loft up")?;
        let lines = BufReader::new(up.stdout.take().expect("it is piped")).lines().map_while(Result::ok);
        let (sender, ready) = mpsc::channel();
        std::thread::spawn(move || lines.for_each(|line| _ = sender.send(line)));
        let mut cluster = LocalCluster {
            dir: dir.to_owned(),
            up,
            roster: Roster::default(),
            present: Mutex::default(),
            processes: Mutex::default(),
        };
        match ready.recv_timeout(patience) {
            Ok(line) => ensure!(line.starts_with("ready"), "loft up said: {line}"),
            Err(RecvTimeoutError::Timeout) => bail!("loft up never became ready"),
            Err(RecvTimeoutError::Disconnected) => bail!("loft up failed ({})", cluster.up.wait()?),
        }
        cluster.roster = Roster::read(&cluster.file())?;
        cluster.present = Mutex::new(cluster.roster.clone());
        let processes = cluster.roster.pids().map(|(name, pid)| (name.clone(), Process::Original(pid)));
        cluster.processes = Mutex::new(processes.collect());
        Ok(cluster)
    }

    /// The same with TLS. `loft up` has no option for that, so it is switched on between two runs.
    pub(crate) fn start_with_tls(loft: &Path, dir: &Path, arguments: &[String]) -> Result<LocalCluster> {
        drop(LocalCluster::start(loft, dir, arguments)?);
        let output =
            Command::new(loft).args(["certificates", "--cluster"]).arg(dir.join("nodes.json")).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        let cluster = LocalCluster::start(loft, dir, arguments)?;
        ensure!(cluster.roster.authority().is_some(), "the cluster has started without TLS");
        Ok(cluster)
    }

    /// Kills the nodes that were restarted, and sends `loft up` the signal of this number unless it has ended. Returns how it ends.
    pub fn stop(&mut self, how: i32) -> Result<ExitStatus> {
        self.processes = Mutex::default();
        if self.up.try_wait()?.is_none() {
            signal(self.up.id(), Signal::try_from(how)?)?;
        }
        wait_until("loft up does not end", || !matches!(self.up.try_wait(), Ok(None)))?;
        Ok(self.up.wait()?)
    }

    /// The process of a node or a machine, unless that has been killed.
    pub fn pid(&self, name: &str) -> Option<u32> {
        self.processes.lock().unwrap().get(name).map(Process::pid)
    }

    /// Its cluster file.
    pub fn file(&self) -> PathBuf {
        self.dir.join("cluster.json")
    }

    /// Its nodes as they are now, with the commands that start them.
    pub(crate) fn present(&self) -> Roster {
        self.present.lock().unwrap().clone()
    }

    /// Starts a server that `loft cluster` has added, with the options of the first ones and the newest file.
    pub(crate) fn enlist(&self, mut node: Node) -> Result<Node> {
        let file = self.dir.join(format!("{}.json", node.name));
        fs::copy(self.file(), &file)?;
        (node.dir, node.command) = (self.dir.join(&node.name), self.roster.nodes[0].command.clone());
        for (option, value) in [("--cluster", &*file), ("--dir", &node.dir), ("--name", node.name.as_ref())] {
            let place = node.command.iter().position(|word| word == option).context("an unknown command")?;
            node.command[place + 1] = value.display().to_string();
        }
        self.restart(&node, None)?;
        self.present.lock().unwrap().nodes.push(node.clone());
        Ok(node)
    }

    /// From now on this node may end by itself, and is no victim of faults.
    pub(crate) fn dismiss(&self, node: &Node) {
        self.present.lock().unwrap().nodes.retain(|other| other.name != node.name);
    }

    /// How many lines of the nodes' logs hold this text.
    pub(crate) fn count_in_logs(&self, text: &str) -> Result<usize> {
        let mut count = 0;
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "log") {
                count += String::from_utf8_lossy(&fs::read(path)?).matches(text).count();
            }
        }
        Ok(count)
    }

    /// Fails if a node has ended that was not killed.
    pub fn check_alive(&self) -> Result<()> {
        for (name, process) in self.processes.lock().unwrap().iter_mut() {
            let is_dismissed = || self.present().nodes.iter().all(|node| node.name != *name);
            ensure!(
                process.is_running() || is_dismissed(),
                "node {name} ended by itself; see {}",
                self.log(name).display()
            );
        }
        Ok(())
    }

    /// Kills these nodes at once with SIGKILL, and waits until they are gone.
    pub fn kill(&self, nodes: &[&Node]) -> Result<()> {
        let mut processes = self.processes.lock().unwrap();
        let mut dying: Vec<_> = nodes.iter().filter_map(|node| processes.remove(&node.name)).collect();
        for process in &mut dying {
            if process.is_running() {
                let _ = signal(process.pid(), Signal::SIGKILL);
            }
        }
        wait_until("a killed node does not end", || !dying.iter_mut().any(Process::is_running))
    }

    /// Stops these nodes with SIGSTOP, or lets them go on.
    pub fn set_paused(&self, nodes: &[&Node], paused: bool) -> Result<()> {
        self.check_alive()?;
        let processes = self.processes.lock().unwrap();
        let pids = nodes.iter().filter_map(|node| processes.get(&node.name)).map(Process::pid);
        pids.into_iter()
            .try_for_each(|pid| signal(pid, if paused { Signal::SIGSTOP } else { Signal::SIGCONT }))
    }

    /// Starts a killed node again. With `file_limit_kib`, its writes fail once a file reaches about that size.
    pub fn restart(&self, node: &Node, file_limit_kib: Option<u64>) -> Result<()> {
        let mut argv = node.command.clone();
        let mut log = self.log(&node.name);
        if let Some(limit_kib) = file_limit_kib {
            let script = format!("trap '' XFSZ; ulimit -f {}; exec \"$@\"", limit_kib * 2);
            argv.splice(0..0, ["sh".into(), "-c".into(), script, "sh".into()]);
            log.set_extension("full.log");
        }
        let log = File::options().create(true).append(true).open(log)?;
        let (program, arguments) = argv.split_first().context("the cluster file gives no command")?;
        let mut command = Command::new(program);
        let child =
            command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        self.processes.lock().unwrap().insert(node.name.clone(), Process::Restarted(child));
        Ok(())
    }

    /// Loses whatever the first of each pair sends to the second, in place of any earlier cuts. Each name is a
    /// node's or a site's. Nodes notice within some tens of milliseconds.
    pub fn cut(&self, links: &[(&str, &str)]) -> Result<()> {
        self.impair(links, &[])
    }

    /// The same, and delays each `fsync` of these servers by so many milliseconds.
    pub fn impair(&self, links: &[(&str, &str)], disks: &[(&str, u64)]) -> Result<()> {
        let entries = links.iter().map(|it| json!(it)).chain(disks.iter().map(|it| json!(it)));
        let draft = self.dir.join("cuts.new");
        fs::write(&draft, Value::from_iter(entries).to_string())?;
        Ok(fs::rename(draft, self.dir.join("cuts.json"))?)
    }

    /// Adds rules to those for the lines between sites, for as long as `meanwhile` takes.
    pub(crate) fn with_lines(
        &self,
        rules: impl Iterator<Item = Value>,
        meanwhile: impl FnOnce(),
    ) -> Result<()> {
        let (file, draft) = (self.dir.join("lines.json"), self.dir.join("lines.new"));
        let usual: Vec<Value> =
            if file.exists() { serde_json::from_slice(&fs::read(&file)?)? } else { Vec::new() };
        let write =
            |rules: Value| fs::write(&draft, rules.to_string()).and_then(|()| fs::rename(&draft, &file));
        write(usual.iter().cloned().chain(rules).collect())?;
        meanwhile();
        Ok(write(usual.into())?)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let _ = self.stop(Signal::SIGTERM as i32);
        let _ = self.up.wait();
    }
}
