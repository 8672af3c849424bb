//! The life of an item at one server: accepted, held, saved, visible.
//!
//! - An item is *accepted* after all that it depends on, and the log has accepted items in that order.
//! - It is *held* once the log worker's [`Synced`] says so. Nothing else can make one of those.
//! - It is *saved* once a majority of its origin's site holds it. Whatever has left its site, or is
//!   depended on, is saved, and so is a committed ruling.
//! - It is *visible* once it and all that it depends on are saved. Copies see nothing else.
//!
//! So `accepted`, `held` and the ledger's vector are each causally closed, and `accepted` covers both others.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_store::Position;
use loft_wire::{FeedItem, Tally, Vector};

use crate::Config;
use crate::deposits::Custody;
use crate::forks::{Doubts, Prints};
use crate::holes::{Holes, Stretch};
use crate::item::{Batch, BySource, Entry, Item, Source};
use crate::ledger::Ledger;
use crate::recent::Recent;
use crate::stored::{Logged, Patch};
use crate::workers::Synced;

/// A patch that has become visible.
pub(crate) struct Merged {
    pub shown: FeedItem,
    /// Copies cannot merge it if they have forgotten a writer since its base: they would take what that writer
    /// made, and someone has since removed, for new.
    pub suits_copies: bool,
    /// The items that were waiting to be shown, and that it stands for.
    pub overtaken: Vec<Arc<Item>>,
}

#[derive(Default)]
pub(crate) struct Replica {
    accepted: Vector,
    held: Vector,
    /// A lower bound on what is saved.
    saved: Vector,
    ledger: Ledger,
    pub prints: Prints,
    /// The log has every accepted item after these.
    floor: Vector,
    /// Covers the segments that have gone in this run.
    trimmed: Vector,
    /// Covers the items that came in patches during this run, and so were never shown singly.
    merged: Vector,
    /// The accepted items that it has in no form, and the records that have put others back.
    missing: Holes,
    refills: Vec<(Stretch, Position)>,
    pub recent: Recent,
    /// Items that came before something that they depend on. Dropping them only costs a gap fill.
    early: BTreeMap<Source, BTreeMap<u64, Arc<Item>>>,
    early_bytes: usize,
    /// Accepted and not yet visible, in log order.
    pending: Vec<Arc<Item>>,
    pending_bytes: usize,
    /// Accepted and not yet given to the log worker.
    unlogged: Vec<Logged>,
    /// Whether it has merged a [seed](crate::seed) before any ruling. Only the log records that.
    pub has_merged_seed: bool,
}

impl Replica {
    pub fn at_checkpoint(mut ledger: Ledger) -> Self {
        ledger.fold();
        let (accepted, saved) = (ledger.vector.clone(), ledger.vector.clone());
        let mut replica = Self { accepted, saved, ledger, ..Self::default() };
        replica.recent.skip(&replica.accepted);
        replica
    }

    pub fn accepted(&self) -> &Vector {
        &self.accepted
    }

    pub fn held(&self) -> &Vector {
        &self.held
    }

    pub fn saved(&self) -> &Vector {
        &self.saved
    }

