//! Leaving a server, and not leaving one.

use loft_copy::{Action, Config, LocalCopy};
use loft_wire::{ErrorKind, Position, ToCopy};

use crate::script::{STREAM, Script};

#[test]
fn a_dead_server_is_left_at_once_and_unsaved_edits_are_resent_in_order() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.set("A.x", 2);
    script.hang_up();
    script.serve();
    script.expect(&["send w1", "send w2", "left: hung up", "dial B for w", "connected", "send w1 w2"]);
}

#[test]
fn two_paused_servers_cost_100_ms_each() {
    let mut script = Script::open(|_| {});
    script.wait_ms(99);
    script.expect(&[]);
    script.wait_ms(1);
    script.expect(&["left: the server has gone silent", "dial B for w"]);
    script.wait_ms(100);
    script.expect(&["left: the server has gone silent", "dial C for w"]);
}

#[test]
fn a_server_that_talks_and_does_not_save_is_left() {
    let mut script = Script::open(|_| {});
    script.idle_ms(5000);
    script.set("A.x", 1);
    script.idle_ms(150);
    script.expect(&["send w1"]);
    script.idle_ms(10);
    script.expect(&["left: the server is not saving edits", "dial B for w"]);
}

#[test]
fn a_copy_that_was_itself_stalled_keeps_its_server() {
    let mut script = Script::open(|_| {});
    script.now_us += 5_000_000;
    script.copy.handle_timer(script.now_us);
    script.idle_ms(1000);
    script.expect(&[]);
}

#[test]
fn a_site_that_is_down_or_slow_is_not_stormed() {
    let dials =
        |script: &mut Script| script.take_transcript().iter().filter(|line| line.starts_with("dial")).count();
    let mut silent = Script::open(|_| {});
    silent.wait_ms(60_000);
    assert!((10..30).contains(&dials(&mut silent)));

    let mut refusing = Script::open(|_| {});
    for _ in 0..10_000 {
        refusing.hang_up();
        refusing.wait_ms(1);
    }
    assert!((60..150).contains(&dials(&mut refusing)));
}

#[test]
fn patience_grows_until_a_slow_disk_can_save() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    let mut waited_ms = 0;
    while waited_ms < 500 {
        script.idle_ms(10);
        waited_ms += 10;
        if script.take_transcript().iter().any(|line| line.starts_with("dial")) {
            script.serve();
            waited_ms = 0;
        }
        assert!(script.now_us < 5_000_000, "the copy never waits long enough");
    }
}

#[test]
fn a_lost_acknowledgement_is_made_good_by_the_next_welcome() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.save();
    script.set("A.x", 2);
    script.hang_up();
    script.take_transcript();
    script.serve();
    script.expect(&["saved #1", "reloaded", "connected", "send w2"]);
}

#[test]
fn the_next_server_must_have_what_was_acknowledged_but_not_yet_fed() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    let at = Position { stream: STREAM, seq: 2 };
    script.receive([ToCopy::Saved { at, prints: vec![loft_wire::print(&script.sent[0])] }]);
    script.hang_up();
    script.expect(&["send w1", "saved #1", "left: hung up", "dial B for w"]);
    let hello = script.hello.unwrap();
    assert_eq!((hello.have.unwrap().get(STREAM), hello.needs.get(STREAM)), (1, 2));
}

#[test]
fn a_wrong_secret_is_reported_as_permanent() {
    let mut script = Script::dialling(|_| {});
    script.receive([ToCopy::Error { kind: ErrorKind::Secret, message: "wrong secret".into() }]);
    assert_eq!(script.take_transcript()[1], "shut out: wrong secret");
}

#[test]
fn a_copy_that_every_server_turns_away_comes_to_ask_seldom_but_goes_on_asking() {
    let mut script = Script::dialling(|_| {});
    let mut pause_us = |kind| {
        script.receive([ToCopy::Error { kind, message: "no".into() }]);
        let start_us = script.now_us;
        while !script.take_transcript().iter().any(|line| line.starts_with("dial")) {
            script.wait_ms(10);
        }
        script.now_us - start_us
    };
    let pauses_us = Vec::from_iter((0..90).map(|_| pause_us(ErrorKind::Layout)));
    assert_eq!(pauses_us[..2], [0, 0]);
    assert!(pauses_us[60..].iter().all(|it| (2_000_000..=2_400_000).contains(it)), "{pauses_us:?}");
    assert_eq!(pause_us(ErrorKind::Unavailable), 0);
}

