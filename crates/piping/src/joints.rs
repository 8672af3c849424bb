//! What pipe ends and fittings are joined to, and those that lie on top of each other.
//!
//! A *mount*, such as `start_on`, is a text that names what the end or the fitting was put on.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Field, Value};
use loft_solver::Attr;

use crate::astray::{ENDS, Point, distance, is_fitting};
use crate::{MOUNTS, Plant, Problem, ProblemKind};

/// A port's place is rounded once by whoever chose it and once by the layout.
const ROUNDING: i64 = 2;

static CORNER: [Field; 2] = [Field::X, Field::Y];

/// A pipe's start or end, or a fitting.
#[derive(Clone, Copy)]
pub(crate) struct Part {
    pub shape: u32,
    /// Its place in [`MOUNTS`].
    pub index: usize,
}

impl Part {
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

    /// The parts of a shape whose mounts name something, each with the mount and that name.
    fn mounted(self, shape: u32) -> impl Iterator<Item = (Part, Attr, String)> {
        self.raw().further_attrs(shape).filter_map(move |(field, attr)| {
            let Field::Text(name) = field else { return None };
            let index = MOUNTS.iter().position(|mount| *mount == &**name)?;
            let part = self.parts_of(shape).find(|part| part.index == index)?;
            let Value::Text(host) = self.raw().shown(attr) else { return None };
            (!host.is_empty()).then_some((part, attr, host))
        })
    }

    /// The other shapes in the constraints on one coordinate of a part, each with whether it may move that.
    fn tied_on(self, part: Part, axis: usize) -> impl Iterator<Item = (u32, bool)> {
        let (solver, own) = (self.solver(), self.raw().attr(part.shape, &part.position()[axis]));
        let ties = own.into_iter().flat_map(|own| solver.constraints_at(own).map(move |con| (own, con)));
        ties.flat_map(move |(own, con)| {
            let moves = self.ties_to_another(con, own) && (part.is_end() || solver.adjustable(con) == 1);
            let others = solver.terms(con).map(|term| solver.owner(term));
            others.filter(move |&other| other != part.shape).map(move |other| (other, moves))
        })
    }

    fn holds_on(self, part: Part, host: u32, axis: usize) -> bool {
        self.tied_on(part, axis).any(|tie| tie == (host, true))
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

    /// The shapes that a part is joined to: a constraint ties it to each, and it touches each.
    pub(crate) fn hosts(self, part: Part) -> impl Iterator<Item = u32> {
        let tied = (0..2).flat_map(move |axis| self.tied_on(part, axis)).map(|(host, _)| host);
        tied.filter(move |&host| self.touches(part, host) && (!part.is_end() || self.is_held_by(part, host)))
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
            let ([low, high], [from, to]) = (self.body(part.shape)?, self.body(host)?);
            self.nearest_on(host, low)?;
            let is_near = (0..2).all(|it| low[it] <= to[it] + ROUNDING && from[it] <= high[it] + ROUNDING);
            Some(is_near && !(0..2).all(|it| from[it] < low[it] && high[it] < to[it]))
        };
        host != part.shape && meets() == Some(true)
    }

    /// The low and high corners of a shape that is not a pipe.
    pub(crate) fn body(self, shape: u32) -> Option<[Point; 2]> {
        let (corner, size) = (self.pair(shape, &CORNER)?, self.pair(shape, &[Field::W, Field::H])?);
        Some([i64::min, i64::max].map(|pick| [0, 1].map(|axis| corner[axis] + pick(size[axis], 0))))
    }

    /// Where an end is, or the middle of a fitting.
    pub(crate) fn spot(self, part: Part) -> Option<Point> {
        if part.is_end() {
            return self.pair(part.shape, part.position());
        }
        self.body(part.shape).map(|[low, high]| [0, 1].map(|axis| low[axis].midpoint(high[axis])))
    }

    pub(crate) fn nearest_on(self, shape: u32, to: Point) -> Option<Point> {
        match self.raw().kind(shape) {
            PIPE_KIND => Some(self.line(shape)?.nearest(to).0),
            "text" | "frame" => None,
            _ => self.body(shape).map(|[low, high]| [0, 1].map(|axis| to[axis].clamp(low[axis], high[axis]))),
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
            Some(gap <= ROUNDING || is_held_short())
        };
        judge().unwrap_or(false)
    }

