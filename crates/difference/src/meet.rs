//! As few writes as meet some aims, and leave all else where it is.
//!
//! Writes stand only if they meet more aims than they spoil. So where aims conflict, a second run finds nothing to do.

use loft_authoring::{Authoring, formula_over};
use loft_layout::{Field, Hold, Id, Layout, Request, Value, attribute_name};

use crate::{Trial, attribute_of, shows};

/// A write may make another source give way, which is then written too, at most so many times over.
const MOST_ROUNDS: usize = 8;

/// What one attribute of a trial's layout is to show.
pub(crate) struct Target {
    pub shape: Id,
    pub field: Field,
    pub value: Value,
}

impl Target {
    fn is_met(&self, layout: &Layout) -> bool {
        layout.shape_with(self.shape).is_some_and(|shape| shows(shape, &self.field, &self.value))
    }
}

/// Meets every target if it can. If not, the aims win, and pull along what was to stay.
pub(crate) fn meet(trial: &mut Trial, aims: &[Target], stays: &[Target]) {
    let [free_aims, stays] = [aims, stays].map(|it| writable(&trial.layout, it));
    write_missed(trial, &stays);
    while let Some(better) = improved(trial, &free_aims) {
        *trial = better;
    }
    if missed(&trial.layout, stays.iter().copied()) == 0 {
        return;
    }
    let (before, misses) = (trial.clone(), missed(&trial.layout, aims));
    write_missed(trial, &[free_aims, stays.clone()].concat());
    if missed(&trial.layout, stays) > 0 || missed(&trial.layout, aims) > misses {
        *trial = before;
    }
}

/// Moves each bounded body that misses an aim, by a write that goes through. The trial's layout must be as its requests leave it.
pub(crate) fn meet_through_bounds(trial: &mut Trial, aims: &[Target]) {
    for aim in aims {
        let attribute = trial.layout.shape_with(aim.shape).and_then(|it| attribute_of(it, &aim.field));
        let Some(name) = attribute
            .filter(|&it| !aim.is_met(&trial.layout) && formula_over(it).is_some())
            .map(|it| it.name())
        else {
            continue;
        };
        let write = Request::Set { values: vec![(name, aim.value.clone())] };
        let (misses, mut is_better) = (missed(&trial.layout, aims), false);
        _ = trial.layout.foresee(trial.writer, &write, &mut |after| is_better = missed(after, aims) < misses);
        if is_better && let Ok((Request::Batch(spelled), _)) = trial.layout.spell_out(trial.writer, &write) {
            trial.make(&spelled[1..]);
        }
    }
}

pub(crate) fn writable<'a>(layout: &Layout, targets: &'a [Target]) -> Vec<&'a Target> {
    let (mut holds, raw) = (layout.holds(), layout.raw());
    let is_free = |it: &&Target| match raw.attr_of(it.shape, &it.field) {
        Some(attr) => holds.on(attr) == Hold::Free,
        None => layout.shape_with(it.shape).is_some_and(|shape| !shape.is_frozen()),
    };
    targets.iter().filter(is_free).collect()
}

fn missed<'a>(layout: &Layout, targets: impl IntoIterator<Item = &'a Target>) -> usize {
    targets.into_iter().filter(|it| !it.is_met(layout)).count()
}

/// The trial with more of its aims met, if that can be done. Those that are met already have the last word.
fn improved(trial: &Trial, aims: &[&Target]) -> Option<Trial> {
    let (met, unmet): (Vec<&Target>, Vec<_>) = aims.iter().partition(|it| it.is_met(&trial.layout));
    let mut trial = (!unmet.is_empty()).then(|| trial.clone())?;
    write_missed(&mut trial, &unmet);
    write_missed(&mut trial, &met);
    (missed(&trial.layout, aims.iter().copied()) < unmet.len()).then_some(trial)
}

/// Writes each target that is missed, at most once.
pub(crate) fn write_missed(trial: &mut Trial, targets: &[&Target]) {
    let mut unwritten = targets.to_vec();
    for _ in 0..MOST_ROUNDS {
        let made = trial.requests.len();
        unwritten.retain(|Target { shape, field, value }| {
            let Some(shape) = trial.layout.shape_with(*shape).filter(|&it| !shows(it, field, value)) else {
                return true;
            };
            let name = attribute_of(shape, field)
                .map_or_else(|| attribute_name(&shape.name(), field.name()), |it| it.name());
            trial.make(&[Request::Set { values: vec![(name, value.clone())] }]);
            false
        });
        if trial.requests.len() == made {
            break;
        }
    }
}
