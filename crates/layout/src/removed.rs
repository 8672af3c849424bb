//! The newest identities that have been removed, and each writer's last. They show that the edits that made them were saved.
//!
//! A copy that reopens with unsaved edits needs that where a [trace](crate::Trace) finds nothing of them, and so does a
//! [join](Layout::join), to tell "deleted" from "not yet seen". The list depends on the order in which edits arrived, and is in
//! no digest.

use std::collections::BTreeMap;

use crate::{Edit, Id, Layout, Op, Priority, Trace, Writer, WrittenBy};

/// Beyond this, the oldest leave only their writers' last.
const MOST_REMOVED: usize = 4_096;

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Removed {
    /// One identity for each edit.
    newest: BTreeMap<Priority, Id>,
    /// Each writer's last among the older ones, for good. It vouches for that writer's earlier edits too.
    lasts: BTreeMap<Writer, Id>,
}

impl Removed {
    pub fn extend(&mut self, ids: impl IntoIterator<Item = Id>) {
        for id in ids {
            self.newest.insert(id.with_part(0), id);
            if self.newest.len() > MOST_REMOVED
                && let Some((_, oldest)) = self.newest.pop_first()
            {
                self.lasts
                    .entry(oldest.writer())
                    .and_modify(|last| *last = oldest.max(*last))
                    .or_insert(oldest);
            }
        }
    }

    pub fn listed(&self) -> Vec<Id> {
        self.lasts.values().chain(self.newest.values()).copied().collect()
    }

    fn made_by(&self, edit: Priority) -> Option<&Id> {
        self.newest.get(&edit).or(self.lasts.get(&edit.writer()).filter(|it| it.with_part(0) == edit))
    }
}

impl Layout {
    /// Notes what an op is about to remove, if that is here, and is not from the same edit as the `last` that was noted.
    #[inline]
    pub(crate) fn note_removed(&mut self, edit: Priority, op: &Op, last: &mut Priority) {
        let (Op::Delete { shape: target }
        | Op::Remove { constraint: target, .. }
        | Op::Uncheck { check: target }
        | Op::Unpost { post: target, .. }
        | Op::Heard { constraint: target }) = op
        else {
            return;
        };
        let id = target.resolve(edit);
        let is_here = || match op {
            Op::Delete { .. } => self.shapes.find(id).is_some(),
            Op::Unpost { name, .. } => self.posts.has(id, name),
            _ => {
                self.has_constraint(id)
                    || self.checks.find(id).is_some()
                    || self.rejections.contains_key(&(id.writer(), id))
            }
        };
        if id.with_part(0) != *last && is_here() {
            *last = id.with_part(0);
            self.removed.extend([id]);
        }
    }

    /// Whether something that an edit makes is known to have been here, and removed.
    pub fn has_had(&self, edit: &Edit) -> bool {
        let removed = self.removed.made_by(edit.priority());
        edit.parts().any(|(made, op)| op.makes_something() && removed == Some(&made))
    }

    /// Whether an edit is known not to have been applied, even if its writer has been retired.
    pub fn lacks(&self, edit: &Edit) -> bool {
        let Removed { newest, lasts } = &self.removed;
        let would_be_listed = lasts.is_empty() || newest.keys().next() < Some(&edit.priority());
        let makes_shape = || edit.ops.iter().any(|op| matches!(op, Op::Create { .. }));
        match self.trace(edit) {
            Trace::Lacking => true,
            Trace::Gone => would_be_listed && makes_shape() && !self.has_had_maker_of(edit.priority()),
            _ => false,
        }
    }

    /// Whether the edit that made something is known to have been applied, by a removal of anything that it made.
    pub(crate) fn has_had_maker_of(&self, id: Id) -> bool {
        self.removed.made_by(id.with_part(0)).is_some()
    }
}
