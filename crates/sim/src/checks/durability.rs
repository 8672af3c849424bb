//! Promise 1: an acknowledged edit is saved. Copies that agree because all of them lost an edit do not pass.

use super::{Check, Checked, ensure};
use crate::history::{Contents, History, lacking};

/// An acknowledgement never comes before some server counts the edit as saved.
pub fn acknowledged_is_saved(history: &History, copy: usize, edit: usize) -> Checked {
    let saved = history.saved.contains(edit);
    ensure!(
        saved,
        Check::Durability,
        "c{copy} was told that edit {edit} is saved, and no server had saved it"
    );
    Ok(())
}

/// A deposit stands for that only at a site that has all that the edit depends on too, unless the edit is called unseen.
pub fn acknowledged_is_deposited(history: &History, copy: usize, edit: usize, is_unseen: bool) -> Checked {
    let has_all = |shown: &loft_wire::Vector| {
        let mut held = history.contents(shown).edits;
        held.extend(history.deposits.iter().filter(|(_, at)| shown.get(at.stream) >= at.seq).map(|it| it.0));
        held.contains(edit) && (is_unseen || history.edits[edit].after.edits.is_subset(&held))
    };
    ensure!(
        history.shown_at.values().any(has_all),
        Check::Durability,
        "c{copy} was told that edit {edit} is saved, and no site had it with all that it depends on"
    );
    Ok(())
}

/// The cluster at rest has every edit and ruling that was ever acknowledged or shown.
pub fn nothing_lost(history: &History, at_rest: &Contents) -> Checked {
    let lost = lacking(&at_rest.edits, &history.durable());
    ensure!(lost.is_empty(), Check::Durability, "the saved edits {lost:?} are gone");
    let (left, made) = (at_rest.rulings, history.rulings.len() as u64);
    ensure!(left == made, Check::Durability, "{made} rulings were committed, and the cluster has {left}");
    Ok(())
}

/// Every edit that reached a copy's folder was saved in the end. That it takes effect once follows from the other
/// checks: a server may show only bytes that a person's act made, and every layout must equal a rebuild from those.
pub fn folders_delivered(history: &History) -> Checked {
    let mut lost = lacking(&history.saved, &history.stored);
    // A twin's cannot be, if the other's have taken its number. Nor can one from the future.
    let has_cause = |edit| history.is_forged(edit) || history.withdrawn.contains(edit);
    lost.retain(|&edit| !(has_cause(edit) && history.handed_back.contains(edit)));
    ensure!(lost.is_empty(), Check::Durability, "the edits {lost:?} were in a folder, and were never saved");
    Ok(())
}
