//! Values that somebody once wrote, and that show again without being written again.
//!
//! Most kept values are nobody's work, since a constraint gave them. One that the remover had once written is theirs.
//! An edit that brings its writer's resting write back by way of a constraint names it, as one that it only ties.
//! In the same way it names each of its own removals whose keep is work.

use std::hash::BuildHasher;

use loft_solver::Attr;
use rustc_hash::FxBuildHasher;

use super::seen::{Seen, only_ties, spares_followers};
use super::stakes::{Stake, names_for};
use super::watch::{Claim, Latest, Watch};
use crate::{AttributeView, Edit, Id, Layout, Op, Priority, Writer, WrittenBy};

/// So many of the newest claims, and of colleagues' writes that have been moved, are looked at for a return.
const MOST_AWAITED: usize = 32;

/// The first write by which a writer gave an attribute a value, for own writes and those that own edits displaced.
#[derive(Clone, Default)]
pub(super) struct Former {
    writes: Latest<u64, Priority>,
    /// The hashes of their shapes' ids, for when those are deleted.
    names: Latest<Id, u64>,
}

impl Former {
    pub fn note(&mut self, layout: &Layout, write: &Stake) {
        if let Some(name) = self.name(layout, write.shape) {
            self.names.insert(write.shape, name);
        }
        if self.behind(layout, write).is_none() {
            self.writes.insert(self.key(layout, write.priority.writer(), write), write.priority);
        }
    }

    /// The write that gave an attribute the value which a keep gives it, if it is by the same writer.
    pub fn behind(&self, layout: &Layout, keep: &Stake) -> Option<Priority> {
        self.first_by(layout, keep.priority.writer(), keep)
    }

    /// The first write by which some writer gave an attribute this value.
    pub fn first_by(&self, layout: &Layout, writer: Writer, write: &Stake) -> Option<Priority> {
        self.writes.entries.get(&self.key(layout, writer, write)).copied()
    }

    /// A shape goes by its id here, so that it is still the same once undo has made it again.
    fn key(&self, layout: &Layout, writer: Writer, write: &Stake) -> u64 {
        let shape = self.name(layout, write.shape).ok_or(write.shape);
        FxBuildHasher.hash_one((shape, &write.field, &write.value, writer))
    }

    fn name(&self, layout: &Layout, shape: Id) -> Option<u64> {
        let name = layout.shape_with(shape).map(|it| FxBuildHasher.hash_one(it.given_name()));
        name.or_else(|| self.names.entries.get(&shape).copied())
    }
}

impl Layout {
    /// What has taken the place of a keep, or of a write that a keep held. A keep ranks below the time of its removal.
    pub(super) fn keeps_displacer(&mut self, write: &Stake) -> Option<Priority> {
        let attr = self.attr_of(write.shape, &write.field).filter(|&attr| self.shown(attr) != write.value)?;
        match *self.slot_versions.get(&attr)? {
            version if version == write.priority => self.solver.taken_at(attr),
            version => (version > write.priority).then_some(version),
        }
    }

    /// Whether a write or a keep shows another value, though no other has taken its place.
    pub(super) fn was_taken_along(&self, write: &Stake) -> bool {
        self.attr_of(write.shape, &write.field).is_some_and(|attr| {
            let holder = self.attribute_view(attr).kept().unwrap_or(self.solver.written(attr).1);
            self.shown(attr) != write.value && [holder, self.solver.written(attr).1].contains(&write.priority)
        })
    }

    /// An attribute's keep, with its version as the priority, unless the latest write has the same value.
    pub(super) fn keep_at_stake(&self, attr: Attr) -> Option<Stake> {
        let raw =
            self.solver.keep(attr).map(|it| it.value).filter(|&it| it != self.solver.written(attr).0)?;
        let (priority, value) = (*self.slot_versions.get(&attr)?, self.typed(attr, raw).shown());
        Some(Stake { priority, value, ..self.latest_write(attr)? })
    }
}

impl Watch {
    /// The first own write that gave an attribute this value.
    pub(super) fn first_own(&self, layout: &Layout, write: &Stake) -> Option<Priority> {
        self.writers.iter().filter_map(|&writer| self.former.first_by(layout, writer, write)).min()
    }

    /// Undo may write a value back and forth between two people. It is the work of whoever wrote it first.
    pub(super) fn was_first(&self, layout: &Layout, write: &Stake, theirs: Priority) -> bool {
        let theirs = self.former.first_by(layout, theirs.writer(), write).unwrap_or(theirs);
        self.first_own(layout, write).is_none_or(|own| own < theirs)
    }

