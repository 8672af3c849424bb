//! Servers and copies. A small cluster runs once, and all that each node takes in is recorded. Each node is then
//! run alone on mutants of its recording.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use loft_copy::{Link, LocalCopy};
use loft_fuzz::{Input, Target};
use loft_layout::Request;
use loft_server::{Action, Notice, Now, Server, Worker};
use loft_store::{Identity, Store};
use loft_wire::{Decoder, Hello};

use crate::memory_disk::MemoryDisk;
use crate::sample;

/// A piece is one of these, the number of a peer or connection, and the bytes received.
pub const TICK: u8 = 0;
pub const FRAME: u8 = 1;
pub const HELLO: u8 = 2;
pub const PEER: u8 = 3;
pub const ACT: u8 = 4;
pub const RELAY_HELLO: u8 = 5;

pub const TICK_US: u64 = 50_000;
const EPOCH_US: u64 = 1_800_000_000_000_000;

/// A node keeps its deadlines for this long after each tick, so that a wait for a round does not take a whole one.
const PUNCTUAL_US: u64 = 9_000;

fn at(monotonic_us: u64) -> Now {
    Now { monotonic_us, wall_us: EPOCH_US + monotonic_us }
}

pub fn piece(kind: u8, number: usize, bytes: &[u8]) -> Vec<u8> {
    [&[kind, number as u8], bytes].concat()
}

pub struct Node {
    server: Server,
    workers: Vec<Worker>,
    now: Now,
    decoders: BTreeMap<u8, Decoder>,
    pub is_well_fed: bool,
}

impl Node {
    pub fn new(me: usize, servers: usize) -> Self {
        let config = loft_server::Config {
            report_interval_us: 2 * TICK_US,
            grace_us: 2 * TICK_US,
            join_wait_us: 2 * TICK_US,
            keep_for_absent_us: 2 * TICK_US,
            digest_quiet_us: 4 * TICK_US,
            merge_after_batches: 2,
            segment_bytes: 512,
            checkpoint_bytes: 512,
            ..loft_server::Config::new(me, vec![0; servers], me as u64)
        };
        let identity = Identity { cluster: "c".into(), layout: "main".into(), server: me.to_string() };
        let store = Store::create(Arc::new(MemoryDisk::default()), &identity).unwrap();
        let now = at(0);
        let (server, workers) = loft_server::start(config, store, now).unwrap();
        Node { server, workers: workers.into(), now, decoders: BTreeMap::new(), is_well_fed: true }
    }

    /// Decodes as a real node does, and returns None if that fails.
    fn receive(&mut self, piece: &[u8]) -> Option<()> {
        match *piece {
            [TICK, _] => self.now = at((self.now.monotonic_us / TICK_US + 1) * TICK_US),
            [kind @ (HELLO | RELAY_HELLO), copy, ref bytes @ ..] if !self.decoders.contains_key(&copy) => {
                let handle = if kind == HELLO { Server::handle_hello } else { Server::handle_relay_hello };
                handle(&mut self.server, self.now, copy.into(), Hello::decode(bytes).ok()?);
                self.decoders.insert(copy, Decoder::default());
            }
            [FRAME, copy, ref bytes @ ..] => {
                let message = self.decoders.get_mut(&copy)?.push(bytes).ok()??;
                self.server.handle_copy(self.now, copy.into(), message);
            }
            [PEER, from, ref bytes @ ..] => {
                self.server.handle_peer(self.now, from.into(), postcard::from_bytes(bytes).ok()?)
            }
            _ => return None,
        }
        Some(())
    }

    pub fn take(&mut self, piece: &[u8]) -> Vec<Action> {
        self.is_well_fed &= self.receive(piece).is_some();
        let mut outputs = Vec::new();
        for _ in 0..1000 {
            let mut has_worked = false;
            for action in self.server.poll(self.now) {
                if let Action::Work(lane, job) = action {
                    let done = self.workers[lane as usize].run(vec![job]);
                    done.into_iter().for_each(|done| self.server.handle_done(self.now, done));
                    has_worked = true;
                } else {
                    outputs.push(action);
                }
            }
            if !has_worked {
                let (now_us, due_us) = (self.now.monotonic_us, self.server.next_deadline_us());
                if !(now_us + 1..now_us - now_us % TICK_US + PUNCTUAL_US).contains(&due_us) {
                    return outputs;
                }
                self.now = at(due_us);
            }
        }
        panic!("the server gives its workers jobs without end");
    }
}

pub struct Person {
    pub copy: LocalCopy,
    now_us: u64,
}

impl Person {
    pub fn new(seed: usize) -> Self {
        let config = loft_copy::Config {
            check_interval_us: TICK_US,
            ..loft_copy::Config::new("main", "", 1, seed as u64)
        };
        Person { copy: LocalCopy::new(config, Vec::new(), 0).unwrap(), now_us: 0 }
    }

