//! Keeping each [relation](crate::relations) whole when an edit takes a part of it away.
//!
//! That waits for the end of the edit, since a turn or an undo takes parts away and puts others in their place.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{
    AttributeView, CheckView, ConstraintView, Field, Hold, Id, Layout, Refusal, Request, Value,
    attribute_name,
};
use loft_solver::{Attr, ClashKind, Con, in_range};
use rustc_hash::FxHashSet;

use super::Draft;
use super::relate::Definition;
use crate::blanks::terms_of;
use crate::free_id;
use crate::relations::bounds::{
    Bounded, Effect, Limit, effect_on, formula, formulas_in, is_outdated, pushed_by, wanted_by, wanted_for,
};
use crate::relations::forms::UNNAMED;
use crate::relations::{bounds_of, enforcer_of, keeper_of};

/// What an edit may have left in need of that.
#[derive(Default)]
pub(super) struct Untidy {
    /// Restated constraints and their checks, of which the other has gone.
    halves: BTreeSet<Id>,
    /// The checks of the bounds whose formulas may be out of date.
    bounds: BTreeSet<Id>,
    /// Those formulas, each with its anchor.
    formulas: BTreeMap<Id, (Id, Field)>,
    /// The bounds whose ids have been removed as those of formulas, each with whether that was another body's.
    removed: BTreeMap<Id, bool>,
    /// The bounds without which the edit is refused.
    required: BTreeSet<Id>,
    /// The bodies that have been looked at.
    seen: FxHashSet<Attr>,
}

impl Untidy {
    pub fn require(&mut self, bound: Id) {
        self.bounds.insert(bound);
        self.required.insert(bound);
    }

    /// Notes a formula that is about to go only for a while.
    pub fn lift(&mut self, formula: &ConstraintView) {
        bounds_of(formula).iter().for_each(|(check, _)| self.require(check.id()));
    }

    pub fn spare_bounds(&mut self) {
        self.removed.clear();
    }

    fn note_body(&mut self, attribute: AttributeView) {
        if !self.seen.contains(&attribute.attr()) {
            let Bounded { body, formula, bounds } = Bounded::around(attribute);
            self.seen.extend(body);
            if let Some((formula, anchor)) = formula.and_then(|it| Some((it, it.output()?))) {
                self.formulas.insert(formula.id(), (anchor.shape().id(), anchor.field().clone()));
                self.bounds.extend(bounds.iter().map(|(check, _)| check.id()));
            }
        }
    }

    /// Notes a constraint that is about to be removed. Solve first.
    pub fn note_removal(&mut self, layout: &Layout, con: Con) {
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        let Some(constraint) = layout.constraint_with(solver.priority(con)) else { return };
        self.halves.extend(keeper_of(&constraint).map(|(check, _)| check.id()));
        let is_formula = wanted_by(&constraint).is_some();
        if is_formula || solver.adjustable(con) == 2 && solver.is_locked(solver.term(con, 0)) {
            self.note_body(raw.attribute_view(solver.term(con, 0)));
        }
        let namesake = layout.check(&constraint.name()).filter(|it| is_formula && it.kept().is_some());
        // A race with the removal of a tie can leave a formula with the id of a bound that is no longer on its body.
        let is_astray = |check: CheckView| bounds_of(&constraint).iter().all(|it| it.0.id() != check.id());
        self.removed.extend(namesake.map(|it| (it.id(), is_astray(it))));
    }

    /// Notes a check that is about to go.
    pub fn note_unchecking(&mut self, layout: &Layout, check: u32) {
        let Some(check) = layout.check_with(layout.raw().check_id(check)) else { return };
        match check.kept().and_then(|kept| pushed_by(layout, &kept)) {
            Some(pushed) => self.note_body(pushed),
            None => self.halves.extend(enforcer_of(&check).map(|it| it.id())),
        }
    }
}

/// What the formula of a body should be.
struct Plan {
    old: Option<(Id, String)>,
    anchor: String,
    wanted: String,
    /// The id of its newest bound, and its equation.
    new: Option<(String, String)>,
    /// The checks that need more slack, with their new rules.
    rules: Vec<(String, String)>,
    is_required: bool,
}

