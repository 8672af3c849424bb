//! Gives a stopped cluster a year's past, for `bench/main_job.py aged`.
//!
//! `age DIR WAKINGS RUNS LOSSES`, where `loft up` has made DIR, and nothing has been edited.
//!
//! The product's servers run on its data folders in virtual time, with their histories. At each waking all of them start, and
//! each takes an edit, which adds a stream. Each run is a new writer that moves one of ten shapes. Each loss is a run that
//! had not seen the last move, and whose own the next does not name.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use loft_authoring::Authoring;
use loft_cluster::ClusterFile;
use loft_history::{History, Limits};
use loft_layout::{Edit, Layout, Request, Value, Writer};
use loft_server::{Action, Config, Job, Lane, Notice, Now, PeerMessage, Server, Worker};
use loft_store::{Folder, Store};
use loft_wire::{Author, Dialled, Hello, ToServer, Vector};

const SECOND: u64 = 1_000_000;
const DAY_US: u64 = 86_400 * SECOND;
const STEP_US: u64 = 20_000;
const SHAPES: u64 = 10;
/// The arbiter is given the time to seal streams at one waking in so many.
const SEALING: u64 = 4;
const RUNS_AT_ONCE: u64 = 4_096;
const RUNS_IN_A_HELLO: usize = 8;
const RETIRE_AFTER_US: u64 = 4 * SECOND;

struct Running {
    server: Server,
    workers: [Worker; Lane::ALL.len()],
    jobs: [Vec<Job>; Lane::ALL.len()],
}

struct Node {
    name: String,
    dir: PathBuf,
    history: History,
    running: Option<Running>,
    inbox: Vec<(usize, PeerMessage)>,
}

struct World {
    cluster: ClusterFile,
    nodes: Vec<Node>,
    now: Now,
    /// With every run's edit, and with only the shapes.
    layout: Layout,
    stale: Layout,
    runs: u64,
}

fn main() -> Result<()> {
    let [dir, wakings, runs, losses] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        bail!("usage: age DIR WAKINGS RUNS LOSSES");
    };
    let [wakings, runs, losses]: [u64; 3] = [wakings.parse()?, runs.parse()?, losses.parse()?];
    let mut world = World::open(dir.into())?;
    world.wake()?;
    world.make_shapes()?;
    for waking in 1..=wakings {
        world.now.wall_us += 360 * DAY_US / wakings;
        world.wake()?;
        let edits = (0..world.nodes.len()).map(|_| world.run(false)).collect::<Result<_>>()?;
        world.save(edits)?;
        if waking % SEALING == 0 {
            world.settle()?;
        }
    }
    for first in (0..runs).step_by(RUNS_AT_ONCE as usize) {
        let is_lost = |run| run * losses / runs != (run + 1) * losses / runs;
        let edits = (first..runs.min(first + RUNS_AT_ONCE)).map(|run| world.run(is_lost(run)));
        let edits = edits.collect::<Result<_>>()?;
        world.save(edits)?;
        world.settle()?;
    }
    // Writers are retired by the newest edit's time too.
    for _ in 0..2 {
        let end_us = world.now.wall_us + 2 * RETIRE_AFTER_US;
        world.until("time has passed", |it| it.now.wall_us >= end_us)?;
        let edit = world.run(false)?;
        world.save(vec![edit])?;
    }
    world.settle()?;
    world.nodes.iter().try_for_each(|node| node.history.flush())?;
    let streams = world.servers().map(|it| it.extent().0.iter().len()).min().unwrap_or(0);
    println!("{streams} streams and {} writers", world.runs);
    Ok(())
}

impl Node {
    fn start(&mut self, cluster: &ClusterFile, now: Now) -> Result<()> {
        (self.running, self.inbox) = (None, Vec::new());
        let roster = cluster.roster();
        let seat = roster.seats.iter().position(|it| it.name == self.name).context("a server has no seat")?;
        let mut config = Config::of(seat, Arc::new(roster), rand::random());
        // A start reads the whole log, so that is kept short.
        (config.segment_bytes, config.checkpoint_bytes) = (256 << 10, 256 << 10);
        (config.retire_after_us, config.observe, config.asserts_vectors) = (RETIRE_AFTER_US, true, false);
        config.grace_us = 5 * STEP_US;
        let store = Store::open(Folder::lock(&self.dir)?, &loft_node::identity(cluster, &self.name))?;
        let (server, workers) = loft_server::start(config, store, now)?;
        self.running = Some(Running { server, workers, jobs: Default::default() });
        Ok(())
    }

    /// Every message and job takes one step. Returns what it sends.
    fn step(&mut self, now: Now) -> Result<Vec<(usize, PeerMessage)>> {
        let Running { server, workers, jobs } = self.running.as_mut().context("a server is not running")?;
        self.inbox.drain(..).for_each(|(from, message)| server.handle_peer(now, from, message));
        for (worker, jobs) in workers.iter_mut().zip(jobs.iter_mut()).filter(|it| !it.1.is_empty()) {
            worker.run(std::mem::take(jobs)).into_iter().for_each(|done| server.handle_done(now, done));
        }
        let (mut sent, mut shown) = (Vec::new(), Vec::new());
        for action in server.poll(now) {
            match action {
                Action::ToPeer { to, message } => sent.push((to, message)),
                Action::Work(lane, job) => jobs[lane as usize].push(job),
                Action::Notice(Notice::Visible(item)) => shown.push(item),
                _ => {}
            }
        }
        self.history.record(&shown)?;
        Ok(sent)
    }
}

