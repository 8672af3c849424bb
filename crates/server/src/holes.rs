//! Sets of items, such as those that a log lacks because they were trimmed, or came in a patch.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use crate::item::{BySource, Item, Source};

/// The items of a source after one, up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stretch {
    pub source: Source,
    pub after: u64,
    pub last: u64,
}

/// Stretches that do not overlap: where each begins, by its source and its end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holes(BTreeMap<(Source, u64), u64>);

impl Holes {
    /// The set of some items, which are in order for each source.
    pub fn of<'a>(items: impl IntoIterator<Item = &'a Arc<Item>>) -> Self {
        let mut set = Self::default();
        for item in items {
            let before = item.seq().saturating_sub(1);
            let after = set.0.remove(&(item.source(), before)).unwrap_or(before);
            set.0.insert((item.source(), item.seq()), after);
        }
        set
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.0.iter().map(|(&(source, last), &after)| Stretch { source, after, last })
    }

    pub fn has(&self, item: &Item) -> bool {
        self.first_past(item.source(), item.seq().saturating_sub(1)).is_some_and(|it| it.after < item.seq())
    }

    /// Whether some item is in both.
    pub fn meets(&self, other: &Self) -> bool {
        other
            .stretches()
            .any(|it| self.first_past(it.source, it.after).is_some_and(|own| own.after < it.last))
    }

    /// Adds the items in `upto` and not in `after`.
    pub fn add(&mut self, after: &Vector, upto: &Vector) {
        for (source, last) in upto.beyond(after).entries() {
            self.insert(Stretch { source, after: after.at(source), last });
        }
    }

    pub fn insert(&mut self, stretch: Stretch) {
        self.fill(stretch);
        self.0.insert((stretch.source, stretch.last), stretch.after);
    }

    pub fn fill(&mut self, Stretch { source, after, last }: Stretch) {
        let mut at = after;
        while let Some(hole) = self.first_past(source, at).filter(|hole| hole.after < last) {
            let start = self.0.remove(&(source, hole.last)).unwrap_or(hole.after);
            self.0.extend((start < after).then_some(((source, after), start)));
            self.0.extend((last < hole.last).then_some(((source, hole.last), last)));
            at = hole.last;
        }
    }

    /// The first of a source's items after `seq` that are in one hole.
    pub fn first_past(&self, source: Source, seq: u64) -> Option<Stretch> {
        let mut later = self.0.range((Excluded((source, seq)), Included((source, u64::MAX))));
        later.next().map(|(&(_, last), &after)| Stretch { source, after: after.max(seq), last })
    }

    /// The part of `upto` that follows on from `after` with no hole.
    pub fn reach(&self, after: &Vector, upto: &Vector) -> Vector {
        self.clip(after, upto, |_, hole| hole.map_or(u64::MAX, |hole| hole.after))
    }

    /// The part of `upto` that follows on from `after` inside a hole.
    pub fn lack(&self, after: &Vector, upto: &Vector) -> Vector {
        self.clip(after, upto, |seq, hole| hole.filter(|hole| hole.after == seq).map_or(0, |hole| hole.last))
    }

    fn clip(&self, after: &Vector, upto: &Vector, end: impl Fn(u64, Option<Stretch>) -> u64) -> Vector {
        let mut part = Vector::default();
        for (source, last) in upto.beyond(after).entries() {
            let seq = after.at(source);
            part.raise(source, last.min(end(seq, self.first_past(source, seq))));
        }
        part.beyond(after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rulings(seq: u64) -> Vector {
        let mut vector = Vector::default();
        vector.rulings = seq;
        vector
    }

    #[test]
    fn what_lies_before_and_between_holes_can_be_read() {
        let mut holes = Holes::default();
        holes.add(&rulings(3), &rulings(9));
        holes.add(&rulings(12), &rulings(14));
        holes.fill(Stretch { source: Source::Rulings, after: 5, last: 7 });
        let from =
            |seq| [Holes::reach, Holes::lack].map(|it| it(&holes, &rulings(seq), &rulings(20)).rulings);
        assert_eq!(
            [0, 3, 5, 8, 9, 13, 14].map(from),
            [[3, 0], [0, 5], [7, 0], [0, 9], [12, 0], [0, 14], [20, 0]]
        );
    }
}
