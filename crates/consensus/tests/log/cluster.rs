//! A simulated cluster in steps of one millisecond. It checks as it runs that all servers deliver one
//! sequence of entries, that a leader has all of it, and that no term has two leaders.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash};

use bytes::Bytes;
use loft_consensus::{Config, Consensus, Disk, Message, Output};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a message is held for up to three seconds.
    pub straggling: f64,
    pub jitter_ms: u64,
    pub least_sync_ms: u64,
    pub extra_sync_ms: u64,
}

struct Write {
    done_ms: u64,
    record: Bytes,
    /// None for a whole state, which lets the earlier records go.
    ticket: Option<u64>,
}

#[derive(Default)]
pub struct Server {
    pub log: Option<Consensus>,
    pub disk: Vec<Bytes>,
    writes: VecDeque<Write>,
    pub paused_until_ms: u64,
    pub disk_stuck_until_ms: u64,
    /// The index of each entry delivered in this run, and how many entries there are up to it.
    delivered: Vec<(u64, usize)>,
    pub count: usize,
    pub restores: usize,
}

pub struct Cluster {
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    pub sites: Vec<usize>,
    pub servers: Vec<Server>,
    pub weather: Weather,
    pub one_way_ms: u64,
    /// `cut[from][to]`
    pub cut: Vec<Vec<bool>>,
    pub planted: bool,
    in_flight: BTreeMap<(u64, u64), (usize, usize, Message)>,
    /// The last message that each cut link dropped.
    dropped: BTreeMap<(usize, usize), Message>,
    sent: u64,
    proposed: u64,
    pub committed: Vec<(u64, Bytes)>,
    /// The leader of each term, and how much was committed when the term was first seen.
    pub leaders: BTreeMap<u64, usize>,
    committed_before_term: BTreeMap<u64, usize>,
    pub violation: Option<String>,
    pub transcript: DefaultHasher,
}

impl Cluster {
    /// Creates a cluster with this many servers at each site, 80 ms round trips apart.
    pub fn new(shape: &[usize], seed: u64) -> Self {
        let sites: Vec<usize> = shape.iter().enumerate().flat_map(|(site, &n)| vec![site; n]).collect();
        let n = sites.len();
        let mut cluster = Cluster {
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_ms: 0,
            sites,
            servers: (0..n).map(|_| Server::default()).collect(),
            weather: Weather::default(),
            one_way_ms: 40,
            cut: vec![vec![false; n]; n],
            planted: false,
            in_flight: BTreeMap::new(),
            dropped: BTreeMap::new(),
            sent: 0,
            proposed: 0,
            committed: Vec::new(),
            leaders: BTreeMap::new(),
            committed_before_term: BTreeMap::new(),
            violation: None,
            transcript: DefaultHasher::new(),
        };
        cluster.all().for_each(|server| cluster.start(server, Disk::New));
        cluster
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.sites.len()
    }

    pub fn start(&mut self, me: usize, disk: Disk) {
        let config = Config { me, sites: self.sites.clone(), seed: self.rng.next_u64() };
        let records = std::mem::take(&mut self.servers[me].disk);
        let mut log = Consensus::start(config, disk, &records, self.now_ms * 1000).unwrap();
        if self.planted {
            log.plant_vote_on_old_disk();
        }
        self.servers[me] = Server { log: Some(log), disk: records, ..Server::default() };
        self.drain(me);
    }

    /// Stops a server. Some prefix of its unsynced records survives.
    pub fn crash(&mut self, me: usize) {
        let server = &mut self.servers[me];
        let kept = self.rng.random_range(0..=server.writes.len());
        server.disk.extend(server.writes.drain(..).take(kept).map(|write| write.record));
        server.log = None;
    }

    pub fn isolate(&mut self, server: usize) {
        self.all().for_each(|peer| (self.cut[server][peer], self.cut[peer][server]) = (true, true));
    }

    pub fn heal(&mut self) {
        self.cut.iter_mut().for_each(|row| row.fill(false));
    }

    pub fn take_dropped(&mut self, from: usize, to: usize) -> Message {
        self.dropped.remove(&(from, to)).unwrap()
    }

    pub fn deliver(&mut self, from: usize, to: usize, message: Message) {
        if let Some(log) = &mut self.servers[to].log {
            log.handle(from, message);
            self.drain(to);
        }
    }

    pub fn is_voting(&self, server: usize) -> bool {
        self.servers[server].log.as_ref().is_some_and(Consensus::is_voting)
    }

    /// The running server that leads the highest term.
    pub fn leader(&self) -> Option<usize> {
        let is_leading =
            |&server: &usize| self.servers[server].log.as_ref().is_some_and(Consensus::is_leading);
        self.leaders.values().rev().copied().find(is_leading)
    }

    /// Proposes a distinct entry of at least `bytes` bytes, and says whether it was taken.
    pub fn propose(&mut self, server: usize, bytes: usize) -> bool {
        self.proposed += 1;
        let mut data = self.proposed.to_le_bytes().to_vec();
        data.resize(bytes.max(data.len()), 0);
        let taken = self.servers[server].log.as_mut().is_some_and(|log| log.propose(data.into()).is_ok());
        self.drain(server);
        taken
    }

