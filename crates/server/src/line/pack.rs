//! An item written as its difference from the earlier ones of its source.
//!
//! A [`Table`] is a function of the items that have passed through it, wherever they came from. So a receiver that has
//! lost a packet mends its table from what another path has brought, and the sender need not know.
//!
//! ```text
//! item   = head steps [Vector] (ruling | time edit* [Custody])
//! head   = edits*8 + (ruling or custody)*4 + settles*2 + unlisted
//! steps  = two bits for each source in the table, for how far its dependency has moved; then a number for each 3
//! edit   = 0 Entry | (1 writer seq | 2+slot*2 | 3+slot*2 seq) age length run*
//! ```
//!
//! A writer is spelt out again when its [remarks](Remarks) change.

use bytes::Bytes;
use loft_layout::{Remarks, Writer};
use loft_wire::{Vector, put_runs, take_runs};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::item::{Batch, BySource, Decision, Entry, Item, Source};
use crate::message::Channel;

const UNLISTED: usize = 1;
const SETTLES: usize = 2;
const RULING: usize = 4;
const CUSTODY: usize = RULING;
const EDIT: usize = 8;
const LONG_STEP: u64 = 3;
/// No number or time gets this large, so one that was read can be added to.
const COUNT_LIMIT: u64 = 1 << 62;

/// What an encoded edit begins with: its writer with any remarks, its number and its time.
type Heading = (Writer, u64, u64);

pub(super) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("a vector takes any bytes");
}

pub(super) fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(input).ok()?;
    *input = rest;
    Some(value)
}

/// An edit's heading and its ops, if putting those together gives the same entry again.
fn split(entry: &Entry) -> Option<(Heading, Bytes)> {
    let (heading, ops): (Heading, _) = postcard::take_from_bytes(&entry.bytes).ok()?;
    let (start, mut room) = (entry.bytes.len() - ops.len(), [0; 32]);
    let is_exact = *postcard::to_slice(&heading, &mut room).ok()? == entry.bytes[..start];
    // Below the level of this remark, the other end passes over an edit that has any.
    let is_known = heading.0.get() == entry.writer || Remarks::of(&entry.bytes).calm_ticks.is_some();
    (is_exact && is_known && (heading.0.unmarked().get(), heading.1) == (entry.writer, entry.seq))
        .then(|| (heading, entry.bytes.slice(start..)))
}

#[derive(Default)]
pub(super) struct Table {
    /// The last dependency on each source.
    deps: Vec<(Source, u64)>,
    time_us: u64,
    /// The number and the ops of each writer's last edit.
    edits: Vec<(Writer, u64, Bytes)>,
    slots: FxHashMap<u64, usize>,
}

impl Table {
    /// Takes in an item that has come another way.
    pub fn note(&mut self, item: &Item) {
        self.note_deps(item.deps());
        if let Item::Batch(batch) = item {
            self.time_us = batch.time_us;
            batch.edits.iter().filter_map(split).for_each(|(heading, ops)| self.note_edit(heading, ops));
        }
    }

    fn note_deps(&mut self, deps: &Vector) {
        for (source, seq) in deps.entries() {
            match self.deps.iter_mut().find(|(listed, _)| *listed == source) {
                Some((_, last)) => *last = seq,
                None => self.deps.push((source, seq)),
            }
        }
    }

    fn note_edit(&mut self, (writer, seq, _): Heading, ops: Bytes) {
        let slot = *self.slots.entry(writer.unmarked().get()).or_insert(self.edits.len());
        match self.edits.get_mut(slot) {
            Some(last) => *last = (writer, seq, ops),
            None => self.edits.push((writer, seq, ops)),
        }
    }

    pub fn pack(&mut self, out: &mut Vec<u8>, item: &Item) {
        let steps = Vec::from_iter(
            self.deps.iter().map(|&(source, last)| item.deps().at(source).saturating_sub(last)),
        );
        let unlisted =
            item.deps().only(|source, seq| !self.deps.iter().any(|it| it.0 == source && it.1 < seq));
        let has_unlisted = unlisted != Vector::default();
        let head = match item {
            Item::Batch(batch) => {
                batch.edits.len() * EDIT
                    + usize::from(batch.settles) * SETTLES
                    + usize::from(batch.custody.is_some()) * CUSTODY
            }
            Item::Ruling(_) => RULING,
        };
        put(out, &(head + usize::from(has_unlisted) * UNLISTED));
        out.extend(
            steps.chunks(4).map(|four| four.iter().rfold(0, |bits, &it| bits << 2 | it.min(LONG_STEP) as u8)),
        );
        steps.iter().filter(|&&step| step >= LONG_STEP).for_each(|step| put(out, step));
        if has_unlisted {
            put(out, &unlisted);
        }
        self.note_deps(item.deps());
        match item {
            Item::Batch(batch) => {
                put(out, &(batch.time_us.wrapping_sub(self.time_us) as i64));
                self.time_us = batch.time_us;
                batch.edits.iter().for_each(|entry| self.pack_edit(out, entry));
                batch.custody.iter().for_each(|custody| put(out, custody));
            }
            Item::Ruling(decision) => {
                put(out, &Decision { number: 0, deps: Vector::default(), ..decision.clone() })
            }
        }
    }

