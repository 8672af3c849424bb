//! Unsaved edits across restarts.

use std::io::Write;

use loft_authoring::Authoring;
use loft_layout::{Edit, Op, Ruling};
use loft_wire::{Level, ToCopy};
use rand::{Rng, SeedableRng};

use crate::script::{STREAM, Script, define, set};

const CREATE: &str = r#"{"op":"create","shape":"C","kind":"box"}"#;
const DELETE: &str = r#"{"op":"delete","shape":"C"}"#;

#[test]
fn edits_are_stored_in_groups_before_they_are_sent() {
    let mut script = Script::open(|config| config.journal = true);
    (1..=3).for_each(|mm| script.set("A.x", mm));
    script.expect(&["append journal w1"]);
    script.stored();
    script.expect(&["stored #1", "append journal w2 w3", "send w1"]);
    script.stored();
    script.expect(&["stored #3", "send w2 w3"]);
}

/// A journal whose first edit an earlier release has deflated further than nodes now accept.
fn deflated_too_far() -> (Script, Edit) {
    let mut script = Script::open(|config| config.journal = true);
    script.set("A.x", 7);
    let mut edit = Edit::decode(&script.journal[0].edits[0]).unwrap();
    let heading = Edit { ops: Vec::new(), ..edit }.encode();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    edit.ops.extend((0..3_000_000).map(|_| Op::Saw { age_us: 1, tag: random.random_range(0..8) }));
    let mut encoder = flate2::write::ZlibEncoder::new(heading, flate2::Compression::new(3));
    encoder.write_all(&postcard::to_stdvec(&edit.ops).unwrap()).unwrap();
    script.journal[0].edits[0] = encoder.finish().unwrap().into();
    assert!(Edit::decode_new(&script.journal[0].edits[0]).is_err());
    (script, edit)
}

#[test]
fn an_edit_that_an_earlier_release_deflated_too_far_is_sent_in_a_form_that_nodes_take() {
    let (mut script, edit) = deflated_too_far();
    script.restart(2);
    script.serve();
    assert!(Edit::decode_new(&script.sent[0]) == Ok(edit));
}

#[test]
fn neither_form_of_that_edit_is_taken_for_a_clones() {
    for is_saved_as_stored in [true, false] {
        let (mut script, edit) = deflated_too_far();
        script.set("A.y", 8);
        script.stored();
        script.sent =
            vec![if is_saved_as_stored { script.journal[0].edits[0].clone() } else { edit.encode().into() }];
        script.save();
        script.colleague(&set("A.x", 9));
        script.take_transcript();
        script.restart(2);
        assert_eq!(crate::twins::serve_until_saved(&mut script), ["saved #1", "saved #2"]);
    }
}

fn sending_unstored() -> Script {
    Script::open(|config| (config.journal, config.send_unstored) = (true, true))
}

#[test]
fn edits_that_are_sent_unstored_are_stored_only_while_unsaved() {
    let mut script = sending_unstored();
    (1..=2).for_each(|mm| script.set("A.x", mm));
    script.expect(&["append journal w1", "send w1", "send w2"]);
    script.save_and_feed();
    script.set("A.x", 3);
    script.stored();
    script.expect(&["saved #1", "saved #2", "send w3", "stored #1", "append journal w3"]);
}

#[test]
fn a_journal_that_skips_a_saved_edit_waits_for_a_server_that_has_it() {
    let mut script = sending_unstored();
    (1..=2).for_each(|mm| script.set("A.x", mm));
    script.save_and_feed();
    script.set("A.y", 3);
    script.stored();
    script.hang_up();
    script.take_transcript();

    script.restart(2);
    assert_eq!(script.hello.as_ref().unwrap().needs.get(STREAM), 2, "w2 is in the second batch");
    script.serve();
    let dial = "dial A for wx, wanting a snapshot";
    script.expect(&[dial, "saved #1", "ready", "connected", "rewrite journal w3", "send w3"]);
    assert_eq!((script.mm("A.x"), script.mm("A.y")), (2, 3));
}

