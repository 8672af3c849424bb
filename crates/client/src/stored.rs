//! The client folder's `copy`: the [stored copy](loft_copy::StoredCopy), in files that are numbered in order.
//!
//! Each run adds to a file of its own, so none goes on behind a torn entry. Nothing depends on these files: after any
//! failure they are removed, which also leaves their room to the journal.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use loft_cluster::ClusterFile;
use loft_copy::{Held, Keep, Owner, Record, StoredCopy};
use loft_durable::Replacement;
use loft_wire::revocation::erases_copy;

use crate::Client;
use crate::held::HeldCopies;
use crate::image::Images;
use crate::journal::{Journal, layout_in};

const FOLDER: &str = "copy";
/// A feed takes about as long to merge as an image does to read, if its snapshot is so many times its size.
const SNAPSHOT_TO_FEED: usize = 32;

pub(crate) struct Stored {
    files: Files,
    held: HeldCopies,
    last_number: u64,
    /// The last file, if this run is adding to it.
    open: Option<File>,
    folding: Option<JoinHandle<()>>,
}

#[derive(Clone)]
struct Files {
    dir: PathBuf,
    owner: Owner,
    images: Images,
}

/// Whether a client folder has a stored copy, sound or not.
pub(crate) fn is_in(folder: &Path) -> bool {
    folder.join(FOLDER).exists()
}

/// Erases a user's stored copy of a layout, if a client could not open because that user has been shut out. Unsaved edits stay.
pub fn erase_if_revoked(folder: &Path, cluster: &ClusterFile, refusal: &anyhow::Error) {
    // Some refusals hold for every layout, so the name that was asked for does not matter.
    let own = layout_in(folder, &cluster.cluster).filter(|_| erases_copy(&refusal.to_string(), true));
    let layout = own.unwrap_or_else(|| crate::names::as_noted(folder, cluster).layout);
    let cluster = &ClusterFile { layout, ..cluster.clone() };
    let owner = Owner::new(&cluster.cluster, &cluster.layout, &cluster.secret);
    if is_in(folder)
        && let Ok((_lock, records)) = Journal::open(folder, cluster)
        && erases_copy(&refusal.to_string(), !records.is_empty())
        && let (stored, Some(_)) = Stored::open(folder, owner)
    {
        stored.keep(Keep::Erase);
    }
}

/// The users whose stored or held copies of a layout are in a folder. It does not say who they are, so this tries all.
pub(crate) fn owners_in(folder: &Path, cluster: &str, layout: &str) -> Vec<Owner> {
    let (dir, holders) = (folder.join(FOLDER), HeldCopies::owner_names(folder));
    let numbers = numbers_in(&dir);
    if numbers.is_empty() && holders.is_empty() {
        return Vec::new();
    }
    let mut owners = Vec::from_iter(Owner::all(cluster, layout));
    let writer = |number: &u64| Owner::writer_of(&fs::read(dir.join(number.to_string())).ok()?, &owners);
    let writers = Vec::from_iter(numbers.iter().filter_map(writer));
    owners.retain(|it| writers.contains(it) || holders.contains(&it.name()));
    owners
}

/// Has one owner hold all that a folder has of others', each as `convert` gives it.
pub(crate) fn take_over(
    folder: &Path,
    others: &[Owner],
    owner: Owner,
    convert: fn(Held) -> Held,
) -> io::Result<()> {
    for &other in others.iter().filter(|&&it| it != owner) {
        let (Stored { held, .. }, copy) = Stored::open(folder, other);
        let (already, to) = (held.read(), HeldCopies::of(folder, owner));
        for it in copy.iter().flat_map(|it| it.all_held(&[])).chain(already.iter().cloned()) {
            to.add(&convert(it))?;
        }
        already.iter().for_each(|it| held.remove(it));
    }
    Ok(())
}

/// Writes layout files of all that a folder has of some owners', with its journal's edits, and changes nothing else.
pub(crate) fn rescue(folder: &Path, owners: &[Owner], journal: &[Record]) -> anyhow::Result<Vec<PathBuf>> {
    let all = owners.iter().flat_map(|&owner| {
        let (Stored { held, .. }, copy) = Stored::open(folder, owner);
        copy.into_iter().flat_map(|it| it.all_held(journal)).chain(held.read())
    });
    all.map(|it| Client::rescue_held(&it.for_later_cluster(), Some(folder))).collect()
}

fn numbers_in(dir: &Path) -> Vec<u64> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let mut numbers = Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
    numbers.sort_unstable();
    numbers
}

