//! Promise 6: a server that returns catches up before it answers.
//!
//! That it catches up before it votes shows in the history: no two servers may ever show different rulings under one
//! number, or different batches at one position.

use loft_server::Status;

use super::{Check, Checked, ensure};
use crate::history::{Edits, History, lacking};

/// A server that begins to serve has every edit that its site had acknowledged when it started.
pub fn caught_up(history: &History, server: usize, status: &Status, owes: &Edits) -> Checked {
    let mut has = history.contents(&status.held);
    has.join(&history.contents(&status.visible));
    let missing = lacking(&has.edits, owes);
    ensure!(
        missing.is_empty(),
        Check::Recovery,
        "s{server} serves without the acknowledged edits {missing:?}"
    );
    Ok(())
}
