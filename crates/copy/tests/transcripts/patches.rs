//! Patches, which stand in for the edits of a long partition.

use loft_layout::Base;
use loft_wire::{FeedItem, Last, Tally, ToCopy, Writers};

use crate::script::{Script, define, set};

pub fn patch(script: &Script, patch: Vec<u8>) -> ToCopy {
    let lasts = script.saved.last_edits();
    let writers =
        Writers(lasts.map(|(it, seq, time_us)| (it.get(), Last::unprinted(seq, time_us))).collect());
    let tally = Box::new(Tally { vector: script.vector.clone(), writers, ..Tally::default() });
    ToCopy::Feed(vec![FeedItem::Patch { tally, retires: false, patch: patch.into() }])
}

#[test]
fn a_patch_brings_edits_acknowledgements_and_verdicts_beside_an_unsaved_edit() {
    let mut script = Script::open(|_| {});
    let base = script.saved.base();
    script.edit(&define("c", "B.x = A.x"));
    script.save();
    script.colleague(&set("B.y", 3));
    script.judge();
    script.set("A.x", 5);
    script.take_transcript();

    script.receive([patch(&script, script.saved.patch(base))]);
    script.expect(&["saved #1", "patched", "own c: accepted"]);
    assert_eq!((script.mm("B.x"), script.mm("B.y"), script.copy.unsaved()), (5, 3, 1));
    script.save_and_feed();
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
}

#[test]
fn colleagues_verdicts_inside_a_patch_or_a_snapshot_are_reported_once() {
    for is_patch in [true, false] {
        let mut script = Script::open(|_| {});
        let pending = script.colleague(&define("c", "B.x = A.x"));
        script.receive([pending]);
        let base = script.saved.base();
        script.colleague(&define("d", "B.y = A.y"));
        script.judge();
        for expected in [&["c: accepted", "d: accepted"][..], &[]] {
            script.take_transcript();
            match is_patch {
                true => script.receive([patch(&script, script.saved.patch(base.clone()))]),
                false => script.receive([script.snapshot(), ToCopy::CaughtUp]),
            }
            assert_eq!(script.take_transcript()[1..], *expected);
        }
    }
}

#[test]
fn edits_are_sent_and_saved_while_a_patch_waits_and_nothing_else_shows() {
    let mut script = Script::open(|_| {});
    let base = script.saved.base();
    script.colleague(&set("B.y", 3));
    script.queue([patch(&script, script.saved.patch(base))]);
    script.copy.edit(script.now_us, &loft_formats::parse_edit(&set("A.x", 5)).unwrap()).unwrap();
    script.save_meanwhile();
    let feed = [script.colleague(&set("B.x", 4)), script.save()];
    script.take_transcript();
    script.queue(feed);
    script.save_meanwhile();
    script.expect(&["saved #1"]);
    assert_eq!((script.mm("A.x"), script.mm("B.y"), script.copy.unsaved()), (5, 0, 0));

    script.advance();
    script.expect(&["patched"]);
    assert_eq!(script.copy.layout().digest(), script.saved.digest());
}

#[test]
fn a_damaged_patch_makes_the_copy_reload_with_its_unsaved_edits() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 5);
    script.colleague(&set("B.y", 3));
    let mut bytes = script.saved.patch(Base::default());
    bytes.pop();
    script.receive([patch(&script, bytes)]);
    assert_eq!(script.take_transcript().last().unwrap(), "dial B for w, wanting a snapshot");
    script.serve();
    assert_eq!((script.mm("A.x"), script.mm("B.y")), (5, 3));
}

#[test]
fn once_there_has_been_a_fork_a_patched_copy_reloads_before_a_sync_ends() {
    let mut script = Script::open(|_| {});
    let ToCopy::Snapshot { vector, layout, .. } = script.snapshot() else { unreachable!() };
    script.receive([ToCopy::Snapshot { vector, layout, mended_upto: 7 }, ToCopy::CaughtUp]);
    let base = script.saved.base();
    script.colleague(&set("B.y", 3));
    script.receive([patch(&script, script.saved.patch(base))]);
    script.copy.sync();
    script.advance();
    script.take_transcript();
    script.receive([ToCopy::Synced { id: 1, mended_upto: 7 }]);
    script.expect(&["left: the copy may lack one side of a fork", "dial A for w, wanting a snapshot"]);
}
