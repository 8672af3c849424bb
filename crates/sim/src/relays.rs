//! Relays between the copies and their servers: driving one as the real process does, and its own faults.
//!
//! No checker knows of them. A copy behind a relay is held to all that any copy is.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_relay::{Action, Config, CopyId, Link, Notice, Purpose, Relay, vet};
use loft_wire::Decoder;

use crate::changes::FIRST_CHANGING_SEED;
use crate::checks::Checked;
use crate::connections::{Callee, Caller, Direction};
use crate::dice::Topic;
use crate::queue::{MS, SECOND};
use crate::servers::Stop;
use crate::world::{Event, World, note};

/// The first seed of each kind of run that can have relays.
pub const FIRST_RELAYED_SEED: u64 = 3_000;

/// Whether a seed's sites have relays. From [`FIRST_RELAYED_SEED`] on, every third one's do.
pub fn has_relays(seed: u64) -> bool {
    seed % FIRST_CHANGING_SEED >= FIRST_RELAYED_SEED && seed.is_multiple_of(3)
}

/// Something that is due at a relay. `run` names one life of its process.
pub enum RelayEvent {
    Frame { connection: usize, direction: Direction, frame: Option<Bytes> },
    Poll { run: u64 },
    Vet { run: u64, copy: CopyId, edits: Vec<Bytes> },
    Start,
    Resume,
    Fault,
}

/// The machine of one relay.
pub struct Post {
    pub site: usize,
    process: Option<Process>,
    runs: u64,
}

impl Post {
    /// Whether its relay has yet to act on a frame.
    pub fn has_input(&self) -> bool {
        self.process.as_ref().is_some_and(|it| it.has_input)
    }
}

struct Process {
    relay: Relay,
    /// While it is paused, what has arrived for it.
    paused: Option<Vec<RelayEvent>>,
    /// Its connections to servers.
    uplinks: BTreeMap<Link, usize>,
    poll_us: u64,
    /// A frame has come since its last poll.
    has_input: bool,
}