#[test]
fn copies_spread_over_the_servers() {
    let mut copies = [0; 3];
    for seed in 0..300 {
        let mut copy = LocalCopy::new(Config::new("main", "secret", 3, seed), Vec::new(), 0).unwrap();
        copy.advance(0);
        let Some(Action::Connect { server, .. }) = copy.poll_action() else { panic!("no dial") };
        copies[server] += 1;
    }
    assert!(copies.iter().all(|count| (70..130).contains(count)), "{copies:?}");
}

#[test]
fn a_copy_that_no_server_will_take_says_so_once() {
    let mut script = Script::open(|_| {});
    script.hang_up();
    let mut reports_within = |ms| {
        script.idle_ms(ms);
        script.take_transcript().iter().filter(|line| *line == "stranded").count()
    };
    assert_eq!([9_000, 6_000, 60_000].map(&mut reports_within), [0, 1, 0]);
}

/// Three servers at the copy's site, and six at others.
fn at_one_of_three_sites(config: &mut Config) {
    (config.servers, config.far) = (9, 6);
}

/// Every server welcomes the copy at once. Runs until `is_enough` of the node and how long it has had the edits.
fn fail_over_until(script: &mut Script, limit_s: u64, is_enough: impl Fn(usize, u64) -> bool) {
    let (mut since_us, end_us) = (script.now_us, script.now_us + limit_s * 1_000_000);
    while !is_enough(script.node, script.now_us - since_us) {
        script.idle_ms(10);
        if script.take_transcript().iter().any(|line| line.starts_with("dial")) {
            script.serve();
            since_us = script.now_us;
        }
        assert!(script.now_us < end_us, "the edit is never saved");
    }
}

#[test]
fn a_large_edit_is_given_the_time_that_a_slow_link_needs() {
    let mut script = Script::open(|_| {});
    let create = |n| format!(r#"{{"op":"create","shape":"S{n}","kind":"box","label":"{n:0200}"}}"#);
    script
        .edit(&format!(r#"{{"op":"batch","edits":[{}]}}"#, Vec::from_iter((0..1000).map(create)).join(",")));
    let sending_us = script.sent[0].len() as u64 * 100;
    fail_over_until(&mut script, 200, |_, had_us| had_us > sending_us);
}

#[test]
fn a_site_that_answers_and_never_saves_is_left_however_patient_the_copy_has_grown() {
    let mut script = Script::open(at_one_of_three_sites);
    script.set("A.x", 1);
    for _ in 0..10 {
        fail_over_until(&mut script, 200, |node, _| node >= 3);
        fail_over_until(&mut script, 200, |node, _| node < 3);
    }
}

#[test]
fn a_folder_is_tried_at_every_site_before_its_edits_are_set_aside() {
    let mut script = Script::open(|config| config.journal = true);
    script.set("A.x", 1);
    let mut config = Config { journal: true, ..Config::new("main", "secret", 3, 2) };
    at_one_of_three_sites(&mut config);
    script.copy = LocalCopy::new(config, script.journal.clone(), 0).unwrap();
    script.advance();
    let mut tried = std::collections::BTreeSet::new();
    while !script.take_transcript().contains(&"set aside 1".into()) {
        tried.insert(script.node);
        script.idle_ms(10);
        assert!(script.now_us < 30_000_000, "a client would soon give up");
    }
    assert_eq!(tried.len(), 9);
}

#[test]
fn a_copy_that_is_catching_up_comes_to_wait_for_a_frame_that_takes_twenty_seconds() {
    let mut script = Script::open(|_| {});
    let mut silent_ms = 0;
    while silent_ms < 20_000 {
        script.wait_ms(10);
        silent_ms += 10;
        if script.take_transcript().iter().any(|line| line.starts_with("dial")) {
            script.receive([script.welcome()]);
            silent_ms = 0;
        }
        assert!(script.now_us < 100_000_000, "the copy never waits long enough");
    }
}

#[test]
fn each_new_cause_that_a_server_gives_for_not_saving_is_told_once() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.wait_ms(4000);
    let told = |script: &mut Script| {
        Vec::from_iter(script.take_transcript().into_iter().filter(|it| it.starts_with("not saving")))
    };
    assert_eq!(told(&mut script), ["not saving: the server has gone silent"]);
    for cause in ["no majority", "a full disk"].repeat(10) {
        script.receive([ToCopy::Error { kind: ErrorKind::Unavailable, message: cause.into() }]);
        script.wait_ms(400);
    }
    assert_eq!(told(&mut script), ["not saving: no majority", "not saving: a full disk"]);
}

#[test]
fn a_probe_is_answered_and_a_tab_declines_it() {
    for (dozing, answer) in [(Some(Default::default()), "echo"), (None, "unpaced")] {
        let mut script = Script::open(|config| config.dozing = dozing);
        script.receive([ToCopy::Probe, script.heartbeat(false)]);
        script.expect(&[answer]);
    }
}
