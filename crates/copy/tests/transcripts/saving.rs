//! Edits, verdicts, limits and sync, while the connection holds.

use loft_layout::{Belated, Ruling, Writer};
use loft_wire::ToCopy;

use crate::script::{STREAM, Script, define, set};

#[test]
fn an_edit_shows_at_once_and_is_saved_when_the_feed_brings_it_back() {
    let mut script = Script::open(|config| config.report_applied = true);
    script.set("A.x", 5);
    assert_eq!(script.mm("A.x"), 5);
    script.expect(&["send w1"]);
    let feeds = [script.colleague(&set("B.x", 7)), script.save()];
    script.receive(feeds);
    script.expect(&["applied remote 2", "saved #1"]);
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
}

#[test]
fn edits_carry_the_servers_time() {
    let mut script = Script::open(|_| {});
    script.idle_ms(50);
    script.set("A.x", 5);
    assert_eq!(script.copy.layout().latest_time(), script.epoch_us + 50_000);
}

#[test]
fn offline_edits_wait_in_a_bounded_queue() {
    let mut script = Script::open(|config| config.max_unsaved_edits = 2);
    script.copy.set_online(false);
    (1..=3).for_each(|mm| script.set("A.x", mm));
    script.wait_ms(60_000);
    script.expect(&["left: the copy went offline", "refused: limit"]);
    assert_eq!(script.mm("A.x"), 2);
    script.copy.set_online(true);
    script.advance();
    script.serve();
    script.save_and_feed();
    script.expect(&["dial A for w", "connected", "send w1 w2", "saved #1", "saved #2"]);
}

#[test]
fn a_flood_is_refused_until_some_of_it_is_saved_and_an_offline_backlog_is_no_flood() {
    let mut script = Script::open(|config| config.max_edits_ahead = 2);
    script.copy.set_online(false);
    (1..=3).for_each(|mm| script.set("A.x", mm));
    script.copy.set_online(true);
    script.advance();
    script.serve();
    script.expect(&["left: the copy went offline", "dial A for w", "connected", "send w1 w2 w3"]);
    (4..=6).for_each(|mm| script.set("A.x", mm));
    script.expect(&["send w4", "send w5", "refused: limit"]);
    assert_eq!(script.mm("A.x"), 5);
    script.save_and_feed();
    script.set("A.x", 6);
    script.expect(&["saved #1", "saved #2", "saved #3", "saved #4", "saved #5", "send w6"]);
}

#[test]
fn a_long_backlog_goes_out_a_window_at_a_time() {
    let mut script = Script::open(|_| {});
    (1..=20_000).for_each(|mm| script.set("A.x", mm));
    script.save_and_feed();
    assert!((1..20_000).contains(&script.copy.unsaved()));
    (0..20).for_each(|_| script.save_and_feed());
    assert_eq!((script.copy.unsaved(), script.copy.layout().digest()), (0, script.saved.digest()));
}

