//! What pipe ends and fittings are joined to.
//!
//! A *mount*, such as `start_on`, is a text that names what the end or the fitting was put on.

use loft_layout::Field;
use loft_layout::raw::PIPE_KIND;

use crate::astray::{ENDS, is_fitting};
use crate::geometry::{Body, Point, ROUNDING, distance};
use crate::memo::recall;
use crate::{Plant, SEAT};

static CORNER: [Field; 2] = [Field::X, Field::Y];

/// The most fittings that are followed from one to the next.
const MOST_IN_A_ROW: usize = 64;

/// A pipe's start or end, or a fitting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Part {
    pub shape: u32,
    /// Its place in [`MOUNTS`](crate::MOUNTS).
    pub index: usize,
}

impl Part {
    pub(crate) fn fitting(shape: u32) -> Self {
        Self { shape, index: ENDS.len() }
    }

    /// The other end of its pipe.
    pub(crate) fn opposite(self) -> Self {
        Self { index: 1 - self.index, ..self }
    }

    /// One number for it and another shape. No layout has 2^30 slots.
    fn with(self, other: u32) -> u64 {
        u64::from(self.shape) << 34 | (self.index as u64) << 32 | u64::from(other)
    }

    fn position(self) -> &'static [Field; 2] {
        ENDS.get(self.index).unwrap_or(&CORNER)
    }

    pub(crate) fn is_end(self) -> bool {
        self.index < ENDS.len()
    }
}

