//! Which node to use, and when to give up on it.
//!
//! Nodes are tried in rounds: a few of the site's relays, drawn at random so that copies spread out, and then
//! every server. When one fails the next is tried at once. Two rules keep failover quick without reconnect storms:
//! - Only after failing a whole round does it wait between attempts, and double its patience.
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
const RELAYS_PER_ROUND: usize = 3;
/// The end of a connection that lasted this long starts a new round. If a shorter one did, relays that
/// welcome a copy and then fail it could keep it from the servers.
const SETTLED_US: u64 = 1_000_000;
/// A copy that has fallen back to a server tries the relays again after one to two times this. It doubles for as
/// long as that fails.
const RETURN_US: u64 = 5_000_000;

/// The choice among a site's nodes, by index.
#[derive(Clone, Debug)]
pub struct Dialer {
    /// The relays come first.
    nodes: Vec<usize>,
    relays: usize,
    /// This round, as places in `nodes`.
    order: Vec<usize>,
    current: usize,
    /// Attempts since the copy last caught up with a server.
    attempts: usize,
    /// Timeouts that have not been made up for.
    timeouts: usize,
    forgiven_us: u64,
    /// When the present connection caught up.
    settled_us: Option<u64>,
    /// When to leave a server for the relays, and how often that has been in vain.
    return_us: u64,
    returns: usize,
    /// No attempt starts before this.
    pub retry_us: u64,
    /// When the first timer of a deadline fired.
    suspected_us: Option<u64>,
}

impl Dialer {
    /// Chooses among `nodes`, of which the first `relays` are relays.
    ///
    /// # Panics
    /// If there are no nodes.
    pub fn new(nodes: usize, relays: usize, random: &mut impl Rng) -> Self {
        assert!(nodes > 0, "a copy needs a server to talk to");
        let mut dialer = Dialer {
            nodes: (0..nodes).collect(),
            relays: relays.min(nodes),
            order: Vec::new(),
            current: 0,
            attempts: 0,
            timeouts: 0,
            forgiven_us: 0,
            settled_us: None,
            return_us: 0,
            returns: 0,
            retry_us: 0,
            suspected_us: None,
        };
        dialer.start_round(None, random);
        dialer
    }

    /// Chooses among other nodes from now on, and stays with the one in use if it is among them.
    ///
    /// # Panics
    /// If there are no servers.
    pub fn set_nodes(&mut self, now_us: u64, relays: &[usize], servers: &[usize], random: &mut impl Rng) {
        assert!(!servers.is_empty(), "a copy needs a server to talk to");
        if self.relays == 0 && !relays.is_empty() {
            self.return_us = now_us + random.random_range(0..RETURN_US);
        }
        let in_use = self.server();
        (self.nodes, self.relays) = ([relays, servers].concat(), relays.len());
        let current = self.nodes.iter().position(|&node| node == in_use);
        self.start_round(current, random);
        if let Some(current) = current {
            self.order.retain(|&place| place != current);
            self.order.insert(0, current);
        }
    }

    /// The node that is in use, or is to be tried next.
    pub fn server(&self) -> usize {
        self.nodes[self.place()]
    }

    fn place(&self) -> usize {
        self.order[self.current]
    }

    /// What every time limit is multiplied by.
    pub fn patience(&self) -> u64 {
        1 << (self.timeouts / self.order.len()).min(MAX_DOUBLINGS)
    }

    /// The connection is in good order.
    pub fn succeed(&mut self, now_us: u64) {
        self.attempts = 0;
        self.settled_us.get_or_insert(now_us);
        if now_us >= self.forgiven_us + FORGIVE_US {
            self.forgiven_us = now_us;
            self.timeouts = self.timeouts.saturating_sub(self.order.len());
            if self.place() < self.relays {
                self.returns = 0;
            }
        }
    }

