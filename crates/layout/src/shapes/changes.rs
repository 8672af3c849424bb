//! Which shapes have changed, for one reader that keeps a copy of their outlines. The owners in [`Changes`] are slots.

use loft_solver::{Changes, Mover};

use crate::Layout;

impl Layout {
    /// What has changed since this was last called, or `None` if anything may have. The layout must be solved.
    ///
    /// Nothing is noted until the first call, so a copy that draws nothing pays nothing.
    pub fn take_changes(&self) -> Option<Changes> {
        self.solver.take_changes()
    }

    /// The number that a mover's values count from, in wrapping arithmetic.
    #[inline]
    pub fn origin(&self, mover: Mover) -> i64 {
        self.solver.origin(mover)
    }

    /// Adds the slots of the shapes that a mover moves any part of to a list.
    pub fn list_moved_by(&self, mover: Mover, slots: &mut Vec<u32>) {
        self.solver.list_moved_by(mover, slots);
    }
}
