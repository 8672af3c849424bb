//! Passing edits to a layout, and noting on the way what may turn out to be a loss.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use rustc_hash::{FxHashMap, FxHashSet};

use super::review::Found;
use super::stakes::{Fate, Remains, Stake, saw};
use super::{Cause, Sight, Stakes};
use crate::twins::Lineage;
use crate::{Authored, DecodeError, Edit, Id, Layout, Op, Priority, Refusal, Request, Writer, WrittenBy};

/// The oldest claims are given up beyond this many, and likewise own deletions and removals.
const MOST_CLAIMS: usize = 100_000;
const MOST_DELETIONS: usize = 20_000;
const MOST_TIED: usize = 1_000;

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
}

/// A shape that is gone, and who deleted it.
#[derive(Clone)]
pub(super) struct Grave {
    pub remains: Remains,
    pub by: Option<Writer>,
    pub ticket: Option<u64>,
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
    fn insert(&mut self, key: K, value: V) {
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
    /// The time of the latest own edit.
    pub(super) latest_time: u64,
    /// The time of the latest own definition, or 0.
    pub(super) defined_time: u64,
    /// Colleagues' writes that own definitions made into followers, with the values that they had.
    tied: VecDeque<Stake>,
    pub(super) claims: BTreeMap<Priority, Claim>,
    /// The shapes that own edits deleted.
    pub(super) deleted: Latest<Id, Grave>,
    /// The constraints and checks that own edits removed, and whether a colleague removed each too.
    removed: Latest<Id, bool>,
    /// Shapes with claims that others have, or may have, deleted since the claims were last reviewed.
    pub(super) graves: FxHashMap<Id, Grave>,
    /// Others' writes, merged since the last solve, that an own edit may outrank.
    pub(super) late: Vec<Stake>,
    pub(super) found: Found,
    lineage: Lineage,
}

impl Watch {
    /// Makes an own edit, as [`Layout::author`] does. A later step of a gesture is worked out from how things were
    /// when it began, so it gives the `sight` of that moment.
    pub fn author(
        &mut self,
        layout: &mut Layout,
        (writer, ticket, now_us): (Writer, u64, u64),
        request: &Request,
        sight: Option<&Sight>,
    ) -> Result<Authored, Refusal> {
        let stakes = Stakes::with_remains(sight.cloned());
        let start = self.lineage.start(layout, writer, now_us, request);
        let (authored, stakes) = layout.author_staking((writer, now_us, start), request, stakes)?;
        self.note_own(layout, &authored.edit, ticket, stakes, false);
        Ok(authored)
    }

    /// Puts an unsaved own edit on top of a layout that was loaded, and may hold more than its author had seen.
    pub fn reapply(&mut self, layout: &mut Layout, edit: &Edit, ticket: u64) {
        if !layout.is_new(edit) {
            return;
        }
        self.note_writer(edit.writer);
        layout.solve();
        let (here, mut stakes) = (edit.priority(), Stakes::with_remains(None));
        let (mut unseen, seen) = (Vec::new(), Seen::by(edit));
        for op in &edit.ops {
            let find = |shape: &crate::Ref| layout.shapes.find(shape.resolve(here));
            match op {
                Op::Write { shape, field, .. } => {
                    let attr = layout.attr_of(shape.resolve(here), field);
                    attr.into_iter().for_each(|attr| stakes.add(layout, here, attr));
                }
                Op::Define { shapes, .. } => {
                    shapes.iter().filter_map(find).for_each(|shape| stakes.add_shape(layout, here, shape));
                }
                Op::Delete { shape: id } => match find(id) {
                    Some(shape) => {
                        stakes.add_deleted(layout, here, shape);
                        let ties = seen.other_ties(layout, shape).into_iter();
                        let ties = ties.filter(|(tie, _)| !self.writers.contains(&tie.writer()));
                        unseen.extend(ties.map(|(tie, eq)| (id.resolve(here), tie, eq)));
                    }
                    None => self.claims.retain(|_, claim| claim.write.shape != id.resolve(here)),
                },
                _ => {}
            }
        }
        layout.apply(edit);
        layout.solve();
        stakes.settle(layout);
        self.note_own(layout, edit, ticket, stakes, true);
        for (shape, tie, eq) in unseen {
            self.note_tie(Cause::Overwrote, shape, tie.writer(), eq);
        }
    }

