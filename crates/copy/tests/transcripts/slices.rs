//! A colleague's large edit is taken in slices, and what may pass it.

use bytes::Bytes;
use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Remarks, Request, Tuning, Writer};
use loft_wire::{Level, ToCopy};

use crate::script::{Script, set};

const CALM: Option<u64> = Some(Remarks::MOST_CALM_TICKS);

fn make(script: &mut Script, on: Option<&mut Layout>, writer: u64, request: &Request) -> Edit {
    let time_us = script.epoch_us + script.now_us;
    let edit =
        on.unwrap_or(&mut script.saved).author(Writer::from_random(writer), time_us, request).unwrap().edit;
    script.saved.apply(&edit);
    edit
}

fn paste(script: &mut Script, stem: &str) -> Bytes {
    let create =
        |nth| Request::Create { shape: format!("{stem}{nth}"), kind: "box".into(), values: Vec::new() };
    let link = format!(r#"{{"op":"define","constraint":"{stem}","eq":"{stem}1.x = {stem}0.x + 5"}}"#);
    let shapes = Tuning::current().large_from_ops.max(20 * Tuning::current().slice_ops);
    let requests = (0..shapes).map(create).chain([loft_formats::parse_edit(&link).unwrap()]);
    make(script, None, 7, &Request::Batch(requests.collect())).encode().into()
}

/// Takes some messages in one advance.
fn step(script: &mut Script, messages: impl IntoIterator<Item = ToCopy>) {
    script.queue(messages);
    script.copy.advance(script.now_us);
}

fn feed(script: &mut Script, on: &mut Layout, (writer, calm_ticks): (u64, Option<u64>), json: &str) {
    let edit = make(script, Some(on), writer, &loft_formats::parse_edit(json).unwrap());
    let batch = script.batch(vec![edit.encode_with(Remarks { calm_ticks, ..Remarks::default() }).into()]);
    step(script, [batch]);
}

/// A copy in the middle of a paste, and the layout before that.
fn slicing() -> (Script, Layout) {
    let mut script = Script::open(|_| {});
    script.receive([ToCopy::Level(Level::SLICES)]);
    script.idle_ms(2_000);
    let (before, paste) = (script.saved.clone(), paste(&mut script, "P"));
    let batch = script.batch(vec![paste]);
    step(&mut script, [batch]);
    step(&mut script, []);
    (script, before)
}

fn has_paste(script: &Script) -> bool {
    script.copy.layout().shape("P0").is_some()
}

fn assert_ends_whole(mut script: Script) {
    script.wait_ms(0);
    script.saved.solve();
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
    assert_eq!(script.copy.vector(), &script.vector);
}

#[test]
fn only_an_edit_whose_author_lacked_the_large_one_passes_it() {
    let (mut script, mut before) = slicing();
    let mut after = script.saved.clone();
    feed(&mut script, &mut after, (8, Some(0)), &set("A.x", 8));
    feed(&mut script, &mut before, (9, CALM), &set("B.x", 9));
    assert_eq!((script.mm("A.x"), script.mm("B.x"), script.copy.layout().shape_count()), (0, 9, 2));
    assert_ne!(script.copy.vector(), &script.vector);
    assert_ends_whole(script);
}

#[test]
fn nothing_passes_an_edit_that_does_not_say() {
    let (mut script, mut before) = slicing();
    feed(&mut script, &mut before, (8, None), &set("A.x", 8));
    feed(&mut script, &mut before, (9, CALM), &set("B.x", 9));
    assert_eq!((script.mm("A.x"), script.mm("B.x"), has_paste(&script)), (0, 0, false));
    assert_ends_whole(script);
}

#[test]
fn a_false_word_does_not_make_copies_differ() {
    for (writer, attribute) in [(8, "P3.x"), (7, "A.x")] {
        let (mut script, _) = slicing();
        let mut after = script.saved.clone();
        feed(&mut script, &mut after, (writer, CALM), &set(attribute, 8));
        assert_eq!(script.copy.passed().unwrap().edits.len(), 0);
        assert_ends_whole(script);
    }
    let (mut script, mut before) = slicing();
    feed(&mut script, &mut before, (8, Some(0)), &set("A.x", 8));
    feed(&mut script, &mut before, (8, CALM), &set("B.x", 9));
    assert_ends_whole(script);
}

#[test]
fn verdicts_pass_until_the_large_edit_has_its_own() {
    let (mut script, mut before) = slicing();
    feed(&mut script, &mut before, (8, CALM), r#"{"op":"define","constraint":"c","eq":"B.x = A.x + 1"}"#);
    let ruling =
        script.rule(loft_layout::Ruling { verdicts: before.judge(&[]).unwrap(), ..Default::default() });
    step(&mut script, [ruling]);
    assert!(!script.copy.layout().constraint("c").unwrap().is_pending());

    let ruling = script.judge();
    step(&mut script, [ruling]);
    feed(&mut script, &mut before, (8, CALM), &set("A.y", 8));
    assert_eq!((script.copy.passed().unwrap().rulings, script.mm("A.y"), has_paste(&script)), (1, 8, false));
    assert_ends_whole(script);
}

#[test]
fn an_own_edit_shows_at_once_and_says_whether_the_large_one_had_shown() {
    let (mut script, _) = slicing();
    script.copy.edit(script.now_us, &loft_formats::parse_edit(&set("A.x", 1)).unwrap()).unwrap();
    assert_eq!((script.mm("A.x"), has_paste(&script)), (1, false));
    script.advance();
    script.set("P0.x", 2);
    assert_eq!(Vec::from_iter(script.sent.iter().map(|it| Remarks::of(it).calm_ticks)), [CALM, Some(0)]);
    script.save_and_feed();
    assert_ends_whole(script);
}

#[test]
fn a_copy_says_nothing_below_the_level_or_just_after_a_snapshot() {
    let (mut script, mut said) = (Script::open(|_| {}), Vec::new());
    for (level, pause_ms) in [(Level::SLICES.lowest_spoken(), 2_000), (Level::SLICES, 0)] {
        script.receive([ToCopy::Level(level)]);
        script.idle_ms(pause_ms);
        script.set("A.x", pause_ms as i64 + 1);
        said.push(Remarks::of(&script.sent[0]).calm_ticks);
        script.save_and_feed();
    }
    script.receive([script.snapshot(), ToCopy::CaughtUp]);
    script.set("A.x", 5);
    said.push(Remarks::of(&script.sent[0]).calm_ticks);
    assert_eq!(said, [None, CALM, None]);
}

#[test]
fn a_sync_or_another_large_edit_has_it_shown_at_once() {
    let (mut script, _) = slicing();
    let id = script.copy.sync();
    step(&mut script, [ToCopy::Synced { id, mended_upto: 0 }]);
    assert!(has_paste(&script));

    let (mut script, _) = slicing();
    let next = paste(&mut script, "Q");
    let batch = script.batch(vec![next]);
    step(&mut script, [batch]);
    assert!(has_paste(&script) && script.copy.layout().shape("Q0").is_none());
    assert_ends_whole(script);
}

#[test]
fn it_is_finished_without_a_server_and_is_not_asked_for_again() {
    let (mut script, _) = slicing();
    script.copy.set_online(false);
    step(&mut script, []);
    assert!(!has_paste(&script));
    assert_eq!(script.copy.next_timer(), Some(script.now_us));
    script.copy.set_online(true);
    script.await_dial();
    assert_eq!(script.hello.as_ref().unwrap().have.as_ref(), Some(&script.vector));
    assert_ends_whole(script);
}
