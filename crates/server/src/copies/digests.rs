//! When copies are offered a digest to check.
//!
//! A whole digest stalls a copy for a moment, so it is taken only when the feed has gone quiet. While the feed is
//! busy, one slice of the layout after another is checked instead.

use crate::context::Context;

#[derive(Default)]
pub(super) struct Digests {
    /// When the feed last moved or a copy last caught up, if that was after the last whole digest.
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

    /// The id and the slice for a new mark, if it is time for one.
    pub fn next_mark(&mut self, cx: &Context, time_us: u64) -> Option<(u64, Option<u32>)> {
        let period = time_us / cx.config.digest_period_us;
        let is_new_period = self.period.replace(period).is_some_and(|last| period > last);
        // A feed that has stopped will soon be checked whole.
        let is_new_period = is_new_period && cx.since(self.changed_us?) < cx.config.digest_period_us / 4;
        let is_quiet = cx.since(self.changed_us?) >= cx.config.digest_quiet_us;
        ((is_quiet || is_new_period) && !self.is_awaited).then(|| {
            self.changed_us.take_if(|_| is_quiet);
            self.is_awaited = true;
            self.last_id += 1;
            (self.last_id, (!is_quiet).then_some(period as u32))
        })
    }
}
