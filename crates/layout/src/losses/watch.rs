//! What a copy remembers of its own work, so that it can tell when that is lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::Hash;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Sight;
use super::comebacks::Former;
use super::keepsake::{Legacy, Reported};
use super::review::Found;
use super::stakes::{Fate, Remains, Stake};
use super::surprises::Suspect;
use super::undos::Undos;
use crate::twins::Lineage;
use crate::{AttributeView, DecodeError, Edit, Id, Layout, Op, Priority, Request, Writer, WrittenBy};

/// The oldest own deletions and removals are forgotten beyond this many.
pub(super) const MOST_DELETIONS: usize = 20_000;
pub(super) const MOST_TIED: usize = 1_000;

#[derive(Clone)]
pub(super) struct Claim {
    pub write: Stake,
    /// Its shape's id, if the shape was there.
    pub name: Option<Box<str>>,
    pub ticket: u64,
    pub sure: bool,
    /// When it was last looked at, it followed a constraint.
    pub follows: bool,
    /// Its value had been moved by then, and that is dealt with. It cannot be lost until it shows again.
    pub rests: bool,
    pub has_rested: bool,
    /// An own edit has brought it back since.
    pub is_meant: bool,
    /// It showed when its edit was applied. One that was put on top of a snapshot may have fallen to that same edit.
    pub showed: bool,
    /// A colleague's write has left its value as it was, and it has that write's priority.
    pub is_lent: bool,
}

/// A shape that is gone, and who deleted it.
#[derive(Clone)]
pub(super) struct Grave {
    pub remains: Remains,
    pub by: Option<Writer>,
    pub ticket: Option<u64>,
}

/// A definition or a check that names a deleted shape.
#[derive(Clone)]
pub(super) struct Stray {
    pub id: Id,
    pub shape: Id,
    pub text: String,
    pub request: Request,
}

