//! Branches and fittings that have come off their pipes.
//!
//! Each is tied to its pipe in a way that lets it slide, so every constraint still holds when it slides past the end.

use loft_layout::raw::Outcome;
use loft_layout::raw::PIPE_KIND;
use loft_layout::{CheckView, Field, format_mm};
use loft_solver::{Attr, Con, in_range};

use crate::contacts::EXACTLY;
use crate::geometry::{Line, Point, distance};
use crate::joints::Part;
use crate::memo::recall;
use crate::{OFFSETS, Plant, Problem, ProblemKind, Remedy};

/// The fields of a pipe's start and end, by axis.
pub(crate) static ENDS: [[Field; 2]; 2] = [[Field::X1, Field::Y1], [Field::X2, Field::Y2]];

/// Whether a kind of shape belongs on the line of a pipe, and not beside it as a label does.
pub(crate) fn is_fitting(kind: &str) -> bool {
    matches!(kind, "flange" | "tee" | "pump") || kind.ends_with("valve")
}

/// An end or a fitting that has come off a shape.
pub(crate) struct Astray {
    pub kind: ProblemKind,
    pub subject: String,
    /// Its own shape, and the other.
    pub shapes: [u32; 2],
    /// Where it is, and the nearest place on the other.
    pub gap: [Point; 2],
}

impl<'a> Plant<'a> {
    /// Two of a shape's numbers, unless one is an error.
    pub(crate) fn pair(self, shape: u32, fields: &[Field; 2]) -> Option<Point> {
        let number =
            |field| Some(self.solver().value(self.raw().attr(shape, field)?)).filter(|&it| in_range(it));
        Some([number(&fields[0])?, number(&fields[1])?])
    }

    pub(crate) fn line(self, pipe: u32) -> Option<Line> {
        recall!(self, pipe, Option<Line>, || {
            Some(Line([self.pair(pipe, &ENDS[0])?, self.pair(pipe, &ENDS[1])?]))
        })
    }

    /// A branch or a fitting that has slid off the pipe that it is tied to.
    pub(crate) fn astray(self, part: Part) -> Option<Astray> {
        if part.is_end() { self.loose_branch(part.shape, part.index) } else { self.loose_fitting(part.shape) }
    }

    /// An end that is held in line with pipes across it, is free to slide along them, and is on none of them.
    fn loose_branch(self, branch: u32, end: usize) -> Option<Astray> {
        let line = self.line(branch)?;
        let (axis, at) = (line.heading()?, line.0[end]);
        let (held, sliding) =
            (self.raw().attr(branch, &ENDS[end][axis])?, self.raw().attr(branch, &ENDS[end][1 - axis])?);
        if self.solver().constraints_at(sliding).any(|con| self.ties_to_another(con, sliding)) {
            return None;
        }
        let across = |con: Con| {
            let mut others = self.solver().terms(con).filter(|&term| term != held);
            let (Some(side), None) = (others.next(), others.next()) else { return None };
            let (pipe, field) = self.raw().place(side);
            let line = self.line(pipe).filter(|line| pipe != branch && line.heading() == Some(1 - axis))?;
            let (nearest, _) = line.nearest(at);
            (ENDS.iter().any(|end| end[axis] == *field) && nearest[axis] == at[axis])
                .then_some((pipe, nearest))
        };
        let (pipe, nearest) = self.closest(at, self.solver().constraints_at(held).filter_map(across))?;
        let (kind, shapes) = (ProblemKind::Branch, [branch, pipe]);
        (nearest != at).then(|| Astray {
            kind,
            subject: self.raw().attr_name(held),
            shapes,
            gap: [at, nearest],
        })
    }

    /// Whether a constraint may move an attribute because of another shape.
    pub(crate) fn ties_to_another(self, con: Con, attr: Attr) -> bool {
        let solver = self.solver();
        solver.terms(con).take(solver.adjustable(con)).any(|term| term == attr)
            && solver.terms(con).any(|term| solver.owner(term) != solver.owner(attr))
    }