    /// Applies an edit from the feed, as [`Layout::apply`] does.
    pub fn apply(&mut self, layout: &mut Layout, edit: &Edit) -> bool {
        if (self.writers.is_empty() && self.claims.is_empty()) || self.writers.contains(&edit.writer) {
            return layout.apply(edit);
        }
        let is_plain = |op: &Op| matches!(op, Op::Write { .. });
        let named = if edit.ops.iter().all(is_plain) { Vec::new() } else { self.look_into(layout, edit) };
        if edit.time <= self.defined_time && !self.tied.is_empty() {
            // This edit was made before those definitions, and may move what they tied.
            layout.solve();
            if self.late.is_empty() {
                // Until the late writes are judged, one of these may have moved only for a moment.
                self.tied.retain(|write| layout.is_followed_to(write));
            }
            self.late.extend(self.tied.iter().filter(|write| layout.is_followed_to(write)).cloned());
        }
        if !layout.apply(edit) {
            return false;
        }
        if edit.time <= self.latest_time || !self.deleted.entries.is_empty() || self.defined_time > 0 {
            for (priority, op) in edit.parts() {
                if let Op::Write { shape, field, value } = op {
                    self.note_write(layout, shape.resolve(edit.priority()), field, value, priority);
                }
            }
        }
        if !named.is_empty() {
            layout.solve();
            let (tied, given_up) = named.into_iter().partition(|&claim| only_ties(edit, claim));
            // Its author expected these to keep their values.
            self.review(layout, tied);
            Vec::into_iter(given_up).for_each(|priority| self.release(layout, &priority));
        }
        true
    }

    /// Merges a patch, as [`Layout::merge`] does. Take the losses next.
    pub fn merge(&mut self, layout: &mut Layout, patch: &[u8]) -> Result<(), DecodeError> {
        let mut writes = Vec::new();
        self.lose_track(layout);
        let is_idle = self.writers.is_empty();
        layout.merge_noting(patch, &mut |shape, field, value, priority| {
            if !is_idle && !self.writers.contains(&priority.writer()) {
                writes.push((shape, field.clone(), value.clone(), priority));
            }
        })?;
        writes.iter().for_each(|(shape, field, value, priority)| {
            self.note_write(layout, *shape, field, value, *priority)
        });
        Ok(())
    }

    /// Says that edits are about to arrive in a form that does not tell what their authors had seen, such as a
    /// snapshot that replaces `layout`. Take the losses once they have.
    pub fn lose_track(&mut self, layout: &mut Layout) {
        layout.solve();
        self.check_late(layout);
        self.review(layout, self.claims.keys().copied().collect());
        for claim in self.claims.values_mut() {
            claim.sure = false;
            if let Some(shape) = layout.shapes.find(claim.write.shape) {
                let grave = || Grave { remains: layout.remains(shape), by: None, ticket: None };
                self.graves.entry(claim.write.shape).or_insert_with(grave);
            }
        }
    }

    /// Whether a colleague removed a constraint or a check at the same time as an own edit did.
    pub fn was_removed_by_both(&self, constraint: Id) -> bool {
        self.removed.entries.get(&constraint) == Some(&true)
    }

    /// How many own writes it is watching. Taking the losses looks at each.
    pub fn claims(&self) -> usize {
        self.claims.len()
    }

    /// The ticket and shape of each, the newest first.
    pub fn latest_claims(&self) -> impl Iterator<Item = (u64, Id)> {
        self.claims.values().rev().map(|claim| (claim.ticket, claim.write.shape))
    }

    /// Goes on watching a colleague's write whose value shows only by way of a constraint.
    pub(super) fn note_tied(&mut self, write: Stake) {
        if self.tied.len() < MOST_TIED && self.tied.iter().all(|it| it.priority != write.priority) {
            self.tied.push_back(write);
        }
    }

    fn note_writer(&mut self, writer: Writer) {
        if !self.writers.contains(&writer) {
            self.writers.push(writer);
        }
    }

