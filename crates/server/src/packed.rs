//! Many edits in little memory. See journal/a-day-of-deposits.md.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::{DeflateDecoder, DeflateEncoder};
use loft_layout::Edit;
use serde::{Deserialize, Serialize};

/// Edits are packed together up to this size, which takes well under a millisecond.
pub(crate) const PACK_BYTES: usize = 64 << 10;
/// A writer's edits are much alike. So this many of each one's first bytes lie by column, as differences from the edit before.
const COLUMNS: usize = 256;

pub(crate) fn time_of(edit: &[u8]) -> u64 {
    Edit::heading(edit).map_or(0, |(.., time_us)| time_us)
}

/// Some edits in their order, each with a number that is close to the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packed {
    pub earliest_us: u64,
    pub count: u32,
    /// The size of the edits, and what that has become.
    pub plain_bytes: u32,
    pub bytes: Bytes,
}

/// The edit and the offset of each byte, in the order in which they are packed.
fn places(lengths: &[usize]) -> impl Iterator<Item = (usize, usize)> {
    let width = lengths.iter().max().map_or(0, |&it| it.min(COLUMNS));
    let edits = || lengths.iter().enumerate();
    let columns =
        (0..width).flat_map(move |at| edits().filter(move |it| at < *it.1).map(move |it| (it.0, at)));
    columns.chain(edits().flat_map(|(edit, &length)| (COLUMNS..length).map(move |at| (edit, at))))
}

fn byte_above(edits: &[impl AsRef<[u8]>], edit: usize, at: usize) -> u8 {
    edit.checked_sub(1).and_then(|above| edits[above].as_ref().get(at)).copied().unwrap_or(0)
}

impl Packed {
    pub fn of(numbered: impl IntoIterator<Item = (u64, Bytes)>) -> Self {
        let (numbers, edits): (Vec<u64>, Vec<Bytes>) = numbered.into_iter().unzip();
        let steps = Vec::from_iter([0].iter().chain(&numbers).zip(&numbers).map(|(a, b)| b.wrapping_sub(*a)));
        let lengths = Vec::from_iter(edits.iter().map(Bytes::len));
        let mut plain = postcard::to_stdvec(&(steps, &lengths)).expect("a vector takes any bytes");
        places(&lengths)
            .for_each(|(edit, at)| plain.push(edits[edit][at].wrapping_sub(byte_above(&edits, edit, at))));
        let mut bytes = Vec::new();
        DeflateEncoder::new(&plain[..], Compression::new(3))
            .read_to_end(&mut bytes)
            .expect("it is in memory");
        Self {
            earliest_us: edits.iter().map(|it| time_of(it)).min().unwrap_or(0),
            count: edits.len() as u32,
            plain_bytes: lengths.iter().sum::<usize>() as u32,
            bytes: bytes.into_boxed_slice().into(),
        }
    }

    /// `None` if no server made it.
    pub fn open(&self) -> Option<Vec<(u64, Bytes)>> {
        let mut plain = Vec::new();
        DeflateDecoder::new(&self.bytes[..]).take(16 * PACK_BYTES as u64).read_to_end(&mut plain).ok()?;
        let ((steps, lengths), bytes): ((Vec<u64>, Vec<usize>), _) =
            postcard::take_from_bytes(&plain).ok()?;
        (lengths.iter().try_fold(0, |sum: usize, it| sum.checked_add(*it))? == bytes.len()).then_some(())?;
        let mut edits = Vec::from_iter(lengths.iter().map(|&length| vec![0; length]));
        let mut bytes = bytes.iter();
        places(&lengths).for_each(|(edit, at)| {
            edits[edit][at] = bytes.next().map_or(0, |it| it.wrapping_add(byte_above(&edits, edit, at)));
        });
        let numbers = steps.into_iter().scan(0, |sum: &mut u64, step| {
            *sum = sum.wrapping_add(step);
            Some(*sum)
        });
        Some(numbers.zip(edits.into_iter().map(Bytes::from)).collect())
    }
}

/// Edits that are taken out earliest first, each once. Only those near the front are unpacked.
#[derive(Default)]
pub(crate) struct ByTime {
    /// Each writer's that have yet to make a pack, and their size.
    loose: BTreeMap<u64, (Vec<Bytes>, usize)>,
    packed: BTreeMap<u64, Vec<Packed>>,
    front: BTreeSet<(u64, Bytes)>,
}

impl ByTime {
    pub fn is_empty(&self) -> bool {
        self.loose.is_empty() && self.packed.is_empty() && self.front.is_empty()
    }

    pub fn add(&mut self, edit: Bytes) {
        if edit.len() > PACK_BYTES / 2 {
            self.front.insert((time_of(&edit), edit));
            return;
        }
        let writer = Edit::heading(&edit).map_or(0, |(writer, ..)| writer.get());
        let (edits, size_bytes) = self.loose.entry(writer).or_default();
        *size_bytes += edit.len();
        edits.push(edit);
        if *size_bytes > PACK_BYTES / 2 {
            let edits = self.loose.remove(&writer).into_iter().flat_map(|it| it.0);
            self.add_packed(Packed::of(edits.map(|edit| (0, edit))));
        }
    }

    pub fn add_packed(&mut self, packed: Packed) {
        self.packed.entry(packed.earliest_us).or_default().push(packed);
    }

    /// Takes out the earliest, with its time, if that passes a test.
    pub fn pop_if(&mut self, is_due: impl Fn(u64) -> bool) -> Option<(u64, Bytes)> {
        let loose = std::mem::take(&mut self.loose).into_values().flat_map(|it| it.0);
        self.front.extend(loose.map(|edit| (time_of(&edit), edit)));
        while let Some(first) = self.packed.first_entry()
            && self.front.first().is_none_or(|(time_us, _)| first.key() <= time_us)
        {
            let edits = first.remove().into_iter().filter_map(|it| it.open()).flatten();
            self.front.extend(edits.map(|(_, edit)| (time_of(&edit), edit)));
        }
        self.front.first().filter(|(time_us, _)| is_due(*time_us))?;
        self.front.pop_first()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Bytes with an edit's heading.
    pub fn edit(writer: u64, seq: u64, time_us: u64, length: usize) -> Bytes {
        let heading = postcard::to_stdvec(&(writer, seq, time_us)).unwrap();
        heading.into_iter().chain((0..length).map(|at| (at as u64 * seq) as u8)).collect()
    }

    #[test]
    fn edits_of_any_length_come_back_with_their_numbers() {
        let lengths = [0, 9, 700, COLUMNS, 3, 701];
        let edits = Vec::from_iter((1..).zip(lengths).map(|(seq, it)| (seq ^ 2, edit(7, seq, 9 - seq, it))));
        let packed = Packed::of(edits.clone());
        assert_eq!((packed.earliest_us, packed.open()), (3, Some(edits)));
        assert_eq!(Packed { bytes: packed.bytes.slice(..20), ..packed }.open(), None);
    }

    #[test]
    fn edits_come_out_by_time_and_once_with_few_unpacked() {
        let of = |time_us: u64| edit(1 + time_us % 3, time_us / 3, time_us, 30);
        let mut all = ByTime::default();
        (0..3).for_each(|writer| (writer..60_000).step_by(3).for_each(|time_us| all.add(of(time_us))));
        (5_000..7_000).for_each(|time_us| all.add(of(time_us)));
        for time_us in 0..60_000 {
            assert_eq!(all.pop_if(|it| it < time_us), None);
            assert_eq!(all.pop_if(|_| true), Some((time_us, of(time_us))));
            assert!(all.front.len() < 12_000);
        }
        assert!(all.is_empty());
    }
}
