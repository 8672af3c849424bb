//! Version vectors over streams, and the sealing that keeps them small.
//!
//! A ruling can seal a stream: "from me on, this stream is at `seq` unless it is listed". A vector
//! that has passed that ruling leaves the stream out. If a later batch of the stream turns up, it is
//! listed again, so sealing only saves space and nothing rests on it.
//!
//! A copy holds a *compact* vector, and needs no table to maintain it. Servers keep the table,
//! [`Seals`], and [`expand`](Seals::expand) a compact vector before they compare it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::frame::bounded_list;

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
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vector {
    /// How many rulings it covers. Rulings are numbered from 1.
    #[serde(deserialize_with = "bounded_count")]
    pub rulings: u64,
    /// Sorted by stream, one entry a stream, none at 0.
    #[serde(deserialize_with = "sorted_positions")]
    streams: Vec<Position>,
}

/// No stream gets this long and no time this late, so a number that was read can be added to without overflow.
const COUNT_LIMIT: u64 = 1 << 62;

/// Reads a count or a time, and refuses one that is too large to be added to.
pub fn bounded_count<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let count = u64::deserialize(deserializer)?;
    if count < COUNT_LIMIT { Ok(count) } else { Err(serde::de::Error::custom("a count is out of range")) }
}

fn sorted_positions<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<Position>, D::Error> {
    let streams: Vec<Position> = bounded_list(deserializer)?;
    if streams.is_sorted_by(|a, b| a.stream < b.stream)
        && streams.iter().all(|entry| (1..COUNT_LIMIT).contains(&entry.seq))
    {
        Ok(streams)
    } else {
        Err(serde::de::Error::custom("a vector is not in canonical form"))
    }
}

impl Vector {
    /// The last listed batch of `stream`, or 0.
    pub fn get(&self, stream: StreamId) -> u64 {
        self.find(stream).map_or(0, |index| self.streams[index].seq)
    }

    /// Raises `stream` to at least `seq`.
    pub fn advance(&mut self, stream: StreamId, seq: u64) {
        match self.find(stream) {
            Ok(index) => self.streams[index].seq = self.streams[index].seq.max(seq),
            Err(index) if seq > 0 => self.streams.insert(index, Position { stream, seq }),
            Err(_) => {}
        }
    }

    /// Becomes the union of both sets. Either may be compact.
    pub fn join(&mut self, other: &Vector) {
        self.rulings = self.rulings.max(other.rulings);
        for Position { stream, seq } in other.iter() {
            self.advance(stream, seq);
        }
    }

    /// Becomes the intersection of both sets. Both must be expanded.
    pub fn meet(&mut self, other: &Vector) {
        self.rulings = self.rulings.min(other.rulings);
        self.streams.retain_mut(|entry| {
            entry.seq = entry.seq.min(other.get(entry.stream));
            entry.seq > 0
        });
    }

    /// Whether this set includes `other`. `self` must be expanded; `other` may be compact.
    pub fn covers(&self, other: &Vector) -> bool {
        self.rulings >= other.rulings && other.iter().all(|entry| self.get(entry.stream) >= entry.seq)
    }

    /// Leaves out a stream that a ruling has sealed, unless it has gone past the seal.
    pub fn seal(&mut self, seal: Position) {
        self.streams.retain(|entry| entry.stream != seal.stream || entry.seq > seal.seq);
    }

    /// The listed streams, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Position> + '_ {
        self.streams.iter().copied()
    }

    fn find(&self, stream: StreamId) -> Result<usize, usize> {
        self.streams.binary_search_by_key(&stream, |entry| entry.stream)
    }
}

impl FromIterator<Position> for Vector {
    fn from_iter<I: IntoIterator<Item = Position>>(positions: I) -> Self {
        let mut vector = Vector::default();
        positions.into_iter().for_each(|entry| vector.advance(entry.stream, entry.seq));
        vector
    }
}

/// Every seal so far, by the number of the ruling that made it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seals(BTreeMap<u64, Vec<Position>>);

impl Seals {
    /// Notes what ruling number `ruling` sealed. The ruling must depend on those positions.
    pub fn record(&mut self, ruling: u64, sealed: &[Position]) {
        if !sealed.is_empty() {
            self.0.insert(ruling, sealed.to_vec());
        }
    }

    /// Adds the seals that a peer knows of.
    pub fn merge(&mut self, other: &Seals) {
        other.0.iter().for_each(|(&ruling, sealed)| self.record(ruling, sealed));
    }

    /// The same set with every stream listed. The table must reach `vector.rulings`.
    pub fn expand(&self, vector: &Vector) -> Vector {
        let mut expanded = vector.clone();
        self.up_to(vector.rulings).for_each(|seal| expanded.advance(seal.stream, seal.seq));
        expanded
    }

    /// The same set with sealed streams left out.
    pub fn compact(&self, vector: &Vector) -> Vector {
        let mut compact = vector.clone();
        self.up_to(vector.rulings).for_each(|seal| compact.seal(seal));
        compact
    }

    fn up_to(&self, ruling: u64) -> impl Iterator<Item = Position> + '_ {
        self.0.range(..=ruling).flat_map(|(_, sealed)| sealed.iter().copied())
    }
}
