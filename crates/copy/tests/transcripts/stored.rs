//! Opening from a stored copy.

use loft_copy::{Owner, StoredCopy};
use loft_layout::Edit;
use loft_wire::{Level, Position, ToCopy};

use crate::script::{HOUR_US, STREAM, Script, set};
use crate::twins::create;

/// A run that has stored the layout, and has then saved a move of a colleague's new shape.
pub fn worked() -> Script {
    let mut script = Script::dialling(|_| {});
    script.resume("yard", 1);
    script.serve();
    let feed = script.colleague(r#"{"op":"create","shape":"C","kind":"box"}"#);
    script.receive([feed]);
    script.set("C.x", 7);
    script.stored();
    script.save_and_feed();
    script.idle_ms(1_100);
    script.stored();
    assert_eq!(script.journal, []);
    script
}

/// Starts a run that no node answers, and returns what it then says.
pub fn open_apart(script: &mut Script, seed: u64) -> Vec<String> {
    script.resume("yard", seed);
    (0..3).for_each(|_| script.hang_up());
    let is_about_nodes = |line: &String| line.starts_with("dial") || line.starts_with("left");
    script.take_transcript().into_iter().filter(|line| !is_about_nodes(line)).collect()
}

#[test]
fn online_it_takes_only_the_feed_since_and_is_checked_at_the_first_digest() {
    let mut script = worked();
    let (stored, feed) = (script.vector.clone(), script.colleague(&set("A.x", 3)));
    script.resume("yard", 2);
    assert_eq!(script.hello.as_ref().unwrap().have, Some(stored));
    script.receive([script.welcome(), feed]);
    script.expect(&["dial A for x"]);
    script.receive([ToCopy::CaughtUp]);
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
    script.receive([ToCopy::Mark { id: 1, slice: None }, ToCopy::Digest { id: 1, digest: [0; 32] }]);
    assert_eq!(script.take_transcript()[..3], ["ready", "connected", "digest differs"]);
    script.serve();
    assert_eq!(script.pieces.len(), 1);
}

#[test]
fn apart_it_has_its_saved_and_unsaved_edits_and_dates_new_ones_by_the_time_away() {
    let mut script = worked();
    script.set("B.x", 8);
    script.stored();
    script.now_us += 9 * HOUR_US;
    assert_eq!(open_apart(&mut script, 2), ["opens apart", "ready"]);
    assert_eq!([script.mm("C.x"), script.mm("B.x")], [7, 8]);
    let made_us = script.epoch_us + script.now_us;
    script.set("A.x", 9);
    script.stored();
    script.wait_ms(20);
    assert!(script.hello.as_ref().unwrap().have.is_some());
    script.serve();
    assert_eq!(Edit::decode(&script.sent[1]).unwrap().time, made_us);
    script.save_and_feed();
    assert_eq!((script.copy.unsaved(), script.copy.layout().digest()), (0, script.saved.digest()));
}

#[test]
fn an_edit_that_was_acknowledged_and_never_fed_outlives_the_journal() {
    let mut script = worked();
    save_unfed(&mut script, "B.x");
    assert_eq!(script.journal, []);
    open_apart(&mut script, 2);
    assert_eq!((script.mm("B.x"), script.copy.unsaved()), (8, 0));
    script.wait_ms(20);
    assert_eq!(script.hello.as_ref().unwrap().needs.get(STREAM), script.vector.get(STREAM));
}

#[test]
fn a_run_that_opens_apart_knows_the_level_that_the_last_one_heard() {
    for level in [Level::NEWEST.lowest_spoken(), Level::NEWEST] {
        let mut script = worked();
        let feed = script.colleague(&set("A.x", 3));
        script.receive([ToCopy::Level(level), feed]);
        script.idle_ms(2_100);
        open_apart(&mut script, 2);
        assert_eq!(script.copy.level(), level);
    }
}

#[test]
fn silent_nodes_are_waited_for_only_so_long() {
    let mut script = worked();
    script.resume("yard", 2);
    script.wait_ms(3_000);
    assert_eq!(script.mm("C.x"), 7);
}

#[test]
fn any_damage_leaves_an_earlier_state_or_none_and_edits_that_rest_on_more_are_set_aside() {
    let mut script = worked();
    script.set("C.y", 8);
    script.stored();
    let (pieces, journal) = (script.pieces.clone(), script.journal.clone());
    let mut outcomes = std::collections::BTreeSet::new();
    for (place, piece) in pieces.iter().enumerate() {
        for at in 0..piece.len() {
            let mut damaged = piece.to_vec();
            damaged[at] ^= 1;
            (script.pieces, script.journal) = (pieces.clone(), journal.clone());
            script.pieces[place] = damaged.into();
            open_apart(&mut script, 2);
            let outcome = (script.copy.is_ready(), script.copy.edits_aside());
            assert!(outcome != (true, 0) || [script.mm("C.x"), script.mm("C.y")] == [7, 8]);
            assert_eq!((script.copy.unsaved(), &script.journal[0].edits), (1, &journal[0].edits));
            outcomes.insert(outcome);
        }
    }
    assert!(outcomes.contains(&(false, 0)) && outcomes.contains(&(true, 1)), "{outcomes:?}");
}

#[test]
fn damage_to_the_feed_that_came_with_the_snapshot_hides_no_edit_of_the_journal() {
    let mut script = worked();
    script.set("C.y", 8);
    script.stored();
    let (journal, snapshot, feed) = (script.journal.clone(), script.snapshot(), script.save());
    script.receive([vec![snapshot, feed], script.reached(), vec![ToCopy::CaughtUp]].concat());
    let [piece] = &script.pieces[..] else { panic!("the snapshot has replaced all") };
    (script.pieces, script.journal) = (vec![piece.slice(..piece.len() - 1)], journal);
    open_apart(&mut script, 2);
    assert_eq!((script.copy.is_ready(), script.copy.unsaved()), (false, 1));
}

#[test]
fn another_clusters_is_not_used() {
    let mut script = worked();
    script.resume("restored from a backup", 2);
    script.expect(&["dial A for x, wanting a snapshot"]);
    script.wait_ms(10_000);
    assert!(!script.copy.is_ready());
}

#[test]
fn one_that_is_ahead_of_a_cluster_which_has_gone_back_is_replaced() {
    let (mut script, older) = (worked(), Script::dialling(|_| {}));
    (script.saved, script.vector) = (older.saved, older.vector);
    script.resume("yard", 2);
    script.idle_ms(200);
    assert_eq!(script.take_transcript().last().unwrap(), "dial B for x, wanting a snapshot");
    script.serve();
    open_apart(&mut script, 3);
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
}

#[test]
fn it_is_erased_when_a_node_says_so() {
    let mut script = worked();
    script.resume("yard", 2);
    script.receive([ToCopy::KeepNothing]);
    script.serve();
    script.set("A.x", 1);
    script.stored();
    script.save_and_feed();
    script.idle_ms(3_000);
    assert!(script.pieces.is_empty());
}

/// Saves an edit that is never fed, and has the journal drop it.
fn save_unfed(script: &mut Script, attribute: &str) {
    script.set(attribute, 8);
    script.stored();
    acknowledge(script);
}

fn acknowledge(script: &mut Script) {
    let prints = vec![loft_wire::print(&script.sent[0])];
    script.save();
    let at = Position { stream: STREAM, seq: script.vector.get(STREAM) };
    script.receive([ToCopy::Saved { at, prints }]);
    script.copy.tidy_journal();
    script.advance();
    script.stored();
}

#[test]
fn edits_that_were_never_fed_stay_though_another_tab_replaces_the_store() {
    let mut script = worked();
    let others = script.pieces.concat();
    for attribute in ["B.x", "B.y", "B.w"] {
        script.replace_stored(others.clone().into());
        save_unfed(&mut script, attribute);
    }
    open_apart(&mut script, 2);
    assert_eq!([script.mm("B.x"), script.mm("B.y"), script.mm("B.w")], [8, 8, 8]);
}

#[test]
fn an_edit_stays_though_the_other_tabs_server_lacks_what_it_rests_on() {
    let mut script = worked();
    script.insists = true;
    let others = script.pieces.concat();
    let feed = script.colleague(&set("A.x", 5));
    script.receive([feed]);
    save_unfed(&mut script, "B.x");
    script.replace_stored(others.into());
    open_apart(&mut script, 2);
    assert_eq!(script.mm("B.x"), 8, "this tab saved it");
}

#[test]
fn none_of_them_shows_without_the_one_before_it_whatever_piece_is_missing() {
    let mut script = worked();
    save_unfed(&mut script, "B.x");
    save_unfed(&mut script, "B.y");
    let (pieces, mut outcomes) = (script.pieces.clone(), std::collections::BTreeSet::new());
    for place in 1..pieces.len() {
        script.pieces.clone_from(&pieces);
        script.pieces.remove(place);
        open_apart(&mut script, 2);
        outcomes.insert([script.mm("B.x") == 8, script.mm("B.y") == 8]);
    }
    assert_eq!(outcomes, [[false, false], [true, false]].into());
}

/// From seed 1700000899.
#[test]
fn nodes_that_lack_its_past_and_then_die_take_no_saved_edit_from_a_copy_that_opens_apart() {
    let mut script = worked();
    script.set("C.y", 8);
    script.stored();
    script.save_and_feed();
    script.resume("yard", 2);
    while script.hello.as_ref().unwrap().needs != Default::default() {
        script.idle_ms(10);
    }
    script.wait_ms(10_000);
    assert!(script.take_transcript().contains(&"opens apart".into()));
    assert_eq!((script.mm("C.y"), script.copy.edits_aside()), (8, 0));
}

/// A journal that has an edit of B.x, and a stored copy in which B.x has been written again since. The servers have
/// that edit, or else a twin's of the same number and time.
fn overwritten(has_twin: bool) -> Script {
    let mut script = worked();
    let mut twin = script.copy.clone();
    script.set("B.x", 8);
    script.stored();
    let journal = script.journal.clone();
    if has_twin {
        let request = loft_formats::parse_edit(&set("A.x", 9)).unwrap();
        script.sent = vec![twin.edit(script.now_us, &request).unwrap().edit];
    }
    let feed = [script.save(), script.colleague(&set("B.x", 10))];
    // Another tab stores all that.
    script.journal.clear();
    script.resume("yard", 2);
    script.receive([&[script.welcome()], &feed[..], &[ToCopy::CaughtUp]].concat());
    script.journal = journal;
    script
}

#[test]
fn a_fold_still_tells_an_own_edit_from_a_twins_of_the_same_number_and_time() {
    for has_twin in [false, true] {
        let mut script = overwritten(has_twin);
        let stored = StoredCopy::read(Owner::new("yard", "main", "secret"), &script.pieces);
        script.pieces = vec![stored.unwrap().fold().unwrap().entries];
        assert_eq!(open_apart(&mut script, 3).contains(&"saved #1".into()), !has_twin);
    }
}

#[test]
fn another_tabs_snapshot_cannot_tell_those_apart_and_leaves_that_to_a_node() {
    for has_twin in [false, true] {
        let mut script = overwritten(has_twin);
        script.receive([script.snapshot(), ToCopy::CaughtUp]);
        assert_eq!(open_apart(&mut script, 3), ["opens apart", "ready"]);
        for _ in 0..2 {
            script.wait_ms(20);
            script.serve();
        }
        assert_eq!(script.take_transcript().contains(&"saved #1".into()), !has_twin);
    }
}

#[test]
fn a_node_that_holds_back_its_layout_is_waited_for_only_so_long() {
    let mut script = worked();
    script.resume("yard", 2);
    script.receive([script.welcome()]);
    script.idle_ms(9_000);
    assert!(!script.copy.is_ready());
    script.idle_ms(1_100);
    assert_eq!(script.mm("C.x"), 7);
}

#[test]
fn an_edit_that_was_acknowledged_is_known_to_be_saved_though_it_left_no_trace() {
    let mut script = worked();
    script.edit(r#"{"op":"delete","shape":"B"}"#);
    script.stored();
    let journal = script.journal.clone();
    acknowledge(&mut script);
    script.journal = journal;
    assert!(open_apart(&mut script, 2).contains(&"saved #1".into()));
}

/// From seed 2000003413.
#[test]
fn edits_that_were_saved_unseen_show_though_the_stored_feed_has_a_twins_under_their_numbers() {
    let mut script = worked();
    for edit in [create("Own"), set("Own.x", 5)] {
        script.edit(&edit);
        script.stored();
    }
    script.hang_up();
    script.take_deposits();
    assert_eq!(script.copy.unsaved(), 0);
    let twins = script.saved_by(script.copy.writer(), &set("B.x", 9));
    script.await_dial();
    script.receive([script.welcome(), twins]);
    script.wait_ms(2_100);
    assert_eq!(open_apart(&mut script, 2), ["opens apart", "ready"]);
    assert_eq!([script.mm("Own.x"), script.mm("B.x")], [5, 9]);
    script.resume("yard", 3);
    script.serve();
    assert_eq!([script.mm("Own.x"), script.mm("B.x")], [5, 9], "at a node that has yet to mend");
}

#[test]
fn a_run_insists_on_saved_edits_that_came_in_a_later_runs_snapshot() {
    for is_retired in [false, true] {
        let (mut script, behind) = (worked(), Script::dialling(|_| {}));
        let retired = Vec::from_iter(is_retired.then(|| (script.copy.writer(), 1)));
        script.rule(loft_layout::Ruling { retired, ..Default::default() });
        // A tab that was open before does not know of that writer.
        (script.pieces, script.insists) = (Vec::new(), is_retired);
        script.resume("yard", 2);
        let (vector, layout) = (script.vector.clone(), script.saved.live_snapshot().into());
        script.queue([script.welcome(), ToCopy::Snapshot { vector, layout, mended_upto: 0 }]);
        script.receive(script.reached().into_iter().chain([ToCopy::CaughtUp]));
        (script.saved, script.vector, script.insists) = (behind.saved, behind.vector, true);
        script.resume("yard", 3);
        script.serve();
        assert_eq!((script.copy.opened_ahead(), script.mm("C.x")), (true, 7));
    }
}

#[test]
fn it_insists_on_those_that_are_still_in_its_journal_too() {
    let (mut script, behind) = (worked(), Script::dialling(|_| {}));
    script.memos.clear();
    script.resume("yard", 2);
    script.serve();
    script.set("C.y", 8);
    script.stored();
    script.save_and_feed();
    (script.saved, script.vector, script.insists) = (behind.saved, behind.vector, true);
    script.resume("yard", 3);
    while script.hello.as_ref().unwrap().needs != Default::default() {
        script.idle_ms(10);
    }
    script.serve();
    assert_eq!((script.copy.edits_aside(), script.mm("C.y")), (0, 8));
}
