//! Finding the colleagues' work that an own undo has changed together with an edit that crossed it.
//!
//! An undo that removes a constraint is on no path to the values that move as a result. So this does not look for a path.
//! An edit names the work of its own writer that it moves, followers included. If such work is tied to what the undo
//! changed, and ceases to show here without being named, its author still sees it, and the undo has a share in the loss.
//!
//! An edit has **crossed** an undo if it is dated before it, or just after it and with no **receipt** for it from its writer.

use std::collections::{BTreeMap, VecDeque};

use loft_solver::Attr;
use rustc_hash::FxHashSet;

use super::Watch;
use super::others_edits::MOST_FRESH;
use super::seen::{Seen, spares_followers};
use super::stakes::{Fate, Stake, names_for, receipt_for};
use super::surprises::CROSSING_US;
use super::watch::Latest;
use crate::{Edit, Id, Layout, Op, Priority, Value, Writer, WrittenBy};

/// So many attributes around an edit are looked at.
const MOST_NEAR: usize = 1_024;
const MOST_EXPOSED: usize = 4 * MOST_NEAR;
/// So many of the latest undos are remembered, of one's own and of colleagues'.
const MOST_UNDOS: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Undos {
    /// The newest first.
    own: VecDeque<Priority>,
    /// The shapes that those have changed or untied, each with the time of the last.
    shapes: Latest<Id, u64>,
    /// The time of the latest of them that each writer has given a receipt for.
    receipts: Latest<Writer, u64>,
    /// The latest of each colleague, if no own edit has been made since.
    theirs: BTreeMap<Writer, Priority>,
    exposed: Vec<Exposed>,
}

impl Undos {
    pub fn hear(&mut self, edit: &Edit) {
        if spares_followers(edit) {
            self.theirs.retain(|_, it| it.time() + CROSSING_US >= edit.time);
            self.theirs.extend((self.theirs.len() < MOST_UNDOS).then_some((edit.writer, edit.priority())));
        }
    }

    /// The ops by which an own edit says which recent undos its author has had.
    pub fn take_receipts(&mut self, edit: &Edit) -> impl Iterator<Item = Op> + use<> {
        let (here, theirs) = (edit.priority(), std::mem::take(&mut self.theirs).into_values());
        let recent =
            theirs.filter(move |it| it.time() + CROSSING_US >= here.time() && it.writer() != here.writer());
        recent.map(move |undo| receipt_for(here, undo))
    }

    /// The time from which a colleague's edit has crossed own undos, if it has crossed any.
    fn unseen_since(&mut self, edit: &Edit) -> Option<u64> {
        let since_us = edit.time.saturating_sub(CROSSING_US);
        let latest_us = self.own.front()?.time();
        if latest_us < since_us {
            return None;
        }
        let names = edit.ops.iter().rev().take(2 * MOST_UNDOS);
        let has_receipt =
            |undo: &&Priority| names.clone().any(|op| *op == receipt_for(edit.priority(), **undo));
        if let Some(undo) = self.own.iter().filter(|it| it.time() < edit.time).find(has_receipt) {
            self.receipts.insert(edit.writer, undo.time());
        }
        let since_us = since_us.max(self.receipts.entries.get(&edit.writer).map_or(0, |it| it + 1));
        (latest_us >= since_us && self.exposed.len() < MOST_EXPOSED).then_some(since_us)
    }
}

/// A colleague's value that showed where their edit was made, as far as is known.
#[derive(Clone)]
struct Exposed {
    work: Stake,
    /// The write or keep that holds it, which is another if undo has written it back.
    holder: Priority,
}

/// The ops by which an edit says that its author saw these move.
pub(super) fn names_for_followers(edit: &Edit, followers: &[Stake]) -> Vec<Op> {
    let mut names = Vec::new();
    for [name, _] in followers.iter().map(|it| names_for(edit.priority(), it.priority, false)) {
        if !names.contains(&name) && !edit.ops.iter().rev().take(MOST_FRESH).any(|it| *it == name) {
            names.push(name);
        }
    }
    names
}

