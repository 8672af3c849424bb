//! How sparing a server is with its line to one site.
//!
//! A queue that stands or grows, or heavy loss, takes it a degree further. It tries the degree before once the line has
//! been clear for a while, and waits longer each time that fails. Bulk gives way at a shorter queue, so it goes first.

use super::gauge::Sample;

const MS: u64 = 1_000;
const SECOND: u64 = 1_000_000;

pub(crate) struct Degree {
    /// How many servers send each item to that site. With none, the site asks for what it lacks, as bulk.
    pub paths: usize,
    /// The least time between two bundles on a link.
    pub interval_us: u64,
    /// At most so many reports go to each server there in a silence, after a burst.
    pub reports: u64,
    pub burst: u64,
}

const DEGREES: [Degree; 5] = [
    Degree { paths: 3, interval_us: 5 * MS, reports: 12, burst: 20 },
    Degree { paths: 3, interval_us: 15 * MS, reports: 10, burst: 3 },
    Degree { paths: 2, interval_us: 20 * MS, reports: 7, burst: 2 },
    Degree { paths: 1, interval_us: 30 * MS, reports: 6, burst: 1 },
    Degree { paths: 0, interval_us: 50 * MS, reports: 5, burst: 1 },
];
const LAST: usize = DEGREES.len() - 1;
pub(super) const FEWEST_REPORTS: u64 = DEGREES[LAST].reports;

/// A line is crowded past the first of each. Only the second ends pushes altogether.
const QUEUE_US: [u64; 2] = [50 * MS, 200 * MS];
const LOSS_PERCENT: [u64; 2] = [12, 30];
/// A lower degree that is being tried is given up sooner.
const TRIAL_QUEUE_US: u64 = 35 * MS;
const CLEAR_US: u64 = 20 * MS;
const LEAST_PATIENCE_US: u64 = SECOND;
/// What was sent before one path was chosen may take this long to leave.
const DRAIN_US: u64 = 2 * SECOND;
const TURN_US: u64 = 1_500 * MS;
/// The most, while it pushes and while it does not.
const MOST_PATIENCE_US: [u64; 2] = [64 * SECOND, 8 * SECOND];
/// A degree that has held this long was no mistake.
const PROOF_US: u64 = 20 * SECOND;
const FIRST_WINDOW_BYTES: usize = 64 << 10;
const MOST_WINDOW_BYTES: usize = 2 << 20;

/// A site's servers try a lower degree one by one, so that the line is overfilled only a little. The most sparing go first.
#[derive(Default)]
pub(super) struct Neighbours {
    /// How many come before this server.
    pub before: u64,
    pub highest_degree: usize,
}

pub(super) struct Thrift {
    pub degree: usize,
    changed_us: u64,
    /// When it last tried a lower degree, unless that has failed.
    eased_us: Option<u64>,
    /// When the line was last not clear, or a neighbour was more sparing.
    busy_us: u64,
    queue_us: u64,
    /// How long each degree must be clear before the one below is tried.
    patience_us: [u64; DEGREES.len()],
    /// What a link may have on its way. It bounds the harm that a sudden load does before a receipt tells of it.
    pub window_bytes: usize,
    pub last: Sample,
    pub loss_percent: u64,
}

impl Default for Thrift {
    fn default() -> Self {
        let (degree, changed_us, eased_us, busy_us, queue_us, last, loss_percent) = Default::default();
        let (patience_us, window_bytes) = ([LEAST_PATIENCE_US; _], FIRST_WINDOW_BYTES);
        Self {
            degree,
            changed_us,
            eased_us,
            busy_us,
            queue_us,
            patience_us,
            window_bytes,
            last,
            loss_percent,
        }
    }
}

