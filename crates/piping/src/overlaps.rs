//! The [contacts](crate::contacts) that are problems.

use loft_layout::raw::PIPE_KIND;

use crate::contacts::{Contact, Doubt};
use crate::geometry::{Point, ROUNDING, grown};
use crate::joints::Part;
use crate::nearby::{Nearby, Sort};
use crate::{Plant, Problem, ProblemKind};

/// A shape that lies over more than this has one problem for them all, so that a pile does not cost its square.
const MOST_NAMED: usize = 16;

impl Plant<'_> {
    pub(crate) fn find_overlaps(self, index: &dyn Nearby, shape: u32, found: &mut Vec<Problem>) {
        match self.extent(shape) {
            Some((Sort::Pipe, _)) => {
                let along = self.pipes_along(index, shape);
                found.extend(self.pile(shape, along.map(|(it, at)| (it, self.pipe_overlap(shape, it, at)))));
            }
            Some((Sort::Fitting, _)) => {
                let Some(contacts) = self.contacts(index, shape) else {
                    return found.push(self.piled(shape));
                };
                found.extend(contacts.iter().filter_map(|&(pipe, contact)| self.doubt(shape, pipe, contact)));
                let is_new =
                    |pipe| !contacts.iter().any(|it| it.0 == pipe && matches!(it.1, Contact::Doubt(_)));
                let across = self.pipe_across(shape).map(|pipe| (pipe, Doubt::Across));
                let misfit = across.or_else(|| Some((self.pipe_overhung(shape)?, Doubt::Protrusion)));
                let misfit = misfit.filter(|it| is_new(it.0));
                found.extend(misfit.and_then(|(pipe, doubt)| self.doubt(shape, pipe, Contact::Doubt(doubt))));
                found
                    .extend(contacts.iter().filter_map(|&(pipe, it)| self.unfrozen_fitting(shape, pipe, it)));
                found.extend(self.pile(shape, self.fitting_overlaps(index, shape, &contacts)));
            }
            None => {}
        }
    }

    /// The pipe that a fitting is seated on and touches, if it reaches past an end of that. A tee may.
    fn pipe_overhung(self, fitting: u32) -> Option<u32> {
        let pipe = self
            .pipe_seating(fitting)
            .filter(|&it| self.raw().kind(fitting) != "tee" && !self.is_riser(it))?;
        let (body, line) = (self.body(fitting)?, self.line(pipe)?);
        let axis = self.stated_facing(fitting).map_or(line.major_axis(), |it| it % 2);
        let [start, end] = body.span_on(line, body.size()[axis]);
        ((start < -ROUNDING || end > line.length() + ROUNDING) && self.touches(Part::fitting(fitting), pipe))
            .then_some(pipe)
    }

    /// A problem between the first two of some shapes.
    pub(crate) fn between(
        self,
        kind: ProblemKind,
        shapes: &[u32],
        at: Option<Point>,
        message: String,
    ) -> Problem {
        let id = self.raw().shape_id(shapes[0]);
        let shapes = Vec::from_iter(shapes.iter().map(|&shape| self.raw().shape_name(shape).into_owned()));
        let (subject, gap) = (shapes[0].clone(), at.map(|at| [at; 2]));
        Problem { kind, subject, id, by: None, shapes, gap, remedy: None, message }
    }

    /// Of a shape's overlaps with others, those that it is the newer shape of.
    fn pile(self, shape: u32, overlaps: impl Iterator<Item = (u32, Problem)>) -> Vec<Problem> {
        let mut overlaps = Vec::from_iter(overlaps.take(MOST_NAMED + 1));
        if overlaps.len() > MOST_NAMED {
            return vec![self.piled(shape)];
        }
        overlaps.retain(|it| self.raw().shape_id(it.0) < self.raw().shape_id(shape));
        overlaps.sort_unstable_by_key(|it| self.raw().shape_id(it.0));
        overlaps.into_iter().map(|(_, problem)| problem).collect()
    }

    fn piled(self, shape: u32) -> Problem {
        let message = format!("{} lies over more than {MOST_NAMED} others", self.raw().shape_name(shape));
        self.between(ProblemKind::Overlap, &[shape], None, message)
    }

    fn pipe_overlap(self, pipe: u32, other: u32, at: Point) -> Problem {
        let turns_back = self.bends(pipe).any(|bend| self.bends(other).any(|it| it == bend));
        let [own, under] = [pipe, other].map(|shape| self.raw().shape_name(shape));
        let message = format!("{own} {} over {under}", if turns_back { "doubles back" } else { "lies" });
        self.between(ProblemKind::Overlap, &[pipe, other], Some(at), message)
    }

    /// Where a pipe is joined to the end of another.
    fn bends(self, pipe: u32) -> impl Iterator<Item = Point> {
        self.parts_of(pipe).filter_map(move |end| {
            let mut pipes = self.hosts(end).filter(|&it| self.raw().kind(it) == PIPE_KIND);
            self.spot(end).filter(|at| pipes.any(|it| self.line(it).is_some_and(|line| line.0.contains(at))))
        })
    }

    fn doubt(self, fitting: u32, pipe: u32, contact: Contact) -> Option<Problem> {
        let Contact::Doubt(doubt) = contact else { return None };
        let [own, under] = [fitting, pipe].map(|shape| self.raw().shape_name(shape));
        let message = match doubt {
            Doubt::Across => format!("{own} lies across {under}"),
            Doubt::Aside => format!("{own} lies over {under}, off its centre line"),
            Doubt::Junction => format!("{own} lies over a joint of {under}"),
            Doubt::Overhang => format!("{own} is longer than {under}"),
            Doubt::Protrusion => format!("{own} no longer fits on {under}"),
            Doubt::Untied => format!("{own} lies over {under}, and no tie says whether it is in it"),
        };
        let at = self.spot(Part::fitting(fitting));
        (!self.has_broken_check(fitting, pipe))
            .then(|| self.between(ProblemKind::Overlap, &[fitting, pipe], at, message))
    }

    /// The other fittings that take up some of the same stretch of a pipe's line, unless a broken check says so.
    fn fitting_overlaps(
        self,
        index: &dyn Nearby,
        fitting: u32,
        contacts: &[(u32, Contact)],
    ) -> impl Iterator<Item = (u32, Problem)> {
        let body = self.body(fitting).filter(|_| contacts.iter().any(|it| matches!(it.1, Contact::Joint(_))));
        // On a slanted pipe a fitting is longer than its symbol.
        let is_slanted =
            contacts.iter().any(|it| self.line(it.0).is_some_and(|line| line.heading().is_none()));
        let area =
            body.map(|it| grown(it.bounds, if is_slanted { it.size()[0].max(it.size()[1]) } else { 0 }));
        let near = area.into_iter().flat_map(move |area| self.within(index, area, Sort::Fitting));
        near.filter(move |&other| other != fitting).filter_map(move |other| {
            body?.may_cover(self.body(other)?).then_some(())?;
            let clashes = |&(pipe, theirs): &(u32, Contact)| {
                let place = contacts.binary_search_by_key(&self.raw().shape_id(pipe), |it| self.raw().shape_id(it.0));
                matches!((place.map(|it| contacts[it].1), theirs), (Ok(Contact::Joint(own)), Contact::Joint(theirs))
                    if own[1].min(theirs[1]) - own[0].max(theirs[0]) > ROUNDING)
            };
            let pipes = self.contacts(index, other)?.into_iter().filter(clashes).map(|it| it.0);
            let shapes = Vec::from_iter([fitting, other].into_iter().chain(pipes.take(MOST_NAMED)));
            let [own, under, pipe] = shapes.first_chunk()?.map(|shape| self.raw().shape_name(shape));
            let (message, at) = (format!("{own} lies over {under} on {pipe}"), body.map(|it| it.middle()));
            (!self.has_broken_check(fitting, other))
                .then(|| (other, self.between(ProblemKind::Overlap, &shapes, at, message)))
        })
    }
}
