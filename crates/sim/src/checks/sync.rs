//! `sync` ends only when the copy has all that any site had saved when it asked, with the verdicts and corrections.

use loft_layout::Op;

use super::{Check, Checked, ensure};
use crate::history::{Contents, Edits, History, lacking};

/// `wanted` is what had been saved when the copy asked, and its own edits.
pub fn answered(history: &History, copy: usize, wanted: &Edits, holds: &Contents) -> Checked {
    let missing = lacking(&holds.edits, wanted);
    ensure!(missing.is_empty(), Check::Sync, "c{copy} was synced without edits {missing:?}");
    let rulings = &history.rulings[..holds.rulings as usize];
    for index in wanted.ones().filter(|&index| !history.is_forged(index)) {
        let edit = &history.edits[index].edit;
        let judged = || rulings.iter().any(|ruled| ruled.ruling.verdicts.edits.contains(&edit.priority()));
        let defines = edit.definitions().next().is_some();
        ensure!(!defines || judged(), Check::Sync, "c{copy} was synced without the verdicts on edit {index}");
        let corrected = || rulings.iter().any(|ruled| ruled.released.contains(index));
        let removes = edit.ops.iter().any(|op| matches!(op, Op::Remove { .. } | Op::Delete { .. }));
        ensure!(!removes || corrected(), Check::Sync, "c{copy} was synced before edit {index} was settled");
    }
    Ok(())
}
