//! The order of the fittings and branches along a pipe, which are its **guests**.
//!
//! Each has a **rank**, and the ranks rise from the pipe's start to its end. A ripple moves guests and leaves their ranks, so
//! two that it has led past each other are a problem, whoever made the edits and in whatever order they arrived.
//! The edit that makes a guest [records](RECORDED_RANKS) one, where no file shows it and no freeze holds it. A [stated](RANKS)
//! one takes its place.

use std::sync::LazyLock;

use loft_layout::raw::{PIPE_KIND, RECORDED_RANKS};
use loft_layout::{Field, MAX_LENGTH};
use loft_solver::in_range;

use crate::geometry::{Line, ROUNDING, distance};
use crate::joints::Part;
use crate::memo::recall;
use crate::{EndView, Nearby, Plant, Problem, ProblemKind, RANKS, Remedy};

static RECORDS: LazyLock<[Field; 3]> = LazyLock::new(|| RECORDED_RANKS.map(|it| Field::Number(it.into())));

/// A fitting that sits on a pipe, or the end of a branch that can slide along it.
#[derive(Clone, Copy)]
pub struct Guest<'a> {
    /// The fitting or the end.
    pub end: EndView<'a>,
    /// How far it is from the pipe's start.
    pub along: i64,
    /// Its rank, if it has one.
    pub rank: Option<i64>,
    /// Whether that is [stated](RANKS), and not only recorded.
    pub is_stated: bool,
    /// Whether it is no guest yet, but an end that would be one if it slid along the pipe's line.
    pub is_expected: bool,
}

/// Which of a pipe's guests are wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    Ranked,
    All,
    AlsoExpected,
}

impl Guest<'_> {
    /// Its shape's slot, and the field that records its rank.
    pub fn record(&self) -> (u32, Field) {
        (self.end.part.shape, RECORDS[self.end.part.index].clone())
    }
}

