//! The trailing copy's volumes, of past edits and of the record, each a blob in the data folder.
//!
//! It may lack some of its past edits. It never lacks any of its record.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use loft_record::Record;
use loft_settlement::{Library, Trailing, Volume};
use loft_store::{Error, Handle};

const PREFIX: &str = "past-";

/// How much of its trailing copy's past a server has.
#[derive(Debug, Default)]
pub(crate) struct Past {
    /// It could take settlement up again for any edit after this time.
    pub from_us: u64,
    /// The volumes that it lacks, and how many of them, at the front, a cut or a take-over waits for.
    pub lacking: Vec<String>,
    pub urgent: usize,
    /// Whether the cut in hand waits for one.
    pub is_awaited: bool,
    /// Whether it keeps volumes only because the trailing copy's checkpoint has them.
    pub has_stale_volumes: bool,
}

/// The space that a folder's blobs take.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Blobs {
    pub checkpoint_bytes: u64,
    pub volume_bytes: u64,
}

impl Blobs {
    pub fn of(folder: &Handle) -> Self {
        let mut blobs = Self::default();
        for (name, size_bytes) in folder.blobs() {
            *if name.starts_with(PREFIX) { &mut blobs.volume_bytes } else { &mut blobs.checkpoint_bytes } +=
                size_bytes;
        }
        blobs
    }
}

/// A volume's contents, if the folder has it.
pub(super) fn read_volume(folder: &Handle, name: &str) -> Result<Option<Vec<u8>>, Error> {
    folder.read_blob(&format!("{PREFIX}{name}"))
}

/// The volumes in a data folder, for any thread.
#[derive(Clone)]
pub struct Stacks(pub(crate) Handle);

impl Library for Stacks {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        read_volume(&self.0, name).map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound.into())
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.0.write_blob(&format!("{PREFIX}{name}"), &contents).map_err(io::Error::other)
    }
}

pub(super) struct Shelved {
    folder: Handle,
    names: BTreeSet<String>,
    /// Those of the trailing copy's checkpoint, oldest first, and of a copy that is being taken over.
    saved: Vec<String>,
    incoming: Vec<String>,
    /// Those of the record, and of the record in the checkpoint.
    recorded: Vec<String>,
    saved_record: Vec<String>,
    /// Whether it may have volumes that nothing needs.
    is_untidy: bool,
    /// The trailing copy's oldest volume when it was last weeded.
    oldest: Option<String>,
}

fn names_in(trailing: &Trailing) -> impl DoubleEndedIterator<Item = &String> {
    trailing.volumes().map(|volume| &volume.name)
}

/// Whether a blob is a volume. A start needs none of those, and they can take gigabytes.
pub fn is_volume(blob: &str) -> bool {
    blob.starts_with(PREFIX)
}

impl Shelved {
    pub fn new(folder: Handle, saved: &Trailing, record: &Record) -> Self {
        let names =
            folder.blobs().into_iter().filter_map(|(name, _)| Some(name.strip_prefix(PREFIX)?.into()));
        let saved = names_in(saved).cloned().collect();
        let recorded = Vec::from_iter(record.volumes().cloned());
        let (names, incoming, saved_record) = (names.collect(), Vec::new(), recorded.clone());
        Self { names, folder, saved, incoming, recorded, saved_record, is_untidy: true, oldest: None }
    }

    /// Takes the record, whenever that has changed.
    pub fn follow(&mut self, record: &Record) {
        if !record.volumes().eq(&self.recorded) {
            (self.recorded, self.is_untidy) = (record.volumes().cloned().collect(), true);
        }
    }

    /// Notes that a checkpoint of this trailing copy is on disk.
    pub fn saved(&mut self, trailing: &Trailing) {
        (self.saved, self.is_untidy) = (names_in(trailing).cloned().collect(), true);
        self.saved_record.clone_from(&self.recorded);
    }

    /// Takes the volumes of a copy that is to be taken over, in place of any other's.
    pub fn expect(&mut self, names: Vec<String>) {
        (self.incoming, self.is_untidy) = (names, true);
    }

    pub fn has_all_expected(&self) -> bool {
        self.incoming.iter().all(|name| self.names.contains(name))
    }

    /// The volumes of a trailing copy that it has, and those of the record.
    pub fn held_of(&self, trailing: &Trailing) -> Vec<String> {
        names_in(trailing).filter(|&name| self.names.contains(name)).chain(&self.recorded).cloned().collect()
    }

    fn lacks(&self, volume: &Volume) -> bool {
        !self.names.contains(&volume.name)
    }

    /// How many volumes it lacks that a cut would read now.
    pub fn lacked_by_cut(&self, trailing: &Trailing) -> usize {
        trailing.volumes_needed().filter(|volume| self.lacks(volume)).count()
    }

    pub fn past(&self, trailing: &Trailing, is_cut_waiting: bool) -> Past {
        let oldest = trailing.volumes().rev().take_while(|volume| !self.lacks(volume)).last();
        let is_lacking = |name: &&String| !self.names.contains(*name);
        let incoming = self.incoming.iter().rev().filter(is_lacking);
        let awaited = if is_cut_waiting { self.lacked_by_cut(trailing) } else { 0 };
        Past {
            from_us: oldest.map_or(trailing.recent_from_us(), |volume| volume.from_us),
            urgent: incoming.clone().count() + awaited,
            lacking: incoming.chain(names_in(trailing).rev().filter(is_lacking)).cloned().collect(),
            is_awaited: awaited > 0,
            has_stale_volumes: self.saved.first().is_some_and(|it| Some(it) != names_in(trailing).next()),
        }
    }

    /// Stores what a peer has sent, if it is a volume that is lacking.
    pub fn offer(&mut self, trailing: &Trailing, contents: Bytes) -> io::Result<bool> {
        let name = Volume::name_of(&contents);
        let is_wanted =
            !self.names.contains(&name) && names_in(trailing).chain(&self.incoming).any(|it| *it == name);
        if is_wanted {
            self.write(&name, contents.into())?;
        }
        Ok(is_wanted)
    }

    /// Removes the volumes that neither the trailing copy, nor its checkpoint, nor a copy that is being taken over has.
    pub fn weed(&mut self, trailing: &Trailing) -> Result<(), Error> {
        let oldest = names_in(trailing).next();
        if !std::mem::take(&mut self.is_untidy) && self.oldest.as_ref() == oldest {
            return Ok(());
        }
        self.oldest = oldest.cloned();
        let others = [&self.saved, &self.incoming, &self.recorded, &self.saved_record].into_iter().flatten();
        let kept: BTreeSet<&String> = names_in(trailing).chain(others).collect();
        let mut dropped = self.names.extract_if(.., |name| !kept.contains(name));
        dropped.try_for_each(|name| self.folder.remove_blob(&format!("{PREFIX}{name}")))
    }
}

impl Library for Shelved {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        Stacks(self.folder.clone()).read(name)
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.is_untidy = true;
        if self.names.insert(name.into()) {
            Stacks(self.folder.clone()).write(name, contents)?;
        }
        Ok(())
    }
}
