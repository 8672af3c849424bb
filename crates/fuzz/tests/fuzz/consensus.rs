//! The arbiter's log: its peers' messages and its records. raft-rs panics on what it does not expect, so this
//! checks the guards in front of it.

use std::collections::VecDeque;

use loft_consensus::{Config, Consensus, Disk, Message, Output};
use loft_fuzz::{Input, Target};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Event {
    Receive(u8, Message),
    Tick,
    Sync,
    Propose,
    Compact,
}

struct Server {
    log: Consensus,
    now_us: u64,
    ticket: u64,
    delivered: u64,
    records: Input,
}

impl Server {
    fn start(me: usize, servers: usize, disk: Disk, records: &Input) -> Option<Self> {
        let log = Consensus::start(Config { me, sites: vec![0; servers], seed: 1 }, disk, records, 0).ok()?;
        Some(Server { log, now_us: 0, ticket: 0, delivered: 0, records: Vec::new() })
    }

    fn take(&mut self, event: Event) -> Vec<(usize, Message)> {
        match event {
            Event::Receive(from, message) => self.log.handle(from.into(), message),
            Event::Tick => {
                self.now_us += 100_000;
                self.log.tick(self.now_us);
            }
            Event::Sync => self.log.persisted(self.ticket),
            Event::Propose => _ = self.log.propose("ruling".into()),
            Event::Compact => {
                self.log.compact(self.delivered, "state".into());
                self.records.push(self.log.durable_state().into());
            }
        }
        let mut messages = Vec::new();
        while let Some(output) = self.log.poll() {
            match output {
                Output::Persist { ticket, record } => {
                    self.ticket = ticket;
                    self.records.push(record.into());
                }
                Output::Send { to, message } => messages.push((to, message)),
                Output::Committed { index, .. } | Output::Restored { index, .. } => self.delivered = index,
                Output::Leading(_) => {}
            }
        }
        messages
    }
}

/// The events and records of each server, in a run where the first leader is cut off and comes back.
fn session(count: usize) -> (Vec<Input>, Vec<Input>) {
    let start = |me| Server::start(me, count, Disk::New, &Vec::new()).unwrap();
    let mut servers: Vec<Server> = (0..count).map(start).collect();
    let mut events = vec![Input::new(); count];
    let mut cut_off = None;
    for step in 0..36 {
        match step {
            14 => cut_off = servers.iter().position(|server| server.log.is_leading()),
            30 => cut_off = None,
            _ => {}
        }
        let mut queue = VecDeque::new();
        for me in 0..count {
            queue.push_back((me, Event::Tick));
            queue.extend((step % 4 == 0).then_some((me, Event::Propose)));
            queue.extend((step == 29).then_some((me, Event::Compact)));
        }
        while let Some((me, event)) = queue.pop_front() {
            events[me].push(postcard::to_stdvec(&event).unwrap());
            let ticket = servers[me].ticket;
            for (to, message) in servers[me].take(event) {
                if cut_off != Some(me) && cut_off != Some(to) {
                    queue.push_back((to, Event::Receive(me as u8, message)));
                }
            }
            queue.extend((servers[me].ticket > ticket).then_some((me, Event::Sync)));
        }
    }
    assert!(servers.iter().all(|server| server.delivered > 5));
    (events, servers.into_iter().map(|server| server.records).collect())
}

#[test]
fn messages_of_the_arbiters_log() {
    for (me, events) in session(3).0.into_iter().enumerate() {
        let run = |input: &Input| {
            let mut server = Server::start(me, 3, Disk::New, &Vec::new()).unwrap();
            let events = input.iter().filter_map(|event| postcard::from_bytes(event).ok());
            events.map(|event| server.take(event)).count() == input.len() && server.delivered > 0
        };
        let (name, examples) = (&format!("consensus-messages-{me}"), vec![events]);
        Target {
            name,
            cases: 5000,
            examples,
            words: &[],
            base_bytes: 1 << 21,
            bytes_per_byte: 256,
            run: &run,
        }
        .fuzz();
    }
}

/// A lone server goes on with whatever it recovers, so Raft runs on the mutated state.
#[test]
fn records_of_the_arbiters_log() {
    let run = |records: &Input| {
        Server::start(0, 1, Disk::Intact, records).is_some_and(|mut server| {
            use Event::{Compact, Propose, Sync, Tick};
            for event in [Tick, Sync, Tick, Sync, Tick, Sync, Propose, Sync, Compact] {
                server.take(event);
            }
            server.log.is_leading()
        })
    };
    let examples = session(1).1;
    let name = "consensus-records";
    Target { name, cases: 30_000, examples, words: &[], base_bytes: 1 << 21, bytes_per_byte: 256, run: &run }
        .fuzz();
}
