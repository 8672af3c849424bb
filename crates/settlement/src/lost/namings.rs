//! Which edit has taken each write out of the watch, where a replay could find that it did so in vain.
//!
//! A replay finds writes in the layout that it starts from, and cannot see that an earlier edit has given one up for good.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::Priority;
use serde::{Deserialize, Serialize};

use super::lines::halve;
use super::open::Write;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Namings {
    /// The writes that a colleague's edit has named and not overwritten, each with that edit.
    by: BTreeMap<Priority, Priority>,
    /// It has all those of the edits after this time. There is none before level 8.
    whole_after_us: Option<u64>,
    /// The time of the earliest settled definition that has been rejected since the last cut.
    pub doubted_from_us: Option<u64>,
    /// The writes which that has made sources, and whose names no replay can reach.
    pub(super) shown_again: Vec<(Priority, Write)>,
}

impl Namings {
    pub fn has_begun(&self) -> bool {
        self.whole_after_us.is_some()
    }

    /// Call it for each cut of level 8, with the time up to which edits were settled before it.
    pub(super) fn go_on_from(&mut self, settled_us: u64) {
        let forgotten = halve(&mut self.by, |edit| *edit).map_or(0, |edit| edit.time());
        self.whole_after_us = Some(self.whole_after_us.unwrap_or(settled_us).max(forgotten));
    }

    pub(super) fn note(&mut self, write: Priority, edit: Priority) {
        self.by.insert(write, edit);
    }

    /// Whether a colleague's edit up to a time may have taken a write out of the watch.
    pub(super) fn may_be_upto(&self, write: Priority, time_us: u64) -> bool {
        let may_be_forgotten = Some(write.time()) <= self.whole_after_us && write.time() <= time_us;
        self.by.get(&write).map_or(may_be_forgotten, |edit| edit.time() <= time_us)
    }

    /// Whether one of some edits may be the one that took a write out of the watch.
    pub(super) fn may_be_by(&self, write: Priority, edits: &BTreeSet<Priority>) -> bool {
        let is_whole =
            edits.first().zip(self.whole_after_us).is_some_and(|(first, after_us)| first.time() > after_us);
        !is_whole || self.by.get(&write).is_some_and(|edit| edits.contains(edit))
    }
}
