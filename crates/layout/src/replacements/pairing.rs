//! Telling which of a new edit's definitions replace the constraints that it removes.
//!
//! A definition replaces the constraint whose id it takes. Failing that, it replaces one with its follower, or one that
//! adjusts just the same attributes. A check is replaced by one that takes its id, or else by a definition that names all
//! that it reads, as a slope does. A relation's check is not, since it outlasts any constraint.
//!
//! Whoever removes a pending constraint means its **forerunners**, which that had replaced, to stay away too. A ruling may
//! be bringing them back meanwhile, so the edit removes them again.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::Con;
use rustc_hash::FxHashMap;

use super::{Premise, Proviso, Reserve, Reserved};
use crate::checks::CheckRecord;
use crate::edit::{op_priority, start_of};
use crate::records::ConstraintRecord;
use crate::registry::derived;
use crate::{Edit, Field, Id, Layout, MAX_NEW_OPS, Op, Priority, Ref, Template, limits_in};

/// Of a longer row of pending replacements, a removal names the first constraint and the latest ones.
const MOST_FORERUNNERS: usize = 32;

/// The index of a removal, what it removes, and the index of what replaces that, if anything does.
type Removal = (usize, Reserved, Option<usize>);
/// Some attributes, in order.
type Role = smallvec::SmallVec<[(Id, Field); 2]>;

/// The replacements in an edit that does not state them yet. Ops are given by their indices.
#[derive(Clone, Debug, Default)]
pub struct Replacements {
    /// Each removal, its definition, and its constraint.
    pairs: Vec<(usize, usize, Reserved)>,
    /// What the pending constraints that it removes had replaced, each with the definition that replaces those, if any does.
    forerunners: Vec<(Option<usize>, Reserved)>,
    /// Each with its op, and its shape's place in that.
    premises: BTreeSet<(usize, usize, Premise)>,
    /// Each removal that has an [heir](super::heirs), with that.
    heirs: Vec<(usize, usize)>,
}

impl Replacements {
    /// Ends their edit with them. A layout that has applied it without them must [keep](Layout::keep_in_reserve) the result.
    pub fn state_in(mut self, edit: &mut Edit) -> Reserve {
        let mut reserve = Reserve::default();
        if edit.ops.len() + self.forerunners.len() >= MAX_NEW_OPS {
            return reserve;
        }
        self.forerunners.sort_by_key(|(definition, old)| (old.record.id, *definition));
        self.forerunners.dedup_by_key(|(_, old)| old.record.id);
        for (definition, old) in self.forerunners {
            self.pairs.extend(definition.map(|definition| (edit.ops.len(), definition, old.clone())));
            let constraint = Ref::new(old.record.id, edit.priority());
            edit.ops.push(match old.is_check {
                true => Op::Uncheck { check: constraint },
                false => Op::Remove { constraint, keep: None },
            });
            reserve.add(old);
        }
        if !self.pairs.is_empty() || !self.premises.is_empty() || !self.heirs.is_empty() {
            let distance = |index: usize| (edit.ops.len() - index) as u32;
            let pairs = self
                .pairs
                .iter()
                .map(|it| Proviso::Replacement { removal: distance(it.0), definition: distance(it.1) });
            let premises = self.premises.into_iter().map(|(index, slot, premise)| Proviso::Premise {
                definition: distance(index),
                slot: slot as u32,
                premise,
            });
            let heirs =
                self.heirs.iter().map(|it| Proviso::Heir { removal: distance(it.0), heir: distance(it.1) });
            edit.ops.push(Op::Provisos(pairs.chain(premises).chain(heirs).collect()));
            reserve.premises = edit.premises();
            for ((_, removal, definition), (.., old)) in edit.replacements().zip(self.pairs) {
                reserve.add(Reserved { removals: BTreeMap::from([(removal, definition)]), ..old });
            }
        }
        reserve
    }
}

/// The ids that a constraint or a check may have shown: beside an earlier namesake, and alone.
pub(super) fn ids_of(given: &str, id: Id) -> [String; 2] {
    [derived(given, &format!("{id:?}")), given.into()]
}

/// A constraint's follower alone, and all that it adjusts.
fn roles(adjustable: impl Iterator<Item = (Id, Field)>) -> [Role; 2] {
    let mut all = Role::from_iter(adjustable);
    let follower = all.iter().take(1).cloned().collect();
    all.sort_unstable();
    all.dedup();
    [follower, all]
}

