//! The trailing copy, which applies edits strictly in priority order and works out every keep itself.
//!
//! It is a deterministic function of the calls made on it. Wherever its keep differs from the author's, the slots
//! of both are *touched*. At the end of a cut each touched slot becomes a correction, versioned just above the
//! cut's bound: so it supersedes the keep of every removal settled so far, and of none that is still to come.

mod deferred;
mod forked;
mod understudy;
mod upstream;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use self::deferred::Deferred;
use self::forked::Forked;
pub use self::understudy::Understudy;
use crate::apply::Context;
use crate::keeps::Slot;
use crate::{CarriedKeep, Correction, DecodeError, Edit, Field, Id, Layout, Op, Priority, Ruling, Writer};

/// What a cut found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The corrections to release.
    pub corrections: Vec<Correction>,
    /// The edits, as (writer, number), that had missed their own cut.
    pub overdue: Vec<(Writer, u64)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    bound_us: u64,
    /// In any order, and perhaps with duplicates.
    buffered: Vec<Edit>,
    /// Rejected definitions in edits that are still to be applied.
    rejected: BTreeSet<Id>,
    touched: BTreeSet<(Id, Field)>,
    overdue: Vec<(Writer, u64)>,
    overdue_removals: u32,
}

/// The layout as of the last cut, with the edits that wait for a later one.
#[derive(Clone, Default)]
pub struct Trailing {
    layout: Layout,
    progress: Progress,
    deferred: Deferred,
    forked: Forked,
}

impl Trailing {
    /// The trailing copy of an empty layout.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes a live layout as settled, up to its latest time.
    pub fn rebase(layout: Layout) -> Self {
        Self {
            progress: Progress { bound_us: layout.latest_time, ..Progress::default() },
            layout,
            ..Self::default()
        }
    }

    /// The time up to which edits have been settled.
    pub fn bound(&self) -> u64 {
        self.progress.bound_us
    }

    /// The settled layout.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Buffers a saved edit. Duplicates are ignored.
    pub fn add(&mut self, edit: Edit) {
        if self.forked.is_new(&self.layout, &edit) {
            self.progress.buffered.push(edit);
        }
    }

    /// Learns a ruling's verdicts. Do so before cutting the edits that they are for.
    pub fn note(&mut self, ruling: &Ruling) {
        let rejected = ruling.verdicts.rejected.iter().map(|rejection| rejection.id);
        self.progress.rejected.extend(rejected.filter(|&id| !self.layout.has_seen(id)));
        if !self.layout.unjudged.is_empty() {
            self.layout.apply_verdicts(&ruling.verdicts);
        }
    }

    /// Settles the buffered edits that are overdue, ahead of the next cut, which reports them.
    pub fn absorb_overdue(&mut self) {
        self.settle_up_to(self.progress.bound_us);
    }

    /// Settles the buffered edits up to and including a time. The bound always moves on by at least a microsecond.
    pub fn cut(&mut self, bound_us: u64) -> Settlement {
        let bound_us = bound_us.max(self.progress.bound_us + 1);
        self.settle_up_to(bound_us);
        (self.progress.bound_us, self.progress.overdue_removals) = (bound_us, 0);
        let version = Priority::new(bound_us, Priority::MAX_WRITER, Priority::MAX_PART);
        let mut corrections = Vec::new();
        for (shape, field) in std::mem::take(&mut self.progress.touched) {
            if let Some(attr) = self.layout.attr_for_slot(shape, &field) {
                let slot = Slot { version, keep: self.layout.slot(attr).and_then(|slot| slot.keep) };
                self.layout.merge_slot(attr, &slot);
                corrections.push(Correction { shape, field, slot });
            }
        }
        self.layout.solve();
        Settlement { corrections, overdue: std::mem::take(&mut self.progress.overdue) }
    }

    fn settle_up_to(&mut self, bound_us: u64) {
        let mut buffered = std::mem::take(&mut self.progress.buffered);
        buffered.sort_by_key(Edit::priority);
        buffered.dedup_by(|edit, before| self.forked.is_repeat(edit, before));
        self.progress.buffered = buffered.split_off(buffered.partition_point(|edit| edit.time <= bound_us));
        for edit in buffered {
            if self.forked.is_new(&self.layout, &edit) {
                self.settle(&edit);
            }
        }
        self.deferred.make_all(&mut self.layout);
    }

