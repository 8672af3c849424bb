//! Values that show only until a ruling: a removal's keep holds what its author saw until a correction comes, and a definition
//! holds others out until its verdict.
//!
//! A colleague's write that outlived an own edit may then fall to it after all. One that had been moved knowingly has only
//! shown again in passing, and is not lost.

use super::Watch;
use super::stakes::{Fate, Stake};
use super::watch::MOST_TIED;
use crate::{Layout, Priority, Ruling, Verdict};

impl Watch {
    /// Applies a ruling, as [`Layout::apply_ruling`] does.
    pub fn apply_ruling(&mut self, layout: &mut Layout, ruling: &Ruling) -> Vec<Verdict> {
        let may_swap = !ruling.verdicts.is_empty() && layout.waiting.keys().next().is_some();
        if (!may_swap && ruling.corrections.is_empty() && ruling.verdicts.rejected.is_empty())
            || (self.survivors.is_empty() && self.claims.is_empty())
        {
            return layout.apply_ruling(ruling);
        }
        layout.solve();
        let is_moved =
            |write: &Stake| layout.casualties.named.was_moved_in_sight(write.priority) == Some(true);
        let stands = |write: &Stake| layout.fate(write) == Fate::Source;
        self.survivors.retain(|it| stands(it) && !is_moved(it) && !self.reported.may_contain(it.priority));
        let corrected = ruling.corrections.iter().filter_map(|it| layout.attr_of(it.shape, &it.field));
        let claims = corrected.filter_map(|attr| self.claims.get(&layout.solver.written(attr).1));
        let passing =
            claims.filter(|it| it.has_rested && !it.is_meant && stands(&it.write) && is_moved(&it.write));
        let passing = Vec::from_iter(passing.map(|it| it.write.priority));

        let verdicts = layout.apply_ruling(ruling);
        layout.solve();
        passing.iter().for_each(|claim| self.release(layout, claim));
        let is_fallen = |write: &Stake| layout.fate(write) == Fate::Fallen;
        self.late.extend(self.survivors.iter().filter(|it| is_fallen(it)).cloned());
        self.survivors.retain(|it| !is_fallen(it));
        verdicts
    }

    /// The newest of the colleagues' unseen writes up to some time that are sources, the oldest first. Solve first.
    pub(super) fn unseen_sources(
        &self,
        layout: &Layout,
        until_us: u64,
        is_unseen: impl Fn(Priority) -> bool,
    ) -> Vec<Stake> {
        let attrs = layout.shapes().flat_map(|shape| layout.shapes.attrs(shape.slot())).map(|(_, attr)| attr);
        let writes = attrs.filter(|&it| layout.solver.is_source(it)).filter_map(|it| layout.latest_write(it));
        let is_late = |it: Priority| it.time() <= until_us && !self.is_own(it) && is_unseen(it);
        let mut writes = Vec::from_iter(writes.filter(|it| is_late(it.priority)));
        writes.sort_unstable_by_key(|it| it.priority);
        writes.split_off(writes.len().saturating_sub(MOST_TIED))
    }

    /// Takes a late write that no own edit has displaced. Solve first.
    pub(super) fn note_survivor(&mut self, layout: &Layout, write: Stake) {
        if layout.fate(&write) == Fate::Source {
            self.survivors.push_front(write);
            self.survivors.truncate(MOST_TIED);
        }
    }
}
