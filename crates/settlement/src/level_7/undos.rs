//! What settlement remembers of undos. Each of their writes only *stands in* for the one whose value it brings back.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Op, Priority, WrittenBy, takes_back};
use serde::{Deserialize, Serialize};

/// The oldest are forgotten beyond this many, and then count as new values.
const MOST_RUNS: usize = 1 << 17;
/// The same for the undos that had heard of anything, and for dismissals. An undo then gives way to more.
const MOST_NOTED: usize = 1 << 12;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Undos {
    /// By their first ops.
    runs: BTreeMap<Priority, Run>,
    /// By edit: each colleague's last edit that had reached it.
    heard: BTreeMap<Priority, Box<[Priority]>>,
    /// The lost writes that their authors have let go.
    dismissed: BTreeSet<Priority>,
}

/// Consecutive writes that bring back one edit's values.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    last_part: u32,
    chosen: Priority,
    since_us: u64,
}

/// An undo, which takes back its writer's edits after a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Undo {
    pub edit: Priority,
    pub since_us: u64,
}

impl Undo {
    pub fn takes_back(&self, op: Priority) -> bool {
        op.writer() == self.edit.writer() && self.since_us < op.time() && op < self.edit
    }
}

impl Undos {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Takes in an edit, and returns whether it brings anything back.
    pub fn note(&mut self, edit: &Edit) -> bool {
        let returns = Vec::from_iter(returns(edit));
        let Some((since_us, heard)) = returns.first().and_then(|_| undoes(edit)) else { return false };
        for run in returns.chunk_by(|a, b| a.1 == b.1) {
            let last_part = run[run.len() - 1].0.part() + Priority::PARTS_PER_OP - 1;
            self.runs.insert(run[0].0, Run { last_part, chosen: run[0].1, since_us });
            if self.runs.len() > MOST_RUNS {
                self.runs.pop_first();
            }
        }
        self.heard.extend((!heard.is_empty()).then(|| (edit.priority(), heard.into())));
        if self.heard.len() > MOST_NOTED {
            self.heard.pop_first();
        }
        true
    }

    pub fn dismiss(&mut self, write: Priority) {
        if self.dismissed.insert(write) && self.dismissed.len() > MOST_NOTED {
            self.dismissed.pop_first();
        }
    }

    pub fn is_dismissed(&self, write: Priority) -> bool {
        self.dismissed.contains(&write)
    }

    /// Whether an op's edit is one of them.
    pub fn includes(&self, op: Priority) -> bool {
        self.runs.range(op.with_part(0)..=op.with_part(Priority::MAX_PART)).next().is_some()
    }

    /// Whether any is later than an op.
    pub fn may_hide(&self, op: Priority) -> bool {
        self.runs.last_key_value().is_some_and(|(&first, _)| first > op)
    }

    /// Whether an op had reached an undo's author, who has heard from its writer since the step that this takes back.
    pub fn had_heard(&self, undo: &Undo, op: Priority) -> bool {
        let mut lasts = self.heard.get(&undo.edit).into_iter().flatten();
        lasts.any(|last| last.writer() == op.writer() && op.time() <= last.time())
    }

    /// The undos by which a value has come down to a write, the last first, each with what it returned to.
    pub fn descent(&self, write: Priority) -> impl Iterator<Item = (Undo, Priority)> {
        let link = |write: Priority| {
            let (first, run) = self.runs.range(..=write).next_back()?;
            let undo = Undo { edit: first.with_part(0), since_us: run.since_us };
            (write <= first.with_part(run.last_part)).then_some((undo, run.chosen))
        };
        std::iter::successors(link(write), move |&(_, chosen)| link(chosen))
    }

    /// When a write's value was chosen.
    pub fn chosen(&self, write: Priority) -> Priority {
        self.descent(write).last().map_or(write, |(_, chosen)| chosen)
    }
}

/// What an edit says that it [undoes](Op::Undoes).
fn undoes(edit: &Edit) -> Option<(u64, &[Priority])> {
    edit.ops.iter().rev().find_map(|op| {
        let Op::Undoes { since_us, heard } = op else { return None };
        Some((*since_us, &**heard))
    })
}

/// If an edit is an undo that says so, each of its writes with the edit that had chosen that value.
fn returns(edit: &Edit) -> impl Iterator<Item = (Priority, Priority)> {
    let chosen = edit.ops.iter().take_while(|_| takes_back(edit.span().start)).filter_map(|op| {
        let &Op::Returns { writes, chosen } = op else { return None };
        Some(std::iter::repeat_n(chosen, writes as usize))
    });
    let writes = edit.parts().filter(|(_, op)| matches!(op, Op::Write { .. }));
    chosen.flatten().zip(writes).map(|(chosen, (write, _))| (write, chosen))
}
