//! A fitting's **seat**: one distance along its pipe, from which one formula gives each coordinate at any angle.
//!
//! The distance is from the pipe's start, or if it is negative from its end, and the editor writes the shorter. So a fitting,
//! or a [row](crate::rows) of them, stays by the nearer end while its pipe stretches. Nothing in it names an axis, so no turn, mirror or slope rewrites it.
//!
//! In [the formula](Rule::Seat), the last term is 1 for a negative distance and otherwise 0. The 0.0001 has half a micrometre
//! round towards the pipe's end, which is the same way in a mirror.

use std::cell::LazyCell;

use loft_layout::{
    AttributeView, ConstraintView, Id, Layout, MAX_LENGTH, Request, ShapeView, attribute_name,
};
use loft_piping::{Line, OFFSETS, SEAT, ShapePiping};
use rustc_hash::FxHashSet;

use crate::facing::{catching_up, writing_down_guesses};
use crate::figure::{Figure, Symbol, number, term};
use crate::geometry::{AXES, Axis, Rect};
use crate::gesture::Room;
use crate::rows::row_of;
use crate::rules::Rule;
use crate::ties::{Tie, trial_of};
use crate::{Editor, Host};

/// The formula by which a host's fittings are seated.
pub fn formula(host: &impl Host) -> Rule {
    if host.has_roots() { Rule::Seat } else { Rule::PlainSeat }
}

/// A pipe, as one of the two formulas measures it.
#[derive(Clone, Copy)]
pub struct Track {
    line: Line,
    length: i64,
}

fn scaled(distance: i64, by: i64, over: i64) -> i64 {
    let (product, over) =
        (i128::from(distance) * i128::from(by * over.signum()), i128::from(over.abs().max(1)));
    (2 * product + over).div_euclid(2 * over).clamp((-MAX_LENGTH).into(), MAX_LENGTH.into()) as i64
}

impl Track {
    pub fn of(pipe: ShapeView, formula: Rule) -> Self {
        let figure = Figure::of(pipe.layout(), pipe);
        let (line, run) = (figure.line(), (figure.to - figure.from)[figure.course()]);
        Self { line, length: if formula == Rule::Seat { line.length() } else { run.abs() } }
    }

    /// The seat that is so far from its start.
    pub fn seat_at(self, along: i64) -> i64 {
        if (self.length / 2 + 1..self.length).contains(&along) { along - self.length } else { along.max(0) }
    }

    /// The same, counted from one of its ends.
    pub fn seat_from(self, along: i64, is_from_end: bool) -> i64 {
        if is_from_end { (along - self.length).min(-1) } else { along.max(0) }
    }

    /// What it makes of a distance along its centre line.
    pub fn measure(self, distance: i64) -> i64 {
        scaled(distance, self.length, self.line.length())
    }

    /// How far a fitting's seat is from its start.
    pub fn along(self, fitting: ShapeView) -> i64 {
        self.along_seat(number(fitting, SEAT))
    }

    fn along_seat(self, seat: i64) -> i64 {
        if seat < 0 { seat + self.length } else { seat }
    }

    /// How far something goes along it, to go so far along an axis.
    pub fn travel(self, axis: Axis, distance: i64) -> i64 {
        scaled(distance, self.length, self.run(axis))
    }

    fn run(self, axis: Axis) -> i64 {
        self.line.0[1][axis as usize] - self.line.0[0][axis as usize]
    }

    /// How far a seated fitting can go along an axis, and stay on it.
    pub fn room(self, fitting: ShapeView, axis: Axis) -> Room {
        let length = length_on(&Figure::of(fitting.layout(), fitting), axis);
        let [behind, ahead] = [length / 2, length - length / 2].map(|it| self.measure(it));
        let along = self.along(fitting);
        let ends = [(behind - along).min(0), (self.length - ahead - along).max(0)];
        let [one, other] = ends.map(|it| scaled(it, self.run(axis), self.length));
        [one.min(other), one.max(other)]
    }
}

/// How much of a fitting must be on a pipe that runs mainly along an axis. A tee may stand at the very end.
pub fn length_on(fitting: &Figure, along: Axis) -> i64 {
    if fitting.symbol == Symbol::Tee { 0 } else { fitting.bounds().size()[along] }
}

