//! Passing colleagues' edits to a layout, and noting on the way what may turn out to be a loss.

use rustc_hash::FxHashSet;

use super::Cause;
use super::seen::{Seen, only_ties, spares_followers};
use super::stakes::{Fate, Stake, names_for};
use super::watch::{Claim, Grave, Watch, restructures};
use crate::{Edit, Id, Layout, Op, Priority, Request, WrittenBy};

/// So many of the newest claims are looked at after each change to the constraints. The others wait for a review.
pub(super) const MOST_FRESH: usize = 256;

impl Watch {
    /// Applies an edit from the feed, as [`Layout::apply`] does.
    pub fn apply(&mut self, layout: &mut Layout, edit: &Edit) -> bool {
        self.undos.hear(edit);
        let is_idle = !self.has_edited() && self.claims.is_empty();
        self.legacy.has_news |=
            self.is_own(edit.priority()) && !self.writers.contains(&edit.writer) && layout.is_new(edit);
        if is_idle || edit.ops.is_empty() || self.is_own(edit.priority()) {
            return layout.apply(edit);
        }
        let is_plain = |op: &Op| matches!(op, Op::Write { .. });
        let named = if edit.ops.iter().all(is_plain) { Vec::new() } else { self.look_into(layout, edit) };
        if !edit.ops.iter().all(is_plain) {
            self.clear_suspects(edit);
        }
        let stakes = self.stakes_in(layout, edit);
        if edit.time <= self.tied_time.max(self.sparing_time) && !self.tied.is_empty() {
            // This edit was made before those edits, and may move what they tied.
            layout.solve();
            if self.late.is_empty() {
                // Until the late writes are judged, one of these may have moved only for a moment.
                self.tied.retain(|write| layout.is_followed_to(write));
            }
            self.late.extend(self.tied.iter().filter(|write| layout.is_followed_to(write)).cloned());
        }
        let rewritten =
            if edit.ops.iter().all(is_plain) { Vec::new() } else { self.rewritten_by(layout, edit) };
        let is_near_undo = self.expose_before(layout, edit);
        let spared = self.spared_by(layout, edit);
        if !layout.apply(edit) {
            return false;
        }
        self.forget_superseded(layout, edit);
        self.note_meant_keeps(edit);
        self.expose_after(edit, is_near_undo);
        rewritten.iter().for_each(|claim| self.lend(layout, claim));
        stakes.into_iter().for_each(|stakes| self.suspect(layout, edit, stakes));
        if edit.time <= self.latest_time || !self.deleted.entries.is_empty() || self.defined_time > 0 {
            for (priority, op) in edit.parts() {
                match op {
                    Op::Write { shape, field, value } => {
                        self.note_write(layout, shape.resolve(edit.priority()), field, value, priority)
                    }
                    Op::Remove { keep: Some(keep), .. } if edit.time <= self.latest_time => {
                        let (shape, field) = (keep.shape.resolve(edit.priority()), keep.field.clone());
                        let keep = Stake { shape, field, priority, value: keep.value.clone() };
                        if only_ties(edit, priority) {
                            self.late.push(keep)
                        } else {
                            self.note_keep(layout, keep)
                        }
                    }
                    _ => {}
                }
            }
        }
        if !named.is_empty() {
            layout.solve();
            let (tied, given_up): (_, Vec<_>) = named.into_iter().partition(|&claim| only_ties(edit, claim));
            // Its author expected these to keep their values.
            self.review(layout, tied);
            given_up.iter().for_each(|priority| self.release(layout, priority));
        }
        self.review_spared(layout, edit, spared);
        self.notice_returns(edit);
        self.claim_written_back(layout, edit);
        if restructures(edit) {
            self.notice_sources(layout);
            self.claim_keeps_in(layout, edit);
        }
        true
    }

    /// The claims that follow a constraint, if an edit says that it leaves all of those alone.
    fn spared_by(&mut self, layout: &mut Layout, edit: &Edit) -> Vec<Priority> {
        if !spares_followers(edit) {
            return Vec::new();
        }
        layout.solve();
        // Under its author's keep of another value, one that is back shows only by chance. Undo takes it for its own.
        let is_covered = |write: &Stake| {
            let attr = layout.attr_of(write.shape, &write.field);
            let keep = attr
                .filter(|&it| layout.attribute_view(it).kept().is_some())
                .and_then(|it| layout.keep_at_stake(it));
            keep.is_some_and(|it| it.priority.writer() == edit.writer && it.value != write.value)
        };
        let following = self.claims.values().filter(|it| {
            layout.fate(&it.write) == Fate::Follows && !(it.has_rested && is_covered(&it.write))
        });
        following.map(|it| it.write.priority).collect()
    }

