//! The archive lane: whatever would hold up an fsync or an edit if it were done beside them.

use std::sync::Arc;

use bytes::Bytes;
use loft_store::{Handle, Position, Usage};
use loft_wire::Vector;

use super::library::read_volume;
use super::{Blobs, Failure, Finished, Task};
use crate::CopyId;
use crate::copies::vet;
use crate::fetch::{Goods, Reader};
use crate::holes::Holes;
use crate::item::{BySource, Item};
use crate::runs::{RUNS_BLOB, Runs};
use crate::safe;
use crate::shelf::Space;
use crate::spool::Spool;
use crate::stored::{self, Checkpoint, LIVE_BLOB, Logged};

#[derive(Debug)]
pub(crate) enum ArchiveTask {
    /// Leaves out the items in the set.
    ReadItems(Read, Holes),
    ReadSpool(Read),
    /// The same, from the one refill at `from`.
    ReadRefill(Read),
    MeasureRoom,
    /// With the size of a file of deposits.
    Save(Arc<Checkpoint>, usize),
    /// For a peer, or else for a release.
    ReadDeposits(Option<Reader>, String),
    StoreDeposits(Bytes),
    RemoveDeposits(Vec<String>),
    SaveRuns(Runs),
    ReadVolume(Reader, String),
    /// It stops at the first that is lacking, or once it has a window.
    ReadVolumes {
        reader: Reader,
        names: Vec<String>,
        window_bytes: usize,
    },
    Trim {
        first_kept: u64,
    },
    Vet(CopyId, Vec<Bytes>),
}

/// Asks for the first items in `upto` and not in `after`. None of them is before `from`.
#[derive(Debug)]
pub(crate) struct Read {
    pub reader: Reader,
    pub from: Position,
    pub after: Vector,
    pub upto: Vector,
    pub window_bytes: usize,
}

impl ArchiveTask {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            ArchiveTask::Vet(_, edits) => edits.iter().map(Bytes::len).sum(),
            _ => 0,
        }
    }
}

impl From<ArchiveTask> for Task {
    fn from(task: ArchiveTask) -> Self {
        Task::Archive(task)
    }
}

pub(crate) struct Archive {
    pub folder: Handle,
}

impl Archive {
    pub fn run(&self, task: ArchiveTask, results: &mut Vec<Finished>) -> Result<(), Failure> {
        let finished = match task {
            ArchiveTask::ReadSpool(read) => {
                let (reader, mut spool) = (read.reader, Spool::default());
                self.read(read, |item| {
                    spool.push(item);
                    spool.size_bytes
                })?;
                Finished::Supplied(reader, Goods::Spool(spool))
            }
            ArchiveTask::ReadItems(read, had) => {
                let (reader, mut items, mut size_bytes) = (read.reader, Vec::new(), 0);
                self.read(read, |item| {
                    if !had.has(&item) {
                        size_bytes += item.size_bytes();
                        items.push(item);
                    }
                    size_bytes
                })?;
                Finished::Supplied(reader, Goods::Items(items))
            }
            ArchiveTask::ReadRefill(Read { reader, from, after, upto, .. }) => {
                let Logged::Refill(spool) = stored::decode(&self.folder.read(from)?)? else {
                    return Err("the log lacks a refill that was written to it".into());
                };
                Finished::Supplied(reader, Goods::Spool(spool.part(&after, &upto)?))
            }
            ArchiveTask::MeasureRoom => {
                let Usage { log_bytes, blob_bytes } = self.folder.usage();
                let (free_bytes, total_bytes) = (self.folder.free_bytes()?, self.folder.total_bytes()?);
                Finished::Room(Space { free_bytes, total_bytes, used_bytes: log_bytes + blob_bytes })
            }
            ArchiveTask::Save(checkpoint, file_bytes) => {
                let mut checkpoint = Arc::unwrap_or_clone(checkpoint);
                checkpoint.ledger.deposits.file(&self.folder, safe::PREFIX, file_bytes)?;
                self.folder.write_blob(LIVE_BLOB, &stored::encode(&checkpoint))?;
                results.push(Finished::Blobs(Blobs::of(&self.folder)));
                Finished::LiveSaved { vector: checkpoint.covered(), ledger: checkpoint.ledger.into() }
            }
            ArchiveTask::ReadDeposits(reader, name) => {
                let contents =
                    if name.starts_with(safe::PREFIX) { self.folder.read_blob(&name)? } else { None };
                match reader {
                    Some(reader) => Finished::Supplied(
                        reader,
                        contents.map_or(Goods::Nothing, |it| Goods::File(it.into())),
                    ),
                    None => Finished::DepositsRead(name, contents),
                }
            }
            ArchiveTask::StoreDeposits(contents) => {
                results.push(Finished::DepositsStored(safe::store(&self.folder, &contents)?));
                Finished::Blobs(Blobs::of(&self.folder))
            }
            ArchiveTask::RemoveDeposits(names) => {
                names.iter().try_for_each(|name| self.folder.remove_blob(name))?;
                Finished::Blobs(Blobs::of(&self.folder))
            }
            ArchiveTask::SaveRuns(runs) => {
                return Ok(self.folder.write_blob(RUNS_BLOB, &stored::encode(&runs))?);
            }
            ArchiveTask::ReadVolume(reader, name) => {
                let contents = read_volume(&self.folder, &name)?;
                Finished::Supplied(reader, contents.map_or(Goods::Nothing, |it| Goods::File(it.into())))
            }
            ArchiveTask::ReadVolumes { reader, names, window_bytes } => {
                let (mut volumes, mut size_bytes) = (Vec::new(), 0);
                for name in names {
                    let Some(contents) = read_volume(&self.folder, &name)? else { break };
                    size_bytes += contents.len();
                    volumes.push(contents.into());
                    if size_bytes >= window_bytes {
                        break;
                    }
                }
                Finished::Supplied(
                    reader,
                    if volumes.is_empty() { Goods::Nothing } else { Goods::Volumes(volumes) },
                )
            }
            ArchiveTask::Trim { first_kept } => return Ok(self.folder.trim(first_kept)?),
            ArchiveTask::Vet(copy, edits) => Finished::Vetted(copy, vet(edits)),
        };
        results.push(finished);
        Ok(())
    }

    /// `take` returns the size of all that it has taken.
    fn read(&self, read: Read, mut take: impl FnMut(Arc<Item>) -> usize) -> Result<(), Failure> {
        let Read { from, after: mut have, upto, window_bytes, .. } = read;
        let (mut lacking, mut size_bytes) = (upto.lead_over(&have), 0);
        let mut records = self.folder.records_from(from);
        while lacking > 0 && size_bytes <= window_bytes {
            let (_, bytes) = records.next().ok_or("the log lacks batches that were written to it")??;
            if let Logged::Item(item) = stored::decode(&bytes)?
                && item.extends(&have)
                && item.is_in(&upto)
            {
                have.raise(item.source(), item.seq());
                lacking -= 1;
                size_bytes = take(item);
            }
        }
        Ok(())
    }
}
