//! A folder in memory that is as unkind as the store's crash model allows.
//!
//! Reads see the system's cache. A killed process leaves the cache as it is; a power cut replaces it with what was
//! synced, plus any mix of lost, torn and garbled unsynced writes. A failed fsync drops writes from the disk while
//! the cache goes on showing them, and the next fsync reports success.

mod file;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use loft_store::{Disk, DiskFile, Stamp};

use self::file::{Change, File};
use crate::cabinet::Files;
use crate::dice::Dice;

/// A handle on one simulated folder.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<Folder>>);

/// A folder's contents at some moment.
#[derive(Clone)]
pub struct Backup(Folder);

/// What a disk is about to suffer, or is suffering.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// The process stops after this many more changes to the disk, in the middle of whatever it is doing.
    StopsAfter(u64),
    /// Writes fail part of the way through.
    Full,
    /// The next fsync of a file fails.
    FsyncFails,
}

#[derive(Clone)]
struct Folder {
    dice: Dice,
    files: BTreeMap<u64, File>,
    next_inode: u64,
    names: BTreeMap<String, u64>,
    synced_names: BTreeMap<String, u64>,
    /// Each step takes effect wholly or not at all.
    unsynced_names: Vec<Vec<(String, Option<u64>)>>,
    trouble: Option<Trouble>,
    stopped: bool,
    failed: bool,
    largest_write_bytes: usize,
    beside_log: Files,
}

impl Folder {
    /// Comes before every change to the disk.
    fn step(&mut self) -> io::Result<()> {
        if let Some(Trouble::StopsAfter(left)) = &mut self.trouble {
            self.stopped |= *left == 0;
            *left = left.saturating_sub(1);
        }
        if self.stopped { Err(io::Error::other("the process has stopped")) } else { Ok(()) }
    }

    fn inode(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn file(&mut self, inode: u64) -> &mut File {
        self.files.get_mut(&inode).expect("a file outlives its last name until the next restart")
    }

    fn change(&mut self, inode: u64, change: Change) {
        let file = self.file(inode);
        change.apply(&mut file.cache);
        file.unsynced.push(change);
    }

    fn change_names(&mut self, step: Vec<(String, Option<u64>)>) {
        apply_names(&mut self.names, step.clone());
        self.unsynced_names.push(step);
    }

    fn sync_names(&mut self) {
        self.unsynced_names.drain(..).for_each(|step| apply_names(&mut self.synced_names, step));
    }

    fn lose_power(&mut self) -> u64 {
        for step in std::mem::take(&mut self.unsynced_names) {
            if self.dice.percent(50) {
                apply_names(&mut self.synced_names, step);
            }
        }
        self.names = self.synced_names.clone();
        self.files.retain(|inode, _| self.names.values().any(|named| named == inode));
        let mut at_risk = 0;
        for file in self.files.values_mut() {
            at_risk += file.flush_badly(&mut self.dice);
            file.cache = file.synced.clone();
        }
        at_risk
    }
}

fn apply_names(names: &mut BTreeMap<String, u64>, step: Vec<(String, Option<u64>)>) {
    for (name, inode) in step {
        match inode {
            Some(inode) => names.insert(name, inode),
            None => names.remove(&name),
        };
    }
}

impl SimDisk {
    /// An empty folder.
    pub fn new(dice: Dice) -> Self {
        Self(Arc::new(Mutex::new(Folder {
            dice,
            files: BTreeMap::new(),
            next_inode: 0,
            names: BTreeMap::new(),
            synced_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            trouble: None,
            stopped: false,
            failed: false,
            largest_write_bytes: 0,
            beside_log: Files::default(),
        })))
    }

    fn folder(&self) -> MutexGuard<'_, Folder> {
        self.0.lock().expect("a run has one thread")
    }

    pub(crate) fn with_files<T>(&self, act: impl FnOnce(&mut Files) -> T) -> T {
        act(&mut self.folder().beside_log)
    }

    /// Those can be neither read nor written during any trouble.
    pub(crate) fn require_sound(&self) -> io::Result<()> {
        self.folder().trouble.map_or(Ok(()), |trouble| Err(io::Error::other(format!("{trouble:?}"))))
    }

    /// Starts or ends trouble.
    pub fn set_trouble(&self, trouble: Option<Trouble>) {
        self.folder().trouble = trouble;
    }

    /// Makes the disk sound again, for a new process.
    pub fn mend(&self) {
        let mut folder = self.folder();
        (folder.trouble, folder.stopped, folder.failed) = (None, false, false);
    }

    /// Whether [`Trouble::StopsAfter`] has struck.
    pub fn has_stopped(&self) -> bool {
        self.folder().stopped
    }

    /// Whether a write or an fsync has failed since the disk was last mended.
    pub fn has_failed(&self) -> bool {
        self.folder().failed
    }

