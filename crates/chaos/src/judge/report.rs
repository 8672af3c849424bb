//! What the judge found: the rules that were broken, and how much evidence it had.

use std::collections::BTreeMap;

use serde::Serialize;

const LISTED_PER_RULE: usize = 5;

/// Something that must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// In the end a copy lacks an edit that was acknowledged, seen by another copy, or kept in a client's folder.
    Lost,
    /// Two copies with the same edits differ.
    Diverged,
    /// An active constraint does not hold, or an export fails `loft check` in another way.
    Violated,
    /// A copy shows part of an edit, or a mixture of two.
    Torn,
    /// A copy shows something that nobody made, or something twice.
    Phantom,
    /// A deleted shape is back.
    Revived,
    /// A copy does not show its own edit at once.
    OwnEditHidden,
    /// A copy shows an edit without one that its author had seen, or lets the earlier of the two win.
    Reordered,
    /// A copy no longer shows an edit that it showed before.
    WentBack,
    /// A copy lacks a saved edit after `sync`, or after opening on a server that has come back.
    Stale,
    /// Verdicts differ between copies, are missing, or reject the wrong number of definitions.
    WrongVerdict,
    /// A settled state is not the result of applying the edits one at a time in priority order.
    Unsettled,
    /// A release that was acknowledged is denied, comes as other bytes, is made a second time, or outlives its deletion.
    ReleaseChanged,
    /// A frozen shape has changed with no breach reported, or is reported though it has not.
    FrozenChanged,
    /// A shape's history lacks an edit, has one twice or out of order, or names the wrong user.
    WrongHistory,
    /// A node lets a revoked token in, turns a good one away, or blames an honest writer for a fork.
    WrongAccess,
    /// A valid request was refused, or answered outside the protocol.
    WrongAnswer,
    /// A process ended by itself or stopped answering, or the test ended with nothing to judge.
    Stuck,
}

/// One breach of a rule.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// The line of the history at which it showed.
    pub line: usize,
    /// The evidence.
    pub message: String,
}

/// What one kind of fault cost.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultCost {
    /// How often it was injected.
    pub count: usize,
    /// The longest wait for `saved`, among edits made online while it was in force. Faults overlap.
    pub slowest_save_ms: u64,
}

/// The judgement on a history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether no rule was broken.
    pub ok: bool,
    /// How often each rule was broken.
    pub broken: BTreeMap<Rule, usize>,
    /// The first breaches of each rule.
    pub violations: Vec<Violation>,
    /// How much was judged: edits, reads, syncs, verdicts and so on.
    pub judged: BTreeMap<&'static str, usize>,
    /// The faults, by kind.
    pub faults: BTreeMap<String, FaultCost>,
    /// The line of the history that is being judged.
    #[serde(skip)]
    pub(crate) line: usize,
}

impl Report {
    pub(crate) fn flag(&mut self, rule: Rule, message: String) {
        let count = self.broken.entry(rule).or_default();
        *count += 1;
        if *count <= LISTED_PER_RULE {
            self.violations.push(Violation { rule, line: self.line, message });
        }
    }

    pub(crate) fn count(&mut self, what: &'static str) {
        *self.judged.entry(what).or_default() += 1;
    }
}
