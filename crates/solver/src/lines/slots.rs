//! Slots, and the places that read each.

use super::whole::Summary;
use super::{Marks, locate};
use crate::Slab;
use crate::slab::NONE;

/// The slot of all that stands still. It stays 0, and has no readers.
pub(crate) const STILL: u32 = 0;

/// The slots in which a formula keeps what it has worked out so far.
pub(super) const SCRATCH: std::ops::Range<u32> = 1..128;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Slot {
    /// Its readers in two words, which is mostly all of them.
    bits: [u64; 2],
    words: [u32; 2],
    /// The list of its other readers, or `NONE`.
    far: u32,
    /// How many nodes it moves.
    nodes: u32,
    /// The words whose summaries may have its readers, or `NONE`. A body in a chain is computed from either side.
    summaries: [u32; 2],
    /// The place of a line that computed it and was removed, or `NONE`.
    left_place: u32,
}

const EMPTY: Slot =
    Slot { bits: [0; 2], words: [0; 2], far: NONE, nodes: 0, summaries: [NONE; 2], left_place: NONE };

/// Words in order, each with the bits of some readers, and how many of them have none.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Far {
    words: Vec<(u32, u64)>,
    empty: usize,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Slots {
    pub(super) distances: Vec<i64>,
    slots: Vec<Slot>,
    /// By slot, the body whose own it is.
    carriers: Slab<u32>,
    far: Slab<Far>,
    /// Slots that have lost their bodies, and that riders and lines may still name.
    released: Vec<u32>,
}

impl Default for Slots {
    fn default() -> Self {
        let (distances, slots, carriers, far, released) = Default::default();
        let mut slots = Self { distances, slots, carriers, far, released };
        (STILL..SCRATCH.end).for_each(|_| _ = slots.add(NONE));
        slots
    }
}

impl Slots {
    #[inline(always)]
    pub fn distance(&self, slot: u32) -> i64 {
        self.distances[slot as usize]
    }

    /// [Asks](crate::ask) for a slot.
    #[inline]
    pub fn ask(&self, slot: u32) {
        crate::ask(&self.distances[slot as usize]);
        crate::ask(&self.slots[slot as usize]);
    }

    #[inline]
    pub fn nodes(&mut self, slot: u32) -> &mut u32 {
        &mut self.slots[slot as usize].nodes
    }

    pub(super) fn left_place(&mut self, slot: u32) -> &mut u32 {
        &mut self.slots[slot as usize].left_place
    }

    pub fn carrier(&self, slot: u32) -> u32 {
        self.carriers[slot]
    }

    /// How many there are, free ones too.
    pub fn count(&self) -> u32 {
        self.carriers.slots()
    }

    pub fn add(&mut self, carrier: u32) -> u32 {
        let slot = self.carriers.insert(carrier);
        self.slots.resize(self.carriers.slots() as usize, EMPTY);
        self.distances.resize(self.slots.len(), 0);
        (self.slots[slot as usize], self.distances[slot as usize]) = (EMPTY, 0);
        slot
    }

    pub fn release(&mut self, slot: u32) {
        self.released.push(slot);
    }

    /// Lets the released slots be used again, now that nothing names them.
    #[inline]
    pub fn free_released(&mut self) {
        while let Some(slot) = self.released.pop() {
            debug_assert!(self.readers(slot).next().is_none() && *self.nodes(slot) == 0);
            self.carriers.remove(slot);
        }
    }

    /// Notes that a word's summary has a slot's readers. Returns the word that it can no longer keep in mind, if any.
    pub(super) fn note_summary(&mut self, slot: u32, word: u32) -> Option<u32> {
        let known = &mut self.slots[slot as usize].summaries;
        (!known.contains(&word))
            .then(|| std::mem::replace(known, [word, known[0]])[1])
            .filter(|&it| it != NONE)
    }

    /// Marks a slot's readers, and returns how many nodes it moves.
    #[inline(always)]
    pub(super) fn mark_readers(&self, slot: u32, marks: &mut Marks) -> u32 {
        let slot = &self.slots[slot as usize];
        for (word, bits) in slot.words.into_iter().zip(slot.bits) {
            if bits != 0 {
                marks.mark(word as usize, bits);
            }
        }
        if slot.far != NONE {
            self.far[slot.far].words.iter().for_each(|&(word, bits)| marks.mark(word as usize, bits));
        }
        slot.nodes
    }

    /// Words, each with the bits of some lines that read a slot.
    pub(super) fn readers(&self, slot: u32) -> impl Iterator<Item = (usize, u64)> {
        let slot = &self.slots[slot as usize];
        let far = if slot.far == NONE { &[][..] } else { &self.far[slot.far].words };
        let near = slot.words.into_iter().zip(slot.bits);
        near.chain(far.iter().copied())
            .filter(|&(_, bits)| bits != 0)
            .map(|(word, bits)| (word as usize, bits))
    }

    /// Notes that a place reads a slot, which it did not.
    #[inline]
    pub(super) fn wire(&mut self, slot: u32, place: u32, summaries: &mut [Summary]) {
        let (slot, word, bit) = (&mut self.slots[slot as usize], locate(place).0 as u32, locate(place).1);
        for word in std::mem::replace(&mut slot.summaries, [NONE; 2]).into_iter().filter(|&it| it != NONE) {
            summaries[word as usize] = Summary::default();
        }
        let same = slot.words.iter().position(|&it| it == word);
        if let Some(near) = same.or_else(|| slot.bits.iter().position(|&bits| bits == 0)) {
            (slot.words[near], slot.bits[near]) = (word, slot.bits[near] | bit);
            return;
        }
        if slot.far == NONE {
            slot.far = self.far.insert(Far::default());
        }
        let far = &mut self.far[slot.far];
        let is_last = far.words.last().is_none_or(|last| last.0 < word);
        match if is_last { Err(far.words.len()) } else { far.words.binary_search_by_key(&word, |it| it.0) } {
            Ok(index) => {
                far.empty -= usize::from(far.words[index].1 == 0);
                far.words[index].1 |= bit;
            }
            Err(index) => far.words.insert(index, (word, bit)),
        }
    }

    #[inline]
    pub(super) fn unwire(&mut self, slot: u32, place: u32) {
        let (slot, word, bit) = (&mut self.slots[slot as usize], locate(place).0 as u32, locate(place).1);
        if let Some(near) = (0..2).find(|&near| slot.words[near] == word && slot.bits[near] & bit != 0) {
            slot.bits[near] &= !bit;
            return;
        }
        let far = &mut self.far[slot.far];
        let index = far.words.binary_search_by_key(&word, |it| it.0).expect("a slot knows its readers");
        far.words[index].1 &= !bit;
        far.empty += usize::from(far.words[index].1 == 0);
        if 2 * far.empty > far.words.len() {
            *far = Far { words: far.words.iter().copied().filter(|it| it.1 != 0).collect(), empty: 0 };
        }
        if far.words.is_empty() {
            self.far.remove(std::mem::replace(&mut slot.far, NONE));
        }
    }
}
