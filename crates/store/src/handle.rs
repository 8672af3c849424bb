//! The part of a store that any thread may use: reading the log, and blobs.
//!
//! Appends and syncs take only the `state` lock, which is never held across I/O, so nothing here delays them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use crate::error::During;
use crate::manifest::{MANIFEST, Manifest, blob_file};
use crate::segment::{Reader, segment_file};
use crate::{Disk, Error, Position, packed, sealed};

/// A cheap, shareable handle on an open store.
#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub manifest: Mutex<Manifest>,
    pub state: Mutex<Sizes>,
    /// Held while a blob is written or removed.
    pub blob_turn: Mutex<()>,
    /// Held while finished segments are replaced or removed.
    pub segment_turn: Mutex<()>,
    pub poison: OnceLock<String>,
}

/// The synced size of each file.
#[derive(Default)]
pub(crate) struct Sizes {
    pub segments: BTreeMap<u64, u64>,
    /// What those of the segments take that are packed.
    pub packed: BTreeMap<u64, u64>,
    pub blobs: BTreeMap<String, u64>,
}

/// The disk space that a store takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// All segments, as they are stored.
    pub log_bytes: u64,
    /// All blobs.
    pub blob_bytes: u64,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another thread panicked in the store")
}

impl Handle {
    /// The synced record at `position`.
    pub fn read(&self, position: Position) -> Result<Vec<u8>, Error> {
        match self.records_from(position).next().transpose()? {
            Some((found, record)) if found == position => Ok(record),
            _ => Err(Error::NotInLog(position)),
        }
    }

    /// Every synced record, oldest first, read as it is needed.
    pub fn records(&self) -> Records {
        let first = self.sizes().segments.keys().next().copied();
        self.records_from(Position::start_of(first.unwrap_or_default()))
    }

    /// The synced records from `position` on, across segments. One that has been trimmed is [`Error::NotInLog`].
    pub fn records_from(&self, position: Position) -> Records {
        Records { handle: self.clone(), next: Some(position), reader: None }
    }

    /// Each segment's number and synced size, oldest first. The last is the one that takes appends.
    pub fn segments(&self) -> Vec<(u64, u64)> {
        self.sizes().segments.iter().map(|(&segment, &size_bytes)| (segment, size_bytes)).collect()
    }

    /// Removes every segment before `first_kept`, but never the one that takes appends.
    pub fn trim(&self, first_kept: u64) -> Result<(), Error> {
        let _turn = lock(&self.0.segment_turn);
        self.writing(|disk| {
            let mut trimmed = 0..0;
            self.update_manifest(|manifest| {
                trimmed =
                    manifest.first_segment..first_kept.clamp(manifest.first_segment, manifest.last_segment());
                manifest.segment_sizes.drain(..(trimmed.end - trimmed.start) as usize);
                manifest.first_segment = trimmed.end;
            })?;
            self.sizes().segments.retain(|&segment, _| segment >= trimmed.end);
            self.sizes().packed.retain(|&segment, _| segment >= trimmed.end);
            trimmed.map(segment_file).try_for_each(|name| disk.remove(&name).during("remove", &name))
        })
    }

    /// Packs a finished segment, unless it is gone, or that gains nothing. Returns its size as written, and as it is stored.
    /// That takes about a second for 16 MiB.
    pub fn pack(&self, segment: u64) -> Result<[u64; 2], Error> {
        let size_if_finished = |sizes: &Sizes| {
            sizes.segments.get(&segment).copied().filter(|_| sizes.segments.contains_key(&(segment + 1)))
        };
        let Some(size_bytes) = size_if_finished(&self.sizes()) else { return Ok([0; 2]) };
        let mut packed = packed::Segment::default();
        let mut records = self.records_from(Position::start_of(segment));
        while packed.size_bytes < size_bytes {
            match records.next() {
                Some(Err(Error::NotInLog(_))) | None => return Ok([0; 2]),
                Some(entry) => packed.push(&entry?.1),
            }
        }
        let (body, _turn) = (packed.encode(), lock(&self.0.segment_turn));
        let packed_bytes = sealed::file_bytes(&body);
        if packed_bytes >= size_bytes || size_if_finished(&self.sizes()).is_none() {
            return Ok([size_bytes; 2]);
        }
        self.writing(|disk| sealed::write(disk, &segment_file(segment), &body))?;
        self.sizes().packed.insert(segment, packed_bytes);
        Ok([size_bytes, packed_bytes])
    }

    /// Each packed segment's number, and the size of its file.
    pub fn packed_segments(&self) -> BTreeMap<u64, u64> {
        self.sizes().packed.clone()
    }

    /// The blob's contents, if there is one of that name.
    pub fn read_blob(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let exists = || self.sizes().blobs.contains_key(name);
        if !exists() {
            return Ok(None);
        }
        match sealed::read(&*self.0.disk, &blob_file(name)) {
            Err(_) if !exists() => Ok(None),
            read => packed::unpack_blob(name, read?).map(Some),
        }
    }

