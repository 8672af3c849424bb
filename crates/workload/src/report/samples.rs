//! What a part keeps of single edits, so that parts can be merged into true last-copy times.
//!
//! It keeps the edits whose number is a multiple of a stride. The stride is a power of two, and doubles whenever the
//! budget is passed. So parts that never spoke of it still hold the same edits at the largest of their strides, and
//! the choice does not depend on any latency.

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
    /// For each writer, its edits `stride`, `2 * stride` and so on.
    writers: BTreeMap<u64, Series>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Packed>", into = "Vec<Packed>")]
struct Series(Vec<Sample>);

/// A sample as differences in ticks, which are short on disk: the last time from that of the sample before, and the
/// others from the last time.
type Packed = (i64, i64, Option<(i64, i64, Class)>);

impl Samples {
    /// Keeps at most `budget` edits.
    pub fn new(budget: usize) -> Samples {
        Samples { stride: 1, room: budget, writers: BTreeMap::new() }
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
        if self.room > 0 && seq == (kept as u64 + 1) * self.stride {
            self.writers.entry(writer).or_default().0.push(sample);
            self.room -= 1;
        }
    }

    fn halve(&mut self) {
        for Series(samples) in self.writers.values_mut().filter(|series| !series.0.is_empty()) {
            self.room += samples.len().div_ceil(2);
            *samples = samples.iter().copied().skip(1).step_by(2).collect();
        }
        self.stride <<= u32::from(self.room > 0);
    }

    pub fn get(&self, writer: u64, seq: u64) -> Option<&Sample> {
        let index = (seq / self.stride()).checked_sub(1).filter(|_| seq.is_multiple_of(self.stride()))?;
        self.writers.get(&writer)?.0.get(index as usize)
    }

    /// The edits that this part made: writer, number, and what it saw.
    pub fn own(&self) -> impl Iterator<Item = (u64, u64, &Sample, Origin)> {
        self.writers.iter().flat_map(move |(&writer, Series(samples))| {
            let seqs = (1u64..).map(|index| index.saturating_mul(self.stride()));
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
