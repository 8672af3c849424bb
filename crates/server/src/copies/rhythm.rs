//! When the feed is sent.
//!
//! Each send is a packet for every copy, so a node has a budget of packets. While it is within that, nothing pressing waits.
//! A copy that cannot take so many is [throttled](super::throttle) by itself.
//! Second connections are written to once for every few sends. See journal/two-feeds.md.

use super::host::Limits;
use super::pace::Pace;
use super::session::Session;

/// After a pause, so many sends may follow each other at once.
const BURST_SENDS: u64 = 4;
/// A relay spaces the feed out as much as this many copies. A server that has relays has a great deal else to do.
const RELAY_PACE: u64 = 3;
/// Second connections wait for this many further sends, and at least this long.
const SECONDS_WAIT_SENDS: u64 = 2;
const SECONDS_WAIT_US: u64 = 4_000;
/// Past this many edits a second a node has little time left for packets, and each send costs a copy a solve. So sends are
/// further apart by the square of the rate. See journal/feeds-that-listen.md.
const EASY_EDITS_PER_S: u64 = 3_500;
/// That stops at this interval, which is under a heartbeat's.
const MAX_BUSY_INTERVAL_US: u64 = 20_000;

#[derive(Default)]
pub(super) struct Rhythm {
    /// The edits that have been sent on lately, and those that are still to be.
    pace: Pace,
    pub unsent_edits: usize,
    /// When the most pressing of what is unsent should go.
    pub wanted_us: u64,
    /// When the sends so far are paid for.
    paid_us: u64,
    interval_us: u64,
    /// When second connections are to be sent what they have been kept from.
    pub seconds_us: Option<u64>,
}

impl Rhythm {
    /// When to send what is unsent.
    pub fn next_us(&self) -> u64 {
        self.paid_us.saturating_sub((BURST_SENDS - 1) * self.interval_us).max(self.wanted_us)
    }

    /// Notes a send to these sessions. One that could not wait for its turn runs up no debt.
    pub fn sent<'a>(&mut self, now_us: u64, limits: &Limits, live: impl Iterator<Item = &'a Session>) {
        self.pace.count(now_us, std::mem::take(&mut self.unsent_edits));
        let (mut firsts, mut seconds, mut has_relays) = (0, 0, false);
        for session in live.filter(|it| !it.outlet.is_dozing()) {
            let count = if session.is_second { &mut seconds } else { &mut firsts };
            *count += if session.is_relay { RELAY_PACE } else { 1 };
            has_relays |= session.is_relay;
        }
        let packets = firsts + seconds / (SECONDS_WAIT_SENDS + 1);
        let calm_us = limits.feed_interval_us.min(packets * limits.feed_interval_per_copy_us);
        // A relay's copies would wait twice.
        let rate = if has_relays { 0 } else { self.pace.edits_per_s(now_us) };
        let busy_us = (calm_us * rate / EASY_EDITS_PER_S).saturating_mul(rate) / EASY_EDITS_PER_S;
        self.interval_us = busy_us.min(MAX_BUSY_INTERVAL_US).max(calm_us).max(limits.beat.spacing_us());
        self.paid_us =
            (self.paid_us.max(now_us) + self.interval_us).min(now_us + BURST_SENDS * self.interval_us);
        if seconds > 0 {
            self.seconds_us
                .get_or_insert(now_us + SECONDS_WAIT_US.max(SECONDS_WAIT_SENDS * self.interval_us));
        }
    }
}