/// A rank for each of some places along a pipe. One that has none gets one between those of its neighbours, in proportion to
/// where it is, so two people who each add a guest unseen agree.
pub fn filled_ranks(places: impl Iterator<Item = (i64, Option<i64>)> + Clone) -> impl Iterator<Item = i64> {
    let mut ahead = places.clone().filter_map(|(along, rank)| Some((along, rank?))).peekable();
    let mut behind = None;
    places.map(move |(along, rank)| {
        if let Some(rank) = rank {
            behind = ahead.next();
            return rank;
        }
        let rank = match (behind, ahead.peek().copied()) {
            (Some((from, low)), Some((to, high))) => {
                low + (i128::from(high - low) * i128::from(along - from) / i128::from(to - from).max(1))
                    as i64
            }
            (Some((at, rank)), None) | (None, Some((at, rank))) => rank + along - at,
            (None, None) => along,
        };
        rank.clamp(-MAX_LENGTH, MAX_LENGTH)
    })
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
    /// With whether it is stated.
    fn rank_of(self, part: Part) -> Option<(i64, bool)> {
        let number = |attr| Some(self.solver().value(attr)).filter(|&rank| in_range(rank));
        let stated = self.raw().attr_named(part.shape, RANKS[part.index]).filter(|it| !it.0.is_text());
        let recorded = || Some((number(self.raw().attr(part.shape, &RECORDS[part.index])?)?, false));
        stated.and_then(|it| Some((number(it.1)?, true))).or_else(recorded)
    }

    pub(crate) fn axes_held(self, part: Part, pipe: u32) -> usize {
        (0..2).filter(|&axis| self.holds_on(part, pipe, axis)).count()
    }

    /// One that was put on a pipe stays its guest while it is off it, so that it comes back to its place in the order.
    pub(crate) fn is_guest(self, part: Part, pipe: u32, held: usize) -> bool {
        // Where two ends meet, the tie between them does not say which pipe is the branch.
        let is_at_an_end = || {
            let is_at = |end| self.spot(part).is_some_and(|at| distance(at, end) <= ROUNDING);
            part.is_end() && self.line(pipe).is_some_and(|line| line.0.into_iter().any(is_at))
        };
        (held == 1 || held == 2 && !part.is_end())
            && (self.mount_of(part) == Some(&self.raw().shape_name(pipe))
                || self.is_on(part, pipe) && !is_at_an_end())
    }

    /// An end has one rank, which belongs to the pipe that it is a guest of, if there is one.
    fn is_expected(self, part: Part, line: Line, held: usize) -> bool {
        let is_elsewhere = |other| {
            self.raw().kind(other) == PIPE_KIND && self.is_guest(part, other, self.axes_held(part, other))
        };
        part.is_end()
            && held == 1
            && self.spot(part).is_some_and(|at| line.offset_of(at) <= ROUNDING)
            && !self.tied_to(part).any(is_elsewhere)
    }

    /// From the pipe's start on.
    pub(crate) fn guests(self, pipe: u32, wanted: Wanted) -> Vec<Guest<'a>> {
        let Some(line) = (self.raw().kind(pipe) == PIPE_KIND).then(|| self.line(pipe)).flatten() else {
            return Vec::new();
        };
        let shapes = self.tied_to_pipe(pipe);
        let guest = |part| {
            let (rank, is_stated) = self.rank_of(part).unzip();
            (rank.is_some() || wanted != Wanted::Ranked).then_some(())?;
            let held = self.axes_held(part, pipe);
            let is_expected = !self.is_guest(part, pipe, held);
            (!is_expected || wanted == Wanted::AlsoExpected && self.is_expected(part, line, held))
                .then_some(())?;
            let (end, along) = (EndView { plant: self, part }, line.along(self.spot(part)?));
            Some(Guest { end, along, rank, is_stated: is_stated == Some(true), is_expected })
        };
        let mut guests =
            Vec::from_iter(shapes.into_iter().flat_map(|it| self.parts_of(it)).filter_map(guest));
        guests.sort_by_key(|it| (it.along, it.rank, self.raw().shape_id(it.end.part.shape)));
        guests
    }

    pub(crate) fn disorder(self, pipe: u32) -> Option<Problem> {
        let [one, other] = out_of_order(&self.guests(pipe, Wanted::Ranked))?.map(|it| it.end.part);
        let shapes = [pipe, one.shape, other.shape];
        let [own, first, second] = shapes.map(|shape| self.raw().shape_name(shape));
        let message = format!("{first} and {second} have changed places on {own}");
        let problem = self.between(ProblemKind::Order, &shapes, self.spot(one), message);
        Some(Problem { remedy: Some(Remedy::Rank), ..problem })
    }

    /// What is cut into a pipe, and then its guests, each with whether a constraint could move it.
    fn all_along(self, index: &dyn Nearby, pipe: u32) -> Vec<(Part, bool)> {
        recall!(self, pipe, Vec<(Part, bool)>, || {
            let seats = self.seats(index, pipe).into_iter();
            let seats = seats.filter(|it| it.span.is_some_and(|span| self.is_shortened_by(pipe, span)));
            let parts = seats.filter_map(|it| Some(Part::fitting(it.fitting?.slot())));
            let parts = parts.chain(self.guests(pipe, Wanted::All).into_iter().map(|it| it.end.part));
            parts.map(|part| (part, self.tied_to(part).next().is_some())).collect()
        })
    }

    /// No edit says when a fitting came into a pipe that it is not tied to, so it has no rank. That matters once it has a
    /// neighbour there, and a constraint could move either. One that is not declared open is listed as loose.
    pub(crate) fn unwatched_place(self, index: &dyn Nearby, fitting: u32) -> Option<Problem> {
        let part = self.parts_of(fitting).find(|it| !it.is_end())?;
        EndView { plant: self, part }.is_declared().then_some(())?;
        let is_led = self.tied_to(part).next().is_some();
        self.berths(index, fitting).into_iter().find_map(|(pipe, berth)| {
            let is_cut_in = self.is_shortened_by(pipe, berth?.span);
            (is_cut_in && !self.tied_to(part).any(|it| it == pipe)).then_some(())?;
            let mut others = self.all_along(index, pipe).into_iter();
            let (other, _) = others.find(|&(it, is_led_too)| it != part && (is_led_too || is_led))?;
            let shapes = [fitting, pipe, other.shape];
            let [own, pipe, other] = shapes.map(|shape| self.raw().shape_name(shape));
            let message = format!(
                "{own} is cut into {pipe} with no tie, so it could pass {other} unnoticed: tie it to {pipe}"
            );
            Some(self.between(ProblemKind::Order, &shapes, self.spot(part), message))
        })
    }
}
