//! Many edits in little memory. See journal/a-day-of-deposits.md.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use bytes::Bytes;
use flate2::Compression;
use flate2::read::{DeflateDecoder, DeflateEncoder};
use loft_layout::Edit;
use loft_settlement::Volume;
use loft_store::Handle;
use serde::{Deserialize, Serialize};

use crate::stored;

/// Edits are packed together up to this size, which takes well under a millisecond.
pub(crate) const PACK_BYTES: usize = 64 << 10;
/// A writer's edits are much alike. So this many of each one's first bytes lie by column, as differences from the edit before.
const COLUMNS: usize = 256;
/// An edit's number and length take no more.
const NUMBER_BYTES: u64 = 20;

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
        let most_bytes = u64::from(self.plain_bytes) + NUMBER_BYTES * (1 + u64::from(self.count));
        DeflateDecoder::new(&self.bytes[..]).take(most_bytes).read_to_end(&mut plain).ok()?;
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

/// Runs of packs, which make one file.
#[derive(Default)]
pub(crate) struct Parcel {
    runs: Vec<Vec<Packed>>,
    pub size_bytes: usize,
}

/// Where one such run is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Filed {
    /// The name of its blob.
    pub file: String,
    place: usize,
    pub earliest_us: u64,
    pub count: usize,
    pub plain_bytes: usize,
    pub size_bytes: usize,
}

/// The name of the blob with some contents.
pub(crate) fn file_name(prefix: &str, contents: &[u8]) -> String {
    format!("{prefix}{}", Volume::name_of(contents))
}

impl Parcel {
    pub fn push(&mut self, run: Vec<Packed>) {
        self.size_bytes += run.iter().map(|it| it.bytes.len()).sum::<usize>();
        self.runs.push(run);
    }

    /// Says where each run is then.
    pub fn write(self, folder: &Handle, prefix: &str) -> Result<Vec<Filed>, loft_store::Error> {
        let contents = stored::encode(&self.runs);
        let file = file_name(prefix, &contents);
        folder.write_blob(&file, &contents)?;
        let filed = |(place, run): (usize, &Vec<Packed>)| Filed {
            file: file.clone(),
            place,
            earliest_us: run.iter().map(|it| it.earliest_us).min().unwrap_or(0),
            count: run.iter().map(|it| it.count as usize).sum(),
            plain_bytes: run.iter().map(|it| it.plain_bytes as usize).sum(),
            size_bytes: run.iter().map(|it| it.bytes.len()).sum(),
        };
        Ok(self.runs.iter().enumerate().map(filed).collect())
    }
}

/// Edits that are taken out earliest first, each once. Only those near the front are read and unpacked.
#[derive(Clone, Default)]
pub(crate) struct ByTime {
    /// Each writer's that have yet to make a pack, and their size.
    loose: BTreeMap<u64, (Vec<Bytes>, usize)>,
    /// Each with the least number that counts.
    packed: BTreeMap<u64, Vec<(Packed, u64)>>,
    filed: BTreeMap<u64, Vec<(Filed, u64)>>,
    front: BTreeSet<(u64, Bytes)>,
    /// What has been packed, or was too large for that, since the last spill.
    unspilled_bytes: usize,
}

impl ByTime {
    pub fn is_empty(&self) -> bool {
        self.loose.is_empty() && self.packed.is_empty() && self.filed.is_empty() && self.front.is_empty()
    }

