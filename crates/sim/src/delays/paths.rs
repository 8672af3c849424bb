//! When things arrive. A host's site is its index modulo three, and the first three servers are the troubled ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_copy::Link;
use loft_server::{Done, PeerMessage};

use super::{SERVERS, SITES, START_US, Trouble};
use crate::dice::Dice;
use crate::queue::{MS, Queue, SECOND};

const HOP_US: std::ops::RangeInclusive<u64> = 800..=1_200;
const FAR_US: u64 = 40 * MS;
const SYNC_US: u64 = 700;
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
}

pub struct Paths {
    trouble: Trouble,
    first_copy: usize,
    queue: Queue<(usize, Event)>,
    dice: Dice,
    pub connections: Vec<Connection>,
    by_link: BTreeMap<(usize, Link), usize>,
    /// Nothing more arrives from one server at another before this.
    peers_busy_us: [[u64; SERVERS]; SERVERS],
    pub packets: u64,
    pub bytes: u64,
}

impl Paths {
    pub fn new(trouble: Trouble, first_copy: usize) -> Self {
        let (connections, by_link, peers_busy_us, packets, bytes) = Default::default();
        let (queue, dice) = (Queue::new(), Dice::new(2));
        Self { trouble, first_copy, queue, dice, connections, by_link, peers_busy_us, packets, bytes }
    }

    pub fn now_us(&self) -> u64 {
        self.queue.now_us()
    }

    pub fn next(&mut self, end_us: u64) -> Option<(usize, Event)> {
        loop {
            match self.queue.pop_until(end_us)? {
                (host, Event::Resend(connection, loss)) => self.resend(host, connection, loss),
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

    pub fn sync(&mut self, server: usize, done: Vec<Done>) {
        self.queue
            .after(SYNC_US + self.slowness_us(Trouble::SlowDisk, server), (server, Event::Synced(done)));
    }

    pub fn tell_peer(&mut self, from: usize, to: usize, message: PeerMessage) {
        let due_us = (self.now_us() + self.hop_us(from, to)).max(self.peers_busy_us[from][to]);
        self.peers_busy_us[from][to] = due_us;
        let is_cut =
            |server, at_us| self.trouble == Trouble::CutOff && server < SITES && OUTAGE_US.contains(&at_us);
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
        let Connection { caller, callee, .. } = self.connections[connection];
        let is_counted = caller >= self.first_copy && self.now_us() >= START_US;
        if is_counted {
            self.packets += 1;
            self.bytes += frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
        }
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
        let due_us = self.now_us() + self.hop_us(from, to);
        let way = &mut self.connections[connection].ways[usize::from(from == caller)];
        way.busy_until_us = due_us.max(way.busy_until_us);
        self.queue.at(way.busy_until_us, (to, Event::Packet(connection, frames)));
    }

    fn hop_us(&mut self, from: usize, to: usize) -> u64 {
        let near_us = self.dice.within(HOP_US);
        self.slowness_us(Trouble::SlowNetwork, from)
            + if from % SITES == to % SITES { near_us } else { FAR_US }
    }

    fn slowness_us(&self, trouble: Trouble, host: usize) -> u64 {
        if self.trouble == trouble && host < SITES && self.now_us() >= START_US { SLOW_US } else { 0 }
    }

    fn still_until_us(&self, host: usize) -> Option<u64> {
        let (now_us, second) = (self.now_us(), self.now_us() / SECOND);
        let still_us = match self.trouble {
            Trouble::Stalls if now_us >= START_US && host == second as usize * 4 % SERVERS => {
                second * SECOND..second * SECOND + STALL_US
            }
            Trouble::Hang if host < SITES => OUTAGE_US,
            Trouble::SiteDown if host == 0 || host == SITES => OUTAGE_US.start..OUTAGE_US.end + 2 * SECOND,
            _ => return None,
        };
        still_us.contains(&now_us).then_some(still_us.end)
    }
}
