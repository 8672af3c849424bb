//! When a server closes a batch, when it syncs its log, and when its site's batches leave.
//!
//! A server's cost is in its fsyncs and packets, and hardly in the edits that they carry. Word of what is held, bundles and
//! the feed all follow an fsync. So a busy server works in *rounds*, with one of each. See journal/one-cadence.md.
//!
//! - The site's own batches wait for the *turn*, which is a *period* after the last. So a lone edit does not wait.
//! - Other sites' batches draw the turn forward. So the sites fall into step, on a period that fits the wire, and an edit
//!   waits only at its own.
//! - A site's batches leave together at the end of a round. That takes a majority's word, which keeps neighbours in step.
//!
//! No clock is compared with another, and no promise rests on any of this. Each wait is about a period at most.

use loft_wire::Vector;

use crate::Config;
use crate::context::Context;
use crate::copies::Pace;
use crate::item::Item;

/// Each of these pairs has a time for an idle layout, and for one with so many edits a second or more.
const BUSY_EDITS_PER_S: u64 = 2_500;
const PERIOD_US: [u64; 2] = [800, 3_900];
/// The longest that another site's batch waits for a round.
const PATIENCE_US: [u64; 2] = [500, 3_000];
/// The site's own edits count this many times, so that one busy site keeps to its lines' budget of bundles.
const OWN_WEIGHT: u64 = 3;

/// Once another site's batch has come, a round waits for this share of the time to the turn. That evens out the gaps between
/// rounds. It waits longer while a site that has sent in the last few periods has yet to.
const EASING_PERCENT: u64 = 60;
const EXPECTANT_EASING_PERCENT: u64 = 80;
const LATELY_PERIODS: u64 = 2;
/// A round that begins before this share of the period is an extra one, and leaves the turn where it is.
const TURN_PERCENT: u64 = 75;
/// The site's batches leave at least this share of a period apart.
const LEAVING_PERCENT: u64 = 60;
/// If they leave a little late, the next turn moves by this share of that.
const FOLLOWING_PERCENT: u64 = 30;
/// They wait this long for the last neighbour's word, if that may save more of them. Every path then carries the same.
const LAST_WORD_US: u64 = 500;

/// No batch is closed for this share of a period, since no round would take it.
const GATHERING_PERCENT: u64 = 35;
/// After that they are this far apart: a microsecond for so many edits a second, within the bounds.
const BATCH_EDITS_PER_S: u64 = 10;
const BATCH_INTERVAL_US: [u64; 2] = [300, 1_000];

#[derive(Default)]
pub(crate) struct Cadence {
    /// Of all edits, and of the site's own.
    pace: Pace,
    own_pace: Pace,
    /// What the log lane has been given.
    given: Vector,
    /// When the last round began, and the last turn.
    began_us: u64,
    turned_us: u64,
    is_syncing: bool,
    /// How long a round's fsync has lately taken.
    sync_us: u64,
    /// By site.
    arrivals: Vec<Arrival>,
    /// When each server last said what it holds.
    words_us: Vec<u64>,
    /// When the site's batches last left, and when a majority had spoken for the next.
    left_us: u64,
    ended_us: Option<u64>,
    /// When the next round is due, and the next leaving, if anything waits for that.
    round_us: Option<u64>,
    leaving_us: Option<u64>,
}

/// When another site's batches last began to wait for a round, and whether they still do.
#[derive(Clone, Copy, Default)]
struct Arrival {
    at_us: Option<u64>,
    waits: bool,
}

fn share(time_us: u64, percent: u64) -> u64 {
    time_us * percent / 100
}

/// The site of a batch. A ruling has none.
fn site_of(config: &Config, item: &Item) -> Option<usize> {
    let Item::Batch(batch) = item else { return None };
    Some(config.roster.seats.get(usize::from(batch.stream.server))?.site)
}

impl Cadence {
    pub fn deadline_us(&self) -> Option<u64> {
        self.round_us.into_iter().chain(self.leaving_us).min()
    }

    /// Notes that a server has said what it holds.
    pub fn note_word(&mut self, server: usize, now_us: u64) {
        self.words_us.resize(self.words_us.len().max(server + 1), 0);
        self.words_us[server] = now_us;
    }

    fn word_us(&self, server: usize) -> u64 {
        self.words_us.get(server).copied().unwrap_or(0)
    }
}

impl Context {
    /// How many edits a second have lately become visible.
    pub fn edits_per_s(&self) -> u64 {
        self.cadence.pace.edits_per_s(self.now_us())
    }

    /// The time between two bounds that suits the load. A beat only lengthens it.
    fn by_load_us(&self, [idle_us, busy_us]: [u64; 2]) -> u64 {
        let load = self.edits_per_s().max(OWN_WEIGHT * self.cadence.own_pace.edits_per_s(self.now_us()));
        let time_us = idle_us + (busy_us - idle_us) * load.min(BUSY_EDITS_PER_S) / BUSY_EDITS_PER_S;
        time_us.max(self.config.beat.period_us)
    }

    pub fn period_us(&self) -> u64 {
        self.by_load_us(PERIOD_US)
    }

    fn batch_interval_us(&self) -> u64 {
        let [least_us, most_us] = BATCH_INTERVAL_US;
        (self.edits_per_s() / BATCH_EDITS_PER_S).clamp(least_us, most_us).max(self.config.beat.spacing_us())
    }

    /// When a batch may be closed, if the last one was at that time.
    pub fn next_batch_us(&self, last_us: u64) -> u64 {
        let gathered_us = self.cadence.turned_us + share(self.period_us(), GATHERING_PERCENT);
        gathered_us.max(last_us + self.batch_interval_us())
    }