    /// One that it has moved after all, its author had not seen there.
    fn review_spared(&mut self, layout: &mut Layout, edit: &Edit, mut spared: Vec<Priority>) {
        if spared.is_empty() {
            return;
        }
        layout.solve();
        let seen = Seen::by(edit);
        spared.retain(|&it| {
            let is_moved = |claim: &&mut Claim| layout.was_taken_along(&claim.write);
            let claim = self.claims.get_mut(&it).filter(is_moved).filter(|_| !seen.names(it, false));
            claim.map(|claim| (claim.follows, claim.rests) = (false, false)).is_some()
        });
        self.review(layout, spared);
    }

    /// The lent claims whose values an edit writes again. It does not name its own writer's.
    fn rewritten_by(&self, layout: &Layout, edit: &Edit) -> Vec<Priority> {
        let claim = |op: &Op| {
            let Op::Write { shape, field, value } = op else { return None };
            let attr = layout.attr_of(shape.resolve(edit.priority()), field)?;
            let mut held =
                [layout.solver.written(attr).1].into_iter().chain(layout.slot_versions.get(&attr).copied());
            held.find(|it| self.claims.get(it).is_some_and(|it| it.is_lent && it.write.value == *value))
        };
        edit.ops.iter().filter_map(claim).collect()
    }

    fn lend(&mut self, layout: &mut Layout, claim: &Priority) {
        layout.solve();
        self.release(layout, claim);
    }

    /// A colleague's late write is no longer at stake once they have moved it themselves.
    fn forget_superseded(&mut self, layout: &Layout, edit: &Edit) {
        if self.late.is_empty() || !matches!(edit.ops.last(), Some(Op::Saw { .. })) {
            return;
        }
        let mut attrs = Vec::new();
        for op in &edit.ops {
            match op {
                Op::Write { shape, field, .. } => {
                    attrs.extend(layout.attr_of(shape.resolve(edit.priority()), field))
                }
                Op::Define { shapes, .. } => {
                    let shapes =
                        shapes.iter().filter_map(|shape| layout.shapes.find(shape.resolve(edit.priority())));
                    attrs.extend(shapes.flat_map(|shape| layout.shapes.attrs(shape)).map(|(_, attr)| attr));
                }
                _ => {}
            }
        }
        let written = attrs.into_iter().filter_map(|attr| layout.solver.group_of(attr));
        let (seen, groups) = (Seen::by(edit), FxHashSet::from_iter(written));
        let recent = self.late.len().saturating_sub(MOST_FRESH)..;
        let is_named = |it: &Stake| it.priority.writer() == edit.writer && seen.names(it.priority, false);
        let named =
            Vec::from_iter(self.late[recent.clone()].iter().filter(|it| is_named(it)).map(|it| it.priority));
        // A name may stand for several writes of a large edit, and then only the group tells which is meant.
        let is_superseded = |write: &mut Stake| {
            let is_other = |it: &Priority| *it != write.priority && it.time() == write.priority.time();
            let group = || layout.solver.group_of(layout.attr_of(write.shape, &write.field)?);
            is_named(write) && (!named.iter().any(is_other) || group().is_some_and(|it| groups.contains(&it)))
        };
        for write in Vec::from_iter(self.late.extract_if(recent, is_superseded)) {
            // What it had replaced must not pass for its writer's last word.
            let is_replaced = |it: &mut Stake| {
                (it.shape, &it.field, it.priority.writer()) == (write.shape, &write.field, edit.writer)
                    && it.priority < write.priority
            };
            self.late.extract_if(self.late.len().saturating_sub(MOST_FRESH).., is_replaced).for_each(drop);
            self.note_moved(write);
        }
    }

    pub(super) fn note_write(
        &mut self,
        layout: &Layout,
        shape: Id,
        field: &crate::Field,
        value: &crate::Value,
        priority: Priority,
    ) {
        let is_late = priority.time() <= self.latest_time && shape.with_part(0) != priority.with_part(0);
        let is_locked = self.defined_time > 0
            && layout.attr_of(shape, field).is_some_and(|attr| layout.solver.is_locked(attr));
        self.locked_out.extend(is_locked.then_some(priority));
        if is_late || self.deleted.entries.contains_key(&shape) || is_locked {
            self.late.push(Stake { shape, field: field.clone(), priority, value: value.clone() });
        }
    }

    /// A late removal may keep a colleague's write where it was, unless an own keep outranks it.
    fn note_keep(&mut self, layout: &Layout, keep: Stake) {
        let Some(write) = layout.attr_of(keep.shape, &keep.field).and_then(|attr| layout.latest_write(attr))
        else {
            return;
        };
        if self.is_own(write.priority) {
            // It may bring back a value that an own edit has replaced, or hold one that only a constraint still gave.
            let tied = || self.tied.iter().find(|it| it.is_like(&keep)).map(|it| it.priority);
            self.late.extend(
                self.former.behind(layout, &keep).or_else(tied).map(|priority| Stake { priority, ..keep }),
            );
        } else if write.value == keep.value {
            self.late.push(write);
        }
    }

