//! A real cluster on loopback, and other programs that must not outlive a benchmark.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

/// A program with its standard input and output piped, which is stopped when this is dropped.
pub struct Running(pub Child);

impl Running {
    /// Starts it.
    pub fn start(command: &mut Command) -> Result<Self> {
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        child.map(Self).with_context(|| format!("cannot start {command:?}"))
    }

    /// Waits for the line that it prints when it is ready.
    pub fn first_line(&mut self) -> Result<String> {
        let mut lines = BufReader::new(self.0.stdout.as_mut().expect("it is piped")).lines();
        Ok(lines.next().context("a server ended before it was ready")??)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // Not `kill`, because `loft up` has servers of its own to stop. It may have ended already.
        _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        _ = self.0.wait();
    }
}

/// Runs a program to a successful end, and returns its standard output.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let [printed, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(output.status.success(), "{command:?} ended with {}:\n{errors}{printed}", output.status);
    Ok(printed.into_owned())
}

/// One site of three servers, in a temporary folder.
pub struct Cluster {
    // Dropped before its folder.
    _up: Running,
    dir: TempDir,
    loft: PathBuf,
}

impl Cluster {
    /// Starts an empty cluster with the `loft` program at this path.
    pub fn up(loft: &Path) -> Result<Self> {
        let dir = TempDir::new()?;
        let mut command = Command::new(loft);
        let mut up =
            Running::start(command.args(["up", "--sites", "1", "--dir"]).arg(dir.path().join("data")))?;
        up.first_line()?;
        Ok(Self { _up: up, dir, loft: loft.into() })
    }

    /// A path in the temporary folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// A subcommand of `loft`, aimed at this cluster.
    pub fn command(&self, name: &str) -> Command {
        let mut command = Command::new(&self.loft);
        command.args([name, "--cluster"]).arg(self.path("data/cluster.json"));
        command
    }
}
