//! An array that can grow a little without being moved.
//!
//! Moving a large array leaves a hole of its size, which a browser tab never gives back. So once a large one is full,
//! more items go into an annex, and the two are joined only when that has reached a quarter of its size.

use std::ops::{Index, IndexMut};

use crate::Tuning;

/// The bits of a handle, which leave three for flags. No item has the handle with all of them set.
pub(crate) const HANDLE: u32 = u32::MAX >> 3;
/// The most attributes, or terms, that a solver can hold.
pub const MAX_HANDLES: usize = HANDLE as usize;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Pile<T> {
    #[serde(with = "crate::image::list")]
    main: Vec<T>,
    annex: Vec<T>,
}

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Self { main: Vec::new(), annex: Vec::new() }
    }
}

impl<T> Pile<T> {
    #[inline]
    pub fn len(&self) -> u32 {
        (self.main.len() + self.annex.len()) as u32
    }

    pub fn reserve(&mut self, more: usize) {
        self.main.reserve_exact(self.annex.len() + more);
        self.main.extend(std::mem::take(&mut self.annex));
    }

    pub fn shrink_to_fit(&mut self) {
        self.main.shrink_to_fit();
        self.annex.shrink_to_fit();
    }

    #[inline]
    pub fn push(&mut self, item: T) -> u32 {
        let handle = self.len();
        assert!(handle < HANDLE, "fewer than 2^29 items");
        if self.annex.is_empty() && self.main.len() < self.main.capacity() {
            self.main.push(item);
        } else {
            self.push_beyond(item);
        }
        handle
    }

    #[inline]
    pub fn extend(&mut self, items: impl ExactSizeIterator<Item = T>) {
        if self.annex.is_empty() && self.main.len() + items.len() <= self.main.capacity().min(MAX_HANDLES) {
            self.main.extend(items);
        } else {
            items.for_each(|item| _ = self.push(item));
        }
    }

    /// Replaces an item, or adds the next.
    #[inline]
    pub fn put(&mut self, handle: u32, item: T) {
        if handle == self.len() { _ = self.push(item) } else { self[handle] = item }
    }

    #[cold]
    fn push_beyond(&mut self, item: T) {
        let quarter = self.main.len() / 4;
        if size_of_val(&self.main[..]) < Tuning::current().annex_from_bytes || self.annex.len() >= quarter {
            self.reserve(quarter + 16);
            return self.main.push(item);
        }
        if self.annex.len() == self.annex.capacity() {
            self.annex.reserve_exact(self.annex.len() / 2 + 16);
        }
        self.annex.push(item);
    }

    #[cold]
    #[inline(never)]
    fn in_annex(&self, handle: u32) -> &T {
        &self.annex[handle as usize - self.main.len()]
    }

    #[cold]
    #[inline(never)]
    fn in_annex_mut(&mut self, handle: u32) -> &mut T {
        &mut self.annex[handle as usize - self.main.len()]
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.main.iter().chain(&self.annex)
    }
}

impl<T> Index<u32> for Pile<T> {
    type Output = T;

    /// The test for the annex is the bounds check that a plain array would have.
    #[inline]
    fn index(&self, handle: u32) -> &T {
        self.main.get(handle as usize).unwrap_or_else(|| self.in_annex(handle))
    }
}

impl<T> IndexMut<u32> for Pile<T> {
    #[inline]
    fn index_mut(&mut self, handle: u32) -> &mut T {
        if (handle as usize) < self.main.len() {
            &mut self.main[handle as usize]
        } else {
            self.in_annex_mut(handle)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_pile_grows_by_a_fifth_without_moving() {
        const FULL: u32 = 1_000_000;
        let mut pile = Pile::default();
        pile.reserve(FULL as usize);
        (0..FULL + FULL / 5).for_each(|item| assert_eq!(pile.push(item), item));
        assert_eq!(pile.main.capacity(), FULL as usize);
        (pile.len()..3 * FULL).for_each(|item| assert_eq!(pile.push(item), item));
        assert!((0..3 * FULL).all(|item| pile[item] == item));
    }
}
