//! Finding whether an overdue write is its user's last. A layout has only an attribute's latest write, and the annals the rest.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Id, Layout, Priority, Writer};
use rustc_hash::FxHashMap;

use super::lines::Lines;
use super::open::{Open, Place, Rules, writers_like, writes_in};
use crate::annals::{Annals, AnnalsError, Library};
use crate::forked::Forked;

/// What a cut's overdue edits may have come too late to meet.
#[derive(Clone, Default)]
pub(super) struct Overdue {
    /// Each writer's earliest write of each attribute.
    writes: FxHashMap<(Place, Writer), Priority>,
    /// The shapes that they have given a second of their line, each with the op that did.
    pub origins: BTreeMap<Id, Priority>,
}

impl Overdue {
    pub fn note(&mut self, edit: &Edit) {
        for (write, shape, field, _) in writes_in(edit) {
            let earliest = self.writes.entry(((shape, field.clone()), edit.writer)).or_insert(write);
            *earliest = write.min(*earliest);
        }
    }

    /// It reads nothing unless an open write is outranked or a line is new, and decodes only the chapters that write there.
    pub fn meet(
        self,
        (open, lines, rules): (&mut Open, &mut Lines, Rules),
        layout: &Layout,
        annals: &Annals,
        forked: &Forked,
        library: &mut dyn Library,
    ) -> Result<(), AnnalsError> {
        let is_outranked = |(((shape, field), writer), earliest): &((Place, Writer), Priority)| {
            let latest = layout.raw().attr_of(*shape, field).map(|it| layout.raw().solver().written(it).1);
            let writers = if rules < Rules::Level8 { 0..=u64::MAX } else { writers_like(*writer) };
            let mut there =
                open.by(*shape, writers).filter(|(at, it)| at >= earliest && it.place.1 == *field);
            there.any(|(at, _)| latest != Some(at))
        };
        let outranked = Vec::from_iter(self.writes.into_iter().filter(is_outranked));
        let Some(earliest) = outranked.iter().map(|it| it.1).chain(self.origins.values().copied()).min()
        else {
            return Ok(());
        };
        let places = BTreeSet::from_iter(outranked.into_iter().map(|((place, _), _)| place));
        annals.read_from(earliest.time(), library, |chapter| {
            let is_wanted = |place: &Place| places.contains(place) || self.origins.contains_key(&place.0);
            if !chapter.notes()?.writes.iter().any(|it| is_wanted(&it.0)) {
                return Ok(());
            }
            for mut edits in [chapter.overdue, chapter.on_time] {
                while let Some((edit, _)) = edits.take()? {
                    // One that has had to move counts only in its new place.
                    if edit.makes_something() && !forked.holds_claim(&edit) {
                        continue;
                    }
                    for (write, shape, field, _) in writes_in(&edit) {
                        if places.contains(&(shape, field.clone())) {
                            open.supersede(shape, field, write, rules);
                        }
                        if self.origins.contains_key(&shape) {
                            lines.note_write(shape, field, write);
                        }
                    }
                }
            }
            Ok(())
        })
    }
}
