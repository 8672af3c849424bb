//! The writes that may yet be lost: each writer's last of each attribute, until an edit names it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use loft_layout::{Edit, Field, Id, Op, Priority, Value, WrittenBy};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An attribute: its shape's identity and its field.
pub(super) type Place = (Id, Field);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Write {
    pub place: Place,
    pub value: Value,
    pub sure: bool,
    /// One later write of the attribute by each other writer that has made one. Any may be the same user's.
    pub later: Vec<Priority>,
}

#[derive(Clone, Default)]
pub(super) struct Open {
    writes: BTreeMap<Priority, Write>,
    shapes: FxHashMap<Id, SmallVec<[(Field, Priority); 2]>>,
}

/// An edit's writes, but for the first values of the shapes that it makes.
pub(super) fn writes_in(edit: &Edit) -> impl Iterator<Item = (Priority, Id, &Field, &Value)> {
    let here = edit.priority();
    edit.parts().filter_map(move |(priority, op)| {
        let Op::Write { shape, field, value } = op else { return None };
        let shape = shape.resolve(here);
        (shape.with_part(0) != here).then_some((priority, shape, field, value))
    })
}

impl Open {
    /// Takes in an edit's writes. Those that it names itself only replace their writer's earlier ones.
    pub fn take_writes(&mut self, edit: &Edit, sure: bool) {
        let (here, is_watched) = (edit.priority(), edit.has_names());
        let mut own = edit.named().filter(|run| run.start().with_part(0) == here).peekable();
        for (priority, shape, field, value) in writes_in(edit) {
            let place = (shape, field.clone());
            self.supersede(&place, priority);
            while own.next_if(|run| *run.end() < priority).is_some() {}
            if is_watched
                && !self.has_successor(&place, priority)
                && own.peek().is_none_or(|run| !run.contains(&priority))
            {
                let value = value.or_empty(field).shown();
                self.insert(priority, Write { place, value, sure, later: Vec::new() });
            }
        }
    }

    /// Whether its writer has a later write there already, as the other side of a fork can.
    fn has_successor(&self, place: &Place, write: Priority) -> bool {
        let mut others = self.shapes.get(&place.0).into_iter().flatten();
        others.any(|(field, other)| *other > write && other.writer() == write.writer() && *field == place.1)
    }

    /// Tells the earlier writes of an attribute of a new one.
    pub fn supersede(&mut self, place: &Place, new: Priority) {
        let rivals = self.shapes.get(&place.0).into_iter().flatten().filter(|(field, _)| *field == place.1);
        let earlier = rivals.map(|&(_, priority)| priority).filter(|&it| it < new);
        for earlier in SmallVec::<[_; 2]>::from_iter(earlier) {
            if earlier.writer() == new.writer() {
                self.remove(earlier);
            } else if let Some(Write { later, .. }) = self.writes.get_mut(&earlier)
                && later.iter().all(|it| it.writer() != new.writer())
            {
                later.push(new);
            }
        }
    }

    fn insert(&mut self, priority: Priority, write: Write) {
        self.remove(priority);
        self.shapes.entry(write.place.0).or_default().push((write.place.1.clone(), priority));
        self.writes.insert(priority, write);
    }

    pub fn remove(&mut self, priority: Priority) -> Option<Write> {
        let write = self.writes.remove(&priority)?;
        let others = self.shapes.get_mut(&write.place.0)?;
        others.retain(|it| it.1 != priority);
        if others.is_empty() {
            self.shapes.remove(&write.place.0);
        }
        Some(write)
    }

    /// Drops the writes in a run, and returns how many there were.
    pub fn take_name(&mut self, run: RangeInclusive<Priority>) -> usize {
        let named = SmallVec::<[_; 4]>::from_iter(self.writes.range(run).map(|(&priority, _)| priority));
        named.into_iter().filter_map(|priority| self.remove(priority)).count()
    }

    /// The shapes that have any.
    pub fn shapes(&self) -> impl Iterator<Item = Id> {
        self.shapes.keys().copied()
    }

    /// Those of one shape.
    pub fn on(&self, shape: Id) -> impl Iterator<Item = (Priority, &Write)> {
        self.shapes
            .get(&shape)
            .into_iter()
            .flatten()
            .map(|&(_, priority)| (priority, &self.writes[&priority]))
    }

    pub fn writes(&self) -> &BTreeMap<Priority, Write> {
        &self.writes
    }
}

impl Serialize for Open {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.writes.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Open {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut open = Self::default();
        BTreeMap::deserialize(deserializer)?.into_iter().for_each(|(at, write)| open.insert(at, write));
        Ok(open)
    }
}
