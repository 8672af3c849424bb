//! Values that many shapes repeat, stored once and counted. A value goes with its last use.

use std::borrow::Borrow;
use std::hash::Hash;

use loft_solver::Slab;
use rustc_hash::FxHashMap;

#[derive(Clone)]
pub(super) struct Shared<T> {
    pub slab: Slab<(T, usize)>,
    index: FxHashMap<T, u32>,
}

impl<T> Default for Shared<T> {
    fn default() -> Self {
        Self { slab: Slab::default(), index: FxHashMap::default() }
    }
}

impl<T: Clone + Eq + Hash> Shared<T> {
    pub fn find(&self, value: &T) -> Option<u32> {
        self.index.get(value).copied()
    }

    pub fn acquire<Q: Eq + Hash + ?Sized>(&mut self, value: &Q, owned: impl FnOnce() -> T) -> u32
    where
        T: Borrow<Q>,
    {
        let slot = self.index.get(value).copied().unwrap_or_else(|| {
            *self.index.entry(owned()).or_insert_with_key(|value| self.slab.insert((value.clone(), 0)))
        });
        self.share(slot);
        slot
    }

    #[inline]
    pub fn share(&mut self, slot: u32) {
        self.slab[slot].1 += 1;
    }

    pub fn release(&mut self, slot: u32) {
        self.slab[slot].1 -= 1;
        if self.slab[slot].1 == 0 {
            self.index.remove(&self.slab[slot].0);
            self.slab.remove(slot);
        }
    }
}
