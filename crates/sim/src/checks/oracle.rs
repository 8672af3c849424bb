//! The promise of settlement: the layout at rest is that of the saved edits, applied one at a time in priority order.
//!
//! The replay works out every keep itself with the reference solver, and takes only the verdicts from the cluster.
//! An overdue edit gives up that promise for values. The shapes and constraints must still be the replay's, and the
//! values those of the servers' trailing copies.

use std::fmt::Write;

use loft_layout::Layout;
use loft_layout::model::{self, Picture};

use super::convergence::difference;
use super::{Check, Checked, ensure, forks};
use crate::Tally;
use crate::history::{Edits, History};

pub fn settled(history: &History, kept: &Edits, at_rest: &Layout, tally: &mut Tally) -> Checked {
    let edits: Vec<_> = kept.ones().map(|edit| history.edits[edit].edit.clone()).collect();
    let rulings: Vec<_> = history.rulings.iter().map(|ruled| ruled.ruling.clone()).collect();
    let (found, replayed) = (model::observe(at_rest), model::replay(&edits, &rulings));
    let counted: u64 = history.rulings.iter().map(|ruled| ruled.decision.overdue).sum();
    let rebased = history.has_rebased();
    if counted == 0 && !rebased {
        tally.check("nothing overdue: equals the replay exactly");
        equal("the layout at rest", &found, "the replay in priority order", &replayed)?;
    } else if rebased && history.has_forked() {
        // The live layout that was taken as settled may have merged a patch from the other side of a fork.
        tally.path("rebased after a fork");
        forks::others_were_spared(history, &found, &rulings)?;
    } else {
        tally.check("something overdue: has the replay's structure");
        let same = found.values.keys().eq(replayed.values.keys())
            && found.computes.keys().eq(replayed.computes.keys());
        ensure!(
            same,
            Check::Settlement,
            "the shapes or constraints are not the replay's: {}",
            compare(&found, &replayed)
        );
    }
    let missed = missed_their_cut(history).intersection_count(kept) as u64;
    ensure!(
        rebased || missed <= counted,
        Check::Settlement,
        "{missed} edits missed their cut; {counted} were counted"
    );
    Ok(())
}

/// Counting an edit as overdue excuses it from the exact comparison, so that must not happen without a cause.
pub fn nothing_overdue(history: &History) -> Checked {
    let overdue =
        history.rulings.iter().find(|ruled| ruled.decision.overdue > 0).map(|ruled| ruled.decision.number);
    ensure!(overdue.is_none(), Check::Settlement, "ruling {overdue:?} counts overdue edits in a calm run");
    Ok(())
}

/// Corrections have brought the layout into line with a server's trailing copy.
pub fn follows_trailing(server: usize, trailing: &Layout, at_rest: &Layout) -> Checked {
    equal(
        "the layout at rest",
        &model::observe(at_rest),
        &format!("s{server}'s trailing copy"),
        &model::observe(trailing),
    )
}

/// The saved edits that some cut's bound had passed before any cut held them.
fn missed_their_cut(history: &History) -> Edits {
    let missed = |&edit: &usize| {
        let passed = |bound_us| history.edits[edit].edit.time <= bound_us;
        let first =
            history.rulings.iter().find(|ruled| ruled.decision.cut.is_some_and(|cut| passed(cut.bound_us)));
        first.is_some_and(|ruled| !ruled.cut.contains(edit))
    };
    history.saved.ones().filter(missed).collect()
}

fn equal(name: &str, found: &Picture, other_name: &str, expected: &Picture) -> Checked {
    ensure!(
        found == expected,
        Check::Settlement,
        "{name} differs from {other_name}: {}",
        compare(found, expected)
    );
    Ok(())
}

fn compare(found: &Picture, expected: &Picture) -> String {
    let lines = |picture: &Picture| {
        let mut text = String::new();
        picture.values.iter().for_each(|(place, value)| _ = writeln!(text, "{place:?} = {value:?}"));
        picture.computes.iter().for_each(|(id, place)| _ = writeln!(text, "{id:?} computes {place:?}"));
        text
    };
    difference(&lines(found), &lines(expected))
}
