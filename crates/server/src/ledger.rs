//! The little that a server knows about the visible edits without holding a layout.
//!
//! But for its doubts, its stragglers and its `settling`, a ledger is a function of the set of visible items. It is checkpointed with the live
//! layout, and two ledgers merge as their layouts do.

use std::collections::VecDeque;
use std::sync::Arc;

use loft_layout::Edit;
use loft_wire::{FeedItem, Level, Position, Seals, Tally, Vector, Writers, bounded_count};
use serde::{Deserialize, Serialize};

use crate::deposits::{Custody, Deposits};
use crate::forks::{Doubts, Prints, Span};
use crate::item::{BySource, Decision, Entry, Item};
use crate::register::Register;
use crate::sequels::Sequels;
use crate::stragglers::Stragglers;

/// [`stored`](crate::stored) encodes it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ledger {
    /// The visible items.
    pub vector: Vector,
    /// The time of the newest edit.
    pub latest_us: u64,
    /// Each writer's last edit, retired or not.
    pub writers: Writers,
    /// Covers every batch that defines, removes or deletes, and every edit that is earlier than one of those.
    pub settling: Reach,
    pub rulings: Rulings,
    pub doubts: Doubts,
    pub deposits: Deposits,
    pub sequels: Sequels,
    pub stragglers: Stragglers,
}

/// Some batches, and a time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub batches: Vector,
    #[serde(deserialize_with = "bounded_count")]
    pub time_us: u64,
}

impl Reach {
    pub fn covers(&self, other: &Reach) -> bool {
        self.time_us >= other.time_us && self.batches.covers(&other.batches)
    }
}

/// The sum of the rulings so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rulings {
    #[serde(deserialize_with = "bounded_count")]
    pub count: u64,
    /// The batches whose definitions all have verdicts.
    pub judged: Vector,
    pub seals: Seals,
    /// The cuts whose corrections are not out yet, by ruling number.
    pub unreleased: VecDeque<(u64, Reach)>,
    /// The last cut whose corrections are out.
    pub released: Reach,
    /// The number of the last ruling that rebased, or 0, or 1 from a seed. Trailing copies from before it are useless.
    pub epoch: u64,
    /// The number of the last ruling that retired writers, or 0.
    pub retirement: u64,
    #[serde(deserialize_with = "bounded_count")]
    pub rebases: u64,
    #[serde(deserialize_with = "bounded_count")]
    pub overdue: u64,
    pub register: Arc<Register>,
    /// A ruling since which the register has not been written to, once one has been applied.
    #[serde(skip)]
    pub unwritten_since: Option<u64>,
}

/// The sum of two counts of overdue edits. It stops at one that can be read back.
pub(crate) fn add_overdue(some: u64, more: u64) -> u64 {
    some.saturating_add(more).min(1 << 60)
}

impl Rulings {
    pub fn apply(&mut self, decision: &Decision) {
        let (since, version) = (self.unwritten_since.unwrap_or(self.count), self.register.version());
        self.count = decision.number;
        self.judged.join(&decision.deps);
        self.seals.record(decision.number, &decision.sealed);
        self.seals.fold(&mut self.judged);
        self.overdue = add_overdue(self.overdue, decision.overdue);
        if decision.retires > 0 {
            self.retirement = decision.number;
        }
        decision.changes.iter().for_each(|change| Arc::make_mut(&mut self.register).apply(change));
        self.unwritten_since = Some(if self.register.version() == version { since } else { self.count });
        if let Some(cut) = &decision.cut {
            let reach = Reach { batches: self.judged.clone(), time_us: cut.bound_us };
            self.unreleased.push_back((decision.number, reach));
        }
        let released = if decision.rebase { decision.number } else { decision.released };
        while let Some((_, reach)) = self.unreleased.pop_front_if(|(number, _)| *number <= released) {
            self.released = reach;
        }
        if decision.rebase {
            self.epoch = decision.number;
            self.rebases += 1;
        }
    }

    pub fn last_cut(&self) -> &Reach {
        self.unreleased.back().map_or(&self.released, |(_, reach)| reach)
    }
}

impl Ledger {
    /// Makes an item visible, and returns what layouts should be given: each edit only once.
    pub fn apply(&mut self, item: &Item, prints: &mut Prints) -> FeedItem {
        self.vector.raise(item.source(), item.seq());
        match item {
            Item::Batch(batch) => {
                self.latest_us = self.latest_us.max(batch.time_us);
                let is_earlier = |edit: &Entry| {
                    Edit::heading(&edit.bytes).is_ok_and(|(.., time_us)| time_us <= self.settling.time_us)
                };
                if batch.settles {
                    self.settling.batches = self.vector.batches();
                    self.settling.time_us = self.settling.time_us.max(batch.time_us);
                } else if batch.edits.iter().any(is_earlier) {
                    self.settling.batches.advance(batch.stream, batch.seq);
                }
                if self.notes_stragglers() {
                    self.stragglers.note(batch);
                }
                let at = Position { stream: batch.stream, seq: batch.seq };
                let mut is_doubtful =
                    matches!(batch.custody, Some(Custody::Release { has_orphans: true, .. }));
                let may_merge = self.rulings.register.level() >= Some(Level::MERGED_DEPOSITS);
                batch.custody.iter().for_each(|custody| self.deposits.apply(at, custody, may_merge));
                let new = batch.edits.iter().filter(|edit| {
                    let (is_new, is_sign) = self.doubts.examine(&mut self.writers, prints, at, edit);
                    is_doubtful |= is_sign;
                    is_new
                });
                let edits = new.map(|edit| edit.bytes.clone()).collect();
                if let Some(Custody::Release { sequels, .. }) = &batch.custody {
                    self.sequels.merge(sequels, &self.writers);
                }
                if is_doubtful {
                    self.doubts.raise(self.span());
                }
                FeedItem::Batch { stream: batch.stream, seq: batch.seq, edits }
            }
            Item::Ruling(decision) => {
                let has_noted_all = self.notes_stragglers();
                self.rulings.apply(decision);
                self.rulings.seals.fold(&mut self.vector);
                self.update_stragglers(has_noted_all);
                self.upset_if(decision.rebase && self.doubts.was_ever_raised());
                let Decision { number, ruling, sealed, .. } = decision;
                FeedItem::Ruling { number: *number, ruling: ruling.clone(), sealed: sealed.clone() }
            }
        }
    }

