//! What each gesture replaced, so that a layout can be taken back to before it. No computed value is kept.
//!
//! An edit gives a row only for what its gesture had not replaced already in this cut, so a drag gives one for each cut,
//! however many frames it has. It gives another wherever a colleague's write, tie or removal has come in between, and when its role changes.
//! So the rows after any cut take the layout back to exactly that cut.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use loft_layout::raw::{CheckRecord, ConstraintRecord, RAISED, ShapeRecord, Slot, UNWRITTEN};
use loft_layout::{
    Closing, Edit, Field, Freeze, Id, Intent, Key, Layout, Op, Priority, Role, Template, Value, Writer,
    WrittenBy,
};
use loft_solver::Attr;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::causes::Cause;
use super::retied::Retied;
use crate::Encoded;
use crate::notes::{self, Kept, Place};

/// Beyond this many writers, the gestures of the half that have been quiet longest count as ended.
const MOST_WRITERS: usize = 8_192;
/// Before level 7, a cut's rows were in memory until it ended. So past this size, it drops them.
pub(super) const MOST_BYTES_IN_A_CUT: usize = 128 << 20;

type Write = (Priority, Value);

/// What one edit of a gesture replaced, in the order of settlement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    /// The priority of its gesture's first edit, which identifies the change.
    pub change: Priority,
    /// Its own.
    pub edit: Priority,
    /// What its gesture is for, as of this edit.
    pub role: Role,
    /// The write that each attribute had, if it had one. Those that a freeze put back are among them.
    pub writes: Vec<(Id, Field, Option<Write>)>,
    /// The keep slots of the attributes that its removals may have kept.
    pub keeps: Encoded<(Id, Field, Option<Slot>)>,
    /// The shapes that it deleted.
    pub shapes: Encoded<ShapeRecord>,
    /// The constraints that it took away.
    pub constraints: Encoded<ConstraintRecord>,
    checks: Vec<EndedCheck>,
    /// The identities of whatever it made are among these.
    made: Option<Range<Priority>>,
    /// The import that it showed, unless that was rejected.
    pub raised: Option<Import>,
    /// What its author meant by it. The row of a shift has all that its edit wrote, to be checked against that.
    pub intent: Option<Intent>,
    /// Whether a freeze is among what it made. That may bear on any shape.
    pub freezes: bool,
    /// The freezes that it ended.
    pub thawed: Vec<(Id, Arc<Freeze>)>,
    nature: Nature,
}

/// The first two are stored as a `bool` is, which level 7 has in this place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Nature {
    Plain,
    OnlyThaws,
    /// It needs level 8.
    Joint,
    /// It brings back this write and perhaps later ones, which were lost. That needs level 9.
    Restores(Priority),
}

/// What was behind a curtain as that was raised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    /// From the curtain to the edit that raised it.
    span: Range<Priority>,
    /// How many shapes.
    pub shapes: usize,
    /// How many constraints and checks.
    pub ties: usize,
}

impl Import {
    fn raised_by(layout: &Layout, edit: &Edit) -> Option<Self> {
        let (raw, span) = (layout.raw(), layout.curtain_of(edit.writer)?.id..edit.priority());
        let import = Self { span, shapes: 0, ties: 0 };
        let shapes = raw.hidden_shapes().filter(|&it| import.covers(raw.shape_id(it))).count();
        let checks = raw.hidden_checks().map(|it| raw.check_id(it));
        let ties = raw.constraints().map(|it| raw.constraint_id(it)).chain(checks);
        Some(Self { shapes, ties: ties.filter(|&it| import.covers(it)).count(), ..import })
    }

