//! Promises 3 and 5: what one copy shows over time.

use loft_copy::Applied;
use loft_layout::{Layout, Request};

use super::{Check, Checked, ensure};
use crate::history::{Contents, Edits, History, lacking};

/// An own edit is in the layout when the call returns, and the newest write always shows.
pub fn shows_at_once(copy: usize, layout: &Layout, request: &Request, applied: &Applied) -> Checked {
    let is_in = layout.last_seq(applied.writer) == applied.seq;
    ensure!(is_in, Check::Causality, "c{copy} does not hold its own {request:?}");
    if let Request::Set { values } = request
        && let [(attribute, value)] = &values[..]
    {
        let shown = layout.get(attribute);
        ensure!(shown.as_ref() == Some(value), Check::Causality, "c{copy} shows {shown:?} after {request:?}");
    }
    Ok(())
}

/// Each edit that is new to a copy comes with all that its author had seen, but for what its feed has `left_out`.
pub fn causal(
    history: &History,
    copy: usize,
    before: &Contents,
    now: &Contents,
    left_out: &Edits,
) -> Checked {
    for edit in now.edits.difference(&before.edits) {
        let needs = &history.edits[edit].after;
        let mut missing = lacking(&now.edits, &needs.edits);
        missing.retain(|&it| !left_out.contains(it));
        ensure!(missing.is_empty(), Check::Causality, "c{copy} shows edit {edit} without edits {missing:?}");
        let number = needs.rulings;
        ensure!(number <= now.rulings, Check::Causality, "c{copy} shows edit {edit} without ruling {number}");
    }
    Ok(())
}

/// A copy never shows less than it did, whichever server it has moved to.
pub fn never_back(copy: usize, before: &Contents, now: &Contents) -> Checked {
    let lost = lacking(&now.edits, &before.edits);
    ensure!(lost.is_empty(), Check::Order, "c{copy} no longer shows edits {lost:?}");
    ensure!(before.rulings <= now.rulings, Check::Order, "c{copy} went back to ruling {}", now.rulings);
    Ok(())
}
