//! Promise 1: an acknowledged edit is saved. Copies that agree because all of them lost an edit do not pass.

use super::{Check, Checked, ensure};
use crate::history::{Contents, Edits, History, lacking};
use crate::{Section, Tally};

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

/// The cluster at rest has every edit and ruling that was ever acknowledged or shown.
pub fn nothing_lost(history: &History, at_rest: &Contents) -> Checked {
    let lost = lacking(&at_rest.edits, &history.saved);
    ensure!(lost.is_empty(), Check::Durability, "the saved edits {lost:?} are gone");
    let (left, made) = (at_rest.rulings, history.rulings.len() as u64);
    ensure!(left == made, Check::Durability, "{made} rulings were committed, and the cluster has {left}");
    Ok(())
}

/// Every edit that reached a copy's folder was saved in the end, as it was or reissued. It is saved both ways only
/// if `may_repeat`: when two copies hold it, or servers disagree on whether it is from the future.
pub fn folders_delivered(history: &History, may_repeat: bool, tally: &mut Tally) -> Checked {
    let originals = |edits: &Edits| edits.ones().map(|edit| history.edits[edit].original).collect::<Edits>();
    let delivered = originals(&history.saved);
    let lost = lacking(&delivered, &originals(&history.stored));
    ensure!(lost.is_empty(), Check::Durability, "the edits {lost:?} were in a folder, and were never saved");
    let twice = history.saved.count_ones(..) - delivered.count_ones(..);
    ensure!(
        may_repeat || twice == 0,
        Check::Durability,
        "{twice} edits were saved both as made and reissued"
    );
    tally.add(Section::Path, "an edit was saved both as it was and reissued", twice as u64);
    Ok(())
}