    /// The claims that an edit says it has displaced.
    pub(super) fn named_by(&self, edit: &Edit) -> Vec<Priority> {
        let (here, mut named) = (edit.priority(), Vec::new());
        for op in &edit.ops {
            let Op::Saw { age_us, .. } = op else { continue };
            let time = edit.time.saturating_sub(*age_us);
            let then = self.claims.range(Priority::new(time, 0, 0)..).map(|(&claim, _)| claim);
            let then = then.take_while(|claim| claim.time() == time);
            named.extend(
                then.filter(|&claim| [false, true].iter().any(|&it| names_for(here, claim, it).contains(op))),
            );
        }
        named
    }

    /// Deals with all but the writes of a colleague's edit, before it is applied. Returns the claims that it names or frees.
    fn look_into(&mut self, layout: &mut Layout, edit: &Edit) -> Vec<Priority> {
        if !layout.is_new(edit) {
            return Vec::new();
        }
        let (here, mut named) = (edit.priority(), self.named_by(edit));
        let (mut seen, mut deletes_too) = (None, false);
        for op in &edit.ops {
            let Op::Delete { shape } = op else { continue };
            let id = shape.resolve(here);
            if self.deleted.entries.remove(&id).is_some() {
                self.found.retain(|key, _| key.shape != id);
                deletes_too = true;
            } else if let Some(shape) = layout.shapes.find(id) {
                named.extend(self.before_deletion(layout, shape, seen.get_or_insert_with(|| Seen::by(edit))));
            }
        }
        for op in &edit.ops {
            if let Op::Remove { constraint, .. } | Op::Uncheck { check: constraint } = op
                && let Some(both) = self.removed.entries.get_mut(&constraint.resolve(here))
            {
                *both = !deletes_too;
                self.reported.last = Some(constraint.resolve(here));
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
        named
    }

    /// Returns the claims on other shapes that it frees from own constraints.
    fn before_deletion(&mut self, layout: &mut Layout, shape: u32, seen: &Seen) -> Vec<Priority> {
        let (id, by) = (layout.shapes.id(shape), seen.edit.writer());
        let ties = layout.ties_unseen(shape, |it| seen.includes(it) || !self.is_own(it));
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
            ties.into_iter().for_each(|tie| self.note_tie(Cause::Overridden, id, Some(by), tie));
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

    /// A change to the constraints may free a claim anywhere, since it may keep out an own definition that is pending.
    fn notice_sources(&mut self, layout: &mut Layout) {
        for claim in self.claims.values_mut().rev().take(MOST_FRESH).filter(|claim| claim.follows) {
            layout.solve();
            if layout.fate(&claim.write) == Fate::Source {
                (claim.follows, claim.rests) = (false, false);
            }
        }
    }

    /// A colleague's definitions and checks that name a shape which an own edit deleted.
    fn note_ties_to_deleted(&mut self, layout: &Layout, edit: &Edit) {
        let mut ties = Vec::new();
        for (tie, op) in edit.parts() {
            if let Op::Define { name, shapes, .. } | Op::Check { name, shapes, .. } = op {
                let shapes = shapes.iter().map(|shape| shape.resolve(edit.priority()));
                ties.extend(
                    shapes.filter(|id| self.deleted.entries.contains_key(id)).map(|id| (id, tie, &**name)),
                );
            }
        }
        if ties.is_empty() {
            return;
        }
        let mut names = self.deleted.entries.iter().map(|(&id, it)| (id, it.remains.name.clone())).collect();
        for request in layout.restate(edit, &mut names).into_iter().flatten() {
            let Some((constraint, eq)) = tie_in(&request) else { continue };
            for &(shape, tie, _) in ties.iter().filter(|(.., name)| name == constraint) {
                // The layout's own list tells whose it is, for as long as that has the shape.
                if let Some(Grave { remains, .. }) = self.deleted.entries.get_mut(&shape)
                    && layout.casualties.graveyard.get(shape).is_none()
                {
                    remains.remake.retain(|other| tie_in(other).is_none_or(|(other, _)| other != constraint));
                    remains.remake.push(request.clone());
                }
                self.note_tie(Cause::Overwrote, shape, Some(edit.writer), (tie, eq.clone()));
            }
        }
    }
}

/// The id and text of the constraint or check that a request makes.
pub(super) fn tie_in(request: &Request) -> Option<(&String, &String)> {
    match request {
        Request::Define { constraint: name, eq: text, .. } | Request::Check { check: name, rule: text } => {
            Some((name, text))
        }
        _ => None,
    }
}
