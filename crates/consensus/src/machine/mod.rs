//! The public state machine: it keeps time, applies the rules of [`rejoin`](crate::rejoin), and lets through
//! to Raft only what those allow.

mod candidacy;
mod holders;
mod rejoining;

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::rejoining::Phase;
use crate::durable::Durable;
use crate::election::{ElectionTimer, TICK_US};
use crate::log::EntryId;
use crate::message::{Body, Call};
use crate::rejoin::{Round, Standing, incarnation_above};
use crate::replica::Replica;
use crate::{Config, Disk, Message, Output, Refused, StartError};

/// Time beyond this between two calls of `tick` is a stall of our own, and says nothing about the peers.
const MAX_TICKS_AT_ONCE: u64 = 10;
/// The longest that a caller may leave between two calls of [`Consensus::tick`].
pub const LONGEST_TICK_US: u64 = MAX_TICKS_AT_ONCE * TICK_US;

/// One server's part in the arbiter's log. After any call that takes `&mut self`, drain [`Self::poll`].
pub struct Consensus {
    me: usize,
    sites: Vec<usize>,
    rng: ChaCha8Rng,
    replica: Replica,
    timer: ElectionTimer,
    phase: Phase,
    /// What it reports until it votes, if it began with no past.
    first_standing: Option<Standing>,
    round: Option<Round>,
    /// The site that it may rejoin without.
    forgone: Option<usize>,
    /// The last entry that each server has said that it holds.
    holders: Vec<EntryId>,
    ticked_us: u64,
    ticks: u64,
    next_ask_tick: u64,
    /// The last word from any leader.
    heard_tick: Option<u64>,
    /// The last word from each server, if it led then.
    led_ticks: Vec<Option<u64>>,
    /// The servers whose trial votes have yet to be counted, each with its term.
    backers: BTreeMap<usize, u64>,
    is_fit: bool,
    /// The last tick at which the disk was idle or completed a record.
    disk_tick: u64,
    abstains_until_tick: u64,
    /// While it is the [heir](Self::inherit): for how many ticks it has been able to stand.
    heir_ticks: Option<usize>,
    #[cfg(feature = "planted")]
    trusts_any_disk: bool,
}

impl Consensus {
    /// Starts from the records of earlier runs, in order, from any point up to the last
    /// [`Self::durable_state`]. Records that are missing or damaged make the disk count as suspect.
    ///
    /// The caller must know that the cluster exists: servers that all lack records begin an empty log.
    pub fn start(
        config: Config,
        disk: Disk,
        records: impl IntoIterator<Item = impl AsRef<[u8]>>,
        now_us: u64,
    ) -> Result<Self, StartError> {
        let Config { me, sites, seed } = config;
        if me >= sites.len() {
            return Err(StartError::NotAMember { me, servers: sites.len() });
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(me as u64);
        let mut durable = Durable::recover(sites.len(), disk, records)?;
        let own = &mut durable.header.incarnations[me];
        let first_standing = match disk {
            Disk::New if *own == 0 => Some(Standing::New),
            Disk::Unused if *own == 0 => Some(Standing::Confirmed),
            _ => None,
        };
        let is_kept = disk == Disk::Kept && *own > 0 && durable.header.standing != Standing::Suspect;
        if !is_kept {
            *own = incarnation_above(*own, rng.next_u32());
        }
        durable.number = rng.next_u64() >> 24;
        let mut consensus = Consensus {
            me,
            holders: vec![EntryId::default(); sites.len()],
            led_ticks: vec![None; sites.len()],
            sites,
            replica: Replica::new(me, durable),
            timer: ElectionTimer::new(rng.next_u64()),
            rng,
            phase: if is_kept { Phase::Voting } else { Phase::Asking },
            first_standing,
            round: None,
            forgone: None,
            ticked_us: now_us,
            ticks: 0,
            next_ask_tick: 0,
            heard_tick: None,
            backers: BTreeMap::new(),
            is_fit: true,
            disk_tick: 0,
            abstains_until_tick: 0,
            heir_ticks: None,
            #[cfg(feature = "planted")]
            trusts_any_disk: false,
        };
        if !is_kept {
            consensus.begin_round();
        }
        Ok(consensus)
    }

    /// Takes a message from server `from`. One that is malformed is ignored.
    pub fn handle(&mut self, from: usize, message: Message) {
        if from == self.me || from >= self.sites.len() || !message.is_well_formed(self.sites.len()) {
            return;
        }
        self.learn(&message.incarnations);
        let known = &self.replica.header().incarnations;
        let is_current = [from, self.me].iter().all(|&server| message.incarnations[server] == known[server]);
        // One that has restarted was not merely silent.
        if matches!(message.body, Body::Ask { .. }) {
            self.led_ticks[from] = None;
        }
        match message.body {
            Body::Outdated => {}
            _ if !is_current => self.replica.send(from, Body::Outdated),
            Body::Ask { round } => self.replica.send(from, Body::Answer { round, report: self.report() }),
            Body::Answer { round: number, report } => {
                if let Some(round) = self.round.as_mut().filter(|round| round.number == number) {
                    round.note(from, report);
                }
            }
            Body::Raft { term, call } => self.step(from, term, call),
            Body::Holds(last) => self.note_holder(from, last),
        }
        self.note_word(from);
        self.advance_phase();
        self.count_holders();
    }

    /// Tells the monotonic time. Call it at least every [`LONGEST_TICK_US`]. A leader sends its heartbeats then.
    pub fn tick(&mut self, now_us: u64) {
        let due = now_us.saturating_sub(self.ticked_us) / TICK_US;
        self.ticked_us += due * TICK_US;
        for _ in 0..due.min(MAX_TICKS_AT_ONCE) {
            self.ticks += 1;
            self.replica.tick();
            self.tick_leadership();
        }
        self.advance_phase();
        if self.ticks >= self.next_ask_tick {
            self.ask();
        }
    }

    /// Appends an entry without waiting for earlier ones. It arrives as [`Output::Committed`], unless
    /// `Leading(false)` comes first.
    pub fn propose(&mut self, data: Bytes) -> Result<(), Refused> {
        match (self.is_leading(), data.is_empty()) {
            (false, _) => Err(Refused::NotLeading),
            (true, true) => Err(Refused::Empty),
            (true, false) => self.replica.propose(data),
        }
    }

    /// Reports that the record with this ticket, and all before it, are on disk.
    pub fn persisted(&mut self, ticket: u64) {
        if ticket > self.replica.outbox.synced() {
            self.timer.note_disk((self.ticks - self.disk_tick) as usize);
            self.disk_tick = self.ticks;
        }
        self.replica.persisted(ticket);
        self.advance_phase();
        self.count_holders();
    }

    /// Reports a fresh connection to a peer, so that what it missed is sent without waiting for a timer.
    pub fn link_up(&mut self, peer: usize) {
        if peer != self.me && peer < self.sites.len() {
            self.ask_one(peer);
            self.replica.ping();
        }
    }

    /// Takes an administrator's word that a site is [lost for good](crate::rejoin). It holds until this server has rejoined.
    pub fn forgo(&mut self, site: usize) {
        self.forgone = Some(site).filter(|_| !self.is_voting());
        self.advance_phase();
    }

    /// The next thing for the caller to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.replica.outbox.pop()
    }

