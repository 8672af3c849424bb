//! What later changes have done to the values that one change altered.
//!
//! A change and all that has taken it back, undone it or redone it are one **family**. How much of it is left is a matter of
//! [force](super::force).

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Attr, AttributeView, Field, Id, Intent, Layout, Priority, Role, Value};
use loft_record::Step;
use loft_settlement::lost::Replaced;

use super::force::{Remnant, remnants};
use super::inverse::Inverse;
use super::sums::{would_go_otherwise, would_lead};
use super::trail::{Trail, is_from, shift_of};
use super::values::goes_by_distance;
use super::watched::Watched;
use crate::catalogue::Subject;
use crate::measure::downstream;
use crate::{ChangeId, Error, Rewind, Shift};

/// So many are looked up sooner than a reach is walked.
const FEW_WRITES: usize = 64;

/// What has become of one value.
pub(super) struct Aftermath {
    /// What the settled layout shows, unless its shape is gone.
    pub settled: Option<Value>,
    /// How much of the change's distance is in force.
    pub distance: i64,
    /// If none is, a change that has reversed it without meaning to.
    pub overridden_by: Option<ChangeId>,
    /// A later change that has not merely shifted it, and what that did.
    pub placed_by: Option<(ChangeId, Placing)>,
}

/// What makes a later change more than a plain shift of a value.
#[derive(Clone, Copy)]
pub(super) enum Placing {
    /// It set or tied it.
    Set,
    /// It moved it from another place than it found it in.
    Unaware,
    /// It moved a sum, of which another term might have given way without the change.
    ThroughSum,
    /// It brought the shape back with another value than that had gone with.
    Returned,
    /// It is the change itself, whose distance [may be shared](Inverse::shared).
    Shared,
}

/// What has become of a change.
pub(super) struct Sequel {
    /// One for each of its aims.
    pub aftermaths: Vec<Aftermath>,
    /// The first edits of its family.
    pub family: BTreeSet<Priority>,
    /// Whether it takes the distances of plain shifts too, to tell what is in force.
    pub needs_shifts: bool,
}

/// One change. Values go by their places among the aims.
#[derive(Default)]
struct Later {
    role: Role,
    takes_back: Option<ChangeId>,
    distances: BTreeMap<usize, i64>,
    placed: BTreeMap<usize, Placing>,
    /// Whether it defined a constraint.
    ties: bool,
}

pub(super) struct Since<'a> {
    change: ChangeId,
    inverse: &'a Inverse,
    watched: Watched<'a>,
    measures_shifts: bool,
    trail: Trail,
    settled: Vec<Option<Value>>,
    changes: BTreeMap<ChangeId, Later>,
    /// The values with which shapes have come back, until their deletions are reached.
    revived: BTreeMap<usize, (ChangeId, i64)>,
    /// What each was as it went, and as it came back.
    returns: BTreeMap<(usize, ChangeId), [i64; 2]>,
}

impl<'a> Since<'a> {
    pub fn new(rewind: &mut Rewind, change: ChangeId, inverse: &'a Inverse, measures_shifts: bool) -> Self {
        let (aims, layout) = (&inverse.difference.aims, rewind.layout());
        let settled = aims.iter().map(|it| it.value_in(layout)).collect();
        let shapes =
            Vec::from_iter(aims.iter().filter_map(|it| Some(Subject::of(layout.shape_by(it.shape.1)?.id()))));
        rewind.need(shapes);
        let own =
            Later { distances: inverse.distances.iter().copied().enumerate().collect(), ..Later::default() };
        let (watched, changes) = (Watched::new(aims), [(change, own)].into());
        let (trail, revived, returns) = Default::default();
        Self { change, inverse, watched, measures_shifts, trail, settled, changes, revived, returns }
    }

