//! A wrong clock costs fairness at most: no copy's clock, and no one server's, drags the cluster's time far ahead.

use super::{Check, Checked, ensure};
use crate::history::History;
use crate::queue::SECOND;

/// A copy may be ahead by what servers allow, twice over, since they follow the newest edit.
const SLACK_US: u64 = 2 * loft_wire::MAX_AHEAD_US + SECOND;

pub fn not_dragged(history: &History, true_us: u64) -> Checked {
    let ahead = history.saved.ones().find(|&edit| history.edits[edit].edit.time > true_us + SLACK_US);
    ensure!(ahead.is_none(), Check::Time, "edit {ahead:?} was saved far ahead of the true time");
    Ok(())
}
