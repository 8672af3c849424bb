//! The inbox lane: reading pages from the record, so that no edit, verdict or cut waits for one.

use std::io::ErrorKind::NotFound;

use loft_record::{Error, Inboxes};
use loft_store::Handle;
use loft_wire::Reading;

use super::library::Stacks;
use super::{Failure, Finished, Task};
use crate::CopyId;

#[derive(Debug)]
pub(crate) struct InboxTask {
    pub copy: CopyId,
    pub reading: Reading,
    pub epoch: u64,
    pub inboxes: Inboxes,
}

impl From<InboxTask> for Task {
    fn from(task: InboxTask) -> Self {
        Task::Inbox(task)
    }
}

pub(crate) struct Pager {
    pub folder: Handle,
    pub page_bytes: usize,
}

impl Pager {
    pub fn run(&self, InboxTask { copy, reading, epoch, inboxes }: InboxTask) -> Result<Finished, Failure> {
        let library = &mut Stacks(self.folder.clone());
        match inboxes.page(epoch, &reading, self.page_bytes, library) {
            Ok(page) => Ok(Finished::Page { copy, ticket: reading.ticket, page }),
            // The trailing copy has moved on, and dropped a volume.
            Err(Error::Library(cause)) if cause.kind() == NotFound => {
                Ok(Finished::Outdated { copy, reading })
            }
            Err(error) => Err(error.into()),
        }
    }
}
