//! The writes that edits have named, and so displaced knowingly.
//!
//! A write that is still its attribute's latest, has been moved, and is not among these, was moved by somebody who had
//! not seen it. So a copy that never gets the edits can tell, though no server solves after each of them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::stakes::tags_of;
use crate::{Edit, Op, Priority};

/// Beyond this, the names of the oldest writes are forgotten.
const MOST_NAMES: usize = 32_768;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Named {
    /// No name of a write of this time or later is missing.
    from_us: u64,
    /// The time and tag of each write.
    names: BTreeSet<(u64, u8)>,
}

impl Named {
    /// For a layout that has had edits up to some time, and knows nothing of their names.
    pub fn after(time_us: u64) -> Self {
        Self { from_us: time_us.saturating_add(1), names: BTreeSet::new() }
    }

    pub fn note(&mut self, edit: &Edit) {
        for op in edit.ops.iter().rev() {
            let Op::Saw { age_us, tag } = op else { break };
            self.insert((edit.time.saturating_sub(*age_us), *tag));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.from_us = self.from_us.max(other.from_us);
        other.names.into_iter().for_each(|name| self.insert(name));
    }

    fn insert(&mut self, name: (u64, u8)) {
        self.names.insert(name);
        if self.names.len() > MOST_NAMES
            && let Some((time_us, _)) = self.names.pop_first()
        {
            self.from_us = self.from_us.max(time_us.saturating_add(1));
        }
    }

    /// Whether an edit has knowingly changed a write's value. That is not known of an old write, or of one that has
    /// been made to follow a constraint.
    pub fn was_moved_in_sight(&self, write: Priority) -> Option<bool> {
        let has =
            |only_tied| tags_of(write, only_tied).iter().any(|&it| self.names.contains(&(write.time(), it)));
        if has(false) { Some(true) } else { (write.time() >= self.from_us && !has(true)).then_some(false) }
    }
}
