//! Making own edits through a watch, and noting what they put at stake.

use super::seen::{Seen, only_ties, spares_followers, sparing_mark};
use super::stakes::{Fate, Stake};
use super::undos::names_for_followers;
use super::watch::{Claim, Grave, MOST_TIED, Watch, restructures};
use super::{Cause, Sight, Stakes};
use crate::{Authored, Edit, Layout, MAX_NEW_OPS, Op, Refusal, Request, Writer, WrittenBy};

/// The oldest claims are given up beyond this many.
const MOST_CLAIMS: usize = 100_000;

impl Request {
    fn deletes(&self) -> bool {
        match self {
            Self::Batch(items) => items.iter().any(Self::deletes),
            _ => matches!(self, Self::Delete { .. }),
        }
    }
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
        let mut stakes = Stakes::with_remains(sight.cloned());
        stakes.resting = self.resting(writer);
        if sight.is_none() {
            // Its author has seen them follow.
            self.suspects.clear();
        }
        let start = self.lineage.start(layout, writer, now_us, request);
        if request.deletes() {
            // What has been lost on a shape is not given up by deleting it.
            self.review_all(layout);
        }
        let (mut followers, removals) = (self.followers(layout), layout.removals_in(request));
        let (mut authored, stakes) = layout.author_staking((writer, now_us, start), request, stakes)?;
        let edit = &mut authored.edit;
        layout.casualties.graveyard.add_own(edit.priority(), stakes.remains.as_deref().unwrap_or_default());
        let mut names = self.names_for_keeps(layout, edit);
        names.extend(layout.names_for_stillborn(edit));
        followers.retain(|it| layout.was_taken_along(it));
        names.extend(names_for_followers(edit, &followers));
        names.extend(self.undos.take_receipts(edit));
        names.extend(layout.marks_for_remakes(edit, sight.map_or(&[], |it| &it.brings_back)));
        names.extend(sight.is_some_and(|it| it.spares_followers).then(|| sparing_mark(edit)));
        names.truncate(MAX_NEW_OPS - edit.ops.len());
        edit.ops.extend(names);
        layout.note_remakes(edit);
        self.note_own(layout, &authored.edit, ticket, stakes, false);
        self.note_removals(removals);
        followers.iter().for_each(|it| self.release(layout, &it.priority));
        Ok(authored)
    }

    /// Puts an unsaved own edit on top of a layout that was loaded, and may hold more than its author had seen.
    /// A loss that was found before the reload is not found again.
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
                        let ties = layout.ties_unseen(shape, |it| {
                            seen.includes(it) || self.is_own(it) || self.reported.contains(it)
                        });
                        unseen.extend(ties.into_iter().map(|(tie, eq)| (id.resolve(here), tie, eq)));
                    }
                    None => {
                        self.claims.retain(|_, claim| claim.write.shape != id.resolve(here));
                        self.strays.retain(|stray| stray.shape != id.resolve(here));
                    }
                },
                Op::Remove { constraint: id, .. } | Op::Uncheck { check: id } => {
                    self.strays.retain(|stray| stray.id != id.resolve(here));
                    let con = layout.find_constraint(id.resolve(here));
                    con.into_iter().for_each(|con| stakes.add_removed(layout, con));
                }
                _ => {}
            }
        }
        self.strays.extend(layout.strays_in(edit).into_iter().filter(|it| !self.reported.contains(it.id)));
        layout.apply(edit);
        layout.solve();
        stakes.settle(layout);
        self.note_own(layout, edit, ticket, stakes, true);
        // What it moved knowingly may have fallen to the snapshot already.
        let moved = self.named_by(edit).into_iter().filter(|&claim| !only_ties(edit, claim));
        moved.collect::<Vec<_>>().iter().for_each(|claim| self.release(layout, claim));
        for (shape, tie, eq) in unseen {
            self.note_tie(Cause::Overwrote, shape, Some(tie.writer()), (tie, eq));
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
        self.made_until.insert(edit.writer, edit.time);
        self.latest_time = self.latest_time.max(edit.time);
        self.note_own_undo(edit, &stakes.untied);
        for (shape, remains) in stakes.remains.into_iter().flatten() {
            self.deleted.insert(shape, Grave { remains, by: Some(edit.writer), ticket: Some(ticket) });
        }
        let (seen, defines) = (Seen::by(edit), edit.definitions().next().is_some());
        self.defined_time = self.defined_time.max(if defines { edit.time } else { 0 });
        self.tied_time = self.tied_time.max(self.defined_time);
        self.sparing_time = self.sparing_time.max(if spares_followers(edit) { edit.time } else { 0 });
        self.restructured_time = self.restructured_time.max(restructures(edit).then_some(edit.time));
        stakes.written.iter().for_each(|write| self.former.note(layout, write));
        for write in stakes.writes {
            let other = write.priority;
            if again && self.is_own(other) && !seen.includes(other) {
                // Edits that were set aside have not seen what their own user did meanwhile.
                self.note_overridden(layout, &write, edit.writer);
            }
            // An edit names the own values that it moves. If it has not, a colleague's constraint or value has led it there.
            let is_surprise = again
                && !defines
                && other.writer() == edit.writer
                && layout.rewriter(&write) == Some(other)
                && layout.casualties.named.was_moved_in_sight(other) == Some(false);
            if !is_surprise || self.reported.may_contain(other) {
                self.release(layout, &other);
            }
            if self.is_own(other) {
                // An own write may only have repeated a colleague's value, which this edit now ties.
                if layout.is_followed_to(&write) && self.tied.iter().any(|it| it.is_like(&write)) {
                    self.tied_time = self.tied_time.max(edit.time);
                }
            } else if layout.is_followed_to(&write) {
                self.tied_time = self.tied_time.max(edit.time);
                self.tied.push_back(write);
            } else if !(seen.includes(other) || again && self.reported.contains(other)) {
                self.note_overwritten(layout, write, Some(ticket));
            }
        }
        for write in &stakes.resting {
            self.claims.entry(write.priority).and_modify(|claim| claim.is_meant = true);
        }
        stakes.keeps.iter().chain(&stakes.resting).for_each(|it| self.release(layout, &it.priority));
        for write in Vec::from_iter(stakes.faded.into_iter().filter(|it| !self.is_own(it.priority))) {
            let latest = layout.attr_of(write.shape, &write.field).and_then(|attr| layout.latest_write(attr));
            if latest.is_some_and(|it| it.priority != write.priority && it.is_like(&write)) {
                // This edit puts a colleague's value back.
                self.tied.push_back(write);
            }
        }
        self.tied.drain(..self.tied.len().saturating_sub(MOST_TIED));
        for (priority, op) in edit.parts() {
            match op {
                Op::Write { shape, field, value } if shape.resolve(here).with_part(0) != here => {
                    let shape = shape.resolve(here);
                    let write = Stake { shape, field: field.clone(), priority, value: value.clone() };
                    let fate = layout.fate(&write);
                    if fate != Fate::Fallen || again && !self.reported.contains(priority) {
                        let name = layout.shape_with(shape).map(|shape| shape.name().into());
                        let name =
                            name.or_else(|| self.graves.get(&shape).map(|it| (*it.remains.name).into()));
                        let (follows, showed) = (fate == Fate::Follows, fate != Fate::Fallen);
                        self.former.note(layout, &write);
                        self.claims
                            .insert(priority, Claim { follows, showed, ..Claim::new(write, name, ticket) });
                    }
                }
                Op::Define { shapes, .. } | Op::Check { shapes, .. } => {
                    self.named.extend(shapes.iter().map(|shape| (ticket, shape.resolve(here))));
                    self.named.drain(..self.named.len().saturating_sub(MOST_TIED));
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
            {
                if let Some(claim) = self.claims.get_mut(&layout.solver.written(attr).1) {
                    claim.still_shows(layout);
                }
                self.claim_keep(layout, attr, ticket);
            }
        }
        while self.claims.len() > MOST_CLAIMS {
            self.claims.pop_first();
        }
    }
}
