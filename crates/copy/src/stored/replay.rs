//! Reading a stored copy, and making a layout of it.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::Layout;
use loft_wire::{FeedItem, Position, Vector};

use super::entry::{Base, Entry, Owner, Stretch};
use crate::connection::Failure;
use crate::receive::{Reload, edits_in, merge};

type Built = dyn Fn(&[u8]) -> Option<Layout> + Send + Sync;

/// What earlier runs have stored of a layout.
#[derive(Clone)]
pub struct StoredCopy {
    owner: Owner,
    pub(super) base: Base,
    /// All that follows from the base without a gap, with each item once.
    pub(super) feed: Stretch,
    /// How many bytes were read besides the snapshot.
    pub(super) feed_bytes: usize,
    built: Option<Arc<Built>>,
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
        let (mut newest, mut stretches, mut size_bytes) = (None, Vec::new(), 0);
        for piece in pieces {
            size_bytes += piece.as_ref().len();
            for entry in owner.decode(piece.as_ref()) {
                match entry {
                    Entry::Base(base) => newest = Some((base, stretches.len())),
                    Entry::Stretch(stretch) => stretches.push(stretch),
                }
            }
        }
        let (base, place): (Base, _) = newest?;
        // Another copy's stretch may lie before the snapshot, or before the stretch that leads up to it.
        stretches.rotate_left(place);
        let mut feed = Stretch { holds: base.vector.clone(), ..Stretch::default() };
        loop {
            let count = stretches.len();
            stretches.retain_mut(|next| next.may_be_sealed_in(&base) || !feed.go_on_with(next));
            if stretches.len() == count {
                break;
            }
        }
        feed.acknowledged.retain(|(at, _)| feed.holds.get(at.stream) < at.seq);
        Some(Self { owner, feed_bytes: size_bytes - base.snapshot.len(), base, feed, built: None })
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
    pub fn fold(self) -> Option<Folded> {
        let Reload { mut layout, vector, mended_upto, .. } = self.load().ok()?;
        let rest = Stretch { from: vector.clone(), items: Vec::new(), ..self.feed };
        drop((self.base.snapshot, self.feed.items));
        layout.solve();
        let base =
            Base { vector, mended_upto, lasts: self.base.lasts, snapshot: layout.live_checkpoint().into() };
        Some(Folded {
            snapshot: base.snapshot.clone(),
            entries: self.owner.encode(&[Entry::Base(base), Entry::Stretch(rest)]),
            layout,
        })
    }

    /// The batches of the [acknowledged](Self::acknowledged) edits.
    pub(super) fn needs(&self) -> Vector {
        self.feed.acknowledged.iter().map(|&(at, _)| at).collect()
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
            merge(&mut reload.layout, None, &mut reload.vector, item, &edits_in(item)?, |_| {})?;
        }
        Ok(reload)
    }
}

impl Stretch {
    /// Whether it has a batch from before the snapshot's last ruling, of a stream that is not listed. A snapshot's vector
    /// leaves sealed streams out, and an edit that is applied again can bring back what has been deleted since.
    fn may_be_sealed_in(&self, base: &Base) -> bool {
        let rulings = base.vector.rulings;
        let is_earlier =
            |item: &&FeedItem| !matches!(item, FeedItem::Ruling { number, .. } if *number >= rulings);
        let fed = self.items.iter().take_while(is_earlier).filter_map(|item| match item {
            FeedItem::Batch { stream, .. } => Some(*stream),
            _ => None,
        });
        let acknowledged = self.acknowledged.iter().filter(|_| self.holds.rulings < rulings);
        let mut streams = fed.chain(acknowledged.map(|(at, _)| at.stream));
        self.from.rulings < rulings && streams.any(|stream| base.vector.get(stream) == 0)
    }

    /// Takes in another, if that follows from it, and says whether it does.
    fn go_on_with(&mut self, next: &mut Stretch) -> bool {
        if !self.holds.covers(&next.from) {
            return false;
        }
        self.items.extend(next.items.drain(..).filter(|item| raise(&mut self.holds, item)));
        self.holds.join(&next.holds);
        self.acknowledged.append(&mut next.acknowledged);
        self.written = next.written;
        true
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
