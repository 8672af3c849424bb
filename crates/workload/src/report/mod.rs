//! The report of a run: from one process's [`Part`], or merged from the parts of several machines.

mod clocks;
mod latency;
mod merge;
pub(crate) mod part;
pub(crate) mod samples;
mod spread;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::Serialize;

pub use clocks::ClockError;
pub use latency::Summary;
use latency::ms;
use part::WINDOW_US;
pub use part::{Counts, Memory, Part, Share};
pub use spread::{Spread, Steps, Straggler};

/// The line that `loft load` and `loft report` print.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was played, and what went wrong.
    #[serde(flatten)]
    pub counts: Counts,
    /// Distinct digests after the final sync.
    pub digests: usize,
    /// Active constraints that do not hold, on the worst final copy.
    pub violated: u64,
    /// Acknowledged edits that some final copy lacks.
    pub lost: u64,
    /// Acknowledged edits that could not be looked for, since their writer was retired.
    pub retired: u64,
    /// Until solved on the last copy that is open and online.
    pub visible_ms: Summary,
    /// Until solved on the author's copy.
    pub local_ms: Summary,
    /// Until acknowledged.
    pub saved_ms: Summary,
    /// `visible_ms` of edits that change 10,000 attributes or more.
    pub ripple_ms: Summary,
    /// `visible_ms` of edits that do that, or have 1,000 ops or more.
    pub large_ms: Summary,
    /// `visible_ms` of all other edits.
    pub small_ms: Summary,
    /// Until the author has a definition's verdict.
    pub verdict_ms: Summary,
    /// `visible_ms` of edits made offline, from `online`.
    pub late_ms: Summary,
    /// The time to open, for clients that join during the script.
    pub join_ms: Summary,
    /// The time to open, for the others.
    pub open_ms: Summary,
    /// The players' memory.
    pub memory_mb: Memory,
    /// Refusals by reason.
    pub refusals: BTreeMap<String, u64>,
    /// Disconnects by cause.
    pub causes: BTreeMap<String, u64>,
    /// The digest, if there is just one.
    pub digest: Option<String>,
    /// On one part of several: which. Its last-copy times are then for its own edits on its own copies only.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<String>,
    /// How the parts were merged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub merged: Option<Merged>,
    /// How edits spread over the parts, if each is at one site.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spread: Option<Spread>,
    /// The run in steps of ten seconds.
    pub windows: Vec<WindowReport>,
}

/// How exact a merged report's last-copy times are.
#[derive(Clone, Debug, Serialize)]
pub struct Merged {
    /// How many parts there were.
    pub parts: usize,
    /// They come from one edit in so many.
    pub one_in: u64,
    /// Times that a part had never heard of such an edit. Only unsaved or lost edits cause that.
    pub unmatched: u64,
    /// How well the parts' clocks are known.
    pub clock_ms: ClockError,
}

/// Ten seconds of a run. An edit counts where its latency starts.
#[derive(Clone, Debug, Serialize)]
pub struct WindowReport {
    /// When it starts.
    pub at_s: u64,
    /// As for the whole run, to 1%.
    pub visible_ms: Summary,
    /// The slowest acknowledgement.
    pub saved_max_ms: f64,
    /// The slowest verdict.
    pub verdict_max_ms: f64,
    /// Connections that ended.
    pub disconnects: u64,
    /// Copies cut back to a snapshot.
    pub reloads: u64,
    /// The players' resident memory at its end.
    pub memory_mb: u64,
    /// The cores that the players kept busy.
    pub cores: f64,
}

impl Report {
    /// The report of one process.
    pub fn of(part: &Part) -> Report {
        let (mut lost, mut retired) = (0, 0);
        for (writer, saved) in &part.saved_seqs {
            match part.held_seqs.get(writer).copied().unwrap_or(0) {
                0 if saved.may_be_retired => retired += saved.seq,
                held => lost += saved.seq.saturating_sub(held),
            }
        }
        let windows = (0..).zip(&part.windows).map(|(index, window)| WindowReport {
            at_s: index * WINDOW_US / 1_000_000,
            visible_ms: window.visible.summary(),
            saved_max_ms: ms(window.saved_max_us),
            verdict_max_ms: ms(window.verdict_max_us),
            disconnects: window.disconnects,
            reloads: window.reloads,
            memory_mb: window.memory_mb,
            cores: (window.cpu_us * 100 / WINDOW_US) as f64 / 100.0,
        });
        Report {
            counts: part.counts.clone(),
            digests: part.digests.len(),
            violated: part.violated,
            lost,
            retired,
            visible_ms: part.visible.summary(),
            local_ms: part.local.summary(),
            saved_ms: part.saved.summary(),
            ripple_ms: part.ripple.summary(),
            large_ms: part.large.summary(),
            small_ms: part.small.summary(),
            verdict_ms: part.verdict.summary(),
            late_ms: part.late.summary(),
            join_ms: part.join.summary(),
            open_ms: part.open.summary(),
            memory_mb: part.memory.clone(),
            refusals: part.refusals.clone(),
            causes: part.causes.clone(),
            digest: part
                .digests
                .first()
                .filter(|_| part.digests.len() == 1)
                .map(|digest| loft_formats::hex(digest)),
            part: (part.share.count > 1).then(|| part.share.to_string()),
            merged: None,
            spread: None,
            windows: windows.collect(),
        }
    }

    /// Why the run failed, in words. It passed if there is nothing.
    pub fn failures(&self) -> Vec<String> {
        let Counts { clients, edits, refused, unsaved, unsynced, gaps, mismatches, .. } = self.counts;
        let is_idle_part = self.part.is_some() && clients == 0;
        let checks = [
            (unsaved > 0, format!("{unsaved} edits are unsaved")),
            (self.lost > 0, format!("{} saved edits are missing from a final copy", self.lost)),
            (self.digests != 1 && !is_idle_part, format!("the final copies have {} digests", self.digests)),
            (self.violated > 0, format!("{} constraints do not hold", self.violated)),
            (refused > 0 && refused * 20 >= edits, format!("{refused} of {edits} edits were refused")),
            (unsynced > 0, format!("{unsynced} copies did not finish the final sync")),
            (gaps > 0, format!("copies applied a writer's edits out of order {gaps} times")),
            (mismatches > 0, format!("copies differed from their server {mismatches} times")),
        ];
        checks.into_iter().filter(|(failed, _)| *failed).map(|(_, cause)| cause).collect()
    }
}
