//! Taking one step back, and seeing what differs.
//!
//! Only what is downstream of the step's own attributes can differ. So the cost follows its reach, and not the layout.

use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;
use loft_layout::{Attr, Field, Id, Layout, Value};
use loft_settlement::lost::Replaced;
use loft_solver::{ABSENT, Con, Solver};

use crate::effect::{Effect, MOST_SUBJECTS, Named, Shift};

pub(crate) fn adjustable(solver: &Solver, con: Con) -> impl Iterator<Item = Attr> {
    solver.terms(con).take(solver.adjustable(con))
}

/// The layout must be solved, and as the step left it. It ends solved, and as the step found it.
pub(crate) fn measure(layout: &mut Layout, row: &Replaced, mut reach: Vec<Attr>) -> Effect {
    let mut made = Vec::from_iter(row.made());
    made.reverse();
    let imports = Vec::from_iter(row.raised.clone().filter(|_| !is_behind_curtain(layout, row)));
    let (created, (defined, mut tied)) = (shapes_among(layout, &made), ties_among(layout, &made));
    let (mut ended, mut retied) = (Vec::new(), BTreeSet::from_iter(tied.iter().copied()));
    for (tie, shapes) in row.ties() {
        ended.push(tie);
        retied.extend(shapes);
    }
    retied.retain(|&shape| name_of(layout, shape).is_some());
    reach.extend(further_attrs(layout, &retied));
    let (mut values, ids) = (values(layout, row, reach), namesakes(layout, row, &created));
    let set = Vec::from_iter(row.writes.iter().map(|(shape, field, _)| value_of(layout, *shape, field)));
    let mut contested = contested(layout, &values);
    contested.sort_unstable();
    row.rewind(layout);
    layout.solve();

    let deleted = shapes_among(layout, &Vec::from_iter(row.shapes.iter().map(|it| it.id)));
    let last_values = deleted.iter().filter_map(|&(shape, _)| {
        let standard = Field::standard(layout.shape_with(shape)?.kind()).iter();
        Some((shape, standard.map(|it| (it, value_of(layout, shape, it))).collect()))
    });
    let last_values = last_values.collect();
    let (removed, untied) = ties_among(layout, &ended);
    tied.extend(untied);
    add_absent(&mut values, layout, further_attrs(layout, &retied));
    // One that has lost its name to the other type comes and goes with the equations that read it. The name keeps its value.
    let is_nameless = |Shift { shape, field, before, after, .. }: &Shift| match (before, after) {
        (Value::Absent, _) => {
            let found = contested.binary_search_by_key(&(*shape, field), |it| (it.0, &it.1));
            found.is_ok_and(|at| is_derived(&contested[at].2, field))
        }
        (_, Value::Absent) => is_derived(&name_shown(layout, *shape, field), field),
        _ => false,
    };
    let shifts = values.into_iter().filter_map(|it| shift(layout, it));
    let shifts = Vec::from_iter(shifts.filter(|it| !is_nameless(it)));
    let renamed = ids.into_iter().filter_map(|(shape, after)| Some([name_of(layout, shape)?, after]));
    let swapped =
        contested.into_iter().filter(|(shape, field, after)| name_shown(layout, *shape, field) != *after);
    let swapped = swapped.filter_map(|(shape, ..)| name_of(layout, shape));
    let renamed = renamed.filter(|[before, after]| before != after).flatten().chain(swapped).collect();

    // An undo writes much that stays as it is, only to turn constraints round.
    let written = row
        .writes
        .iter()
        .zip(set)
        .filter(|((shape, field, _), after)| value_of(layout, *shape, field) != *after);
    let written = written.map(|(write, _)| write).filter(|(_, field, _)| !field.is_hidden());
    let was_pulled =
        |shape: &Id| shifts.is_empty() || shifts.binary_search_by_key(shape, |it| it.shape).is_ok();
    let worked_on = written.clone().map(|(shape, ..)| *shape).chain(tied.iter().copied().filter(was_pulled));
    let mut seen = BTreeSet::new();
    let subjects = worked_on.filter(|&it| seen.insert(it)).filter_map(|it| Some((it, name_of(layout, it)?)));
    let subjects = subjects.take(MOST_SUBJECTS).collect();
    let written = written.map(|(_, field, _)| field.clone()).collect();
    Effect {
        role: row.role,
        is_joint: row.is_joint(),
        shifts,
        imports,
        created,
        deleted,
        last_values,
        renamed,
        defined,
        removed,
        tied,
        subjects,
        written,
        ..Effect::default()
    }
}

