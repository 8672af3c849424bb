//! The node processes that `loft up` starts. None outlives it: each stops when its standard input closes.

use std::fs::{self, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use futures_util::future::select_all;
use tokio::process::{Child, ChildStdin, Command};

struct Running {
    name: String,
    log: PathBuf,
    child: Child,
    /// Kept apart because waiting for a child closes the pipe that it still holds.
    _stdin: Option<ChildStdin>,
}

#[derive(Default)]
pub struct Children(Vec<Running>);

impl Children {
    /// Starts a node, with its output appended to `NAME.log` in `dir`, and gives its process id.
    pub fn start(&mut self, name: &str, command: &[String], dir: &Path) -> Result<Option<u32>> {
        let log = dir.join(format!("{name}.log"));
        let output = OpenOptions::new().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot open {}", log.display()))?;
        let mut child = Command::new(&command[0])
            .args(&command[1..])
            .arg("--supervised")
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("cannot start node {name}"))?;
        let pid = child.id();
        self.0.push(Running { name: name.into(), log, _stdin: child.stdin.take(), child });
        Ok(pid)
    }

    /// Waits for the next node to end, and says how it did, and whether that is because the cluster has removed it.
    pub async fn next_exit(&mut self) -> Result<(String, bool)> {
        if self.0.is_empty() {
            return std::future::pending().await;
        }
        let (status, index, _) =
            select_all(self.0.iter_mut().map(|running| Box::pin(running.child.wait()))).await;
        let (status, Running { name, log, .. }) = (status?, self.0.remove(index));
        let output = fs::read_to_string(&log).unwrap_or_default();
        let last_words = output.lines().last().filter(|_| status.code().is_some_and(|code| code != 0));
        let last_words = last_words.map(|line| format!(": {line}")).unwrap_or_default();
        let exit = format!("node {name} stopped ({status}; its log is {}){last_words}", log.display());
        Ok((exit, status.code() == Some(loft_node::REMOVED.into())))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Kills every node and waits for it. A server has nothing to finish first: all that it has promised is on disk.
    pub async fn stop(mut self) -> Result<()> {
        for running in &mut self.0 {
            running.child.start_kill()?;
        }
        for running in &mut self.0 {
            running.child.wait().await?;
        }
        Ok(())
    }
}
