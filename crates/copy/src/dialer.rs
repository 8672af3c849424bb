//! Which node to use, and when to give up on it.
//!
//! Nodes are tried in rounds: a few of the site's relays, drawn at random so that copies spread out, then
//! its servers, and then one server of another site. When one fails the next is tried at once. A copy comes back to a
//! better kind of node by way of its second connection. A node counts as working only while no edit waits for it, or
//! when it saves one. So a round goes on past nodes that merely answer.
//! Relays' names say which racks they are in. A second connection, and each next relay, is in another if there is one.
//! Two rules keep failover quick without reconnect storms:
//! - Only after failing a whole round does it wait between attempts, and double its patience.
//!   Patience wears off again while a connection works. In an outage the pause between rounds goes on growing.
//! - A deadline takes two separate timers to pass. A copy that was itself stalled finds the first
//!   one overdue, and has the time until the second to read what the server sent meanwhile.

use loft_roster::rack_of;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

/// The second timer comes this long after the first fired, and is part of the limit.
const LAST_CHANCE_US: u64 = 30_000;
/// Patience grows to at most this many doublings.
const MAX_DOUBLINGS: usize = 6;
/// A connection that works for this long makes up for one round of failures.
const FORGIVE_US: u64 = 10_000_000;
const FIRST_BACKOFF_US: u64 = 20_000;
const MAX_BACKOFF_US: u64 = 400_000;
/// After so many failed rounds, which take some seconds, each adds a step to the pause before the next. So a copy is back
/// within about a tenth of the outage's length, and within three seconds.
const QUICK_ROUNDS: usize = 16;
const OUTAGE_STEP_US: u64 = 60_000;
const MAX_OUTAGE_PAUSE_US: u64 = 2_600_000;
/// Each round of nothing but refusals adds this much between attempts.
const REFUSAL_STEP_US: u64 = 100_000;
const MAX_REFUSAL_STEPS: usize = 20;
const RELAYS_PER_ROUND: usize = 3;
/// The end of a connection that worked for this long starts a new round. If a shorter one did, relays that
/// welcome a copy and then fail it could keep it from the servers.
const SETTLED_US: u64 = 1_000_000;
/// A server of another site is given at least this much patience, since even its handshake takes several round trips.
/// So is the only node that there is, since leaving it helps only if the connection is dead.
const LONG_PATIENCE: u64 = 8;
/// A site is not left for another until the copy has been trying to reach it for this long.
const FAR_AFTER_US: u64 = 250_000;
/// After this long another site is next, wherever the round stands: adopting a second connection starts that again.
const FAR_WITHIN_US: u64 = 600_000;
/// A copy goes back to a better kind of node once that has served it for this long.
const PROBATION_US: u64 = 1_000_000;
/// The time allowed for sending edits doubles at most this often, to 4 kB a second. Nodes give up on a slower link.
const MAX_SLOWDOWNS: usize = 8;

/// The choice among nodes, by index.
#[derive(Clone, Debug)]
pub struct Dialer {
    relays: Vec<usize>,
    servers: Vec<usize>,
    /// The servers of other sites.
    far: Vec<usize>,
    /// Those that only a [widened](Self::widen) round comes to, last of all.
    pub(crate) reserves: Vec<usize>,
    /// Each node's, as far as they are known.
    racks: Vec<Option<String>>,
    /// This round.
    order: Vec<usize>,
    /// Its length before it was [widened](Self::widen).
    round: usize,
    rounds: u64,
    current: usize,
    /// When the last connection that had settled ended.
    failing_us: Option<u64>,
    /// Attempts since a connection last worked.
    attempts: usize,
    /// How many of the last of those were refused for good.
    refusals: usize,
    /// Timeouts that have not been made up for.
    timeouts: usize,
    /// Timeouts since a connection last worked.
    stalls: usize,
    /// How often the copy has come back from another site since its own last saved an edit.
    homecomings: usize,
    forgiven_us: u64,
    /// Since when the present connection has worked.
    settled_us: Option<u64>,
    /// No attempt starts before this.
    pub retry_us: u64,
    /// When the first timer of a deadline fired.
    suspected_us: Option<u64>,
}

