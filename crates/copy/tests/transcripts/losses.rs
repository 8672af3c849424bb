//! Who is told of a loss, by whichever way the other edit arrives.

use crate::script::{Script, set};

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
            0 => script.receive([script.welcome(), feed, loft_wire::ToCopy::CaughtUp]),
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
        let tie = crate::script::define("c", "B.x = A.x");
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
