//! A journal's edits rest on something that the servers in reach lack.

use loft_branch::Branch;
use loft_layout::{Layout, Rejection, Request, Ruling, Writer};
use loft_wire::{ToCopy, Vector};

use crate::script::{STREAM, Script, define, set};
use crate::twins::{create, serve_until_saved};

/// What one site's servers have.
type Site = (Layout, Vector);

fn site(script: &Script) -> Site {
    (script.saved.clone(), script.vector.clone())
}

/// Answers as servers do that lack what a hello needs, until the copy dials with one that they can serve.
fn wait_until_served(script: &mut Script) -> Vec<String> {
    let end_us = script.now_us + 60_000_000;
    while !script.vector.covers(&script.hello.as_ref().unwrap().needs) {
        script.idle_ms(10);
        assert!(script.now_us < end_us, "the copy never opens");
    }
    script.serve();
    let is_news =
        |line: &String| ["set", "ready", "reloaded", "stranded"].iter().any(|it| line.starts_with(it));
    script.take_transcript().into_iter().filter(is_news).collect()
}

/// Answers a sync, and then whether the servers have what the edits rest on.
fn end_sync(script: &mut Script, id: u64) {
    script.receive([ToCopy::Synced { id, mended_upto: 0 }]);
    let transcript = script.take_transcript();
    assert!(!transcript.iter().any(|line| line.starts_with("synced")));
    let needed = transcript.iter().find_map(|line| line.strip_prefix("send has ")?.parse().ok()).unwrap();
    script.receive([ToCopy::Has(script.vector.get(STREAM) >= needed)]);
}

/// A run that saw a colleague's C, saved its own D, and left `unsaved`. The next run has opened at a site with neither.
fn opened_elsewhere(unsaved: &[String]) -> (Script, Site) {
    opened_without(Script::open(|config| config.journal = true), &create("C"), unsaved)
}

/// The same, for any edit of a colleague's.
fn opened_without(mut script: Script, seen: &str, unsaved: &[String]) -> (Script, Site) {
    let behind = site(&script);
    let feed = script.colleague(seen);
    script.receive([feed]);
    for edit in unsaved {
        script.edit(edit);
        script.stored();
    }
    script.sent.truncate(1);
    script.save();
    let ahead = site(&script);
    (script.saved, script.vector) = behind;
    script.restart(2);
    assert_eq!(wait_until_served(&mut script), [format!("set aside {}", unsaved.len()), "ready".into()]);
    (script, ahead)
}

#[test]
fn edits_wait_out_of_sight_and_then_take_effect_once_at_their_own_priority() {
    let (mut script, ahead) = opened_elsewhere(&[create("D"), set("C.x", 5), set("A.x", 6)]);
    assert_eq!((script.copy.unsaved(), script.mm("A.x")), (3, 0));
    (script.saved, script.vector) = ahead;
    script.idle_ms(10);
    script.colleague(&set("A.x", 7));
    let wanted = script.copy.sync();
    end_sync(&mut script, wanted);
    assert!(!script.take_transcript().iter().any(|line| line.starts_with("synced")));
    script.stored();
    script.serve();
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2", "saved #3"]);
    assert_eq!((script.saved.shapes().count(), script.mm("C.x"), script.mm("A.x")), (4, 5, 7));
}

#[test]
fn their_branch_only_shows_them_and_ends_in_whichever_run_sends_them() {
    let (mut script, _) = opened_elsewhere(&[create("D"), set("A.x", 6)]);
    script.restart_shelving(3, true);
    assert_eq!(wait_until_served(&mut script), ["set aside 2", "ready"]);
    script.idle_ms(10);
    let branch = Branch::all(script.copy.layout()).next().unwrap();
    let (name, plan) = (branch.name(), branch.compare().plan);
    assert_eq!((plan.deeds.len(), plan.questions.len(), plan.requests.len()), (2, 1, 0));
    script.copy.go_to_branch(script.now_us, Some(&name)).unwrap();
    assert!(
        script
            .copy
            .edit_branch(script.now_us, &Request::Delete { shape: "D".into() }, None)
            .unwrap()
            .is_err()
    );

    script.stored();
    script.save_and_feed();
    (0..2).for_each(|mm| _ = script.colleague(&set("B.x", mm)));
    assert_eq!(Branch::all(&script.saved).count(), 1);
    script.restart_shelving(4, true);
    assert_eq!(wait_until_served(&mut script), ["ready"]);
    script.stored();
    script.save_and_feed();
    assert_eq!((Branch::all(&script.saved).count(), script.mm("A.x"), script.copy.unsaved()), (0, 6, 0));
}

