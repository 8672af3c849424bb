//! Moving shapes: which attributes to write.
//!
//! Until the [end](super::landing), one write is enough for all that is tied together. A shape that rides on another is moved through its offset,
//! unless what it rides on is selected too: then it moves, or stays, with that.

use loft_authoring::Levers;
use loft_layout::{AttributeView, Layout, Placed, Reach, Request, ShapeView, Value};

use super::Target;
use super::offset::{ANYWHERE, Gear, Offset, Room, offset_of};
use super::snap::Held;
use crate::Host;
use crate::figure::{Figure, axis_of};
use crate::geometry::{AXES, Axis, MM, Point, Rect, SIDES};

/// An attribute that follows the pointer on one axis.
pub(super) struct Lever {
    pub target: Target,
    pub axis: Axis,
    pub start: i64,
    gear: Gear,
    /// If it is an offset, the position that it decides.
    rider: Option<String>,
    /// Whether other attributes are tied to it.
    pub has_passengers: bool,
    pub has_written: bool,
}

impl Lever {
    fn new(attribute: AttributeView, axis: Axis, start: i64) -> Self {
        Self {
            target: Target::of(attribute),
            axis,
            start,
            gear: Gear::With,
            rider: None,
            has_passengers: false,
            has_written: false,
        }
    }

    /// A passenger as the lever of those that are still tied to it.
    pub fn promoted(self, has_written: bool) -> Self {
        Self { has_passengers: true, has_written, ..self }
    }

    /// Its value once the drag has gone so far.
    pub fn at(&self, delta: Point) -> i64 {
        self.gear.value(self.start, delta[self.axis])
    }
}

pub struct Translation {
    pub(super) levers: Vec<Lever>,
    /// The other positions of the selection that are tied to those.
    pub(super) passengers: Vec<Lever>,
    bounds: Rect,
    /// On each axis, a position that cannot be moved.
    locked: [Option<String>; 2],
    /// On each axis, one of several shapes that stays where it is.
    left: [Option<String>; 2],
    /// How far it can go along each axis with its fittings on their pipes.
    pub room: [Room; 2],
}

