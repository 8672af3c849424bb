//! What an edit is about to displace or delete, and how much of that its author had seen.

use std::sync::Arc;

use loft_solver::{Attr, Con};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::remakes::Neighbours;
use crate::edit::PARTS_PER_OP;
use crate::forgotten::Forgotten;
use crate::{Field, Id, Layout, Op, Priority, Request, ShapeView, Value, Writer, WrittenBy, shown_values};

/// The edits that a layout had applied at some moment.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    times: Arc<FxHashMap<Writer, u64>>,
    forgotten: Forgotten,
    /// Later edits that count as seen: all of some writers, and some others.
    also: (Vec<Writer>, Arc<std::collections::BTreeSet<Priority>>),
    pub(super) spares_followers: bool,
    pub(super) brings_back: Vec<Id>,
}

impl Sight {
    /// For an undo, which has also seen all that its user has done, and the undos by which colleagues have made way.
    pub fn widened(self, own: &[Writer], overheard: &crate::Overheard) -> Self {
        Self { also: (own.into(), overheard.undos.clone()), ..self }
    }

    /// For an edit whose author has made sure that it moves no value which a colleague wrote, but for those that it names.
    /// Any other edit takes along whatever follows it, without looking.
    pub fn sparing_followers(self) -> Self {
        Self { spares_followers: true, ..self }
    }

    /// For an edit that makes some deleted shapes again, whatever values it gives them.
    pub fn bringing_back(self, shapes: Vec<Id>) -> Self {
        Self { brings_back: shapes, ..self }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    /// Whether it had an edit that `layout` has now, even if its writer was retired then, or is now. A correction is no
    /// writer's edit, and counts as had.
    pub fn includes(&self, layout: &Layout, priority: Priority) -> bool {
        let is_edit =
            || layout.writers.contains_key(&priority.writer()) || layout.forgotten.includes(priority);
        match self.times.get(&priority.writer()) {
            _ if self.also.0.contains(&priority.writer()) || self.also.1.contains(&priority.with_part(0)) => {
                true
            }
            Some(&time) => priority.time() <= time,
            None => self.forgotten.includes(priority) || !is_edit(),
        }
    }
}

/// A write, and the value that it showed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stake {
    pub shape: Id,
    pub field: Field,
    pub priority: Priority,
    pub value: Value,
}

impl Stake {
    /// Whether two writes give one attribute the same value.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.shape, &self.field, &self.value) == (other.shape, &other.field, &other.value)
    }
}

/// What has become of a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Source,
    /// Its attribute follows a constraint, to the same value.
    Follows,
    Fallen,
}

/// A shape as it was just before it was deleted.
#[derive(Clone, Default)]
pub(crate) struct Remains {
    pub name: String,
    /// Its creation, and then its constraints and checks.
    pub remake: Vec<Request>,
    /// The identities of those, if this copy saw them.
    pub ties: Vec<Id>,
    pub neighbours: Neighbours,
}

impl Remains {
    pub(super) fn shows(&self, write: &Stake) -> bool {
        let Some(Request::Create { values, .. }) = self.remake.first() else { return false };
        shown_values(values).any(|(field, value)| field == write.field.name() && *value == write.value)
    }
}

#[derive(Default)]
pub(crate) struct Stakes {
    /// What the author has seen, if that is less than the layout holds.
    pub sight: Option<Sight>,
    /// The shapes deleted, if they are wanted.
    pub remains: Option<Vec<(Id, Remains)>>,
    pub writes: Vec<Stake>,
    /// Those and the faded ones, with the values that were written.
    pub written: Vec<Stake>,
    /// The keeps that showed another value than their attribute's latest write.
    pub keeps: Vec<Stake>,
    /// The writes that are replaced but had ceased to show.
    pub faded: Vec<Stake>,
    /// The author's own writes that had been moved, and that the edit may bring back.
    pub resting: Vec<Stake>,
    /// The checks that go with deleted shapes.
    pub others: Vec<Priority>,
    /// The shapes of the constraints that are removed.
    pub untied: Vec<Id>,
    pub visited: FxHashSet<Attr>,
}

impl Stakes {
    pub fn with_remains(sight: Option<Sight>) -> Self {
        Self { sight, remains: Some(Vec::new()), ..Self::default() }
    }

