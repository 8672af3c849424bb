//! This server's own stream: checking edits, and gathering them into batches.
//!
//! Only edits that decode within the limits enter a stream. A batch depends on all that is visible when it is closed, which
//! covers whatever its copies had seen.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Edit, Op, Writer};
use loft_wire::{Position, Vector};

use crate::config::planted;
use crate::context::Context;
use crate::deposits::Custody;
use crate::item::{Batch, BySource, ENTRY_BYTES, Entry, Item, Source};
use crate::message::Message;

/// A batch is closed at once when it reaches this size.
const BATCH_BYTES: usize = 256 << 10;

/// An edit that decodes.
#[derive(Debug)]
pub struct Vetted {
    /// The edit.
    pub entry: Entry,
    /// Its time.
    pub time_us: u64,
    /// See [`Edit::named_edits`].
    pub(super) named: Vec<(Writer, u64)>,
    /// Its freezes, thaws and changes of posts, which need a permit.
    pub(super) guarded: Vec<Op>,
    settles: bool,
}

/// Decodes a message's edits, or says which one is malformed.
pub fn vet(edits: Vec<Bytes>) -> Result<Vec<Vetted>, String> {
    let vet = |(index, bytes): (usize, Bytes)| {
        let edit = Edit::decode_new(&bytes)
            .map_err(|error| format!("edit {} of a message is malformed: {error}", index + 1))?;
        let entry = Entry { writer: edit.writer.get(), seq: edit.seq, bytes };
        let guarded = edit
            .ops
            .iter()
            .filter(|op| matches!(op, Op::Freeze(_) | Op::Thaw(_) | Op::Post(_) | Op::Unpost { .. }))
            .cloned()
            .collect();
        Ok(Vetted {
            entry,
            guarded,
            time_us: edit.time,
            named: edit.named_edits(),
            settles: edit.needs_settling(),
        })
    };
    edits.into_iter().enumerate().map(vet).collect()
}

#[derive(Default)]
pub(super) struct Intake {
    open: Vec<Entry>,
    open_bytes: usize,
    settles: bool,
    /// The time of the newest edit in the stream.
    latest_us: u64,
    /// What the last batch depended on.
    deps: Vector,
    /// When the last batch was closed, and when the next may be.
    closed_us: u64,
    next_us: u64,
}

impl Intake {
    /// The time of the newest edit that a copy here could have built on.
    pub fn latest_us(&self, cx: &Context) -> u64 {
        self.latest_us.max(cx.replica.ledger().latest_us)
    }

    pub fn has_unbatched_by(&self, writer: u64) -> bool {
        self.open.iter().any(|it| it.writer == writer)
    }

    pub fn deadline_us(&self) -> Option<u64> {
        (!self.open.is_empty()).then_some(self.next_us)
    }

    pub fn add(&mut self, cx: &mut Context, edit: Vetted) {
        self.gather(edit);
        if self.open_bytes >= BATCH_BYTES {
            self.close(cx);
        }
    }

    /// Adds an edit, and leaves the batch open whatever its size.
    pub fn gather(&mut self, edit: Vetted) {
        self.open_bytes += ENTRY_BYTES + edit.entry.bytes.len();
        self.settles |= edit.settles;
        self.latest_us = self.latest_us.max(edit.time_us);
        self.open.push(edit.entry);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.next_us = cx.next_batch_us(self.closed_us);
        if cx.now_us() >= self.next_us {
            self.close(cx);
        }
    }

    pub fn close(&mut self, cx: &mut Context) {
        if !self.open.is_empty() {
            self.append(cx, None);
        }
    }

    /// Appends the open batch and sends it to the site. It need not be on this disk first: no other batch
    /// can ever have its place in the stream.
    pub fn append(&mut self, cx: &mut Context, custody: Option<Custody>) -> Position {
        let seq = cx.replica.accepted().get(cx.stream) + 1;
        let (stream, ledger) = (cx.stream, cx.replica.ledger());
        let is_new = |source, seq| source != Source::Stream(stream) && seq > self.deps.at(source);
        let deps = ledger.compact(&ledger.vector).only(is_new);
        self.deps.clone_from(&ledger.vector);
        let item = Arc::new(Item::Batch(Batch {
            stream,
            seq,
            deps: if planted!(cx.config, SkipDependency) { Vector::default() } else { deps },
            time_us: self.latest_us(cx),
            settles: std::mem::take(&mut self.settles),
            edits: self.open.drain(..).collect(),
            custody,
        }));
        self.open_bytes = 0;
        self.closed_us = cx.now_us();
        cx.replica.offer(&cx.config, [item.clone()]);
        cx.send_each(|config, peer| config.is_near(peer), &Message::Push(vec![item]));
        Position { stream, seq }
    }
}