    fn settle(&mut self, edit: &Edit) {
        if edit.time <= self.progress.bound_us {
            self.progress.overdue.push((edit.writer, edit.seq));
        }
        let mut context = Context { accepted: true, ..Context::new(edit.priority()) };
        // Removals that the author did not know of shift the versions of all that follow in the edit.
        let mut shifted = false;
        for (priority, op) in edit.parts() {
            match op {
                Op::Write { shape, field, value }
                    if self.deferred.take(
                        &mut self.layout,
                        shape.resolve(context.edit),
                        field,
                        value,
                        priority,
                    ) => {}
                Op::Define { .. } if self.progress.rejected.remove(&priority) => {}
                Op::Define { .. } => {
                    self.deferred.basins.note_definition(priority);
                    self.layout.apply_op(&mut context, priority, op);
                }
                Op::Remove { constraint, keep } => {
                    self.remove(
                        &mut context,
                        priority,
                        constraint.resolve(edit.priority()),
                        keep.as_deref(),
                        shifted,
                    );
                }
                Op::Delete { shape } => {
                    let shape = self.layout.shapes.find(shape.resolve(edit.priority()));
                    for con in shape.map(|shape| self.layout.constraints_on(shape)).unwrap_or_default() {
                        self.remove(&mut context, priority, self.layout.solver.priority(con), None, true);
                        shifted = true;
                    }
                    shape.into_iter().for_each(|shape| self.deferred.forget(&self.layout, shape));
                    self.layout.apply_op(&mut context, priority, op);
                }
                _ => self.layout.apply_op(&mut context, priority, op),
            }
        }
        self.layout.release_templates(context);
        self.layout.count_edit(edit);
    }

    fn remove(
        &mut self,
        context: &mut Context,
        priority: Priority,
        id: Id,
        carried: Option<&CarriedKeep>,
        shifted: bool,
    ) {
        let (layout, progress, edit) = (&mut self.layout, &mut self.progress, context.edit);
        let own = layout.find_constraint(id).and_then(|con| {
            self.deferred.make_for(layout, con);
            layout.solve();
            layout.keep_for(con, priority)
        });
        // An overdue removal happens where the trailing copy stands: after all that is settled, before all that is not.
        let overdue = edit.time() <= progress.bound_us;
        let version = if overdue {
            progress.overdue_removals += 1;
            Priority::new(progress.bound_us, Priority::MAX_WRITER, progress.overdue_removals)
        } else {
            context.next_removal()
        };
        if overdue || shifted || own.as_ref() != carried {
            progress
                .touched
                .extend(own.iter().chain(carried).map(|keep| (keep.shape.resolve(edit), keep.field.clone())));
        }
        let keep = own.and_then(|own| {
            let attr = layout.kept_attr(&own, edit)?;
            Some(layout.claim_slot(attr, &own, edit, version))
        });
        layout.remove(id, keep);
    }

    /// The whole state, buffered edits included.
    pub fn checkpoint(&self) -> Vec<u8> {
        let layout = self.layout.checkpoint();
        let mut bytes = postcard::to_stdvec(&(crate::SNAPSHOT_VERSION, &self.progress))
            .expect("a vector takes any bytes");
        bytes.extend(layout);
        bytes
    }

    /// Reads a [`checkpoint`](Trailing::checkpoint).
    pub fn load(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (version, rest) = postcard::take_from_bytes(bytes)?;
        if !(1..=crate::SNAPSHOT_VERSION).contains(&version) {
            return Err(DecodeError::Version(version));
        }
        let (progress, rest): (Progress, _) = postcard::take_from_bytes(rest)?;
        let in_range =
            progress.bound_us <= crate::edit::LATEST_TIME && progress.overdue_removals < Priority::MAX_PART;
        crate::edit::require(in_range, "the trailing copy's bound is out of range")?;
        progress.buffered.iter().try_for_each(Edit::validate)?;
        Ok(Self { layout: Layout::load(rest)?, progress, ..Self::default() })
    }
}