impl Dialer {
    /// Chooses among `nodes`, of which the first `relays` are relays, and the last `far` are at other sites.
    ///
    /// # Panics
    /// If the site has no nodes.
    pub fn new(nodes: usize, relays: usize, far: usize, random: &mut impl Rng) -> Self {
        assert!(nodes > far, "a copy needs a server to talk to");
        let near = nodes - far;
        let mut dialer = Dialer {
            relays: (0..relays.min(near)).collect(),
            servers: (relays..near).collect(),
            far: (near..nodes).collect(),
            reserves: Vec::new(),
            racks: Vec::new(),
            order: Vec::new(),
            round: 0,
            rounds: 0,
            stalls: 0,
            homecomings: 0,
            failing_us: None,
            current: 0,
            attempts: 0,
            refusals: 0,
            timeouts: 0,
            forgiven_us: 0,
            settled_us: None,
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
    pub fn set_nodes(&mut self, relays: &[usize], servers: &[usize], far: &[usize], random: &mut impl Rng) {
        assert!(!servers.is_empty(), "a copy needs a server to talk to");
        (self.relays, self.servers, self.far) = (relays.to_vec(), servers.to_vec(), far.to_vec());
        match self.server() {
            in_use if self.has(in_use) => self.adopt(in_use, random),
            _ => self.start_round(None, random),
        }
    }

    /// Takes the name of every node, by index.
    pub(crate) fn name_nodes(&mut self, names: impl IntoIterator<Item = impl AsRef<str>>) {
        self.racks =
            names.into_iter().map(|name| rack_of(name.as_ref()).map(str::to_ascii_lowercase)).collect();
    }

    /// Whether two nodes are known to be in one rack.
    pub(crate) fn share_a_rack(&self, node: usize, other: usize) -> bool {
        let rack = |node: usize| self.racks.get(node)?.as_ref();
        rack(node).is_some() && rack(node) == rack(other)
    }

    /// Whether a second connection to a node would die with the first, and one to some other would not.
    pub(crate) fn is_needlessly_close(&self, node: usize) -> bool {
        let is_close = |node| self.share_a_rack(node, self.server());
        is_close(node) && !self.relays.iter().all(|&other| is_close(other))
    }

    /// Whether a node is among those to choose from.
    pub fn has(&self, node: usize) -> bool {
        [&self.relays, &self.servers, &self.far].iter().any(|nodes| nodes.contains(&node))
    }

    /// Whether one node is of a better kind than another.
    pub fn prefers(&self, node: usize, other: usize) -> bool {
        let kind = |node| [&self.relays, &self.servers, &self.far].iter().position(|it| it.contains(&node));
        kind(node) < kind(other)
    }

    /// Whether the node in use is at another site.
    pub fn is_far(&self) -> bool {
        self.is_at_another_site(self.server())
    }

    pub(crate) fn is_at_another_site(&self, node: usize) -> bool {
        self.far.contains(&node)
    }

    /// Whether a connection has failed since one last worked.
    pub(crate) fn is_failing(&self) -> bool {
        self.attempts > 0
    }

    pub(crate) fn has_servers(&self) -> bool {
        !self.servers.is_empty()
    }

    /// A fresh choice among the same servers, with the relays in reserve.
    /// It begins at the copy's own site, with the one in use if that is there.
    pub(crate) fn for_deposits(&self, random: &mut impl Rng) -> Self {
        let mut dialer =
            Self { order: vec![self.server()], reserves: self.relays.clone(), ..Self::new(1, 0, 0, random) };
        dialer.set_nodes(&[], &self.servers, &[], random);
        dialer.set_nodes(&[], &self.servers, &self.far, random);
        dialer
    }

    fn preferred(&self) -> &[usize] {
        if self.relays.is_empty() { &self.servers } else { &self.relays }
    }

    /// The node that is in use, or is to be tried next.
    pub fn server(&self) -> usize {
        self.order[self.current]
    }

    /// A node for a second connection. It is the one to `avoid` only if there is no other. If it can be, it is in neither that
    /// one's rack nor the first's.
    pub fn second(&self, avoid: Option<usize>, random: &mut impl Rng) -> Option<usize> {
        let at_home = self.servers.iter().filter(|_| self.is_far() && !self.relays.is_empty());
        let others = self.preferred().iter().chain(at_home).copied().filter(|&node| node != self.server());
        let (avoided, others): (Vec<_>, Vec<_>) = others.partition(|&node| Some(node) == avoid);
        let is_apart =
            |&node: &usize| !avoid.into_iter().chain([self.server()]).any(|it| self.share_a_rack(node, it));
        let apart = Vec::from_iter(others.iter().copied().filter(is_apart));
        apart.choose(random).or_else(|| others.choose(random)).or(avoided.first()).copied()
    }

    /// Whether a second connection has a choice of nodes.
    pub fn has_third(&self) -> bool {
        self.preferred().len() > 2
    }

    /// The second connection, to `node`, has become the first.
    pub fn adopt(&mut self, node: usize, random: &mut impl Rng) {
        self.homecomings += usize::from(self.is_far() && !self.far.contains(&node));
        self.start_round(Some(node), random);
        self.order.retain(|&other| other != node);
        self.order.insert(0, node);
        self.round = self.order.len();
        self.suspected_us = None;
    }

    /// What every time limit is multiplied by.
    pub fn patience(&self) -> u64 {
        let least = if self.is_far() || self.round == 1 { LONG_PATIENCE } else { 1 };
        least.max(self.earned_patience())
    }

    /// The part of that which comes from failed rounds.
    pub fn earned_patience(&self) -> u64 {
        1 << (self.timeouts / self.round).min(MAX_DOUBLINGS)
    }

    /// What the time for sending edits is multiplied by. Each attempt starts from their first byte, so each that runs
    /// out of time doubles it.
    pub fn slowness(&self) -> u64 {
        1 << self.stalls.min(MAX_SLOWDOWNS)
    }

    /// How long a better kind of node must feed the copy before it goes back there. A site can feed and yet not save, so
    /// this doubles each time that the copy has gone back in vain.
    pub fn probation_us(&self) -> u64 {
        PROBATION_US << self.homecomings.min(MAX_DOUBLINGS)
    }

    /// An edit has been saved.
    pub fn has_saved(&mut self, now_us: u64) {
        if !self.is_far() {
            self.homecomings = 0;
        }
        self.succeed(now_us);
    }

    /// The connection works: it is live, and has just saved an edit or has none to save.
    pub fn succeed(&mut self, now_us: u64) {
        (self.attempts, self.refusals, self.stalls) = (0, 0, 0);
        self.settled_us.get_or_insert(now_us);
        if now_us >= self.forgiven_us + FORGIVE_US {
            self.forgiven_us = now_us;
            self.timeouts = self.timeouts.saturating_sub(self.round);
        }
    }

    /// A node lacks edits that the copy has seen. Any one site may have them, so this round goes on to all their servers.
    pub fn widen(&mut self, random: &mut impl Rng) {
        let mut untried: Vec<usize> =
            self.far.iter().copied().filter(|it| !self.order.contains(it)).collect();
        untried.shuffle(random);
        self.order.extend(untried);
        if !self.order.iter().any(|it| self.reserves.contains(it)) {
            self.order.extend(self.reserves.choose(random));
        }
    }

    /// How many rounds have begun.
    pub fn rounds(&self) -> u64 {
        self.rounds
    }

    /// The timeouts so far were no sign of slow nodes.
    pub fn forgive(&mut self) {
        self.timeouts = 0;
    }

    /// The connection has ended: moves on to the next node.
    pub fn fail(&mut self, now_us: u64, random: &mut impl Rng) {
        let had_settled = self.settled_us.take().is_some_and(|since_us| now_us >= since_us + SETTLED_US);
        self.failing_us.take_if(|_| had_settled);
        let failed_us = now_us.saturating_sub(*self.failing_us.get_or_insert(now_us));
        let may_go_far = failed_us >= FAR_AFTER_US;
        let last = self.server();
        self.current += 1;
        if failed_us >= FAR_WITHIN_US * self.earned_patience()
            && !self.far.contains(&last)
            && let Some(far) = self.order[self.current..].iter().position(|next| self.far.contains(next))
        {
            self.order[self.current..=self.current + far].rotate_right(1);
        }
        let is_over = self.order.get(self.current).is_none_or(|next| !may_go_far && self.far.contains(next));
        if had_settled || is_over {
            self.start_round(Some(last), random);
        }
        self.attempts += 1;
        self.forgiven_us = now_us;
        self.suspected_us = None;
        self.retry_us = now_us;
        if self.attempts.is_multiple_of(self.round) {
            let rounds = (self.attempts / self.round - 1).min(MAX_DOUBLINGS);
            let backoff_us = (FIRST_BACKOFF_US << rounds).min(MAX_BACKOFF_US);
            self.retry_us += random.random_range(backoff_us / 2..=backoff_us);
        }
        // Refusals have a pause of their own.
        if is_over
            && self.refusals == 0
            && let Some(rounds) = (self.attempts / self.round).checked_sub(QUICK_ROUNDS)
        {
            let pause_us = (rounds as u64 * OUTAGE_STEP_US).min(MAX_OUTAGE_PAUSE_US);
            self.retry_us += random.random_range(pause_us * 3 / 4..=pause_us);
        }
    }

    /// There is word that the outage is over.
    pub(crate) fn hurry(&mut self, now_us: u64) {
        (self.attempts, self.retry_us) = (self.attempts.min(1), self.retry_us.min(now_us));
    }

    /// Notes whether the last [failure](Self::fail) was a refusal for good. A tab may stay open for weeks after its
    /// layout or its role has gone, and a machine asks the directory before each such refusal.
    pub(crate) fn note_refusal(&mut self, is_refused: bool) {
        self.refusals = if is_refused { self.refusals + 1 } else { 0 };
        self.retry_us += REFUSAL_STEP_US * (self.refusals / self.round).min(MAX_REFUSAL_STEPS) as u64;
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
        self.timeouts = (self.timeouts + 1).min(MAX_DOUBLINGS * self.round);
        self.stalls += 1;
        true
    }

    /// Draws a round. Of the site's nodes, the one that has just been used comes last, if at all.
    fn start_round(&mut self, last: Option<usize>, random: &mut impl Rng) {
        let [mut relays, servers, far] = [&self.relays, &self.servers, &self.far].map(|nodes| {
            let mut nodes: Vec<usize> = nodes.iter().copied().filter(|&node| Some(node) != last).collect();
            nodes.shuffle(random);
            nodes
        });
        for next in 0..relays.len().min(RELAYS_PER_ROUND) {
            let is_apart =
                |&node: &usize| !relays[..next].iter().chain(&last).any(|&it| self.share_a_rack(node, it));
            let apart = relays[next..].iter().position(is_apart).unwrap_or(0);
            relays.swap(next, next + apart);
        }
        let again = last.filter(|last| {
            self.servers.contains(last) || self.relays.contains(last) && relays.len() < RELAYS_PER_ROUND
        });
        let far = far.first().copied().or(last.filter(|last| self.far.contains(last)));
        self.order =
            relays.into_iter().take(RELAYS_PER_ROUND).chain(servers).chain(again).chain(far).collect();
        (self.round, self.current) = (self.order.len(), 0);
        self.rounds += 1;
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn dialer(relays: usize, seed: u64) -> (Dialer, ChaCha8Rng) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        (Dialer::new(relays + 3, relays, 0, &mut random), random)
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
    fn the_next_relay_and_the_second_are_in_other_racks_while_there_are_any() {
        for seed in 0..20 {
            let (mut dialer, mut random) = dialer(9, seed);
            dialer.name_nodes((0..9).map(|relay| format!("m{relay}.r1.k{}", relay / 3)));
            dialer.adopt(4, &mut random);
            let second = dialer.second(None, &mut random).unwrap();
            let mut racks = [4, second, dialer.second(Some(second), &mut random).unwrap()].map(|it| it / 3);
            racks.sort_unstable();
            assert_eq!(racks, [0, 1, 2]);
            assert_eq!(dialer.order[1] / 3 + dialer.order[2] / 3, 2);
            assert!(dialer.order[1] / 3 != 1 && dialer.is_needlessly_close(5));
            dialer.set_nodes(&[3, 4, 5], &[9], &[], &mut random);
            assert!(
                matches!(dialer.second(None, &mut random), Some(3 | 5)) && !dialer.is_needlessly_close(5)
            );
        }
    }

    #[test]
    fn a_copy_that_went_home_in_vain_stays_away_longer_until_its_site_saves() {
        let mut random = ChaCha8Rng::seed_from_u64(5);
        let mut dialer = Dialer::new(9, 0, 6, &mut random);
        for doublings in 0..3 {
            dialer.adopt(8, &mut random);
            dialer.has_saved(0);
            assert_eq!(dialer.probation_us(), PROBATION_US << doublings);
            dialer.adopt(0, &mut random);
        }
        dialer.has_saved(0);
        assert_eq!(dialer.probation_us(), PROBATION_US);
    }

    #[test]
    fn the_only_node_is_not_left_for_a_short_pause() {
        let mut random = ChaCha8Rng::seed_from_u64(4);
        assert_eq!([1, 2].map(|nodes| Dialer::new(nodes, 0, 0, &mut random).patience()), [LONG_PATIENCE, 1]);
    }

    #[test]
    fn another_site_is_tried_once_in_each_round_but_not_at_the_first_failures() {
        let mut random = ChaCha8Rng::seed_from_u64(3);
        let mut dialer = Dialer::new(9, 0, 6, &mut random);
        let mut far_tries = |now_us| {
            let is_far = |_: &u8| {
                dialer.fail(now_us, &mut random);
                dialer.server() >= 3
            };
            (0..40).filter(is_far).count()
        };
        assert_eq!([0, FAR_AFTER_US].map(&mut far_tries), [0, 10]);
    }

    #[test]
    fn dialling_slows_in_a_long_outage_and_the_next_failover_is_as_quick_as_ever() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (mut dialer, mut dials) = (Dialer::new(9, 0, 6, random), vec![0]);
        while dialer.retry_us < 300_000_000 {
            dialer.fail(dialer.retry_us, random);
            dials.push(dialer.retry_us);
        }
        assert!(dials.windows(2).all(|it| it[1] - it[0] <= (it[0] / 8).clamp(MAX_BACKOFF_US, 3_000_000)));
        assert!(dials.iter().filter(|&&it| it > 200_000_000).count() < 200);
        dialer.succeed(400_000_000);
        dialer.fail(402_000_000, random);
        assert_eq!(dialer.retry_us, 402_000_000);
    }

    #[test]
    fn deposits_go_to_a_relay_once_every_server_has_failed() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let mut dialer = Dialer::new(7, 1, 3, random).for_deposits(random);
        for second in 0..6 {
            assert_ne!(dialer.server(), 0);
            dialer.widen(random);
            dialer.fail(second * 1_000_000, random);
        }
        assert_eq!(dialer.server(), 0);
    }
}
