//! The graves that a cut's entries speak of.
//!
//! Shapes that a modified client gave one identity have a grave each, and an edit that names it does not say which it meant.
//! So such work has one entry for each, and its author brings back the right one. Their keys count on from its op's priority.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Id, Priority};
use loft_settlement::lost::{Entry, Grave};

use crate::encode;
use crate::untied::Untied;

/// The priorities in the keys of all entries that are for the same op as one.
pub(crate) fn readings_of(id: Priority) -> RangeInclusive<Priority> {
    let first = id.part() - id.part() % Priority::PARTS_PER_OP;
    id.with_part(first)..=id.with_part(first + Priority::PARTS_PER_OP - 1)
}

/// By identity, and then in order of id.
#[derive(Default)]
pub(crate) struct Graves(BTreeMap<Id, Vec<Arc<Grave>>>);

impl Graves {
    pub fn add(&mut self, grave: Grave) {
        let all = self.0.entry(grave.shape.identity()).or_default();
        all.insert(all.partition_point(|it| it.shape.name <= grave.shape.name), grave.into());
        all.truncate(Priority::PARTS_PER_OP as usize);
    }

    pub fn of(&self, shape: Id) -> &[Arc<Grave>] {
        self.0.get(&shape).map_or(&[], Vec::as_slice)
    }

    /// The identities that were given up since two edits claimed them. Settlement deletes those in their maker's name.
    pub fn vacated(&self) -> impl Iterator<Item = Id> {
        let is_vacated = |it: &Arc<Grave>| it.deletion.with_part(0) == it.shape.identity().with_part(0);
        self.0.iter().filter(move |(_, all)| all.iter().any(is_vacated)).map(|(&shape, _)| shape)
    }

    pub fn take_out(&mut self, untied: &Untied) {
        self.0.values_mut().flatten().for_each(|grave| _ = untied.take_from(grave));
    }

    pub fn encoded(&self) -> impl Iterator<Item = (Id, Bytes)> {
        self.0.iter().map(|(&shape, all)| (shape, Vec::from_iter(all.iter().map(encode)).concat().into()))
    }

    /// An entry once for each shape that it may have meant, with that one's grave.
    pub fn readings(&self, entry: Entry) -> impl Iterator<Item = (Entry, Option<&Arc<Grave>>)> {
        let graves = entry.shape().map_or(&[][..], |shape| self.of(shape.identity()));
        std::iter::repeat_n(entry, graves.len().max(1)).enumerate().map(move |(index, mut entry)| {
            let grave = graves.get(index);
            entry.id = entry.id.with_part(entry.id.part() + index as u32);
            entry.sure &= graves.len() <= 1;
            let others = entry.shapes().into_iter().filter_map(|shape| self.of(shape).last());
            others.chain(grave).for_each(|it| entry.recognise(it));
            (entry, grave)
        })
    }
}
