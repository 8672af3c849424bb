//! A hash table of slots that never rehashes them all at once.
//!
//! A large one is many tables. Their shares of the hashes are unequal, from one to two, so they fill up at different times.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::SmallVec;

/// So many slots are quickly hashed again, and share one table.
const MOST_UNDIVIDED: usize = 7 << 10;
const TABLES: usize = 64;

/// Slots, by hashes that the caller works out.
#[derive(Clone)]
pub struct Index(SmallVec<[HashTable<u32>; 1]>);

impl Default for Index {
    fn default() -> Self {
        Self(SmallVec::from_buf([HashTable::new()]))
    }
}

/// The table at a point between 0 and 1, given in 16 bits. The curve is twice as steep at its start as at its end.
#[inline]
fn table_at(point: u64) -> usize {
    ((point * ((4 << 16) - point) / 3 * TABLES as u64) >> 32) as usize
}

impl Index {
    /// It passes over the bits in which [neighbours](crate::neighbourly_hash) differ.
    #[inline]
    fn number_of(&self, hash: u64) -> usize {
        let middle = (hash as usize) << 7 >> 15;
        table_at((middle as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) & (self.0.len() - 1)
    }

    /// The table in which to look for a hash.
    #[inline]
    pub fn table(&self, hash: u64) -> &HashTable<u32> {
        &self.0[self.number_of(hash)]
    }

    /// [Asks](crate::ask) for the place at which a search for a hash starts.
    #[inline]
    pub fn ask(&self, hash: u64) {
        let table = self.table(hash);
        crate::ask(table.get_bucket(hash as usize & (table.num_buckets() - 1)).unwrap_or(&0));
    }

    #[inline]
    fn table_to_fill(&mut self, hash: u64, hash_of: impl Fn(&u32) -> u64) -> &mut HashTable<u32> {
        if matches!(&self.0[..], [only] if only.len() >= MOST_UNDIVIDED) {
            self.divide(0, &hash_of);
        }
        let number = self.number_of(hash);
        &mut self.0[number]
    }

    #[cold]
    fn divide(&mut self, more: usize, hash_of: &dyn Fn(&u32) -> u64) {
        let only = self.0.remove(0);
        self.0.resize(TABLES, HashTable::new());
        self.reserve(only.len() + more, hash_of);
        only.into_iter().for_each(|slot| self.insert(hash_of(&slot), slot, hash_of));
    }

    /// Makes room for about so many more.
    pub fn reserve(&mut self, more: usize, hash_of: impl Fn(&u32) -> u64) {
        const POINTS: usize = 1 << 12;
        match &mut self.0[..] {
            [only] if only.len() + more <= MOST_UNDIVIDED => only.reserve(more, hash_of),
            [_] => self.divide(more, &hash_of),
            tables => {
                let mut shares = [0; TABLES];
                (0..1 << 16).step_by((1 << 16) / POINTS).for_each(|point| shares[table_at(point)] += 1);
                for (table, share) in tables.iter_mut().zip(shares) {
                    table.reserve(more.div_ceil(POINTS) * share, &hash_of);
                }
            }
        }
    }

    /// Adds a slot that it does not have.
    #[inline]
    pub fn insert(&mut self, hash: u64, slot: u32, hash_of: impl Fn(&u32) -> u64) {
        self.table_to_fill(hash, &hash_of).insert_unique(hash, slot, &hash_of);
    }

    /// The slot that `is_it` picks, or the place for one.
    #[inline]
    pub fn entry(
        &mut self,
        hash: u64,
        is_it: impl FnMut(&u32) -> bool,
        hash_of: impl Fn(&u32) -> u64,
    ) -> Entry<'_, u32> {
        self.table_to_fill(hash, &hash_of).entry(hash, is_it, &hash_of)
    }

    /// Takes a slot out, and returns whether it was there.
    #[inline]
    pub fn remove(&mut self, hash: u64, slot: u32) -> bool {
        let number = self.number_of(hash);
        self.0[number].find_entry(hash, |&other| other == slot).map(|entry| entry.remove()).is_ok()
    }

    /// The memory that its tables take.
    pub fn allocation_size(&self) -> usize {
        self.0.iter().map(HashTable::allocation_size).sum()
    }

    /// All of them, in no set order.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.0.iter().flatten().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;
    use crate::neighbourly_hash;

    fn hash_of(slot: &u32) -> u64 {
        neighbourly_hash(slot / 8, (slot % 8) as u8)
    }

    #[test]
    fn an_index_agrees_with_a_set_before_and_after_it_is_divided() {
        for seed in 0..8 {
            let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut index, mut set) = (Index::default(), BTreeSet::new());
            for _ in 0..40_000 {
                let slot = random.random_range(0..30_000);
                let (hash, is_it) = (hash_of(&slot), |it: &u32| *it == slot);
                assert_eq!(index.table(hash).find(hash, is_it), set.get(&slot));
                match random.random_range(0..4_000) {
                    0 => index.reserve(random.random_range(0..6_000), hash_of),
                    1..1_000 => assert_eq!(index.remove(hash, slot), set.remove(&slot)),
                    1_000..2_000 if set.insert(slot) => index.insert(hash, slot, hash_of),
                    _ => _ = (index.entry(hash, is_it, hash_of).or_insert(slot), set.insert(slot)),
                }
            }
            assert_eq!((index.0.len(), index.slots().count()), (TABLES, set.len()));
            assert_eq!(BTreeSet::from_iter(index.slots()), set);
        }
    }

    #[test]
    fn growing_by_a_fiftieth_never_rehashes_more_than_a_sixth() {
        let (mut index, rehashed) = (Index::default(), Cell::new(0));
        let counting = |slot: &u32| {
            rehashed.update(|it| it + 1);
            hash_of(slot)
        };
        (0..100_000).for_each(|slot| index.insert(hash_of(&slot), slot, hash_of));
        let mut len = 100_000;
        while len < 500_000 {
            (len..len + len / 50).for_each(|slot| index.insert(hash_of(&slot), slot, counting));
            assert!(rehashed.get() <= len / 6, "{} of {len}", rehashed.get());
            (_, len) = (rehashed.take(), len + len / 50);
        }
    }
}
