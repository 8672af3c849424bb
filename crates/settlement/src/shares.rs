//! Dividing a corrected keep among the overdue gestures that have moved it, for the activity. No value depends on this.
//!
//! A replay comes to a removal with the constraint still there. Their writes, ties and removals upstream of it are then taken
//! back, the newest gesture first, to see what the keep would have been without each. That costs a solve for each removal and gesture.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use loft_layout::raw::{ConstraintRecord, ShapeRecord, Slot, UNWRITTEN};
use loft_layout::{Edit, Id, Layout, Op, Priority, Value, Writer};
use loft_solver::{Con, Rank};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Encoded;
use crate::deferred::Deferred;
use crate::notes::{self, Kept, Place, place_of};
use crate::upstream::adjustable;

/// The work that any cut may do, in attributes walked. It is counted alike on every server. A keep that it does not reach
/// goes whole to one gesture, in a row that [says so](crate::lost::Replaced::is_joint) if others are behind it too.
const LEAST_BUDGET: usize = 1 << 22;
/// What each op of its overdue edits adds to that.
const BUDGET_PER_OP: usize = SOLVE_WORK;
/// After one part in so many, it passes over the keeps that have come out as their authors had them, in which shares can only cancel.
const PARTS_FOR_UNCHANGED: usize = 64;
/// A cut divides no further keep once it has so many edits and writes to remember.
const MOST_NOTES: usize = 1 << 20;
/// What a solve costs, besides a sixteenth of the walk. A text counts whole, since those are solved one by one.
const SOLVE_WORK: usize = 64;

/// For some keeps, the oldest first: an edit of each gesture that has changed it, and what it was before that.
pub(crate) type Shares = BTreeMap<Place, Vec<(Priority, Kept)>>;

/// One gesture's writes of an attribute, with no other between them.
#[derive(Clone)]
struct Run {
    /// The first edit of the gesture's frames.
    gesture: Priority,
    last: Priority,
    before: (Priority, Value),
}

/// A constraint as an overdue edit found it, before removing it or deleting one of its shapes.
struct Ending {
    gesture: Priority,
    order: [Priority; 2],
    constraint: ConstraintRecord,
    /// Its shapes, since that edit or a later one may delete them.
    shapes: Encoded<ShapeRecord>,
    terms: Vec<Place>,
    /// Those of its adjustable terms.
    slots: Vec<Option<Slot>>,
}

#[derive(Clone, Default)]
pub(crate) struct Sharing {
    /// The cut's overdue edits, each with its gesture once it has been replayed.
    overdue: FxHashMap<Priority, Priority>,
    /// The removals up to this time were settled without those.
    settled_us: u64,
    /// Each writer's latest gesture, and the first edit of that.
    gestures: FxHashMap<Writer, (u32, Priority)>,
    runs: FxHashMap<Place, Box<SmallVec<[Run; 1]>>>,
    /// By each attribute that their constraints could adjust.
    endings: FxHashMap<Place, Vec<Arc<Ending>>>,
    /// Whether texts count as numbers do, as they did up to level 8.
    are_texts_cheap: bool,
    work: usize,
    op_count: usize,
    note_count: usize,
    pub shares: Shares,
}

impl Sharing {
    /// Takes in an overdue edit, given the trailing copy's bound.
    pub fn expect(&mut self, edit: &Edit, bound_us: u64, are_texts_cheap: bool) {
        if self.overdue.is_empty() {
            (self.settled_us, self.are_texts_cheap) = (bound_us, are_texts_cheap);
        }
        self.op_count += edit.ops.len();
        if self.has_room_for(1) {
            self.overdue.insert(edit.priority(), edit.priority());
        }
    }

    /// Takes in an edit that a replay is about to apply.
    pub fn note(&mut self, layout: &Layout, deferred: &Deferred, edit: &Edit) {
        let here = edit.priority();
        if !self.overdue.contains_key(&here) {
            return;
        }
        let gesture = edit.gesture().map_or(here, |gesture| {
            let latest = self.gestures.entry(edit.writer).or_insert((gesture.number, here));
            *latest = if latest.0 == gesture.number { *latest } else { (gesture.number, here) };
            latest.1
        });
        self.overdue.insert(here, gesture);
        for (last, op) in edit.parts() {
            let Op::Write { shape, field, .. } = op else { continue };
            let (place, raw) = ((shape.resolve(here), field.clone()), layout.raw());
            let attr = raw.attr_of(place.0, field).filter(|&it| !raw.is_unwritten(it));
            let written = attr.map(|attr| (attr, deferred.written(layout, attr)));
            let before =
                written.map_or((UNWRITTEN, Value::empty(field)), |(attr, it)| (it.1, raw.typed(attr, it.0)));
            let going = self.runs.get_mut(&place).and_then(|it| it.last_mut());
            if let Some(run) = going.filter(|it| it.gesture == gesture && it.last == before.0) {
                run.last = last;
            } else if self.has_room_for(1) {
                self.runs.entry(place).or_default().push(Run { gesture, last, before });
            }
        }
    }