/// A map that forgets its oldest entries.
#[derive(Clone)]
pub(super) struct Latest<K, V> {
    pub entries: FxHashMap<K, V>,
    order: VecDeque<K>,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self { entries: FxHashMap::default(), order: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, V> Latest<K, V> {
    pub fn newest(&self) -> impl Iterator<Item = (K, &V)> {
        self.order.iter().rev().filter_map(|key| Some((*key, self.entries.get(key)?)))
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.order.extend(self.entries.insert(key, value).is_none().then_some(key));
        if self.order.len() > MOST_DELETIONS {
            self.order.pop_front().and_then(|oldest| self.entries.remove(&oldest));
        }
    }
}

/// One person's stake in a layout. Make and merge edits through it, and it finds the [losses](Watch::take_losses).
#[derive(Clone, Default)]
pub struct Watch {
    pub(super) writers: Vec<Writer>,
    /// The time of the latest edit of each that was made here. If this copy is a clone, the original may make more.
    pub(super) made_until: BTreeMap<Writer, u64>,
    /// The writers of the same person's earlier copies, each with the time up to which its edits are known.
    pub(super) forebears: BTreeMap<Writer, u64>,
    /// The time of the latest own edit.
    pub(super) latest_time: u64,
    /// The time of the latest own definition, or 0.
    pub(super) defined_time: u64,
    /// The time of the latest own edit that spared followers, or 0.
    pub(super) sparing_time: u64,
    /// The time of the latest own edit that added or removed a constraint.
    pub(super) restructured_time: Option<u64>,
    /// The time of the latest own edit that defined, or added to `tied`.
    pub(super) tied_time: u64,
    /// Colleagues' writes that own edits made into followers or wrote again, with the values that they had.
    pub(super) tied: VecDeque<Stake>,
    pub(super) claims: BTreeMap<Priority, Claim>,
    pub(super) former: Former,
    /// Colleagues' writes that their own late edits have moved, and may bring back.
    pub(super) moved: VecDeque<Stake>,
    /// Colleagues' edits whose keeps brought back their own values, each with the shape.
    pub(super) meant_keeps: Latest<(Priority, Id), ()>,
    /// The shapes that own edits deleted.
    pub(super) deleted: Latest<Id, Grave>,
    /// The constraints and checks that own edits removed, and whether a colleague removed each too.
    pub(super) removed: Latest<Id, bool>,
    /// The latest constraints that were removed and not defined again, by earlier copies too, with their ids.
    pub(super) removals: VecDeque<(Id, String)>,
    /// Shapes with claims that others have, or may have, deleted since the claims were last reviewed.
    pub(super) graves: FxHashMap<Id, Grave>,
    /// Others' writes, merged since the last solve, that an own edit may outrank.
    pub(super) late: Vec<Stake>,
    /// Those of them that were locked when they arrived.
    pub(super) locked_out: FxHashSet<Priority>,
    /// The latest late writes that still showed once they were judged.
    pub(super) survivors: VecDeque<Stake>,
    pub(super) suspects: Vec<Suspect>,
    pub(super) undos: Undos,
    /// The values changed by the solves that finding suspects has taken since the last review.
    pub(super) rippled: usize,
    /// The shapes that the newest own definitions and checks name, with their tickets.
    pub(super) named: VecDeque<(u64, Id)>,
    /// Own definitions and checks that were put on a layout which lacks one of their shapes, since the last review.
    pub(super) strays: Vec<Stray>,
    pub(super) found: Found,
    /// The own writes whose values a colleague has written too.
    pub(super) shared: Latest<Priority, ()>,
    /// What the layout held that a snapshot has replaced, until the next review.
    pub(super) before_snapshot: Option<Sight>,
    pub(super) reported: Reported,
    pub(super) legacy: Legacy,
    /// Earlier copies' work has been taken up since the last review.
    pub(super) was_absent: bool,
    pub(super) lineage: Lineage,
    /// The words of own belated edits that have been passed on, while the layout has them.
    pub(super) told: BTreeSet<Id>,
}

impl Watch {
    /// How many edits of this copy, of an earlier one, or of `others` have been ruled belated since anybody was last told.
    pub fn take_belated(&mut self, layout: &Layout, others: &BTreeSet<Writer>) -> u64 {
        let is_own = |writer| {
            others.contains(&writer) || self.writers.contains(&writer) || self.forebears.contains_key(&writer)
        };
        let oldest = layout.belated().next().map(|(word, ..)| word);
        self.told.retain(|&word| Some(word) >= oldest);
        let new = layout.belated().filter(|&(word, writer, _)| is_own(writer) && self.told.insert(word));
        new.map(|(.., edits)| edits).sum()
    }

    /// Changes whenever something is passed on that a later copy must not pass on again.
    pub fn last_told(&self) -> [Option<Id>; 2] {
        [self.told.last().copied(), self.reported.last]
    }

    /// Whether something was made by this copy, or by an earlier one that it has [inherited](Self::inherit) from.
    pub fn is_own(&self, edit: Priority) -> bool {
        self.writers.contains(&edit.writer())
            || self.forebears.get(&edit.writer()).is_some_and(|&until_us| edit.time() <= until_us)
    }

    pub(super) fn has_edited(&self) -> bool {
        !(self.writers.is_empty() && self.forebears.is_empty())
    }

    /// Merges a patch, as [`Layout::merge`] does. Take the losses next.
    pub fn merge(&mut self, layout: &mut Layout, patch: &[u8]) -> Result<(), DecodeError> {
        let mut writes = Vec::new();
        self.lose_track(layout);
        self.before_snapshot = None;
        let (is_idle, sight) = (!self.has_edited(), layout.sight());
        layout.merge_noting(patch, &mut |shape, field, value, priority| {
            if !is_idle && !self.is_own(priority) {
                writes.push((shape, field.clone(), value.clone(), priority));
            }
        })?;
        writes.iter().for_each(|(shape, field, value, priority)| {
            self.note_write(layout, *shape, field, value, *priority)
        });
        if !is_idle {
            self.note_unseen_casualties(layout, |write| sight.includes(layout, write));
        }
        Ok(())
    }

    /// Says that edits are about to arrive in a form that does not tell what their authors had seen, such as a
    /// snapshot that replaces `layout`. Take the losses once they have.
    pub fn lose_track(&mut self, layout: &mut Layout) {
        self.review_all(layout);
        self.before_snapshot = Some(layout.sight());
        self.legacy.has_news |= self.forebears.iter().any(|(&writer, &time)| layout.last_time(writer) < time);
        for claim in self.claims.values_mut() {
            claim.sure = false;
            if let Some(shape) = layout.shapes.find(claim.write.shape) {
                let grave = || Grave { remains: layout.remains(shape), by: None, ticket: None };
                self.graves.entry(claim.write.shape).or_insert_with(grave);
            }
        }
    }

    pub(super) fn review_all(&mut self, layout: &mut Layout) {
        layout.solve();
        self.check_late(layout);
        self.review(layout, self.claims.keys().copied().collect());
    }

    /// Whether a colleague has written the value that an own write gave an attribute, while that value stood.
    pub fn is_shared(&self, attribute: AttributeView, own: Priority) -> bool {
        self.shared.entries.contains_key(&own)
            || (!self.is_own(attribute.written()) && self.claims.get(&own).is_some_and(|claim| !claim.rests))
    }

    /// Whether an attribute shows a colleague's value by way of a constraint, though another has been written to it since.
    pub fn shows_colleagues_value(&self, attribute: AttributeView) -> bool {
        let is_it = |it: &Stake| it.shape == attribute.shape().id() && it.field == *attribute.field();
        self.tied.iter().any(|it| is_it(it) && it.value == attribute.value())
    }

    /// Whether a colleague removed a constraint or a check at the same time as an own edit did.
    pub fn was_removed_by_both(&self, constraint: Id) -> bool {
        self.removed.entries.get(&constraint) == Some(&true)
    }

    /// How many own writes it is watching. Taking the losses looks at each.
    pub fn claims(&self) -> usize {
        self.claims.len()
    }

    /// The time of the latest own edit.
    pub fn latest_time(&self) -> u64 {
        self.latest_time
    }

    /// The ticket and shape of each claim, the newest first.
    pub(super) fn latest_claims(&self) -> impl Iterator<Item = (u64, Id)> {
        self.claims.values().rev().map(|claim| (claim.ticket, claim.write.shape))
    }

    /// Goes on watching a colleague's write whose value shows only by way of a constraint.
    pub(super) fn note_tied(&mut self, write: Stake) {
        if self.tied.len() < MOST_TIED && self.tied.iter().all(|it| it.priority != write.priority) {
            self.tied.push_back(write);
        }
    }

    /// Gives up a claim if it has fallen, knowingly.
    pub(super) fn release(&mut self, layout: &Layout, priority: &Priority) {
        if self.claims.get_mut(priority).is_some_and(|claim| !claim.still_shows(layout)) {
            self.give_up(layout, priority);
        }
    }

    /// A fallen write that is still its attribute's latest may show again, so its claim only rests. One whose value
    /// shows although a colleague has written the attribute is watched as that write, or as the keep that holds it.
    pub(super) fn give_up(&mut self, layout: &Layout, priority: &Priority) {
        let Some(mut claim) = self.claims.remove(priority) else { return };
        let Some(attr) = layout.attr_of(claim.write.shape, &claim.write.field) else { return };
        let latest = layout.solver.written(attr).1;
        let is_own = |it: &Stake| self.is_own(it.priority);
        let keep = layout.keep_at_stake(attr).filter(|it| it.is_like(&claim.write));
        if latest == *priority || layout.attribute_view(attr).kept() == Some(*priority) {
            (claim.follows, claim.rests, claim.has_rested, claim.is_meant) = (true, true, true, false);
        } else if let Some(keep) = keep.filter(|it| layout.fate(it) != Fate::Fallen) {
            (claim.is_lent, claim.write) = (!is_own(&keep), keep);
            claim.still_shows(layout);
        } else if (claim.rests || layout.shown(attr) != claim.write.value)
            && layout.latest_write(attr).is_some_and(|it| !is_own(&it) && it.is_like(&claim.write))
            && self.was_first(layout, &claim.write, latest)
        {
            // A colleague has put it back, or has tried to.
            (claim.write.priority, claim.is_lent, claim.follows, claim.rests) = (latest, true, false, false);
            claim.still_shows(layout);
        } else if layout.shown(attr) == claim.write.value && !claim.rests && !self.is_own(latest) {
            self.shared.insert(*priority, ());
            if !self.was_first(layout, &claim.write, latest) {
                return;
            }
            (claim.write.priority, claim.is_lent) = (latest, true);
            claim.still_shows(layout);
        } else {
            return;
        }
        self.claims.entry(claim.write.priority).or_insert(claim);
    }
}

impl Claim {
    pub(super) fn new(write: Stake, name: Option<Box<str>>, ticket: u64) -> Self {
        Self {
            write,
            name,
            ticket,
            sure: true,
            follows: false,
            rests: false,
            has_rested: false,
            is_meant: false,
            showed: true,
            is_lent: false,
        }
    }

    pub(super) fn still_shows(&mut self, layout: &Layout) -> bool {
        let fate = layout.fate(&self.write);
        if fate != Fate::Fallen {
            (self.follows, self.rests) = (fate == Fate::Follows, false);
        }
        fate != Fate::Fallen
    }
}

pub(super) fn restructures(edit: &Edit) -> bool {
    edit.ops.iter().any(|op| matches!(op, Op::Define { .. } | Op::Remove { .. } | Op::Delete { .. }))
}
