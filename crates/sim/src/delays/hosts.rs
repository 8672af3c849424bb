//! Driving servers, relays and copies. All that one of them has for a connection at once is one packet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use loft_copy::{Event as CopyEvent, LocalCopy};
use loft_layout::{Request, Value};
use loft_relay::{Purpose, Relay};
use loft_server::{Action, Config, Item, Job, Lane, LineStatus, Notice, Now, Server, Worker};
use loft_store::{Identity, Store};
use loft_wire::{Decoder, Hello, ToServer};

use super::paths::Event;
use super::{Journey, Run, SITE_SIZE, START_US};
use crate::dice::Dice;
use crate::disk::SimDisk;
use crate::servers::EPOCH_US;

/// About as many as in generated traffic.
const EDITS_PER_CONSTRAINT: usize = 150;

pub struct Host {
    role: Role,
    timer_us: u64,
    /// The connections whose first frame it has had.
    known: BTreeSet<usize>,
}

enum Role {
    /// With the jobs that wait for the disk, while that is busy.
    Server(Box<(Server, [Worker; Lane::ALL.len()])>, Option<Vec<Job>>),
    Relay(Box<Relay>),
    /// With the hosts that it chooses from, and the one that it is at.
    Copy(Box<LocalCopy>, Vec<usize>, usize),
}

impl From<Role> for Host {
    fn from(role: Role) -> Self {
        Host { role, timer_us: 0, known: BTreeSet::new() }
    }
}

fn now(now_us: u64) -> Now {
    Now { monotonic_us: now_us, wall_us: EPOCH_US + now_us }
}

fn message(frame: &[u8]) -> ToServer {
    Decoder::default().push(frame).ok().flatten().expect("a small message is one frame")
}

fn hello(frame: &[u8]) -> Hello {
    Hello::decode(frame).expect("a hello comes first")
}

impl Run {
    pub fn start_server(&mut self) {
        let me = self.hosts.len();
        let identity = Identity { cluster: "sim".into(), layout: "main".into(), server: me.to_string() };
        let store =
            Store::create(Arc::new(SimDisk::new(Dice::new(0))), &identity).expect("the disk is sound");
        let mut config = Config::new(
            me,
            (0..self.setting.servers()).map(|it| (it % self.setting.sites) as _).collect(),
            me as u64,
        );
        config.observe = true;
        config.beat = self.setting.beat();
        config.feed_interval_per_copy_us =
            self.setting.feed_interval_per_copy_us.unwrap_or(config.feed_interval_per_copy_us);
        let started = loft_server::start(config, store, now(0)).expect("the defaults are sound");
        self.add(Role::Server(Box::new(started), None).into());
    }

    pub fn start_relay(&mut self) {
        let mut config = loft_relay::Config::new("main", "secret", SITE_SIZE, self.hosts.len() as u64);
        config.has_second = !self.setting.single;
        config.limits.beat = self.setting.beat();
        self.add(Role::Relay(Box::new(Relay::new(config, 0))).into());
    }

    pub fn start_copy(&mut self) {
        let (me, relays) = (self.hosts.len(), self.setting.relays);
        let (near, far): (Vec<_>, Vec<_>) = (0..self.setting.servers())
            .partition(|server| server % self.setting.sites == me % self.setting.sites);
        let nodes = [
            (0..relays)
                .map(|it| self.setting.servers() + it * self.setting.sites + me % self.setting.sites)
                .collect(),
            near,
            far,
        ]
        .concat();
        let mut config = loft_copy::Config::new("main", "secret", nodes.len(), me as u64);
        (config.relays, config.far) = (relays, self.setting.servers() - SITE_SIZE);
        (config.has_second, config.report_applied) = (!self.setting.single, true);
        let mut copy = LocalCopy::new(config, Vec::new(), self.paths.now_us()).expect("there is no journal");
        copy.name_nodes((0..relays).map(|it| format!("machine{it}.r1.rack{}", it % SITE_SIZE)));
        self.add(Role::Copy(Box::new(copy), nodes, me).into());
    }

    pub fn away(&self) -> usize {
        let is_away = |(me, host): &(usize, &Host)| matches!(host.role, Role::Copy(.., at) if at % self.setting.sites != me % self.setting.sites);
        self.hosts.iter().enumerate().filter(is_away).count()
    }

    pub fn lines(&self) -> Vec<LineStatus> {
        let Role::Server(it, _) = &self.hosts[0].role else { unreachable!("servers come first") };
        it.0.status().lines
    }

