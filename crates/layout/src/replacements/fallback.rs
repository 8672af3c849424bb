//! How the arbiter picks the removals that are void, once it has judged all else in a ruling.
//!
//! A constraint comes back if every definition that replaces it is rejected, it fits beside all that is accepted, and it
//! leaves every freeze as sound as it is. One that has had no verdict itself may be rejected in its turn, so that the one
//! which it had replaced comes back.

use std::collections::{BTreeMap, BTreeSet};

use super::{Reserved, VoidRemoval};
use crate::records::ConstraintRecord;
use crate::verdicts::{Definition, EarlyEnd};
use crate::{Field, Id, Layout, Reason, Rejection, Verdicts};

impl Reserved {
    fn is_let_down_by(&self, verdicts: &Verdicts) -> bool {
        self.removals.values().all(|&definition| verdicts.rejection(definition).is_some())
    }
}

impl Layout {
    /// Completes the verdicts on all that is not in flight.
    pub(crate) fn with_void_removals(&self, in_flight: &[&Verdicts], mut verdicts: Verdicts) -> Verdicts {
        if !verdicts.rejected.is_empty() {
            self.reject_unenforced(&mut verdicts);
        }
        let mut replacing = self.reserve.replaced.values().flat_map(|old| old.removals.values());
        if replacing.all(|&definition| verdicts.rejection(definition).is_none()) {
            return verdicts;
        }
        let mut trial = self.clone();
        in_flight.iter().for_each(|verdicts| drop(trial.apply_verdicts(verdicts, |_, _| true)));
        let mut reserve = Vec::from_iter(std::mem::take(&mut trial.reserve).replaced.into_values());
        reserve.retain(|old| verdicts.rejection(old.record.id).is_none());
        let pending =
            BTreeSet::from_iter(reserve.iter().map(|it| it.record.id).filter(|&id| trial.is_unjudged(id)));
        let replacing = BTreeSet::from_iter(reserve.iter().flat_map(|it| it.removals.values().copied()));
        let mut shapeless = trial.shapeless_among(&replacing - &pending);
        shapeless.retain(|&id, _| verdicts.rejection(id).is_none());
        trial.apply_verdicts(&verdicts, |_, _| true);
        loop {
            let let_down = reserve
                .iter()
                .filter(|old| old.removals.values().any(|&it| verdicts.rejection(it).is_some()));
            let between = Vec::from_iter(
                let_down.flat_map(|old| old.removals.values()).filter_map(|it| shapeless.remove(it)),
            );
            verdicts.rejected.extend(between);
            verdicts.rejected.sort_by_key(|it| it.id);
            let due = Vec::from_iter(reserve.extract_if(.., |old| old.is_let_down_by(&verdicts)));
            if due.is_empty() {
                return verdicts;
            }
            let (checks, due): (Vec<_>, Vec<_>) = due.into_iter().partition(|old| old.is_check);
            checks
                .iter()
                .filter(|old| !trial.would_pry(&old.record))
                .for_each(|old| verdicts.declare_void(old));
            let misfits = trial.fall_back_on(&due, &pending);
            for old in due.iter().filter(|old| trial.has_constraint(old.record.id)) {
                verdicts.declare_void(old);
            }
            let is_due = |it: &Rejection| {
                replacing.contains(&it.id) || pending.contains(&it.id) && it.freeze.is_some()
            };
            verdicts.rejected.extend(misfits.into_iter().filter(is_due));
            verdicts.rejected.sort_by_key(|it| it.id);
        }
    }

    /// Rejections for those of some definitions that were replaced in their turn, and have no record since they lack a shape.
    fn shapeless_among(&mut self, unreserved: BTreeSet<Id>) -> BTreeMap<Id, Rejection> {
        let rejection = |id| match self.unjudged_definition(id)?.ended.as_deref()? {
            (EarlyEnd::Removed, name) => Some((id, Rejection::blameless(id, name.clone(), Reason::Missing))),
            (EarlyEnd::Missing, _) => None,
        };
        unreserved.into_iter().filter_map(rejection).collect()
    }

    /// Whether a check would give a frozen shape an attribute by coming back.
    fn would_pry(&self, check: &ConstraintRecord) -> bool {
        let is_lacking = |(slot, field): &(usize, Field)| {
            let frozen =
                check.shapes.get(*slot).and_then(|&it| self.shape_with(it)).filter(|it| it.is_frozen());
            frozen.is_some_and(|it| {
                self.attr(it.slot(), field).is_none_or(|attr| self.freeze_hiding(attr).is_some())
            })
        };
        self.checks.compile(&check.template).is_ok_and(|it| it.rule.terms.iter().any(is_lacking))
    }

    /// Puts back those of some constraints that may come back, and says why each other may not.
    fn fall_back_on(&mut self, due: &[Reserved], pending: &BTreeSet<Id>) -> Vec<Rejection> {
        let before = self.soundness();
        let misfits = due.iter().filter_map(|old| self.refit(old, pending.contains(&old.record.id)));
        let misfits = Vec::from_iter(misfits);
        let Some((harmed, _)) = (&before - &self.soundness()).pop_first() else { return misfits };
        due.iter().for_each(|old| self.remove(old.record.id, None));
        if let [Reserved { record, .. }] = due {
            let freeze = self.freezes.get(harmed).map(|it| it.sign.clone().into());
            return vec![Rejection {
                freeze,
                ..Rejection::blameless(record.id, record.name.clone(), Reason::Conflict)
            }];
        }
        let (first, second) = due.split_at(due.len() / 2);
        [self.fall_back_on(first, pending), self.fall_back_on(second, pending)].concat()
    }

    /// Puts one back where nothing is pending, or says why it does not fit. A freeze bars it only if it has had no verdict.
    fn refit(&mut self, Reserved { record, .. }: &Reserved, is_pending: bool) -> Option<Rejection> {
        let (id, waiting) = (record.id, self.waiting.keys().count());
        let failure = |reason| Rejection::blameless(id, record.name.clone(), reason);
        if is_pending {
            self.unjudged.insert(id.with_part(0), vec![Definition { part: id.part(), ended: None }]);
        }
        let misfit = match self.insert_constraint(record) {
            None => Some(failure(Reason::Missing)),
            Some(con) if let Some(misfit) = self.prying().pop() => {
                self.drop_constraint(con, None);
                Some(misfit)
            }
            Some(con) if self.solver.is_active(con) && self.waiting.keys().count() == waiting => None,
            Some(con) => {
                self.solve();
                let misfit = self.clash(con).unwrap_or_else(|| failure(Reason::Conflict));
                self.drop_constraint(con, None);
                Some(misfit)
            }
        };
        self.unjudged.clear();
        self.retry_accepted();
        misfit
    }
}

impl Verdicts {
    fn declare_void(&mut self, old: &Reserved) {
        for (&removal, definition) in &old.removals {
            let index = self.rejected.binary_search_by_key(definition, |it| it.id).expect("it is rejected");
            self.rejected[index].void.push(VoidRemoval {
                removal,
                id: old.record.id,
                constraint: old.record.name.clone(),
            });
        }
    }

    /// The priorities of the ops that settlement skips: the rejected definitions, and the removals that are void.
    pub fn skipped(&self) -> impl Iterator<Item = Id> {
        self.rejected.iter().flat_map(|it| it.void.iter().map(|void| void.removal).chain([it.id]))
    }

    pub(crate) fn voids_any(&self) -> bool {
        self.rejected.iter().any(|it| !it.void.is_empty())
    }
}
