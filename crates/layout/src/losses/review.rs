//! Deciding which of the writes that a watch has noted are lost, and gathering them by shape.

use std::collections::BTreeMap;

use loft_solver::Attr;
use rustc_hash::FxHashMap;

use super::behind::Behind;
use super::casualties::Work;
use super::stakes::Stake;
use super::surprises::CROSSING_US;
use super::watch::Stray;
use super::{Casualty, Cause, Loss, Note, Watch};
use crate::{Id, Layout, Priority, Value, Writer, WrittenBy};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key {
    pub shape: Id,
    pub cause: Cause,
    pub colleague: Option<Writer>,
    pub ticket: Option<u64>,
}

pub(super) type Found = BTreeMap<Key, Loss>;

/// A shape can be made again only once, so each of one author's losses on a deleted one brings back all their values.
fn share_values(losses: &mut [Loss]) {
    let author = |it: &Loss| (it.identity, it.cause, it.colleague.filter(|_| it.cause == Cause::Overwrote));
    for alike in losses.chunk_by_mut(|one, other| one.deleted && author(one) == author(other)) {
        let all = Vec::from_iter(alike.iter().flat_map(|it| it.values.clone()));
        for loss in alike {
            let is_other = |(field, _): &&(String, Value)| loss.values.iter().all(|it| it.0 != *field);
            loss.other_values = all.iter().filter(is_other).cloned().collect();
        }
    }
}

impl Layout {
    /// The later wish, or the lock, that holds an attribute at another value than a write gave it. Solve first.
    pub(super) fn displacer(&mut self, write: &Stake) -> Option<Priority> {
        let attr = self.attr_of(write.shape, &write.field).filter(|&attr| self.shown(attr) != write.value)?;
        match self.solver.taken_at(attr) {
            // A keep may stand just above the write itself.
            Some(wish) => (wish >= write.priority).then_some(wish),
            None => self.attribute_view(attr).derivation().map(|(constraint, _)| constraint.id()).max(),
        }
    }

    /// An attribute's latest write with the value that was written, unless that is its shape's first.
    pub(super) fn latest_write(&self, attr: Attr) -> Option<Stake> {
        let (raw, priority) = self.solver.written(attr);
        let (shape, field) = (self.shapes.id(self.solver.owner(attr)), self.place(attr).1);
        let is_work = priority.with_part(0) != shape.with_part(0) && !self.is_unwritten(attr);
        is_work.then(|| Stake { shape, field: field.clone(), priority, value: self.typed(attr, raw).shown() })
    }

    /// Whether a write's value shows only by way of a constraint, or of a later write of that same value.
    pub(super) fn is_followed_to(&self, write: &Stake) -> bool {
        let is_indirect =
            |attr| !self.solver.is_source(attr) || self.solver.written(attr).1 != write.priority;
        self.attr_of(write.shape, &write.field)
            .is_some_and(|attr| is_indirect(attr) && self.shown(attr) == write.value)
    }

    /// The latest write of the attribute, if that shows another value.
    pub(super) fn rewriter(&self, write: &Stake) -> Option<Priority> {
        let attr = self.attr_of(write.shape, &write.field).filter(|&attr| self.shown(attr) != write.value)?;
        Some(self.solver.written(attr).1)
    }
}