impl Thrift {
    pub fn degree(&self) -> &'static Degree {
        &DEGREES[self.degree]
    }

    pub fn is_sparing(&self) -> bool {
        self.degree > 0
    }

    pub fn excess_queue_us(&self) -> u64 {
        self.queue_us.saturating_sub(QUEUE_US[0])
    }

    /// The longest that an item may be held up. On a line that is or lately was full, a queue can grow before any receipt
    /// tells of it, and a lost bundle may be sent again.
    pub fn lateness_us(&self, now_us: u64) -> u64 {
        let (&Degree { paths, interval_us, .. }, Sample { round_trip_us, queue_us, .. }) =
            (self.degree(), self.last);
        match paths {
            0 => 0,
            _ if self.is_wary(now_us) => interval_us + 2 * queue_us + QUEUE_US[1] + round_trip_us,
            _ => interval_us + 2 * queue_us,
        }
    }

    pub fn is_wary(&self, now_us: u64) -> bool {
        self.is_sparing() || self.is_on_trial(now_us)
    }

    fn is_on_trial(&self, now_us: u64) -> bool {
        self.eased_us.is_some_and(|at_us| now_us < at_us + PROOF_US)
    }

    pub fn take(&mut self, now_us: u64, sample: Sample, neighbours: Neighbours) {
        let before = std::mem::replace(&mut self.last, sample);
        self.loss_percent = sample.loss_percent.unwrap_or(self.loss_percent);
        // One late bundle may be a server's stall.
        let queue_us = sample.queue_us.min(before.queue_us);
        let is_standing = before.sent_us > self.changed_us
            && sample.queue_us > before.queue_us - before.queue_us / 16
            || queue_us > SECOND;
        let is_past = |mark: usize| {
            is_standing && queue_us > QUEUE_US[mark] || sample.loss_percent > Some(LOSS_PERCENT[mark])
        };
        let has_risen_past = |mark_us: u64| is_standing && queue_us > CLEAR_US && sample.queue_us > mark_us;
        let is_crowded = is_past(0) || has_risen_past(QUEUE_US[0]);
        let is_patient = now_us
            < self.busy_us.max(self.changed_us) + self.patience_us[self.degree] + neighbours.before * TURN_US;
        self.queue_us = queue_us;
        if is_past(1)
            && self.degree == LAST - 1
            && (self.is_on_trial(now_us) || now_us >= self.changed_us + DRAIN_US)
        {
            self.tighten(now_us, LAST);
        } else if is_crowded && self.degree < LAST - 1 {
            // A queue grows by the share that the line cannot carry, and a degree saves about a quarter.
            let quarters = 4 * sample.queue_us.saturating_sub(before.queue_us)
                / sample.sent_us.abs_diff(before.sent_us).max(1);
            let steps = 1 + quarters.min(2) as usize + usize::from(is_past(1));
            self.tighten(now_us, (self.degree + steps).min(LAST - 1));
        } else if self.is_on_trial(now_us) && has_risen_past(TRIAL_QUEUE_US) && self.degree < LAST - 1 {
            // The degree that it came from is known to fit.
            self.tighten(now_us, self.degree + 1);
        } else if queue_us > CLEAR_US || is_past(0) || self.degree < neighbours.highest_degree {
            self.busy_us = now_us;
        } else if self.degree > 0 && !is_patient {
            (self.degree, self.changed_us, self.eased_us) = (self.degree - 1, now_us, Some(now_us));
        }
        if sample.queue_us <= QUEUE_US[0] && sample.unanswered_bytes > self.window_bytes / 2 {
            self.window_bytes = MOST_WINDOW_BYTES.min(2 * self.window_bytes);
        }
    }

    fn tighten(&mut self, now_us: u64, degree: usize) {
        let was_mistake = self.is_on_trial(now_us);
        self.eased_us = None;
        let (patience_us, most_us) =
            (&mut self.patience_us[self.degree + 1], MOST_PATIENCE_US[usize::from(degree == LAST)]);
        *patience_us = if was_mistake { most_us.min(4 * *patience_us) } else { LEAST_PATIENCE_US };
        (self.degree, self.changed_us, self.window_bytes) = (degree, now_us, FIRST_WINDOW_BYTES >> degree);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The degree and the queue every 100 ms, on a line that carries so much at each time. Each degree sends less.
    fn course(room: impl Fn(u64) -> u64) -> Vec<(usize, u64)> {
        let (mut thrift, mut queue_us) = (Thrift::default(), 0);
        let step = |now_us| {
            queue_us = (queue_us + 100 * MS * [130, 100, 70, 45, 20][thrift.degree] / room(now_us))
                .saturating_sub(100 * MS);
            thrift.take(
                now_us,
                Sample { sent_us: now_us - 80 * MS, queue_us, ..Sample::default() },
                Neighbours::default(),
            );
            (thrift.degree, queue_us)
        };
        (1..6_000).map(|turn| turn * 100 * MS).map(step).collect()
    }

    #[test]
    fn a_rising_queue_counts_at_once_and_one_late_bundle_does_not() {
        let degree_after = |queues_ms: [u64; 3]| {
            let mut thrift = Thrift::default();
            for (turn, queue_ms) in (1..).zip(queues_ms) {
                let sample = Sample { sent_us: turn * SECOND, queue_us: queue_ms * MS, ..Sample::default() };
                thrift.take(sample.sent_us, sample, Neighbours::default());
            }
            thrift.degree
        };
        assert_eq!([[0, 30, 60], [0, 300, 0], [0, 0, 300], [30, 40, 45]].map(degree_after), [1, 0, 0, 0]);
    }

    #[test]
    fn it_settles_at_the_first_degree_that_fits_and_comes_back_when_the_line_does() {
        for (room, fitting) in [(150, 0), (110, 1), (80, 2), (50, 3), (30, 4)] {
            let course = course(|now_us| if now_us < 500 * SECOND { room } else { 1_000 });
            let settled = &course[600..4_999];
            assert!(settled.iter().filter(|it| it.0 == fitting).count() > settled.len() * 85 / 100, "{room}");
            assert!(
                settled.iter().all(|it| it.1 < if fitting < LAST { 130 * MS } else { 400 * MS }),
                "{room}"
            );
            assert_eq!(course.last(), Some(&(0, 0)));
        }
    }
}
