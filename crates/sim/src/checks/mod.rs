//! The checkers, one a file. They judge from the [`History`](crate::history::History), not from what servers say.

pub mod activity;
pub mod bounded;
pub mod claims;
pub mod clocks;
pub mod convergence;
pub mod durability;
pub mod files;
pub mod forks;
pub mod inbox;
pub mod interims;
pub mod oracle;
pub mod order;
pub mod recovery;
pub mod sync;
pub mod verdicts;

use std::fmt;

/// What a run can be found to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Promise 1: an acknowledged edit is saved for good.
    Durability,
    /// Promise 2: copies with the same edits are identical, and every active constraint holds.
    Convergence,
    /// Promise 3: own edits show at once, and no edit shows before what it depends on.
    Causality,
    /// Promise 4: each definition gets one verdict, the same everywhere.
    Verdicts,
    /// Promise 5: a copy never loses or reorders saved edits.
    Order,
    /// Promise 6: a server that lost state catches up before it answers.
    Recovery,
    /// A `sync` ends with all that was saved when it was asked, judged and corrected.
    Sync,
    /// The settled layout is that of the saved edits, taken one at a time in priority order.
    Settlement,
    /// Every server has the same record, and each inbox is what the rule for lost work calls for.
    Inbox,
    /// A shape's listed changes add up to its movement.
    Activity,
    /// An import shows whole or not at all, and leaves nothing if it stops.
    Imports,
    /// Nothing in an accepted freeze changes unless a breach is reported.
    Freezes,
    /// A release is on a majority of every site when it is made, and every server comes to have it, and the history.
    Files,
    /// Once faults end, the cluster comes to rest with everything saved and settled.
    Liveness,
    /// What a server keeps does not grow with history.
    Bounded,
    /// One wrong clock does not drag the cluster's time far ahead.
    Time,
    /// The code panicked.
    Panic,
}

/// The first thing that went wrong in a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// What sort of thing it was.
    pub check: Check,
    /// What the checker saw.
    pub message: String,
}

impl Violation {
    pub(crate) fn new(check: Check, message: String) -> Self {
        Self { check, message }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.check, self.message)
    }
}

pub type Checked<T = ()> = Result<T, Violation>;

/// Ends the run with a violation unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $check:expr, $($format:tt)*) => {
        if !$condition && $check.is_heeded() {
            return Err($crate::checks::Violation::new($check, format!($($format)*)));
        }
    };
}
pub(crate) use ensure;

thread_local! {
    /// While a planted fault is sought with one check, another that would see it first does not end the run.
    static SOUGHT: std::cell::Cell<Option<Check>> = const { std::cell::Cell::new(None) };
}

impl Check {
    /// Those that end a wait always are.
    pub(crate) fn is_heeded(self) -> bool {
        matches!(self, Check::Liveness | Check::Bounded) || SOUGHT.get().is_none_or(|sought| sought == self)
    }

    /// Whether this check, left to itself, fails a seed.
    #[cfg(feature = "planted")]
    pub fn catches(self, seed: u64, options: &crate::Options) -> bool {
        SOUGHT.set(Some(self));
        let violation = crate::run(seed, options).violation;
        SOUGHT.set(None);
        violation.is_some_and(|it| it.check == self)
    }
}
