//! Who displaced a write in the course of a long cut. By its end, somebody who had seen that edit may hold the attribute.
//!
//! So the layout is looked at about as often as an ordinary day has cuts.

use std::collections::BTreeMap;

use loft_layout::{Id, Layout, Priority};

use super::Recorder;
use crate::lost::{Entry, reading};

const LOOK_INTERVAL_US: u64 = 1_000_000;

#[derive(Clone, Default)]
pub(super) struct Winners {
    /// The time of the edit before which it last looked, or else of the first that was on time.
    looked_us: Option<u64>,
    /// The open writes that did not show at a look, each with its shape and the colleague's wish that first held its attribute.
    fallen: BTreeMap<Priority, (Id, Option<Priority>)>,
}

impl Winners {
    /// The shapes that the end of the cut must look at again.
    pub fn shapes(&self) -> impl Iterator<Item = Id> {
        self.fallen.values().map(|it| it.0)
    }

    /// Gives an entry the winner that it first had.
    pub fn amend(&self, entry: &mut Entry) {
        entry.winner = self.fallen.get(&entry.id).and_then(|it| it.1).or(entry.winner);
    }
}

impl Recorder {
    /// Whether to [note the winners](Self::note_winners) before an edit of some time, given the trailing copy's bound.
    pub fn is_due_for_a_look(&mut self, time_us: u64, bound_us: u64) -> bool {
        if time_us <= bound_us || !self.is_at_level_9() {
            return false;
        }
        let looked_us = self.cut.winners.looked_us.get_or_insert(time_us);
        let is_due = time_us >= *looked_us + LOOK_INTERVAL_US && !self.stirred.shapes.is_empty();
        *looked_us = if is_due { time_us } else { *looked_us };
        is_due
    }

    /// Takes the layout solved.
    pub fn note_winners(&mut self, layout: &mut Layout) {
        self.end_drags();
        for at in self.stirred.fallen_since(layout, &self.open) {
            let write = self.open.get(at).expect("it is open");
            let first = || (write.place.0, reading::winner(layout, at, write));
            self.cut.winners.fallen.entry(at).or_insert_with(first);
        }
    }
}
