//! A **loosening** is a part of a freeze that has no shapes. It lists pins of that freeze on inputs which no longer lead to
//! any of its shapes, and ends them at once. It is accepted if the freeze is sound without them.

use loft_solver::{Attr, Tier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blueprint::Blueprint;
use super::op::{Pinned, Pins};
use super::{Freeze, FreezeView};
use crate::{AttributeView, Field, Id, Layout, Priority, Reason, Ref, Rejection, Sense, Subject};

impl Freeze {
    /// Whether it is a loosening, whose pins are those that it ends.
    pub fn loosens(&self) -> bool {
        self.mends().is_some() && self.frozen == 0
    }
}

impl FreezeView<'_> {
    /// Whether it was made with pins on shapes that it does not freeze.
    pub fn has_inputs(&self) -> bool {
        self.freeze.frozen < self.freeze.shapes.len()
    }

    /// The attributes that it pins for no purpose any more. There are none while a tie may yet come back.
    pub fn loose_pins(&self) -> Vec<Attr> {
        let (layout @ Layout { solver, .. }, edit) = (self.layout, self.id().with_part(0));
        let tier = layout.freezes.all[&self.id()].tier;
        let inputs = self.freeze.shapes[self.freeze.frozen..].iter().map(|it| it.resolve(edit));
        let cells = inputs.filter_map(|it| layout.shapes.find(it)).flat_map(|shape| layout.cells(shape));
        let mut pinned =
            Vec::from_iter(cells.filter(|&attr| solver.pin(attr).is_some_and(|it| Some(it.tier) == tier)));
        if pinned.is_empty() || self.is_pending() || self.is_thawing() {
            return Vec::new();
        }
        let leading = self.leading_in(&pinned);
        pinned.retain(|attr| !leading.contains(attr));
        let is_whole = || layout.missing_from(self.id(), |part| !layout.is_unjudged(part)).is_empty();
        if pinned.is_empty() || is_whole() { pinned } else { Vec::new() }
    }

    /// Whether a bound reads an attribute, and would push another that it holds.
    fn holds_a_bound_on(&self, attr: Attr) -> bool {
        let layout = self.layout;
        let pushed = |check| {
            let kept = layout.check_at(check).kept().filter(|it| it.typed.sense != Sense::Equal)?;
            let (shape, field) = kept.marks.first()?;
            layout.shape(shape)?.attribute(field).filter(|it| it.attr() != attr)
        };
        let checks = layout.checks.on(layout.solver.owner(attr)).into_iter();
        let checks = checks.filter(|&check| layout.attrs_in_check(check).any(|it| it == attr));
        let is_held = |it: AttributeView| {
            it.shape().freeze().or_else(|| it.held_by()).is_some_and(|it| it.id() == self.id())
        };
        checks.filter_map(pushed).any(is_held)
    }

    /// Of all that some attributes can move, what can move one of its shapes, is on one that a replaced constraint names,
    /// or is read by a bound on what it holds. The formula of that bound may have gone with another.
    fn leading_in(&self, inputs: &[Attr]) -> FxHashSet<Attr> {
        let layout @ Layout { solver, .. } = self.layout;
        let mut ends = FxHashSet::from_iter(self.shared_shapes().map(|it| it.id()));
        ends.extend(layout.shapes_of_replaced_constraints());
        let is_end = |attr| {
            let shape = layout.attribute_view(attr).shape();
            ends.contains(&shape.id())
                || shape.freeze().is_some_and(|it| it.id() == self.id())
                || self.holds_a_bound_on(attr)
        };
        let mut movers = FxHashMap::from_iter(inputs.iter().map(|&attr| (attr, Vec::new())));
        let (mut stack, mut reached) = (inputs.to_vec(), Vec::new());
        while let Some(attr) = stack.pop() {
            if is_end(attr) {
                reached.push(attr);
                continue;
            }
            for next in
                solver.constraints_at(attr).flat_map(|con| solver.terms(con).take(solver.adjustable(con)))
            {
                stack.extend((!movers.contains_key(&next)).then_some(next));
                movers.entry(next).or_default().push(attr);
            }
        }
        let mut leading = FxHashSet::from_iter(reached.iter().copied());
        while let Some(attr) = reached.pop() {
            reached.extend(movers[&attr].iter().filter(|&&it| leading.insert(it)));
        }
        leading
    }
}

