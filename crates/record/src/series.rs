//! The rows of one topic: numbered as they come, and each filed under a key.
//!
//! The newest are in memory. Once there are enough, they are sorted by key and bound as a *run* of a few volumes, which
//! never change. So one key costs one volume of each run, and the rows after some number cost only the runs since.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use loft_settlement::{Library, Volume};
use loft_wire::bounded_count;
use serde::{Deserialize, Serialize};

use crate::{Error, encode};

const MOST_VOLUMES_IN_A_RUN: u64 = 4;
/// However small a volume is, it costs every server four syncs, and a new one a round trip. So a run is split into no less than this.
const LEAST_SPLIT_BYTES: u64 = 64 << 10;
/// What a row takes in memory besides its body.
const ROW_BYTES: usize = size_of::<Filed>();

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Filed {
    pub key: u128,
    /// From 1.
    pub number: u64,
    /// The bound of the cut that wrote it.
    pub time_us: u64,
    pub body: Bytes,
}

impl Filed {
    fn size_bytes(&self) -> usize {
        ROW_BYTES + self.body.len()
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bound {
    pub name: String,
    keys: RangeInclusive<u128>,
    size_bytes: u64,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    last_number: u64,
    pub last_us: u64,
    pub volumes: Vec<Bound>,
}

/// A clone shares the rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Series {
    /// The oldest first.
    pub runs: Vec<Arc<Run>>,
    /// The rows that are in no run, a list for each cut.
    pub unbound: Vec<Arc<Vec<Filed>>>,
    #[serde(deserialize_with = "bounded_count")]
    pub unbound_bytes: u64,
    #[serde(deserialize_with = "bounded_count")]
    pub count: u64,
    /// Rows of up to this time are no longer read, though their run may still be here.
    pub forgotten_us: u64,
}

impl Series {
    pub fn volumes(&self) -> impl Iterator<Item = &String> {
        self.runs.iter().flat_map(|run| &run.volumes).map(|volume| &volume.name)
    }

    pub fn volume_sizes(&self) -> impl Iterator<Item = u64> {
        self.runs.iter().flat_map(|run| &run.volumes).map(|volume| volume.size_bytes)
    }

    pub fn bound_bytes(&self) -> u64 {
        self.volume_sizes().sum()
    }

    pub fn append(
        &mut self,
        rows: impl IntoIterator<Item = (u128, Bytes)>,
        time_us: u64,
        run_bytes: u64,
        library: &mut dyn Library,
    ) -> Result<(), Error> {
        let mut new = Vec::new();
        for (key, body) in rows {
            self.count += 1;
            let row = Filed { key, number: self.count, time_us, body };
            self.unbound_bytes += row.size_bytes() as u64;
            new.push(row);
            if self.unbound_bytes >= run_bytes {
                self.unbound.push(std::mem::take(&mut new).into());
                self.bind(time_us, library)?;
            }
        }
        self.unbound.extend((!new.is_empty()).then(|| new.into()));
        Ok(())
    }

    fn bind(&mut self, last_us: u64, library: &mut dyn Library) -> Result<(), Error> {
        let mut rows = Vec::from_iter(self.unbound.iter().flat_map(|rows| rows.iter()));
        rows.sort_by_key(|row| row.key);
        let mut volumes = Vec::new();
        let count = (self.unbound_bytes / LEAST_SPLIT_BYTES).clamp(1, MOST_VOLUMES_IN_A_RUN);
        for rows in rows.chunks(rows.len().div_ceil(count as usize)) {
            let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(2));
            encoder.write_all(&encode(&rows))?;
            let contents = encoder.finish()?;
            let (name, size_bytes) = (Volume::name_of(&contents), contents.len() as u64);
            library.write(&name, contents)?;
            volumes.push(Bound { name, keys: rows[0].key..=rows[rows.len() - 1].key, size_bytes });
        }
        self.runs.push(Arc::new(Run { last_number: self.count, last_us, volumes }));
        (self.unbound, self.unbound_bytes) = (Vec::new(), 0);
        Ok(())
    }

    pub fn forget(&mut self, upto_us: u64) {
        self.forgotten_us = self.forgotten_us.max(upto_us);
        self.runs.drain(..self.runs.partition_point(|run| run.last_us <= upto_us));
        let old = self.unbound.partition_point(|rows| rows.iter().all(|row| row.time_us <= upto_us));
        for rows in self.unbound.drain(..old) {
            let size_bytes: usize = rows.iter().map(Filed::size_bytes).sum();
            self.unbound_bytes = self.unbound_bytes.saturating_sub(size_bytes as u64);
        }
    }

