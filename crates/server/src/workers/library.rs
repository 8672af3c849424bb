//! The trailing copy's volumes of past edits, each a blob in the data folder.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use loft_layout::{Library, Trailing, Volume};
use loft_store::{Error, Handle};

const PREFIX: &str = "past-";

/// How much of its trailing copy's past a server has.
#[derive(Debug, Default)]
pub(crate) struct Past {
    /// It could take settlement up again for any edit after this time.
    pub from_us: u64,
    /// The volumes that it lacks, newest first, and how many of them the cut in hand waits for.
    pub lacking: Vec<String>,
    pub awaited: usize,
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

pub(super) struct Shelved {
    folder: Handle,
    names: BTreeSet<String>,
}

impl Shelved {
    pub fn new(folder: Handle) -> Self {
        let names =
            folder.blobs().into_iter().filter_map(|(name, _)| Some(name.strip_prefix(PREFIX)?.into()));
        Self { names: names.collect(), folder }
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
        let lacking = trailing.volumes().rev().filter(|volume| self.lacks(volume));
        Past {
            from_us: oldest.map_or(trailing.recent_from_us(), |volume| volume.from_us),
            lacking: lacking.map(|volume| volume.name.clone()).collect(),
            awaited: if is_cut_waiting { self.lacked_by_cut(trailing) } else { 0 },
        }
    }

    /// Stores what a peer has sent, if it is a volume that is lacking.
    pub fn offer(&mut self, trailing: &Trailing, contents: Bytes) -> io::Result<bool> {
        let name = Volume::name_of(&contents);
        let is_wanted = trailing.volumes().any(|volume| volume.name == name && self.lacks(volume));
        if is_wanted {
            self.write(&name, contents.into())?;
        }
        Ok(is_wanted)
    }

    /// Removes the volumes that a trailing copy no longer has. Its checkpoint must be on disk.
    pub fn weed(&mut self, trailing: &Trailing) -> Result<(), Error> {
        let kept: BTreeSet<&String> = trailing.volumes().map(|volume| &volume.name).collect();
        let mut dropped = self.names.extract_if(.., |name| !kept.contains(name));
        dropped.try_for_each(|name| self.folder.remove_blob(&format!("{PREFIX}{name}")))
    }
}

impl Library for Shelved {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        read_volume(&self.folder, name).map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound.into())
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        if self.names.insert(name.into()) {
            self.folder.write_blob(&format!("{PREFIX}{name}"), &contents).map_err(io::Error::other)?;
        }
        Ok(())
    }
}
