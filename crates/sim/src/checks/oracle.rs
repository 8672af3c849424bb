//! The promise of settlement: the layout at rest is that of the saved edits, applied one at a time in priority order.
//!
//! The replay works out every keep itself with the reference solver, and takes only the verdicts from the cluster.
//! Edits that were older than the servers could go back are
//! replayed under the last resort, which must have its cause.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt::Write;

use loft_layout::model::{self, Picture, Twins};
use loft_layout::{Belated, Edit, Layout};
use loft_server::Config;
use loft_wire::Level;

use super::claims::Placed;
use super::convergence::difference;
use super::{Check, Checked, ensure, forks};
use crate::Tally;
use crate::history::{Edits, History, Ruled};
use crate::scenario::TINY_WINDOW_BYTES;

/// More than servers keep with an edit of what it displaced.
const MOST_NOTED_BYTES: u64 = 1_000;

/// Returns how twins' edits were settled.
pub fn settled(history: &History, placed: &Placed, at_rest: &Layout, tally: &mut Tally) -> Checked<Twins> {
    let kept = &history.saved;
    let counted: u64 = history.rulings.iter().map(|ruled| ruled.decision.overdue).sum();
    let found = model::observe(at_rest);
    let edits: Vec<_> = kept.ones().map(|edit| history.edits[edit].edit.clone()).collect();
    if forks::orders(edits.clone()).nth(1).is_some() {
        tally.check("equals the replay, where twins' edits had one time");
    }
    let (replayed, twins) = replay(history, placed, &edits, &history.rulings, &belated(history), &found);
    tally.check(match history.rulings.iter().any(|ruled| !ruled.ruling.belated.is_empty()) {
        true => "equals the replay, with edits under the last resort",
        false if counted > 0 => "equals the replay, with overdue edits",
        false => "equals the replay, with nothing overdue",
    });
    equal("the layout at rest", &found, "the replay in priority order", &replayed)?;
    let missed = missed_their_cut(history).intersection(kept).count() as u64;
    ensure!(missed <= counted, Check::Settlement, "{missed} edits missed their cut; {counted} were counted");
    Ok(twins)
}

/// Each edit that was settled under the last resort, with the word of that.
pub fn belated(history: &History) -> Vec<(&Edit, &Belated)> {
    let words = history.rulings.iter().flat_map(|ruled| &ruled.ruling.belated);
    words.flat_map(|all| each_of(history, all).map(move |edit| (edit, all))).collect()
}

/// Some edits in priority order. Where twins leave a choice, it is the one that is nearest to what was found.
pub fn replay(
    history: &History,
    placed: &Placed,
    edits: &[Edit],
    rulings: &[Ruled],
    belated: &[(&Edit, &Belated)],
    found: &Picture,
) -> (Picture, Twins) {
    let rulings: Vec<_> = rulings.iter().map(|ruled| ruled.ruling.clone()).collect();
    let word_of = |edit: &Edit| belated.iter().find(|it| it.0 == edit).map(|it| it.1);
    let had_level_7 = history
        .rulings
        .iter()
        .any(|it| it.decision.cut.as_ref().is_some_and(|cut| cut.level < Level::PLAIN_UNDOS));
    let choices = |matters: bool| [false].into_iter().chain((had_level_7 && matters).then_some(true));
    let rules = Vec::from_iter(choices(!placed.moved.is_empty()).flat_map(|buries_whole| {
        choices(!placed.fixed.is_empty()).flat_map(move |first_keeps| {
            let twins = move |ended| Twins { fixed: placed.fixed.clone(), ended, first_keeps, buries_whole };
            BTreeSet::from(placed.ended.clone()).into_iter().map(twins)
        })
    }));
    let replays =
        rules.iter().flat_map(|twins| forks::orders(edits.to_vec()).map(move |edits| (edits, twins)));
    let replays = replays.map(|(edits, twins)| {
        (model::replay_placing(&Layout::new(), &edits, &rulings, twins, word_of), twins.clone())
    });
    let replayed = replays.clone().find(|it| it.0 == *found);
    replayed.or_else(|| replays.min_by_key(|it| compare(found, &it.0).len())).expect("there is an order")
}

