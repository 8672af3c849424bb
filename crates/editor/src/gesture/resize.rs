//! Dragging a box's handle or a pipe's end.

use loft_authoring::Levers;
use loft_layout::{AttributeView, Layout, Reach, ShapeView, Value};
use serde::{Deserialize, Serialize};

use super::offset::{ANYWHERE, Gear, Room, offset_of};
use super::snap::Held;
use super::{Port, Target};
use crate::Editor;
use crate::figure::{Figure, Symbol, end_field, number};
use crate::geometry::{AXES, Axis, MM, Point, Rect, Side};
use crate::ties::{Tie, square_check};

/// A handle's place on each axis. `Low` is at `x` or `y`, or a pipe's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Handle(pub [Side; 2]);

impl Handle {
    /// The handles of a figure.
    pub fn all(figure: &Figure) -> Vec<Self> {
        use Side::{High, Low, Middle};
        let sides: &[[Side; 2]] = match (figure.symbol, figure.heading()) {
            (Symbol::Frame, Some(Axis::X)) => &[[Low, Middle], [High, Middle]],
            (Symbol::Frame, Some(Axis::Y)) => &[[Middle, Low], [Middle, High]],
            (Symbol::Pipe | Symbol::Frame, _) => &[[Low, Low], [High, High]],
            _ => &[
                [Low, Low],
                [High, Low],
                [Low, High],
                [High, High],
                [Middle, Low],
                [Middle, High],
                [Low, Middle],
                [High, Middle],
            ],
        };
        sides.iter().copied().map(Self).collect()
    }

    pub fn on(self, figure: &Figure) -> Point {
        Point::from_fn(|axis| {
            [figure.from, figure.bounds().centre(), figure.to][self.0[axis as usize] as usize][axis]
        })
    }
}

/// An attribute that is written as its start plus a multiple of the distance dragged.
struct Lever {
    target: Target,
    axis: Axis,
    start: i64,
    /// How far it moves its shape for each millimetre.
    response: i64,
    gear: Gear,
}

impl Lever {
    /// The offset that keeps a rider's other edge still, if its position is computed from its size.
    fn of_rider(position: AttributeView, size: AttributeView, axis: Axis, high: bool) -> Option<Self> {
        let (offset, (tie, _)) = (offset_of(position)?, position.derivation().next()?);
        let drift = tie.response(size, MM)?;
        let response = if high { -drift } else { MM + drift };
        Some(Self {
            target: Target::of(offset.attribute),
            axis,
            start: offset.start,
            response,
            gear: offset.gear,
        })
    }

    fn value(&self, delta: Point) -> i64 {
        let distance = i128::from(self.response) * i128::from(delta[self.axis]) / i128::from(MM);
        self.gear.value(self.start, distance as i64)
    }
}

pub struct Resize {
    levers: Vec<Lever>,
    at: Point,
    locked: [Option<String>; 2],
    /// How far it can go along each axis before a size is zero.
    pub room: [Room; 2],
    /// The pipe, and whether this is its last end, if that end is attached to nothing.
    loose_end: Option<(loft_layout::Id, bool)>,
}

impl Resize {
    /// The plan, and all that it moves.
    pub fn plan<'a>(layout: &'a Layout, shape: ShapeView, handle: Handle) -> (Self, Reach<'a>) {
        let figure = Figure::of(layout, shape);
        let mut plan = Self {
            levers: Vec::new(),
            at: handle.on(&figure),
            locked: [None, None],
            room: [ANYWHERE; 2],
            loose_end: None,
        };
        let (mut reach, mut levers) = (layout.reach(), Levers::new(layout));
        let is_held = |it: AttributeView| it.is_locked() && !Levers::new(layout).goes_through(it);
        for axis in AXES.into_iter().filter(|&axis| handle.0[axis as usize] != Side::Middle) {
            let high = handle.0[axis as usize] == Side::High;
            let (position, size) = axis.pick(("x", "w"), ("y", "h"));
            let main = if figure.symbol == Symbol::Pipe { end_field(axis, high) } else { size };
            let Some(attribute) = shape.attribute(main) else { continue };
            if is_held(attribute) {
                plan.locked[axis as usize] = Some(attribute.name());
                continue;
            }
            reach.add(levers.lever_of(attribute).unwrap_or(attribute));
            let edge =
                shape.attribute(position).filter(|edge| !high && is_held(*edge) && !reach.contains(*edge));
            if let Some(edge) = edge {
                plan.locked[axis as usize] = Some(edge.name());
                continue;
            }
            if figure.symbol != Symbol::Pipe {
                let size = number(shape, size).max(0);
                plan.room[axis as usize] = if high { [-size, i64::MAX] } else { [i64::MIN, size] };
            }
            let mut add = |field, factor: i64| {
                plan.levers.push(Lever {
                    target: Target::new(shape, field),
                    axis,
                    start: number(shape, field),
                    response: factor * MM,
                    gear: Gear::With,
                });
            };
            add(main, if high || figure.symbol == Symbol::Pipe { 1 } else { -1 });
            // The position is written only if the edge that is not being dragged would otherwise shift.
            if let Some(attribute) = shape.attribute(position).filter(|&it| !is_held(it))
                && (!high || reach.contains(attribute))
            {
                reach.add(levers.lever_of(attribute).unwrap_or(attribute));
                add(position, i64::from(!high));
            }
            let computed = shape.attribute(position).filter(|&it| is_held(it) && reach.contains(it));
            plan.levers.extend(computed.and_then(|it| Lever::of_rider(it, attribute, axis, high)));
        }
        if figure.symbol == Symbol::Pipe {
            let fields = AXES.map(|axis| end_field(axis, handle.0[0] == Side::High));
            if super::ports::is_loose(shape, fields) {
                plan.loose_end = Some((shape.id(), handle.0[0] == Side::High));
            }
        }
        (plan, reach)
    }

    pub fn free(&self) -> [bool; 2] {
        AXES.map(|axis| self.levers.iter().any(|lever| lever.axis == axis))
    }

    pub fn snapping(&self) -> Held {
        (Rect::around(self.at, 0), [&[Side::Low], &[Side::Low]])
    }

    pub fn writes(&self, layout: &Layout, made: Point, delta: Point) -> Vec<(String, Value)> {
        let moved = self.levers.iter().filter(|lever| delta[lever.axis] != made[lever.axis]);
        moved.filter_map(|lever| lever.target.write(layout, lever.value(delta))).collect()
    }

    pub fn stuck(&self, wanted: Point) -> Option<&str> {
        self.locked[wanted.major_axis() as usize].as_deref().filter(|_| wanted != Point::default())
    }

    pub fn ties_to(&self, layout: &Layout, port: &Port) -> Vec<Tie> {
        let hold = |(pipe, last)| Some(port.hold(layout, layout.shape_with(pipe)?, last));
        self.loose_end.and_then(hold).unwrap_or_default()
    }
}

impl Editor {
    /// The port that a loose pipe end would attach to, `delta` from where it began.
    pub(super) fn port_for_end(&self, layout: &Layout, resize: &Resize, delta: Point) -> Option<Port> {
        let (pipe, last) = resize.loose_end?;
        let pipe = layout.shape_with(pipe)?;
        let (line, at) = (Figure::of(layout, pipe), resize.at + delta);
        let port = self.port_near(layout, at, |shape| !self.focus.follows(shape.slot()))?;
        let is_square = line.heading().is_some_and(|axis| square_check(pipe, axis.other()).is_none());
        (!is_square || port.suits(&line)).then_some(())?;
        Some(port.own_for(layout, &pipe.name(), at, if last { line.from } else { line.to }))
    }
}
