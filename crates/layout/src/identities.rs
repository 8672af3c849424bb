//! Finding a slot by its identity, and listing slots in order of identity.
//!
//! A load or an import fills slots from 0 up in that order. Such a slot is *in place* until it is freed, and can be
//! found by bisection with no index. Any other is a *stray*, and is in a hash table and on a *shelf*. Identities are not stored: the
//! methods ask for them by slot.

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::{Block, FixedBitSet};
use loft_solver::{Index, Tuning, neighbourly_hash};
use smallvec::SmallVec;

use crate::Id;
use crate::apply::FETCHED_OPS;
use crate::edit::PARTS_PER_OP;

/// How much of the set of slots in place is passed over at once, in looking for a place in the order.
const LEAP_WORDS: usize = 8;

/// A shelf is halved when it has the slots of this many blocks.
const SHELF_BLOCKS: usize = 8;

pub(crate) type Guesses = SmallVec<[u32; FETCHED_OPS]>;

#[inline]
fn hash_of(id: Id) -> u64 {
    let op = id.part() / PARTS_PER_OP;
    neighbourly_hash(id.with_part(op / 8), (op % 8) as u8)
}

/// With `HASH_ALL`, the slots that are in place are in the table too, which finds them several times faster.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Identities<const HASH_ALL: bool> {
    #[serde(skip)]
    index: Index,
    #[serde(with = "loft_solver::image::bits")]
    in_place: FixedBitSet,
    /// The strays from each identity up to the next, in no order. No shelf is empty.
    shelves: BTreeMap<Id, Vec<u32>>,
    /// The identity that the first slot of each block had when it was put in place.
    blocks: Vec<Id>,
    block_slots_log2: u8,
    /// How many slots have ever been in place, and the identity of the last.
    placed: usize,
    last: Id,
    len: usize,
}

impl<const HASH_ALL: bool> Default for Identities<HASH_ALL> {
    fn default() -> Self {
        let (index, in_place, shelves, blocks, placed, last, len) = Default::default();
        Self {
            index,
            in_place,
            shelves,
            blocks,
            block_slots_log2: Tuning::current().block_slots_log2,
            placed,
            last,
            len,
        }
    }
}