    /// The watched positions and sizes of some shapes.
    fn lengths_of(&self, layout: &Layout, shapes: impl Iterator<Item = Id>) -> Vec<(usize, i64)> {
        let all = shapes.filter_map(|id| layout.shape_with(id)).flat_map(|it| it.attributes());
        let length = |it: AttributeView| {
            Some((
                self.watched.find(layout, it.shape().id(), it.field())?,
                layout.raw().solver().value(it.attr()),
            ))
        };
        all.filter(|it| goes_by_distance(it.field())).filter_map(length).collect()
    }

    /// The watched values in a step's reach, if it would have moved others without the change. It has not been crossed yet.
    fn behind_sums(&self, layout: &mut Layout, row: &Replaced) -> Vec<usize> {
        let moved = Vec::from_iter(written(layout, row).filter(|it| goes_by_distance(it.0)).map(|it| it.1));
        let (raw, span) = (layout.raw(), self.change.0..=self.inverse.last_edit.with_part(Id::MAX_PART));
        let leads = |&(attr, _): &(Attr, Priority)| {
            let write = raw.solver().written(attr).1;
            write.writer_number() == self.change.0.writer_number()
                && span.contains(&write)
                && raw.solver().is_source(attr)
        };
        let ranks = Vec::from_iter(self.ranks_near(layout, &moved).into_iter().filter(leads));
        if moved.is_empty() || would_lead(layout, &ranks) {
            return Vec::new();
        }
        let reach = downstream(layout, moved.iter().copied());
        if would_go_otherwise(layout, &moved, &reach, &ranks) {
            self.watched.among(layout, reach)
        } else {
            Vec::new()
        }
    }

    /// The old priorities of what the change wrote. Of many, it gives only those that some writes can reach.
    fn ranks_near(&self, layout: &Layout, moved: &[Attr]) -> Vec<(Attr, Priority)> {
        let (raw, ranks) = (layout.raw(), &self.inverse.ranks);
        if ranks.len() <= FEW_WRITES {
            return ranks
                .iter()
                .filter_map(|((shape, field), &old)| Some((raw.attr_of(*shape, field)?, old)))
                .collect();
        }
        let rank = |attr| {
            let (slot, field) = raw.place(attr);
            Some((attr, *ranks.get(&(raw.shape_id(slot), field.clone()))?))
        };
        downstream(layout, moved.iter().copied()).into_iter().filter_map(rank).collect()
    }

    /// Goes back past a step of another change, after the first of this.
    pub fn cross(&mut self, rewind: &mut Rewind, step: &Step) {
        let (id, row) = (ChangeId::of(step), &step.row);
        let later = self.changes.entry(id).or_insert_with(|| Later { role: row.role, ..Later::default() });
        if let Some(Intent::TakeBack(change)) = row.intent {
            later.takes_back = Some(ChangeId(change));
        }
        rewind.need(row.restores().map(|it| Subject::edit(it.with_part(0))));
        // What a thaw writes is nobody's choice.
        if self.watched.is_empty() || row.only_thaws() {
            return rewind.pass(step.clone());
        }
        let summed = self.behind_sums(rewind.layout_mut(), row);
        let after = rewind.layout();
        let defined = row.made().filter_map(|id| after.raw().find_constraint(id));
        let ties = defined.clone().next().is_some();
        let followers = defined.map(|con| after.raw().solver().term(con, 0));
        let mut placed = self.watched.among(after, written(after, row).map(|it| it.1).chain(followers));
        let revived = self.lengths_of(after, row.made().filter(|&it| after.raw().origin_of(it) != it));
        self.revived.extend(revived.into_iter().map(|(at, value)| (at, (id, value))));

        // A drag goes on from where it began, whatever comes in between.
        let is_shift = shift_of(row).is_some() && id.0 > self.inverse.last_edit;
        let distances = self.follow(rewind, step, is_shift);
        placed.extend(distances.iter().map(|it| it.0));
        if !self.revived.is_empty() && !row.shapes.is_empty() {
            for (at, was) in self.lengths_of(rewind.layout(), row.shapes.iter().map(|it| it.id)) {
                let revival = self.revived.remove(&at).filter(|it| it.1 != was);
                self.returns.extend(revival.map(|(by, is)| ((at, by), [was, is])));
            }
        }
        if is_shift {
            let before = rewind.layout();
            placed = match is_from(before, row) {
                true => Vec::new(),
                false => self.watched.among(before, downstream(before, written(before, row).map(|it| it.1))),
            };
        }
        rewind.need(self.trail.await_grounds(step).map(|it| Subject::edit(it.0)));

        let later = self.changes.entry(id).or_default();
        later.ties |= ties;
        distances.into_iter().for_each(|(at, distance)| add(&mut later.distances, at, distance));
        later.placed.extend(summed.into_iter().map(|at| (at, Placing::ThroughSum)));
        let how = if is_shift { Placing::Unaware } else { Placing::Set };
        later.placed.extend(placed.into_iter().map(|at| (at, how)));
    }

