//! Times the heal of a long partition, for the servers' share of the work alone.
//!
//! `TMPDIR=/dev/shm cargo run --release -p loft-server --example heal -- [MINUTES] [MERGE_AFTER_BATCHES]`
//!
//! Three sites of three servers take 3,000 edits a second in virtual time, with the third site cut off. The
//! edits set unconstrained attributes, so solving costs almost nothing. After the heal, each server, lane and
//! link is busy for as long as its work really took, as if it had a core to itself.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Value, Writer};
use loft_server::{Action, Config, Done, Job, Lane, Now, PeerMessage, Server, Worker};
use loft_store::{Folder, Identity, Store};
use loft_wire::{Hello, ToServer, Vector};

const SERVERS: usize = 9;
const SECOND: u64 = 1_000_000;
const EPOCH_US: u64 = 1_800_000_000 * SECOND;
const STEP_US: u64 = 1_000;
const ONE_WAY_US: u64 = 40_000;
/// Each link between two servers carries 1 Gbit/s.
const LINK_BYTES_PER_US: u64 = 125;
const LOAD_FROM_US: u64 = 5 * SECOND;
const CUT_AT_US: u64 = 10 * SECOND;

enum Input {
    Peer(usize, PeerMessage),
    Done(Done),
}

struct Node {
    server: Server,
    workers: [Worker; Lane::ALL.len()],
    jobs: [Vec<Job>; Lane::ALL.len()],
    busy_until_us: u64,
    lane_busy_until_us: [u64; Lane::ALL.len()],
    link_busy_until_us: [u64; SERVERS],
    /// By time of arrival, then order of sending.
    inbox: BTreeMap<(u64, u64), Input>,
    /// Its copy's last edit.
    edit: Edit,
}

struct World {
    nodes: Vec<Node>,
    now_us: u64,
    heal_at_us: u64,
    sent: u64,
    far_bytes: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let dir = tempfile::tempdir()?;
    let heal_at_us = CUT_AT_US + numbers.first().unwrap_or(&30) * 60 * SECOND;
    let mut world = World { nodes: Vec::new(), now_us: 0, heal_at_us, sent: 0, far_bytes: 0 };
    let mut creations = Vec::new();
    for me in 0..SERVERS {
        let mut config = Config::new(me, (0..SERVERS).map(|server| server / 3).collect(), me as u64);
        config.merge_after_batches = numbers.get(1).copied().unwrap_or(config.merge_after_batches);
        let identity = Identity { cluster: "heal".into(), layout: "main".into(), server: me.to_string() };
        let path = dir.path().join(me.to_string());
        std::fs::create_dir(&path)?;
        let (server, workers) =
            loft_server::start(config, Store::create(Folder::lock(&path)?, &identity)?, world.now())?;
        let [creation, edit] = first_edits(me);
        creations.push(creation);
        world.nodes.push(Node {
            server,
            workers,
            jobs: Default::default(),
            busy_until_us: 0,
            lane_busy_until_us: [0; _],
            link_busy_until_us: [0; SERVERS],
            inbox: BTreeMap::new(),
            edit: Edit { seq: 1, ..edit },
        });
    }
    world.run_until(LOAD_FROM_US - SECOND);
    let now = world.now();
    for (node, creation) in world.nodes.iter_mut().zip(creations) {
        let (writers, have) = (vec![creation.writer.get()], Some(Vector::default()));
        let hello = Hello {
            secret: String::new(),
            layout: "main".into(),
            writers,
            makers: Vec::new(),
            permit: None,
            level: loft_wire::Level::own(),
            have,
            needs: Vector::default(),
            purpose: loft_wire::Dialled::Opening,
        };
        node.server.handle_hello(now, 0, hello);
        node.server.poll(now);
        node.server.handle_copy(now, 0, ToServer::Edits(vec![creation.encode().into()]));
    }
    world.run_until(heal_at_us);
    world.report_heal();
    Ok(())
}

/// A writer's edit that creates a shape, and one that moves it.
fn first_edits(me: usize) -> [Edit; 2] {
    let (mut layout, writer) = (Layout::new(), Writer::from_random(0x8000_0000_0000 + me as u64));
    let create = Request::Create { shape: format!("S{me}"), kind: "box".into(), values: Vec::new() };
    let set = Request::Set { values: vec![(format!("S{me}.x"), Value::Number(12_345_678))] };
    [create, set].map(|request| layout.author(writer, EPOCH_US, &request).expect("it is a plain edit").edit)
}

impl World {
    fn now(&self) -> Now {
        Now { monotonic_us: self.now_us, wall_us: EPOCH_US + self.now_us }
    }