    /// Cuts the power, and returns how many unsynced writes were put at risk. No file may be open.
    pub fn lose_power(&self) -> u64 {
        self.folder().lose_power()
    }

    /// What a snapshot of the block device would hold now.
    pub fn backup(&self) -> Backup {
        let mut folder = self.folder().clone();
        folder.lose_power();
        Backup(folder)
    }

    /// A folder restored from a backup: by copying its files, which leaves a trace, or as a block device, which
    /// leaves none.
    pub fn restored(Backup(mut folder): Backup, by_copying: bool, dice: Dice) -> Self {
        folder.dice = dice;
        if by_copying {
            folder.files.values_mut().for_each(|file| file.born = folder.dice.bits());
        }
        Self(Arc::new(Mutex::new(folder)))
    }

    /// Writes the cache out, then flips a bit in one file, cuts it short or removes it. Returns its name. A release or some
    /// history may go too. No file may be open.
    pub fn damage(&self) -> Option<String> {
        let folder = &mut *self.folder();
        folder.sync_names();
        folder.files.values_mut().for_each(File::sync);
        let used = folder.names.iter().filter(|(_, inode)| !folder.files[inode].synced.is_empty());
        let (name, &inode) = *folder.dice.choose(&used.collect::<Vec<_>>())?;
        let name = name.clone();
        let offset = folder.dice.index(folder.files[&inode].synced.len());
        let (kind, bit) = (folder.dice.index(5), folder.dice.index(8));
        match kind {
            0 => _ = folder.synced_names.remove(&name),
            1 => folder.file(inode).synced.truncate(offset),
            _ => folder.file(inode).synced[offset] ^= 1 << bit,
        }
        match bit {
            0 => _ = folder.beside_log.releases.pop_first(),
            1 => _ = folder.beside_log.history.pop_first(),
            _ => {}
        }
        folder.lose_power();
        Some(name)
    }

    /// The most that was ever written at once.
    pub fn largest_write_bytes(&self) -> u64 {
        self.folder().largest_write_bytes as u64
    }

    /// The total size of the files whose names start with `prefix`.
    pub fn size_bytes(&self, prefix: &str) -> u64 {
        let folder = self.folder();
        let chosen = folder.names.iter().filter(|(name, _)| name.starts_with(prefix));
        chosen.map(|(_, inode)| folder.files[inode].cache.len() as u64).sum()
    }
}

impl Disk for SimDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.folder().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut folder = self.folder();
        folder.step()?;
        if let Ok(inode) = folder.inode(name) {
            folder.change(inode, Change::Truncate(0));
        } else {
            let (inode, born) = (folder.next_inode, folder.dice.bits());
            folder.next_inode += 1;
            folder.files.insert(inode, File { born, ..File::default() });
            folder.change_names(vec![(name.into(), Some(inode))]);
        }
        drop(folder);
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(OpenFile { disk: self.clone(), inode: self.folder().inode(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.folder();
        folder.step()?;
        let inode = folder.inode(from)?;
        folder.change_names(vec![(from.into(), None), (to.into(), Some(inode))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.folder();
        folder.step()?;
        folder.inode(name)?;
        folder.change_names(vec![(name.into(), None)]);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let folder = &mut *self.folder();
        folder.step()?;
        folder.sync_names();
        Ok(())
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        let folder = self.folder();
        let born = folder.files[&folder.inode(name)?].born;
        Ok(Stamp { born, changed: born })
    }
}

struct OpenFile {
    disk: SimDisk,
    inode: u64,
}

impl DiskFile for OpenFile {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.folder().file(self.inode).cache.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut folder = self.disk.folder();
        let found = folder.file(self.inode).cache.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(found.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.disk.folder();
        folder.step()?;
        let full = folder.trouble == Some(Trouble::Full);
        folder.failed |= full;
        folder.largest_write_bytes = folder.largest_write_bytes.max(bytes.len());
        let written = if full { folder.dice.index(bytes.len() + 1) } else { bytes.len() };
        folder.change(self.inode, Change::Write { offset: offset as usize, bytes: bytes[..written].into() });
        if full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, size_bytes: u64) -> io::Result<()> {
        let mut folder = self.disk.folder();
        folder.step()?;
        folder.change(self.inode, Change::Truncate(size_bytes as usize));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let folder = &mut *self.disk.folder();
        folder.step()?;
        let file = folder.files.get_mut(&self.inode).ok_or(io::ErrorKind::NotFound)?;
        if folder.trouble.take_if(|trouble| *trouble == Trouble::FsyncFails).is_some() {
            file.flush_badly(&mut folder.dice);
            folder.failed = true;
            return Err(io::Error::other("input/output error"));
        }
        file.sync();
        Ok(())
    }
}