    /// Takes in an own edit that is applied and solved. Only `again` may its writes have fallen already.
    fn note_own(&mut self, layout: &Layout, edit: &Edit, ticket: u64, stakes: Stakes, again: bool) {
        let here = edit.priority();
        self.note_writer(edit.writer);
        self.latest_time = self.latest_time.max(edit.time);
        for (shape, remains) in stakes.remains.into_iter().flatten() {
            self.deleted.insert(shape, Grave { remains, by: Some(edit.writer), ticket: Some(ticket) });
        }
        let (seen, defines) = (Seen::by(edit), edit.definitions().next().is_some());
        self.defined_time = self.defined_time.max(if defines { edit.time } else { 0 });
        for write in stakes.writes {
            let other = write.priority;
            self.release(layout, &other);
            if self.writers.contains(&other.writer()) {
            } else if defines && layout.fate(&write) == Fate::Follows {
                self.tied.push_back(write);
            } else if !seen.includes(other) {
                self.note_overwritten(layout, write, Some(ticket));
            }
        }
        self.tied.drain(..self.tied.len().saturating_sub(MOST_TIED));
        for (priority, op) in edit.parts() {
            match op {
                Op::Write { shape, field, value } if shape.resolve(here).with_part(0) != here => {
                    let shape = shape.resolve(here);
                    let write = Stake { shape, field: field.clone(), priority, value: value.clone() };
                    let fate = layout.fate(&write);
                    if again || fate != Fate::Fallen {
                        let name = layout.shape_with(shape).map(|shape| shape.name().into());
                        let name =
                            name.or_else(|| self.graves.get(&shape).map(|it| (*it.remains.name).into()));
                        let follows = fate == Fate::Follows;
                        self.claims.insert(
                            priority,
                            Claim { write, name, ticket, sure: true, follows, rests: false },
                        );
                    }
                }
                Op::Remove { constraint, .. } | Op::Uncheck { check: constraint } if !again => {
                    self.removed.insert(constraint.resolve(here), false)
                }
                _ => {}
            }
        }
        for op in &edit.ops {
            // What a removal frees is a source again.
            if let Op::Remove { keep: Some(keep), .. } = op
                && let Some(attr) = layout.attr_of(keep.shape.resolve(here), &keep.field)
                && let Some(claim) = self.claims.get_mut(&layout.solver.written(attr).1)
            {
                claim.still_shows(layout);
            }
        }
        while self.claims.len() > MOST_CLAIMS {
            self.claims.pop_first();
        }
    }

    fn note_write(
        &mut self,
        layout: &Layout,
        shape: Id,
        field: &crate::Field,
        value: &crate::Value,
        priority: Priority,
    ) {
        let is_late = priority.time() <= self.latest_time && shape.with_part(0) != priority.with_part(0);
        let is_locked = || layout.attr_of(shape, field).is_some_and(|attr| layout.solver.is_locked(attr));
        if is_late || self.deleted.entries.contains_key(&shape) || (self.defined_time > 0 && is_locked()) {
            self.late.push(Stake { shape, field: field.clone(), priority, value: value.clone() });
        }
    }

    /// Deals with all but the writes of a colleague's edit, before it is applied. Returns the claims that it names or frees.
    fn look_into(&mut self, layout: &mut Layout, edit: &Edit) -> Vec<Priority> {
        let (here, mut named) = (edit.priority(), Vec::new());
        if !layout.is_new(edit) {
            return named;
        }
        let (mut seen, mut deletes_too) = (None, false);
        for op in &edit.ops {
            match op {
                Op::Saw { age_us, .. } => {
                    let time = edit.time.saturating_sub(*age_us);
                    let then = self.claims.range(Priority::new(time, 0, 0)..).map(|(&claim, _)| claim);
                    let then = then.take_while(|claim| claim.time() == time);
                    named.extend(
                        then.filter(|&claim| [false, true].map(|it| saw(here, claim, it)).contains(op)),
                    );
                }
                Op::Delete { shape } => {
                    let id = shape.resolve(here);
                    if self.deleted.entries.remove(&id).is_some() {
                        self.found.retain(|key, _| key.shape != id);
                        deletes_too = true;
                    } else if let Some(shape) = layout.shapes.find(id) {
                        named.extend(self.before_deletion(
                            layout,
                            shape,
                            seen.get_or_insert_with(|| Seen::by(edit)),
                        ));
                    }
                }
                _ => {}
            }
        }
        for op in &edit.ops {
            if let Op::Remove { constraint, .. } | Op::Uncheck { check: constraint } = op
                && let Some(both) = self.removed.entries.get_mut(&constraint.resolve(here))
            {
                *both = !deletes_too;
            }
        }
        if !self.deleted.entries.is_empty() {
            self.note_ties_to_deleted(layout, edit);
        }
        if !named.is_empty() {
            // Those that have fallen to an earlier edit are not this one's to give up.
            layout.solve();
            if named.iter().any(|claim| self.claims.get(claim).is_some_and(|claim| !claim.rests)) {
                self.check_late(layout);
            }
            self.review(layout, named.clone());
        }
        self.notice_freed(layout, edit);
        if edit.time <= self.latest_time && edit.definitions().next().is_some() {
            self.before_late_definitions(layout, edit);
        }
        named
    }