    /// Takes in a step of the change itself, given its shifts and the layout that it found.
    pub fn note_own(&mut self, step: &Step, before: &Layout, shifts: &[Shift]) {
        self.trail.note(step, before, &self.watched, Some(&self.watched.distances(before, shifts)));
    }

    /// Goes on back to what later steps were worked out from, and to the changes that they took back.
    pub fn reach_grounds(&mut self, rewind: &mut Rewind) -> Result<(), Error> {
        while let Some(time_us) = self.trail.awaited_us()
            && let Some(step) = rewind.next_step_since(time_us)?
        {
            let is_awaited = self.trail.awaits(ChangeId::of(&step));
            if step.row.only_thaws() {
                rewind.pass(step);
                continue;
            }
            self.follow(rewind, &step, shift_of(&step.row).is_some());
            rewind.need(
                is_awaited.then(|| self.trail.await_grounds(&step)).flatten().map(|it| Subject::edit(it.0)),
            );
        }
        Ok(())
    }

    /// Goes back past a step, and says how far it moved the values. Most are plain shifts, which need not be measured.
    fn follow(&mut self, rewind: &mut Rewind, step: &Step, is_shift: bool) -> Vec<(usize, i64)> {
        let after = rewind.layout();
        // Only for what is watched is the layout sure to be as it was.
        let is_plain = is_shift
            && !self.measures_shifts
            && !self.trail.may_be_reversed(ChangeId::of(step))
            && step.row.writes.iter().all(|it| self.watched.find(after, it.0, &it.1).is_some());
        let shifts = (!is_plain).then(|| rewind.measure(step).shifts);
        if is_plain {
            rewind.pass(step.clone());
        }
        let before = rewind.layout();
        let distances = shifts.map(|it| self.watched.distances(before, &it));
        self.trail.note(step, before, &self.watched, distances.as_deref());
        distances.unwrap_or_default()
    }

