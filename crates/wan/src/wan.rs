//! All the lines of a cluster, in virtual time.

use std::collections::{BTreeMap, VecDeque};

use loft_server::{Channel, PeerMessage};

use crate::line::{Line, Progress, Quality, Transfer};

/// A message between servers of two sites.
#[derive(Clone, Debug)]
pub struct Passage {
    /// The sender.
    pub from: usize,
    /// The receiver.
    pub to: usize,
    /// Their sites.
    pub sites: [usize; 2],
    /// The message.
    pub message: PeerMessage,
}

/// A sender, a receiver and a channel.
type Connection = (usize, usize, Channel);

/// The lines between all sites. Give it messages, and [`advance`](Self::advance) it after those and at its deadline.
#[derive(Debug, Default)]
pub struct Wan {
    /// What a line is like unless it has been [`set`](Self::set).
    pub usual: Quality,
    /// Whether all goes by TCP.
    pub lacks_quic: bool,
    qualities: BTreeMap<[usize; 2], Quality>,
    lines: BTreeMap<[usize; 2], Line>,
    /// In the order of their turns.
    waiting: VecDeque<(Connection, VecDeque<(Transfer, Passage)>)>,
    /// Nothing more arrives on a TCP connection before this.
    last_due_us: BTreeMap<Connection, u64>,
    deadline_us: Option<u64>,
}

impl Wan {
    /// Changes the line between two sites, both ways.
    pub fn set(&mut self, [one, other]: [usize; 2], quality: Quality) {
        self.qualities.extend([([one, other], quality), ([other, one], quality)]);
    }

    /// What one site has sent to another, with headers.
    pub fn carried_bytes(&self, sites: [usize; 2]) -> u64 {
        self.lines.get(&sites).map_or(0, |line| line.carried_bytes)
    }

    /// Queues a message on its connection.
    pub fn send(&mut self, passage: Passage) {
        let channel = Some(passage.message.channel()).filter(|it| !(self.lacks_quic && it.is_quic()));
        let connection = (passage.from, passage.to, channel.unwrap_or(Channel::Small));
        let mut queued = (Transfer::new(&passage.message, connection.2), passage);
        match self.waiting.iter_mut().find(|(it, _)| *it == connection) {
            Some((_, queue)) => {
                queued.0.is_joined = !connection.2.is_quic();
                queue.push_back(queued)
            }
            None => self.waiting.push_front((connection, [queued].into())),
        }
    }

    /// Puts on the lines what they have room for. Returns the messages that are now on their way, and when each arrives.
    pub fn advance(&mut self, now_us: u64) -> Vec<(u64, Passage)> {
        let (mut arrivals, mut served) = (Vec::new(), Vec::new());
        self.deadline_us = None;
        self.waiting.retain_mut(|(connection, queue)| {
            while let Some((mut transfer, passage)) = queue.pop_front() {
                let quality = *self.qualities.get(&passage.sites).unwrap_or(&self.usual);
                let line = self.lines.entry(passage.sites).or_default();
                let (before_bytes, progress) =
                    (line.carried_bytes, line.carry(quality, now_us, &mut transfer));
                served.extend((line.carried_bytes > before_bytes).then_some(*connection));
                match progress {
                    Progress::Arrives(due_us) if connection.2.is_quic() => arrivals.push((due_us, passage)),
                    Progress::Arrives(due_us) => {
                        let last_us = self.last_due_us.entry(*connection).or_default();
                        *last_us = due_us.max(*last_us);
                        arrivals.push((*last_us, passage));
                    }
                    Progress::Lost => {}
                    Progress::Waits(until_us) => {
                        self.deadline_us = Some(self.deadline_us.map_or(until_us, |it| it.min(until_us)));
                        queue.push_front((transfer, passage));
                        return true;
                    }
                }
            }
            false
        });
        self.waiting.make_contiguous().sort_by_key(|(connection, _)| served.contains(connection));
        arrivals
    }

    /// When a line next has room for something that waits.
    pub fn deadline_us(&self) -> Option<u64> {
        self.deadline_us
    }
}
