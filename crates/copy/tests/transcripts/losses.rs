//! Who is told of a loss, by whichever way the other edit arrives.

use std::collections::BTreeMap;

use loft_layout::{Edit, Retention, Ruling, Trailing, Writer};
use loft_wire::{FeedItem, ToCopy};

use crate::script::{Script, define, set};

const DELETE_A: &str = r#"{"op":"delete","shape":"A"}"#;

fn losses(script: &mut Script) -> Vec<String> {
    script.idle_ms(1000);
    script.take_transcript().into_iter().filter(|line| line.starts_with("Over")).collect()
}

#[test]
fn an_author_hears_of_a_concurrent_override_and_not_of_a_later_edit() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.set("A.y", 1);
    script.idle_ms(10);
    let feeds = [script.colleague(&set("A.x", 2)), script.save()];
    script.receive(feeds);
    let at_once = script.colleague(&set("A.y", 2));
    script.receive([at_once]);
    script.idle_ms(1000);
    script.expect(&["send w1", "send w2", "saved #1", "saved #2", "Overridden #1 A.x"]);
}

#[test]
fn an_override_counts_however_late_it_arrives() {
    let mut script = Script::open(|_| {});
    let mut laptop = script.saved.clone();
    script.set("A.x", 1);
    script.save_and_feed();
    script.idle_ms(60_000);
    let feed = script.saved_from(&mut laptop, &set("A.x", 2));
    script.receive([feed]);
    assert_eq!(losses(&mut script), ["Overridden #1 A.x"]);
}

/// Each way to come back: by the feed, by a snapshot, and as a new run.
fn on_return(own: &str, theirs: &str, own_is_later: bool) -> [Vec<String>; 3] {
    [0, 1, 2].map(|way| {
        let mut script = Script::open(|config| config.journal = true);
        script.copy.set_online(false);
        let early = own_is_later.then(|| script.colleague(theirs));
        script.wait_ms(10);
        script.edit(own);
        script.stored();
        script.wait_ms(10);
        let feed = early.unwrap_or_else(|| script.colleague(theirs));
        script.copy.set_online(true);
        match way {
            2 => script.restart(7),
            _ => script.advance(),
        }
        match way {
            0 => script.receive([script.welcome(), feed, ToCopy::CaughtUp]),
            _ => script.serve(),
        }
        script.save_and_feed();
        losses(&mut script)
    })
}

#[test]
fn a_returning_laptop_hears_what_it_lost() {
    assert_eq!(on_return(&set("A.x", 1), &set("A.x", 2), false), [["Overridden #1 A.x"]; 3]);
    let deleted = ["Overridden #1 A.x, deleted"];
    assert_eq!(on_return(&set("A.x", 1), DELETE_A, false), [deleted, deleted, ["Overridden #1 x, deleted"]]);
}

#[test]
fn a_returning_laptop_hears_what_it_wiped() {
    assert_eq!(on_return(&set("A.x", 1), &set("A.x", 2), true), [["Overwrote #1 A.x"]; 3]);
    for own_is_later in [false, true] {
        assert_eq!(on_return(DELETE_A, &set("A.x", 2), own_is_later), [["Overwrote #1 A.x, deleted"]; 3]);
        let tie = define("c", "B.x = A.x");
        assert_eq!(on_return(DELETE_A, &tie, own_is_later), [["Overwrote #1 B.x = A.x, deleted"]; 3]);
    }
}

#[test]
fn edits_that_do_not_clash_lose_nothing() {
    for (own, theirs) in
        [(&*set("A.x", 1), &*set("A.y", 2)), (&set("A.x", 1), &set("A.x", 1)), (DELETE_A, DELETE_A)]
    {
        for own_is_later in [false, true] {
            assert_eq!(on_return(own, theirs, own_is_later), [[""; 0]; 3]);
        }
    }
}

#[test]
fn an_unsaved_edit_that_replaced_what_it_had_seen_wipes_nothing_after_a_restart() {
    let mut script = Script::open(|config| config.journal = true);
    let feed = script.colleague(&set("A.x", 2));
    script.receive([feed]);
    script.set("A.x", 1);
    script.stored();
    script.restart(7);
    script.serve();
    script.save_and_feed();
    assert_eq!((losses(&mut script), script.mm("A.x")), (Vec::new(), 1));
}

#[test]
fn a_snapshot_does_not_say_what_a_colleague_had_seen() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.save_and_feed();
    script.hang_up();
    script.colleague(&set("A.x", 2));
    script.serve();
    assert_eq!(losses(&mut script), ["Overridden #1 A.x, perhaps knowingly"]);
}

