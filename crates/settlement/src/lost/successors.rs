//! Finding whether an overdue write is its user's last. A layout has only an attribute's latest write, and the annals the rest.

use std::collections::BTreeMap;

use loft_layout::{Edit, Layout, Priority};
use rustc_hash::{FxHashMap, FxHashSet};

use super::open::{Open, Place, Write, writes_in};
use crate::annals::{Annals, AnnalsError, Library};
use crate::forked::Forked;

/// A cut's overdue edits.
#[derive(Clone, Default)]
pub(super) struct Overdue {
    edits: FxHashSet<Priority>,
    /// The attributes that they write, each with the earliest of those writes.
    places: FxHashMap<Place, Priority>,
}

impl Overdue {
    pub fn note(&mut self, edit: &Edit) {
        self.edits.insert(edit.priority());
        for (write, shape, field, _) in writes_in(edit) {
            self.places.entry((shape, field.clone())).and_modify(|it| *it = write.min(*it)).or_insert(write);
        }
    }
}

/// It reads nothing unless an open one is outranked, and decodes only the chapters that write such an attribute.
/// Returns those that a later write repeats.
pub(super) fn meet(
    open: &mut Open,
    overdue: Overdue,
    layout: &Layout,
    annals: &Annals,
    forked: &Forked,
    library: &mut dyn Library,
) -> Result<Open, AnnalsError> {
    let is_outranked = |((shape, field), earliest): &(Place, Priority)| {
        let latest = layout.raw().attr_of(*shape, field).map(|attr| layout.raw().solver().written(attr).1);
        let mut there = open.on(*shape).filter(|(at, write)| at >= earliest && write.place.1 == *field);
        there.any(|(at, _)| latest != Some(at))
    };
    let places = BTreeMap::from_iter(overdue.places.into_iter().filter(is_outranked));
    let Some(earliest) = places.values().min() else { return Ok(Open::default()) };
    let mut repeated = Open::default();
    annals.read_from(earliest.time(), library, |chapter| {
        if !chapter.notes()?.writes.keys().any(|place| places.contains_key(place)) {
            return Ok(());
        }
        for mut edits in [chapter.overdue, chapter.on_time] {
            while let Some((edit, _)) = edits.take()? {
                // One that has had to move counts only in its new place.
                if edit.makes_something() && !forked.holds_claim(&edit) {
                    continue;
                }
                for (echo, shape, field, value) in writes_in(&edit) {
                    let equal =
                        open.on(shape).filter(|(_, it)| it.place.1 == *field && it.is_repeated_by(value));
                    for (at, write) in
                        equal.filter(|it| it.0 < echo && overdue.edits.contains(&it.0.with_part(0)))
                    {
                        repeated.insert(at, Write { later: Vec::new(), ..write.clone() });
                    }
                }
                let writes = writes_in(&edit).map(|(write, shape, field, _)| ((shape, field.clone()), write));
                writes
                    .filter(|it| places.contains_key(&it.0))
                    .for_each(|(at, write)| open.supersede(&at, write));
            }
        }
        Ok(())
    })?;
    Ok(repeated)
}
