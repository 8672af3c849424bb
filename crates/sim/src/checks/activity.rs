//! What the activity lists for a shape, from where to where each change took it, adds up to how far it has moved.

use std::collections::{BTreeMap, BTreeSet};

use loft_activity::{ChangeId, Effect, Rewind, Shift};
use loft_layout::{Field, Id, Layout, Value};
use loft_record::Changes;
use loft_settlement::Library;

use super::{Check, Checked, ensure};
use crate::Tally;

/// The positions and sizes of some shapes.
fn lengths(layout: &Layout, shapes: impl Iterator<Item = Id>) -> Vec<((Id, Field), i64)> {
    let all = shapes.filter_map(|it| layout.shape_with(it)).flat_map(|it| it.attributes());
    let length = |it: loft_layout::AttributeView| match it.value() {
        Value::Number(number) if !it.field().is_further() => {
            Some(((it.shape().id(), it.field().clone()), number))
        }
        _ => None,
    };
    all.filter_map(length).collect()
}

pub fn adds_up(settled: Layout, changes: &Changes, library: &mut dyn Library, tally: &mut Tally) -> Checked {
    let last = lengths(&settled, settled.shapes().map(|it| it.id()));
    let mut rewind = Rewind::new(settled, changes, library);
    let (mut effects, mut first) = (BTreeMap::<ChangeId, Effect>::new(), BTreeMap::new());
    let mut gestures = BTreeSet::new();
    while let Some(step) = rewind.next_step().expect("a server has every volume of its record") {
        gestures.extend((step.row.edit != step.row.change).then(|| ChangeId::of(&step)));
        let made = lengths(rewind.layout(), step.row.made());
        let effect = rewind.measure(&step);
        first.extend(
            made.into_iter().filter(|((shape, _), _)| effect.created.iter().any(|it| it.0 == *shape)),
        );
        // What a change does to a shape that it has made is not listed.
        let later = effects.entry(ChangeId::of(&step)).or_default();
        later.shifts.iter().for_each(|it| _ = first.remove(&(it.shape, it.field.clone())));
        later.precede(effect);
    }
    let mut listed = BTreeMap::<_, Vec<_>>::new();
    for (change, shift) in effects.iter().flat_map(|(id, it)| it.shifts.iter().map(move |it| (id, it))) {
        listed.entry((shift.shape, shift.field.clone())).or_default().push((change, shift));
    }
    for (place, last) in last {
        let moves = listed.remove(&place).unwrap_or_default();
        // Between the first and the last edit of a gesture, or between two steps of one edit, others may move the shape too.
        let distance = |(change, shift): &(&ChangeId, &Shift)| match (&shift.before, &shift.after) {
            (Value::Number(_), Value::Number(_)) if gestures.contains(change) || shift.is_interrupted => {
                Some(shift.distance)
            }
            (Value::Number(before), Value::Number(after)) => Some(after - before),
            _ => None,
        };
        if let Some((first, sum)) = first.get(&place).zip(moves.iter().map(distance).sum::<Option<i64>>()) {
            tally.check("a shape's changes were added up");
            ensure!(
                first + sum == last,
                Check::Activity,
                "{place:?} went from {first} to {last}, by {moves:?}"
            );
        }
    }
    Ok(())
}
