//! Forks: every side takes effect, the same everywhere, and so does every edit that a twin was told is saved.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::model::{self, Picture};
use loft_layout::{Edit, Id, Layout, Op, Ruling, Writer, WrittenBy};
use loft_server::Forks;

use super::{Check, Checked, ensure};
use crate::Tally;
use crate::copies::Desk;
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
    let is_whole = rebased_in_a_fork(history).next().is_none();
    let is_late = |sync: &&Synced| forged.is_subset(&sync.wanted) && is_whole;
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

/// Every saved edit took effect. Only a rebase, which takes a live layout as settled, can lose one side of a fork. None
/// took effect twice, unless it turned up after it was made again, or several copies had it and made it again differently.
pub fn all_kept(history: &History, desks: &[Desk], at_rest: &Layout, tally: &mut Tally) -> Checked {
    for index in history.saved.ones().filter(|&index| !history.is_forged(index)) {
        let edit = &history.edits[index].edit;
        let has_it = at_rest.last_seq(edit.writer) >= edit.seq;
        ensure!(has_it, Check::Durability, "the saved edit {index} is not in the layout at rest");
    }
    let saved = history.saved.ones().filter_map(|edit| history.marks.get(&edit));
    let forged = saved.filter(|mark| mark.starts_with('R'));
    let at_risk: BTreeSet<_> =
        rebased_in_a_fork(history).filter_map(|edit| history.marks.get(&edit)).collect();
    let turned_up: BTreeSet<_> =
        history.replaced.intersection(&history.saved).filter_map(|edit| history.marks.get(&edit)).collect();
    for mark in forged.chain(&history.marks_saved) {
        tally.check("a saved edit of a fork took effect");
        let count = count_marks(at_rest, mark);
        let is_kept = count > 0 || at_risk.contains(mark);
        ensure!(
            is_kept,
            Check::Durability,
            "the saved edit with the mark {mark} is not in the layout at rest"
        );
        if count > 1 {
            let made_it = |desk: &&Desk| desk.own.iter().any(|edit| history.marks.get(edit) == Some(mark));
            let has_cause = desks.iter().filter(made_it).count() > 1 || turned_up.contains(mark);
            ensure!(has_cause, Check::Order, "the edit with the mark {mark} took effect {count} times");
            tally.path("a twin's edit took effect twice");
        }
    }
    Ok(())
}

/// The edits of each writer that had forked when a live layout was taken as settled, and those that name what they made.
pub fn rebased_in_a_fork(history: &History) -> impl Iterator<Item = usize> {
    let rebase = history.rulings.iter().rfind(|ruled| ruled.decision.rebase);
    let settled = rebase.into_iter().flat_map(|ruled| ruled.cut.ones()).map(|edit| &history.edits[edit].edit);
    let settled: BTreeSet<_> = settled.map(|edit| edit.writer).collect();
    let mut by_writer: BTreeMap<Writer, Vec<&Edit>> = BTreeMap::new();
    for edit in history.saved.ones().map(|edit| &history.edits[edit].edit) {
        by_writer.entry(edit.writer).or_default().push(edit);
    }
    let mut forked = BTreeSet::new();
    for (writer, mut edits) in by_writer.into_iter().filter(|(writer, _)| settled.contains(writer)) {
        edits.sort_by_key(|edit| edit.seq);
        let is_fork = |pair: &[&Edit]| pair[0].seq == pair[1].seq || pair[0].time >= pair[1].time;
        forked.extend(edits.windows(2).any(is_fork).then_some(writer));
    }
    (0..history.edits.len()).filter(move |&index| {
        let edit = &history.edits[index].edit;
        forked.contains(&edit.writer) || edit.names_any(|named| forked.contains(&named.writer()))
    })
}

/// Every way to order the edits that share a priority, which is for the cluster to choose.
pub fn orders(edits: Vec<Edit>) -> impl Iterator<Item = Vec<Edit>> {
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