impl Layout {
    /// The loosening that ends a freeze's [loose pins](FreezeView::loose_pins), for an edit to carry. Solve first.
    pub(crate) fn loosening(&self, freeze: Id, pins: &[Attr], edit: Priority) -> Freeze {
        let placed = Vec::from_iter(pins.iter().copied().zip(0..));
        let by_shape = || placed.chunk_by(|a, b| self.solver.owner(a.0) == self.solver.owner(b.0));
        Freeze {
            sign: self.freezes.all[&freeze].freeze.sign.clone(),
            whole: Some(Ref(freeze)),
            shapes: by_shape().map(|it| Ref::new(self.shapes.id(self.solver.owner(it[0].0)), edit)).collect(),
            frozen: 0,
            pins: Pins::of(self, by_shape()),
            blueprint: Blueprint::of(self, &[], None),
        }
    }

    /// As [`Freeze::visit`], but only for the pins that stand.
    pub(super) fn visit_pins(&self, id: Id, mut visit: impl FnMut(usize, &Field, u32, Pinned)) {
        let stands = self.test_of_pins(id, self.freezes.parts_of(id).collect());
        self.freezes.all[&id].freeze.visit(|index, field, place, value| {
            if stands(index, field) {
                visit(index, field, place, value);
            }
        });
    }

    /// Tells whether a pin that a freeze lists outlasts those of some parts that are its own, given its shape's index.
    pub(super) fn test_of_pins(&self, id: Id, parts: Vec<Id>) -> impl Fn(usize, &Field) -> bool + use<> {
        let freeze = self.freezes.all[&id].freeze.clone();
        let own =
            parts.into_iter().filter(|&part| self.freezes.get(part).is_some_and(|it| it.mends() == Some(id)));
        let ended = FxHashSet::from_iter(own.flat_map(|part| self.ended_by(part)));
        move |index, field| {
            let place = || (freeze.shapes[index].resolve(id.with_part(0)), field.clone());
            index < freeze.frozen || !freeze.loosens() && !ended.contains(&place())
        }
    }

    fn ended_by(&self, part: Id) -> Vec<(Id, Field)> {
        let pins = self.freezes.get(part).filter(|it| it.loosens()).into_iter().flat_map(|it| it.values());
        pins.map(|(shape, field, _)| (shape.resolve(part.with_part(0)), field)).collect()
    }

    /// Takes the pins that a new part ends out of the solver.
    pub(super) fn end_pins(&mut self, part: Id) {
        let whole = self.freezes.get(part).filter(|it| it.loosens()).and_then(|it| it.mends());
        let Some(tier): Option<Tier> = whole.and_then(|it| self.freezes.all.get(&it)?.tier) else { return };
        for (shape, field) in self.ended_by(part) {
            let is_input = whole.and_then(|it| self.freeze_with(it)).is_some_and(|it| !it.was_made_of(shape));
            let attr = self.shapes.find(shape).filter(|_| is_input).and_then(|it| self.attr(it, &field));
            if let Some(attr) = attr.filter(|&it| self.solver.pin(it).is_some_and(|pin| pin.tier == tier)) {
                self.solver.set_pin(attr, None);
                self.drop_unheld(&[attr]);
            }
        }
        self.freezes.all.values_mut().for_each(|other| other.is_stale |= other.under.contains(&tier));
    }

    /// Rejects and drops the pending loosenings of each freeze that needs its pins after all, or is being thawed without them.
    pub(super) fn reject_loosenings(&mut self) -> Vec<Rejection> {
        let mut rejections = Vec::new();
        for id in self.unjudged_freezes().into_iter().rev() {
            let Some(part) = self.freezes.get(id).filter(|it| it.loosens()).cloned() else { continue };
            self.solve();
            let is_left_out =
                |thaw: &super::Thaw| Some(thaw.freeze()) == part.mends() && thaw.ended().all(|it| it != id);
            let whole = part.mends().and_then(|it| self.freeze_with(it)).filter(|it| !it.is_pending());
            if !whole.is_some_and(|it| part.only_keeps_cuts() || self.is_wholly_sound(it.id()))
                || self.freezes.thaws.values().any(|it| is_left_out(it))
            {
                let rejection = Rejection::blameless(id, part.sign.name.clone(), Reason::Conflict);
                rejections.push(Rejection { subject: Subject::Loosening, ..rejection });
                self.drop_freeze(id);
                self.update_pins();
            }
        }
        rejections
    }
}
