//! Which live edits a branch's author had when the work on it began.

use std::collections::BTreeMap;

use loft_layout::{Edit, Priority};
use serde::{Deserialize, Serialize};

use crate::sighted::Sighted;

/// Each takes about 17 bytes of a step.
const MOST_WRITERS: usize = 20_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outset {
    /// The time of each known writer's last edit.
    lasts_us: BTreeMap<u64, u64>,
    /// Other writers' edits count as had up to this time.
    others_us: u64,
    /// Whether it had no room for some writers, whose work then counts as news.
    #[serde(default)]
    pub is_cut_short: bool,
}

impl Outset {
    pub fn of(live: Sighted) -> Self {
        let all = live.layout.working_writers();
        let lasts_us = all.iter().take(MOST_WRITERS).map(|&it| (it.0.get(), live.last_us(it))).collect();
        Self { lasts_us, others_us: 0, is_cut_short: all.len() > MOST_WRITERS }
    }

    /// For a branch that has not noted its own.
    pub fn before(time_us: u64) -> Self {
        Self { lasts_us: BTreeMap::new(), others_us: time_us.saturating_sub(1), is_cut_short: false }
    }

    /// What the author of some edits surely had: all from before them and before a time, and what they have displaced.
    pub fn behind(edits: &[Edit], apart_us: u64) -> Self {
        let mut outset = Self::before(edits.iter().map(|it| it.time).fold(apart_us, u64::min));
        let seen = edits.iter().flat_map(|it| it.named().map(|run| *run.start()).chain([it.priority()]));
        for edit in seen.filter(|it| it.time() > outset.others_us) {
            let last_us = outset.lasts_us.entry(edit.writer_number()).or_default();
            *last_us = edit.time().max(*last_us);
        }
        outset
    }

    pub fn had(&self, edit: Priority) -> bool {
        edit.time() <= self.lasts_us.get(&edit.writer_number()).copied().unwrap_or(self.others_us)
    }
}
