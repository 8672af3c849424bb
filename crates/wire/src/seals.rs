//! The table of sealed streams, and the part of it that a [`Vector`] stands on.
//!
//! Rulings seal streams in one order. So a vector that has the first so many seals need not list them: it keeps a share of the
//! table and their number, its **base**. Two bases have the shorter in common, and comparing them costs only the seals between.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::vector::{Position, StreamId, Vector, count_steps};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Seal {
    ruling: u64,
    at: Position,
    /// Of this and all before it. An arbiter's table runs ahead, with rulings that may never be committed.
    print: u64,
}

#[derive(Clone, Default, PartialEq, Eq)]
struct Table {
    seals: Vec<Seal>,
    /// Each seal's stream and index, sorted.
    index: Vec<(StreamId, u32)>,
}

impl Table {
    fn extend(&mut self, more: impl Iterator<Item = (u64, Position)>) {
        for (ruling, at) in more {
            let print = rustc_hash::FxBuildHasher.hash_one((self.seals.last().map(|it| it.print), at));
            self.index.push((at.stream, self.seals.len() as u32));
            self.seals.push(Seal { ruling, at, print });
        }
        self.index.sort();
    }
}

/// The first seals of a table.
#[derive(Clone, Default)]
pub(crate) struct Base {
    table: Option<Arc<Table>>,
    pub count: usize,
}

impl Base {
    /// All of its table's.
    fn seals(&self) -> &[Seal] {
        self.table.as_ref().map_or(&[], |it| &it.seals)
    }

    fn index(&self) -> &[(StreamId, u32)] {
        self.table.as_ref().filter(|_| self.count > 0).map_or(&[], |it| &it.index)
    }

    pub fn get(&self, stream: StreamId) -> u64 {
        let from = &self.index()[self.index().partition_point(|it| it.0 < stream)..];
        let own = from.iter().take_while(|it| it.0 == stream && (it.1 as usize) < self.count);
        own.map(|it| self.seals()[it.1 as usize].at.seq).max().unwrap_or(0)
    }

    /// Whether a list of so many covers the first seal of its table, and is long enough to be worth a walk of that.
    pub fn is_matched_by(&self, count: usize, covers: impl Fn(Position) -> bool) -> bool {
        count > self.seals().len() / 4 && self.seals().first().is_some_and(|it| covers(it.at))
    }

    /// Its seals, sorted by stream.
    pub fn sorted(&self) -> impl Iterator<Item = Position> {
        let own = self.index().iter().filter(|it| (it.1 as usize) < self.count);
        own.map(|it| self.seals()[it.1 as usize].at)
    }

    /// Its seals but the first so many, the newest first.
    pub fn after(&self, count: usize) -> impl Iterator<Item = Position> {
        self.seals()[count..self.count].iter().rev().map(|it| it.at)
    }

    /// How many seals both begin with.
    pub fn shared_with(&self, other: &Self) -> usize {
        let count = self.count.min(other.count);
        if count > 0 && self.seals()[count - 1].print == other.seals()[count - 1].print { count } else { 0 }
    }

    pub fn first(&self, count: usize) -> Self {
        Self { table: self.table.clone().filter(|_| count > 0), count }
    }

    /// The longest base from this one's table that a vector covers, if that is longer than its `own`.
    pub fn longest_within(&self, own: &Self, covers: impl Fn(Position) -> bool) -> Option<Self> {
        let shared = Self { table: self.table.clone(), count: self.seals().len() }.shared_with(own);
        let more = self.seals()[shared..].iter().take_while(|it| covers(it.at)).count();
        count_steps(more);
        (shared + more > own.count).then(|| self.first(shared + more))
    }

    /// The same for a vector with no base, by one walk beside its list. That is left with what is ahead of the result.
    pub fn longest_under(&self, listed: &mut Vec<Position>) -> Self {
        let all = self.first(self.seals().len());
        count_steps(listed.len() + all.count);
        let (mut rest, mut count) = (&listed[..], all.count);
        for &(stream, index) in all.index() {
            rest = &rest[rest.iter().take_while(|at| at.stream < stream).count()..];
            if rest
                .first()
                .is_none_or(|at| at.stream != stream || at.seq < all.seals()[index as usize].at.seq)
            {
                count = count.min(index as usize);
            }
        }
        let base = self.first(count);
        let mut seals = base.sorted().peekable();
        listed.retain(|at| {
            let passed = std::iter::from_fn(|| seals.next_if(|seal| seal.stream <= at.stream));
            passed.filter(|seal| seal.stream == at.stream).map(|seal| seal.seq).max() < Some(at.seq)
        });
        drop(seals);
        base
    }
}

/// Every seal so far, by the number of the ruling that made it. A clone costs nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "ByRuling", into = "ByRuling")]
pub struct Seals(Base);

type ByRuling = BTreeMap<u64, Vec<Position>>;

impl From<ByRuling> for Seals {
    fn from(rulings: ByRuling) -> Self {
        let mut seals = Self::default();
        seals.append(
            rulings.into_iter().flat_map(|(ruling, all)| all.into_iter().map(move |at| (ruling, at))),
        );
        seals
    }
}

impl From<Seals> for ByRuling {
    fn from(seals: Seals) -> Self {
        let rulings = seals.0.seals().chunk_by(|a, b| a.ruling == b.ruling);
        rulings.map(|all| (all[0].ruling, all.iter().map(|it| it.at).collect())).collect()
    }
}

impl PartialEq for Seals {
    fn eq(&self, other: &Self) -> bool {
        self.0.seals() == other.0.seals()
    }
}

impl Eq for Seals {}

impl std::fmt::Debug for Seals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        ByRuling::from(self.clone()).fmt(formatter)
    }
}

impl Seals {
    /// Notes what ruling number `ruling` sealed. The ruling must depend on those positions.
    pub fn record(&mut self, ruling: u64, sealed: &[Position]) {
        if sealed.is_empty() {
            return;
        }
        if self.0.seals().last().is_none_or(|last| last.ruling < ruling) {
            self.append(sealed.iter().map(|&at| (ruling, at)));
        } else {
            self.merge(&ByRuling::from([(ruling, sealed.to_vec())]).into());
        }
    }

    /// Adds the seals that a peer knows of.
    pub fn merge(&mut self, other: &Seals) {
        let mut all = ByRuling::from(self.clone());
        all.append(&mut other.clone().into());
        *self = all.into();
    }

    /// The same set with every stream in it. The table must reach `vector.rulings`.
    pub fn expand(&self, vector: &Vector) -> Vector {
        let mut expanded = self.up_to(vector.rulings);
        expanded.join(vector);
        expanded
    }

    /// The same set with sealed streams left out.
    pub fn compact(&self, vector: &Vector) -> Vector {
        let mut compact = vector.streams_beyond(&self.up_to(vector.rulings));
        compact.rulings = vector.rulings;
        compact
    }

    /// Has a vector stand on as many seals as it covers. It stays the same set.
    pub fn fold(&self, vector: &mut Vector) {
        vector.fold_onto(&self.0);
    }

    fn up_to(&self, ruling: u64) -> Vector {
        Vector::on(self.0.first(self.0.seals().partition_point(|it| it.ruling <= ruling)))
    }

    fn append(&mut self, more: impl Iterator<Item = (u64, Position)>) {
        Arc::make_mut(self.0.table.get_or_insert_default()).extend(more);
        self.0.count = self.0.seals().len();
    }
}
