//! The order in which a [rebuild](super::Rebuild) gives its understudy what it has read. A forecast takes the same.
//!
//! An edit may be in two batches, and only the first ruling to depend on either has its verdicts. And a ruling takes a
//! twin's definition for one that it has judged, if the two have one identity. So the batches that the trailing copy has verdicts on
//! come first, then each ruling straight after its own batches, and then the rest.
//!
//! Each of those sets is merged by time across its streams. A batch's time is at least that of all it depends on, so the
//! batches up to any time are causally closed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use loft_wire::{Position, StreamId, Vector};

use crate::item::{BySource, Item, Source};
use crate::spool::Spool;
use crate::stored::Place;
use crate::workers::{Need, RebuildTask};

/// No more rulings are read while this many wait.
const MAX_WAITING_RULINGS: usize = 256;
/// A task ends where it can once it has this many, since they are all decoded at once.
const EDITS_IN_A_TASK: usize = 1_024;

#[derive(Default)]
pub(crate) struct Merge {
    /// The set of batches in hand, and whether the trailing copy has their verdicts.
    goal: Option<(Vector, bool)>,
    /// What is in tasks, what has left the queues, and what has been read.
    given: Vector,
    taken: Vector,
    loaded: Vector,
    queues: BTreeMap<StreamId, Queue>,
    rulings: VecDeque<Arc<Item>>,
    /// The edits that are taken and not given, and the time of their last batch.
    edits: Vec<Bytes>,
    time_us: u64,
}

/// Batches, each as its time and its edits.
#[derive(Default)]
struct Queue {
    batches: VecDeque<(u64, Vec<Bytes>)>,
    size_bytes: usize,
}

fn size_bytes(edits: &[Bytes]) -> usize {
    edits.iter().map(|edit| size_of::<Bytes>() + edit.len()).sum()
}

impl From<&Place> for Merge {
    fn from(place: &Place) -> Self {
        let [given, taken, loaded] = [(); 3].map(|()| place.done.clone());
        Self { goal: Some((place.judged.clone(), true)), given, taken, loaded, ..Self::default() }
    }
}

impl Merge {
    pub fn given(&self) -> &Vector {
        &self.given
    }

    /// Whether its tasks so far have exactly what is `given`.
    pub fn is_between_goals(&self) -> bool {
        self.edits.is_empty() && self.given.covers(&self.taken)
    }

    pub fn loaded(&self) -> &Vector {
        &self.loaded
    }

    pub fn has_room(&self, source: Source, window_bytes: usize) -> bool {
        match source {
            Source::Rulings => self.rulings.len() < MAX_WAITING_RULINGS,
            Source::Stream(stream) => {
                self.queues.get(&stream).is_none_or(|it| it.size_bytes <= window_bytes / 4)
            }
        }
    }

    /// What to read on the way to `aim`, when a source has starved it.
    pub fn need(&self, starved: Source, aim: &Vector, window_bytes: usize) -> Need {
        let upto = aim.beyond(&self.loaded).only(|source, _| self.has_room(source, window_bytes));
        Need { starved, after: self.loaded.clone(), upto, is_scouting: false }
    }

    /// Returns whether any of it was new.
    pub fn take(&mut self, spool: Spool) -> bool {
        self.take_only(spool, |_, _, _| true)
    }

    /// The same, for the edits that pass a test, which is given their batch's place and time.
    pub fn take_only(&mut self, spool: Spool, is_taken: impl Fn(Position, u64, &Bytes) -> bool) -> bool {
        let before = self.loaded.clone();
        for ruling in spool.rulings {
            if ruling.extends(&self.loaded) {
                self.loaded.rulings += 1;
                self.rulings.push_back(ruling);
            }
        }
        for (stream, run) in spool.runs {
            let (after, last) = (run.after, run.last);
            if run.after == self.loaded.get(stream)
                && let Ok(mut batches) = run.into_batches()
            {
                for (seq, (time_us, edits)) in (after + 1..).zip(&mut batches) {
                    edits.retain(|edit| is_taken(Position { stream, seq }, *time_us, edit));
                }
                self.loaded.advance(stream, last);
                let queue = self.queues.entry(stream).or_default();
                queue.size_bytes += batches.iter().map(|(_, edits)| size_bytes(edits)).sum::<usize>();
                queue.batches.extend(batches);
            }
        }
        self.loaded != before
    }

    /// The next task on the way to what is visible, or the source that it waits for.
    pub fn next(&mut self, visible: &Vector) -> Result<RebuildTask, Source> {
        if self.goal.is_none() {
            let batches = match self.given.rulings < visible.rulings {
                true => self.rulings.front().ok_or(Source::Rulings)?.deps(),
                false => visible,
            };
            let batches = batches.batches();
            if self.given.covers(&batches)
                && let Some(ruling) = self.rulings.pop_front()
            {
                self.given.rulings += 1;
                self.taken.rulings += 1;
                return Ok(RebuildTask::Ruling(ruling));
            }
            self.goal = Some((batches, false));
        }
        let (goal, are_judged) = self.goal.as_ref().expect("it has just been set");
        let (are_judged, mut closed) = (*are_judged, 0);
        let starved = loop {
            let time_of = |stream| Some(self.queues.get(&stream)?.batches.front()?.0);
            let open = goal.ahead_of(&self.taken);
            // An empty queue sorts first, and stops the merge.
            let Some((time_us, stream)) = open.map(|at| (time_of(at.stream), at.stream)).min() else {
                break None;
            };
            let Some(time_us) = time_us else { break Some(stream) };
            if time_us > self.time_us {
                closed = self.edits.len();
                if closed >= EDITS_IN_A_TASK {
                    break Some(stream);
                }
            }
            let queue = self.queues.get_mut(&stream).expect("it has a batch");
            let (_, edits) = queue.batches.pop_front().expect("it has a batch");
            queue.size_bytes -= size_bytes(&edits);
            self.edits.extend(edits);
            self.time_us = time_us;
            self.taken.advance(stream, self.taken.get(stream) + 1);
        };
        match starved {
            Some(stream) if closed == 0 => return Err(Source::Stream(stream)),
            Some(_) => {}
            None => (closed, self.goal, self.given) = (self.edits.len(), None, self.taken.clone()),
        }
        Ok(RebuildTask::Edits { edits: self.edits.drain(..closed).collect(), are_judged })
    }
}