    /// Takes in a removal that is about to set a keep of some version. `is_as_carried` if its author had that too. The layout
    /// begins and ends solved, and as it was.
    pub fn divide(
        &mut self,
        (layout, deferred): (&mut Layout, &Deferred),
        con: Con,
        [removal, version]: [Priority; 2],
        is_as_carried: bool,
    ) {
        if self.overdue.is_empty() {
            return;
        }
        let places = Vec::from_iter(adjustable(layout.raw().solver(), con).map(|it| place_of(layout, it)));
        let (id, edit) = (layout.raw().constraint_id(con), removal.with_part(0));
        let keeps = |layout: &mut Layout| {
            let own =
                layout.raw().find_constraint(id).and_then(|con| layout.raw_mut().keep_for(con, removal));
            Vec::from_iter(places.iter().map(|place| match &own {
                Some(own) if (own.shape.resolve(edit), &own.field) == (place.0, &place.1) => {
                    Some((Rank { wish: own.above.resolve(edit), lift: version }, own.value.clone()))
                }
                _ => notes::kept(layout, place),
            }))
        };
        let mut after = keeps(layout);
        self.note_ending(layout, con, [removal, version]);
        let was_settled = removal.time() <= self.settled_us && !self.overdue.contains_key(&edit);
        let is_due = was_settled && (!is_as_carried || self.work <= self.budget() / PARTS_FOR_UNCHANGED);
        let Some(steps) = is_due.then(|| self.steps_behind(layout, con)).flatten() else {
            let replaced =
                places.iter().zip(after).filter(|(place, keep)| notes::kept(layout, place) != *keep);
            return replaced.for_each(|(place, _)| _ = self.shares.remove(place));
        };
        // Ties that come and go would take each other's handles in the layout whose keeps count.
        let mut scratch = reties(&steps).then(|| layout.clone());
        scratch.iter_mut().for_each(|it| deferred.clone().make_all(it));
        let (is_scratch, layout) = (scratch.is_some(), scratch.as_mut().unwrap_or(layout));
        let (mut shares, mut undo) = (vec![Vec::new(); places.len()], Vec::new());
        for (gesture, steps) in steps.into_iter().rev() {
            undo.extend(steps.into_iter().rev().filter_map(|it| it.1.take(layout)));
            layout.solve();
            let before = keeps(layout);
            for (at, share) in shares.iter_mut().enumerate().filter(|it| before[it.0] != after[it.0]) {
                share.insert(0, (gesture, before[at].clone()));
            }
            after = before;
        }
        undo.into_iter().rev().filter(|_| !is_scratch).for_each(|it| _ = it.take(layout));
        layout.solve();
        self.shares.extend(places.into_iter().zip(shares));
    }

    /// Remembers a constraint that is about to go, if the edit that ends it is overdue.
    fn note_ending(&mut self, layout: &Layout, con: Con, [removal, version]: [Priority; 2]) {
        let Some(&gesture) = self.overdue.get(&removal.with_part(0)) else { return };
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        if !self.has_room_for(4 * solver.terms(con).count()) {
            return;
        }
        let ending = Arc::new(Ending {
            gesture,
            order: [removal, version],
            constraint: raw.constraint_record(con),
            shapes: raw.shapes_of(con).map(|it| raw.shape_record(it)).collect(),
            terms: solver.terms(con).map(|it| place_of(layout, it)).collect(),
            slots: adjustable(solver, con).map(|it| raw.slot(it)).collect(),
        });
        for place in &ending.terms[..ending.slots.len()] {
            self.endings.entry(place.clone()).or_default().push(ending.clone());
        }
    }

    /// An attribute's slot just before an overdue edit ended a constraint that could adjust it, if that is remembered.
    pub fn slot_before(&self, edit: Priority, place: &Place) -> Option<Option<Slot>> {
        let ending = self.endings.get(place)?.iter().find(|it| it.order[0].with_part(0) == edit)?;
        ending.terms.iter().zip(&ending.slots).find(|it| it.0 == place).map(|it| it.1.clone())
    }

