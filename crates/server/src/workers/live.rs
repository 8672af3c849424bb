//! The live lane: the layout with every visible item applied.
//!
//! Jobs come in the order of the feed, so each sees the layout at exactly the vector that was visible when
//! the server gave it.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Base, Edit, Frames, Layout, Ruling};
use loft_settlement::Understudy;
use loft_wire::{FeedItem, ToCopy, Vector};

use super::rebuild::NOT_BEGUN;
use super::unsolved::Unsolved;
use super::{Candidate, Cloned, Failure, Finished, RebuildTask, Task};
use crate::arbiter::Tag;
use crate::copies::feed_item_bytes;
use crate::fetch::{Goods, Reader, Ticket};
use crate::item::Item;
use crate::ledger::Ledger;
use crate::stored::{Checkpoint, Patch};

/// Solving is put off until something is read, but for no more than this many edits while it keeps up.
const MAX_UNSOLVED_EDITS: usize = 4_096;
/// The same for building it, in items.
const MAX_UNAPPLIED_ITEMS: usize = 50_000;
/// It is behind if it is given more than this at once. That is about a thousand edits.
pub(super) const USUAL_GATHERING_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub(crate) enum LiveTask {
    Apply(Vec<FeedItem>),
    /// States the base for a patch that `peer` is to be asked for. `vector` is what is visible.
    Base {
        peer: usize,
        ticket: Ticket,
        vector: Vector,
    },
    /// Makes the patch that a peer has asked for.
    Patch {
        reader: Reader,
        vector: Vector,
        base: Base,
        ledger: Box<Ledger>,
        pending: Vec<Arc<Item>>,
    },
    /// The visible vector, in full and compact.
    Snapshot {
        vector: Vector,
        compact: Vector,
        mended_upto: u64,
    },
    Checkpoint(Box<Ledger>, Vec<Arc<Item>>),
    Digest {
        id: u64,
        slice: Option<u32>,
    },
    /// For the judge.
    Clone {
        seating: (Tag, u64),
    },
    /// For an audit.
    Rebuild(RebuildTask),
    /// The understudy has been given all that is visible.
    Compare {
        may_mend: bool,
    },
}

impl LiveTask {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            LiveTask::Apply(items) => items.iter().map(feed_item_bytes).sum(),
            LiveTask::Rebuild(task) => task.size_bytes(),
            _ => 0,
        }
    }
}

impl From<LiveTask> for Task {
    fn from(task: LiveTask) -> Self {
        Task::Live(task)
    }
}

pub(crate) struct Live {
    /// A checkpoint and the items since, which stand in for the layout until that is first needed.
    unbuilt: Option<(Bytes, Vec<FeedItem>)>,
    layout: Layout,
    frames: Frames,
    unsolved: Unsolved<MAX_UNSOLVED_EDITS>,
    /// During an audit.
    understudy: Option<Box<Understudy>>,
}

impl Live {
    pub fn at_checkpoint(checkpoint: Option<Bytes>) -> Self {
        Self {
            unbuilt: checkpoint.map(|it| (it, Vec::new())),
            layout: Layout::new(),
            frames: Frames::default(),
            unsolved: Unsolved::default(),
            understudy: None,
        }
    }

    /// Takes an item of the log, at a start.
    pub fn replay(&mut self, item: FeedItem) -> Result<(), Failure> {
        match &mut self.unbuilt {
            Some((_, items)) if items.len() < MAX_UNAPPLIED_ITEMS => items.push(item),
            _ => _ = self.run(LiveTask::Apply(vec![item]), false)?,
        }
        Ok(())
    }

    /// Call it before `solved`.
    pub fn build(&mut self) -> Result<(), Failure> {
        if let Some((checkpoint, items)) = &self.unbuilt {
            self.layout = Layout::load(checkpoint)?;
            let edits = items.iter().map(|item| apply(&mut self.layout, item)).sum::<Result<_, _>>()?;
            self.unsolved.add(edits, false);
        }
        self.unbuilt = None;
        Ok(())
    }

    pub fn solved(&mut self) -> &mut Layout {
        self.frames.finish(&mut self.layout);
        self.layout.solve();
        self.unsolved = Unsolved::default();
        &mut self.layout
    }

    fn apply(&mut self, item: &FeedItem, is_behind: bool) -> Result<(), Failure> {
        let FeedItem::Batch { edits, .. } = item else {
            if item.is_patch() {
                self.frames.finish(&mut self.layout);
            }
            return apply(&mut self.layout, item).map(drop);
        };
        self.unsolved.add(edits.len(), is_behind);
        for bytes in edits {
            self.frames.apply(&mut self.layout, Edit::decode(bytes)?);
        }
        Ok(())
    }

    pub fn run(&mut self, task: LiveTask, is_behind: bool) -> Result<Option<Finished>, Failure> {
        self.build()?;
        if !matches!(task, LiveTask::Apply(_)) {
            self.frames.finish(&mut self.layout);
        }
        Ok(match task {
            LiveTask::Apply(items) => {
                for item in &items {
                    self.apply(item, is_behind)?;
                    if self.unsolved.is_due() {
                        self.solved();
                    }
                }
                None
            }
            LiveTask::Base { peer, ticket, vector } => {
                Some(Finished::Base { peer, ticket, vector, base: self.layout.base() })
            }
            LiveTask::Patch { reader, vector, base, ledger, pending } => {
                let patch = Patch { base: vector, ledger: *ledger, layout: self.layout.patch(base).into() };
                Some(Finished::Supplied(reader, Goods::Patch { patch: Arc::new(patch), pending }))
            }
            LiveTask::Snapshot { vector, compact, mended_upto } => {
                let layout = self.solved().live_snapshot().into();
                let message = ToCopy::Snapshot { vector: compact, layout, mended_upto };
                Some(Finished::Snapshot { vector, mended_upto, frames: loft_wire::encode(&message) })
            }
            LiveTask::Checkpoint(ledger, pending) => {
                let layout = self.solved().live_checkpoint().into();
                let checkpoint = Arc::new(Checkpoint { ledger: *ledger, layout, pending });
                Some(Finished::Checkpoint(Candidate { checkpoint, digest: self.layout.digest() }))
            }
            LiveTask::Digest { id, slice } => {
                Some(Finished::Digest { id, digest: self.solved().digest_of(slice) })
            }
            LiveTask::Rebuild(task) => task.run(&mut self.understudy).map(|()| None)?,
            LiveTask::Compare { may_mend } => {
                let differed = self.understudy.take().expect(NOT_BEGUN).mend(&mut self.layout, may_mend);
                Some(Finished::Compared { differed })
            }
            LiveTask::Clone { seating } => {
                Some(Finished::Cloned { seating, layout: Cloned(Box::new(self.solved().clone())) })
            }
        })
    }
}

/// Returns how many edits that leaves to be solved.
pub(super) fn apply(layout: &mut Layout, item: &FeedItem) -> Result<usize, Failure> {
    match item {
        FeedItem::Batch { edits, .. } => {
            for bytes in edits {
                layout.apply(&Edit::decode(bytes)?);
            }
            return Ok(edits.len());
        }
        FeedItem::Patch { patch, .. } => {
            layout.merge(patch)?;
            layout.solve();
        }
        FeedItem::Ruling { ruling, .. } if ruling.is_empty() => {}
        FeedItem::Ruling { ruling, .. } => _ = layout.apply_ruling(&Ruling::decode(ruling)?),
    }
    Ok(0)
}
