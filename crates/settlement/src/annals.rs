//! The trailing copy's past, from which settlement is taken up again.
//!
//! Each step of a cut adds a *chapter*: its edits, and what they displaced. Chapters are bound into *volumes*, which
//! are kept in a [`Library`] and never change. All of it is a function of the calls made on the trailing copy, so a
//! volume has the same name on every server, and any of them can supply it.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use loft_layout::{DecodeError, Edit};
use serde::{Deserialize, Serialize};

use crate::encoded::{MOST_NUMBER_BYTES, put, size_of_stored};
use crate::notes::Notes;

/// Where volumes are kept.
pub trait Library {
    /// The contents of a volume.
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>>;
    /// Stores a volume.
    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()>;
}

impl Library for BTreeMap<String, Vec<u8>> {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.insert(name.into(), contents);
        Ok(())
    }
}

/// Why a cut cannot be worked through. The trailing copy must then be replaced.
#[derive(Debug, thiserror::Error)]
pub enum AnnalsError {
    /// The library failed.
    #[error("cannot read or write a volume of past edits: {0}")]
    Library(#[from] io::Error),
    /// A volume is not what this program writes.
    #[error("cannot use a volume of past edits: {0}")]
    Decode(#[from] DecodeError),
}

/// How much of its past a trailing copy keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The oldest volumes are dropped to stay within this.
    pub total_bytes: u64,
    /// A volume is closed once it has this much.
    pub volume_bytes: u64,
}

impl Retention {
    /// Nothing is ever dropped.
    pub const ALL: Self = Self { total_bytes: u64::MAX, volume_bytes: 4 << 20 };
}

/// Some consecutive chapters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// What [`Volume::name_of`] gives for its contents.
    pub name: String,
    /// With it and all later volumes, settlement can be taken up again for any edit after this time.
    pub from_us: u64,
    /// The size of its contents.
    pub size_bytes: u64,
}

impl Volume {
    /// The name of the volume with these contents.
    pub fn name_of(contents: &[u8]) -> String {
        blake3::hash(contents).to_hex()[..32].into()
    }
}

/// One step, as it is stored.
#[derive(Deserialize)]
pub(crate) struct Chapter<'a> {
    pub number: u64,
    /// It settled the times after the one, up to the other.
    pub from_us: u64,
    pub upto_us: u64,
    notes: &'a [u8],
    /// Its edits that were overdue, and the rest, each in priority order.
    pub overdue: Edits<'a>,
    pub on_time: Edits<'a>,
}

impl Chapter<'_> {
    pub fn notes(&self) -> Result<Notes, DecodeError> {
        Notes::decode(self.notes)
    }

    pub fn visit_edits(&self, mut visit: impl FnMut(Edit)) -> Result<(), DecodeError> {
        for mut recorded in [self.overdue, self.on_time] {
            while let Some((edit, _)) = recorded.take()? {
                visit(edit);
            }
        }
        Ok(())
    }
}

/// Encoded edits, one after another.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Edits<'a>(pub &'a [u8]);

impl<'a> Edits<'a> {
    /// The next edit, and its bytes.
    pub fn take(&mut self) -> Result<Option<(Edit, &'a [u8])>, DecodeError> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (edit, rest): (Edit, _) = postcard::take_from_bytes(self.0)?;
        edit.validate()?;
        let bytes = &self.0[..self.0.len() - rest.len()];
        self.0 = rest;
        Ok(Some((edit, bytes)))
    }
}

/// The chapter of the step in hand.
#[derive(Clone, Default)]
pub(crate) struct OpenChapter {
    pub notes: Notes,
    overdue: Vec<u8>,
    on_time: Vec<u8>,
}

impl OpenChapter {
    pub fn has_edits(&self) -> bool {
        !self.overdue.is_empty() || !self.on_time.is_empty()
    }

