//! Heights. A pipe's are `z1` and `z2`, and one that is left out is 0. A fitting's is `z`, or else that of its pipes.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Attr, Field, Reading, Value, attribute_name, format_mm, parse_mm};

use crate::contacts::EXACTLY;
use crate::geometry::{Point, ROUNDING};
use crate::joints::Part;
use crate::memo::recall;
use crate::nearby::Nearby;
use crate::space::{Run, Spot, rounded};
use crate::{Plant, Problem, ProblemKind};

/// The heights of a pipe's start, a pipe's end and any other shape.
pub const HEIGHTS: [&str; 3] = ["z1", "z2", "z"];

impl Run {
    /// Its height where it is abreast of a point of the drawing, or would be. A riser has no one height.
    pub fn height_at(self, point: Point) -> Option<i64> {
        let (plan, rise) = (self.plan(), i128::from(self.rise()));
        let risen = || rounded(rise * i128::from(plan.along(point)), plan.length().into());
        (!self.is_riser()).then(|| self.0[0][2] + if rise == 0 { 0 } else { risen() })
    }

    /// The heights of its lower and its higher end.
    pub fn heights(self) -> [i64; 2] {
        [i64::min, i64::max].map(|pick| pick(self.0[0][2], self.0[1][2]))
    }

    /// How far a spot is above it, or if that is negative, below.
    fn below(self, [x, y, z]: Spot) -> i64 {
        let [low, high] = self.heights();
        z - self.height_at([x, y]).unwrap_or(z).clamp(low, high)
    }
}

fn above_or_below(by: i64) -> String {
    format!("{} mm {}", format_mm(by.abs()), if by > 0 { "above" } else { "below" })
}

