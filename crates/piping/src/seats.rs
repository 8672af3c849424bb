//! Which fittings are in a pipe, and where along its centre line in space.

use std::borrow::Cow;

use loft_layout::ShapeView;

use crate::Plant;
use crate::astray::{ENDS, is_fitting};
use crate::contacts::Contact;
use crate::geometry::{ROUNDING, distance, grown};
use crate::memo::recall;
use crate::nearby::{Nearby, Sort};
use crate::space::{Run, rounded};

/// Where a fitting is along a pipe. Either stretch may lie beyond the pipe's ends.
#[derive(Clone, Copy)]
pub(crate) struct Berth {
    /// What it takes up, by the length that it is drawn with.
    pub span: [i64; 2],
    /// What its symbol covers in the drawing, which is more if the pipe climbs.
    pub reach: [i64; 2],
}

impl Berth {
    fn on(run: Run, drawn: [i64; 2]) -> Self {
        if run.rise() == 0 {
            return Self { span: drawn, reach: drawn };
        }
        let (reach, length) = (drawn.map(|it| reach_of(run, it)), drawn[1] - drawn[0]);
        Self { span: centred(reach[0].midpoint(reach[1]), length), reach }
    }

    pub fn middle(self) -> i64 {
        self.span[0].midpoint(self.span[1])
    }

    /// Whether it covers the pipe's start or end, so that the pipe does not come out on that side.
    pub fn covers(self, run: Run, end: usize) -> bool {
        if end == 0 { self.reach[0] <= ROUNDING } else { self.reach[1] >= run.length() - ROUNDING }
    }

    pub fn touches(self, run: Run) -> bool {
        self.reach[1] >= -ROUNDING && self.reach[0] <= run.length() + ROUNDING
    }
}

/// How far along a pipe a distance in the drawing goes. It must be no riser.
pub(crate) fn reach_of(run: Run, drawn: i64) -> i64 {
    match run.rise() {
        0 => drawn,
        _ => rounded(i128::from(drawn) * i128::from(run.length()), run.plan().length().into()),
    }
}

pub(crate) fn centred(middle: i64, length: i64) -> [i64; 2] {
    [middle - length / 2, middle - length / 2 + length]
}

/// A fitting that is in a pipe, or may be.
#[derive(Clone)]
pub struct Seat<'a> {
    /// Its id.
    pub name: Cow<'a, str>,
    /// The fitting, unless the layout is of a part that lacks it.
    pub fitting: Option<ShapeView<'a>>,
    /// The stretch that it takes up as it is drawn, unless that cannot be told.
    pub span: Option<[i64; 2]>,
    /// Where it is in each of its pipes, by precedence.
    pub(crate) berths: Vec<(u32, Berth)>,
}

impl Seat<'_> {
    pub(crate) fn berth_in(&self, pipe: u32) -> Option<Berth> {
        self.berths.iter().find(|it| it.0 == pipe).map(|it| it.1)
    }
}

impl<'a> Plant<'a> {
    /// The other shapes in the constraints on a pipe's ends, each once.
    pub(crate) fn tied_to_pipe(self, pipe: u32) -> Vec<u32> {
        recall!(self, pipe, Vec<u32>, || {
            let positions = ENDS.as_flattened().iter().filter_map(|field| self.raw().attr(pipe, field));
            // A seat names all four.
            let mut ties = Vec::from_iter(positions.flat_map(|it| self.solver().constraints_at(it)));
            ties.sort_unstable_by_key(|it| it.0);
            ties.dedup();
            let terms = ties.into_iter().flat_map(|it| self.solver().terms(it));
            let mut shapes = Vec::from_iter(terms.map(|it| self.solver().owner(it)).filter(|&it| it != pipe));
            shapes.sort_unstable();
            shapes.dedup();
            shapes
        })
    }

    /// The pipes that a fitting is or may be in, by precedence, with its place in each if that can be told. On a pile it has none.
    pub(crate) fn berths(self, index: &dyn Nearby, fitting: u32) -> Vec<(u32, Option<Berth>)> {
        recall!(self, fitting, Vec<(u32, Option<Berth>)>, || {
            let berth = |(pipe, contact)| match contact {
                Contact::Joint(drawn) => Some((pipe, self.run(pipe).map(|run| Berth::on(run, drawn)))),
                Contact::Doubt(_) => Some((pipe, None)),
                Contact::Crossing => None,
            };
            let Some(contacts) = self.contacts(index, fitting) else { return Vec::new() };
            let mut berths = Vec::from_iter(contacts.into_iter().filter_map(berth));
            if self.has_heights() && self.raw().kind(fitting) != "pump" {
                berths.retain(|it| !self.is_riser(it.0));
                berths.extend(self.berths_in_risers(index, fitting, !berths.is_empty()));
            }
            berths.sort_unstable_by_key(|it| self.precedence(it.0));
            berths
        })
    }

