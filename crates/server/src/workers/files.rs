//! The files lane: calls to the driver's [`Cabinet`]. A failure here stops nothing else.

use bytes::Bytes;

use super::{Finished, Task};
use crate::fetch::{Goods, Reader};
use crate::files::{Cabinet, FileKind, Look};
use crate::spool::Spool;

#[derive(Debug)]
pub(crate) enum FileTask {
    Look(FileKind, Look),
    Record(Spool),
    Read(FileKind, Reader, String),
    Store { kind: FileKind, peer: usize, name: String, file: Bytes },
}

impl From<FileTask> for Task {
    fn from(task: FileTask) -> Self {
        Task::Files(task)
    }
}

impl FileTask {
    pub(super) fn run(self, cabinet: Option<&mut Box<dyn Cabinet>>) -> Option<Finished> {
        Some(match self {
            FileTask::Look(kind, look) => {
                Finished::Looked { kind, lacks: cabinet?.look(kind, &look), visible: look.visible }
            }
            FileTask::Record(spool) => {
                // What fails is found lacking at the next look.
                _ = cabinet.and_then(|it| it.record(&spool.into_items()?).ok());
                Finished::Recorded
            }
            FileTask::Read(kind, reader, name) => match cabinet.map_or(Ok(None), |it| it.read(kind, &name)) {
                Ok(file) => {
                    Finished::Supplied(reader, file.map_or(Goods::Nothing, |it| Goods::File(it.into())))
                }
                Err(_) => Finished::Supplied(reader, Goods::Unreadable),
            },
            FileTask::Store { kind, peer, name, file } => {
                Finished::Stored { kind, peer, outcome: cabinet?.store(kind, &name, &file), name, file }
            }
        })
    }
}
