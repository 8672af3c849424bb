//! Centre lines in space, and the angles between them, in whole numbers.

use crate::geometry::{Line, ROUNDING};

/// A place: `x`, `y` and the height, in micrometres.
pub type Spot = [i64; 3];

/// An angle is in thousandths of a degree.
pub const DEGREE: i64 = 1000;

/// The length of a [`Way`].
const UNIT: i128 = 1 << 60;
/// Half a turn, in radians times [`UNIT`].
const PI: i128 = 3_622_009_729_038_561_421;

fn offset(from: Spot, to: Spot) -> [i128; 3] {
    [0, 1, 2].map(|axis| i128::from(to[axis] - from[axis]))
}

fn dot(one: [i128; 3], other: [i128; 3]) -> i128 {
    (0..3).map(|axis| one[axis] * other[axis]).sum()
}

fn norm(of: [i128; 3]) -> i128 {
    match of {
        [only, 0, 0] | [0, only, 0] | [0, 0, only] => only.abs(),
        _ => dot(of, of).isqrt(),
    }
}

/// A quotient, to the nearest whole number.
pub(crate) fn rounded(over: i128, under: i128) -> i64 {
    (2 * over + under).div_euclid(2 * under.max(1)) as i64
}

/// To the nearest micrometre.
pub(crate) fn apart(from: Spot, to: Spot) -> i64 {
    (norm(offset(from, to).map(|it| 2 * it)) as i64 + 1) / 2
}

fn cross(one: [i128; 3], other: [i128; 3]) -> [i128; 3] {
    [[1, 2], [2, 0], [0, 1]].map(|[i, j]| one[i] * other[j] - one[j] * other[i])
}

/// An origin and three axes at right angles, which are never mirrored.
#[derive(Clone, Copy)]
pub(crate) struct Frame {
    origin: Spot,
    axes: [Way; 3],
}

impl Frame {
    /// From the first place towards the second, with the third in the plane of its first two axes.
    pub fn through([origin, ahead, aside]: [Spot; 3]) -> Self {
        let first = Way::of(if origin == ahead { [1, 0, 0] } else { offset(origin, ahead) });
        let is_off_its_line = Run([origin, ahead]).offset_of(aside) > 0;
        let across = (0..3).min_by_key(|&axis| first.0[axis].abs());
        let any = [0, 1, 2].map(|axis| i128::from(Some(axis) == across));
        let third = Way::of(cross(first.0, if is_off_its_line { offset(origin, aside) } else { any }));
        Self { origin, axes: [first, Way::of(cross(third.0, first.0)), third] }
    }

    /// Where a place is along its axes.
    pub fn local(self, spot: Spot) -> Spot {
        self.axes.map(|axis| rounded(dot(axis.0, offset(self.origin, spot)), UNIT))
    }
}

/// A pipe's start and end.
#[derive(Clone, Copy, Debug)]
pub struct Run(pub [Spot; 2]);

impl Run {
    /// To the nearest micrometre.
    pub fn length(self) -> i64 {
        apart(self.0[0], self.0[1])
    }

    /// As the drawing has it.
    pub(crate) fn plan(self) -> Line {
        Line(self.0.map(|[x, y, _]| [x, y]))
    }

    /// How much higher its end is than its start.
    pub fn rise(self) -> i64 {
        self.0[1][2] - self.0[0][2]
    }

    /// Whether it goes straight up or down.
    pub fn is_riser(self) -> bool {
        self.rise() != 0 && self.plan().length() <= ROUNDING
    }

    /// How far the place abreast of a spot is from its start.
    pub fn along(self, spot: Spot) -> i64 {
        rounded(dot(offset(self.0[0], self.0[1]), offset(self.0[0], spot)), self.length().into())
    }

    /// The place that is so far from its start, or beyond an end.
    pub fn at(self, along: i64) -> Spot {
        let (run, length) = (offset(self.0[0], self.0[1]), self.length().into());
        [0, 1, 2].map(|axis| self.0[0][axis] + rounded(run[axis] * i128::from(along), length))
    }

