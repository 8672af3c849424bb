//! When things arrive. A host's site is its index modulo the number of sites, and the first server of each is the troubled one.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_copy::Link;
use loft_server::{Done, Job, PeerMessage, Worker};
use loft_wan::{Passage, Quality, Wan, spread};

use super::{SITE_SIZE, START_US, Setting, Trouble};
use crate::dice::Dice;
use crate::queue::{MS, Queue, SECOND};

const HOP_US: std::ops::RangeInclusive<u64> = 800..=1_200;
const SYNC_US: u64 = 700;
const ONE_MACHINE_HOP_US: std::ops::RangeInclusive<u64> = 100..=500;
const ONE_MACHINE_SYNC_US: std::ops::RangeInclusive<u64> = 400..=1_400;
const BUSY_HOST_US: u64 = 8 * MS;
const SLOW_US: u64 = 40 * MS;
/// TCP, TLS and WebSocket each take a round trip.
const HANDSHAKE_HOPS: u64 = 6;
/// TCP sends a lost packet again a round trip after a later one has arrived, or else after its least timeout.
const RECOVERY_HOPS: u64 = 3;
const TIMEOUT_US: u64 = 200 * MS;
const STALL_US: u64 = 250 * MS;
const OUTAGE_US: std::ops::Range<u64> = START_US + SECOND..START_US + 3 * SECOND;

pub enum Event {
    Timer,
    Peer(usize, PeerMessage),
    Synced(Vec<Done>),
    /// The lines between sites get their limits.
    Limit,
    /// A message reaches one of those, or one has room again.
    Line(Option<Passage>),
    /// One write to a connection, which is its end if it has no frames.
    Packet(usize, Vec<Bytes>),
    /// The host sends again what a lost packet has held up, from this loss on.
    Resend(usize, u64),
}

pub struct Connection {
    pub caller: usize,
    pub link: Link,
    callee: usize,
    /// Towards the caller, and the callee.
    ways: [Way; 2],
}

#[derive(Default)]
struct Way {
    busy_until_us: u64,
    losses: u64,
    held_up: Vec<Vec<Bytes>>,
    /// Whether a packet has gone this way since the last that went back.
    is_unanswered: bool,
}

pub struct Paths {
    setting: Setting,
    trouble: Trouble,
    first_copy: usize,
    queue: Queue<(usize, Event)>,
    dice: Dice,
    echo_dice: Dice,
    pub connections: Vec<Connection>,
    by_link: BTreeMap<(usize, Link), usize>,
    /// Nothing more arrives from one server at another before this.
    peers_busy_us: BTreeMap<[usize; 2], u64>,
    round_trips_us: BTreeMap<[usize; 2], u64>,
    wan: Wan,
    /// When the host that takes only so many packets will have taken those that wait.
    host_busy_us: u64,
    pub queue_us: u64,
    pub peer_packets: u64,
    pub far_packets: u64,
    pub syncs: u64,
    pub packets: u64,
    pub bytes: u64,
}

impl Paths {
    pub fn new(setting: Setting, trouble: Trouble) -> Self {
        let (connections, by_link, peers_busy_us, packets, bytes, wan) = Default::default();
        let (queue, dice, first_copy) =
            (Queue::new(), setting.dice(2), setting.servers() + setting.sites * setting.relays);
        let (least_us, most_us) = if setting.far_flung { (20 * MS, 300 * MS) } else { (80 * MS, 80 * MS) };
        let round_trips_us = spread(setting.sites, least_us, most_us).collect();
        let mut paths = Self {
            setting,
            trouble,
            first_copy,
            queue,
            dice,
            echo_dice: setting.dice(3),
            connections,
            by_link,
            peers_busy_us,
            round_trips_us,
            wan,
            host_busy_us: 0,
            queue_us: 0,
            peer_packets: 0,
            far_packets: 0,
            syncs: 0,
            packets,
            bytes,
        };
        paths.wan.lacks_quic = setting.tcp;
        paths.set_lines(None, 0.0);
        paths.queue.at(START_US, (0, Event::Limit));
        paths
    }

    fn set_lines(&mut self, mbit: Option<f64>, loss_percent: f64) {
        for (&sites, &round_trip_us) in &self.round_trips_us {
            self.wan.set(sites, Quality { round_trip_us, mbit, loss_percent });
        }
    }

    pub fn carried_bytes(&self) -> Vec<u64> {
        let ways = self.round_trips_us.keys().flat_map(|&[one, other]| [[one, other], [other, one]]);
        ways.map(|sites| self.wan.carried_bytes(sites)).collect()
    }