    pub fn visible(&self) -> &Vector {
        &self.ledger.vector
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn doubts_mut(&mut self) -> &mut Doubts {
        &mut self.ledger.doubts
    }

    pub fn floor(&self) -> &Vector {
        &self.floor
    }

    pub fn merged(&self) -> &Vector {
        &self.merged
    }

    /// Takes the deposits of an earlier ledger of its own, whose edits have been moved to files.
    pub fn take_filed(&mut self, earlier: &Ledger) {
        let own = std::mem::replace(&mut self.ledger.deposits, earlier.deposits.clone());
        self.ledger.deposits.merge(&earlier.vector, &own, &self.ledger.vector);
    }

    pub fn missing(&self) -> &Holes {
        &self.missing
    }

    /// Notes that the record at `position` has put these items back.
    pub fn refilled(&mut self, stretch: Stretch, position: Position) {
        self.missing.fill(stretch);
        self.refills.push((stretch, position));
    }

    /// A refill that follows on from `after` within `upto`. If there is none, `upto` is made to stop short of all.
    pub fn refill_for(&self, after: &Vector, upto: &mut Vector) -> Option<Position> {
        let mut plain = Vector::default();
        for (source, mut last) in upto.beyond(after).entries() {
            let is_ahead = |it: &Stretch| it.source == source && it.last > after.at(source);
            for (stretch, position) in self.refills.iter().filter(|(stretch, _)| is_ahead(stretch)) {
                if stretch.after <= after.at(source) {
                    return Some(*position);
                }
                last = last.min(stretch.after);
            }
            plain.raise(source, last);
        }
        *upto = plain;
        None
    }

    pub fn pending(&self) -> &[Arc<Item>] {
        &self.pending
    }

    /// The edits that have come and are not yet visible, even those that wait for another item.
    pub fn unshown_edits(&self) -> impl Iterator<Item = &Entry> {
        let items = self.pending.iter().chain(self.early.values().flat_map(BTreeMap::values));
        let lists = items.flat_map(|item| match &**item {
            Item::Batch(Batch { edits, custody: Some(Custody::Deposit(it)), .. }) => [&edits[..], &it.edits],
            Item::Batch(batch) => [&batch.edits[..], &[]],
            Item::Ruling(_) => [&[][..]; 2],
        });
        lists.flatten()
    }

    /// The first item that waits to be saved, and the first that waits for another.
    pub fn first_unshown(&self) -> [Option<(Source, u64)>; 2] {
        let firsts = [self.pending.first(), self.early.values().flat_map(BTreeMap::values).next()];
        firsts.map(|item| item.map(|it| (it.source(), it.seq())))
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub fn early_bytes(&self) -> usize {
        self.early_bytes
    }

    pub fn footprint(&self) -> [(&'static str, usize); 5] {
        [
            ("recent items", self.recent.len()),
            ("early items", self.early.values().map(BTreeMap::len).sum()),
            ("pending items", self.pending.len()),
            ("writers", self.ledger.writers.0.len()),
            ("listed streams", self.ledger.compact(&self.accepted).iter().len()),
        ]
    }

    /// Whether an item has come, even if it waits for another.
    pub fn has(&self, item: &Item) -> bool {
        item.is_in(&self.accepted)
            || self.early.get(&item.source()).is_some_and(|it| it.contains_key(&item.seq()))
    }

    /// The items that have come, and wait for another.
    pub fn early(&self) -> Holes {
        Holes::of(self.early.values().flat_map(BTreeMap::values))
    }

    /// An item that has come lately.
    pub fn find(&self, source: Source, seq: u64) -> Option<&Arc<Item>> {
        self.recent.find(source, seq).or_else(|| self.early.get(&source)?.get(&seq))
    }

    /// Takes items in any order, and returns how many of them were accepted at once.
    pub fn offer(&mut self, config: &Config, items: impl IntoIterator<Item = Arc<Item>>) -> usize {
        let mut count = 0;
        for item in items {
            if item.follows(&self.accepted) {
                self.accept(config, item);
                count += 1;
            } else if !item.is_in(&self.accepted) {
                self.keep_early(config, item);
            }
        }
        self.accept_early(config);
        count
    }

    /// Takes a peer's patch in place of the items that it covers. All of its base must be visible.
    pub fn merge(&mut self, config: &Config, patch: Arc<Patch>) -> Merged {
        let skipped = patch.ledger.vector.beyond(&self.accepted);
        self.skip(&self.accepted.clone(), &skipped);
        self.recent.skip(&skipped);
        self.merged.join(&skipped.beyond(&self.accepted));
        self.accepted.join(&skipped);
        self.saved.join(&patch.ledger.vector);
        let suits_copies = self.ledger.rulings.retirement <= patch.base.rulings;
        let retires = patch.ledger.rulings.retirement > self.ledger.rulings.count;
        let vector = patch.ledger.vector.beyond(&self.ledger.vector);
        let rulings = &patch.ledger.rulings;
        self.has_merged_seed |= rulings.count == 0 && !self.ledger.rulings.judged.covers(&rulings.judged);
        self.ledger.merge(&patch.ledger, &self.prints);
        let tally =
            Box::new(Tally { vector, seals: self.ledger.rulings.seals.clone(), ..patch.ledger.tally() });
        let shown = FeedItem::Patch { tally, retires, patch: patch.layout.clone() };
        let overtaken = self.pending.extract_if(.., |item| item.is_in(&self.ledger.vector)).collect();
        self.pending_bytes = self.pending.iter().map(|item| item.size_bytes()).sum();
        self.unlogged.push(Logged::Merge(patch));
        self.fold();
        self.accept_early(config);
        Merged { shown, suits_copies, overtaken }
    }

    /// The sources that have an item which is not yet visible.
    pub fn pending_sources(&self) -> impl Iterator<Item = Source> {
        self.pending.iter().filter(|item| item.extends(&self.ledger.vector)).map(|item| item.source())
    }

    pub fn learn_saved(&mut self, saved: &Vector) {
        self.saved.join(saved);
    }

    /// Makes visible what can be, and `may_show` allows.
    pub fn promote(&mut self, may_show: impl Fn(&Item) -> bool) -> Vec<(Arc<Item>, FeedItem)> {
        let mut shown = Vec::new();
        self.pending.retain(|item| {
            let is_ready = item.is_in(&self.saved) && item.follows(&self.ledger.vector) && may_show(item);
            if is_ready {
                self.pending_bytes -= item.size_bytes();
                shown.push((item.clone(), self.ledger.apply(item, &mut self.prints)));
            }
            !is_ready
        });
        if shown.iter().any(|(item, _)| matches!(&**item, Item::Ruling(it) if !it.sealed.is_empty())) {
            self.fold();
        }
        shown
    }

    /// The records for the log. Once they are synced, all that is accepted now is held.
    pub fn take_unlogged(&mut self) -> Vec<Logged> {
        std::mem::take(&mut self.unlogged)
    }

    pub fn hold(&mut self, config: &Config, synced: &Synced) {
        self.held.join(synced.held());
        self.recent.shrink(config.recent_bytes, &self.held);
    }

    /// Notes that all that is accepted so far was read from the disk.
    pub fn hold_recovered(&mut self, config: &Config) {
        self.unlogged.clear();
        self.held.clone_from(&self.accepted);
        self.recent.shrink(config.recent_bytes, &self.held);
    }

    #[cfg(feature = "planted")]
    pub fn hold_unsynced(&mut self) {
        self.held.clone_from(&self.accepted);
    }

    /// Notes that the log lacks the items in `upto` and not in `after`.
    pub fn skip(&mut self, after: &Vector, upto: &Vector) {
        self.floor.join(&upto.beyond(after));
        self.missing.add(after, upto);
    }

    /// Notes that the segments before `first_kept` are gone, which had nothing beyond `before`.
    pub fn trim(&mut self, first_kept: u64, before: &Vector) {
        // What an earlier trimming took out is still missing, unless it has been put back.
        let gone = if self.refills.is_empty() { before.beyond(&self.trimmed) } else { before.clone() };
        self.skip(&Vector::default(), &gone);
        self.trimmed.clone_from(before);
        self.fold();
        self.refills.retain(|(_, position)| position.segment >= first_kept);
    }

    /// Has its vectors stand on the ledger's seals, so that they list only the streams that are at work.
    pub fn fold(&mut self) {
        for vector in [&mut self.accepted, &mut self.held, &mut self.saved, &mut self.floor, &mut self.merged]
        {
            vector.fold_like(&self.ledger.vector);
        }
    }

    fn accept(&mut self, config: &Config, item: Arc<Item>) {
        let (source, seq) = (item.source(), item.seq());
        self.accepted.raise(source, seq);
        self.saved.join(item.deps());
        if !matches!(source, Source::Stream(stream) if !config.is_far(stream.server.into())) {
            self.saved.raise(source, seq);
        }
        self.pending_bytes += item.size_bytes();
        self.pending.push(item.clone());
        self.recent.push(item.clone());
        self.unlogged.push(Logged::Item(item));
    }

    fn keep_early(&mut self, config: &Config, item: Arc<Item>) {
        if self.early_bytes > config.early_bytes {
            self.early.clear();
            self.early_bytes = 0;
        }
        self.early.entry(item.source()).or_default().entry(item.seq()).or_insert_with(|| {
            self.early_bytes += item.size_bytes();
            item
        });
    }

    fn accept_early(&mut self, config: &Config) {
        while let Some(item) = self.take_early() {
            self.early_bytes -= item.size_bytes();
            if !item.is_in(&self.accepted) {
                self.accept(config, item);
            }
        }
    }

    /// An early item that need wait no longer.
    fn take_early(&mut self) -> Option<Arc<Item>> {
        self.early.retain(|_, items| !items.is_empty());
        self.early.values_mut().find_map(|items| {
            let first = items.first_entry()?;
            (first.get().is_in(&self.accepted) || first.get().follows(&self.accepted)).then(|| first.remove())
        })
    }
}
