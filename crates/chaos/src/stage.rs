//! What every part of a test shares, and running Loft's commands.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::Value;

use crate::history::{Event, Recorder, Run};
use crate::http::Http;
use crate::patience::Deadline;
use crate::session::Seat;
use crate::workload::Names;

const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Stage {
    pub loft: PathBuf,
    pub cluster_file: PathBuf,
    pub dir: PathBuf,
    pub patience: Duration,
    pub names: Names,
    pub recorder: Arc<Recorder>,
    pub http: Http,
    /// The token that the test edits with, if not the cluster file's.
    pub token: OnceLock<String>,
    pub runs: AtomicUsize,
    pub serial: AtomicU64,
    /// The hashes of the final exports whose lines are in the history already.
    pub final_exports: Mutex<HashSet<String>>,
}

/// A command's standard output if it succeeded, or else its standard error.
pub type Outcome = std::result::Result<String, String>;

impl Stage {
    /// A number that nobody else gets.
    pub fn next_serial(&self) -> u64 {
        self.serial.fetch_add(1, SeqCst) + 1
    }

    /// Numbers a new run, and records it.
    pub fn open_run(&self, seat: &Seat) -> Run {
        let (run, Seat { site, inherits, only_server, .. }) = (self.runs.fetch_add(1, SeqCst), seat.clone());
        self.recorder.record(Event::Opened { run, site, inherits, only_server });
        run
    }

    /// Writes a run's own cluster file.
    pub fn file_for(&self, run: Run, seat: &Seat) -> Result<PathBuf> {
        let path = self.dir.join(format!("run-{run}.json"));
        // Copying first keeps the file's permissions, which guard the secret.
        fs::copy(&self.cluster_file, &path)?;
        let mut cluster: Value = serde_json::from_slice(&fs::read(&path)?)?;
        let is_listed = |node: &Value| {
            seat.only_server.as_ref().is_none_or(|name| node["name"] == **name)
                && seat.sites_beyond.iter().all(|site| node["site"] != **site)
        };
        cluster["nodes"].as_array_mut().context("no nodes")?.retain(is_listed);
        if let Some(token) = self.token.get() {
            cluster["secret"] = token.as_str().into();
        }
        fs::write(&path, cluster.to_string())?;
        Ok(path)
    }

    /// Runs a command on the cluster.
    pub fn command(&self, words: &[&str]) -> Result<Outcome> {
        self.command_on(Some(&self.cluster_file), words)
    }

    /// Runs a command, which must end within the test's patience.
    pub fn command_on(&self, cluster_file: Option<&Path>, words: &[&str]) -> Result<Outcome> {
        let serial = self.next_serial();
        let [output, errors] = ["out", "err"].map(|kind| self.dir.join(format!("command-{serial}.{kind}")));
        let mut command = Command::new(&self.loft);
        command.args(words).stdout(File::create(&output)?).stderr(File::create(&errors)?);
        if let Some(file) = cluster_file {
            command.arg("--cluster").arg(file);
        }
        let mut process = command.spawn().context("cannot run loft")?;
        let what = format!("the end of `loft {}`; see {}", words.join(" "), errors.display());
        let status = insist(self.patience, || Ok(process.try_wait()?.ok_or_else(|| what.clone())));
        _ = process.kill();
        process.wait()?;
        // A backup that says what it lacks is judged by the rest, and so is a status that finds fault.
        let is_without = fs::read_to_string(&errors)?.contains("cannot say that it is without");
        let outcome = if let (_, Some(0), _)
        | ("backup", Some(3), _)
        | ("status", Some(3 | 4), _)
        | ("export" | "release", Some(3), true) = (words[0], status?.code(), is_without)
        {
            Ok(fs::read_to_string(&output)?)
        } else {
            Err(fs::read_to_string(&errors)?)
        };
        [output, errors].iter().try_for_each(fs::remove_file)?;
        Ok(outcome)
    }
}

/// Repeats an attempt for as long as it gives a cause to wait, and fails with the last cause once out of patience.
pub fn insist<T>(
    patience: Duration,
    attempt: impl FnMut() -> Result<std::result::Result<T, String>>,
) -> Result<T> {
    insist_by(Deadline::firm, patience, attempt)
}

/// The same, with either kind of deadline.
pub fn insist_by<T>(
    deadline: fn(Duration) -> Deadline,
    patience: Duration,
    mut attempt: impl FnMut() -> Result<std::result::Result<T, String>>,
) -> Result<T> {
    let deadline = deadline(patience);
    loop {
        match attempt()? {
            Ok(value) => return Ok(value),
            Err(cause) if deadline.left().is_zero() => bail!("after {patience:?}: {}", cause.trim()),
            Err(_) => sleep(RETRY_PAUSE),
        }
    }
}
