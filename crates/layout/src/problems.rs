//! The problem list: all that is wrong with a layout although its active constraints hold.
//!
//! It is a function of the solved state, and is worked out when it is asked for, so it costs edits nothing.

mod ends;
mod joints;
mod piping;
mod runs;
mod upgrade;

use loft_solver::{Con, ERROR, in_range};

pub use self::ends::EndView;
use crate::equation::Outcome;
use crate::{CheckView, Field, Id, Layout, format_mm};

/// The shapes in one part of the search, which then takes about a fifth of a millisecond.
const PART_SLOTS: u32 = 512;

/// What is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProblemKind {
    /// A check does not hold, or cannot be worked out.
    Check,
    /// A constraint has no verdict, and is not enforced because it does not fit.
    Waiting,
    /// An attribute has the error value.
    Error,
    /// A width, height or bore is below zero.
    Negative,
    /// A shape has no width or no height.
    Flat,
    /// The end of a branch is tied to a pipe sideways, and no longer reaches it.
    Branch,
    /// A valve or another fitting follows a pipe, and is no longer on it.
    Fitting,
    /// A pipe's end or a fitting is neither joined nor declared open, or is both.
    Loose,
    /// Two pipes leave a shape along one line, a run doubles back on itself, or two fittings take up one stretch of a pipe.
    Overlap,
    /// A run passes through the shape that it leaves, and no check watches for that.
    Through,
    /// Two people have each brought one deleted shape back, and this is the later of the two.
    Double,
}

impl ProblemKind {
    /// The word used for it in JSON and in names.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Check => "check",
            Self::Waiting => "waiting",
            Self::Error => "error",
            Self::Negative => "negative",
            Self::Flat => "flat",
            Self::Branch => "branch",
            Self::Fitting => "fitting",
            Self::Loose => "loose",
            Self::Overlap => "overlap",
            Self::Through => "through",
            Self::Double => "double",
        }
    }
}

/// The [declaration](Field::DECLARATIONS) that would end a problem, by its full name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Give it a reason.
    Declare(String),
    /// Empty it.
    Undeclare(String),
}

/// One entry in the problem list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// What is wrong.
    pub kind: ProblemKind,
    /// With what: the id of a check, a constraint or a fitting, or else the name of an attribute.
    pub subject: String,
    /// The identity of the check or constraint, or else of the first shape.
    pub id: Id,
    /// By how many micrometres, if that can be said.
    pub by: Option<i64>,
    /// The ids of the shapes concerned, the chief one first.
    pub shapes: Vec<String>,
    /// For a pipe's end or a fitting, where it is and the nearest place on its pipe, or the same place if it has none.
    pub gap: Option<[[i64; 2]; 2]>,
    /// For a pipe's end or a fitting, what to write if it is where it should be.
    pub remedy: Option<Remedy>,
    /// The same in words, without a full stop.
    pub message: String,
}

impl Problem {
    /// Its name, such as `check:k1`, which stays the same while it lasts, and which a release accepts it by.
    pub fn name(&self) -> String {
        format!("{}:{}", self.kind.as_str(), self.subject)
    }

    /// What the list is sorted by.
    pub fn order(&self) -> (ProblemKind, Id) {
        (self.kind, self.id)
    }

    pub(crate) fn of_check(check: &CheckView, outcome: Outcome) -> Option<Self> {
        let (by, how) = match outcome {
            Outcome::Holds => return None,
            Outcome::Misses(by) => (Some(by), format!("is out by {} mm", format_mm(by))),
            Outcome::TextsDiffer => (None, "does not hold".into()),
            Outcome::Fails => (None, "cannot be worked out".into()),
        };
        Some(Self {
            kind: ProblemKind::Check,
            subject: check.name().into(),
            id: check.id(),
            by,
            shapes: check.shapes().map(|shape| shape.name().into()).collect(),
            gap: None,
            remedy: None,
            message: format!("{:.160} {how}", check.rule()),
        })
    }
}

impl Layout {
    /// Every problem of a solved layout, by kind and then oldest first, which is the same order on every copy.
    pub fn problems(&self) -> Vec<Problem> {
        let mut found: Vec<_> = (0..self.problem_parts()).flat_map(|part| self.problems_in(part)).collect();
        found.sort_by_cached_key(Problem::order);
        found
    }

