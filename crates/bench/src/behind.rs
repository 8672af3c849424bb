//! Replays a script to a whole running copy, which either only watches, or makes one client's edits and hears all else late.
//!
//! If lateness made an edit dearer to merge, a copy that had fallen behind would never catch up.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use loft_copy::{Action, Config, Link, LocalCopy};
use loft_formats::{Object, read_edit};
use loft_layout::{Layout, Request};
use loft_wire::{FeedItem, Hello, StreamId, ToCopy, Vector};

use crate::cpu_time;
use crate::sites::{self, Item, START_US, Spent};

/// How late the copy that edits hears everything.
pub const LAG_US: u64 = 1_000_000;
/// A copy is given what has come for it this often.
const TICK_US: u64 = 5_000;
const STREAM: StreamId = StreamId { server: 0, run: 1 };
/// Whose edits the copy makes.
const CLIENT: u64 = 0;

/// What a copy is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Making an edit of its own.
    Authoring,
    /// All else: decoding, merging, solving, looking for lost work and sending.
    Merging,
}

/// Is given each call on the copy, to make and to measure.
pub type Meter<'a> = &'a mut dyn FnMut(Task, &mut LocalCopy, &mut dyn FnMut(&mut LocalCopy));

/// A script, as a copy of the first site is given it. Times count from its start.
pub struct Traffic {
    snapshot: Bytes,
    others: Vec<(u64, Fed)>,
    own: Vec<(u64, Request)>,
    length_us: u64,
    /// What playing it cost the authors and the servers.
    pub spent: Spent,
}

/// The processor time that some traffic took.
#[derive(Default)]
pub struct Costs {
    /// In all, on a copy that watches.
    pub watching: Duration,
    /// Its longest call.
    pub stall: Duration,
    /// Merging, on a copy that edits and is behind.
    pub merging: Duration,
    /// That copy's own edits.
    pub authoring: Duration,
}

/// What a server feeds a copy.
#[derive(Clone)]
pub enum Fed {
    /// An edit, in a batch of its own.
    Edit(Bytes),
    /// A ruling.
    Ruling(Bytes),
}

/// The edits that a copy made, each with its time.
#[derive(Default)]
pub struct Made(Vec<(u64, Fed)>);

impl Traffic {
    /// Plays all of a script but one client's edits. So nobody sees those, and as much of them is lost as can be.
    pub fn new(layout: &Layout, script: &str) -> Result<Self> {
        let (mut own, mut rest, mut length_us) = (Vec::new(), String::new(), TICK_US);
        for line in script.lines() {
            let mut object = Object::parse(line)?;
            let at_us = object.take_u64("at")?.unwrap_or(0) * 1_000;
            length_us = length_us.max(at_us);
            match object.take_u64("client")?.unwrap_or(0) {
                CLIENT => own.extend(read_edit(object).ok().map(|request| (at_us, request))),
                _ => rest.extend([line, "\n"]),
            }
        }
        let played = sites::play(layout, rest.as_bytes())?;
        let fed = played.feed.iter().map(|item| match &**item {
            Item::Edit(bytes, _) => Fed::Edit(bytes.clone().into()),
            Item::Ruling(ruling) => Fed::Ruling(ruling.encode().into()),
        });
        let others = played.arrivals_us.iter().map(|at_us| at_us - START_US).zip(fed).collect();
        Ok(Self { snapshot: layout.snapshot().into(), others, own, length_us, spent: played.spent })
    }

    /// How long it lasts.
    pub fn seconds(&self) -> f64 {
        self.length_us as f64 / 1e6
    }

    /// Times both replays. They must end with one digest.
    pub fn costs(&self) -> Result<Costs> {
        let mut costs = Costs::default();
        let (made, digest) = self.edit_behind(&mut |task, copy, call| {
            let start = cpu_time();
            call(copy);
            *if task == Task::Authoring { &mut costs.authoring } else { &mut costs.merging } +=
                cpu_time() - start;
        })?;
        let watched = self.watch(made, &mut |_, copy, call| {
            let start = cpu_time();
            call(copy);
            let taken = cpu_time() - start;
            costs.watching += taken;
            costs.stall = costs.stall.max(taken);
        })?;
        ensure!(watched == digest, "the copy that was behind differs");
        Ok(costs)
    }

    /// Replays it to a copy that edits, and is [behind](LAG_US). Returns what that made, and its digest.
    pub fn edit_behind(&self, meter: Meter) -> Result<(Made, [u8; 32])> {
        self.replay(&self.own, Made::default(), LAG_US, meter)
    }

