//! The search for problems, part by part.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use loft_layout::{Crew, Field, ShapeView};
use loft_solver::Con;

use crate::relations::bounds::{formulas_of, has_a_stray_limit};
use crate::spec::ROW_KIND;
use crate::{CheckPiping, LayoutPiping, Nearby, Plant, Problem, ProblemKind};

/// The shapes in one part of the search, which must fit in a frame beside other work.
const PART_SLOTS: u32 = 128;
/// So many parts are one job for a thread.
const JOB_PARTS: usize = 8;

/// The [part](crate::LayoutPiping::problems_in) that finds the problems whose first shape is in a slot.
pub fn problem_part_of(slot: u32) -> usize {
    (slot / PART_SLOTS) as usize
}

/// Whether two shapes are of one kind, and differ only in what either has been given since it was made.
fn may_have_begun_alike(one: ShapeView, other: ShapeView) -> bool {
    let has_changed = |shape: ShapeView, field| {
        let raw = shape.layout().raw();
        let attribute = raw.attr(shape.slot(), field).map(|attr| raw.attribute_view(attr));
        attribute
            .is_some_and(|it| it.written().with_part(0) != shape.id().with_part(0) || !it.shows_its_write())
    };
    let mut fields = one.attributes().chain(other.attributes()).map(|it| it.field());
    one.kind() == other.kind()
        && fields.all(|field| {
            one.value(field.name()) == other.value(field.name())
                || has_changed(one, field)
                || has_changed(other, field)
        })
}

