//! A modified client, which sends different edits under one writer and number through different nodes.
//!
//! The sides of a fork differ in their ops, and may differ in their times and lengths. Each is made from what some copy
//! holds. The client reads nothing but the welcome, and never sends an edit again.

use std::collections::BTreeMap;

use bytes::Bytes;
use loft_authoring::Authoring;
use loft_copy::Link;
use loft_layout::{Layout, Request, Value, Writer};
use loft_wire::{Author, Decoder, Hello, ToCopy, ToServer, Vector};

use crate::changes::FIRST_CHANGING_SEED;
use crate::checks::Checked;
use crate::connections::{Caller, Direction};
use crate::dice::{Dice, Topic};
use crate::history::Contents;
use crate::queue::{MS, SECOND};
use crate::scenario::Scenario;
use crate::servers::EPOCH_US;
use crate::workload;
use crate::world::{Event, World, note};

/// From this seed on, runs have the client. From one [`FIRST_CHANGING_SEED`] further
/// on, they also change their servers.
pub const FIRST_FORKING_SEED: u64 = 2_000_000_000;
/// Within each [`FIRST_CHANGING_SEED`] of those, in ten million from here on, it sends the sides seconds apart, and servers
/// keep so little of the past that the first has often left it.
pub const FIRST_OUSTING_SEED: u64 = 450_000_000;
/// Each of its edits makes a shape of this kind, which nobody else touches, and so shows whether it took effect.
pub const RECEIPT: &str = "receipt";
pub const FAULT: &str = "client forked its edits";
const PUSH: &str = "client dated its edits an hour ahead";

/// The edits that each connection has yet to send.
#[derive(Default)]
pub struct Forker {
    unsent: BTreeMap<usize, Vec<Bytes>>,
    forks: u64,
    writer: Option<Writer>,
    is_slow: bool,
    /// If it is slow: the writer and time of all its sides, and what they are made from.
    first: Option<(Writer, u64, Vector)>,
}

impl Forker {
    pub fn of(seed: u64) -> Self {
        Self { is_slow: is_slow(seed), ..Self::default() }
    }
}

pub fn is_slow(seed: u64) -> bool {
    seed >= FIRST_FORKING_SEED
        && (FIRST_OUSTING_SEED..FIRST_OUSTING_SEED + 10_000_000).contains(&(seed % FIRST_CHANGING_SEED))
}

pub fn shorten_the_past(dice: &mut Dice, scenario: &mut Scenario) {
    scenario.server.grace_us = dice.pick(&[20 * MS, 80 * MS, 300 * MS]);
    scenario.server.disk_budget_bytes = dice.pick(&[2_000, 4_000, 4_000]);
}

pub fn receipt_for(edit: usize) -> String {
    format!("R{edit}")
}

