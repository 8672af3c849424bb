//! Forks: every side takes effect, the same everywhere, and so does every edit that a twin was told is saved.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Layout, Writer};
use loft_server::Forks;

use super::{Check, Checked, ensure};
use crate::Tally;
use crate::history::{Edits, History};
use crate::twins::count_marks;

/// The marks of saved edits that a copy did not show when its `sync` ended.
pub fn unshown_marks(history: &History, wanted: &Edits, shown: &Layout) -> Vec<String> {
    let marks = wanted.ones().filter_map(|edit| history.marks.get(&edit));
    marks.filter(|mark| count_marks(shown, mark) == 0).cloned().collect()
}

/// A `sync` ended with every side that had been saved when it was asked for.
pub fn syncs_were_final(history: &History, at_rest: &Layout, tally: &mut Tally) -> Checked {
    for (copy, unshown) in &history.syncs_after_forks {
        tally.check("a sync after a fork had every side");
        let lacked = unshown.iter().find(|mark| count_marks(at_rest, mark) > 0);
        ensure!(lacked.is_none(), Check::Sync, "c{copy} was synced without the mark {lacked:?}");
    }
    Ok(())
}

/// Every saved edit took effect, and none twice. A receipt that was `ousted` shows that in its maker's inbox.
pub fn all_kept(history: &History, at_rest: &Layout, ousted: &[String], tally: &mut Tally) -> Checked {
    let count_marks = |layout, mark: &String| count_marks(layout, mark) + usize::from(ousted.contains(mark));
    for index in history.saved.ones().filter(|&index| !history.is_forged(index)) {
        let edit = &history.edits[index].edit;
        let has_it = at_rest.last_seq(edit.writer) >= edit.seq;
        ensure!(has_it, Check::Durability, "the saved edit {index} is not in the layout at rest");
    }
    let unsaved = (0..history.edits.len()).filter(|&edit| !history.saved.contains(edit));
    let unsaved = BTreeSet::from_iter(unsaved.map(|edit| history.edits[edit].edit.priority()));
    // A twin may have put its mark on a receipt that was never saved. It is then not told that the edit is.
    let is_owed = |&(&edit, mark): &(&usize, &String)| {
        let has_no_receipt = mark.starts_with('T')
            && history.edits[edit].edit.names_any(|it| unsaved.contains(&it.with_part(0)));
        history.saved.contains(edit) && !has_no_receipt
    };
    for mark in history.marks.iter().filter(is_owed).map(|it| it.1).chain(&history.marks_saved) {
        tally.check("a saved edit of a fork took effect");
        let count = count_marks(at_rest, mark);
        ensure!(
            count > 0,
            Check::Durability,
            "the saved edit with the mark {mark} is not in the layout at rest"
        );
    }
    for mark in history.marks.values() {
        let count = count_marks(at_rest, mark);
        ensure!(count <= 1, Check::Order, "the edit with the mark {mark} took effect {count} times");
    }
    Ok(())
}

/// Every way to order the edits that share a priority, which is for the cluster to choose.
pub fn orders(edits: Vec<Edit>) -> impl Iterator<Item = Vec<Edit>> + Clone {
    let mut ties: BTreeMap<_, Vec<Edit>> = BTreeMap::new();
    edits.into_iter().for_each(|edit| ties.entry(edit.priority()).or_default().push(edit));
    ties.values_mut().for_each(|tied| tied.sort_by_key(|edit| edit.span().start));
    (0..).map_while(move |mut choice: usize| {
        let mut order = Vec::new();
        for mut tied in ties.values().cloned() {
            for left in (1..=tied.len()).rev() {
                order.push(tied.remove(choice % left));
                choice /= left;
            }
        }
        (choice == 0).then_some(order)
    })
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
