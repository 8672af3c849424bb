//! The **sides** of a store that several tabs add to: earlier snapshots, each with its feed, that the newest does not cover.
//!
//! Two tabs' servers may be cut off from each other. Each tab then adds to the feed that goes on from its own snapshot.
//! A run that opens [joins](loft_layout::Layout::join) the sides which have own edits to the rest, and stores the result.

use bytes::Bytes;
use loft_layout::Writer;
use loft_wire::{Vector, Writers};

use super::StoredCopy;
use super::entry::{Base, Entry, Stretch};
use super::replay::{Written, take_in_turn};
use crate::copy::joined;

/// A new snapshot leaves no more than this, the newest.
const MOST_SIDES: usize = 3;

impl StoredCopy {
    /// The entries to put before a [replacement](super::Keep::Replace), if other copies add to the store: all that it lacks.
    pub fn sides_beside(mut self, replacement: &[u8]) -> Bytes {
        let (owner, newest) = (self.owner, Self::read(self.owner, [replacement]));
        let mut sides = std::mem::take(&mut self.sides);
        sides.push(self);
        sides.retain(|side| newest.as_ref().is_none_or(|it| !it.covers(side)));
        let entries = sides.split_off(sides.len().saturating_sub(MOST_SIDES)).into_iter().flat_map(|side| {
            let feed = Stretch { from: side.base.vector.clone(), ..side.feed };
            [Entry::Base(side.base), Entry::Stretch(feed)]
        });
        owner.encode(entries)
    }

    /// Whether it has all that another has.
    pub(super) fn covers(&self, other: &Self) -> bool {
        self.feed.holds.covers(&other.end()) && self.has_acknowledged_of(&other.feed)
    }

    /// The stretches that follow from what a side `holds`, in turn, up to the last that this lacks any of.
    ///
    /// If the cluster has gone back, all of its new feed follows from the side too. A side that took that would be another
    /// [held copy](super::held) at every start.
    pub(super) fn leave_to_side(&self, mut holds: Vector, stretches: Vec<Written>) -> Vec<Written> {
        let mut taken = Vec::new();
        take_in_turn(stretches, |next| {
            let follows = holds.covers(&next.0.from);
            if follows {
                holds.join(&next.0.holds);
                taken.push(std::mem::take(next));
            }
            follows
        });
        let lacks = |(it, _): &Written| !(self.feed.holds.covers(&it.holds) && self.has_acknowledged_of(it));
        taken.truncate(taken.iter().rposition(lacks).map_or(0, |last| last + 1));
        taken
    }

    fn has_acknowledged_of(&self, other: &Stretch) -> bool {
        let Stretch { holds, acknowledged, .. } = &self.feed;
        other.acknowledged.iter().all(|it| holds.get(it.0.stream) >= it.0.seq || acknowledged.contains(it))
    }

    /// Joins the sides that have what it lacks of some writers' edits, of the acknowledged ones, or of what a journal `needs`.
    /// Returns the entries of the result, if there were any such.
    pub(super) fn join_sides(&mut self, writers: &[Writer], needs: &[Vector]) -> Option<Bytes> {
        let mut entries = None;
        for side in std::mem::take(&mut self.sides).into_iter().rev() {
            let [own, sides] = [&*self, &side].map(|it| it.saved_beyond(&Vector::default(), writers));
            let (held, with_side) = (self.holds(), joined(&self.holds(), &side.holds()));
            let is_wanted = own.iter().zip(sides).any(|(own, side)| own.1 < side.1)
                || !self.has_acknowledged_of(&side.feed)
                || needs.iter().any(|it| !held.covers(it) && with_side.covers(it));
            if let Some(both) = is_wanted.then(|| self.with(&side, writers)).flatten()
                && let Some(read) = Self::read(self.owner, [&both])
            {
                (*self, entries) = (read, Some(both));
            }
        }
        entries
    }

    /// The entries for all that it and a side have, unless one does not load.
    fn with(&self, side: &Self, writers: &[Writer]) -> Option<Bytes> {
        let (mut own, other) = (self.load().ok()?, side.load().ok()?);
        let mut lasts = Writers::default();
        for (stored, layout) in [(self, &own.layout), (side, &other.layout)] {
            let all = stored.lasts_of(writers.to_vec(), []).into_iter().chain(stored.lasts_for(layout));
            all.for_each(|(writer, last)| _ = lasts.advance(writer.get(), last));
        }
        own.layout.join(other.layout, [own.vector.rulings, other.vector.rulings]).ok()?;
        own.layout.solve();
        let vector = joined(&own.vector, &other.vector);
        let mut acknowledged = self.feed.acknowledged.clone();
        acknowledged
            .extend(side.feed.acknowledged.iter().filter(|it| !self.feed.acknowledged.contains(it)).cloned());
        let feed = Stretch {
            from: vector.clone(),
            items: Vec::new(),
            holds: joined(&self.feed.holds, &side.feed.holds),
            acknowledged,
            written: std::cmp::max_by_key(self.feed.written, side.feed.written, |it| it.server_us),
        };
        let lasts = lasts.0.iter().map(|(writer, last)| (Writer::from_random(writer), last)).collect();
        let base = Base { vector, mended_upto: 0, lasts, snapshot: own.layout.live_checkpoint().into() };
        Some(self.owner.encode(
            [Entry::Base(base), Entry::Stretch(feed)].into_iter().chain(self.level.map(Entry::Level)),
        ))
    }
}
