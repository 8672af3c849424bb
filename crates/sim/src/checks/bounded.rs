//! What a server keeps is bounded by the layout and its settings, not by history. This is checked at rest.

use loft_server::{Config, Lane, Server};

use crate::disk::SimDisk;
use crate::servers::Process;

/// No batch or ruling is counted as less memory than this.
const LEAST_ITEM_BYTES: usize = 96;

/// Says what a server at rest holds that it should have let go of.
pub fn excess(
    config: &Config,
    server: &Server,
    disk: &SimDisk,
    copies: usize,
    writers: usize,
) -> Option<String> {
    // Some of it may be packed.
    let written = server.footprint().into_iter().find(|(name, _)| *name == "bytes of log as written");
    let log_bytes = disk.size_bytes("log.").max(written.map_or(0, |it| it.1 as u64));
    let limit = |name| match name {
        "bytes of log" | "bytes of log as written" => {
            (config.checkpoint_bytes + slack_bytes(config, disk)) as usize
        }
        "index marks" => {
            (log_bytes / config.index_step_bytes + log_bytes / config.segment_bytes + 2) as usize
        }
        "recent items" => config.recent_bytes / LEAST_ITEM_BYTES + 1,
        "early items" => config.early_bytes / LEAST_ITEM_BYTES + 1,
        "feed bytes" => config.feed_bytes,
        "listed streams" => server.roster().present().count(),
        "copies" => copies,
        "writers" => writers,
        // All else is a queue.
        _ => 0,
    };
    let mut sizes = server.footprint().into_iter().chain([("bytes of log", log_bytes as usize)]);
    let (name, size) = sizes.find(|&(name, size)| size > limit(name))?;
    Some(format!("{size} {name}, over the limit of {}", limit(name)))
}

/// Says by how much a data folder is over its budget, not counting the part of the log that settlement still needs.
pub fn over_budget(config: &Config, process: Option<&Process>, disk: &SimDisk) -> Option<String> {
    let mut sizes = process.into_iter().flat_map(|it| it.server.footprint());
    let needed = sizes.find(|(name, _)| *name == "bytes of log that settlement needs").map_or(0, |it| it.1);
    let volume_bytes = disk.size_bytes("blob.past-");
    let record = process.and_then(|it| it.workers[Lane::Trailing as usize].record());
    let record_bytes = record.map_or(volume_bytes, |(record, _)| record.volume_sizes().sum());
    // Checkpoints and the record cannot be dropped, and the past keeps the share that the last cut gave it.
    let least_bytes = disk.size_bytes("blob.") - volume_bytes + record_bytes + config.disk_budget_bytes / 2;
    let limit_bytes = config.disk_budget_bytes.max(least_bytes.min(disk.size_bytes("blob.")))
        + needed as u64
        + slack_bytes(config, disk);
    let size_bytes = disk.size_bytes("log.") + disk.size_bytes("blob.");
    (size_bytes > limit_bytes).then(|| format!("{size_bytes} bytes on disk, over the limit of {limit_bytes}"))
}

/// The log is trimmed by whole segments, never the last, and a segment ends with a whole commit.
fn slack_bytes(config: &Config, disk: &SimDisk) -> u64 {
    2 * (config.segment_bytes + disk.largest_write_bytes())
}