impl Plant<'_> {
    pub(crate) fn parts_of(self, shape: u32) -> impl Iterator<Item = Part> + use<> {
        let indices = match self.raw().kind(shape) {
            PIPE_KIND => 0..2,
            kind if is_fitting(kind) => 2..3,
            _ => 0..0,
        };
        indices.map(move |index| Part { shape, index })
    }

    /// Whether a constraint that names another shape may move one coordinate of a part.
    pub(crate) fn holds_on(self, part: Part, host: u32, axis: usize) -> bool {
        let (solver, own) = (self.solver(), self.raw().attr(part.shape, &part.position()[axis]));
        let holds = |own, con| {
            (part.is_end() || solver.adjustable(con) == 1)
                && solver.terms(con).take(solver.adjustable(con)).any(|term| term == own)
                && solver.terms(con).any(|term| solver.owner(term) == host)
        };
        host != part.shape && own.is_some_and(|own| solver.constraints_at(own).any(|con| holds(own, con)))
    }

    /// A valve that rides up to the end of its pipe does not hold that end. All else that it is tied to and on does.
    fn is_held_by(self, part: Part, host: u32) -> bool {
        self.raw().kind(host) == PIPE_KIND
            || (0..2).any(|axis| self.holds_on(part, host, axis))
            || !self.rides(host, part.shape)
    }

    /// Whether a shape is placed by both ends of a pipe.
    pub(crate) fn rides(self, rider: u32, pipe: u32) -> bool {
        (0..2).any(|axis| {
            let ends = ENDS.each_ref().map(|end| self.raw().attr(pipe, &end[axis]));
            let own = self.raw().attr(rider, &CORNER[axis]);
            let mut ties = own.into_iter().flat_map(|own| self.solver().constraints_at(own));
            ties.any(|con| ends.iter().all(|&end| self.solver().terms(con).any(|term| Some(term) == end)))
        })
    }

    /// The pipe along which a fitting is placed by its [distance](SEAT).
    pub(crate) fn pipe_seating(self, fitting: u32) -> Option<u32> {
        let (solver, (_, seat)) = (self.solver(), self.raw().attr_named(fitting, SEAT)?);
        let mut named =
            solver.constraints_at(seat).flat_map(|con| solver.terms(con)).map(|it| solver.owner(it));
        named.find(|&it| self.raw().kind(it) == PIPE_KIND && self.rides(fitting, it))
    }

    /// The other shapes in the constraints on a part's position.
    pub(crate) fn tied_to(self, part: Part) -> impl Iterator<Item = u32> {
        let (solver, own) =
            (self.solver(), part.position().iter().filter_map(move |it| self.raw().attr(part.shape, it)));
        let terms =
            own.flat_map(move |own| solver.constraints_at(own)).flat_map(move |con| solver.terms(con));
        terms.map(move |term| solver.owner(term)).filter(move |&other| other != part.shape)
    }

    /// The shapes that a part is joined to: a constraint ties it to each, and it touches each.
    pub(crate) fn hosts(self, part: Part) -> impl Iterator<Item = u32> {
        self.tied_to(part).filter(move |&host| self.is_at(part, host))
    }

    /// A shape that a part is joined to, unless the part is meant to be in a pipe and leads nowhere. Any other
    /// fitting may end a pipe, as a sea chest or a blind flange does.
    pub(crate) fn host_of(self, part: Part) -> Option<u32> {
        let is_in_line =
            || !part.is_end() && (self.raw().kind(part.shape) == "tee" || self.mount_of(part).is_some());
        self.hosts(part).next().filter(|_| !(is_in_line() && self.is_dead_end(part.shape)))
    }

    /// Whether a fitting, with those that are joined to it, reaches nothing but one end of one pipe.
    fn is_dead_end(self, fitting: u32) -> bool {
        let leads_on = |shape| is_fitting(self.raw().kind(shape)) && self.raw().kind(shape) != "pump";
        let (mut parts, mut done) = (vec![Part::fitting(fitting)], 0);
        while let Some(&part) = parts.get(done) {
            for host in self.hosts(part) {
                let is_pipe = self.raw().kind(host) == PIPE_KIND;
                let next = self.parts_of(host).filter(|&it| !is_pipe || self.is_joined_to(it, part.shape));
                let next = Vec::from_iter(next);
                if next.is_empty() || !(is_pipe || leads_on(host)) {
                    return false;
                }
                next.into_iter().for_each(|it| parts.extend((!parts.contains(&it)).then_some(it)));
                if parts.len() > MOST_IN_A_ROW || parts.iter().filter(|it| it.is_end()).count() > 1 {
                    return false;
                }
            }
            done += 1;
        }
        leads_on(fitting)
    }

    pub(crate) fn is_joined_to(self, part: Part, host: u32) -> bool {
        self.tied_to(part).any(|it| it == host) && self.is_at(part, host)
    }

    fn is_at(self, part: Part, host: u32) -> bool {
        recall!(self, part.with(host), bool, || {
            self.touches(part, host) && (!part.is_end() || self.is_held_by(part, host))
        })
    }

    /// A fitting touches a pipe that it is on or that ends on it, and a shape that it meets and is not wholly inside.
    pub(crate) fn touches(self, part: Part, host: u32) -> bool {
        if part.is_end() {
            return self.is_on(part, host);
        }
        if self.raw().kind(host) == PIPE_KIND {
            return self.is_on(part, host) || self.parts_of(host).any(|end| self.is_on(end, part.shape));
        }
        let meets = || {
            let ([low, high], [from, to]) = (self.body(part.shape)?.bounds, self.body(host)?.bounds);
            self.nearest_on(host, low)?;
            let is_near = (0..2).all(|it| low[it] <= to[it] + ROUNDING && from[it] <= high[it] + ROUNDING);
            Some(is_near && !(0..2).all(|it| from[it] < low[it] && high[it] < to[it]))
        };
        host != part.shape && meets() == Some(true)
    }

    /// A shape that is not a pipe, unless one of its numbers is an error.
    pub(crate) fn body(self, shape: u32) -> Option<Body> {
        recall!(self, shape, Option<Body>, || {
            let (corner, size) = (self.pair(shape, &CORNER)?, self.pair(shape, &[Field::W, Field::H])?);
            let bounds =
                [i64::min, i64::max].map(|pick| [0, 1].map(|axis| corner[axis] + pick(size[axis], 0)));
            Some(Body { bounds, is_round: matches!(self.raw().kind(shape), "pump" | "ellipse") })
        })
    }

    /// Where an end is, or the middle of a fitting.
    pub(crate) fn spot(self, part: Part) -> Option<Point> {
        if part.is_end() {
            return self.pair(part.shape, part.position());
        }
        self.body(part.shape).map(Body::middle)
    }

    pub(crate) fn nearest_on(self, shape: u32, to: Point) -> Option<Point> {
        match self.raw().kind(shape) {
            PIPE_KIND => Some(self.line(shape)?.nearest(to).0),
            "text" | "frame" => None,
            _ => self.body(shape).map(|body| body.nearest(to)),
        }
    }

    pub(crate) fn is_on(self, part: Part, host: u32) -> bool {
        let judge = || {
            let at = self.spot(part).filter(|_| part.is_end() || self.raw().kind(host) == PIPE_KIND)?;
            let nearest = self.nearest_on(host, at).filter(|_| host != part.shape)?;
            if !part.is_end() {
                // It is on the pipe's centre line, or else is held across the pipe, or stands at an end of it.
                let is_inside = distance(nearest, self.nearest_on(part.shape, nearest)?) <= ROUNDING;
                let is_placed =
                    (0..2).all(|axis| self.holds_on(part, host, axis)) || self.line(host)?.nearest(at).1;
                return Some(distance(at, nearest) <= ROUNDING || (is_inside && is_placed));
            }
            // An imported line may stop a little short of its shape, and is held there.
            let (gap, bore) = (distance(at, nearest), self.raw().attr(part.shape, &Field::Bore)?);
            let is_held_short =
                || gap / 2 <= self.solver().value(bore) && (0..2).all(|axis| self.holds_on(part, host, axis));
            Some((gap <= ROUNDING || is_held_short()) && self.is_level_with(part, host, gap))
        };
        judge().unwrap_or(false)
    }
}