impl Layout {
    /// The shapes whose numbers an edit writes, and those that it ties or keeps.
    fn shapes_changed_by(edit: &Edit) -> impl Iterator<Item = Id> {
        let shapes = edit.ops.iter().flat_map(|op| match op {
            Op::Write { shape, value: Value::Number(_), .. } | Op::Delete { shape } => {
                std::slice::from_ref(shape)
            }
            Op::Define { shapes, .. } => shapes,
            Op::Remove { keep: Some(keep), .. } => std::slice::from_ref(&keep.shape),
            _ => &[],
        });
        shapes.map(|it| it.resolve(edit.priority()))
    }

    /// The attributes that an edit may change directly. Call it before the edit is applied.
    fn attrs_changed_by(&self, edit: &Edit) -> impl Iterator<Item = Attr> {
        let here = edit.priority();
        edit.ops.iter().flat_map(move |op| match op {
            Op::Write { shape, field, .. } => Vec::from_iter(self.attr_of(shape.resolve(here), field)),
            Op::Define { shapes, .. } => {
                let shapes = shapes.iter().filter_map(|it| self.shapes.find(it.resolve(here)));
                shapes.flat_map(|it| self.shapes.attrs(it)).map(|(_, attr)| attr).collect()
            }
            Op::Remove { constraint, keep } => {
                let terms = self.find_constraint(constraint.resolve(here)).map(|it| self.solver.terms(it));
                let kept = keep.as_ref().and_then(|it| self.attr_of(it.shape.resolve(here), &it.field));
                terms.into_iter().flatten().chain(kept).collect()
            }
            _ => Vec::new(),
        })
    }

    /// Those, and the nearest that are tied to them in any way.
    fn attrs_near(&self, edit: &Edit) -> Vec<Attr> {
        let (mut known, mut done) = (FxHashSet::default(), 0);
        let mut near =
            Vec::from_iter(self.attrs_changed_by(edit).take(MOST_NEAR).filter(|&it| known.insert(it)));
        while let Some(&attr) = near.get(done).filter(|_| near.len() < MOST_NEAR) {
            let tied = self.solver.constraints_at(attr).flat_map(|con| self.solver.terms(con));
            near.extend(tied.take(MOST_NEAR).filter(|&it| known.insert(it)));
            done += 1;
        }
        near
    }
}

impl Watch {
    /// The newest claims that follow a constraint. Solve first.
    pub(super) fn followers(&self, layout: &Layout) -> Vec<Stake> {
        let newest = self.claims.values().rev().take(MOST_FRESH).filter(|it| it.follows);
        newest.filter(|it| layout.fate(&it.write) == Fate::Follows).map(|it| it.write.clone()).collect()
    }

    /// Notes what an own edit has changed, if it is an undo.
    pub(super) fn note_own_undo(&mut self, edit: &Edit, untied: &[Id]) {
        if spares_followers(edit) {
            let Undos { own, shapes, .. } = &mut self.undos;
            own.push_front(edit.priority());
            own.truncate(MOST_UNDOS);
            let changed = Layout::shapes_changed_by(edit).chain(untied.iter().copied());
            changed.for_each(|it| shapes.insert(it, edit.time));
        }
    }