    /// How many parts the search for problems has, for a caller that must not be held up by all of it.
    pub fn problem_parts(&self) -> usize {
        (self.shape_slots() / PART_SLOTS) as usize + 1
    }

    /// The part that finds the problems whose first shape is in a slot.
    pub fn problem_part_of(slot: u32) -> usize {
        (slot / PART_SLOTS) as usize
    }

    /// The problems that one part finds. A problem stays in its part, and a stable sort of all the parts' by
    /// [`Problem::order`] gives the list.
    pub fn problems_in(&self, part: usize) -> Vec<Problem> {
        let slots = part as u32 * PART_SLOTS..self.shape_slots().min((part as u32 + 1) * PART_SLOTS);
        if slots.is_empty() {
            return Vec::new();
        }
        let checks = self.checks.first_in(slots.clone());
        let mut found: Vec<_> = checks.filter_map(|check| self.check_at(check).problem()).collect();
        found.extend(self.waiting.keys().filter(|_| part == 0).map(|&con| self.waiting_problem(con)));
        slots
            .filter(|&slot| self.is_occupied(slot))
            .for_each(|shape| self.find_problems_of(shape, &mut found));
        found
    }

    fn waiting_problem(&self, con: Con) -> Problem {
        let subject = self.constraint_name(con).into_owned();
        Problem {
            kind: ProblemKind::Waiting,
            message: format!(
                "the constraint {subject} is not enforced, since it does not fit with the others"
            ),
            subject,
            id: self.solver.priority(con),
            by: None,
            shapes: self.shapes_of(con).map(|shape| self.shapes.name(shape).into()).collect(),
            gap: None,
            remedy: None,
        }
    }

    /// A frame is a line, and a shape that has never been given a size is a point.
    fn flatness(&self, shape: u32) -> Option<Problem> {
        let sizes = [self.shapes.attr(shape, &Field::W)?, self.shapes.attr(shape, &Field::H)?];
        let (zero, what) =
            sizes.into_iter().zip(["width", "height"]).find(|it| self.solver.value(it.0) == 0)?;
        let id = self.shapes.id(shape);
        let is_given = |size| {
            self.solver.value(size) != 0
                || !self.solver.is_source(size)
                || self.solver.written(size).1.with_part(0) != id.with_part(0)
        };
        (self.shapes.kind(shape) != "frame" && sizes.into_iter().any(is_given)).then(|| Problem {
            kind: ProblemKind::Flat,
            subject: self.attr_name(zero),
            id,
            by: None,
            shapes: vec![self.shapes.name(shape).into()],
            gap: None,
            remedy: None,
            message: format!("{} has no {what}", self.shapes.name(shape)),
        })
    }

    pub(crate) fn find_problems_of(&self, shape: u32, found: &mut Vec<Problem>) {
        found.extend(self.double_problem(shape));
        for (field, attr) in self.shapes.attrs(shape) {
            let raw = self.solver.value(attr);
            let is_error = raw == ERROR || !(field.is_text() || in_range(raw));
            if !(is_error || raw < 0 && matches!(field, Field::W | Field::H | Field::Bore)) {
                continue;
            }
            let subject = self.attr_name(attr);
            let (kind, by, message) = if is_error {
                (ProblemKind::Error, None, format!("the value of {subject} is an error"))
            } else {
                (ProblemKind::Negative, Some(-raw), format!("{subject} is {} mm, below zero", format_mm(raw)))
            };
            let shapes = vec![self.shapes.name(shape).into()];
            found.push(Problem {
                kind,
                subject,
                id: self.shapes.id(shape),
                by,
                shapes,
                gap: None,
                remedy: None,
                message,
            });
        }
        found.extend(self.flatness(shape));
        found.extend(self.parts_of(shape).filter_map(|part| self.problem_at(part)));
        let ends = self.parts_of(shape).filter(|part| part.is_end());
        found.extend(ends.filter_map(|end| self.fold(end)));
        let guests = self.guests(shape);
        self.find_overlaps(shape, &guests, found);
        found.extend(guests.into_iter().filter_map(|guest| self.passage(shape, guest)));
    }
}
