//! Fittings that lie on a **pile** of pipes. Such a one is a single problem, and none of the pipes under it can be cut.
//!
//! Weighing each of its pipes against the others would cost a power of the pile, and no drawing means one.

use crate::Plant;
use crate::geometry::ROUNDING;
use crate::joints::Part;

/// The most pipes without a tie to it that may run through a fitting's middle.
pub(crate) const MOST_CENTRED: usize = 32;
/// The most that may touch it at all.
const MOST_TOUCHING: usize = 256;

impl Plant<'_> {
    /// The shapes of a sort in an area, or none if there are too many to ask of each.
    pub(crate) fn few_within(
        self,
        index: &dyn crate::Nearby,
        area: crate::Area,
        sort: crate::Sort,
    ) -> Vec<u32> {
        const MOST: usize = 256;
        let found = Vec::from_iter(self.within(index, area, sort).take(MOST + 1));
        if found.len() > MOST { Vec::new() } else { found }
    }

    /// Whether some pipes that are not `tied` to a fitting are a pile. It takes no more of them than it needs.
    pub(crate) fn is_pile(self, fitting: u32, tied: &[u32], untied: impl Iterator<Item = u32>) -> bool {
        let Some(body) = self.body(fitting) else { return false };
        let is_centred = |pipe| {
            let line = self.line(pipe).filter(|it| it.length() > 0);
            line.is_some_and(|line| body.offset_from(line) <= self.radius(pipe) + ROUNDING)
        };
        let mut centred = 0;
        untied.filter(|&pipe| self.lies_under(pipe, fitting, tied)).enumerate().any(|(before, pipe)| {
            centred += usize::from(is_centred(pipe));
            centred > MOST_CENTRED || before >= MOST_TOUCHING
        })
    }

    /// Whether a pipe meets a fitting, at the deck and the height of that.
    pub(crate) fn lies_under(self, pipe: u32, fitting: u32, tied: &[u32]) -> bool {
        let passes_clear = || {
            let place = self.spot(Part::fitting(fitting)).zip(self.height_of(fitting, tied));
            place.is_some_and(|(at, z)| self.passes_clear_of(pipe, at, z))
        };
        self.body(fitting).zip(self.line(pipe)).is_some_and(|(body, line)| body.meets(line))
            && !(self.has_heights() && passes_clear())
            && !self.is_on_another_deck(pipe, fitting, tied)
    }
}
