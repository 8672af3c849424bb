//! Undo spares a colleague's edit that it has seen. One that was still on its way is put back when the loss is known.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use loft_layout::{AttributeView, Layout, Priority, WrittenBy, takes_back};

use super::{MOST_STEPS, Step};
use crate::Editor;

/// The times from the first edit of each step that was undone or cancelled, to the edit that did that.
#[derive(Default)]
pub struct Undone(VecDeque<RangeInclusive<u64>>);

impl Undone {
    pub fn note(&mut self, step: &Step, layout: &Layout) {
        self.0.push_front(step.latest_us + 1..=layout.latest_time());
        self.0.truncate(MOST_STEPS);
    }
}

impl Editor {
    /// Whether an own op that beat a colleague's value is part of a step that was taken back, or of that undo, and nobody
    /// has chosen another value since.
    pub fn ran_over_unmeant(&self, layout: &Layout, op: Priority, lost: AttributeView) -> bool {
        let is_undone = |op: Priority| {
            self.writers.contains(&op.writer())
                && self.history.undone.0.iter().any(|it| it.contains(&op.time()))
        };
        let last_write = || {
            let sources = layout.sources_behind(std::iter::once(lost));
            sources.iter().chain([&lost]).map(|it| it.written()).max()
        };
        is_undone(op) && last_write().is_some_and(|it| takes_back(it) && is_undone(it))
    }
}
