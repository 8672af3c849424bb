//! Keeps a server running in this process.
//!
//! A server stops for good at its first disk error. The process stays, to say why to copies and to
//! `loft status` (a full disk may take no log line), and tries a new server on the folder from time to time. That
//! is a restart like any other: nothing is kept from the last server's memory.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use loft_server::Config;
use loft_store::{Folder, Store};
use tokio::sync::Mutex;

use crate::engine::{Ends, Engine};
use crate::in_use::once_released;
use crate::members::identity;
use crate::process::Node;
use crate::watchdog::Watchdog;

const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// The log is trimmed a segment at a time, so even a small disk budget must hold several.
const MIN_SEGMENTS: u64 = 16;
/// The record's graves take at most one part in so many of the disk budget.
const RECORD_SHARE: u64 = 16;

pub struct Supervisor {
    pub node: Arc<Node>,
    pub dir: PathBuf,
    pub disk_budget_bytes: Option<u64>,
    pub rest_after: Option<Duration>,
    /// For the first run alone.
    pub waking: Option<crate::Waking>,
    /// Likewise.
    pub is_first_start: bool,
    /// Each run of the server holds them while it lasts.
    pub ends: Arc<Mutex<Ends>>,
}

impl Supervisor {
    /// Returns only if the first server cannot start.
    pub fn run(mut self) -> Error {
        let mut failure = match self.serve() {
            Ok(failure) => failure,
            Err(error) => return error,
        };
        let mut pause = FIRST_PAUSE;
        loop {
            tracing::error!(
                incident = "disk_failed",
                "not saving edits: {failure}; trying again in {pause:?}"
            );
            self.node.gate.set_outage(Some(&failure));
            self.node.outage.send_replace(Some(failure));
            let resume = Instant::now() + pause;
            while Instant::now() < resume {
                drop(
                    self.node.engine_thread.runtime.block_on(self.ends.blocking_lock().inputs.until(resume)),
                );
            }
            failure = self.serve().unwrap_or_else(|error| format!("{error:#}"));
            pause = if resume.elapsed() > LONGEST_PAUSE { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
        }
    }

    /// Runs one server until it fails, and returns the cause.
    fn serve(&mut self) -> Result<String> {
        let node = &self.node;
        let context = || format!("cannot open the data folder {}", self.dir.display());
        let folder = once_released(self.dir.display(), || Folder::lock(&self.dir)).with_context(context)?;
        let watchdog = Watchdog::new(node.cuts.disk.clone(), node.ailments.slow_disk.clone());
        let waking = self.waking.take();
        let is_spared = |blob: &str| waking.is_some_and(|it| it.is_called) && loft_server::is_volume(blob);
        let store =
            Store::open_sparing(watchdog.watch(folder), &identity(&node.cluster, node.name()), is_spared)
                .with_context(context)?;
        if let Some(damage) = store.damage() {
            tracing::warn!("{damage}; the files in {} are set aside as damaged.*", self.dir.display());
        }
        store.dropped().inspect(|dropped| tracing::warn!("{dropped}"));
        let mut config = Config::of(node.seat(), node.listing().roster.clone(), rand::random());
        config.disk_budget_bytes = self.disk_budget_bytes.unwrap_or(config.disk_budget_bytes);
        config.rest_after_us = self.rest_after.map(|it| it.as_micros().try_into().unwrap_or(u64::MAX));
        config.bookmark = waking.map(|it| it.bookmark);
        config.is_first_start = std::mem::take(&mut self.is_first_start);
        config.segment_bytes = config.segment_bytes.min(config.disk_budget_bytes / MIN_SEGMENTS);
        config.record_budget_bytes = config.disk_budget_bytes / RECORD_SHARE;
        let free_bytes = store.handle().free_bytes().with_context(context)?;
        node.past.open(&self.dir, free_bytes, &mut config).with_context(context)?;
        node.folder.note(Some((&self.dir, store.handle().clone())));
        let outcome = Engine::run(node, config, store, watchdog, self.ends.clone().blocking_lock_owned());
        node.folder.note(None);
        outcome.with_context(context)
    }
}
