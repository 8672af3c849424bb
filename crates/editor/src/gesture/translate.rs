//! Moving shapes: which attributes to write.
//!
//! One write is enough for all that is tied together. A shape that rides on another is moved through its offset,
//! unless what it rides on is moving too.

use loft_layout::{AttributeView, Field, Layout, Reach, ShapeView, Value};

use super::snap::Held;
use crate::figure::{Figure, axis_of};
use crate::geometry::{AXES, Axis, MM, Point, Rect, SIDES};

/// An attribute that follows the pointer on one axis.
struct Lever {
    name: String,
    axis: Axis,
    start: i64,
    /// How far the shape moves when the attribute grows by a millimetre.
    response: i64,
}

pub struct Translation {
    levers: Vec<Lever>,
    bounds: Rect,
    /// On each axis, a position that cannot be moved.
    locked: [Option<String>; 2],
}

/// The attribute of its own shape that a one-way attachment adds to a position, and the position's response.
pub fn offset_of(position: AttributeView) -> Option<(AttributeView, i64)> {
    let (constraint, _) = position.derivation().next().filter(|(first, _)| first.adjustable() == 1)?;
    let offset = constraint.terms().find(|term| {
        term.shape().slot() == position.shape().slot()
            && matches!(term.field(), Field::Number(_))
            && !term.is_locked()
    })?;
    Some((offset, constraint.response(offset, MM).filter(|&response| response != 0)?))
}

impl Translation {
    /// The plan for some axes, and all that it moves.
    pub fn plan<'a>(layout: &'a Layout, shapes: &[ShapeView], axes: &[Axis]) -> Option<(Self, Reach<'a>)> {
        let bounds = shapes.iter().map(|&shape| Figure::of(layout, shape).bounds()).reduce(Rect::union)?;
        let mut plan = Self { levers: Vec::new(), bounds, locked: [None, None] };
        let (mut reach, mut tied, mut riders) = (layout.reach(), layout.reach(), Vec::new());
        let positions = shapes.iter().flat_map(ShapeView::attributes);
        let positions = positions.filter_map(|it| Some((it, axis_of(it.field().name())?)));
        for (position, axis) in positions.filter(|(_, axis)| axes.contains(axis)) {
            if !position.is_locked() {
                // For one shape, writing every position is cheaper than finding out which are tied.
                if shapes.len() == 1 || tied.add_tied(position) {
                    reach.add(position);
                    plan.add(position, axis, MM);
                }
            } else if let Some((offset, response)) = offset_of(position) {
                riders.push((position, axis, offset, response));
            } else {
                plan.locked[axis as usize].get_or_insert_with(|| position.name());
            }
        }
        riders.iter().for_each(|&(position, ..)| reach.add_dependants(position));
        for (position, axis, offset, response) in riders {
            if reach.add(position) {
                plan.add(offset, axis, response);
            }
        }
        Some((plan, reach))
    }

    fn add(&mut self, attribute: AttributeView, axis: Axis, response: i64) {
        if let Value::Number(start) = attribute.value() {
            self.levers.push(Lever { name: attribute.name(), axis, start, response });
        }
    }

    /// The axes on which it can move anything.
    pub fn free(&self) -> [bool; 2] {
        AXES.map(|axis| self.levers.iter().any(|lever| lever.axis == axis))
    }

    pub fn snapping(&self) -> Held {
        (self.bounds, [&SIDES, &SIDES])
    }

    /// The writes that take it from `made` to `delta`. An axis with no change has none.
    pub fn writes(&self, made: Point, delta: Point) -> Vec<(String, Value)> {
        let moved = self.levers.iter().filter(|lever| delta[lever.axis] != made[lever.axis]);
        let value = |lever: &Lever| Value::Number(lever.start + delta[lever.axis] * MM / lever.response);
        moved.map(|lever| (lever.name.clone(), value(lever))).collect()
    }

    /// The position that stops it going mainly the way that is wanted, if one does.
    pub fn stuck(&self, wanted: Point) -> Option<&str> {
        let axis = wanted.major_axis();
        self.locked[axis as usize].as_deref().filter(|_| wanted[axis] != 0 && !self.free()[axis as usize])
    }
}