    /// About the longest that an edit waits for its batch.
    pub fn batch_wait_us(&self) -> u64 {
        self.batch_interval_us().max(share(self.period_us(), GATHERING_PERCENT))
    }

    /// Whether the records that wait for the log should go now.
    pub fn is_round_due(&mut self) -> bool {
        let (now_us, period_us, patience_us) =
            (self.now_us(), self.period_us(), self.by_load_us(PATIENCE_US));
        let it = &mut self.cadence;
        it.arrivals.resize(self.config.roster.sites.len(), Arrival::default());
        // One that is visible already is held by the neighbours, and can wait for the turn.
        let unlogged = self.replica.pending().iter().rev().take_while(|item| !item.is_in(&it.given));
        let mut waiting = vec![false; it.arrivals.len()];
        unlogged.filter_map(|item| site_of(&self.config, item)).for_each(|site| waiting[site] = true);
        waiting[self.config.site()] = false;
        for (arrival, waits) in it.arrivals.iter_mut().zip(waiting) {
            *arrival =
                Arrival { at_us: if waits && !arrival.waits { Some(now_us) } else { arrival.at_us }, waits };
        }
        let came_us = || it.arrivals.iter().filter(|it| it.waits).filter_map(|it| it.at_us);
        let is_expected = |it: &Arrival| {
            !it.waits && it.at_us.is_some_and(|at_us| now_us < at_us + LATELY_PERIODS * period_us)
        };
        let easing =
            if it.arrivals.iter().any(is_expected) { EXPECTANT_EASING_PERCENT } else { EASING_PERCENT };
        let turn_us = it.turned_us + period_us;
        let due_us = came_us().min().zip(came_us().max()).map_or(turn_us, |(first_us, last_us)| {
            (last_us + share(turn_us.saturating_sub(last_us), easing))
                .min(first_us + patience_us)
                .min(turn_us)
        });
        it.round_us = Some(due_us);
        now_us >= due_us
    }

    /// Notes that the log lane is given all that is accepted.
    pub fn begin_round(&mut self) {
        let (now_us, period_us, it) = (self.now_us(), self.period_us(), &mut self.cadence);
        it.given.clone_from(self.replica.accepted());
        it.arrivals.iter_mut().for_each(|arrival| arrival.waits = false);
        if now_us >= it.turned_us + share(period_us, TURN_PERCENT) {
            it.turned_us = now_us;
        }
        (it.began_us, it.is_syncing, it.round_us) = (now_us, true, None);
    }

    pub fn note_synced(&mut self) {
        let (now_us, it) = (self.now_us(), &mut self.cadence);
        it.note_word(self.config.me, now_us);
        if std::mem::take(&mut it.is_syncing) {
            it.sync_us = (7 * it.sync_us + (now_us - it.began_us).min(PERIOD_US[1])) / 8;
        }
    }

    /// Whether the site's saved batches may be shown, and so sent to the other sites.
    pub fn may_leave(&mut self) -> bool {
        let (now_us, period_us, it) = (self.now_us(), self.period_us(), &self.cadence);
        let (site, least_us) = (self.config.site(), share(period_us, LEAVING_PERCENT));
        let own = || self.replica.pending().iter().filter(|item| site_of(&self.config, item) == Some(site));
        let is_saved = |item: &Item| item.is_in(self.replica.saved());
        if !own().any(|item| is_saved(item)) {
            (self.cadence.ended_us, self.cadence.leaving_us) = (None, None);
            return true;
        }
        let near = || (0..it.words_us.len()).filter(|&server| self.config.is_near(server));
        // Of this round, which a neighbour may have begun a little sooner.
        let has_spoken =
            |server| it.word_us(server) > it.left_us && it.word_us(server) + least_us / 2 >= it.began_us;
        let has_ended = self.majority_at(site, |server| has_spoken(server).into()) > 0
            && near().any(|server| it.word_us(server) >= it.left_us + least_us);
        let ended_us = it.ended_us.or(has_ended.then_some(now_us));
        let is_awaited =
            |server| !has_spoken(server) && now_us < it.word_us(server) + LATELY_PERIODS * period_us;
        let is_held =
            |item: &Item| near().any(|server| self.held_by(server).is_some_and(|held| item.is_in(held)));
        let due_us = match ended_us {
            Some(at_us) if near().any(is_awaited) && own().any(|item| !is_saved(item) && is_held(item)) => {
                at_us + LAST_WORD_US
            }
            Some(at_us) => at_us,
            // An extra round has saved them, and no other may follow.
            None => it.left_us + period_us + LAST_WORD_US,
        };
        (self.cadence.ended_us, self.cadence.leaving_us) = (ended_us, (now_us < due_us).then_some(due_us));
        now_us >= due_us
    }

    pub fn note_shown(&mut self, item: &Item) {
        let Item::Batch(batch) = item else { return };
        let (now_us, it) = (self.now_us(), &mut self.cadence);
        it.pace.count(now_us, batch.edits.len());
        if !self.config.is_near(batch.stream.server.into()) {
            return;
        }
        it.own_pace.count(now_us, batch.edits.len());
        if std::mem::replace(&mut it.left_us, now_us) != now_us {
            let late_us = now_us.saturating_sub(it.turned_us + it.sync_us);
            it.turned_us +=
                if late_us > PERIOD_US[1] / 2 { late_us } else { share(late_us, FOLLOWING_PERCENT) };
        }
        it.ended_us = None;
    }
}