    /// How far a spot is from it.
    pub(crate) fn distance_to(self, spot: Spot) -> i64 {
        apart(spot, self.at(self.along(spot).clamp(0, self.length())))
    }

    /// How far a spot is from its line, however far that is taken.
    pub fn offset_of(self, spot: Spot) -> i64 {
        apart(spot, self.at(self.along(spot)))
    }

    /// The way to its start, or to its end. It must have a length.
    pub fn way(self, end: usize) -> Way {
        Way::of(offset(self.0[1 - end], self.0[end]))
    }
}

/// A direction.
#[derive(Clone, Copy, Debug)]
pub struct Way([i128; 3]);

impl Way {
    fn of(run: [i128; 3]) -> Self {
        let spare_bits = run.iter().map(|it| it.unsigned_abs().leading_zeros()).min().unwrap_or(0);
        let run =
            run.map(|it| if spare_bits < 67 { it >> (67 - spare_bits) } else { it << (spare_bits - 67) });
        let length = norm(run).max(1);
        Self(run.map(|it| it * UNIT / length))
    }

    /// In ten thousandths.
    pub(crate) fn roughly(self) -> [i64; 3] {
        self.0.map(|it| rounded(it * 10_000, UNIT))
    }

    /// Whether the two are less than a right angle apart.
    pub(crate) fn goes_with(self, other: Self) -> bool {
        dot(self.0, other.0) > 0
    }

    /// The turn from one leg of a joint into another. Both lead away from it.
    pub(crate) fn turn_into(self, other: Self) -> Turn {
        let [sine, cosine] =
            [1, -1].map(|sign| norm([0, 1, 2].map(|it| self.0[it] + sign * other.0[it])) / 2);
        Turn { sine, cosine }
    }
}

/// How far a run turns, as the sine and the cosine of half of that.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    sine: i128,
    cosine: i128,
}

impl Turn {
    /// It halves the angle until the series for an arc tangent is short.
    fn radians(self) -> i128 {
        const HALVINGS: u32 = 4;
        let halved = |run: i128, _| run + norm([self.sine / 16, run, 0]);
        let tangent = self.sine / 16 * UNIT / (0..HALVINGS).fold(self.cosine / 16, halved);
        let powers = std::iter::successors(Some(tangent), |it| Some(-it * (tangent * tangent / UNIT) / UNIT));
        powers.zip([1, 3, 5, 7, 9, 11, 13, 15]).map(|(power, order)| power / order).sum::<i128>()
            << (HALVINGS + 1)
    }

    /// In thousandths of a degree.
    pub fn angle(self) -> i64 {
        match self.sine {
            0 => 0,
            _ if self.sine == self.cosine => 90 * DEGREE,
            _ => rounded(self.radians() * i128::from(180 * DEGREE), PI),
        }
    }

    /// What a bend takes from each leg. It must not turn right back.
    pub fn take_out(self, radius: i64) -> i64 {
        rounded(i128::from(radius) * self.sine, self.cosine)
    }

    /// A bend's own length.
    pub fn arc(self, radius: i64) -> i64 {
        rounded(i128::from(radius) * self.radians(), UNIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_agree_with_a_table_of_functions() {
        let far = 1_000_000_000_000;
        // The angle, and the take-out and the arc at a radius of 1,000 mm.
        for (to, expected) in [
            ([5, 0, 0], [0, 0, 0]),
            ([4, 3, 0], [36_870, 333_333, 643_501]),
            ([far, 0, far], [45_000, 414_214, 785_398]),
            ([0, -far, 7], [90_000, 1_000_000, 1_570_796]),
            ([1, 2, 2], [70_529, 707_107, 1_230_959]),
            ([-4, 0, -3], [143_130, 3_000_000, 2_498_092]),
        ] {
            let turn = Run([[-9, 0, 0], [0; 3]]).way(0).turn_into(Run([[0; 3], to]).way(1));
            assert_eq!([turn.angle(), turn.take_out(1_000_000), turn.arc(1_000_000)], expected, "{to:?}");
        }
    }
}
