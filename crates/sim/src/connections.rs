//! Connections between copies, relays and servers. Each direction is ordered, and can stall or break at any point.

use std::fmt;

use bytes::Bytes;
use loft_copy::Link;
use loft_relay::Purpose;
use loft_wire::{Author, Hello, Permit};

use crate::checks::Checked;
use crate::dice::Topic;
use crate::network::LAN_US;
use crate::queue::SECOND;
use crate::relays::RelayEvent;
use crate::servers::Stop;
use crate::world::{Event, World};

/// One connection, from its opening to the end of the run. Its index is the callee's name for it.
pub struct Connection {
    pub caller: Caller,
    pub link: Link,
    pub callee: Callee,
    /// The run of the node that accepted it, once the hello has arrived.
    pub accepted_by: Option<u64>,
    /// Frames are lost from now on, those in flight too.
    pub broken: bool,
    /// Whether the caller still uses it.
    pub wanted: bool,
    /// Nothing more arrives before this time, by [`Direction`].
    busy_until_us: [u64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    Copy(usize),
    Relay(usize, Purpose),
    Forker,
}

impl fmt::Display for Caller {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Caller::Copy(copy) => write!(formatter, "c{copy}"),
            Caller::Relay(relay, _) => write!(formatter, "r{relay}"),
            Caller::Forker => write!(formatter, "the forker"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Callee {
    Server(usize),
    Relay(usize),
}

/// Towards the callee, or the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToServer,
    ToCopy,
}

impl World<'_> {
    pub fn connect(&mut self, caller: Caller, link: Link, callee: Callee, hello: Bytes) -> usize {
        let id = self.connections.len();
        let busy_until_us = [0; 2];
        let connection = Connection {
            caller,
            link,
            callee,
            accepted_by: None,
            broken: false,
            wanted: true,
            busy_until_us,
        };
        self.connections.push(connection);
        self.transmit(id, Direction::ToServer, Some(hello));
        id
    }

    /// A connection's hello, as a node's driver passes it on.
    pub fn hello_on(&self, connection: usize, frame: &[u8]) -> Hello {
        let hello = Hello::decode(frame).expect("a copy's hello decodes");
        let Connection { caller, callee, .. } = self.connections[connection];
        let author = Author::of_secret(&hello.secret);
        let (name, is_administrator) = (format!("user {}", author.0), author.0 < 3);
        let permit = Permit { author, name, is_administrator, level: self.level_at(callee) };
        Hello { permit: matches!(caller, Caller::Copy(_)).then_some(permit), ..hello }
    }

    /// Sends a frame, or with `None` closes the connection after the frames already sent.
    pub fn transmit(&mut self, connection: usize, direction: Direction, frame: Option<Bytes>) {
        let is_far = match self.connections[connection] {
            Connection { caller: Caller::Copy(copy), callee: Callee::Server(server), .. } => {
                self.desks[copy].site != self.scenario.site_of(server)
            }
            _ => false,
        };
        let earliest_us = self.now_us()
            + self.dice.of(Topic::Connections).within(LAN_US)
            + if is_far { self.scenario.wan_us } else { 0 };
        let busy_until_us = &mut self.connections[connection].busy_until_us[direction as usize];
        *busy_until_us = earliest_us.max(*busy_until_us);
        self.queue.at(*busy_until_us, Event::Frame { connection, direction, frame });
    }

    /// Hands a frame, or the end of a connection, to whoever is at that end.
    pub fn deliver(&mut self, connection: usize, direction: Direction, frame: Option<Bytes>) -> Checked {
        let Connection { caller, callee, .. } = self.connections[connection];
        match (direction, caller, callee) {
            (Direction::ToCopy, Caller::Copy(copy), _) => self.copy_receives(copy, connection, frame),
            (Direction::ToCopy, Caller::Forker, _) => {
                self.forker_receives(connection, frame);
                Ok(())
            }
            (Direction::ToServer, _, Callee::Server(server)) => {
                self.server_event(server, Event::Frame { connection, direction, frame })
            }
            (Direction::ToCopy, Caller::Relay(relay, _), _)
            | (Direction::ToServer, _, Callee::Relay(relay)) => {
                self.relay_event(relay, RelayEvent::Frame { connection, direction, frame })
            }
        }
    }

    /// What the caller has already sent may still arrive, however late.
    pub fn hang_up_on(&mut self, connection: usize) {
        self.connections[connection].wanted = false;
        self.transmit(connection, Direction::ToServer, None);
    }

    /// The callee's process has ended.
    pub fn end_connections_to(&mut self, callee: Callee, stop: Stop) {
        for connection in self.open_connections() {
            match stop {
                _ if self.connections[connection].callee != callee => {}
                Stop::Killed => self.transmit(connection, Direction::ToCopy, None),
                Stop::PowerCut => self.break_connection(connection),
            }
        }
    }

    pub fn stall(&mut self, connection: usize, direction: Direction, until_us: u64) {
        let busy_until_us = &mut self.connections[connection].busy_until_us[direction as usize];
        *busy_until_us = until_us.max(*busy_until_us);
    }

    /// Each end finds out in its own time.
    pub fn break_connection(&mut self, connection: usize) {
        self.connections[connection].broken = true;
        for direction in [Direction::ToServer, Direction::ToCopy] {
            let delay_us = self.dice.of(Topic::Connections).scale(100..=SECOND);
            self.queue.after(delay_us, Event::Frame { connection, direction, frame: None });
        }
    }

    /// The connections that a caller still uses, and that work.
    pub fn open_connections(&self) -> Vec<usize> {
        let open = |&id: &usize| self.connections[id].wanted && !self.connections[id].broken;
        (0..self.connections.len()).filter(open).collect()
    }
}
