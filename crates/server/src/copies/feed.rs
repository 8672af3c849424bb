//! The recent feed, from which a copy is brought up to date without a snapshot.
//!
//! It has every visible item after `base`, in the order in which they became visible. All but the newest
//! are kept as frames that are ready to send, in chunks that each stand alone, so minutes of feed take
//! little memory, and sending them costs almost nothing.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use loft_wire::{Decoder, FeedItem, Packer, Tally, ToCopy, Unpacker, Vector};

use crate::item::{BySource, ENTRY_BYTES, Source};

/// What an item takes in memory besides its contents, roughly.
const ITEM_BYTES: usize = 96;
/// A message holds items that take about this much memory when they are not packed.
const MESSAGE_BYTES: usize = 1 << 20;
/// The same for a chunk. Edits wait while one is packed, and all servers do that at about the same moment.
const CHUNK_BYTES: usize = 128 << 10;
/// A copy that comes from another node splits a few chunks.
const FREELY_REPACKED_BYTES: usize = 5 * MESSAGE_BYTES / 2;
/// A few hundredths of what the thread could do.
const REPACKED_BYTES_PER_US: usize = 8;

pub(crate) fn feed_item_bytes(item: &FeedItem) -> usize {
    ITEM_BYTES
        + match item {
            FeedItem::Batch { edits, .. } => edits.iter().map(|edit| ENTRY_BYTES + edit.len()).sum(),
            FeedItem::Ruling { ruling, .. } => ruling.len(),
            FeedItem::Patch { tally, patch, .. } => patch.len() + ENTRY_BYTES * tally.writers.0.len(),
        }
}

/// The item, if a copy that has `have` (in full) lacks it.
fn if_lacking<'a>(item: &'a FeedItem, have: &Vector) -> Option<Cow<'a, FeedItem>> {
    match item {
        FeedItem::Batch { stream, seq, .. } => (*seq > have.get(*stream)).then_some(Cow::Borrowed(item)),
        FeedItem::Ruling { number, .. } => (*number > have.rulings).then_some(Cow::Borrowed(item)),
        FeedItem::Patch { tally, retires, patch } => (!have.covers(&tally.vector)).then(|| {
            // The copy may have sealed a stream by a later ruling, and must not list it again.
            let tally = Box::new(Tally { vector: tally.vector.beyond(have), ..Tally::clone(tally) });
            Cow::Owned(FeedItem::Patch { tally, retires: *retires, patch: patch.clone() })
        }),
    }
}

struct Chunk {
    frames: Vec<Bytes>,
    /// What is visible at its end.
    end: Vector,
    /// What its items take in memory.
    unpacked_bytes: usize,
}

impl Chunk {
    /// Whether a copy has some of its items and lacks others. `start` is what is visible before it.
    fn is_split_by(&self, start: &Vector, have: &Vector) -> bool {
        !start.covers_both(have, &self.end) && !have.covers(&self.end)
    }

    fn size_bytes(&self) -> usize {
        self.frames.iter().map(|frame| ITEM_BYTES + frame.len()).sum()
    }

    fn items(&self) -> Vec<FeedItem> {
        let (mut decoder, mut unpacker, mut items) = (Decoder::from_node(), Unpacker::default(), Vec::new());
        for frame in &self.frames {
            if let Ok(Some(ToCopy::Packed(message))) = decoder.push(frame) {
                items.extend(unpacker.unpack(&message).expect("it was packed here"));
            }
        }
        items
    }
}

/// The feed is packed in two runs, each message of which rests on those before it. A connection can join one only where
/// it starts afresh, which costs all that are on it. So those that have been woken have their own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Run {
    Main,
    Woken,
}

/// The forms in which a sending is needed.
#[derive(Default)]
pub(crate) struct Needs {
    pub withheld: bool,
    /// These two are by run.
    pub frames: [bool; 2],
    pub fresh: [bool; 2],
}

/// One send of the feed. Each form is made once for all connections, and only if one needs it.
pub(crate) struct Sending {
    /// By run.
    pub frames: [Vec<Bytes>; 2],
    pub withheld: Option<Arc<Withheld>>,
}

/// A sending as it is kept for connections that doze.
pub(crate) struct Withheld {
    pub made_us: u64,
    items: Vec<FeedItem>,
    /// The last of those in each stream.
    pub raised: Vector,
    frames: OnceLock<Vec<Bytes>>,
}

