//! A cluster whose messages, workers and clock are all in the test's hands.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use loft_layout::Request;
use loft_server::{
    Action, Change, Config, Job, Lane, MAX_SITES, Notice, Now, PeerMessage, RegisterError, Role, Roster,
    Seed, Server, Status, Worker, Write,
};
use loft_store::{Folder, Identity, Store};
use loft_wan::{Passage, Wan};
use loft_wire::{Dialled, Hello, ToServer};
use tempfile::TempDir;

use crate::copy::Copy;
use crate::disk::SmallDisk;

pub const SECOND: u64 = 1_000_000;
pub const STEP_US: u64 = 5_000;
const EPOCH_US: u64 = 1_800_000_000 * SECOND;

pub struct Running {
    server: Server,
    workers: [Worker; Lane::ALL.len()],
    jobs: [Vec<Job>; Lane::ALL.len()],
}

pub struct Node {
    pub dir: TempDir,
    /// The size of its disk from its next start, if that is limited.
    pub disk_bytes: Option<u64>,
    /// The roster in its cluster file.
    roster: Arc<Roster>,
    pub running: Option<Running>,
    /// A lane that does no work for now.
    pub stalled: Option<Lane>,
    pub clock_error_us: u64,
    /// How far its monotonic clock has jumped.
    pub jumped_us: i64,
    pub notices: Vec<Notice>,
    /// For its next start.
    pub bookmark: Option<loft_server::Bookmark>,
}

impl Node {
    pub fn new(roster: Arc<Roster>) -> Self {
        let dir = TempDir::new().unwrap();
        Node {
            dir,
            disk_bytes: None,
            roster,
            running: None,
            stalled: None,
            clock_error_us: 0,
            jumped_us: 0,
            notices: Vec::new(),
            bookmark: None,
        }
    }
}

fn identity(server: usize) -> Identity {
    Identity { cluster: "test".into(), layout: "main".into(), server: server.to_string() }
}

/// Whether a message is of a kind, such as `Answer(File`.
pub fn is_a(kind: &str, message: &PeerMessage) -> bool {
    let mut start = [0; 32];
    _ = std::io::Write::write_fmt(&mut &mut start[..], format_args!("{message:?}"));
    start["PeerMessage(".len()..].starts_with(kind.as_bytes())
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub copies: Vec<Copy>,
    tune: fn(&mut Config),
    starts: u64,
    pub now_us: u64,
    pub step_us: u64,
    in_flight: VecDeque<(usize, usize, PeerMessage)>,
    /// Messages between sites first wait this long in `crossing`, each with the time at which that ends.
    pub wan_us: u64,
    crossing: VecDeque<(u64, (usize, usize, PeerMessage))>,
    /// Lines of limited speed, in place of `wan_us`.
    pub wan: Option<Wan>,
    /// Pairs of sender and receiver whose messages are lost.
    pub cut: BTreeSet<(usize, usize)>,
    /// Messages that are lost on any link.
    pub is_lost: fn(&PeerMessage) -> bool,
    pub messages_sent: usize,
    /// The encoded size of the pieces and answers that have been sent to each site.
    pub fetched_bytes: [usize; MAX_SITES],
}

impl Cluster {
    pub fn new(sites: usize, servers: usize) -> Self {
        Self::tuned(sites, servers, |_| {})
    }

    /// Starts a new cluster, and waits until it serves and has an arbiter.
    pub fn tuned(sites: usize, servers: usize, tune: fn(&mut Config)) -> Self {
        let mut cluster = Self::unstarted(sites, servers, tune);
        cluster.servers().for_each(|server| cluster.boot(server, true));
        cluster.until("it is ready", |it| {
            it.servers().all(|at| it.status(at).serving) && it.arbiter().is_some()
        });
        cluster
    }

