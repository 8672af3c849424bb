//! What an edit says that its author had seen.

use rustc_hash::FxHashSet;

use super::stakes::names_for;
use crate::{Edit, Id, Layout, Op, Priority, WrittenBy};

/// Whether an edit says that it left a write's value as it was.
pub(super) fn only_ties(edit: &Edit, write: Priority) -> bool {
    let mut names = edit.ops.iter().rev().take_while(|op| matches!(op, Op::Saw { .. }));
    names.any(|op| names_for(edit.priority(), write, true).contains(op))
}

/// The op by which an edit says that it [spares followers](super::Sight::sparing_followers). It points to time 0, when
/// nothing was written.
pub(super) fn sparing_mark(edit: &Edit) -> Op {
    Op::Saw { age_us: edit.time, tag: 0 }
}

pub(super) fn spares_followers(edit: &Edit) -> bool {
    edit.ops.last() == Some(&sparing_mark(edit))
}

/// What an edit shows its author to have seen.
pub(crate) struct Seen {
    pub edit: Priority,
    names: FxHashSet<(u64, u8)>,
    removed: FxHashSet<Id>,
}

impl Seen {
    pub fn by(edit: &Edit) -> Self {
        let mut seen = Self { edit: edit.priority(), names: Default::default(), removed: Default::default() };
        for op in &edit.ops {
            match op {
                Op::Saw { age_us, tag } => _ = seen.names.insert((*age_us, *tag)),
                Op::Remove { constraint: id, .. } | Op::Uncheck { check: id } => {
                    seen.removed.insert(id.resolve(seen.edit));
                }
                _ => {}
            }
        }
        seen
    }

    pub fn includes(&self, other: Priority) -> bool {
        other.writer() == self.edit.writer()
            || self.removed.contains(&other)
            || self.names(other, false)
            || self.names(other, true)
    }

    pub fn names(&self, other: Priority, only_tied: bool) -> bool {
        let is_among = |op| matches!(op, Op::Saw { age_us, tag } if self.names.contains(&(age_us, tag)));
        names_for(self.edit, other, only_tied).into_iter().any(is_among)
    }
}

impl Layout {
    /// The constraints and checks that deleting a shape would take with it unseen, each with its text.
    pub(super) fn ties_unseen(&self, shape: u32, was_seen: impl Fn(Id) -> bool) -> Vec<(Id, String)> {
        let constraints = self.constraints_on(shape).into_iter().map(|con| (self.solver.priority(con), con));
        let constraints = constraints.filter(|&(id, _)| !was_seen(id));
        let checks = self.shape_at(shape).into_iter().flat_map(|shape| shape.checks());
        let checks = checks.filter(|check| !was_seen(check.id())).map(|check| (check.id(), check.rule()));
        constraints.map(|(id, con)| (id, self.equation_of(con))).chain(checks).collect()
    }
}