impl Withheld {
    fn new(made_us: u64, items: &[FeedItem]) -> Self {
        let mut raised = Vector::default();
        for item in items {
            match *item {
                FeedItem::Batch { stream, seq, .. } => raised.advance(stream, seq),
                FeedItem::Ruling { number, .. } => raised.rulings = number,
                FeedItem::Patch { .. } => unreachable!("a patch ends every second connection"),
            }
        }
        Self { made_us, items: items.to_vec(), raised, frames: OnceLock::new() }
    }

    /// They rest on no earlier ones.
    pub fn frames(&self) -> &[Bytes] {
        self.frames.get_or_init(|| frames(&mut Packer::default(), self.items.iter()))
    }
}

#[derive(Default)]
pub(crate) struct Feed {
    base: Vector,
    chunks: VecDeque<Chunk>,
    chunk_bytes: usize,
    /// The items after the last chunk, and what is visible after them.
    open: Vec<FeedItem>,
    open_bytes: usize,
    end: Vector,
    /// How many of those have been sent.
    sent: usize,
    /// By [run](Run).
    packers: [Packer; 2],
    next_repacking_us: u64,
    /// The rulings that retire writers, each with what was visible before it.
    retirements: VecDeque<(u64, Vector)>,
}

impl Feed {
    pub fn starting_at(base: Vector) -> Self {
        Self { end: base.clone(), base, ..Self::default() }
    }

    /// Measures what it holds, without trusting the running totals that `shrink` goes by.
    pub fn size_bytes(&self) -> usize {
        self.chunks.iter().map(Chunk::size_bytes).chain(self.open.iter().map(feed_item_bytes)).sum()
    }

    pub fn has_unsent(&self) -> bool {
        self.sent < self.open.len()
    }

    /// Takes an item that has become visible. It says whether it is a ruling that retires writers.
    pub fn push(&mut self, shown: FeedItem, retires: bool) {
        match &shown {
            FeedItem::Batch { stream, seq, .. } => self.end.advance(*stream, *seq),
            FeedItem::Ruling { number, .. } => {
                self.retirements.extend(retires.then(|| (*number, self.end.clone())));
                self.end.raise(Source::Rulings, *number);
            }
            FeedItem::Patch { tally, retires, .. } => {
                // Any of its rulings may be the one, and any of its batches may have come before that.
                let first = self.end.rulings + 1;
                self.end.join(&tally.vector);
                self.retirements.extend(retires.then(|| (first, self.end.clone())));
            }
        }
        self.open_bytes += feed_item_bytes(&shown);
        self.open.push(shown);
    }

    /// What has not been sent.
    pub fn take_unsent(&mut self, now_us: u64, needs: &Needs) -> Sending {
        let unsent = &self.open[std::mem::replace(&mut self.sent, self.open.len())..];
        let frames = [0, 1].map(|run| {
            if needs.fresh[run] {
                self.packers[run] = Packer::default();
            }
            frames(&mut self.packers[run], unsent.iter().filter(|_| needs.frames[run]))
        });
        Sending { frames, withheld: needs.withheld.then(|| Withheld::new(now_us, unsent).into()) }
    }

    /// Packs and drops old items, once all have been sent.
    pub fn shrink(&mut self, limit_bytes: usize, visible: &Vector) {
        self.end.fold_like(visible);
        let open_limit_bytes = CHUNK_BYTES.min(limit_bytes / 4);
        if self.has_unsent() || self.open_bytes <= open_limit_bytes {
            return;
        }
        if self.open.iter().any(|item| feed_item_bytes(item) > limit_bytes) {
            // It would only be packed to be dropped.
            return *self = Self::starting_at(self.end.clone());
        }
        let open = std::mem::take(&mut self.open);
        // A frame is made with room to spare, which the limit would not count.
        let packed = frames(&mut Packer::default(), open.iter());
        let frames = packed.iter().map(|frame| Bytes::copy_from_slice(frame)).collect();
        let chunk = Chunk { frames, end: self.end.clone(), unpacked_bytes: self.open_bytes };
        (self.open_bytes, self.sent) = (0, 0);
        self.chunk_bytes += chunk.size_bytes();
        self.chunks.push_back(chunk);
        while let Some(chunk) =
            self.chunks.pop_front_if(|_| self.chunk_bytes > limit_bytes - open_limit_bytes)
        {
            self.chunk_bytes -= chunk.size_bytes();
            self.base = chunk.end;
        }
        self.retirements.retain(|(number, _)| *number > self.base.rulings);
    }

