//! Undo spares a colleague's edit that it has seen. One that was still on its way is put back when the loss is known.

use std::collections::VecDeque;

use loft_layout::{AttributeView, Layout, Priority, Writer, WrittenBy};

use super::{MOST_STEPS, Step};
use crate::Editor;

/// The time of each own undo, cancelling or giving way, and the latest at which a value that it brought back was chosen.
#[derive(Default)]
pub struct Undone(VecDeque<(u64, u64)>);

impl Undone {
    /// Notes the edit that has just taken a step back.
    pub fn note(&mut self, step: &Step, layout: &Layout, own: &[Writer]) {
        let writes = step.beneath.iter().chain(step.values.values().flat_map(|it| &it.interrupters));
        let chosen_us = writes.map(|&it| self.chosen_us(it, own).unwrap_or(it.time())).max();
        self.note_latest(layout, chosen_us.unwrap_or(0));
    }

    fn note_latest(&mut self, layout: &Layout, chosen_us: u64) {
        self.0.push_front((layout.latest_time(), chosen_us));
        self.0.truncate(MOST_STEPS);
    }

    /// `None` unless the write is part of an own undo.
    fn chosen_us(&self, write: Priority, own: &[Writer]) -> Option<u64> {
        own.contains(&write.writer()).then_some(())?;
        self.0.iter().find(|&&(time_us, _)| time_us == write.time()).map(|&(_, chosen_us)| chosen_us)
    }
}

impl Editor {
    /// Notes the edit that has just put back values that were chosen by then. It gives way to later ones in its turn.
    pub fn gave_way(&mut self, layout: &Layout, chosen_us: u64) {
        self.history.undone.note_latest(layout, chosen_us);
    }

    /// Whether a colleague's write is hidden only by an own undo, which brought back something older.
    pub fn ran_over_unmeant(&self, layout: &Layout, write: Priority, lost: AttributeView) -> bool {
        let undone = &self.history.undone;
        let chosen_us = || {
            let sources = layout.sources_behind(std::iter::once(lost));
            undone.chosen_us(sources.iter().chain([&lost]).map(|it| it.written()).max()?, &self.writers)
        };
        !undone.0.is_empty() && chosen_us().is_some_and(|it| it < write.time())
    }
}
