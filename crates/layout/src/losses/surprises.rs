//! Finding a colleague's write that neither of two concurrent edits meant to move, and that the two move together.
//!
//! An edit names all that it displaced where it was made. If it displaces another write here, its author had not seen
//! something on the way to that write, and where that is an own edit, this copy's user has a share in the loss.

use super::seen::Seen;
use super::stakes::{Fate, Stake};
use super::watch::restructures;
use super::{Stakes, Watch};
use crate::{Edit, Layout, Op, Priority, WrittenBy};

/// An edit that is dated up to so long after an own one may not have seen it.
pub(super) const CROSSING_US: u64 = 1_000_000;
/// A write is compared with so many of the newest claims.
const MOST_COMPARED: usize = 32;
/// Looking takes a solve in the middle of a batch. Between two reviews, those solves may change so many values.
const MOST_RIPPLED: usize = 20_000;

/// A write that an edit may displace without meaning to.
#[derive(Clone)]
pub(super) struct Suspect {
    write: Stake,
    /// Own edits from this time on may have been unseen.
    since_us: u64,
}

impl Watch {
    /// Starts to note what is at stake in a colleague's edit, before it is applied, if that is worth knowing.
    pub(super) fn stakes_in(&mut self, layout: &mut Layout, edit: &Edit) -> Option<Stakes> {
        let (here, since_us) = (edit.priority(), edit.time.saturating_sub(CROSSING_US));
        if since_us > self.latest_time || !layout.is_new(edit) {
            return None;
        }
        let mut attrs = Vec::new();
        for op in &edit.ops {
            match op {
                Op::Write { shape, field, .. } => {
                    let attr = layout.attr_of(shape.resolve(here), field);
                    let group = attr.and_then(|attr| layout.solver.group_of(attr));
                    attrs.extend(
                        attr.filter(|_| group.is_some_and(|it| self.has_worked_on(layout, it, since_us))),
                    );
                }
                Op::Define { shapes, .. } => {
                    let shapes = shapes.iter().filter_map(|shape| layout.shapes.find(shape.resolve(here)));
                    attrs.extend(shapes.flat_map(|shape| layout.shapes.attrs(shape)).map(|(_, attr)| attr));
                }
                Op::Remove { constraint, keep } => {
                    let con = layout.find_constraint(constraint.resolve(here));
                    attrs.extend(con.into_iter().flat_map(|con| layout.solver.terms(con)));
                    attrs.extend(
                        keep.as_ref().and_then(|it| layout.attr_of(it.shape.resolve(here), &it.field)),
                    );
                }
                _ => {}
            }
        }
        let is_late = edit.time <= self.latest_time;
        if attrs.is_empty() || (self.rippled > MOST_RIPPLED && !(restructures(edit) && is_late)) {
            return None;
        }
        self.rippled += layout.solve();
        let mut stakes = Stakes::default();
        attrs.into_iter().for_each(|attr| stakes.add(layout, here, attr));
        self.rippled += stakes.visited.len();
        Some(stakes)
    }

    /// Ends that, once it is applied.
    pub(super) fn suspect(&mut self, edit: &Edit, stakes: Stakes) {
        let (seen, since_us) = (Seen::by(edit), edit.time.saturating_sub(CROSSING_US));
        let (restructures, is_late) = (restructures(edit), edit.time <= self.latest_time);
        for write in stakes.writes {
            if self.is_own(write.priority) {
                continue;
            }
            if seen.names(write.priority, false) {
                if is_late && write.priority.writer() == edit.writer {
                    self.note_moved(write);
                }
                continue;
            }
            if restructures && is_late {
                self.late.push(write.clone());
            }
            // Its author has certainly seen its own write, so an own edit of any age may be what it had not seen.
            let since_us = if restructures && write.priority.writer() == edit.writer { 0 } else { since_us };
            self.suspects.push(Suspect { write, since_us });
        }
    }

    /// Whether an own edit since some time has written to a group, or may have changed it.
    fn has_worked_on(&self, layout: &Layout, group: u32, since_us: u64) -> bool {
        let claims = self.claims.range(Priority::new(since_us, 0, 0)..).rev().take(MOST_COMPARED);
        let mut attrs = claims.filter_map(|(_, it)| layout.attr_of(it.write.shape, &it.write.field));
        self.restructured_time.is_some_and(|time| time >= since_us)
            || attrs.any(|attr| layout.solver.group_of(attr) == Some(group))
    }

    /// Forgets the writes that an edit has knowingly moved.
    pub(super) fn clear_suspects(&mut self, edit: &Edit) {
        if !self.suspects.is_empty() {
            let seen = Seen::by(edit);
            self.suspects.retain(|it| !seen.names(it.write.priority, false));
        }
    }

    /// One that has come to follow a constraint stays a suspect until the next review. Solve first.
    pub(super) fn check_suspects(&mut self, layout: &Layout) {
        let (mut suspects, mut lost) = (std::mem::take(&mut self.suspects), Vec::new());
        let mut own_edits = self.own_edits_behind(layout);
        suspects.retain(|Suspect { write, since_us }| {
            let fate = layout.fate(write);
            if fate == Fate::Fallen && own_edits.newest(write).is_some_and(|edit| edit.time() >= *since_us) {
                lost.push(write.clone());
            }
            fate == Fate::Follows
        });
        drop(own_edits);
        self.suspects = suspects;
        lost.into_iter().for_each(|write| self.note_overwritten(layout, write, None));
    }
}