    /// Returns the claims on other shapes that it frees from own constraints.
    fn before_deletion(&mut self, layout: &mut Layout, shape: u32, seen: &Seen) -> Vec<Priority> {
        let (id, by, mut ties) =
            (layout.shapes.id(shape), seen.edit.writer(), seen.other_ties(layout, shape));
        ties.retain(|(tie, _)| self.writers.contains(&tie.writer()));
        let terms = ties
            .iter()
            .filter_map(|(tie, _)| layout.find_constraint(*tie))
            .flat_map(|con| layout.solver.terms(con));
        let freed = terms
            .filter(|&attr| layout.solver.owner(attr) != shape)
            .map(|attr| layout.solver.written(attr).1);
        let freed = freed.filter(|write| self.claims.get(write).is_some_and(|claim| claim.follows)).collect();
        let is_claimed = |(_, attr)| self.claims.contains_key(&layout.solver.written(attr).1);
        if !ties.is_empty() || layout.shapes.attrs(shape).any(is_claimed) {
            layout.solve();
            let grave = Grave { remains: layout.remains(shape), by: Some(by), ticket: None };
            self.graves.insert(id, grave);
            ties.into_iter().for_each(|(_, eq)| self.note_tie(Cause::Overridden, id, by, eq));
        }
        freed
    }

    /// A claim that followed a constraint may be a source again by now, and so be at stake in an edit's definitions.
    fn notice_freed(&mut self, layout: &mut Layout, edit: &Edit) {
        let mut following = Vec::new();
        for op in &edit.ops {
            let Op::Define { shapes, .. } = op else { continue };
            let shapes = shapes.iter().filter_map(|shape| layout.shapes.find(shape.resolve(edit.priority())));
            let writes =
                shapes.flat_map(|it| layout.shapes.attrs(it)).map(|(_, it)| layout.solver.written(it).1);
            following
                .extend(writes.filter(|write| self.claims.get(write).is_some_and(|claim| claim.follows)));
        }
        if !following.is_empty() {
            layout.solve();
            self.review(layout, following);
        }
    }

    /// A definition may join a colleague's write to an own one that outranks it.
    fn before_late_definitions(&mut self, layout: &mut Layout, edit: &Edit) {
        layout.solve();
        let (here, mut stakes, seen) = (edit.priority(), Stakes::default(), Seen::by(edit));
        for op in &edit.ops {
            let Op::Define { shapes, .. } = op else { continue };
            let shapes = shapes.iter().filter_map(|shape| layout.shapes.find(shape.resolve(here)));
            shapes.for_each(|shape| stakes.add_shape(layout, here, shape));
        }
        let is_open = |it: &Stake| !self.writers.contains(&it.priority.writer()) && !seen.names(it.priority);
        self.late.extend(stakes.writes.into_iter().filter(is_open));
    }

