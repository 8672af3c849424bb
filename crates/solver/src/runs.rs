//! Items in runs of neighbouring slots, where an item's run is known without being stored.
//!
//! A free run is reused only whole, so where runs start never changes. One bit a slot marks the starts, and a run's
//! number is the count of those before it.

use std::ops::{Index, IndexMut};

use crate::pile::Pile;

const PAGE_SLOTS: u32 = u32::BITS;

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Page {
    starts: u32,
    runs_before: u32,
    /// The first slot of the run that holds the page's first.
    open: u32,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Runs<T> {
    items: Pile<T>,
    pages: Pile<Page>,
    count: u32,
    /// The first slots of the free runs, by length.
    free: Vec<Vec<u32>>,
}

impl<T> Default for Runs<T> {
    fn default() -> Self {
        Self { items: Pile::default(), pages: Pile::default(), count: 0, free: Vec::new() }
    }
}

impl<T> Runs<T> {
    pub fn slots(&self) -> u32 {
        self.items.len()
    }

    pub fn reserve(&mut self, more: usize) {
        self.items.reserve(more);
        self.pages.reserve(more.div_ceil(PAGE_SLOTS as usize));
    }

    /// Stores at least one item, and returns the run's number and first slot. New runs are numbered from 0 up.
    #[inline]
    pub fn insert(&mut self, items: impl ExactSizeIterator<Item = T>) -> (u32, u32) {
        if let Some(first) = self.free.get_mut(items.len()).and_then(Vec::pop) {
            (first..).zip(items).for_each(|(slot, item)| self.items[slot] = item);
            return (self.run_of(first), first);
        }
        let (run, first) = (self.count, self.items.len());
        self.items.extend(items);
        self.count += 1;
        while self.pages.len() * PAGE_SLOTS < self.items.len() {
            let runs_before = run + u32::from(self.pages.len() * PAGE_SLOTS > first);
            self.pages.push(Page { starts: 0, runs_before, open: first });
        }
        self.pages[first / PAGE_SLOTS].starts |= 1 << (first % PAGE_SLOTS);
        (run, first)
    }

    pub fn remove(&mut self, first: u32, length: usize) {
        if self.free.len() <= length {
            self.free.resize_with(length + 1, Vec::new);
        }
        self.free[length].push(first);
    }

    /// The marks of a slot, in the top bit, and of those before it in its page.
    #[inline]
    fn starts_up_to(&self, slot: u32) -> u32 {
        self.pages[slot / PAGE_SLOTS].starts << (PAGE_SLOTS - 1 - slot % PAGE_SLOTS)
    }

    #[inline]
    pub fn run_of(&self, slot: u32) -> u32 {
        self.pages[slot / PAGE_SLOTS].runs_before + self.starts_up_to(slot).count_ones() - 1
    }

    /// [Asks](crate::ask) for what says which run a slot is in.
    #[inline]
    pub fn ask_run(&self, slot: u32) {
        crate::ask(&self.pages[slot / PAGE_SLOTS]);
    }

    /// For that, and for its item.
    #[inline]
    pub fn ask_with_run(&self, slot: u32) {
        self.ask_run(slot);
        crate::ask(&self.items[slot]);
    }

    /// How many slots of its run come before a slot.
    #[inline]
    pub fn place_in_run(&self, slot: u32) -> u32 {
        match self.starts_up_to(slot) {
            0 => slot - self.pages[slot / PAGE_SLOTS].open,
            starts => starts.leading_zeros(),
        }
    }
}

impl<T> Index<u32> for Runs<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: u32) -> &T {
        &self.items[slot]
    }
}

impl<T> IndexMut<u32> for Runs<T> {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        &mut self.items[slot]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_slot_knows_its_run_and_place_whatever_the_lengths() {
        let mut runs = Runs::default();
        let lengths = [1, 31, 32, 33, 1, 255, 2, 64, 7];
        let made = lengths.map(|length| runs.insert(0..length));
        runs.remove(made[5].1, 255);
        assert_eq!(runs.insert(0..255), made[5]);
        for ((run, first), length) in made.into_iter().zip(lengths) {
            for slot in first..first + length {
                assert_eq!((runs.run_of(slot), runs.place_in_run(slot)), (run, runs[slot]));
            }
        }
    }
}