    /// Notes the writes that may give way if an attribute is written or computed. Solve first.
    pub fn add(&mut self, layout: &Layout, edit: Priority, attr: Attr) {
        if !layout.solver.is_source(attr) {
            self.add_write(layout, edit, attr);
        }
        for source in layout.solver.sources_behind(attr, &mut self.visited) {
            self.add_write(layout, edit, source);
        }
    }

    /// The same for all the attributes of a shape.
    pub fn add_shape(&mut self, layout: &Layout, edit: Priority, shape: u32) {
        layout.shapes.attrs(shape).for_each(|(_, attr)| self.add(layout, edit, attr));
    }

    /// Notes a shape that is about to be deleted. Solve first.
    pub fn add_deleted(&mut self, layout: &Layout, edit: Priority, shape: u32) {
        layout.shapes.attrs(shape).for_each(|(_, attr)| self.add_write(layout, edit, attr));
        self.others.extend(layout.checks.on(shape).into_iter().map(|check| layout.checks.get(check).id));
        if let Some(remains) = &mut self.remains {
            remains.push((layout.shapes.id(shape), layout.remains(shape)));
        }
    }

    /// Notes a constraint that is about to be removed.
    pub fn add_removed(&mut self, layout: &Layout, con: Con) {
        self.untied.extend(layout.shapes_tied_by(con));
    }

    pub fn add_write(&mut self, layout: &Layout, edit: Priority, attr: Attr) {
        let Some(write) = layout.write_at_stake(edit, attr) else { return };
        self.add_keep(layout, attr);
        self.written.push(write.clone());
        if layout.solver.is_source(attr) || layout.solver.value(attr) == layout.solver.written(attr).0 {
            self.writes.push(Stake { value: layout.shown(attr), ..write });
        } else {
            self.faded.push(write);
        }
    }

    pub fn add_keep(&mut self, layout: &Layout, attr: Attr) {
        self.keeps.extend(layout.keep_at_stake(attr).filter(|keep| keep.value == layout.shown(attr)));
    }

    /// Whether the edit can have nothing to name.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
            && self.keeps.is_empty()
            && self.faded.is_empty()
            && self.resting.is_empty()
            && self.others.is_empty()
    }

    /// Leaves only the writes that have been displaced, or have come back. Solve first.
    pub fn settle(&mut self, layout: &Layout) {
        self.writes.retain(|stake| layout.fate(stake) != Fate::Source);
        self.resting.retain(|stake| layout.fate(stake) != Fate::Fallen);
        self.keeps.retain(|stake| layout.fate(stake) != Fate::Source);
    }

    /// The ops by which an edit names those that it knowingly displaced.
    pub fn names(&self, layout: &Layout, edit: Priority) -> Vec<Op> {
        let is_seen = |other: Priority| {
            other.writer() != edit.writer()
                && self.sight.as_ref().is_none_or(|sight| sight.includes(layout, other))
        };
        // A colleague may be watching a keep of this writer's that has their value.
        let keeps = self.keeps.iter().filter(|it| it.priority.with_part(0) != edit).map(|it| (it, true));
        let writes = self.writes.iter().map(|it| (it, false)).chain(keeps).filter_map(|(stake, is_keep)| {
            let only_tied = layout.fate(stake) == Fate::Follows || layout.is_kept_off(stake);
            let moves_own = || {
                stake.priority.writer() == edit.writer()
                    && (is_keep || layout.rewriter(stake) == Some(stake.priority))
            };
            (is_seen(stake.priority) || moves_own()).then_some((stake.priority, only_tied))
        });
        let others = self.others.iter().filter(|&&it| is_seen(it)).map(|&other| (other, false));
        // Its author has not changed the value of one that had ceased to show, and that may have come back unseen.
        let is_replaced = |it: &&Stake| {
            layout
                .attr_of(it.shape, &it.field)
                .is_none_or(|attr| layout.solver.written(attr).1 != it.priority)
        };
        let faded = self.faded.iter().filter(is_replaced).filter(|it| is_seen(it.priority));
        let seen = writes.chain(others).chain(self.resting.iter().chain(faded).map(|it| (it.priority, true)));
        let mut seen =
            Vec::from_iter(seen.map(|(other, only_tied)| ((other.time(), tag(other)), only_tied, other)));
        seen.sort_unstable();
        seen.dedup_by_key(|&mut (name, ..)| name);
        seen.into_iter().map(|(_, only_tied, other)| names_for(edit, other, only_tied)[0].clone()).collect()
    }
}

