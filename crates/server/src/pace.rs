//! Finding out that this server's monotonic clock has lost time, as when its machine is suspended.
//!
//! It counts on the clocks that are out of reach, so they would all be slow by that much. The sign is that most of the
//! monotonic clocks in reach have gained on it at about the same moment. Setting a date does not move those.

use crate::context::Context;
use crate::message::Report;

/// A smaller rise may be drift, which must not add up.
const DRIFT_US: i128 = 5_000;

/// A gain that most have not shared for this long was the peer's own doing.
const SHARED_WITHIN_US: u64 = 30_000_000;

/// How the monotonic clock of a peer's run goes beside ours.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// Its less ours. This starts as high as it can be, so that a report's delay never looks like a gain.
    offset_us: Option<i128>,
    gained_us: i128,
    gained_at_us: u64,
}

impl Pace {
    /// Takes a report, which on our clock was made between these two times.
    pub fn read(&mut self, report: &Report, echoed_us: u64, now_us: u64) {
        let offset_at = |own_us: u64| i128::from(report.sent_us) - i128::from(own_us);
        let before_us = self.offset_us.unwrap_or(offset_at(echoed_us));
        let offset_us = before_us.min(offset_at(echoed_us)).max(offset_at(now_us));
        self.offset_us = Some(offset_us);
        // One that reckons no time has just made a long step, which may have been a jump.
        self.gained_us = report.lead_us.map_or(0, |_| (self.gained_us + offset_us - before_us).max(0));
        if offset_us - before_us >= DRIFT_US {
            self.gained_at_us = now_us;
        }
    }
}

/// Counts what most have gained for those that have not shown it. That moves the date, so it takes two sites.
pub(crate) fn make_up(cx: &mut Context) {
    let now_us = cx.now_us();
    // Until another site is heard, nothing can show whose doing a real gain was.
    let is_alone = cx.reachable().all(|peer| cx.config.is_near(peer));
    for pace in cx.peers.iter_mut().map(|peer| &mut peer.pace) {
        if pace.gained_at_us + SHARED_WITHIN_US < now_us {
            pace.gained_us = 0;
        } else if is_alone && pace.gained_us >= DRIFT_US {
            pace.gained_at_us = now_us;
        }
    }
    let mut gains = Vec::from_iter(
        cx.reachable().map(|it| (cx.peers[it].pace.gained_us, cx.config.roster.seats[it].site)),
    );
    gains.push((0, cx.config.site()));
    gains.sort_unstable();
    let (_, first_site) = gains[gains.len() - 1];
    let at_two_sites_us = gains.iter().rfind(|&&(_, site)| site != first_site).map_or(0, |it| it.0);
    let lost_us = gains[(gains.len() - 1) / 2].0.min(at_two_sites_us);
    for peer in &mut cx.peers {
        let shown_us = peer.pace.gained_us.min(lost_us);
        peer.pace.gained_us -= shown_us;
        for offset_us in [&mut peer.offset_us, &mut peer.pace.offset_us].into_iter().flatten() {
            *offset_us += lost_us - shown_us;
        }
    }
}
