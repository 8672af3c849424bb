//! Keeping the stored copy up to date.

use bytes::Bytes;
use loft_layout::Writer;
use loft_wire::{FeedItem, Last, Level, Position, Vector};

use super::entry::{Base, Entry, Moment, Receipt, Stretch, receipt};
use super::replay::raise;
use super::{Keep, Owner, StoredCopy};
use crate::receive::Reload;
use crate::{Action, LocalCopy, Store};

/// Colleagues' edits are durable within this.
const FEED_WITHIN_US: u64 = 2_000_000;
/// Own ones that the journal may never have had are within this.
const OWN_WITHIN_US: u64 = 200_000;

#[derive(Clone)]
pub(crate) struct Keeper {
    owner: Owner,
    /// `None` until the store has a snapshot that the layout follows from.
    tail: Option<Tail>,
    pub(super) ahead: super::ahead::Ahead,
}

/// The end of the stored copy.
#[derive(Clone, Default)]
struct Tail {
    unwritten: Stretch,
    /// What the next acknowledged edit rests on, beyond the feed.
    after: Vec<Receipt>,
    /// When what has been noted must be durable.
    flush_us: Option<u64>,
    flushed_us: u64,
    /// That includes an own edit which only the servers have on disk.
    has_own: bool,
    /// The level that it has written since its last snapshot.
    level: Option<Level>,
    snapshot_bytes: usize,
    /// Since the last snapshot or fold.
    feed_bytes: usize,
}

/// Where a layout that has been loaded came from.
#[derive(Default)]
pub(crate) struct Source {
    /// `None` if it was stored.
    pub(crate) snapshot: Option<Bytes>,
    pub(crate) vector: Vector,
    pub(crate) items: Vec<FeedItem>,
    pub(crate) lasts: Vec<(Writer, Last)>,
    /// Where the stored copy ends, if the node has all of that. Its vector leaves out the streams that were sealed since.
    pub(crate) covered: Vector,
}

impl Keeper {
    pub(super) fn new(owner: Owner, stored: Option<&StoredCopy>) -> Self {
        let mut keeper = Self { owner, tail: None, ahead: Default::default() };
        stored.into_iter().for_each(|it| keeper.go_on_from(it));
        keeper
    }

    pub(super) fn go_on_from(&mut self, stored: &StoredCopy) {
        self.tail = Some(Tail {
            unwritten: Stretch { holds: stored.feed.holds.clone(), ..Stretch::default() },
            snapshot_bytes: stored.base.snapshot.len(),
            feed_bytes: stored.feed_bytes,
            ..Tail::default()
        });
    }

    /// Notes that the layout shows a stored copy's acknowledged edits.
    pub(super) fn build_on(&mut self, stored: &StoredCopy) {
        self.tail.iter_mut().for_each(|tail| tail.after.extend(stored.feed.acknowledged.iter().map(receipt)));
    }
}

impl Tail {
    fn of(keeper: &mut Option<Keeper>) -> Option<&mut Self> {
        keeper.as_mut()?.tail.as_mut()
    }

    fn flush_by(&mut self, due_us: u64) {
        self.flush_us = Some(self.flush_us.map_or(due_us, |it| it.min(due_us)));
    }
}

impl LocalCopy {
    /// Has a copy that was not [resumed](Self::resume) store the layout from now on. If that is open, the copy takes a
    /// snapshot of it once all is saved.
    pub fn start_keeping(&mut self, owner: Owner) {
        self.keeper.get_or_insert(Keeper::new(owner, None));
        if !self.may_keep {
            self.stop_keeping();
        }
    }

    /// A node says so only once, so it holds for the rest of this run.
    pub(crate) fn forbid_keeping(&mut self) {
        self.may_keep = false;
        self.stop_keeping();
    }

    /// Erases the stored copy, and stores no more.
    pub fn stop_keeping(&mut self) {
        self.actions.extend(self.keeper.take().map(|_| Action::Keep(Keep::Erase)));
    }

    /// Takes the machine's date, in microseconds since 1970. A run that opens apart reckons the cluster's time by it.
    pub fn handle_date(&mut self, date_us: u64) {
        self.date_us = date_us;
    }

    /// Whether an own saved edit has yet to be given to the driver, for either the journal or the stored copy.
    pub fn has_own_to_keep(&self) -> bool {
        self.tail().is_some_and(|tail| tail.has_own)
    }

    fn tail(&self) -> Option<&Tail> {
        self.keeper.as_ref()?.tail.as_ref()
    }

    pub(crate) fn keeping_timer(&self) -> Option<u64> {
        self.tail()?.flush_us
    }

    /// Notes an item that the layout has merged.
    pub(crate) fn keep_item(&mut self, now_us: u64, item: &FeedItem) {
        if let Some(tail) = Tail::of(&mut self.keeper) {
            tail.unwritten.items.push(item.clone());
            tail.flush_by(now_us + FEED_WITHIN_US);
        }
    }

    /// Notes own edits that are saved in a batch which the layout has yet to merge.
    pub(crate) fn keep_acknowledged(&mut self, now_us: u64, at: Position, tickets: &[u64]) {
        if let Some(tail) = Tail::of(&mut self.keeper) {
            let edits = tickets.iter().map(|&ticket| (at, self.outbox.get(ticket).bytes.clone()));
            tail.unwritten.acknowledged.extend(edits);
            tail.flush_by(now_us + FEED_WITHIN_US);
        }
    }