    pub fn unstarted(sites: usize, servers: usize, tune: fn(&mut Config)) -> Self {
        let sites: Vec<usize> = (0..sites * servers).map(|server| server / servers).collect();
        let roster = Config::new(0, sites, 0).roster;
        Self {
            nodes: roster.present().map(|_| Node::new(roster.clone())).collect(),
            copies: Vec::new(),
            tune,
            starts: 0,
            now_us: 0,
            step_us: STEP_US,
            in_flight: VecDeque::new(),
            wan_us: 0,
            wan: None,
            crossing: VecDeque::new(),
            cut: BTreeSet::new(),
            is_lost: |_| false,
            messages_sent: 0,
            fetched_bytes: [0; _],
        }
    }

    pub fn servers(&self) -> std::ops::Range<usize> {
        0..self.nodes.len()
    }

    pub fn time_us(&self) -> u64 {
        EPOCH_US + self.now_us
    }

    pub fn server(&self, server: usize) -> &Server {
        &self.nodes[server].running.as_ref().unwrap().server
    }

    pub fn parts(&mut self, server: usize) -> (&mut Server, &mut [Worker; Lane::ALL.len()]) {
        let Running { server, workers, .. } = self.nodes[server].running.as_mut().unwrap();
        (server, workers)
    }

    pub fn status(&self, server: usize) -> Status {
        self.server(server).status()
    }

    /// Asks a server to change the register, and returns the change's id.
    pub fn ask(&mut self, server: usize, writes: Vec<Write>) -> u64 {
        self.starts += 1;
        let (change, now) = (Change { id: self.starts, writes }, self.now(server));
        self.nodes[server].running.as_mut().unwrap().server.handle_change(now, change);
        self.starts
    }

    /// Waits for what came of a change.
    pub fn outcome(&mut self, change: u64) -> Result<u64, RegisterError> {
        let find = |it: &Self| {
            it.nodes.iter().flat_map(|node| &node.notices).find_map(|notice| match notice {
                Notice::Changed { id, outcome } if *id == change => Some(*outcome),
                _ => None,
            })
        };
        self.until("the change has an outcome", |it| find(it).is_some());
        find(self).unwrap()
    }

    /// It begins at the level of the release before.
    pub fn raise(&mut self) {
        let change =
            self.ask(0, vec![loft_server::Register::default().setting_level(loft_wire::Level::NEWEST)]);
        self.outcome(change).unwrap();
    }

    pub fn footprint(&self, server: usize, name: &str) -> usize {
        let sizes = self.nodes[server].running.as_ref().unwrap().server.footprint();
        sizes.into_iter().find(|(found, _)| *found == name).unwrap().1
    }

    pub fn arbiter(&self) -> Option<usize> {
        self.servers().find(|&at| self.nodes[at].running.is_some() && self.status(at).role == Role::Arbiter)
    }

    pub fn noticed(&self, server: usize, is_it: fn(&Notice) -> bool) -> bool {
        self.nodes[server].notices.iter().any(is_it)
    }

    /// Stops a server at once. What it has not fsynced is lost.
    pub fn crash(&mut self, server: usize) {
        self.nodes[server].running = None;
        self.nodes[server].stalled = None;
        self.in_flight.retain(|(from, to, _)| *from != server && *to != server);
    }

    pub fn wipe(&mut self, server: usize) {
        self.crash(server);
        self.nodes[server].dir = TempDir::new().unwrap();
    }

    pub fn start(&mut self, server: usize) {
        self.boot(server, false);
    }

    /// Makes a server's folder from a seed, and starts it.
    pub fn restore(&mut self, server: usize, seed: &Seed) {
        self.start_filled(server, |store| seed.plant(store));
    }

    pub fn start_filled(
        &mut self,
        server: usize,
        fill: impl FnOnce(&Store) -> Result<(), loft_store::Error>,
    ) {
        let folder = Folder::lock(self.nodes[server].dir.path()).unwrap();
        Store::create_with(folder, &identity(server), fill).unwrap();
        self.start(server);
    }

    /// Starts the server of the next seat, on an empty folder.
    pub fn add(&mut self, roster: &Roster) {
        self.nodes.push(Node::new(Arc::new(roster.clone())));
        self.start(self.nodes.len() - 1);
    }