/// Does something at every node, each on a thread of its own.
fn at_once<T: Send>(nodes: &mut [Node], work: impl Fn(&mut Node) -> Result<T> + Sync) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(nodes.iter_mut().map(|node| scope.spawn(|| work(node))));
        threads.into_iter().map(|thread| thread.join().expect("a server has panicked")).collect()
    })
}

impl World {
    fn open(dir: PathBuf) -> Result<Self> {
        let cluster = ClusterFile::read(&dir.join("nodes.json"))?;
        let node = |name: String| -> Result<Node> {
            let dir = dir.join(&name);
            let history = History::open(&dir, Limits::within(1 << 30))?;
            Ok(Node { name, dir, history, running: None, inbox: Vec::new() })
        };
        let nodes = cluster.roster().seats.iter().map(|it| node(it.name.clone())).collect::<Result<_>>()?;
        let wall_us = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64 - 365 * DAY_US;
        let (layout, stale) = Default::default();
        Ok(Self { cluster, nodes, now: Now { monotonic_us: 0, wall_us }, layout, stale, runs: 0 })
    }

    fn servers(&self) -> impl Iterator<Item = &Server> {
        self.nodes.iter().flat_map(|node| &node.running).map(|it| &it.server)
    }

    fn wake(&mut self) -> Result<()> {
        at_once(&mut self.nodes, |node| node.start(&self.cluster, self.now))?;
        self.until("all serve", |it| it.servers().all(Server::is_serving))
    }

    fn make_shapes(&mut self) -> Result<()> {
        let create =
            |shape| Request::Create { shape: format!("Aged{shape}"), kind: "box".into(), values: Vec::new() };
        let request = Request::Batch((0..SHAPES).map(create).collect());
        let edit = self.layout.author(new_writer(), self.now.wall_us, &request)?.edit;
        self.stale = self.layout.clone();
        self.save(vec![edit])
    }

    /// The one edit of a new writer.
    fn run(&mut self, is_lost: bool) -> Result<Edit> {
        self.runs += 1;
        let values = vec![(format!("Aged{}.x", self.runs % SHAPES), Value::Number(self.runs as i64))];
        let time_us = self.now.wall_us.max(self.layout.latest_time() + 1);
        let layout = if is_lost { &mut self.stale.clone() } else { &mut self.layout };
        Ok(layout.author(new_writer(), time_us, &Request::Set { values })?.edit)
    }

    /// Has the servers take turns at some edits, and waits until all show them.
    fn save(&mut self, edits: Vec<Edit>) -> Result<()> {
        let size = edits.len().div_ceil(self.nodes.len()).min(RUNS_IN_A_HELLO);
        let sessions = Vec::from_iter(edits.chunks(size).zip((0..self.nodes.len()).cycle()).zip(1..));
        for &((edits, at), copy) in &sessions {
            let server = &mut self.nodes[at].running.as_mut().context("a server is not running")?.server;
            let hello = Hello {
                secret: String::new(),
                layout: self.cluster.layout.clone(),
                writers: edits.iter().map(|it| it.writer.get()).collect(),
                makers: Vec::new(),
                permit: None,
                have: Some(server.extent().0),
                needs: Vector::default(),
                purpose: Dialled::Opening,
                level: loft_wire::Level::own(),
            };
            server.handle_hello(self.now, copy, hello);
        }
        self.step()?;
        for &((edits, at), copy) in &sessions {
            let edits = ToServer::Edits(edits.iter().map(|it| it.encode().into()).collect());
            self.nodes[at]
                .running
                .as_mut()
                .expect("it has just stepped")
                .server
                .handle_copy(self.now, copy, edits);
        }
        let has_all = |server: &Server| edits.iter().all(|edit| server.has_edit_by(edit.writer.get()));
        self.until("all have the edits", |it| it.servers().all(has_all))?;
        // For the last to write them, and to hear that the others have.
        (0..4).try_for_each(|_| self.step())?;
        for running in self.nodes.iter_mut().flat_map(|node| &mut node.running) {
            sessions.iter().for_each(|&(_, copy)| running.server.handle_copy_closed(copy));
        }
        Ok(())
    }

    fn settle(&mut self) -> Result<()> {
        self.until("all is cut", |it| it.servers().all(|server| server.has_cut(&server.extent())))
    }

    fn until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline_us = self.now.monotonic_us + 120 * SECOND;
        while !is_so(self) {
            ensure!(self.now.monotonic_us < deadline_us, "waited in vain until {what}");
            self.step()?;
        }
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        let now = Now { monotonic_us: self.now.monotonic_us + STEP_US, wall_us: self.now.wall_us + STEP_US };
        self.now = now;
        let sent = at_once(&mut self.nodes, |node| node.step(now))?;
        for (from, messages) in sent.into_iter().enumerate() {
            messages.into_iter().for_each(|(to, message)| self.nodes[to].inbox.push((from, message)));
        }
        Ok(())
    }
}

fn new_writer() -> Writer {
    Writer::from_random(Author::SECRET.writer(rand::random()))
}
