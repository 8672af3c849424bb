//! Putting what cuts came to into rulings of a bounded size.
//!
//! - A cut counts as released only by the ruling that has the last of its corrections.
//! - A correction that is applied twice changes nothing, so a new arbiter starts that cut again.
//! - The consensus log is held in memory, and stored as one record. Corrections wait while it is large.

use std::sync::Arc;

use loft_layout::{Belated, Correction};

use super::chain::Chain;
use crate::context::Context;
use crate::item::Decision;
use crate::ledger::add_overdue;
use crate::stored::Outcome;

/// Corrections wait while the consensus log has this many rulings' worth.
const MAX_LOGGED: usize = 8;

#[derive(Default)]
pub(super) struct Outlet {
    /// The cut of which only some corrections have gone out, and how many.
    begun: (u64, usize),
    /// The last ruling that had no room for all. Nothing more goes out until it is visible.
    full_ruling: u64,
}

impl Outlet {
    /// Puts into a ruling as much as fits of some outcomes, which no ruling has released.
    pub fn release(
        &mut self,
        cx: &Context,
        chain: &Chain,
        outcomes: &[Arc<Outcome>],
        decision: &mut Decision,
    ) -> (Vec<Correction>, Vec<Belated>) {
        let (mut corrections, mut belated, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        if outcomes.is_empty()
            || cx.replica.visible().rulings < self.full_ruling
            || chain.rulings_bytes() > MAX_LOGGED * cx.config.ruling_bytes
        {
            return (corrections, belated);
        }
        for outcome in outcomes {
            let skipped = if self.begun.0 == outcome.number { self.begun.1 } else { 0 };
            for (nth, correction) in outcome.corrections.iter().enumerate().skip(skipped) {
                if size_bytes >= cx.config.ruling_bytes {
                    (self.begun, self.full_ruling) = ((outcome.number, nth), decision.number);
                    return (corrections, belated);
                }
                size_bytes += correction.size_bytes();
                corrections.push(correction.clone());
            }
            decision.released = outcome.number;
            decision.overdue = add_overdue(decision.overdue, outcome.overdue);
            belated.extend_from_slice(&outcome.belated);
        }
        (corrections, belated)
    }
}