impl Plan {
    fn of(layout: &Layout, pushed: AttributeView, untidy: &mut Untidy) -> Self {
        let Bounded { body, formula: old, bounds } = Bounded::around(pushed);
        let anchors =
            untidy.formulas.values().filter_map(|(shape, field)| layout.raw().attr_of(*shape, field));
        let earlier = { anchors }.find(|it| body.contains(it)).map(|it| layout.raw().attribute_view(it));
        let anchor = old.and_then(|it| it.output()).or(earlier).unwrap_or(pushed);
        let (mut limits, mut newest, mut rules, mut is_required) = (Vec::new(), None, Vec::new(), false);
        for (check, kept) in &bounds {
            untidy.bounds.remove(&check.id());
            let Some((effect, slack)) = effect_on(layout, anchor.attr(), &kept.typed) else { continue };
            let is_needed = untidy.required.contains(&check.id());
            if let Effect::Limit(limit) = effect
                && (is_needed || fits(anchor, &limit, old.is_some()))
            {
                limits.push(limit);
                (newest, is_required) = (Some(check.name().into_owned()), is_required || is_needed);
            }
            let marks = Vec::from_iter(kept.marks.iter().map(|(shape, field)| attribute_name(shape, field)));
            rules.extend((slack > kept.slack).then(|| (check.name().into(), kept.typed.rule(slack, &marks))));
        }
        Self {
            old: old.map(|it| (it.id(), it.eq())),
            anchor: anchor.name(),
            wanted: attribute_name(&anchor.shape().name(), &wanted_for(anchor.field().name())),
            new: newest.map(|name| (name, formula(anchor, limits))),
            rules,
            is_required,
        }
    }
}

/// The edit that makes a formula anew from the bounds that there are now, if there is one that [needs it](is_outdated).
/// It moves nothing. Solve first.
pub fn renewing_bounds(layout: &Layout) -> Option<Request> {
    formulas_in(layout).into_iter().find_map(|old| {
        let (anchor, wanted) = (old.output()?, wanted_by(&old)?);
        // Whoever removed the last bound that they knew of took that away, and kept the anchor where it was.
        let is_lost = layout.raw().is_unset(wanted.attr());
        let is_free = || !anchor.shape().is_frozen() && layout.holds().on(wanted.attr()) == Hold::Free;
        ((is_lost || is_outdated(&old)) && is_free()).then_some(())?;
        let solver = layout.raw().solver();
        let here = if is_lost { solver.wished(anchor.attr()) } else { solver.value(anchor.attr()) };
        let here = Value::Number(Some(here).filter(|&it| in_range(it))?);
        let set = |name, value| Request::Set { values: vec![(name, value)] };
        let mut requests = vec![Request::Verbatim];
        requests.extend(is_lost.then(|| set(wanted.name(), here.clone())));
        requests.push(Request::Remove { constraint: old.name().into() });
        match Plan::of(layout, anchor, &mut Untidy::default()).new {
            Some((name, eq)) => {
                let is_taken = |id: &str| id != old.name() && layout.constraint(id).is_some();
                let constraint = if is_taken(&name) { free_id(&name, is_taken) } else { name };
                requests.push(set(wanted.name(), here));
                requests.push(Request::Define { constraint, eq, adjust: None, computes: None });
            }
            None => requests.push(set(wanted.name(), Value::Absent)),
        }
        Some(Request::Batch(requests))
    })
}

/// Whether a formula with a limit would close no loop, and meet no lock but the one that it replaces.
fn fits(anchor: AttributeView, limit: &Limit, replaces: bool) -> bool {
    let (layout, eq) = (anchor.shape().layout(), format!("{} := {}", anchor.name(), limit.at));
    let definition = Request::Define { constraint: "c".into(), eq, adjust: None, computes: None };
    terms_of(layout, &definition).is_some_and(|(terms, _)| {
        let clash = layout.raw().solver().clash(&terms, 1, UNNAMED);
        clash.is_none_or(|it| replaces && it.kind == ClashKind::Conflict)
    })
}

/// Whether a bound could push, and its body has no formula. If so, whoever has removed the formula by its id meant the bound.
fn lacks_its_formula(layout: &Layout, bound: &CheckView) -> bool {
    let Some((pushed, kept)) = bound.kept().and_then(|kept| Some((pushed_by(layout, &kept)?, kept))) else {
        return false;
    };
    let effect = effect_on(layout, pushed.attr(), &kept.typed);
    matches!(effect, Some((Effect::Limit(limit), _)) if fits(pushed, &limit, false))
}