    /// Notes that an own edit is reported as saved.
    pub(crate) fn keep_saved(&mut self, now_us: u64) {
        if let Some(tail) = Tail::of(&mut self.keeper).filter(|_| self.config.send_unstored) {
            tail.has_own = true;
            tail.flush_by(now_us.max(tail.flushed_us + OWN_WITHIN_US));
        }
    }

    /// Has all that is noted made durable at the next chance.
    pub fn keep_at_once(&mut self) {
        Tail::of(&mut self.keeper).into_iter().for_each(|tail| tail.flush_us = tail.flush_us.map(|_| 0));
    }

    /// Stores a layout that is about to take over, and that has all of `needs`.
    pub(crate) fn keep_loaded(&mut self, now_us: u64, reload: &mut Reload) {
        // Until a server's digest bears it out, a stored layout rests on this machine's word.
        let pause_us = if reload.source.snapshot.is_some() { self.config.check_interval_us } else { 0 };
        self.check_us = now_us.saturating_add(pause_us);
        self.keep_from(now_us, std::mem::take(&mut reload.source), reload.mended_upto);
    }

    fn keep_from(
        &mut self,
        now_us: u64,
        Source { snapshot, vector, items, lasts, covered }: Source,
        mended_upto: u64,
    ) {
        let Some(keeper) = &mut self.keeper else { return };
        // The servers need not have what an earlier run stored.
        keeper.tail.take_if(|_| !self.state.is_open() && snapshot.is_some());
        let tail = keeper.tail.get_or_insert_default();
        let Stretch { mut holds, items: merged, .. } = std::mem::take(&mut tail.unwritten);
        merged.iter().for_each(|item| _ = raise(&mut holds, item));
        [&vector, &self.vector, &self.needs, &covered].into_iter().for_each(|it| holds.join(it));
        tail.unwritten = Stretch { from: vector.clone(), items, holds, ..Stretch::default() };
        // A layout that opens apart has nothing new.
        if self.connection.is_some() {
            tail.flush_by(now_us);
            self.write(now_us, snapshot.map(|snapshot| Base { vector, mended_upto, lasts, snapshot }));
        }
    }

    /// Writes what is due, and what must come before this change to the journal.
    pub(crate) fn keep_before(&mut self, now_us: u64, store: Option<&Store>) {
        if !self.state.is_open() || self.keeper.is_none() {
            return;
        }
        if self.tail().is_none() && self.holds_only_the_feed() {
            let snapshot = Some(self.layout.live_checkpoint().into());
            let source = Source { snapshot, vector: self.vector.clone(), ..Source::default() };
            self.keep_from(now_us, source, self.syncs.mended_upto);
        }
        let Some(Tail { flush_us: Some(flush_us), unwritten, .. }) = self.tail() else { return };
        let is_due = now_us >= *flush_us || matches!(store, Some(Store::Replace(_)));
        if (is_due || store.is_some()) && unwritten.items.len() + unwritten.acknowledged.len() > 0 {
            self.write(now_us, None);
        }
        if let Some(tail) = Tail::of(&mut self.keeper).filter(|_| is_due) {
            (tail.flush_us, tail.flushed_us, tail.has_own) = (None, now_us, false);
            self.actions.push_back(Action::Keep(Keep::Flush));
            if tail.feed_bytes > tail.snapshot_bytes.max(self.config.fold_from_bytes) {
                tail.feed_bytes = 0;
                self.actions.push_back(Action::Keep(Keep::Fold));
            }
        }
    }

    /// Writes all that is noted, after a snapshot if there is one.
    fn write(&mut self, now_us: u64, base: Option<Base>) {
        let written = Moment { server_us: self.server_time(now_us), date_us: self.date_us };
        let Some(Keeper { owner, tail: Some(tail), .. }) = &mut self.keeper else { return };
        let mut stretch = Stretch { written, ..std::mem::take(&mut tail.unwritten) };
        tail.unwritten.from.clone_from(&stretch.from);
        for item in &stretch.items {
            raise(&mut stretch.holds, item);
            item.advance(&mut tail.unwritten.from);
        }
        tail.unwritten.holds.clone_from(&stretch.holds);
        stretch.acknowledged.retain(|(at, _)| stretch.holds.get(at.stream) < at.seq);
        tail.after.retain(|(at, _)| stretch.holds.get(at.stream) < at.seq);
        let after =
            stretch.acknowledged.last().map(|it| std::mem::replace(&mut tail.after, vec![receipt(it)]));
        let is_news = tail.level.replace(self.level) != Some(self.level) || base.is_some();
        let level = is_news.then_some(Entry::Level(self.level));
        let entries = level.into_iter().chain(after.map(Entry::After)).chain([Entry::Stretch(stretch)]);
        self.actions.push_back(Action::Keep(match base {
            Some(base) => {
                (tail.snapshot_bytes, tail.feed_bytes) = (base.snapshot.len(), 0);
                Keep::Replace(owner.encode([Entry::Base(base)].into_iter().chain(entries)))
            }
            None => {
                let entries = owner.encode(entries);
                tail.feed_bytes += entries.len();
                Keep::Append(entries)
            }
        }));
    }
}
