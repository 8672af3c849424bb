//! How edits spread over the parts of a run, and which parts came last.

use serde::Serialize;

use super::latency::{Latencies, Summary};

/// An edit's times to the first and the last copy of one part, from when it was due.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    pub part: usize,
    /// Whether the part is at its author's site.
    pub is_near: bool,
    /// None if its author's copy is the only one there.
    pub first_us: Option<u64>,
    pub last_us: u64,
}

/// The times until an edit is on more and more of some parts.
#[derive(Clone, Debug, Serialize)]
pub struct Steps {
    /// On the first copy of any, but for its author's.
    pub first: Summary,
    /// On every copy of half of them.
    pub half: Summary,
    /// Of nine in ten.
    pub most: Summary,
    /// Of all.
    pub last: Summary,
}

/// One part's share in the tail.
#[derive(Clone, Debug, Serialize)]
pub struct Straggler {
    /// How many edits it was the last to have.
    pub was_last: u64,
    /// The time to its first copy, of other sites' edits.
    pub first_ms: Summary,
    /// The time from that to its last.
    pub within_ms: Summary,
}

/// Where the time to the last copy goes.
#[derive(Clone, Debug, Serialize)]
pub struct Spread {
    /// Over the parts at the author's site.
    pub near_ms: Steps,
    /// Over the others.
    pub far_ms: Steps,
    /// By the parts' numbers.
    pub parts: Vec<Straggler>,
}

#[derive(Clone, Default)]
struct PartTally {
    was_last: u64,
    first: Latencies,
    within: Latencies,
}

pub(super) struct Tally {
    /// Far and near, and then as in [`Steps`].
    steps: [[Latencies; 4]; 2],
    parts: Vec<PartTally>,
}

impl Tally {
    pub fn new(parts: usize) -> Tally {
        Tally { steps: Default::default(), parts: vec![PartTally::default(); parts] }
    }

    /// Takes all that the parts saw of one edit.
    pub fn add(&mut self, reaches: &mut [Reach]) {
        reaches.sort_by_key(|it| it.last_us);
        if let Some(last) = reaches.last() {
            self.parts[last.part].was_last += 1;
        }
        for (steps, is_near) in self.steps.iter_mut().zip([false, true]) {
            let side = Vec::from_iter(reaches.iter().filter(|it| it.is_near == is_near));
            let share =
                |percent: usize| Some(side[(side.len() * percent).div_ceil(100).checked_sub(1)?].last_us);
            let times = [side.iter().filter_map(|it| it.first_us).min(), share(50), share(90), share(100)];
            for (step, time_us) in steps.iter_mut().zip(times) {
                time_us.into_iter().for_each(|time_us| step.record(time_us));
            }
        }
        for reach in reaches.iter().filter(|it| !it.is_near) {
            if let Some(first_us) = reach.first_us {
                self.parts[reach.part].first.record(first_us);
                self.parts[reach.part].within.record(reach.last_us.saturating_sub(first_us));
            }
        }
    }

    pub fn summary(&self) -> Spread {
        let [far_ms, near_ms] = self.steps.each_ref().map(|steps| {
            let [first, half, most, last] = steps.each_ref().map(Latencies::summary);
            Steps { first, half, most, last }
        });
        let straggler = |it: &PartTally| Straggler {
            was_last: it.was_last,
            first_ms: it.first.summary(),
            within_ms: it.within.summary(),
        };
        Spread { near_ms, far_ms, parts: self.parts.iter().map(straggler).collect() }
    }
}