/// The ties that seat a fitting on a pipe, with its middle abreast of that of a rectangle.
pub fn ties(fitting: &str, pipe: ShapeView, Rect { min, max }: Rect, formula: Rule) -> Vec<Tie> {
    let (track, owner) = (Track::of(pipe, formula), pipe.name());
    let along = track.measure(track.line.along_to_middle([min.0, max.0]));
    let [x, y] = AXES.map(|axis| Tie::stating(formula.text(axis, &[fitting, &owner])));
    let offset = Some((attribute_name(fitting, SEAT), track.seat_at(along)));
    vec![Tie { offset, ..x }.seating(fitting, &owner), y]
}

/// The one-way constraint that places a fitting on an axis, and the one other shape that it names, if that is a pipe.
fn holding(fitting: ShapeView, axis: Axis) -> Option<(ConstraintView, ShapeView)> {
    let position = fitting.attribute(axis.pick("x", "y"))?;
    let tie = fitting.constraints().find(|it| it.adjustable() == 1 && it.output() == Some(position))?;
    let mut others = tie.shapes().filter(|it| it.id() != fitting.id());
    let pipe = others.next().filter(|it| Symbol::of(it.kind()) == Symbol::Pipe && others.next().is_none())?;
    Some((tie, pipe))
}

/// The same ties for a fitting that exists, in place of all that held it on that pipe before.
pub fn ties_replacing(fitting: ShapeView, pipe: ShapeView, bounds: Rect, formula: Rule) -> Vec<Tie> {
    let mut ties = ties(&fitting.name(), pipe, bounds, formula);
    for (tie, axis) in ties.iter_mut().zip(AXES) {
        let old = holding(fitting, axis).filter(|it| it.1.id() == pipe.id()).map(|it| it.0);
        let is_spare = |offset: &AttributeView| {
            let mut readers = fitting.constraints().filter(|tie| tie.terms().any(|it| it == *offset));
            readers.all(|it| Some(it.id()) == old.as_ref().map(ConstraintView::id))
        };
        tie.clears = fitting.attribute(OFFSETS[axis as usize]).filter(is_spare).map(|it| it.name());
        tie.replaces = old.map(|it| it.name().into());
    }
    let is_outdated =
        |rule: &str| matches!(Rule::of(rule), Some((Rule::BodyOn | Rule::CentreOn | Rule::Apart, _)));
    ties[0].retires =
        fitting.checks().filter(|it| is_outdated(&it.rule())).map(|it| it.name().into()).collect();
    ties
}

/// The two constraints by which the tools of any release have a fitting ride on a pipe.
pub struct Seat<'a> {
    pub fitting: ShapeView<'a>,
    pub pipe: ShapeView<'a>,
    pub ties: [ConstraintView<'a>; 2],
    /// The formula of both, unless they are from before 0.6.0.
    pub formula: Option<Rule>,
}

impl<'a> Seat<'a> {
    pub fn of(fitting: ShapeView<'a>) -> Option<Self> {
        Symbol::of(fitting.kind()).is_fitting().then_some(())?;
        let ((x, pipe), (y, other)) = (holding(fitting, Axis::X)?, holding(fitting, Axis::Y)?);
        (pipe.id() == other.id()).then_some(())?;
        let is_centred = |tie: &ConstraintView, axis: Axis| {
            let own = term(fitting, axis.pick("cx", "cy"));
            tie.eq() == Tie::equal(own, &term(pipe, axis.pick("x1", "y1")), 0).eq
        };
        let formula = match [&x, &y].map(|it| Rule::of(&it.eq()).map(|it| it.0)) {
            [Some(rule @ (Rule::Seat | Rule::PlainSeat)), same] if same == Some(rule) => Some(rule),
            [Some(Rule::BodyRides | Rule::CentreRides), across] => {
                (across == Some(Rule::CentreFollows) || is_centred(&y, Axis::Y)).then_some(None)?
            }
            [across, Some(Rule::BodyRides | Rule::CentreRides)] => {
                (across == Some(Rule::CentreFollows) || is_centred(&x, Axis::X)).then_some(None)?
            }
            _ => return None,
        };
        Some(Self { fitting, pipe, ties: [x, y], formula })
    }

    /// Whether it has an offset that has missed a turn of its pipe. That stays listed until somebody moves or accepts it.
    fn is_in_doubt(&self) -> bool {
        self.formula.is_none() && catching_up(self.fitting, self.pipe).is_some()
    }

