//! How far each writer has got.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

const SHORT_PRINT_BYTES: usize = 64 << 10;

/// Tells an encoded edit from others, even under the same writer and number.
pub fn print(edit: &[u8]) -> u64 {
    print_of_first(edit.len(), edit)
}

/// The [`print`] of level 6, which covers only the length and the beginning. It is the same for a small edit.
pub fn short_print(edit: &[u8]) -> u64 {
    print_of_first(edit.len().min(SHORT_PRINT_BYTES), edit)
}

/// All that a node may have made of an edit.
pub fn prints(edit: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::once(print(edit)).chain((edit.len() > SHORT_PRINT_BYTES).then(|| short_print(edit)))
}

/// The hash that a [`print`] is the beginning of.
pub fn long_print(edit: &[u8]) -> [u8; 32] {
    hash_of_first(edit.len(), edit)
}

fn print_of_first(size_bytes: usize, edit: &[u8]) -> u64 {
    u64::from_le_bytes(*hash_of_first(size_bytes, edit).first_chunk().expect("a hash is longer"))
}

fn hash_of_first(size_bytes: usize, edit: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(edit.len() as u64).to_le_bytes()).update(&edit[..size_bytes]);
    hasher.finalize().into()
}

/// What the cluster's record of forks says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forked {
    /// Those that have forked. A copy is told only of its hello's.
    #[serde(deserialize_with = "crate::frame::bounded_list")]
    pub writers: Vec<u64>,
}

/// What a server knows of a writer whose saved edits its layout may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Suspicion {
    /// It may only have sent its edits by two ways, and the server cannot reach the logs that would tell.
    Moot,
    /// It has forked, or the server is finding out.
    Open,
}

/// Such writers.
pub type Suspects = BTreeMap<u64, Suspicion>;

/// A writer's last edit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredLast", into = "StoredLast")]
pub struct Last {
    /// Its number, or 0.
    pub seq: u64,
    /// The latest time of any so far, counting each side of a fork. An edit may name what either side made.
    pub time_us: u64,
    /// Its [`print`], unless only a layout or release 0.1.0 has told of it.
    pub print: Option<NonZeroU64>,
    /// Half the prints of two of its edits that a journal may end with, or zeros. Only a copy that sends edits before it has
    /// stored them says which those are, from level 8 on.
    pub journal_ends: [u32; 2],
}

impl Last {
    /// An encoded edit with this number and time.
    pub fn of(seq: u64, time_us: u64, edit: &[u8]) -> Self {
        Self { print: NonZeroU64::new(print(edit)), ..Self::unprinted(seq, time_us) }
    }

    /// One of which only the number and time are known.
    pub fn unprinted(seq: u64, time_us: u64) -> Self {
        Self { seq, time_us, ..Self::default() }
    }

    /// As [`advance`](Self::advance), to a single edit, which may name a slot of the journal's ends for the one before it.
    pub fn count(&mut self, edit: Self, slot: Option<usize>) -> bool {
        if let Some((slot, print)) = slot.zip(self.print).filter(|_| edit.seq == self.seq + 1) {
            self.journal_ends[slot] = print.get() as u32;
        }
        self.advance(edit)
    }

    /// Whether an encoded edit is one of its journal's ends, and so is saved.
    pub fn has_journal_end(self, edit: &[u8]) -> bool {
        self.journal_ends.iter().any(|&end| end != 0 && end == print(edit) as u32)
    }

    /// Moves on to an edit, and returns whether that is new.
    pub fn advance(&mut self, edit: Self) -> bool {
        let is_new = edit.seq > self.seq;
        if edit.seq >= self.seq && edit.journal_ends != [0; 2] {
            self.journal_ends = edit.journal_ends;
        }
        if is_new || edit.seq == self.seq && self.print.is_none() {
            (self.seq, self.print) = (edit.seq, edit.print);
        }
        self.time_us = edit.time_us.max(self.time_us);
        is_new
    }

    /// Whether no one run of a client could have made both: its times rise with its numbers, and it uses each once.
    pub fn clashes_with(self, other: Self) -> bool {
        self.seq.cmp(&other.seq) != self.time_us.cmp(&other.time_us)
            || self.seq == other.seq && self.print.zip(other.print).is_some_and(|(own, other)| own != other)
    }
}