    /// Whether something was part of it.
    pub fn covers(&self, id: Id) -> bool {
        id.writer() == self.span.start.writer() && self.span.start < id && id < self.span.end
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct EndedCheck {
    id: Id,
    name: String,
    rule: Template,
    shapes: Vec<Id>,
    gap: i64,
}

/// A writer's latest gesture.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Latest {
    number: u32,
    role: Role,
    first: Priority,
    last_us: u64,
}

/// The gestures that may go on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Gestures {
    latest: BTreeMap<Writer, Latest>,
    /// Each writer's first edit in the cut in hand, of those that name a gesture.
    #[serde(skip)]
    firsts: FxHashMap<Writer, Priority>,
    #[serde(skip)]
    retied: Retied,
    /// The change and the role of each overdue edit in it.
    #[serde(skip)]
    overdue: BTreeMap<Priority, (Priority, Role)>,
    /// The same for its undos, at level 7.
    #[serde(skip)]
    undos: BTreeMap<Priority, (Priority, Role)>,
    /// From level 9, the slots in the row of each edit that has ended constraints after an overdue edit, and in its turn.
    #[serde(skip)]
    removals: BTreeMap<Priority, Encoded<(Id, Field, Option<Slot>)>>,
    /// Whether the layout has every shape that the edit in hand writes.
    #[serde(skip)]
    pub has_found_all: bool,
}

impl Gestures {
    /// Takes in the ties that an edit makes and ends, if a colleague's gesture may go on after it.
    pub fn note_ties(&mut self, edit: &Edit, row: &Replaced) {
        if self.firsts.keys().any(|&writer| writer != edit.writer) {
            let tied = edit
                .ops
                .iter()
                .flat_map(|op| if let Op::Define { shapes, .. } = op { &shapes[..] } else { &[] });
            let untied = row.constraints.iter().flat_map(|it| it.shapes);
            self.retied.note(row.edit, tied.map(|it| it.resolve(row.edit)).chain(untied));
        }
    }