    /// Compacts all but the last `keep` entries delivered, and trims the disk.
    pub fn compact(&mut self, me: usize, keep: usize) {
        let server = &mut self.servers[me];
        let Some(log) = &mut server.log else { return };
        if let Some((index, count)) = server.delivered.iter().rev().nth(keep) {
            log.compact(*index, count.to_le_bytes().to_vec().into());
        }
        let record = log.durable_state();
        self.write(me, record, None);
    }

    pub fn run(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.step());
    }

    /// Runs until `done`, and returns how long that took, or None after 20 s.
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> Option<u64> {
        (0..20_000).find(|_| {
            let is_done = done(self);
            if !is_done {
                self.step();
            }
            is_done
        })
    }

    /// Waits for a leader, and for a new entry to reach every running server.
    pub fn commit_everywhere(&mut self) -> Result<(), String> {
        let before = self.committed.len();
        let is_everywhere = |cluster: &Self| {
            let mut running = cluster.all().filter(|&server| cluster.servers[server].log.is_some());
            running.all(|server| cluster.servers[server].count > before && cluster.is_voting(server))
        };
        for _ in 0..100 {
            if let Some(leader) = self.leader() {
                self.propose(leader, 0);
            }
            self.run(200);
            if self.violation.is_some() || is_everywhere(self) {
                return self.violation.clone().map_or(Ok(()), Err);
            }
        }
        Err("stuck: no new entry reached every server in 20 s".into())
    }

    pub fn step(&mut self) {
        self.now_ms += 1;
        let now_ms = self.now_ms;
        for me in self.all() {
            let server = &mut self.servers[me];
            let Some(log) = server.log.as_mut().filter(|_| now_ms >= server.paused_until_ms) else {
                continue;
            };
            if (now_ms + me as u64).is_multiple_of(10) || now_ms == server.paused_until_ms {
                log.tick(now_ms * 1000);
            }
            let is_done = |write: &mut Write| write.done_ms.max(server.disk_stuck_until_ms) <= now_ms;
            while let Some(write) = server.writes.pop_front_if(is_done) {
                match write.ticket {
                    Some(ticket) => log.persisted(ticket),
                    None => server.disk.clear(),
                }
                server.disk.push(write.record);
            }
            self.drain(me);
        }
        while let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= now_ms) {
            let ((_, number), (from, to, message)) = next.remove_entry();
            let server = &mut self.servers[to];
            if now_ms < server.paused_until_ms {
                self.in_flight.insert((server.paused_until_ms, number), (from, to, message));
            } else {
                self.deliver(from, to, message);
            }
        }
    }

    fn write(&mut self, me: usize, record: Bytes, ticket: Option<u64>) {
        let sync_ms = self.weather.least_sync_ms + self.rng.random_range(0..=self.weather.extra_sync_ms);
        let done_ms = self.now_ms + 1 + sync_ms;
        self.servers[me].writes.push_back(Write { done_ms, record, ticket });
    }

    fn send(&mut self, from: usize, to: usize, message: Message) {
        (self.now_ms, from, to, message.size_bytes()).hash(&mut self.transcript);
        if self.cut[from][to] {
            self.dropped.insert((from, to), message);
            return;
        }
        if self.rng.random_bool(self.weather.loss) {
            return;
        }
        for _ in 0..1 + usize::from(self.rng.random_bool(self.weather.duplication)) {
            let wire_ms = if self.sites[from] == self.sites[to] { 1 } else { self.one_way_ms };
            let straggles = self.rng.random_bool(self.weather.straggling);
            let extra_ms = self.rng.random_range(0..=if straggles { 3000 } else { self.weather.jitter_ms });
            self.sent += 1;
            self.in_flight.insert((self.now_ms + wire_ms + extra_ms, self.sent), (from, to, message.clone()));
        }
    }

    fn check(&mut self, holds: bool, server: usize, otherwise: &str) {
        if !holds && self.violation.is_none() {
            self.violation = Some(format!("unsafe: at {} ms, server {server} {otherwise}", self.now_ms));
        }
    }

    fn drain(&mut self, me: usize) {
        let Some(term) = self.servers[me].log.as_ref().map(Consensus::term) else { return };
        let must_have = *self.committed_before_term.entry(term).or_insert(self.committed.len());
        while let Some(output) = self.servers[me].log.as_mut().and_then(Consensus::poll) {
            let server = &mut self.servers[me];
            match output {
                Output::Persist { ticket, record } => self.write(me, record, Some(ticket)),
                Output::Send { to, message } => self.send(me, to, message),
                Output::Committed { index, data } => {
                    let position = server.count;
                    server.count += 1;
                    server.delivered.push((index, server.count));
                    if position == self.committed.len() {
                        self.committed.push((index, data));
                    } else {
                        let agrees = self.committed[position] == (index, data);
                        self.check(agrees, me, "delivered an entry that differs from another server's");
                    }
                }
                Output::Restored { index, state } => {
                    let count = usize::from_le_bytes(state[..].try_into().unwrap());
                    let is_right = count >= server.count && self.committed[count - 1].0 == index;
                    (server.count, server.restores) = (count, server.restores + 1);
                    self.check(is_right, me, "was restored to the wrong place");
                }
                Output::Leading(true) => {
                    let has_all = server.count >= must_have;
                    self.check(has_all, me, "leads without an entry that was committed");
                    let is_first = self.leaders.insert(term, me).is_none();
                    self.check(is_first, me, "leads a term that already had a leader");
                }
                Output::Leading(false) => {}
            }
        }
    }
}
