//! Reading a stored copy, and making a layout of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Edit, Layout, Writer};
use loft_wire::{FeedItem, Last, Level, MAX_HELLO_WRITERS, Position, Vector, Writers};

use super::entry::{Base, Entry, Owner, Receipt, Stretch, receipt};
use super::sealed::Unsealed;
use crate::connection::Failure;
use crate::copy::joined;
use crate::receive::{Reload, edits_in, merge};

type Built = dyn Fn(&[u8]) -> Option<Layout> + Send + Sync;

/// A stretch, and what its acknowledged edits rest on.
pub(super) type Written = (Stretch, Vec<Receipt>);

/// What earlier runs have stored of a layout.
#[derive(Clone)]
pub struct StoredCopy {
    pub(super) owner: Owner,
    pub(super) base: Base,
    /// All that follows from the base without a gap, with each item once.
    pub(super) feed: Stretch,
    /// How many bytes were read besides the snapshot.
    pub(super) feed_bytes: usize,
    /// The level that the cluster had reached, if that is known.
    pub(super) level: Option<Level>,
    built: Option<Arc<Built>>,
    /// Its [sides](super::sides), oldest first.
    pub(super) sides: Vec<Self>,
}

/// A stored copy as one snapshot.
pub struct Folded {
    /// Its entries.
    pub entries: Bytes,
    /// The snapshot in those.
    pub snapshot: Bytes,
    /// Its layout, solved.
    pub layout: Layout,
}