    /// The ties that seat it where it is by a newer formula, if it has an older one.
    pub fn renewal(&self, formula: Rule) -> Option<Vec<Tie>> {
        let figure = Figure::of(self.fitting.layout(), self.fitting);
        (self.formula != Some(formula) && self.formula != Some(Rule::Seat) && !figure.broken).then_some(())?;
        let mut ties = ties_replacing(self.fitting, self.pipe, figure.bounds(), formula);
        if let (Some((_, seat)), Some((_, is_from_end))) = (&mut ties[0].offset, row_of(self)) {
            let track = Track::of(self.pipe, formula);
            *seat = track.seat_from(track.along_seat(*seat), is_from_end);
        }
        Some(ties)
    }
}

/// The ties that renew some seats, each list after the id of its fitting. One stays as it is if it is frozen, or if reading
/// both axes of its pipe would close a loop.
pub fn renewals(host: &mut impl Host, fittings: &[Id]) -> Vec<(Id, Vec<Tie>)> {
    let (layout, formula) = (host.layout(), formula(host));
    let renewal =
        |&id| Some((id, Seat::of(layout.shape_with(id)?).filter(|it| !it.is_in_doubt())?.renewal(formula)?));
    let mut all = Vec::from_iter(fittings.iter().filter_map(renewal));
    all.retain(|(_, ties)| host.rehearse(&trial_of(ties)).is_ok());
    all
}

/// Some fittings, and all that touch those which have no seat. An offset and a seat do not move alike.
fn with_their_rows(layout: &Layout, fittings: &[Id]) -> Vec<Id> {
    let old =
        fittings.iter().filter_map(|&id| Seat::of(layout.shape_with(id)?)).filter(|it| it.formula.is_none());
    let mut known = FxHashSet::from_iter(fittings.iter().copied());
    let others = old.filter_map(|it| row_of(&it)).flat_map(|it| it.0).filter(|&it| known.insert(it));
    fittings.iter().copied().chain(others).collect()
}

/// The fittings among some shapes that are tied to a shape that is not among them.
pub fn tied_outside(shapes: &[ShapeView]) -> Vec<Id> {
    let slots = LazyCell::new(|| FxHashSet::from_iter(shapes.iter().map(ShapeView::slot)));
    let fittings = shapes.iter().filter(|it| Symbol::of(it.kind()).is_fitting());
    fittings.filter(|it| it.tied_slots().any(|it| !slots.contains(&it))).map(ShapeView::id).collect()
}

impl Editor {
    /// The batch of some [renewals].
    pub(crate) fn renewing(&mut self, host: &impl Host, renewals: Vec<(Id, Vec<Tie>)>) -> Request {
        self.define_all(host.layout(), renewals.into_iter().flat_map(|it| it.1).collect())
    }

    /// Renews the seats of fittings that are about to be deleted. It is no part of that step, so that what Undo brings back
    /// fits a pipe that has been mirrored or sloped meanwhile.
    pub(crate) fn renew_seats_for_good(&mut self, host: &mut impl Host, fittings: &[Id]) {
        let renewals = renewals(host, &with_their_rows(host.layout(), fittings));
        if !renewals.is_empty() {
            let request = self.renewing(host, renewals);
            let guesses = writing_down_guesses(host.layout(), &request);
            guesses.iter().chain([&request]).for_each(|it| self.edit_for_good(host, it));
        }
    }

    /// Seats a fitting whose offset was in doubt where it has just been put by hand, so that no return from a deletion mirrors it.
    pub(crate) fn end_doubt(&mut self, host: &mut impl Host, fitting: Id) {
        let seat = host.layout().shape_with(fitting).and_then(Seat::of).filter(Seat::is_in_doubt);
        if let Some(ties) = seat.and_then(|it| it.renewal(formula(host))) {
            let request = self.define_all(host.layout(), ties);
            _ = self.edit(host, &request);
        }
    }

    /// Renews the seats of some fittings, in the open step.
    pub(crate) fn renew_seats(&mut self, host: &mut impl Host, fittings: &[Id]) {
        let fittings = &with_their_rows(host.layout(), fittings);
        let renewals = renewals(host, fittings);
        if !renewals.is_empty() {
            let request = self.renewing(host, renewals);
            // They can still be moved by their old offsets.
            if self.edit(host, &request).is_ok() {
                self.history.note_renewals(host.layout(), fittings);
            }
        }
    }
}