    /// A copy makes its shape, moves it, or now and then locks or frees its width.
    pub fn edit(&mut self, me: usize, is_counted: bool) {
        let (now_us, shape) = (self.paths.now_us(), format!("S{me}"));
        let Role::Copy(copy, ..) = &mut self.hosts[me].role else { return };
        let lock = format!("c{me}");
        let request = match copy.layout().shape(&shape) {
            Some(_) if self.dice.index(EDITS_PER_CONSTRAINT) > 0 => {
                let mut to = |axis| {
                    (format!("{shape}.{axis}"), Value::Number(1_000 * (200_000 + self.dice.signed(50))))
                };
                Request::Set { values: vec![to("x"), to("y")] }
            }
            Some(_) if copy.layout().constraint(&lock).is_some() => Request::Remove { constraint: lock },
            Some(_) => Request::Define {
                constraint: lock,
                eq: format!("{shape}.w := 9"),
                adjust: None,
                computes: None,
            },
            None => Request::Create { shape, kind: "box".into(), values: Vec::new() },
        };
        let made = copy.edit(now_us, &request).expect("the layout is open");
        if is_counted {
            let journey = Journey { made_us: now_us, author: me, lacking: self.setting.copies - 1 };
            self.unsaved.insert((made.writer.get(), made.seq), now_us);
            self.travelling.insert((made.writer.get(), made.seq), journey);
        }
        self.act(me);
    }

    pub fn handle(&mut self, me: usize, event: Event) {
        let now_us = self.paths.now_us();
        let Host { role, known, timer_us } = &mut self.hosts[me];
        match (role, event) {
            (_, Event::Timer) if now_us < *timer_us => return,
            (role, Event::Timer) => {
                *timer_us = u64::MAX;
                if let Role::Copy(copy, ..) = role {
                    copy.handle_timer(now_us);
                }
            }
            (Role::Server(it, _), Event::Peer(from, message)) => it.0.handle_peer(now(now_us), from, message),
            (Role::Server(it, waiting), Event::Synced(done)) => {
                done.into_iter().for_each(|done| it.0.handle_done(now(now_us), done));
                waiting.take_if(|jobs| jobs.is_empty());
                if let Some(jobs) = waiting {
                    self.paths.sync(me, &mut it.1[Lane::Log as usize], jobs);
                }
            }
            (role, Event::Packet(id, frames)) => {
                let (caller, link) = (self.paths.connections[id].caller, self.paths.connections[id].link);
                let is_uplink = caller != me && self.uplinks.contains(&id);
                let mut take = |frame: Option<&Bytes>| match (&mut *role, frame) {
                    (Role::Copy(copy, ..), Some(frame)) => {
                        let level = known.insert(id).then(|| crate::levels::frame(loft_wire::Level::NEWEST));
                        level.iter().chain([frame]).for_each(|frame| copy.handle_frame(now_us, link, frame))
                    }
                    (Role::Copy(copy, ..), None) => copy.handle_closed(link, "closed"),
                    (Role::Relay(it), Some(frame)) if caller == me => it.handle_frame(now_us, link, frame),
                    (Role::Relay(it), None) if caller == me => it.handle_closed(now_us, link, "closed"),
                    (Role::Relay(it), Some(frame)) if known.insert(id) => {
                        it.handle_hello(now_us, id as u64, hello(frame))
                    }
                    (Role::Relay(it), Some(frame)) => it.handle_copy(now_us, id as u64, message(frame)),
                    (Role::Relay(it), None) => it.handle_copy_closed(id as u64),
                    (Role::Server(it, _), Some(frame)) if !known.insert(id) => {
                        it.0.handle_copy(now(now_us), id as u64, message(frame))
                    }
                    (Role::Server(it, _), Some(frame)) if is_uplink => {
                        it.0.handle_relay_hello(now(now_us), id as u64, hello(frame))
                    }
                    (Role::Server(it, _), Some(frame)) => {
                        it.0.handle_hello(now(now_us), id as u64, hello(frame))
                    }
                    (Role::Server(it, _), None) => it.0.handle_copy_closed(id as u64),
                };
                if frames.is_empty() { take(None) } else { frames.iter().map(Some).for_each(take) }
            }
            _ => unreachable!("only servers have peers and disks"),
        }
        self.act(me);
    }

