//! A **replacement** is a removal and a definition that stand or fall together, as in a turn or a new gap.
//!
//! The removal takes effect at once, like any other. But until the definition's verdict, the old constraint is kept **in
//! reserve**. If the arbiter rejects the definition, it may declare the removal **void**, and the constraint comes back
//! with its own identity. Settlement skips a void removal, as it does a rejected definition.
//!
//! A constraint is thus gone if any removal of it stands, in reserve if any other awaits a verdict, and otherwise there.
//! That is a function of the set of edits and rulings.
//!
//! A check is replaced in the same way: by a definition, or by a check that has [premises].

mod contests;
mod fallback;
mod heirs;
mod pairing;
mod premises;
mod stored;

use std::borrow::Cow;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub(crate) use self::heirs::Heirs;
pub use self::pairing::Replacements;
pub use self::premises::Premise;
use self::premises::Premises;
use crate::checks::CheckRecord;
use crate::edit::{op_priority, start_of};
use crate::records::ConstraintRecord;
use crate::{Edit, Id, Layout, Op, Priority, Ref, Subject, Verdicts};

/// What one of an edit's ops rests on. Ops are given by how far they lie before the [op that says this](Op::Provisos).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Proviso {
    /// A removal stands or falls with a definition or a check.
    Replacement { removal: u32, definition: u32 },
    /// A definition or a check has a premise about the shape at some place among its own.
    Premise { definition: u32, slot: u32, premise: Premise },
    /// A definition or a check is the [heir](heirs) of what a removal names. It needs level 9.
    Heir { removal: u32, heir: u32 },
}

impl Proviso {
    pub(crate) fn size_bytes(&self) -> usize {
        let name =
            if let Self::Premise { premise: Premise::Has(field), .. } = self { field.name() } else { "" };
        size_of::<Self>() + name.len()
    }
}

/// A removal that has fallen with a rejected definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoidRemoval {
    /// The priority of its op.
    pub removal: Priority,
    /// The identity of the constraint or check that stays.
    pub id: Id,
    /// The id that was given to that.
    pub constraint: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Reserved {
    record: ConstraintRecord,
    is_check: bool,
    /// Each removal of it, with the definition whose verdict that awaits.
    removals: BTreeMap<Priority, Id>,
}

impl From<&ConstraintRecord> for Reserved {
    fn from(record: &ConstraintRecord) -> Self {
        Self { record: record.clone(), is_check: false, removals: BTreeMap::new() }
    }
}

impl From<&CheckRecord> for Reserved {
    fn from(&CheckRecord { id, ref name, ref compiled, ref shapes, gap }: &CheckRecord) -> Self {
        let (name, template, shapes) = (name.clone(), compiled.template.clone().into(), shapes.clone());
        let record = ConstraintRecord { id, name, template, shapes, gap };
        Self { record, is_check: true, removals: BTreeMap::new() }
    }
}

/// What is kept until some verdicts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reserve {
    /// Replaced constraints and checks, by identity. One that has lost a shape counts for nothing.
    replaced: BTreeMap<Id, Reserved>,
    premises: BTreeMap<Id, Premises>,
}

impl Reserve {
    fn add(&mut self, old: Reserved) {
        match self.replaced.entry(old.record.id) {
            Entry::Vacant(entry) => _ = entry.insert(old),
            Entry::Occupied(entry) => entry.into_mut().removals.extend(old.removals),
        }
    }

    /// Lets go of a constraint or a check that is gone for good.
    #[inline]
    pub(crate) fn forget(&mut self, id: Id) {
        self.replaced.remove(&id);
    }
}

impl Op {
    /// Whether it is of a kind that can get a verdict.
    #[inline]
    pub fn may_be_rejected(&self) -> bool {
        self.subject().is_some() || matches!(self, Self::Check { .. } | Self::Freeze(_))
    }
}

impl Edit {
    /// Its [parts](Self::parts), each with whether its author asked for it, and it does not just remove a forerunner again or
    /// [oust](Op::is_ousting) a rival.
    pub fn parts_asked_for(&self) -> impl Iterator<Item = (Priority, &Op, bool)> {
        let mut has_ended = false;
        self.parts().map(move |(priority, op)| {
            has_ended |= matches!(op, Op::Names(_));
            let is_again = has_ended && matches!(op, Op::Remove { .. } | Op::Uncheck { .. });
            (priority, op, !is_again && !op.is_ousting())
        })
    }

