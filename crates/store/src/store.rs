//! The writing end of the log.
//!
//! At most one commit is ever unsynced, and a segment is synced to its end before the next one exists.

use std::sync::{Arc, Mutex, OnceLock};

use crate::error::During;
use crate::handle::{Shared, lock};
use crate::manifest::Mark;
use crate::recovery::{self, Recovered};
use crate::segment::{self, Header, segment_file};
use crate::{Condition, Disk, DiskFile, Error, Handle, Identity, MAX_RECORD_BYTES, Position};

/// The commit buffer shrinks back to this after a large commit.
const KEPT_BUFFER_BYTES: usize = 256 << 10;

/// A commit that passes the end of the file is followed by zeros: a share of the file's size, up to a limit. The next
/// commits then change no size, and their fsyncs take under half as long. Opening drops the zeros as a torn tail.
const BLANK_SHARE: u64 = 16;
const MOST_BLANK_BYTES: u64 = 64 << 10;
const BLOCK_BYTES: u64 = 4 << 10;

/// An open data folder. One thread owns it and appends; others use a [`Handle`].
pub struct Store {
    handle: Handle,
    damage: Option<String>,
    dropped: Option<String>,
    file: Box<dyn DiskFile>,
    mark: Mark,
    synced: Position,
    file_bytes: u64,
    commit: Vec<u8>,
}

impl Store {
    /// Makes the folder of a server of a new cluster. Only a folder made on purpose is [`Condition::Fresh`].
    pub fn create(disk: Arc<dyn Disk>, identity: &Identity) -> Result<Self, Error> {
        let recovered = recovery::create(&*disk, identity)?;
        Self::start(disk, recovered)
    }

