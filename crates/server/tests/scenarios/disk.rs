//! A data folder on a disk of some size. A write past that panics. It counts what is read.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use loft_store::{Disk, DiskFile, Folder, Stamp};

thread_local! {
    static BYTES_READ: Cell<usize> = const { Cell::new(0) };
    static IS_MARK_SYNCED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the last write of a file `mark` on such a disk would outlast a loss of power.
pub fn is_mark_synced() -> bool {
    IS_MARK_SYNCED.get()
}

/// From the disks whose size is limited.
pub fn bytes_read_by(work: impl FnOnce()) -> usize {
    BYTES_READ.set(0);
    work();
    BYTES_READ.get()
}

/// With whether it is the file `mark`.
struct Counted(Box<dyn DiskFile>, bool);

impl DiskFile for Counted {
    fn size_bytes(&self) -> io::Result<u64> {
        self.0.size_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        BYTES_READ.set(BYTES_READ.get() + buffer.len());
        self.0.read_at(offset, buffer)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        IS_MARK_SYNCED.set(IS_MARK_SYNCED.get() && !self.1);
        self.0.write_at(offset, bytes)
    }

    fn truncate(&mut self, size_bytes: u64) -> io::Result<()> {
        self.0.truncate(size_bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        IS_MARK_SYNCED.set(IS_MARK_SYNCED.get() || self.1);
        self.0.sync()
    }
}

pub struct SmallDisk {
    folder: Arc<Folder>,
    path: PathBuf,
    size_bytes: u64,
}

impl SmallDisk {
    pub fn lock(path: &Path, size_bytes: Option<u64>) -> Arc<dyn Disk> {
        let folder = Folder::lock(path).unwrap();
        match size_bytes {
            Some(size_bytes) => Arc::new(Self { folder, path: path.into(), size_bytes }),
            None => folder,
        }
    }

    fn check(&self) -> u64 {
        let files = self.path.read_dir().unwrap().map(Result::unwrap);
        let sizes = BTreeMap::from_iter(files.map(|it| (it.file_name(), it.metadata().unwrap().len())));
        let free_bytes = self.size_bytes.checked_sub(sizes.values().sum());
        free_bytes.unwrap_or_else(|| panic!("the disk has overflowed: {sizes:?}"))
    }
}

impl Disk for SmallDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.folder.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.folder.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Counted(self.folder.open(name)?, name == "mark")))
    }

    /// Every new file ends with one, that of the manifest if not its own.
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.check();
        self.folder.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.folder.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_names()
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.folder.stamp(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.check())
    }

    fn total_bytes(&self) -> io::Result<u64> {
        Ok(self.size_bytes)
    }
}
