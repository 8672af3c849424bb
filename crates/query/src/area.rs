//! Rectangles in a layout.

use std::fmt;
use std::str::FromStr;

use loft_layout::{format_mm, parse_mm};

/// A rectangle, in micrometres, with its edges. As text it is two opposite corners in millimetres: `X1,Y1,X2,Y2`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Area {
    /// Its left and its top.
    pub min: [i64; 2],
    /// Its right and its bottom.
    pub max: [i64; 2],
}

impl Area {
    /// The one with these opposite corners.
    #[inline]
    pub fn between([a, b]: [[i64; 2]; 2]) -> Self {
        Area { min: [a[0].min(b[0]), a[1].min(b[1])], max: [a[0].max(b[0]), a[1].max(b[1])] }
    }

    /// The smallest that holds both.
    pub fn union(self, other: Self) -> Self {
        Area { min: Area::between([self.min, other.min]).min, max: Area::between([self.max, other.max]).max }
    }

    /// The same with a margin.
    pub fn grown(self, margin: i64) -> Self {
        Area { min: self.min.map(|at| at - margin), max: self.max.map(|at| at + margin) }
    }

    /// Its width and its height.
    pub fn size(self) -> [i64; 2] {
        [0, 1].map(|axis| self.max[axis] - self.min[axis])
    }

    /// Whether they have a point in common.
    #[inline]
    pub fn meets(self, other: Self) -> bool {
        (0..2).all(|axis| self.min[axis] <= other.max[axis] && other.min[axis] <= self.max[axis])
    }

    #[inline]
    pub(crate) fn contains(self, other: Self) -> bool {
        (0..2).all(|axis| self.min[axis] <= other.min[axis] && other.max[axis] <= self.max[axis])
    }

    /// Whether all its corners are on one side of the line through two points.
    pub fn is_beside(self, line: [[i64; 2]; 2]) -> bool {
        let [from, to] = line.map(|point| point.map(i128::from));
        let side = |x: i64, y: i64| {
            ((to[0] - from[0]) * (i128::from(y) - from[1]) - (to[1] - from[1]) * (i128::from(x) - from[0]))
                .signum()
        };
        let sides = [self.min[0], self.max[0]].map(|x| side(x, self.min[1]) + side(x, self.max[1]));
        (sides[0] + sides[1]).abs() == 4
    }
}

impl FromStr for Area {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Vec<i64> =
            text.split(',').map(|part| parse_mm(part.trim())).collect::<Result<_, _>>()?;
        let [x1, y1, x2, y2] = numbers[..] else {
            return Err("a region is two opposite corners in millimetres, as X1,Y1,X2,Y2".into());
        };
        if x1 == x2 || y1 == y2 {
            return Err("the region has no area: give two opposite corners, as X1,Y1,X2,Y2".into());
        }
        Ok(Area::between([[x1, y1], [x2, y2]]))
    }
}

impl fmt::Display for Area {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&[self.min, self.max].map(|corner| corner.map(format_mm)).concat().join(","))
    }
}
