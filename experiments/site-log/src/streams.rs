//! Loft's own server, with its default settings. One connection to each server carries every copy's edits.

use loft_layout::{Edit, Writer};
use loft_server::{Action, Config, Item, Job, Lane, Notice, Now, PeerMessage, Server, Worker};
use loft_store::{Folder, Identity, Store};
use loft_wire::{Hello, ToServer, Vector};
use tempfile::TempDir;

use crate::world::{COPIES, Design, EditId, Output, SERVERS};

struct Node {
    server: Server,
    workers: [Worker; Lane::ALL.len()],
    is_connected: bool,
    waiting: Vec<Job>,
    syncing: Vec<Job>,
    _dir: TempDir,
}

pub struct Streams(Vec<Node>);

fn now(now_us: u64) -> Now {
    Now { monotonic_us: now_us, wall_us: 1_800_000_000_000_000 + now_us }
}

impl Streams {
    pub fn new(seed: u64) -> Self {
        let node = |me: usize| {
            let dir = TempDir::new().expect("a temporary folder");
            let identity = Identity { cluster: "site".into(), layout: "main".into(), server: me.to_string() };
            let folder = Folder::lock(dir.path()).expect("the folder is new");
            let store = Store::create(folder, &identity).expect("the folder is empty");
            let config = Config { observe: true, ..Config::new(me, vec![0; SERVERS], seed * 10 + me as u64) };
            let (server, workers) =
                loft_server::start(config, store, now(0)).expect("the defaults are sound");
            Node { server, workers, is_connected: false, waiting: Vec::new(), syncing: Vec::new(), _dir: dir }
        };
        Self((0..SERVERS).map(node).collect())
    }
}

impl Node {
    fn run(&mut self, now_us: u64, lane: Lane, jobs: Vec<Job>) {
        self.workers[lane as usize]
            .run(jobs)
            .into_iter()
            .for_each(|done| self.server.handle_done(now(now_us), done));
    }
}

impl Design for Streams {
    type Message = PeerMessage;

    fn leader(&self) -> Option<usize> {
        self.0[0].server.status().arbiter
    }

    fn take_edit(&mut self, now_us: u64, at: usize, (copy, seq): EditId) {
        let edit = Edit {
            writer: Writer::from_random(copy as u64 + 1),
            seq,
            time: now(now_us).wall_us,
            ops: Vec::new(),
        };
        self.0[at].server.handle_copy(now(now_us), 0, ToServer::Edits(vec![edit.encode().into()]));
    }

    fn take_message(&mut self, now_us: u64, at: usize, from: usize, message: PeerMessage) {
        self.0[at].server.handle_peer(now(now_us), from, message);
    }

    fn start_sync(&mut self, at: usize) -> bool {
        let node = &mut self.0[at];
        node.syncing = std::mem::take(&mut node.waiting);
        !node.syncing.is_empty()
    }

    fn finish_sync(&mut self, now_us: u64, at: usize) {
        let jobs = std::mem::take(&mut self.0[at].syncing);
        self.0[at].run(now_us, Lane::Log, jobs);
    }

    fn poll(&mut self, now_us: u64, at: usize) -> Vec<Output<PeerMessage>> {
        let (node, mut outputs) = (&mut self.0[at], Vec::new());
        if !node.is_connected && node.server.is_serving() {
            node.is_connected = true;
            let (writers, have) = ((1..=COPIES as u64).collect(), Some(Vector::default()));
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
            node.server.handle_hello(now(now_us), 0, hello);
        }
        for action in node.server.poll(now(now_us)) {
            match action {
                Action::ToPeer { to, message } => outputs.push(Output::Send(to, message)),
                Action::Work(Lane::Log, job) => node.waiting.push(job),
                Action::Work(lane, job) => node.run(now_us, lane, vec![job]),
                Action::Notice(Notice::Visible(item)) => {
                    if let Item::Batch(batch) = &*item {
                        outputs.extend(
                            batch.edits.iter().map(|it| Output::Saved((it.writer as usize - 1, it.seq))),
                        );
                    }
                }
                _ => {}
            }
        }
        outputs
    }
}
