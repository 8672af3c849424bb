//! The client folder's `watched`: the [keepsake](LocalCopy::keepsake) by which a later run hears what became of saved edits.
//!
//! It is written before the journal drops any, soon after it has become stale, and when the client closes. A line follows
//! for each notice that is [untold](crate::untold).

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use loft_copy::{LocalCopy, Notice};
use loft_durable::Replacement;

const RENEW_AFTER: Duration = Duration::from_millis(500);
/// With many claims, renewals are this much further apart for each, since each takes a review.
const DELAY_PER_CLAIM: Duration = Duration::from_micros(10);

pub(crate) struct Watched {
    path: PathBuf,
    /// Something has been edited or told since the last renewal.
    pub is_stale: bool,
    renewed: Instant,
    /// When the keepsake in the file was made. Writes may overtake each other.
    written: Arc<Mutex<Instant>>,
}

impl Watched {
    /// Has a copy, whose layout is open, go on watching what earlier runs did. Also returns what they left untold.
    pub(crate) fn inherit(dir: &Path, copy: &mut LocalCopy) -> Result<(Self, Vec<Notice>)> {
        let (path, renewed) = (dir.join("watched"), Instant::now());
        let watched =
            Self { path: path.clone(), is_stale: false, renewed, written: Arc::new(renewed.into()) };
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok((watched, Vec::new())),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let mut lines = text.lines();
        if let Err(error) = copy.inherit(lines.next().unwrap_or_default()) {
            tracing::warn!("{} is damaged, so earlier runs' edits are not watched: {error}", path.display());
        }
        Ok((watched, lines.filter_map(|line| serde_json::from_str(line).ok()).collect()))
    }

    pub(crate) fn is_due(&self, copy: &LocalCopy) -> bool {
        self.is_stale
            && self.renewed.elapsed() >= RENEW_AFTER.max(DELAY_PER_CLAIM * copy.watch().claims() as u32)
    }

    /// The write that brings the file up to date.
    pub(crate) fn renewal(
        &mut self,
        copy: &LocalCopy,
        untold: Vec<Notice>,
    ) -> impl FnOnce() -> Result<()> + use<> {
        (self.is_stale, self.renewed) = (false, Instant::now());
        let (path, mut keepsake, made, written) =
            (self.path.clone(), copy.keepsake(), self.renewed, self.written.clone());
        move || {
            let mut written = written.lock().expect("a write does not panic");
            if made < *written {
                return Ok(());
            }
            *written = made;
            for notice in &untold {
                keepsake.extend(["\n", &serde_json::to_string(notice)?]);
            }
            let write = || {
                let replacement = Replacement::private(&path)?;
                replacement.file().write_all(keepsake.as_bytes())?;
                replacement.commit().map(drop)
            };
            write().with_context(|| format!("cannot write {}", path.display()))
        }
    }
}