    pub fn finish(self) -> Sequel {
        let (remnants, is_plain) = remnants(&self.trail, self.change, self.settled.len());
        let aftermath = |(settled, Remnant { distance, overridden_by })| Aftermath {
            settled,
            distance,
            overridden_by,
            placed_by: None,
        };
        let mut aftermaths = Vec::from_iter(self.settled.into_iter().zip(remnants).map(aftermath));
        let mut family = BTreeSet::new();
        for (head, ids) in families(&self.changes) {
            let members = Vec::from_iter(ids.iter().map(|id| &self.changes[id]));
            let mut left = BTreeMap::new();
            members
                .iter()
                .flat_map(|it| &it.distances)
                .for_each(|(&at, &distance)| add(&mut left, at, distance));
            if head == self.change {
                family.extend(ids.iter().map(|id| id.0));
                continue;
            }
            // A take-back goes by distances too, but a tie that it brings back pulls a value from anywhere.
            for (id, later) in ids.iter().zip(&members).filter(|it| it.1.ties) {
                for at in later.distances.keys().filter(|at| left[at] != 0) {
                    aftermaths[*at].placed_by = Some((*id, Placing::Set));
                }
            }
            let is_reversed = members.len() % 2 == 0 || members[0].role == Role::Cancel;
            for (&at, &how) in members[0].placed.iter().filter(|_| members[0].takes_back.is_none()) {
                if !is_reversed || left.get(&at).is_some_and(|&it| it != 0) {
                    aftermaths[at].placed_by = Some((head, how));
                }
            }
        }
        // Once it has been taken back, a value that is no sum of distances has been chosen anew by any other take-back.
        let last = family.last().copied().map(ChangeId).filter(|&it| it != self.change);
        let others = last.into_iter().flat_map(|last| self.changes.range(last..).skip(1));
        for (&id, later) in others.filter(|it| it.1.takes_back.is_some()) {
            let chosen =
                later.placed.keys().filter(|&&at| !goes_by_distance(&self.inverse.difference.aims[at].field));
            chosen.for_each(|&at| _ = aftermaths[at].placed_by.get_or_insert((id, Placing::Set)));
        }
        // A shape that has come back without what was left of the change has had that taken back.
        let mut credits = BTreeMap::new();
        for (&(at, by), &[was, is]) in &self.returns {
            let offset = is.saturating_sub(was);
            // Otherwise it may lack a colleague's move of the same length instead.
            let is_meant =
                self.inverse.difference.aims[at].to == Value::Number(is) || family.range(..by.0).count() > 1;
            let kin = self.changes.range(..by).filter(|it| family.contains(&it.0.0));
            let distances = kin.filter_map(|it| it.1.distances.get(&at)).chain(credits.get(&at));
            if is_meant && distances.fold(offset, |sum, &it| sum.saturating_add(it)) == 0 {
                add(&mut credits, at, offset);
                aftermaths[at].distance = aftermaths[at].distance.saturating_add(offset);
            } else {
                aftermaths[at].placed_by.get_or_insert((by, Placing::Returned));
            }
        }
        for &at in &self.inverse.shared {
            aftermaths[at].placed_by.get_or_insert((self.change, Placing::Shared));
        }
        let needs_shifts = self.trail.lacks_shifts && (self.trail.is_contested || !is_plain);
        Sequel { aftermaths, family, needs_shifts }
    }
}

fn written<'a>(layout: &'a Layout, row: &'a Replaced) -> impl Iterator<Item = (&'a Field, Attr)> {
    row.writes.iter().filter_map(|(shape, field, _)| Some((field, layout.raw().attr_of(*shape, field)?)))
}

fn add(distances: &mut BTreeMap<usize, i64>, at: usize, distance: i64) {
    let sum = distances.entry(at).or_default();
    *sum = sum.saturating_add(distance);
}

/// Each family by its first change, which is its first member. An undo does not say what it undoes: that is its writer's
/// latest change that went just as far the other way.
fn families(changes: &BTreeMap<ChangeId, Later>) -> BTreeMap<ChangeId, Vec<ChangeId>> {
    let (mut heads, mut families) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut undoable = BTreeMap::<u64, Vec<ChangeId>>::new();
    for (&id, later) in changes {
        let own = undoable.entry(id.0.writer_number()).or_default();
        let is_opposite = |other: &ChangeId| {
            later.distances.iter().all(|(at, distance)| changes[other].distances.get(at) == Some(&-distance))
        };
        let is_undo = matches!(later.role, Role::Undo | Role::Redo) && !later.distances.is_empty();
        let undone = is_undo.then(|| own.iter().rposition(is_opposite)).flatten().map(|at| own.remove(at));
        own.push(id);
        let head = later.takes_back.or(undone).and_then(|it| heads.get(&it).copied()).unwrap_or(id);
        heads.insert(id, head);
        families.entry(head).or_default().push(id);
    }
    families
}
