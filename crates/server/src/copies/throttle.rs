//! How often one connection may be written to, which goes by how soon its copy answers.
//!
//! Now and then a write ends with a probe. An answer that takes longer than the quickest has waited in a queue: on the
//! path, at the copy's host or for its processor. Fewer and larger writes shorten all of those.
//! See journal/feeds-that-listen.md.

use std::collections::VecDeque;

/// A probe follows a few writes, and twice as many after each prompt answer, so that calm costs few.
const FEWEST_WRITES: u32 = 3;
const MAX_DOUBLINGS: u32 = 4;
/// And one more for so much of the gap, since a path that needs it has little room for answers.
const GAP_PER_WRITE_US: u64 = 4_000;
/// Writes this far apart make no queue, and say nothing of what a burst would do.
const PAUSE_US: u64 = 20_000;
/// A quiet connection is probed this often, since only then is its path sure to have no queue of the feed's making.
const QUIET_US: u64 = 400_000;
/// A wait of this much is no sign of one. Nor is this part of the gap more, so a path that only jitters gets a short gap.
const JITTER_US: u64 = 2_000;
const GAP_PER_WAIT: u64 = 8;
/// Nor is so many times the mean by which an answer is quicker than the one before. A growing queue has no such falls, and
/// a busy host's waits come and go. Each fall moves the mean by one part in so many.
const WAIT_PER_FALL: u64 = 12;
const MAX_JITTER_US: u64 = 10_000;
const SMOOTHING: u64 = 16;
/// A greater fall is the end of a queue or a stall.
const MAX_FALL_US: u64 = 8_000;
/// A stall or a lost packet delays one answer. The gap grows only once so many more have been late than not.
const LATE_ANSWERS: u32 = 3;
/// Each further late one widens it by a step and by this part, and a prompt one narrows it by half a step and by that.
const STEP_US: u64 = 500;
const WIDENING: u64 = 8;
const NARROWING: u64 = 64;
const MAX_GAP_US: u64 = 25_000;
/// What the quickest answer takes beyond this counts as a wait too. The connection may have been opened through a queue.
const NEAR_US: u64 = 20_000;
const FAR_PER_GAP: u64 = 4;
/// The quickest answer is that of this period and the last, since a path may change.
const PERIOD_US: u64 = 20_000_000;

#[derive(Default)]
pub(super) struct Throttle {
    /// The least time between two writes.
    gap_us: u64,
    /// When the unanswered probes were sent. A second only shows whether the first one's wait goes on.
    probes_us: VecDeque<u64>,
    answered_us: u64,
    /// Since the last probe.
    writes: u32,
    written_us: u64,
    doublings: u32,
    late_answers: u32,
    last_took_us: u64,
    mean_fall_us: u64,
    period: u64,
    quickest_us: [Option<u64>; 2],
}

impl Throttle {
    /// The least time between two writes, as things stand. It has no end while an answer is overdue.
    pub fn gap_us(&self, now_us: u64) -> Option<u64> {
        let least_us =
            (self.quickest_us().unwrap_or(0).saturating_sub(NEAR_US) / FAR_PER_GAP).min(MAX_GAP_US);
        let least_us = if self.is_suspect() { MAX_GAP_US } else { least_us };
        (!self.is_overdue(now_us) || self.may_check()).then_some(self.gap_us.max(least_us))
    }

    /// Notes a write, and says whether a probe is to end it.
    pub fn probes(&mut self, now_us: u64, has_feed: bool) -> bool {
        if has_feed && now_us >= std::mem::replace(&mut self.written_us, now_us) + PAUSE_US && self.is_calm()
        {
            (self.writes, self.doublings) = (0, 0);
        }
        self.writes = self.writes.saturating_add(has_feed.into());
        let is_due = match self.probes_us.len() {
            0 if has_feed && self.is_suspect() => true,
            0 if self.quickest_us().is_none() || now_us >= self.answered_us + QUIET_US => true,
            0 => self.writes >= (FEWEST_WRITES << self.doublings) + (self.gap_us / GAP_PER_WRITE_US) as u32,
            _ => has_feed && self.may_check() && self.is_overdue(now_us),
        };
        if is_due {
            self.probes_us.push_back(now_us);
            self.writes = 0;
        }
        is_due
    }

