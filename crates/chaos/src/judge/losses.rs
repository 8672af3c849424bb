//! Judges notices that work was lost or is in doubt. Each must have a cause.

use serde_json::Value;

use super::{Judge, Rule};
use crate::history::Run;
use crate::workload::CHAINS;

impl Judge {
    /// No client of the test forks, so only an edit that an earlier run left in the folder can be handed back.
    pub(super) fn unconfirmed(&mut self, run: Run, line: &Value) {
        self.report.count("handed_back");
        if !line["id"].is_null() || self.ledger.author(run).inherited.is_empty() {
            self.report.flag(Rule::WrongAnswer, format!("run {run} printed {line} of its own edit"));
        }
    }

    /// The `y` of a chain's first shape names the drag that was lost. Its loser made it, and another run dragged that
    /// chain without being known to have seen it. The winner is whoever holds the chain once that is settled, who may be a
    /// third run that dragged it later. One whose own folder has lost the drag is told only that.
    pub(super) fn loss(&mut self, run: Run, line: &Value) {
        for chain in 0..CHAINS {
            let Some(token) = line["lost"][self.names.chain(chain, 0) + ".y"].as_f64() else { continue };
            self.report.count("losses");
            let (ledger, is_loser) = (&self.ledger, line["event"] == "overridden");
            let is_right = ledger.tokens.get(&(token as i64)).is_some_and(|&lost| {
                let drags = || {
                    let rivals = ledger.authors.iter().filter(|&(&rival, _)| rival != lost.0);
                    rivals.flat_map(|(&rival, it)| it.drags[chain].iter().map(move |&number| (rival, number)))
                };
                let is_unseen = |drag| !ledger.follows(drag, lost) && !ledger.follows(lost, drag);
                let may_hold =
                    |drag: (Run, _)| (is_loser || ledger.is_own(run, drag.0)) && !ledger.follows(lost, drag);
                ledger.is_own(run, lost.0) == is_loser
                    && (line["sure"] == false || drags().any(is_unseen))
                    && drags().any(may_hold)
            });
            if !is_right {
                self.report.flag(Rule::WrongAnswer, format!("run {run} printed {line} without cause"));
            }
        }
    }
}
