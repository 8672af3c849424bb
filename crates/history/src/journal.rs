//! The rows that are in no segment yet, as they arrived.
//!
//! The file starts with its format's version and a checksum of that, so a flipped bit is never taken for another
//! release's format. Each record is its size, a checksum and some [`Rows`], which name the items that they came from.
//! So reading can stop at the first bad record: what follows is then simply missing, and is found again in the log or
//! at a peer.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use loft_settlement::put;
use loft_store::is_bad_sector;

use crate::invalid;
use crate::rows::Rows;

/// Formats 2 and 3 each have further kinds of row, also in the segments beside it.
const VERSION: u32 = 3;
const MAGIC: &[u8] = b"loft history journal";
/// The size of the file's header, and of each record's.
const HEADER_BYTES: usize = 8;

pub(crate) struct Journal {
    file: File,
    pub size_bytes: u64,
    /// Until it is [upgraded](Self::upgrade).
    pub has_format_1: bool,
    is_synced: bool,
    /// A later fsync may succeed without having written what a failed one dropped.
    has_failed: bool,
}

impl Journal {
    /// A file in another format is an error, and is left untouched.
    pub fn open(path: &Path) -> io::Result<(Self, Rows)> {
        let mut file =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let (mut bytes, mut rows) = (Vec::new(), Rows::default());
        // What was read before a bad sector stands.
        file.read_to_end(&mut bytes)
            .or_else(|error| if is_bad_sector(&error) { Ok(0) } else { Err(error) })?;
        let version = bytes.first_chunk().and_then(version_in);
        match version {
            Some(1 | VERSION) => {}
            Some(2) => file.write_all_at(&file_header(VERSION), 0)?,
            Some(found) => {
                let path = path.display();
                return Err(invalid(format!(
                    "{path} has format {found}, and this program reads format {VERSION}"
                )));
            }
            None => {
                bytes = file_header(VERSION).into();
                file.write_all_at(&bytes, 0)?;
            }
        }
        let mut rest = &bytes[HEADER_BYTES..];
        while let Some((record, after)) = take_record(rest) {
            rows.append(record);
            rest = after;
        }
        let size_bytes = (bytes.len() - rest.len()) as u64;
        file.set_len(size_bytes)?;
        // What a killed process wrote may still be only in the system's cache.
        Ok((
            Self { file, size_bytes, has_format_1: version == Some(1), is_synced: false, has_failed: false },
            rows,
        ))
    }

    pub fn append(&mut self, rows: &Rows) -> io::Result<()> {
        let mut record = Vec::with_capacity(rows.size_bytes());
        record.extend([0; HEADER_BYTES]);
        put(&mut record, rows);
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&record_header(body));
        self.file.write_all_at(&record, self.size_bytes)?;
        self.size_bytes += record.len() as u64;
        self.is_synced = false;
        Ok(())
    }

    /// Once it has failed, it fails until the journal is cleared.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("an earlier fsync of the history's journal failed"));
        }
        if !std::mem::replace(&mut self.is_synced, true) {
            self.file.sync_data().inspect_err(|_| self.has_failed = true)?;
        }
        Ok(())
    }

    /// Empties it, and gives it the present format.
    pub fn upgrade(&mut self) -> io::Result<()> {
        self.clear()?;
        self.has_format_1 = false;
        self.file.write_all_at(&file_header(VERSION), 0)?;
        self.file.sync_data()
    }

    pub fn clear(&mut self) -> io::Result<()> {
        (self.size_bytes, self.has_failed) = (HEADER_BYTES as u64, false);
        self.file.set_len(self.size_bytes)
    }
}

fn file_header(version: u32) -> [u8; HEADER_BYTES] {
    let checksum = crc32fast::hash(&[MAGIC, &version.to_le_bytes()].concat());
    (u64::from(checksum) << 32 | u64::from(version)).to_le_bytes()
}

fn version_in(header: &[u8; HEADER_BYTES]) -> Option<u32> {
    Some(u64::from_le_bytes(*header) as u32).filter(|&version| file_header(version) == *header)
}

fn record_header(body: &[u8]) -> [u8; HEADER_BYTES] {
    (u64::from(crc32fast::hash(body)) << 32 | u64::from(body.len() as u32)).to_le_bytes()
}

fn take_record(mut bytes: &[u8]) -> Option<(Rows, &[u8])> {
    let body =
        loft_wire::take_entry(&mut bytes, size_of::<u32>(), |header, body| *header == record_header(body))?;
    Some((postcard::from_bytes(body).ok().and_then(Rows::measured)?, bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journal_of_another_format_is_refused_and_left_untouched() {
        let (file, bytes) =
            (tempfile::NamedTempFile::new().unwrap(), [&file_header(4)[..], b"rows"].concat());
        std::fs::write(&file, &bytes).unwrap();
        let error = Journal::open(file.path()).err().unwrap().to_string();
        assert!(error.ends_with("has format 4, and this program reads format 3"), "{error}");
        assert_eq!(std::fs::read(&file).unwrap(), bytes);
    }
}