    /// Cuts these servers off from all others.
    pub fn isolate(&mut self, side: &[usize]) {
        self.part(side, &Vec::from_iter(self.servers().filter(|server| !side.contains(server))));
    }

    /// Cuts every link between some servers and others.
    pub fn part(&mut self, some: &[usize], others: &[usize]) {
        for &other in others {
            self.cut.extend(some.iter().flat_map(|&one| [(one, other), (other, one)]));
        }
    }

    /// Cuts the arbiter's site of three off from the next, and returns the servers of both.
    pub fn detour(&mut self) -> [[usize; 3]; 2] {
        self.until("there is an arbiter", |it| it.arbiter().is_some());
        let site = self.arbiter().unwrap() / 3;
        let [near, far] = [site, (site + 1) % 3].map(|site| [0, 1, 2].map(|index| 3 * site + index));
        self.part(&near, &far);
        self.run(3 * SECOND);
        [near, far]
    }

    /// Opens a new copy, and returns its index once it has caught up.
    pub fn open(&mut self, server: usize) -> usize {
        let copy = self.copies.len();
        self.copies.push(Copy::new(copy as u64 + 1));
        self.connect(copy, server);
        self.until("the copy has caught up", |it| it.copies[copy].is_caught_up);
        copy
    }

    /// The same for one that names no writer, as a read through the API does.
    pub fn open_reader(&mut self, server: usize) -> usize {
        let copy = self.copies.len();
        self.copies.push(Copy::new(copy as u64 + 1));
        self.starts += 1;
        let hello = Hello { writers: Vec::new(), ..self.copies[copy].dial(server, self.starts) };
        let (now, id) = (self.now(server), self.starts);
        self.parts(server).0.handle_hello(now, id, hello);
        self.until("the copy has caught up", |it| it.copies[copy].is_caught_up);
        copy
    }

    pub fn connect(&mut self, copy: usize, server: usize) {
        self.starts += 1;
        let (hello, now) = (self.copies[copy].dial(server, self.starts), self.now(server));
        self.nodes[server].running.as_mut().unwrap().server.handle_hello(now, self.starts, hello);
    }

    /// Has a copy deposit its edits at a server from now on.
    pub fn deposit_at(&mut self, copy: usize, server: usize) {
        self.deposit_as(loft_wire::Level::NEWEST, copy, server);
    }

    /// The same, for a program of some level.
    pub fn deposit_as(&mut self, level: loft_wire::Level, copy: usize, server: usize) {
        self.starts += 1;
        let hello =
            Hello { level, purpose: Dialled::Depositing, ..self.copies[copy].dial(server, self.starts) };
        let (now, id) = (self.now(server), self.starts);
        self.parts(server).0.handle_hello(now, id, hello);
    }

    /// Turns a copy's connection into that of a relay with no copies.
    pub fn connect_as_relay(&mut self, copy: usize, server: usize) {
        self.starts += 1;
        let (hello, now) = (self.copies[copy].dial(server, self.starts), self.now(server));
        self.nodes[server].running.as_mut().unwrap().server.handle_relay_hello(now, self.starts, hello);
        self.send(copy, ToServer::Relay(loft_wire::FromRelay::Load { copies: 0 }));
    }

    /// Makes an edit, which is sent at the next step if the copy is connected.
    pub fn edit(&mut self, copy: usize, request: Request) {
        let time_us = self.time_us();
        self.copies[copy].author(time_us, &request);
    }

    pub fn save(&mut self, copy: usize, request: Request) {
        self.edit(copy, request);
        self.until("the edit is saved", |it| it.copies[copy].unsaved.is_empty());
    }

