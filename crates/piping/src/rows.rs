//! Fittings that touch along a pipe, which are a **row**.
//!
//! A row stays whole under any stretch if all its seats count from one end. Each fitting also [names](AGAINST) the one before
//! it, so two that something else has parted are a problem, whoever made the edits and in whatever order they arrived.

use loft_layout::ShapeView;
use loft_layout::raw::PIPE_KIND;

use crate::astray::is_fitting;
use crate::geometry::ROUNDING;
use crate::joints::Part;
use crate::shop::WIDEST_GASKET;
use crate::{Plant, Problem, ProblemKind, Remedy, SEAT};

/// The text that names the fitting which a fitting was put against, on the side of its pipe's start.
pub const AGAINST: &str = "sits_against";

/// From where to where a fitting is along its pipe, in the drawing.
#[derive(Clone, Copy)]
pub struct Span(pub [i64; 2]);

impl Span {
    fn gap_to(self, other: Self) -> i64 {
        (other.0[0] - self.0[1]).max(self.0[0] - other.0[1])
    }

    /// Whether the two are face to face, or have room for a gasket and no more.
    pub fn touches(self, other: Self) -> bool {
        (-ROUNDING..=WIDEST_GASKET).contains(&self.gap_to(other))
    }

    /// Whether there is pipe between them.
    pub fn is_clear_of(self, other: Self) -> bool {
        self.gap_to(other) > WIDEST_GASKET + ROUNDING
    }
}

impl<'a> Plant<'a> {
    /// The fittings among a pipe's guests, from its start on. A riser has none.
    pub(crate) fn fittings_along(self, pipe: u32) -> Vec<(ShapeView<'a>, Span)> {
        let line = (self.raw().kind(pipe) == PIPE_KIND).then(|| self.line(pipe)).flatten();
        let Some(line) = line.filter(|it| it.length() > 0) else { return Vec::new() };
        let placed = |slot| {
            let (part, body) = (Part::fitting(slot), self.body(slot)?);
            self.is_guest(part, pipe, self.axes_held(part, pipe)).then_some(())?;
            Some((self.layout.shape_at(slot)?, Span(body.span_on(line, body.size()[line.major_axis()]))))
        };
        let tied = self.tied_to_pipe(pipe).into_iter().filter(|&it| is_fitting(self.raw().kind(it)));
        let mut fittings = Vec::from_iter(tied.filter_map(placed));
        fittings.sort_by_key(|(fitting, span)| (span.0, fitting.id()));
        fittings
    }

    /// Whether a fitting's seat counts from its pipe's end, if it has one that no constraint decides.
    fn counts_from_end(self, fitting: u32) -> Option<bool> {
        let (_, seat) = self.raw().attr_named(fitting, SEAT).filter(|it| !it.0.is_text())?;
        (self.solver().is_source(seat) && self.pipe_seating(fitting).is_some())
            .then(|| self.solver().value(seat) < 0)
    }

    fn against(self, fitting: u32) -> Option<u32> {
        self.raw().shape_named(self.text_named(fitting, AGAINST)?)
    }

    /// The neighbours on a pipe that touch, and that a stretch would part with no name to show it.
    pub(crate) fn straddlers(self, pipe: u32) -> Vec<[ShapeView<'a>; 2]> {
        if !self.tied_to_pipe(pipe).into_iter().any(|it| self.counts_from_end(it) == Some(true)) {
            return Vec::new();
        }
        let straddle = |[one, other]: &&[(ShapeView, Span); 2]| {
            let ends = self.counts_from_end(one.0.slot()).zip(self.counts_from_end(other.0.slot()));
            one.1.touches(other.1)
                && ends.is_some_and(|it| it.0 != it.1)
                && self.against(other.0.slot()) != Some(one.0.slot())
        };
        self.fittings_along(pipe).array_windows().filter(straddle).map(|pair| pair.map(|it| it.0)).collect()
    }

    /// Two fittings of a pipe that have been parted, or that touch and would be parted unnoticed.
    pub(crate) fn broken_row(self, pipe: u32) -> Option<Problem> {
        let against = |fitting| self.against(fitting);
        let may_matter = |it| against(it).is_some() || self.counts_from_end(it) == Some(true);
        (self.raw().kind(pipe) == PIPE_KIND && self.tied_to_pipe(pipe).into_iter().any(may_matter))
            .then_some(())?;
        let fittings = Vec::from_iter(self.fittings_along(pipe).into_iter().map(|it| (it.0.slot(), it.1)));
        let spans = rustc_hash::FxHashMap::from_iter(fittings.iter().copied());
        let parted = fittings.iter().find_map(|&(fitting, span)| {
            let other = against(fitting).filter(|it| spans.get(it).is_some_and(|it| it.is_clear_of(span)))?;
            Some(([other, fitting], "were put together, and have come apart on"))
        });
        let (pair, what) = parted.or_else(|| {
            let pair = self.straddlers(pipe).first()?.map(|it| it.slot());
            Some((pair, "touch, and a stretch would part them, since they count from both ends of"))
        })?;
        let shapes = [pipe, pair[0], pair[1]];
        let [own, first, second] = shapes.map(|shape| self.raw().shape_name(shape));
        let message = format!("{first} and {second} {what} {own}");
        let problem = self.between(ProblemKind::Order, &shapes, self.spot(Part::fitting(pair[1])), message);
        Some(Problem { remedy: Some(Remedy::Rank), ..problem })
    }
}
