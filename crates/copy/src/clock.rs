//! The server's time, as a copy knows it.
//!
//! An edit keeps the time that it was made with, and nodes hold back one from their future. So this clock must neither run far
//! ahead of a time that a server has told it, nor fall behind while the machine sleeps:
//! - By the monotonic clock it counts only time that it has watched pass. Of longer steps, which a jump cannot be
//!   told from, it counts only as much as keeps it within [`UNWATCHED_US`] of what a server has borne out.
//! - The rest it takes from a [`SleepClock`], if the driver has one.
//! - A message that is read late (after a reload, say) makes the server's clock look behind by as long as it
//!   waited, and edits stamped by that would miss their cut. So of the recent readings, the one
//!   that is furthest ahead counts. They grow old only in time that was watched, since messages wait through a pause.
//! - No message is older than its connection. So one that is well before the time at which that was dialled shows
//!   that this clock was ahead, and replaces them all.

use loft_wire::{LAST_TIME_US, MAX_AHEAD_US, MAX_TIME_US};

use crate::Link;

/// A reading counts for at least this long, and at most about twice that.
const PERIOD_US: u64 = 10_000_000;

/// A shorter step of the driver's clock than this is believed.
const WATCHED_STEP_US: u64 = 1_000_000;
/// Less than it takes to move the cluster's time.
const UNWATCHED_US: u64 = MAX_AHEAD_US - WATCHED_STEP_US;
/// A sleep clock that tells of a longer sleep is taken to be wrong.
const LONGEST_SLEEP_US: i128 = 90 * 24 * 3_600_000_000;

/// What a second clock shows, in microseconds. Unlike the monotonic one, it runs while the machine sleeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SleepClock {
    /// The time since the machine started, which nobody can set.
    Uptime(u64),
    /// The date, for a driver that has nothing better. It can be set, so it counts only while no server is heard.
    Wall(u64),
}

impl SleepClock {
    fn us(self) -> u64 {
        let (Self::Uptime(us) | Self::Wall(us)) = self;
        us
    }
}

/// The server's time less one of the copy's clocks: the greatest of this period, and of the one before.
#[derive(Clone, Copy, Default)]
struct Offsets([i128; 2]);

impl Offsets {
    fn server_us(self, own_us: u64) -> i128 {
        i128::from(own_us) + self.0[0].max(self.0[1])
    }
}

/// The server's time.
#[derive(Clone, Default)]
pub struct Clock {
    /// The driver's clock when it was last looked at, and how much of it had been believed by then.
    looked_us: u64,
    counted_us: u64,
    /// How much of [`UNWATCHED_US`] is left.
    credit_us: u64,
    sleep_clock: Option<SleepClock>,
    link: Option<Link>,
    /// How much of this period has been watched.
    period_us: u64,
    /// When a server last told the time, and what it told.
    read_us: u64,
    told_us: u64,
    by_count: Offsets,
    by_sleep_clock: Offsets,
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
        self.period_us += watched_us;
        self.looked_us = self.looked_us.max(now_us);
    }

    /// Whether some of the time since the last look would go uncounted.
    pub fn would_lose_count(&self, now_us: u64) -> bool {
        let (watched_us, unwatched_us) = self.step_us(now_us);
        self.looked_us + watched_us + unwatched_us < now_us
    }

    /// Takes what the driver's second clock shows now.
    pub fn hear(&mut self, sleep_clock: SleepClock) {
        self.sleep_clock = Some(sleep_clock);
    }

    /// Takes the time that a server has told on `link`, which was dialled when this clock showed `dialled_us`.
    pub fn read(&mut self, now_us: u64, link: Link, dialled_us: u64, server_us: u64) {
        self.watch(now_us);
        (self.read_us, self.told_us) = (now_us, server_us);
        let was_ahead = server_us.saturating_add(WATCHED_STEP_US) < dialled_us;
        let starts_afresh = self.link.replace(link).is_none_or(|last| last != link && was_ahead);
        let is_new_period = starts_afresh || self.period_us >= PERIOD_US;
        if is_new_period {
            self.period_us = 0;
        }
        let sleep_clock_us = self.sleep_clock.map_or(0, SleepClock::us);
        for (Offsets([this_us, last_us]), own_us) in
            [(&mut self.by_count, self.counted_us), (&mut self.by_sleep_clock, sleep_clock_us)]
        {
            let offset_us = i128::from(server_us) - i128::from(own_us);
            if is_new_period {
                (*this_us, *last_us) = (offset_us, if starts_afresh { offset_us } else { *this_us });
            }
            *this_us = offset_us.max(*this_us);
        }
        let ahead_us = self.by_count.server_us(self.counted_us) - i128::from(server_us);
        self.credit_us = (i128::from(UNWATCHED_US) - ahead_us).max(0) as u64;
    }

    /// Counts on from a time that an earlier run knew, `away_us` ago by the date, unless a server has told one.
    pub(crate) fn resume(&mut self, now_us: u64, server_us: u64, away_us: u64) {
        if self.link.is_none() {
            let away_us = if i128::from(away_us) <= LONGEST_SLEEP_US { away_us } else { 0 };
            self.read(now_us, Link(0), 0, server_us + away_us);
            self.link = None;
        }
    }

    /// The server's time now.
    pub fn time_us(&self, now_us: u64) -> u64 {
        let (watched_us, unwatched_us) = self.step_us(now_us);
        let counted_us = self.by_count.server_us(self.counted_us + watched_us + unwatched_us);
        let is_heard = now_us.saturating_sub(self.read_us) < WATCHED_STEP_US;
        let slept_us = match self.sleep_clock {
            Some(SleepClock::Wall(_)) if is_heard => 0,
            sleep_clock => sleep_clock.map_or(0, |it| self.by_sleep_clock.server_us(it.us()) - counted_us),
        };
        // Two clocks that agree still differ a little, and the monotonic one is the finer.
        let is_sleep = (WATCHED_STEP_US.into()..=LONGEST_SLEEP_US).contains(&slept_us);
        let most_us = if self.told_us > MAX_TIME_US { LAST_TIME_US } else { MAX_TIME_US };
        (counted_us + if is_sleep { slept_us } else { 0 }).clamp(0, most_us.into()) as u64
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
        clock.read(0, link, 0, 1_000);
        watch_until(&mut clock, 3 * PERIOD_US);
        clock.read(3 * PERIOD_US, link, 0, 1_030);
        assert_eq!(clock.time_us(3 * PERIOD_US), 3 * PERIOD_US + 1_000);
        watch_until(&mut clock, 4 * PERIOD_US);
        clock.read(4 * PERIOD_US, link, 0, 4 * PERIOD_US + 10);
        assert_eq!(clock.time_us(4 * PERIOD_US), 4 * PERIOD_US + 10);
        clock.read(4 * PERIOD_US, Link(2), 4 * PERIOD_US, 5);
        assert_eq!(clock.time_us(4 * PERIOD_US), 5);
    }

    #[test]
    fn a_short_stall_counts_and_any_number_of_jumps_count_for_little() {
        let mut clock = Clock::default();
        clock.read(0, Link(1), 0, 0);
        assert_eq!(clock.time_us(UNWATCHED_US - 1), UNWATCHED_US - 1);
        (1..100).for_each(|jump| clock.watch(jump * PERIOD_US));
        assert_eq!(clock.time_us(100 * PERIOD_US), UNWATCHED_US);
        (101..200).for_each(|jump| clock.read(jump * PERIOD_US, Link(1), 0, 0));
        assert_eq!(clock.time_us(200 * PERIOD_US), UNWATCHED_US);
    }
}
