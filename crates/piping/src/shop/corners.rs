//! What goes where pipes meet with no fitting drawn: a weld, a reducer, an elbow, a bend or a tee.

use loft_layout::format_mm;
use loft_layout::raw::PIPE_KIND;

use super::cutter::{Block, Cutter, Fault, Side};
use super::{Derived, Form, Item};
use crate::geometry::ROUNDING;
use crate::joints::Part;
use crate::seats::{Seat, centred};
use crate::space::{DEGREE, Spot, Way, apart};
use crate::spec::{Row, Size};
use crate::{Plant, ProblemKind};

/// Ends that are each within a rounding of a third are at one place.
const NEAR: i64 = 2 * ROUNDING + 1;
/// An angle that is this near to none, or to that of an elbow or a tee, is that. Two legs that fall by 1 in 40 are within it.
const SLACK: i64 = DEGREE / 20;
/// A turn of up to this much is taken in a welded joint, and needs no bend.
const SLIGHTEST: i64 = 3 * DEGREE;
/// No bend turns further.
const SHARPEST: i64 = 179 * DEGREE;
/// It stops looking for further pipes at a joint that has so many.
const MOST_AT_A_JOINT: usize = 16;

/// One way out of a joint.
#[derive(Clone, Copy)]
pub(super) struct Leg {
    pub pipe: u32,
    pub way: Way,
}

impl Leg {
    pub fn turns_by(self, other: Self, degrees: i64) -> bool {
        (self.way.turn_into(other.way).angle() - degrees * DEGREE).abs() <= SLACK
    }
}

/// Whether some legs are those of a tee, or some of those.
pub(super) fn fit_a_tee(legs: &[Leg]) -> bool {
    match *legs {
        [] | [_] => true,
        [one, other] => one.turns_by(other, 0) || one.turns_by(other, 90),
        [a, b, c] => [[a, b, c], [b, c, a], [c, a, b]]
            .into_iter()
            .any(|[one, other, branch]| one.turns_by(other, 0) && one.turns_by(branch, 90)),
        _ => false,
    }
}

impl Plant<'_> {
    pub(crate) fn pipes_tied_to(self, pipe: u32) -> impl Iterator<Item = u32> {
        self.tied_to_pipe(pipe).into_iter().filter(move |&it| self.raw().kind(it) == PIPE_KIND)
    }

    /// Where a pipe's ends are joined to another.
    fn ends_joining(self, pipe: u32, host: u32) -> impl Iterator<Item = Spot> {
        let spots = self.run(pipe).into_iter().flat_map(|run| run.0).enumerate();
        spots.filter(move |&(index, _)| self.is_joined_to(Part { shape: pipe, index }, host)).map(|it| it.1)
    }

    /// The pipes that are joined at a place, directly or through others, by precedence.
    fn pipes_meeting(self, pipe: u32, at: Spot) -> Vec<u32> {
        let ends_here = |one, other| {
            let is_here = |end| apart(end, at) <= NEAR;
            self.run(one).is_some_and(|run| run.0.into_iter().any(is_here))
                && self.ends_joining(one, other).any(is_here)
        };
        let (mut pipes, mut done) = (vec![pipe], 0);
        while let Some(&own) = pipes.get(done).filter(|_| pipes.len() < MOST_AT_A_JOINT) {
            let more = self.pipes_tied_to(own).filter(|it| !pipes.contains(it));
            pipes.extend(Vec::from_iter(more.filter(|&it| ends_here(own, it) || ends_here(it, own))));
            done += 1;
        }
        pipes.sort_unstable_by_key(|&it| self.precedence(it));
        pipes
    }

    /// The ids of the pipes of some legs, as in `A, B and C`.
    pub(super) fn names_of(self, legs: &[Leg]) -> String {
        let mut names = Vec::from_iter(legs.iter().map(|leg| self.raw().shape_name(leg.pipe)));
        names.dedup();
        let last = names.pop().unwrap_or_default();
        if names.is_empty() { last.into() } else { format!("{} and {last}", names.join(", ")) }
    }
}

