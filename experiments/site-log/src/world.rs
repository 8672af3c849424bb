//! The site that both designs run in: its copies, links, disks and one fault.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SERVERS: usize = 3;
/// A third of 400 copies, and of 3,000 edits a second.
pub const COPIES: usize = 134;
const EDIT_GAP_US: u64 = 1_000;

const STEP_US: u64 = 50;
const ONE_WAY_US: std::ops::Range<u64> = 200..400;
const FSYNC_US: std::ops::Range<u64> = 1_500..2_500;
const SLOW_FSYNC_US: u64 = 50_000;
/// A copy leaves a server that has been silent this long.
const SILENCE_US: u64 = 100_000;

const LOAD_FROM_US: u64 = 3_000_000;
const FAULT_AT_US: u64 = 5_000_000;
const LOAD_UNTIL_US: u64 = 13_000_000;
const END_US: u64 = 15_000_000;

/// A copy's number, and the edit's among that copy's, from 1.
pub type EditId = (usize, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// It stops without closing its connections, as at a pause or a power cut.
    FollowerStops,
    LeaderStops,
    LeaderDiskSlow,
}

pub enum Output<M> {
    Send(usize, M),
    /// This server now knows that the edit is saved. It may say so more than once.
    Saved(EditId),
}

pub trait Design {
    type Message;
    /// The Raft leader, or the arbiter.
    fn leader(&self) -> Option<usize>;
    fn take_edit(&mut self, now_us: u64, at: usize, edit: EditId);
    fn take_message(&mut self, now_us: u64, at: usize, from: usize, message: Self::Message);
    /// Starts one fsync of all that is waiting for the disk, and returns whether there was anything.
    fn start_sync(&mut self, at: usize) -> bool;
    fn finish_sync(&mut self, now_us: u64, at: usize);
    fn poll(&mut self, now_us: u64, at: usize) -> Vec<Output<Self::Message>>;
}

pub struct Outcome {
    /// From the making of each edit to its acknowledgement.
    pub saved_us: Vec<u64>,
    /// To when every running server can show it.
    pub shown_us: Vec<u64>,
    pub messages_per_s: u64,
}

enum Arrival<M> {
    Edit(EditId),
    Message(usize, M),
    Synced,
}

/// Each with its server, by time and then by order of sending.
type Arrivals<M> = BTreeMap<(u64, u64), (usize, Arrival<M>)>;

struct World<D: Design> {
    design: D,
    now_us: u64,
    random: ChaCha8Rng,
    arrivals: Arrivals<D::Message>,
    sent: u64,
    messages: u64,
    /// Links keep their order. The last sender stands for all the copies.
    link_free_us: [[u64; SERVERS]; SERVERS + 1],
    is_syncing: [bool; SERVERS],
    stopped: Option<usize>,
    slow: Option<usize>,
    server_of: Vec<usize>,
    made_us: BTreeMap<EditId, u64>,
    unsaved: BTreeSet<EditId>,
    saved_us: Vec<u64>,
    known_us: [BTreeMap<EditId, u64>; SERVERS],
}

pub fn play<D: Design>(design: D, fault: Fault, seed: u64) -> Outcome {
    let mut world = World {
        design,
        now_us: 0,
        random: ChaCha8Rng::seed_from_u64(!seed),
        arrivals: BTreeMap::new(),
        sent: 0,
        messages: 0,
        link_free_us: Default::default(),
        is_syncing: [false; SERVERS],
        stopped: None,
        slow: None,
        server_of: (0..COPIES).map(|copy| copy % SERVERS).collect(),
        made_us: BTreeMap::new(),
        unsaved: BTreeSet::new(),
        saved_us: Vec::new(),
        known_us: Default::default(),
    };
    let (mut traffic, mut last_seqs) = (ChaCha8Rng::seed_from_u64(seed), [0; COPIES]);
    for now_us in (0..END_US).step_by(STEP_US as usize) {
        world.now_us = now_us;
        if (LOAD_FROM_US..LOAD_UNTIL_US).contains(&now_us) && traffic.random_range(0..EDIT_GAP_US) < STEP_US {
            let copy = traffic.random_range(0..COPIES);
            last_seqs[copy] += 1;
            world.make((copy, last_seqs[copy]));
        }
        if now_us == FAULT_AT_US {
            world.strike(fault);
        } else if now_us == FAULT_AT_US + SILENCE_US {
            world.fail_over();
        }
        world.step();
    }
    assert!(world.unsaved.is_empty(), "edits were never saved");
    let running = || (0..SERVERS).filter(|&at| Some(at) != world.stopped);
    let shown_us = |(edit, made_us)| running().map(|at| world.known_us[at][edit] - made_us).fold(0, u64::max);
    Outcome {
        shown_us: world.made_us.iter().map(shown_us).collect(),
        messages_per_s: world.messages * 1_000_000 / (LOAD_UNTIL_US - LOAD_FROM_US),
        saved_us: world.saved_us,
    }
}