#[test]
fn a_run_that_ends_between_sending_and_storing_is_not_repeated() {
    let later = [DELETE.into(), set("C.x", 1), set("A.x", 1)];
    for (first, unstored) in
        [CREATE.into(), set("A.x", 2)].iter().flat_map(|it| later.iter().map(move |later| (it, later)))
    {
        let mut script = sending_unstored();
        if first != CREATE {
            script.edit(CREATE);
            script.stored();
        }
        script.edit(first);
        script.edit(unstored);
        script.save();
        let digest = script.saved.digest();
        script.take_transcript();

        script.restart(2);
        script.serve();
        let transcript = script.take_transcript();
        assert!(!transcript.iter().any(|line| line.starts_with("send")), "{unstored}: {transcript:?}");
        assert!(transcript.contains(&"connected".into()), "{unstored}: {transcript:?}");
        assert_eq!((script.copy.unsaved(), script.copy.layout().digest()), (0, digest), "{unstored}");
    }
}

/// What the next run says of a shape's making, which was stored and saved. The `unstored` edits were only saved, and
/// removals by some writers followed.
fn after_removals(level: Level, unstored: &[&str], count: u64, writers: u64) -> Vec<String> {
    let mut script = sending_unstored();
    script.receive([ToCopy::Level(level)]);
    [CREATE].iter().chain(unstored).for_each(|edit| script.edit(edit));
    script.save();
    let mut theirs = script.saved.clone();
    for writer in (0..count).map(|it| loft_layout::Writer::from_random(100 + it % writers)) {
        for request in [CREATE, DELETE].map(|it| loft_formats::parse_edit(it).unwrap()) {
            script.saved.apply(&theirs.author(writer, 0, &request).unwrap().edit);
        }
    }
    script.restart(2);
    script.take_transcript();
    let (vector, layout) = (script.vector.clone(), script.saved.live_snapshot().into());
    script.receive([script.welcome(), ToCopy::Snapshot { vector, layout, mended_upto: 0 }]);
    script.receive(script.reached().into_iter().chain([ToCopy::CaughtUp]));
    script.take_transcript()
}

#[test]
fn an_edit_is_found_saved_however_much_has_been_removed_since() {
    for (count, writers) in [(10, 1), (5_000, 1), (20_000, 4_000), (9_000, 9_000), (30_000, 30_000)] {
        assert!(
            after_removals(Level(7), &[DELETE], count, writers).contains(&"saved #1".into()),
            "{count} by {writers}"
        );
    }
}

#[test]
fn so_it_is_if_the_edits_that_were_not_stored_made_and_removed_something_too() {
    for count in [10, 5_000] {
        let told = after_removals(Level::NEWEST, &[DELETE, CREATE, DELETE], count, 1);
        assert!(told.contains(&"saved #1".into()), "after {count} removals");
    }
}

