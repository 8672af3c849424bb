//! Edits that are much earlier than the batch which has them.
//!
//! A long cut is settled in steps, by its batches' times. The [deposits](crate::deposits) of an outage are released with the
//! time of its end, and their copies may send them again then, so the steps would have passed them. A cut that has a release
//! therefore says where its **stragglers** are, and trailing copies read those first. See journal/deposits-behind-the-steps.md.

use std::collections::BTreeMap;

use loft_layout::Edit;
use loft_wire::{Position, StreamId, Vector};
use serde::{Deserialize, Serialize};

use crate::deposits::Custody;
use crate::item::Batch;

/// No step comes closer to the batches than this, by the default grace period.
pub(crate) const LATE_US: u64 = 1_000_000;

/// An edit's time, if it straggles in a batch of some time.
pub(crate) fn straggling_us(edit: &[u8], batch_us: u64) -> Option<u64> {
    Edit::heading(edit).ok().map(|(.., time_us)| time_us).filter(|&time_us| straggles(time_us, batch_us))
}

pub(crate) fn straggles(time_us: u64, batch_us: u64) -> bool {
    time_us.saturating_add(LATE_US) <= batch_us
}

/// A stream's batches after one, up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Range {
    after: u64,
    last: u64,
    has_release: bool,
}

/// For each stream, a range with all its batches that have stragglers, and that no cut has taken in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stragglers(BTreeMap<StreamId, Range>);

impl Stragglers {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn note(&mut self, batch: &Batch) {
        let has_release = matches!(batch.custody, Some(Custody::Release { .. }));
        if batch.edits.iter().any(|edit| straggling_us(&edit.bytes, batch.time_us).is_some()) {
            self.add(
                batch.stream,
                Range { after: batch.seq.saturating_sub(1), last: batch.seq, has_release },
            );
        } else if has_release {
            // Its edits may have come before it, as stragglers that were sent again.
            self.0.values_mut().for_each(|range| range.has_release = true);
        }
    }

    /// Takes in all of some streams, each up to a batch.
    pub(crate) fn suspect(&mut self, ends: impl Iterator<Item = Position>) {
        ends.for_each(|at| self.add(at.stream, Range { after: 0, last: at.seq, has_release: false }));
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&stream, &range)| self.add(stream, range));
    }

    /// Forgets the batches that a cut has taken in.
    pub(crate) fn pass(&mut self, cut: &Vector) {
        self.0.retain(|&stream, range| {
            range.after = range.after.max(cut.get(stream));
            range.after < range.last
        });
    }

    /// What a cut is to state. Without a release they are offline work, which a replay takes with no need of memory for all.
    pub(crate) fn for_a_cut(&self) -> Self {
        if self.0.values().any(|it| it.has_release) { self.clone() } else { Self::default() }
    }

    /// What to read: the batches after the first vector, up to the second. They lie between `done` and `judged`.
    pub(crate) fn within(&self, done: &Vector, judged: &Vector) -> [Vector; 2] {
        let (mut after, mut upto) = (done.clone(), Vector::default());
        for (&stream, range) in &self.0 {
            if range.after.max(done.get(stream)) < range.last.min(judged.get(stream)) {
                after.advance(stream, range.after);
                upto.advance(stream, range.last.min(judged.get(stream)));
            }
        }
        [after, upto]
    }

    pub(crate) fn has(&self, at: Position) -> bool {
        self.0.get(&at.stream).is_some_and(|range| range.after < at.seq && at.seq <= range.last)
    }

    fn add(&mut self, stream: StreamId, new: Range) {
        let range = self.0.entry(stream).or_insert(new);
        (range.after, range.last) = (range.after.min(new.after), range.last.max(new.last));
        range.has_release |= new.has_release;
    }
}
