//! The scrub lane: working the live layout out again from the data folder, before a checkpoint of it is written.
//!
//! It loads the last checkpoint, and replays this server's own log up to the new one. That needs no peer and no settlement.

use std::sync::Arc;

use loft_store::{Handle, Position};
use loft_wire::Vector;

use super::{Failure, Finished, Live, LiveTask, Task};
use crate::Config;
use crate::item::BySource;
use crate::ledger::Ledger;
use crate::recovery::load_checkpoint;
use crate::replica::Replica;
use crate::stored::{self, Checkpoint, Logged};

/// While the folder has this blob, a run has ended with damaged memory, and copies have yet to reload.
pub(crate) const DAMAGE_BLOB: &str = "damage";

#[derive(Debug)]
pub(crate) enum ScrubTask {
    /// The log holds all of the checkpoint, and has nothing before `from` that the last one lacks.
    Compare { candidate: Candidate, from: Position, config: Box<Config> },
    /// Copies have reloaded.
    ForgetDamage,
    /// Packs a finished segment of the log.
    Pack(u64),
}

/// A checkpoint that has yet to be scrubbed, and the digest of the live layout that it was made from.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub checkpoint: Arc<Checkpoint>,
    pub digest: [u8; 32],
}

impl From<ScrubTask> for Task {
    fn from(task: ScrubTask) -> Self {
        Task::Scrub(task)
    }
}

/// What a scrub found.
#[derive(Debug)]
pub(crate) enum Finding {
    Equal,
    /// The run ends.
    Damaged,
    /// They differ, but so they would after a fork: the live layout then depends on the order in which its sides came.
    MayHaveForked,
    /// The folder cannot be read, for this reason. Memory may have the only sound layout, so the checkpoint is needed all the more.
    Unreadable(String),
}

pub(crate) struct Scrubber {
    pub folder: Handle,
}

impl Scrubber {
    pub fn run(&self, task: ScrubTask) -> Result<Option<Finished>, Failure> {
        let (candidate, from, config) = match task {
            ScrubTask::Compare { candidate, from, config } => (candidate, from, config),
            ScrubTask::ForgetDamage => return Ok(self.folder.remove_blob(DAMAGE_BLOB).map(|()| None)?),
            ScrubTask::Pack(segment) => {
                return Ok(Some(Finished::PackedSegment { segment, sizes: self.folder.pack(segment)? }));
            }
        };
        let finding = self.compare(&candidate, from, &config);
        let finding = finding.unwrap_or_else(|cause| Finding::Unreadable(cause.to_string()));
        if matches!(finding, Finding::Damaged) {
            self.folder.write_blob(DAMAGE_BLOB, &[])?;
        }
        Ok(Some(Finished::Scrubbed { checkpoint: candidate.checkpoint, finding }))
    }

    fn compare(&self, candidate: &Candidate, from: Position, config: &Config) -> Result<Finding, Failure> {
        let Ledger { vector: upto, doubts, rulings, .. } = &candidate.checkpoint.ledger;
        let (mut replica, checkpoint) = load_checkpoint(&self.folder, config)?;
        let earlier = &replica.ledger().doubts;
        let was_in_doubt = earlier.is_open || doubts.is_open || earlier.raised != doubts.raised;
        let (mut live, mut records) = (Live::at_checkpoint(checkpoint), self.folder.records_from(from));
        replica.learn_saved(upto);
        show(&mut replica, &mut live, upto)?;
        while !replica.visible().covers(upto) {
            let (_, bytes) = records.next().ok_or("the log lacks batches that were written to it")??;
            match stored::decode(&bytes)? {
                Logged::Item(item) => _ = replica.offer(config, [item]),
                Logged::Merge(patch) if !replica.visible().covers(&patch.ledger.vector) => {
                    live.run(LiveTask::Apply(vec![replica.merge(config, patch).shown]), false)?;
                }
                _ => {}
            }
            replica.hold_recovered(config);
            show(&mut replica, &mut live, upto)?;
        }
        Ok(if stored::encode(&replica.ledger().rulings.register) != stored::encode(&rulings.register) {
            Finding::Damaged
        } else if live.solved().digest() == candidate.digest {
            Finding::Equal
        } else if was_in_doubt {
            Finding::MayHaveForked
        } else {
            Finding::Damaged
        })
    }
}

fn show(replica: &mut Replica, live: &mut Live, upto: &Vector) -> Result<(), Failure> {
    let shown = replica.promote(|item| upto.at(item.source()) >= item.seq());
    live.run(LiveTask::Apply(shown.into_iter().map(|(_, shown)| shown).collect()), false).map(drop)
}
