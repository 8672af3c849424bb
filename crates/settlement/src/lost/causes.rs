//! Which of a cut's overdue edits can have changed a keep: one that touched an attribute upstream of it, before its removal.

use std::collections::BTreeMap;

use loft_layout::{Edit, Id, Layout, Op, Priority};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Encoded;
use crate::notes::{Kept, Place, place_of};
use crate::severed::Severed;
use crate::upstream::{adjustable, followers};

/// An edit that touches more attributes is large.
const MOST_TAKEN_AT_ONCE: usize = 100_000;

#[derive(Clone, Default)]
pub(super) struct Causes {
    /// The first and the last overdue edit that wrote or untied each attribute.
    touched: FxHashMap<Place, [Priority; 2]>,
    /// From level 8, the first two changes that did so.
    changed: FxHashMap<Place, Firsts>,
    /// Each comes with its change, from level 8.
    defined: FxHashMap<Id, Option<Priority>>,
    /// Each large edit, its change and what it touched. They are taken in only if some keep needs a cause.
    put_by: Vec<(Priority, Option<Priority>, Encoded<Place>)>,
}

/// What stands behind a keep.
pub(super) struct Cause {
    /// The last edit that does, or the first if the last came after the removal.
    pub edit: Priority,
    /// From level 8, the first two changes that do.
    pub changes: SmallVec<[Priority; 2]>,
}

/// The earliest two changes of some, each after its earliest edit.
#[derive(Clone, Default)]
struct Firsts(SmallVec<[(Priority, Priority); 2]>);

impl Firsts {
    /// Says whether the edit counts.
    fn add(&mut self, edit: Priority, change: Priority) -> bool {
        let rival = self.0.iter().position(|it| it.1 == change).or((self.0.len() == 2).then_some(1));
        match rival {
            Some(at) if self.0[at].0 <= edit => return false,
            Some(at) => self.0[at] = (edit, change),
            None => self.0.push((edit, change)),
        }
        self.0.sort_unstable();
        true
    }
}

impl Causes {
    /// Takes in an overdue edit that is about to be settled, and from level 8 its change.
    pub fn note(&mut self, layout: &Layout, edit: &Edit, change: Option<Priority>) {
        let (here, mut places) = (edit.priority(), Encoded::default());
        let mut touch = |place: Place| places.push(&place);
        for (id, op) in edit.parts() {
            match op {
                Op::Write { shape, field, .. } => touch((shape.resolve(here), field.clone())),
                Op::Remove { constraint, .. } => {
                    adjusted_by(layout, constraint.resolve(here)).for_each(&mut touch)
                }
                Op::Delete { shape } if change.is_some() => {
                    let (raw, slot) = (layout.raw(), layout.raw().find_shape(shape.resolve(here)));
                    let ties = slot.into_iter().flat_map(|it| raw.constraints_on(it));
                    ties.flat_map(|it| adjusted_by(layout, raw.constraint_id(it))).for_each(&mut touch)
                }
                Op::Define { .. } => _ = self.defined.insert(id, change),
                _ => {}
            }
        }
        match places.len() > MOST_TAKEN_AT_ONCE {
            true => self.put_by.push((here, change, places)),
            false => places.iter().for_each(|place| self.touch(place, here, change)),
        }
    }

    fn touch(&mut self, place: Place, edit: Priority, change: Option<Priority>) {
        if let Some(change) = change {
            self.changed.entry(place.clone()).or_default().add(edit, change);
        }
        let [first, last] = self.touched.entry(place).or_insert([edit; 2]);
        (*first, *last) = (edit.min(*first), edit.max(*last));
    }

    /// The causes of those of some keeps that have one.
    pub fn of(
        mut self,
        layout: &Layout,
        keeps: &BTreeMap<Place, Kept>,
        severed: &mut Severed,
    ) -> FxHashMap<Place, Cause> {
        if keeps.is_empty() {
            return FxHashMap::default();
        }
        for (edit, change, places) in std::mem::take(&mut self.put_by) {
            places.iter().for_each(|place| self.touch(place, edit, change));
        }
        let (mut touches, mut freed) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        touches
            .extend(self.touched.iter().flat_map(|(place, edits)| edits.map(|edit| (edit, place.clone()))));
        let mut changes = Vec::new();
        for (place, firsts) in &self.changed {
            changes.extend(firsts.0.iter().map(|&it| (it, place.clone())));
        }
        let mut tie = |(id, change): (&Id, &Option<Priority>), place: Place| {
            changes.extend(change.map(|it| ((id.with_part(0), it), place.clone())));
            touches.push((id.with_part(0), place));
        };
        for defined in &self.defined {
            adjusted_by(layout, *defined.0).for_each(|place| tie(defined, place));
        }
        for (place, ended) in severed.all() {
            self.defined.get_key_value(&ended.constraint).into_iter().for_each(|it| tie(it, place.clone()));
            ended
                .inputs
                .iter()
                .chain(&ended.read)
                .for_each(|input| freed.entry(input).or_default().push(place));
        }
        touches.sort_unstable_by_key(|it| it.0);
        changes.sort_unstable_by_key(|it| it.0);
        let take_first = |held: &mut Option<Priority>, edit| held.is_none() && held.replace(edit).is_none();
        let ends = [
            spread(layout, &freed, touches.iter().rev(), take_first),
            spread(layout, &freed, touches.iter(), take_first),
        ];
        let firsts = spread(layout, &freed, changes.iter(), |held: &mut Firsts, it| held.add(it.0, it.1));
        let cause = |(place, keep): (&Place, &Kept)| {
            let removal = keep.as_ref()?.0.lift;
            let edit = ends.iter().filter_map(|it| *it.get(place)?).find(|&edit| edit <= removal)?;
            let firsts = firsts.get(place).into_iter().flat_map(|it| &it.0);
            let changes = firsts.filter(|it| it.0 <= removal).map(|it| it.1).collect();
            Some((place.clone(), Cause { edit, changes }))
        };
        keeps.iter().filter_map(cause).collect()
    }
}

fn adjusted_by(layout: &Layout, constraint: Id) -> impl Iterator<Item = Place> {
    let con = layout.raw().find_constraint(constraint);
    con.into_iter().flat_map(|con| adjustable(layout.raw().solver(), con)).map(|attr| place_of(layout, attr))
}

/// Has each attribute `take` the touches that reach it, also through the removed constraints that have `freed` some. One goes on
/// only from where it was taken.
fn spread<'a, T: Copy + 'a, Held: Default>(
    layout: &Layout,
    freed: &FxHashMap<&Place, Vec<&Place>>,
    touches: impl Iterator<Item = &'a (T, Place)>,
    take: impl Fn(&mut Held, T) -> bool,
) -> FxHashMap<Place, Held> {
    let mut reached = FxHashMap::default();
    for (touch, start) in touches {
        let mut stack = vec![start.clone()];
        while let Some(place) = stack.pop() {
            if take(reached.entry(place.clone()).or_default(), *touch) {
                let attr = layout.raw().attr_of(place.0, &place.1);
                stack.extend(
                    attr.into_iter().flat_map(|it| followers(layout, it)).map(|it| place_of(layout, it)),
                );
                stack.extend(freed.get(&place).into_iter().flatten().map(|&it| it.clone()));
            }
        }
    }
    reached
}
