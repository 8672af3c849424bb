//! A clone of the copy's memory makes other edits under the same writer and numbers.

use loft_authoring::{Author, Authoring};
use loft_formats::parse_edit;
use loft_layout::{Edit, Layout, Reason, Rejection, Ruling, Verdicts, Writer};
use loft_wire::{Forked, Position, ToCopy};

use crate::script::{STREAM, Script, define, set};

pub fn create(shape: &str) -> String {
    format!(r#"{{"op":"create","shape":"{shape}","kind":"box"}}"#)
}

/// Answers whatever the copy asks until it has nothing unsaved, and returns what it said of its edits.
pub fn serve_until_saved(script: &mut Script) -> Vec<String> {
    let mut told = Vec::new();
    for _ in 0..20 {
        script.advance();
        for line in script.take_transcript() {
            match line.split(' ').next().unwrap() {
                "dial" => script.serve(),
                "append" | "rewrite" => script.stored(),
                "send" if let Some(id) = line.strip_prefix("send sync ") => {
                    script.receive([ToCopy::Synced { id: id.parse().unwrap(), mended_upto: 0 }])
                }
                "send" if line.starts_with("send has") => script.receive([ToCopy::Has(true)]),
                "send" => script.save_and_feed(),
                "saved" | "unconfirmed" => told.push(line),
                _ => {}
            }
        }
    }
    assert_eq!((script.copy.unsaved(), script.copy.layout().digest()), (0, script.saved.digest()));
    told
}

#[test]
fn an_edit_whose_number_the_clone_took_is_handed_back_once_a_sync_shows_it_lost() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 5);
    let twins = script.saved_by(script.copy.writer(), &set("B.x", 7));
    script.receive([twins]);
    script.serve();
    script.serve();
    assert_eq!(script.take_transcript().last().unwrap(), "send sync 0");
    script.set("A.y", 1);
    script.receive([ToCopy::Synced { id: 0, mended_upto: 0 }]);
    assert_eq!(serve_until_saved(&mut script), ["unconfirmed #1", "saved #2"]);
    assert_eq!(["A.x", "B.x", "A.y"].map(|it| script.mm(it)), [0, 7, 1]);
}

#[test]
fn an_edit_that_is_out_of_sight_is_called_saved_only_once_it_shows_again() {
    let mut script = Script::open(|_| {});
    script.edit(&create("Own"));
    let (own, mut mended) = (std::mem::take(&mut script.sent), script.saved.clone());
    let twins = script.saved_by(script.copy.writer(), &create("Twins"));
    script.receive([twins]);
    script.serve();
    script.serve();
    assert_eq!(script.take_transcript().last().unwrap(), "send sync 0");
    mended.apply(&Edit::decode(&own[0]).unwrap());
    let second_side = script.batch(own);
    script.receive([second_side]);
    let is_told = script.take_transcript().contains(&"saved #1".into());
    assert_eq!((script.copy.layout().shape("Own").is_some(), is_told), (false, false));
    mended.solve();
    script.saved = mended;
    script.receive([ToCopy::Synced { id: 0, mended_upto: 0 }]);
    assert_eq!(serve_until_saved(&mut script), ["saved #1"]);
    assert!(script.copy.layout().shape("Own").is_some());
}

#[test]
fn so_is_one_that_a_later_edit_proves_saved() {
    for later in ["Own.x", "A.x"] {
        let mut script = Script::open(|_| {});
        script.edit(&create("Own"));
        script.set(later, 5);
        let (own, mut mended) = (std::mem::take(&mut script.sent), script.saved.clone());
        let own = Vec::from_iter(own.iter().map(|it| Edit::decode(it).unwrap()));
        let twins = script.saved_by(script.copy.writer(), &create("Twins"));
        assert!(script.saved.apply(&own[1]));
        script.saved.solve();
        let second_side = script.batch(own.iter().map(|it| it.encode().into()).collect());
        script.receive([twins, second_side]);
        script.serve();
        let is_told = script.take_transcript().contains(&"saved #1".into());
        assert_eq!((script.copy.layout().shape("Own").is_some(), is_told), (false, false));
        script.serve();
        assert_eq!(script.take_transcript().last().unwrap(), "send sync 0");
        own.iter().for_each(|edit| assert!(mended.apply(edit)));
        mended.solve();
        script.saved = mended;
        script.receive([ToCopy::Synced { id: 0, mended_upto: 0 }]);
        assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2"]);
        assert_eq!(script.mm(later), 5);
        assert!(script.copy.layout().shape("Own").is_some());
    }
}