impl World<'_> {
    pub fn schedule_fork(&mut self) {
        let storm_us = self.scenario.storm_us;
        let gaps_us = if self.forker.is_slow { storm_us / 5..=storm_us / 3 } else { 100 * MS..=storm_us / 2 };
        let gap_us = self.dice.of(Topic::Forker).scale(gaps_us);
        self.queue.after(gap_us, Event::Fork);
    }

    pub fn fork(&mut self) -> Checked {
        self.dice.turn(Topic::Forker);
        self.forker.forks += 1;
        let goes_on = match self.forker.is_slow {
            true => self.forker.forks < 3,
            false => self.forker.forks < 6 && self.dice.of(Topic::Forker).percent(70),
        };
        if goes_on {
            self.schedule_fork();
        }
        let mut ready = self.running_copies();
        ready.retain(|&copy| self.desks[copy].copy().is_ready());
        if ready.is_empty() {
            return Ok(());
        }
        if self.forker.is_slow {
            let copy = self.dice.of(Topic::Forker).pick(&ready);
            return self.send_next_side(copy);
        }
        if self.dice.of(Topic::Forker).percent(50) {
            let copy = self.dice.of(Topic::Forker).pick(&ready);
            return self.clone_memory(copy);
        }
        self.tally.fault(FAULT);
        let mut writer = Writer::from_random(Author::SECRET.writer(self.dice.of(Topic::Forker).bits()));
        if let Some(earlier) = self.forker.writer.filter(|_| self.dice.of(Topic::Forker).percent(40)) {
            writer = earlier;
        }
        self.forker.writer = Some(writer);
        self.history.forkers.insert(writer);
        let time_us = EPOCH_US + self.now_us();
        if self.dice.of(Topic::Forker).percent(20) {
            // No node saves these, unless its own clock is as far ahead.
            let (copy, pusher) = (
                self.dice.of(Topic::Forker).pick(&ready),
                Writer::from_random(Author::SECRET.writer(self.dice.of(Topic::Forker).bits())),
            );
            self.tally.fault(PUSH);
            self.history.forkers.insert(pusher);
            self.send_one_side(pusher, copy, time_us + 3_600 * SECOND)?;
        }
        for _ in 0..self.dice.of(Topic::Forker).pick(&[2, 2, 2, 3]) {
            let copy = self.dice.of(Topic::Forker).pick(&ready);
            let later_us = self.dice.of(Topic::Forker).pick(&[0, 0, 1, 2, 5 * MS, SECOND / 2]);
            self.send_one_side(writer, copy, time_us + later_us)?;
        }
        Ok(())
    }

    fn send_next_side(&mut self, copy: usize) -> Checked {
        self.tally.fault(FAULT);
        let writer = Writer::from_random(Author::SECRET.writer(self.dice.of(Topic::Forker).bits()));
        let fresh = (writer, EPOCH_US + self.now_us(), self.desks[copy].copy().vector().clone());
        let &mut (writer, time_us, _) = self.forker.first.get_or_insert(fresh);
        self.history.forkers.insert(writer);
        self.send_one_side(writer, copy, time_us)
    }

    fn send_one_side(&mut self, writer: Writer, copy: usize, time_us: u64) -> Checked {
        let needs = self.forker.first.as_ref().map_or(self.desks[copy].copy().vector(), |it| &it.2).clone();
        let after = self.history.contents(&needs);
        let mut layout = self.history.rebuild(&after);
        let mut edits = Vec::new();
        let lengths: &[_] = if self.forker.is_slow { &[1] } else { &[1, 1, 2, 4] };
        for _ in 0..self.dice.of(Topic::Forker).pick(lengths) {
            edits.extend(self.forge(&mut layout, &after, writer, time_us)?);
        }
        let (secret, writers) = ("secret".into(), vec![writer.get()]);
        let hello = Hello {
            secret,
            layout: "main".into(),
            writers,
            makers: Vec::new(),
            permit: None,
            level: loft_wire::Level::own(),
            have: None,
            needs,
            purpose: loft_wire::Dialled::Opening,
        }
        .encode();
        let site = if self.dice.of(Topic::Forker).percent(50) {
            self.dice.of(Topic::Forker).index(self.scenario.sites())
        } else {
            self.desks[copy].site
        };
        let ways = self.ways_in(site);
        let callee = self.dice.of(Topic::Forker).pick(&ways);
        let connection = self.connect(Caller::Forker, Link(0), callee, hello);
        self.forker.unsent.insert(connection, edits);
        Ok(())
    }

    fn forge(
        &mut self,
        layout: &mut Layout,
        after: &Contents,
        writer: Writer,
        time_us: u64,
    ) -> Checked<Option<Bytes>> {
        let index = self.history.edits.len();
        let values = vec![("x".into(), Value::Number(index as i64))];
        let receipt = Request::Create { shape: receipt_for(index), kind: RECEIPT.into(), values };
        let mut requests = match workload::request(self.dice.of(Topic::Forker), &self.scenario.habits, layout)
        {
            Request::Batch(requests) => requests,
            request => vec![request],
        };
        // Sides of one time share identities. Should one keep them, an edit to a shape of the other must not hit its receipt.
        requests.insert(0, receipt);
        let request = Request::Batch(requests);
        let Ok(mut authored) = layout.author(writer, time_us, &request) else { return Ok(None) };
        // A node would take it for an edit that it has long had.
        authored.edit.seq += if self.forker.is_slow { self.forker.forks - 1 } else { 0 };
        let (edit, bytes) = (&authored.edit, Bytes::from(authored.edit.encode()));
        note!(
            self,
            Story,
            "FAULT edit {index} is forged ({writer:?} #{} at {}): {request:?}",
            edit.seq,
            edit.time
        );
        // Nodes may take its later edits without these, if they have another under the same number.
        self.history.made(bytes.clone(), after.clone())?;
        self.history.marks.insert(index, receipt_for(index));
        Ok(Some(bytes))
    }

    pub fn forker_receives(&mut self, connection: usize, frame: Option<Bytes>) {
        let is_welcome =
            |frame: &Bytes| matches!(Decoder::default().push(frame), Ok(Some(ToCopy::Welcome { .. })));
        if frame.as_ref().is_none_or(is_welcome)
            && let Some(edits) = self.forker.unsent.remove(&connection)
        {
            for edit in edits.into_iter().filter(|_| frame.is_some()) {
                let frames = loft_wire::encode(&ToServer::Edits(vec![edit]));
                frames
                    .into_iter()
                    .for_each(|frame| self.transmit(connection, Direction::ToServer, Some(frame)));
            }
            self.hang_up_on(connection);
        }
    }

    /// Gives up on the nodes that have not welcomed it.
    pub fn stop_forking(&mut self) {
        std::mem::take(&mut self.forker.unsent)
            .into_keys()
            .for_each(|connection| self.hang_up_on(connection));
    }
}
