//! Giving each body the [formula](crate::relations::bounds) that its bounds come to, and leaving one that has that alone.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{
    AttributeView, ConstraintView, Field, Hold, Id, Layout, Reason, Refusal, Request, Value, attribute_name,
    limited,
};
use loft_solver::{Attr, in_range};
use rustc_hash::FxHashSet;

use super::Draft;
use super::relate::Definition;
use crate::free_id;
use crate::relations::bounds::{Bounded, is_frozen_in, limit_on, limits_of, pushed_by, wanted_for};
use crate::relations::bounds_of;
use crate::relations::repairs::{fits, may_take_hold};

/// The bodies whose formulas may be out of date.
#[derive(Default)]
pub(super) struct Bodies {
    /// The checks of their bounds.
    bounds: BTreeSet<Id>,
    /// The formulas that they had, each with its anchor.
    formulas: BTreeMap<Id, (Id, Field)>,
    /// The bounds without which the edit is refused.
    required: BTreeSet<Id>,
    /// Their attributes.
    seen: FxHashSet<Attr>,
    /// The ids of the bounds that have gone.
    freed_ids: FxHashSet<String>,
    /// Whether the edit removes a bound that it was asked to.
    unbounds: bool,
    /// Whether the edit is a repair, which leaves each body wanted where it was.
    is_repair: bool,
}

impl Bodies {
    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty() && self.formulas.is_empty()
    }

    pub fn require(&mut self, bound: Id) {
        self.bounds.insert(bound);
        self.required.insert(bound);
    }

    /// Notes a formula that is about to go only for a while.
    pub fn lift(&mut self, formula: &ConstraintView) {
        let pushes = |it: &(_, _)| crate::enforcer_of(&it.0).is_some();
        bounds_of(formula).into_iter().filter(pushes).for_each(|(check, _)| self.require(check.id()));
    }

    /// Notes the body of an attribute, if it has a formula.
    pub fn note(&mut self, attribute: AttributeView) {
        if !self.seen.contains(&attribute.attr()) {
            let Bounded { body, formula, bounds } = Bounded::around(attribute);
            self.seen.extend(body);
            if let Some((formula, anchor)) = formula.and_then(|it| Some((it, it.output()?))) {
                self.formulas.insert(formula.id(), (anchor.shape().id(), anchor.field().clone()));
            }
            self.bounds
                .extend(bounds.iter().map(|it| it.0.id()).filter(|_| formula.is_some() || self.is_repair));
        }
    }

    pub fn note_unbounding(&mut self, id: &str, pushed: AttributeView, is_asked: bool) {
        self.freed_ids.insert(id.into());
        self.unbounds |= is_asked;
        self.note(pushed);
    }

    pub fn note_for_repair(&mut self, attribute: AttributeView) {
        self.is_repair = true;
        self.note(attribute);
    }
}

/// What the formula of a body should be.
struct Plan {
    old: Option<Id>,
    anchor: String,
    /// The id of its newest bound, and its equation.
    new: Option<(String, String)>,
    is_same: bool,
    /// Whether the body has been where it is wanted, or pushed from there, all along, and is to stay wanted there.
    keeps_its_place: bool,
    is_required: bool,
    /// Whether the body had a formula before the edit.
    was_pushed: bool,
}

fn wanted_name(anchor: AttributeView) -> String {
    attribute_name(&anchor.shape().name(), &wanted_for(anchor.field().name()))
}

impl Plan {
    fn of(layout: &Layout, pushed: AttributeView, bodies: &mut Bodies) -> Self {
        let Bounded { body, formula: old, bounds } = Bounded::around(pushed);
        let anchors =
            bodies.formulas.values().filter_map(|(shape, field)| layout.raw().attr_of(*shape, field));
        let earlier = { anchors }.find(|it| body.contains(it)).map(|it| layout.raw().attribute_view(it));
        let anchor = old.and_then(|it| it.output()).or(earlier).unwrap_or(pushed);
        let had = old.as_ref().and_then(limits_of).unwrap_or_default();
        let (mut limits, mut names, mut is_required) = (BTreeSet::new(), Vec::new(), false);
        let (mut asked, was_pushed) = (BTreeSet::new(), old.is_some() || earlier.is_some());
        for (check, kept) in &bounds {
            bodies.bounds.remove(&check.id());
            let Some(limit) = limit_on(anchor, kept) else { continue };
            let is_needed = bodies.required.contains(&check.id());
            let is_due = !bodies.is_repair || had.contains(&limit) || may_take_hold(layout, check, kept);
            asked.insert(limit.clone());
            if is_needed || is_due && fits(anchor, &limit, old.is_some()) {
                limits.insert(limit);
                names.push(check.name().into_owned());
                is_required |= is_needed;
            }
        }
        // A limit that reads a text for now can stay in a formula, though no new one could have it.
        let has_the_limits = limits.is_subset(&had) && had.is_subset(&asked);
        let is_named = |old: ConstraintView| {
            !bodies.freed_ids.contains(&*old.name()) || bounds.iter().any(|it| it.0.name() == old.name())
        };
        Self {
            old: old.map(|it| it.id()),
            anchor: anchor.name(),
            is_same: has_the_limits && old.is_some_and(is_named),
            keeps_its_place: old.is_some() && (bodies.is_repair || had.is_subset(&limits)),
            new: names.pop().map(|name| (name, limited(&anchor.name(), &wanted_name(anchor), &limits))),
            is_required,
            was_pushed,
        }
    }
}