impl Stored {
    /// Reads what earlier runs left in a client folder, which must be locked.
    fn open(folder: &Path, owner: Owner) -> (Self, Option<StoredCopy>) {
        let dir = folder.join(FOLDER);
        let files = Files { images: Images::new(&dir), dir, owner };
        _ = Replacement::remove_abandoned(&files.dir);
        let last_number = numbers_in(&files.dir).last().copied().unwrap_or(0);
        let copy = files.read(last_number);
        (Self { files, held: HeldCopies::of(folder, owner), last_number, open: None, folding: None }, copy)
    }

    /// The same for a run that may replace it. That first holds what other users have left of its layout.
    pub(crate) fn open_for_run(
        folder: &Path,
        cluster: &ClusterFile,
    ) -> io::Result<(Self, Option<StoredCopy>)> {
        let owner = Owner::new(&cluster.cluster, &cluster.layout, &cluster.secret);
        let (stored, copy) = Self::open(folder, owner);
        if copy.is_none() || HeldCopies::owner_names(folder).iter().any(|it| *it != owner.name()) {
            take_over(folder, &owners_in(folder, &cluster.cluster, &cluster.layout), owner, |it| it)?;
        }
        Ok((stored, copy))
    }

    /// Makes a change. It gives `None` once nothing is stored any more.
    pub(crate) fn keep(mut self, keep: Keep) -> Option<Self> {
        let outcome = match keep {
            Keep::Append(entries) => self.append(&entries),
            Keep::Replace(entries) => {
                let remnant = self.files.read(self.last_number).map(StoredCopy::remnant).unwrap_or_default();
                self.files.images.clear();
                self.start_file(&[entries, remnant].concat())
                    .and_then(|()| self.files.drop_before(self.last_number))
            }
            Keep::Flush => self.open.iter().try_for_each(File::sync_data),
            Keep::Fold => self.fold(),
            Keep::Erase => {
                self.held.erase();
                return self.erase("the cluster no longer allows that");
            }
            Keep::Hold(held) => {
                let dir = self.files.dir.display();
                let warn =
                    |error: &_| tracing::warn!("{dir} stays as it is, since it cannot be held: {error}");
                return self.held.add(&held).inspect_err(warn).ok().map(|()| self);
            }
        };
        match outcome {
            Ok(()) => Some(self),
            Err(error) => self.erase(&error.to_string()),
        }
    }

    /// Waits for a fold, which short runs would otherwise never finish. Then leaves a large layout ready to open from an
    /// image. That loads it, so drop the copy first.
    pub(crate) fn close(self) {
        self.folding.into_iter().for_each(|thread| _ = thread.join());
        let is_due = |copy: &StoredCopy| {
            let is_long = copy.feed_bytes() > copy.snapshot().len() / SNAPSHOT_TO_FEED;
            self.files.images.has(copy.snapshot()).is_some_and(|has_image| !has_image || is_long)
        };
        if self.files.read(self.last_number).is_some_and(|copy| is_due(&copy)) {
            self.files.fold(self.last_number);
        }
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
            let fold = move || files.fold(number);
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

    fn read(&self, last: u64) -> Option<StoredCopy> {
        let numbers = numbers_in(&self.dir).into_iter().filter(|&number| number <= last);
        let copy = StoredCopy::read(self.owner, numbers.flat_map(|number| fs::read(self.path(number))))?;
        let images = self.images.clone();
        Some(copy.with_built(move |snapshot| images.read(snapshot)))
    }

    fn write(&self, number: u64, entries: &[u8]) -> io::Result<File> {
        let replacement = Replacement::private(&self.path(number))?;
        replacement.file().write_all(entries)?;
        replacement.commit()
    }

    fn drop_before(&self, first: u64) -> io::Result<()> {
        for number in numbers_in(&self.dir).into_iter().filter(|&number| number < first) {
            match fs::remove_file(self.path(number)) {
                // A fold may be dropping them too.
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn fold(&self, last: u64) {
        if let Err(error) = self.try_to_fold(last) {
            tracing::warn!("cannot compact the layout in {}: {error}", self.dir.display());
        }
    }

    fn try_to_fold(&self, last: u64) -> io::Result<()> {
        let folded = self.read(last).and_then(StoredCopy::fold).ok_or(ErrorKind::InvalidData)?;
        self.write(last, &folded.entries)?;
        self.drop_before(last)?;
        self.images.write(&folded.snapshot, &folded.layout)
    }
}
