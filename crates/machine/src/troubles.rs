//! What a machine finds wrong with its disk and its children, so that the planner can move servers away.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

/// Failures that are closer together than this belong to one streak. It is over the longest pause before a new start.
const STREAK_GAP: Duration = Duration::from_secs(60);
const STREAK_FAILURES: u32 = 3;
const PROBE_INTERVAL: Duration = Duration::from_secs(25);
/// With less free than this, and than a twentieth of it, a disk is full.
const MIN_FREE_BYTES: u64 = 256 << 20;

/// By layout, how often its child has failed in a row, and when last.
#[derive(Default)]
pub struct Failures(Mutex<BTreeMap<String, (u32, Instant)>>);

impl Failures {
    pub fn note(&self, id: &str) {
        let mut streaks = self.0.lock().expect("a panic ends the process");
        streaks.retain(|_, (_, last)| last.elapsed() < STREAK_GAP);
        let count = streaks.get(id).map_or(0, |&(count, _)| count);
        streaks.insert(id.into(), (count.saturating_add(1), Instant::now()));
    }

    pub fn failing(&self) -> BTreeSet<String> {
        let streaks = self.0.lock().expect("a panic ends the process");
        let long = streaks
            .iter()
            .filter(|(_, (count, last))| *count >= STREAK_FAILURES && last.elapsed() < STREAK_GAP);
        long.map(|(id, _)| id.clone()).collect()
    }
}

/// Tries the disk between reports, so that one which hangs holds up none.
#[derive(Default)]
pub struct DiskProbe {
    last: Option<(Instant, JoinHandle<io::Result<()>>)>,
    has_failed: bool,
}

impl DiskProbe {
    /// Whether the last try that has had its time has failed, or has yet to end. It starts the next if that is due.
    pub async fn has_failed(&mut self, dir: PathBuf) -> bool {
        if let Some((_, last)) = self.last.as_mut().filter(|(began, _)| began.elapsed() > PROBE_INTERVAL) {
            if !last.is_finished() {
                return true;
            }
            let warn = |error: &io::Error| {
                loft_link::warn_sparingly(format_args!("this machine's disk is unfit for servers: {error}"))
            };
            self.has_failed = last.await.expect("a panic ends the process").inspect_err(warn).is_err();
            self.last = None;
        }
        self.last
            .get_or_insert_with(|| (Instant::now(), tokio::task::spawn_blocking(move || try_disk(&dir))));
        self.has_failed
    }
}

fn try_disk(dir: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(dir)?;
    file.write_all(&[0])?;
    file.sync_data()?;
    let space = rustix::fs::fstatvfs(&file)?;
    if space.f_bavail < space.f_blocks / 20 && space.f_bavail.saturating_mul(space.f_frsize) < MIN_FREE_BYTES
    {
        return Err(io::ErrorKind::StorageFull.into());
    }
    Ok(())
}
