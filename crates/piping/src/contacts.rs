//! What lies on what. Problems and cut lists both come from here.
//!
//! It goes by where things are, at any angle and however they were made. Ties and decks settle only what that leaves open.

use loft_layout::{Field, Value, format_mm};
use loft_solver::in_range;

use crate::geometry::{Body, Line, Point, ROUNDING, grown};
use crate::joints::Part;
use crate::memo::recall;
use crate::nearby::{Nearby, Sort};
use crate::piles::MOST_CENTRED;
use crate::{EndView, Plant};

/// The attribute that gives a drawing depth. Piping on one deck does not touch that on another.
const DECK: &str = "deck";

/// How near to its middle a pipe must pass to be in a fitting that has other pipes, if no tie says so.
pub(crate) const EXACTLY: i64 = 1000;

/// How a fitting and a pipe touch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Contact {
    /// The fitting is in the pipe's line, between these distances from its start. They may lie beyond its ends.
    Joint([i64; 2]),
    /// The pipe passes over or under it.
    Crossing,
    /// Nobody can tell where the pipe is to be cut.
    Doubt(Doubt),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Doubt {
    /// The fitting's flow is across the pipe.
    Across,
    /// Its middle is off the pipe.
    Aside,
    /// The pipe meets one of the fitting's own inside it, where it has no port.
    Junction,
    /// It sits on a pipe that is shorter than itself.
    Overhang,
    /// Its seat puts some of it beyond an end of the pipe.
    Protrusion,
    /// The fitting is in other pipes, and may be in this one too.
    Untied,
}

struct Fitting {
    body: Body,
    /// The axis of its flow, if it has only one.
    flow: Option<usize>,
    is_declared_open: bool,
}

/// A pipe near a fitting.
struct Pipe {
    slot: u32,
    line: Line,
    is_tied: bool,
    /// Which of its ends are joined to the fitting.
    held: [bool; 2],
    /// Whether it runs with the fitting's flow.
    is_along: bool,
    /// Whether the fitting's middle is within its bore.
    is_centred: bool,
}

impl Fitting {
    /// What a pipe is to it, if there were no other.
    fn contact(&self, pipe: &Pipe) -> Option<Contact> {
        let (body, line) = (self.body, pipe.line);
        let axis = self.flow.filter(|_| pipe.is_along).unwrap_or(line.major_axis());
        let (length, is_cut) = (body.size()[axis], body.is_cut_by(line));
        let is_in_line = pipe.is_along && pipe.is_centred;
        let at_end = |end: usize| {
            let depth = body.depth_of(line.starting_at(end));
            let start = [depth - length, line.length() - depth][end];
            Contact::Joint([start, start + length])
        };
        if !is_cut {
            return (0..2).find(|&end| pipe.held[end] || is_in_line && body.touches(line.0[end])).map(at_end);
        }
        let leaving = (0..2).find(|&end| pipe.held[end] && body.is_left_by(line.starting_at(end)));
        // On a slope, a fitting that is off the centre line has been left behind.
        let ends_inside = (0..2).any(|end| pipe.held[end] && body.holds(line.0[end]));
        let is_held_aside =
            pipe.is_along && pipe.is_tied && !ends_inside && !body.is_round && line.heading().is_some();
        Some(match leaving {
            Some(end) if !pipe.is_centred || !body.holds(line.0[end]) => at_end(end),
            _ if leaving.is_some() || is_in_line || is_held_aside => {
                Contact::Joint(body.span_on(line, length))
            }
            _ => Contact::Doubt(if pipe.is_along { Doubt::Aside } else { Doubt::Across }),
        })
    }

