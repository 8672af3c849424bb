//! Points and rectangles. Lengths are micrometres here, and millimetres in JSON.

use std::ops::{Add, Index, IndexMut, Sub};

use loft_layout::MAX_LENGTH;
use serde::{Deserialize, Serialize};

/// Micrometres in a millimetre.
pub const MM: i64 = 1000;

/// A direction in the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Axis {
    /// To the right.
    X,
    /// Down.
    Y,
}

/// Both, in the order of coordinates.
pub const AXES: [Axis; 2] = [Axis::X, Axis::Y];

impl Axis {
    /// The one across it.
    pub fn other(self) -> Self {
        self.pick(Self::Y, Self::X)
    }

    /// The one of two things that is for this axis.
    pub fn pick<T>(self, x: T, y: T) -> T {
        if self == Self::X { x } else { y }
    }
}

/// A place along one axis of a shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Side {
    /// The left or the top.
    Low,
    /// Half way.
    Middle,
    /// The right or the bottom.
    High,
}

/// All three, in order.
pub const SIDES: [Side; 3] = [Side::Low, Side::Middle, Side::High];

/// A place, or a step from one to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
#[serde(from = "[f64; 2]", into = "[f64; 2]")]
pub struct Point(pub [i64; 2]);

impl From<[f64; 2]> for Point {
    fn from(mm: [f64; 2]) -> Self {
        Self(mm.map(|mm| ((mm * MM as f64).round() as i64).clamp(-MAX_LENGTH, MAX_LENGTH)))
    }
}

impl From<Point> for [f64; 2] {
    fn from(point: Point) -> Self {
        point.0.map(|length| length as f64 / MM as f64)
    }
}

impl Point {
    /// From its coordinate on each axis.
    #[inline]
    pub fn from_fn(coordinate: impl FnMut(Axis) -> i64) -> Self {
        Self(AXES.map(coordinate))
    }

    /// The same point, but for one coordinate.
    pub fn with(mut self, axis: Axis, value: i64) -> Self {
        self[axis] = value;
        self
    }

    /// In a straight line.
    pub fn distance(self, other: Self) -> i64 {
        let [dx, dy] = (self - other).0;
        (dx as f64).hypot(dy as f64) as i64
    }

    /// The axis on which it lies further from zero.
    pub fn major_axis(self) -> Axis {
        if self.0[0].abs() >= self.0[1].abs() { Axis::X } else { Axis::Y }
    }
}

impl Index<Axis> for Point {
    type Output = i64;

    #[inline]
    fn index(&self, axis: Axis) -> &i64 {
        &self.0[axis as usize]
    }
}

impl IndexMut<Axis> for Point {
    fn index_mut(&mut self, axis: Axis) -> &mut i64 {
        &mut self.0[axis as usize]
    }
}

impl Add for Point {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self::from_fn(|axis| self[axis] + other[axis])
    }
}

impl Sub for Point {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::from_fn(|axis| self[axis] - other[axis])
    }
}

/// A rectangle with `min` nowhere above `max`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Rect {
    /// The top left corner.
    pub min: Point,
    /// The bottom right corner.
    pub max: Point,
}

impl Rect {
    /// From two opposite corners.
    #[inline]
    pub fn between(a: Point, b: Point) -> Self {
        Self {
            min: Point::from_fn(|axis| a[axis].min(b[axis])),
            max: Point::from_fn(|axis| a[axis].max(b[axis])),
        }
    }

    /// The square that reaches so far from a point.
    pub fn around(point: Point, margin: i64) -> Self {
        Self { min: point, max: point }.grown(margin)
    }

    /// With a margin on every side.
    #[inline]
    pub fn grown(self, margin: i64) -> Self {
        Self { min: self.min - Point([margin; 2]), max: self.max + Point([margin; 2]) }
    }

    /// Moved by a step.
    pub fn shifted(self, by: Point) -> Self {
        Self { min: self.min + by, max: self.max + by }
    }

    /// The least that holds both.
    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self {
            min: Point::from_fn(|axis| self.min[axis].min(other.min[axis])),
            max: Point::from_fn(|axis| self.max[axis].max(other.max[axis])),
        }
    }

    /// Its width and height.
    #[inline]
    pub fn size(self) -> Point {
        self.max - self.min
    }

    /// A middle is rounded as the layout rounds `cx` and `cy`.
    pub fn at(self, axis: Axis, side: Side) -> i64 {
        match side {
            Side::Low => self.min[axis],
            Side::Middle => (self.min[axis] + self.max[axis] + 1) >> 1,
            Side::High => self.max[axis],
        }
    }

    /// Its middle on both axes.
    pub fn centre(self) -> Point {
        Point::from_fn(|axis| self.at(axis, Side::Middle))
    }

    /// Whether another touches it or reaches inside it.
    #[inline]
    pub fn meets(self, other: Self) -> bool {
        AXES.iter().all(|&axis| self.min[axis] <= other.max[axis] && other.min[axis] <= self.max[axis])
    }

    /// Whether another reaches inside it, and does not just touch it.
    pub fn cuts(self, other: Self) -> bool {
        AXES.iter().all(|&axis| self.min[axis] < other.max[axis] && other.min[axis] < self.max[axis])
    }

    /// Whether no part of another is outside it.
    #[inline]
    pub fn contains(self, other: Self) -> bool {
        self.union(other) == self
    }

    /// Its nearest point to another.
    pub fn nearest(self, point: Point) -> Point {
        Point::from_fn(|axis| point[axis].clamp(self.min[axis], self.max[axis]))
    }
}
