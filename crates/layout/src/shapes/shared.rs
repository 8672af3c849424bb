//! Values that many shapes repeat, stored once and counted. A value goes with its last use.

use std::borrow::Borrow;
use std::hash::Hash;

use loft_solver::Slab;
use rustc_hash::FxHashMap;

#[derive(Clone)]
pub(super) struct Shared<T> {
    pub slab: Slab<(T, usize)>,
    index: FxHashMap<T, u32>,
    /// The length of all the values' names.
    pub size_bytes: usize,
}

impl<T> Default for Shared<T> {
    fn default() -> Self {
        Self { slab: Slab::default(), index: FxHashMap::default(), size_bytes: 0 }
    }
}

impl<T: Clone + Eq + Hash + AsRef<str>> Shared<T> {
    pub fn find(&self, value: &T) -> Option<u32> {
        self.index.get(value).copied()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.index.keys()
    }

    pub fn acquire<Q: Eq + Hash + ?Sized>(&mut self, value: &Q, owned: impl FnOnce() -> T) -> u32
    where
        T: Borrow<Q>,
    {
        let slot = self.index.get(value).copied().unwrap_or_else(|| {
            *self.index.entry(owned()).or_insert_with_key(|value| {
                self.size_bytes += value.as_ref().len();
                self.slab.insert((value.clone(), 0))
            })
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
            self.size_bytes -= self.slab[slot].0.as_ref().len();
            self.index.remove(&self.slab[slot].0);
            self.slab.remove(slot);
        }
    }
}
