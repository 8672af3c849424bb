//! **Premises**: what a definition or a check takes for granted, and a freeze that its author had not heard of may deny.
//!
//! - That an attribute which it names, and which was added to its shape, is there.
//! - For a check that takes the place of another, as in a turn: that the shapes which its edit moves do move.
//!
//! The check of a relation also takes for granted that the constraint which comes with it is accepted.
//!
//! A check with premises awaits a verdict, as a definition does. They are kept until then, even if it is removed first.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::edit::{op_priority, start_of};
use crate::{Field, FreezeView, Id, Layout, Op, Priority, Reason, Ref, Rejection, Subject, Verdicts};

/// One premise about one of the shapes that an op names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Premise {
    /// It has this attribute.
    Has(Field),
    /// What the edit writes on it shows.
    Moves,
    /// Its edit's constraint with the same id is accepted. That needs level 9.
    Enforced,
}

/// Those of one definition or check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Premises {
    pub subject: Subject,
    pub name: String,
    pub all: Vec<(Id, Premise)>,
}

impl Layout {
    /// The premises of some ops that it has just applied, each by the index of its op and its shape's place in that.
    /// `was_removed` tells the ids of the checks that they have removed.
    pub(super) fn find_premises(
        &self,
        (edit, ops): (Priority, &[Op]),
        was_removed: impl Fn(&str) -> bool,
    ) -> BTreeSet<(usize, usize, Premise)> {
        let written = std::cell::LazyCell::new(|| {
            let shape_of =
                |op: &Op| if let Op::Write { shape, .. } = op { Some(shape.resolve(edit)) } else { None };
            BTreeSet::from_iter(ops.iter().filter_map(shape_of))
        });
        let at_stake = |shape: &Ref| {
            let id =
                Some(shape.resolve(edit)).filter(|it| it.with_part(0) != edit && !self.is_hidden(*it))?;
            self.shape_with(id).filter(|it| !it.is_frozen())
        };
        let (mut found, mut forms) = (BTreeSet::new(), Vec::new());
        for (index, op) in ops.iter().enumerate() {
            let id = op_priority(edit, start_of(ops) + index);
            let compiled;
            let (shapes, terms, is_restated) = match op {
                Op::Template(template) => {
                    forms.push(std::cell::LazyCell::new(|| self.forms.compiled(template)));
                    continue;
                }
                Op::Define { shapes, .. } | Op::Check { shapes, .. }
                    if shapes.iter().all(|it| it.resolve(edit).with_part(0) == edit)
                        || self.is_hidden(id) =>
                {
                    continue;
                }
                Op::Define { template, shapes, .. }
                    if let Some(Some(form)) = forms.get(*template as usize).map(|it| &**it) =>
                {
                    // If a freeze hides all that it could compute, it is barred.
                    (shapes, &form.terms[usize::from(form.relation.adjustable() == 1)..], false)
                }
                Op::Check { name, rule, shapes, .. } if let Ok(rule) = self.checks.compile(rule) => {
                    compiled = rule;
                    (shapes, &compiled.rule.terms[..], was_removed(name))
                }
                _ => continue,
            };
            let is_enforced = || {
                let key = self.checks.get(self.checks.find(id)?).compiled.relation_key?;
                let is_its = |it: crate::ConstraintView| {
                    it.id().with_part(0) == edit && self.given_to(it.id()) == self.given_to(id)
                };
                (self.may_key_relations() && self.constraints_of_relation(key).any(is_its)).then_some(())
            };
            let slot = is_enforced().and_then(|()| shapes.iter().position(|it| at_stake(it).is_some()));
            found.extend(slot.map(|slot| (index, slot, Premise::Enforced)));
            for &(slot, ref field) in terms.iter().filter(|it| is_restated || !it.1.is_position()) {
                let Some(shape) = shapes.get(slot).and_then(at_stake) else { continue };
                found.extend((is_restated && written.contains(&shape.id())).then_some((
                    index,
                    slot,
                    Premise::Moves,
                )));
                let came_with_it = |attr| self.solver.written(attr).1.with_part(0) == shape.id().with_part(0);
                if !Field::standard(shape.kind()).contains(field)
                    && !self.attr(shape.slot(), field).is_some_and(came_with_it)
                {
                    found.insert((index, slot, Premise::Has(field.clone())));
                }
            }
        }
        found
    }

    /// Adds to some verdicts the rejection of each relation's check whose constraint they reject.
    pub(super) fn reject_unenforced(&self, verdicts: &mut Verdicts) {
        let constraints = verdicts.rejected.iter().filter(|it| it.subject == Subject::Constraint);
        let constraints = BTreeSet::from_iter(constraints.map(|it| (it.id.with_part(0), &it.constraint)));
        let falls = |(id, it): &(&Id, &Premises)| {
            it.all.iter().any(|it| it.1 == Premise::Enforced)
                && constraints.contains(&(id.with_part(0), &it.name))
                && verdicts.judges(**id)
                && verdicts.rejection(**id).is_none()
        };
        let rejection = |(&id, it): (&Id, &Premises)| Rejection {
            subject: Subject::Check,
            ..Rejection::blameless(id, it.name.clone(), Reason::Conflict)
        };
        let checks = Vec::from_iter(self.reserve.premises.iter().filter(falls).map(rejection));
        verdicts.rejected.extend(checks);
        verdicts.rejected.sort_by_key(|it| it.id);
    }

    /// Whether something that awaits a verdict is a check.
    pub(crate) fn is_pending_check(&self, id: Id) -> bool {
        self.reserve.premises.get(&id).is_some_and(|it| it.subject == Subject::Check)
    }

    /// The rejection of a pending definition or check, if an accepted freeze denies its premises.
    pub(crate) fn denial_of(&self, id: Id) -> Option<Rejection> {
        let Premises { subject, name, all } = self.reserve.premises.get(&id)?;
        let hider = all.iter().find_map(|(shape, premise)| match premise {
            Premise::Has(field) => self.freeze_hiding(self.attr(self.shapes.find(*shape)?, field)?),
            Premise::Moves | Premise::Enforced => None,
        });
        let moved = all.iter().filter(|it| it.1 == Premise::Moves);
        let holders = moved.map(|it| self.shape_with(it.0)?.freeze().filter(|it| !it.is_pending()));
        let freeze = hider.or_else(|| holders.collect::<Option<Vec<FreezeView>>>()?.pop())?;
        Some(Rejection {
            subject: *subject,
            freeze: Some(freeze.sign().clone().into()),
            ..Rejection::blameless(id, name.clone(), Reason::Conflict)
        })
    }
}