/// A ruling names a stretch of a writer's time. After a fork, that also has edits of another side, which came sooner or later.
fn each_of<'a>(history: &'a History, all: &Belated) -> impl Iterator<Item = &'a Edit> + use<'a> {
    let is_earlier =
        |ruled: &&Ruled| ruled.decision.cut.as_ref().is_some_and(|cut| cut.bound_us < all.cut_us);
    let earlier = history.rulings.iter().rfind(is_earlier);
    let is_own = |ruled: &&Ruled| ruled.decision.cut.as_ref().is_some_and(|cut| cut.bound_us >= all.cut_us);
    let own = history.rulings.iter().find(is_own);
    let in_stretch = |&(&index, _): &(&usize, &u64)| {
        let edit = &history.edits[index].edit;
        edit.writer == all.writer
            && (all.first_us..=all.last_us).contains(&edit.time)
            && earlier.is_none_or(|it| !it.cut.contains(index))
            && own.is_none_or(|it| it.cut.contains(index))
    };
    let came = history.batched_us.iter().filter(in_stretch);
    let mut came: Vec<_> = came.map(|(&index, &came_us)| (came_us, &history.edits[index].edit)).collect();
    came.sort_by_key(|&(came_us, _)| Reverse(came_us));
    let first = came.iter().position(|(_, edit)| edit.time == all.first_us).unwrap_or(0);
    let since_us = came.get(first.max(all.edits as usize - 1)).map_or(0, |it| it.0);
    came.into_iter().filter(move |&(came_us, _)| came_us >= since_us).map(|(_, edit)| edit)
}

/// The last resort is only for edits from before a past that had filled its budget.
pub fn last_resort_had_cause(history: &History) -> Checked {
    let (mut least_bytes, mut past) = (u64::MAX, Edits::new());
    for Ruled { decision, ruling, cut, .. } in &history.rulings {
        past.union_with(cut);
        if let Some(cut) = &decision.cut {
            least_bytes = least_bytes.min(cut.retention.map_or(0, |retention| retention.total_bytes));
        }
        for belated in &ruling.belated {
            let all = past.ones().map(|it| history.edits[it].bytes.len() as u64 + MOST_NOTED_BYTES);
            let has_cause = all.sum::<u64>() > least_bytes;
            ensure!(
                has_cause && belated.last_us <= belated.at_us,
                Check::Settlement,
                "ruling {} has {belated:?}, which servers could go back for",
                decision.number
            );
        }
    }
    Ok(())
}

/// Whether some cut had one of these edits and not all, by when the past had filled its budget.
pub fn may_have_dropped_one(history: &History, edits: &[usize]) -> bool {
    let (mut least_bytes, mut past) = (u64::MAX, Edits::new());
    history.rulings.iter().any(|Ruled { decision, cut, .. }| {
        let held = edits.iter().filter(|&&edit| past.contains(edit)).count();
        past.union_with(cut);
        if let Some(cut) = &decision.cut {
            least_bytes = least_bytes.min(cut.retention.map_or(0, |retention| retention.total_bytes));
        }
        let all = past.ones().map(|it| history.edits[it].bytes.len() as u64 + MOST_NOTED_BYTES);
        (1..edits.len()).contains(&held) && all.sum::<u64>() > least_bytes
    })
}

/// Whether some of these edits of one time were belated, and not all. The others had then left the past, if only between two
/// steps of one cut.
pub fn is_one_belated(history: &History, edits: &[Edit]) -> bool {
    let all = history.rulings.iter().flat_map(|ruled| &ruled.ruling.belated);
    let belated = Vec::from_iter(all.flat_map(|it| each_of(history, it)));
    (1..edits.len()).contains(&edits.iter().filter(|it| belated.contains(it)).count())
}