    pub fn add(&mut self, edit: Bytes) {
        if edit.len() > PACK_BYTES / 2 {
            self.unspilled_bytes += edit.len();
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
        self.unspilled_bytes += packed.bytes.len();
        self.packed.entry(packed.earliest_us).or_default().push((packed, 0));
    }

    /// It leaves out the edits with a number below `first`.
    pub fn add_filed(&mut self, filed: Filed, first: u64) {
        self.filed.entry(filed.earliest_us).or_default().push((filed, first));
    }

    /// Moves what has been added to a file, if that is so much. Nothing may have been taken out yet.
    pub fn spill(
        &mut self,
        least_bytes: usize,
        folder: &Handle,
        prefix: &str,
    ) -> Result<(), loft_store::Error> {
        if self.unspilled_bytes > least_bytes {
            let large = std::mem::take(&mut self.front).into_iter().map(|(_, edit)| Packed::of([(0, edit)]));
            let packs = std::mem::take(&mut self.packed).into_values().flatten().map(|(it, _)| it);
            let mut parcel = Parcel::default();
            parcel.push(packs.chain(large).collect());
            parcel.write(folder, prefix)?.into_iter().for_each(|it| self.add_filed(it, 0));
            self.unspilled_bytes = 0;
        }
        Ok(())
    }

    /// The file that may have the earliest, and so must be [supplied](Self::supply) first.
    pub fn wanted(&mut self) -> Option<&str> {
        let loose = std::mem::take(&mut self.loose).into_values().flat_map(|it| it.0);
        self.front.extend(loose.map(|edit| (time_of(&edit), edit)));
        loop {
            let is_due = |own_us: u64| self.front.first().is_none_or(|(time_us, _)| own_us <= *time_us);
            let packed_us = self.packed.keys().next().copied().filter(|&it| is_due(it));
            let filed_us = self.filed.keys().next().copied().filter(|&it| is_due(it));
            if let Some(filed_us) = filed_us.filter(|&it| packed_us.is_none_or(|packed_us| it <= packed_us)) {
                return Some(&self.filed[&filed_us][0].0.file);
            }
            for (packed, first) in self.packed.remove(&packed_us?).into_iter().flatten() {
                let edits = packed.open().into_iter().flatten().filter(|(number, _)| *number >= first);
                self.front.extend(edits.map(|(_, edit)| (time_of(&edit), edit)));
            }
        }
    }

    /// Takes the contents of a file.
    pub fn supply(&mut self, file: &str, contents: &[u8]) -> Result<(), String> {
        let runs: Vec<Vec<Packed>> = stored::decode(contents)?;
        for (filed, first) in
            self.filed.values_mut().flat_map(|all| all.extract_if(.., |it| it.0.file == file))
        {
            for packed in runs.get(filed.place).ok_or("a file of edits lacks some")? {
                self.packed.entry(packed.earliest_us).or_default().push((packed.clone(), first));
            }
        }
        self.filed.retain(|_, all| !all.is_empty());
        Ok(())
    }

    /// Takes out the earliest, with its time, if that passes a test and no file is wanted.
    pub fn pop_if(&mut self, is_due: impl Fn(u64) -> bool) -> Option<(u64, Bytes)> {
        let is_ready = self.wanted().is_none();
        self.front.first().filter(|(time_us, _)| is_ready && is_due(*time_us))?;
        self.front.pop_first()
    }

    /// The same, after reading any files that are wanted.
    pub fn read_if(
        &mut self,
        folder: &Handle,
        is_due: impl Fn(u64) -> bool,
    ) -> io::Result<Option<(u64, Bytes)>> {
        while let Some(file) = self.wanted().map(String::from) {
            let contents = folder.read_blob(&file).map_err(io::Error::other)?;
            self.supply(&file, &contents.ok_or(io::ErrorKind::NotFound)?).map_err(io::Error::other)?;
        }
        Ok(self.pop_if(is_due))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use loft_store::{Folder, Identity, Store};

    use super::*;

    pub fn folder() -> (tempfile::TempDir, Store) {
        let dir = tempfile::tempdir().unwrap();
        let identity = Identity { cluster: "c".into(), layout: "main".into(), server: "s".into() };
        let store = Store::create(Folder::lock(dir.path()).unwrap(), &identity).unwrap();
        (dir, store)
    }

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

    #[test]
    fn spilled_edits_of_any_size_come_out_in_order_with_few_in_memory() {
        let of = |time_us: u64| {
            edit(1 + time_us % 3, time_us / 3, time_us, if time_us == 7 { 2 << 20 } else { 30 })
        };
        let ((_dir, store), mut all) = (folder(), ByTime::default());
        for time_us in (0..3).flat_map(|writer| (writer..60_000).step_by(3)) {
            all.add(of(time_us));
            all.spill(1, store.handle(), "aside-").unwrap();
        }
        for time_us in 0..60_000 {
            assert!(all.packed.len() <= 6);
            assert_eq!(all.read_if(store.handle(), |_| true).unwrap(), Some((time_us, of(time_us))));
        }
        assert!(all.is_empty() && store.handle().blobs().len() > 50);
    }
}
