//! Values that somebody once wrote, and that show again without being written again.
//!
//! Most kept values are nobody's work, since a constraint gave them. One that the remover had once written is theirs.
//! An edit that brings its writer's resting write back by way of a constraint names it, as one that it only ties.

use std::hash::BuildHasher;

use loft_solver::Attr;
use rustc_hash::FxBuildHasher;

use super::seen::only_ties;
use super::stakes::Stake;
use super::watch::{Claim, Latest, Watch};
use crate::{Edit, Layout, Priority, Writer, WrittenBy};

/// So many of the newest claims, and of colleagues' writes that have been moved, are looked at for a return.
const MOST_AWAITED: usize = 32;

/// The newest own writes, and the colleagues' writes that own edits replaced after they had ceased to show.
#[derive(Clone, Default)]
pub(super) struct Former(Latest<u64, Priority>);

impl Former {
    pub fn note(&mut self, write: &Stake) {
        self.0.insert(Self::key(write), write.priority);
    }

    /// The write that gave an attribute the value which a keep gives it, if it is by the same writer.
    pub fn behind(&self, keep: &Stake) -> Option<Priority> {
        self.0.entries.get(&Self::key(keep)).copied()
    }

    fn key(write: &Stake) -> u64 {
        FxBuildHasher.hash_one((write.shape, &write.field, &write.value, write.priority.writer()))
    }
}

impl Layout {
    /// An attribute's keep, with its version as the priority, unless the latest write has the same value.
    pub(super) fn keep_at_stake(&self, attr: Attr) -> Option<Stake> {
        let raw =
            self.solver.keep(attr).map(|it| it.value).filter(|&it| it != self.solver.written(attr).0)?;
        let (priority, value) = (*self.slot_versions.get(&attr)?, self.typed(attr, raw).shown());
        Some(Stake { priority, value, ..self.latest_write(attr)? })
    }
}

impl Watch {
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

    /// Claims an own keep that has brought back an own value. Solve first.
    pub(super) fn claim_keep(&mut self, layout: &Layout, attr: Attr, ticket: u64) {
        let Some(write) = layout.keep_at_stake(attr) else { return };
        if self.is_own(write.priority) && self.former.behind(&write).is_some() {
            let name = layout.shape_with(write.shape).map(|shape| shape.name().into());
            let mut claim = Claim::new(write, name, ticket);
            if claim.still_shows(layout) {
                self.claims.entry(claim.write.priority).or_insert(claim);
            }
        }
    }
}