    /// The same as [`since`](Self::since) for a vector of a caller's choosing. Chunks that it splits must be packed
    /// again, on the thread that saves edits, so much of that is done only now and then.
    pub fn since_sparingly(&mut self, now_us: u64, have: &Vector) -> Option<Vec<Bytes>> {
        let starts = [&self.base].into_iter().chain(self.chunks.iter().map(|chunk| &chunk.end));
        let split = self.chunks.iter().zip(starts).filter(|(chunk, start)| chunk.is_split_by(start, have));
        let size_bytes: usize = split.map(|(chunk, _)| chunk.unpacked_bytes).sum();
        if size_bytes > FREELY_REPACKED_BYTES {
            if now_us < self.next_repacking_us {
                return None;
            }
            self.next_repacking_us = now_us + (size_bytes / REPACKED_BYTES_PER_US) as u64;
        }
        self.since(have)
    }

    /// The frames that bring a copy with `have` (in full) up to date, if the feed can do that. The next
    /// frames from `take_unsent` will stand alone, so that it can follow them.
    pub fn since(&mut self, have: &Vector) -> Option<Vec<Bytes>> {
        // A copy that had things in another order may have forgotten a writer whose edit is in an earlier
        // batch here, as well as in one that it has.
        let forgot_early = |(number, before): &(u64, Vector)| have.rulings >= *number && !have.covers(before);
        if !have.covers(&self.base) || self.retirements.iter().any(forgot_early) {
            return None;
        }
        let repack = |items: &[FeedItem]| {
            let lacking: Vec<_> = items.iter().filter_map(|item| if_lacking(item, have)).collect();
            frames(&mut Packer::default(), lacking.iter().map(Cow::as_ref))
        };
        let (mut lacking, mut start) = (Vec::new(), &self.base);
        for chunk in &self.chunks {
            if chunk.is_split_by(start, have) {
                lacking.extend(repack(&chunk.items()));
            } else if start.covers_both(have, &chunk.end) {
                lacking.extend_from_slice(&chunk.frames);
            }
            start = &chunk.end;
        }
        lacking.extend(repack(&self.open));
        self.packers[Run::Main as usize] = Packer::default();
        Some(lacking)
    }
}

fn frames<'a>(packer: &mut Packer, items: impl Iterator<Item = &'a FeedItem>) -> Vec<Bytes> {
    let (mut frames, mut items) = (Vec::new(), items.peekable());
    while items.peek().is_some() {
        let mut size_bytes = 0;
        let message = std::iter::from_fn(|| {
            items.next_if(|_| size_bytes < MESSAGE_BYTES).inspect(|item| size_bytes += feed_item_bytes(item))
        });
        frames.extend(loft_wire::encode(&ToCopy::Packed(packer.pack(message))));
    }
    frames
}

#[cfg(test)]
mod tests {
    use loft_wire::StreamId;

    use super::*;

    #[test]
    fn a_vector_that_splits_every_chunk_is_served_only_now_and_then() {
        let (mut feed, stream) = (Feed::default(), StreamId { server: 0, run: 1 });
        for seq in 1..=8 {
            feed.push(FeedItem::Ruling { number: seq, ruling: Bytes::new(), sealed: Vec::new() }, false);
            feed.push(FeedItem::Batch { stream, seq, edits: vec![vec![0; MESSAGE_BYTES].into()] }, false);
            feed.take_unsent(0, &Needs::default());
            feed.shrink(24 << 20, &Vector::default());
        }
        let with_rulings = |rulings| {
            let mut vector = Vector::default();
            vector.rulings = rulings;
            vector
        };
        for (now_us, rulings, is_served) in
            [(0, 8, true), (50_000, 8, false), (50_000, 1, true), (2_000_000, 8, true)]
        {
            assert_eq!(feed.since_sparingly(now_us, &with_rulings(rulings)).is_some(), is_served, "{now_us}");
        }
    }
}