#[test]
fn an_acknowledgement_of_the_clones_edit_is_not_taken_for_ones_own() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 5);
    let at = Position { stream: STREAM, seq: 2 };
    script.receive([ToCopy::Saved { at, prints: vec![loft_wire::print(b"the clone's")] }]);
    script.expect(&["send w1"]);
}

#[test]
fn offline_edits_are_handed_back_however_far_the_clone_has_got_and_whether_or_not_it_is_retired() {
    for (twins_edits, is_retired, restarts) in
        (1..6).flat_map(|n| (0..4).map(move |it| (n, it > 1, it % 2 == 1)))
    {
        let mut script = Script::open(|config| config.journal = true);
        let writer = script.copy.writer();
        script.copy.set_online(false);
        for edit in [create("C"), set("C.x", 5), define("c", "A.x = C.x + 1")] {
            script.edit(&edit);
            script.stored();
        }
        script.wait_ms(10);
        (0..twins_edits).for_each(|mm| _ = script.saved_by(writer, &set("B.x", mm)));
        if is_retired {
            script.rule(Ruling { retired: vec![(writer, twins_edits as u64)], ..Ruling::default() });
        }
        script.take_transcript();
        if restarts {
            script.restart(2);
        }
        script.copy.set_online(true);
        script.advance();
        let told = serve_until_saved(&mut script);
        assert_eq!(told, ["unconfirmed #1", "unconfirmed #2", "unconfirmed #3"]);
        assert_eq!((script.saved.shape("C").is_some(), script.mm("B.x")), (false, twins_edits - 1));
    }
}

#[test]
fn an_edit_that_names_one_handed_back_is_never_called_saved_wherever_a_run_stops() {
    for was_sent in [false, true] {
        let mut script = Script::open(|config| config.journal = true);
        let writer = script.copy.writer();
        script.edit(&create("C"));
        script.stored();
        script.restart(2);
        script.serve();
        script.set("C.x", 5);
        script.stored();
        script.wait_ms(10);
        (0..3).for_each(|mm| _ = script.saved_by(writer, &set("B.x", mm)));
        script.restart(3);
        script.take_transcript();
        script.serve();
        assert!(script.take_transcript().contains(&"unconfirmed #1".into()));
        script.stored();
        script.set("A.x", 1);
        script.stored();
        if was_sent {
            script.save();
        }
        script.take_transcript();
        script.restart(4);
        assert_eq!(serve_until_saved(&mut script), ["unconfirmed #1", "unconfirmed #2", "saved #3"]);
        script.wait_ms(2_000);
        serve_until_saved(&mut script);
        assert!(script.journal.is_empty());
    }
}

#[test]
fn an_edit_that_never_left_is_handed_back_though_the_clones_has_its_number_and_time() {
    let mut script = Script::open(|_| {});
    script.copy.set_online(false);
    script.saved_by(script.copy.writer(), &set("B.x", 7));
    script.edit(&create("C"));
    script.set("C.x", 5);
    script.take_transcript();
    script.copy.set_online(true);
    script.advance();
    assert_eq!(serve_until_saved(&mut script), ["unconfirmed #1", "unconfirmed #2"]);
    assert_eq!((script.saved.shape("C").is_some(), script.mm("B.x")), (false, 7));
}

#[test]
fn an_edit_that_was_sent_is_handed_back_though_the_clones_last_has_its_number_and_time() {
    let mut script = Script::open(|_| {});
    script.saved_by(script.copy.writer(), &set("B.x", 7));
    script.edit(&create("C"));
    script.take_transcript();
    script.copy.set_online(false);
    script.copy.set_online(true);
    script.advance();
    assert_eq!(serve_until_saved(&mut script), ["unconfirmed #1"]);
    assert_eq!((script.saved.shape("C").is_some(), script.mm("B.x")), (false, 7));
}

#[test]
fn edits_from_before_the_cloning_are_not_handed_back() {
    let mut script = Script::open(|_| {});
    script.edit(&create("Shared"));
    script.save();
    script.copy.set_online(false);
    script.set("Shared.x", 5);
    script.wait_ms(10);
    (1..4).for_each(|mm| _ = script.saved_by(script.copy.writer(), &set("Shared.y", mm)));
    script.take_transcript();
    script.copy.set_online(true);
    script.advance();
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "unconfirmed #2"]);
    assert_eq!((script.mm("Shared.x"), script.mm("Shared.y"), script.saved.shapes().count()), (0, 3, 3));
}

