//! Centre lines and bodies, at any angle, in whole micrometres.

/// A place, by axis.
pub type Point = [i64; 2];

/// The low and high corners of a rectangle.
pub type Area = [Point; 2];

/// How far apart two places may be and count as one. A port's place is rounded once by whoever chose it and once by the layout.
pub const ROUNDING: i64 = 2;

/// Two lines are nearly parallel if they part by no more than one in this.
const SHALLOW: i128 = 5;

pub(crate) fn distance(from: Point, to: Point) -> i64 {
    let run = offset(from, to);
    if run.contains(&0) { (run[0] + run[1]).abs() as i64 } else { dot(run, run).isqrt() as i64 }
}

pub(crate) fn grown([low, high]: Area, by: i64) -> Area {
    [low.map(|at| at - by), high.map(|at| at + by)]
}

fn offset(from: Point, to: Point) -> [i128; 2] {
    [0, 1].map(|axis| i128::from(to[axis] - from[axis]))
}

fn dot(one: [i128; 2], other: [i128; 2]) -> i128 {
    one[0] * other[0] + one[1] * other[1]
}

fn cross(one: [i128; 2], other: [i128; 2]) -> i128 {
    one[0] * other[1] - one[1] * other[0]
}

/// A pipe's start and end.
#[derive(Clone, Copy)]
pub struct Line(pub [Point; 2]);

impl Line {
    fn run(self) -> [i128; 2] {
        offset(self.0[0], self.0[1])
    }

    fn doubled(self) -> Self {
        Self(self.0.map(|end| end.map(|at| 2 * at)))
    }

    /// Its length to the nearest micrometre, as `hypot` gives it.
    pub fn length(self) -> i64 {
        let Self([from, to]) = self.doubled();
        (distance(from, to) + 1) / 2
    }

    pub(crate) fn bounds(self) -> Area {
        [i64::min, i64::max].map(|pick| [0, 1].map(|axis| pick(self.0[0][axis], self.0[1][axis])))
    }

    /// The axis that it runs along, if it is level or upright.
    pub(crate) fn heading(self) -> Option<usize> {
        (0..2).find(|&axis| self.run()[1 - axis] == 0)
    }

    /// Whether it runs at least as far along an axis as across it.
    pub(crate) fn runs_along(self, axis: usize) -> bool {
        self.run()[axis].abs() >= self.run()[1 - axis].abs()
    }

    pub(crate) fn major_axis(self) -> usize {
        usize::from(!self.runs_along(0))
    }

    /// The nearest place on it, and whether the point lies beyond one of its ends.
    pub(crate) fn nearest(self, point: Point) -> (Point, bool) {
        let (whole, part) = (dot(self.run(), self.run()), dot(offset(self.0[0], point), self.run()));
        (self.share(part.clamp(0, whole), whole), !(0..=whole).contains(&part))
    }

    pub(crate) fn has(self, point: Point) -> bool {
        distance(point, self.nearest(point).0) <= ROUNDING
    }

    fn share(self, part: i128, whole: i128) -> Point {
        [0, 1].map(|axis| self.0[0][axis] + (self.run()[axis] * part / whole.max(1)) as i64)
    }

    /// How far a point is along it from its start, and how far to one side.
    fn place(self, point: Point) -> [i64; 2] {
        let (away, length) = (offset(self.0[0], point), i128::from(self.length().max(1)));
        [dot, cross].map(|product| (product(self.run(), away) / length) as i64)
    }

    /// How far a point is to one side of it, if it had no ends.
    pub(crate) fn offset_of(self, point: Point) -> i64 {
        self.place(point)[1].abs()
    }

    /// How far the place abreast of a point is from its start.
    pub fn along(self, point: Point) -> i64 {
        self.along_to_middle([point; 2])
    }

    /// The same for the middle of a rectangle. A half rounds down.
    pub fn along_to_middle(self, [low, high]: Area) -> i64 {
        let twice = offset(self.doubled().0[0], [0, 1].map(|axis| low[axis] + high[axis]));
        let length = i128::from(self.length().max(1));
        (dot(self.run(), twice) + length - 1).div_euclid(2 * length) as i64
    }

    /// The place that is so far from its start.
    pub fn at(self, along: i64) -> Point {
        let length = i128::from(self.length().max(1));
        let share = |axis: usize| (2 * self.run()[axis] * i128::from(along) + length).div_euclid(2 * length);
        [0, 1].map(|axis| self.0[0][axis] + share(axis) as i64)
    }

    /// The same line, from its start or from its end.
    pub(crate) fn starting_at(self, end: usize) -> Self {
        Self([self.0[end], self.0[1 - end]])
    }

    pub(crate) fn is_nearly_parallel_to(self, other: Self) -> bool {
        cross(self.run(), other.run()).abs() * SHALLOW <= dot(self.run(), other.run()).abs()
    }