    /// A colleague's definitions and checks that name a shape which an own edit deleted.
    fn note_ties_to_deleted(&mut self, layout: &Layout, edit: &Edit) {
        let mut ties = Vec::new();
        for op in &edit.ops {
            if let Op::Define { name, shapes, .. } | Op::Check { name, shapes, .. } = op {
                let shapes = shapes.iter().map(|shape| shape.resolve(edit.priority()));
                ties.extend(
                    shapes.filter(|id| self.deleted.entries.contains_key(id)).map(|id| (id, &**name)),
                );
            }
        }
        if ties.is_empty() {
            return;
        }
        let mut names = self.deleted.entries.iter().map(|(&id, it)| (id, it.remains.name.clone())).collect();
        for request in layout.restate(edit, &mut names).into_iter().flatten() {
            let Some((constraint, eq)) = tie_in(&request) else { continue };
            for &(shape, _) in ties.iter().filter(|(_, name)| name == constraint) {
                if let Some(Grave { remains, .. }) = self.deleted.entries.get_mut(&shape) {
                    remains.remake.retain(|other| tie_in(other).is_none_or(|(other, _)| other != constraint));
                    remains.remake.push(request.clone());
                }
                self.note_tie(Cause::Overwrote, shape, edit.writer, eq.clone());
            }
        }
    }

    /// Gives up a claim if it has fallen, knowingly.
    fn release(&mut self, layout: &Layout, priority: &Priority) {
        if self.claims.get_mut(priority).is_some_and(|claim| !claim.still_shows(layout)) {
            self.give_up(layout, priority);
        }
    }

    /// A fallen write that is still its attribute's latest may show again, so its claim only rests.
    pub(super) fn give_up(&mut self, layout: &Layout, priority: &Priority) {
        let Some(claim) = self.claims.get_mut(priority) else { return };
        let attr = layout.attr_of(claim.write.shape, &claim.write.field);
        if attr.is_some_and(|attr| layout.solver.written(attr).1 == *priority) {
            (claim.follows, claim.rests) = (true, true);
        } else {
            self.claims.remove(priority);
        }
    }
}

impl Claim {
    pub(super) fn still_shows(&mut self, layout: &Layout) -> bool {
        let fate = layout.fate(&self.write);
        if fate != Fate::Fallen {
            (self.follows, self.rests) = (fate == Fate::Follows, false);
        }
        fate != Fate::Fallen
    }
}

/// Whether an edit says that its definitions left a write's value as it was.
fn only_ties(edit: &Edit, write: Priority) -> bool {
    let mut names = edit.ops.iter().rev().take_while(|op| matches!(op, Op::Saw { .. }));
    names.any(|op| *op == saw(edit.priority(), write, true)) && edit.definitions().next().is_some()
}

/// The id and text of the constraint or check that a request makes.
fn tie_in(request: &Request) -> Option<(&String, &String)> {
    match request {
        Request::Define { constraint: name, eq: text, .. } | Request::Check { check: name, rule: text } => {
            Some((name, text))
        }
        _ => None,
    }
}

/// What an edit shows its author to have seen.
struct Seen {
    edit: Priority,
    names: FxHashSet<(u64, u8)>,
    removed: FxHashSet<Id>,
}

impl Seen {
    fn by(edit: &Edit) -> Self {
        let mut seen = Self { edit: edit.priority(), names: Default::default(), removed: Default::default() };
        for op in &edit.ops {
            match op {
                Op::Saw { age_us, tag } => _ = seen.names.insert((*age_us, *tag)),
                Op::Remove { constraint: id, .. } | Op::Uncheck { check: id } => {
                    seen.removed.insert(id.resolve(seen.edit));
                }
                _ => {}
            }
        }
        seen
    }

    fn includes(&self, other: Priority) -> bool {
        other.writer() == self.edit.writer() || self.removed.contains(&other) || self.names(other)
    }

    fn names(&self, other: Priority) -> bool {
        let is_among = |op| matches!(op, Op::Saw { age_us, tag } if self.names.contains(&(age_us, tag)));
        [false, true].into_iter().any(|only_tied| is_among(saw(self.edit, other, only_tied)))
    }

    /// The constraints and checks that deleting a shape would take with it unseen, each with its text.
    fn other_ties(&self, layout: &Layout, shape: u32) -> Vec<(Id, String)> {
        let constraints =
            layout.constraints_on(shape).into_iter().map(|con| (layout.solver.priority(con), con));
        let constraints = constraints.filter(|&(id, _)| !self.includes(id));
        let checks = layout.shape_at(shape).into_iter().flat_map(|shape| shape.checks());
        let checks =
            checks.filter(|check| !self.includes(check.id())).map(|check| (check.id(), check.rule()));
        constraints.map(|(id, con)| (id, layout.equation_of(con))).chain(checks).collect()
    }
}
