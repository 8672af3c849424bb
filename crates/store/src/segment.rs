//! One file of the log: records end to end, each behind a header.
//!
//! A header holds the record's length and checksum, the offset at which its commit began, and a checksum of
//! those and of its own position. A commit begins only when the last one is synced, so any header proves that
//! all before its commit was durable. That is how damage is told from a torn tail.

use serde::{Deserialize, Serialize};

use crate::error::During;
use crate::packed::{self, MAGIC};
use crate::{Disk, DiskFile, Error, sealed};

/// The longest record that a header can describe. A patch of the largest layout must fit.
pub const MAX_RECORD_BYTES: usize = u32::MAX as usize;
/// What the log adds to each record.
pub const RECORD_OVERHEAD_BYTES: usize = 20;

pub(crate) const SEGMENT_PREFIX: &str = "log.";
const HEADER_BYTES: u64 = RECORD_OVERHEAD_BYTES as u64;
const READ_AHEAD_BYTES: u64 = 64 << 10;

/// A place in the log. Positions order as their records were appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Segments count from 0, and each roll adds 1.
    pub segment: u64,
    /// Bytes from the start of the segment.
    pub offset: u64,
}

impl Position {
    /// Where a segment's first record is.
    pub fn start_of(segment: u64) -> Self {
        Self { segment, offset: 0 }
    }

    /// The position that follows a record of this length here.
    pub fn after(self, record_bytes: usize) -> Self {
        Self { offset: self.offset + HEADER_BYTES + record_bytes as u64, ..self }
    }
}

pub(crate) fn segment_file(segment: u64) -> String {
    format!("{SEGMENT_PREFIX}{segment:010}")
}

pub(crate) fn create(disk: &dyn Disk, segment: u64) -> Result<Box<dyn DiskFile>, Error> {
    let name = segment_file(segment);
    let mut file = disk.create(&name).during("create", &name)?;
    file.sync().during("fsync", &name)?;
    disk.sync_names().during("fsync", "the folder")?;
    Ok(file)
}

pub(crate) struct Header {
    length: u32,
    checksum: u32,
    commit_offset: u64,
}

impl Header {
    pub fn new(record: &[u8], commit_offset: u64) -> Self {
        Self { length: record.len() as u32, checksum: crc32fast::hash(record), commit_offset }
    }

    pub fn encode(&self, at: Position) -> [u8; RECORD_OVERHEAD_BYTES] {
        let mut bytes = [0; RECORD_OVERHEAD_BYTES];
        bytes[..4].copy_from_slice(&self.length.to_le_bytes());
        bytes[4..8].copy_from_slice(&self.checksum.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.commit_offset.to_le_bytes());
        let mut hasher = crc32fast::Hasher::new();
        [&bytes[..16], &at.segment.to_le_bytes(), &at.offset.to_le_bytes()]
            .iter()
            .for_each(|part| hasher.update(part));
        bytes[16..].copy_from_slice(&hasher.finalize().to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8], at: Position) -> Option<Self> {
        let header = Self {
            length: u32::from_le_bytes(*bytes.first_chunk()?),
            checksum: u32::from_le_bytes(*bytes.get(4..)?.first_chunk()?),
            commit_offset: u64::from_le_bytes(*bytes.get(8..)?.first_chunk()?),
        };
        (header.commit_offset <= at.offset && header.encode(at) == bytes).then_some(header)
    }
}

/// Buffered reads of one segment. It never allocates more than the file holds.
pub(crate) struct Reader {
    pub segment: u64,
    pub size_bytes: u64,
    file: Box<dyn DiskFile>,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// With the size of its file.
    packed: Option<(packed::Segment, u64)>,
}

impl Reader {
    /// Opens a segment, ignoring whatever it holds past `limit_bytes`.
    pub fn open(disk: &dyn Disk, segment: u64, limit_bytes: u64) -> Result<Self, Error> {
        let name = segment_file(segment);
        let file = disk.open(&name).during("open", &name)?;
        let (file_bytes, mut start) = (file.size_bytes().during("read", &name)?, [0; MAGIC.len()]);
        if file_bytes >= start.len() as u64 {
            file.read_at(0, &mut start).during("read", &name)?;
        }
        let packed = (start == *MAGIC).then(|| packed::Segment::decode(&name, &sealed::read(disk, &name)?));
        let packed = packed.transpose()?.map(|it| (it, file_bytes));
        let size_bytes = packed.as_ref().map_or(file_bytes, |it| it.0.size_bytes).min(limit_bytes);
        Ok(Self { segment, size_bytes, file, buffer: Vec::new(), buffer_offset: 0, packed })
    }

    /// The size of its file, if that is packed.
    pub fn packed_bytes(&self) -> Option<u64> {
        self.packed.as_ref().map(|it| it.1)
    }

    /// The record at `offset`, if a whole and correct one is there.
    pub fn record(&mut self, offset: u64) -> Result<Option<&[u8]>, Error> {
        if self.packed.is_some() {
            return Ok(self.packed.as_mut().and_then(|it| it.0.record(offset)));
        }
        let Some(header) = self.header(offset)? else { return Ok(None) };
        let record = self.bytes(offset + HEADER_BYTES, header.length.into())?;
        Ok(record.filter(|record| crc32fast::hash(record) == header.checksum))
    }

    /// Where the run of good records that starts the file ends.
    pub fn good_end(&mut self) -> Result<Position, Error> {
        // A packed one has been checked as a whole.
        let mut end =
            Position { segment: self.segment, offset: self.packed_bytes().map_or(0, |_| self.size_bytes) };
        while let Some(record) = self.record(end.offset)? {
            end = end.after(record.len());
        }
        Ok(end)
    }

    /// Whether a header further on proves that the byte at `offset` was once synced.
    pub fn was_synced(&mut self, offset: u64) -> Result<bool, Error> {
        for candidate in offset..self.size_bytes {
            if self.header(candidate)?.is_some_and(|header| header.commit_offset > offset) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn damaged_at(&self, offset: u64) -> Error {
        Error::damaged(&segment_file(self.segment), format!("the record at byte {offset} does not read back"))
    }

    fn header(&mut self, offset: u64) -> Result<Option<Header>, Error> {
        let at = Position { segment: self.segment, offset };
        Ok(self.bytes(offset, HEADER_BYTES)?.and_then(|bytes| Header::decode(bytes, at)))
    }

    fn bytes(&mut self, offset: u64, length: u64) -> Result<Option<&[u8]>, Error> {
        let available = self.size_bytes.saturating_sub(offset);
        if length > available {
            return Ok(None);
        }
        if offset < self.buffer_offset || offset + length > self.buffer_offset + self.buffer.len() as u64 {
            let mut buffer = vec![0; length.max(READ_AHEAD_BYTES).min(available) as usize];
            self.file.read_at(offset, &mut buffer).during("read", &segment_file(self.segment))?;
            (self.buffer, self.buffer_offset) = (buffer, offset);
        }
        Ok(Some(&self.buffer[(offset - self.buffer_offset) as usize..][..length as usize]))
    }
}
