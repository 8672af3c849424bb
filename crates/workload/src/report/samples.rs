//! What a part keeps of single edits, so that parts can be merged into true last-copy times.
//!
//! It keeps one in every `stride` of each writer's edits. The stride is a power of two, and doubles whenever the
//! budget is passed. So parts that never spoke of it still hold the same edits at the largest of their strides, and
//! the choice does not depend on any latency. Each writer starts at its own place in the stride, so the edits are
//! spread over the run even if no writer makes as many as that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Times are stored in ticks of this length.
const TICK_US: u64 = 20;

/// Which figures an edit counts in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Class {
    Ordinary,
    Ripple,
    /// Made offline.
    Late,
    /// It has many ops, and is no ripple.
    Large,
}

/// What the author's part knows about an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    /// When its latency starts.
    pub due_us: u64,
    /// When it was solved on its author's copy. No other copy can have had it earlier.
    pub issued_us: u64,
    pub class: Class,
}

/// One edit as one part saw it, on that part's clock. A time of 0 means never.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sample {
    /// When the first copy other than its author's had it.
    pub first_us: u64,
    /// When the last copy that counts had it.
    pub last_us: u64,
    pub origin: Option<Origin>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Samples {
    stride: u64,
    #[serde(skip)]
    room: usize,
    /// For each writer, the edits that [`is_kept`] picks.
    writers: BTreeMap<u64, Series>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Packed>", into = "Vec<Packed>")]
struct Series(Vec<Sample>);

/// A sample as differences in ticks, which are short on disk: the last time from that of the sample before, and the
/// others from the last time.
type Packed = (i64, i64, Option<(i64, i64, Class)>);

/// Where in the stride a writer starts.
fn phase(writer: u64) -> u64 {
    writer.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
}

/// Whether an edit is one of those that are kept at this stride.
pub(crate) fn is_kept(writer: u64, seq: u64, stride: u64) -> bool {
    seq.wrapping_add(phase(writer)).is_multiple_of(stride)
}

/// The numbers of a writer's kept edits.
fn kept_seqs(writer: u64, stride: u64) -> impl Iterator<Item = u64> {
    (0u64..).map(move |index| kept_seq(writer, stride, index))
}

fn kept_seq(writer: u64, stride: u64, index: u64) -> u64 {
    (index + 1).saturating_mul(stride) - phase(writer) % stride
}

impl Samples {
    /// Keeps at most `budget` edits.
    pub fn new(budget: usize) -> Samples {
        Samples { stride: 1, room: budget, writers: BTreeMap::new() }
    }

    #[cfg(test)]
    pub fn start_at_stride(&mut self, stride: u64) {
        self.stride = stride;
    }

    pub fn stride(&self) -> u64 {
        self.stride.max(1)
    }

    /// Takes each writer's edits in order from 1. A writer that starts later is not of this run, and is passed over.
    pub fn offer(&mut self, writer: u64, seq: u64, sample: Sample) {
        if self.room == 0 {
            self.halve();
        }
        let kept = self.writers.get(&writer).map_or(0, |series| series.0.len());
        if self.room > 0 && seq == kept_seq(writer, self.stride, kept as u64) {
            self.writers.entry(writer).or_default().0.push(sample);
            self.room -= 1;
        }
    }

    fn halve(&mut self) {
        while self.room == 0 && !self.writers.is_empty() {
            self.writers.retain(|&writer, Series(samples)| {
                let (before, mut seqs) = (samples.len(), kept_seqs(writer, self.stride));
                samples.retain(|_| seqs.next().is_some_and(|seq| is_kept(writer, seq, 2 * self.stride)));
                self.room += before - samples.len();
                !samples.is_empty()
            });
            self.stride *= 2;
        }
    }

    pub fn get(&self, writer: u64, seq: u64) -> Option<&Sample> {
        let index = seq.checked_sub(1).filter(|_| is_kept(writer, seq, self.stride()))? / self.stride();
        self.writers.get(&writer)?.0.get(index as usize)
    }

    /// The edits that this part made: writer, number, and what it saw.
    pub fn own(&self) -> impl Iterator<Item = (u64, u64, &Sample, Origin)> {
        self.writers.iter().flat_map(move |(&writer, Series(samples))| {
            let seqs = kept_seqs(writer, self.stride());
            seqs.zip(samples).filter_map(move |(seq, sample)| Some((writer, seq, sample, sample.origin?)))
        })
    }
}

impl From<Series> for Vec<Packed> {
    fn from(series: Series) -> Self {
        let ticks = |time_us: u64| time_us.div_ceil(TICK_US) as i64;
        let mut before = 0;
        let pack = |sample: &Sample| {
            let last = ticks(sample.last_us);
            let origin =
                sample.origin.map(|it| (last - ticks(it.due_us), last - ticks(it.issued_us), it.class));
            (last - std::mem::replace(&mut before, last), last - ticks(sample.first_us), origin)
        };
        series.0.iter().map(pack).collect()
    }
}

impl From<Vec<Packed>> for Series {
    fn from(packed: Vec<Packed>) -> Self {
        let mut last = 0i64;
        let unpack = |(step, first, origin): Packed| {
            last = last.wrapping_add(step);
            let back = |ticks: i64| last.wrapping_sub(ticks).clamp(0, 1 << 40) as u64 * TICK_US;
            let origin = origin.map(|(due, issued, class)| Origin {
                due_us: back(due),
                issued_us: back(issued),
                class,
            });
            Sample { first_us: back(first), last_us: back(0), origin }
        };
        Series(packed.into_iter().map(unpack).collect())
    }
}