#[test]
fn a_saved_edit_of_one_tab_does_not_vouch_for_an_earlier_one_of_another() {
    let mut journal = Vec::new();
    let mut script = Script::open(|_| {});
    for (seed, attribute) in [(2, "A.x"), (3, "B.x")] {
        script.journal.clear();
        script.restart(seed);
        script.serve();
        script.set(attribute, 5);
        script.stored();
        journal.append(&mut script.journal);
    }
    script.save();
    script.take_transcript();
    script.journal = journal;
    script.restart(4);
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2"]);
    assert_eq!((script.mm("A.x"), script.mm("B.x")), (5, 5));
}

#[test]
fn edits_behind_one_that_the_journal_has_lost_are_handed_back() {
    let mut script = Script::open(|config| config.journal = true);
    for mm in 1..=3 {
        script.set("A.x", mm);
        script.stored();
    }
    script.journal.remove(1);
    script.take_transcript();
    script.restart(2);
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "unconfirmed #2"]);
}

#[test]
fn a_copy_reloads_until_it_is_mended_before_a_sync_ends() {
    let mut script = Script::open(|_| {});
    script.copy.sync();
    script.advance();
    script.take_transcript();
    for loaded_upto in [0, 6, 0, 3, 7] {
        script.receive([ToCopy::Synced { id: 1, mended_upto: 7 }]);
        assert_eq!(script.take_transcript()[0], "left: the copy may lack one side of a fork");
        let ToCopy::Snapshot { vector, layout, .. } = script.snapshot() else { unreachable!() };
        let snapshot = ToCopy::Snapshot { vector, layout, mended_upto: loaded_upto };
        script.take_transcript();
        script.receive([script.welcome(), snapshot, ToCopy::CaughtUp]);
        script.expect(&["reloaded", "connected", "send sync 1"]);
    }
    script.receive([ToCopy::Synced { id: 1, mended_upto: 7 }]);
    script.expect(&["synced 1"]);
}

#[test]
fn a_later_writers_edits_are_handed_back_from_the_first_that_names_a_displaced_one() {
    let mut script = Script::open(|config| config.journal = true);
    let writer = script.copy.writer();
    script.edit(&create("C"));
    script.stored();
    script.restart(2);
    script.serve();
    for (attribute, mm) in [("A.x", 1), ("C.x", 2), ("A.y", 3)] {
        script.set(attribute, mm);
        script.stored();
    }
    script.wait_ms(10);
    script.saved_by(writer, &set("B.x", 7));
    script.take_transcript();
    script.restart(3);
    let told = serve_until_saved(&mut script);
    assert_eq!(told, ["unconfirmed #1", "saved #2", "unconfirmed #3", "unconfirmed #4"]);
}

#[test]
fn a_clone_that_finds_its_writer_ahead_draws_another_before_it_edits() {
    let mut script = Script::open(|_| {});
    let writer = script.copy.writer();
    script.set("A.x", 1);
    script.save_and_feed();
    script.saved_by(writer, &set("B.x", 7));
    script.hang_up();
    script.serve();
    assert_ne!(script.copy.writer(), writer);
}

#[test]
fn edits_that_never_left_are_saved_if_a_copy_of_the_folder_has_delivered_them() {
    let mut script = Script::open(|config| config.journal = true);
    script.copy.set_online(false);
    for edit in [create("C"), r#"{"op":"delete","shape":"C"}"#.into()] {
        script.edit(&edit);
        script.stored();
    }
    script.sent = script.journal.iter().flat_map(|record| record.edits.clone()).collect();
    script.save();
    script.take_transcript();
    script.copy.set_online(true);
    script.advance();
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2"]);
}

#[test]
fn a_definition_whose_number_the_clone_took_has_no_verdict() {
    let mut script = Script::open(|_| {});
    script.edit(&define("c", "A.x = B.x"));
    script.wait_ms(1);
    let twins = script.saved_by(script.copy.writer(), &set("B.x", 7));
    script.receive([twins]);
    script.serve();
    script.serve();
    script.receive([ToCopy::Synced { id: 0, mended_upto: 0 }]);
    script.serve();
    let told = script.take_transcript();
    assert!(
        told.contains(&"unconfirmed #1".into()) && told.iter().all(|it| !it.starts_with("own c")),
        "{told:?}"
    );
}