#[test]
fn they_are_taken_up_only_at_a_node_that_has_what_they_rest_on() {
    let (mut script, ahead) = opened_elsewhere(&[create("D"), set("C.x", 5)]);
    let (_, behind) = site(&script);
    (script.saved, script.vector) = ahead;
    end_sync(&mut script, 1);
    script.stored();
    assert!(!behind.covers(&script.hello.as_ref().unwrap().needs));
}

#[test]
fn new_edits_are_saved_meanwhile_and_the_journal_keeps_the_old_ones_once() {
    let (mut script, _) = opened_elsewhere(&[create("D"), set("C.x", 5)]);
    let kept = |script: &Script| script.journal.iter().map(|record| record.edits.len()).sum::<usize>();
    for mm in 0..2 {
        script.set("B.x", mm);
        script.stored();
        script.save_and_feed();
        script.idle_ms(2_000);
        script.stored();
        assert!(script.take_transcript().contains(&format!("saved #{}", mm + 1)));
    }
    assert!(script.journal[0].edits.len() == 2 && script.copy.unsaved() == 2);
    end_sync(&mut script, 1);
    assert_eq!(kept(&script), 2);
}

#[test]
fn once_the_cluster_has_lost_what_they_rest_on_those_that_name_it_are_handed_back() {
    let (mut script, _) = opened_elsewhere(&[create("D"), set("D.x", 4), set("C.x", 5), set("A.x", 6)]);
    end_sync(&mut script, 1);
    script.stored();
    assert_eq!(wait_until_served(&mut script), ["reloaded"]);
    script.save_and_feed();
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2", "unconfirmed #3", "unconfirmed #4"]);
    assert_eq!((script.mm("D.x"), script.mm("A.x")), (4, 0));
}

/// Ends the sync at a cluster that has lost what the edits rest on, and returns what becomes of them.
fn fates_after_the_loss(script: &mut Script) -> Vec<String> {
    end_sync(script, 1);
    script.stored();
    assert!(script.vector.covers(&script.hello.as_ref().unwrap().needs), "it waits for what is lost");
    script.take_transcript();
    script.serve();
    serve_until_saved(script)
}

#[test]
fn so_is_one_that_reads_a_lost_attribute_unless_the_run_has_written_that() {
    let check = r#"{"op":"check","check":"k","rule":"B.x >= A.depth"}"#.to_owned();
    for reader in [define("k", "B.x := A.depth + 10"), define("k", "B.x = A.depth"), check] {
        let firsts = [
            (set("A.y", 1), "unconfirmed #2"),
            (set("A.depth", 1), "saved #2"),
            (define("own", "A.depth := 1"), "saved #2"),
        ];
        for (first, fate) in firsts {
            let script = Script::open(|config| config.journal = true);
            let (mut script, _) = opened_without(script, &set("A.depth", 300), &[first, reader.clone()]);
            assert_eq!(fates_after_the_loss(&mut script), ["saved #1", fate], "{reader}");
        }
    }
}