    /// The connection has ended: moves on to the next node.
    pub fn fail(&mut self, now_us: u64, random: &mut impl Rng) {
        let had_settled = self.settled_us.take().is_some_and(|since_us| now_us >= since_us + SETTLED_US);
        if self.relays > 0 && (had_settled || self.current + 1 == self.order.len()) {
            self.start_round(Some(self.place()), random);
        } else {
            self.current = (self.current + 1) % self.order.len();
        }
        if self.relays > 0 {
            self.return_us = now_us + (random.random_range(RETURN_US..2 * RETURN_US) << self.returns);
        }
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

    /// Whether it is time to leave a server for a relay.
    pub fn should_return(&self, now_us: u64) -> bool {
        (1..=self.place()).contains(&self.relays) && now_us >= self.return_us
    }

    /// Moves on to a relay.
    pub fn return_to_relays(&mut self, now_us: u64, random: &mut impl Rng) {
        (self.returns, self.settled_us) = ((self.returns + 1).min(MAX_DOUBLINGS), None);
        (self.forgiven_us, self.suspected_us) = (now_us, None);
        self.start_round(None, random);
    }

    /// When to look at a deadline next.
    pub fn timer(&self, deadline_us: u64) -> u64 {
        let first_us = deadline_us.saturating_sub(LAST_CHANCE_US);
        match self.suspected_us {
            Some(suspected_us) if suspected_us >= first_us => suspected_us + LAST_CHANCE_US,
            _ => first_us,
        }
    }

    /// A timer has fired. Returns whether the deadline has now passed for good.
    pub fn expire(&mut self, now_us: u64, deadline_us: u64) -> bool {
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

    /// Draws a round, which ends with the node that has just been used if it has it at all.
    fn start_round(&mut self, last: Option<usize>, random: &mut impl Rng) {
        let mut shuffled = |nodes: std::ops::Range<usize>| {
            let mut nodes: Vec<usize> = nodes.filter(|&node| Some(node) != last).collect();
            nodes.shuffle(random);
            nodes
        };
        let (relays, servers) = (shuffled(0..self.relays), shuffled(self.relays..self.nodes.len()));
        let last = last.filter(|&last| last >= self.relays || relays.len() < RELAYS_PER_ROUND);
        self.order = relays.into_iter().take(RELAYS_PER_ROUND).chain(servers).chain(last).collect();
        self.current = 0;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn dialer(relays: usize, seed: u64) -> (Dialer, ChaCha8Rng) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        (Dialer::new(relays + 3, relays, &mut random), random)
    }

    #[test]
    fn three_relays_are_tried_and_then_every_server_even_if_each_gave_a_welcome() {
        let (mut dialer, mut random) = dialer(50, 1);
        let mut tried = Vec::new();
        for now_us in 0..7 {
            tried.push(dialer.server());
            dialer.succeed(now_us);
            dialer.fail(now_us, &mut random);
        }
        tried[3..6].sort();
        assert!(tried[..3].iter().all(|&node| node < 50) && tried[6] < 50, "{tried:?}");
        assert_eq!(tried[3..6], [50, 51, 52]);
    }

    #[test]
    fn a_copy_whose_relay_dies_goes_to_another_relay_however_often_that_happens() {
        let (mut dialer, mut random) = dialer(2, 2);
        for now_us in (0..20).map(|death| death * SETTLED_US) {
            let dead = dialer.server();
            dialer.succeed(now_us);
            dialer.fail(now_us + SETTLED_US, &mut random);
            assert_eq!(dialer.server(), 1 - dead);
        }
    }

    #[test]
    fn a_copy_on_a_server_tries_its_relay_again_at_ever_longer_intervals() {
        let (mut dialer, mut random) = dialer(1, 3);
        let mut tries_us = Vec::new();
        dialer.fail(0, &mut random);
        for now_us in (0..1_000).map(|second| second * 1_000_000) {
            assert_ne!(dialer.server(), 0);
            dialer.succeed(now_us);
            if dialer.should_return(now_us) {
                dialer.return_to_relays(now_us, &mut random);
                assert_eq!(dialer.server(), 0);
                tries_us.push(now_us);
                dialer.fail(now_us, &mut random);
            }
        }
        assert!(tries_us[0] <= 2 * RETURN_US && (6..=8).contains(&tries_us.len()), "{tries_us:?}");
    }
}