impl Watch {
    /// Finds the colleagues' writes that own edits outrank. Call it after each solve, before the next own edit.
    pub fn check_late(&mut self, layout: &mut Layout) {
        self.take_up_legacy(layout);
        self.check_suspects(layout);
        self.check_exposed(layout);
        let mut late = std::mem::take(&mut self.late);
        // Only a writer's last word on an attribute can be lost.
        let place = |it: &Stake| (it.shape, it.field.clone(), it.priority.writer());
        let mut last = FxHashMap::default();
        for write in &late {
            last.entry(place(write)).and_modify(|it| *it = write.priority.max(*it)).or_insert(write.priority);
        }
        late.retain(|write| last[&place(write)] == write.priority);
        let displacers: Vec<_> = late.iter().map(|write| layout.displacer(write)).collect();
        let mut own_edits = self.own_edits_behind(layout);
        let owns: Vec<_> = late
            .iter()
            .zip(displacers)
            .map(|(write, it)| {
                let rewriter = layout.rewriter(write).filter(|&it| it > write.priority && self.is_own(it));
                it.and_then(|it| self.own_part_in(layout, &mut own_edits, write, it)).or(rewriter)
            })
            .collect();
        drop(own_edits);
        for (write, own) in late.drain(..).zip(owns) {
            let latest = layout.attr_of(write.shape, &write.field).map(|attr| layout.solver.written(attr).1);
            if let Some(own) =
                latest.filter(|it| self.claims.get(it).is_some_and(|it| it.write.is_like(&write)))
            {
                self.shared.insert(own, ());
            }
            if let Some(grave) = self.deleted.entries.get(&write.shape) {
                // A colleague's undo may have written an own value again.
                let is_own = self.first_own(layout, &write).is_some()
                    && self.was_first(layout, &write, write.priority);
                if !(is_own && grave.remains.shows(&write)) {
                    self.note_overwritten(layout, write, None);
                }
            } else if let Some(own) = own.filter(|&own| self.was_blind(layout, own, &write)) {
                let ticket = self.claims.get(&own).map(|claim| claim.ticket);
                self.note_overwritten(layout, write, ticket);
            } else if (write.priority.time() <= self.tied_time || self.is_rewritten(layout, &write))
                && layout.is_followed_to(&write)
            {
                // Its value shows only for as long as a constraint gives it that.
                self.note_tied(write);
            } else {
                self.note_survivor(layout, write);
            }
        }
        self.locked_out = Default::default();
        late.shrink_to(1024);
        self.late = late;
    }

    /// Another copy's edit may arrive after a write that it had seen. Only the layout's lists say that it had not.
    fn was_blind(&self, layout: &Layout, own: Priority, write: &Stake) -> bool {
        self.made_until.get(&own.writer()).is_some_and(|&until_us| own.time() <= until_us)
            || (layout.rewriter(write) == Some(write.priority)
                && layout.casualties.named.was_moved_in_sight(write.priority) != Some(true))
            || layout.casualties.get(write.priority).is_some_and(|it| it.by.is_some_and(|by| self.is_own(by)))
    }

    /// Whether a later own edit has written the same attribute. With the same value, that counts only before an own tie.
    fn is_rewritten(&self, layout: &Layout, write: &Stake) -> bool {
        let latest = layout.attr_of(write.shape, &write.field).and_then(|attr| layout.latest_write(attr));
        latest.is_some_and(|latest| {
            latest.priority > write.priority
                && self.is_own(latest.priority)
                && (latest.value != write.value || write.priority.time() <= self.tied_time)
        })
    }

    /// A write's displacer if that is an own edit, or else a later own edit on the way to it: a constraint that joins the
    /// two, or a write that leaves an equation no other term to move.
    fn own_part_in(
        &self,
        layout: &Layout,
        own_edits: &mut Behind<impl Fn(Priority) -> bool>,
        write: &Stake,
        displacer: Priority,
    ) -> Option<Priority> {
        if self.is_own(displacer) {
            return Some(displacer);
        }
        if displacer.writer() == write.priority.writer()
            && layout.casualties.named.was_moved_in_sight(write.priority) == Some(false)
        {
            // Its author did not see it go, and so had missed something on the way.
            return own_edits.newest(write);
        }
        if displacer.time() > self.latest_time {
            // Had its author moved it knowingly, their edit would have named it.
            let is_surprise = displacer.writer() == write.priority.writer();
            return is_surprise.then(|| own_edits.newest(write)).flatten().filter(|&edit| {
                // Nobody writes what they know to be locked.
                edit > write.priority
                    || displacer < write.priority
                    || self.locked_out.contains(&write.priority)
            });
        }
        // A write that falls to its own edit has surprised its author, who may have missed an earlier own edit.
        let unseen_us = if displacer.with_part(0) == write.priority.with_part(0) { CROSSING_US } else { 0 };
        own_edits.newest(write).filter(|edit| edit.time() + unseen_us >= displacer.time())
    }