    fn pack_edit(&mut self, out: &mut Vec<u8>, entry: &Entry) {
        let Some((heading @ (writer, seq, time_us), ops)) = split(entry) else {
            return put(out, &(0u8, entry));
        };
        let last = self.slots.get(&entry.writer).map(|&slot| (slot, &self.edits[slot]));
        match last.filter(|(_, last)| last.0 == writer) {
            None => put(out, &(1u8, writer.abridged(), seq)),
            Some((slot, last)) if last.1.wrapping_add(1) == seq => put(out, &(2 + slot * 2)),
            Some((slot, _)) => put(out, &(3 + slot * 2, seq)),
        }
        put(out, &(self.time_us.wrapping_sub(time_us), ops.len()));
        let start = out.len();
        put_runs(out, last.map_or(&[], |(_, last)| &last.2), &ops);
        if out.len() - start > ops.len() {
            out.truncate(start);
            put_runs(out, &[], &ops);
        }
        self.note_edit(heading, ops);
    }

    /// Reads item number `seq` of a source. After a failure the table is of no use.
    pub fn unpack(&mut self, input: &mut &[u8], source: Source, seq: u64) -> Option<Item> {
        let (head, mut deps): (usize, _) = (take(input)?, Vector::default());
        let steps = input.split_off(..self.deps.len().div_ceil(4))?;
        for (at, &(source, last)) in self.deps.iter().enumerate() {
            let step = match u64::from(steps[at / 4] >> (at % 4 * 2) & 3) {
                0 => continue,
                LONG_STEP => take(input)?,
                short => short,
            };
            deps.raise(source, last.checked_add(step).filter(|&it| it < COUNT_LIMIT)?);
        }
        if head & UNLISTED != 0 {
            deps.join(&take(input)?);
        }
        self.note_deps(&deps);
        match (source, head & RULING != 0) {
            (Source::Stream(stream), has_custody) => {
                self.time_us =
                    self.time_us.checked_add_signed(take(input)?).filter(|&it| it < COUNT_LIMIT)?;
                let edits = (0..head / EDIT).map(|_| self.unpack_edit(input)).collect::<Option<_>>()?;
                let (time_us, settles) = (self.time_us, head & SETTLES != 0);
                let custody = if has_custody { Some(take(input)?) } else { None };
                Some(Item::Batch(Batch { stream, seq, deps, time_us, settles, edits, custody }))
            }
            (Source::Rulings, true) => Some(Item::Ruling(Decision { number: seq, deps, ..take(input)? })),
            _ => None,
        }
    }

    fn unpack_edit(&mut self, input: &mut &[u8]) -> Option<Entry> {
        let (writer, seq, last): (_, _, &[u8]) = match take::<usize>(input)? {
            0 => {
                let entry = take(input)?;
                return split(&entry).is_none().then_some(entry);
            }
            1 => {
                let writer = take::<Writer>(input)?.abridged();
                let last = self.slots.get(&writer.unmarked().get()).map(|&slot| &self.edits[slot].2[..]);
                (writer, take(input)?, last.unwrap_or_default())
            }
            code => {
                let (writer, seq, ops) = self.edits.get(code / 2 - 1)?;
                (*writer, if code % 2 == 0 { seq.wrapping_add(1) } else { take(input)? }, ops)
            }
        };
        let (age_us, length) = take::<(u64, usize)>(input).filter(|it| it.1 <= Channel::MAX_SMALL_BYTES)?;
        let heading: Heading = (writer, seq, self.time_us.wrapping_sub(age_us));
        let mut bytes = Vec::with_capacity(size_of::<Heading>() + length);
        put(&mut bytes, &heading);
        let start = bytes.len();
        bytes.extend_from_slice(&last[..length.min(last.len())]);
        bytes.resize(start + length, 0);
        take_runs(input, &mut bytes[start..])?;
        let bytes = Bytes::from(bytes);
        self.note_edit(heading, bytes.slice(start..));
        Some(Entry { writer: writer.unmarked().get(), seq, bytes })
    }
}
