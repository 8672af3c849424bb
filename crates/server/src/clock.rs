//! The time that copies are told, and the date.
//!
//! The time orders edits. It is the median of the cluster's wall clocks, so a minority of wrong ones cannot move it. It is never
//! more than [`MAX_AHEAD_US`] behind the newest edit, so an edit that was stamped by a wrong time beats only
//! those made before it was seen. A copy's own clock cannot get that far ahead, so no copy can drag it along.
//!
//! A cut-off site or a modified client can push that time ahead for good, so nothing is dated or expired by it. The
//! date is what most clocks at most sites have reached. A server that has not heard from that many since it started
//! believes its own clock only as far as the last cut and its uptime bear it out.
//!
//! A push can go as far as [`MAX_TIME_US`]. From then on the time is that much after the date, and no edit that would move it
//! is taken. So it always runs on.

use loft_wire::{LAST_TIME_US, MAX_AHEAD_US, MAX_TIME_US};

use crate::Calendar;
use crate::context::Context;

/// A server whose clocks disagree waits this many times as long as usual to hear more.
const DISAGREEING_WAITS: u64 = 5;

/// Offsets from the monotonic clock.
pub(crate) struct Clock {
    median_us: i128,
    least_us: i128,
    date_us: i128,
    /// How far its own clock is ahead of a date that is not agreed yet.
    pub doubt_us: u64,
}

impl Clock {
    pub fn new(cx: &Context) -> Self {
        let mut clock = Self { median_us: 0, least_us: i128::MIN, date_us: 0, doubt_us: 0 };
        clock.adjust(cx);
        clock
    }

    pub fn adjust(&mut self, cx: &Context) {
        let now_us = i128::from(cx.now_us());
        let offsets = offsets_us(cx);
        // Of two middle clocks the earlier is taken: being behind does no lasting harm.
        self.median_us = offsets[(offsets.len() - 1) / 2];
        if !are_enough(cx, &offsets) {
            // Most of the few that it has heard may be the wrong ones, so its own site must bear them out.
            // A clock that is behind the last cut is known to be wrong, and holds nothing back.
            let passed = 1..cut_date_us(cx).unwrap_or(0).saturating_sub(MAX_AHEAD_US);
            let site_us = cx.majority_at(cx.config.site(), |server| match wall_us(cx, server) {
                wall_us if passed.contains(&wall_us) => MAX_TIME_US,
                wall_us => wall_us,
            });
            if site_us > 0 {
                self.median_us = self.median_us.min(i128::from(site_us) - now_us);
            }
        }
        let latest_us = i128::from(cx.replica.ledger().latest_us);
        self.least_us = self.least_us.max(latest_us - i128::from(MAX_AHEAD_US) - now_us);
        let agreed_us = agreed_date_us(cx);
        let date_us = agreed_us.unwrap_or_else(|| cautious_date_us(cx));
        self.date_us = i128::from(date_us) - now_us;
        self.doubt_us = agreed_us.unwrap_or(cx.now.wall_us) - date_us;
    }

    /// Whether a server that has just started may tell copies the time. The median of the first few clocks that it
    /// hears could be a wrong minority's, so most of all the clocks must agree, unless the rest cannot be heard.
    pub fn is_set(cx: &Context, waited_us: u64) -> bool {
        let offsets = offsets_us(cx);
        let waits = if agree(&offsets) { 1 } else { DISAGREEING_WAITS };
        are_enough(cx, &offsets) || waited_us >= waits * cx.config.join_wait_us
    }

    pub fn date_us(&self, cx: &Context) -> u64 {
        (i128::from(cx.now_us()) + self.date_us).clamp(0, MAX_TIME_US.into()) as u64
    }

    pub fn time_us(&self, cx: &Context) -> u64 {
        let (offset_us, most_us) = match cx.replica.ledger().latest_us {
            ..MAX_TIME_US => (self.median_us, MAX_TIME_US),
            _ => (self.date_us + i128::from(MAX_TIME_US), LAST_TIME_US),
        };
        (i128::from(cx.now_us()) + offset_us.max(self.least_us)).clamp(0, most_us.into()) as u64
    }
}

/// Those of the clocks that it has heard, and of its own, in order.
fn offsets_us(cx: &Context) -> Vec<i128> {
    let mut offsets: Vec<i128> = cx.peers.iter().filter_map(|peer| peer.offset_us).collect();
    offsets.push(i128::from(cx.now.wall_us) - i128::from(cx.now_us()));
    offsets.sort_unstable();
    offsets
}

fn agree(offsets: &[i128]) -> bool {
    offsets[offsets.len() - 1] - offsets[0] <= MAX_AHEAD_US.into()
}

/// Whether the clocks that it has not heard could not change the median.
fn are_enough(cx: &Context, offsets: &[i128]) -> bool {
    let servers = cx.config.peers().count() + 1;
    offsets.len() >= servers || offsets.windows(servers / 2 + 1).any(agree)
}

/// What a server's clock shows, or 0 if it has not been heard.
fn wall_us(cx: &Context, server: usize) -> u64 {
    match cx.peers[server].offset_us {
        _ if server == cx.config.me => cx.now.wall_us,
        Some(offset_us) => (i128::from(cx.now_us()) + offset_us).clamp(0, MAX_TIME_US.into()) as u64,
        None => 0,
    }
}

/// The date, once a majority of the servers at a majority of the sites have told theirs.
pub(crate) fn agreed_date_us(cx: &Context) -> Option<u64> {
    let at_site = |&site: &usize| cx.majority_at(site, |server| wall_us(cx, server));
    let mut dates_us: Vec<u64> = cx.members.serving_sites.iter().map(at_site).collect();
    dates_us.sort_unstable();
    dates_us.get(dates_us.len().checked_sub(1)? / 2).copied().filter(|&date_us| date_us > 0)
}

fn cut_date_us(cx: &Context) -> Option<u64> {
    let rulings = &cx.replica.ledger().rulings;
    let cut_us = rulings.last_cut().time_us;
    (cut_us > 0).then(|| Calendar::of(&rulings.register).noted_date_us(cut_us))
}

fn cautious_date_us(cx: &Context) -> u64 {
    cut_date_us(cx).map_or(cx.now.wall_us, |cut_us| cx.now.wall_us.min(cut_us + cx.now_us()))
}