impl<const HASH_ALL: bool> Identities<HASH_ALL> {
    #[inline]
    fn block_slots(&self) -> usize {
        1 << self.block_slots_log2
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Makes room for more that come in order.
    pub fn reserve(&mut self, more: usize, id_of: impl Fn(u32) -> Id) {
        self.in_place.grow(self.placed + more);
        if HASH_ALL {
            self.index.reserve(more, |&slot| hash_of(id_of(slot)));
        } else {
            self.blocks.reserve_exact(more.div_ceil(self.block_slots()));
        }
    }

    #[inline]
    pub fn insert(&mut self, slot: u32, id_of: impl Fn(u32) -> Id) {
        let id = id_of(slot);
        let is_in_place = slot as usize == self.placed && id > self.last;
        if is_in_place {
            if !HASH_ALL && self.placed.is_multiple_of(self.block_slots()) {
                self.blocks.push(id);
            }
            self.in_place.grow_and_insert(self.placed);
            (self.placed, self.last) = (self.placed + 1, id);
        }
        if HASH_ALL || !is_in_place {
            self.index.insert(hash_of(id), slot, |&slot| hash_of(id_of(slot)));
        }
        if !is_in_place {
            self.shelve(slot, id, id_of);
        }
        self.len += 1;
    }

    fn shelve(&mut self, slot: u32, id: Id, id_of: impl Fn(u32) -> Id) {
        let most = SHELF_BLOCKS * self.block_slots();
        let Some((_, shelf)) = self.shelves.range_mut(..=id).next_back() else {
            return drop(self.shelves.insert(Id::default(), vec![slot]));
        };
        shelf.push(slot);
        if shelf.len().is_multiple_of(most) {
            shelf.sort_by_cached_key(|&slot| id_of(slot));
            let middle = id_of(shelf[shelf.len() / 2]);
            // Twins may share an identity, and must then share a shelf.
            if let lower @ 1.. = shelf.partition_point(|&slot| id_of(slot) < middle) {
                let upper = shelf.split_off(lower);
                shelf.shrink_to_fit();
                self.shelves.insert(middle, upper);
            }
        }
    }

    /// Fills an empty table, given every live slot.
    pub fn reindex(&mut self, slots: impl Iterator<Item = u32>, id_of: impl Fn(u32) -> Id) {
        let hash = |&slot: &u32| hash_of(id_of(slot));
        let count = if HASH_ALL { self.len } else { self.len - self.in_place.count_ones(..) };
        self.index.reserve(count, hash);
        let hashed = slots.filter(|&slot| HASH_ALL || !self.in_place.contains(slot as usize));
        hashed.take(count).for_each(|slot| self.index.insert(hash(&slot), slot, hash));
    }

    pub fn remove(&mut self, slot: u32, id: Id) {
        let is_in_place = self.in_place.contains(slot as usize);
        if is_in_place {
            self.in_place.remove(slot as usize);
        } else {
            let (&from, shelf) = self.shelves.range_mut(..=id).next_back().expect("a stray is shelved");
            shelf.swap_remove(shelf.iter().rposition(|&it| it == slot).expect("it is on that shelf"));
            if shelf.is_empty() {
                self.shelves.remove(&from);
            }
        }
        if HASH_ALL || !is_in_place {
            assert!(self.index.remove(hash_of(id), slot), "a live slot");
        }
        self.len -= 1;
    }

    #[inline]
    pub fn find(&self, id: Id, id_of: impl Fn(u32) -> Id) -> Option<u32> {
        let hash = hash_of(id);
        let hashed = self.index.table(hash).find(hash, |&slot| id_of(slot) == id).copied();
        if HASH_ALL || hashed.is_some() || id > self.last {
            return hashed;
        }
        let block = self.blocks.partition_point(|&first| first <= id).checked_sub(1)?;
        // Most neighbours were made by consecutive ops.
        let ops_on = id.part().wrapping_sub(self.blocks[block].part()) / PARTS_PER_OP;
        let first = block * self.block_slots();
        let block = [first + ops_on as usize]
            .into_iter()
            .chain(first..first + self.block_slots())
            .filter(|&slot| self.in_place.contains(slot));
        block.map(|slot| slot as u32).find(|&slot| id_of(slot) == id)
    }

    /// With the hashes at hand, the waits for memory overlap.
    #[inline]
    pub fn guess(&self, ids: impl Iterator<Item = Id>) -> Guesses {
        let hashes = SmallVec::<[u64; FETCHED_OPS]>::from_iter(ids.map(hash_of));
        hashes.iter().for_each(|&hash| self.index.ask(hash));
        hashes.iter().filter_map(|&hash| self.index.table(hash).iter_hash(hash).next().copied()).collect()
    }

    fn strays(&self) -> impl Iterator<Item = u32> {
        self.index.slots().filter(|&slot| !self.in_place.contains(slot as usize))
    }

    /// Every live slot, in no set order.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.in_place.ones().map(|slot| slot as u32).chain(self.strays())
    }

