//! Priorities in 32 bits.
//!
//! Most of a layout is made by large edits, whose ops differ only in their part. A stamp names a shared entry, and
//! how many ops after that entry's priority it is. One that shares with none costs an entry of its own.

use crate::{Priority, Slab};

const OP_BITS: u32 = 7;
/// The most stamps that can be in use, if no two share an entry.
pub const MAX_STAMPS: usize = 1 << (u32::BITS - OP_BITS);

/// A priority that is held in a [`Stamps`].
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Stamp(u32);

/// The priorities behind some stamps.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub struct Stamps {
    /// Each with the number of its stamps.
    entries: Slab<(Priority, u32)>,
    /// The entry of the last stamp made, while that is in use.
    last: Option<u32>,
}

impl Stamps {
    /// Takes a stamp for a priority.
    #[inline]
    pub fn acquire(&mut self, priority: Priority) -> Stamp {
        let ops = priority.part() / Priority::PARTS_PER_OP % (1 << OP_BITS);
        let first = priority.with_part(priority.part() - ops * Priority::PARTS_PER_OP);
        let entry = self.last.filter(|&last| self.entries[last].0 == first);
        let entry = entry.unwrap_or_else(|| self.entries.insert((first, 0)));
        assert!((entry as usize) < MAX_STAMPS, "fewer than 2^25 edits have made what is live");
        self.entries[entry].1 += 1;
        self.last = Some(entry);
        Stamp(entry << OP_BITS | ops)
    }

    /// Gives a stamp back.
    pub fn release(&mut self, stamp: Stamp) {
        let entry = stamp.0 >> OP_BITS;
        self.entries[entry].1 -= 1;
        if self.entries[entry].1 == 0 {
            self.entries.remove(entry);
            self.last.take_if(|last| *last == entry);
        }
    }

    /// [Asks](crate::ask) for a stamp's priority.
    #[inline]
    pub fn ask(&self, stamp: Stamp) {
        crate::ask(&self.entries[stamp.0 >> OP_BITS].0);
    }

    /// A stamp's priority.
    #[inline]
    pub fn get(&self, stamp: Stamp) -> Priority {
        let first = self.entries[stamp.0 >> OP_BITS].0;
        first.with_part(first.part() + stamp.0 % (1 << OP_BITS) * Priority::PARTS_PER_OP)
    }
}
