//! The order of the fittings and branches along a pipe, which are its **guests**.
//!
//! Each has a **rank**, and the ranks rise from the pipe's start to its end. A ripple moves guests and leaves their ranks, so
//! two that it has led past each other are a problem, whoever made the edits and in whatever order they arrived.

use loft_layout::raw::PIPE_KIND;
use loft_solver::in_range;

use crate::astray::ENDS;
use crate::geometry::{ROUNDING, distance};
use crate::joints::Part;
use crate::{EndView, Plant, Problem, ProblemKind, RANKS, Remedy};

/// A fitting that sits on a pipe, or the end of a branch that can slide along it.
#[derive(Clone, Copy)]
pub struct Guest<'a> {
    /// The fitting or the end.
    pub end: EndView<'a>,
    /// How far it is from the pipe's start.
    pub along: i64,
    /// Its [rank](RANKS), if it has one.
    pub rank: Option<i64>,
}

/// The first two of a pipe's guests that stand against their ranks.
pub fn out_of_order<'a>(guests: &[Guest<'a>]) -> Option<[Guest<'a>; 2]> {
    let mut highest: Option<Guest> = None;
    for &guest in guests.iter().filter(|it| it.rank.is_some()) {
        match highest {
            Some(before) if before.rank > guest.rank && guest.along - before.along > ROUNDING => {
                return Some([before, guest]);
            }
            Some(before) if before.rank >= guest.rank => {}
            _ => highest = Some(guest),
        }
    }
    None
}

impl<'a> Plant<'a> {
    fn rank_of(self, part: Part) -> Option<i64> {
        let (_, attr) = self.raw().attr_named(part.shape, RANKS[part.index]).filter(|it| !it.0.is_text())?;
        Some(self.solver().value(attr)).filter(|&rank| in_range(rank))
    }

    /// One that was put on a pipe stays its guest while it is off it, so that it comes back to its place in the order.
    fn is_guest(self, part: Part, pipe: u32) -> bool {
        let held = (0..2).filter(|&axis| self.holds_on(part, pipe, axis)).count();
        // Where two ends meet, the tie between them does not say which pipe is the branch.
        let is_at_an_end = || {
            let is_at = |end| self.spot(part).is_some_and(|at| distance(at, end) <= ROUNDING);
            part.is_end() && self.line(pipe).is_some_and(|line| line.0.into_iter().any(is_at))
        };
        (held == 1 || held == 2 && !part.is_end())
            && (self.mount_of(part) == Some(&self.raw().shape_name(pipe))
                || self.is_on(part, pipe) && !is_at_an_end())
    }

    /// A pipe's guests from its start on, or only those that have ranks.
    pub(crate) fn guests(self, pipe: u32, only_ranked: bool) -> Vec<Guest<'a>> {
        let Some(line) = (self.raw().kind(pipe) == PIPE_KIND).then(|| self.line(pipe)).flatten() else {
            return Vec::new();
        };
        let positions = ENDS.as_flattened().iter().filter_map(|field| self.raw().attr(pipe, field));
        let terms =
            positions.flat_map(|it| self.solver().constraints_at(it)).flat_map(|it| self.solver().terms(it));
        let mut shapes = Vec::from_iter(terms.map(|it| self.solver().owner(it)).filter(|&it| it != pipe));
        shapes.sort_unstable();
        shapes.dedup();
        let guest = |part| {
            let rank = self.rank_of(part);
            ((rank.is_some() || !only_ranked) && self.is_guest(part, pipe)).then_some(())?;
            Some(Guest { end: EndView { plant: self, part }, along: line.along(self.spot(part)?), rank })
        };
        let mut guests =
            Vec::from_iter(shapes.into_iter().flat_map(|it| self.parts_of(it)).filter_map(guest));
        guests.sort_by_key(|it| (it.along, it.rank, self.raw().shape_id(it.end.part.shape)));
        guests
    }

    pub(crate) fn disorder(self, pipe: u32) -> Option<Problem> {
        let [one, other] = out_of_order(&self.guests(pipe, true))?.map(|it| it.end.part);
        let shapes = [pipe, one.shape, other.shape];
        let [own, first, second] = shapes.map(|shape| self.raw().shape_name(shape));
        let message = format!("{first} and {second} have changed places on {own}");
        let problem = self.between(ProblemKind::Order, &shapes, self.spot(one), message);
        Some(Problem { remedy: Some(Remedy::Rank), ..problem })
    }
}
