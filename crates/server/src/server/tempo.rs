//! How often a server reports, and looks at its timers.
//!
//! Edits wait for neither: they move by pushes and by word of what is held. So a server reports often only by exception, and
//! its peers then answer each report. A cause that is missed here costs time, and nothing else.

use super::Server;
use crate::Config;
use crate::forks::Auditing;
use crate::item::Source;
use crate::members::Edition;

/// An alert outlasts its cause by this many reports, since any may be lost.
const ALERT_REPORTS: u64 = 5;
/// An item may wait to be shown for this many beats, or else for one tick, before that is a cause.
const HELD_UP_BEATS: u64 = 4;
/// So many reports fit in a silence while a server is steady, and while it is idle.
const STEADY_REPORTS: u64 = 10;
const IDLE_REPORTS: u64 = 5;
/// A server is idle after this many silences in which nothing has happened.
const SILENCES_BEFORE_IDLE: u64 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Tempo {
    /// It has news for its peers, or waits for their word.
    #[default]
    Alert,
    Steady,
    /// No server has a copy, and nothing changes.
    Idle,
}

impl Tempo {
    pub fn report_interval_us(self, config: &Config) -> u64 {
        config.report_interval_us.max(match self {
            Tempo::Alert => 0,
            Tempo::Steady => config.silence_us / STEADY_REPORTS,
            Tempo::Idle => config.silence_us / IDLE_REPORTS,
        })
    }

    /// The same within its site. A neighbour that was suspended tells copies a wrong time until it has had one.
    pub fn near_interval_us(self, config: &Config) -> u64 {
        match self {
            Tempo::Steady => self.report_interval_us(config).min(2 * config.report_interval_us),
            Tempo::Alert | Tempo::Idle => self.report_interval_us(config),
        }
    }

    pub fn tick_us(self, config: &Config) -> u64 {
        match self {
            Tempo::Alert | Tempo::Steady => config.tick_us,
            Tempo::Idle => self.report_interval_us(config).min(loft_consensus::LONGEST_TICK_US),
        }
    }
}

/// The parts of a report that seldom change, and that peers act on.
#[derive(Default, PartialEq, Eq)]
struct News {
    cannot_log: bool,
    starts_heard: u64,
    links: usize,
    arbiter: Option<usize>,
    edition: Edition,
    auditing: Auditing,
}

/// What a server goes by to choose its tempo.
#[derive(Default)]
pub(super) struct Signs {
    news: News,
    /// With the tick that first saw each.
    first_unshown: [Option<((Source, u64), u64)>; 2],
    /// The time of the newest edit, and the last ruling that is visible and that is worked through.
    progress: [u64; 3],
    alerted_us: u64,
    stirred_us: u64,
}

impl Server {
    /// Call it at each tick.
    pub(super) fn choose_tempo(&mut self) {
        let (cx, now_us) = (&self.cx, self.cx.now_us());
        let news = News {
            cannot_log: cx.cannot_log(),
            starts_heard: cx.starts_heard,
            links: cx.linked().count(),
            arbiter: self.known_arbiter(),
            edition: cx.edition(),
            auditing: self.audit.state(),
        };
        let mut first_unshown = self.signs.first_unshown;
        for (seen, first) in first_unshown.iter_mut().zip(cx.replica.first_unshown()) {
            *seen = first.map(|first| seen.filter(|it| it.0 == first).unwrap_or((first, now_us)));
        }
        // More reports would only add to the strain that holds an item up.
        let patience_us = HELD_UP_BEATS * cx.config.beat.period_us;
        let is_held_up = first_unshown.iter().flatten().any(|it| cx.since(it.1) > patience_us);
        if news != self.signs.news || is_held_up || self.awaits_reports() {
            (self.signs.alerted_us, self.signs.stirred_us) = (now_us, now_us);
        } else if self.is_stirred() {
            self.signs.stirred_us = now_us;
        }
        self.signs = Signs { news, first_unshown, progress: self.progress(), ..self.signs };
        self.tempo = if cx.since(self.signs.alerted_us) < ALERT_REPORTS * cx.config.report_interval_us {
            Tempo::Alert
        } else if cx.since(self.signs.stirred_us) < SILENCES_BEFORE_IDLE * cx.config.silence_us {
            Tempo::Steady
        } else {
            Tempo::Idle
        };
    }

    fn awaits_reports(&self) -> bool {
        let cx = &self.cx;
        let is_half_linked = |peer| !cx.is_linked(peer) && (cx.hears_directly(peer) || cx.reaches(peer));
        !cx.is_witness
            || self.lapse() == Some(super::Lapse::Pause)
            || !self.clock.is_sure()
            || cx.lacks_past
            || self.settlement.is_stuck()
            || self.copies.has_syncs()
            || self.tenure.office().is_some_and(|office| office.is_ending())
            || self.gaps.has_old_debt(cx)
            || cx.config.peers().any(is_half_linked)
    }

    /// Whether something keeps it from being idle.
    pub(super) fn is_stirred(&self) -> bool {
        let cx = &self.cx;
        self.copies.has_connections()
            || self.progress() != self.signs.progress
            || !cx.replica.pending().is_empty()
            || !cx.claims().is_empty()
            || self.audit.is_at_work()
            || self.chain.arbiter().is_none()
            || cx.reachable().any(|peer| cx.peers[peer].copies > 0)
    }

    fn progress(&self) -> [u64; 3] {
        let ledger = self.cx.replica.ledger();
        [ledger.latest_us, ledger.rulings.count, self.settlement.place().done.rulings]
    }
}
