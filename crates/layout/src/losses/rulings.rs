//! Finding a colleague's write that outlived an own edit which had not seen it, and falls to that edit after all.
//!
//! A removal's keep holds what its author saw until a correction comes, and a definition holds others out until its verdict.

use super::Watch;
use super::stakes::{Fate, Stake};
use super::watch::MOST_TIED;
use crate::{Layout, Ruling, Verdict};

impl Watch {
    /// Applies a ruling, as [`Layout::apply_ruling`] does.
    pub fn apply_ruling(&mut self, layout: &mut Layout, ruling: &Ruling) -> Vec<Verdict> {
        if self.survivors.is_empty() || (ruling.corrections.is_empty() && ruling.verdicts.rejected.is_empty())
        {
            return layout.apply_ruling(ruling);
        }
        layout.solve();
        self.survivors
            .retain(|it| layout.fate(it) == Fate::Source && !self.reported.may_contain(it.priority));
        let verdicts = layout.apply_ruling(ruling);
        layout.solve();
        let is_fallen = |write: &Stake| layout.fate(write) == Fate::Fallen;
        self.late.extend(self.survivors.iter().filter(|it| is_fallen(it)).cloned());
        self.survivors.retain(|it| !is_fallen(it));
        verdicts
    }

    /// Takes a late write that no own edit has displaced. Solve first.
    pub(super) fn note_survivor(&mut self, layout: &Layout, write: Stake) {
        if layout.fate(&write) == Fate::Source {
            self.survivors.push_front(write);
            self.survivors.truncate(MOST_TIED);
        }
    }
}
