//! The live lane: the layout with every visible item applied.
//!
//! Jobs come in the order of the feed, so each sees the layout at exactly the vector that was visible when
//! the server gave it.

use std::sync::Arc;

use bytes::Bytes;
use loft_layout::{Base, Belated, Correction, Edit, Layout, Ruling, Trailing, Understudy, Verdicts};
use loft_wire::{FeedItem, ToCopy, Vector};

use super::{AuditTask, Failure, Finished, Task, decode_ruling};
use crate::arbiter::{Aged, Tag};
use crate::copies::feed_item_bytes;
use crate::item::Item;
use crate::ledger::Ledger;
use crate::record::{Checkpoint, Patch};

/// Solving is put off until something is read, but for no more than this many edits.
const MAX_UNSOLVED_EDITS: usize = 4_096;

#[derive(Debug)]
pub(crate) enum LiveTask {
    Apply(Vec<FeedItem>),
    /// States the base for a patch that `peer` is to be asked for. `vector` is what is visible.
    Base {
        peer: usize,
        vector: Vector,
    },
    /// Makes the patch that `peer` has asked for.
    Patch {
        peer: usize,
        vector: Vector,
        base: Base,
        ledger: Box<Ledger>,
        pending: Vec<Arc<Item>>,
    },
    /// The visible vector, in full and compact.
    Snapshot {
        vector: Vector,
        compact: Vector,
        is_provisional: bool,
    },
    Checkpoint(Box<Ledger>, Vec<Arc<Item>>),
    Digest {
        id: u64,
        slice: Option<u32>,
    },
    Judge(Case),
    Audit(AuditTask),
}

/// What the arbiter wants a ruling made from.
#[derive(Debug)]
pub(crate) struct Case {
    pub tag: Tag,
    /// The verdicts of rulings that are not yet visible.
    pub in_flight: Vec<Arc<Verdicts>>,
    pub corrections: Vec<Correction>,
    pub belated: Vec<Belated>,
    pub aged: Option<Aged>,
    pub rebase: bool,
    /// Whether there may have been a fork, and the layout is known to have both sides.
    pub is_mended: bool,
}

#[derive(Debug)]
pub(crate) struct Judgement {
    /// The encoded `Ruling`, or nothing if it is empty.
    pub ruling: Bytes,
    pub verdicts: Arc<Verdicts>,
    pub retires: usize,
    /// For a rebase, a trailing copy of the layout after this ruling.
    pub trailing: Option<Bytes>,
}

impl LiveTask {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            LiveTask::Apply(items) => items.iter().map(feed_item_bytes).sum(),
            LiveTask::Audit(task) => task.size_bytes(),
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
    layout: Layout,
    unsolved_edits: usize,
    /// During an audit.
    understudy: Option<Box<Understudy>>,
}

impl Live {
    pub fn new(layout: Layout) -> Self {
        Self { layout, unsolved_edits: 0, understudy: None }
    }

    pub fn solved(&mut self) -> &mut Layout {
        self.layout.solve();
        self.unsolved_edits = 0;
        &mut self.layout
    }

    pub fn run(&mut self, task: LiveTask) -> Result<Option<Finished>, Failure> {
        Ok(match task {
            LiveTask::Apply(items) => {
                items.iter().try_for_each(|item| self.apply(item))?;
                None
            }
            LiveTask::Base { peer, vector } => {
                Some(Finished::Base { peer, vector, base: self.layout.base() })
            }
            LiveTask::Patch { peer, vector, base, ledger, pending } => {
                let patch = Patch { base: vector, ledger: *ledger, layout: self.layout.patch(base).into() };
                Some(Finished::Patch { peer, patch: Arc::new(patch), pending })
            }
            LiveTask::Snapshot { vector, compact, is_provisional } => {
                let layout = self.solved().snapshot().into();
                let message = ToCopy::Snapshot { vector: compact, layout, is_provisional };
                Some(Finished::Snapshot { vector, frames: loft_wire::encode(&message) })
            }
            LiveTask::Checkpoint(ledger, pending) => {
                let layout = self.solved().checkpoint().into();
                Some(Finished::Checkpoint(Arc::new(Checkpoint { ledger: *ledger, layout, pending })))
            }
            LiveTask::Digest { id, slice } => {
                Some(Finished::Digest { id, digest: self.solved().digest_of(slice) })
            }
            LiveTask::Audit(task) => task.run(&mut self.understudy, &mut self.layout)?,
            LiveTask::Judge(case) => Some(Finished::Judged { tag: case.tag, judgement: self.judge(case) }),
        })
    }

    fn apply(&mut self, item: &FeedItem) -> Result<(), Failure> {
        match item {
            FeedItem::Batch { edits, .. } => {
                for bytes in edits {
                    self.layout.apply(&Edit::decode(bytes)?);
                }
                self.unsolved_edits += edits.len();
                if self.unsolved_edits > MAX_UNSOLVED_EDITS {
                    self.solved();
                }
            }
            FeedItem::Patch { patch, .. } => {
                self.layout.merge(patch)?;
                self.solved();
            }
            FeedItem::Ruling { ruling, .. } if ruling.is_empty() => {}
            FeedItem::Ruling { ruling, .. } => _ = self.layout.apply_ruling(&decode_ruling(ruling)?),
        }
        Ok(())
    }

    fn judge(&mut self, case: Case) -> Judgement {
        let in_flight: Vec<&Verdicts> = case.in_flight.iter().map(Arc::as_ref).collect();
        let mut verdicts = self.layout.judge_after(&in_flight);
        if case.is_mended {
            self.layout.reject_misfits(&in_flight, &mut verdicts);
        }
        let layout = self.solved();
        let ruling = Ruling {
            verdicts,
            corrections: case.corrections,
            belated: case.belated,
            retired: case.aged.map_or_else(Vec::new, |aged| {
                let idle = layout.idle_writers(aged.writers_us).into_iter();
                idle.chain(layout.stale_rejections(aged.rejections_us)).collect()
            }),
        };
        let trailing = case.rebase.then(|| {
            let mut after = layout.clone();
            after.apply_ruling(&ruling);
            after.solve();
            Trailing::rebase(after).checkpoint().into()
        });
        let encode = || postcard::to_stdvec(&ruling).expect("a ruling is plain data").into();
        Judgement {
            ruling: if ruling.is_empty() { Bytes::new() } else { encode() },
            retires: ruling.retired.len(),
            verdicts: Arc::new(ruling.verdicts),
            trailing,
        }
    }
}