    /// The row for an edit that is about to be settled. `written` gives an attribute's write, which may not be in the layout yet.
    pub fn row(
        &mut self,
        layout: &Layout,
        edit: &Edit,
        is_overdue: bool,
        [is_at_level_6, is_at_level_9]: [bool; 2],
        written: impl Fn(Attr) -> (i64, Priority),
    ) -> Option<Replaced> {
        let (change, role, has_turned) = self.follow(edit);
        let makes = edit.ops.iter().any(|op| op.makes_something() && !matches!(op, Op::Post(_)));
        let (here, made) = (edit.priority(), makes.then(|| edit.span()));
        let own_from =
            if change == here { here } else { change.max(*self.firsts.get(&edit.writer).unwrap_or(&here)) };
        // A sequel repeats what is settled, so a keep that changes is put down to the lost edits that came with it.
        let is_repeat = !is_at_level_6 && !self.overdue.is_empty() && crate::is_sequel(edit);
        self.overdue.extend((is_overdue && !is_repeat).then_some((here, (change, role))));
        let mut row = Replaced { made, ..Replaced::nothing(change, here, role) };
        let (mut ended, mut rewritten) = (FxHashSet::default(), SmallVec::<[_; 4]>::new());
        let with_write = |(shape, field): Place| {
            let attr = layout.raw().attr_of(shape, &field).filter(|&it| !layout.raw().is_unwritten(it));
            (shape, field, attr.map(|attr| (written(attr).1, layout.raw().typed(attr, written(attr).0))))
        };
        self.has_found_all = true;
        for ((priority, op), slot) in edit.parts().zip(layout.raw().written_shapes(edit)) {
            match op {
                Op::Write { shape, field, .. } => {
                    self.has_found_all &= slot.is_some();
                    let (shape, Some(slot)) = (shape.resolve(here), slot) else { continue };
                    let attr = layout.raw().attr(slot, field).filter(|&it| !layout.raw().is_unwritten(it));
                    let old = attr.map(|attr| (attr, written(attr)));
                    let is_own =
                        |old: Priority| old.writer_number() == here.writer_number() && old >= own_from;
                    if old.is_none_or(|(_, (_, old))| old < priority && !is_own(old)) {
                        let old = old.map(|(attr, (raw, old))| (old, layout.raw().typed(attr, raw)));
                        row.writes.push((shape, field.clone(), old));
                    } else if let Some(old) = old.filter(|(_, (_, old))| *old < priority) {
                        rewritten.push((shape, field, old));
                    }
                }
                Op::Freeze(freeze) => {
                    row.freezes = true;
                    row.writes.extend(freeze.overrules(layout, here).into_iter().map(with_write));
                }
                Op::Thaw(thaw) => {
                    let raw = layout.raw();
                    row.writes.extend(raw.thawed_values(thaw).into_iter().map(|it| with_write((it.0, it.1))));
                    let ended = raw.freezes().filter(|(id, _)| thaw.ended().any(|it| it == *id));
                    row.thawed.extend(ended.map(|(id, freeze)| (id, freeze.clone())));
                }
                Op::Intent(intent) => row.intent = Some(*intent),
                Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } => {
                    row.end_tie(layout, tie.resolve(here), &mut ended)
                }
                Op::Delete { shape } => {
                    let Some(shape) =
                        layout.shape_with(shape.resolve(here)).filter(|it| ended.insert(it.id()))
                    else {
                        continue;
                    };
                    let constraints = layout
                        .raw()
                        .constraints_on(shape.slot())
                        .into_iter()
                        .map(|it| layout.raw().constraint_id(it));
                    for tie in constraints.chain(shape.checks().map(|it| it.id())) {
                        row.end_tie(layout, tie, &mut ended);
                    }
                    row.shapes.push(&layout.raw().shape_record(shape.slot()));
                }
                Op::Define { name, .. } if **name == *RAISED => row.raised = Import::raised_by(layout, edit),
                _ => {}
            }
        }
        let last_frame = rewritten.iter().map(|&(_, _, (_, (_, old)))| old).min();
        let dragged = rewritten.iter().map(|&(_, _, (attr, _))| attr);
        if row.intent.is_some_and(|it| it.is_shift()) && !row.writes.is_empty()
            || last_frame.is_some_and(|since| self.retied.is_reached(layout, dragged, since))
        {
            for (shape, field, (attr, (raw, old))) in rewritten {
                row.writes.push((shape, field.clone(), Some((old, layout.raw().typed(attr, raw)))));
            }
        }
        if !ended.is_empty() || edit.removals().next().is_some() {
            row.note_passing_ties(layout, edit, is_at_level_9);
        }
        let is_remark = |op: &Op| {
            matches!(
                op,
                Op::Start { .. }
                    | Op::Heard { .. }
                    | Op::Gesture(_)
                    | Op::Names(_)
                    | Op::Close { .. }
                    | Op::HadRulings(_)
            )
        };
        let only_thaws = !row.thawed.is_empty()
            && !is_overdue
            && edit.ops.iter().all(|op| matches!(op, Op::Thaw(_)) || is_remark(op));
        row.nature = if only_thaws { Nature::OnlyThaws } else { Nature::Plain };
        let replaces_nothing =
            row.writes.is_empty() && row.keeps.is_empty() && row.thawed.is_empty() && ended.is_empty();
        (has_turned || row.made.is_some() || !replaces_nothing).then_some(row)
    }

    /// Adds to an edit's row what level 9 has. A take-back has one though it is outranked, since it may yet be restored.
    pub fn complete(&mut self, row: Option<Replaced>, edit: &Edit) -> Option<Replaced> {
        let here = edit.priority();
        let outranked = || {
            let &(change, role) = self.overdue.get(&here)?;
            let takes_back =
                |op: &Op| if let Op::Intent(it @ Intent::TakeBack(_)) = op { Some(*it) } else { None };
            let intent = Some(edit.ops.iter().find_map(takes_back)?);
            Some(Replaced { intent, ..Replaced::nothing(change, here, role) })
        };
        let row = row.or_else(outranked);
        if !self.overdue.is_empty() {
            drop(self.removals.split_off(&here));
            self.removals.extend(
                row.iter().filter(|it| !it.constraints.is_empty()).map(|it| (here, it.keeps.clone())),
            );
        }
        let restored = |op: &Op| match *op {
            Op::Close { key: Key::Work(write), closing: Closing::Restored } => Some(write),
            _ => None,
        };
        row.map(|row| match edit.ops.iter().filter_map(restored).min() {
            Some(write) => Replaced { nature: Nature::Restores(write), ..row },
            None => row,
        })
    }

    /// Leaves out the keeps of the cut's own removals. What led up to one has its ripple in its own rows, since the constraint
    /// was still there. So the removal's row leads straight to the right keep.
    pub fn leave_to_removals(&self, layout: &Layout, keeps: &mut BTreeMap<Place, Kept>) {
        for (&edit, slots) in &self.removals {
            for place in slots.iter().map(|(shape, field, _)| (shape, field)) {
                let is_its = |new: &Kept| {
                    [new, &notes::kept(layout, &place)]
                        .into_iter()
                        .flatten()
                        .any(|it| it.0.lift.with_part(0) == edit)
                };
                if keeps.get(&place).is_some_and(is_its) {
                    keeps.remove(&place);
                }
            }
        }
    }

    /// A removal's row has its slots as earlier removals of the cut left them, by their authors' keeps. This gives it those that the
    /// replay `found` instead.
    pub fn amend_removal(
        &self,
        row: &mut Replaced,
        found: impl Fn(Priority, &Place) -> Option<Option<Slot>>,
    ) {
        let is_of_this_cut = |slot: &Option<Slot>| {
            let keep = slot.as_ref().and_then(|it| it.keep.as_ref());
            keep.is_some_and(|it| self.removals.contains_key(&it.0.lift.with_part(0)))
        };
        let amended = |(shape, field, slot): (Id, Field, Option<Slot>)| {
            let found = found(row.edit, &(shape, field.clone()));
            (shape, field, found.filter(|it| is_of_this_cut(it) || is_of_this_cut(&slot)).unwrap_or(slot))
        };
        if self.removals.len() > 1 && self.removals.contains_key(&row.edit) {
            row.keeps = row.keeps.iter().map(amended).collect();
        }
    }

    /// The rows for the keeps that a cut's overdue edits and undos have changed, before the layout has those. A keep is put
    /// down to the overdue edit that it ranks at, or that carried the one which it replaces, or that is its removal, or else
    /// to its entry in `causes`. Failing all those, it goes to the last one up to its removal.
    pub(super) fn rows_for_keeps(
        &self,
        layout: &Layout,
        keeps: &BTreeMap<Place, Kept>,
        causes: &FxHashMap<Place, Cause>,
        is_at_level_6: bool,
    ) -> Vec<Replaced> {
        let (overdue, mut rows) = (&self.overdue, BTreeMap::new());
        for (place @ (shape, field), new) in keeps {
            let old = notes::kept(layout, place);
            let Some((rank, _)) = new.as_ref().or(old.as_ref()).filter(|_| *new != old) else { continue };
            let carrier = old.as_ref().filter(|_| !is_at_level_6).map(|(rank, _)| rank.lift);
            let cause =
                [rank.wish].into_iter().chain(carrier).find_map(|it| overdue.get_key_value(&it.with_part(0)));
            let upstream = causes.get(place).filter(|_| !overdue.contains_key(&rank.lift.with_part(0)));
            let cause = cause.or_else(|| overdue.get_key_value(&upstream?.edit));
            let cause = self.undos.get_key_value(&rank.wish.with_part(0)).or(cause);
            let cause = cause.or(overdue.range(..=rank.lift).next_back()).or(overdue.last_key_value());
            let Some((&edit, &(change, role))) = cause else { continue };
            let slot = layout.raw().attr_of(*shape, field).and_then(|attr| layout.raw().slot(attr));
            let is_joint = upstream.is_some_and(|it| it.changes.iter().any(|&other| other != change));
            let nature = if is_joint { Nature::Joint } else { Nature::Plain };
            let new = || Replaced { nature, ..Replaced::nothing(change, edit, role) };
            let row = rows.entry((edit, is_joint)).or_insert_with(new);
            row.keeps.push(&(*shape, field.clone(), slot));
        }
        rows.into_values().collect()
    }

    /// The change of one of the cut's overdue edits.
    pub fn change_of_overdue(&self, edit: Priority) -> Option<Priority> {
        self.overdue.get(&edit).map(|it| it.0)
    }

    /// An empty row for one of the cut's overdue edits.
    pub fn row_of_overdue(&self, edit: Priority) -> Option<Replaced> {
        self.overdue.get(&edit).map(|&(change, role)| Replaced::nothing(change, edit, role))
    }

    pub fn end_cut(&mut self) {
        (self.overdue, self.undos, self.firsts, self.retied, self.removals) = Default::default();
    }

    /// The first edit of the gesture that the edit in hand is part of.
    pub fn change_of(&self, edit: &Edit) -> Priority {
        edit.gesture().and(self.latest.get(&edit.writer)).map_or(edit.priority(), |it| it.first)
    }

    /// Notes that the edit in hand may give way.
    pub fn note_undo(&mut self, edit: &Edit) {
        let role = edit.gesture().map_or(Role::Undo, |it| it.role);
        self.undos.insert(edit.priority(), (self.change_of(edit), role));
    }

    /// The change that an edit is part of, its role, and whether that differs from the edit's before it.
    fn follow(&mut self, edit: &Edit) -> (Priority, Role, bool) {
        let Some(gesture) = edit.gesture() else { return (edit.priority(), Role::Do, false) };
        self.firsts.entry(edit.writer).or_insert(edit.priority());
        if self.latest.len() >= MOST_WRITERS {
            let mut times = Vec::from_iter(self.latest.values().map(|it| it.last_us));
            let (_, &mut middle_us, _) = times.select_nth_unstable(MOST_WRITERS / 2);
            self.latest.retain(|_, it| it.last_us > middle_us);
        }
        let earlier = self.latest.get(&edit.writer).filter(|it| it.number == gesture.number).copied();
        let first = earlier.map_or(edit.priority(), |it| it.first);
        self.latest.insert(
            edit.writer,
            Latest { number: gesture.number, role: gesture.role, first, last_us: edit.time },
        );
        (first, gesture.role, earlier.is_some_and(|it| it.role != gesture.role))
    }
}