/// The colleague has moved a value of their own by way of a constraint, long ago, and is retired.
fn retire_after_a_move(script: &mut Script) -> Vec<ToCopy> {
    let edits = [&set("A.x", 5), &define("c", "A.x = B.x"), &set("B.x", 7)];
    let mut feeds = Vec::from_iter(edits.map(|edit| script.colleague(edit)));
    let retired = vec![(Writer::from_random(99), 4)];
    feeds.extend([script.judge(), script.rule(Ruling { retired, ..Ruling::default() })]);
    feeds
}

#[test]
fn old_work_of_a_writer_who_was_retired_and_has_come_back_is_not_taken_for_unseen() {
    for was_open in [true, false] {
        let mut script = if was_open { Script::open(|_| {}) } else { Script::dialling(|_| {}) };
        let feeds = retire_after_a_move(&mut script);
        if was_open {
            script.receive(feeds)
        } else {
            script.serve()
        }
        script.idle_ms(10);
        script.set("A.x", 9);
        script.save_and_feed();
        script.take_transcript();
        script.colleague(&set("B.y", 1));
        script.hang_up();
        script.serve();
        assert_eq!(losses(&mut script), [""; 0]);
    }
}

#[test]
fn work_by_a_writer_who_came_and_was_retired_while_a_copy_was_away_is_unseen() {
    for is_retired in [false, true] {
        let mut script = Script::open(|_| {});
        let feeds = [script.colleague(&define("c", "A.x = B.x")), script.judge()];
        script.receive(feeds);
        let mut apart = script.saved.clone();
        script.idle_ms(10);
        let request = loft_formats::parse_edit(&set("B.x", 7)).unwrap();
        let theirs =
            apart.author(Writer::from_random(98), script.epoch_us + script.now_us, &request).unwrap();
        script.idle_ms(10);
        script.set("A.x", 9);
        script.save_and_feed();
        script.saved.apply(&theirs.edit);
        script.batch(vec![theirs.edit.encode().into()]);
        let retired = Vec::from_iter(is_retired.then_some((theirs.edit.writer, 1)));
        script.rule(Ruling { retired, ..Ruling::default() });
        script.hang_up();
        script.serve();
        assert_eq!(losses(&mut script), ["Overwrote #1 B.x"], "{is_retired}");
    }
}

/// The losses before and after the correction that takes `A.x` from 100 to 850. Each run of edits is own, or made apart.
fn around_a_correction(runs: &[(bool, &[String])]) -> [Vec<String>; 2] {
    let mut script = Script::open(|_| {});
    let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
    script.receive(feeds);
    let (mut apart, mut trailing) = (script.saved.clone(), Trailing::rebase(script.saved.clone()));
    let mut feeds = Vec::new();
    for (is_own, edit) in runs.iter().flat_map(|(is_own, edits)| edits.iter().map(move |it| (*is_own, it))) {
        script.idle_ms(10);
        if is_own { script.edit(edit) } else { feeds.push(script.saved_from(&mut apart, edit)) }
    }
    feeds.push(script.save());
    for feed in feeds {
        let ToCopy::Feed(items) = &feed else { unreachable!() };
        let FeedItem::Batch { edits, .. } = &items[0] else { unreachable!() };
        edits.iter().for_each(|edit| trailing.add(Edit::decode(edit).unwrap()));
        script.queue([feed]);
    }
    let before = losses(&mut script);
    assert_eq!(script.mm("A.x"), 100);
    let cut = trailing.cut(script.epoch_us + script.now_us, Some(Retention::ALL), &mut BTreeMap::new());
    let ruling = script.rule(Ruling { corrections: cut.unwrap().corrections, ..Ruling::default() });
    script.receive([ruling]);
    assert_eq!(script.mm("A.x"), 850);
    [before, losses(&mut script)]
}

