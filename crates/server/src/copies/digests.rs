//! When copies are offered a digest to check.
//!
//! A digest stalls a copy for a moment, so it is taken when the feed has gone quiet, and otherwise only at
//! set times, at which all copies stall together.

use crate::context::Context;

#[derive(Default)]
pub(super) struct Digests {
    /// When the feed last moved or a copy last caught up, if that was after the last mark.
    changed_us: Option<u64>,
    period: Option<u64>,
    last_id: u64,
    is_awaited: bool,
}

impl Digests {
    pub fn changed(&mut self, cx: &Context) {
        self.changed_us = Some(cx.now_us());
    }

    pub fn made(&mut self) {
        self.is_awaited = false;
    }

    /// The id for a new mark, if it is time for one.
    pub fn next_mark(&mut self, cx: &Context, time_us: u64) -> Option<u64> {
        let period = time_us / cx.config.digest_period_us;
        let is_new_period = self.period.replace(period).is_some_and(|last| period > last);
        let is_due = is_new_period || cx.since(self.changed_us?) >= cx.config.digest_quiet_us;
        (is_due && !self.is_awaited).then(|| {
            (self.changed_us, self.is_awaited) = (None, true);
            self.last_id += 1;
            self.last_id
        })
    }
}
