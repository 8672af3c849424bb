//! Promise 6: a server that returns catches up before it answers.
//!
//! That it catches up before it votes shows in the history: no two servers may ever show different rulings under one
//! number, or different batches at one position.

use loft_server::Status;

use super::{Check, Checked, ensure};
use crate::history::{Edits, History, lacking};

/// A server that begins to serve has every edit that its site had saved when it started. `site` is the status
/// of each server there that is running, and tells a server that did not catch up from an edit that is gone.
pub fn caught_up(
    history: &History,
    server: usize,
    own: &Status,
    site: &[Option<Status>],
    owes: &Edits,
) -> Checked {
    let has = |status: &Status| {
        let mut has = history.contents(&status.held);
        has.join(&history.contents(&status.visible));
        has.edits
    };
    let missing = lacking(&has(own), owes);
    let is_gone =
        |&edit: &usize| site.iter().all(|each| each.as_ref().is_some_and(|it| !has(it).contains(edit)));
    let gone = missing.iter().copied().find(is_gone);
    ensure!(
        gone.is_none(),
        Check::Durability,
        "no server at the site of s{server} has the saved edit {gone:?}"
    );
    ensure!(missing.is_empty(), Check::Recovery, "s{server} serves without the saved edits {missing:?}");
    Ok(())
}
