//! Attributes that are only data, held by column in a few bytes each.
//!
//! Such an attribute is its write and no more, and solving never meets it. Its handle is its owner and its column. When
//! a constraint or a keep first names it, it *moves* to a cell, where it stays. It then has that cell's handle, and
//! the old one leads there.

mod block;
mod edits;
mod packed;
#[cfg(test)]
mod tests;

use smallvec::SmallVec;

use self::block::{At, Block, Key};
use self::edits::Edits;
use self::packed::Lanes;
use crate::anticipate::FETCHED;
use crate::{Attr, Priority};

/// How many neighbouring owners make a block. A `u64` is a set of places in one.
pub const BLOCK_SLOTS: usize = u64::BITS as usize;

/// The places in a set, in order.
#[inline]
pub fn places(mut set: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (set != 0).then(|| set.trailing_zeros() as usize % BLOCK_SLOTS)?;
        set &= set - 1;
        Some(place)
    })
}

/// Something that each owner has at most one attribute of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Column(pub(crate) u32);

impl Column {
    /// The number is the caller's to choose, and should be small.
    #[inline]
    pub fn new(number: u32, is_text: bool) -> Self {
        Self(number << 1 | u32::from(is_text))
    }

    /// The number that it was given.
    #[inline]
    pub fn number(self) -> u32 {
        self.0 >> 1
    }

    /// Whether its attributes hold text.
    #[inline]
    pub fn is_text(self) -> bool {
        self.0 & 1 != 0
    }
}

/// An attribute that is being [visited](Columns::visit).
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    /// Its owner's place in the block.
    pub place: usize,
    /// Its column.
    pub column: Column,
    /// Its handle, if it has moved to a cell. The entry's own write is then out of date.
    pub moved: Option<Attr>,
    block: &'a Block,
    edits: &'a Edits,
    lanes: &'a Lanes<'a>,
    index: usize,
}

impl Entry<'_> {
    /// The raw value of its write.
    #[inline(always)]
    pub fn value(&self) -> i64 {
        self.lanes.get(self.index, 0)
    }

    /// The priority of that.
    #[inline(always)]
    pub fn priority(&self) -> Priority {
        let part = self.block.anchor(self.place as u8) + self.lanes.get(self.index, 2);
        self.edits.priority(self.lanes.get(self.index, 1), part)
    }
}

/// Every attribute that was added by column.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Columns {
    blocks: Vec<Block>,
    edits: Edits,
    len: usize,
}

#[inline]
fn locate(owner: u32, column: Column) -> (usize, Key) {
    (owner as usize / BLOCK_SLOTS, ((owner as usize % BLOCK_SLOTS) as u8, column))
}

impl Columns {
    /// How many attributes there are.
    pub fn count(&self) -> usize {
        self.len
    }

    /// The memory that they take, but for their texts and cells.
    pub fn memory_bytes(&self) -> usize {
        let blocks = self.blocks.iter().map(Block::heap_bytes).sum::<usize>();
        self.blocks.capacity() * size_of::<Block>() + blocks + self.edits.heap_bytes()
    }

    /// An owner's attribute in a column.
    #[inline]
    pub fn find(&self, owner: u32, column: Column) -> Option<Attr> {
        let (block, key) = locate(owner, column);
        self.blocks.get(block)?.find(key).map(|_| self.handle(owner, column))
    }

    /// Brings into the cache what finding, reading or writing a few dozen attributes reads, one step for all at a time.
    pub fn fetch(&self, attrs: impl Iterator<Item = (u32, Column)>) {
        let located = attrs.map(|(owner, column)| locate(owner, column));
        let wanted: SmallVec<[_; FETCHED]> =
            located.filter_map(|(block, key)| Some((self.blocks.get(block)?, key))).collect();
        let mut sum = wanted.iter().fold(0, |sum, (block, _)| sum ^ block.strips.len() ^ block.moved.len());
        for (block, _) in &wanted {
            block.strips.iter().for_each(|strip| sum ^= strip.column.0 as usize);
            block.moved.iter().step_by(4).for_each(|moved| sum ^= moved.1 as usize);
        }
        let found: SmallVec<[_; FETCHED]> =
            wanted.iter().filter_map(|&(block, key)| Some((block, key.0, block.find(key)?))).collect();
        found
            .iter()
            .for_each(|&(block, place, at)| sum ^= (block.anchor(place) ^ block.lane(at, 0)) as usize);
        std::hint::black_box(sum);
    }

    /// An owner's attribute in a column that it is known to have.
    #[inline]
    pub fn handle(&self, owner: u32, column: Column) -> Attr {
        self.cell(owner, column).map_or(Attr(owner, column.0), Attr::of_cell)
    }

    #[inline]
    pub(crate) fn cell(&self, owner: u32, column: Column) -> Option<u32> {
        let (block, key) = locate(owner, column);
        let block = &self.blocks[block];
        block.seek_moved(key).ok().map(|index| block.moved[index].1)
    }

    /// The columns that an owner has, in the order of the keys by which they were added.
    #[inline]
    pub fn of<K: Ord>(&self, owner: u32, key: impl Fn(Column) -> K) -> SmallVec<[Column; 24]> {
        let (block, (place, _)) = locate(owner, Column(0));
        let Some(block) = self.blocks.get(block) else { return SmallVec::new() };
        let strips = block.strips.iter().filter(|strip| strip.has(place));
        let mut columns: SmallVec<_> = strips.map(|strip| strip.column).collect();
        if block.has_loose() {
            let loose = block.loose_from((place, Column(0))).map(|found| found.0);
            columns.extend(loose.take_while(|key| key.0 == place).map(|key| key.1));
            columns.sort_by_key(|&column| key(column));
        }
        columns
    }

