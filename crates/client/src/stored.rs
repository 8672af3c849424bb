//! The client folder's `copy`: the [stored copy](loft_copy::StoredCopy), in files that are numbered in order.
//!
//! Each run adds to a file of its own, so none goes on behind a torn entry. Nothing depends on these files: after any
//! failure they are removed, which also leaves their room to the journal.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use loft_copy::{Keep, Owner, StoredCopy};
use loft_durable::Replacement;

pub(crate) struct Stored {
    files: Files,
    last_number: u64,
    /// The last file, if this run is adding to it.
    open: Option<File>,
    folding: Option<JoinHandle<()>>,
}

#[derive(Clone)]
struct Files {
    dir: PathBuf,
    owner: Owner,
}

impl Stored {
    /// Reads what earlier runs left in a client folder, which must be locked.
    pub(crate) fn open(folder: &Path, owner: Owner) -> (Self, Option<StoredCopy>) {
        let files = Files { dir: folder.join("copy"), owner };
        _ = Replacement::remove_abandoned(&files.dir);
        let last_number = files.numbers().last().copied().unwrap_or(0);
        let copy = files.read(last_number);
        (Self { files, last_number, open: None, folding: None }, copy)
    }

    /// Makes a change. It gives `None` once nothing is stored any more.
    pub(crate) fn keep(mut self, keep: Keep) -> Option<Self> {
        let outcome = match keep {
            Keep::Append(entries) => self.append(&entries),
            Keep::Replace(entries) => {
                self.start_file(&entries).and_then(|()| self.files.drop_before(self.last_number))
            }
            Keep::Flush => self.open.iter().try_for_each(File::sync_data),
            Keep::Fold => self.fold(),
            Keep::Erase => return self.erase("an administrator has forbidden that"),
        };
        match outcome {
            Ok(()) => Some(self),
            Err(error) => self.erase(&error.to_string()),
        }
    }

    /// Waits for a fold, which short runs would otherwise never finish.
    pub(crate) fn close(self) {
        self.folding.into_iter().for_each(|thread| _ = thread.join());
    }

    fn append(&mut self, entries: &[u8]) -> io::Result<()> {
        match &mut self.open {
            Some(file) => file.write_all(entries),
            None => self.start_file(entries),
        }
    }

    fn start_file(&mut self, entries: &[u8]) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.files.dir)?;
        File::open(self.files.dir.join(".."))?.sync_all()?;
        self.last_number += 1;
        self.open = Some(self.files.write(self.last_number, entries)?);
        Ok(())
    }

    fn fold(&mut self) -> io::Result<()> {
        if self.folding.as_ref().is_none_or(JoinHandle::is_finished) {
            self.open = None;
            let (files, number) = (self.files.clone(), self.last_number);
            let fold = move || {
                if let Err(error) = files.fold(number) {
                    tracing::warn!("cannot compact the layout in {}: {error}", files.dir.display());
                }
            };
            self.folding = Some(std::thread::Builder::new().name("fold".into()).spawn(fold)?);
        }
        Ok(())
    }

    fn erase(self, cause: &str) -> Option<Self> {
        let dir = self.files.dir.display();
        tracing::warn!("the layout is not kept in {dir}, so the next run needs a server: {cause}");
        match fs::remove_dir_all(&self.files.dir) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!("cannot remove {dir}: {error}")
            }
            _ => {}
        }
        None
    }
}

impl Files {
    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(number.to_string())
    }

    fn numbers(&self) -> Vec<u64> {
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let mut numbers = Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        numbers.sort_unstable();
        numbers
    }

    fn read(&self, last: u64) -> Option<StoredCopy> {
        let numbers = self.numbers().into_iter().filter(|&number| number <= last);
        StoredCopy::read(self.owner, numbers.flat_map(|number| fs::read(self.path(number))))
    }

    fn write(&self, number: u64, entries: &[u8]) -> io::Result<File> {
        let replacement = Replacement::private(&self.path(number))?;
        replacement.file().write_all(entries)?;
        replacement.commit()
    }

    fn drop_before(&self, first: u64) -> io::Result<()> {
        for number in self.numbers().into_iter().filter(|&number| number < first) {
            match fs::remove_file(self.path(number)) {
                // A fold may be dropping them too.
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn fold(&self, last: u64) -> io::Result<()> {
        let folded = self.read(last).and_then(StoredCopy::fold).ok_or(ErrorKind::InvalidData)?;
        self.write(last, &folded.entries)?;
        self.drop_before(last)
    }
}