    /// The same, where the void removals name no constraint. They still have their keeps, which copies have taken.
    pub fn voiding(&self, mut is_void: impl FnMut(Priority) -> bool) -> Cow<'_, Self> {
        let mut edit = Cow::Borrowed(self);
        for (_, removal, _) in self.replacements().filter(|it| is_void(it.1)) {
            let index = (removal.part() / Priority::PARTS_PER_OP) as usize - start_of(&self.ops);
            if let Op::Remove { constraint, .. } | Op::Uncheck { check: constraint } =
                &mut edit.to_mut().ops[index]
            {
                *constraint = Ref::new(removal, self.priority());
            }
        }
        edit
    }

    fn provisos(&self) -> &[Proviso] {
        if let Some(Op::Provisos(all)) = self.ops.last() { all } else { &[] }
    }

    fn part_before_last(&self, distance: u32) -> Option<(Priority, &Op)> {
        let index = (self.ops.len() - 1).checked_sub(distance as usize)?;
        Some((op_priority(self.priority(), start_of(&self.ops) + index), &self.ops[index]))
    }

    /// The constraint or check, the removal and the definition in each of its replacements.
    fn replacements(&self) -> impl Iterator<Item = (Id, Priority, Id)> {
        let premised = std::cell::LazyCell::new(|| self.premises());
        self.provisos().iter().filter_map(move |proviso| {
            let &Proviso::Replacement { removal, definition } = proviso else { return None };
            let (removal, Op::Remove { constraint: old, .. } | Op::Uncheck { check: old }) =
                self.part_before_last(removal)?
            else {
                return None;
            };
            let (definition, op) = self.part_before_last(definition)?;
            let is_judged = matches!(op, Op::Define { .. }) || premised.contains_key(&definition);
            is_judged.then(|| (old.resolve(self.priority()), removal, definition))
        })
    }

    fn premises(&self) -> BTreeMap<Id, Premises> {
        let mut found = BTreeMap::new();
        for proviso in self.provisos() {
            let Proviso::Premise { definition, slot, premise } = proviso else { continue };
            let (id, subject, name, shapes) = match self.part_before_last(*definition) {
                Some((id, Op::Define { name, shapes, .. })) => (id, Subject::Constraint, name, shapes),
                Some((id, Op::Check { name, shapes, .. })) => (id, Subject::Check, name, shapes),
                _ => continue,
            };
            let shape = shapes.get(*slot as usize).map(|it| (it.resolve(self.priority()), premise.clone()));
            let none = || Premises { subject, name: name.to_string(), all: Vec::new() };
            found.entry(id).or_insert_with(none).all.extend(shape);
        }
        found
    }

    /// All that it needs verdicts on, in order: its [definitions](Self::definitions), its loosenings, and its checks that have premises.
    pub fn judged(&self) -> BTreeSet<Id> {
        let loosenings = self.parts().filter(|it| matches!(it.1, Op::Freeze(_))).map(|it| it.0);
        self.definitions().chain(loosenings).chain(self.premises().into_keys()).collect()
    }
}

impl Layout {
    /// What to [keep in reserve](Self::keep_in_reserve) once an edit has been applied.
    pub(crate) fn replaced_by(&self, edit: &Edit) -> Reserve {
        let mut replaced = Reserve { premises: edit.premises(), ..Reserve::default() };
        for (constraint, removal, definition) in edit.replacements() {
            let live = self.find_constraint(constraint).map(|con| (&self.constraint_record(con)).into());
            let live = live.or_else(|| Some((&self.check_record(self.checks.find(constraint)?)).into()));
            if let Some(mut old) = live.or_else(|| self.reserve.replaced.get(&constraint).cloned()) {
                old.removals.insert(removal, definition);
                replaced.add(old);
            }
        }
        replaced
    }

    /// Keeps what the edit that it has just applied has replaced, until that has its verdicts. It lets go of the
    /// forerunners that nothing replaces.
    pub fn keep_in_reserve(&mut self, Reserve { replaced, premises }: Reserve) {
        for (id, premises) in premises {
            if premises.subject == Subject::Check && !self.is_unjudged(id) {
                self.put_on_record(id);
            }
            self.reserve.premises.insert(id, premises);
        }
        for (id, old) in replaced {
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
            .replaced
            .retain(|&id, old| verdicts.rejection(id).is_none() && !old.removals.iter().any(stands));
        self.recall_reserve();
    }

    /// Brings back each constraint in reserve of which no removal awaits a verdict.
    pub(crate) fn recall_reserve(&mut self) {
        let Reserve { replaced, mut premises } = std::mem::take(&mut self.reserve);
        premises.retain(|&id, _| self.is_unjudged(id));
        self.reserve.premises = premises;
        for mut old in replaced.into_values() {
            old.removals.retain(|_, &mut definition| self.is_unjudged(definition));
            if !old.removals.is_empty() {
                self.reserve.add(old);
            } else if old.is_check {
                self.revive_check(&old.record);
            } else if !self.has_constraint(old.record.id) {
                self.raw_mut().revive_constraint(&old.record);
            }
        }
    }

    fn revive_check(&mut self, record: &ConstraintRecord) {
        let ConstraintRecord { id, name, template, shapes, gap } = record.clone();
        if let Ok(compiled) = self.checks.compile(&template) {
            self.add_check(CheckRecord { id, name, compiled, shapes, gap });
        }
    }
}
