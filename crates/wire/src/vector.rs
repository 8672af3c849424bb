//! Version vectors over streams, and the sealing that keeps them small.
//!
//! A ruling can seal a stream: "from me on, this stream is at `seq` unless it is listed". A vector
//! that has passed that ruling leaves the stream out. If a later batch of the stream turns up, it is
//! listed again, so sealing only saves space and nothing rests on it.
//!
//! A copy holds a *compact* vector, and needs no table to maintain it. Servers keep the table,
//! [`Seals`](crate::Seals), and [`expand`](crate::Seals::expand) a compact vector before they compare it.
//!
//! An expanded vector does not list its sealed streams, but [stands on](crate::seals) the table. Then nothing but
//! [`iter`](Vector::iter) and encoding grows with their number. One that is decoded or built up lists all until it is
//! [folded](Vector::fold_like).

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize};

use crate::seals::Base;

thread_local!(static STEPS: Cell<u64> = const { Cell::new(0) });

/// How many entries of vectors this thread has gone through. Tests hold an old cluster's work to a new one's by it.
pub fn vector_steps() -> u64 {
    STEPS.get()
}

pub(crate) fn count_steps(count: usize) {
    STEPS.set(STEPS.get() + count as u64);
}

/// The batches that one run of one server appends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// The server's index in the cluster.
    pub server: u16,
    /// Drawn at random at each start, so an old or empty disk cannot reuse a position.
    #[serde(with = "postcard::fixint::le")]
    pub run: u64,
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:016x}", self.server, self.run)
    }
}

/// One batch of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The stream.
    pub stream: StreamId,
    /// The batch's number in it, from 1.
    pub seq: u64,
}

/// A set of batches and rulings: a prefix of each stream, and a prefix of the rulings.
#[derive(Default, Deserialize)]
pub struct Vector {
    /// How many rulings it covers. Rulings are numbered from 1.
    #[serde(deserialize_with = "bounded_count")]
    pub rulings: u64,
    /// Sorted by stream, one entry a stream, each ahead of the base.
    #[serde(rename = "streams", deserialize_with = "sorted_positions")]
    listed: Vec<Position>,
    #[serde(skip)]
    base: Base,
}

/// No stream gets this long and no time this late, so a number that was read can be added to without overflow.
const COUNT_LIMIT: u64 = 1 << 62;

/// Reads a count or a time, and refuses one that is too large to be added to.
pub fn bounded_count<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(deserializer)?;
    if count < COUNT_LIMIT { Ok(count) } else { Err(serde::de::Error::custom("a count is out of range")) }
}

fn sorted_positions<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<Position>, D::Error> {
    // A checkpoint has an entry for every run that there has been, so only its size bounds their number.
    let streams = Vec::<Position>::deserialize(deserializer)?;
    if streams.is_sorted_by(|a, b| a.stream < b.stream)
        && streams.iter().all(|entry| (1..COUNT_LIMIT).contains(&entry.seq))
    {
        Ok(streams)
    } else {
        Err(serde::de::Error::custom("a vector is not in canonical form"))
    }
}

impl Vector {
    pub(crate) fn on(base: Base) -> Self {
        Self { base, ..Self::default() }
    }

    /// The last batch of `stream` that it lists or stands on, or 0.
    pub fn get(&self, stream: StreamId) -> u64 {
        self.find(stream).map_or_else(|_| self.base.get(stream), |index| self.listed[index].seq)
    }

    /// Raises `stream` to at least `seq`.
    pub fn advance(&mut self, stream: StreamId, seq: u64) {
        match self.find(stream) {
            Ok(index) => self.listed[index].seq = self.listed[index].seq.max(seq),
            Err(index) if seq > self.base.get(stream) => self.listed.insert(index, Position { stream, seq }),
            Err(_) => {}
        }
    }

    /// Becomes the union of both sets. Either may be compact.
    pub fn join(&mut self, other: &Vector) {
        self.rulings = self.rulings.max(other.rulings);
        if other.base.count > self.base.count {
            let own = std::mem::replace(self, Self { rulings: self.rulings, ..other.clone() });
            self.advance_all(own.apart_from(other));
        } else {
            self.advance_all(other.outside(self.base.shared_with(&other.base)));
        }
    }

    /// Becomes the intersection of both sets. Both must be expanded.
    pub fn meet(&mut self, other: &Vector) {
        let shared = self.base.shared_with(&other.base);
        let size = |it: &&Self| it.listed.len() + it.base.count;
        let least = |at: Position| Position { seq: self.get(at.stream).min(other.get(at.stream)), ..at };
        let mut both = Self { rulings: self.rulings.min(other.rulings), ..Self::on(self.base.first(shared)) };
        both.advance_all(std::cmp::min_by_key(&*self, other, size).outside(shared).map(least));
        *self = both;
    }