impl Plant<'_> {
    /// The list, less the problems that would be found from shapes which are not wanted.
    pub(crate) fn problems(
        self,
        index: &(dyn Nearby + Sync),
        is_wanted: impl Fn(u32) -> bool + Sync,
    ) -> Vec<Problem> {
        self.problems_until(index, is_wanted, |_| false)
    }

    /// The same, but it begins no further part once it has found a problem that is sought.
    pub(crate) fn problems_until(
        self,
        index: &(dyn Nearby + Sync),
        is_wanted: impl Fn(u32) -> bool + Sync,
        is_sought: impl Fn(&Problem) -> bool + Sync,
    ) -> Vec<Problem> {
        let (parts, has_found) = (self.layout.problem_parts(), AtomicBool::new(false));
        let search = |first: usize| {
            let job = (first..parts.min(first + JOB_PARTS)).take_while(|_| !has_found.load(Relaxed));
            let found = job.flat_map(|part| self.problems_in(index, part, &is_wanted));
            Vec::from_iter(found.inspect(|it| _ = has_found.fetch_or(is_sought(it), Relaxed)))
        };
        let jobs = Vec::from_iter((0..parts).step_by(JOB_PARTS));
        let found = Crew::for_items(self.layout.shape_count()).share(jobs, search);
        let mut found = Vec::from_iter(found.into_iter().flatten());
        found.sort_by_cached_key(Problem::order);
        found
    }

    pub(crate) fn problems_in(
        self,
        index: &dyn Nearby,
        part: usize,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Vec<Problem> {
        if self.layout.is_unwanted() {
            return Vec::new();
        }
        let slots = part as u32 * PART_SLOTS..self.layout.shape_slots().min((part as u32 + 1) * PART_SLOTS);
        let freezes = self.layout.freezes().take_while(|_| part == 0);
        let breaches = freezes.flat_map(|freeze| [freeze.deletions(), freeze.disputes()]).flatten();
        let mut found = Vec::from_iter(breaches.map(Problem::from));
        if slots.is_empty() {
            return found;
        }
        let checks = self.raw().checks_first_in(slots.clone());
        found.extend(checks.filter_map(|check| check.problem()));
        let misfits = self.raw().waiting().filter(|&&con| part == 0 && !self.raw().awaits_mending(con));
        found.extend(misfits.map(|&con| self.waiting_problem(con)));
        found.retain(|problem| !self.layout.is_hidden(problem.id));
        if part == 0 {
            found.extend(self.twin_names().into_iter().chain(self.shared_tags()));
        }
        let shapes = slots.filter(|&slot| is_wanted(slot) && self.layout.shape_at(slot).is_some());
        found.extend(self.twin_codes(shapes.clone()));
        let shapes = shapes.take_while(|_| !self.layout.is_unwanted());
        shapes.for_each(|shape| self.find_problems_of(index, shape, &mut found));
        found
    }

    fn waiting_problem(self, con: Con) -> Problem {
        let subject = self.raw().constraint_name(con).into_owned();
        Problem {
            kind: ProblemKind::Waiting,
            message: format!(
                "the constraint {subject} is not enforced, since it does not fit with the others"
            ),
            subject,
            id: self.solver().priority(con),
            by: None,
            shapes: self.raw().shapes_of(con).map(|shape| self.raw().shape_name(shape).into()).collect(),
            gap: None,
            remedy: None,
        }
    }

    /// For those whose follower is on a shape.
    fn slope_problems(self, shape: u32) -> impl Iterator<Item = Problem> {
        let solver = self.solver();
        let led = move |(_, attr)| {
            solver
                .constraints_at(attr)
                .filter(move |&con| solver.adjustable(con) > 2 && solver.term(con, 0) == attr)
        };
        let found = self.raw().attrs(shape).flat_map(led);
        let found = found.filter_map(move |con| self.layout.constraint_with(self.raw().constraint_id(con)));
        found.filter(|it| it.may_stretch()).map(move |slope| Problem {
            kind: ProblemKind::Slope,
            subject: slope.name().into(),
            id: slope.id(),
            by: None,
            shapes: vec![self.raw().shape_name(shape).into()],
            gap: None,
            remedy: None,
            message: format!(
                "{} is a slope from an earlier release, which can change the length of {}. Remove it and define it again",
                slope.name(),
                self.raw().shape_name(shape)
            ),
        })
    }

    fn bound_problems(self, shape: u32) -> impl Iterator<Item = Problem> {
        let formulas = self.layout.shape_at(shape).into_iter().flat_map(formulas_of);
        let formulas = formulas.filter(has_a_stray_limit);
        let formulas = formulas.map(|it| (it, "pushed by a bound that has been removed or untied"));
        let strays = self.layout.shape_at(shape).into_iter().flat_map(|it| it.stray_constraints());
        let strays = strays.map(|it| (it, "tied by a relation that has been removed"));
        formulas.chain(strays).map(move |(constraint, how)| {
            let name = self.raw().shape_name(shape);
            Problem {
                kind: ProblemKind::Bound,
                subject: constraint.name().into(),
                id: constraint.id(),
                by: None,
                message: format!("{name} is still {how}"),
                shapes: vec![name.into()],
                gap: None,
                remedy: None,
            }
        })
    }

    fn belated_problems(self, shape: u32) -> impl Iterator<Item = Problem> {
        let attrs = self.raw().has_belated().then(|| self.raw().attrs(shape)).into_iter().flatten();
        attrs.filter(move |(field, attr)| !field.is_hidden() && self.raw().rests_in_doubt(*attr)).map(move |(_, attr)| {
            let subject = self.raw().attr_name(attr);
            Problem {
                kind: ProblemKind::Belated,
                id: self.raw().shape_id(shape),
                by: None,
                message: format!(
                    "{subject} lost a link while somebody worked offline for too long, and may have missed that work. Check it, and \
                     set it again"
                ),
                subject,
                shapes: vec![self.raw().shape_name(shape).into()],
                gap: None,
                remedy: None,
            }
        })
    }

    fn double_problem(self, shape: u32) -> Option<Problem> {
        let shape = self.layout.shape_at(shape)?;
        let made_apart = || {
            let namesakes = self.raw().shapes_given(shape.given_name()).filter(|&it| it != shape.slot());
            let earlier =
                namesakes.filter_map(|it| self.layout.shape_at(it)).filter(|it| it.id() < shape.id());
            let equal = earlier.filter(|&it| may_have_begun_alike(it, shape));
            equal.min_by_key(|it| it.id())
        };
        let (first, how) =
            (shape.double_of().map(|it| (it, "has been brought back twice"))).or_else(|| {
                Some((
                    made_apart()?,
                    "has been made twice, as by one import at two sites: delete one, or take its change back",
                ))
            })?;
        let (first, subject) = (first.name().into_owned(), shape.name().into_owned());
        Some(Problem {
            kind: ProblemKind::Double,
            id: shape.id(),
            by: None,
            gap: None,
            remedy: None,
            message: format!("{first} {how}"),
            shapes: vec![subject.clone(), first],
            subject,
        })
    }

    /// A frame is a line, a row is not drawn, and a shape that has never been given a size is a point.
    fn flatness(self, shape: u32) -> Option<Problem> {
        let sizes = [self.raw().attr(shape, &Field::W)?, self.raw().attr(shape, &Field::H)?];
        let (zero, what) =
            sizes.into_iter().zip(["width", "height"]).find(|it| self.solver().value(it.0) == 0)?;
        let id = self.raw().shape_id(shape);
        let has_area = !matches!(self.raw().kind(shape), "frame" | ROW_KIND);
        (has_area && !self.layout.shape_at(shape)?.never_had_a_size()).then(|| Problem {
            kind: ProblemKind::Flat,
            subject: self.raw().attr_name(zero),
            id,
            by: None,
            shapes: vec![self.raw().shape_name(shape).into()],
            gap: None,
            remedy: None,
            message: format!("{} has no {what}", self.raw().shape_name(shape)),
        })
    }

    pub(crate) fn find_problems_of(self, index: &dyn Nearby, shape: u32, found: &mut Vec<Problem>) {
        found.extend(self.double_problem(shape));
        found.extend(
            self.layout.shape_at(shape).and_then(|it| it.freeze()?.difference_of(it)).map(Problem::from),
        );
        found.extend(self.raw().attrs(shape).filter_map(|(field, attr)| self.value_problem(field, attr)));
        found.extend(self.flatness(shape).into_iter().chain(self.belated_problems(shape)));
        found.extend(self.slope_problems(shape).chain(self.bound_problems(shape)));
        found.extend(self.parts_of(shape).filter_map(|part| self.problem_at(part)));
        // It has the name of the problem of a fitting that is off its pipe.
        let is_new = |new: &Problem| found.last().is_none_or(|it| it.order() != new.order());
        found.extend(self.unread_offset(shape).filter(is_new));
        self.find_overlaps(index, shape, found);
        found.extend(self.passages(shape));
        found.extend(
            self.disorder(shape)
                .or_else(|| self.broken_row(shape))
                .or_else(|| self.missed_turn(shape))
                .or_else(|| self.unwatched_place(index, shape)),
        );
        self.find_shop_problems(index, shape, found);
    }
}