    /// Notes the work of an edit's writer around it, if it has crossed an own undo there. Returns whether so.
    /// Call it before the edit is applied.
    pub(super) fn expose_before(&mut self, layout: &mut Layout, edit: &Edit) -> bool {
        let Some(since_us) = self.undos.unseen_since(edit).filter(|_| layout.is_new(edit)) else {
            return false;
        };
        let near = layout.attrs_near(edit);
        let shapes = near.iter().map(|&it| layout.shapes.id(layout.solver.owner(it)));
        let shapes = shapes.chain(Layout::shapes_changed_by(edit));
        let undone = shapes.filter_map(|it| self.undos.shapes.entries.get(&it)).copied().max();
        let Some(undone_us) = undone.filter(|&it| it >= since_us) else { return false };
        // What it ties is within the undo's reach from now on, even if the undo has deleted the other shape.
        let tied = edit.ops.iter().filter_map(|op| match op {
            Op::Define { shapes, .. } => Some(shapes.iter().map(|it| it.resolve(edit.priority()))),
            _ => None,
        });
        tied.flatten().for_each(|it| self.undos.shapes.insert(it, undone_us));
        layout.solve();
        let found = Vec::from_iter(near.into_iter().filter_map(|it| self.work_on(layout, it, edit.writer)));
        self.undos.exposed.extend(found);
        true
    }

    /// The work of a writer that an attribute shows.
    fn work_on(&self, layout: &Layout, attr: Attr, writer: Writer) -> Option<Exposed> {
        let shown = layout.shown(attr);
        let (write, keep) = (layout.latest_write(attr), layout.keep_at_stake(attr));
        let held = write.into_iter().chain(keep.clone()).find(|it| it.value == shown)?;
        let is_meant = keep.is_none_or(|it| it.priority != held.priority)
            || self.meant_keeps.entries.contains_key(&(held.priority.with_part(0), held.shape));
        let first = match held.priority.writer() == writer && is_meant {
            true => held.priority,
            false => self.former.first_by(layout, writer, &held)?,
        };
        let is_own = self.first_own(layout, &held).is_some() && self.was_first(layout, &held, first);
        (!is_own).then_some(Exposed { holder: held.priority, work: Stake { priority: first, ..held } })
    }

    /// Forgets the work that an edit has knowingly changed, and adds its own. Call it once the edit is applied.
    pub(super) fn expose_after(&mut self, edit: &Edit, is_near_undo: bool) {
        if self.undos.exposed.is_empty() && !is_near_undo {
            return;
        }
        let (here, seen) = (edit.priority(), Seen::by(edit));
        let written = edit.parts().filter_map(|(priority, op)| match op {
            Op::Write { shape, field, value } => Some(Stake {
                shape: shape.resolve(here),
                field: field.clone(),
                priority,
                value: value.clone(),
            }),
            _ => None,
        });
        let written = Vec::from_iter(written);
        let places = FxHashSet::from_iter(written.iter().map(|it| (it.shape, &it.field)));
        self.undos.exposed.retain(|Exposed { work, holder }| {
            let is_written =
                work.priority.writer() == edit.writer && places.contains(&(work.shape, &work.field));
            !is_written && !seen.names(*holder, false) && !seen.names(work.priority, false)
        });
        if is_near_undo {
            let keeps = edit.parts().filter_map(|(priority, op)| {
                let Op::Remove { keep: Some(keep), .. } = op else { return None };
                let (shape, field, value) =
                    (keep.shape.resolve(here), keep.field.clone(), keep.value.clone());
                seen.names(priority, true).then(|| Stake { shape, field, priority: here.with_part(1), value })
            });
            let keeps = Vec::from_iter(keeps.filter(|it| !places.contains(&(it.shape, &it.field))));
            let new = written.into_iter().filter(|it| !seen.names(it.priority, false)).chain(keeps);
            let new = new.filter(|it| it.shape.with_part(0) != here).take(MOST_NEAR);
            self.undos.exposed.extend(new.map(|work| Exposed { holder: work.priority, work }));
        }
    }

    /// Solve first.
    pub(super) fn check_exposed(&mut self, layout: &mut Layout) {
        for Exposed { work, .. } in std::mem::take(&mut self.undos.exposed) {
            let is_third_partys = |it: Priority| {
                !self.is_own(it) && it.writer() != work.priority.writer() && it > work.priority
            };
            if layout.rewriter(&work).is_some() && !layout.displacer(&work).is_some_and(is_third_partys) {
                self.note_overwritten(layout, work, None);
            }
        }
    }
}
