//! The recent feed, from which a copy is brought up to date without a snapshot.
//!
//! It has every visible item after `base`, in the order in which they became visible.

use std::collections::VecDeque;

use bytes::Bytes;
use loft_wire::{FeedItem, MAX_LIST_ITEMS, ToCopy, Vector};

use crate::item::{BySource, ENTRY_BYTES, Source};

/// What an item takes in memory besides its contents, roughly.
const ITEM_BYTES: usize = 96;
/// A long stretch of feed is sent as messages of about this size.
const MESSAGE_BYTES: usize = 512 << 10;
const _: () = assert!(MESSAGE_BYTES / ITEM_BYTES < MAX_LIST_ITEMS);

pub(crate) fn feed_item_bytes(item: &FeedItem) -> usize {
    ITEM_BYTES
        + match item {
            FeedItem::Batch { edits, .. } => edits.iter().map(|edit| ENTRY_BYTES + edit.len()).sum(),
            FeedItem::Ruling { ruling, .. } => ruling.len(),
        }
}

fn place(item: &FeedItem) -> (Source, u64) {
    match item {
        FeedItem::Batch { stream, seq, .. } => (Source::Stream(*stream), *seq),
        FeedItem::Ruling { number, .. } => (Source::Rulings, *number),
    }
}

#[derive(Default)]
pub(super) struct Feed {
    base: Vector,
    /// Each item, and whether it retires writers.
    items: VecDeque<(FeedItem, bool)>,
    size_bytes: usize,
    /// How many at the end have not been sent.
    unsent: usize,
}

impl Feed {
    pub fn starting_at(base: Vector) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent > 0
    }

    pub fn push(&mut self, item: FeedItem, retires: bool) {
        self.size_bytes += feed_item_bytes(&item);
        self.items.push_back((item, retires));
        self.unsent += 1;
    }

    /// The frames for what has not been sent. They are made only if `wanted`.
    pub fn take_unsent(&mut self, wanted: bool) -> Vec<Bytes> {
        let unsent = self.items.range(self.items.len() - std::mem::take(&mut self.unsent)..);
        if wanted { frames(unsent.map(|(item, _)| item)) } else { Vec::new() }
    }

    pub fn shrink(&mut self, limit_bytes: usize) {
        while self.size_bytes > limit_bytes
            && self.items.len() > self.unsent
            && let Some((item, _)) = self.items.pop_front()
        {
            let (source, seq) = place(&item);
            self.base.raise(source, seq);
            self.size_bytes -= feed_item_bytes(&item);
        }
    }

    /// The frames that take a copy from `have` (in full) to `visible`, if the feed can do that.
    pub fn since(&self, have: &Vector, visible: &Vector) -> Option<Vec<Bytes>> {
        if !have.covers(&self.base) {
            return None;
        }
        let count = visible.lead_over(have) as usize;
        let mut lacking = Vec::with_capacity(count);
        let mut items = self.items.iter().rev();
        while lacking.len() < count {
            let (item, retires) = items.next()?;
            let (source, seq) = place(item);
            if seq > have.at(source) {
                lacking.push(item);
            } else if *retires {
                // The copy had these in another order, and may have forgotten a writer whose edit is
                // in an earlier batch here as well as in one that it has.
                return None;
            }
        }
        Some(frames(lacking.into_iter().rev()))
    }
}

fn frames<'a>(items: impl Iterator<Item = &'a FeedItem>) -> Vec<Bytes> {
    let (mut frames, mut message, mut size_bytes) = (Vec::new(), Vec::new(), 0);
    let mut items = items.peekable();
    while let Some(item) = items.next() {
        size_bytes += feed_item_bytes(item);
        message.push(item.clone());
        if size_bytes >= MESSAGE_BYTES || items.peek().is_none() {
            frames.extend(loft_wire::encode(&ToCopy::Feed(std::mem::take(&mut message))));
            size_bytes = 0;
        }
    }
    frames
}