    /// The slots at these places in the order of identity.
    pub fn stretch(&self, places: Range<usize>, id_of: impl Fn(u32) -> Id) -> Vec<u32> {
        // Leaps and shelves are begun in order until they hold enough. All but the last of each then lie before the start.
        let words = self.in_place.as_slice();
        let mut leaps = words
            .chunks(LEAP_WORDS)
            .enumerate()
            .filter_map(|(leap, words)| {
                let first = ones(words, leap * LEAP_WORDS).next()?;
                Some((
                    id_of(first),
                    words.iter().map(|word| word.count_ones() as usize).sum::<usize>(),
                    leap * LEAP_WORDS,
                ))
            })
            .peekable();
        let mut shelves = self.shelves.iter().peekable();
        let (mut first_word, mut first_shelf, mut begun, mut open) = (0, Id::default(), 0, [0; 2]);
        while begun <= places.start {
            if let Some((_, count, word)) =
                leaps.next_if(|leap| shelves.peek().is_none_or(|it| leap.0 < *it.0))
            {
                (first_word, begun, open[0]) = (word, begun + count, count);
            } else if let Some((&from, shelf)) = shelves.next() {
                (first_shelf, begun, open[1]) = (from, begun + shelf.len(), shelf.len());
            } else {
                return Vec::new();
            }
        }
        let place = begun - open[0] - open[1];
        let strays = self.shelves.range(first_shelf..).flat_map(|(_, shelf)| {
            let mut strays = Vec::from_iter(shelf.iter().map(|&slot| (id_of(slot), slot)));
            strays.sort_unstable();
            strays
        });
        let (mut in_place, count) = (ones(&words[first_word..], first_word).peekable(), places.end - place);
        let mut slots = Vec::with_capacity(count.min(self.len));
        for (id, stray) in strays {
            let goes_first = |&slot: &u32| id >= self.last || id >= id_of(slot);
            slots.extend(std::iter::from_fn(|| in_place.next_if(goes_first)).take(count - slots.len()));
            if slots.len() == count {
                break;
            }
            slots.push(stray);
        }
        slots.extend(in_place.take(count - slots.len()));
        slots.drain(..places.start - place);
        slots
    }
}

/// The members of a set, given its words from `first_word` on.
fn ones(words: &[Block], first_word: usize) -> impl Iterator<Item = u32> {
    words.iter().zip(first_word as u32..).flat_map(|(&word, index)| {
        let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(move |rest| index * Block::BITS + rest.trailing_zeros())
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn agrees_with_a_list<const HASH_ALL: bool>(seed: u64) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut index, mut ids) = (Identities::<HASH_ALL>::default(), vec![None; 100]);
        for step in 1..400 {
            let slot = if step < 60 { step as usize - 1 } else { random.random_range(0..ids.len()) };
            let id_of =
                |ids: &[Option<Id>], slot: u32| ids[slot as usize].expect("only live slots are asked");
            if let Some(id) = ids[slot].take() {
                index.remove(slot as u32, id);
                assert_eq!(index.find(id, |slot| id_of(&ids, slot)), None);
            } else {
                let time = if step > 50 && random.random() { random.random_range(0..step) } else { step };
                ids[slot] = Some(Id::new(time, step, 0));
                index.insert(slot as u32, |slot| id_of(&ids, slot));
            }
            let mut live: Vec<_> =
                ids.iter().zip(0..).filter_map(|(id, slot)| Some(((*id)?, slot))).collect();
            live.sort_unstable();
            assert!(live.iter().all(|&(id, slot)| index.find(id, |slot| id_of(&ids, slot)) == Some(slot)));
            assert!(
                live.iter().map(|entry| entry.1).eq(index.stretch(0..live.len(), |slot| id_of(&ids, slot)))
            );
            assert_eq!((index.len(), index.slots().count()), (live.len(), live.len()));
        }
    }

    #[test]
    fn a_stretch_of_many_slots_is_that_part_of_their_order() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let time = |slot| if slot > 4_000 && random.random() { random.random_range(0..6_000) } else { slot };
        let ids: Vec<Id> =
            (1..5_000).map(time).zip(1..).map(|(time, writer)| Id::new(time, writer, 0)).collect();
        let (mut index, id_of) = (Identities::<false>::default(), |slot: u32| ids[slot as usize]);
        let (mut live, gone): (Vec<u32>, Vec<u32>) =
            (0..ids.len() as u32).partition(|slot| slot % 7 != 0 && !(1_000..2_200).contains(slot));
        (0..ids.len() as u32).for_each(|slot| index.insert(slot, id_of));
        gone.into_iter().for_each(|slot| index.remove(slot, id_of(slot)));
        live.sort_by_key(|&slot| id_of(slot));
        for start in 0..live.len() {
            let places = start..live.len().min(start + 9);
            assert_eq!(index.stretch(places.clone(), id_of), live[places]);
        }
    }

    #[test]
    fn slots_are_found_and_ordered_through_reuse_and_late_arrivals() {
        (0..20).for_each(agrees_with_a_list::<false>);
        (0..20).for_each(agrees_with_a_list::<true>);
    }
}