    /// On how many sides of its middle some of its pipes lie.
    fn legs<'a>(&self, pipes: impl Iterator<Item = &'a &'a Pipe>) -> usize {
        let ends = pipes.filter(|it| it.is_along).flat_map(|it| [0, 1].map(|end| it.line.starting_at(end)));
        ends.filter(|&line| !self.body.is_left_by(line)).take(2).count()
    }

    fn covers_junction(&self, one: Line, other: Line) -> bool {
        let ends_on =
            |one: Line, other: Line| one.0.iter().any(|&end| self.body.holds(end) && other.has(end));
        ends_on(one, other) || ends_on(other, one)
    }

    /// What a pipe is to it, given the pipes that would each be its `own`.
    fn among(&self, own: &[&Pipe], pipe: &Pipe, alone: Contact) -> Contact {
        let sits_on_it = self.flow.is_some() && pipe.is_tied && pipe.held == [false; 2];
        let ends_inside = || pipe.line.0.iter().any(|&end| self.body.holds(end));
        let meets_another = || {
            let mut ends = pipe.line.0.iter().filter(|&&end| self.body.holds(end));
            ends.any(|&end| own.iter().any(|it| it.is_centred && it.line.has(end)))
        };
        match alone {
            // A drain may leave from inside a valve, but not the only pipe that the valve has.
            Contact::Joint(_) if !pipe.is_along && ends_inside() && self.legs(own.iter()) == 0 => {
                Contact::Doubt(Doubt::Across)
            }
            Contact::Joint([start, end]) if sits_on_it && end - start > pipe.line.length() + ROUNDING => {
                Contact::Doubt(Doubt::Overhang)
            }
            // A tee that has left its junction would take the wrong length off the branch.
            Contact::Joint(_)
                if self.flow.is_none() && !self.body.is_round && !pipe.is_centred && meets_another() =>
            {
                Contact::Doubt(Doubt::Junction)
            }
            _ if pipe.is_tied => alone,
            Contact::Joint(_) if self.body.is_cut_by(pipe.line) => self.in_line_untied(own, pipe, alone),
            Contact::Doubt(_) if own.iter().any(|it| self.covers_junction(it.line, pipe.line)) => {
                Contact::Doubt(Doubt::Junction)
            }
            Contact::Doubt(_) => {
                let enough = if self.flow.is_none() || pipe.is_centred { 2 } else { 1 };
                let is_elsewhere = self.is_declared_open || self.legs(own.iter()) >= enough;
                if is_elsewhere { Contact::Crossing } else { alone }
            }
            _ => alone,
        }
    }

    /// What a pipe is that is in line with it and has no tie. It is the `joint` only if nothing else could be meant.
    fn in_line_untied(&self, own: &[&Pipe], pipe: &Pipe, joint: Contact) -> Contact {
        let others = || own.iter().filter(|it| it.is_along && it.slot != pipe.slot);
        let askew = || others().filter(|it| !it.line.is_nearly_parallel_to(pipe.line));
        let is_exact = self.body.offset_from(pipe.line) <= EXACTLY;
        if others().next().is_none() {
            return if is_exact || !self.is_declared_open { joint } else { Contact::Crossing };
        }
        if self.flow.is_some() && askew().next().is_some() {
            let is_elsewhere = self.legs(askew().filter(|it| it.is_tied)) == 2
                && !askew().any(|it| self.covers_junction(it.line, pipe.line));
            return if is_elsewhere { Contact::Crossing } else { Contact::Doubt(Doubt::Untied) };
        }
        let width = self.body.size()[1 - pipe.line.major_axis()];
        let has_rival = others().any(|it| pipe.line.shared_with(it.line, width).is_some())
            || self.legs([pipe].iter()) == 2 && self.legs(askew()) == 2;
        if is_exact && !has_rival && !self.body.is_round { joint } else { Contact::Doubt(Doubt::Untied) }
    }
}

