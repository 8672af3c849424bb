//! Runs that pass through the shape that they leave.
//!
//! The tools add a check for each pipe that they can see. When two people each make part of a run apart, neither sees
//! both the shape and the far pipes.

use loft_layout::attribute_name;
use loft_layout::raw::PIPE_KIND;

use crate::astray::{ENDS, is_fitting};
use crate::geometry::{Body, Line};
use crate::joints::Part;
use crate::{Plant, Problem, ProblemKind};

const MOST_PIPES: usize = 64;

impl Plant<'_> {
    /// The one pipe that an end is on, if it is on nothing else.
    fn only_pipe_at(self, end: Part) -> Option<u32> {
        let mut hosts = self.hosts(end);
        hosts.next().filter(|&first| self.raw().kind(first) == PIPE_KIND && hosts.all(|it| it == first))
    }

    /// The near end of the next pipe of a run. Where a third pipe joins, nothing says which way the run goes.
    fn next_in_run(self, near: Part) -> Option<Part> {
        let far = near.opposite();
        let (shape, at) = (self.only_pipe_at(far)?, self.spot(far)?);
        let mut ends = [0, 1].map(|index| Part { shape, index }).into_iter();
        ends.find(|&next| self.spot(next) == Some(at) && self.only_pipe_at(next) == Some(near.shape))
    }

    fn line_from(self, end: Part) -> Option<Line> {
        Some(self.line(end.shape)?.starting_at(end.index))
    }

    /// The ends of pipes that are joined to a shape.
    fn ends_on(self, host: u32) -> impl Iterator<Item = Part> {
        let tied = self.tied_to(Part::fitting(host)).filter(|&it| self.raw().kind(it) == PIPE_KIND);
        let ends =
            std::collections::BTreeSet::from_iter(tied).into_iter().flat_map(move |it| self.parts_of(it));
        ends.filter(move |&end| self.is_joined_to(end, host))
    }

    /// The pipes of the run from an end that pass through the shape which that end is joined to.
    fn passing(self, host: u32, body: Body, end: Part) -> Vec<u32> {
        let run = std::iter::successors(Some(end), |&near| self.next_in_run(near)).take(MOST_PIPES);
        let run = Vec::from_iter(run.filter_map(|near| Some((near, self.line_from(near)?))));
        let Some(&(_, first)) = run.first() else { return Vec::new() };
        let inside = run.iter().take_while(|(_, line)| body.touches(line.0[1])).count();
        let far_end = run.last().filter(|_| inside == run.len()).map(|(near, _)| near.opposite());
        let is_meant = body.is_cut_by(first) && self.may_start_inside(host, body, end, far_end);
        let leaves = |end: Part| {
            self.is_joined_to(end, host) && self.line_from(end).is_some_and(|it| body.is_left_by(it))
        };
        let passes = |&(near, line): &(Part, Line)| {
            body.is_cut_by(line)
                && !self.parts_of(near.shape).any(leaves)
                && !self.has_left_the_height_of(end, near.shape)
        };
        run.into_iter()
            .skip(if is_meant { inside + 1 } else { 0 })
            .filter(passes)
            .map(|(near, _)| near.shape)
            .collect()
    }

    /// Whether a run that heads into its shape is meant to, as in a fitting or a room, or as a dip pipe or a coil in a tank.
    /// It has a `far_end` if it never comes out.
    fn may_start_inside(self, host: u32, body: Body, end: Part, far_end: Option<Part>) -> bool {
        let kind = self.raw().kind(host);
        is_fitting(kind)
            || self.spot(end).is_some_and(|at| body.is_deep(at))
            || far_end.is_some_and(|far| kind == "box" || self.hosts(far).all(|it| it == host))
            || self.has_direction(end.shape)
    }

    /// Whether a check says which way a pipe is meant to run, as `P.x2 >= P.x1` does.
    fn has_direction(self, pipe: u32) -> bool {
        let (name, axis) = (self.raw().shape_name(pipe), self.line(pipe).map_or(0, Line::major_axis));
        let [start, end] = ENDS.each_ref().map(|end| attribute_name(&name, end[axis].name()));
        self.checks_between(pipe, pipe).any(|check| {
            let rule = check.rule();
            let sign = [(&start, &end), (&end, &start)]
                .into_iter()
                .find_map(|(left, right)| rule.trim().strip_prefix(left)?.strip_suffix(right));
            sign.is_some_and(|sign| ["<=", ">=", "≤", "≥"].contains(&sign.trim()))
        })
    }

    /// The pipes that pass through a shape which their run is joined to, unless a broken check says so.
    pub(crate) fn passages(self, host: u32) -> Vec<Problem> {
        let Some(body) = self.body(host).filter(|_| self.raw().kind(host) != PIPE_KIND) else {
            return Vec::new();
        };
        let mut pipes = Vec::from_iter(self.ends_on(host).flat_map(|end| self.passing(host, body, end)));
        pipes.sort_unstable_by_key(|&pipe| self.raw().shape_id(pipe));
        pipes.dedup();
        let problem = |pipe| {
            let [own, shape] = [pipe, host].map(|it| self.raw().shape_name(it));
            self.between(ProblemKind::Through, &[host, pipe], None, format!("{own} passes through {shape}"))
        };
        pipes.into_iter().filter(|&pipe| !self.has_broken_check(pipe, host)).map(problem).collect()
    }
}
