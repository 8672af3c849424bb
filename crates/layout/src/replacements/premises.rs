//! **Premises**: what a definition or a check takes for granted, and a freeze that its author had not heard of may deny.
//!
//! - That an attribute which it names, and which was added to its shape, is there.
//! - For a check that takes the place of another, as in a turn: that the shapes which its edit moves do move.
//!
//! A check with premises awaits a verdict, as a definition does. They are kept until then, even if it is removed first.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::edit::{op_priority, start_of};
use crate::{Field, FreezeView, Id, Layout, Op, Priority, Reason, Ref, Rejection, Subject};

/// One premise about one of the shapes that an op names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Premise {
    /// It has this attribute.
    Has(Field),
    /// What the edit writes on it shows.
    Moves,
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
            let (shapes, terms, is_restated) = match op {
                Op::Template(template) => {
                    forms.push(std::cell::LazyCell::new(|| self.forms.compiled(template)));
                    continue;
                }
                Op::Define { shapes, .. } | Op::Check { shapes, .. }
                    if shapes.iter().all(|it| at_stake(it).is_none())
                        || self.is_hidden(op_priority(edit, start_of(ops) + index)) =>
                {
                    continue;
                }
                Op::Define { template, shapes, .. }
                    if let Some(Some(form)) = forms.get(*template as usize).map(|it| &**it) =>
                {
                    // If a freeze hides all that it could compute, it is barred.
                    (shapes, form.terms[usize::from(form.relation.adjustable() == 1)..].to_vec(), false)
                }
                Op::Check { name, rule, shapes, .. } if let Ok(compiled) = self.checks.compile(rule) => {
                    (shapes, compiled.rule.terms.to_vec(), was_removed(name))
                }
                _ => continue,
            };
            for (slot, field) in terms {
                let Some(shape) = shapes.get(slot).and_then(at_stake) else { continue };
                found.extend((is_restated && written.contains(&shape.id())).then_some((
                    index,
                    slot,
                    Premise::Moves,
                )));
                let came_with_it = |attr| self.solver.written(attr).1.with_part(0) == shape.id().with_part(0);
                if !Field::standard(shape.kind()).contains(&field)
                    && !self.attr(shape.slot(), &field).is_some_and(came_with_it)
                {
                    found.insert((index, slot, Premise::Has(field)));
                }
            }
        }
        found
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
            Premise::Moves => None,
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