    /// A fitting that follows some pipes one way, and is on none of them. It is on one whose line passes through it,
    /// and if it is placed by both of the pipe's ends, its middle must lie between them. One that was put on a pipe
    /// and keeps the height of one end is left behind when that pipe slopes.
    fn loose_fitting(self, fitting: u32) -> Option<Astray> {
        let (corner, size) =
            (self.pair(fitting, &[Field::X, Field::Y])?, self.pair(fitting, &[Field::W, Field::H])?);
        let middle = [0, 1].map(|axis| corner[axis] + size[axis] / 2);
        let mut pipes = Vec::new();
        for (axis, field) in [Field::X, Field::Y].iter().enumerate() {
            let (solver, own) = (self.solver(), self.raw().attr(fitting, field)?);
            let follows = |&con: &Con| solver.adjustable(con) == 1 && solver.term(con, 0) == own;
            for con in solver.constraints_at(own).filter(follows) {
                for pipe in solver.terms(con).map(|term| solver.owner(term)) {
                    let reads = |end: &[Field; 2]| {
                        solver.terms(con).any(|term| self.raw().attr(pipe, &end[axis]) == Some(term))
                    };
                    if self.raw().kind(pipe) == PIPE_KIND && ENDS.iter().any(reads) {
                        pipes.push((pipe, self.line(pipe)?.nearest(middle), ENDS.iter().all(reads)));
                    }
                }
            }
        }
        let is_on = |&(pipe, (nearest, is_beyond), _): &(u32, (Point, bool), bool)| {
            let is_inside =
                (0..2).all(|axis| (nearest[axis] - middle[axis]).abs() <= (size[axis].abs() + 1) / 2);
            let rides = pipes.iter().any(|other| other.0 == pipe && other.2);
            let is_left_behind = || {
                distance(nearest, middle) > EXACTLY
                    && self.line(pipe).is_some_and(|line| line.heading().is_none())
                    && self.mount_of(Part::fitting(fitting)) == Some(&self.raw().shape_name(pipe))
            };
            is_inside
                && if rides {
                    !(is_beyond && distance(nearest, middle) > 1)
                } else {
                    is_beyond || !is_left_behind()
                }
        };
        if pipes.iter().any(is_on) {
            return None;
        }
        let (pipe, nearest) =
            self.closest(middle, pipes.iter().map(|&(pipe, (nearest, _), _)| (pipe, nearest)))?;
        let (kind, subject) = (ProblemKind::Fitting, self.raw().shape_name(fitting).into());
        Some(Astray { kind, subject, shapes: [fitting, pipe], gap: [middle, nearest] })
    }

    /// An offset that a seated fitting has and nothing reads. An old editor or script has meant to move the fitting by it.
    pub(crate) fn unread_offset(self, fitting: u32) -> Option<Problem> {
        let pipe = is_fitting(self.raw().kind(fitting)).then(|| self.pipe_seating(fitting))??;
        let mut offsets = OFFSETS.iter().filter_map(|name| self.raw().attr_named(fitting, name));
        let (field, _) =
            offsets.find(|it| !it.0.is_text() && self.solver().constraints_at(it.1).next().is_none())?;
        let (own, field) = (self.raw().shape_name(fitting), field.name());
        let message =
            format!("{own} has been given a {field}, which no longer places it: move it, and empty that");
        Some(self.between(ProblemKind::Fitting, &[fitting, pipe], self.spot(Part::fitting(fitting)), message))
    }

    /// Of some pipes, each with its nearest place to a point, the nearest and then the oldest.
    fn closest(self, at: Point, pipes: impl Iterator<Item = (u32, Point)>) -> Option<(u32, Point)> {
        pipes.min_by_key(|&(pipe, nearest)| (distance(at, nearest), self.raw().shape_id(pipe)))
    }

    pub(crate) fn checks_between(self, shape: u32, other: u32) -> impl Iterator<Item = CheckView<'a>> {
        let checks = self.layout.shape_at(shape).into_iter().flat_map(|shape| shape.checks());
        checks.filter(move |check| check.shapes().any(|it| it.slot() == other))
    }

    /// A relation does not count: it says nothing of how the two meet, and a release may accept it.
    pub(crate) fn has_broken_check(self, shape: u32, other: u32) -> bool {
        self.checks_between(shape, other).any(|it| it.outcome() != Outcome::Holds && it.kept().is_none())
    }

    /// `None` if a broken check on the two shapes says so already.
    pub(crate) fn report(self, astray: Astray, remedy: Option<Remedy>) -> Option<Problem> {
        let Astray { kind, subject, shapes, gap } = astray;
        if self.has_broken_check(shapes[0], shapes[1]) {
            return None;
        }
        let (id, by) = (self.raw().shape_id(shapes[0]), distance(gap[0], gap[1]));
        let [own, pipe] = shapes.map(|shape| self.raw().shape_name(shape).into_owned());
        let what = if self.raw().kind(shapes[0]) == PIPE_KIND { "ends" } else { "is" };
        let its = if self.raw().kind(shapes[1]) == PIPE_KIND { "its pipe " } else { "" };
        let message = format!("{own} {what} {} mm off {its}{pipe}", format_mm(by));
        Some(Problem {
            kind,
            subject,
            id,
            by: Some(by),
            shapes: vec![own, pipe],
            gap: Some(gap),
            remedy,
            message,
        })
    }
}