    /// Takes the answer to the oldest probe.
    pub fn answer(&mut self, now_us: u64) {
        let Some(sent_us) = self.probes_us.pop_front() else { return };
        if sent_us < std::mem::replace(&mut self.answered_us, now_us) {
            return;
        }
        if std::mem::replace(&mut self.period, now_us / PERIOD_US) != self.period {
            self.quickest_us = [None, self.quickest_us[0]];
        }
        let took_us = now_us - sent_us;
        self.quickest_us[0] = Some(self.quickest_us[0].map_or(took_us, |it| it.min(took_us)));
        let fall_us = std::mem::replace(&mut self.last_took_us, took_us).saturating_sub(took_us);
        let fall_us = if fall_us > MAX_FALL_US { 0 } else { fall_us };
        self.mean_fall_us = (self.mean_fall_us * (SMOOTHING - 1) + fall_us) / SMOOTHING;
        if self.is_late(took_us, 1) {
            self.late_answers = (self.late_answers + 1).min(LATE_ANSWERS);
            if self.late_answers == LATE_ANSWERS {
                let waited_us = took_us - self.quickest_us().unwrap_or(took_us);
                self.gap_us =
                    (self.gap_us + self.gap_us / WIDENING + STEP_US).max(waited_us / 2).min(MAX_GAP_US);
            }
        } else {
            self.late_answers = self.late_answers.saturating_sub(1);
            self.gap_us = self.gap_us.saturating_sub(self.gap_us / NARROWING + STEP_US / 2);
        }
        self.doublings = if self.is_calm() { (self.doublings + 1).min(MAX_DOUBLINGS) } else { 0 };
    }

    /// Whether the last answer waited so long that the next write had better be a probe, and the last for a while.
    /// After a mere stall, that probe's answer comes at once.
    fn is_suspect(&self) -> bool {
        self.last_took_us > self.quickest_us().unwrap_or(0) + MAX_GAP_US
    }

    fn is_calm(&self) -> bool {
        self.gap_us == 0 && self.late_answers == 0
    }

    fn quickest_us(&self) -> Option<u64> {
        self.quickest_us.into_iter().flatten().min()
    }

    /// Whether an answer that takes this long has waited so many times what is allowed.
    fn is_late(&self, took_us: u64, times: u64) -> bool {
        let allowed_us = (JITTER_US + self.gap_us / GAP_PER_WAIT)
            .max((WAIT_PER_FALL * self.mean_fall_us).min(MAX_JITTER_US));
        took_us > self.quickest_us().unwrap_or(0) + times * allowed_us
    }

    fn is_overdue(&self, now_us: u64) -> bool {
        self.probes_us.back().is_some_and(|sent_us| self.is_late(now_us - sent_us, 2))
    }

    /// Whether an overdue answer may only have been lost. One more probe then has TCP send it again.
    fn may_check(&self) -> bool {
        self.gap_us == 0 && self.probes_us.len() == 1 && self.probes_us[0] >= self.answered_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP_US: u64 = 1_000;

    /// Offers a write each millisecond for a second, and returns how many went. `wait_us` is what a probe meets on its way.
    fn writes(throttle: &mut Throttle, from_us: u64, wait_us: impl Fn(u64) -> u64) -> u64 {
        let (mut answers_us, mut written_us, mut count) = (VecDeque::new(), 0, 0);
        for now_us in (from_us..from_us + 1_000_000).step_by(1_000) {
            while answers_us.pop_front_if(|it| *it <= now_us).is_some() {
                throttle.answer(now_us);
            }
            if throttle.gap_us(now_us).is_some_and(|gap_us| now_us >= written_us + gap_us) {
                (written_us, count) = (now_us, count + 1);
                answers_us.extend(throttle.probes(now_us, true).then(|| now_us + TRIP_US + wait_us(now_us)));
            }
        }
        answers_us.into_iter().for_each(|it| throttle.answer(it));
        count
    }

    #[test]
    fn a_standing_wait_widens_the_gap_until_it_ends() {
        let mut throttle = Throttle::default();
        let waits_us = [0, 10_000, 10_000, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        let counts = Vec::from_iter(
            (1..).zip(waits_us).map(|(nth, us)| writes(&mut throttle, nth * 1_020_000, |_| us)),
        );
        assert!(counts[0] == 1_000 && counts[2] <= 40 && counts[11] == 1_000, "{counts:?}");
    }

    #[test]
    fn a_stall_holds_back_only_what_could_not_have_been_read() {
        let mut throttle = Throttle::default();
        let count =
            writes(
                &mut throttle,
                0,
                |now_us| if now_us > 500_000 { 600_000u64.saturating_sub(now_us) } else { 0 },
            );
        assert!((900..980).contains(&count), "{count}");
        assert_eq!(throttle.gap_us(1_000_000), Some(0));
    }
}
