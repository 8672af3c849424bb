//! Forks: every side takes effect, the same everywhere, and so does every edit that a twin was told is saved.

use std::collections::BTreeSet;

use loft_layout::model::{self, Picture};
use loft_layout::{Edit, Id, Layout, Op, Ruling, Writer, WrittenBy};
use loft_server::Forks;

use super::{Check, Checked, ensure};
use crate::Tally;
use crate::forker::RECEIPT;
use crate::history::{Edits, History};
use crate::twins::count_marks;

/// What a copy showed of the forks when a `sync` ended.
pub struct Synced {
    pub copy: usize,
    /// What had been saved when it asked.
    pub wanted: Edits,
    pub receipts: BTreeSet<String>,
}

pub fn receipts(layout: &Layout) -> BTreeSet<String> {
    layout.shapes().filter(|shape| shape.kind() == RECEIPT).map(|shape| shape.name().into()).collect()
}

/// A `sync` that was asked for after the last fork ended with every side, unless a rebase has lost one since.
pub fn syncs_were_final(history: &History, at_rest: &Layout, tally: &mut Tally) -> Checked {
    let (forged, won): (Edits, _) =
        (history.saved.ones().filter(|&edit| history.is_forged(edit)).collect(), receipts(at_rest));
    let is_late = |sync: &&Synced| forged.is_subset(&sync.wanted) && !history.has_rebased();
    for Synced { copy, receipts, .. } in history.syncs_after_forks.iter().filter(is_late) {
        tally.check("a sync after a fork had every side");
        ensure!(
            receipts.is_superset(&won),
            Check::Sync,
            "c{copy} was synced with {receipts:?}, and not {won:?}"
        );
    }
    Ok(())
}

/// Every saved edit took effect. Only a rebase, which takes a live layout as settled, can lose one side of a fork.
pub fn all_kept(history: &History, at_rest: &Layout, tally: &mut Tally) -> Checked {
    for index in history.saved.ones().filter(|&index| !history.is_forged(index)) {
        let edit = &history.edits[index].edit;
        let has_it = at_rest.last_seq(edit.writer) >= edit.seq;
        ensure!(has_it, Check::Durability, "the saved edit {index} is not in the layout at rest");
    }
    let saved = history.saved.ones().filter_map(|edit| history.marks.get(&edit));
    let forged = saved.filter(|mark| mark.starts_with('R'));
    for mark in forged
        .chain(history.marks_saved.difference(&history.marks_handed_back))
        .filter(|_| !history.has_rebased())
    {
        tally.check("a saved edit of a fork took effect");
        let count = count_marks(at_rest, mark);
        ensure!(
            count > 0,
            Check::Durability,
            "the saved edit with the mark {mark} is not in the layout at rest"
        );
        if count > 1 {
            tally.path(match defy_replay(history) {
                true => "a twin's edit took effect twice, in a seed with a tie",
                false => "a twin's edit took effect twice",
            });
        }
    }
    Ok(())
}

/// Whether a replay cannot say what the forks come to: an edit was set aside for sharing its priority with another,
/// or a live layout with parts of both sides may have been taken as settled.
pub fn defy_replay(history: &History) -> bool {
    let distinct: BTreeSet<_> = history.saved.ones().map(|edit| &history.edits[edit].bytes).collect();
    let priorities: BTreeSet<_> =
        history.saved.ones().map(|edit| history.edits[edit].edit.priority()).collect();
    history.has_forked() && (history.has_rebased() || priorities.len() < distinct.len())
}

/// What holds of honest edits whichever parts of a fork took effect: their shapes are there unless some edit deleted
/// them, and nothing is there that they deleted or removed, or that was rejected.
pub fn others_were_spared(history: &History, found: &Picture, rulings: &[Ruling]) -> Checked {
    let is_honest = |writer| !history.forkers.contains(&writer);
    let saved = history.saved.ones().map(|edit| history.edits[edit].edit.clone());
    let (honest, forged): (Vec<_>, Vec<_>) = saved.partition(|edit| is_honest(edit.writer));
    let shapes = |picture: &Picture| -> BTreeSet<Id> {
        picture.values.keys().map(|(shape, _)| *shape).filter(|shape| is_honest(shape.writer())).collect()
    };
    let (there, made) = (shapes(found), shapes(&model::replay(&honest, rulings)));
    let lost = &(&made - &there) - &taken_away(&forged);
    ensure!(lost.is_empty(), Check::Durability, "nobody deleted the shapes {lost:?}, and they are gone");
    let mut gone = taken_away(&honest);
    gone.extend(rulings.iter().flat_map(|ruling| &ruling.verdicts.rejected).map(|rejection| rejection.id));
    let is_back = |id: &&Id| is_honest(id.writer()) && gone.contains(id);
    let back: Vec<_> = there.difference(&made).chain(found.computes.keys().filter(is_back)).collect();
    ensure!(back.is_empty(), Check::Settlement, "{back:?} were taken away, and are there");
    Ok(())
}

/// The shapes that these edits delete, and the constraints that they remove.
fn taken_away(edits: &[Edit]) -> BTreeSet<Id> {
    let ops = edits.iter().flat_map(|edit| edit.ops.iter().map(|op| (edit.priority(), op)));
    ops.filter_map(|(base, op)| match op {
        Op::Delete { shape: id } | Op::Remove { constraint: id, .. } => Some(id.resolve(base)),
        _ => None,
    })
    .collect()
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
