//! The three small files that describe a folder: `identity`, `manifest` and `mark`.
//!
//! The manifest lists every segment and blob that must exist. A file is made durable before it is listed, and
//! unlisted before it is removed, so a listed file that is missing is always damage.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::error::During;
use crate::{Disk, DiskFile, Error, Position, sealed};

pub(crate) const IDENTITY: &str = "identity";
pub(crate) const MANIFEST: &str = "manifest";
pub(crate) const MARK: &str = "mark";
pub(crate) const BLOB_PREFIX: &str = "blob.";

pub(crate) fn blob_file(name: &str) -> String {
    format!("{BLOB_PREFIX}{name}")
}

/// Whose data a folder holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The cluster's random id.
    pub cluster: String,
    /// The layout's name.
    pub layout: String,
    /// The server's name.
    pub server: String,
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "server {} of cluster {} (layout {})", self.server, self.cluster, self.layout)
    }
}

/// How far a folder can be trusted. It stays, across restarts, until [`Store::caught_up`](crate::Store::caught_up).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Created on purpose for a new cluster. It holds all that this server ever synced.
    Fresh,
    /// It holds all that this server synced, as far as the folder alone can tell.
    Intact,
    /// Nothing was found, so whatever this server once promised is forgotten.
    Empty,
    /// A copy or a restored backup. Its contents are sound, and may be old.
    Copied,
    /// Something synced did not read back. Everything was set aside, and the store began again empty.
    Damaged,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub condition: Condition,
    /// What [`fingerprint`] gave when the folder was last opened.
    pub fingerprint: [u64; 3],
    pub first_segment: u64,
    /// The size of each finished segment from the first on. The next one takes appends.
    pub segment_sizes: Vec<u64>,
    pub blobs: BTreeSet<String>,
}

impl Manifest {
    pub fn last_segment(&self) -> u64 {
        self.first_segment + self.segment_sizes.len() as u64
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<(), Error> {
        sealed::write_value(disk, MANIFEST, self)
    }
}

/// `identity` never changes, so a restore that writes over it shows in its change time. `mark` always changes,
/// so even a restore that skips unchanged files replaces it.
pub(crate) fn fingerprint(disk: &dyn Disk) -> Result<[u64; 3], Error> {
    let identity = disk.stamp(IDENTITY).during("examine", IDENTITY)?;
    Ok([identity.born, identity.changed, disk.stamp(MARK).during("examine", MARK)?.born])
}

/// A lower bound on the synced end of the log. It is written after each fsync of the log and needs none of its
/// own, unless no peer has the records: it can lag or be torn, but never leads. A log that ends before it has lost synced records.
pub(crate) struct Mark(Box<dyn DiskFile>);

const MARK_BYTES: usize = 20;

impl Mark {
    pub fn create(disk: &dyn Disk) -> Result<(), Error> {
        disk.create(MARK).during("create", MARK)?.sync().during("fsync", MARK)
    }

    pub fn open(disk: &dyn Disk) -> Result<Self, Error> {
        disk.open(MARK).map(Self).during("open", MARK)
    }

    pub fn read(&self) -> Result<Option<Position>, Error> {
        if self.0.size_bytes().during("read", MARK)? < MARK_BYTES as u64 {
            return Ok(None);
        }
        let mut bytes = [0; MARK_BYTES];
        self.0.read_at(0, &mut bytes).during("read", MARK)?;
        let (words, _) = bytes.as_chunks();
        let end = Position { segment: u64::from_le_bytes(words[0]), offset: u64::from_le_bytes(words[1]) };
        Ok((bytes == Self::encode(end)).then_some(end))
    }

    pub fn write(&mut self, end: Position) -> Result<(), Error> {
        self.0.write_at(0, &Self::encode(end)).during("write", MARK)
    }

    pub fn sync(&mut self) -> Result<(), Error> {
        self.0.sync().during("fsync", MARK)
    }

    fn encode(end: Position) -> [u8; MARK_BYTES] {
        let mut bytes = [0; MARK_BYTES];
        bytes[..8].copy_from_slice(&end.segment.to_le_bytes());
        bytes[8..16].copy_from_slice(&end.offset.to_le_bytes());
        let checksum = crc32fast::hash(&bytes[..16]);
        bytes[16..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}
