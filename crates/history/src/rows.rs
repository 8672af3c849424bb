//! What is remembered of an edit: a row for each shape or constraint that it touches.

use std::collections::BTreeMap;
use std::io;

use loft_layout::{Edit, Field, Id, Op, Priority, Ruling, Value};
use loft_server::Item;
use serde::{Deserialize, Serialize};

use crate::{Coverage, encode, invalid};

/// Writes by one writer to the same attributes, at most this far apart, are frames of one drag.
const FRAME_GAP_US: u64 = 1_000_000;

/// What rows are looked up by. The rare kinds sort together, so all of a shape's are cheap to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    /// A hash of the id that a shape was given.
    Name(u64),
    /// All but the writes to a shape or constraint.
    Structure(Id),
    Writes(Id),
}

impl Key {
    pub fn name(name: &str) -> Self {
        Self::Name(u64::from_le_bytes(
            *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("32 bytes"),
        ))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fact {
    /// The shape made at the row's priority has this id.
    Named(Box<str>),
    Created {
        kind: Box<str>,
        values: Box<[Value]>,
    },
    Wrote(Vec<(Field, Value)>),
    /// The constraint made at the row's priority, which has this id, names the shape.
    Defined(Box<str>),
    Removed(Id),
    Rejected(String),
    Deleted,
    /// The check made at the row's priority, which has this id, names the shape.
    Checked(Box<str>),
    Unchecked,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub key: Key,
    pub at: Priority,
    pub fact: Fact,
}

impl Row {
    /// Whether `next` is the same drag's next frame.
    pub fn leads_to(&self, next: &Row) -> bool {
        let (Fact::Wrote(these), Fact::Wrote(those)) = (&self.fact, &next.fact) else { return false };
        self.key == next.key
            && self.at.writer_number() == next.at.writer_number()
            && next.at.time().abs_diff(self.at.time()) <= FRAME_GAP_US
            && these.iter().map(|(field, _)| field).eq(those.iter().map(|(field, _)| field))
    }
}

/// Rows in any order, packed so that an import's million take little memory.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    /// The items that they came from.
    pub coverage: Coverage,
    /// The time of the newest edit among those, or that they reject.
    pub newest_us: u64,
    /// Each row's key and priority, and where its fact starts.
    index: Vec<(Key, Priority, usize)>,
    facts: Vec<u8>,
}

impl Rows {
    pub fn size_bytes(&self) -> usize {
        size_of_val(self.index.as_slice()) + self.facts.len()
    }

    pub fn push(&mut self, key: Key, at: Priority, fact: &Fact) {
        self.index.push((key, at, self.facts.len()));
        encode(fact, &mut self.facts);
    }

    pub fn append(&mut self, other: Rows) {
        self.cover(&other.coverage, other.newest_us);
        if self.index.capacity() == 0 {
            (self.index, self.facts) = (other.index, other.facts);
            return;
        }
        let shift = self.facts.len();
        self.index.extend(other.index.into_iter().map(|(key, at, start)| (key, at, start + shift)));
        self.facts.extend(other.facts);
    }

    /// Empties it, and keeps its memory for the next rows.
    pub fn clear(&mut self) {
        (self.coverage, self.newest_us) = (Coverage::default(), 0);
        self.index.clear();
        self.facts.clear();
    }

    pub fn cover(&mut self, coverage: &Coverage, newest_us: u64) {
        self.coverage.join(coverage);
        self.newest_us = self.newest_us.max(newest_us);
    }

    pub fn retain(&mut self, keep: impl Fn(Priority) -> bool) {
        self.index.retain(|(_, at, _)| keep(*at));
    }

    /// The rows under some keys, which are in order.
    pub fn find(&self, keys: &[Key]) -> io::Result<Vec<Row>> {
        self.index.iter().filter(|(key, ..)| keys.binary_search(key).is_ok()).map(|at| self.row(at)).collect()
    }

    /// Every row once, by key and then by priority.
    pub fn sorted(&mut self) -> impl Iterator<Item = io::Result<Row>> {
        self.index.sort_unstable();
        self.index.dedup_by_key(|(key, at, _)| (*key, *at));
        self.index.iter().map(|at| self.row(at))
    }

    pub fn is_readable(&self) -> bool {
        self.index.iter().all(|at| self.row(at).is_ok())
    }

    fn row(&self, &(key, at, start): &(Key, Priority, usize)) -> io::Result<Row> {
        let fact = postcard::from_bytes(self.facts.get(start..).unwrap_or_default()).map_err(invalid)?;
        Ok(Row { key, at, fact })
    }

    pub fn add_item(&mut self, item: &Item) -> io::Result<()> {
        match item {
            Item::Batch(batch) => {
                for entry in &batch.edits {
                    self.add_edit(&Edit::decode(&entry.bytes).map_err(invalid)?);
                }
            }
            Item::Ruling(decision) if decision.ruling.is_empty() => {}
            Item::Ruling(decision) => {
                let ruling: Ruling = postcard::from_bytes(&decision.ruling).map_err(invalid)?;
                for rejection in ruling.verdicts.rejected {
                    self.newest_us = self.newest_us.max(rejection.id.time());
                    self.push(
                        Key::Structure(rejection.id),
                        rejection.id,
                        &Fact::Rejected(rejection.message()),
                    );
                }
            }
        }
        self.coverage.join(&Coverage::item(item.source(), item.seq()));
        Ok(())
    }

    fn add_edit(&mut self, edit: &Edit) {
        let here = edit.priority();
        self.newest_us = self.newest_us.max(edit.time);
        let mut writes = BTreeMap::<Id, (Priority, BTreeMap<Field, Value>)>::new();
        for (at, op) in edit.parts() {
            match op {
                Op::Write { shape, field, value } => {
                    let (last, values) = writes.entry(shape.resolve(here)).or_default();
                    *last = at;
                    values.insert(field.clone(), value.clone());
                }
                Op::Create { name, kind, values } => {
                    self.push(Key::name(name), at, &Fact::Named(name.clone()));
                    let created = Fact::Created { kind: kind.clone(), values: values.clone() };
                    self.push(Key::Structure(at), at, &created);
                }
                Op::Define { name, shapes, .. } => {
                    let defined = Fact::Defined(name.clone());
                    shapes
                        .iter()
                        .for_each(|shape| self.push(Key::Structure(shape.resolve(here)), at, &defined));
                }
                Op::Remove { constraint, keep } => {
                    // The shape that it frees lists it even when the definition is no longer remembered.
                    let constraint = constraint.resolve(here);
                    for subject in keep.iter().map(|keep| keep.shape.resolve(here)).chain([constraint]) {
                        self.push(Key::Structure(subject), at, &Fact::Removed(constraint));
                    }
                }
                Op::Check { name, shapes, .. } => {
                    let checked = Fact::Checked(name.clone());
                    shapes
                        .iter()
                        .for_each(|shape| self.push(Key::Structure(shape.resolve(here)), at, &checked));
                }
                Op::Uncheck { check } => self.push(Key::Structure(check.resolve(here)), at, &Fact::Unchecked),
                Op::Delete { shape } => self.push(Key::Structure(shape.resolve(here)), at, &Fact::Deleted),
                Op::Template(_) | Op::Heard { .. } | Op::Saw { .. } | Op::Start { .. } => {}
            }
        }
        for (shape, (at, values)) in writes {
            self.push(Key::Writes(shape), at, &Fact::Wrote(values.into_iter().collect()));
        }
    }
}
