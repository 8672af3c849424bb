//! Constraints that would multiply a rounding if they turned round.
//!
//! `P.y2 = P.y1 + (P.x2 - P.x1) / 1000` rounds `y2`, and an `x` that was worked out from that would be up to half a
//! millimetre out. Such a constraint is a **gear**: its *fine* adjustable terms weigh under half as much as its follower.
//! Authors steady their edits so that a gear computes a fine term only if nothing else can give way.

use crate::Field;
use crate::equation::Form;

impl Form {
    /// Whether an adjustable term weighs under half as much as the follower.
    pub fn is_fine(&self, term: usize) -> bool {
        self.relation.coefficients().is_some_and(|all| 2 * all[term].abs() < all[0].abs())
    }

    /// Outside slopes, a ratio of under ten is left to the plain rule, and is out by under 0.005 mm.
    pub fn is_gear(&self) -> bool {
        let Some(all) = self.relation.coefficients() else { return false };
        let is_geared =
            |term: usize| self.is_fine(term) && (10 * all[term].abs() <= all[0].abs() || self.is_slope());
        (1..self.relation.adjustable()).any(is_geared)
    }

    /// Whether its fine terms are positions on one axis, and its other adjustable ones are on the other.
    pub fn is_slope(&self) -> bool {
        let Some(rise) = self.is_on_y(0) else { return false };
        (0..self.relation.adjustable()).all(|term| self.is_on_y(term) == Some(rise != self.is_fine(term)))
    }

    /// If it is a slope that may adjust positions along its run, the others that it may adjust: its heights. Between the ends
    /// of one pipe, a slope may be as steep as 1 in 1.
    pub fn rise(&self) -> Option<impl Iterator<Item = usize>> {
        let (all, count) = (self.relation.coefficients()?, self.relation.adjustable());
        let is_of_its_pipe = |term: usize| {
            self.terms[term].0 == self.terms[0].0
                && self.is_on_y(term).is_some()
                && all[term].abs() <= all[0].abs()
        };
        (count > 2 && self.is_gear() && self.is_slope() || count == 4 && (0..count).all(is_of_its_pipe))
            .then(|| (0..count).filter(|&term| self.is_on_y(term) == self.is_on_y(0)))
    }

    /// `None` if a term is no position.
    fn is_on_y(&self, term: usize) -> Option<bool> {
        match self.terms[term].1 {
            Field::X | Field::X1 | Field::X2 => Some(false),
            Field::Y | Field::Y1 | Field::Y2 => Some(true),
            _ => None,
        }
    }
}
