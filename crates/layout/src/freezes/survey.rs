//! Choosing the pins for some shapes, so that freezing them moves nothing and nothing moves them afterwards.
//!
//! - Every attribute of the shapes is pinned.
//! - Where pins compute a pin, whatever the constraints on the way only read is pinned.
//! - A pin turns round the constraints between it and its source. One that has rounded would then give other values, so all
//!   its terms are pinned.
//! - Pins rank in the order that values flow now, so none of those constraints ever turns.

use fixedbitset::FixedBitSet;
use loft_solver::{Attr, Con, Flow, Hold, Holds, Solver};
use rustc_hash::FxHashMap;

use super::blueprint::Blueprint;
use super::op::Pins;
use super::{Cuts, Freeze, MAX_PINS, Sign};
use crate::{Id, Layout, Priority, Reason, Ref, Refusal};

struct Survey<'a> {
    solver: &'a Solver,
    flow: Flow<'a>,
    holds: Holds<'a>,
    pins: Vec<Attr>,
    /// By cell.
    is_pinned: FixedBitSet,
    /// What the pins so far would take, each with the constraint that would compute it.
    taken: FxHashMap<Attr, Option<Con>>,
    /// By cell, whether the way to it has its inputs pinned.
    is_secured: FixedBitSet,
    /// By cell, whether all that flows into it is in `order`.
    is_ordered: FixedBitSet,
    order: Vec<Attr>,
}

impl Survey<'_> {
    fn pin(&mut self, attr: Attr) {
        if !attr.is_cell() || !self.is_pinned.put(attr.index()) {
            self.pins.push(attr);
        }
    }

    fn adjustable(solver: &Solver, con: Con) -> impl Iterator<Item = Attr> {
        solver.terms(con).take(solver.adjustable(con))
    }

    fn is_taken(&mut self, attr: Attr) -> bool {
        self.taken.contains_key(&attr) || self.holds.on(attr) != Hold::Free
    }

    fn follow_up(&mut self, pin: Attr) {
        if self.solver.group_of(pin).is_none() {
            return self.order.push(pin);
        }
        self.put_in_order(pin);
        if self.is_taken(pin) { self.secure(pin) } else { self.take(pin) }
    }

    /// Takes an attribute, and all that a constraint is then left with.
    fn take(&mut self, pin: Attr) {
        let (solver, mut stack) = (self.solver, vec![pin]);
        self.taken.insert(pin, None);
        while let Some(attr) = stack.pop() {
            for con in solver.constraints_at(attr).filter(|&con| solver.adjustable(con) > 1) {
                let mut free = Self::adjustable(solver, con).filter(|&it| !self.is_taken(it));
                let left = (free.next(), free.next());
                drop(free);
                if let (Some(last), None) = left {
                    self.taken.insert(last, Some(con));
                    stack.push(last);
                }
            }
        }
    }

    fn secure(&mut self, pin: Attr) {
        let (solver, mut stack) = (self.solver, vec![pin]);
        while let Some(attr) = stack.pop() {
            if !self.is_secured.put(attr.index())
                && let Some(con) = self.taken.get(&attr).copied().unwrap_or_else(|| self.flow.computing(attr))
            {
                stack.extend(Self::adjustable(solver, con));
                super::terms_to_pin(solver, con).for_each(|term| self.pin(term));
            }
        }
    }

    fn put_in_order(&mut self, pin: Attr) {
        let (solver, mut stack) = (self.solver, vec![(pin, false)]);
        while let Some((attr, has_inputs)) = stack.pop() {
            if has_inputs {
                self.order.push(attr);
            } else if !self.is_ordered.put(attr.index()) {
                stack.push((attr, true));
                let Some(con) = self.flow.computing(attr) else { continue };
                stack.extend(Self::adjustable(solver, con).map(|input| (input, false)));
                if !solver.is_reversible(con) {
                    solver.terms(con).for_each(|term| self.pin(term));
                }
            }
        }
    }
}

impl Layout {
    /// The freeze of some shapes as they are now, for an edit to carry, and the attributes that it pins. Solve first.
    pub(crate) fn survey(
        &self,
        shapes: &[u32],
        edit: Priority,
        sign: Sign,
        mends: Option<Id>,
        cuts: Option<&Cuts>,
    ) -> Result<(Freeze, Vec<Attr>), Refusal> {
        let (solver, none) = (&self.solver, FixedBitSet::with_capacity(self.solver.attribute_slots()));
        let mut survey = Survey {
            solver,
            flow: solver.flow(),
            holds: solver.hold_reader(),
            pins: Vec::new(),
            is_pinned: none.clone(),
            taken: FxHashMap::default(),
            is_secured: none.clone(),
            is_ordered: none,
            order: Vec::new(),
        };
        let mut shapes = shapes.to_vec();
        shapes.sort_by_cached_key(|&shape| self.shapes.id(shape));
        shapes.dedup();
        shapes.iter().flat_map(|&shape| self.shown_attrs(shape)).for_each(|(_, attr)| survey.pin(attr));
        for next in 0.. {
            let Some(&pin) = survey.pins.get(next) else { break };
            if survey.pins.len() > MAX_PINS {
                let message =
                    "one freeze holds 4,000,000 values at most: freeze these shapes in several blocks";
                return Err(Refusal::new(Reason::Limit, message));
            }
            survey.follow_up(pin);
        }

        let (frozen, blueprint) = (shapes.len(), Blueprint::of(self, &shapes, cuts));
        let mut by_shape = FxHashMap::from_iter(shapes.iter().map(|&shape| (shape, Vec::new())));
        let pins = survey.order.iter().filter(|it| !it.is_cell() || survey.is_pinned.contains(it.index()));
        for (&attr, place) in pins.zip(0..) {
            let new = |&shape: &u32| {
                shapes.push(shape);
                Vec::new()
            };
            by_shape.entry(solver.owner(attr)).or_insert_with_key(new).push((attr, place));
        }
        let pins = Pins::of(self, shapes.iter().map(|shape| &*by_shape[shape]));
        let shapes = shapes.iter().map(|&shape| Ref::new(self.shapes.id(shape), edit)).collect();
        Ok((Freeze { sign, whole: mends.map(Ref), shapes, frozen, pins, blueprint }, survey.pins))
    }
}
