//! One Raft log for the site. A follower forwards its copies' edits to the leader, and again to a new one.

use std::collections::BTreeSet;

use bytes::Bytes;
use loft_consensus::{Config, Consensus, Disk, Output as RaftOutput};

use crate::world::{Design, EditId, Output, SERVERS};

/// As in Loft's server.
const BATCH_INTERVAL_US: u64 = 1_000;

pub enum Message {
    Raft(loft_consensus::Message),
    Forward(Bytes),
}

struct Server {
    log: Consensus,
    /// Its copies' edits that have not committed, and those of them that the leader has not been given.
    uncommitted: BTreeSet<EditId>,
    unsent: BTreeSet<EditId>,
    next_batch_us: u64,
    /// The leader and term that they were given to.
    given_to: Option<(usize, u64)>,
    /// Batches to propose as soon as it may.
    proposals: Vec<Bytes>,
    waiting_ticket: Option<u64>,
    syncing_ticket: Option<u64>,
}

pub struct SiteLog {
    servers: Vec<Server>,
    /// Raft's clock runs this many times too fast, which shortens its timeouts.
    speed: u64,
}

impl SiteLog {
    pub fn new(seed: u64, speed: u64) -> Self {
        let server = |me| {
            let config = Config { me, sites: vec![0; SERVERS], seed: seed * 10 + me as u64 };
            Server {
                log: Consensus::start(config, Disk::New, Vec::<Bytes>::new(), 0).expect("it is a new log"),
                uncommitted: BTreeSet::new(),
                unsent: BTreeSet::new(),
                next_batch_us: 0,
                given_to: None,
                proposals: Vec::new(),
                waiting_ticket: None,
                syncing_ticket: None,
            }
        };
        Self { servers: (0..SERVERS).map(server).collect(), speed }
    }
}

fn encode(edits: BTreeSet<EditId>) -> Bytes {
    edits.into_iter().flat_map(|(copy, seq)| ((copy as u64) << 32 | seq).to_le_bytes()).collect()
}

fn decode(data: &[u8]) -> impl Iterator<Item = EditId> {
    let words = data.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    words.map(|word| ((word >> 32) as usize, word & 0xffff_ffff))
}

impl Design for SiteLog {
    type Message = Message;

    fn leader(&self) -> Option<usize> {
        self.servers.iter().position(|server| server.log.is_leading())
    }

    fn take_edit(&mut self, _: u64, at: usize, edit: EditId) {
        self.servers[at].uncommitted.insert(edit);
        self.servers[at].unsent.insert(edit);
    }

    fn take_message(&mut self, _: u64, at: usize, from: usize, message: Message) {
        match message {
            Message::Raft(message) => self.servers[at].log.handle(from, message),
            Message::Forward(batch) => self.servers[at].proposals.push(batch),
        }
    }

    fn start_sync(&mut self, at: usize) -> bool {
        let server = &mut self.servers[at];
        server.syncing_ticket = server.waiting_ticket.take();
        server.syncing_ticket.is_some()
    }

    fn finish_sync(&mut self, _: u64, at: usize) {
        let server = &mut self.servers[at];
        server.log.persisted(server.syncing_ticket.expect("a sync was started"));
    }

    fn poll(&mut self, now_us: u64, at: usize) -> Vec<Output<Message>> {
        let (server, mut outputs) = (&mut self.servers[at], Vec::new());
        server.log.tick(now_us * self.speed);
        if let Some(leader) = server.log.leader() {
            let office = Some((leader, server.log.term()));
            if std::mem::replace(&mut server.given_to, office) != office {
                server.unsent.clone_from(&server.uncommitted);
            }
            if !server.unsent.is_empty() && now_us >= server.next_batch_us {
                server.next_batch_us = now_us + BATCH_INTERVAL_US;
                let batch = encode(std::mem::take(&mut server.unsent));
                if leader == at {
                    server.proposals.push(batch);
                } else {
                    outputs.push(Output::Send(leader, Message::Forward(batch)));
                }
            }
        }
        server.proposals.retain(|batch| server.log.propose(batch.clone()).is_err());
        while let Some(output) = server.log.poll() {
            match output {
                RaftOutput::Persist { ticket, .. } => server.waiting_ticket = Some(ticket),
                RaftOutput::Send { to, message } => outputs.push(Output::Send(to, Message::Raft(message))),
                RaftOutput::Committed { data, .. } => {
                    for edit in decode(&data) {
                        server.uncommitted.remove(&edit);
                        outputs.push(Output::Saved(edit));
                    }
                }
                RaftOutput::Restored { .. } | RaftOutput::Leading(_) => {}
            }
        }
        outputs
    }
}
