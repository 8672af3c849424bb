//! Connections between copies and servers. Each direction is ordered, and can stall or break at any point.

use bytes::Bytes;
use loft_copy::Link;

use crate::queue::SECOND;
use crate::world::{Event, World};

/// One connection, from its opening to the end of the run. Its index is the server's name for it.
pub struct Connection {
    pub copy: usize,
    pub link: Link,
    pub server: usize,
    /// The run of the server that accepted it, once the hello has arrived.
    pub accepted_by: Option<u64>,
    /// Frames are lost from now on, those in flight too.
    pub broken: bool,
    /// Whether the copy still uses it.
    pub wanted: bool,
    /// Nothing more arrives before this time, by [`Direction`].
    busy_until_us: [u64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToServer,
    ToCopy,
}

impl World<'_> {
    pub fn connect(&mut self, copy: usize, link: Link, server: usize, hello: Bytes) -> usize {
        let id = self.connections.len();
        let busy_until_us = [0; 2];
        let connection =
            Connection { copy, link, server, accepted_by: None, broken: false, wanted: true, busy_until_us };
        self.connections.push(connection);
        self.transmit(id, Direction::ToServer, Some(hello));
        id
    }

    /// Sends a frame, or with `None` closes the connection after the frames already sent.
    pub fn transmit(&mut self, connection: usize, direction: Direction, frame: Option<Bytes>) {
        let earliest_us = self.now_us() + self.lan_us();
        let busy_until_us = &mut self.connections[connection].busy_until_us[direction as usize];
        *busy_until_us = earliest_us.max(*busy_until_us);
        self.queue.at(*busy_until_us, Event::Frame { connection, direction, frame });
    }

    pub fn stall(&mut self, connection: usize, direction: Direction, until_us: u64) {
        let busy_until_us = &mut self.connections[connection].busy_until_us[direction as usize];
        *busy_until_us = until_us.max(*busy_until_us);
    }

    /// Each end finds out in its own time.
    pub fn break_connection(&mut self, connection: usize) {
        self.connections[connection].broken = true;
        for direction in [Direction::ToServer, Direction::ToCopy] {
            let delay_us = self.dice.scale(100..=SECOND);
            self.queue.after(delay_us, Event::Frame { connection, direction, frame: None });
        }
    }

    /// The connections that a copy still uses, and that work.
    pub fn open_connections(&self) -> Vec<usize> {
        let open = |&id: &usize| self.connections[id].wanted && !self.connections[id].broken;
        (0..self.connections.len()).filter(open).collect()
    }
}