    pub(super) fn own_edits_behind<'a>(
        &'a self,
        layout: &'a Layout,
    ) -> Behind<'a, impl Fn(Priority) -> bool> {
        Behind::new(layout, |edit| self.is_own(edit))
    }

    /// Looks at every claim, and returns what has been lost since this was last called. Solve first.
    pub fn take_losses(&mut self, layout: &mut Layout) -> Vec<Loss> {
        self.take_up_legacy(layout);
        self.look_into_snapshot(layout);
        self.look_into_absence(layout);
        for Stray { id, shape, text, .. } in std::mem::take(&mut self.strays) {
            self.note_tie(Cause::Overridden, shape, None, (id, text));
        }
        self.check_late(layout);
        (self.rippled, self.suspects) = (0, Vec::new());
        let mut fallen = Vec::new();
        for (&priority, claim) in &mut self.claims {
            if claim.still_shows(layout) {
                claim.sure = true;
            } else {
                fallen.push(priority);
            }
        }
        self.review(layout, fallen);
        let mut losses = Vec::new();
        for (key, mut loss) in std::mem::take(&mut self.found) {
            let grave = self.deleted.entries.get(&key.shape).or_else(|| self.graves.get(&key.shape));
            let shape = layout.shape_with(key.shape);
            // Its id may have changed since the work was done.
            (loss.deleted, loss.shape) = (shape.is_none(), shape.map(|it| it.name().into()).or(loss.shape));
            if let Some(grave) = grave.filter(|_| loss.deleted) {
                (loss.shape, loss.remake) = (Some(grave.remains.name.clone()), grave.remains.remake.clone());
            }
            // A grave that was dug before a snapshot or a patch lacks what happened inside that.
            let was_seen = grave.is_some_and(|it| it.by.is_some() && !it.remains.remake.is_empty());
            if let Some(buried) = layout.casualties.graveyard.get(key.shape).filter(|_| loss.deleted) {
                if !was_seen {
                    loss.recognise(&Note {
                        identity: key.shape,
                        shape: buried.name.clone(),
                        remake: buried.remake(),
                    });
                }
                buried.amend(&mut loss.remake, |edit| match key.cause {
                    Cause::Overridden => self.is_own(edit),
                    Cause::Overwrote => Some(edit.writer()) == key.colleague,
                });
                loss.remake = layout.following(&loss.remake, |name| buried.neighbour(name));
                loss.constraints.retain(|text| !buried.was_taken_back(text));
            }
            let note = self.legacy.shapes.get(&key.shape).filter(|_| loss.deleted && loss.remake.is_empty());
            if let Some((note, as_of_us)) = note {
                loss.recognise(note);
                loss.as_of_us = Some(*as_of_us);
            }
            loss.values.retain(|(field, _)| !crate::field::is_hidden(field));
            losses.extend((!loss.values.is_empty() || !loss.constraints.is_empty()).then_some(loss));
        }
        self.graves = Default::default();
        share_values(&mut losses);
        losses
    }

    /// Notes the colleagues' writes that came inside a snapshot and are older than an own edit.
    fn look_into_snapshot(&mut self, layout: &Layout) {
        // At the first opening nothing says which of them an earlier copy had seen.
        let Some(sight) = self.before_snapshot.take().filter(|it| self.has_edited() && !it.is_empty()) else {
            return;
        };
        self.note_unseen_casualties(layout, |write| sight.includes(layout, write));
        let moved =
            self.moved_by_constraints(layout, self.latest_time, |write| !sight.includes(layout, write));
        self.late.extend(moved);
        for write in self.unseen_sources(layout, self.latest_time, |write| !sight.includes(layout, write)) {
            self.note_survivor(layout, write);
        }
    }

    /// The colleagues' unseen writes, up to some time or to what is locked, that show another value, and that no edit is known to have named.
    pub(super) fn moved_by_constraints(
        &self,
        layout: &Layout,
        until_us: u64,
        is_unseen: impl Fn(Priority) -> bool,
    ) -> Vec<Stake> {
        let is_moved = |&attr: &Attr| {
            let (written, priority) = layout.solver.written(attr);
            written != layout.solver.value(attr)
                && (priority.time() <= until_us || (self.defined_time > 0 && layout.solver.is_locked(attr)))
                && !self.is_own(priority)
                && is_unseen(priority)
                && layout.casualties.named.was_moved_in_sight(priority) != Some(true)
        };
        let attrs = layout.shapes().flat_map(|shape| layout.shapes.attrs(shape.slot())).map(|(_, attr)| attr);
        attrs.filter(is_moved).filter_map(|attr| layout.latest_write(attr)).collect()
    }

    /// Notes the colleagues' work that a snapshot or a patch has only in its list of casualties.
    pub(super) fn note_unseen_casualties(&mut self, layout: &Layout, was_seen: impl Fn(Priority) -> bool) {
        let unseen = layout
            .casualties
            .all()
            .filter(|it| !self.is_own(it.id) && !was_seen(it.id) && !self.reported.may_contain(it.id));
        let unseen =
            unseen.filter(|it| it.by.is_none_or(|by| self.is_own(by)) && !layout.casualties.was_given_up(it));
        for casualty @ &Casualty { id, shape, .. } in Vec::from_iter(unseen) {
            match &casualty.work {
                Work::Value(field, value) => self.note_write(layout, shape, field, value, id),
                Work::Tie(text) if self.deleted.entries.contains_key(&shape) => {
                    self.note_listed_tie(Cause::Overwrote, casualty, Some(id.writer()), text)
                }
                Work::Tie(_) => {}
            }
        }
    }

    /// Ends those of some claims that have fallen. One that a definition holds waits for its verdict.
    pub(super) fn review(&mut self, layout: &mut Layout, claims: Vec<Priority>) {
        for priority in claims {
            let Some(claim) = self.claims.get_mut(&priority) else { continue };
            if claim.still_shows(layout) {
                continue;
            }
            let shape = claim.write.shape;
            let (claim, latest) = (&self.claims[&priority], layout.rewriter(&self.claims[&priority].write));
            // Edits that are put on top of a snapshot have not seen each other's values.
            let (is_lost, colleague) =
                if claim.rests || latest.is_some_and(|it| it > priority && self.is_own(it)) {
                    (false, None)
                } else if layout.shapes.find(shape).is_none() {
                    let by = self.graves.get(&shape).and_then(|it| it.by);
                    (!self.deleted.entries.contains_key(&shape) && by != Some(priority.writer()), by)
                } else {
                    let other = if claim.follows {
                        layout.rewriter(&claim.write).filter(|&it| it >= priority)
                    } else {
                        layout.displacer(&claim.write).or_else(|| layout.keeps_displacer(&claim.write))
                    };
                    // An own edit gives up the claims that it displaces. One that holds this now came by a colleague's tie.
                    let is_own = |it: &Priority| self.is_own(*it);
                    let other = other.filter(|it| {
                        if !is_own(it) {
                            // The writer of an inherited claim may still be at work.
                            return it.writer() != priority.writer()
                                || (claim.is_lent
                                    && !claim.follows
                                    && layout.rewriter(&claim.write).is_some_and(|it| it <= priority));
                        }
                        !claim.follows
                            && (claim.showed || *it == priority || it.with_part(0) != priority.with_part(0))
                    });
                    if other.is_some_and(|other| layout.is_unjudged(other)) {
                        continue;
                    }
                    (other.is_some(), other.filter(|it| !is_own(it)).map(WrittenBy::writer))
                };
            let lost = is_lost.then(|| claim.clone());
            self.give_up(layout, &priority);
            if let Some(claim) = lost.filter(|claim| !self.is_noted(&claim.write)) {
                self.reported.insert(priority);
                if let Some(attr) = layout.attr_of(shape, &claim.write.field) {
                    self.claim_keep(layout, attr, claim.ticket);
                    // The colleague's constraint may hold the value that this write had replaced.
                    let shown = Stake { value: layout.shown(attr), ..claim.write.clone() };
                    if let Some(priority) = colleague.and_then(|it| self.former.first_by(layout, it, &shown))
                    {
                        self.note_tied(Stake { priority, ..shown });
                    }
                }
                let is_same =
                    |it: &&Stake| it.is_like(&claim.write) && !self.was_first(layout, it, it.priority);
                if let Some(theirs) = self.tied.iter().find(is_same).filter(|_| !claim.is_lent).cloned() {
                    // The own write only repeated a colleague's value.
                    if layout.shapes.find(shape).is_some() {
                        self.note_overwritten(layout, theirs, Some(claim.ticket));
                    }
                    continue;
                }
                let key = Key { shape, cause: Cause::Overridden, colleague, ticket: Some(claim.ticket) };
                let loss = self.note_value(key, claim.write);
                loss.shape = claim.name.map(Into::into);
                loss.sure &= claim.sure || layout.casualties.get(priority).is_some();
            }
        }
    }

    /// Whether the loss of an own write is about to be told. It may have come back since, and fallen again.
    fn is_noted(&self, write: &Stake) -> bool {
        let first = |cause| Key { shape: write.shape, cause, colleague: None, ticket: None };
        let mut values = self
            .found
            .range(first(Cause::Overridden)..first(Cause::Overwrote))
            .flat_map(|(_, loss)| &loss.values);
        values.any(|(field, value)| field == write.field.name() && *value == write.value)
    }

    /// Notes a colleague's write that an own edit has displaced unseen, unless its value still shows.
    pub(super) fn note_overwritten(&mut self, layout: &Layout, write: Stake, ticket: Option<u64>) {
        let Stake { shape, priority, .. } = write;
        self.reported.insert(priority);
        self.former.note(layout, &write);
        if layout.attr_of(shape, &write.field).is_none_or(|attr| layout.shown(attr) != write.value)
            && !self
                .claims
                .get(&priority)
                .is_some_and(|claim| claim.is_lent && claim.write.value == write.value)
        {
            let ticket = ticket.or_else(|| self.deleted.entries.get(&shape)?.ticket);
            let key = Key { shape, cause: Cause::Overwrote, colleague: Some(priority.writer()), ticket };
            self.note_value(key, write).shape = layout.shape_with(shape).map(|shape| shape.name().into());
        }
    }

    /// Notes an own write that an edit of another own writer has displaced unseen, unless its value still shows.
    pub(super) fn note_overridden(&mut self, layout: &Layout, write: &Stake, by: Writer) {
        if layout.attr_of(write.shape, &write.field).is_none_or(|attr| layout.shown(attr) != write.value) {
            self.reported.insert(write.priority);
            let ticket = self.claims.get(&write.priority).map(|claim| claim.ticket);
            let key = Key { shape: write.shape, cause: Cause::Overridden, colleague: Some(by), ticket };
            self.note_value(key, write.clone());
        }
    }

    /// Notes a constraint that went with a deleted shape.
    pub(super) fn note_tie(
        &mut self,
        cause: Cause,
        shape: Id,
        colleague: Option<Writer>,
        (id, eq): (Id, String),
    ) {
        self.reported.insert(id);
        let ticket = self.deleted.entries.get(&shape).and_then(|grave| grave.ticket);
        let constraints = &mut self.loss(Key { shape, cause, colleague, ticket }).constraints;
        if !constraints.contains(&eq) {
            constraints.push(eq);
        }
    }

    /// Of the steps of a drag, only the last is worth telling.
    pub(super) fn note_value(&mut self, key: Key, write: Stake) -> &mut Loss {
        let field = write.field.name();
        let same = Key { ticket: None, ..key }..=Key { ticket: Some(u64::MAX), ..key };
        let spent = |_: &Key, loss: &mut Loss| {
            loss.values.retain(|(other, _)| other != field);
            loss.values.is_empty() && loss.constraints.is_empty()
        };
        self.found.extract_if(same, spent).for_each(drop);
        let loss = self.loss(key);
        loss.values.push((field.into(), write.value));
        loss
    }

    fn loss(&mut self, key: Key) -> &mut Loss {
        let Key { shape: identity, cause, colleague, ticket } = key;
        let (shape, deleted, values, other_values, constraints, remake) = Default::default();
        let loss = Loss {
            cause,
            identity,
            shape,
            deleted,
            colleague,
            ticket,
            values,
            other_values,
            constraints,
            sure: true,
            remake,
            as_of_us: None,
        };
        self.found.entry(key).or_insert(loss)
    }
}
