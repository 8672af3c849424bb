//! The newest identities that have been removed, which show that the edits that made them were saved.
//!
//! A copy that reopens with unsaved edits needs that where a [trace](crate::Trace) finds nothing of them. The list depends
//! on the order in which edits arrived, and is in no digest.

use std::collections::BTreeMap;

use crate::{Edit, Id, Layout, Op, Priority, WrittenBy};

/// Beyond this, the oldest are forgotten.
const MOST_REMOVED: usize = 4_096;

/// One identity for each edit.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Removed(BTreeMap<Priority, Id>);

impl Removed {
    pub fn extend(&mut self, ids: impl IntoIterator<Item = Id>) {
        for id in ids {
            self.0.insert(id.with_part(0), id);
            if self.0.len() > MOST_REMOVED {
                self.0.pop_first();
            }
        }
    }

    pub fn listed(&self) -> Vec<Id> {
        self.0.values().copied().collect()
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
        let removed = self.removed.0.get(&edit.priority());
        edit.parts().any(|(made, op)| op.makes_something() && removed == Some(&made))
    }

    /// Whether the edit that made something is known to have been applied, by a removal of anything that it made.
    pub(crate) fn has_had_maker_of(&self, id: Id) -> bool {
        self.removed.0.contains_key(&id.with_part(0))
    }
}
