//! Which of a cut's overdue edits can have changed a keep: one that touched an attribute upstream of it, before its removal.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use loft_layout::{Edit, Id, Layout, Op, Priority};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::notes::{Kept, Place, place_of};
use crate::stepper::Severed;
use crate::upstream::{adjustable, followers};

#[derive(Clone, Default)]
pub(super) struct Causes {
    /// The first and the last overdue edit that wrote or untied each attribute.
    touched: FxHashMap<Place, [Priority; 2]>,
    defined: FxHashSet<Id>,
}

impl Causes {
    /// Takes in an overdue edit that is about to be settled.
    pub fn note(&mut self, layout: &Layout, edit: &Edit) {
        let here = edit.priority();
        let mut touch = |place| {
            let [first, last] = self.touched.entry(place).or_insert([here; 2]);
            (*first, *last) = (here.min(*first), here.max(*last));
        };
        for (id, op) in edit.parts() {
            match op {
                Op::Write { shape, field, .. } => touch((shape.resolve(here), field.clone())),
                Op::Remove { constraint, .. } => {
                    adjusted_by(layout, constraint.resolve(here)).for_each(&mut touch)
                }
                Op::Define { .. } => _ = self.defined.insert(id),
                _ => {}
            }
        }
    }

    /// For those of some keeps that have one, the last such edit, or the first if the last came after the removal.
    pub fn of(
        self,
        layout: &Layout,
        keeps: &BTreeMap<Place, Kept>,
        severed: &Severed,
    ) -> FxHashMap<Place, Priority> {
        if keeps.is_empty() {
            return FxHashMap::default();
        }
        let (mut touches, mut freed) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        touches
            .extend(self.touched.iter().flat_map(|(place, edits)| edits.map(|edit| (edit, place.clone()))));
        for &id in &self.defined {
            touches.extend(adjusted_by(layout, id).map(|place| (id.with_part(0), place)));
        }
        for (place, ended) in severed {
            touches.extend(self.defined.get(&ended.constraint).map(|id| (id.with_part(0), place.clone())));
            ended
                .inputs
                .iter()
                .chain(&ended.read)
                .for_each(|input| freed.entry(input).or_default().push(place));
        }
        touches.sort_unstable_by_key(|it| it.0);
        let ends = [spread(layout, &freed, touches.iter().rev()), spread(layout, &freed, touches.iter())];
        let cause = |(place, keep): (&Place, &Kept)| {
            let removal = keep.as_ref()?.0.lift;
            Some((place.clone(), *ends.iter().filter_map(|it| it.get(place)).find(|&&edit| edit <= removal)?))
        };
        keeps.iter().filter_map(cause).collect()
    }
}

fn adjusted_by(layout: &Layout, constraint: Id) -> impl Iterator<Item = Place> {
    let con = layout.raw().find_constraint(constraint);
    con.into_iter().flat_map(|con| adjustable(layout.raw().solver(), con)).map(|attr| place_of(layout, attr))
}

/// Gives each attribute the edit of the first touch that reaches it, also through the removed constraints that have `freed` some.
fn spread<'a>(
    layout: &Layout,
    freed: &FxHashMap<&Place, Vec<&Place>>,
    touches: impl Iterator<Item = &'a (Priority, Place)>,
) -> FxHashMap<Place, Priority> {
    let mut reached = FxHashMap::default();
    for (edit, start) in touches {
        let mut stack = vec![start.clone()];
        while let Some(place) = stack.pop() {
            if let Entry::Vacant(entry) = reached.entry(place.clone()) {
                let attr = layout.raw().attr_of(place.0, &place.1);
                stack.extend(
                    attr.into_iter().flat_map(|it| followers(layout, it)).map(|it| place_of(layout, it)),
                );
                stack.extend(freed.get(&place).into_iter().flatten().map(|&it| it.clone()));
                entry.insert(*edit);
            }
        }
    }
    reached
}
