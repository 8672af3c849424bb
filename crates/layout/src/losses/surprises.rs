//! Finding a colleague's write that neither of two concurrent edits meant to move, and that the two move together.
//!
//! An edit names all that it displaced where it was made. If it displaces another write here, its author had not seen
//! something on the way to that write, and where that is an own edit, this copy's user has a share in the loss.

use loft_solver::Attr;

use super::seen::Seen;
use super::stakes::{Fate, Stake, names_for};
use super::watch::restructures;
use super::{Stakes, Watch};
use crate::equation::compile;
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
        let (mut attrs, mut freed, mut forms) = (Vec::new(), Vec::new(), Vec::new());
        for op in &edit.ops {
            match op {
                Op::Write { shape, field, .. } => {
                    let attr = layout.attr_of(shape.resolve(here), field);
                    let is_near_own = |&attr: &Attr| match layout.solver.group_of(attr) {
                        Some(group) => self.has_worked_on(layout, group, since_us),
                        None => {
                            edit.time <= self.sparing_time
                                && layout.solver.constraints_at(attr).next().is_some()
                        }
                    };
                    attrs.extend(attr.filter(is_near_own));
                }
                Op::Template(template) => forms.push(compile(template).ok()),
                Op::Define { template, shapes, .. } => {
                    let Some(Some(form)) = forms.get(*template as usize) else { continue };
                    let terms = form.terms.iter().take(form.relation.adjustable());
                    attrs.extend(
                        terms.filter_map(|(slot, field)| {
                            layout.attr_of(shapes.get(*slot)?.resolve(here), field)
                        }),
                    );
                }
                Op::Remove { constraint, keep } => {
                    let con = layout.find_constraint(constraint.resolve(here));
                    freed.extend(con.into_iter().flat_map(|con| layout.solver.terms(con)));
                    attrs.extend(
                        keep.as_ref().and_then(|it| layout.attr_of(it.shape.resolve(here), &it.field)),
                    );
                }
                _ => {}
            }
        }
        let is_late = edit.time <= self.latest_time;
        if (attrs.is_empty() && freed.is_empty())
            || (self.rippled > MOST_RIPPLED && !(restructures(edit) && is_late))
        {
            return None;
        }
        self.rippled += layout.solve();
        if edit.time <= self.sparing_time && self.rippled <= MOST_RIPPLED {
            self.suspect_followers(layout, edit, attrs.iter().chain(&freed));
        }
        let mut stakes = Stakes::default();
        attrs.into_iter().for_each(|attr| stakes.add(layout, here, attr));
        for attr in freed {
            let sources = layout.solver.sources_behind(attr, &mut stakes.visited);
            sources.into_iter().for_each(|source| stakes.add_write(layout, here, source));
        }
        self.rippled += stakes.visited.len();
        Some(stakes)
    }

    /// An edit that an own sparing one had not seen may turn that towards a colleague's value which follows a constraint.
    fn suspect_followers<'a>(
        &mut self,
        layout: &Layout,
        edit: &Edit,
        changed: impl Iterator<Item = &'a Attr>,
    ) {
        let near = layout.all_after(changed.map(|&attr| layout.attribute_view(attr)));
        self.rippled += near.len();
        let writes = near
            .into_iter()
            .filter_map(|it| layout.latest_write(layout.attr_of(it.shape().id(), it.field())?));
        let following =
            Vec::from_iter(writes.filter(|it| !self.is_own(it.priority) && layout.fate(it) == Fate::Follows));
        self.suspects.extend(following.into_iter().map(|write| Suspect { write, since_us: edit.time }));
    }

    /// Ends that, once it is applied.
    pub(super) fn suspect(&mut self, layout: &mut Layout, edit: &Edit, mut stakes: Stakes) {
        let (seen, since_us) = (Seen::by(edit), edit.time.saturating_sub(CROSSING_US));
        let (restructures, is_late) = (restructures(edit), edit.time <= self.latest_time);
        if edit.ops.iter().filter(|op| matches!(op, Op::Write { .. } | Op::Define { .. })).count() > 1 {
            // One part of it may displace another.
            self.rippled += layout.solve();
            stakes.writes.extend(layout.stillborn(edit).filter(|it| !seen.names(it.priority, false)));
        }
        for write in stakes.writes {
            let was_kept = || seen.names(write.priority, true) && layout.is_kept_off(&write);
            // An edit does not name its own writer's write of the same attribute.
            let is_rewritten = write.priority.writer() == edit.writer
                && layout
                    .rewriter(&write)
                    .is_some_and(|it| it > write.priority && it.writer() == edit.writer);
            if self.is_own(write.priority) || was_kept() || is_rewritten {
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

impl Layout {
    /// The writes of the edit that was applied last whose attributes show other values. Solve first.
    fn stillborn(&self, edit: &Edit) -> impl Iterator<Item = Stake> {
        edit.parts().filter_map(|(priority, op)| {
            let Op::Write { shape, field, .. } = op else { return None };
            let write = self.latest_write(self.attr_of(shape.resolve(edit.priority()), field)?)?;
            (self.rewriter(&write) == Some(priority)).then_some(write)
        })
    }

    /// The ops by which an edit says that its author saw those fall.
    pub(super) fn names_for_stillborn(&self, edit: &Edit) -> Vec<Op> {
        let mut names = Vec::new();
        for [name, _] in self.stillborn(edit).map(|it| names_for(edit.priority(), it.priority, false)) {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        names
    }
}