impl Layout {
    /// The replacements among some ops, which it has just applied, given the constraints and checks that they have removed.
    pub(crate) fn pair_replacements<'a>(
        &self,
        (edit, ops): (Priority, &[Op]),
        constraints: impl Iterator<Item = &'a ConstraintRecord>,
        checks: impl Iterator<Item = &'a CheckRecord>,
    ) -> Replacements {
        let checks =
            FxHashMap::from_iter(checks.filter(|it| it.id.with_part(0) != edit).map(|it| (it.id, it)));
        let names = BTreeSet::from_iter(checks.values().flat_map(|it| ids_of(&it.name, it.id)));
        let premises = self.find_premises((edit, ops), |name| names.contains(name));
        let constraints =
            FxHashMap::from_iter(constraints.filter(|it| it.id.with_part(0) != edit).map(|it| (it.id, it)));
        let removed =
            |id| constraints.get(&id).map(|&it| it.into()).or_else(|| Some((*checks.get(&id)?).into()));
        let heirs = self.find_heirs((edit, ops), removed);
        let mut found = Replacements { premises, heirs, ..Replacements::default() };
        if found.premises.is_empty() && !self.unjudged.contains_key(&edit) && self.reserve.replaced.is_empty()
        {
            return found;
        }
        let mut removals = self.successors_of_constraints((edit, ops), &constraints);
        let premised = BTreeSet::from_iter(found.premises.iter().map(|it| it.0));
        removals.extend(self.successors_of_checks((edit, ops), &checks, &premised));
        let mut forerunners = self.forerunners(removals.iter().map(|it| it.1.record.id).collect());
        for (removal, old, definition) in removals {
            let mut earlier = forerunners.remove(&old.record.id).unwrap_or_default().into_iter();
            let earlier = earlier.next().into_iter().chain(earlier.rev().take(MOST_FORERUNNERS));
            let anew = |old: &Reserved| (definition, Reserved { removals: BTreeMap::new(), ..old.clone() });
            found.forerunners.extend(earlier.map(anew));
            found.pairs.extend(definition.map(|definition| (removal, definition, old)));
        }
        found
    }

    fn successors_of_constraints(
        &self,
        (edit, ops): (Priority, &[Op]),
        removed: &FxHashMap<Id, &ConstraintRecord>,
    ) -> Vec<Removal> {
        if removed.is_empty() {
            return Vec::new();
        }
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
        let has_derived = new.keys().any(|it| it.contains('~'));
        let namesakes = Vec::from_iter(old.iter().map(|(_, it)| {
            let mut take = |id: &str| Some(new.remove(id)?.0);
            if has_derived { ids_of(&it.name, it.id).iter().find_map(|id| take(id)) } else { take(&it.name) }
        }));
        // The formula for some bounds is nobody's choice, so it stands in for no constraint that somebody chose to remove.
        let is_formula = |template: &Template| limits_in(&template.text).is_some();
        let formulas = std::cell::LazyCell::new(|| {
            let is_one = |con| is_formula(self.forms.template(self.solver.equation(con).0));
            BTreeSet::from_iter(
                new.values().filter(|it| self.solver.adjustable(it.1) == 1 && is_one(it.1)).map(|it| it.0),
            )
        });
        let by_role = std::cell::LazyCell::new(|| {
            FxHashMap::from_iter(
                new.values().flat_map(|&(at, con)| self.roles_of(con).map(|role| (role, at))),
            )
        });
        let successor = |record: &ConstraintRecord| {
            let form = self.forms.compiled(&record.template)?;
            let terms = form.terms.iter().take(form.relation.adjustable());
            let roles = roles(terms.map(|(slot, field)| (record.shapes[*slot], field.clone())));
            roles
                .iter()
                .find_map(|role| by_role.get(role).copied())
                .filter(|it| !formulas.contains(it) || is_formula(&record.template))
        };
        let removal = |((index, record), namesake): ((usize, &ConstraintRecord), Option<usize>)| {
            (index, record.into(), namesake.or_else(|| (!new.is_empty()).then(|| successor(record))?))
        };
        old.into_iter().zip(namesakes).map(removal).collect()
    }

    /// A check that is not among the `premised` ops gets no verdict, so what it replaces is gone for good.
    fn successors_of_checks(
        &self,
        (edit, ops): (Priority, &[Op]),
        removed: &FxHashMap<Id, &CheckRecord>,
        premised: &BTreeSet<usize>,
    ) -> Vec<Removal> {
        let (mut old, mut new) = (Vec::new(), BTreeMap::new());
        for (index, op) in ops.iter().enumerate().take_while(|_| !removed.is_empty()) {
            match op {
                Op::Uncheck { check } => old.extend(removed.get(&check.resolve(edit)).map(|&it| (index, it))),
                Op::Check { name, .. } => _ = new.insert(&**name, index),
                _ => {}
            }
        }
        let definition = |record: &CheckRecord| {
            let attr = |(slot, field): &(usize, _)| self.attr(self.shapes.find(record.shapes[*slot])?, field);
            let read: Vec<_> = record.compiled.rule.terms.iter().map(attr).collect::<Option<_>>()?;
            let names_all = |&con: &Con| read.iter().all(|&attr| self.solver.terms(con).any(|it| it == attr));
            let all = self.constraints_on(self.solver.owner(*read.first()?)).into_iter().filter(names_all);
            let id = all.map(|con| self.solver.priority(con)).find(|it| it.with_part(0) == edit)?;
            let index = ((id.part() / Priority::PARTS_PER_OP) as usize).checked_sub(start_of(ops))?;
            matches!(ops.get(index)?, Op::Define { .. }).then_some(index)
        };
        let successor =
            |record: &CheckRecord| match ids_of(&record.name, record.id).iter().find_map(|id| new.get(&**id))
            {
                Some(namesake) => premised.get(namesake).copied(),
                None if record.compiled.keeps => None,
                None => definition(record),
            };
        old.into_iter().map(|(index, record)| (index, record.into(), successor(record))).collect()
    }

    /// What each of some pending definitions replaces, oldest first.
    fn forerunners(&self, wanted: BTreeSet<Id>) -> FxHashMap<Id, Vec<&Reserved>> {
        let mut forerunners = FxHashMap::<Id, Vec<_>>::default();
        for old in self.reserved().take_while(|_| !wanted.is_empty()) {
            for &definition in old.removals.values().filter(|it| wanted.contains(it)) {
                forerunners.entry(definition).or_default().push(old);
            }
        }
        forerunners
    }

    fn roles_of(&self, con: Con) -> [Role; 2] {
        let places = self.solver.terms(con).take(self.solver.adjustable(con)).map(|attr| self.place(attr));
        roles(places.map(|(shape, field)| (self.shapes.id(shape), field.clone())))
    }
}
