//! Which server to use, and when to give up on it.
//!
//! A copy starts at a random server, so copies spread out. When one fails it tries the others at
//! once, in an order of its own. Two rules keep failover quick without reconnect storms:
//! - Only after failing at every server does it wait between attempts, and double its patience.
//!   Patience wears off again while a connection lasts.
//! - A deadline takes two separate timers to pass. A copy that was itself stalled finds the first
//!   one overdue, and has the time until the second to read what the server sent meanwhile.

use rand::Rng;
use rand::seq::SliceRandom;

/// The second timer comes this long after the first fired, and is part of the limit.
const LAST_CHANCE_US: u64 = 30_000;
/// Patience grows to at most this many doublings.
const MAX_DOUBLINGS: usize = 6;
/// A connection that lasts this long makes up for one round of failures.
const FORGIVE_US: u64 = 10_000_000;
const FIRST_BACKOFF_US: u64 = 20_000;
const MAX_BACKOFF_US: u64 = 400_000;

#[derive(Debug)]
pub(crate) struct Dialer {
    order: Vec<usize>,
    current: usize,
    /// Attempts since the copy last caught up with a server.
    attempts: usize,
    /// Timeouts that have not been made up for.
    timeouts: usize,
    forgiven_us: u64,
    /// No attempt starts before this.
    pub(crate) retry_us: u64,
    /// When the first timer of a deadline fired.
    suspected_us: Option<u64>,
}

impl Dialer {
    pub(crate) fn new(servers: usize, random: &mut impl Rng) -> Self {
        assert!(servers > 0, "a copy needs a server to talk to");
        let mut order: Vec<usize> = (0..servers).collect();
        order.shuffle(random);
        Dialer {
            order,
            current: 0,
            attempts: 0,
            timeouts: 0,
            forgiven_us: 0,
            retry_us: 0,
            suspected_us: None,
        }
    }

    pub(crate) fn server(&self) -> usize {
        self.order[self.current]
    }

    /// What every time limit is multiplied by.
    pub(crate) fn patience(&self) -> u64 {
        1 << (self.timeouts / self.order.len())
    }

    /// The connection is in good order.
    pub(crate) fn succeed(&mut self, now_us: u64) {
        self.attempts = 0;
        if now_us >= self.forgiven_us + FORGIVE_US {
            self.forgiven_us = now_us;
            self.timeouts = self.timeouts.saturating_sub(self.order.len());
        }
    }

    /// The connection has ended: moves on to the next server.
    pub(crate) fn fail(&mut self, now_us: u64, random: &mut impl Rng) {
        self.current = (self.current + 1) % self.order.len();
        self.attempts += 1;
        self.forgiven_us = now_us;
        self.suspected_us = None;
        self.retry_us = now_us;
        if self.attempts.is_multiple_of(self.order.len()) {
            let rounds = (self.attempts / self.order.len() - 1).min(MAX_DOUBLINGS);
            let backoff_us = (FIRST_BACKOFF_US << rounds).min(MAX_BACKOFF_US);
            self.retry_us += random.random_range(backoff_us / 2..=backoff_us);
        }
    }

    /// When to look at a deadline next.
    pub(crate) fn timer(&self, deadline_us: u64) -> u64 {
        let first_us = deadline_us.saturating_sub(LAST_CHANCE_US);
        match self.suspected_us {
            Some(suspected_us) if suspected_us >= first_us => suspected_us + LAST_CHANCE_US,
            _ => first_us,
        }
    }

    /// A timer has fired. Returns whether the deadline has now passed for good.
    pub(crate) fn expire(&mut self, now_us: u64, deadline_us: u64) -> bool {
        let timer_us = self.timer(deadline_us);
        if now_us < timer_us {
            return false;
        }
        if timer_us < deadline_us {
            self.suspected_us = Some(now_us);
            return false;
        }
        self.timeouts = (self.timeouts + 1).min(MAX_DOUBLINGS * self.order.len());
        true
    }
}