/// A freeze or a thaw counts too, since it may likewise bear on shapes that its row does not list.
pub(crate) fn moves_curtain(row: &Replaced) -> bool {
    row.freezes
        || !row.thawed.is_empty()
        || row.raised.is_some()
        || row.constraints.iter().any(|it| it.name == loft_layout::raw::RAISED)
}

pub(crate) fn is_behind_curtain(layout: &Layout, row: &Replaced) -> bool {
    layout.is_hidden(row.edit.with_part(Id::MAX_PART))
}

/// The id of a shape that shows.
pub(crate) fn name_of(layout: &Layout, shape: Id) -> Option<String> {
    layout.shape_with(shape).filter(|_| !layout.is_hidden(shape)).map(|it| it.name().into())
}

fn shapes_among(layout: &Layout, ids: &[Id]) -> Vec<Named> {
    ids.iter().filter_map(|&id| Some((id, name_of(layout, id)?))).collect()
}

/// The constraints and checks that show, and their shapes.
fn ties_among(layout: &Layout, ids: &[Id]) -> (Vec<Id>, Vec<Id>) {
    let (raw, mut ties, mut shapes) = (layout.raw(), Vec::new(), Vec::new());
    for &id in ids.iter().filter(|&&id| !layout.is_hidden(id)) {
        if let Some(con) = raw.find_constraint(id) {
            shapes.extend(raw.shapes_of(con).map(|shape| raw.shape_id(shape)));
            ties.push(id);
        } else if let Some(check) = layout.check_with(id) {
            shapes.extend(check.shapes().map(|shape| shape.id()));
            ties.push(id);
        }
    }
    (ties, shapes)
}

/// The shapes that were given the same id as one that came or went.
fn namesakes(layout: &Layout, row: &Replaced, created: &[Named]) -> Vec<Named> {
    let raw = layout.raw();
    let created = created.iter().filter_map(|(shape, _)| raw.find_shape(*shape));
    let of_created =
        created.flat_map(|it| raw.shapes_given(raw.shape_given_name(it)).filter(move |&to| to != it));
    let all = of_created.chain(row.shapes.iter().flat_map(|it| Vec::from_iter(raw.shapes_given(&it.name))));
    shapes_among(layout, &Vec::from_iter(all.map(|shape| raw.shape_id(shape))))
}

/// Those of some [`values`] that show beside a rival, each with the name that it shows.
fn contested(layout: &Layout, values: &[(Id, Field, Value)]) -> Vec<(Id, Field, Option<String>)> {
    let raw = layout.raw();
    let has_rival = |(shape, field, _): &&(Id, Field, Value)| {
        let rival = field.is_further().then(|| raw.rival_of(raw.find_shape(*shape)?, field)).flatten();
        rival.is_some_and(|(_, attr)| !raw.is_absent(attr))
    };
    let contested = values.iter().filter(has_rival);
    contested.map(|(shape, field, _)| (*shape, field.clone(), name_shown(layout, *shape, field))).collect()
}

fn name_shown(layout: &Layout, shape: Id, field: &Field) -> Option<String> {
    layout.raw().attr_of(shape, field).map(|attr| layout.raw().attribute_view(attr).field_name().into())
}

fn is_derived(name: &Option<String>, field: &Field) -> bool {
    name.as_ref().is_some_and(|it| it != field.name())
}

pub(crate) fn places(row: &Replaced) -> impl Iterator<Item = (Id, Field)> {
    row.writes.iter().map(|it| (it.0, it.1.clone())).chain(row.keeps.iter().map(|it| (it.0, it.1)))
}