    /// What takes each gesture back upstream of a constraint, the oldest first, if there is work left for that.
    fn steps_behind(&mut self, layout: &Layout, con: Con) -> Option<Steps> {
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        let (mut upstream, mut steps, mut met) = (BTreeSet::new(), Steps::new(), BTreeSet::new());
        let mut stack =
            self.spend(0).then(|| Vec::from_iter(solver.terms(con).map(|it| place_of(layout, it))))?;
        let mut add = |gesture, order, step| steps.entry(gesture).or_default().push((order, step));
        while let Some(place) = stack.pop() {
            if !upstream.insert(place.clone()) {
                continue;
            }
            for Run { gesture, last, before } in self.runs.get(&place).into_iter().flat_map(|it| it.iter()) {
                add(
                    *gesture,
                    [*last; 2],
                    Step::Write { place: place.clone(), of: *last, to: before.clone() },
                );
            }
            for (gesture, before) in self.shares.get(&place).into_iter().flatten() {
                let to = Some(Slot { version: Priority::default(), keep: before.clone() });
                add(*gesture, [*gesture; 2], Step::Keep { place: place.clone(), to });
            }
            let mut ties = Vec::new();
            if let Some(attr) = raw.attr_of(place.0, &place.1) {
                let computing =
                    solver.constraints_at(attr).filter(|&it| adjustable(solver, it).any(|it| it == attr));
                for con in computing.filter(|&it| met.insert(raw.constraint_id(it))) {
                    ties.push(raw.constraint_id(con));
                    stack.extend(solver.terms(con).map(|it| place_of(layout, it)));
                }
            }
            for ending in
                self.endings.get(&place).into_iter().flatten().filter(|it| met.insert(it.constraint.id))
            {
                ties.push(ending.constraint.id);
                stack.extend(ending.terms.iter().cloned());
                add(ending.gesture, ending.order, Step::Retie(ending.clone()));
            }
            for id in ties {
                self.overdue
                    .get(&id.with_part(0))
                    .into_iter()
                    .for_each(|it| add(*it, [id; 2], Step::Untie(id)));
            }
        }
        steps.values_mut().for_each(|it| it.sort_by_key(|it| it.0));
        let cloning = if reties(&steps) { layout.shape_count() / 4 } else { 0 };
        let taking = steps.values().map(Vec::len).sum::<usize>();
        let texts = upstream.iter().filter(|(_, field)| field.is_text() && !self.are_texts_cheap).count();
        let solving = SOLVE_WORK + (upstream.len() - texts) / 16 + texts;
        self.spend(cloning + taking + upstream.len() + steps.len() * solving).then_some(steps)
    }

    fn spend(&mut self, work: usize) -> bool {
        self.work = self.work.saturating_add(work);
        self.work <= self.budget() && self.has_room_for(0)
    }

    fn budget(&self) -> usize {
        self.op_count.saturating_mul(BUDGET_PER_OP).saturating_add(LEAST_BUDGET)
    }

    fn has_room_for(&mut self, notes: usize) -> bool {
        self.note_count = self.note_count.saturating_add(notes);
        self.note_count <= MOST_NOTES
    }
}

/// By gesture. Each comes with its op, and its place among that op's removals.
type Steps = BTreeMap<Priority, Vec<([Priority; 2], Step)>>;

fn reties(steps: &Steps) -> bool {
    steps.values().flatten().any(|it| matches!(it.1, Step::Untie(_) | Step::Retie(_)))
}

/// A change to one attribute's wishes, or to one constraint.
enum Step {
    /// It does nothing unless the attribute has a certain write.
    Write {
        place: Place,
        of: Priority,
        to: (Priority, Value),
    },
    Keep {
        place: Place,
        to: Option<Slot>,
    },
    Untie(Id),
    Retie(Arc<Ending>),
}

impl Step {
    /// Returns what reverses it, unless it changes a constraint.
    fn take(self, layout: &mut Layout) -> Option<Self> {
        match self {
            Self::Write { place, of, to: (priority, value) } => {
                let attr = layout.raw().attr_of(place.0, &place.1)?;
                let (raw, _) = Some(layout.raw().solver().written(attr)).filter(|it| it.1 == of)?;
                let back = layout.raw().typed(attr, raw);
                let raw = layout.raw_mut().raw_value(&place.1, &value);
                layout.raw_mut().set_write(attr, raw, priority);
                // What is unwritten is stored under another priority.
                Some(Self::Write { place, of: layout.raw().solver().written(attr).1, to: (of, back) })
            }
            Self::Keep { place, to } => {
                let attr = layout.raw().attr_of(place.0, &place.1)?;
                let back = layout.raw().slot(attr);
                layout.raw_mut().set_slot(attr, to.as_ref());
                Some(Self::Keep { place, to: back })
            }
            Self::Untie(id) => {
                layout.raw_mut().remove(id, None);
                None
            }
            Self::Retie(ending) => {
                ending.shapes.iter().for_each(|it| layout.raw_mut().merge_shape(&it));
                layout.raw_mut().insert_constraint(&ending.constraint);
                for (place, to) in ending.terms.iter().cloned().zip(ending.slots.iter().cloned()) {
                    Self::Keep { place, to }.take(layout);
                }
                None
            }
        }
    }
}