#[test]
fn a_saved_definition_stays_pending_at_a_server_that_has_the_clones_edit_in_its_place() {
    reload_without_own_definition(|_| {});
}

#[test]
fn it_does_so_even_if_the_server_has_had_some_other_ruling() {
    reload_without_own_definition(|script| _ = script.rule(Ruling::default()));
}

fn reload_without_own_definition(meanwhile: fn(&mut Script)) {
    let mut script = Script::open(|_| {});
    let (mut unmended, writer) = (script.saved.clone(), script.copy.writer());
    script.edit(&define("c", "A.x = B.x"));
    script.save_and_feed();
    let twins = parse_edit(&set("B.y", 7)).unwrap();
    unmended.author(writer, script.saved.last_time(writer), &twins).unwrap();
    script.saved = unmended;
    meanwhile(&mut script);
    script.receive([script.snapshot(), ToCopy::CaughtUp]);
    assert!(!script.take_transcript().contains(&"own c: accepted".into()), "no ruling has accepted it");
}

#[test]
fn a_folders_write_to_a_shape_that_an_unmended_server_lacks_is_not_taken_for_saved() {
    let mut script = Script::open(|config| config.journal = true);
    let writer = script.copy.writer();
    script.copy.set_online(false);
    for edit in [create("C"), define("c", "A.x = B.x"), set("C.x", 5)] {
        script.edit(&edit);
        script.stored();
    }
    let id = script.copy.layout().constraint("c").unwrap().id();
    script.wait_ms(10);
    (0..4).for_each(|mm| _ = script.saved_by(writer, &set("B.y", mm)));
    let rejected = vec![Rejection { reason: Reason::Missing, ..Rejection::forgotten(id, "c".into()) }];
    script
        .rule(Ruling { verdicts: Verdicts { edits: vec![id.with_part(0)], rejected }, ..Ruling::default() });
    script.take_transcript();
    script.restart(2);
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2", "unconfirmed #3"]);
}

#[test]
fn a_colleagues_fork_does_not_make_an_accepted_definition_unknown() {
    let mut script = Script::open(|_| {});
    let mut unmended = script.saved.clone();
    let shape =
        unmended.clone().author(Writer::from_random(98), 1, &parse_edit(&create("C")).unwrap()).unwrap().edit;
    script.saved.apply(&shape);
    let batch = script.batch(vec![shape.encode().into()]);
    script.receive([batch]);
    script.wait_ms(1);
    for edit in [&define("c", "A.x = B.x"), r#"{"op":"remove","constraint":"c"}"#, &set("C.x", 5)] {
        script.edit(edit);
    }
    // This server has the edits before the shape, which is on one side of a fork.
    script.sent.iter().for_each(|bytes| _ = unmended.apply(&Edit::decode(bytes).unwrap()));
    unmended.apply(&shape);
    unmended.solve();
    script.save();
    let mended = std::mem::replace(&mut script.saved, unmended);
    script.hang_up();
    script.serve();
    script.serve();
    script.saved = mended;
    script.judge();
    script.hang_up();
    script.serve();
    script.receive([ToCopy::Synced { id: 1, mended_upto: 0 }]);
    let told = script.take_transcript();
    assert!(told.contains(&"saved #3".into()) && told.contains(&"own c: accepted".into()), "{told:?}");
}

/// A definition is judged, goes out of sight at a server that has yet to mend, and comes back. Returns its verdicts as told.
fn verdicts_through_a_mending(is_from_the_folder: bool, is_rejected: bool) -> Vec<String> {
    let mut script = Script::open(|config| config.journal = true);
    let mut unmended = script.saved.clone();
    script.edit(&define("c", "A.x = B.x"));
    script.stored();
    if is_from_the_folder {
        script.sent.clear();
        script.reopen(2);
    }
    script.save_and_feed();
    let id = script.saved.constraint("c").unwrap().id();
    let rejection = Rejection { reason: Reason::Cycle, ..Rejection::forgotten(id, "c".into()) };
    let rejected = Vec::from_iter(is_rejected.then_some(rejection));
    let verdicts = Verdicts { rejected, ..script.saved.judge(&[]).unwrap() };
    let ruling = script.rule(Ruling { verdicts, ..Ruling::default() });
    script.receive([ruling]);
    for _ in 0..2 {
        std::mem::swap(&mut script.saved, &mut unmended);
        script.colleague(&set("B.y", 7));
        script.hang_up();
        script.serve();
    }
    script.take_transcript().into_iter().filter(|it| it.contains("c: ")).collect()
}