#[test]
fn both_hear_of_a_value_that_a_correction_moves_once_its_constraint_is_gone() {
    let edits = [[set("A.x", 100)], [set("B.x", 900)], [r#"{"op":"remove","constraint":"c"}"#.to_owned()]];
    for (has_won, told) in [(true, "Overwrote #1 A.x"), (false, "Overridden #1 A.x")] {
        let runs = [(!has_won, &edits[0][..]), (has_won, &edits[1]), (!has_won, &edits[2])];
        assert_eq!(around_a_correction(&runs), [vec![], vec![told]]);
    }
}

#[test]
fn a_value_that_its_own_author_had_replaced_is_not_lost() {
    let mut script = Script::open(|_| {});
    let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
    script.receive(feeds);
    let mut apart = script.saved.clone();
    let edits = [set("B.x", 1), set("B.x", 2), set("A.x", 3)];
    let feeds = edits.map(|edit| script.saved_from(&mut apart, &edit));
    script.idle_ms(10);
    script.set("A.x", 9);
    script.receive(feeds);
    assert_eq!(losses(&mut script), ["Overwrote #1 A.x"]);
}

#[test]
fn a_loss_is_not_told_again_at_each_reload_while_its_edit_is_unsaved() {
    let (tie, first, second) = (define("c", "B.x = A.x"), set("A.x", 1), set("A.x", 2));
    let clashes =
        [(DELETE_A, &*tie), (&tie, DELETE_A), (DELETE_A, &second), (&first, DELETE_A), (&first, &second)];
    let ways = [(false, false), (false, true), (true, false), (true, true)];
    for ((own, theirs), (own_is_later, lists_losses)) in
        clashes.into_iter().flat_map(|it| ways.map(|way| (it, way)))
    {
        let mut script = Script::open(|_| {});
        script.lists_losses = lists_losses;
        let early = own_is_later.then(|| script.colleague(theirs));
        script.idle_ms(10);
        script.edit(own);
        script.idle_ms(10);
        let feed = early.unwrap_or_else(|| script.colleague(theirs));
        script.receive([feed]);
        let told = [(); 3].map(|()| {
            script.colleague(&set("B.y", 1));
            script.hang_up();
            script.serve();
            script.take_transcript().iter().filter(|line| line.starts_with("Over")).count()
        });
        assert_eq!(told, [1, 0, 0], "{own} {theirs} {own_is_later}");
    }
}

#[test]
fn a_value_that_its_author_had_moved_is_not_lost_when_it_shows_until_a_correction() {
    let moves = [set("A.x", 100), set("B.x", 900)];
    let removal = [r#"{"op":"remove","constraint":"c"}"#.to_owned()];
    assert_eq!(around_a_correction(&[(true, &moves), (false, &removal)]), [[""; 0]; 2]);
    assert_eq!(around_a_correction(&[(false, &moves), (true, &removal)]), [[""; 0]; 2]);
}

#[test]
fn a_value_that_its_author_had_moved_by_a_constraint_that_is_gone_here_is_not_lost() {
    let mut script = Script::open(|_| {});
    let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
    script.receive(feeds);
    let mut apart = script.saved.clone();
    let feeds = [set("B.x", 1), set("A.x", 2)].map(|edit| script.saved_from(&mut apart, &edit));
    script.idle_ms(10);
    script.edit(r#"{"op":"remove","constraint":"c"}"#);
    script.set("B.x", 9);
    script.receive(feeds);
    assert_eq!(losses(&mut script), [""; 0]);
}

#[test]
fn a_winner_hears_of_a_value_that_falls_when_its_waiting_definition_is_accepted() {
    let mut script = Script::open(|_| {});
    let mut apart = script.saved.clone();
    let theirs = [define("theirs", "A.x = B.x + 1"), set("A.x", 100)];
    let theirs = theirs.map(|it| loft_formats::parse_edit(&it).unwrap());
    let theirs = theirs.map(|it| apart.author(Writer::from_random(98), script.epoch_us, &it).unwrap().edit);
    script.idle_ms(10);
    script.edit(&define("own", "A.x = B.x + 3"));
    script.save_and_feed();
    let verdicts = script.saved.judge(&[]).unwrap();
    theirs.iter().for_each(|edit| _ = script.saved.apply(edit));
    let feed = script.batch(theirs.map(|it| it.encode().into()).into());
    script.receive([feed]);
    assert_eq!((losses(&mut script), script.mm("A.x")), (Vec::new(), 100));
    let ruling = script.rule(Ruling { verdicts, ..Ruling::default() });
    script.receive([ruling]);
    assert_eq!((losses(&mut script), script.mm("A.x")), (vec!["Overwrote A.x".into()], 3));
}

/// A known issue. The removal frees the value, so the definition moves one that shows.
#[test]
#[should_panic(expected = "it is called lost")]
fn a_value_that_its_author_had_moved_is_not_lost_to_a_colleague_who_frees_it_and_ties_it() {
    let mut script = Script::open(|_| {});
    let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
    script.receive(feeds);
    let mut apart = script.saved.clone();
    script.set("B.x", 1);
    script.idle_ms(10);
    let theirs = [r#"{"op":"remove","constraint":"c"}"#.into(), define("d", "B.x = A.x + 3")];
    let feeds = theirs.map(|edit| script.saved_from(&mut apart, &edit));
    script.idle_ms(10);
    script.set("A.x", 9);
    script.receive(feeds);
    assert!(losses(&mut script).iter().all(|it| !it.contains("B.x")), "it is called lost");
}

fn with_journal() -> Script {
    let mut script = Script::open(|config| config.journal = true);
    script.lists_losses = true;
    script
}

/// Ends the run, and starts the next from its journal and keepsake.
fn reopen(script: &mut Script, seed: u64) {
    let keepsake = script.copy.keepsake();
    script.restart(seed);
    script.serve();
    script.copy.inherit(&keepsake).unwrap();
    script.copy.report_unheard();
    script.advance();
}

#[test]
fn a_value_that_an_own_edit_moves_by_an_unseen_constraint_is_lost_in_the_next_run_too() {
    for (is_seen, expected) in [(false, &["Overridden #1 A.x"][..]), (true, &[])] {
        let mut script = with_journal();
        let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
        script.receive(feeds.into_iter().filter(|_| is_seen));
        script.idle_ms(10);
        script.copy.set_online(false);
        for (attribute, mm) in [("A.x", 100), ("B.x", 900)] {
            script.set(attribute, mm);
            script.stored();
        }
        reopen(&mut script, 7);
        assert_eq!(losses(&mut script), expected);
        script.hang_up();
        script.serve();
        assert_eq!(losses(&mut script), [""; 0], "it is told once");
    }
}

#[test]
fn a_winner_whose_edit_comes_from_the_journal_hears_of_what_a_correction_moves() {
    let mut script = with_journal();
    let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
    script.receive(feeds);
    let (mut apart, mut trailing) = (script.saved.clone(), Trailing::rebase(script.saved.clone()));
    script.idle_ms(10);
    let first = script.saved_from(&mut apart, &set("A.x", 100));
    script.idle_ms(10);
    script.set("B.x", 900);
    script.stored();
    script.idle_ms(10);
    let removal = script.saved_from(&mut apart, r#"{"op":"remove","constraint":"c"}"#);
    reopen(&mut script, 7);
    let own = script.save();
    for feed in [&first, &removal, &own] {
        let ToCopy::Feed(items) = feed else { unreachable!() };
        let FeedItem::Batch { edits, .. } = &items[0] else { unreachable!() };
        trailing.add(Edit::decode(&edits[0]).unwrap());
    }
    script.receive([own]);
    assert_eq!((losses(&mut script), script.mm("A.x")), (Vec::new(), 100));
    let cut = trailing.cut(script.epoch_us + script.now_us, Some(Retention::ALL), &mut BTreeMap::new());
    let ruling = script.rule(Ruling { corrections: cut.unwrap().corrections, ..Ruling::default() });
    script.receive([ruling]);
    assert_eq!((losses(&mut script), script.mm("A.x")), (vec!["Overwrote #1 A.x".into()], 850));
}

#[test]
fn a_value_that_its_author_had_moved_is_not_lost_at_a_reload_or_the_next_opening() {
    for is_fed in [true, false] {
        let mut script = with_journal();
        let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
        script.receive(feeds);
        let mut apart = script.saved.clone();
        let feeds = [set("A.x", 100), set("B.x", 900)].map(|edit| script.saved_from(&mut apart, &edit));
        script.idle_ms(10);
        script.set("A.x", 7);
        script.stored();
        script.idle_ms(10);
        let own = script.save();
        if is_fed {
            script.receive(feeds.into_iter().chain([own]));
        } else {
            script.hang_up();
            script.serve();
        }
        assert_eq!(losses(&mut script), ["Overwrote #1 B.x"], "{is_fed}");
        script.journal.clear();
        reopen(&mut script, 7);
        assert_eq!(losses(&mut script), [""; 0], "{is_fed}");
    }
}

#[test]
fn a_rejection_is_told_to_the_next_run_though_the_loss_of_its_definition_was_told() {
    let mut script = with_journal();
    script.edit(&define("t", "A.y = B.y"));
    script.stored();
    let feeds = [script.colleague(DELETE_A), script.save()];
    script.receive(feeds);
    assert_eq!(losses(&mut script).len(), 1);
    script.judge();
    script.journal.clear();
    for (seed, times) in [(7, 1), (8, 0)] {
        reopen(&mut script, seed);
        let told = script.take_transcript();
        assert_eq!(told.iter().filter(|it| it.ends_with("t: missing")).count(), times, "{told:?}");
    }
}