    /// Drops the entries up to `index`, a delivered one, from memory. A peer that lacks them gets `state`, a
    /// few bytes, in their place. The disk changes only with the next [`Self::durable_state`].
    pub fn compact(&mut self, index: u64, state: Bytes) {
        self.replica.compact(index, state);
    }

    /// The whole durable state as one record. Drain [`Self::poll`] first, and append this after the records
    /// that came from it. Once it is on disk, they may be trimmed.
    pub fn durable_state(&self) -> Bytes {
        self.replica.durable().record()
    }

    /// The data of every entry in this server's log, committed or not.
    pub fn entries(&self) -> impl Iterator<Item = &Bytes> {
        self.replica.durable().log.entries.iter().map(|entry| &entry.data).filter(|data| !data.is_empty())
    }

    /// The server that this one takes for the leader.
    pub fn leader(&self) -> Option<usize> {
        self.replica.leader()
    }

    /// Whether this server leads and has delivered every earlier entry.
    pub fn is_leading(&self) -> bool {
        self.replica.is_leading()
    }

    /// Whether a majority has backed this server, or it is the heir, so that it leads or is likely to soon.
    pub fn is_backed(&self) -> bool {
        self.heir_ticks.is_some()
            || matches!(self.replica.role(), raft::StateRole::Candidate | raft::StateRole::Leader)
    }

    /// Whether this server has rejoined: its disk again holds all that it ever promised.
    pub fn is_voting(&self) -> bool {
        self.phase == Phase::Voting
    }

    /// The current Raft term.
    pub fn term(&self) -> u64 {
        self.replica.header().term
    }

    /// Plants a fault: this server votes with whatever its disk holds. Call it right after starting.
    #[cfg(feature = "planted")]
    pub fn plant_vote_on_old_disk(&mut self) {
        self.trusts_any_disk = true;
        self.advance_phase();
    }

    fn step(&mut self, from: usize, term: u64, call: Call) {
        match (self.phase, &call) {
            (Phase::Asking, _) => return,
            (Phase::Behind { floor }, Call::Canvass { last, .. }) if *last < floor => return,
            (_, Call::Canvass { .. }) if term > self.term() && self.is_loyal(from) => return,
            (_, Call::Canvass { trial: true, last }) if term > self.term() => self.meet_rival(from, *last),
            (_, Call::Vote { trial: true, granted: true }) => {
                self.backers.insert(from, term);
                return self.count_backers();
            }
            (_, Call::Append { .. } | Call::Heartbeat { .. }) if term >= self.term() => self.hear_leader(),
            _ => {}
        }
        self.replica.step(from, term, call);
    }
}