    /// Those of an owner's attributes that have moved to cells, in no set order.
    #[inline]
    pub fn moved(&self, owner: u32) -> impl Iterator<Item = Attr> {
        let (block, key) = locate(owner, Column(0));
        let all = self.blocks.get(block).map_or(&[][..], |block| &block.moved);
        let from_first = all[all.partition_point(|moved| moved.0 < key)..].iter();
        from_first.take_while(move |moved| moved.0.0 == key.0).map(|moved| Attr::of_cell(moved.1))
    }

    /// Visits the attributes at some places of a block, in the columns that are wanted, in no set order.
    #[inline]
    pub fn visit(
        &self,
        block: u32,
        among: u64,
        is_wanted: impl Fn(Column) -> bool,
        mut visit: impl FnMut(Entry),
    ) {
        let Some(block) = self.blocks.get(block as usize).filter(|_| among != 0) else { return };
        // Most columns have none that has moved, and this tells so without a search.
        let bit = |column: Column| 1u64 << (column.number() % u64::BITS);
        let with_moved = block.moved.iter().fold(0, |set, moved| set | bit(moved.0.1));
        block.visit(
            among,
            is_wanted,
            #[inline(always)]
            |key, lanes, index| {
                let moved = (with_moved & bit(key.1) != 0).then(|| block.seek_moved(key).ok()).flatten();
                let moved = moved.map(|index| Attr::of_cell(block.moved[index].1));
                visit(Entry {
                    place: key.0.into(),
                    column: key.1,
                    moved,
                    block,
                    edits: &self.edits,
                    lanes,
                    index,
                })
            },
        );
    }

    /// Whether a block's columns are visited in the order of their keys, as they are unless it has very many.
    #[inline]
    pub fn visits_in_order(&self, block: u32) -> bool {
        self.blocks.get(block as usize).is_none_or(|block| !block.has_loose())
    }

    /// Gives some places of a block, which lack a column, a write each in it. `key` puts columns in order.
    pub fn add<K: Ord>(
        &mut self,
        (block, present): (u32, u64),
        column: Column,
        writes: &[(i64, Priority)],
        key: impl Fn(Column) -> K,
    ) {
        assert!(!writes.is_empty() && writes.len() == present.count_ones() as usize);
        if self.blocks.len() <= block as usize {
            self.blocks.resize_with(block as usize + 1, Block::default);
        }
        let mut rows = SmallVec::<[_; BLOCK_SLOTS]>::new();
        rows.extend(writes.iter().map(|&(value, priority)| {
            let [edit, part] = self.edits.acquire(priority);
            [value, edit, part]
        }));
        self.blocks[block as usize].moor(present, &mut rows);
        self.blocks[block as usize].insert(column, present, &rows, |other| key(other) < key(column));
        self.len += writes.len();
    }

    pub(crate) fn append(&mut self, first_block: u32, mut other: Self) {
        let first_edit = self.edits.append(other.edits);
        other.blocks.iter_mut().for_each(|block| block.raise_edits(first_edit));
        self.blocks.resize_with(first_block as usize, Block::default);
        self.blocks.append(&mut other.blocks);
        self.len += other.len;
    }

    #[inline]
    fn at(&self, owner: u32, column: Column) -> (usize, Key, At) {
        let (block, key) = locate(owner, column);
        (block, key, self.blocks[block].find(key).expect("a live attribute"))
    }

    #[inline(never)]
    pub(crate) fn value(&self, owner: u32, column: Column) -> i64 {
        let (block, _, at) = self.at(owner, column);
        self.blocks[block].lane(at, 0)
    }

    #[inline(never)]
    pub(crate) fn written(&self, owner: u32, column: Column) -> (i64, Priority) {
        let (block, key, at) = self.at(owner, column);
        let block = &self.blocks[block];
        (block.lane(at, 0), self.edits.priority(block.lane(at, 1), block.anchor(key.0) + block.lane(at, 2)))
    }

    /// Replaces a write, and returns the old value.
    pub(crate) fn write(&mut self, owner: u32, column: Column, (value, priority): (i64, Priority)) -> i64 {
        let (block, key, at) = self.at(owner, column);
        let (block, [edit, part]) = (&mut self.blocks[block], self.edits.acquire(priority));
        let before = block.lane(at, 0);
        self.edits.release(block.lane(at, 1));
        block.set(key, at, [value, edit, part - block.anchor(key.0)]);
        before
    }

    pub(crate) fn note_move(&mut self, owner: u32, column: Column, cell: u32) {
        let (block, key) = locate(owner, column);
        let block = &mut self.blocks[block];
        block.moved.insert(block.seek_moved(key).expect_err("it moves once"), (key, cell));
    }

    pub(crate) fn remove(&mut self, owner: u32, column: Column) {
        let (block, key, at) = self.at(owner, column);
        let block = &mut self.blocks[block];
        self.edits.release(block.lane(at, 1));
        block.remove(key, at);
        if let Ok(index) = block.seek_moved(key) {
            block.moved.remove(index);
        }
        self.len -= 1;
    }
}