/// A [`Last`] as it is stored and sent.
#[derive(Serialize, Deserialize)]
struct StoredLast {
    /// The journal's ends lie above the number in one varint, so without any it is the form of level 7.
    numbered: u128,
    /// The print lies above the time in one varint, so one that release 0.1.0 stored without a print reads as it is.
    packed: u128,
}

impl From<Last> for StoredLast {
    fn from(Last { seq, time_us, print, journal_ends: [first, second] }: Last) -> Self {
        Self {
            numbered: u128::from(second) << 96 | u128::from(first) << 64 | u128::from(seq),
            packed: u128::from(print.map_or(0, NonZeroU64::get)) << 64 | u128::from(time_us),
        }
    }
}

impl From<StoredLast> for Last {
    fn from(StoredLast { numbered, packed }: StoredLast) -> Self {
        Self {
            seq: numbered as u64,
            time_us: packed as u64,
            print: NonZeroU64::new((packed >> 64) as u64),
            journal_ends: [(numbered >> 64) as u32, (numbered >> 96) as u32],
        }
    }
}

/// A table with a row for every writer that there has been. A clone shares all but those that were changed lately.
pub type ByWriter<T> = loft_table::Table<u64, T>;

/// Each writer's last edit, retired or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writers(pub ByWriter<Last>);

impl Writers {
    /// Zeros for a writer that has made none.
    pub fn last(&self, writer: u64) -> Last {
        self.0.get(writer).unwrap_or_default()
    }

    /// Counts an edit, and returns whether it is new.
    pub fn advance(&mut self, writer: u64, edit: Last) -> bool {
        self.0.update(writer, |last| last.advance(edit))
    }

    /// The same, by [`Last::count`].
    pub fn count(&mut self, writer: u64, edit: Last, slot: Option<usize>) -> bool {
        self.0.update(writer, |last| last.count(edit, slot))
    }

    /// Takes whichever is further on, for each writer.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(writer, last)| _ = self.advance(writer, last));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_writers_are_stored_as_a_plain_map() {
        let plain = BTreeMap::from_iter((0..10_000).map(|writer| (writer, Last::of(1, writer, b""))));
        let stored = postcard::to_stdvec(&plain).unwrap();
        let mut writers: Writers = postcard::from_bytes(&stored).unwrap();
        let clone = writers.clone();
        writers.advance(77, Last::of(2, 78, b""));
        assert_eq!(postcard::to_stdvec(&clone).unwrap(), stored);
    }

    #[test]
    fn the_last_two_ends_of_a_journal_outlast_later_edits_repeats_a_merge_and_being_stored() {
        let (mut writers, mut behind) = (Writers::default(), Writers::default());
        for seq in [1, 2, 3, 4, 5, 5, 4, 6, 7u8] {
            writers.count(
                9,
                Last::of(seq.into(), seq.into(), &[seq]),
                [2, 3, 5].iter().position(|&it| it == seq).map(|it| it % 2),
            );
            if seq == 2 {
                behind = writers.clone();
            }
        }
        behind.merge(&postcard::from_bytes(&postcard::to_stdvec(&writers).unwrap()).unwrap());
        assert_eq!(Vec::from_iter((1..=7).filter(|&seq| behind.last(9).has_journal_end(&[seq]))), [2, 4]);
    }

    #[test]
    fn a_last_edit_keeps_its_print_and_one_that_was_stored_without_any_still_reads() {
        let read = |bytes: Vec<u8>| postcard::from_bytes::<Last>(&bytes).unwrap();
        let last = Last::of(7, 1 << 52, b"an edit");
        assert_eq!(read(postcard::to_stdvec(&last).unwrap()), last);
        assert_eq!(postcard::from_bytes::<u64>(&postcard::to_stdvec(&last).unwrap()), Ok(7));
        assert_eq!(read(postcard::to_stdvec(&(7u64, 1u64 << 52)).unwrap()), Last { print: None, ..last });
    }
}