    pub fn now_us(&self) -> u64 {
        self.queue.now_us()
    }

    pub fn next(&mut self, end_us: u64) -> Option<(usize, Event)> {
        loop {
            match self.queue.pop_until(end_us)? {
                (host, Event::Resend(connection, loss)) => self.resend(host, connection, loss),
                (_, Event::Limit) => self.set_lines(self.setting.mbit, self.setting.loss_percent.into()),
                (_, Event::Line(new)) => self.advance_lines(new),
                (host, event) => match self.still_until_us(host) {
                    Some(until_us) => self.queue.at(until_us, (host, event)),
                    None => return Some((host, event)),
                },
            }
        }
    }

    pub fn wake(&mut self, host: usize, at_us: u64) {
        self.queue.at(at_us, (host, Event::Timer));
    }

    /// Runs the log's jobs.
    pub fn sync(&mut self, server: usize, log: &mut Worker, jobs: &mut Vec<Job>) {
        let done = log.run(std::mem::take(jobs));
        let sync_us =
            if self.trouble == Trouble::OneMachine { self.dice.within(ONE_MACHINE_SYNC_US) } else { SYNC_US };
        self.syncs += u64::from(self.now_us() >= START_US);
        self.queue
            .after(sync_us + self.slowness_us(Trouble::SlowDisk, server), (server, Event::Synced(done)));
    }

    pub fn tell_peer(&mut self, from: usize, to: usize, message: PeerMessage) {
        let (sites, late_us) =
            ([from, to].map(|it| it % self.setting.sites), self.slowness_us(Trouble::SlowNetwork, from));
        if sites[0] != sites[1] {
            return self
                .queue
                .after(late_us, (from, Event::Line(Some(Passage { from, to, sites, message }))));
        }
        let due_us = self.now_us() + self.hop_us(from, to);
        let due_us =
            *self.peers_busy_us.entry([from, to]).and_modify(|it| *it = due_us.max(*it)).or_insert(due_us);
        self.deliver(due_us, Passage { from, to, sites, message });
    }

    fn advance_lines(&mut self, new: Option<Passage>) {
        let awaited_us = self.wan.deadline_us();
        new.into_iter().for_each(|passage| self.wan.send(passage));
        self.wan
            .advance(self.now_us())
            .into_iter()
            .for_each(|(due_us, passage)| self.deliver(due_us, passage));
        if let Some(due_us) = self.wan.deadline_us().filter(|&it| Some(it) != awaited_us) {
            self.queue.at(due_us, (0, Event::Line(None)));
        }
    }

    fn deliver(&mut self, due_us: u64, Passage { from, to, message, .. }: Passage) {
        let is_cut = |server, at_us| {
            self.trouble == Trouble::CutOff && server < self.setting.sites && OUTAGE_US.contains(&at_us)
        };
        if !is_cut(from, self.now_us()) && !is_cut(to, due_us) {
            self.queue.at(due_us, (to, Event::Peer(from, message)));
        }
    }

    pub fn connect(&mut self, caller: usize, link: Link, callee: usize, hello: Bytes) {
        let round_trip_us = self.hop_us(caller, callee) + self.hop_us(callee, caller);
        let busy_until_us = self.now_us() + round_trip_us * (HANDSHAKE_HOPS + 1) / 2;
        let ways = [Way::default(), Way { busy_until_us, ..Way::default() }];
        self.by_link.insert((caller, link), self.connections.len());
        self.connections.push(Connection { caller, link, callee, ways });
        self.write(caller, self.connections.len() - 1, vec![hello]);
    }

    pub fn connection(&self, caller: usize, link: Link) -> usize {
        self.by_link[&(caller, link)]
    }

    pub fn write(&mut self, from: usize, connection: usize, frames: Vec<Bytes>) {
        let caller = self.connections[connection].caller;
        let is_counted = caller >= self.first_copy && self.now_us() >= START_US;
        if is_counted {
            self.packets += 1;
            self.bytes += frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
        }
        // A probe's answer has dice of its own, so that every other packet's luck is what it would be without it.
        let is_echo = from == caller && frames == loft_wire::encode(&loft_wire::ToServer::Echo);
        if is_echo {
            std::mem::swap(&mut self.dice, &mut self.echo_dice);
        }
        self.launch(from, connection, frames, is_counted);
        if is_echo {
            std::mem::swap(&mut self.dice, &mut self.echo_dice);
        }
    }

