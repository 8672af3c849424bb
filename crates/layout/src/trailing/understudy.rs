//! Rebuilding a live layout from the trailing copy.
//!
//! The settled layout, with every unsettled edit and later ruling on top, is the live layout. Where they differ,
//! the trailing copy is right: it is the same on every server, whatever order the edits came in.

use std::collections::BTreeSet;

use super::forked::Forked;
use super::{Trailing, settling_order};
use crate::apply::Context;
use crate::{Edit, Id, Layout, Op, Writer};

/// A trailing copy's layout on its way to being a live one. It keeps both sides of a fork. Give it the judged edits first.
pub struct Understudy {
    layout: Layout,
    forked: Forked,
    /// Rejected definitions in judged edits that are still to be applied.
    rejected: BTreeSet<Id>,
}

impl std::fmt::Debug for Understudy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Understudy").finish_non_exhaustive()
    }
}

impl Trailing {
    /// The writers that it has found to have forked since the last call, each with a number that it forked under.
    pub fn take_forked(&mut self) -> Vec<(Writer, u64)> {
        std::mem::take(&mut self.forked.writers).into_iter().collect()
    }

    /// A layout with every edit that it has been given, and every correction that it has made.
    pub fn understudy(&self) -> Understudy {
        let (layout, forked) = (self.layout.clone(), self.forked.clone());
        let mut understudy = Understudy { layout, forked, rejected: self.progress.rejected.clone() };
        let mut buffered = self.progress.buffered.clone();
        buffered.sort_by(settling_order);
        buffered.into_iter().for_each(|edit| understudy.apply_judged(edit));
        understudy
    }
}

impl Understudy {
    /// Applies an edit whose verdicts the trailing copy had [noted](Trailing::note).
    pub fn apply_judged(&mut self, edit: Edit) {
        self.admit(edit, true);
    }

    /// Applies any other edit.
    pub fn apply(&mut self, edit: Edit) {
        self.admit(edit, false);
    }

    fn admit(&mut self, edit: Edit, accepted: bool) {
        let Some(edit) = self.forked.admit(&self.layout, edit) else { return };
        let mut context = Context { accepted, ..Context::new(edit.priority()) };
        for (priority, op) in edit.parts() {
            if !(matches!(op, Op::Define { .. }) && self.rejected.remove(&priority)) {
                self.layout.apply_op(&mut context, priority, op);
            }
        }
        self.layout.release_templates(context);
        self.layout.count_edit(&edit);
    }

    /// The layout, for the rulings that the trailing copy had not come to.
    pub fn layout_mut(&mut self) -> &mut Layout {
        &mut self.layout
    }

    /// Takes the place of a live layout of the same edits and rulings if the two differ and it may, and returns
    /// whether they did. What a trailing copy does not track, retirements and unheard rejections, stays as it was.
    pub fn mend(self, live: &mut Layout, may_replace: bool) -> bool {
        let mut layout = self.layout;
        layout.solve();
        live.solve();
        for (&writer, progress) in live.writers.iter().filter(|(_, progress)| progress.retired) {
            layout.retire(writer, progress.seq);
        }
        let differs = layout.writers != live.writers || layout.digest() != live.digest();
        if differs && may_replace {
            layout.rejections = std::mem::take(&mut live.rejections);
            layout.latest_time = layout.latest_time.max(live.latest_time);
            *live = layout;
        }
        differs
    }
}