impl Translation {
    /// The plan for some axes, and all that it moves.
    pub fn plan<'a>(layout: &'a Layout, shapes: &[ShapeView], axes: &[Axis]) -> Option<(Self, Reach<'a>)> {
        let bounds = shapes.iter().map(|&shape| Figure::of(layout, shape).bounds()).reduce(Rect::union)?;
        let (levers, passengers, locked, left) = Default::default();
        let mut plan = Self { levers, passengers, bounds, locked, left, room: [ANYWHERE; 2] };
        let [mut reach, mut tied, mut carried] = [(); 3].map(|()| layout.reach());
        let (mut riders, mut held, mut holds) = (Vec::new(), Vec::new(), layout.holds());
        let mut levers = Levers::new(layout);
        let positions = shapes.iter().flat_map(ShapeView::attributes);
        let positions = positions.filter_map(|it| Some((it, axis_of(it.field().name())?)));
        for (position, axis) in positions.filter(|(_, axis)| axes.contains(axis)) {
            if !position.is_locked_by(&mut holds) || levers.goes_through(position) {
                // For one shape, writing every position is cheaper than finding out which are tied.
                let (ties, is_lever) = (tied.ties(), shapes.len() == 1 || tied.add_tied(position));
                if is_lever {
                    reach.add(levers.lever_of(position).unwrap_or(position));
                }
                if let Value::Number(start) = position.value() {
                    let list = if is_lever { &mut plan.levers } else { &mut plan.passengers };
                    list.push(Lever {
                        has_passengers: tied.ties() > ties,
                        ..Lever::new(position, axis, start)
                    });
                }
            } else if let Some(offset) = offset_of(position) {
                riders.push((position, axis, offset));
            } else {
                plan.locked[axis as usize].get_or_insert_with(|| position.name());
                held.push((position, axis));
            }
        }
        if shapes.len() > 1 && !riders.is_empty() {
            held.iter().for_each(|&(position, _)| carried.add_dependants(position));
            riders.retain(|&(position, ..)| !carried.contains(position));
        }
        riders.iter().for_each(|&(position, ..)| reach.add_dependants(position));
        for (position, axis, Offset { attribute, start, gear, room }) in riders {
            if reach.add(position) {
                plan.levers.push(Lever {
                    gear,
                    rider: Some(position.name()),
                    ..Lever::new(attribute, axis, start)
                });
                let [least, most] = plan.room[axis as usize];
                plan.room[axis as usize] = [least.max(room[0]), most.min(room[1])];
            }
        }
        for (position, axis) in held.into_iter().filter(|&(it, _)| shapes.len() > 1 && !reach.contains(it)) {
            plan.left[axis as usize].get_or_insert_with(|| position.shape().name().into());
        }
        Some((plan, reach))
    }

    /// Drops the offsets of riders that the other writes carry along. Where an equation has a choice of what to move,
    /// only a trial shows which those are.
    pub fn leave_out_carried(&mut self, host: &mut impl Host) {
        let (riders, others): (Vec<_>, Vec<_>) = self.levers.iter().partition(|it| it.rider.is_some());
        if riders.is_empty() || others.is_empty() {
            return;
        }
        let values = others.iter().filter_map(|it| it.target.write(host.layout(), it.start + MM)).collect();
        let place = |layout: &Layout, lever: &Lever| match layout.get(lever.rider.as_ref()?)? {
            Value::Number(number) => Some(number),
            _ => None,
        };
        let places = |layout: &Layout| Vec::from_iter(self.levers.iter().map(|it| place(layout, it)));
        let (before, mut after) = (places(host.layout()), Vec::new());
        if host.foresee(&Request::Set { values }, &mut |layout| after = places(layout)).is_ok() {
            let mut moves = before.into_iter().zip(after).map(|(before, after)| Some(after? - before?));
            self.levers.retain(|_| moves.next().flatten() != Some(MM));
        }
    }

    /// What to say if the rest of the selection has gone so far without some of it.
    pub fn left_behind(&self, delta: Point) -> Option<String> {
        let mut moved = AXES.into_iter().filter(|&axis| delta[axis] != 0 && self.free()[axis as usize]);
        let shape = moved.find_map(|axis| self.left[axis as usize].as_ref())?;
        Some(format!("{shape} is held in place, so the rest of the selection moved without it."))
    }

    /// The axes on which it can move anything.
    pub fn free(&self) -> [bool; 2] {
        AXES.map(|axis| self.levers.iter().any(|lever| lever.axis == axis))
    }

    pub fn snapping(&self) -> Held {
        (self.bounds, [&SIDES, &SIDES])
    }

    /// The writes that take it from `made` to `delta`. An axis with no change has none.
    pub fn writes(&self, layout: &Layout, made: Point, delta: Point) -> Vec<(String, Value)> {
        let moved = self.levers.iter().filter(|lever| delta[lever.axis] != made[lever.axis]);
        moved.filter_map(|lever| lever.target.write(layout, lever.at(delta))).collect()
    }

    /// The same, if there are any, it has made each before, and none goes through.
    pub fn writes_again(&self, layout: &Layout, made: Point, delta: Point) -> Option<Vec<Placed>> {
        let mut values = Vec::with_capacity(self.levers.len());
        for lever in &self.levers {
            if delta[lever.axis] != made[lever.axis] && lever.target.attribute(layout).is_some() {
                values.push(
                    (lever.has_written && !lever.target.passes)
                        .then(|| lever.target.placed(lever.at(delta)))?,
                );
            }
        }
        (!values.is_empty()).then_some(values)
    }

    /// Says that those writes have been made.
    pub fn note_written(&mut self, layout: &Layout, made: Point, delta: Point) {
        for lever in self.levers.iter_mut().filter(|lever| delta[lever.axis] != made[lever.axis]) {
            lever.has_written = lever.has_written || lever.target.attribute(layout).is_some();
        }
    }

    /// The axes on which it has made any.
    pub fn written_axes(&self) -> [bool; 2] {
        AXES.map(|axis| self.levers.iter().any(|lever| lever.axis == axis && lever.has_written))
    }
    /// The position that stops it going mainly the way that is wanted, if one does.
    pub fn stuck(&self, wanted: Point) -> Option<&str> {
        let axis = wanted.major_axis();
        self.locked[axis as usize].as_deref().filter(|_| wanted[axis] != 0 && !self.free()[axis as usize])
    }
}
