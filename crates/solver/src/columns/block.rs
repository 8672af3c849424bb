//! The rows of 64 neighbouring owners.
//!
//! Each of the first columns to come has a *strip*: the set of places that have it, and their rows in order. Rows of
//! any further columns are *loose*: they carry their place and column, and lie in that order in a few sorted leaves.

use super::packed::{Lanes, MOST_ROWS, Packed};
use super::{BLOCK_SLOTS, Column, places};

/// A strip takes 64 bytes however few rows it has.
const MOST_STRIPS: usize = 40;

/// A value, the edit of its priority, and how far the part of that is from its place's anchor.
pub(super) type Row = [i64; 3];
/// A place in the block, and a column.
pub(super) type Key = (u8, Column);

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Strip {
    pub column: Column,
    pub present: u64,
    pub rows: Packed<3>,
}

impl Strip {
    #[inline]
    pub fn has(&self, place: u8) -> bool {
        self.present >> place & 1 != 0
    }

    #[inline]
    fn rank(&self, place: u8) -> usize {
        match self.present {
            u64::MAX => place.into(),
            present => (present & !(u64::MAX << place)).count_ones() as usize,
        }
    }
}

/// Which strip or leaf has a row, and where.
#[derive(Clone, Copy)]
pub(super) enum At {
    Strip(usize, usize),
    Loose(usize, usize),
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Block {
    /// In the caller's order of columns.
    pub strips: Vec<Strip>,
    leaves: Vec<Packed<5>>,
    /// By place, the part that its first row had. Owners that are made alike have each column equally far from that.
    anchors: Box<[u32]>,
    /// In order, the rows whose attributes have moved to cells, with those. Such a row's write is out of date.
    pub moved: Vec<(Key, u32)>,
}

#[inline]
fn key_at(leaf: &Packed<5>, index: usize) -> Key {
    (leaf.lane(index, 0) as u8, Column(leaf.lane(index, 1) as u32))
}

fn loose((place, column): Key, [value, edit, part]: Row) -> [i64; 5] {
    [place.into(), column.0.into(), value, edit, part]
}

impl Block {
    #[inline]
    fn strip_of(&self, column: Column) -> Option<usize> {
        self.strips.iter().position(|strip| strip.column == column)
    }

    #[inline]
    pub fn has_loose(&self) -> bool {
        !self.leaves.is_empty()
    }

    /// The leaf and index at which a loose row is or would be.
    fn seek(&self, key: Key) -> (usize, usize) {
        let leaf = self.leaves.partition_point(|leaf| key_at(leaf, 0) <= key).saturating_sub(1);
        let (mut low, mut high) = (0, self.leaves.get(leaf).map_or(0, Packed::len));
        while low < high {
            let middle = low.midpoint(high);
            if key_at(&self.leaves[leaf], middle) < key { low = middle + 1 } else { high = middle }
        }
        (leaf, low)
    }

    #[inline]
    pub fn find(&self, key @ (place, column): Key) -> Option<At> {
        match self.strip_of(column).filter(|&strip| self.strips[strip].has(place)) {
            Some(strip) => Some(At::Strip(strip, self.strips[strip].rank(place))),
            None => self.loose_from(key).next().filter(|found| found.0 == key).map(|found| found.1),
        }
    }

    /// The loose rows from a key on.
    pub fn loose_from(&self, key: Key) -> impl Iterator<Item = (Key, At)> {
        let (mut leaf, mut index) = self.seek(key);
        std::iter::from_fn(move || {
            if index == self.leaves.get(leaf)?.len() {
                (leaf, index) = (leaf + 1, 0);
            }
            index += 1;
            Some((key_at(self.leaves.get(leaf)?, index - 1), At::Loose(leaf, index - 1)))
        })
    }

    /// Visits the rows at some places, of the columns that are wanted.
    #[inline]
    pub fn visit(
        &self,
        among: u64,
        is_wanted: impl Fn(Column) -> bool,
        mut visit: impl FnMut(Key, &Lanes, usize),
    ) {
        for strip in self.strips.iter().filter(|strip| is_wanted(strip.column)) {
            let lanes = strip.rows.lanes();
            for place in places(strip.present & among).map(|place| place as u8) {
                visit((place, strip.column), &lanes, strip.rank(place));
            }
        }
        let from_first = self.loose_from((among.trailing_zeros() as u8, Column(0)));
        for (key, at) in from_first.take_while(|(key, _)| among >> key.0 != 0) {
            if among >> key.0 & 1 != 0
                && is_wanted(key.1)
                && let At::Loose(leaf, index) = at
            {
                visit(key, &self.leaves[leaf].lanes(), index);
            }
        }
    }

