//! Keeping each [relation](crate::relations) whole when an edit takes a part of it away.
//!
//! That waits for the end of the edit, since a turn or an undo takes parts away and puts others in their place.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{CheckView, Id, Kept, Layout, Reason, Refusal, Request, Sense, attributes_in};
use loft_solver::Con;

use super::Draft;
use super::formulas::Bodies;
use crate::relations::bounds::{limit_on, pushed_by, wanted_by};
use crate::relations::repairs::clash_of;
use crate::relations::{bounds_of, constraints_for, enforcer_of, keeper_of};

/// What an edit may have left in need of that. Relations are given by their checks.
#[derive(Default)]
pub(super) struct Untidy {
    /// The constraints whose relations have gone.
    strays: BTreeSet<Id>,
    /// The relations whose constraints have been removed by their ids, and that are to go unless they get others.
    named: BTreeSet<Id>,
    /// The equations whose constraints have gone with a shape, each with its id.
    unenforced: BTreeMap<Id, (String, Kept)>,
    pub bodies: Bodies,
}

impl Untidy {
    /// Notes a constraint that is about to be removed. Solve first.
    pub fn note_removal(&mut self, layout: &Layout, con: Con) {
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        let Some(constraint) = layout.constraint_with(solver.priority(con)) else { return };
        if wanted_by(&constraint).is_some()
            || solver.adjustable(con) == 2 && solver.is_locked(solver.term(con, 0))
        {
            self.bodies.note(raw.attribute_view(solver.term(con, 0)));
        }
    }

    /// Notes that a request has named such a constraint, and so means the relation that has its id.
    pub fn note_naming(&mut self, layout: &Layout, con: Con) {
        let Some(constraint) = layout.constraint_with(layout.raw().constraint_id(con)) else { return };
        if wanted_by(&constraint).is_none() {
            return self.named.extend(keeper_of(&constraint).map(|(check, _)| check.id()));
        }
        let (name, raw) = (constraint.name(), layout.raw());
        let given = name.split_once('~').map_or(&*name, |it| it.0);
        let is_namesake =
            |check: &CheckView| raw.checks_given(given).any(|it| raw.check_id(it) == check.id());
        let own = bounds_of(&constraint).into_iter().map(|it| it.0).filter(is_namesake);
        // A race with the removal of a tie can leave a formula with the id of a bound that is no longer on its body.
        let astray =
            || layout.check(&name).filter(|it| it.kept().is_some_and(|it| it.typed.sense != Sense::Equal));
        match own.max_by_key(|it| it.name() == name) {
            Some(bound) => self.named.insert(bound.id()),
            None => astray().is_some_and(|it| self.strays.insert(it.id())),
        };
    }

    /// Notes a check that is about to go. `is_asked` is false if it only goes with a shape.
    pub fn note_unchecking(&mut self, layout: &Layout, check: u32, is_asked: bool) {
        let Some(check) = layout.check_with(layout.raw().check_id(check)) else { return };
        match check.kept().and_then(|kept| pushed_by(layout, &kept)) {
            Some(pushed) => self.bodies.note_unbounding(&check.name(), pushed, is_asked),
            None => self.strays.extend(constraints_for(&check).iter().map(|it| it.id())),
        }
    }

    /// Notes a shape that is about to be deleted, among some others. Solve first.
    pub fn note_deletion(&mut self, layout: &Layout, shape: u32, is_doomed: impl Fn(u32) -> bool) {
        let Some(view) = layout.shape_at(shape) else { return };
        layout.raw().checks_on(shape).into_iter().for_each(|it| self.note_unchecking(layout, it, false));
        // A check that has no key also names all that its constraint does, or did.
        let own =
            view.checks().filter_map(|check| Some((check, check.kept().filter(|it| it.key.is_none())?)));
        for (check, kept) in view.constraints().filter_map(|it| keeper_of(&it)).chain(own) {
            let typed = attributes_in(&kept.typed.to_string()).unwrap_or_default();
            if typed.iter().filter_map(|it| layout.shape(&it.0)).all(|it| !is_doomed(it.slot())) {
                self.unenforced.insert(check.id(), (check.name().into(), kept));
            }
        }
    }
}