impl<D: Design> World<D> {
    fn make(&mut self, edit: EditId) {
        self.made_us.insert(edit, self.now_us);
        self.unsaved.insert(edit);
        self.send(SERVERS, self.server_of[edit.0], Arrival::Edit(edit));
    }

    fn strike(&mut self, fault: Fault) {
        let leader = self.design.leader().expect("there has been time for an election");
        match fault {
            Fault::None => {}
            Fault::FollowerStops => self.stopped = Some((leader + 1) % SERVERS),
            Fault::LeaderStops => self.stopped = Some(leader),
            Fault::LeaderDiskSlow => self.slow = Some(leader),
        }
    }

    /// The stopped server's copies each pick another, and send it what it does not know to be saved.
    fn fail_over(&mut self) {
        let Some(stopped) = self.stopped else { return };
        for copy in (0..COPIES).filter(|copy| copy % SERVERS == stopped) {
            let at = (stopped + self.random.random_range(1..SERVERS)) % SERVERS;
            self.server_of[copy] = at;
            for edit in
                self.made_us.range((copy, 0)..(copy + 1, 0)).map(|(&edit, _)| edit).collect::<Vec<_>>()
            {
                if self.known_us[at].contains_key(&edit) {
                    self.acknowledge(edit);
                } else {
                    self.send(SERVERS, at, Arrival::Edit(edit));
                }
            }
        }
    }

    fn step(&mut self) {
        let now_us = self.now_us;
        while let Some(next) = self.arrivals.first_entry().filter(|next| next.key().0 <= now_us) {
            match next.remove() {
                (at, _) if Some(at) == self.stopped => {}
                (at, Arrival::Edit(edit)) => self.design.take_edit(now_us, at, edit),
                (at, Arrival::Message(from, message)) => self.design.take_message(now_us, at, from, message),
                (at, Arrival::Synced) => {
                    self.is_syncing[at] = false;
                    self.design.finish_sync(now_us, at);
                }
            }
        }
        let stopped = self.stopped;
        (0..SERVERS).filter(|&at| Some(at) != stopped).for_each(|at| self.poll(at));
    }

    fn poll(&mut self, at: usize) {
        for output in self.design.poll(self.now_us, at) {
            match output {
                Output::Send(to, message) => {
                    self.messages += u64::from((LOAD_FROM_US..LOAD_UNTIL_US).contains(&self.now_us));
                    self.send(at, to, Arrival::Message(at, message));
                }
                Output::Saved(edit) => {
                    self.known_us[at].entry(edit).or_insert(self.now_us);
                    if self.server_of[edit.0] == at {
                        self.acknowledge(edit);
                    }
                }
            }
        }
        if !self.is_syncing[at] && self.design.start_sync(at) {
            self.is_syncing[at] = true;
            let sync_us =
                if self.slow == Some(at) { SLOW_FSYNC_US } else { self.random.random_range(FSYNC_US) };
            self.schedule(self.now_us + sync_us, at, Arrival::Synced);
        }
    }

    fn acknowledge(&mut self, edit: EditId) {
        if self.unsaved.remove(&edit) {
            self.saved_us.push(self.now_us + self.random.random_range(ONE_WAY_US) - self.made_us[&edit]);
        }
    }

    fn send(&mut self, from: usize, to: usize, arrival: Arrival<D::Message>) {
        let due_us = self.link_free_us[from][to].max(self.now_us + self.random.random_range(ONE_WAY_US));
        self.link_free_us[from][to] = due_us;
        self.schedule(due_us, to, arrival);
    }

    fn schedule(&mut self, due_us: u64, at: usize, arrival: Arrival<D::Message>) {
        self.sent += 1;
        self.arrivals.insert((due_us, self.sent), (at, arrival));
    }
}