    /// The parts with mounts that are tied to a shape and are on it. Each can follow the shape's position.
    pub(crate) fn guests(self, host: u32) -> Vec<(Part, Attr)> {
        let solver = self.solver();
        let positions = self.raw().attrs(host).take(if self.raw().kind(host) == PIPE_KIND { 4 } else { 2 });
        let ties = positions.flat_map(|(_, attr)| solver.constraints_at(attr));
        // Which of these comes first is only how the constraint was written.
        let terms = ties.flat_map(|con| solver.terms(con).take(solver.adjustable(con)));
        let followers = terms.map(|term| solver.owner(term)).filter(|&other| other != host);
        let mut guests: Vec<_> = followers.filter(|&other| self.mounted(other).next().is_some()).collect();
        guests.sort_unstable_by_key(|&guest| self.raw().shape_id(guest));
        guests.dedup();
        let parts = guests.into_iter().flat_map(|guest| self.mounted(guest));
        parts.map(|(part, mount, _)| (part, mount)).filter(|&(part, _)| self.is_on(part, host)).collect()
    }

    /// Whether an end is tied to the second end of a pipe with no length, which is another place than its first.
    fn is_at_far_end_of_point(self, part: Part, host: u32) -> bool {
        let is_tied = || {
            let (own, far) =
                (self.raw().attr(part.shape, &part.position()[0])?, self.raw().attr(host, &ENDS[1][0])?);
            Some(
                self.solver().constraints_at(own).any(|con| self.solver().terms(con).any(|term| term == far)),
            )
        };
        self.pair(host, &ENDS[0]) == self.pair(host, &ENDS[1]) && is_tied() == Some(true)
    }

    /// Adds the pipes that leave a shape at one place in one direction, and the fittings that overlap on it. The tools
    /// keep clear of what they can see, so these come from people who had not seen each other's work.
    pub(crate) fn find_overlaps(self, host: u32, guests: &[(Part, Attr)], found: &mut Vec<Problem>) {
        // Each is a line, and the stretch of it that the part takes up.
        let stretch = |(part, mount): (Part, Attr)| {
            let (line, span) = if part.is_end() {
                let [at, far] = [part.index, 1 - part.index].map(|end| self.pair(part.shape, &ENDS[end]));
                let (at, far) = at.zip(far).filter(|(at, far)| at != far)?;
                let axis = self.line(part.shape)?.heading()?;
                (Some((at, axis, far[axis] > at[axis], self.is_at_far_end_of_point(part, host))), [0, 1])
            } else {
                let axis = self.line(host)?.heading()?;
                self.holds_on(part, host, 1 - axis).then_some(())?;
                (None, self.body(part.shape)?.map(|corner| corner[axis]))
            };
            Some((line, span, part, mount))
        };
        let mut taken: Vec<_> = guests.iter().copied().filter_map(stretch).collect();
        taken.sort_by_key(|&(line, span, ..)| (line, span));
        let mut reached = None;
        for (line, [from, to], part, mount) in taken {
            let under = reached.filter(|&(same, end, _)| same == line && from < end);
            if let Some((.., other)) = under.filter(|&(.., other)| !self.has_broken_check(part.shape, other))
            {
                let shapes = [host, part.shape, other].map(|shape| self.raw().shape_name(shape).into_owned());
                let [on, own, other] = &shapes;
                let at = if part.is_end() { "where they join" } else { "on" };
                found.push(Problem {
                    kind: ProblemKind::Overlap,
                    message: format!("{own} lies over {other} {at} {on}"),
                    subject: self.raw().attr_name(mount),
                    id: self.raw().shape_id(host),
                    by: None,
                    shapes: shapes.into(),
                    gap: self.spot(part).map(|at| [at, at]),
                    remedy: None,
                });
            }
            reached = under.filter(|&(_, end, _)| end > to).or(Some((line, to, part.shape)));
        }
    }
}
