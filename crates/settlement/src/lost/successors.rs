//! Finding whether an overdue write is its user's last. A layout has only an attribute's latest write, and the annals the rest.

use std::collections::BTreeMap;

use loft_layout::{Edit, Layout, Priority};
use rustc_hash::FxHashMap;

use super::open::{Open, Place, writes_in};
use crate::annals::{Annals, AnnalsError, Library};
use crate::forked::Forked;

/// The attributes that a cut's overdue edits write, each with the earliest of those writes.
#[derive(Clone, Default)]
pub(super) struct Overdue(FxHashMap<Place, Priority>);

impl Overdue {
    pub fn note(&mut self, edit: &Edit) {
        for (write, shape, field, _) in writes_in(edit) {
            self.0.entry((shape, field.clone())).and_modify(|it| *it = write.min(*it)).or_insert(write);
        }
    }
}

/// It reads nothing unless an open one is outranked, and decodes only the chapters that write such an attribute.
pub(super) fn meet(
    open: &mut Open,
    overdue: Overdue,
    layout: &Layout,
    annals: &Annals,
    forked: &Forked,
    library: &mut dyn Library,
) -> Result<(), AnnalsError> {
    let is_outranked = |((shape, field), earliest): &(Place, Priority)| {
        let latest = layout.raw().attr_of(*shape, field).map(|attr| layout.raw().solver().written(attr).1);
        let mut there = open.on(*shape).filter(|(at, write)| at >= earliest && write.place.1 == *field);
        there.any(|(at, _)| latest != Some(at))
    };
    let places = BTreeMap::from_iter(overdue.0.into_iter().filter(is_outranked));
    let Some(earliest) = places.values().min() else { return Ok(()) };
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
                let writes = writes_in(&edit).map(|(write, shape, field, _)| ((shape, field.clone()), write));
                writes
                    .filter(|it| places.contains_key(&it.0))
                    .for_each(|(at, write)| open.supersede(&at, write));
            }
        }
        Ok(())
    })
}
