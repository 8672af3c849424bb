//! Telling which of a new edit's definitions replace the constraints that it removes.
//!
//! A definition replaces the constraint whose id it takes. Failing that, it replaces one with its follower, or one that
//! adjusts just the same attributes.
//!
//! Whoever removes a pending constraint means its **forerunners**, which that had replaced, to stay away too. A ruling may
//! be bringing them back meanwhile, so the edit removes them again.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::Con;
use rustc_hash::FxHashMap;

use super::{Replacement, Reserve, Reserved};
use crate::edit::{op_priority, start_of};
use crate::equation::compile;
use crate::records::ConstraintRecord;
use crate::{Edit, Field, Id, Layout, MAX_NEW_OPS, Op, Ref};

/// Of a longer row of pending replacements, a removal names the first constraint and the latest ones.
const MOST_FORERUNNERS: usize = 32;

/// The replacements in an edit that does not state them yet. Ops are given by their indices.
#[derive(Clone, Debug, Default)]
pub struct Replacements {
    /// Each removal, its definition, and its constraint.
    pairs: Vec<(usize, usize, ConstraintRecord)>,
    /// What the pending constraints that it removes had replaced, each with the definition that replaces those, if any does.
    forerunners: Vec<(Option<usize>, ConstraintRecord)>,
}

impl Replacements {
    /// Ends their edit with them. A layout that has applied it without them must [keep](Layout::keep_in_reserve) the result.
    pub fn state_in(mut self, edit: &mut Edit) -> Reserve {
        let mut reserve = Reserve::default();
        if edit.ops.len() + self.forerunners.len() >= MAX_NEW_OPS {
            return reserve;
        }
        self.forerunners.sort_by_key(|(definition, record)| (record.id, *definition));
        self.forerunners.dedup_by_key(|(_, record)| record.id);
        for (definition, record) in self.forerunners {
            self.pairs.extend(definition.map(|definition| (edit.ops.len(), definition, record.clone())));
            edit.ops.push(Op::Remove { constraint: Ref::new(record.id, edit.priority()), keep: None });
            reserve.add(Reserved { record, removals: BTreeMap::new() });
        }
        if !self.pairs.is_empty() {
            let distance = |index: usize| (edit.ops.len() - index) as u32;
            let pairs = self
                .pairs
                .iter()
                .map(|it| Replacement { removal: distance(it.0), definition: distance(it.1) });
            edit.ops.push(Op::Replaces(pairs.collect()));
            for ((_, removal, definition), (.., record)) in edit.replacements().zip(self.pairs) {
                reserve.add(Reserved { record, removals: BTreeMap::from([(removal, definition)]) });
            }
        }
        reserve
    }
}

/// A constraint's follower alone, and all that it adjusts.
fn roles(adjustable: impl Iterator<Item = (Id, Field)>) -> [BTreeSet<(Id, Field)>; 2] {
    let all = Vec::from_iter(adjustable);
    [all.iter().take(1).cloned().collect(), all.into_iter().collect()]
}

impl Layout {
    /// The replacements among some ops, which it has just applied, given the constraints that they have removed.
    pub(crate) fn pair_replacements<'a>(
        &self,
        (edit, ops): (crate::Priority, &[Op]),
        removed: impl Iterator<Item = &'a ConstraintRecord>,
    ) -> Replacements {
        let mut removed = removed.filter(|it| it.id.with_part(0) != edit).peekable();
        if removed.peek().is_none() || !self.unjudged.contains_key(&edit) && self.reserve.0.is_empty() {
            return Replacements::default();
        }
        let removed = FxHashMap::from_iter(removed.map(|it| (it.id, it)));
        let (mut old, mut new) = (Vec::new(), BTreeMap::<&str, (usize, Con)>::new());
        for (index, op) in ops.iter().enumerate() {
            let id = op_priority(edit, start_of(ops) + index);
            match op {
                Op::Remove { constraint, .. } => {
                    old.extend(removed.get(&constraint.resolve(edit)).map(|&record| (index, record)))
                }
                Op::Define { name, .. } => {
                    new.extend(self.find_constraint(id).map(|con| (&**name, (index, con))))
                }
                _ => {}
            }
        }
        let namesakes =
            Vec::from_iter(old.iter().map(|(_, record)| new.remove(&*record.name).map(|it| it.0)));
        let by_role = std::cell::LazyCell::new(|| {
            BTreeMap::from_iter(new.values().flat_map(|&(at, con)| self.roles_of(con).map(|role| (role, at))))
        });
        let successor = |record: &ConstraintRecord| {
            let form = compile(&record.template).ok()?;
            let terms = form.terms.iter().take(form.relation.adjustable());
            let roles = roles(terms.map(|(slot, field)| (record.shapes[*slot], field.clone())));
            roles.iter().find_map(|role| by_role.get(role).copied())
        };
        let (mut found, mut forerunners) =
            (Replacements::default(), self.forerunners(|id| removed.contains_key(id)));
        for ((removal, record), namesake) in old.into_iter().zip(namesakes) {
            let definition = namesake.or_else(|| (!new.is_empty()).then(|| successor(record))?);
            found.pairs.extend(definition.map(|definition| (removal, definition, record.clone())));
            let mut earlier = forerunners.remove(&record.id).unwrap_or_default().into_iter();
            let earlier = earlier.next().into_iter().chain(earlier.rev().take(MOST_FORERUNNERS));
            found.forerunners.extend(earlier.map(|record| (definition, record.clone())));
        }
        found
    }

    /// What each of some pending definitions replaces, oldest first.
    fn forerunners(&self, is_wanted: impl Fn(&Id) -> bool) -> FxHashMap<Id, Vec<&ConstraintRecord>> {
        let mut forerunners = FxHashMap::<Id, Vec<_>>::default();
        for old in self.reserved() {
            for &definition in old.removals.values().filter(|it| is_wanted(it)) {
                forerunners.entry(definition).or_default().push(&old.record);
            }
        }
        forerunners
    }

    fn roles_of(&self, con: Con) -> [BTreeSet<(Id, Field)>; 2] {
        let places = self.solver.terms(con).take(self.solver.adjustable(con)).map(|attr| self.place(attr));
        roles(places.map(|(shape, field)| (self.shapes.id(shape), field.clone())))
    }
}
