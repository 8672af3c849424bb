//! What undo needs to know of colleagues' edits, and a layout does not keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::{Edit, Id, Op, Priority, Role};

/// Of each kind, the oldest are forgotten beyond this many.
const MOST_NOTED: usize = 20_000;

/// The colleagues' undos and removals that a copy has merged. It reads no layout, and is never stored.
///
/// Edits that come inside a snapshot or a patch are missed. Undo then takes their values for chosen ones, and leaves them.
#[derive(Clone, Debug, Default)]
pub struct Overheard {
    /// The edits that undo or cancel something.
    pub(crate) undos: Arc<BTreeSet<Priority>>,
    /// The runs of their writes that were never sources, each last by its first.
    followers: BTreeMap<Priority, Priority>,
    /// The constraints and checks that were removed, other than with a shape.
    removed: BTreeSet<Id>,
}

fn note(set: &mut BTreeSet<Priority>, priority: Priority) {
    if set.insert(priority) && set.len() > MOST_NOTED {
        set.pop_first();
    }
}

impl Overheard {
    /// Takes in a colleague's edit.
    pub fn note(&mut self, edit: &Edit) {
        if edit.gesture().is_some_and(|it| matches!(it.role, Role::Undo | Role::Cancel)) {
            note(Arc::make_mut(&mut self.undos), edit.priority());
            let own = edit.named().filter(|run| run.start().with_part(0) == edit.priority());
            self.followers.extend(own.map(|run| run.into_inner()));
            while self.followers.len() > MOST_NOTED {
                self.followers.pop_first();
            }
        }
        if !edit.ops.iter().any(|op| matches!(op, Op::Delete { .. })) {
            edit.removals().for_each(|id| note(&mut self.removed, id));
        }
    }

    /// Whether a write is part of an undo, or of the cancelling of a drag.
    pub fn takes_back(&self, write: Priority) -> bool {
        self.undos.contains(&write.with_part(0))
    }

    /// Whether it is one by which an undo only said where constraints had put an attribute back.
    pub fn only_follows(&self, write: Priority) -> bool {
        self.followers.range(..=write).next_back().is_some_and(|(_, &last)| write <= last)
    }

    /// Whether a colleague has removed a constraint or a check.
    pub fn has_removed(&self, id: Id) -> bool {
        self.removed.contains(&id)
    }
}