    /// A fitting is in a riser that it is tied to, and in one through its middle if it has no other pipe.
    fn berths_in_risers(
        self,
        index: &dyn Nearby,
        fitting: u32,
        has_others: bool,
    ) -> Vec<(u32, Option<Berth>)> {
        let Some(body) = self.body(fitting) else { return Vec::new() };
        let near = self.within(index, grown(body.bounds, ROUNDING), Sort::Pipe);
        let risers = Vec::from_iter(near.filter(|&pipe| self.is_riser(pipe)));
        if risers.is_empty() {
            return Vec::new();
        }
        let (tied, [x, y]) = (self.pipes_of(fitting), body.middle());
        let height = self.height_of(fitting, &tied);
        let length = body.size()[self.facing(fitting, &tied).unwrap_or(0) % 2];
        let berth = |riser| {
            let run = self.run(riser)?;
            let span = height.map(|z| centred(run.along([x, y, z]), length));
            let berth = span.map(|span| Berth { span, reach: span });
            if tied.contains(&riser) {
                return Some((riser, berth));
            }
            let is_centred = distance(run.plan().0[0], [x, y]) <= self.radius(riser) + ROUNDING;
            let is_inside = span.is_none_or(|span| self.is_shortened_by(riser, span));
            let is_at_an_end = berth.is_some_and(|it| it.touches(run)) && !has_others;
            (is_centred && (is_inside || is_at_an_end)).then(|| (riser, berth.filter(|_| !has_others)))
        };
        risers.into_iter().filter_map(berth).collect()
    }

    /// The fittings that are or may be in a pipe, from its start on. If one is on a pile, a single seat in the pipe's own name stands for all.
    pub(crate) fn seats(self, index: &dyn Nearby, pipe: u32) -> Vec<Seat<'a>> {
        let Some(line) = self.line(pipe) else { return Vec::new() };
        let is_near = |&fitting: &u32| self.body(fitting).is_some_and(|it| it.meets(line));
        let is_piled_on_it = |fitting| {
            self.contacts(index, fitting).is_none() && {
                let tied = self.pipes_of(fitting);
                tied.contains(&pipe) || self.lies_under(pipe, fitting, &tied)
            }
        };
        let tied = self.tied_to_pipe(pipe).into_iter().filter(|&it| is_fitting(self.raw().kind(it)));
        let near = self.within(index, grown(line.bounds(), ROUNDING), Sort::Fitting).filter(is_near);
        let is_told = |&fitting: &u32| !self.layout.is_unwanted() && !is_piled_on_it(fitting);
        let fittings: Option<Vec<_>> = tied.chain(near).map(|it| Some(it).filter(is_told)).collect();
        let Some(mut fittings) = fittings else {
            return vec![Seat {
                name: self.raw().shape_name(pipe),
                fitting: None,
                span: None,
                berths: Vec::new(),
            }];
        };
        fittings.sort_unstable();
        fittings.dedup();
        let seat = |slot| {
            let (fitting, berths) = (self.layout.shape_at(slot)?, self.berths(index, slot));
            let own = berths.iter().find(|it| it.0 == pipe).map(|it| it.1);
            let span = if self.body(slot).is_some() { own?.map(|it| it.span) } else { None };
            let berths = berths.into_iter().filter_map(|(pipe, berth)| Some((pipe, berth?))).collect();
            Some(Seat { name: fitting.name(), fitting: Some(fitting), span, berths })
        };
        let mut seats = Vec::from_iter(fittings.into_iter().filter_map(seat));
        let precedence = |seat: &Seat| seat.fitting.map(|it| self.precedence(it.slot()));
        seats.sort_by(|one, other| {
            one.span.cmp(&other.span).then_with(|| precedence(one).cmp(&precedence(other)))
        });
        seats
    }

    pub(crate) fn is_shortened_by(self, pipe: u32, [start, end]: [i64; 2]) -> bool {
        end > ROUNDING && self.run(pipe).is_some_and(|run| start < run.length() - ROUNDING)
    }
}
