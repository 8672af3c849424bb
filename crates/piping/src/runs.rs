//! Runs that pass through the shape that they leave, or double back on themselves.
//!
//! The tools add a check for each pipe that they can see. When two people each make part of a run apart, neither sees
//! both the shape and the far pipes.

use loft_layout::attribute_name;
use loft_layout::raw::PIPE_KIND;
use loft_solver::Attr;
use rustc_hash::FxHashSet;

use crate::astray::{ENDS, Point};
use crate::joints::Part;
use crate::{Plant, Problem, ProblemKind};

const MOST_PIPES: usize = 64;

/// Whether the line between two points reaches inside a body.
fn cuts([from, to]: [Point; 2], [low, high]: [Point; 2]) -> bool {
    let is_near =
        (0..2).all(|axis| from[axis].min(to[axis]) < high[axis] && from[axis].max(to[axis]) > low[axis]);
    let along = |point: Point, axis: usize| i128::from(point[axis] - from[axis]);
    let sides = [low, high, [low[0], high[1]], [high[0], low[1]]]
        .map(|corner| (along(to, 0) * along(corner, 1) - along(to, 1) * along(corner, 0)).signum());
    is_near && (from == to || sides.contains(&1) && sides.contains(&-1))
}

fn is_same_way(one: [i128; 2], other: [i128; 2]) -> bool {
    one[0] * other[1] == one[1] * other[0] && one[0] * other[0] + one[1] * other[1] > 0
}

impl Plant<'_> {
    fn ends_of(self, pipe: u32) -> Option<[Point; 2]> {
        Some([self.pair(pipe, &ENDS[0])?, self.pair(pipe, &ENDS[1])?])
    }

    /// The one pipe that an end is on, if it is on nothing else.
    fn only_pipe_at(self, end: Part) -> Option<u32> {
        let mut hosts = self.hosts(end);
        hosts.next().filter(|&first| self.raw().kind(first) == PIPE_KIND && hosts.all(|it| it == first))
    }

    /// The near end of the next pipe of a run. Where a third pipe joins, nothing says which way the run goes.
    fn next_in_run(self, near: Part) -> Option<Part> {
        let far = Part { index: 1 - near.index, ..near };
        let (shape, at) = (self.only_pipe_at(far)?, self.spot(far)?);
        let mut ends = [0, 1].map(|index| Part { shape, index }).into_iter();
        ends.find(|&next| self.spot(next) == Some(at) && self.only_pipe_at(next) == Some(near.shape))
    }

    /// From an end of a pipe to its other, unless the pipe has no length.
    fn way_from(self, end: Part) -> Option<[i128; 2]> {
        let ends = self.ends_of(end.shape).filter(|[start, end]| start != end)?;
        Some([0, 1].map(|axis| i128::from(ends[1 - end.index][axis] - ends[end.index][axis])))
    }

    /// The ends of other pipes that are at an end, and that hold it as it holds them.
    fn ends_joined_to(self, end: Part) -> impl Iterator<Item = Part> {
        let pipes = self.hosts(end).filter(move |&it| self.raw().kind(it) == PIPE_KIND);
        let ends = pipes.flat_map(|shape| [0, 1].map(|index| Part { shape, index }));
        ends.filter(move |&it| self.spot(it) == self.spot(end) && self.hosts(it).any(|it| it == end.shape))
    }

    /// The oldest pipe that leaves an end's joint along its pipe, if that is older. A pipe with no length is part of the joint.
    pub(crate) fn fold(self, end: Part) -> Option<Problem> {
        let (Part { shape: pipe, index }, way) = (end, self.way_from(end)?);
        let (mut ends, mut passed, mut along) = (vec![end], FxHashSet::default(), Vec::new());
        while let Some(end) = ends.pop() {
            for near in self.ends_joined_to(end) {
                let far = Part { index: 1 - near.index, ..near };
                match self.way_from(near) {
                    Some(back) => along.extend(is_same_way(way, back).then_some(near.shape)),
                    None => ends.extend(passed.insert((far.shape, far.index)).then_some(far)),
                }
            }
            (passed.len() <= MOST_PIPES).then_some(())?;
        }
        let older = along.into_iter().filter(|&it| self.raw().shape_id(it) < self.raw().shape_id(pipe));
        let other = older.min_by_key(|&it| self.raw().shape_id(it))?;
        let shapes = [pipe, other].map(|shape| self.raw().shape_name(shape).into_owned());
        Some(Problem {
            kind: ProblemKind::Overlap,
            message: format!("{} doubles back over {}", shapes[0], shapes[1]),
            subject: attribute_name(&shapes[0], ENDS[index][0].name()),
            id: self.raw().shape_id(pipe),
            by: None,
            shapes: shapes.into(),
            gap: self.spot(end).map(|at| [at, at]),
            remedy: None,
        })
    }

    /// The first pipe that passes through `host`, of the run that leaves it outwards by a mounted end.
    pub(crate) fn passage(self, host: u32, (end, mount): (Part, Attr)) -> Option<Problem> {
        let body = self.body(host).filter(|_| end.is_end() && self.raw().kind(host) != PIPE_KIND)?;
        let first = self.ends_of(end.shape)?;
        let far = first[1 - end.index];
        let is_outside = (0..2).any(|axis| !(body[0][axis]..=body[1][axis]).contains(&far[axis]));
        (is_outside && !cuts(first, body)).then_some(())?;
        let is_unwatched = |pipe: u32| {
            let mut ties = self.raw().attrs(pipe).flat_map(|(_, attr)| self.solver().constraints_at(attr));
            self.checks_between(pipe, host).next().is_none()
                && ties.all(|con| self.raw().shapes_of(con).all(|it| it != host))
        };
        // The two pipes nearest to a port stay outside for as long as the first keeps its direction.
        let run = std::iter::successors(Some(end), |&near| self.next_in_run(near)).take(MOST_PIPES).skip(2);
        let mut pipes = run.map(|it| it.shape);
        let pipe =
            pipes.find(|&it| self.ends_of(it).is_some_and(|ends| cuts(ends, body)) && is_unwatched(it))?;
        let shapes = [host, pipe].map(|shape| self.raw().shape_name(shape).into_owned());
        Some(Problem {
            kind: ProblemKind::Through,
            message: format!("{} passes through {}", shapes[1], shapes[0]),
            subject: self.raw().attr_name(mount),
            id: self.raw().shape_id(host),
            by: None,
            shapes: shapes.into(),
            gap: None,
            remedy: None,
        })
    }
}
