//! Promise 4: each definition gets one final verdict, with the same reason on every copy.
//!
//! That the accepted constraints have no cycle or conflict is checked with promise 2.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Edit, Id, Layout, Op, Reason, Rejection, Subject, Verdict, model};
use loft_server::Decision;

use super::claims::Placed;
use super::{Check, Checked, ensure};
use crate::Tally;
use crate::copies::Desk;
use crate::history::History;

/// Every verdict, by definition. `None` is acceptance.
pub type Verdicts<'a> = BTreeMap<Id, Option<&'a Rejection>>;

/// The priorities at which an identity stayed with the first edit to claim it, and those of the edits that name what was
/// made there. The arbiter cannot tell which side these mean.
fn ambiguous(placed: &Placed) -> BTreeSet<Id> {
    let naming =
        placed.edits.iter().filter(|edit| edit.names_any(|id| placed.fixed.contains(&id.with_part(0))));
    naming.map(Edit::priority).chain(placed.fixed.iter().copied()).collect()
}

/// Every saved definition was judged once, a rejection says who is responsible, and the layout at rest enforces
/// exactly the accepted constraints that are still there.
pub fn final_and_complete<'a>(
    history: &'a History,
    placed: &Placed,
    at_rest: &Layout,
    tally: &mut Tally,
) -> Checked<Verdicts<'a>> {
    let mut verdicts = Verdicts::new();
    // A definition that had to move may have been judged before its rival came.
    let is_due = |edit: &Edit| !placed.fixed.contains(&edit.priority()) && !placed.moved.contains(edit);
    for edit in placed.edits.iter().chain(&placed.moved) {
        for id in edit.judged() {
            let rulings = history.rulings.iter().map(|ruled| &ruled.ruling.verdicts);
            let judging: Vec<_> = rulings.filter(|each| each.judges(id)).collect();
            let times = judging.len();
            ensure!(
                times == 1 || times == 0 && !is_due(edit),
                Check::Verdicts,
                "{id:?} was judged {times} times"
            );
            verdicts.insert(id, judging.iter().find_map(|each| each.rejection(id)));
        }
    }
    if history.has_forked() {
        tally.check("no verdict was overturned by a fork");
    }
    none_overturned_or_groundless(history, placed, &verdicts)?;
    let active = model::observe(at_rest).computes;
    for (id, rejection) in &verdicts {
        tally.work(match rejection.map(|rejection| rejection.reason) {
            None => "definitions accepted",
            Some(Reason::Cycle) => "definitions rejected as a cycle",
            Some(Reason::Conflict) => "definitions rejected as a conflict",
            Some(_) => "definitions rejected for a missing shape",
        });
        if let Some(rejection) = rejection {
            let path = match rejection.subject {
                Subject::Constraint => rejection.freeze.as_ref().map(|_| "a freeze kept a definition out"),
                Subject::Freeze => Some("a freeze was rejected"),
                Subject::Thaw => Some("a thaw was rejected"),
                Subject::Mending => Some("a mending was rejected"),
                Subject::Loosening => Some("a loosening was rejected"),
                Subject::Check => Some("a check was rejected"),
            };
            path.into_iter().for_each(|path| tally.path(path));
            let explained =
                path.is_some() || rejection.with.is_empty() == (rejection.reason == Reason::Missing);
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
/// deleted, was never saved, or had an identity that two edits claimed. That holds unless it, or one that it clashes with, is ambiguous.
fn none_overturned_or_groundless(history: &History, placed: &Placed, verdicts: &Verdicts) -> Checked {
    let ambiguous = ambiguous(placed);
    let rejections = history.rulings.iter().flat_map(|ruled| &ruled.ruling.verdicts.rejected);
    let parts = || placed.edits.iter().flat_map(Edit::parts);
    let is_ambiguous = |blamed: &String| {
        let is_named =
            |op: &Op| matches!(op, Op::Define { name, .. } if blamed.split('~').next() == Some(name));
        parts().any(|(id, op)| is_named(op) && ambiguous.contains(&id.with_part(0)))
    };
    for rejection in rejections.filter(|it| !ambiguous.contains(&it.id.with_part(0))) {
        let is_first = verdicts.get(&rejection.id) == Some(&Some(rejection));
        let may_be_late = || rejection.with.iter().any(is_ambiguous);
        ensure!(is_first || may_be_late(), Check::Verdicts, "{rejection:?} overturned a verdict");
    }
    let made = parts().filter(|(_, op)| matches!(op, Op::Create { .. })).map(|(id, _)| id);
    let mut lasting: BTreeSet<Id> = made.collect();
    for (at, op) in parts() {
        if let Op::Delete { shape } = op {
            lasting.remove(&shape.resolve(at.with_part(0)));
        }
    }
    for (id, op) in parts().filter(|(id, _)| !ambiguous.contains(&id.with_part(0))) {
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

/// Whether it is the rejection of a constraint that had been accepted. [`final_and_complete`] demands a cause for that.
fn is_overturned(history: &History, told: &Verdict) -> bool {
    let mut rulings = history.rulings.iter().map(|ruled| &ruled.ruling.verdicts);
    told.rejection.is_some()
        && rulings.any(|it| it.rejection(told.id) == told.rejection.as_ref() && !it.judges(told.id))
}

/// What a copy told its user agrees with the rulings, and an author that still runs has heard about all its own.
pub fn reported(
    history: &History,
    placed: &Placed,
    verdicts: &Verdicts,
    copy: usize,
    desk: &Desk,
) -> Checked {
    let mut heard = BTreeSet::new();
    for told in desk.verdicts.iter().filter(|told| !placed.fixed.contains(&told.id.with_part(0))) {
        let ruled = verdicts.get(&told.id);
        if is_overturned(history, told) {
            continue;
        }
        let is_own = desk.own.iter().any(|&it| history.edits[it].edit.definitions().any(|id| id == told.id));
        let agrees = ruled == Some(&told.rejection.as_ref());
        ensure!(agrees, Check::Verdicts, "c{copy} reported {told:?}, and the rejection ruled was {ruled:?}");
        // Until a fork is mended, a colleague's constraint may go out of sight and come back.
        let may_repeat = !is_own && history.has_forked();
        ensure!(heard.insert(told.id) || may_repeat, Check::Verdicts, "c{copy} reported {told:?} twice");
    }
    // An earlier run may have had the verdict on an edit from the folder, and one that was handed back has none.
    let is_owed = |&&index: &&usize| {
        desk.copy.is_some()
            && !desk.restored.contains(index)
            && desk.handed_back.iter().all(|it| it.0 != index)
    };
    for &index in desk.own.iter().filter(is_owed) {
        let mut owed = history.edits[index]
            .edit
            .parts()
            .filter(|(_, op)| op.subject().is_some_and(|(_, name)| !loft_layout::is_reserved(name)));
        let is_told = owed.all(|(id, _)| desk.verdicts.iter().any(|told| told.id == id));
        ensure!(is_told, Check::Verdicts, "c{copy} reported no verdict on its own edit {index}");
    }
    Ok(())
}
