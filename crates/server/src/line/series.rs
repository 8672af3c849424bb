//! Consecutive items of one source on one link, which share a [`Table`].
//!
//! Each bundle has the next *instalment* of some series. One that comes after a loss waits until the missing items have
//! come by any path, which costs nothing: its own items could not be accepted before those. A series is short, so that a
//! receiver which has started again, or has skipped items by a patch, can soon read the link again.
//!
//! ```text
//! instalment = back*2+named [Source first] offset length item*      `back` counts from the link's newest series
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use super::pack::{Table, put, take};
use crate::item::{Item, Source};

const SERIES_US: u64 = 3_000_000;
/// So many instalments say which series they are of.
const NAMED: u64 = 3;
/// Past this, a link's instalments that wait are dropped, and their items are left to be asked for.
const WAITING_BYTES: usize = 1 << 20;

struct Written {
    id: u64,
    source: Source,
    first: u64,
    began_us: u64,
    table: Table,
    /// How many items it has, and how many of those have been sent in how many instalments.
    items: u64,
    sent: u64,
    instalments: u64,
    unsent: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Writing {
    series: Vec<Written>,
    newest: u64,
}

impl Writing {
    pub fn add(&mut self, now_us: u64, item: &Item) {
        let continues = |it: &Written| {
            (it.source, it.first + it.items) == (item.source(), item.seq())
                && now_us < it.began_us + SERIES_US
        };
        let place = self.series.iter().position(continues).unwrap_or_else(|| {
            self.newest += 1;
            let (id, source, first) = (self.newest, item.source(), item.seq());
            let (table, items, sent, instalments, unsent) = Default::default();
            self.series.push(Written {
                id,
                source,
                first,
                began_us: now_us,
                table,
                items,
                sent,
                instalments,
                unsent,
            });
            self.series.len() - 1
        });
        let series = &mut self.series[place];
        series.table.pack(&mut series.unsent, item);
        series.items += 1;
    }

    pub fn unsent_bytes(&self) -> usize {
        self.series.iter().map(|it| it.unsent.len()).sum()
    }

    /// The instalments of all that has been added since the last call.
    pub fn take_unsent(&mut self) -> Vec<u8> {
        let mut out = Vec::new();
        for it in self.series.iter_mut().filter(|it| it.sent < it.items) {
            if out.is_empty() {
                put(&mut out, &self.newest);
            }
            put(&mut out, &((self.newest - it.id) * 2 + u64::from(it.instalments < NAMED)));
            if it.instalments < NAMED {
                put(&mut out, &(it.source, it.first));
            }
            put(&mut out, &(it.sent, it.unsent.len()));
            out.append(&mut it.unsent);
            (it.sent, it.instalments) = (it.items, it.instalments + 1);
        }
        out
    }

    /// Later items begin new series. What is unsent is dropped.
    pub fn begin_again(&mut self) {
        self.series.clear();
    }

    pub fn expire(&mut self, now_us: u64) {
        self.series.retain(|it| now_us < it.began_us + SERIES_US || it.sent < it.items);
    }
}

struct Read {
    source: Source,
    first: u64,
    heard_us: u64,
    table: Table,
    /// How many items the table has taken in.
    items: u64,
    /// By offset.
    waiting: BTreeMap<u64, Vec<u8>>,
}

impl Read {
    /// Returns `None` if an instalment is garbled.
    fn advance<'a>(
        &mut self,
        find: impl Fn(Source, u64) -> Option<&'a Item>,
        out: &mut Vec<Arc<Item>>,
    ) -> Option<()> {
        while let Some(next) = self.waiting.first_entry() {
            if *next.key() > self.items {
                // All or none, so that an instalment which was only overtaken can still be read.
                let missing =
                    (self.items..*next.key()).rev().map(|at| find(self.source, self.first.checked_add(at)?));
                let Some(missing) = missing.collect::<Option<Vec<_>>>() else { break };
                missing.into_iter().rev().for_each(|item| self.table.note(item));
                self.items = *next.key();
            } else if let (offset, bytes) = next.remove_entry()
                && offset == self.items
            {
                let mut input = &bytes[..];
                while !input.is_empty() {
                    out.push(Arc::new(self.table.unpack(
                        &mut input,
                        self.source,
                        self.first.checked_add(self.items)?,
                    )?));
                    self.items += 1;
                }
            }
        }
        Some(())
    }
}

#[derive(Default)]
pub(super) struct Reading {
    series: BTreeMap<u64, Read>,
    is_waiting: bool,
}

impl Reading {
    /// Takes a bundle's instalments, up to any that is garbled.
    pub fn take(&mut self, now_us: u64, mut input: &[u8]) -> Option<()> {
        let newest: u64 = take(&mut input)?;
        let waiting = self.series.values().flat_map(|it| it.waiting.values());
        if self.is_waiting && waiting.map(Vec::len).sum::<usize>() > WAITING_BYTES {
            self.series.retain(|_, it| it.waiting.is_empty());
        }
        self.is_waiting = true;
        while !input.is_empty() {
            let code: u64 = take(&mut input)?;
            let id = newest.checked_sub(code / 2)?;
            if code % 2 == 1 {
                let ((source, first), (table, items, waiting)) = (take(&mut input)?, Default::default());
                self.series.entry(id).or_insert(Read {
                    source,
                    first,
                    heard_us: now_us,
                    table,
                    items,
                    waiting,
                });
            }
            let (offset, bytes): (u64, &[u8]) = take(&mut input)?;
            if let Some(series) = self.series.get_mut(&id) {
                series.heard_us = now_us;
                series.waiting.insert(offset, bytes.into());
            }
        }
        Some(())
    }