#[test]
fn an_own_verdict_that_comes_back_with_a_mended_layout_is_not_told_again() {
    let told = [(false, false), (true, false), (false, true), (true, true)]
        .map(|(is_from_the_folder, is_rejected)| verdicts_through_a_mending(is_from_the_folder, is_rejected));
    assert_eq!(told, [["own c: accepted"], ["own c: accepted"], ["own c: cycle"], ["own c: cycle"]]);
}

#[test]
fn an_own_definition_that_is_judged_again_is_accepted_once() {
    let mut script = Script::open(|_| {});
    script.edit(&define("c", "A.x = B.x"));
    script.save_and_feed();
    let unjudged = script.saved.clone();
    for _ in 0..2 {
        let ruling = script.judge();
        script.receive([ruling]);
        script.saved = unjudged.clone();
        script.receive([script.snapshot(), ToCopy::CaughtUp]);
    }
    let told = Vec::from_iter(script.take_transcript().into_iter().filter(|it| it.contains("c: ")));
    assert_eq!(told, ["own c: accepted"]);
}

#[test]
fn a_folders_write_that_seems_to_change_nothing_is_not_taken_for_saved() {
    for attribute in ["C.x", "B.y"] {
        let mut script = Script::open(|config| config.journal = true);
        let (unmended, writer) = (script.saved.clone(), script.copy.writer());
        script.edit(&create("C"));
        script.stored();
        script.save_and_feed();
        script.wait_ms(2_000);
        serve_until_saved(&mut script);
        script.copy.set_online(false);
        script.set(attribute, 5);
        script.stored();
        script.wait_ms(10);
        // The clone has gone further, and this server has its edit in place of the one that made the shape.
        script.saved = unmended;
        (0..4).for_each(|mm| _ = script.saved_by(writer, &set("B.y", mm)));
        script.take_transcript();
        script.restart(2);
        assert_eq!(serve_until_saved(&mut script), ["unconfirmed #1"], "{attribute}");
    }
}

#[test]
fn a_ruling_on_a_clones_edit_of_the_same_time_accepts_nothing_else() {
    let mut script = Script::open(|_| {});
    let (mut other_side, stamp) = (script.saved.clone(), (Writer::from_random(98), script.epoch_us));
    let author = |layout: &mut Layout, json: String| {
        Author::default().edit(layout, stamp, &parse_edit(&json).unwrap(), None).unwrap().edit
    };
    author(&mut other_side, define("d", "A.y = B.y"));
    let edit = author(&mut script.saved, define("c", "A.x = B.x"));
    let batch = script.batch(vec![edit.encode().into()]);
    let ruling = script.rule(Ruling { verdicts: other_side.judge(&[]).unwrap(), ..Ruling::default() });
    script.receive([batch, ruling]);
    script.expect(&[]);
    let ruling = script.judge();
    script.receive([ruling]);
    script.expect(&["c: accepted"]);
}

/// The copy's definition `c` is saved. While it is away, that is rejected, and its clone hears so and edits.
fn with_a_rejection_that_the_clone_has_heard() -> (Script, Writer) {
    let mut script = Script::open(|_| {});
    script.edit(&define("c", "A.x = B.x"));
    script.save_and_feed();
    script.copy.set_online(false);
    let (writer, id) = (script.copy.writer(), script.copy.layout().constraint("c").unwrap().id());
    let rejected = vec![Rejection { reason: Reason::Cycle, ..Rejection::forgotten(id, "c".into()) }];
    let verdicts = Verdicts { rejected, ..script.saved.judge(&[]).unwrap() };
    script.rule(Ruling { verdicts, ..Ruling::default() });
    script.wait_ms(10);
    (script, writer)
}

fn verdicts_after_a_sync(script: &mut Script, with_the_answer: &[ToCopy]) -> Vec<String> {
    script.settlement.cut(script.epoch_us + script.now_us + 1_000);
    let id = script.copy.sync();
    script.copy.set_online(true);
    script.advance();
    let mut told = script.take_transcript();
    while told.last().unwrap().starts_with("dial") {
        script.serve();
        told.extend(script.take_transcript());
    }
    script.receive([with_the_answer, &[ToCopy::Synced { id, mended_upto: 0 }]].concat());
    told.into_iter().chain(script.take_transcript()).filter(|it| it.starts_with("own c")).collect()
}