    fn report_heal(&mut self) {
        let statuses =
            |world: &World| world.nodes.iter().map(|node| node.server.status()).collect::<Vec<_>>();
        let mut all = Vector::default();
        statuses(self).iter().for_each(|status| all.join(&status.visible));
        let batches: u64 = all.iter().map(|at| at.seq).sum();
        println!("{batches} batches; {} MB on one disk", statuses(self)[0].disk_bytes / 1_000_000);
        let (heal_us, far_bytes) = (self.now().wall_us, self.far_bytes);
        let mut rulings = 0;
        for goal in ["every server shows every edit", "all is settled", "every trailing copy is past that"] {
            while !statuses(self).iter().all(|status| match goal {
                "every server shows every edit" => status.visible.covers(&all),
                "all is settled" => status.settled_us >= heal_us,
                _ => status.trailing_rulings >= rulings,
            }) {
                self.run_until(self.now_us + 10 * STEP_US);
            }
            rulings = statuses(self)[0].visible.rulings;
            println!("{goal}: {} ms", (self.now_us - self.heal_at_us) / 1_000);
        }
        let overdue = statuses(self)[0].overdue;
        println!("{} MB between sites; {overdue} overdue", (self.far_bytes - far_bytes) / 1_000_000);
    }

    fn run_until(&mut self, end_us: u64) {
        while self.now_us < end_us {
            self.now_us += STEP_US;
            (0..SERVERS).for_each(|at| self.step(at));
        }
    }

    /// When work that began at `started` would be over. Before the heal it takes no time.
    fn finish_us(&self, started: Instant) -> u64 {
        self.now_us + if self.now_us > self.heal_at_us { started.elapsed().as_micros() as u64 } else { 0 }
    }

    fn step(&mut self, at: usize) {
        let (now, started) = (self.now(), Instant::now());
        let node = &mut self.nodes[at];
        if node.busy_until_us <= self.now_us {
            if self.now_us >= LOAD_FROM_US && self.now_us / STEP_US % 3 == at as u64 % 3 {
                (node.edit.seq, node.edit.time) = (node.edit.seq + 1, now.wall_us);
                node.server.handle_copy(now, 0, ToServer::Edits(vec![node.edit.encode().into()]));
            }
            while let Some(next) = node.inbox.first_entry().filter(|next| next.key().0 <= self.now_us) {
                match next.remove() {
                    Input::Peer(from, message) => node.server.handle_peer(now, from, message),
                    Input::Done(done) => node.server.handle_done(now, done),
                }
            }
            let actions = node.server.poll(now);
            self.nodes[at].busy_until_us = self.finish_us(started);
            for action in actions {
                match action {
                    Action::ToPeer { to, message } => self.send(at, to, message),
                    Action::Work(lane, job) => self.nodes[at].jobs[lane as usize].push(job),
                    _ => {}
                }
            }
        }
        for lane in 0..Lane::ALL.len() {
            let (node, started) = (&mut self.nodes[at], Instant::now());
            if node.lane_busy_until_us[lane] <= self.now_us && !node.jobs[lane].is_empty() {
                let results = node.workers[lane].run(std::mem::take(&mut node.jobs[lane]));
                let done_us = self.finish_us(started);
                self.nodes[at].lane_busy_until_us[lane] = done_us;
                results.into_iter().for_each(|done| self.deliver(at, done_us, Input::Done(done)));
            }
        }
    }

    fn send(&mut self, from: usize, to: usize, mut message: PeerMessage) {
        let is_far = from / 3 != to / 3;
        if (CUT_AT_US..self.heal_at_us).contains(&self.now_us) && (from >= 6) != (to >= 6) {
            return;
        }
        let mut arrival_us = self.now_us;
        // Large messages have a connection of their own, and take time to encode, carry and decode.
        if message.size_bytes() > 512 << 10 {
            let started = Instant::now();
            let bytes = postcard::to_stdvec(&message).expect("a message is plain data");
            message = postcard::from_bytes(&bytes).expect("it was just encoded");
            let ready_us = self.finish_us(started);
            let link_us = &mut self.nodes[from].link_busy_until_us[to];
            *link_us = ready_us.max(*link_us) + bytes.len() as u64 / LINK_BYTES_PER_US;
            arrival_us = *link_us;
            self.far_bytes += if is_far { bytes.len() as u64 } else { 0 };
        }
        self.deliver(to, arrival_us + if is_far { ONE_WAY_US } else { 0 }, Input::Peer(from, message));
    }

    fn deliver(&mut self, to: usize, arrival_us: u64, input: Input) {
        self.sent += 1;
        self.nodes[to].inbox.insert((arrival_us, self.sent), input);
    }
}