impl Plant<'_> {
    /// The pipes that touch a fitting, and how, oldest first. `None` if they are a [pile](crate::piles).
    pub(crate) fn contacts(self, index: &dyn Nearby, shape: u32) -> Option<Vec<(u32, Contact)>> {
        recall!(self, shape, Option<Vec<(u32, Contact)>>, || {
            let Some(body) = self.body(shape) else { return Some(Vec::new()) };
            let tied = self.pipes_of(shape);
            let is_declared_open = EndView { plant: self, part: Part::fitting(shape) }.is_declared();
            let fitting = Fitting { body, flow: self.flow(shape, &tied), is_declared_open };
            let near = || {
                let near = self.within(index, grown(body.bounds, ROUNDING), Sort::Pipe);
                near.filter(|it| tied.binary_search(it).is_err())
            };
            let mut untied = Vec::from_iter(near().take(MOST_CENTRED + 1));
            if untied.len() > MOST_CENTRED {
                untied = (!self.is_pile(shape, &tied, near())).then(|| near().collect())?;
            }
            let mut untied = self.at_height_of(shape, &tied, untied);
            self.keep_level_with(shape, &tied, &mut untied);
            let touching = untied.into_iter().chain(tied.iter().copied()).filter_map(|slot| {
                let (line, is_tied) =
                    (self.line(slot).filter(|it| it.length() > 0)?, tied.binary_search(&slot).is_ok());
                let held =
                    [0, 1].map(|index| is_tied && self.is_joined_to(Part { shape: slot, index }, shape));
                let is_along = fitting.flow.is_none_or(|axis| line.runs_along(axis));
                let is_centred = body.offset_from(line) <= self.radius(slot) + ROUNDING;
                let pipe = Pipe { slot, line, is_tied, held, is_along, is_centred };
                fitting.contact(&pipe).map(|contact| (pipe, contact))
            });
            let mut touching = Vec::from_iter(touching);
            touching.sort_unstable_by_key(|(pipe, _)| self.raw().shape_id(pipe.slot));
            let own = Vec::from_iter(
                touching.iter().filter(|it| matches!(it.1, Contact::Joint(_))).map(|it| &it.0),
            );
            Some(
                touching.iter().map(|(pipe, alone)| (pipe.slot, fitting.among(&own, pipe, *alone))).collect(),
            )
        })
    }

    /// The pipes that run inside a pipe, each with a place where it does. Any other that touches it ends on it or crosses it.
    pub(crate) fn pipes_along(self, index: &dyn Nearby, pipe: u32) -> impl Iterator<Item = (u32, Point)> {
        let area = self.line(pipe).map(|line| grown(line.bounds(), self.radius(pipe) + ROUNDING));
        let near = area.into_iter().flat_map(move |area| self.within(index, area, Sort::Pipe));
        near.filter(move |&other| other != pipe).filter_map(move |other| {
            let (own, theirs) = (self.line(pipe)?, self.line(other)?);
            let reach = self.radius(pipe).min(self.radius(other)) / 2;
            let at = own.shared_with(theirs, reach).or_else(|| own.hiding(theirs, reach));
            let at = at
                .or_else(|| theirs.hiding(own, reach))
                .filter(|_| !self.is_riser(pipe) && !self.is_riser(other));
            let at = at.filter(|&at| !self.are_stacked([pipe, other], at, reach));
            let at = at.or_else(|| self.shared_by_risers([pipe, other], reach))?;
            let is_joined = |one, other| self.parts_of(one).any(|end| self.is_joined_to(end, other));
            (!self.decks_differ(pipe, other) || is_joined(pipe, other) || is_joined(other, pipe))
                .then_some((other, at))
        })
    }

    pub(crate) fn radius(self, pipe: u32) -> i64 {
        let bore = self.raw().attr(pipe, &Field::Bore).map(|bore| self.solver().value(bore));
        bore.filter(|&bore| in_range(bore)).map_or(0, |bore| bore.abs() / 2)
    }

    /// Those of the `untied` pipes that are on a fitting's deck, or are joined inside it to its own, directly or through others.
    fn at_height_of(self, fitting: u32, tied: &[u32], mut untied: Vec<u32>) -> Vec<u32> {
        if !untied.iter().any(|&pipe| self.is_on_another_deck(pipe, fitting, tied)) {
            return untied;
        }
        let ends_on = |one, other| {
            self.parts_of(one).any(|end| self.is_on(end, fitting) && self.is_joined_to(end, other))
        };
        // One that states its deck stays at the head of a riser.
        let may_drop = self.deck(fitting).is_none();
        let (mut joined, mut done) = (tied.to_vec(), 0);
        while let Some(&own) = joined.get(done) {
            joined.extend(
                untied.extract_if(.., |&mut it| if ends_on(own, it) { may_drop } else { ends_on(it, own) }),
            );
            done += 1;
        }
        untied.retain(|&pipe| !self.is_on_another_deck(pipe, fitting, tied));
        [&untied, &joined[tied.len()..]].concat()
    }

    /// A fitting with no deck is on that of its pipes.
    pub(crate) fn is_on_another_deck(self, pipe: u32, fitting: u32, tied: &[u32]) -> bool {
        self.decks_differ(pipe, fitting)
            || !tied.is_empty()
                && self.deck(fitting).is_none()
                && tied.iter().all(|&it| self.decks_differ(pipe, it))
    }

    pub(crate) fn decks_differ(self, one: u32, other: u32) -> bool {
        self.deck(one).is_some_and(|one| self.deck(other).is_some_and(|other| one != other))
    }

    /// The number 3 and the texts `3` and `03` are one deck. The attribute's name may be in any case, as a list's heading is.
    fn deck(self, shape: u32) -> Option<String> {
        let names = self.raw().further_attrs(shape).map(|(field, _)| field.name());
        let spellings = names.filter(|name| loft_layout::tidied(name).eq_ignore_ascii_case(DECK));
        spellings.filter_map(|name| Some((name, self.deck_under(shape, name)?))).max().map(|it| it.1)
    }

    fn deck_under(self, shape: u32, name: &str) -> Option<String> {
        match self.raw().shown(self.raw().attr_named(shape, name)?.1) {
            Value::Number(number) => Some(format_mm(number)),
            Value::Text(text) if !text.trim().is_empty() => Some(
                loft_layout::parse_mm(text.trim()).map_or_else(|_| loft_layout::name_key(&text), format_mm),
            ),
            _ => None,
        }
    }
}
