//! The trailing copy's volumes, of past edits and of the record, each a blob in the data folder.
//!
//! It may lack some of its past edits. It never lacks any of its record.
//!
//! The folder holds one set of past edits: that of the furthest copy, which may be one that is being taken over. Of an earlier
//! copy's it keeps only those that the cuts in between have [looked in](Lookups), so that copy could still go on by itself.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use loft_record::Record;
use loft_settlement::{AnnalsError, Library, Settlement, Trailing, Volume};
use loft_store::{Error, Handle};

use super::{Loan, Lookups, interim};
use crate::item::Cut;
use crate::safe;

const PREFIX: &str = "past-";

/// How much of its trailing copy's past a server has.
#[derive(Debug, Default)]
pub(crate) struct Past {
    /// It could take settlement up again for any edit after this time.
    pub from_us: u64,
    /// The size of all the volumes, here or not.
    pub size_bytes: u64,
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
    /// What is there only while settlement waits: deposits, stragglers and an interim.
    pub waiting_bytes: u64,
}

impl Blobs {
    pub fn of(folder: &Handle) -> Self {
        let mut blobs = Self::default();
        for (name, size_bytes) in folder.blobs() {
            *match name.split_inclusive('-').next() {
                Some(PREFIX) => &mut blobs.volume_bytes,
                Some(safe::PREFIX | safe::ASIDE_PREFIX | interim::PREFIX) => &mut blobs.waiting_bytes,
                _ => &mut blobs.checkpoint_bytes,
            } += size_bytes;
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

/// The volumes of a copy that is being taken over.
struct Incoming {
    /// Those that its lender has, oldest first.
    offered: Vec<String>,
    all: BTreeSet<String>,
    lookups: Lookups,
}

pub(super) struct Shelved {
    folder: Handle,
    names: BTreeSet<String>,
    /// Those of the trailing copy's checkpoint, oldest first, and the ruling that it has come to.
    saved: Vec<String>,
    saved_rulings: u64,
    incoming: Option<Incoming>,
    pub lookups: Lookups,
    /// Those that the cut which is ending has looked in.
    looked_in: BTreeSet<String>,
    /// Those of the record, and of the record in the checkpoint.
    recorded: Vec<String>,
    saved_record: Vec<String>,
    /// Those of the record that the cut in hand is making.
    pub drafted: Vec<String>,
    /// The cut in hand packs the volumes that it writes while the folder has more than this of them.
    pub unpacked_bytes: u64,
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
    pub fn new(
        folder: Handle,
        saved: &Trailing,
        saved_rulings: u64,
        record: &Record,
        lookups: Lookups,
    ) -> Self {
        let names =
            folder.blobs().into_iter().filter_map(|(name, _)| Some(name.strip_prefix(PREFIX)?.into()));
        let recorded = Vec::from_iter(record.volumes().cloned());
        Self {
            names: names.collect(),
            folder,
            saved: names_in(saved).cloned().collect(),
            saved_rulings,
            incoming: None,
            lookups,
            looked_in: BTreeSet::new(),
            saved_record: recorded.clone(),
            recorded,
            drafted: Vec::new(),
            unpacked_bytes: u64::MAX,
            is_untidy: true,
            oldest: None,
        }
    }

    /// Ends the cut that a ruling made.
    pub fn cut(
        &mut self,
        trailing: &mut Trailing,
        ruling: u64,
        cut: &Cut,
    ) -> Result<Settlement, AnnalsError> {
        self.looked_in = trailing.volumes_needed().map(|volume| volume.name.clone()).collect();
        trailing.set_awaited(cut.awaited_us);
        let settlement = trailing.cut(cut.bound_us, cut.retention, self)?;
        self.lookups.note(ruling, std::mem::take(&mut self.looked_in));
        Ok(settlement)
    }

    /// Takes the record, whenever that has changed.
    pub fn follow(&mut self, record: &Record) {
        self.drafted.clear();
        if !record.volumes().eq(&self.recorded) {
            (self.recorded, self.is_untidy) = (record.volumes().cloned().collect(), true);
        }
    }

    /// Notes that a checkpoint of this trailing copy is on disk.
    pub fn saved(&mut self, trailing: &Trailing, rulings: u64) {
        (self.saved, self.is_untidy) = (names_in(trailing).cloned().collect(), true);
        self.saved_rulings = rulings;
        self.saved_record.clone_from(&self.recorded);
    }

    /// Takes the copy that is to be taken over, if any, in place of any other.
    pub fn expect(&mut self, loan: Option<&Loan>) {
        self.is_untidy = true;
        self.incoming = loan.map(|loan| Incoming {
            offered: loan.volumes.clone(),
            all: loan.volumes.iter().chain(&loan.lacked).cloned().collect(),
            lookups: loan.checkpoint.lookups.clone(),
        });
    }

    fn expected(&self) -> std::slice::Iter<'_, String> {
        self.incoming.as_ref().map(|it| it.offered.iter()).unwrap_or_default()
    }

    /// The trailing copy's volumes, but for those that a copy which is being taken over shows to be of no more use.
    fn useful<'a>(&'a self, trailing: &'a Trailing) -> impl DoubleEndedIterator<Item = &'a String> {
        names_in(trailing).filter(|&name| {
            let is_used =
                |it: &Incoming| it.all.contains(name) || it.lookups.may_need(self.saved_rulings, name);
            self.incoming.as_ref().is_none_or(is_used)
        })
    }

    pub fn has_all_expected(&self) -> bool {
        self.expected().all(|name| self.names.contains(name))
    }

    /// The volumes of a trailing copy that it has, and those of the record.
    pub fn held_of(&self, trailing: &Trailing) -> Vec<String> {
        names_in(trailing).filter(|&name| self.names.contains(name)).chain(&self.recorded).cloned().collect()
    }

    /// The rest of its volumes.
    pub fn lacked_of(&self, trailing: &Trailing) -> Vec<String> {
        names_in(trailing).filter(|&name| !self.names.contains(name)).cloned().collect()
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
        let incoming = self.expected().rev().filter(is_lacking);
        let awaited = if is_cut_waiting { self.lacked_by_cut(trailing) } else { 0 };
        let mut dropped = self.saved.iter().take_while(|&it| Some(it) != names_in(trailing).next());
        Past {
            from_us: oldest.map_or(trailing.recent_from_us(), |volume| volume.from_us),
            size_bytes: trailing.volumes().map(|volume| volume.size_bytes).sum(),
            urgent: incoming.clone().count() + awaited,
            lacking: incoming.chain(self.useful(trailing).rev().filter(is_lacking)).cloned().collect(),
            is_awaited: awaited > 0,
            has_stale_volumes: dropped.any(|name| self.names.contains(name)),
        }
    }

    /// Stores what a peer has sent, if it is a volume that is lacking.
    pub fn offer(&mut self, trailing: &Trailing, contents: Bytes) -> io::Result<bool> {
        let name = Volume::name_of(&contents);
        let is_wanted =
            !self.names.contains(&name) && self.useful(trailing).chain(self.expected()).any(|it| *it == name);
        if is_wanted {
            self.write(&name, contents.into())?;
        }
        Ok(is_wanted)
    }

    /// Removes the volumes that neither the trailing copy, nor its checkpoint, nor a copy that is being taken over needs.
    pub fn weed(&mut self, trailing: &Trailing) -> Result<(), Error> {
        let oldest = names_in(trailing).next();
        if !std::mem::take(&mut self.is_untidy) && self.oldest.as_ref() == oldest {
            return Ok(());
        }
        self.oldest = oldest.cloned();
        let saved = self.saved.iter().filter(|name| self.lookups.may_need(self.saved_rulings, name));
        let others = self.expected().chain(saved).chain(&self.recorded).chain(&self.saved_record);
        let kept: BTreeSet<&String> = self.useful(trailing).chain(others).chain(&self.drafted).collect();
        for name in Vec::from_iter(self.names.iter().filter(|name| !kept.contains(name)).cloned()) {
            self.folder.remove_blob(&format!("{PREFIX}{name}"))?;
            self.names.remove(&name);
        }
        Ok(())
    }
}

impl Library for Shelved {
    fn read(&mut self, name: &str) -> io::Result<Vec<u8>> {
        self.looked_in.insert(name.into());
        Stacks(self.folder.clone()).read(name)
    }

    fn write(&mut self, name: &str, contents: Vec<u8>) -> io::Result<()> {
        self.is_untidy = true;
        match self.names.insert(name.into()) {
            false => Ok(()),
            true if Blobs::of(&self.folder).volume_bytes <= self.unpacked_bytes => {
                Stacks(self.folder.clone()).write(name, contents)
            }
            true => {
                self.folder.write_packed_blob(&format!("{PREFIX}{name}"), &contents).map_err(io::Error::other)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use loft_authoring::Authoring;
    use loft_layout::{Edit, Layout, Request, Writer};
    use loft_settlement::Retention;
    use loft_store::{Folder, Identity, Store};

    use super::*;
    use crate::stored::{Place, TrailingCheckpoint};

    const OVERDUE_RULING: u64 = 12;

    /// Each ruling's cut makes a shape, and a volume. That of one also brings a deletion from three cuts before.
    fn edits_of(ruling: u64) -> Vec<Edit> {
        let (mut layout, shape) = (Layout::new(), format!("S{ruling}"));
        let time_us = if ruling == OVERDUE_RULING { 100 * ruling - 350 } else { 100 * ruling };
        let create = Request::Create { shape: shape.clone(), kind: "box".into(), values: Vec::new() };
        let requests =
            [create].into_iter().chain((ruling == OVERDUE_RULING).then_some(Request::Delete { shape }));
        requests.map(|it| layout.author(Writer::from_random(ruling), time_us, &it).unwrap().edit).collect()
    }

    fn work(library: &mut Shelved, trailing: &mut Trailing, rulings: std::ops::RangeInclusive<u64>) {
        for ruling in rulings {
            edits_of(ruling).into_iter().for_each(|edit| trailing.add(edit));
            assert_eq!(library.lacked_by_cut(trailing), 0, "at ruling {ruling}");
            let (retention, order) =
                (Some(Retention { total_bytes: 400, volume_bytes: 1 }), Default::default());
            let cut = Cut {
                stragglers: Default::default(),
                awaited_us: None,
                bound_us: 100 * ruling,
                step_edits: 1,
                grace_us: 0,
                retention,
                order,
                terms: None,
                level: Cut::OLDEST_LEVEL,
            };
            library.cut(trailing, ruling, &cut).unwrap();
            library.weed(trailing).unwrap();
        }
    }

    #[test]
    fn a_checkpoint_goes_on_with_only_the_volumes_that_a_later_copy_looked_in() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let identity = Identity { cluster: "c".into(), layout: "main".into(), server: "s".into() };
        let stores =
            dirs.each_ref().map(|it| Store::create(Folder::lock(it.path()).unwrap(), &identity).unwrap());
        let open = |store: &Store, trailing: &Trailing, rulings| {
            Shelved::new(store.handle().clone(), trailing, rulings, &Record::default(), Lookups::default())
        };
        let [(mut lender, mut ahead), (mut borrower, behind)] = stores.each_ref().map(|store| {
            let mut trailing = Trailing::new();
            let mut library = open(store, &trailing, 0);
            work(&mut library, &mut trailing, 1..=10);
            library.saved(&trailing, 10);
            (library, trailing)
        });
        work(&mut lender, &mut ahead, 11..=40);
        let mut checkpoint = TrailingCheckpoint::new(Place::default(), Bytes::new(), Record::default());
        checkpoint.lookups = lender.lookups.clone();
        borrower.expect(Some(&Loan { checkpoint, volumes: lender.held_of(&ahead), lacked: Vec::new() }));
        borrower.weed(&behind).unwrap();

        // Both crash, and neither hears from the other again.
        for store in &stores {
            let mut trailing = Trailing::load(&behind.checkpoint()).unwrap();
            let mut library = open(store, &trailing, 10);
            assert!((1..trailing.volumes().count()).contains(&library.held_of(&trailing).len()));
            work(&mut library, &mut trailing, 11..=40);
            assert!(names_in(&trailing).eq(names_in(&ahead)));
        }
    }
}