    /// The names for those of an own edit's removals whose keeps bring back own values.
    pub(super) fn names_for_keeps(&self, layout: &Layout, edit: &Edit) -> Vec<Op> {
        let (here, mut names) = (edit.priority(), Vec::new());
        for (priority, op) in edit.parts() {
            let Op::Remove { keep: Some(keep), .. } = op else { continue };
            let kept =
                layout.attr_of(keep.shape.resolve(here), &keep.field).and_then(|it| layout.keep_at_stake(it));
            let [name, _] = names_for(here, priority, true);
            if kept.is_some_and(|it| self.first_own(layout, &it).is_some()) && !names.contains(&name) {
                names.push(name);
            }
        }
        names
    }

    /// A colleague's undo may write an own value again, not having seen that its author had replaced it.
    pub(super) fn claim_written_back(&mut self, layout: &mut Layout, edit: &Edit) {
        if !spares_followers(edit) {
            return;
        }
        for (priority, op) in edit.parts() {
            let Op::Write { shape, field, value } = op else { continue };
            let (shape, field, value) = (shape.resolve(edit.priority()), field.clone(), value.clone());
            let write = Stake { shape, field, priority, value };
            if self.first_own(layout, &write).is_some() && self.was_first(layout, &write, priority) {
                layout.solve();
                self.claim_if_source(layout, write, 0);
            }
        }
    }

    /// Claims the keeps of a colleague's edit that bring back own values.
    pub(super) fn claim_keeps_in(&mut self, layout: &mut Layout, edit: &Edit) {
        for op in &edit.ops {
            let Op::Remove { keep: Some(keep), .. } = op else { continue };
            let Some(attr) = layout.attr_of(keep.shape.resolve(edit.priority()), &keep.field) else {
                continue;
            };
            if layout.keep_at_stake(attr).is_some_and(|it| self.first_own(layout, &it).is_some()) {
                layout.solve();
                self.claim_keep(layout, attr, 0);
            }
        }
    }

    pub(super) fn note_meant_keeps(&mut self, edit: &Edit) {
        let seen = std::cell::LazyCell::new(|| Seen::by(edit));
        for (priority, op) in edit.parts() {
            if let Op::Remove { keep: Some(keep), .. } = op
                && seen.names(priority, true)
            {
                self.meant_keeps.insert((edit.priority(), keep.shape.resolve(edit.priority())), ());
            }
        }
    }

    /// The colleague's keep that holds an attribute at a value which they had once written.
    pub fn meant_keep(&self, attribute: AttributeView) -> Option<Priority> {
        let is_meant = |keep: &Priority| {
            self.meant_keeps.entries.contains_key(&(keep.with_part(0), attribute.shape().id()))
        };
        let is_written =
            |keep: &Priority| attribute.shows_its_write() && attribute.written().writer() == keep.writer();
        attribute.kept().filter(|it| attribute.is_source() && (is_meant(it) || is_written(it)))
    }

    /// The writes that a writer's next edit may bring back.
    pub(super) fn resting(&self, writer: Writer) -> Vec<Stake> {
        let newest = self.claims.values().rev().take(MOST_AWAITED);
        newest
            .filter(|it| it.rests && it.write.priority.writer() == writer)
            .map(|it| it.write.clone())
            .collect()
    }

    pub(super) fn note_moved(&mut self, write: Stake) {
        self.moved.push_front(write);
        self.moved.truncate(MOST_AWAITED);
    }

    /// Has the writes judged again that a late edit has brought back where it was made.
    pub(super) fn notice_returns(&mut self, edit: &Edit) {
        if edit.time <= self.latest_time {
            self.late.extend(self.moved.iter().filter(|it| only_ties(edit, it.priority)).cloned());
        }
    }

    /// Claims a keep, whoever made it, that has brought back an own value. Solve first.
    pub(super) fn claim_keep(&mut self, layout: &Layout, attr: Attr, ticket: u64) {
        let Some(write) = layout.keep_at_stake(attr) else { return };
        if self.first_own(layout, &write).is_some()
            && (self.is_own(write.priority) || self.was_first(layout, &write, write.priority))
        {
            self.claim_if_source(layout, write, ticket);
        }
    }

    fn claim_if_source(&mut self, layout: &Layout, write: Stake, ticket: u64) {
        let name = layout.shape_with(write.shape).map(|shape| shape.name().into());
        let mut claim = Claim { is_lent: !self.is_own(write.priority), ..Claim::new(write, name, ticket) };
        if claim.still_shows(layout) && !claim.follows {
            self.claims.entry(claim.write.priority).or_insert(claim);
        }
    }
}