    /// Becomes the ledger of the union of both sets of items.
    pub fn merge(&mut self, other: &Ledger, prints: &Prints) {
        let has_noted_all = self.notes_stragglers() && other.notes_stragglers();
        let is_rebased = other.rulings.epoch > self.rulings.epoch && self.doubts.was_ever_raised();
        let is_doubtful = self.doubts.merge(&self.vector, &self.writers, prints, other) || is_rebased;
        self.deposits.merge(&self.vector, &other.deposits, &other.vector);
        self.vector.join(&other.vector);
        self.latest_us = self.latest_us.max(other.latest_us);
        self.writers.merge(&other.writers);
        self.sequels.merge(&other.sequels, &self.writers);
        self.settling.time_us = self.settling.time_us.max(other.settling.time_us);
        if self.settling.time_us > 0 {
            self.settling.batches = self.vector.batches();
        }
        // Before the first ruling, only a seed's have anything in them.
        if other.rulings.count > self.rulings.count || !self.rulings.judged.covers(&other.rulings.judged) {
            self.rulings = other.rulings.clone();
        }
        self.stragglers.merge(&other.stragglers);
        self.update_stragglers(has_noted_all);
        self.upset_if(is_doubtful);
        self.fold();
    }

    fn notes_stragglers(&self) -> bool {
        self.rulings.register.level() >= Some(Level::STRAGGLERS)
    }

    /// A straggler must not be read ahead of one that it follows. So every batch from before they were noted counts as
    /// having some, until a cut has taken it in.
    fn update_stragglers(&mut self, has_noted_all: bool) {
        if !has_noted_all && self.notes_stragglers() {
            self.stragglers.suspect(self.vector.ahead_of(&self.rulings.last_cut().batches));
        }
        self.stragglers.pass(&self.rulings.last_cut().batches);
    }

    /// Has its vectors stand on its seals. Those that were decoded do not.
    pub fn fold(&mut self) {
        let Rulings { seals, judged, unreleased, released, .. } = &mut self.rulings;
        let reaches = unreleased.iter_mut().map(|it| &mut it.1).chain([released, &mut self.settling]);
        let others = [judged, &mut self.vector, &mut self.doubts.raised.vector];
        reaches.map(|it| &mut it.batches).chain(others).for_each(|vector| seals.fold(vector));
        self.doubts.rebuilt_for.iter_mut().for_each(|it| seals.fold(&mut it.vector));
    }

    /// Every visible batch, and the time of the newest edit.
    pub fn reach(&self) -> Reach {
        Reach { batches: self.vector.batches(), time_us: self.latest_us }
    }

    /// A cluster that has yet to note one is new.
    pub fn level(&self) -> loft_wire::Level {
        self.rulings.register.level().unwrap_or(loft_wire::Level::own())
    }

    /// All that is visible.
    pub fn span(&self) -> Span {
        Span { vector: self.vector.clone(), time_us: self.latest_us }
    }

    /// What a relay needs of it.
    pub fn tally(&self) -> Tally {
        let (vector, seals) = (self.vector.clone(), self.rulings.seals.clone());
        Tally { vector, seals, writers: self.writers.clone(), latest_us: self.latest_us }
    }

    pub fn compact(&self, vector: &Vector) -> Vector {
        self.rulings.seals.compact(vector)
    }

    /// Lists the sealed streams that this ledger knows of. If `vector` is ahead, the result is a lower bound.
    pub fn expand(&self, vector: &Vector) -> Vector {
        self.rulings.seals.expand(vector)
    }

    fn upset_if(&mut self, is_doubtful: bool) {
        if is_doubtful {
            self.doubts.upset(self.span());
        }
    }
}

#[cfg(test)]
mod tests {
    use loft_wire::StreamId;

    use super::*;
    use crate::item::Batch;
    use crate::register::{Change, Register};

    #[test]
    fn a_batch_from_before_the_raise_may_have_stragglers_whether_that_is_applied_or_merged() {
        let at = Position { stream: StreamId { server: 0, run: 1 }, seq: 1 };
        let (stream, deps, edits) = (at.stream, Vector::default(), Vec::new());
        let batch = Batch { stream, seq: 1, deps, time_us: 1, settles: false, edits, custody: None };
        let writes = vec![Register::default().setting_level(Level::STRAGGLERS)];
        let raise = Decision { number: 1, changes: vec![Change { id: 1, writes }], ..Decision::default() };
        let (batch, raise) = (Item::Batch(batch), Item::Ruling(raise));
        let ledger = |items: &[&Item]| {
            let mut ledger = Ledger::default();
            items.iter().for_each(|item| _ = ledger.apply(item, &mut Prints::default()));
            ledger
        };
        assert!(ledger(&[&batch]).stragglers.is_empty() && ledger(&[&raise, &batch]).stragglers.is_empty());
        assert!(ledger(&[&batch, &raise]).stragglers.has(at));
        for [one, other] in [[&batch, &raise], [&raise, &batch]] {
            let mut merged = ledger(&[one]);
            merged.merge(&ledger(&[other]), &Prints::default());
            assert!(merged.stragglers.has(at));
        }
    }
}
