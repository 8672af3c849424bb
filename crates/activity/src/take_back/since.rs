//! What later changes have done to the values that one change altered.
//!
//! A change and all that has taken it back, undone it or redone it are one **family**. What is left of the change is the sum of
//! their distances. So nothing is taken back twice, and what a freeze once held can be taken back later.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Attr, AttributeView, Field, Id, Intent, Layout, Outset, Priority, Role, Value};
use loft_record::Step;
use loft_settlement::lost::Replaced;
use rustc_hash::FxHashMap;

use super::inverse::Inverse;
use super::sums::{would_go_otherwise, would_lead};
use super::values::goes_by_distance;
use crate::catalogue::Subject;
use crate::measure::downstream;
use crate::{ChangeId, Rewind};

/// So many are looked up sooner than a reach is walked.
const FEW_WRITES: usize = 64;

/// What has become of one value.
pub(super) struct Aftermath {
    /// What the settled layout shows, unless its shape is gone.
    pub settled: Option<Value>,
    /// How much of the change's distance has not been taken back.
    pub distance: i64,
    /// A later change that has not merely shifted it, and what that did.
    pub placed_by: Option<(ChangeId, Placing)>,
}

/// What makes a later change more than a plain shift of a value.
#[derive(Clone, Copy)]
pub(super) enum Placing {
    /// It set or tied it.
    Set,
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
    /// By origin.
    places: FxHashMap<(Id, &'a Field), usize>,
    settled: Vec<Option<Value>>,
    changes: BTreeMap<ChangeId, Later>,
    /// The writers that go on to undo something.
    undoers: BTreeSet<u64>,
    /// The values with which shapes have come back, until their deletions are reached.
    revived: BTreeMap<usize, (ChangeId, i64)>,
    /// What each was as it went, and as it came back.
    returns: BTreeMap<(usize, ChangeId), [i64; 2]>,
}

impl<'a> Since<'a> {
    pub fn new(rewind: &mut Rewind, change: ChangeId, inverse: &'a Inverse) -> Self {
        let (aims, layout) = (&inverse.difference.aims, rewind.layout());
        let places = aims.iter().enumerate().map(|(at, it)| ((it.shape.1.origin, &it.field), at)).collect();
        let settled = aims.iter().map(|it| it.value_in(layout)).collect();
        let shapes =
            Vec::from_iter(aims.iter().filter_map(|it| Some(Subject::of(layout.shape_by(it.shape.1)?.id()))));
        rewind.need(shapes);
        let own =
            Later { distances: inverse.distances.iter().copied().enumerate().collect(), ..Later::default() };
        let (undoers, revived, returns) = Default::default();
        Self { change, inverse, places, settled, changes: [(change, own)].into(), undoers, revived, returns }
    }

    /// The watched positions and sizes of some shapes.
    fn lengths_of(&self, layout: &Layout, shapes: impl Iterator<Item = Id>) -> Vec<(usize, i64)> {
        let all = shapes.filter_map(|id| layout.shape_with(id)).flat_map(|it| it.attributes());
        let length = |it: AttributeView| {
            Some((self.find(layout, it.shape().id(), it.field())?, layout.raw().solver().value(it.attr())))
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
            self.among(layout, reach)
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

    fn find(&self, layout: &Layout, shape: Id, field: &Field) -> Option<usize> {
        self.places.get(&(layout.raw().origin_of(shape), field)).copied()
    }

    fn among(&self, layout: &Layout, attrs: impl IntoIterator<Item = Attr>) -> Vec<usize> {
        let places = attrs.into_iter().map(|attr| layout.raw().place(attr));
        places.filter_map(|(slot, field)| self.find(layout, layout.raw().shape_id(slot), field)).collect()
    }

    /// Goes back past a step of another change. Most are plain shifts, which need not be measured.
    pub fn cross(&mut self, rewind: &mut Rewind, step: &Step) {
        let (id, row) = (ChangeId::of(step), &step.row);
        let later = self.changes.entry(id).or_insert_with(|| Later { role: row.role, ..Later::default() });
        if let Some(Intent::TakeBack(change)) = row.intent {
            later.takes_back = Some(ChangeId(change));
        }
        // What a thaw writes is nobody's choice.
        if self.places.is_empty() || row.only_thaws {
            return rewind.pass(step.clone());
        }
        let summed = self.behind_sums(rewind.layout_mut(), row);
        let after = rewind.layout();
        let defined = row.made().filter_map(|id| after.raw().find_constraint(id));
        let ties = defined.clone().next().is_some();
        let followers = defined.map(|con| after.raw().solver().term(con, 0));
        let mut placed = self.among(after, written(after, row).map(|it| it.1).chain(followers));
        let revived = self.lengths_of(after, row.made().filter(|&it| after.raw().origin_of(it) != it));
        self.revived.extend(revived.into_iter().map(|(at, value)| (at, (id, value))));

        // A drag goes on from where it began, whatever comes in between.
        let shift = row
            .intent
            .filter(|it| it.is_shift() && row.made().next().is_none() && id.0 > self.inverse.last_edit);
        let mut distances = Vec::new();
        // Only for what is watched is the layout sure to be as it was.
        if shift.is_some()
            && placed.len() == row.writes.len()
            && !self.undoers.contains(&id.0.writer_number())
        {
            rewind.pass(step.clone());
        } else {
            let (shifts, before) = (rewind.measure(step).shifts, rewind.layout());
            distances.extend(
                shifts.iter().filter_map(|it| Some((self.find(before, it.shape, &it.field)?, it.distance))),
            );
            placed.extend(distances.iter().map(|it| it.0));
        }
        if !self.revived.is_empty() && !row.shapes.is_empty() {
            for (at, was) in self.lengths_of(rewind.layout(), row.shapes.iter().map(|it| it.id)) {
                let revival = self.revived.remove(&at).filter(|it| it.1 != was);
                self.returns.extend(revival.map(|(by, is)| ((at, by), [was, is])));
            }
        }
        if let Some(shift) = shift {
            let before = rewind.layout();
            let solver = before.raw().solver();
            let found = written(before, row).fold(Outset::default(), |sum, (field, attr)| {
                sum.with(before.raw().shape_id(solver.owner(attr)), field, solver.value(attr))
            });
            placed = match [found.shift(), found.rough_shift()].contains(&shift) {
                true => Vec::new(),
                false => self.among(before, downstream(before, written(before, row).map(|it| it.1))),
            };
        }

        self.undoers.extend(matches!(row.role, Role::Undo | Role::Redo).then(|| id.0.writer_number()));
        let later = self.changes.entry(id).or_default();
        later.ties |= ties;
        distances.into_iter().for_each(|(at, distance)| add(&mut later.distances, at, distance));
        later.placed.extend(summed.into_iter().map(|at| (at, Placing::ThroughSum)));
        later.placed.extend(placed.into_iter().map(|at| (at, Placing::Set)));
    }

    pub fn finish(self) -> Sequel {
        let mut aftermaths = Vec::from_iter(self.settled.into_iter().map(|settled| Aftermath {
            settled,
            distance: 0,
            placed_by: None,
        }));
        let mut family = BTreeSet::new();
        for (head, ids) in families(&self.changes) {
            let members = Vec::from_iter(ids.iter().map(|id| &self.changes[id]));
            let mut left = BTreeMap::new();
            members
                .iter()
                .flat_map(|it| &it.distances)
                .for_each(|(&at, &distance)| add(&mut left, at, distance));
            if head == self.change {
                left.into_iter().for_each(|(at, distance)| aftermaths[at].distance = distance);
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
        Sequel { aftermaths, family }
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
