//! What undo needs to know of colleagues' edits, and a layout does not keep.

use std::collections::{BTreeMap, BTreeSet};

use crate::{AttributeView, Edit, Id, Op, Priority, takes_back};

/// Of each kind, the oldest are forgotten beyond this many.
const MOST_NOTED: usize = 20_000;

/// The colleagues' undos and removals that a copy has merged. It is never stored.
///
/// Edits that come inside a snapshot or a patch are missed.
#[derive(Clone, Debug, Default)]
pub struct Overheard {
    /// The runs of undos' writes that were never sources, each last by its first.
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
        if takes_back(edit.span().start) {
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

    /// Whether an attribute's write is one by which an undo only said where constraints had put it back.
    pub fn only_follows(&self, attribute: AttributeView) -> bool {
        let write = attribute.written();
        self.followers.range(..=write).next_back().is_some_and(|(_, &last)| write <= last)
            || takes_back(write) && gave_way_to_its_own_edit(attribute)
    }

    /// Whether a colleague has removed a constraint or a check.
    pub fn has_removed(&self, id: Id) -> bool {
        self.removed.contains(&id)
    }
}

/// Whether older constraints compute an attribute from nothing but later writes of the edit that wrote it.
fn gave_way_to_its_own_edit(attribute: AttributeView) -> bool {
    let (write, mut stack) = (attribute.written(), vec![attribute]);
    let outranks = |other: Priority| other > write && other.with_part(0) == write.with_part(0);
    while let Some(output) = stack.pop() {
        let Some((tie, _)) = output.derivation().next().filter(|(tie, _)| tie.id() < write) else {
            return false;
        };
        let inputs = tie.terms().take(tie.adjustable()).filter(|it| it.written() != output.written());
        stack.extend(inputs.filter(|it| !outranks(it.written())));
    }
    true
}
