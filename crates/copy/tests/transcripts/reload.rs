//! Snapshots that replace a layout: catching up, and digest mismatches.

use loft_layout::Ruling;
use loft_wire::ToCopy;

use crate::script::{STREAM, Script, define, set};

#[test]
fn an_old_snapshot_does_not_show_until_its_feed_has_caught_up() {
    let mut script = Script::open(|_| {});
    let old = script.snapshot();
    let seen = script.colleague(&set("B.x", 1));
    script.receive([seen.clone()]);
    script.set("A.x", 5);
    script.receive([old]);
    assert_eq!(script.mm("B.x"), 1);
    let unseen = script.colleague(&set("B.x", 2));
    script.receive([seen, unseen, ToCopy::CaughtUp]);
    script.expect(&["send w1", "reloaded"]);
    assert_eq!((script.mm("A.x"), script.mm("B.x")), (5, 2));
}

#[test]
fn a_reload_does_not_repeat_verdicts() {
    let mut script = Script::open(|_| {});
    let old = script.snapshot();
    let seen = [script.colleague(&define("seen", "B.x = A.x")), script.judge()];
    script.receive(seen.clone());
    let unseen = [script.colleague(&define("unseen", "B.y = A.y")), script.judge()];
    script.receive([old].into_iter().chain(seen).chain(unseen).chain([ToCopy::CaughtUp]));
    script.expect(&["seen: accepted", "reloaded", "unseen: accepted"]);
}

#[test]
fn a_bad_or_unfinished_snapshot_changes_nothing() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 5);
    let before = script.copy.layout().digest();
    script.receive([
        ToCopy::Snapshot { vector: script.vector.clone(), layout: "junk".into(), mended_upto: 0 },
        ToCopy::CaughtUp,
    ]);
    assert!(script.take_transcript()[1].starts_with("left: bad snapshot"));
    script.colleague(&set("B.x", 1));
    script.receive([script.welcome(), script.snapshot()]);
    script.hang_up();
    script.expect(&["left: hung up", "dial C for w"]);
    assert_eq!((script.copy.layout().digest(), script.copy.unsaved()), (before, 1));
}

#[test]
fn verdicts_that_come_inside_a_snapshot_reach_their_author_even_after_retirement() {
    let mut script = Script::open(|_| {});
    script.colleague(&define("theirs", "A.x = B.x + 1"));
    script.idle_ms(10);
    script.edit(&define("clashing", "B.x = A.x + 1"));
    script.edit(&define("fine", "B.y = A.y + 1"));
    script.save();
    script.judge();
    script.rule(Ruling { retired: vec![(script.copy.writer(), 2)], ..Ruling::default() });
    script.hang_up();
    script.take_transcript();
    script.serve();
    script.expect(&[
        "saved #1",
        "saved #2",
        "reloaded",
        "theirs: accepted",
        "own clashing: cycle",
        "own fine: accepted",
        "connected",
        "left: the copy has a new writer to introduce",
        "dial B for x",
    ]);
}

#[test]
fn the_digest_is_compared_at_the_mark_however_the_feed_has_moved_on() {
    let mut script = Script::open(|config| config.check_interval_us = 1_000_000);
    let check = |script: &mut Script, id| {
        let digest = script.saved.digest();
        let feed = script.colleague(&set("B.x", id as i64));
        script.receive([ToCopy::Mark { id, slice: None }, feed, ToCopy::Digest { id, digest }]);
    };
    check(&mut script, 1);
    script.expect(&[]);
    script.idle_ms(1000);
    check(&mut script, 2);
    script.expect(&["digest matches"]);
    script.idle_ms(1000);
    script.set("A.x", 1);
    check(&mut script, 3);
    script.expect(&["send w1"]);
}

#[test]
fn the_slices_are_checked_at_any_time_and_one_of_them_finds_a_missed_write() {
    let mut script = Script::open(|_| {});
    script.colleague(&set("B.x", 9));
    let (slices, turns) = (u64::from(loft_layout::SLICES), loft_copy::Config::SLICE_TURNS);
    for round in 0..slices {
        for id in round * turns..(round + 1) * turns {
            let slice = Some((id % slices) as u32);
            let digest = script.saved.digest_of(slice);
            script.receive([ToCopy::Mark { id, slice }, ToCopy::Digest { id, digest }]);
        }
        let transcript = script.take_transcript();
        if transcript != ["digest matches"] {
            return assert_eq!(transcript[0], "digest differs");
        }
    }
    panic!("every slice matched");
}

#[test]
fn a_mismatch_reloads_and_keeps_unsaved_edits() {
    let mut script = Script::open(|config| config.check_interval_us = 0);
    script.colleague(&set("B.x", 9));
    script.receive([ToCopy::Mark { id: 1, slice: None }]);
    script.set("A.x", 5);
    script.receive([ToCopy::Digest { id: 1, digest: script.saved.digest() }]);
    script.expect(&[
        "send w1",
        "digest differs",
        "left: this copy's digest differs from the server's",
        "dial B for w, wanting a snapshot",
    ]);
    assert_eq!(script.hello.as_ref().unwrap().needs.get(STREAM), 1);
    script.serve();
    script.expect(&["reloaded", "connected", "send w1"]);
    assert_eq!((script.mm("A.x"), script.mm("B.x")), (5, 9));
}

#[test]
fn a_verdict_is_not_repeated_when_its_retired_author_returns_while_its_removal_is_unsaved() {
    for removal in [r#"{"op":"remove","constraint":"c"}"#, r#"{"op":"delete","shape":"B"}"#] {
        let mut script = Script::open(|_| {});
        let retired = vec![(loft_layout::Writer::from_random(99), 2)];
        let feeds = [
            script.colleague(&define("c", "B.x = A.x")),
            script.judge(),
            script.rule(Ruling { retired, ..Ruling::default() }),
        ];
        script.receive(feeds);
        script.expect(&["c: accepted"]);
        script.edit(removal);
        script.colleague(&set("A.y", 1));
        script.hang_up();
        script.take_transcript();
        script.serve();
        script.expect(&["reloaded", "connected", "send w1"]);
    }
}

#[test]
fn nor_if_it_came_after_an_unsaved_deletion_of_its_shape() {
    let mut script = Script::open(|_| {});
    script.edit(r#"{"op":"delete","shape":"B"}"#);
    script.take_transcript();
    let retired = vec![(loft_layout::Writer::from_random(99), 2)];
    let feeds = [
        script.colleague(&define("c", "B.x = A.x")),
        script.judge(),
        script.rule(Ruling { retired, ..Ruling::default() }),
    ];
    script.receive(feeds);
    script.expect(&["c: accepted"]);
    script.colleague(&set("A.y", 1));
    script.hang_up();
    script.take_transcript();
    script.serve();
    let transcript = script.take_transcript();
    assert!(
        transcript[0] == "reloaded" && transcript.iter().all(|line| line != "c: accepted"),
        "{transcript:?}"
    );
}

#[test]
fn nor_is_a_rejection_whose_removal_and_receipt_are_unsaved() {
    let mut script = Script::open(|_| {});
    script.colleague(&define("theirs", "A.x = B.x + 1"));
    script.idle_ms(10);
    script.edit(&define("c", "B.x = A.x + 1"));
    script.save();
    script.judge();
    script.edit(r#"{"op":"remove","constraint":"c"}"#);
    for times in [1, 0] {
        script.colleague(&set("B.y", 1));
        script.hang_up();
        script.serve();
        assert_eq!(script.take_transcript().iter().filter(|it| it.ends_with("c: cycle")).count(), times);
        script.set("A.y", 1);
    }
}