impl Draft<'_> {
    /// Makes a request that another has called for.
    pub(super) fn imply(&mut self, request: &Request) -> Result<(), Refusal> {
        // A length is spelled alike before and after a check has brought in its heights.
        self.request(request, 0).and_then(|()| self.turn_on_what_is_new())
    }

    pub(super) fn tidy(&mut self) -> Result<(), Refusal> {
        let Untidy { halves, bounds, formulas, .. } = &self.untidy;
        if halves.is_empty() && bounds.is_empty() && formulas.is_empty() {
            self.untidy = Untidy::default();
            return Ok(());
        }
        self.catch_up();
        while let Some(half) = self.untidy.halves.pop_first() {
            let constraint = self.layout.constraint_with(half).filter(|it| keeper_of(it).is_none());
            let check = self.layout.check_with(half).filter(|it| enforcer_of(it).is_none());
            let removal = constraint.map(|it| Request::Remove { constraint: it.name().into() });
            let removal = removal.or(check.map(|it| Request::Uncheck { check: it.name().into() }));
            removal.iter().try_for_each(|it| self.imply(it))?;
        }
        while let Some((bound, is_astray)) = self.untidy.removed.pop_first() {
            self.solve();
            let check =
                self.layout.check_with(bound).filter(|it| is_astray || lacks_its_formula(self.layout, it));
            let removal = check.map(|it| Request::Uncheck { check: it.name().into() });
            removal.iter().try_for_each(|it| self.imply(it))?;
        }
        let (mut untidy, mut in_use) = (std::mem::take(&mut self.untidy), BTreeSet::new());
        while let Some(bound) = untidy.bounds.pop_last() {
            self.solve();
            let layout = &*self.layout;
            let pushed = layout.check_with(bound).and_then(|it| pushed_by(layout, &it.kept()?));
            let Some(plan) = pushed.map(|it| Plan::of(layout, it, &mut untidy)) else { continue };
            in_use.extend(plan.old.as_ref().map(|it| it.0));
            self.carry_out(plan)?;
        }
        for (formula, (shape, field)) in untidy.formulas {
            self.remove_formula(Some(formula).filter(|it| !in_use.contains(it)))?;
            let shape = self.layout.shape_with(shape).filter(|it| !it.is_frozen());
            let wanted = shape.and_then(|it| it.attribute(&wanted_for(field.name())));
            let values =
                wanted.filter(AttributeView::can_be_removed).map(|it| vec![(it.name(), Value::Absent)]);
            values.into_iter().try_for_each(|values| self.imply(&Request::Set { values }))?;
        }
        self.untidy = Untidy::default();
        Ok(())
    }

    fn remove_formula(&mut self, formula: Option<Id>) -> Result<(), Refusal> {
        let name = formula.and_then(|it| self.layout.constraint_with(it)).map(|it| it.name().into_owned());
        name.into_iter().try_for_each(|constraint| self.imply(&Request::Remove { constraint }))
    }

    fn carry_out(
        &mut self,
        Plan { old, anchor, wanted, new, rules, is_required }: Plan,
    ) -> Result<(), Refusal> {
        for (check, rule) in rules {
            self.imply(&Request::Uncheck { check: check.clone() })?;
            self.imply(&Request::Check { check, rule })?;
        }
        if old.as_ref().map(|it| &it.1) == new.as_ref().map(|it| &it.1) {
            return Ok(());
        }
        self.remove_formula(old.map(|it| it.0))?;
        self.solve();
        let (Some((name, eq)), Some(anchor)) = (new, self.layout.attribute(&anchor)) else { return Ok(()) };
        let is_held = anchor.shape().is_frozen() || self.layout.holds().on(anchor.attr()) != Hold::Free;
        if is_held && !is_required {
            return Ok(());
        }
        // It is wanted where it is, so that a bound which goes lets nothing spring back.
        let raw = self.layout.raw().solver().value(anchor.attr());
        let here = Some(Value::Number(raw)).filter(|_| in_range(raw)).or(self.layout.get(&wanted));
        let is_taken = |id: &str| self.layout.constraint(id).is_some();
        let id = if is_taken(&name) { free_id(&name, is_taken) } else { name.clone() };
        let blame = |refusal| Refusal { constraint: Some(name.as_str().into()), ..refusal };
        if here.is_none() || self.layout.get(&wanted) != here {
            let values = vec![(wanted, here.unwrap_or(Value::Number(0)))];
            self.imply(&Request::Set { values }).map_err(blame)?;
        }
        self.define_as_it_is(Definition { name: &id, eq: &eq, adjust: None, computes: None }).map_err(blame)
    }
}