/// The ops by which an edit may have named an earlier write: by itself, or as stored edits do, with all of its edit.
/// `only_tied` if it left that write's value as it was, but as a follower.
pub(super) fn names_for(edit: Priority, other: Priority, only_tied: bool) -> [Op; 2] {
    tags_of(other, only_tied).map(|tag| Op::Saw { age_us: edit.time().saturating_sub(other.time()), tag })
}

/// The op by which an edit says that its author had an undo. Its tag is that of no write in the undo.
pub(super) fn receipt_for(edit: Priority, undo: Priority) -> Op {
    Op::Saw { age_us: edit.time().saturating_sub(undo.time()), tag: whole_tag(undo) ^ 0x7e }
}

pub(super) fn tags_of(write: Priority, only_tied: bool) -> [u8; 2] {
    [tag(write), whole_tag(write)].map(|tag| tag | u8::from(only_tied))
}

/// Seven bits of the writer.
fn whole_tag(write: Priority) -> u8 {
    (write.writer_number() as u8) << 1
}

/// It differs from that, and between neighbouring ops. So an edit of any size has at most eight names.
fn tag(write: Priority) -> u8 {
    whole_tag(write) ^ (0x80 | ((write.part() / PARTS_PER_OP % 8) as u8) << 4)
}

impl Layout {
    /// The edits that it has applied by now.
    pub fn sight(&self) -> Sight {
        let times = self.writers.iter().map(|(&writer, progress)| (writer, progress.time)).collect();
        Sight { times: Arc::new(times), forgotten: self.forgotten.clone(), ..Sight::default() }
    }

    /// Whoever can name a shape has seen the edit that made it, so its first values are never at stake.
    fn write_at_stake(&self, edit: Priority, attr: Attr) -> Option<Stake> {
        self.latest_write(attr).filter(|write| write.priority.with_part(0) != edit)
    }

    /// Whether a stake has the value of a keep, and the write that it stands for is still the latest and has another.
    pub(super) fn is_kept_off(&self, stake: &Stake) -> bool {
        let write = self.attr_of(stake.shape, &stake.field).and_then(|attr| self.latest_write(attr));
        write.is_some_and(|it| it.priority == stake.priority && it.value != stake.value)
    }

    /// Solve first.
    pub(super) fn fate(&self, write: &Stake) -> Fate {
        let is_kept = |attr| {
            self.attribute_view(attr).kept().is_some()
                && self.slot_versions.get(&attr) == Some(&write.priority)
        };
        let shows = |&attr: &Attr| {
            (self.solver.written(attr).1 == write.priority || is_kept(attr))
                && self.shown(attr) == write.value
        };
        match self.attr_of(write.shape, &write.field).filter(shows) {
            Some(attr) if self.solver.is_source(attr) => Fate::Source,
            Some(_) => Fate::Follows,
            None => Fate::Fallen,
        }
    }

    pub(super) fn shapes_tied_by(&self, con: Con) -> impl Iterator<Item = Id> {
        self.solver.terms(con).map(|attr| self.shapes.id(self.solver.owner(attr)))
    }

    pub(super) fn remains(&self, shape: u32) -> Remains {
        let shape = self.shape_at(shape).expect("the shape is live");
        let (mut ties, mut remake) = (Vec::new(), vec![shape.request()]);
        for (id, tie) in shape.remake_ties() {
            ties.push(id);
            remake.push(tie);
        }
        Remains { name: shape.name().into(), remake, ties, neighbours: shape.neighbours() }
    }
}

impl ShapeView<'_> {
    /// The requests that would make it again with its constraints and checks.
    pub fn remake(&self) -> Vec<Request> {
        [self.request()].into_iter().chain(self.remake_ties().map(|(_, tie)| tie)).collect()
    }

    /// Where a constraint may move it, it is the follower, so that its return moves little else.
    pub(super) fn remake_ties(&self) -> impl Iterator<Item = (Id, Request)> {
        let ties = self.constraints().map(|constraint| {
            let mut adjustable = constraint.terms().take(constraint.adjustable());
            (
                constraint.id(),
                constraint.request_for(adjustable.find(|term| term.shape().slot() == self.slot())),
            )
        });
        ties.chain(self.checks().map(|check| (check.id(), check.request())))
    }
}
