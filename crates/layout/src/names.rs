//! How an edit names the writes that it displaces, and the checks that go with the shapes that it deletes.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::edit::PARTS_PER_OP;
use crate::{Edit, Id, Op, Priority, Ref, WrittenBy};

/// The most runs in one op.
pub(crate) const MAX_RUNS: usize = 255;

/// Consecutive ops of one edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub(crate) first: Ref,
    /// How many follow the first.
    more: u32,
}

impl Run {
    /// Their priorities, given [`Edit::priority`] of the edit that names them.
    pub fn resolve(self, edit: Priority) -> RangeInclusive<Priority> {
        let first = self.first.resolve(edit);
        let last = first.part().saturating_add(self.more.saturating_mul(PARTS_PER_OP));
        first..=first.with_part(last.min(Priority::MAX_PART))
    }
}

/// The ops by which an edit names some priorities. There is one even if it names none.
pub fn ops_naming(edit: Priority, mut named: Vec<Priority>) -> Vec<Op> {
    named.sort_unstable();
    named.dedup();
    let is_next = |a: &Priority, b: &Priority| a.with_part(a.part() + PARTS_PER_OP) == *b;
    let run = |all: &[Priority]| Run { first: Ref::new(all[0], edit), more: all.len() as u32 - 1 };
    let runs = Vec::from_iter(named.chunk_by(is_next).map(run));
    let ops = runs.chunks(MAX_RUNS).map(|runs| Op::Names(runs.into()));
    ops.chain(runs.is_empty().then(|| Op::Names(Box::default()))).collect()
}

impl Edit {
    /// The writes and checks that it names, in order. Some may be its own.
    pub fn named(&self) -> impl Iterator<Item = RangeInclusive<Priority>> {
        let runs = self.ops.iter().flat_map(|op| if let Op::Names(runs) = op { &**runs } else { &[] });
        runs.map(|run| run.resolve(self.priority()))
    }

    /// Those that are other writers'.
    pub fn named_of_others(&self) -> impl Iterator<Item = RangeInclusive<Priority>> {
        self.named().filter(|run| run.start().writer() != self.writer)
    }

    /// Whether it lists what it names, as no edit before release 0.4.0 does.
    pub fn has_names(&self) -> bool {
        self.ops.iter().rev().any(|op| matches!(op, Op::Names(_)))
    }

    /// How many rulings its author had, if it says.
    pub fn rulings_had(&self) -> Option<u64> {
        let mut last = self.ops.iter().rev().take_while(|op| !matches!(op, Op::Names(_)));
        last.find_map(|op| if let Op::HadRulings(count) = op { Some(*count) } else { None })
    }

    /// Each op that deletes a shape, with that shape.
    pub fn deletions(&self) -> impl Iterator<Item = (Priority, Id)> {
        self.parts().filter_map(|(priority, op)| match op {
            Op::Delete { shape } => Some((priority, shape.resolve(self.priority()))),
            _ => None,
        })
    }

    /// The constraints and checks that it removes.
    pub fn removals(&self) -> impl Iterator<Item = Id> {
        self.ops.iter().filter_map(|op| match op {
            Op::Remove { constraint: tie, .. } | Op::Uncheck { check: tie } => {
                Some(tie.resolve(self.priority()))
            }
            _ => None,
        })
    }
}