impl<'a> Cutter<'a, '_> {
    /// What is at the pipe's ends and at its branches, unless a fitting is drawn there.
    pub fn corners(&mut self, seats: &[Seat<'a>]) -> Result<Vec<Block<'a>>, Fault> {
        let (plant, run, pipe) = (self.plant, self.run, self.pipe);
        let mut places = vec![(0, run.0[0]), (run.length(), run.0[1])];
        for other in plant.pipes_tied_to(pipe) {
            for (own, host) in [(pipe, other), (other, pipe)] {
                for spot in plant.ends_joining(own, host) {
                    let (along, gap) = (run.along(spot), plant.run(host).ok_or(None)?.distance_to(spot));
                    if gap > NEAR {
                        let [own, host] = [own, host].map(|it| plant.raw().shape_name(it));
                        let message = format!("{own} is held {} mm short of {host}", format_mm(gap));
                        return Err(self.fault(ProblemKind::Joint, along, &[other], message));
                    }
                    places.extend((NEAR + 1..run.length() - NEAR).contains(&along).then_some((along, spot)));
                }
            }
        }
        places.sort_unstable();
        places.dedup_by(|next, last| apart(next.1, last.1) <= NEAR);
        places.into_iter().filter_map(|(along, at)| self.corner(along, at, seats).transpose()).collect()
    }

    /// The row of the first of the largest of some pipes that share a fitting, and that pipe.
    pub fn largest(&mut self, along: i64, pipes: &[u32]) -> Result<(Row<'a>, u32), Fault> {
        let mut largest: Option<(Row, u32)> = None;
        for &pipe in pipes {
            let row = self.plant.row_of(pipe, self.pipe)?;
            let Some(row) = row.filter(|it| it.spec == self.row.spec) else {
                let (own, other) = (self.name(), self.plant.raw().shape_name(pipe));
                let theirs = row.map_or("has no specification".into(), |it| format!("is of “{}”", it.spec));
                let message = format!(
                    "{own} is of “{}”, and is welded to {other}, which {theirs}: only a flange or a valve can part two",
                    self.row.spec
                );
                return Err(self.fault(ProblemKind::Joint, along, &[pipe], message));
            };
            largest = largest.filter(|it| it.0.bore >= row.bore).or(Some((row, pipe)));
        }
        Ok(largest.unwrap_or((self.row, self.pipe)))
    }

    /// Two level pipes at one height cannot be on different decks, so a riser is missing.
    fn check_decks(&self, along: i64, pipes: &[u32]) -> Result<(), Fault> {
        let is_level = |pipe| self.plant.run(pipe).is_some_and(|run| run.rise() == 0);
        let is_elsewhere =
            |&&it: &&u32| self.plant.decks_differ(self.pipe, it) && is_level(self.pipe) && is_level(it);
        pipes.iter().find(is_elsewhere).map_or(Ok(()), |&pipe| {
            let (own, other) = (self.name(), self.plant.raw().shape_name(pipe));
            let message = format!("{own} and {other} are on different decks, and are joined with no riser");
            Err(self.fault(ProblemKind::Joint, along, &[pipe], message))
        })
    }

    fn corner(&mut self, along: i64, at: Spot, seats: &[Seat<'a>]) -> Result<Option<Block<'a>>, Fault> {
        let (plant, mut legs) = (self.plant, Vec::new());
        let members = plant.pipes_meeting(self.pipe, at);
        for &pipe in &members {
            let run = plant.run(pipe).ok_or(None)?;
            let sides = [run.along(at) > NEAR, run.along(at) < run.length() - NEAR];
            legs.extend((0..2).filter(|&side| sides[side]).map(|side| Leg { pipe, way: run.way(side) }));
        }
        let mut pipes = Vec::from_iter(legs.iter().map(|leg| leg.pipe));
        pipes.dedup();
        self.check_decks(along, &pipes)?;
        let covers = |seat: &Seat| {
            let is_over = seat.berth_in(self.pipe).is_some_and(|it| {
                (along == 0 || it.reach[1] >= along - ROUNDING)
                    && (along == self.run.length() || it.reach[0] <= along + ROUNDING)
            });
            is_over && pipes.iter().all(|&pipe| seat.berth_in(pipe).is_some())
        };
        if seats.iter().any(covers) {
            return Ok(None);
        }
        if legs.len() < 2 {
            return Ok(Some(Block {
                stretches: Vec::new(),
                span: [along; 2],
                middle: along,
                side: Side::Plain,
            }));
        }
        let (row, owner) = self.largest(along, &pipes)?;
        let mut skew = 0;
        let (form, length) = match legs[..] {
            [one, other]
                if let angle = one.way.turn_into(other.way).angle()
                    && angle <= SLIGHTEST =>
            {
                skew = if angle > SLACK { angle } else { 0 };
                match pipes.iter().filter_map(|&pipe| plant.bore(pipe)).find(|&bore| bore < row.bore) {
                    Some(to_bore) => (Form::Reducer { to_bore }, self.size(row, Size::Reducer)?),
                    None => (Form::Weld, self.size(row, Size::Gap)?),
                }
            }
            [one, other] if one.turns_by(other, 90) => (Form::Elbow90, 2 * self.size(row, Size::Elbow90)?),
            [one, other] if one.turns_by(other, 45) => (Form::Elbow45, 2 * self.size(row, Size::Elbow45)?),
            [one, other]
                if let turn = one.way.turn_into(other.way)
                    && turn.angle() <= SHARPEST =>
            {
                let radius = self.size(row, Size::BendRadius)?;
                (Form::Bend { angle: turn.angle(), arc: turn.arc(radius) }, 2 * turn.take_out(radius))
            }
            [_, _, _] if fit_a_tee(&legs) => (Form::Tee, 2 * self.size(row, Size::Tee)?),
            _ => {
                let why = match legs.len() {
                    2 => "turn right back",
                    3 => "meet at angles that no tee has",
                    _ => "meet from more than three sides",
                };
                return Err(self.fault(
                    ProblemKind::Joint,
                    along,
                    &pipes,
                    format!("{} {why}", plant.names_of(&legs)),
                ));
            }
        };
        if form == Form::Weld { &mut self.sequels } else { &mut self.inputs }
            .extend(members.iter().filter(|&&it| it != self.pipe));
        let (sides, mut span) = ([along > 0, along < self.run.length()], centred(along, length));
        // An odd micrometre goes to the owner.
        if length % 2 == 1 && (owner == self.pipe) != sides[1] {
            span = span.map(|at| at - 1);
        }
        let is_in_line = matches!(form, Form::Weld | Form::Reducer { .. });
        self.legs.extend(legs.iter().filter(|_| !is_in_line || skew != 0).map(|&leg| (along, leg)));
        if !is_in_line {
            span = [0, 1].map(|side| if sides[side] { span[side] } else { along });
        }
        let ends = members.iter().filter_map(|&pipe| plant.run(pipe)).flat_map(|run| run.0);
        let centre = ends.filter(|&end| apart(end, at) <= NEAR).min().unwrap_or(at);
        let side = if form == Form::Weld { Side::Seam } else { Side::Welded };
        let mut block = Block::of(
            Item::Derived(Derived { form, row, owner, centre, skew, field_weld: None }),
            along,
            span,
            side,
        );
        self.reduce(&mut block, row, sides.map(|it| it && !is_in_line))?;
        Ok(Some(block))
    }
}