    /// Whether this set includes `other`. `self` must be expanded; `other` may be compact.
    pub fn covers(&self, other: &Vector) -> bool {
        self.rulings >= other.rulings && other.ahead_of(self).next().is_none()
    }

    /// Batches that it has and `other` lacks, in no order, with its last of each stream that has any.
    pub fn ahead_of(&self, other: &Vector) -> impl Iterator<Item = Position> {
        self.apart_from(other).filter(|at| at.seq > other.get(at.stream))
    }

    /// The streams in which it is ahead of `other`, and no rulings.
    pub fn streams_beyond(&self, other: &Vector) -> Vector {
        self.ahead_of(other).collect()
    }

    /// The same batches, and no rulings.
    pub fn batches(&self) -> Vector {
        Self { rulings: 0, ..self.clone() }
    }

    /// Leaves out a stream that a ruling has sealed, unless it has gone past the seal.
    pub fn seal(&mut self, seal: Position) {
        if self.base.count > 0 {
            (self.listed, self.base) = (self.in_full().into_owned(), Base::default());
        }
        self.listed.retain(|entry| entry.stream != seal.stream || entry.seq > seal.seq);
    }

    /// Stands on as many seals as it covers, of the table that `other` stands on. It stays the same set.
    pub fn fold_like(&mut self, other: &Vector) {
        self.fold_onto(&other.base);
    }

    pub(crate) fn fold_onto(&mut self, table: &Base) {
        let covers = |at: Position| self.get(at.stream) >= at.seq;
        if self.base.count == 0 && table.is_matched_by(self.listed.len(), covers) {
            self.base = table.longest_under(&mut self.listed);
        } else if let Some(base) = table.longest_within(&self.base, covers) {
            self.join(&Self::on(base));
        }
    }

    /// Every stream that it lists or stands on, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Position> + '_ {
        let all = self.in_full();
        (0..all.len()).map(move |index| all[index])
    }

    fn in_full(&self) -> Cow<'_, [Position]> {
        count_steps(self.listed.len() + self.base.count);
        if self.base.count == 0 {
            return Cow::Borrowed(&self.listed);
        }
        let mut all = Vec::from_iter(self.base.sorted().chain(self.listed.iter().copied()));
        put_in_order(&mut all);
        Cow::Owned(all)
    }

    fn apart_from(&self, other: &Vector) -> impl Iterator<Item = Position> + use<'_> {
        self.outside(self.base.shared_with(&other.base))
    }

    /// What it has besides the first so many seals of its base.
    fn outside(&self, shared: usize) -> impl Iterator<Item = Position> + '_ {
        self.listed.iter().copied().chain(self.base.after(shared)).inspect(|_| count_steps(1))
    }

    fn advance_all(&mut self, positions: impl Iterator<Item = Position>) {
        let mut new = Vec::new();
        for at in positions {
            match self.find(at.stream) {
                Ok(index) => self.listed[index].seq = self.listed[index].seq.max(at.seq),
                Err(_) => new.extend((at.seq > self.base.get(at.stream)).then_some(at)),
            }
        }
        if !new.is_empty() {
            self.listed.append(&mut new);
            put_in_order(&mut self.listed);
        }
    }

    fn find(&self, stream: StreamId) -> Result<usize, usize> {
        self.listed.binary_search_by_key(&stream, |entry| entry.stream)
    }
}

/// Sorts them, and keeps the last of each stream.
fn put_in_order(positions: &mut Vec<Position>) {
    positions.sort_by_key(|at| (at.stream, std::cmp::Reverse(at.seq)));
    positions.dedup_by_key(|at| at.stream);
}

impl Clone for Vector {
    fn clone(&self) -> Self {
        count_steps(self.listed.len());
        Self { rulings: self.rulings, listed: self.listed.clone(), base: self.base.clone() }
    }
}

impl PartialEq for Vector {
    fn eq(&self, other: &Self) -> bool {
        self.covers(other) && other.covers(self)
    }
}

impl Eq for Vector {}

impl std::hash::Hash for Vector {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (self.rulings, self.in_full()).hash(state);
    }
}

impl fmt::Debug for Vector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Vector")
            .field("rulings", &self.rulings)
            .field("streams", &self.in_full())
            .finish()
    }
}

impl Serialize for Vector {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Vector", 2)?;
        fields.serialize_field("rulings", &self.rulings)?;
        fields.serialize_field("streams", &self.in_full())?;
        fields.end()
    }
}

impl FromIterator<Position> for Vector {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        let mut vector = Vector::default();
        vector.advance_all(positions.into_iter());
        vector
    }
}
