//! Sets of batches and rulings, as runs of consecutive numbers.

use std::collections::BTreeMap;

use loft_server::Source;
use loft_wire::{Position, StreamId, Vector};
use serde::{Deserialize, Serialize};

/// A stream, or `None` for the rulings.
type Origin = Option<StreamId>;
type Run = (Origin, u64, u64);

/// A set of batches and rulings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Run>", into = "Vec<Run>")]
pub struct Coverage {
    /// The last number of each run, by its origin and first number. Runs neither overlap nor touch.
    runs: BTreeMap<(Origin, u64), u64>,
}

impl Coverage {
    /// Everything in a vector that lists its sealed streams.
    pub fn of(vector: &Vector) -> Self {
        let streams = vector.iter().map(|at| (Some(at.stream), 1, at.seq));
        streams.chain([(None, 1, vector.rulings)]).collect::<Vec<_>>().into()
    }

    pub(crate) fn item(source: Source, seq: u64) -> Self {
        let origin = match source {
            Source::Rulings => None,
            Source::Stream(stream) => Some(stream),
        };
        vec![(origin, seq, seq)].into()
    }

    /// Whether it has nothing.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// How many batches and rulings it has.
    pub fn count(&self) -> u64 {
        self.iter().map(|(_, first, last)| (last - first).saturating_add(1)).fold(0, u64::saturating_add)
    }

    /// Whether it has a stream from its start up to a batch.
    pub(crate) fn has_all_of(&self, at: Position) -> bool {
        self.runs.get(&(Some(at.stream), 1)).is_some_and(|&last| last >= at.seq)
    }

    pub(crate) fn has_any_of(&self, at: Position) -> bool {
        self.overlapping((Some(at.stream), 1, at.seq)).next().is_some()
    }

    /// Whether something is in both.
    pub fn meets(&self, other: &Self) -> bool {
        self.iter().any(|run| other.overlapping(run).next().is_some())
    }

    /// What it has and `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for run @ (origin, first, last) in self.iter() {
            let mut upto = Some(last);
            for (_, taken_first, taken_last) in other.overlapping(run) {
                if let Some(upto) = upto.filter(|&upto| upto > taken_last) {
                    rest.add((origin, taken_last + 1, upto));
                }
                upto = taken_first.checked_sub(1);
            }
            upto.into_iter().for_each(|upto| rest.add((origin, first, upto)));
        }
        rest
    }

    pub(crate) fn join(&mut self, other: &Self) {
        other.iter().for_each(|run| self.add(run));
    }

    /// The same, with all that came earlier from each origin.
    pub(crate) fn with_all_before(&self) -> Self {
        self.iter().map(|(origin, _, last)| (origin, 1, last)).collect::<Vec<_>>().into()
    }

    fn iter(&self) -> impl Iterator<Item = Run> {
        self.runs.iter().map(|(&(origin, first), &last)| (origin, first, last))
    }

    /// The runs that share a number with one, the highest first.
    fn overlapping(&self, (origin, first, last): Run) -> impl Iterator<Item = Run> {
        let earlier = self.runs.range((origin, 0)..=(origin, last)).rev();
        earlier
            .take_while(move |(_, end)| **end >= first)
            .map(move |(&(_, start), &end)| (origin, start, end))
    }

    fn add(&mut self, (origin, mut first, mut last): Run) {
        if first > last {
            return;
        }
        let reach = (origin, first.saturating_sub(1), last.saturating_add(1));
        for (_, start, end) in self.overlapping(reach).collect::<Vec<_>>() {
            self.runs.remove(&(origin, start));
            (first, last) = (first.min(start), last.max(end));
        }
        self.runs.insert((origin, first), last);
    }
}

impl From<Vec<Run>> for Coverage {
    fn from(runs: Vec<Run>) -> Self {
        let mut coverage = Self::default();
        runs.into_iter().for_each(|run| coverage.add(run));
        coverage
    }
}

impl From<Coverage> for Vec<Run> {
    fn from(coverage: Coverage) -> Self {
        coverage.iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_bits(bits: u32) -> Coverage {
        (0..7).filter(|seq| bits >> seq & 1 == 1).map(|seq| (None, seq, seq)).collect::<Vec<_>>().into()
    }

    #[test]
    fn runs_behave_as_sets_of_numbers() {
        for (a, b) in (0..128).flat_map(|a| (0..128).map(move |b| (a, b))) {
            let mut both = of_bits(a);
            both.join(&of_bits(b));
            assert_eq!(both, of_bits(a | b));
            assert_eq!(both.count(), u64::from((a | b).count_ones()));
            assert_eq!(of_bits(a).without(&of_bits(b)), of_bits(a & !b));
            assert_eq!(of_bits(a).meets(&of_bits(b)), a & b != 0);
        }
    }
}