/// An overdue edit may cost a replay, so none may be so without a cause. In a calm run, the only one is a cut that a `sync`
/// or a release asked for while the edit was on its way. A window of a few hundred bytes can also choke the links, and keep an edit
/// from its batch for longer than the grace period. So can a laptop that is taken `offline` on purpose.
pub fn nothing_overdue(history: &History, config: &Config, offline: &[usize]) -> Checked {
    let (hurried, asked) = (history.hurried_us.len(), history.syncs_sent);
    ensure!(hurried <= asked, Check::Settlement, "{hurried} cuts were hurried for {asked} syncs");
    let is_an_edits = |&time_us: &u64| history.saved.ones().any(|it| history.edits[it].edit.time == time_us);
    let is_least = |&bound_us: &u64| {
        history
            .rulings
            .iter()
            .any(|ruled| ruled.decision.cut.as_ref().is_some_and(|it| it.bound_us + 1 == bound_us))
    };
    let too_far =
        history.hurried_us.iter().chain(&history.full_cuts_us).find(|it| !is_an_edits(it) && !is_least(it));
    ensure!(too_far.is_none(), Check::Settlement, "no sync needed a cut up to {too_far:?}");
    let bounds_us = history.rulings.iter().filter_map(|ruled| Some(ruled.decision.cut.as_ref()?.bound_us));
    let was_hurried = |&edit: &usize| {
        let passing_us = bounds_us.clone().find(|&bound_us| history.edits[edit].edit.time <= bound_us);
        passing_us.is_some_and(|it| history.hurried_us.contains(&it) || history.full_cuts_us.contains(&it))
    };
    let is_late = |edit: usize| history.batched_us[&edit] > history.edits[edit].edit.time + config.grace_us;
    let was_kept_back =
        |edit: usize| (config.window_bytes <= TINY_WINDOW_BYTES || offline.contains(&edit)) && is_late(edit);
    let missed = missed_their_cut(history);
    let unexcused = Vec::from_iter(missed.ones().filter(|it| !was_hurried(it) && !was_kept_back(*it)));
    ensure!(unexcused.is_empty(), Check::Settlement, "edits {unexcused:?} missed their cuts in a calm run");

    // A ruling only counts those of the cuts that it releases. The rest of its count have missed a step, as only a late one can.
    let mut earlier = Edits::new();
    for Ruled { decision, released, .. } in &history.rulings {
        let (whole, rest): (Vec<_>, Vec<_>) =
            released.difference(&earlier).partition(|&it| missed.contains(it));
        let late = Vec::from_iter(rest.into_iter().filter(|&it| is_late(it)));
        let in_steps = decision.overdue.saturating_sub(whole.len() as u64);
        ensure!(
            in_steps == 0 || in_steps <= late.len() as u64 && late.iter().all(|&it| was_kept_back(it)),
            Check::Settlement,
            "{in_steps} edits missed their steps in a calm run, by ruling {}, and {late:?} were late",
            decision.number
        );
        earlier.union_with(released);
    }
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
        let first = history
            .rulings
            .iter()
            .find(|ruled| ruled.decision.cut.as_ref().is_some_and(|cut| passed(cut.bound_us)));
        first.is_some_and(|ruled| !ruled.cut.contains(edit))
    };
    history.saved.ones().filter(missed).collect()
}

pub fn equal(name: &str, found: &Picture, other_name: &str, expected: &Picture) -> Checked {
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
        picture.checks.iter().for_each(|(id, shapes)| _ = writeln!(text, "{id:?} checks {shapes:?}"));
        picture.hidden.iter().for_each(|id| _ = writeln!(text, "{id:?} is hidden"));
        picture.posts.iter().for_each(|(id, post)| _ = writeln!(text, "{id:?} is {post:?}"));
        text
    };
    difference(&lines(found), &lines(expected))
}

#[cfg(test)]
mod tests {
    use loft_layout::Request;

    use super::*;
    use crate::queue::SECOND;
    use crate::world::World;

    #[test]
    fn an_excused_edit_that_was_in_time_does_not_cover_for_one_that_was_overdue() -> Checked {
        let options = crate::Options::default();
        let mut worlds = (0..1_000).map(|seed| World::new(seed, &options));
        let mut world = worlds.find(|it| it.scenario.servers() == 1 && it.scenario.is_calm()).unwrap();
        let config = &mut world.scenario.server;
        (world.storming, config.grace_us, config.window_bytes) = (false, SECOND, 2 * TINY_WINDOW_BYTES);
        world.create_nodes()?;
        let [laptop, desk] = [world.open_copy(0, None, None)?, world.open_copy(0, None, None)?];
        world.run_for(3 * SECOND)?;
        // Only the second time does a cut pass the laptop's edit.
        for away_us in [SECOND / 10, 4 * SECOND] {
            world.set_online(laptop, false)?;
            for (copy, wait_us) in [(laptop, 2 * SECOND), (desk, away_us)] {
                let shape = format!("S{}", world.history.edits.len());
                world.edit(copy, &Request::Create { shape, kind: "box".into(), values: Vec::new() })?;
                world.run_for(wait_us)?;
            }
            world.set_online(laptop, true)?;
            world.run_for(4 * SECOND)?;
        }
        let check = |offline| nothing_overdue(&world.history, &world.scenario.server, offline);
        assert_eq!(check(&[0]).unwrap_err().message, "edits [2] missed their cuts in a calm run");
        check(&[0, 2])
    }
}
