//! The thread that owns the server. It gives it every input that is ready, polls it once, and hands out what
//! it asks for. Inputs pile up while it works, so batches grow with the load and cost no delay without it.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use loft_server::{Action, Config, Fork, Lane, Notice, Now, Server};
use loft_store::Store;
use tokio::sync::watch;

use crate::copy_links::CopyLinks;
use crate::dial::Links;
use crate::inbox::{Arrival, Input};
use crate::lanes::{Visit, Work, spawn};
use crate::metrics::{ACTIVITY, incident};
use crate::past::Findings;
use crate::process::{Ending, Node};
use crate::register::Changes;
use crate::watchdog::Watchdog;

/// However busy it is, the server is polled after this many inputs.
pub const INPUTS_PER_POLL: usize = 512;

pub struct Engine<'a> {
    node: &'a Node,
    server: Server,
    watchdog: Watchdog,
    peers: &'a mut Links,
    lanes: Vec<Sender<Work>>,
    /// Visits that go to their lanes after the jobs of the next poll.
    visits: Vec<(Lane, Visit)>,
    copies: CopyLinks,
    /// Messages from other sites that `wan_ms` still holds back. They wait here because this thread's sleep is
    /// exact to about 0.1 ms, and tokio's timers to 1 or 2.
    delayed: VecDeque<Arrival>,
    changes: Changes,
    findings: watch::Receiver<Findings>,
    failure: Option<String>,
}

impl<'a> Engine<'a> {
    /// Runs a server until it fails, and returns the cause once its workers have let go of the store.
    pub fn run(
        node: &'a Node,
        config: Config,
        store: Store,
        watchdog: Watchdog,
        inputs: &Receiver<Input>,
        peers: &'a mut Links,
    ) -> Result<String> {
        let (server, mut workers) = loft_server::start(config, store, now(node))?;
        node.past.recall_at_start(&mut workers[Lane::Live as usize]);
        node.past.points.watch(&mut workers[Lane::Trailing as usize]);
        thread::scope(|scope| {
            let lanes = Lane::ALL.into_iter().zip(workers);
            let mut engine = Engine {
                node,
                server,
                watchdog,
                peers,
                lanes: lanes.map(|(lane, worker)| spawn(scope, node, lane, worker)).collect::<Result<_>>()?,
                visits: Vec::new(),
                copies: CopyLinks::default(),
                delayed: VecDeque::new(),
                changes: Changes::default(),
                findings: node.past.findings(),
                failure: None,
            };
            node.outage.send_replace(None);
            loop {
                engine.poll();
                if let Some(failure) = engine.failure {
                    return Ok(failure);
                }
                engine.take_inputs(inputs);
            }
        })
    }

    fn take_inputs(&mut self, inputs: &Receiver<Input>) {
        let timer = self.node.started + Duration::from_micros(self.server.next_deadline_us());
        let deadline =
            self.delayed.front().and_then(|arrival| arrival.due).map_or(timer, |due| due.min(timer));
        let first = inputs.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        for input in first.into_iter().chain(inputs.try_iter()).take(INPUTS_PER_POLL) {
            self.handle(input);
        }
        let is_due = |arrival: &mut Arrival| arrival.due <= Some(Instant::now());
        while let Some(arrival) = self.delayed.pop_front_if(is_due) {
            self.server.handle_peer(now(self.node), arrival.from, arrival.message);
        }
    }

    fn handle(&mut self, input: Input) {
        let now = now(self.node);
        match input {
            Input::Hello(copy, hello, link) => {
                self.copies.open(copy, link);
                self.server.handle_hello(now, copy, *hello);
            }
            Input::RelayHello(relay, hello, link) => {
                self.copies.open(relay, link);
                self.server.handle_relay_hello(now, relay, *hello);
            }
            Input::Relay(_) => {}
            Input::FromCopy(copy, message, _share) => {
                ACTIVITY.count_message(&message);
                self.server.handle_copy(now, copy, message);
            }
            Input::CopyClosed(copy) => {
                self.copies.forget(copy);
                self.server.handle_copy_closed(copy);
            }
            Input::FromPeer(arrival) if arrival.due.is_some() => self.delayed.push_back(arrival),
            Input::FromPeer(arrival) => self.server.handle_peer(now, arrival.from, arrival.message),
            Input::Change(change, reply) => self.changes.ask(&mut self.server, now, change, reply),
            Input::Piece(peer) => self.server.handle_piece(now, peer),
            Input::LinkUp(peer) => self.server.handle_link_up(peer),
            Input::Done(results) => results.into_iter().for_each(|done| self.server.handle_done(now, done)),
            Input::Visit(lane, visit) => self.visits.push((lane, visit)),
            Input::Inspect(read) => read(&mut self.server),
            Input::Status(reply) => _ = reply.send(self.server.status()),
        }
    }

    fn poll(&mut self) {
        let mut shown = Vec::new();
        if self.findings.has_changed().is_ok_and(|has_changed| has_changed) {
            self.server.set_files(self.findings.borrow_and_update().files());
        }
        self.watchdog.forget_old_slowness(Instant::now());
        self.server.set_disk_wait(self.watchdog.longest_wait().as_micros() as u64);
        let actions = self.server.poll(now(self.node));
        crate::access::heed(self.node, &self.server);
        self.node.follow(self.server.roster());
        self.peers.drop_retired(self.server.roster());
        for action in actions {
            ACTIVITY.count_action(&action);
            if matches!(action, Action::Notice(Notice::Audited { mended: true })) {
                self.node.checkups.note_mending();
            }
            match action {
                Action::ToPeer { to, message } => self.peers.send(to, message),
                Action::ToCopy { copy, frame } => self.copies.send(copy, frame),
                Action::Close(copy) => self.copies.close(copy),
                Action::Work(lane, job) => _ = self.lanes[lane as usize].send(Work::Job(job)),
                Action::Notice(Notice::Visible(item)) => shown.push(item),
                Action::Notice(Notice::Dismissed) => self.node.end(Ending::Removed),
                Action::Notice(Notice::Failed(cause)) => self.failure = Some(cause),
                Action::Notice(Notice::Changed { id, outcome }) => self.changes.answer(id, outcome),
                Action::Notice(
                    notice @ (Notice::Forked(Fork { writer, .. }) | Notice::Suspected(writer)),
                ) => {
                    let user = self.node.gate.name_of_writer(writer);
                    tracing::warn!(incident = incident(&notice), user, "{notice}")
                }
                Action::Notice(notice) if notice.is_warning() => {
                    tracing::warn!(incident = incident(&notice), "{notice}")
                }
                Action::Notice(notice) if notice.is_routine() => tracing::debug!("{notice}"),
                Action::Notice(notice) => tracing::info!(incident = incident(&notice), "{notice}"),
            }
        }
        self.node.past.shown.add(shown);
        self.changes.publish(&self.server, &self.node.register);
        for (lane, visit) in self.visits.drain(..) {
            _ = self.lanes[lane as usize].send(Work::Visit(visit, Box::new(self.server.status())));
        }
        self.copies.flush(|copy| self.server.handle_copy_closed(copy));
    }
}

fn now(node: &Node) -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { monotonic_us: node.started.elapsed().as_micros() as u64, wall_us: wall.as_micros() as u64 }
}
