//! What a turn or a mirroring does to places, fields and symbols.

use loft_layout::Successor;
use loft_piping::OFFSETS;
use serde::Deserialize;

use crate::figure::{Figure, Symbol};
use crate::geometry::{AXES, Axis, Point, Rect};
use crate::pose::Pose;

/// A way to turn or mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "kebab-case")]
pub enum Turn {
    Clockwise,
    Anticlockwise,
    /// Left and right change places.
    MirrorAcross,
    /// Top and bottom do.
    MirrorDown,
}

pub const SIZES: [&str; 2] = ["w", "h"];

/// Fields along `x` and `y`, and those that they become where their axis is reversed.
const DIRECTED: [[[&str; 2]; 2]; 7] = [
    [["x", "y"], ["right", "bottom"]],
    [["left", "top"], ["right", "bottom"]],
    [["right", "bottom"], ["x", "y"]],
    [["cx", "cy"]; 2],
    [["x1", "y1"]; 2],
    [["x2", "y2"]; 2],
    [OFFSETS; 2],
];

/// How far the corner of a box moves when its width and height change places about its centre. It rounds towards zero, so
/// that a second swap takes it back.
fn corner_shift(size: Point) -> Point {
    Point::from_fn(|axis| (size[axis] - size[axis.other()]) / 2)
}

impl Turn {
    pub fn swaps_axes(self) -> bool {
        matches!(self, Self::Clockwise | Self::Anticlockwise)
    }

    /// Where an axis goes, and whether it then points the other way.
    pub fn axis(self, axis: Axis) -> (Axis, bool) {
        let reversed =
            if matches!(self, Self::Anticlockwise | Self::MirrorAcross) { Axis::X } else { Axis::Y };
        (if self.swaps_axes() { axis.other() } else { axis }, axis == reversed)
    }

    /// What becomes of a position, a size or an offset.
    pub fn field(self, field: &str) -> Option<Successor> {
        AXES.into_iter().find_map(|axis| {
            let (to, is_reversed) = self.axis(axis);
            if field == SIZES[axis as usize] {
                return Some(Successor { field: SIZES[to as usize], is_reversed: false });
            }
            let names = DIRECTED.iter().find(|it| it[0][axis as usize] == field)?;
            Some(Successor { field: names[usize::from(is_reversed)][to as usize], is_reversed })
        })
    }

    fn point(self, about: Rect, point: Point) -> Point {
        let mut turned =
            about.min + if self.swaps_axes() { corner_shift(about.size()) } else { Point::default() };
        for axis in AXES {
            let (to, is_reversed) = self.axis(axis);
            turned[to] += if is_reversed { about.max - point } else { point - about.min }[axis];
        }
        turned
    }

    /// A rectangle that is turned about its own centre.
    pub fn rect(self, about: Rect) -> Rect {
        Rect::between(self.point(about, about.min), self.point(about, about.max))
    }

    /// The four numbers that place a shape which is turned about the centre of a rectangle. A text stays upright.
    pub fn numbers(self, about: Rect, figure: Figure) -> [(&'static str, i64); 4] {
        let [mut from, mut to] = [figure.from, figure.to].map(|it| self.point(about, it));
        if figure.symbol == Symbol::Pipe {
            return [("x1", from.0[0]), ("y1", from.0[1]), ("x2", to.0[0]), ("y2", to.0[1])];
        }
        for (axis, _) in AXES.map(|it| self.axis(it)).into_iter().filter(|&(_, is_reversed)| is_reversed) {
            std::mem::swap(&mut from[axis], &mut to[axis]);
        }
        let (Point([x, y]), Point([w, h])) = match figure.symbol == Symbol::Text && self.swaps_axes() {
            true => (from + corner_shift(to - from), figure.to - figure.from),
            false => (from, to - from),
        };
        [("x", x), ("y", y), ("w", w), ("h", h)]
    }

    pub fn pose(self, pose: Pose) -> Pose {
        let quarters = match self {
            Self::Clockwise => pose.quarters + 1,
            Self::Anticlockwise => pose.quarters + 3,
            Self::MirrorAcross => 6 - pose.quarters,
            Self::MirrorDown => 4 - pose.quarters,
        };
        Pose { quarters: quarters % 4, mirrored: pose.mirrored == self.swaps_axes(), ..pose }
    }
}
