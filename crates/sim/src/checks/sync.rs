//! `sync` ends only when the copy has all that any site had saved when it asked, with the verdicts and corrections.

use loft_layout::{Edit, Op};

use super::{Check, Checked, ensure};
use crate::history::{Contents, Edits, History, lacking};

/// `wanted` is what had been saved when the copy asked, and its own edits.
pub fn answered(history: &History, copy: usize, wanted: &Edits, holds: &Contents) -> Checked {
    let missing = lacking(&holds.edits, wanted);
    ensure!(missing.is_empty(), Check::Sync, "c{copy} was synced without edits {missing:?}");
    let rulings = &history.rulings[..holds.rulings as usize];
    let removes =
        |edit: &&Edit| edit.ops.iter().any(|op| matches!(op, Op::Remove { .. } | Op::Delete { .. }));
    let edits = wanted.ones().map(|index| &history.edits[index].edit);
    let last_removal = edits.filter(removes).map(Edit::priority).max();
    for index in wanted.ones() {
        let edit = &history.edits[index].edit;
        let is_judged = |id| rulings.iter().any(|ruled| ruled.ruling.verdicts.judges(id));
        let has_verdicts = [edit, &history.placed(index)].iter().any(|it| it.definitions().all(is_judged));
        ensure!(has_verdicts, Check::Sync, "c{copy} was synced without the verdicts on edit {index}");
        let corrected = || rulings.iter().any(|ruled| ruled.released.contains(index));
        // An edit can change what any later removal keeps.
        let can_matter = Some(edit.priority()) <= last_removal;
        ensure!(
            !can_matter || corrected(),
            Check::Sync,
            "c{copy} was synced before edit {index} was settled"
        );
    }
    Ok(())
}
