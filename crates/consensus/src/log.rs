//! The entries since the last compaction, in memory, as raft-rs reads them.
//!
//! Invariant: `entries[i]` has index `base.index + 1 + i`.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};

use crate::durable::Durable;
use crate::translate;

/// No term, index or incarnation gets near this, so arithmetic on checked ones cannot overflow.
pub(crate) const NUMBER_LIMIT: u64 = 1 << 62;

/// Names an entry. Of two logs, the one whose last entry has the greater id is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    pub data: Bytes,
}

/// Stands for all entries up to and including `last`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub last: EntryId,
    pub state: Bytes,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Log {
    pub base: Base,
    pub entries: VecDeque<Entry>,
}

impl EntryId {
    /// Whether a server in `term` could hold this entry followed by `entries`.
    pub fn can_precede<'a>(self, entries: impl IntoIterator<Item = &'a Entry>, term: u64) -> bool {
        let last_term = entries
            .into_iter()
            .try_fold(self.term, |before, entry| (entry.term >= before.max(1)).then_some(entry.term));
        (self.term == 0) == (self.index == 0)
            && self.index < NUMBER_LIMIT
            && last_term.is_some_and(|last| last <= term && term < NUMBER_LIMIT)
    }
}

impl Log {
    pub fn last(&self) -> EntryId {
        EntryId {
            term: self.entries.back().map_or(self.base.last.term, |entry| entry.term),
            index: self.base.last.index + self.entries.len() as u64,
        }
    }

    /// Replaces everything after index `after`, which lies between the base and the last entry.
    pub fn splice(&mut self, after: u64, entries: Vec<Entry>) {
        self.entries.truncate((after - self.base.last.index) as usize);
        self.entries.extend(entries);
    }

    /// Folds the entries up to `index` into the base. Does nothing if there is no such entry.
    pub fn compact(&mut self, index: u64, state: Bytes) {
        if let Some(entry) = self.get(index) {
            let last = EntryId { term: entry.term, index };
            self.entries.drain(..(index - self.base.last.index) as usize);
            self.base = Base { last, state };
        }
    }

    /// The id of the entry or base at `index`.
    pub fn id(&self, index: u64) -> Option<EntryId> {
        let base = (index == self.base.last.index).then_some(self.base.last);
        base.or_else(|| self.get(index).map(|entry| EntryId { term: entry.term, index }))
    }

    fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(usize::try_from(index.checked_sub(self.base.last.index + 1)?).ok()?)
    }

    fn absent(&self, index: u64) -> raft::Error {
        let compacted = index <= self.base.last.index;
        raft::Error::Store(if compacted { StorageError::Compacted } else { StorageError::Unavailable })
    }
}

impl raft::Storage for Durable {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let header = &self.header;
        let hard_state = eraftpb::HardState {
            term: header.term,
            vote: header.vote,
            commit: header.commit.max(self.log.base.last.index),
            ..Default::default()
        };
        Ok(RaftState::new(hard_state, translate::voters(header.incarnations.len())))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        const FRAMING_BYTES: u64 = 16;
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in low..high {
            let entry = self.log.get(index).ok_or_else(|| self.log.absent(index))?;
            bytes += entry.data.len() as u64 + FRAMING_BYTES;
            if bytes > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(translate::entry_to_raft(index, entry.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.id(index).map(|id| id.term).ok_or_else(|| self.log.absent(index))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base.last.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last().index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(translate::base_to_raft(self.log.base.clone(), self.header.incarnations.len()))
    }
}