    /// Makes such a folder with contents, which `fill` must make durable. Unless it gets to its end, the folder
    /// never opens.
    pub fn create_with<E: From<Error>>(
        disk: Arc<dyn Disk>,
        identity: &Identity,
        fill: impl FnOnce(&Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let recovered = recovery::begin(&*disk, identity)?;
        fill(&Self::start(disk.clone(), recovered)?)?;
        Ok(recovery::finish(&*disk)?)
    }

    /// Whether a folder has ever been a server's.
    pub fn is_in(folder: &std::path::Path) -> bool {
        folder.join(crate::manifest::IDENTITY).exists()
    }

    /// Opens a folder in any condition, checking every byte. It fails, with the folder untouched, if that is
    /// another server's, in another format, or unfinished.
    pub fn open(disk: Arc<dyn Disk>, identity: &Identity) -> Result<Self, Error> {
        Self::open_sparing(disk, identity, |_| false)
    }

    /// The same, but the blobs that `is_spared` names are checked only when they are read.
    pub fn open_sparing(
        disk: Arc<dyn Disk>,
        identity: &Identity,
        is_spared: impl Fn(&str) -> bool,
    ) -> Result<Self, Error> {
        let recovered = recovery::open(&*disk, identity, &is_spared)?;
        Self::start(disk, recovered)
    }

    fn start(disk: Arc<dyn Disk>, recovered: Recovered) -> Result<Self, Error> {
        let Recovered { manifest, sizes, damage } = recovered;
        let segment = manifest.last_segment();
        let synced = Position { segment, offset: sizes.segments[&segment] };
        // What a killed process wrote may still be only in the system's cache.
        let name = segment_file(segment);
        let mut file = disk.open(&name).during("open", &name)?;
        let dropped = recovery::describe_tail(&*file, &name, synced.offset)?;
        file.truncate(synced.offset).during("truncate", &name)?;
        file.sync().during("fsync", &name)?;
        disk.sync_names().during("fsync", "the folder")?;
        let mut mark = Mark::open(&*disk)?;
        mark.write(synced)?;
        let handle = Handle(Arc::new(Shared {
            disk,
            manifest: Mutex::new(manifest),
            state: Mutex::new(sizes),
            blob_turn: Mutex::new(()),
            segment_turn: Mutex::new(()),
            poison: OnceLock::new(),
        }));
        Ok(Self {
            handle,
            damage,
            dropped,
            file,
            mark,
            synced,
            file_bytes: synced.offset,
            commit: Vec::new(),
        })
    }

    /// How far the folder can be trusted.
    pub fn condition(&self) -> Condition {
        lock(&self.handle.0.manifest).condition
    }

    /// What was wrong, if this opening found damage.
    pub fn damage(&self) -> Option<&str> {
        self.damage.as_deref()
    }

    /// A sentence on the last commit, if this opening dropped some of it.
    pub fn dropped(&self) -> Option<&str> {
        self.dropped.as_deref()
    }

    /// Syncs, then records that the server again holds all that it should: the condition becomes `Intact`.
    pub fn caught_up(&mut self) -> Result<(), Error> {
        self.sync()?;
        self.set_condition(Condition::Intact)
    }

    /// Records that a peer has shown the folder to be old, though it looked sound: the condition becomes `Copied`.
    pub fn contradicted(&mut self) -> Result<(), Error> {
        self.set_condition(Condition::Copied)
    }

    fn set_condition(&mut self, condition: Condition) -> Result<(), Error> {
        if self.condition() == condition {
            return Ok(());
        }
        self.handle.writing(|_| self.handle.update_manifest(|manifest| manifest.condition = condition))
    }

    /// Reading, trimming and blobs. Clone it for other threads.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Where the next record will go.
    pub fn end(&self) -> Position {
        Position { offset: self.synced.offset + self.commit.len() as u64, ..self.synced }
    }

    /// Adds a record to the next commit, without I/O. It is neither durable nor readable until [`Self::sync`].
    pub fn append(&mut self, record: &[u8]) -> Result<Position, Error> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(Error::TooLarge(record.len()));
        }
        let position = self.end();
        self.commit.extend_from_slice(&Header::new(record, self.synced.offset).encode(position));
        self.commit.extend_from_slice(record);
        Ok(position)
    }

    /// Makes every appended record durable, with one write and one fsync. A crash before it returns keeps some
    /// prefix of them.
    pub fn sync(&mut self) -> Result<(), Error> {
        let end = self.end();
        self.handle.writing(|_| {
            if end == self.synced {
                return Ok(());
            }
            let name = segment_file(end.segment);
            let mut written = self.file.write_at(self.synced.offset, &self.commit);
            let blank_bytes = (end.offset / BLANK_SHARE).min(MOST_BLANK_BYTES) / BLOCK_BYTES * BLOCK_BYTES;
            if end.offset > self.file_bytes && blank_bytes > 0 {
                written =
                    written.and_then(|()| self.file.write_at(end.offset, &vec![0; blank_bytes as usize]));
                self.file_bytes = end.offset + blank_bytes;
            }
            let written = written.during("write", &name);
            written.and_then(|()| self.file.sync().during("fsync", &name)).inspect_err(|_| {
                // After a failed fsync the cache may go on showing bytes that never reach the disk, and the
                // next opening would believe them.
                _ = self.file.truncate(self.synced.offset);
            })?;
            self.mark.write(end)
        })?;
        let readable_bytes = self.handle.sizes().segments.insert(end.segment, end.offset);
        assert_eq!(readable_bytes, Some(self.synced.offset), "readers see other than what is durable");
        self.synced = end;
        self.commit.clear();
        self.commit.shrink_to(KEPT_BUFFER_BYTES);
        Ok(())
    }

    /// Makes it durable that all so far has been synced, with a second fsync. Damage to the last commit then never passes for a
    /// torn one.
    pub fn sync_mark(&mut self) -> Result<(), Error> {
        self.handle.writing(|_| self.mark.sync())
    }

    /// Syncs, then starts the next segment, and returns its number. Nothing else ever starts one.
    pub fn roll(&mut self) -> Result<u64, Error> {
        self.sync()?;
        let segment = self.synced.segment + 1;
        self.file = self.handle.writing(|disk| {
            if self.file_bytes > self.synced.offset {
                self.file.truncate(self.synced.offset).during("truncate", &segment_file(segment - 1))?;
            }
            let file = segment::create(disk, segment)?;
            self.handle.update_manifest(|manifest| {
                manifest.segment_sizes.push(self.synced.offset);
            })?;
            Ok(file)
        })?;
        assert_eq!(lock(&self.handle.0.manifest).last_segment(), segment, "the manifest ends elsewhere");
        let earlier = self.handle.sizes().segments.insert(segment, 0);
        assert_eq!(earlier, None, "a segment's number is used twice");
        (self.synced, self.file_bytes) = (Position::start_of(segment), 0);
        Ok(segment)
    }
}