    /// Durably creates or replaces a blob. After a crash it is wholly old or wholly new. The name becomes part
    /// of a file's.
    pub fn write_blob(&self, name: &str, contents: &[u8]) -> Result<(), Error> {
        let _turn = lock(&self.0.blob_turn);
        self.writing(|disk| {
            sealed::write(disk, &blob_file(name), contents)?;
            if !self.sizes().blobs.contains_key(name) {
                self.update_manifest(|manifest| _ = manifest.blobs.insert(name.into()))?;
            }
            self.sizes().blobs.insert(name.into(), contents.len() as u64);
            Ok(())
        })
    }

    /// The same in less room, and at the speed of [`pack`](Self::pack).
    pub fn write_packed_blob(&self, name: &str, contents: &[u8]) -> Result<(), Error> {
        self.write_blob(name, &packed::pack_blob(contents))
    }

    /// Durably removes a blob, if there is one of that name.
    pub fn remove_blob(&self, name: &str) -> Result<(), Error> {
        let _turn = lock(&self.0.blob_turn);
        self.writing(|disk| {
            if self.sizes().blobs.remove(name).is_none() {
                return Ok(());
            }
            self.update_manifest(|manifest| _ = manifest.blobs.remove(name))?;
            let file = blob_file(name);
            disk.remove(&file).during("remove", &file)
        })
    }

    /// Each blob's name and size.
    pub fn blobs(&self) -> Vec<(String, u64)> {
        self.sizes().blobs.clone().into_iter().collect()
    }

    /// The files that it looks for when it opens. Each is here only after it is made, and until just before it is removed.
    pub fn files(&self) -> Vec<String> {
        let sizes = self.sizes();
        let segments = sizes.segments.keys().map(|&segment| segment_file(segment));
        segments.chain(sizes.blobs.keys().map(|name| blob_file(name))).chain([MANIFEST.into()]).collect()
    }

    /// The space taken, for the disk budget.
    pub fn usage(&self) -> Usage {
        let sizes = self.sizes();
        let stored =
            sizes.segments.iter().map(|(segment, written)| sizes.packed.get(segment).unwrap_or(written));
        Usage { log_bytes: stored.sum(), blob_bytes: sizes.blobs.values().sum() }
    }

    /// How much more the file system would take.
    pub fn free_bytes(&self) -> Result<u64, Error> {
        self.0.disk.free_bytes().during("measure", "the free space")
    }

    /// The size of the file system.
    pub fn total_bytes(&self) -> Result<u64, Error> {
        self.0.disk.total_bytes().during("measure", "the disk")
    }

    pub(crate) fn sizes(&self) -> MutexGuard<'_, Sizes> {
        lock(&self.0.state)
    }

    pub(crate) fn update_manifest(&self, change: impl FnOnce(&mut Manifest)) -> Result<(), Error> {
        let mut manifest = lock(&self.0.manifest);
        let mut changed = manifest.clone();
        change(&mut changed);
        changed.write(&*self.0.disk)?;
        *manifest = changed;
        Ok(())
    }

    /// Runs a step that writes. After one fails no other runs: a second fsync can report success for data that
    /// the system has already dropped.
    pub(crate) fn writing<T>(&self, step: impl FnOnce(&dyn Disk) -> Result<T, Error>) -> Result<T, Error> {
        if let Some(cause) = self.0.poison.get() {
            return Err(Error::Poisoned(cause.clone()));
        }
        step(&*self.0.disk).inspect_err(|error| _ = self.0.poison.set(error.to_string()))
    }
}

/// Records with their positions, in order. It ends at the synced end of the log, or after an error.
pub struct Records {
    handle: Handle,
    next: Option<Position>,
    reader: Option<Reader>,
}

impl Records {
    fn read(&mut self, mut at: Position) -> Result<Option<(Position, Vec<u8>)>, Error> {
        loop {
            if let Some(reader) = &mut self.reader
                && reader.segment == at.segment
                && at.offset < reader.size_bytes
            {
                let record = reader.record(at.offset)?.map(<[u8]>::to_vec);
                return Ok(Some((at, record.ok_or_else(|| reader.damaged_at(at.offset))?)));
            }
            let (size_bytes, is_last) = {
                let segments = &self.handle.sizes().segments;
                let size_bytes = *segments.get(&at.segment).ok_or(Error::NotInLog(at))?;
                (size_bytes, !segments.contains_key(&(at.segment + 1)))
            };
            if at.offset < size_bytes {
                self.reader = Some(self.open(at, size_bytes)?);
            } else if is_last {
                return Ok(None);
            } else {
                at = Position::start_of(at.segment + 1);
            }
        }
    }

    fn open(&self, at: Position, size_bytes: u64) -> Result<Reader, Error> {
        match Reader::open(&*self.handle.0.disk, at.segment, size_bytes) {
            Err(_) if !self.handle.sizes().segments.contains_key(&at.segment) => Err(Error::NotInLog(at)),
            Ok(reader) if reader.size_bytes < size_bytes => Err(reader.damaged_at(reader.size_bytes)),
            opened => opened,
        }
    }
}

impl Iterator for Records {
    type Item = Result<(Position, Vec<u8>), Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let at = self.next.take()?;
        let item = self.read(at).transpose()?;
        self.next = item.as_ref().ok().map(|(position, record)| position.after(record.len()));
        Some(item)
    }
}
