//! When a copy looks for [losses](loft_layout::Watch). The times here decide only how soon one is told.

use loft_layout::Watch;

use crate::wait::Phase;
use crate::{Event, LocalCopy};

const REVIEW_EVERY_US: u64 = 100_000;
/// With many claims, reviews are this much further apart for each, so that they take a fixed share of the time.
const REVIEW_US_PER_CLAIM: u64 = 100;

impl LocalCopy {
    /// What it knows of its own edits' fate.
    pub fn watch(&self) -> &Watch {
        &self.watch
    }

    /// When it last had every site's edits coming in, in the time of edits, or 0.
    pub fn in_touch_us(&self) -> u64 {
        self.in_touch_us
    }

    /// What a later copy of the same person needs in order to go on watching its edits. It takes whatever has been
    /// found for told, so [report the losses](Self::report_losses) first.
    pub fn keepsake(&self) -> String {
        let writers = self.own.writers().iter().map(|&it| (it, self.layout.last_time(it)));
        self.watch.keepsake(&self.layout, self.in_touch_us, &Vec::from_iter(writers))
    }

    /// Goes on watching the edits in an earlier copy's [keepsake](Self::keepsake). The layout must be open.
    pub fn inherit(&mut self, keepsake: &str) -> Result<(), impl std::error::Error + use<>> {
        self.watch.inherit(&self.layout, keepsake)
    }

    /// Whether a server is taking its edits.
    pub fn is_live(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.phase == Phase::Live)
    }

    /// Reports losses if that is due. The layout must be solved.
    pub(crate) fn look_for_losses(&mut self, now_us: u64) {
        if self.is_live() && (!self.cut_off || self.in_touch_us == 0) {
            // An edit is dated after all that its author had, so it may be ahead of the clock.
            self.in_touch_us = self.server_time(now_us).max(self.watch.latest_time());
        }
        self.watch.check_late(&mut self.layout);
        let pause_us = REVIEW_EVERY_US.max(self.watch.claims() as u64 * REVIEW_US_PER_CLAIM);
        if now_us.saturating_sub(self.reviewed_us) >= pause_us {
            self.report_losses(now_us);
        }
    }

    /// Reports losses now, whether or not that is due.
    pub fn report_losses(&mut self, now_us: u64) {
        self.layout.solve();
        self.reviewed_us = now_us;
        let edits = self.watch.take_belated(&self.layout, self.own.writers());
        self.events.extend((edits > 0).then_some(Event::Belated { edits }));
        let losses = self.watch.take_losses(&mut self.layout);
        self.events.extend(losses.into_iter().map(|loss| Event::Lost(Box::new(loss))));
    }
}