    /// Has a site start cut off, with clocks that show a time, and save an edit. Then its clocks and links are mended.
    pub fn push_time(&mut self, site: &[usize], time_us: u64) {
        site.iter().for_each(|&server| self.crash(server));
        self.isolate(site);
        let error_us = self.nodes[site[0]].clock_error_us;
        for &server in site {
            self.nodes[server].clock_error_us = time_us - self.time_us();
            self.start(server);
        }
        self.until("it serves", |it| site.iter().all(|&server| it.status(server).serving));
        let copy = self.open(site[0]);
        let told_us = self.copies[copy].time_us;
        self.copies[copy].author(told_us, &crate::copy::create(&format!("Pushed{copy}"), 0));
        self.until("it is saved", |it| it.copies[copy].unsaved.is_empty());
        site.iter().for_each(|&server| self.nodes[server].clock_error_us = error_us);
        self.cut.clear();
        self.until("all have it", |it| it.servers().all(|server| it.status(server).latest_us >= told_us));
        self.run(SECOND);
    }

    pub fn send(&mut self, copy: usize, message: ToServer) {
        let (server, id) = self.copies[copy].connection.unwrap();
        let now = self.now(server);
        if let Some(running) = &mut self.nodes[server].running {
            running.server.handle_copy(now, id, message);
        }
    }

    pub fn sync(&mut self, copy: usize) {
        self.until("its edits are saved", |it| it.copies[copy].unsaved.is_empty());
        let id = self.copies[copy].synced + 1;
        self.send(copy, ToServer::Sync { id });
        self.until("the copy has synced", |it| it.copies[copy].synced == id || it.copies[copy].must_reload);
        if self.copies[copy].must_reload {
            self.connect(copy, self.copies[copy].connection.unwrap().0);
            self.until("the copy has reloaded", |it| it.copies[copy].is_caught_up);
            self.sync(copy);
        }
    }

    /// Syncs these copies, and checks that they and every running server have one layout.
    pub fn assert_agreed(&mut self, copies: &[usize]) {
        copies.iter().chain(copies).for_each(|&copy| self.sync(copy));
        self.run(SECOND);
        let mut digests: BTreeSet<_> = copies.iter().map(|&copy| self.copies[copy].layout.digest()).collect();
        for running in self.nodes.iter_mut().filter_map(|node| node.running.as_mut()) {
            digests.insert(running.workers[Lane::Live as usize].layout().unwrap().digest());
        }
        assert_eq!(digests.len(), 1);
    }

    pub fn run(&mut self, duration_us: u64) {
        (0..duration_us / self.step_us).for_each(|_| self.step());
    }

