//! The bends of a run between two of its points.

use loft_piping::Line;

use super::Port;
use crate::figure::Figure;
use crate::geometry::{AXES, Axis, Point, Rect};

/// Where between its ends a leg may cross over, in eighths, the best first.
const CROSSINGS: [i64; 7] = [4, 3, 5, 2, 6, 1, 7];

pub struct Leg<'a> {
    /// Its two points, each with its port if it is an end of the run.
    pub ends: [(Point, Option<&'a Port>); 2],
    /// The equipment at the ends of the run, to go round.
    pub bodies: &'a [Rect],
    /// The pipes that it should not lie along.
    pub pipes: &'a [Figure],
    /// How far it keeps from what it goes round.
    pub berth: i64,
}

/// Adds a corner, and drops the one before it if that is no longer a corner.
pub fn turn_at(corners: &mut Vec<Point>, corner: Point) {
    if let [.., before, last] = corners[..]
        && AXES.iter().any(|&axis| before[axis] == last[axis] && last[axis] == corner[axis])
    {
        corners.pop();
    }
    if corners.last() != Some(&corner) {
        corners.push(corner);
    }
}

fn lies_along(from: Point, to: Point, pipe: &Figure) -> bool {
    Line([pipe.from.0, pipe.to.0]).shared_with(Line([from.0, to.0]), pipe.bore).is_some()
}

impl Leg<'_> {
    /// Its corners: the plain way if that is sound, and else the simplest way round.
    pub fn corners(&self) -> Vec<Point> {
        let plain = self.through(&self.plain_bends());
        if self.faults(&plain) == (0, 0) {
            return plain;
        }
        // Where it may first turn, at each end.
        let [starts, ends] = self.ends.map(|(at, port)| match port {
            Some(&Port { heading: Some(axis), outwards, .. }) => {
                let ways = if outwards == 0 { vec![0, 1, -1] } else { vec![outwards] };
                ways.into_iter().map(|way| at.with(axis, at[axis] + way * self.berth)).collect()
            }
            _ => vec![at],
        });
        let pairs = starts.iter().flat_map(|&start| ends.iter().map(move |&end| (start, end)));
        let detours =
            pairs.flat_map(|pair| AXES.map(|axis| (pair, axis))).flat_map(|((start, end), axis)| {
                let [(from, _), (to, _)] = self.ends;
                let between = CROSSINGS.map(|eighths| from[axis] + (to - from)[axis] * eighths / 8);
                let edges = self.bodies.iter().copied().chain([Rect::between(start, end)]);
                let round = edges.flat_map(move |it| [it.min[axis] - self.berth, it.max[axis] + self.berth]);
                let lines = between.into_iter().chain([start[axis], end[axis]]).chain(round);
                lines.map(move |at| self.through(&[start, start.with(axis, at), end.with(axis, at), end]))
            });
        let cost = |corners: &Vec<Point>| {
            let length: i64 = corners.windows(2).map(|pair| pair[0].distance(pair[1])).sum();
            (self.faults(corners), corners.len(), length)
        };
        std::iter::once(plain.clone()).chain(detours).min_by_key(cost).unwrap_or(plain)
    }

    fn plain_bends(&self) -> Vec<Point> {
        let [(from, leaving), (to, arriving)] =
            self.ends.map(|(at, port)| (at, port.and_then(|it| it.heading)));
        let first = leaving.or(arriving.map(Axis::other)).unwrap_or((to - from).major_axis());
        if arriving == Some(first) {
            let middle = Rect::between(from, to).centre()[first];
            vec![from.with(first, middle), to.with(first, middle)]
        } else {
            vec![from.with(first, to[first])]
        }
    }

    fn through(&self, bends: &[Point]) -> Vec<Point> {
        let mut corners = vec![self.ends[0].0];
        bends.iter().chain([&self.ends[1].0]).for_each(|&bend| turn_at(&mut corners, bend));
        corners
    }

    /// How often a way leaves a port wrongly or crosses equipment, and how often it lies along another pipe.
    fn faults(&self, corners: &[Point]) -> (usize, usize) {
        let (mut wrong, mut hidden) = (0, 0);
        for (index, pair) in corners.windows(2).enumerate() {
            let (stretch, run) = (Rect::between(pair[0], pair[1]), pair[1] - pair[0]);
            let first = self.ends[0].1.filter(|_| index == 0);
            let last = self.ends[1].1.filter(|_| index + 2 == corners.len());
            let ports = [first.zip(Some(1)), last.zip(Some(-1))].into_iter().flatten();
            let is_wrong = |(port, away): &(&Port, i64)| {
                port.heading.is_some_and(|axis| run[axis] == 0 || run[axis] * away * port.outwards < 0)
            };
            // A port on a round shape lies within the shape's bounds.
            let is_own = |body: Rect| ports.clone().any(|(port, _)| port.figure.bounds() == body);
            wrong += ports.clone().filter(is_wrong).count();
            wrong += self.bodies.iter().filter(|&&body| body.cuts(stretch) && !is_own(body)).count();
            hidden += usize::from(self.pipes.iter().any(|pipe| lies_along(pair[0], pair[1], pipe)));
        }
        (wrong, hidden)
    }
}
