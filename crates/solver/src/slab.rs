//! Flat storage with 32-bit handles that are reused after removal.

use std::ops::{Index, IndexMut};

use crate::pile::Pile;

/// The handle of nothing.
pub const NONE: u32 = u32::MAX;

/// An array that hands out slots. It does not track which are in use: a removed item stays readable until its
/// slot is reused.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Slab<T> {
    items: Pile<T>,
    free: Vec<u32>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { items: Pile::default(), free: Vec::new() }
    }
}

impl<T> Slab<T> {
    /// The slot that [`Slab::insert`] would use next.
    #[inline]
    pub fn vacancy(&self) -> u32 {
        self.free.last().copied().unwrap_or(self.items.len())
    }

    /// Makes room for exactly so many more items.
    pub fn reserve(&mut self, more: usize) {
        self.items.reserve(more);
    }

    /// Gives back the room that is to spare.
    pub(crate) fn shrink_to_fit(&mut self) {
        self.items.shrink_to_fit();
    }

    /// Stores an item.
    #[inline]
    pub fn insert(&mut self, item: T) -> u32 {
        let Some(slot) = self.free.pop() else { return self.items.push(item) };
        self.items[slot] = item;
        slot
    }

    /// Frees a slot.
    #[inline]
    pub fn remove(&mut self, slot: u32) {
        self.free.push(slot);
    }

    /// How many slots there are, free ones too.
    #[inline]
    pub fn slots(&self) -> u32 {
        self.items.len()
    }

    /// The item in every slot, free ones too.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.iter()
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: u32) -> &T {
        &self.items[slot]
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        &mut self.items[slot]
    }
}
