//! Values that many shapes repeat, stored once and counted. A value goes with its last use.

use std::borrow::Borrow;
use std::hash::BuildHasher;

use hashbrown::HashTable;
use loft_solver::Slab;
use rustc_hash::FxBuildHasher;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
#[serde(remote = "Self")]
pub(super) struct Shared<T> {
    pub slab: Slab<(T, usize)>,
    /// By name.
    #[serde(skip)]
    index: HashTable<u32>,
    /// The length of all the values' names.
    pub size_bytes: usize,
}

loft_solver::reindexed!([T: AsRef<str> + serde::Serialize + serde::de::DeserializeOwned] Shared<T>);

impl<T> Default for Shared<T> {
    fn default() -> Self {
        Self { slab: Slab::default(), index: HashTable::new(), size_bytes: 0 }
    }
}

#[inline]
fn hash_of(name: &(impl AsRef<str> + ?Sized)) -> u64 {
    FxBuildHasher.hash_one(name.as_ref())
}

impl<T: AsRef<str>> Shared<T> {
    #[inline]
    pub fn find<Q: Eq + AsRef<str> + ?Sized>(&self, value: &Q) -> Option<u32>
    where
        T: Borrow<Q>,
    {
        self.index.find(hash_of(value), |&slot| self.slab[slot].0.borrow() == value).copied()
    }

    /// One that has a name and passes a test.
    #[inline]
    pub fn named(&self, name: &str, passes: impl Fn(&T) -> bool) -> Option<u32> {
        let fits = |value: &T| passes(value) && value.as_ref() == name;
        self.index.find(hash_of(name), |&slot| fits(&self.slab[slot].0)).copied()
    }

    fn reindex(&mut self) {
        let hash = |&slot: &u32| hash_of(&self.slab[slot].0);
        let held = (0..self.slab.slots()).filter(|&slot| self.slab[slot].1 > 0);
        held.for_each(|slot| _ = self.index.insert_unique(hash(&slot), slot, hash));
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.index.iter().map(|&slot| &self.slab[slot].0)
    }

    pub fn acquire<Q: Eq + AsRef<str> + ?Sized>(&mut self, value: &Q, owned: impl FnOnce() -> T) -> u32
    where
        T: Borrow<Q>,
    {
        let slot = self.find(value).unwrap_or_else(|| {
            self.size_bytes += value.as_ref().len();
            let slot = self.slab.insert((owned(), 0));
            *self.index.insert_unique(hash_of(value), slot, |&slot| hash_of(&self.slab[slot].0)).get()
        });
        self.share(slot, 1);
        slot
    }

    #[inline]
    pub fn share(&mut self, slot: u32, uses: usize) {
        self.slab[slot].1 += uses;
    }

    pub fn release(&mut self, slot: u32) {
        self.slab[slot].1 -= 1;
        if self.slab[slot].1 == 0 {
            self.size_bytes -= self.slab[slot].0.as_ref().len();
            self.index
                .find_entry(hash_of(&self.slab[slot].0), |&it| it == slot)
                .expect("it is held")
                .remove();
            self.slab.remove(slot);
        }
    }
}
