//! How far a copy had got with the retired writers that its table of writers lacks.
//!
//! Such a writer may come back, and one that the copy has never met may be retired before its edits arrive. So only this tells
//! [a sight](crate::Sight) which of their edits are news. It is no part of the state, and is never stored.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::{Priority, Writer, WrittenBy};

/// Beyond this, those that stopped first are dropped.
const MOST_WRITERS: usize = 16_384;

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Forgotten {
    /// The time of each one's last edit that is known to have been applied.
    times: Arc<FxHashMap<Writer, u64>>,
    /// The latest time of those that have been dropped.
    dropped_us: u64,
}

impl Forgotten {
    pub fn extend(&mut self, lasts: impl Iterator<Item = (Writer, u64)>) {
        for (writer, time) in lasts.filter(|(writer, _)| !writer.is_reserved()) {
            let known = Arc::make_mut(&mut self.times).entry(writer).or_default();
            *known = time.max(*known);
        }
        if let Some(excess) = self.times.len().checked_sub(MOST_WRITERS + 1) {
            let mut times = Vec::from_iter(self.times.values().copied());
            let until_us = *times.select_nth_unstable(excess).1;
            let kept = self.times.iter().filter(|&(_, &time)| time > until_us);
            self.times = Arc::new(kept.map(|(&writer, &time)| (writer, time)).collect());
            self.dropped_us = self.dropped_us.max(until_us);
        }
    }

    /// Each one's time, and the time up to which any other writer's edits count as applied.
    pub fn listed(&self) -> (Vec<(Writer, u64)>, u64) {
        (self.times.iter().map(|(&writer, &time)| (writer, time)).collect(), self.dropped_us)
    }

    /// Whether the edit was applied, or is too old to tell.
    pub fn includes(&self, edit: Priority) -> bool {
        edit.time() <= self.times.get(&edit.writer()).copied().unwrap_or(self.dropped_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_bounded_and_takes_the_oldest_edits_for_seen() {
        let (mut forgotten, last) = (Forgotten::default(), MOST_WRITERS as u64 + 10);
        forgotten.extend((1..=last).map(|number| (Writer(number), number)));
        assert_eq!(forgotten.times.len(), MOST_WRITERS);
        assert!((1..=last).all(|number| forgotten.includes(Priority::new(number, number, 0))));
        assert!(!forgotten.includes(Priority::new(12, 11, 0)));
        assert!(!forgotten.includes(Priority::new(11, last + 1, 0)));
    }
}