    /// Drops every row, and passes over a number, so that even a reader who had them all can tell that some are missing.
    pub fn break_off(&mut self) {
        *self = Self { count: self.count + 1, forgotten_us: self.forgotten_us, ..Self::default() };
    }

    pub fn drop_oldest_run(&mut self) {
        self.runs.drain(..self.runs.len().min(1));
    }

    /// Visits in order the rows after a number whose keys are wanted, and says whether `visit` broke off.
    pub fn read_after(
        &self,
        number: u64,
        is_wanted: impl Fn(RangeInclusive<u128>) -> bool,
        library: &mut dyn Library,
        mut visit: impl FnMut(&Filed) -> Result<ControlFlow<()>, Error>,
    ) -> Result<ControlFlow<()>, Error> {
        let mut visit_all = |rows: &[Filed]| {
            for row in &rows[rows.partition_point(|row| row.number <= number)..] {
                if row.time_us > self.forgotten_us && is_wanted(row.key..=row.key) && visit(row)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok::<_, Error>(ControlFlow::Continue(()))
        };
        for run in self.runs.iter().filter(|run| run.last_number > number) {
            let mut rows = Vec::new();
            for volume in run.volumes.iter().filter(|volume| is_wanted(volume.keys.clone())) {
                rows.append(&mut volume.read(library)?);
            }
            rows.sort_unstable_by_key(|row| row.number);
            if visit_all(&rows)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        for rows in &self.unbound {
            if visit_all(rows)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// All the rows with some keys, decoded, oldest first.
    pub fn find_all<T: serde::de::DeserializeOwned>(
        &self,
        keys: &BTreeSet<u128>,
        library: &mut dyn Library,
    ) -> Result<Vec<T>, Error> {
        let (mut found, is_wanted) = (Vec::new(), |range| keys.range(range).next().is_some());
        _ = self.read_after(0, is_wanted, library, |row| {
            found.push(postcard::from_bytes(&row.body)?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(found)
    }

    /// The body of one row for each of some keys that has any. It reads from the newest back, and no further than it must.
    pub fn find(&self, mut keys: BTreeSet<u128>, library: &mut dyn Library) -> Result<Vec<Bytes>, Error> {
        let mut found = Vec::new();
        let mut take = |keys: &mut BTreeSet<u128>, rows: &[Filed]| {
            let rows = rows.iter().filter(|row| row.time_us > self.forgotten_us && keys.remove(&row.key));
            found.extend(rows.map(|row| row.body.clone()));
        };
        if !keys.is_empty() {
            self.unbound.iter().rev().for_each(|rows| take(&mut keys, rows));
        }
        for volume in self.runs.iter().rev().flat_map(|run| &run.volumes) {
            if keys.range(volume.keys.start()..).next().is_some_and(|key| volume.keys.contains(key)) {
                take(&mut keys, &volume.read(library)?);
            }
        }
        Ok(found)
    }
}

impl Bound {
    pub fn read(&self, library: &mut dyn Library) -> Result<Vec<Filed>, Error> {
        rows_in(&library.read(&self.name)?)
    }
}

pub(crate) fn rows_in(volume: &[u8]) -> Result<Vec<Filed>, Error> {
    let mut plain = Vec::new();
    DeflateDecoder::new(volume).read_to_end(&mut plain)?;
    Ok(postcard::from_bytes(&plain)?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn only_a_large_run_is_split_and_either_kind_is_read_back_by_number_and_by_key() {
        let row = |number: u64| (u128::from(number * 7 % 101), Bytes::from(format!("{number:200}")));
        for (run_bytes, volumes_in_a_run) in [(8 << 10, 1), (128 << 10, 2), (512 << 10, 4)] {
            let (mut series, mut library) = (Series::default(), BTreeMap::new());
            series.append((1..=5_000).map(row), 1, run_bytes, &mut library).unwrap();
            assert!(series.runs.len() > 1);
            assert_eq!(library.len(), series.runs.len() * volumes_in_a_run);
            for key in 0..101 {
                let mut read = Vec::new();
                let visit = |row: &Filed| {
                    read.push((row.key, row.body.clone()));
                    Ok(ControlFlow::Continue(()))
                };
                _ = series.read_after(300, |keys| keys.contains(&key), &mut library, visit).unwrap();
                assert_eq!(read, Vec::from_iter((301..=5_000).map(row).filter(|row| row.0 == key)));
            }
            let once = |number: u64| (u128::from(1_000 + number * 7 % 5_003), row(number).1);
            series.append((1..=5_000).map(once), 2, run_bytes, &mut library).unwrap();
            for (key, body) in (1..=5_000).step_by(97).map(once) {
                assert_eq!(series.find([key].into(), &mut library).unwrap(), [body]);
            }
        }
    }
}