#[test]
fn a_rejection_that_the_clone_has_heard_is_not_taken_for_acceptance_once_their_writer_is_retired() {
    let (mut script, writer) = with_a_rejection_that_the_clone_has_heard();
    script.saved_by(writer, &set("B.y", 7));
    script.rule(Ruling { retired: vec![(writer, 2)], ..Ruling::default() });
    assert_eq!(verdicts_after_a_sync(&mut script, &[]), ["own c: cycle"]);
}

#[test]
fn nor_is_it_if_the_copys_own_side_of_the_fork_has_gone_further() {
    go_further_than_the_clone(|writer| Forked { writers: vec![writer.get()] });
}

#[test]
fn nor_if_the_record_of_that_fork_has_been_dropped() {
    go_further_than_the_clone(|_| Forked::default());
}

fn go_further_than_the_clone(record: fn(Writer) -> Forked) {
    let (mut script, writer) = with_a_rejection_that_the_clone_has_heard();
    script.saved_by(writer, &set("B.y", 7));
    script.wait_ms(10);
    for (attribute, mm) in [("A.y", 1), ("A.y", 2)] {
        let applied = script.copy.edit(script.now_us, &parse_edit(&set(attribute, mm)).unwrap()).unwrap();
        script.sent.push(applied.edit);
    }
    script.save();
    let forked = record(writer);
    assert_eq!(verdicts_after_a_sync(&mut script, &[ToCopy::Forked(forked)]), ["own c: cycle"]);
}

#[test]
fn an_author_who_was_away_hears_of_an_acceptance_whether_or_not_its_writer_has_forked() {
    for has_forked in [false, true] {
        let mut script = Script::open(|_| {});
        script.edit(&define("c", "A.x = B.x"));
        script.save_and_feed();
        script.copy.set_online(false);
        script.judge();
        script.wait_ms(10);
        script.saved_by(Writer::from_random(98), r#"{"op":"remove","constraint":"c"}"#);
        let writers = Vec::from_iter(has_forked.then(|| script.copy.writer().get()));
        assert_eq!(
            verdicts_after_a_sync(&mut script, &[ToCopy::Forked(Forked { writers })]),
            ["own c: accepted"]
        );
    }
}

#[test]
fn an_author_who_was_away_until_layouts_forgot_a_rejection_still_hears_the_reason() {
    let (mut script, _) = with_a_rejection_that_the_clone_has_heard();
    let forgets_before_us = script.saved.stale_rejections(u64::MAX);
    assert!(forgets_before_us.is_some());
    script.rule(Ruling { forgets_before_us, ..Ruling::default() });
    assert_eq!(verdicts_after_a_sync(&mut script, &[]), ["own c: cycle"]);
}

#[test]
fn a_copy_that_is_told_of_its_writers_fork_takes_another() {
    let mut script = Script::open(|_| {});
    let forker = script.copy.writer();
    script.set("A.x", 5);
    script.save_and_feed();
    script.take_transcript();
    script.receive([
        script.snapshot(),
        ToCopy::Forked(Forked { writers: vec![forker.get()] }),
        ToCopy::CaughtUp,
    ]);
    script.set("A.y", 6);
    assert_eq!(serve_until_saved(&mut script), ["saved #2"]);
    assert_eq!(script.saved.last_seq(forker), 1);
}

/// From seed 2300003805.
#[test]
fn an_edit_of_a_twins_shape_is_not_handed_back_with_an_own_one_of_the_same_time() {
    let mut script = Script::open(|config| config.journal = true);
    let mut twin = script.copy.clone();
    script.edit(&create("Own"));
    script.stored();
    script.sent = vec![twin.edit(script.now_us, &parse_edit(&create("Twins")).unwrap()).unwrap().edit];
    script.save_and_feed();
    script.serve();
    script.serve();
    assert_eq!(script.take_transcript().last().unwrap(), "send sync 0");
    script.set("Twins.x", 1);
    script.receive([ToCopy::Synced { id: 0, mended_upto: 0 }]);
    assert_eq!(serve_until_saved(&mut script), ["unconfirmed #1", "saved #2"]);
}
