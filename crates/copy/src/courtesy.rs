//! What only a copy with a person at it needs.

use loft_authoring::{Authoring, Restoring};
use loft_layout::{Layout, Refusal, Request};

use crate::LocalCopy;

impl LocalCopy {
    /// Shows the layout as an edit would leave it, or says why the layout would refuse it. It changes nothing.
    pub fn foresee(&mut self, request: &Request, look: &mut dyn FnMut(&Layout)) -> Result<(), Refusal> {
        let writer = self.writer;
        self.shown_to_rehearse().foresee(writer, request, look)
    }

    /// A request with all that it implies [spelled out](loft_authoring::Authoring::spell_out). It changes nothing.
    pub fn spell_out(&mut self, request: &Request) -> Result<Request, Refusal> {
        let (writer, level) = (self.writer, self.level.0);
        self.shown_to_rehearse().authoring_at_level(level, |it| Ok(it.spell_out(writer, request)?.0))
    }

    /// The edit that would [bring some work back](Layout::restore) now.
    pub fn restore(&mut self, pieces: &[loft_layout::Piece]) -> loft_authoring::Restoration {
        let writer = self.writer;
        self.shown_to_rehearse().restore(writer, pieces)
    }

    /// The edit that would [merge some doubles](Layout::merge_doubles) now.
    pub fn merge_doubles(&mut self, doubles: &[loft_layout::Handle]) -> loft_authoring::Restoration {
        let writer = self.writer;
        self.shown_to_rehearse().merge_doubles(writer, doubles)
    }

    /// What it has learnt from colleagues' edits, if it [has an undo](crate::Config::has_undo).
    pub fn overheard(&self) -> &loft_layout::Overheard {
        &self.overheard
    }

    /// How many more definitions it would take now.
    pub fn room_for_definitions(&self) -> usize {
        match self.cut_off || !self.is_online() {
            true => self.config.max_pending_cut_off.saturating_sub(self.layout.unjudged_count()),
            false => usize::MAX,
        }
    }

    /// Takes no digest before `until_us`. One of a large layout would hold up someone who is at work.
    pub fn postpone_check(&mut self, until_us: u64) {
        self.check_us = self.check_us.max(until_us);
    }
}