#[test]
fn a_few_large_edits_are_on_their_way_at_once() {
    let mut script = Script::open(|_| {});
    for turn in 0..9 {
        let value = |nth| format!(r#""A.note{nth}":"{}""#, turn.to_string().repeat(12_000));
        let values = Vec::from_iter((0..8).map(value)).join(",");
        script.edit(&format!(r#"{{"op":"set","values":{{{values}}}}}"#));
    }
    script.save_and_feed();
    assert_eq!(script.copy.unsaved(), 9 - 5);
    (0..8).for_each(|_| script.save_and_feed());
    assert_eq!((script.copy.unsaved(), script.copy.layout().digest()), (0, script.saved.digest()));
}

#[test]
fn every_verdict_is_reported_and_own_ones_are_marked() {
    let mut script = Script::open(|_| {});
    let theirs = script.colleague(&define("theirs", "A.x = B.x + 1"));
    script.idle_ms(10);
    script.edit(&define("mine", "B.x = A.x + 1"));
    let feeds = [theirs, script.save(), script.judge()];
    script.receive(feeds);
    let mut transcript = script.take_transcript();
    transcript[2..].sort();
    assert_eq!(transcript, ["send w1", "saved #1", "own mine: cycle", "theirs: accepted"]);
}

#[test]
fn a_cut_off_site_takes_only_so_many_definitions_and_any_other_edit() {
    let mut script = Script::open(|config| config.max_pending_cut_off = 1);
    script.receive([script.heartbeat(true)]);
    script.edit(&define("c1", "B.x = A.x"));
    script.edit(&define("c2", "B.y = A.y"));
    script.set("A.x", 1);
    script.expect(&["cut off: true", "send w1", "refused: cut_off", "send w2"]);
    script.receive([script.heartbeat(false)]);
    script.edit(&define("c2", "B.y = A.y"));
    script.expect(&["cut off: false", "send w3"]);
}

#[test]
fn sync_waits_for_earlier_edits_and_survives_failover() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.copy.sync();
    script.advance();
    script.expect(&["send w1"]);
    script.save_and_feed();
    script.expect(&["saved #1", "send sync 1"]);
    script.hang_up();
    script.serve();
    script.receive([ToCopy::Synced { id: 1, mended_upto: 0 }]);
    script.expect(&["left: hung up", "dial B for w", "connected", "send sync 1", "synced 1"]);
}

#[test]
fn a_retired_writer_is_never_used_again() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    let retired = vec![(script.copy.writer(), 1)];
    let feeds = [script.save(), script.rule(Ruling { retired, ..Ruling::default() })];
    script.receive(feeds);
    script.expect(&["send w1", "saved #1", "left: the copy has a new writer to introduce", "dial A for x"]);
    script.serve();
    script.expect(&["connected"]);
    // A snapshot no longer lists the writer, which must not make it seem unused.
    script.receive([script.snapshot(), ToCopy::CaughtUp]);
    script.set("A.x", 2);
    script.expect(&["reloaded", "send x1"]);
}

#[test]
fn a_writer_that_an_earlier_run_drew_is_given_up_before_any_edit() {
    let mut script = Script::dialling(|_| {});
    let drawn = script.copy.writer();
    let ToCopy::Welcome { time_us, .. } = script.welcome() else { unreachable!() };
    script.receive([ToCopy::Welcome { time_us, last_seqs: vec![7] }]);
    assert_ne!(script.copy.writer(), drawn);
    script.serve();
    script.set("A.x", 5);
    assert_eq!(script.copy.unsaved(), 1);
}

#[test]
fn an_author_is_told_of_its_own_belated_edits_alone() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    let belated = |writer, edits| Belated { writer, edits, first_us: 1, last_us: 1, at_us: 2, cut_us: 3 };
    let belated = vec![belated(Writer::from_random(77), 5), belated(script.copy.writer(), 1)];
    let feeds = [script.save(), script.rule(Ruling { belated, ..Ruling::default() })];
    script.receive(feeds);
    script.idle_ms(100);
    script.expect(&["send w1", "saved #1", "1 belated"]);
}

#[test]
fn an_author_who_misses_the_ruling_is_told_once_even_in_a_later_copy() {
    let is_told = |script: &mut Script| script.take_transcript().contains(&"1 belated".into());
    let mut script = Script::open(|config| config.journal = true);
    script.set("A.x", 1);
    script.stored();
    script.save_and_feed();
    script.journal.clear();
    let (writer, before) = (script.copy.writer(), script.memos.clone());
    script.hang_up();
    let belated = vec![Belated { writer, edits: 1, first_us: 1, last_us: 1, at_us: 2, cut_us: 3 }];
    script.rule(Ruling { belated, ..Ruling::default() });
    script.serve();
    script.idle_ms(100);
    assert!(is_told(&mut script));

    for (memos, is_news) in [(script.memos.clone(), false), (before, true)] {
        script.memos = memos;
        script.reopen(7);
        script.idle_ms(100);
        assert_eq!(is_told(&mut script), is_news);
    }
}

#[test]
fn a_backlog_takes_its_share_while_colleagues_edit_and_new_edits_are_not_paced() {
    let sent_in_100_ms = |has_company: bool, is_backlog: bool| {
        let mut script = Script::open(|_| {});
        script.copy.set_online(!is_backlog);
        (1..=5_000).for_each(|mm| script.set("A.x", mm));
        if is_backlog {
            script.copy.set_online(true);
            script.advance();
            script.serve();
        }
        for mm in 0..10 {
            let feeds = Vec::from_iter(has_company.then(|| script.colleague(&set("B.x", mm))));
            script.receive(feeds);
            script.save_and_feed();
            script.idle_ms(10);
        }
        5_000 - script.copy.unsaved()
    };
    assert!((1_000..3_500).contains(&sent_in_100_ms(true, true)));
    assert_eq!([sent_in_100_ms(false, true), sent_in_100_ms(true, false)], [5_000; 2]);
}

#[test]
#[should_panic(expected = "one step has merged")]
fn what_a_long_cut_held_back_is_merged_in_several_steps() {
    let mut script = Script::open(|_| {});
    let before = script.copy.vector().get(STREAM);
    let missed = Vec::from_iter((0..20_000).map(|mm| script.colleague(&set("A.x", mm))));
    script.queue(missed);
    script.copy.advance(script.now_us);
    let merged = script.copy.vector().get(STREAM) - before;
    assert!(merged <= 10_000, "one step has merged {merged} edits");
}