impl StoredCopy {
    /// Reads the pieces of a store, oldest first, of which each has some entries. It is `None` without a sound snapshot.
    pub fn read(owner: Owner, pieces: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Option<Self> {
        let (mut bases, mut stretches, mut size_bytes, mut level) = (Vec::new(), Vec::new(), 0, None);
        for piece in pieces {
            size_bytes += piece.as_ref().len();
            let (mut base, mut after) = (None, Vec::new());
            for entry in owner.decode(piece.as_ref()) {
                match entry {
                    Entry::Base(it) => base = Some(it),
                    Entry::Stretch(stretch) => {
                        // A snapshot is sound only with the feed that was written with it, which its `lasts` count.
                        let next = (stretch, std::mem::take(&mut after));
                        match base.take() {
                            Some(base) => bases.push((base, next, stretches.len())),
                            None => stretches.push(next),
                        }
                    }
                    Entry::After(receipts) => after = receipts,
                    Entry::Level(it) => level = level.max(Some(it)),
                }
            }
        }
        let feed_bytes = size_bytes - bases.iter().map(|it| it.0.snapshot.len()).sum::<usize>();
        let (newest, mut sides) = (bases.pop()?, Vec::<Self>::new());
        let for_sides = if bases.is_empty() { Vec::new() } else { stretches.clone() };
        let newest = Self::following(owner, newest, stretches, None);
        for base in bases {
            let side = Self::following(owner, base, for_sides.clone(), Some(&newest));
            sides.retain(|it| !side.covers(it));
            sides.push(side);
        }
        sides.retain(|it| !newest.covers(it));
        Some(Self { feed_bytes, level, sides, ..newest })
    }

    /// A snapshot, with its own stretch and its place among the others, and all that follows from it. A side of the `newest` takes
    /// only [what is its own](Self::leave_to_side).
    fn following(
        owner: Owner,
        (base, first, place): (Base, Written, usize),
        mut stretches: Vec<Written>,
        newest: Option<&Self>,
    ) -> Self {
        // Another copy's stretch may lie before the snapshot, or before the stretch that leads up to it.
        stretches.rotate_left(place);
        stretches.insert(0, first);
        let mut feed = Stretch { holds: base.vector.clone(), ..Stretch::default() };
        let stored_us = stretches[0].0.written.server_us;
        let unsealed = Unsealed::among(stretches.iter().map(|it| &it.0), &base, stored_us);
        stretches.retain(|(next, _)| unsealed.clears(next, &base));
        if let Some(newest) = newest {
            stretches = newest.leave_to_side(base.vector.clone(), stretches);
        }
        let (mut ahead, mut taken) = (Vec::new(), BTreeSet::new());
        take_in_turn(stretches, |(next, after)| {
            let follows = feed.go_on_with(next);
            ahead.extend(follows.then(|| (std::mem::take(&mut next.acknowledged), std::mem::take(after))));
            follows
        });
        take_in_turn(ahead, |(edits, after)| {
            let follows = after
                .iter()
                .all(|it: &Receipt| feed.holds.get(it.0.stream) >= it.0.seq || taken.contains(it));
            if follows {
                feed.acknowledged.extend(edits.drain(..).filter(|it| taken.insert(receipt(it))));
            }
            follows
        });
        // A stream that has ended short of an edit will never bring it.
        let seals = feed.items.iter().flat_map(|item| match item {
            FeedItem::Ruling { sealed, .. } => &sealed[..],
            _ => &[],
        });
        let sealed = BTreeSet::from_iter(seals.map(|end| end.stream));
        feed.acknowledged
            .retain(|(at, _)| feed.holds.get(at.stream) < at.seq && !sealed.contains(&at.stream));
        Self { owner, feed_bytes: 0, base, feed, level: None, built: None, sides: Vec::new() }
    }

    /// Has it ask a cache for the layout that its snapshot gives, before building that.
    pub fn with_built(self, built: impl Fn(&[u8]) -> Option<Layout> + Send + Sync + 'static) -> Self {
        Self { built: Some(Arc::new(built)), ..self }
    }

    /// Its snapshot.
    pub fn snapshot(&self) -> &[u8] {
        &self.base.snapshot
    }

    /// How much it has besides.
    pub fn feed_bytes(&self) -> usize {
        self.feed_bytes
    }

    /// The own saved edits that it has beyond the feed.
    pub fn acknowledged(&self) -> impl Iterator<Item = &Bytes> {
        self.feed.acknowledged.iter().map(|(_, edit)| edit)
    }

    /// Works the feed into a new snapshot, which takes about twice as long as opening. It is `None` if this does not load.
    pub fn fold(mut self) -> Option<Folded> {
        let sides = std::mem::take(&mut self.sides).into_iter().filter_map(|it| Some(it.fold()?.entries));
        let mut entries = Vec::from_iter(sides);
        let Reload { mut layout, vector, mended_upto, .. } = self.load().ok()?;
        let lasts = self.lasts_for(&layout);
        let rest = Stretch { from: vector.clone(), items: Vec::new(), ..self.feed };
        drop((self.base.snapshot, self.feed.items));
        layout.solve();
        let base = Base { vector, mended_upto, lasts, snapshot: layout.live_checkpoint().into() };
        let level = self.level.map(Entry::Level);
        let snapshot = base.snapshot.clone();
        entries.push(self.owner.encode([Entry::Base(base), Entry::Stretch(rest)].into_iter().chain(level)));
        let entries = entries.into_iter().reduce(|side, next| [side, next].concat().into())?;
        Some(Folded { snapshot, entries, layout })
    }

    /// The entries that outlast its [replacement](super::Keep::Replace): the saved edits that its feed lacks, since the new
    /// snapshot may lack them too.
    pub fn remnant(self) -> Bytes {
        let (from, Stretch { acknowledged, written, .. }) = (self.end(), self.feed);
        let rest = Stretch { holds: from.clone(), from, items: Vec::new(), acknowledged, written };
        self.owner.encode((!rest.acknowledged.is_empty()).then_some(Entry::Stretch(rest)))
    }

    /// Where its feed ends, without the streams that have been sealed.
    pub(crate) fn end(&self) -> Vector {
        let mut end = self.base.vector.clone();
        self.feed.items.iter().for_each(|item| item.advance(&mut end));
        end
    }

    /// All that a journal's record may rest on.
    pub(super) fn holds(&self) -> Vector {
        joined(&self.feed.holds, &self.needs())
    }

    /// The batches of the [acknowledged](Self::acknowledged) edits.
    pub(super) fn needs(&self) -> Vector {
        self.feed.acknowledged.iter().map(|&(at, _)| at).collect()
    }

    /// The last edit of each of these writers, with its print. A layout alone cannot tell that from a clone's of the same time.
    pub(super) fn lasts_of<'a>(
        &self,
        writers: Vec<Writer>,
        on_top: impl IntoIterator<Item = &'a Bytes>,
    ) -> Vec<(Writer, Last)> {
        let mut lasts = Writers(self.base.lasts.iter().map(|&(writer, last)| (writer.get(), last)).collect());
        for item in self.feed.items.iter().filter(|_| !writers.is_empty()) {
            match item {
                FeedItem::Batch { edits, .. } => edits.iter().for_each(|edit| count(&mut lasts, edit)),
                FeedItem::Patch { tally, .. } => lasts.merge(&tally.writers),
                FeedItem::Ruling { .. } => {}
            }
        }
        on_top.into_iter().for_each(|edit| count(&mut lasts, edit));
        writers.into_iter().map(|writer| (writer, lasts.last(writer.get()))).collect()
    }

