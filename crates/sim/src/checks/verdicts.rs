//! Promise 4: each definition gets one final verdict, with the same reason on every copy.
//!
//! That the accepted constraints have no cycle or conflict is checked with promise 2.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Id, Layout, Op, Reason, Rejection, Verdict, WrittenBy, model};
use loft_server::Decision;

use super::{Check, Checked, ensure};
use crate::Tally;
use crate::copies::Desk;
use crate::history::History;

/// Every verdict, by definition. `None` is acceptance.
pub type Verdicts<'a> = BTreeMap<Id, Option<&'a Rejection>>;

/// Whether the arbiter could tell the sides of every fork apart.
pub fn is_exact(history: &History) -> bool {
    !history.has_clash()
}

/// Every saved definition was judged once, a rejection says who is responsible, and the layout at rest enforces
/// exactly the accepted constraints that are still there.
pub fn final_and_complete<'a>(
    history: &'a History,
    at_rest: &Layout,
    tally: &mut Tally,
) -> Checked<Verdicts<'a>> {
    let mut verdicts = Verdicts::new();
    let is_exact = is_exact(history);
    for index in history.saved.ones() {
        let edit = &history.edits[index].edit;
        let alike = history.saved.ones().filter(|&it| history.edits[it].edit.priority() == edit.priority());
        let times = if is_exact || !history.is_forged(index) { 1..=1 } else { 0..=alike.count() };
        for id in edit.definitions() {
            let rulings = history.rulings.iter().map(|ruled| &ruled.ruling.verdicts);
            let judging: Vec<_> = rulings.filter(|each| each.judges(id)).collect();
            ensure!(
                times.contains(&judging.len()),
                Check::Verdicts,
                "edit {index} was judged {} times",
                judging.len()
            );
            verdicts.insert(id, judging.iter().find_map(|each| each.rejection(id)));
        }
    }
    if is_exact {
        if history.has_forked() {
            tally.check("no verdict was overturned by a fork");
        }
        none_overturned_or_groundless(history, &verdicts)?;
    }
    let active = model::observe(at_rest).computes;
    for (id, rejection) in &verdicts {
        tally.work(match rejection.map(|rejection| rejection.reason) {
            None => "definitions accepted",
            Some(Reason::Cycle) => "definitions rejected as a cycle",
            Some(Reason::Conflict) => "definitions rejected as a conflict",
            Some(_) => "definitions rejected for a missing shape",
        });
        if let Some(rejection) = rejection {
            let explained = rejection.with.is_empty() == (rejection.reason == Reason::Missing);
            ensure!(explained, Check::Verdicts, "{rejection:?} names the wrong number of constraints");
            ensure!(!active.contains_key(id), Check::Verdicts, "{rejection:?} is enforced");
        }
    }
    for constraint in at_rest.constraints() {
        let enforced = !constraint.is_pending() && constraint.computes().is_some();
        ensure!(enforced, Check::Verdicts, "at rest, {} is pending or does not fit", constraint.name());
    }
    Ok(verdicts)
}

/// A definition is rejected only by the ruling that judges it, and as `missing` only if one of its shapes has been
/// deleted, or was never saved.
fn none_overturned_or_groundless(history: &History, verdicts: &Verdicts) -> Checked {
    for rejection in history.rulings.iter().flat_map(|ruled| &ruled.ruling.verdicts.rejected) {
        let is_first = verdicts.get(&rejection.id) == Some(&Some(rejection));
        ensure!(is_first, Check::Verdicts, "{rejection:?} overturned a verdict");
    }
    let parts = || history.saved.ones().flat_map(|index| history.edits[index].edit.parts());
    let made = parts().filter(|(_, op)| matches!(op, Op::Create { .. })).map(|(id, _)| id);
    let mut lasting: BTreeSet<Id> = made.collect();
    for (at, op) in parts() {
        if let Op::Delete { shape } = op {
            lasting.remove(&shape.resolve(at.with_part(0)));
        }
    }
    for (id, op) in parts() {
        if let (Op::Define { shapes, .. }, Some(Some(rejection))) = (op, verdicts.get(&id)) {
            let has_all = shapes.iter().all(|shape| lasting.contains(&shape.resolve(id.with_part(0))));
            let is_groundless = rejection.reason == Reason::Missing && has_all;
            ensure!(!is_groundless, Check::Verdicts, "{rejection:?} has all its shapes");
        }
    }
    Ok(())
}

/// By the time any server shows a ruling, all that it depends on has been on disks at two sites, if there are two.
pub fn rests_on_two_sites(history: &History, decision: &Decision, sites: usize) -> Checked {
    for at in decision.deps.iter() {
        let holders = history.held_at.values().filter(|held| held.get(at.stream) >= at.seq).count();
        let number = decision.number;
        ensure!(
            holders >= sites.min(2),
            Check::Verdicts,
            "ruling {number} rests on {at:?}, at {holders} sites"
        );
    }
    Ok(())
}

/// Whether it is the rejection of a constraint that had been accepted without one side of a fork.
fn is_overturned(history: &History, told: &Verdict) -> bool {
    let mut rulings = history.rulings.iter().map(|ruled| &ruled.ruling.verdicts);
    !is_exact(history)
        && told.rejection.is_some()
        && rulings.any(|it| it.rejection(told.id) == told.rejection.as_ref() && !it.judges(told.id))
}

/// What a copy told its user agrees with the rulings, and an author that still runs has heard about all its own.
pub fn reported(
    history: &History,
    verdicts: &Verdicts,
    at_rest: &Layout,
    copy: usize,
    desk: &Desk,
) -> Checked {
    let is_exact = is_exact(history);
    for told in desk.verdicts.iter().filter(|told| is_exact || !history.forkers.contains(&told.id.writer())) {
        let ruled = verdicts.get(&told.id);
        if is_overturned(history, told) {
            continue;
        }
        // Its twin may have had the rejection, which is then forgotten.
        let is_forgotten = told.rejection.as_ref().is_some_and(|it| it.reason == Reason::Unknown)
            && history.forkers.contains(&told.id.writer())
            && !at_rest.has_constraint(told.id);
        let agrees = ruled == Some(&told.rejection.as_ref()) || ruled.is_some() && is_forgotten;
        ensure!(agrees, Check::Verdicts, "c{copy} reported {told:?}, and the rejection ruled was {ruled:?}");
    }
    for &index in desk.own.iter().filter(|&&it| {
        desk.copy.is_some() && !desk.restored.contains(it) && (is_exact || !history.is_forged(it))
    }) {
        for id in history.edits[index].edit.definitions() {
            let told = desk.verdicts.iter().filter(|told| told.id == id);
            let times =
                told.clone().filter(|told| !is_overturned(history, told)).count().max(told.take(1).count());
            // An edit that was handed back is owed no verdict.
            let is_owed = desk.handed_back.iter().all(|it| it.0 != index);
            ensure!(
                times == 1 || times == 0 && !is_owed,
                Check::Verdicts,
                "c{copy} reported {times} verdicts on its own edit {index}"
            );
        }
    }
    Ok(())
}
