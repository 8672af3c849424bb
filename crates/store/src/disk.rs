//! What the store needs from a file system: one flat folder.
//!
//! The crash model: a file's writes are durable after its `sync`, and creations, renames and removals after
//! `sync_names`. Before that, any part of a write may be lost or garbled, but bytes outside it stay as they
//! were, and a rename happens wholly or not at all.

use std::io;

/// A flat folder of files.
pub trait Disk: Send + Sync {
    /// Every file's name, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, or empties an existing one.
    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Opens a file to read and write. A missing file is [`io::ErrorKind::NotFound`].
    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Renames a file, replacing any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes every creation, rename and removal so far durable.
    fn sync_names(&self) -> io::Result<()>;
    /// What tells a file from a copy of it.
    fn stamp(&self, name: &str) -> io::Result<Stamp>;
    /// How much more can be written. A disk with no limit need not say.
    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
    /// How much it holds in all, whoever has written that.
    fn total_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

/// An open file.
pub trait DiskFile: Send {
    /// The file's length.
    fn size_bytes(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes` at `offset`, which is never past the end.
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Shortens the file.
    fn truncate(&mut self, size_bytes: u64) -> io::Result<()>;
    /// Makes the file's contents and length durable.
    fn sync(&mut self) -> io::Result<()>;
}

/// The properties of a file that a copying or restoring program cannot reproduce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Constant for the life of the file, and different in a copy.
    pub born: u64,
    /// Different after the file has been written over in place.
    pub changed: u64,
}