impl World<'_> {
    pub fn create_relays(&mut self) {
        for site in 0..self.scenario.sites() {
            for _ in 0..self.dice.of(Topic::Plan).pick(&[1, 1, 2, 2, 3]) {
                let relay = self.posts.len();
                self.posts.push(Post { site, process: None, runs: 0 });
                self.start_relay(relay);
                if !self.scenario.faults.is_empty() && self.dice.of(Topic::Plan).percent(60) {
                    self.schedule_relay_fault(relay);
                }
            }
        }
    }

    pub fn relays_at(&self, site: usize) -> Vec<usize> {
        (0..self.posts.len()).filter(|&relay| self.posts[relay].site == site).collect()
    }

    /// Starts or wakes every relay.
    pub fn mend_relays(&mut self) -> Checked {
        (0..self.posts.len()).try_for_each(|relay| {
            self.relay_event(relay, RelayEvent::Resume)?;
            self.relay_event(relay, RelayEvent::Start)
        })
    }

    /// Says what a relay at rest holds that it should have let go of, or why it does not serve.
    pub fn why_relays_not_at_rest(&self) -> Option<String> {
        let open = self.open_connections();
        self.posts.iter().enumerate().find_map(|(index, post)| {
            let relay = &post.process.as_ref().filter(|_| !self.scenario.plan.closes(post.site))?.relay;
            let copies =
                open.iter().filter(|&&id| self.connections[id].callee == Callee::Relay(index)).count();
            let status = relay.status();
            let is_small = status.unsaved == 0
                && status.copies <= copies
                && relay.feed_bytes() <= self.scenario.server.feed_bytes;
            (!is_small || status.problem.is_some())
                .then(|| format!("r{index} has {} bytes of feed, and {status:?}", relay.feed_bytes()))
        })
    }

    pub fn relay_event(&mut self, relay: usize, event: RelayEvent) -> Checked {
        let (now_us, runs) = (self.now_us(), self.posts[relay].runs);
        match (event, &mut self.posts[relay].process) {
            (RelayEvent::Fault, _) => self.strike_relay(relay),
            (RelayEvent::Start, None) => self.start_relay(relay),
            (RelayEvent::Frame { connection, frame: Some(_), .. }, None) => self.break_connection(connection),
            (RelayEvent::Start, Some(_)) | (_, None) => {}
            (RelayEvent::Resume, Some(process)) => {
                let waiting = process.paused.take().unwrap_or_default();
                return waiting.into_iter().try_for_each(|event| self.relay_event(relay, event));
            }
            (event, Some(Process { paused: Some(waiting), .. })) => waiting.push(event),
            (RelayEvent::Poll { run }, Some(process)) if run == runs && now_us >= process.poll_us => {
                self.poll_relay(relay)
            }
            (RelayEvent::Vet { run, copy, edits }, Some(process)) if run == runs => {
                process.relay.handle_vetted(now_us, copy, vet(edits));
                self.poll_relay_by(relay, now_us);
            }
            (RelayEvent::Poll { .. } | RelayEvent::Vet { .. }, Some(_)) => {}
            (RelayEvent::Frame { connection, direction, frame }, Some(process)) => {
                process.has_input = true;
                match direction {
                    Direction::ToServer => self.relay_hears_copy(relay, connection, frame),
                    Direction::ToCopy => self.relay_hears_server(relay, connection, frame),
                }
                let soon_us = now_us + self.dice.of(Topic::Relay(relay)).within(0..=400);
                self.poll_relay_by(relay, soon_us);
            }
        }
        Ok(())
    }

    fn relay_process(&mut self, relay: usize) -> &mut Process {
        self.posts[relay].process.as_mut().expect("the relay is running")
    }

    fn start_relay(&mut self, relay: usize) {
        note!(self, Story, "r{relay} starts");
        let servers = self.scenario.servers_at(self.posts[relay].site).len();
        let config = Config {
            give_up_us: self.dice.of(Topic::Relay(relay)).pick(&[100 * MS, 500 * MS, 2 * SECOND]),
            forget_us: self.dice.of(Topic::Relay(relay)).pick(&[2 * SECOND, 10 * SECOND]),
            limits: self.scenario.server.limits(),
            ..Config::new("main", "secret", servers, self.dice.of(Topic::Relay(relay)).bits())
        };
        let (now_us, post) = (self.now_us(), &mut self.posts[relay]);
        post.runs += 1;
        post.process = Some(Process {
            relay: Relay::new(config, now_us),
            paused: None,
            uplinks: BTreeMap::new(),
            poll_us: u64::MAX,
            has_input: false,
        });
        self.poll_relay_by(relay, now_us);
    }

    fn schedule_relay_fault(&mut self, relay: usize) {
        let gap_us = self.dice.of(Topic::RelayFaults(relay)).scale(100 * MS..=4 * SECOND);
        self.queue.after(gap_us, Event::Relay(relay, RelayEvent::Fault));
    }

    fn strike_relay(&mut self, relay: usize) {
        self.dice.turn(Topic::RelayFaults(relay));
        if !self.storming {
            return;
        }
        self.schedule_relay_fault(relay);
        let Some(process) = &mut self.posts[relay].process else { return };
        let span_us = self.dice.of(Topic::RelayFaults(relay)).scale(5 * MS..=3 * SECOND);
        let Some(stop) =
            self.dice.of(Topic::RelayFaults(relay)).pick(&[None, Some(Stop::Killed), Some(Stop::PowerCut)])
        else {
            process.paused.get_or_insert_default();
            note!(self, Story, "FAULT r{relay} is paused for {span_us} us");
            self.tally.fault("relay paused");
            return self.queue.after(span_us, Event::Relay(relay, RelayEvent::Resume));
        };
        if process.relay.status().unsaved > 0 {
            self.tally.path("a relay died with unsaved edits");
        }
        let uplinks = std::mem::take(&mut process.uplinks);
        self.posts[relay].process = None;
        note!(self, Story, "FAULT r{relay} stops: {stop:?}");
        self.tally.fault(if stop == Stop::Killed { "relay killed" } else { "power cut at a relay" });
        self.end_connections_to(Callee::Relay(relay), stop);
        for connection in uplinks.into_values() {
            match stop {
                Stop::Killed => self.hang_up_on(connection),
                Stop::PowerCut => self.break_connection(connection),
            }
        }
        self.queue.after(span_us, Event::Relay(relay, RelayEvent::Start));
    }

    fn relay_hears_copy(&mut self, relay: usize, id: usize, frame: Option<Bytes>) {
        let (now_us, run) = (self.now_us(), self.posts[relay].runs);
        match (frame, self.connections[id].accepted_by) {
            (None, _) => self.relay_process(relay).relay.handle_copy_closed(id as u64),
            (Some(frame), None) => {
                self.connections[id].accepted_by = Some(run);
                let hello = self.hello_on(id, &frame);
                self.tell_level(id);
                note!(self, Messages, "r{relay} < {} {hello:?}", self.connections[id].caller);
                self.relay_process(relay).relay.handle_hello(now_us, id as u64, hello);
            }
            (Some(frame), Some(accepted_by)) if accepted_by == run => {
                let message = Decoder::default().push(&frame).expect("a copy's message decodes");
                let message = message.expect("messages this small are one frame");
                note!(self, Messages, "r{relay} < {} {message:?}", self.connections[id].caller);
                self.relay_process(relay).relay.handle_copy(now_us, id as u64, message);
            }
            (Some(_), Some(_)) => self.break_connection(id),
        }
    }

    fn relay_hears_server(&mut self, relay: usize, id: usize, frame: Option<Bytes>) {
        let (now_us, link) = (self.now_us(), self.connections[id].link);
        if let Some(frame) = &frame {
            note!(
                self,
                Messages,
                "r{relay} < {link:?} {:?}",
                Decoder::default().push::<loft_wire::ToCopy>(frame)
            );
        }
        let process = self.relay_process(relay);
        match frame {
            _ if process.uplinks.get(&link) != Some(&id) => {}
            Some(frame) => process.relay.handle_frame(now_us, link, &frame),
            None => process.relay.handle_closed(now_us, link, "the connection was closed"),
        }
    }

    fn poll_relay_by(&mut self, relay: usize, due_us: u64) {
        let run = self.posts[relay].runs;
        if due_us < self.relay_process(relay).poll_us {
            self.relay_process(relay).poll_us = due_us;
            self.queue.at(due_us, Event::Relay(relay, RelayEvent::Poll { run }));
        }
    }

    fn poll_relay(&mut self, relay: usize) {
        self.relay_process(relay).has_input = false;
        let (now_us, Post { site, runs: run, .. }) = (self.now_us(), &self.posts[relay]);
        let (site, run) = (*site, *run);
        for action in self.relay_process(relay).relay.poll(now_us) {
            match action {
                Action::ToCopy { copy, frame } => {
                    self.transmit(copy as usize, Direction::ToCopy, Some(frame))
                }
                Action::Close(copy) => self.transmit(copy as usize, Direction::ToCopy, None),
                Action::Vet(copy, edits) => {
                    let delay_us = self.dice.of(Topic::Relay(relay)).scale(30..=self.scenario.work_us);
                    self.queue.after(delay_us, Event::Relay(relay, RelayEvent::Vet { run, copy, edits }));
                }
                Action::Connect { link, server, purpose, hello } => {
                    if purpose == Purpose::Snapshot {
                        self.tally.path("a relay fetched a snapshot");
                    }
                    let server = Callee::Server(self.scenario.servers_at(site)[server]);
                    let connection = self.connect(Caller::Relay(relay, purpose), link, server, hello);
                    self.relay_process(relay).uplinks.insert(link, connection);
                }
                Action::Send { link, frame } => {
                    let connection = self.relay_process(relay).uplinks[&link];
                    self.transmit(connection, Direction::ToServer, Some(frame));
                }
                Action::HangUp(link) => {
                    let connection = self.relay_process(relay).uplinks.remove(&link);
                    self.hang_up_on(connection.expect("a relay hangs up once"));
                }
                Action::Notice(notice) => self.note_relay(relay, &notice),
            }
        }
        let process = self.relay_process(relay);
        process.poll_us = u64::MAX;
        let deadline_us = process.relay.next_deadline_us();
        self.poll_relay_by(relay, deadline_us);
    }

    fn note_relay(&mut self, relay: usize, notice: &Notice) {
        note!(self, Story, "r{relay} {notice:?}");
        let status = self.relay_process(relay).relay.status();
        match notice {
            Notice::Left(..) if status.unsaved > 0 => {
                self.tally.path("a relay left its server with unsaved edits")
            }
            Notice::Connected(_) if status.copies > 0 => {
                self.tally.path("a relay kept its copies through a move")
            }
            Notice::GaveUp => self.tally.path("a relay sent its copies away"),
            Notice::Restarted => self.tally.path("a relay's feed started again"),
            _ => {}
        }
    }
}