/// Every attribute that a step can have changed.
pub(crate) fn reach(layout: &Layout, row: &Replaced) -> Vec<Attr> {
    let (raw, solver) = (layout.raw(), layout.raw().solver());
    let constraints = row.made().filter_map(|id| raw.find_constraint(id));
    let own = places(row).filter_map(|(shape, field)| raw.attr_of(shape, &field)).chain(strays(layout, row));
    let own = own.chain(
        places(row).filter_map(|(shape, field)| Some(raw.rival_of(raw.find_shape(shape)?, &field)?.1)),
    );
    let own = own.chain(revived(layout, row)).chain(pinned(layout, row));
    downstream(layout, own.chain(constraints.flat_map(|con| adjustable(solver, con))))
}

/// What a step's freezes hold and may have moved. Its row lists only what they put back before the keeps were corrected.
fn pinned(layout: &Layout, row: &Replaced) -> Vec<Attr> {
    let (raw, solver) = (layout.raw(), layout.raw().solver());
    let made = row.freezes.then(|| raw.freezes()).into_iter().flatten();
    let pins = made.filter(|(id, _)| id.with_part(0) == row.edit).flat_map(|(_, it)| it.values());
    let attrs = pins.filter_map(|(shape, field, _)| raw.attr_of(shape.resolve(row.edit), &field));
    attrs.filter(|&it| it.is_cell() && (solver.keep(it).is_some() || solver.group_of(it).is_some())).collect()
}

/// The attributes that had been taken away unseen by a step's freezes. Its row lacks those whose pins are empty.
fn revived(layout: &Layout, row: &Replaced) -> Vec<Attr> {
    let made = row.freezes.then(|| layout.raw().freezes()).into_iter().flatten();
    let made = made.filter(|(id, _)| id.with_part(0) == row.edit);
    let shapes = made.flat_map(|(_, it)| it.frozen().iter().map(|it| it.resolve(row.edit))).collect();
    further_attrs(layout, &shapes).filter(|&it| layout.raw().solver().written(it).0 == ABSENT).collect()
}

/// Whether a step is a thaw, and no more, given the layout that it left. A later edit of its gesture may share its row.
/// One whose values do not all show has moved something, as when another freeze held them otherwise.
pub(crate) fn is_plain_thaw(layout: &Layout, row: &Replaced) -> bool {
    let raw = layout.raw();
    let is_thaws = |(shape, field, _): &(Id, Field, _)| {
        raw.attr_of(*shape, field).is_none_or(|it| {
            let (value, write) = raw.solver().written(it);
            write.with_part(0) == row.edit && (value == ABSENT || value == raw.solver().value(it))
        })
    };
    row.only_thaws() && row.writes.iter().all(is_thaws)
}

/// The attributes that a thaw lets show: somebody gave them to its shapes unseen by the freeze, and by the thaw too.
pub(crate) fn strays(layout: &Layout, row: &Replaced) -> Vec<Attr> {
    let thawed =
        row.thawed.iter().flat_map(|(id, it)| it.frozen().iter().map(|it| it.resolve(id.with_part(0))));
    let mut attrs = BTreeSet::from_iter(further_attrs(layout, &thawed.collect()));
    for attr in places(row).filter_map(|(shape, field)| layout.raw().attr_of(shape, &field)) {
        // One that only its pin showed beside a rival is hidden from then on.
        let is_hidden = !row.thawed.is_empty() && layout.raw().outranking(attr).is_some();
        if is_hidden {
            attrs.insert(attr)
        } else {
            attrs.remove(&attr)
        };
    }
    attrs.into_iter().collect()
}