    fn launch(&mut self, from: usize, connection: usize, frames: Vec<Bytes>, is_counted: bool) {
        let Connection { caller, callee, .. } = self.connections[connection];
        let is_lost = is_counted && self.trouble == Trouble::Loss && self.dice.percent(1);
        let hop_us = self.hop_us(from, caller + callee - from);
        let way = &mut self.connections[connection].ways[usize::from(from == caller)];
        if way.held_up.is_empty() && !is_lost {
            return self.carry(from, connection, frames);
        }
        way.losses += u64::from(way.held_up.is_empty());
        way.held_up.push(frames);
        let wait_us = if is_lost { TIMEOUT_US } else { RECOVERY_HOPS * hop_us };
        self.queue.after(wait_us, (from, Event::Resend(connection, way.losses)));
    }

    fn resend(&mut self, from: usize, connection: usize, loss: u64) {
        let Connection { caller, ways, .. } = &mut self.connections[connection];
        let way = &mut ways[usize::from(from == *caller)];
        if way.losses == loss {
            std::mem::take(&mut way.held_up).into_iter().for_each(|it| self.carry(from, connection, it));
        }
    }

    fn carry(&mut self, from: usize, connection: usize, frames: Vec<Bytes>) {
        let Connection { caller, callee, .. } = self.connections[connection];
        let to = caller + callee - from;
        let due_us = self.now_us() + self.hop_us(from, to) + self.pass_host(from, connection);
        let way = &mut self.connections[connection].ways[usize::from(from == caller)];
        way.busy_until_us = due_us.max(way.busy_until_us);
        self.queue.at(way.busy_until_us, (to, Event::Packet(connection, frames)));
    }

    /// Returns a packet's wait at its copy's host. TCP answers every second packet by itself, which takes a turn there too.
    fn pass_host(&mut self, from: usize, connection: usize) -> u64 {
        let (now_us, Connection { caller, ways, .. }) = (self.now_us(), &mut self.connections[connection]);
        let is_there = *caller >= self.first_copy && caller.is_multiple_of(self.setting.sites);
        let Some(packets) = self.setting.host_packets.filter(|_| is_there) else { return 0 };
        ways[usize::from(from != *caller)].is_unanswered = false;
        let way = &mut ways[usize::from(from == *caller)];
        way.is_unanswered = !way.is_unanswered;
        let wait_us = self.host_busy_us.saturating_sub(now_us);
        self.host_busy_us = now_us + wait_us + (2 - u64::from(way.is_unanswered)) * SECOND / packets;
        self.queue_us = self.queue_us.max(wait_us);
        wait_us
    }

    fn hop_us(&mut self, from: usize, to: usize) -> u64 {
        let near_us =
            self.dice.within(if self.trouble == Trouble::OneMachine { ONE_MACHINE_HOP_US } else { HOP_US });
        let [one, other] = [from, to].map(|host| host % self.setting.sites);
        let round_trip_us = self.round_trips_us.get(&[one.min(other), one.max(other)]);
        let is_busy = self.trouble == Trouble::BusyHosts && from.max(to) >= self.first_copy;
        let busy_us = if is_busy { self.dice.within(0..=1_000).pow(2) * BUSY_HOST_US / 1_000_000 } else { 0 };
        busy_us + self.slowness_us(Trouble::SlowNetwork, from) + round_trip_us.map_or(near_us, |it| it / 2)
    }

    fn slowness_us(&self, trouble: Trouble, host: usize) -> u64 {
        if self.trouble == trouble && host < self.setting.sites && self.now_us() >= START_US {
            SLOW_US
        } else {
            0
        }
    }

    fn still_until_us(&self, host: usize) -> Option<u64> {
        let (now_us, second) = (self.now_us(), self.now_us() / SECOND);
        let still_us = match self.trouble {
            Trouble::Stalls if now_us >= START_US && host == second as usize * 4 % self.setting.servers() => {
                second * SECOND..second * SECOND + STALL_US
            }
            Trouble::Hang if host < self.setting.sites => OUTAGE_US,
            Trouble::RackDown
                if host < self.first_copy && (host / self.setting.sites).is_multiple_of(SITE_SIZE) =>
            {
                OUTAGE_US
            }
            Trouble::SiteDown if host == 0 || host == self.setting.sites => {
                OUTAGE_US.start..OUTAGE_US.end + 2 * SECOND
            }
            _ => return None,
        };
        still_us.contains(&now_us).then_some(still_us.end)
    }
}