impl Replaced {
    fn nothing(change: Priority, edit: Priority, role: Role) -> Self {
        let (writes, keeps, shapes, constraints, checks, made, raised, intent, freezes, thawed) =
            Default::default();
        Self {
            change,
            edit,
            role,
            writes,
            keeps,
            shapes,
            constraints,
            checks,
            made,
            raised,
            intent,
            freezes,
            thawed,
            nature: Nature::Plain,
        }
    }

    /// The row for a settled constraint that is about to be rejected, as one may be after a fork. It goes on with its edit.
    pub(super) fn rejecting(layout: &Layout, constraint: Id) -> Self {
        let mut row = Self::nothing(constraint.with_part(0), constraint, Role::Do);
        row.end_tie(layout, constraint, &mut FxHashSet::default());
        row
    }

    /// Whether it ended freezes and did nothing else, and was not overdue. Then it has moved nothing, however much it wrote.
    pub fn only_thaws(&self) -> bool {
        self.nature == Nature::OnlyThaws
    }

    /// Whether other gestures of its cut are behind the keeps that it corrects, and their shares were not told apart.
    pub fn is_joint(&self) -> bool {
        self.nature == Nature::Joint
    }

    /// The earliest of the lost writes that it brought back, if it did.
    pub fn restores(&self) -> Option<Priority> {
        if let Nature::Restores(write) = self.nature { Some(write) } else { None }
    }

