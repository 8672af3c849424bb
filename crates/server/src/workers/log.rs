//! The log lane: group commit.
//!
//! This file alone can make a [`Synced`], and does so only after an fsync. What a server says it holds, and
//! what its consensus replica takes as persisted, are read from nothing else.

use loft_store::{Position, Store};
use loft_wire::Vector;

use super::{Failure, Task};
use crate::holes::Stretch;
use crate::stored::{self, Logged};

/// More than this is worth an fsync of its own.
const WAITING_BYTES: usize = 64 << 10;

/// A change in how far the data folder can be trusted.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Condition {
    CaughtUp,
    Contradicted,
}

/// Records to append, and what will be true once they are on disk.
#[derive(Debug, Default)]
pub(crate) struct LogTask {
    pub records: Vec<Logged>,
    pub held: Vector,
    pub consensus_ticket: Option<u64>,
    pub condition: Option<Condition>,
    /// The segments before this one may then be removed.
    pub first_kept: Option<u64>,
    /// Whether this disk alone makes an edit saved, so that no peer would miss a commit that it drops.
    pub is_alone: bool,
}

impl LogTask {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.condition.is_none()
    }

    /// Whether it may wait for a [round](crate::cadence). Only a little of the everyday records does.
    pub fn can_wait(&self) -> bool {
        self.condition.is_none()
            && self.records.iter().all(|record| matches!(record, Logged::Item(_) | Logged::Consensus(_)))
            && self.size_bytes() <= WAITING_BYTES
    }

    pub(super) fn size_bytes(&self) -> usize {
        let size_bytes = |record: &Logged| match record {
            Logged::Item(item) => item.size_bytes(),
            Logged::Merge(checkpoint) => checkpoint.layout.len(),
            Logged::Membership(membership) => membership.size_bytes(),
            Logged::Refill(spool) => spool.size_bytes,
            Logged::Bookmark(bookmark) => size_of_val(bookmark),
            Logged::Consensus(bytes) => bytes.len(),
            Logged::ConsensusState(records) => records.iter().map(|bytes| bytes.len()).sum(),
        };
        self.records.iter().map(size_bytes).sum()
    }
}

impl From<LogTask> for Task {
    fn from(task: LogTask) -> Self {
        Task::Log(task)
    }
}

/// Proof that every task given to the log lane up to some point is on disk.
#[derive(Debug)]
pub(crate) struct Synced {
    task: LogTask,
    refills: Vec<(Stretch, Position)>,
    end: Position,
    written_bytes: u64,
}

impl Synced {
    pub fn held(&self) -> &Vector {
        &self.task.held
    }

    /// The items that have been put back, and where.
    pub fn refills(&self) -> &[(Stretch, Position)] {
        &self.refills
    }

    pub fn consensus_ticket(&self) -> Option<u64> {
        self.task.consensus_ticket
    }

    pub fn first_kept(&self) -> Option<u64> {
        self.task.first_kept
    }

    /// Where the log ends, and how much has been written before that.
    pub fn end(&self) -> (Position, u64) {
        (self.end, self.written_bytes)
    }
}

pub(crate) struct Log {
    store: Store,
    segment_bytes: u64,
    /// The size of the finished segments, with those trimmed since the start.
    finished_bytes: u64,
    /// The sum of the tasks appended since the last sync, without their records.
    unsynced: Option<LogTask>,
    refills: Vec<(Stretch, Position)>,
}

impl Log {
    pub fn new(store: Store, segment_bytes: u64) -> Self {
        let finished_bytes =
            store.handle().segments().iter().map(|it| it.1).sum::<u64>() - store.end().offset;
        Self { store, segment_bytes, finished_bytes, unsynced: None, refills: Vec::new() }
    }

    pub fn append(&mut self, task: LogTask) -> Result<(), Failure> {
        for record in &task.records {
            let position = self.store.append(&stored::encode(record))?;
            if let Logged::Refill(spool) = record {
                self.refills.extend(spool.stretches().map(|stretch| (stretch, position)));
            }
        }
        match task.condition {
            Some(Condition::CaughtUp) => self.store.caught_up()?,
            Some(Condition::Contradicted) => self.store.contradicted()?,
            None => {}
        }
        let sum = self.unsynced.get_or_insert_default();
        (sum.held, sum.is_alone) = (task.held, sum.is_alone || task.is_alone);
        sum.consensus_ticket = task.consensus_ticket.or(sum.consensus_ticket);
        sum.first_kept = task.first_kept.or(sum.first_kept);
        Ok(())
    }

    pub fn sync(&mut self) -> Result<Option<Synced>, Failure> {
        let Some(task) = self.unsynced.take() else { return Ok(None) };
        self.store.sync()?;
        if task.is_alone {
            self.store.sync_mark()?;
        }
        if self.store.end().offset >= self.segment_bytes {
            self.finished_bytes += self.store.end().offset;
            self.store.roll()?;
        }
        let (end, refills) = (self.store.end(), std::mem::take(&mut self.refills));
        Ok(Some(Synced { task, refills, end, written_bytes: self.finished_bytes + end.offset }))
    }
}
