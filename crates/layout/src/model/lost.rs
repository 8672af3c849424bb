//! The rule for lost work in its plainest form, over a set of edits and the layout that they come to.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Edit, Field, Handle, Id, Key, Layout, Op, Priority, Value, Writer};

/// What is lost unless it has been [given up](super::Names) or dismissed.
pub struct Losses {
    /// All of it.
    pub keys: BTreeSet<Key>,
    /// The writes that do not show, and whose person has a later one on another shape of their line. Each has its line's origin.
    /// Those on shapes that are still there are lost, and no others.
    pub rewritten: BTreeMap<Priority, Id>,
}

/// The edits' void removals must [name nothing](Edit::voiding). `person` is the same for all of a person's writers.
pub fn losses(edits: &[&Edit], settled: &Layout, person: impl Fn(Writer) -> u64) -> Losses {
    let returned = edits.iter().flat_map(|it| it.returned_shapes());
    let origins = BTreeMap::from_iter(returned.map(|(_, it)| (it.shape, it.origin)));
    let handle = |shape| Handle { origin: origins.get(&shape).copied().unwrap_or(shape), shape };
    let mut lasts = BTreeMap::<_, (Priority, &Value, bool)>::new();
    let (mut ties, mut removed) = (BTreeSet::new(), BTreeSet::new());
    for edit in edits {
        let here = edit.priority();
        for (id, op) in edit.parts() {
            match op {
                // Nobody has asked for it.
                Op::Write { field, .. } if field.is_recorded_rank() => {}
                Op::Write { shape, field, value } if shape.resolve(here).with_part(0) != here => {
                    let write = (id, value, edit.has_names());
                    let place = (person(edit.writer), field, handle(shape.resolve(here)));
                    let last = lasts.entry(place).or_insert(write);
                    *last = if id > last.0 { write } else { *last };
                }
                Op::Define { name, .. } if crate::is_reserved(name) => {}
                _ if settled.is_hidden(id) => {}
                Op::Define { .. } | Op::Check { .. } => _ = ties.insert(id),
                Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } => {
                    _ = removed.insert(tie.resolve(here))
                }
                _ => {}
            }
        }
    }
    let is_gone = |id: &Id| !settled.has_constraint(*id) && settled.check_with(*id).is_none();
    let mut lost = BTreeSet::from_iter(ties.difference(&removed).copied().filter(is_gone));
    let mut rewritten = BTreeMap::new();
    for (&(person, field, shape), &(id, value, is_watched)) in &lasts {
        if is_watched && !shows(settled, shape, field, value) {
            let mut on_line =
                lasts.iter().filter(|(it, _)| (it.0, it.1, it.2.origin) == (person, field, shape.origin));
            let is_rewritten = on_line.any(|(_, other)| other.0 > id);
            rewritten.extend(is_rewritten.then_some((id, shape.origin)));
            lost.extend((!is_rewritten || settled.shape_with(shape.shape).is_some()).then_some(id));
        }
    }
    let keys = lost.into_iter().map(Key::Work).chain(renamed(edits, settled).map(Key::Name)).collect();
    Losses { keys, rewritten }
}

/// A deleted shape's value shows on whichever stands for its line.
fn shows(layout: &Layout, shape: Handle, field: &Field, value: &Value) -> bool {
    layout.shape_by(shape).is_some_and(|shape| {
        let shown = shape.attributes().find(|it| it.field() == field).map(|it| it.value());
        let may_lack = *value == Value::Absent || matches!(field, Field::Number(_) | Field::Text(_));
        shown.or(may_lack.then(|| Value::empty(field))) == Some(value.or_empty(field).shown())
    })
}

/// All that shows another id than its author gave it.
fn renamed<'a>(edits: &'a [&Edit], layout: &'a Layout) -> impl Iterator<Item = Id> + 'a {
    edits.iter().flat_map(|edit| edit.parts()).filter_map(|(id, op)| {
        let (given, shown) = match op {
            Op::Create { name, .. } => (name, layout.shape_with(id)?.name().into_owned()),
            Op::Define { name, .. } => (name, layout.constraint_with(id)?.name().into_owned()),
            Op::Check { name, .. } => (name, layout.check_with(id)?.name().into_owned()),
            _ => return None,
        };
        (**given != shown).then_some(id)
    })
}