    /// Identities, the newest first, among which are those of all that it made.
    pub fn made(&self) -> impl Iterator<Item = Id> + Clone {
        self.made.iter().flat_map(|span| {
            let parts = (span.start.part()..span.end.part()).step_by(Priority::PARTS_PER_OP as usize);
            parts.rev().map(|it| span.start.with_part(it))
        })
    }

    /// The checks that it took away, each with its shapes.
    pub fn checks(&self) -> impl Iterator<Item = (Id, &[Id])> {
        self.checks.iter().map(|check| (check.id, &check.shapes[..]))
    }

    /// The constraints and checks that it took away, each with its shapes.
    pub fn ties(&self) -> impl Iterator<Item = (Id, SmallVec<[Id; 2]>)> {
        let checks = self.checks().map(|(id, shapes)| (id, shapes.into()));
        self.constraints.iter().map(|it| (it.id, it.shapes)).chain(checks)
    }

    /// Roughly what it takes in memory. It is the same on every machine.
    pub(super) fn size_bytes(&self) -> usize {
        512 + 2 * crate::encoded::size_of_stored(self)
    }

    /// Notes the keep slots that a constraint may set which the edit both defines and takes away, or before level 9 which has
    /// gone already.
    fn note_passing_ties(&mut self, layout: &Layout, edit: &Edit, is_at_level_9: bool) {
        let (removed, deleted) =
            (FxHashSet::from_iter(edit.removals()), FxHashSet::from_iter(edit.deletions().map(|it| it.1)));
        for (id, op) in edit.parts() {
            match op {
                Op::Define { shapes, .. } => {
                    let shapes = shapes.iter().map(|it| it.resolve(self.edit));
                    if removed.contains(&id) || shapes.clone().any(|it| deleted.contains(&it)) {
                        for (shape, slot) in shapes.filter_map(|it| Some((it, layout.raw().find_shape(it)?)))
                        {
                            let attrs = layout.raw().attrs(slot);
                            self.keeps.extend(
                                attrs.map(|(field, attr)| (shape, field.clone(), layout.raw().slot(attr))),
                            );
                        }
                    }
                }
                Op::Remove { keep: Some(keep), constraint }
                    if !layout.has_constraint(constraint.resolve(self.edit))
                        && (!is_at_level_9 || constraint.resolve(self.edit).with_part(0) == self.edit) =>
                {
                    let shape = keep.shape.resolve(self.edit);
                    let slot = layout.raw().attr_of(shape, &keep.field).and_then(|it| layout.raw().slot(it));
                    self.keeps.push(&(shape, keep.field.clone(), slot));
                }
                _ => {}
            }
        }
    }

