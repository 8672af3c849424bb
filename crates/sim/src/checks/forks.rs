//! Forks: of the edits under one number, one at most takes effect, the same everywhere, and nobody else's is dropped.
//!
//! Which one is the cluster's choice, read from the receipts in its layout. All else must then follow from that.

use std::collections::BTreeSet;

use loft_layout::{Layout, Writer};
use loft_server::Forks;

use super::{Check, Checked, ensure};
use crate::forker::{RECEIPT, receipt_for};
use crate::history::{Edits, History};

/// The saved edits that took effect in a layout at rest.
pub fn kept(history: &History, at_rest: &Layout) -> Checked<Edits> {
    let receipts = at_rest.shapes().filter(|shape| shape.kind() == RECEIPT);
    let receipts: BTreeSet<String> = receipts.map(|shape| shape.name().into()).collect();
    let is_kept = |&edit: &usize| !history.is_forged(edit) || receipts.contains(&receipt_for(edit));
    let kept: Edits = history.saved.ones().filter(is_kept).collect();
    let mut numbers = BTreeSet::new();
    for index in kept.ones() {
        let edit = &history.edits[index].edit;
        let is_first = numbers.insert((edit.writer, edit.seq));
        ensure!(
            is_first || history.has_rebased(),
            Check::Convergence,
            "edit {index} took effect beside another with its number"
        );
        let has_it = at_rest.last_seq(edit.writer) >= edit.seq;
        ensure!(
            has_it || history.is_forged(index),
            Check::Durability,
            "the saved edit {index} is not in the layout at rest"
        );
    }
    Ok(kept)
}

/// Nobody is blamed without cause, and a fork that reached the copies has been recorded.
pub fn recorded(history: &History, forks: &Forks, has_mended: bool) -> Checked {
    let is_forker = |writer| history.forkers.contains(&Writer::from_random(writer));
    let honest = forks.latest.iter().find(|fork| !is_forker(fork.writer));
    ensure!(honest.is_none(), Check::Convergence, "an honest writer was blamed: {honest:?}");
    ensure!(
        !has_mended || forks.reloads > 0,
        Check::Convergence,
        "a layout was mended, and no fork recorded"
    );
    Ok(())
}