#[test]
fn wherever_a_drag_crashes_and_however_its_storage_lags_or_fails_no_saved_step_is_handed_back() {
    for seed in 0..500 {
        let (mut script, mut random) = (sending_unstored(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        script.receive([ToCopy::Level(Level::NEWEST)]);
        let mut durable = Vec::new();
        for mm in 1..random.random_range(2..20) {
            script.set("A.x", mm);
            if random.random_bool(0.3) {
                script.save_and_feed();
            }
            if random.random_bool(0.4) {
                durable.clone_from(&script.journal);
                script.stored();
            } else if random.random_bool(0.3) {
                script.copy.handle_not_stored();
                script.advance();
            }
        }
        script.sent.truncate(random.random_range(0..5));
        script.save();
        script.colleague(r#"{"op":"delete","shape":"A"}"#);
        if random.random() {
            script.journal = durable;
        }
        script.take_transcript();
        script.restart(2);
        let told = crate::twins::serve_until_saved(&mut script);
        assert!(told.iter().all(|it| it.starts_with("saved")), "seed {seed}: {told:?}");
    }
}

#[test]
fn a_clones_journal_vouches_for_no_edit_of_ones_own() {
    let mut script = sending_unstored();
    script.receive([ToCopy::Level(Level::NEWEST)]);
    let mut twin = script.copy.clone();
    script.edit(CREATE);
    script.sent.clear();
    for mm in 1..4 {
        let request = loft_formats::parse_edit(&set("A.x", mm)).unwrap();
        script.sent.push(twin.edit(script.now_us, &request).unwrap().edit);
        twin.advance(script.now_us);
        twin.handle_stored();
    }
    assert!(script.sent[1..].iter().all(|it| Edit::journal_slot(it).is_some()));
    script.save();
    script.take_transcript();
    script.restart(2);
    assert_eq!(crate::twins::serve_until_saved(&mut script), ["unconfirmed #1"]);
}

#[test]
fn a_new_run_shows_and_delivers_the_old_runs_edits_first() {
    let mut script = Script::open(|config| config.journal = true);
    script.set("A.x", 1);
    script.stored();
    script.save_and_feed();
    script.set("A.y", 2);
    script.take_transcript();

    script.restart(2);
    assert_eq!(script.hello.as_ref().unwrap().needs.get(STREAM), 2, "w2 was made on top of the second batch");
    script.serve();
    script.expect(&[
        "dial A for wx, wanting a snapshot",
        "saved #1",
        "ready",
        "connected",
        "rewrite journal w2",
        "send w2",
    ]);
    assert_eq!((script.mm("A.x"), script.mm("A.y")), (1, 2));
    script.stored();
    script.set("A.y", 3);
    script.stored();
    script.expect(&["append journal x1", "stored #3", "send x1"]);
}

#[test]
fn a_cloned_journal_does_not_revive_a_deleted_shape_even_after_its_writer_is_retired() {
    let mut script = Script::open(|config| config.journal = true);
    script.edit(CREATE);
    script.stored();
    script.save();
    script.colleague(DELETE);
    script.rule(Ruling { retired: vec![(script.copy.writer(), 1)], ..Ruling::default() });
    script.restart(2);
    script.take_transcript();
    script.serve();
    script.expect(&["saved #1", "ready", "connected", "rewrite journal"]);
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
}

#[test]
fn the_journal_does_not_grow_with_saved_edits() {
    let mut script = Script::open(|config| config.journal = true);
    for mm in 1..=20_000 {
        script.set("A.x", mm);
        script.stored();
        script.save_and_feed();
        assert!(script.journal.len() < 7000);
    }
}

#[test]
fn the_journal_is_emptied_once_in_a_pause() {
    let mut script = Script::open(|config| config.journal = true);
    script.set("A.x", 1);
    script.stored();
    script.save_and_feed();
    script.idle_ms(990);
    script.expect(&["append journal w1", "stored #1", "send w1", "saved #1"]);
    script.idle_ms(10);
    script.stored();
    script.idle_ms(5000);
    script.expect(&["rewrite journal"]);
}

#[test]
fn a_clone_is_not_told_accepted_for_a_rejection_that_only_the_original_heard() {
    let mut script = Script::open(|config| config.journal = true);
    let original = script.copy.writer();
    script.colleague(&define("theirs", "A.x = B.x + 1"));
    script.idle_ms(10);
    script.edit(&define("clashing", "B.x = A.x + 1"));
    script.restart(2);
    script.serve();
    script.save();
    script.judge();
    let next_edit = loft_formats::parse_edit(&set("A.y", 1)).unwrap();
    script.saved.author(original, 0, &next_edit).unwrap();
    script.hang_up();
    script.take_transcript();
    script.serve();
    script.expect(&["unconfirmed #1", "reloaded", "theirs: accepted", "connected"]);
    assert_eq!(script.journal.len(), 1, "it is kept until its user has been told");
    script.advance();
    script.expect(&["rewrite journal"]);
}

#[test]
fn a_saved_edit_in_an_old_journal_is_not_handed_back_because_what_it_made_has_been_removed() {
    let mut script = Script::open(|config| config.journal = true);
    script.edit(&define("c", "B.x = A.x"));
    script.stored();
    let writer = script.copy.writer();
    script.save();
    let removal = loft_formats::parse_edit(r#"{"op":"remove","constraint":"c"}"#).unwrap();
    let later = script.saved.clone().author(writer, 0, &removal).unwrap().edit;
    script.saved.apply(&later);
    script.restart(2);
    script.take_transcript();
    let ToCopy::Snapshot { vector, mended_upto, .. } = script.snapshot() else { unreachable!() };
    let layout = script.saved.live_snapshot().into();
    script.receive([script.welcome(), ToCopy::Snapshot { vector, layout, mended_upto }, ToCopy::CaughtUp]);
    let transcript = script.take_transcript();
    assert!(transcript.contains(&"saved #1".into()), "{transcript:?}");
}

#[test]
fn a_restored_definition_that_is_gone_has_its_verdict_after_a_sync_unless_its_writer_has_gone_on() {
    for (retires, goes_on) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut script = Script::open(|config| config.journal = true);
        let original = script.copy.writer();
        script.edit(&define("c", "B.x = A.x"));
        script.restart(2);
        script.serve();
        script.save_and_feed();
        script.judge();
        script.colleague(r#"{"op":"remove","constraint":"c"}"#);
        if goes_on {
            script.saved_by(original, &set("A.y", 1));
        }
        let retired = Vec::from_iter(retires.then_some((original, script.saved.last_seq(original))));
        script.rule(loft_layout::Ruling { retired, ..Default::default() });
        script.hang_up();
        script.serve();
        let before = script.take_transcript();
        assert_eq!(before.last().unwrap(), "send sync 1");
        assert!(!before.iter().any(|line| line.starts_with("own c")), "{before:?}");
        script.receive([ToCopy::Synced { id: 1, mended_upto: 0 }]);
        assert_eq!(script.take_transcript().contains(&"own c: accepted".into()), !goes_on, "{retires}");
    }
}

#[test]
fn a_rejection_that_came_while_no_copy_ran_is_told_once() {
    for is_journal_kept in [false, true] {
        let mut script = Script::open(|config| config.journal = true);
        script.colleague(&define("theirs", "A.x = B.x + 1"));
        script.idle_ms(10);
        script.edit(&define("clashing", "B.x = A.x + 1"));
        script.stored();
        script.memos.retain(|_| !is_journal_kept);
        script.journal.retain(|_| is_journal_kept);
        script.save();
        script.judge();
        for times in [1, 0] {
            script.reopen(7 + times as u64);
            let told = script.take_transcript().into_iter().filter(|it| it.ends_with("clashing: cycle"));
            assert_eq!(told.count(), times, "{is_journal_kept}");
            script.journal.clear();
        }
    }
}

/// A run whose definition is saved, and will be rejected once it is judged.
fn run_that_clashes() -> Script {
    let mut script = Script::open(|config| config.journal = true);
    script.colleague(&define("theirs", "A.x = B.x + 1"));
    script.idle_ms(10);
    script.edit(&define("clashing", "B.x = A.x + 1"));
    script.stored();
    script.save();
    script.journal.clear();
    script
}

/// Has the copy recall the earlier runs, and gives how often it has reported that rejection.
fn rejections_heard(script: &mut Script) -> usize {
    script.recall();
    script.take_transcript().iter().filter(|it| it.ends_with("clashing: cycle")).count()
}

fn next_run_hears(script: &mut Script, seed: u64) -> usize {
    script.journal.clear();
    script.restart(seed);
    script.serve();
    rejections_heard(script)
}

#[test]
fn a_rejection_that_comes_just_as_a_run_opens_is_told_once() {
    let mut script = run_that_clashes();
    script.restart(2);
    let opening = [script.welcome(), script.snapshot(), ToCopy::CaughtUp, script.judge()];
    script.queue(opening);
    script.copy.advance(script.now_us);
    assert_eq!(rejections_heard(&mut script), 1);
}

#[test]
fn a_rejection_is_told_once_however_many_runs_have_ended_before_it() {
    for is_elsewhere in [false, true] {
        let mut script = run_that_clashes();
        let mut at_its_site = script.saved.clone();
        if is_elsewhere {
            script.saved = Script::dialling(|_| {}).saved;
        }
        for run in 2..150 {
            assert_eq!(next_run_hears(&mut script, run), 0);
            script.idle_ms(10);
            script.set("A.y", run as i64);
            script.stored();
            script.sent.iter().for_each(|it| _ = at_its_site.apply(&Edit::decode(it).unwrap()));
            script.save_and_feed();
        }
        script.saved = at_its_site;
        script.saved.solve();
        script.judge();
        assert_eq!(next_run_hears(&mut script, 150), 1, "{is_elsewhere}");
        assert_eq!(next_run_hears(&mut script, 151), 0, "{is_elsewhere}");
    }
}

#[test]
fn a_rejection_is_told_once_however_many_newer_losses_have_been() {
    let mut script = run_that_clashes();
    next_run_hears(&mut script, 2);
    let many = |edit: &dyn Fn(String) -> String| {
        let edits = Vec::from_iter((0..1_010).map(|it| edit(format!("S{it}"))));
        format!(r#"{{"op":"batch","edits":[{}]}}"#, edits.join(","))
    };
    let feed = script.colleague(&many(&|it| CREATE.replace('C', &it)));
    script.receive([feed]);
    let mut away = script.saved.clone();
    let [mine, theirs] = [1, 2].map(|mm| many(&|it| set(&format!("{it}.x"), mm)));
    script.idle_ms(10);
    script.edit(&mine);
    script.stored();
    script.save_and_feed();
    script.idle_ms(10);
    let feed = script.saved_from(&mut away, &theirs);
    script.receive([feed]);
    script.idle_ms(3_000);
    assert!(script.take_transcript().iter().any(|it| it.starts_with("overridden")));

    script.saved.solve();
    script.judge();
    assert_eq!(next_run_hears(&mut script, 3), 1);
    assert_eq!(next_run_hears(&mut script, 4), 0);
}

#[test]
fn a_saved_edit_behind_another_runs_unsent_one_is_reported_in_its_turn_and_not_applied_again() {
    let mut script = Script::open(|config| config.journal = true);
    script.set("A.x", 1);
    let unsent = std::mem::take(&mut script.journal);
    script.restart(2);
    script.serve();
    script.edit(CREATE);
    script.stored();
    script.save();
    script.colleague(DELETE);
    script.rule(Ruling { retired: vec![(script.copy.writer(), 1)], ..Ruling::default() });
    script.journal.splice(..0, unsent);

    script.restart(3);
    script.take_transcript();
    script.serve();
    assert_eq!((script.copy.unsaved(), Vec::from_iter(script.copy.saved_early())), (2, vec![2]));
    assert_eq!((script.mm("A.x"), script.copy.layout().get("C.x"), script.sent.len()), (1, None, 1));
    assert!(!script.take_transcript().iter().any(|it| it.starts_with("saved")));
    script.save_and_feed();
    script.expect(&["saved #1", "saved #2", "rewrite journal"]);
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
}

#[test]
fn a_copy_that_opens_offline_sends_no_restored_edit_until_it_is_online() {
    let mut script = Script::open(|config| config.journal = true);
    script.copy.set_online(false);
    script.set("A.x", 1);
    script.stored();
    script.restart(7);
    script.copy.open_offline();
    script.serve();
    script.idle_ms(1000);
    assert_eq!((script.mm("A.x"), script.sent.len()), (1, 0));
    script.copy.set_online(true);
    script.advance();
    script.serve();
    assert_eq!(script.sent.len(), 1);
}
