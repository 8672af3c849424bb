//! Runs that pass through the shape that they leave, or double back on themselves.
//!
//! The tools add a check for each pipe that they can see. When two people each make part of a run apart, neither sees
//! both the shape and the far pipes.

use loft_solver::Attr;

use super::joints::Part;
use super::piping::{ENDS, Point};
use super::{Problem, ProblemKind};
use crate::field::PIPE_KIND;
use crate::{Layout, attribute_name};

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

impl Layout {
    fn ends_of(&self, pipe: u32) -> Option<[Point; 2]> {
        Some([self.pair(pipe, &ENDS[0])?, self.pair(pipe, &ENDS[1])?])
    }

    /// The one pipe that an end is on, if it is on nothing else.
    fn only_pipe_at(&self, end: Part) -> Option<u32> {
        let mut hosts = self.holders(end);
        hosts.next().filter(|&first| self.shapes.kind(first) == PIPE_KIND && hosts.all(|it| it == first))
    }

    /// The near end of the next pipe of a run. Where a third pipe joins, nothing says which way the run goes.
    fn next_in_run(&self, near: Part) -> Option<Part> {
        let far = Part { index: 1 - near.index, ..near };
        let (shape, at) = (self.only_pipe_at(far)?, self.spot(far)?);
        let mut ends = [0, 1].map(|index| Part { shape, index }).into_iter();
        ends.find(|&next| self.spot(next) == Some(at) && self.only_pipe_at(next) == Some(near.shape))
    }

    /// From an end of a pipe to its other, unless the pipe has no length.
    fn way_from(&self, end: Part) -> Option<[i128; 2]> {
        let ends = self.ends_of(end.shape).filter(|[start, end]| start != end)?;
        Some([0, 1].map(|axis| i128::from(ends[1 - end.index][axis] - ends[end.index][axis])))
    }

    /// The run's next pipe past an end, but for any with no length, if it is older and goes back along this one.
    pub(super) fn fold(&self, end: Part) -> Option<Problem> {
        let Part { shape: pipe, index } = end;
        let way = self.way_from(end)?;
        let next = self.next_in_run(Part { index: 1 - index, ..end });
        let mut run = std::iter::successors(next, |&near| self.next_in_run(near)).take(MOST_PIPES);
        let (other, back) = run.find_map(|near| Some((near.shape, self.way_from(near)?)))?;
        let is_along = way[0] * back[1] == way[1] * back[0] && way[0] * back[0] + way[1] * back[1] > 0;
        (is_along && self.shapes.id(other) < self.shapes.id(pipe)).then_some(())?;
        let shapes = [pipe, other].map(|shape| self.shapes.name(shape).into_owned());
        Some(Problem {
            kind: ProblemKind::Overlap,
            message: format!("{} doubles back over {}", shapes[0], shapes[1]),
            subject: attribute_name(&shapes[0], ENDS[index][0].name()),
            id: self.shapes.id(pipe),
            by: None,
            shapes: shapes.into(),
            gap: self.spot(end).map(|at| [at, at]),
        })
    }

    /// The first pipe that passes through `host`, of the run that leaves it outwards by a mounted end.
    pub(super) fn passage(&self, host: u32, (end, mount): (Part, Attr)) -> Option<Problem> {
        let body = self.body(host).filter(|_| end.is_end() && self.shapes.kind(host) != PIPE_KIND)?;
        let first = self.ends_of(end.shape)?;
        let far = first[1 - end.index];
        let is_outside = (0..2).any(|axis| !(body[0][axis]..=body[1][axis]).contains(&far[axis]));
        (is_outside && !cuts(first, body)).then_some(())?;
        let is_unwatched = |pipe: u32| {
            let checks = self.checks.on(pipe);
            let mut ties = self.shapes.attrs(pipe).flat_map(|(_, attr)| self.solver.constraints_at(attr));
            checks.into_iter().all(|check| !self.checks.get(check).shapes.contains(&host))
                && ties.all(|con| self.shapes_of(con).all(|it| it != host))
        };
        // The two pipes nearest to a port stay outside for as long as the first keeps its direction.
        let run = std::iter::successors(Some(end), |&near| self.next_in_run(near)).take(MOST_PIPES).skip(2);
        let mut pipes = run.map(|it| it.shape);
        let pipe =
            pipes.find(|&it| self.ends_of(it).is_some_and(|ends| cuts(ends, body)) && is_unwatched(it))?;
        let shapes = [host, pipe].map(|shape| self.shapes.name(shape).into_owned());
        Some(Problem {
            kind: ProblemKind::Through,
            message: format!("{} passes through {}", shapes[1], shapes[0]),
            subject: self.attr_name(mount),
            id: self.shapes.id(host),
            by: None,
            shapes: shapes.into(),
            gap: None,
        })
    }
}