    fn end_tie(&mut self, layout: &Layout, id: Id, ended: &mut FxHashSet<Id>) {
        if let Some(con) = layout.raw().find_constraint(id).filter(|_| ended.insert(id)) {
            self.constraints.push(&layout.raw().constraint_record(con));
            for attr in layout.raw().solver().terms(con).take(layout.raw().solver().adjustable(con)) {
                let (shape, field) = layout.raw().place(attr);
                self.keeps.push(&(layout.raw().shape_id(shape), field.clone(), layout.raw().slot(attr)));
            }
        } else if let Some(check) = layout.raw().find_check(id).filter(|_| ended.insert(id)) {
            let CheckRecord { id, name, compiled, shapes, gap } = layout.raw().check_record(check);
            self.checks.push(EndedCheck {
                id,
                name,
                rule: compiled.template.clone(),
                shapes: shapes.into_vec(),
                gap,
            });
        }
    }

    /// Takes a scratch copy of the settled layout back past this row, once it has been taken back past all later ones. Solve next.
    pub fn rewind(&self, layout: &mut Layout) {
        for id in self.made() {
            layout.raw_mut().drop_freeze(id);
            layout.raw_mut().remove(id, None);
            layout.raw_mut().remove_check(id);
            layout.raw_mut().delete(id);
        }
        self.shapes.iter().for_each(|record| layout.raw_mut().merge_shape(&record));
        self.constraints.iter().for_each(|record| _ = layout.raw_mut().insert_constraint(&record));
        for EndedCheck { id, name, rule, shapes, gap } in self.checks.iter().cloned() {
            if let Ok(compiled) = layout.raw().compile_rule(&rule) {
                layout.raw_mut().add_check(CheckRecord { id, name, compiled, shapes: shapes.into(), gap });
            }
        }
        for (shape, field, slot) in self.keeps.iter() {
            let Some(attr) = layout.raw().attr_of(shape, &field) else { continue };
            layout.raw_mut().set_slot(attr, slot.as_ref());
            layout.raw_mut().drop_unheld(&[attr]);
        }
        for (shape, field, old) in &self.writes {
            let Some(attr) = layout.raw().attr_of(*shape, field) else { continue };
            let (priority, value) = old.clone().unwrap_or_else(|| (UNWRITTEN, Value::empty(field)));
            let raw = layout.raw_mut().raw_value(field, &value);
            layout.raw_mut().set_write(attr, raw, priority);
            layout.raw_mut().drop_unheld(&[attr]);
        }
        self.thawed.iter().for_each(|(id, freeze)| layout.raw_mut().add_freeze(*id, freeze.clone()));
    }
}
