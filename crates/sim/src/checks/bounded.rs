//! What a server keeps is bounded by the layout and its settings, not by history. This is checked at rest.

use loft_server::{Config, Server};

use crate::disk::SimDisk;

/// No batch or ruling is counted as less memory than this.
const LEAST_ITEM_BYTES: usize = 96;
/// A segment ends with a whole commit, which may hold a merged checkpoint and a backlog of batches.
const COMMIT_BYTES: u64 = 4_000;

/// Says what a server at rest holds that it should have let go of.
pub fn excess(
    config: &Config,
    server: &Server,
    disk: &SimDisk,
    copies: usize,
    writers: usize,
) -> Option<String> {
    let log_bytes = disk.size_bytes("log.");
    let slack_bytes = 2 * (config.segment_bytes + COMMIT_BYTES) + disk.size_bytes("blob.");
    let limit = |name| match name {
        "bytes of log" => (config.checkpoint_bytes.min(config.disk_budget_bytes) + slack_bytes) as usize,
        "index marks" => {
            (log_bytes / config.index_step_bytes + log_bytes / config.segment_bytes + 2) as usize
        }
        "recent items" => config.recent_bytes / LEAST_ITEM_BYTES + 1,
        "early items" => config.early_bytes / LEAST_ITEM_BYTES + 1,
        "feed items" => config.feed_bytes / LEAST_ITEM_BYTES + 1,
        "listed streams" => config.sites.len(),
        "copies" => copies,
        "writers" => writers,
        // All else is a queue.
        _ => 0,
    };
    let mut sizes = server.footprint().into_iter().chain([("bytes of log", log_bytes as usize)]);
    let (name, size) = sizes.find(|&(name, size)| size > limit(name))?;
    Some(format!("{size} {name}, over the limit of {}", limit(name)))
}