/// Whether nothing has taken the place of a relation's constraint. A plan may put a lock or a loop there, and leave a bound watched.
fn has_been_let_go(check: &CheckView) -> bool {
    let bound =
        check.kept().and_then(|kept| Some((pushed_by(check.shapes().next()?.layout(), &kept)?, kept)));
    match bound {
        Some((pushed, kept)) => {
            limit_on(pushed, &kept).is_some_and(|it| !matches!(clash_of(pushed, &it), Some(Some(_))))
        }
        None => enforcer_of(check).is_none(),
    }
}

impl Draft<'_> {
    /// Makes a request that another has called for.
    pub(super) fn imply(&mut self, request: &Request) -> Result<(), Refusal> {
        // A length is spelled alike before and after a check has brought in its heights.
        self.request(request, 0).and_then(|()| self.turn_on_what_is_new())
    }

    /// Removes a constraint, if it is still there, and leaves the relations that it enforces.
    pub(super) fn take_out(&mut self, constraint: Id) -> Result<(), Refusal> {
        let Some(con) = self.layout.raw().find_constraint(constraint) else { return Ok(()) };
        let name = self.layout.raw().constraint_name(con).into_owned();
        self.note_spelled(|| Request::Remove { constraint: name });
        self.remove(con)
    }

    fn uncheck_if(&mut self, check: Id, is_due: impl Fn(&CheckView) -> bool) -> Result<(), Refusal> {
        let name = self.layout.check_with(check).filter(is_due).map(|it| it.name().into());
        name.into_iter().try_for_each(|check| self.imply(&Request::Uncheck { check }))
    }

    pub(super) fn tidy(&mut self) -> Result<(), Refusal> {
        let Untidy { strays, named, unenforced, bodies } = &self.untidy;
        if !(strays.is_empty() && named.is_empty() && unenforced.is_empty() && bodies.is_empty()) {
            self.catch_up();
            self.solve();
        }
        while let Some(check) = self.untidy.named.pop_first() {
            self.uncheck_if(check, has_been_let_go)?;
        }
        while let Some(stray) = self.untidy.strays.pop_first() {
            self.uncheck_if(stray, |_| true)?;
            if self.layout.constraint_with(stray).is_some_and(|it| keeper_of(&it).is_none()) {
                self.take_out(stray)?;
            }
        }
        let unenforced = std::mem::take(&mut self.untidy.unenforced);
        self.renew_formulas()?;
        unenforced.into_iter().try_for_each(|(check, (name, kept))| self.outlast(check, &name, &kept))
    }

    pub(super) fn repair(&mut self, subject: Id) -> Result<(), Refusal> {
        self.solve();
        let (layout, before) = (&*self.layout, self.ops.len());
        let constraint = layout.constraint_with(subject);
        let anchor = constraint.filter(|it| wanted_by(it).is_some()).and_then(|it| it.output());
        match anchor.or_else(|| pushed_by(layout, &layout.check_with(subject)?.kept()?)) {
            Some(attribute) => self.untidy.bodies.note_for_repair(attribute),
            None => self
                .untidy
                .strays
                .extend(constraint.filter(|it| it.relation_key().is_some()).map(|it| it.id())),
        }
        if layout.is_orphan(subject) {
            match constraint.map(|it| it.name().into()) {
                Some(constraint) => self.imply(&Request::Remove { constraint })?,
                None => self.uncheck_if(subject, |_| true)?,
            }
        }
        self.tidy()?;
        (self.ops.len() > before)
            .then_some(())
            .ok_or_else(|| Refusal::new(Reason::Unknown, "it needs no repair"))
    }
}