#[test]
fn one_that_names_a_deleted_shape_of_a_retired_writer_is_not() {
    let (mut script, maker) = (Script::open(|config| config.journal = true), Writer::from_random(77));
    let feed = script.saved_by(maker, &create("T"));
    script.receive([feed]);
    let (mut script, _) = opened_without(script, &create("C"), &[set("T.x", 1), create("N")]);
    let deletion = script.colleague(r#"{"op":"delete","shape":"T"}"#);
    let retirement = script.rule(Ruling { retired: vec![(maker, 1)], ..Ruling::default() });
    script.receive([deletion, retirement]);
    assert_eq!(fates_after_the_loss(&mut script), ["saved #1", "saved #2"]);
}

#[test]
fn a_run_that_ends_before_their_trial_leaves_them_to_be_tried_by_the_next() {
    let (mut script, _) = opened_elsewhere(&[create("D"), set("C.x", 5)]);
    end_sync(&mut script, 1);
    script.stored();
    script.restart(3);
    assert_eq!(wait_until_served(&mut script), ["set aside 2", "ready"]);
    assert_eq!(fates_after_the_loss(&mut script), ["saved #1", "unconfirmed #2"]);
}

#[test]
fn edits_behind_one_that_another_tab_saved_at_a_cut_off_site_wait_for_it() {
    let mut script = Script::open(|config| config.journal = true);
    for mm in 1..=3 {
        script.set("A.x", mm);
        script.stored();
    }
    let first = script.journal.remove(0).edits;
    script.restart(2);
    assert_eq!(wait_until_served(&mut script), ["set aside 2", "ready"]);
    script.sent = first;
    script.save_and_feed();
    end_sync(&mut script, 1);
    assert_eq!(serve_until_saved(&mut script), ["saved #1", "saved #2"]);
    assert_eq!(script.mm("A.x"), 3);
}

#[test]
fn one_that_reads_what_a_rejected_formula_gave_is_delivered_if_nothing_is_lost() {
    let script = Script::open(|config| config.journal = true);
    let unsaved = [set("A.y", 1), define("g", "B.w := A.depth"), set("B.x", 1)];
    let (mut script, ahead) = opened_without(script, &define("f", "A.depth := 1"), &unsaved);
    (script.saved, script.vector) = ahead;
    let mut verdicts = script.saved.judge(&[]).unwrap();
    let formula = script.saved.constraint("f").unwrap().id();
    verdicts.rejected.push(Rejection::forgotten(formula, "f".into()));
    script.rule(Ruling { verdicts, ..Ruling::default() });
    assert_eq!(fates_after_the_loss(&mut script), ["saved #1", "saved #2", "saved #3"]);
}

#[test]
fn one_that_reads_what_a_rejected_formula_gave_is_delivered_if_only_something_else_is_lost() {
    let mut script = Script::open(|config| config.journal = true);
    let feed = script.colleague(&define("f", "A.depth := 1"));
    script.receive([feed]);
    let (mut script, _) =
        opened_without(script, &create("C"), &[set("A.y", 1), define("g", "B.w := A.depth")]);
    let mut verdicts = script.saved.judge(&[]).unwrap();
    let formula = script.saved.constraint("f").unwrap().id();
    verdicts.rejected.push(Rejection::forgotten(formula, "f".into()));
    script.rule(Ruling { verdicts, ..Ruling::default() });
    assert_eq!(fates_after_the_loss(&mut script), ["saved #1", "saved #2"]);
}

#[test]
fn one_that_reads_what_a_lost_formula_gave_is_handed_back() {
    let script = Script::open(|config| config.journal = true);
    let unsaved = [set("A.y", 1), define("g", "B.w := A.depth")];
    let (mut script, _) = opened_without(script, &define("f", "A.depth := 1"), &unsaved);
    assert_eq!(fates_after_the_loss(&mut script), ["saved #1", "unconfirmed #2"]);
}

#[test]
fn their_branch_cannot_be_discarded_and_ends_even_if_it_comes_after_they_are_sent() {
    let (mut script, _) = opened_elsewhere(&[create("D"), set("A.x", 6)]);
    let journal = script.journal.clone();
    script.restart_shelving(3, true);
    wait_until_served(&mut script);
    script.idle_ms(10);
    let layout = script.copy.layout();
    assert!(Branch::all(layout).next().unwrap().discard().is_err());
    let post =
        |it: loft_layout::PostView| format!(r#"{{"op":"post","name":"{}","body":"{}"}}"#, it.name, it.body);
    let posts = Vec::from_iter(layout.posts_under("branches/").map(post)).join(",");

    script.journal = journal;
    (0..2).for_each(|mm| _ = script.colleague(&set("B.x", mm)));
    script.restart_shelving(4, true);
    wait_until_served(&mut script);
    script.stored();
    script.save_and_feed();
    let late = script.colleague(&format!(r#"{{"op":"batch","edits":[{posts}]}}"#));
    assert_eq!(Branch::all(&script.saved).count(), 0);
    script.receive([late]);
    assert_eq!(Branch::all_named(script.copy.layout(), "").count(), 0);
}
