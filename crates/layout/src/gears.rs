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
        let axis = |term: usize| match self.terms[term].1 {
            Field::X | Field::X1 | Field::X2 => Some(false),
            Field::Y | Field::Y1 | Field::Y2 => Some(true),
            _ => None,
        };
        let Some(rise) = axis(0) else { return false };
        (0..self.relation.adjustable()).all(|term| axis(term) == Some(rise != self.is_fine(term)))
    }
}