    fn act(&mut self, me: usize) {
        let (now_us, paths) = (self.paths.now_us(), &mut self.paths);
        let (mut writes, mut closes, mut applied) =
            (BTreeMap::<usize, Vec<Bytes>>::new(), Vec::new(), Vec::new());
        let mut write = |connection, frame| writes.entry(connection).or_default().push(frame);
        let due_us = match &mut self.hosts[me].role {
            Role::Server(it, waiting) => {
                let ((server, workers), mut has_worked) = (&mut **it, false);
                let mut told = BTreeSet::new();
                for action in server.poll(now(now_us)) {
                    if let Action::ToPeer { to, .. } = action
                        && told.insert(to)
                        && now_us >= START_US
                    {
                        paths.peer_packets += 1;
                        paths.far_packets += u64::from(to % self.setting.sites != me % self.setting.sites);
                    }
                    match (action, &mut *waiting) {
                        (Action::ToPeer { to, message }, _) => paths.tell_peer(me, to, message),
                        (Action::ToCopy { copy, frame }, _) => write(copy as usize, frame),
                        (Action::Close(copy), _) => closes.push(copy as usize),
                        (Action::Work(Lane::Log, job), Some(waiting)) => waiting.push(job),
                        (Action::Work(Lane::Log, job), None) => {
                            paths.sync(me, &mut workers[Lane::Log as usize], waiting.insert(vec![job]));
                        }
                        (Action::Work(lane, job), _) => {
                            let done = workers[lane as usize].run(vec![job]);
                            done.into_iter().for_each(|done| server.handle_done(now(now_us), done));
                            has_worked = true;
                        }
                        (Action::Notice(Notice::Visible(item)), _)
                            if me == self.setting.servers() - 1 && now_us >= START_US =>
                        {
                            if let Item::Batch(batch) = &*item {
                                self.delays.saves += batch.edits.len() as u64;
                            }
                        }
                        (Action::Notice(_), _) => {}
                    }
                }
                if has_worked { now_us } else { server.next_deadline_us() }
            }
            Role::Relay(relay) => {
                for action in relay.poll(now_us) {
                    use loft_relay::Action::*;
                    match action {
                        ToCopy { copy, frame } => write(copy as usize, frame),
                        Close(copy) => closes.push(copy as usize),
                        Connect { link, server, purpose, hello } => {
                            paths.connect(
                                me,
                                link,
                                server * self.setting.sites + me % self.setting.sites,
                                hello,
                            );
                            self.uplinks
                                .extend((purpose == Purpose::Feed).then(|| paths.connection(me, link)));
                        }
                        Send { link, frame } => write(paths.connection(me, link), frame),
                        HangUp(link) => closes.push(paths.connection(me, link)),
                        Vet(..) => unreachable!("all edits are small"),
                        Notice(_) => {}
                    }
                }
                relay.next_deadline_us()
            }
            Role::Copy(copy, nodes, at) => {
                copy.advance(now_us);
                while let Some(action) = copy.poll_action() {
                    use loft_copy::Action::*;
                    match action {
                        Connect { link, server, hello } => paths.connect(me, link, nodes[server], hello),
                        Send { link, frame } => write(paths.connection(me, link), frame),
                        Close { link } => closes.push(paths.connection(me, link)),
                        Store(_) | loft_copy::Action::Keep(_) => unreachable!("there is no folder"),
                    }
                }
                while let Some(event) = copy.poll_event() {
                    match event {
                        CopyEvent::Applied { writer, seq } => applied.push((writer.get(), seq)),
                        CopyEvent::Saved { writer, seq, .. } => {
                            let made_us = self.unsaved.remove(&(writer.get(), seq)).unwrap_or(now_us);
                            self.delays.saving_us = self.delays.saving_us.max(now_us - made_us);
                        }
                        CopyEvent::Connected { server } => *at = nodes[server],
                        CopyEvent::Disconnected { .. } if now_us >= START_US => self.delays.disconnects += 1,
                        _ => {}
                    }
                }
                copy.next_timer().unwrap_or(u64::MAX)
            }
        };
        let ends = closes.into_iter().map(|connection| (connection, Vec::new()));
        writes.into_iter().chain(ends).for_each(|(connection, frames)| paths.write(me, connection, frames));
        if due_us < self.hosts[me].timer_us {
            self.hosts[me].timer_us = due_us;
            paths.wake(me, due_us);
        }
        applied.into_iter().for_each(|edit| self.applied(me, edit));
    }
}
