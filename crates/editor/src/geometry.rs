//! Points, rectangles and the camera. Lengths are micrometres here, and millimetres in JSON.

use std::ops::{Add, Index, IndexMut, Sub};

use loft_layout::MAX_LENGTH;
use serde::{Deserialize, Serialize};

/// Micrometres in a millimetre.
pub const MM: i64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Axis {
    X,
    Y,
}

pub const AXES: [Axis; 2] = [Axis::X, Axis::Y];

impl Axis {
    pub fn other(self) -> Self {
        self.pick(Self::Y, Self::X)
    }

    pub fn pick<T>(self, x: T, y: T) -> T {
        if self == Self::X { x } else { y }
    }
}

/// A place along one axis of a shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "lowercase")]
pub enum Side {
    Low,
    Middle,
    High,
}

pub const SIDES: [Side; 3] = [Side::Low, Side::Middle, Side::High];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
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
    #[inline]
    pub fn from_fn(coordinate: impl FnMut(Axis) -> i64) -> Self {
        Self(AXES.map(coordinate))
    }

    /// The same point, but for one coordinate.
    pub fn with(mut self, axis: Axis, value: i64) -> Self {
        self[axis] = value;
        self
    }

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
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Rect {
    pub min: Point,
    pub max: Point,
}

impl Rect {
    #[inline]
    pub fn between(a: Point, b: Point) -> Self {
        Self {
            min: Point::from_fn(|axis| a[axis].min(b[axis])),
            max: Point::from_fn(|axis| a[axis].max(b[axis])),
        }
    }

    pub fn around(point: Point, margin: i64) -> Self {
        Self { min: point, max: point }.grown(margin)
    }

    #[inline]
    pub fn grown(self, margin: i64) -> Self {
        Self { min: self.min - Point([margin; 2]), max: self.max + Point([margin; 2]) }
    }

    pub fn shifted(self, by: Point) -> Self {
        Self { min: self.min + by, max: self.max + by }
    }

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self {
            min: Point::from_fn(|axis| self.min[axis].min(other.min[axis])),
            max: Point::from_fn(|axis| self.max[axis].max(other.max[axis])),
        }
    }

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

    pub fn centre(self) -> Point {
        Point::from_fn(|axis| self.at(axis, Side::Middle))
    }

    #[inline]
    pub fn meets(self, other: Self) -> bool {
        AXES.iter().all(|&axis| self.min[axis] <= other.max[axis] && other.min[axis] <= self.max[axis])
    }

    /// Whether another reaches inside it, and does not just touch it.
    pub fn cuts(self, other: Self) -> bool {
        AXES.iter().all(|&axis| self.min[axis] < other.max[axis] && other.min[axis] < self.max[axis])
    }

    #[inline]
    pub fn contains(self, other: Self) -> bool {
        self.union(other) == self
    }

    /// Its nearest point to another.
    pub fn nearest(self, point: Point) -> Point {
        Point::from_fn(|axis| point[axis].clamp(self.min[axis], self.max[axis]))
    }
}

/// What is in view: a window of pixels on the layout.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Camera {
    /// The window's left edge, in millimetres.
    pub x: f64,
    /// Its top edge, in millimetres.
    pub y: f64,
    /// Pixels to a millimetre.
    pub scale: f64,
    /// Its width in pixels.
    pub width: f64,
    /// Its height in pixels.
    pub height: f64,
}

impl Default for Camera {
    fn default() -> Self {
        Self { x: 0.0, y: 0.0, scale: 1.0, width: 1000.0, height: 1000.0 }
    }
}

impl Camera {
    /// How many micrometres so many pixels cover.
    pub(crate) fn length(&self, pixels: f64) -> i64 {
        (pixels / self.scale * MM as f64).min(MAX_LENGTH as f64) as i64
    }

    pub(crate) fn pixels(&self, length: i64) -> f64 {
        length as f64 * self.scale / MM as f64
    }

    pub(crate) fn screen(&self, point: Point) -> [f64; 2] {
        let [x, y] = point.into();
        [(x - self.x) * self.scale, (y - self.y) * self.scale]
    }

    pub(crate) fn view(&self) -> Rect {
        let far = [self.x + self.width / self.scale, self.y + self.height / self.scale];
        Rect::between([self.x, self.y].into(), far.into())
    }

    /// The largest round length that is no more than two pixels.
    pub(crate) fn step(&self) -> i64 {
        let round = (0..12).flat_map(|power| [1, 5].map(|digit| digit * 10i64.pow(power)));
        round.take_while(|&step| step <= self.length(2.0)).last().unwrap_or(1)
    }

    /// A length, to the nearest step.
    pub(crate) fn round(&self, length: i64) -> i64 {
        let step = self.step();
        (length + step / 2).div_euclid(step) * step
    }
}
