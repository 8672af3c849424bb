//! The server's time, as a copy knows it.
//!
//! An edit keeps the time that it was made with, and servers take it as it is. So this clock must never run far
//! ahead of a time that a server has told it, whatever the driver's clock does:
//! - It counts only time that it has watched pass. Of longer steps, which a jump cannot be told from, it counts
//!   [`UNWATCHED_US`] in all until a server next tells the time.
//! - A message that is read late (after a reload, say) makes the server's clock look behind by as long as it
//!   waited, and edits stamped by that would miss their cut. So of one connection's recent readings, the one
//!   that is furthest ahead counts.

use loft_wire::{MAX_AHEAD_US, MAX_TIME_US};

use crate::Link;

/// A reading counts for at least this long, and at most about twice that.
const PERIOD_US: u64 = 10_000_000;

/// A shorter step of the driver's clock than this is believed.
const WATCHED_STEP_US: u64 = 1_000_000;
/// Less than it takes to move the cluster's time.
const UNWATCHED_US: u64 = MAX_AHEAD_US - WATCHED_STEP_US;

/// The server's time. Offsets are that less `counted_us`.
#[derive(Clone, Default)]
pub struct Clock {
    /// The driver's clock when it was last looked at, and how much of it had been believed by then.
    looked_us: u64,
    counted_us: u64,
    /// How much of [`UNWATCHED_US`] is left.
    credit_us: u64,
    link: Option<Link>,
    period_began_us: u64,
    /// The greatest offset of this period, and of the one before.
    offsets_us: [i128; 2],
}

impl Clock {
    /// When to [`watch`](Self::watch) next, so that no time goes uncounted.
    pub fn timer_us(&self) -> u64 {
        self.looked_us + WATCHED_STEP_US / 4
    }

    /// Looks at the driver's clock.
    pub fn watch(&mut self, now_us: u64) {
        let (watched_us, unwatched_us) = self.step_us(now_us);
        self.counted_us += watched_us + unwatched_us;
        self.credit_us -= unwatched_us;
        self.looked_us = self.looked_us.max(now_us);
    }

    /// Takes the time that a server has told on `link`.
    pub fn read(&mut self, now_us: u64, link: Link, server_us: u64) {
        self.watch(now_us);
        self.credit_us = UNWATCHED_US;
        let offset_us = i128::from(server_us) - i128::from(self.counted_us);
        if self.link.replace(link) != Some(link) {
            (self.offsets_us, self.period_began_us) = ([offset_us; 2], now_us);
        } else if now_us.saturating_sub(self.period_began_us) >= PERIOD_US {
            (self.offsets_us, self.period_began_us) = ([offset_us, self.offsets_us[0]], now_us);
        }
        self.offsets_us[0] = self.offsets_us[0].max(offset_us);
    }

    /// The server's time now.
    pub fn time_us(&self, now_us: u64) -> u64 {
        let (watched_us, unwatched_us) = self.step_us(now_us);
        let counted_us = i128::from(self.counted_us + watched_us + unwatched_us);
        (counted_us + self.offsets_us[0].max(self.offsets_us[1])).clamp(0, MAX_TIME_US.into()) as u64
    }

    /// The time since the last look that counts, as watched and as unwatched.
    fn step_us(&self, now_us: u64) -> (u64, u64) {
        let step_us = now_us.saturating_sub(self.looked_us);
        if step_us < WATCHED_STEP_US { (step_us, 0) } else { (0, step_us.min(self.credit_us)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watch_until(clock: &mut Clock, end_us: u64) {
        while clock.timer_us() <= end_us {
            clock.watch(clock.timer_us());
        }
    }

    #[test]
    fn a_late_reading_is_ignored_and_a_lasting_change_is_followed() {
        let (mut clock, link) = (Clock::default(), Link(1));
        clock.read(0, link, 1_000);
        watch_until(&mut clock, 3 * PERIOD_US);
        clock.read(3 * PERIOD_US, link, 1_030);
        assert_eq!(clock.time_us(3 * PERIOD_US), 3 * PERIOD_US + 1_000);
        watch_until(&mut clock, 4 * PERIOD_US);
        clock.read(4 * PERIOD_US, link, 4 * PERIOD_US + 10);
        assert_eq!(clock.time_us(4 * PERIOD_US), 4 * PERIOD_US + 10);
        clock.read(4 * PERIOD_US, Link(2), 5);
        assert_eq!(clock.time_us(4 * PERIOD_US), 5);
    }

    #[test]
    fn a_short_stall_counts_and_any_number_of_jumps_count_for_little() {
        let mut clock = Clock::default();
        clock.read(0, Link(1), 0);
        assert_eq!(clock.time_us(UNWATCHED_US - 1), UNWATCHED_US - 1);
        (1..100).for_each(|jump| clock.watch(jump * PERIOD_US));
        assert_eq!(clock.time_us(100 * PERIOD_US), UNWATCHED_US);
    }
}
