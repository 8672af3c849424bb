//! The only source of randomness in a run. The same seed gives the same draws on every platform.

use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// A seeded generator, with the draws that the simulator uses.
#[derive(Clone)]
pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// An independent generator, so that extra draws in one part of a run leave the others as they were.
    pub fn fork(&mut self) -> Self {
        Self::new(self.bits())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// A number in `-limit..=limit`.
    pub fn signed(&mut self, limit: i64) -> i64 {
        self.0.random_range(-limit..=limit)
    }

    /// An index into something of length `len`, which must not be 0.
    pub fn index(&mut self, len: usize) -> usize {
        self.0.random_range(0..len)
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_ratio(chance, 100)
    }

    /// A number in `range` whose order of magnitude is uniform, so short and long spans are both common.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let floor = 1 << self.within(low.max(1).ilog2().into()..=high.ilog2().into());
        self.within(low.max(floor)..=high.min(2 * floor - 1))
    }

    pub fn choose<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.choose(&mut self.0)
    }

    /// One of `items`, which must not be empty.
    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.index(items.len())]
    }
}
