//! An array that grows without being moved.
//!
//! Moving a large array stops a copy for a millisecond for every megabyte or two, and leaves a hole of its size, which a browser tab
//! never gives back. So once a large one is full, more items go into an annex of equal chunks. Those take one more step to
//! read, until the pile is cloned, stored or given room.

use std::ops::{Index, IndexMut};

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Tuning;

/// The bits of a handle, which leave three for flags. No item has the handle with all of them set.
pub(crate) const HANDLE: u32 = u32::MAX >> 3;
/// The most attributes, or terms, that a solver can hold.
pub const MAX_HANDLES: usize = HANDLE as usize;

const CHUNK_ITEMS: usize = 1 << 11;

#[derive(Debug)]
pub(crate) struct Pile<T> {
    main: Vec<T>,
    /// Each chunk but the last is full.
    annex: Vec<Vec<T>>,
    len: u32,
}

impl<T> From<Vec<T>> for Pile<T> {
    fn from(main: Vec<T>) -> Self {
        Self { len: main.len() as u32, main, annex: Vec::new() }
    }
}

impl<T: Clone> Clone for Pile<T> {
    fn clone(&self) -> Self {
        let mut items = Vec::with_capacity(self.len as usize);
        std::iter::once(&self.main).chain(&self.annex).for_each(|some| items.extend_from_slice(some));
        items.into()
    }
}

impl<T: Serialize> Serialize for Pile<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len as usize))?;
        self.iter().try_for_each(|item| list.serialize_element(item))?;
        list.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Pile<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        crate::image::list::deserialize::<_, Vec<T>>(deserializer).map(Self::from)
    }
}

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> Pile<T> {
    #[inline]
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn reserve(&mut self, more: usize) {
        self.main.reserve_exact(self.len as usize - self.main.len() + more);
        std::mem::take(&mut self.annex).into_iter().for_each(|chunk| self.main.extend(chunk));
    }

    pub fn shrink_to_fit(&mut self) {
        self.main.shrink_to_fit();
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
        self.len += 1;
        handle
    }

    #[inline]
    pub fn extend(&mut self, items: impl ExactSizeIterator<Item = T>) {
        if self.annex.is_empty() && self.main.len() + items.len() <= self.main.capacity().min(MAX_HANDLES) {
            self.main.extend(items);
            self.len = self.main.len() as u32;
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
        match self.annex.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_ITEMS => chunk.push(item),
            None if size_of_val(&self.main[..]) < Tuning::current().annex_from_bytes => {
                self.reserve(self.main.len() / 4 + 16);
                self.main.push(item);
            }
            _ => {
                let mut chunk = Vec::with_capacity(CHUNK_ITEMS);
                chunk.push(item);
                self.annex.push(chunk);
            }
        }
    }

    #[inline]
    fn in_annex(&self, handle: u32) -> &T {
        let place = handle as usize - self.main.len();
        &self.annex[place / CHUNK_ITEMS][place % CHUNK_ITEMS]
    }

    #[inline]
    fn in_annex_mut(&mut self, handle: u32) -> &mut T {
        let place = handle as usize - self.main.len();
        &mut self.annex[place / CHUNK_ITEMS][place % CHUNK_ITEMS]
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.main.iter().chain(self.annex.iter().flatten())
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
    fn a_full_pile_grows_without_moving_and_its_clone_is_in_one_piece() {
        const FULL: u32 = 1_000_000;
        let mut pile = Pile::default();
        pile.reserve(FULL as usize);
        (0..3 * FULL).for_each(|item| assert_eq!(pile.push(item), item));
        assert_eq!(pile.main.capacity(), FULL as usize);
        assert!((0..3 * FULL).all(|item| pile[item] == item));
        assert!(pile.iter().copied().eq(0..3 * FULL));
        assert!(pile.clone().main.into_iter().eq(0..3 * FULL));
    }
}