impl Draft<'_> {
    pub(super) fn renew_formulas(&mut self) -> Result<(), Refusal> {
        let (mut bodies, mut in_use) = (std::mem::take(&mut self.untidy.bodies), BTreeSet::new());
        bodies.formulas.values().try_for_each(|anchor| self.put_back_if_lost(anchor))?;
        while let Some(bound) = bodies.bounds.pop_last() {
            self.solve();
            let layout = &*self.layout;
            let pushed = layout.check_with(bound).and_then(|it| pushed_by(layout, &it.kept()?));
            let Some(plan) = pushed.map(|it| Plan::of(layout, it, &mut bodies)) else { continue };
            in_use.extend(plan.old);
            self.carry_out(plan, bodies.unbounds && !bodies.is_repair)?;
        }
        for (formula, (shape, field)) in bodies.formulas {
            if !in_use.contains(&formula) {
                self.take_out(formula)?;
            }
            self.forget_wanted(shape, &field)?;
        }
        self.untidy.bodies = Bodies::default();
        Ok(())
    }

    fn set_one(&mut self, name: String, value: Value) -> Result<(), Refusal> {
        self.imply(&Request::Set { values: vec![(name, value)] })
    }

    /// Whoever removes the last bound that they know of takes away where its anchor is wanted, and keeps that where it is.
    fn put_back_if_lost(&mut self, (shape, field): &(Id, Field)) -> Result<(), Refusal> {
        let raw = self.layout.raw();
        let Some(anchor) = raw.attr_of(*shape, field).map(|it| raw.attribute_view(it)) else { return Ok(()) };
        let wanted = anchor.shape().attribute(&wanted_for(field.name()));
        let kept = raw.solver().wished(anchor.attr());
        match wanted.filter(|it| raw.is_unset(it.attr()) && in_range(kept) && !is_frozen_in(anchor)) {
            Some(wanted) => self.set_one(wanted.name(), Value::Number(kept)),
            None => Ok(()),
        }
    }

    /// Takes away where a former anchor is wanted, unless something still reads that. One that had the error value goes there.
    fn forget_wanted(&mut self, shape: Id, field: &Field) -> Result<(), Refusal> {
        self.solve();
        let Some(shape) = self.layout.shape_with(shape).filter(|it| !it.is_frozen()) else { return Ok(()) };
        let wanted = shape.attribute(&wanted_for(field.name())).filter(AttributeView::can_be_removed);
        let is_free = |it: &AttributeView| self.layout.holds().on(it.attr()) == Hold::Free;
        let Some(wanted) = wanted.filter(is_free) else { return Ok(()) };
        let lost = shape.attribute(field.name()).filter(|it| it.value() == Value::Error && is_free(it));
        let place =
            lost.filter(|_| matches!(wanted.value(), Value::Number(_))).map(|it| (it.name(), wanted.value()));
        let values = Vec::from_iter(place.into_iter().chain([(wanted.name(), Value::Absent)]));
        values.into_iter().try_for_each(|(name, value)| self.set_one(name, value))
    }

    /// `unbounds` says whether the edit was asked to remove a bound.
    fn carry_out(&mut self, plan: Plan, unbounds: bool) -> Result<(), Refusal> {
        let Plan { old, anchor, new, is_same, keeps_its_place, is_required, was_pushed } = plan;
        let Some(view) = self.layout.attribute(&anchor).filter(|_| !is_same) else { return Ok(()) };
        if new.is_some() && !is_required && is_frozen_in(view) {
            // It is repaired after the thaw.
            return if unbounds && was_pushed { Err(refusal_while_frozen(view)) } else { Ok(()) };
        }
        let (wanted, attr) = (wanted_name(view), view.attr());
        old.into_iter().try_for_each(|it| self.take_out(it))?;
        self.solve();
        let Some((name, eq)) = new else { return Ok(()) };
        if !is_required && self.layout.holds().on(attr) != Hold::Free {
            return Ok(());
        }
        let here = Some(self.layout.raw().solver().value(attr)).filter(|&it| in_range(it));
        let is_taken = |id: &str| self.layout.constraint(id).is_some();
        let id = if is_taken(&name) { free_id(&name, is_taken) } else { name.clone() };
        let blame = |refusal| Refusal { constraint: Some(name.as_str().into()), ..refusal };
        let is_set = |it: AttributeView| {
            matches!(it.value(), Value::Number(_)) && !self.layout.raw().is_unset(it.attr())
        };
        if !self.layout.attribute(&wanted).is_some_and(is_set) {
            self.set_one(wanted.clone(), Value::Number(here.unwrap_or(0))).map_err(blame)?;
        }
        self.define_as_it_is(Definition { name: &id, eq: &eq, adjust: None, computes: None })
            .map_err(blame)?;
        self.solve();
        // A bound that goes lets nothing spring back.
        let has_moved = |&here: &i64| !keeps_its_place && self.layout.raw().solver().value(attr) != here;
        let here = here
            .filter(has_moved)
            .map(Value::Number)
            .filter(|it| self.layout.get(&wanted).as_ref() != Some(it));
        here.into_iter().try_for_each(|here| self.set_one(wanted.clone(), here).map_err(blame))
    }
}

fn refusal_while_frozen(anchor: AttributeView) -> Refusal {
    let wanted = anchor.shape().attribute(&wanted_for(anchor.field().name()));
    let freeze = anchor.shape().freeze().or_else(|| anchor.held_by()).or_else(|| wanted?.held_by());
    let holder = freeze.map_or("a freeze".into(), |it| it.sign().to_string());
    let message = format!(
        "{} is held by {holder}, and its other bounds could not hold without this one until that is thawed",
        anchor.name()
    );
    Refusal { freeze: freeze.map(|it| it.sign().clone().into()), ..Refusal::new(Reason::Frozen, message) }
}