/// Some attributes, and all that may be computed from them, also by a waiting constraint that a change to them lets in.
pub(crate) fn downstream(layout: &Layout, from: impl Iterator<Item = Attr>) -> Vec<Attr> {
    let solver = layout.raw().solver();
    let mut waiting =
        Vec::from_iter(layout.raw().waiting().flat_map(|&con| solver.terms(con).map(move |it| (it, con))));
    waiting.sort_by_key(|it| it.0);
    let mut cells = FixedBitSet::new();
    let mut is_new = |attr: &Attr| {
        !attr.is_cell() || {
            cells.grow((attr.index() + 1).next_power_of_two());
            !cells.put(attr.index())
        }
    };
    let (mut reached, mut next) = (Vec::from_iter(from.filter(&mut is_new)), 0);
    while let Some(&attr) = reached.get(next) {
        let waiting =
            waiting[waiting.partition_point(|it| it.0 < attr)..].iter().take_while(|it| it.0 == attr);
        for con in solver.constraints_at(attr).chain(waiting.map(|it| it.1)) {
            reached.extend(adjustable(solver, con).filter(&mut is_new));
        }
        next += 1;
    }
    // That is nearly the order of their shapes, and the one that they lie in.
    reached.sort_unstable();
    reached
}

/// The values that show of those, and of the attributes that a step has taken away, in order of shape and field.
fn values(layout: &Layout, row: &Replaced, reach: Vec<Attr>) -> Vec<(Id, Field, Value)> {
    let raw = layout.raw();
    let mut reached = Vec::from_iter(reach.into_iter().map(|attr| {
        let (shape, field) = raw.place(attr);
        (raw.shape_id(shape), field, Some(attr))
    }));
    let absent = Vec::from_iter(places(row).filter(|(shape, field)| raw.attr_of(*shape, field).is_none()));
    let absent = absent.iter().filter(|(shape, _)| raw.find_shape(*shape).is_some());
    reached.extend(absent.map(|(shape, field)| (*shape, field, None)));
    reached.retain(|(shape, field, _)| !field.is_hidden() && !layout.is_hidden(*shape));
    reached.sort_unstable_by_key(|&(shape, field, _)| (shape, field));
    reached.dedup();
    reached.into_iter().map(|(shape, field, attr)| (shape, field.clone(), value(layout, attr))).collect()
}

/// Such an attribute shows, though nobody has set it, for as long as a constraint or a check names it.
fn further_attrs(layout: &Layout, shapes: &BTreeSet<Id>) -> impl Iterator<Item = Attr> {
    let slots = shapes.iter().filter_map(|&shape| layout.raw().find_shape(shape));
    slots.flat_map(|slot| layout.raw().further_attrs(slot)).filter(|it| !it.0.is_hidden()).map(|it| it.1)
}

/// Adds to some [`values`] the attributes that they lack.
fn add_absent(values: &mut Vec<(Id, Field, Value)>, layout: &Layout, attrs: impl Iterator<Item = Attr>) {
    let places = attrs.map(|attr| layout.raw().place(attr));
    values.extend(places.map(|(slot, field)| (layout.raw().shape_id(slot), field.clone(), Value::Absent)));
    values.sort_by(|a, b| (a.0, &a.1).cmp(&(b.0, &b.1)));
    values.dedup_by(|a, b| (a.0, &a.1) == (b.0, &b.1));
}

fn value(layout: &Layout, attr: Option<Attr>) -> Value {
    attr.filter(|&attr| !layout.raw().is_absent(attr)).map_or(Value::Absent, |attr| layout.raw().shown(attr))
}

fn shift(layout: &Layout, (shape, field, after): (Id, Field, Value)) -> Option<Shift> {
    let slot = layout.raw().find_shape(shape).filter(|_| !layout.is_hidden(shape))?;
    let before = value(layout, layout.raw().attr(slot, &field));
    let distance = match (&before, &after) {
        (Value::Number(before), Value::Number(after)) => after - before,
        _ => 0,
    };
    (before != after).then_some(Shift { shape, field, before, after, distance, is_interrupted: false })
}

fn value_of(layout: &Layout, shape: Id, field: &Field) -> Value {
    value(layout, layout.raw().attr_of(shape, field))
}

pub(crate) fn takes_nothing_away(row: &Replaced) -> bool {
    row.shapes.is_empty() && row.constraints.is_empty() && row.checks().next().is_none()
}

pub(crate) fn only_writes(row: &Replaced) -> bool {
    row.keeps.is_empty() && takes_nothing_away(row) && row.made().next().is_none()
}
