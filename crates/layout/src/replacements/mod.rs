//! A **replacement** is a removal and a definition that stand or fall together, as in a turn or a new gap.
//!
//! The removal takes effect at once, like any other. But until the definition's verdict, the old constraint is kept **in
//! reserve**. If the arbiter rejects the definition, it may declare the removal **void**, and the constraint comes back
//! with its own identity. Settlement skips a void removal, as it does a rejected definition.
//!
//! A constraint is thus gone if any removal of it stands, in reserve if any other awaits a verdict, and otherwise there.
//! That is a function of the set of edits and rulings.

mod fallback;
mod pairing;
mod stored;

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::pairing::Replacements;
use crate::edit::{op_priority, start_of};
use crate::records::ConstraintRecord;
use crate::{Edit, Id, Layout, Op, Priority, Ref, Verdicts};

/// Two ops of an edit, each given by how far it lies before the [op that pairs them](Op::Replaces).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    removal: u32,
    definition: u32,
}

/// A removal that has fallen with a rejected definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidRemoval {
    /// The priority of its op.
    pub removal: Priority,
    /// The identity of the constraint that stays.
    pub id: Id,
    /// The id that was given to that.
    pub constraint: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Reserved {
    record: ConstraintRecord,
    /// Each removal of it, with the definition whose verdict that awaits.
    removals: BTreeMap<Priority, Id>,
}

/// Replaced constraints, by identity. One that has lost a shape counts for nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reserve(BTreeMap<Id, Reserved>);

impl Reserve {
    fn add(&mut self, Reserved { record, removals }: Reserved) {
        let held = self.0.entry(record.id).or_insert(Reserved { record, removals: BTreeMap::new() });
        held.removals.extend(removals);
    }

    /// Lets go of a constraint that is gone for good.
    #[inline]
    pub(crate) fn forget(&mut self, constraint: Id) {
        self.0.remove(&constraint);
    }
}

impl Edit {
    /// Its [parts](Self::parts), each with whether its author asked for it, and it does not just remove a forerunner again.
    pub fn parts_asked_for(&self) -> impl Iterator<Item = (Priority, &Op, bool)> {
        let mut has_ended = false;
        self.parts().map(move |(priority, op)| {
            has_ended |= matches!(op, Op::Names(_));
            (priority, op, !(has_ended && matches!(op, Op::Remove { .. })))
        })
    }

    /// The same, where the void removals name no constraint. They still have their keeps, which copies have taken.
    pub fn voiding(&self, mut is_void: impl FnMut(Priority) -> bool) -> Cow<'_, Self> {
        let mut edit = Cow::Borrowed(self);
        for (_, removal, _) in self.replacements().filter(|it| is_void(it.1)) {
            let index = (removal.part() / Priority::PARTS_PER_OP) as usize - start_of(&self.ops);
            if let Op::Remove { constraint, .. } = &mut edit.to_mut().ops[index] {
                *constraint = Ref::new(removal, self.priority());
            }
        }
        edit
    }

    /// The constraint, the removal and the definition in each of its replacements.
    fn replacements(&self) -> impl Iterator<Item = (Id, Priority, Id)> {
        let pairs = if let Some(Op::Replaces(pairs)) = self.ops.last() { &**pairs } else { &[] };
        let part = |distance: u32| {
            let index = (self.ops.len() - 1).checked_sub(distance as usize)?;
            Some((op_priority(self.priority(), start_of(&self.ops) + index), &self.ops[index]))
        };
        pairs.iter().filter_map(move |pair| match (part(pair.removal)?, part(pair.definition)?) {
            ((removal, Op::Remove { constraint, .. }), (definition, Op::Define { .. })) => {
                Some((constraint.resolve(self.priority()), removal, definition))
            }
            _ => None,
        })
    }
}

impl Layout {
    /// What to [keep in reserve](Self::keep_in_reserve) once an edit has been applied.
    pub(crate) fn replaced_by(&self, edit: &Edit) -> Reserve {
        let mut replaced = Reserve::default();
        for (constraint, removal, definition) in edit.replacements() {
            let live = self.find_constraint(constraint).map(|con| self.constraint_record(con));
            let live = live.map(|record| Reserved { record, removals: BTreeMap::new() });
            if let Some(mut old) = live.or_else(|| self.reserve.0.get(&constraint).cloned()) {
                old.removals.insert(removal, definition);
                replaced.add(old);
            }
        }
        replaced
    }

    /// Keeps what the edit that it has just applied has replaced, until that has its verdicts. It lets go of the
    /// forerunners that nothing replaces.
    pub fn keep_in_reserve(&mut self, replaced: Reserve) {
        for (id, old) in replaced.0 {
            if old.removals.is_empty() { self.reserve.forget(id) } else { self.reserve.add(old) }
        }
    }

    /// Follows up some verdicts, once their definitions are off the record and the rejected ones are dropped.
    pub(crate) fn conclude_replacements(&mut self, verdicts: &Verdicts) {
        let stands = |(&removal, &definition): (&Priority, &Id)| {
            let mut void = verdicts.rejection(definition).into_iter().flat_map(|it| &it.void);
            verdicts.judges(definition) && !void.any(|it| it.removal == removal)
        };
        self.reserve
            .0
            .retain(|&id, old| verdicts.rejection(id).is_none() && !old.removals.iter().any(stands));
        self.recall_reserve();
    }

    /// Brings back each constraint in reserve of which no removal awaits a verdict.
    pub(crate) fn recall_reserve(&mut self) {
        for mut old in std::mem::take(&mut self.reserve).0.into_values() {
            old.removals.retain(|_, &mut definition| self.is_unjudged(definition));
            if !old.removals.is_empty() {
                self.reserve.add(old);
            } else if !self.has_constraint(old.record.id) {
                self.raw_mut().revive_constraint(&old.record);
            }
        }
    }
}