    /// What the node that serves the first or second person then takes in.
    pub fn answer(&mut self, person: usize, input: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        let connection = move |link: Link| 2 * link.0 as usize + person;
        self.take(input).into_iter().filter_map(move |action| match action {
            loft_copy::Action::Connect { link, hello, .. } => Some(piece(HELLO, connection(link), &hello)),
            loft_copy::Action::Send { link, frame } => Some(piece(FRAME, connection(link), &frame)),
            _ => None,
        })
    }

    fn take(&mut self, piece: &[u8]) -> Vec<loft_copy::Action> {
        match *piece {
            [TICK, _] => {
                self.now_us += TICK_US;
                self.copy.handle_timer(self.now_us);
            }
            [FRAME, link, ref bytes @ ..] => self.copy.handle_frame(self.now_us, Link(link.into()), bytes),
            [ACT, step] if step % 8 == 7 => _ = self.copy.sync(),
            [ACT, step] => {
                let request = match step % 8 {
                    0 => sample::shapes(),
                    1 | 4 => sample::define("c", "B.x = A.right + 50"),
                    3 => Request::Remove { constraint: "c".into() },
                    _ => Request::Move { shapes: vec!["A".into()], dx: step.into(), dy: 0 },
                };
                _ = self.copy.edit(self.now_us, &request);
            }
            _ => {}
        }
        self.copy.advance(self.now_us);
        while self.copy.poll_event().is_some() {}
        std::iter::from_fn(|| self.copy.poll_action()).collect()
    }
}

/// What each server, then each of two copies, took in. The copies use server 0. The second copy and any third
/// server come late, and need a snapshot and a checkpoint.
fn session(servers: usize) -> Vec<Input> {
    let mut nodes: Vec<Node> = (0..servers).map(|me| Node::new(me, servers)).collect();
    let mut people = [Person::new(0), Person::new(1)];
    let (mut recordings, mut has_merged) = (vec![Input::new(); servers + 2], false);
    for step in 0..64 {
        let is_present = |node: usize| match node.checked_sub(servers) {
            Some(person) => step >= [12, 30][person],
            None => node < 2 || step >= 40,
        };
        let mut queue: VecDeque<_> = (0..servers + 2).map(|node| (node, piece(TICK, 0, &[]))).collect();
        queue.extend((16..48).contains(&step).then(|| (servers + step / 36, piece(ACT, step, &[]))));
        while let Some((me, input)) = queue.pop_front() {
            if !is_present(me) {
                continue;
            }
            if let Some(person) = me.checked_sub(servers) {
                queue.extend(people[person].answer(person, &input).map(|piece| (0, piece)));
            } else {
                queue.extend(nodes[me].take(&input).into_iter().filter_map(|action| match action {
                    Action::ToPeer { to, message } => {
                        Some((to, piece(PEER, me, &postcard::to_stdvec(&message).unwrap())))
                    }
                    Action::ToCopy { copy, frame } => {
                        Some((servers + copy as usize % 2, piece(FRAME, copy as usize / 2, &frame)))
                    }
                    action => {
                        has_merged |= matches!(action, Action::Notice(Notice::Merged(_)));
                        None
                    }
                }));
            }
            recordings[me].push(input);
        }
    }
    assert!(people.iter().all(|person| person.copy.unsaved() == 0 && person.copy.vector().rulings > 2));
    assert_eq!(has_merged, servers > 2);
    recordings
}

pub fn fuzz(name: &str, cases: u64, recording: Input, run: &dyn Fn(&Input) -> bool) {
    Target {
        name,
        cases,
        examples: vec![recording],
        words: &[],
        base_bytes: 4 << 20,
        bytes_per_byte: 1024,
        run,
    }
    .fuzz();
}

#[test]
fn nothing_from_a_copy_stops_a_server() {
    fuzz("server-from-copies", 3000, session(1).remove(0), &|input| {
        let mut node = Node::new(0, 1);
        for action in input.iter().flat_map(|piece| node.take(piece)) {
            assert!(!matches!(action, Action::Notice(Notice::Failed(_))), "{action:?}");
        }
        node.is_well_fed
    });
}

#[test]
fn a_server_takes_anything_from_its_peers() {
    for (me, recording) in session(3).into_iter().take(3).enumerate() {
        fuzz(&format!("server-from-peers-{me}"), 1000, recording, &|input| {
            let mut node = Node::new(me, 3);
            input.iter().for_each(|piece| _ = node.take(piece));
            node.is_well_fed
        });
    }
}

#[test]
fn a_copy_takes_anything_from_its_server() {
    for (seed, recording) in session(3).into_iter().skip(3).enumerate() {
        fuzz(&format!("copy-{seed}"), 5000, recording, &|input| {
            let mut person = Person::new(seed);
            input.iter().for_each(|piece| _ = person.take(piece));
            person.copy.is_ready() && person.copy.unsaved() == 0
        });
    }
}
