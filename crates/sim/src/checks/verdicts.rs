//! Promise 4: each definition gets one final verdict, with the same reason on every copy.
//!
//! That the accepted constraints have no cycle or conflict is checked with promise 2.

use std::collections::BTreeMap;

use loft_layout::{Id, Layout, Reason, Rejection, Verdict, WrittenBy, model};
use loft_server::Decision;

use super::{Check, Checked, ensure};
use crate::Tally;
use crate::copies::Desk;
use crate::history::History;

/// Every verdict, by definition. `None` is acceptance.
pub type Verdicts<'a> = BTreeMap<Id, Option<&'a Rejection>>;

/// Every saved definition was judged once, a rejection says who is responsible, and the layout at rest enforces
/// exactly the accepted constraints that are still there.
pub fn final_and_complete<'a>(
    history: &'a History,
    at_rest: &Layout,
    tally: &mut Tally,
) -> Checked<Verdicts<'a>> {
    let mut verdicts = Verdicts::new();
    for index in history.saved.ones().filter(|&index| !history.is_forged(index)) {
        let edit = &history.edits[index].edit;
        let rulings = history.rulings.iter().map(|ruled| &ruled.ruling.verdicts);
        let judging: Vec<_> = rulings.filter(|each| each.edits.contains(&edit.priority())).collect();
        for id in edit.definitions() {
            ensure!(judging.len() == 1, Check::Verdicts, "edit {index} was judged {} times", judging.len());
            verdicts.insert(id, judging[0].rejection(id));
        }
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
    history.has_forked()
        && told.rejection.is_some()
        && rulings.any(|it| {
            it.rejection(told.id) == told.rejection.as_ref() && !it.edits.contains(&told.id.with_part(0))
        })
}

/// What a copy told its user agrees with the rulings, and an author that still runs has heard about all its own.
pub fn reported(history: &History, verdicts: &Verdicts, copy: usize, desk: &Desk) -> Checked {
    for told in desk.verdicts.iter().filter(|told| !history.forkers.contains(&told.id.writer())) {
        let ruled = verdicts.get(&told.id);
        if is_overturned(history, told) {
            continue;
        }
        let agrees = ruled == Some(&told.rejection.as_ref());
        ensure!(agrees, Check::Verdicts, "c{copy} reported {told:?}, and the rejection ruled was {ruled:?}");
    }
    for &index in desk
        .own
        .iter()
        .filter(|&&it| desk.copy.is_some() && !desk.restored.contains(it) && !history.is_forged(it))
    {
        for id in history.edits[index].edit.definitions() {
            let times =
                desk.verdicts.iter().filter(|told| told.id == id && !is_overturned(history, told)).count();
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
