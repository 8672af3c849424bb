//! What a trailing copy or a rebuild needs of some items, with each stream's batches in one buffer.
//!
//! A long cut takes in millions of batches of one edit each. As items they would be several allocations apiece, and
//! several times the size. A batch is spooled as its time, its number of edits, and the edits.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Edit;
use loft_wire::{StreamId, Vector};
use serde::{Deserialize, Serialize};

use crate::holes::Stretch;
use crate::item::{Batch, Entry, Item, Source};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spool {
    pub rulings: Vec<Arc<Item>>,
    pub runs: BTreeMap<StreamId, Run>,
    pub size_bytes: usize,
}

/// A stream's batches after one, up to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub after: u64,
    pub last: u64,
    bytes: Vec<u8>,
}

fn put(bytes: &mut Vec<u8>, value: &impl Serialize) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a vector takes any bytes");
}

fn skip_batches(mut bytes: &[u8], count: u64) -> postcard::Result<&[u8]> {
    for _ in 0..count {
        let ((_, edits), rest) = postcard::take_from_bytes::<(u64, usize)>(bytes)?;
        bytes =
            (0..edits).try_fold(rest, |rest, _| postcard::take_from_bytes::<&[u8]>(rest).map(|it| it.1))?;
    }
    Ok(bytes)
}

impl Run {
    /// Each batch's time and edits.
    pub fn into_batches(self) -> postcard::Result<Vec<(u64, Vec<Bytes>)>> {
        let bytes = Bytes::from(self.bytes);
        let mut rest = &bytes[..];
        let batch = |_| {
            let (time_us, edits): (u64, Vec<&[u8]>);
            ((time_us, edits), rest) = postcard::take_from_bytes(rest)?;
            Ok((time_us, edits.into_iter().map(|edit| bytes.slice_ref(edit)).collect()))
        };
        (self.after..self.last).map(batch).collect()
    }
}

impl Spool {
    /// How many rulings and batches it has.
    pub fn count(&self) -> usize {
        self.rulings.len()
            + self.runs.values().map(|run| run.last.saturating_sub(run.after) as usize).sum::<usize>()
    }

    /// Whether one of its batches shows no edit, as a deposit does.
    pub fn has_empty_batch(&self) -> bool {
        let mut batches = self.runs.values().flat_map(|run| run.clone().into_batches()).flatten();
        batches.any(|(_, edits)| edits.is_empty())
    }

    /// What it has of each source.
    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        let rulings = self.rulings.first().zip(self.rulings.last()).map(|(first, last)| Stretch {
            source: Source::Rulings,
            after: first.seq().saturating_sub(1),
            last: last.seq(),
        });
        let stretch = |(&stream, run): (_, &Run)| Stretch {
            source: Source::Stream(stream),
            after: run.after,
            last: run.last,
        };
        rulings.into_iter().chain(self.runs.iter().map(stretch))
    }

    /// Its items that follow on from `after`, and are in `upto`.
    pub fn part(&self, after: &Vector, upto: &Vector) -> postcard::Result<Self> {
        let rulings = self.rulings.iter().filter(|item| !item.is_in(after) && item.is_in(upto));
        let in_turn = rulings.zip(after.rulings + 1..).take_while(|(item, seq)| item.seq() == *seq);
        let mut part: Self = in_turn.map(|(item, _)| item.clone()).collect();
        for (&stream, run) in &self.runs {
            let (after, last) = (after.get(stream), upto.get(stream).min(run.last));
            if run.after <= after && after < last {
                let rest = skip_batches(&run.bytes, after - run.after)?;
                let bytes = rest[..rest.len() - skip_batches(rest, last - after)?.len()].to_vec();
                part.size_bytes += bytes.len();
                part.runs.insert(stream, Run { after, last, bytes });
            }
        }
        Ok(part)
    }

    /// Its items, but with no dependencies for the batches. `None` if it is garbled.
    pub fn into_items(self) -> Option<Vec<Arc<Item>>> {
        let entry = |bytes: Bytes| {
            Edit::decode(&bytes).ok().map(|it| Entry { writer: it.writer.get(), seq: it.seq, bytes })
        };
        let mut items = self.rulings;
        for (stream, run) in self.runs {
            for (seq, (time_us, edits)) in
                (run.after.checked_add(1)?..=run.last).zip(run.into_batches().ok()?)
            {
                let edits = edits.into_iter().map(entry).collect::<Option<_>>()?;
                let batch = Batch {
                    stream,
                    seq,
                    deps: Vector::default(),
                    time_us,
                    settles: true,
                    edits,
                    custody: None,
                };
                items.push(Arc::new(Item::Batch(batch)));
            }
        }
        Some(items)
    }

    /// Takes the next item of its source.
    pub fn push(&mut self, item: Arc<Item>) {
        let Item::Batch(batch) = &*item else {
            self.size_bytes += item.size_bytes();
            return self.rulings.push(item);
        };
        let run =
            self.runs.entry(batch.stream).or_insert(Run { after: batch.seq - 1, last: 0, bytes: Vec::new() });
        let before_bytes = run.bytes.len();
        put(&mut run.bytes, &(batch.time_us, batch.edits.len()));
        batch.edits.iter().for_each(|edit| put(&mut run.bytes, &edit.bytes));
        run.last = batch.seq;
        self.size_bytes += run.bytes.len() - before_bytes;
    }
}

impl FromIterator<Arc<Item>> for Spool {
    fn from_iter<I: IntoIterator<Item = Arc<Item>>>(items: I) -> Self {
        let mut spool = Self::default();
        items.into_iter().for_each(|item| spool.push(item));
        spool
    }
}

/// One stream's batches that have been read and not yet taken in.
#[derive(Default)]
pub(crate) struct Queue {
    runs: VecDeque<Vec<u8>>,
    /// How much of the first run has been read.
    read_bytes: usize,
    /// The next batch's time and number of edits. Its edits come next.
    head: Option<(u64, usize)>,
    /// The last batch that has been at the head.
    seq: u64,
}

impl Queue {
    pub fn after(seq: u64) -> Self {
        Self { seq, ..Self::default() }
    }

    pub fn head_seq(&self) -> u64 {
        self.seq
    }

    pub fn size_bytes(&self) -> usize {
        self.runs.iter().map(Vec::len).sum::<usize>() - self.read_bytes
    }

    /// The next batch's time and number of edits.
    pub fn head(&self) -> Option<(u64, usize)> {
        self.head
    }

    pub fn push(&mut self, run: Run) -> postcard::Result<()> {
        self.runs.push_back(run.bytes);
        if self.head.is_none() { self.next_batch() } else { Ok(()) }
    }

    /// The next edit of the batch at the head.
    pub fn next_edit(&mut self) -> postcard::Result<&[u8]> {
        self.take()
    }

    /// Moves on, once all the edits of the batch at the head have been read.
    pub fn next_batch(&mut self) -> postcard::Result<()> {
        if self.runs.pop_front_if(|run| run.len() == self.read_bytes).is_some() {
            self.read_bytes = 0;
        }
        self.head = if self.runs.is_empty() { None } else { Some(self.take()?) };
        self.seq += u64::from(self.head.is_some());
        Ok(())
    }

    fn take<'a, T: Deserialize<'a>>(&'a mut self) -> postcard::Result<T> {
        let run = self.runs.front().map_or(&[][..], Vec::as_slice);
        let (value, rest) = postcard::take_from_bytes(&run[self.read_bytes..])?;
        self.read_bytes = run.len() - rest.len();
        Ok(value)
    }
}