    /// The middle of the stretch that it shares with a nearly parallel line, if that comes within `reach` of it there.
    pub fn shared_with(self, other: Self, reach: i64) -> Option<Point> {
        self.is_nearly_parallel_to(other).then_some(())?;
        let mut ends = other.0.map(|end| self.place(end).map(i128::from));
        ends.sort_unstable();
        let ([[first, near], [last, far]], length) = (ends, i128::from(self.length()));
        let (from, to) = (first.max(0), last.min(length));
        (from < to).then_some(())?;
        let [one, other] = [from, to].map(|at| near + (far - near) * (at - first) / (last - first));
        let gap = if one.signum() == other.signum() { one.abs().min(other.abs()) } else { 0 };
        // On a slope, the two sides of a small step reach a little past each other.
        (gap <= (reach + ROUNDING).into() && to - from > i128::from(ROUNDING) + gap)
            .then(|| self.share(from + to, 2 * length))
    }

    /// The middle of a short line that is never more than `reach` to one side of it, and runs beside it for over half that.
    pub(crate) fn hiding(self, other: Self, reach: i64) -> Option<Point> {
        let [[first, near], [last, far]] = other.0.map(|end| self.place(end));
        let shared = first.max(last).min(self.length()) - first.min(last).max(0);
        (near.abs().max(far.abs()) <= reach && shared > ROUNDING + reach / 2).then(|| other.share(1, 2))
    }
}

/// A shape that is not a line.
#[derive(Clone, Copy)]
pub(crate) struct Body {
    pub bounds: Area,
    pub is_round: bool,
}

impl Body {
    pub fn size(self) -> Point {
        [0, 1].map(|axis| self.bounds[1][axis] - self.bounds[0][axis])
    }

    pub fn middle(self) -> Point {
        [0, 1].map(|axis| self.bounds[0][axis].midpoint(self.bounds[1][axis]))
    }

    /// The nearest place within its bounds.
    pub fn nearest(self, to: Point) -> Point {
        [0, 1].map(|axis| to[axis].clamp(self.bounds[0][axis], self.bounds[1][axis]))
    }

    pub fn touches(self, point: Point) -> bool {
        distance(point, self.nearest(point)) <= ROUNDING
    }

    /// Whether a point is inside its outline, and not just on it. A port on a round shape is placed to a thousandth of its size.
    pub fn holds(self, point: Point) -> bool {
        self.has(point, self.size().map(|size| ROUNDING + 1 + if self.is_round { size / 1000 } else { 0 }))
    }

    /// Whether a point is well inside. An imported symbol's wall may be a little within its bounds.
    pub fn is_deep(self, point: Point) -> bool {
        self.has(point, self.size().map(|size| size / 10))
    }

    fn has(self, point: Point, margin: Point) -> bool {
        const WHOLE: i128 = 1 << 48;
        let share = |axis: usize| {
            let away = (2 * point[axis] - self.bounds[0][axis] - self.bounds[1][axis]).abs();
            let size = self.size()[axis] - 2 * margin[axis];
            (away <= size).then(|| i128::from(away) * WHOLE / i128::from(size.max(1)))
        };
        share(0).zip(share(1)).is_some_and(|(x, y)| !self.is_round || x * x + y * y <= WHOLE * WHOLE)
    }

    /// How far a line runs from its start before it is out of the outline.
    pub fn depth_of(self, line: Line) -> i64 {
        let length = line.length();
        let (mut inside, mut outside) = (0, if self.holds(line.0[0]) { length + 1 } else { 0 });
        while outside - inside > 1 {
            let at = inside + (outside - inside) / 2;
            let is_inside = self.has(line.share(at.into(), length.into()), [0; 2]);
            *(if is_inside { &mut inside } else { &mut outside }) = at;
        }
        inside
    }

    /// Whether a line reaches inside its bounds. One that runs along a face does not.
    pub fn is_cut_by(self, line: Line) -> bool {
        let ([low, high], [from, to]) = (grown(self.bounds, -ROUNDING), line.bounds());
        let sides = [low, high, [low[0], high[1]], [high[0], low[1]]].map(|corner| side_of(line, corner));
        (0..2).all(|axis| from[axis] < high[axis] && to[axis] > low[axis] && low[axis] < high[axis])
            && (from == to || sides.contains(&1) && sides.contains(&-1))
    }

    /// Whether a line cuts it, or ends on it.
    pub fn meets(self, line: Line) -> bool {
        self.is_cut_by(line) || line.0.iter().any(|&end| self.touches(end))
    }

    /// No line cuts a body with no area, so its place along a pipe is only a guess. It covers nothing beyond its bounds.
    pub fn may_cover(self, other: Self) -> bool {
        let ([low, high], [from, to]) = (self.bounds, other.bounds);
        [self, other].iter().all(|it| !it.size().contains(&0))
            || (0..2).all(|axis| from[axis] < high[axis] && to[axis] > low[axis])
    }

    /// How far its middle is to one side of a line.
    pub fn offset_from(self, line: Line) -> i64 {
        line.offset_of(self.middle())
    }

    /// Whether a line leads away from its middle all the way.
    pub fn is_left_by(self, line: Line) -> bool {
        line.place(self.middle())[0] <= ROUNDING
    }

    /// Where along a line something so long begins and ends, if its middle is abreast of this one's.
    pub fn span_on(self, line: Line, length: i64) -> [i64; 2] {
        let [twice, _] = line.doubled().place([0, 1].map(|axis| self.bounds[0][axis] + self.bounds[1][axis]));
        let start = (twice - length + 1).div_euclid(2);
        [start, start + length]
    }
}

fn side_of(line: Line, point: Point) -> i128 {
    cross(line.run(), offset(line.0[0], point)).signum()
}