    pub fn until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let deadline_us = self.now_us + 60 * SECOND;
        while !is_so(self) {
            let statuses =
                || self.nodes.iter().map(|node| node.running.as_ref().map(|it| it.server.status()));
            assert!(
                self.now_us < deadline_us,
                "waited in vain until {what}: {:#?}",
                statuses().collect::<Vec<_>>()
            );
            self.step();
        }
    }

    fn now(&self, server: usize) -> Now {
        Now {
            monotonic_us: self.now_us.strict_add_signed(self.nodes[server].jumped_us),
            wall_us: self.time_us() + self.nodes[server].clock_error_us,
        }
    }

    pub fn boot(&mut self, server: usize, is_new: bool) {
        let identity = identity(server);
        let folder = SmallDisk::lock(self.nodes[server].dir.path(), self.nodes[server].disk_bytes);
        let store = if is_new { Store::create(folder, &identity) } else { Store::open(folder, &identity) };
        self.starts += 1;
        let mut config = Config::of(server, self.nodes[server].roster.clone(), self.starts);
        (self.tune)(&mut config);
        config.bookmark = self.nodes[server].bookmark.take();
        let (started, workers) = loft_server::start(config, store.unwrap(), self.now(server)).unwrap();
        self.nodes[server].running = Some(Running { server: started, workers, jobs: Default::default() });
    }

    /// Stops a server that is a little behind with its messages. As it wakes, it reads those of the first second.
    /// If it `is_suspended`, its monotonic clock stops too.
    pub fn pause(&mut self, server: usize, duration_us: u64, is_suspended: bool) {
        let (mut running, mut queued) = (None, Vec::new());
        for step in 0..duration_us / self.step_us {
            if step == SECOND / 4 / self.step_us {
                running = self.nodes[server].running.take();
            }
            self.step();
            if is_suspended && running.is_some() {
                self.nodes[server].jumped_us -= self.step_us as i64;
            }
            let (own, others): (Vec<_>, _) = self.in_flight.drain(..).partition(|&(_, to, _)| to == server);
            self.in_flight = others.into();
            queued.extend(own.into_iter().filter(|_| step * self.step_us < SECOND));
        }
        self.nodes[server].running = running;
        self.in_flight.extend(queued);
        self.step();
    }

    /// Every message and job takes one step.
    fn step(&mut self) {
        for (due_us, it) in self.wan.iter_mut().flat_map(|wan| wan.advance(self.now_us)) {
            let place = self.crossing.partition_point(|(earlier_us, _)| *earlier_us <= due_us);
            self.crossing.insert(place, (due_us, (it.from, it.to, it.message)));
        }
        self.now_us += self.step_us;
        while let Some((_, sent)) = self.crossing.pop_front_if(|(due_us, _)| *due_us < self.now_us) {
            self.in_flight.push_back(sent);
        }
        for (from, to, message) in std::mem::take(&mut self.in_flight) {
            self.messages_sent += 1;
            // A new server is sent messages before it is started.
            if to >= self.nodes.len() || (self.is_lost)(&message) {
                continue;
            }
            let now = self.now(to);
            if let Some(running) = self.nodes[to].running.as_mut().filter(|_| !self.cut.contains(&(from, to)))
            {
                running.server.handle_peer(now, from, message);
            }
        }
        for copy in 0..self.copies.len() {
            if let Some(answer) = self.copies[copy].connection.and(self.copies[copy].answer.clone()) {
                (0..std::mem::take(&mut self.copies[copy].probes))
                    .for_each(|_| self.send(copy, answer.clone()));
            }
            if let Some(edits) = self.copies[copy].take_unsent() {
                self.send(copy, edits);
            }
        }
        self.servers().for_each(|server| self.step_server(server));
    }

    fn step_server(&mut self, at: usize) {
        let now = self.now(at);
        let node = &mut self.nodes[at];
        let Some(Running { server, workers, jobs }) = &mut node.running else { return };
        for lane in Lane::ALL.into_iter().filter(|&lane| Some(lane) != node.stalled) {
            let done = workers[lane as usize].run(std::mem::take(&mut jobs[lane as usize]));
            done.into_iter().for_each(|done| server.handle_done(now, done));
        }
        for action in server.poll(now) {
            let site = |seat: usize| server.roster().seats[seat].site;
            if let Action::ToPeer { to, message } = &action
                && site(at) != site(*to)
                && (is_a("Piece", message) || is_a("Answer", message))
            {
                self.fetched_bytes[site(*to)] += postcard::to_stdvec(message).unwrap().len();
            }
            match action {
                Action::ToPeer { to, message }
                    if let Some(wan) = &mut self.wan
                        && site(at) != site(to) =>
                {
                    wan.send(Passage { from: at, to, sites: [at, to].map(site), message })
                }
                Action::ToPeer { to, message } if self.wan_us > 0 && site(at) != site(to) => {
                    self.crossing.push_back((self.now_us + self.wan_us, (at, to, message)))
                }
                Action::ToPeer { to, message } => self.in_flight.push_back((at, to, message)),
                Action::ToCopy { copy, frame } => {
                    let found = self.copies.iter_mut().find(|it| it.connection == Some((at, copy)));
                    if let Some(found) = found {
                        found.receive(&frame);
                        if found.connection.is_none() {
                            server.handle_copy_closed(copy);
                        }
                    }
                }
                Action::Close(_) => {}
                Action::Work(lane, job) => jobs[lane as usize].push(job),
                Action::Notice(notice) => node.notices.push(notice),
            }
        }
    }
}
