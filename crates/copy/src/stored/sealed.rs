//! Leaving out the stretches that a snapshot may have had. Its vector does not list sealed streams, and an edit that is
//! applied again can bring back what has been deleted since.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use loft_layout::{Edit, Layout};
use loft_wire::{FeedItem, Position, StreamId};

use super::entry::{Base, Stretch};

impl Stretch {
    /// Its batches from before the snapshot's last ruling, of streams that are not listed.
    fn doubtful<'a>(&'a self, base: &'a Base) -> impl Iterator<Item = (Position, &'a [Bytes])> {
        let rulings = base.vector.rulings;
        let is_earlier =
            move |item: &&FeedItem| !matches!(item, FeedItem::Ruling { number, .. } if *number >= rulings);
        let fed = self.items.iter().take_while(is_earlier).filter_map(|item| match item {
            &FeedItem::Batch { stream, seq, ref edits } => Some((Position { stream, seq }, &edits[..])),
            _ => None,
        });
        let acknowledged = self.acknowledged.iter().filter(move |_| self.holds.rulings < rulings);
        let batches = fed.chain(acknowledged.map(|(at, edit)| (*at, std::slice::from_ref(edit))));
        batches.filter(move |(at, _)| self.from.rulings < rulings && base.vector.get(at.stream) == 0)
    }
}

/// For the streams that a snapshot does not list: the first batch that it is known to lack, and so all after it.
pub(super) struct Unsealed(BTreeMap<StreamId, u64>);

impl Unsealed {
    /// Goes by the edits in some stretches. The snapshot is loaded only for those that were written after it, at `stored_us`.
    pub fn among<'a>(stretches: impl Iterator<Item = &'a Stretch>, base: &'a Base, stored_us: u64) -> Self {
        let latest_us = LazyCell::new(|| Layout::latest_time_in(&base.snapshot).unwrap_or(u64::MAX));
        let layout = LazyCell::new(|| Layout::load(&base.snapshot).ok());
        let is_later = |edit: &Bytes| Edit::heading(edit).is_ok_and(|(.., time_us)| time_us > *latest_us);
        let is_lacking = |edit: &Bytes| {
            layout.as_ref().zip(Edit::decode(edit).ok()).is_some_and(|(it, edit)| it.lacks(&edit))
        };
        let mut firsts = Self(BTreeMap::new());
        for stretch in stretches {
            for (at, edits) in stretch.doubtful(base) {
                let is_since = stretch.written.server_us > stored_us;
                if !firsts.has(at) && (edits.iter().any(is_later) || is_since && edits.iter().any(is_lacking))
                {
                    firsts.0.insert(at.stream, at.seq);
                }
            }
        }
        firsts
    }

    fn has(&self, at: Position) -> bool {
        self.0.get(&at.stream).is_some_and(|&first| first <= at.seq)
    }

    /// Whether none of a stretch can be in the snapshot unlisted.
    pub fn clears(&self, stretch: &Stretch, base: &Base) -> bool {
        stretch.doubtful(base).all(|(at, _)| self.has(at))
    }
}