    pub fn push(&mut self, edit: &Edit, is_overdue: bool) {
        put(if is_overdue { &mut self.overdue } else { &mut self.on_time }, edit);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Annals {
    /// The oldest first.
    pub volumes: VecDeque<Volume>,
    /// The chapters that are in no volume yet, and the time that they start from.
    open: Vec<u8>,
    open_from_us: u64,
    /// The number of the next chapter, and the time that it starts from.
    pub next_number: u64,
    upto_us: u64,
    /// How many keeps the last resort has made at the horizon.
    pub lifts: u32,
}

impl Annals {
    pub fn starting_at(time_us: u64) -> Self {
        Self { open_from_us: time_us, upto_us: time_us, ..Self::default() }
    }

    /// The oldest point that settlement can go back to.
    pub fn horizon_us(&self) -> u64 {
        self.volumes.front().map_or(self.open_from_us, |volume| volume.from_us)
    }

    pub fn open_from_us(&self) -> u64 {
        self.open_from_us
    }

    pub fn append(&mut self, draft: OpenChapter, upto_us: u64) {
        if !draft.has_edits() && draft.notes.tracks.is_empty() && draft.notes.reinstated.is_empty() {
            return;
        }
        put(&mut self.open, &(self.next_number, self.upto_us, upto_us));
        let size_bytes = size_of_stored(&draft.notes.stored());
        self.open.reserve(size_bytes + draft.overdue.len() + draft.on_time.len() + 3 * MOST_NUMBER_BYTES);
        put(&mut self.open, &(size_bytes, draft.notes.stored()));
        for part in [draft.overdue, draft.on_time] {
            put(&mut self.open, &part.len());
            self.open.extend(part);
        }
        (self.next_number, self.upto_us) = (self.next_number.saturating_add(1), upto_us);
    }

    /// Closes a volume if one is due, and drops the oldest, but for those that an edit at `needed_us` needs.
    ///
    /// A step can be of any size, so a volume that is dropped at once is not written.
    pub fn bind(
        &mut self,
        retention: Retention,
        needed_us: u64,
        library: &mut dyn Library,
    ) -> io::Result<()> {
        let is_due = !self.open.is_empty() && self.open.len() as u64 >= retention.volume_bytes;
        let closed = is_due.then(|| std::mem::take(&mut self.open));
        if let Some(contents) = &closed {
            let (name, size_bytes) = (Volume::name_of(contents), contents.len() as u64);
            self.volumes.push_back(Volume { name, from_us: self.open_from_us, size_bytes });
            self.open_from_us = self.upto_us;
        }
        let (horizon_us, spare) = (self.horizon_us(), self.first_for(needed_us));
        let mut total_bytes: u64 = self.volumes.iter().map(|volume| volume.size_bytes).sum();
        for _ in 0..spare {
            if total_bytes > retention.total_bytes {
                total_bytes -= self.volumes.pop_front().map_or(0, |volume| volume.size_bytes);
            }
        }
        if self.horizon_us() > horizon_us {
            self.lifts = 0;
        }
        closed.zip(self.volumes.back()).map_or(Ok(()), |(contents, it)| library.write(&it.name, contents))
    }

    /// The index of the first volume that an edit at this time needs.
    fn first_for(&self, time_us: u64) -> usize {
        match self.open_from_us < time_us {
            true => self.volumes.len(),
            false => self.volumes.partition_point(|volume| volume.from_us < time_us).saturating_sub(1),
        }
    }

    /// The volumes that an edit at this time needs.
    pub fn volumes_for(&self, time_us: u64) -> impl Iterator<Item = &Volume> {
        self.volumes.range(self.first_for(time_us)..)
    }

    /// Visits the edits of the first chapter that reaches a time, and of all later ones.
    pub fn read_edits(
        &self,
        time_us: u64,
        library: &mut dyn Library,
        mut visit: impl FnMut(Edit),
    ) -> Result<(), AnnalsError> {
        self.read_from(time_us, library, |chapter| chapter.visit_edits(&mut visit))
    }

    /// Visits the first chapter that reaches a time, and all later ones.
    pub fn read_from(
        &self,
        time_us: u64,
        library: &mut dyn Library,
        mut visit: impl FnMut(Chapter) -> Result<(), DecodeError>,
    ) -> Result<(), AnnalsError> {
        let mut read = |mut rest: &[u8]| -> Result<(), DecodeError> {
            while !rest.is_empty() {
                let chapter: Chapter;
                (chapter, rest) = postcard::take_from_bytes(rest)?;
                if chapter.upto_us >= time_us {
                    visit(chapter)?;
                }
            }
            Ok(())
        };
        for volume in self.volumes_for(time_us) {
            read(&library.read(&volume.name)?)?;
        }
        Ok(read(&self.open)?)
    }
}