impl Plant<'_> {
    #[inline]
    pub(crate) fn has_heights(self) -> bool {
        self.layout.reads(Reading::Heights)
    }

    /// Whether an attribute is the height of a pipe's end, which is 0 until it is given one.
    pub(crate) fn is_height(self, field: &Field, attr: Attr) -> bool {
        self.has_heights()
            && HEIGHTS[..2].contains(&field.name())
            && self.raw().kind(self.solver().owner(attr)) == PIPE_KIND
    }

    /// The height that a part has been given, if any, unless that is no length. A list may have made a text of it.
    fn stated_height(self, part: Part) -> Option<Option<i64>> {
        let attr = self.has_heights().then(|| self.raw().attr_named(part.shape, HEIGHTS[part.index]));
        match attr.flatten().map(|(_, attr)| self.raw().shown(attr)) {
            None => Some(None),
            Some(Value::Number(height)) => Some(Some(height)),
            Some(Value::Text(text)) if text.trim().is_empty() => Some(None),
            Some(Value::Text(text)) => parse_mm(text.trim()).ok().map(Some),
            Some(_) => None,
        }
    }

    /// A pipe's centre line, unless one of its numbers is an error.
    pub(crate) fn run(self, pipe: u32) -> Option<Run> {
        recall!(self, pipe, Option<Run>, || {
            let line = self.line(pipe)?;
            let end = |index: usize| {
                let [x, y] = line.0[index];
                Some([x, y, self.stated_height(Part { shape: pipe, index })?.unwrap_or(0)])
            };
            Some(Run([end(0)?, end(1)?]))
        })
    }

    pub(crate) fn is_riser(self, pipe: u32) -> bool {
        self.has_heights() && self.run(pipe).is_some_and(Run::is_riser)
    }

    /// Whether an end, which the drawing has so far from a shape, is no further from it in space. Equipment has no one height.
    pub(crate) fn is_level_with(self, end: Part, host: u32, gap: i64) -> bool {
        let is_apart = || match self.raw().kind(host) {
            PIPE_KIND => {
                Some(self.run(host)?.distance_to(self.run(end.shape)?.0[end.index]) > gap + ROUNDING)
            }
            // The drawing has a fitting on a riser over both ends of that.
            _ => {
                let riser = self.run(end.shape).filter(|run| run.is_riser())?;
                let height = self.stated_height(Part::fitting(host))??;
                let length = self.body(host)?.size()[self.facing(host, &[])? % 2];
                Some((riser.0[end.index][2] - height).abs() > length / 2 + ROUNDING)
            }
        };
        !self.has_heights() || is_apart() != Some(true)
    }

    /// The height of a fitting's middle, given the pipes that it is tied to.
    pub(crate) fn height_of(self, fitting: u32, tied: &[u32]) -> Option<i64> {
        let part = Part::fitting(fitting);
        self.stated_height(part)?.or_else(|| {
            let (middle, mut tied) = (self.spot(part)?, tied.to_vec());
            tied.sort_unstable_by_key(|&pipe| self.precedence(pipe));
            let at_its_end = |&riser: &u32| {
                let mut ends = self.parts_of(riser).filter(|&end| self.is_joined_to(end, fitting));
                let mounted = self
                    .parts_of(riser)
                    .find(|&it| self.mount_of(it) == Some(&self.raw().shape_name(fitting)));
                let end = mounted
                    .or(ends.next().filter(|_| ends.next().is_none() && !self.rides(fitting, riser)))?;
                Some(self.run(riser)?.0[end.index][2])
            };
            let on_its_line = tied.iter().find_map(|&pipe| self.run(pipe)?.height_at(middle));
            on_its_line.or_else(|| tied.iter().find_map(at_its_end))
        })
    }

    /// Leaves out the pipes that pass over or under a fitting.
    pub(crate) fn keep_level_with(self, fitting: u32, tied: &[u32], pipes: &mut Vec<u32>) {
        if self.has_heights()
            && !pipes.is_empty()
            && let Some((at, z)) = self.spot(Part::fitting(fitting)).zip(self.height_of(fitting, tied))
        {
            pipes.retain(|&pipe| !self.passes_clear_of(pipe, at, z));
        }
    }

    /// Whether a pipe's bore is all above or below a height at a point.
    pub(crate) fn passes_clear_of(self, pipe: u32, at: Point, z: i64) -> bool {
        let own = self.run(pipe).and_then(|run| run.height_at(at));
        own.is_some_and(|own| (own - z).abs() > self.radius(pipe) + ROUNDING)
    }

    /// Whether two pipes that the drawing has at one point are more than so far above each other there.
    pub(crate) fn are_stacked(self, pipes: [u32; 2], at: Point, reach: i64) -> bool {
        let heights = || pipes.map(|pipe| self.run(pipe)?.height_at(at));
        self.has_heights()
            && matches!(heights(), [Some(one), Some(other)] if (one - other).abs() > reach + ROUNDING)
    }

    /// Whether all of a pipe is more than its bore above or below an end. Nothing says how tall equipment is.
    pub(crate) fn has_left_the_height_of(self, end: Part, pipe: u32) -> bool {
        let runs = self.has_heights().then(|| self.run(end.shape).zip(self.run(pipe))).flatten();
        runs.is_some_and(|(first, run)| {
            let (height, [low, high]) = (first.0[end.index][2], run.heights());
            (height - height.clamp(low, high)).abs() > 2 * self.radius(pipe)
        })
    }

    /// Where one riser runs inside another.
    pub(crate) fn shared_by_risers(self, pipes: [u32; 2], reach: i64) -> Option<Point> {
        let [one, other] = pipes.map(|pipe| self.is_riser(pipe).then(|| self.run(pipe))?);
        let (one, other) = (one?, other?);
        let ([low, high], [from, to]) = (one.heights(), other.heights());
        (one.offset_of(other.0[0]) <= reach + ROUNDING && high.min(to) - low.max(from) > ROUNDING)
            .then(|| one.plan().0[0])
    }

    fn height_problem(self, part: Part, others: &[u32], by: Option<i64>, message: String) -> Problem {
        let shapes = [&[part.shape], others].concat();
        let subject = attribute_name(&self.raw().shape_name(part.shape), HEIGHTS[part.index]);
        Problem { subject, by, ..self.between(ProblemKind::Height, &shapes, self.spot(part), message) }
    }

    /// An end that is joined to nothing, and would be if it were at the height of a pipe that it is tied to.
    pub(crate) fn step_at(self, end: Part) -> Option<Problem> {
        let spot = (self.has_heights() && end.is_end()).then(|| self.run(end.shape))??.0[end.index];
        let step = |pipe| {
            let run = (self.raw().kind(pipe) == PIPE_KIND).then(|| self.run(pipe))??;
            run.plan().has([spot[0], spot[1]]).then(|| (run.below(spot), pipe))
        };
        let steps = self.tied_to(end).filter_map(step).filter(|it| it.0 != 0);
        let (by, pipe) = steps.min_by_key(|&(by, pipe)| (by.abs(), self.raw().shape_id(pipe)))?;
        let [own, other] = [end.shape, pipe].map(|shape| self.raw().shape_name(shape));
        let message = format!(
            "{own} ends {} {other}: give both one height, or put a riser between them",
            above_or_below(by)
        );
        Some(self.height_problem(end, &[pipe], Some(by.abs()), message))
    }

    /// A height that is a word, and a fitting that is not at the height of its pipes.
    pub(crate) fn misplacement(self, index: &dyn Nearby, part: Part) -> Option<Problem> {
        let own = self.has_heights().then(|| self.raw().shape_name(part.shape))?;
        if self.stated_height(part).is_none() {
            let text = self.text_named(part.shape, HEIGHTS[part.index])?;
            let message =
                format!("{} is “{text:.40}”, which is no height", attribute_name(&own, HEIGHTS[part.index]));
            return Some(self.height_problem(part, &[], None, message));
        }
        // A pump's nozzles are at any height.
        let middle = (!part.is_end() && self.raw().kind(part.shape) != "pump").then(|| self.spot(part))??;
        let berths = self.berths(index, part.shape);
        let height = self.height_of(part.shape, &Vec::from_iter(berths.iter().map(|it| it.0)));
        berths.iter().find_map(|&(pipe, berth)| {
            let (run, other) = (self.run(pipe)?, self.raw().shape_name(pipe));
            let by = match (height, run.height_at(middle), berth) {
                (Some(height), Some(own), _) => height - own,
                (Some(height), None, Some(berth)) if !berth.touches(run) => {
                    run.below([middle[0], middle[1], height])
                }
                (_, _, Some(_)) => 0,
                (None, ..) => {
                    let message = format!("{own} is on the riser {other}, and needs a height");
                    return run.is_riser().then(|| self.height_problem(part, &[pipe], None, message));
                }
                (Some(_), None, None) => {
                    let message =
                        format!("{own} lies over the riser {other}, and no tie says whether it is in it");
                    return Some(self.height_problem(part, &[pipe], None, message));
                }
            };
            let message = || format!("{own} is {} its pipe {other}", above_or_below(by));
            (by.abs() > EXACTLY).then(|| self.height_problem(part, &[pipe], Some(by.abs()), message()))
        })
    }

    /// Two fittings that take up one stretch of a riser.
    pub(crate) fn crowding(self, index: &dyn Nearby, riser: u32) -> Option<Problem> {
        let seats = self.is_riser(riser).then(|| self.seats(index, riser))?;
        seats.array_windows().find_map(|[lower, upper]| {
            (lower.span?[1] - upper.span?[0] > ROUNDING).then_some(())?;
            let message =
                format!("{} lies over {} on {}", upper.name, lower.name, self.raw().shape_name(riser));
            let shapes = [riser, upper.fitting?.slot(), lower.fitting?.slot()];
            Some(self.between(ProblemKind::Overlap, &shapes, self.line(riser).map(|it| it.0[0]), message))
        })
    }
}