    /// The items that can now be read. `find` gives those that have come another way.
    pub fn advance<'a>(&mut self, find: impl Fn(Source, u64) -> Option<&'a Item>) -> Vec<Arc<Item>> {
        let mut items = Vec::new();
        if self.is_waiting {
            self.series.retain(|_, it| it.advance(&find, &mut items).is_some());
            self.is_waiting = self.series.values().any(|it| !it.waiting.is_empty());
        }
        items
    }

    pub fn expire(&mut self, now_us: u64) {
        self.series.retain(|_, it| now_us < it.heard_us + 2 * SERIES_US);
    }
}

#[cfg(test)]
mod tests {
    use loft_layout::Writer;
    use loft_wire::{Position, StreamId, Vector};

    use super::*;
    use crate::item::{Batch, Decision, Entry};

    /// Batches and rulings whose every part changes at a rhythm of its own. Some of the edits are no edits at all.
    fn items() -> Vec<Item> {
        let stream = |server| StreamId { server, run: 77 << 50 };
        let deps = |n: u64| {
            let moved = (1..7).filter(|server| n.is_multiple_of(*server));
            Vector::from_iter(moved.map(|it| Position { stream: stream(it as u16), seq: n * it % 97 + 1 }))
        };
        let edit = |n: u64| {
            let (writer, seq) = (Writer::from_random((1 + n % 5) << 40), n / 5 + n / 31);
            let ops = (0..n % 3 * 150 + 20).map(|at| if at % 9 == 0 { n * at } else { at } as u8);
            let mut bytes = postcard::to_stdvec(&(writer, seq, n * 990)).unwrap();
            bytes.extend(ops);
            bytes.truncate(if n.is_multiple_of(29) { 3 } else { usize::MAX });
            Entry { writer: writer.get(), seq: seq + u64::from(n.is_multiple_of(37)), bytes: bytes.into() }
        };
        let both = |n: u64| {
            let (time_us, edits) = (n * 3_000 - n % 4 * 2_000, (n * 3..n * 3 + n % 4).map(edit).collect());
            let batch = Batch {
                stream: stream(0),
                seq: n,
                deps: deps(n),
                time_us,
                settles: n % 7 == 1,
                edits,
                custody: None,
            };
            [
                Item::Batch(batch),
                Item::Ruling(Decision { number: n, deps: deps(n + 1), overdue: n, ..Decision::default() }),
            ]
        };
        (1..200).flat_map(both).collect()
    }

    fn bundles(items: &[Item]) -> Vec<Vec<u8>> {
        let mut writing = Writing::default();
        let bundle = |(turn, items): (u64, &[Item])| {
            items.iter().for_each(|item| writing.add(turn * SERIES_US / 20, item));
            writing.take_unsent()
        };
        (0..).zip(items.chunks(6)).map(bundle).collect()
    }

    fn sorted(items: impl IntoIterator<Item = Item>) -> Vec<Item> {
        BTreeMap::from_iter(items.into_iter().map(|it| ((it.source(), it.seq()), it))).into_values().collect()
    }

    #[test]
    fn items_come_out_exactly_although_bundles_are_repeated_overtaken_or_replaced_by_another_path() {
        let (items, mut reading) = (items(), Reading::default());
        let (mut had, mut bundles) =
            (Vec::new(), Vec::from_iter(bundles(&items).into_iter().zip(items.chunks(6))));
        bundles.chunks_exact_mut(7).for_each(|some| some.swap(1, 2));
        for (turn, (bundle, its_items)) in bundles.iter().enumerate() {
            match turn % 5 {
                0 => had.extend_from_slice(its_items),
                times => (0..times).for_each(|_| reading.take(0, bundle).unwrap()),
            }
            // Half of the next one comes by another path, ahead of this link.
            had.extend(bundles.get(turn + 1).into_iter().flat_map(|next| next.1.iter().take(2).cloned()));
            let new =
                reading.advance(|source, seq| had.iter().find(|it| (it.source(), it.seq()) == (source, seq)));
            assert!(new.iter().all(|item| items.contains(item)));
            had.extend(new.into_iter().map(Arc::unwrap_or_clone));
        }
        assert!(sorted(had) == sorted(items.clone()));
    }

    #[test]
    fn garbled_bundles_cause_no_panic() {
        let bundles = bundles(&items()[..12]);
        for (at, byte) in (0..bundles[1].len()).flat_map(|at| [0, 1, 0x7f, 0xff].map(|byte| (at, byte))) {
            let (mut reading, mut garbled) = (Reading::default(), bundles[1].clone());
            garbled[at] = byte;
            let counts = [&bundles[0], &garbled].map(|bundle| {
                reading.take(0, bundle);
                reading.advance(|_, _| None).len()
            });
            assert!(counts[0] == 6 && counts[1] < garbled.len(), "{counts:?}");
        }
    }
}