    /// Replays it, with the edits that such a copy made, to one that only watches. Returns its digest.
    pub fn watch(&self, made: Made, meter: Meter) -> Result<[u8; 32]> {
        Ok(self.replay(&[], made, 0, meter)?.1)
    }

    fn replay(
        &self,
        own: &[(u64, Request)],
        more: Made,
        lag_us: u64,
        meter: Meter,
    ) -> Result<(Made, [u8; 32])> {
        let (mut copy, link) = open(&self.snapshot, lag_us)?;
        let (mut own, mut others) = (VecDeque::from_iter(own), VecDeque::from_iter(&self.others));
        let (mut coming, mut made, mut vector) = (VecDeque::from(more.0), Made::default(), Vector::default());
        // Both copies run for as long.
        let (mut now_us, end_us) = (0, self.others.last().map_or(0, |last| last.0) + LAG_US);
        while now_us < end_us || !(own.is_empty() && others.is_empty() && coming.is_empty()) {
            now_us += TICK_US;
            while let Some((_, request)) = own.pop_front_if(|it| it.0 <= now_us) {
                let mut applied = None;
                meter(Task::Authoring, &mut copy, &mut |copy| applied = copy.edit(now_us, request).ok());
                made.0.extend(
                    applied.map(|it| (now_us, Fed::Edit(it.edit))).inspect(|it| coming.push_back(it.clone())),
                );
            }
            let is_due = |at_us: u64| at_us + lag_us <= now_us;
            let mut due =
                Vec::from_iter(std::iter::from_fn(|| others.pop_front_if(|it| is_due(it.0)).cloned()));
            due.extend(std::iter::from_fn(|| coming.pop_front_if(|it| is_due(it.0))));
            let message = match due.is_empty() {
                true => ToCopy::Heartbeat { time_us: START_US + now_us, cut_off: false },
                false => ToCopy::Feed(due.into_iter().map(|(_, fed)| fed.next_after(&mut vector)).collect()),
            };
            let (frames, mut has_closed) = (Vec::from_iter(loft_wire::encode(&message)), false);
            meter(Task::Merging, &mut copy, &mut |copy| {
                frames.iter().for_each(|frame| copy.handle_frame(now_us, link, frame));
                copy.advance(now_us);
                while copy.poll_event().is_some() {}
                while let Some(action) = copy.poll_action() {
                    has_closed |= matches!(action, Action::Close { .. });
                }
            });
            ensure!(!has_closed, "the copy hung up after {} ms", now_us / 1_000);
        }
        ensure!(copy.unsaved() == 0, "the copy has not had its own edits back");
        Ok((made, copy.layout().digest()))
    }
}

/// A running copy of a layout, with its connection. Copies with different seeds have different writers.
pub fn open(snapshot: &Bytes, seed: u64) -> Result<(LocalCopy, Link)> {
    let config = Config { has_second: false, stall_us: 10 * LAG_US, ..Config::new("main", "", 1, seed) };
    let mut copy = LocalCopy::new(config, Vec::new(), 0)?;
    copy.advance(0);
    let Action::Connect { link, hello, .. } = copy.poll_action().context("the copy did not dial")? else {
        bail!("the copy did not begin by dialling")
    };
    let messages = [
        ToCopy::Welcome { time_us: START_US, last_seqs: vec![0; Hello::decode(&hello)?.writers.len()] },
        ToCopy::Snapshot { vector: Vector::default(), layout: snapshot.clone(), mended_upto: 0 },
        ToCopy::CaughtUp,
    ];
    messages.iter().flat_map(loft_wire::encode).for_each(|frame| copy.handle_frame(0, link, &frame));
    copy.advance(0);
    ensure!(copy.is_ready(), "the copy did not open");
    Ok((copy, link))
}

impl Fed {
    /// The item that follows a vector, which is advanced past it.
    pub fn next_after(self, vector: &mut Vector) -> FeedItem {
        match self {
            Self::Edit(edit) => {
                let seq = vector.get(STREAM) + 1;
                vector.advance(STREAM, seq);
                FeedItem::Batch { stream: STREAM, seq, edits: vec![edit] }
            }
            Self::Ruling(ruling) => {
                vector.rulings += 1;
                FeedItem::Ruling { number: vector.rulings, ruling, sealed: Vec::new() }
            }
        }
    }
}