    /// One of a row's numbers.
    #[inline(always)]
    pub fn lane(&self, at: At, lane: usize) -> i64 {
        match at {
            At::Strip(strip, rank) => self.strips[strip].rows.lane(rank, lane),
            At::Loose(leaf, index) => self.leaves[leaf].lane(index, 2 + lane),
        }
    }

    pub fn raise_edits(&mut self, by: i64) {
        self.strips.iter_mut().for_each(|strip| strip.rows.raise(1, by));
        self.leaves.iter_mut().for_each(|leaf| leaf.raise(2 + 1, by));
    }

    pub fn set(&mut self, key: Key, at: At, row: Row) {
        match at {
            At::Strip(strip, rank) => self.strips[strip].rows.set(rank, row),
            At::Loose(leaf, index) => self.leaves[leaf].set(index, loose(key, row)),
        }
    }

    #[inline(always)]
    pub fn anchor(&self, place: u8) -> i64 {
        self.anchors[usize::from(place)].into()
    }

    /// Turns the parts of new rows for some places into distances from their anchors.
    pub fn moor(&mut self, present: u64, rows: &mut [Row]) {
        if self.anchors.is_empty() {
            self.anchors = [0; BLOCK_SLOTS].into();
        }
        let in_strips = self.strips.iter().fold(0, |set, strip| set | strip.present);
        for (place, row) in places(present).map(|place| place as u8).zip(rows) {
            let has_loose =
                || self.loose_from((place, Column(0))).next().is_some_and(|(key, _)| key.0 == place);
            if in_strips >> place & 1 == 0 && !has_loose() {
                self.anchors[usize::from(place)] = row[2] as u32;
            }
            row[2] -= self.anchor(place);
        }
    }

    /// Adds a row of a column for each of some places that lack one.
    pub fn insert(&mut self, column: Column, present: u64, rows: &[Row], is_before: impl Fn(Column) -> bool) {
        let each = places(present).map(|place| place as u8).zip(rows);
        match self.strip_of(column) {
            Some(strip) => each.for_each(|(place, &row)| {
                let strip = &mut self.strips[strip];
                strip.rows.insert(strip.rank(place), row);
                strip.present |= 1 << place;
            }),
            None if self.strips.len() < MOST_STRIPS => {
                let index = self.strips.partition_point(|strip| is_before(strip.column));
                self.strips.reserve_exact(1);
                self.strips.insert(index, Strip { column, present, rows: Packed::new(rows) });
            }
            None => each.for_each(|(place, &row)| self.insert_loose((place, column), row)),
        }
    }

    fn insert_loose(&mut self, key: Key, row: Row) {
        let (leaf, index) = self.seek(key);
        let Some(rows) = self.leaves.get_mut(leaf) else {
            return self.leaves.push(Packed::new(&[loose(key, row)]));
        };
        rows.insert(index, loose(key, row));
        if rows.len() == MOST_ROWS {
            let half = rows.split();
            self.leaves.insert(leaf + 1, half);
        }
    }

    pub fn remove(&mut self, (place, _): Key, at: At) {
        match at {
            At::Strip(strip, _) if self.strips[strip].rows.len() == 1 => drop(self.strips.remove(strip)),
            At::Strip(strip, rank) => {
                self.strips[strip].rows.remove(rank);
                self.strips[strip].present &= !(1 << place);
            }
            At::Loose(leaf, _) if self.leaves[leaf].len() == 1 => drop(self.leaves.remove(leaf)),
            At::Loose(leaf, index) => self.leaves[leaf].remove(index),
        }
    }

    /// The place in `moved` that a key has, or else would have.
    #[inline]
    pub fn seek_moved(&self, key: Key) -> Result<usize, usize> {
        self.moved.binary_search_by_key(&key, |moved| moved.0)
    }

    pub fn heap_bytes(&self) -> usize {
        let strips = self.strips.iter().map(|strip| strip.rows.heap_bytes());
        strips.chain(self.leaves.iter().map(Packed::heap_bytes)).sum::<usize>()
            + self.strips.capacity() * size_of::<Strip>()
            + size_of_val(&*self.anchors)
            + self.leaves.capacity() * size_of::<Packed<5>>()
            + self.moved.capacity() * size_of::<(Key, u32)>()
    }
}