    /// Those for a fold: of as many writers as a hello can have named, and of all that are not retired.
    pub(super) fn lasts_for(&self, layout: &Layout) -> Vec<(Writer, Last)> {
        let named = Vec::from_iter(self.base.lasts.iter().take(2 * MAX_HELLO_WRITERS).map(|it| it.0));
        let others = layout.last_edits().map(|(writer, ..)| writer).filter(|it| !named.contains(it));
        self.lasts_of(named.iter().copied().chain(others).collect(), [])
    }

    pub(super) fn load(&self) -> Result<Reload, Failure> {
        let Base { vector, mended_upto, snapshot, .. } = &self.base;
        let built = self.built.as_ref().and_then(|built| built(snapshot));
        let mut reload =
            Reload::new(built.map_or_else(|| Layout::load(snapshot), Ok)?, vector.clone(), *mended_upto);
        for item in &self.feed.items {
            if item.is_patch() {
                reload.mended_upto = 0;
            }
            merge(&mut reload.layout, &mut reload.vector, item, edits_in(item)?, |_| {})?;
        }
        Ok(reload)
    }
}

impl Stretch {
    /// Takes in another's feed, if that follows from it, and says whether it does.
    fn go_on_with(&mut self, next: &mut Stretch) -> bool {
        if !self.holds.covers(&next.from) {
            return false;
        }
        self.items.extend(next.items.drain(..).filter(|item| raise(&mut self.holds, item)));
        self.holds.join(&next.holds);
        self.written = std::cmp::max_by_key(self.written, next.written, |it| it.server_us);
        true
    }
}

fn count(lasts: &mut Writers, edit: &[u8]) {
    if let Ok((writer, seq, time_us)) = Edit::heading(edit) {
        lasts.count(writer.get(), Last::of(seq, time_us, edit), Edit::journal_slot(edit));
    }
}

/// Offers each to `take`, again and again until that takes no more.
pub(super) fn take_in_turn<T>(mut all: Vec<T>, mut take: impl FnMut(&mut T) -> bool) {
    loop {
        let count = all.len();
        all.retain_mut(|next| !take(next));
        if all.len() == count {
            return;
        }
    }
}

/// Moves a vector past an item without sealing any stream, and says whether the item is new to it.
pub(super) fn raise(holds: &mut Vector, item: &FeedItem) -> bool {
    match item {
        &FeedItem::Batch { stream, seq, .. } => {
            let is_new = seq > holds.get(stream);
            holds.advance(stream, seq);
            is_new
        }
        FeedItem::Ruling { number, sealed, .. } => {
            sealed.iter().for_each(|&Position { stream, seq }| holds.advance(stream, seq));
            let is_new = *number > holds.rulings;
            holds.rulings = holds.rulings.max(*number);
            is_new
        }
        FeedItem::Patch { tally, .. } => {
            let is_new = !holds.covers(&tally.vector);
            holds.join(&tally.vector);
            *holds = tally.seals.expand(holds);
            is_new
        }
    }
}
