//! The total order on wishes.

use serde::{Deserialize, Serialize};

const PART_BITS: u32 = 27;
const WRITER_BITS: u32 = 48;

/// A place in the total order of edits: time, then writer, then the part of the edit.
///
/// Held as two words so that structures containing one need only 8-byte alignment.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u64, u64, u32)", into = "(u64, u64, u32)")]
pub struct Priority(u64, u64);

impl Priority {
    /// The latest time, in microseconds since 1970.
    pub const MAX_TIME: u64 = (1 << 53) - 1;
    /// The highest writer number.
    pub const MAX_WRITER: u64 = (1 << WRITER_BITS) - 1;
    /// The highest part number.
    pub const MAX_PART: u32 = (1 << PART_BITS) - 1;
    /// Each op of an edit has this many parts to itself, so that the attributes of a new shape each get a priority.
    pub const PARTS_PER_OP: u32 = 8;

    /// Packs the three fields, each cut to its width.
    #[inline]
    pub const fn new(time: u64, writer: u64, part: u32) -> Self {
        let bits = (time as u128) << (WRITER_BITS + PART_BITS)
            | ((writer & Self::MAX_WRITER) as u128) << PART_BITS
            | (part & Self::MAX_PART) as u128;
        Self((bits >> 64) as u64, bits as u64)
    }

    /// The edit's hybrid logical time, in microseconds since 1970.
    #[inline]
    pub const fn time(self) -> u64 {
        self.0 >> (WRITER_BITS + PART_BITS - 64)
    }

    /// The number of the edit's writer.
    #[inline]
    pub const fn writer_number(self) -> u64 {
        (self.0 << (64 - PART_BITS) | self.1 >> PART_BITS) & Self::MAX_WRITER
    }

    /// The place inside the edit. A higher part outranks a lower one.
    #[inline]
    pub const fn part(self) -> u32 {
        self.1 as u32 & Self::MAX_PART
    }

    /// Another part of the same edit.
    #[inline]
    pub const fn with_part(self, part: u32) -> Self {
        Self(self.0, self.1 & !(Self::MAX_PART as u64) | (part & Self::MAX_PART) as u64)
    }
}

impl std::fmt::Debug for Priority {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}.{:x}.{:x}", self.time(), self.writer_number(), self.part())
    }
}

impl From<Priority> for (u64, u64, u32) {
    fn from(priority: Priority) -> Self {
        (priority.time(), priority.writer_number(), priority.part())
    }
}

impl TryFrom<(u64, u64, u32)> for Priority {
    type Error = &'static str;

    fn try_from(fields: (u64, u64, u32)) -> Result<Self, Self::Error> {
        let priority = Self::new(fields.0, fields.1, fields.2);
        (<(u64, u64, u32)>::from(priority) == fields).then_some(priority).ok_or("a priority is out of range")
    }
}

/// The strength of a wish. No two wishes have the same rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// The priority of the write or definition, or for a keep, of the one that it stands just above.
    pub wish: Priority,
    /// Zero, except for a keep: its removal, which orders the keeps that stand above one wish.
    pub lift: Priority,
}

impl Rank {
    /// The rank at which locked attributes are taken: before any wish.
    pub const LOCKED: Self = Self { wish: Priority(u64::MAX, u64::MAX), lift: Priority(u64::MAX, u64::MAX) };
}

impl From<Priority> for Rank {
    fn from(wish: Priority) -> Self {
        Self { wish, lift: Priority::default() }
    }
}
