//! The judge can fail: a correct history passes, and each doctored one breaks the rule that it should.

mod errands;
mod story;

use loft_chaos::Rule;
use loft_chaos::history::{Event, Request, Run};
use loft_chaos::workload::{Action, Names};
use serde_json::{Value, json};

use crate::story::{FINAL, Story, story};

#[track_caller]
fn assert_breaks(rule: Rule, doctor: impl FnOnce(&mut Story)) {
    let mut story = story();
    doctor(&mut story);
    assert_eq!(story.broken(), [rule]);
}

#[test]
fn the_true_story_passes() {
    assert_eq!(story().broken(), []);
}

/// Takes a run's last edit out of every copy at the end, so that all still agree.
fn lose_everywhere(story: &mut Story, run: Run) {
    let mut counters = FINAL;
    counters[run] -= 1;
    story.forget("at a returned server");
    story.reread("end at 1", counters, 300);
    story.forget("end at 2");
    let (mark, counter) = (story.names.mark((run, FINAL[run])), story.names.counter(run));
    story.layout().retain(|line| line["shape"] != mark);
    story.shape(&counter)["x"] = counters[run].into();
}

#[test]
fn copies_that_agree_because_all_lost_an_acknowledged_edit() {
    assert_breaks(Rule::Lost, |story| lose_everywhere(story, 2));
}

#[test]
fn an_edit_lost_from_a_client_folder() {
    assert_breaks(Rule::Lost, |story| lose_everywhere(story, 3));
}

#[test]
fn an_edit_lost_from_the_middle_or_shown_in_part() {
    assert_breaks(Rule::Torn, |story| story.layout().retain(|line| line["shape"] != "zm2_3"));
    assert_breaks(Rule::Torn, |story| story.line("again")["values"]["zm2_2.x"] = 2.into());
    assert_breaks(Rule::Torn, |story| story.line("concurrent drags")["values"]["zk0_0.y"] = 100.into());
}

#[test]
fn an_edit_applied_twice_or_never_made() {
    assert_breaks(Rule::Phantom, |story| story.layout().push(json!({"shape": "zm3_1~2", "x": 1})));
    assert_breaks(Rule::Phantom, |story| story.reread("again", [1, 2, 1, 0, 0], 999));
}

#[test]
fn a_deleted_shape_comes_back() {
    assert_breaks(Rule::Revived, |story| story.layout().push(json!({"shape": "zm1_1", "x": 1})));
    assert_breaks(Rule::Revived, |story| story.line("after a delete")["values"]["zm1_1.x"] = 1.into());
}

#[test]
fn an_edit_before_what_it_depends_on() {
    assert_breaks(Rule::Reordered, |story| story.reread("after a delete", [1, 1, 2, 0, 0], 200));
    assert_breaks(Rule::Reordered, |story| story.reread("later drag", [1, 2, 1, 0, 0], 200));
}

#[test]
fn an_own_edit_does_not_show() {
    assert_breaks(Rule::OwnEditHidden, |story| story.reread("own drag", [1, 0, 1, 0, 0], 200));
}

#[test]
fn a_copy_goes_back() {
    assert_breaks(Rule::WentBack, |story| story.reread("again", [1, 1, 1, 0, 0], 200));
}

#[test]
fn a_stale_read_after_sync_or_at_a_returned_server() {
    assert_breaks(Rule::Stale, |story| story.reread("after sync", [1, 2, 2, 0, 0], 300));
    assert_breaks(Rule::Stale, |story| story.reread("at a returned server", [1, 4, 5, 1, 0], 300));
}

/// Run 1 works at site a, and hears that an edit is saved. Then servers at these sites return without it.
fn is_stale_at(sites: &[&str], is_elsewhere: bool, is_cloned: bool) -> bool {
    let mut story = Story { names: Names { prefix: "z".into() }, ..Story::default() };
    story.push("", Event::Began { prefix: "z".into() });
    story.open(1, "a", None, None);
    let id = story.edit("", 1, Action::Mark);
    story.open(2, "b", is_cloned.then_some((1, 1)), None);
    story.push(
        "",
        Event::Got { run: 1, line: json!({"event": "saved", "id": id, "elsewhere": is_elsewhere}) },
    );
    for (run, &site) in (3..).zip(sites) {
        story.push("", Event::Restarted { server: site.into(), site: site.into() });
        story.open(run, site, None, Some(site));
        story.read("", run, [0; 5], 0);
    }
    story.broken().contains(&Rule::Stale)
}

#[test]
fn a_returned_server_owes_what_its_site_acknowledged_though_a_clone_could_deliver_it_elsewhere() {
    for is_cloned in [false, true] {
        assert!(is_stale_at(&["a"], false, is_cloned));
        assert!(!is_stale_at(&["b"], false, is_cloned));
    }
}

#[test]
fn an_edit_that_was_saved_elsewhere_is_owed_by_the_last_site_that_can_have_saved_it() {
    assert!(!is_stale_at(&["a", "a"], true, false));
    assert!(!is_stale_at(&["b"], true, false));
    assert!(is_stale_at(&["a", "b"], true, false));
}

#[test]
fn copies_with_the_same_edits_differ() {
    assert_breaks(Rule::Diverged, |story| story.reread("the same drags", [1, 1, 1, 0, 0], 100));
    assert_breaks(Rule::Diverged, |story| story.reread("own drag", [1, 1, 1, 0, 0], 100));
    assert_breaks(Rule::Diverged, |story| story.line("digest")["digest"] = "00fe".into());
    assert_breaks(Rule::Diverged, |story| {
        *story.event("export") = Event::Exported { run: 2, hash: "ab".into(), problems: vec![], lines: None };
    });
}

#[test]
fn a_constraint_does_not_hold() {
    assert_breaks(Rule::Violated, |story| story.line("again")["values"]["zk0_2.x"] = 321.into());
    assert_breaks(Rule::Violated, |story| {
        *story.event("export") =
            Event::Exported { run: 2, hash: "aa".into(), problems: vec!["a cycle".into()], lines: None };
    });
}

#[test]
fn wrong_verdicts() {
    let wrong = |doctor: fn(&mut Story)| assert_breaks(Rule::WrongVerdict, doctor);
    wrong(|story| story.line("verdict at 2")["reason"] = "conflict".into());
    wrong(|story| {
        ["verdict at 1", "verdict at 2"].into_iter().for_each(|at| story.line(at)["with"] = json!(["zk0_1"]))
    });
    wrong(|story| story.forget("verdict at 2"));
    wrong(|story| story.layout().push(json!({"constraint": "zd0_1"})));
    wrong(|story| story.layout().retain(|line| line["constraint"] != "zd0_0"));
    wrong(|story| story.shape("zd0_1")["x"] = 10.into());
}

#[test]
fn a_removal_that_was_not_settled() {
    assert_breaks(Rule::Unsettled, |story| story.shape("zd1_1")["x"] = 10.into());
    assert_breaks(Rule::Unsettled, |story| story.shape("zd1_0")["y"] = 2.into());
}

#[test]
fn only_an_edit_that_a_notice_can_be_about_may_have_had_the_other_order_and_nothing_else() {
    // In duel 1, run 2 made the earlier edit.
    for (told, when, edits, x, is_right) in [
        (2, "offline edit", 1, 10, true),
        (2, "offline edit", 1, 11, false),
        (2, "offline edit", 0, 10, false),
        (1, "offline edit", 1, 10, false),
        (0, "offline edit", 1, 10, false),
        (2, "acknowledgement", 9, 10, false),
        (2, "digest", 9, 10, false),
    ] {
        let mut story = story();
        story.insert(when, Event::Got { run: told, line: json!({"event": "belated", "edits": edits}) });
        story.shape("zd1_1")["x"] = x.into();
        assert_eq!(story.broken(), Vec::from_iter((!is_right).then_some(Rule::Unsettled)), "{told} {when}");
    }
}

#[test]
fn a_sync_times_out_with_no_limit_or_before_it() {
    for (request, is_right) in
        [(Request::Sync, false), (Request::SyncWithin(1), false), (Request::SyncWithin(0), true)]
    {
        let mut story = story();
        story.ask("", 1, request, json!({"event": "timeout"}));
        assert_eq!(story.broken(), Vec::from_iter((!is_right).then_some(Rule::WrongAnswer)));
    }
}

#[test]
fn a_notice_without_cause() {
    let loss = |event, token| json!({"event": event, "lost": {"zk0_0.y": token}, "sure": true});
    for (run, line, is_right) in [
        (1, loss("overridden", 100), true),
        (2, loss("overwrote", 100), true),
        (2, loss("overridden", 100), false),
        (3, loss("overwrote", 100), false),
        (1, loss("overridden", 300), false),
        (1, loss("overridden", 7), false),
        (4, json!({"event": "unconfirmed"}), true),
        (4, json!({"event": "unconfirmed", "id": 5}), false),
        (1, json!({"event": "unconfirmed"}), false),
    ] {
        let mut story = story();
        story.insert("digest", Event::Got { run, line: line.clone() });
        assert_eq!(story.broken(), Vec::from_iter((!is_right).then_some(Rule::WrongAnswer)), "{run} {line}");
    }
}

#[test]
fn a_winner_may_have_come_later_but_not_earlier_and_is_not_the_losers_heir() {
    let loss = |event, token, sure| json!({"event": event, "lost": {"zk0_0.y": token}, "sure": sure});
    for (run, line, is_right) in [
        (3, loss("overwrote", 100, true), true),
        (4, loss("overridden", 100, true), true),
        (4, loss("overwrote", 100, true), false),
        (0, loss("overwrote", 100, true), false),
        (0, loss("overwrote", 100, false), false),
        (4, loss("overwrote", 300, true), false),
        (4, loss("overwrote", 300, false), true),
        (4, loss("overridden", 400, false), false),
    ] {
        // Run 0 drags, then 1 and 2 at once, then 3, and then 4, which has the folder of 1.
        let mut story = Story { names: Names { prefix: "z".into() }, ..Story::default() };
        let drag = |token| Action::Drag { chain: 0, member: 1, token };
        story.push("", Event::Began { prefix: "z".into() });
        (0..4).for_each(|run| story.open(run, "a", None, None));
        story.save("", 0, Action::SetUp { duels: 0 });
        story.save("", 0, drag(50));
        (1..3).for_each(|run| story.read("", run, [2, 0, 0, 0, 0], 50));
        story.save("", 1, drag(100));
        story.save("", 2, drag(200));
        story.read("", 3, [2, 1, 1, 0, 0], 200);
        story.save("", 3, drag(300));
        story.open(4, "a", Some((1, 1)), None);
        story.read("", 4, [2, 1, 1, 1, 0], 300);
        story.save("", 4, drag(400));
        story.push("", Event::Got { run, line: line.clone() });
        let wrong = Vec::from_iter(story.broken().into_iter().filter(|&rule| rule != Rule::Stuck));
        assert_eq!(wrong, Vec::from_iter((!is_right).then_some(Rule::WrongAnswer)), "{run} {line}");
    }
}

#[test]
fn a_sync_before_an_acknowledgement() {
    assert_breaks(Rule::WrongAnswer, |story| story.forget("acknowledgement"));
}

#[test]
fn a_refusal_without_cause() {
    let mut story = story();
    story.line("offline edit")["event"] = "refused".into();
    assert!(story.broken().contains(&Rule::WrongAnswer));
}

#[test]
fn the_background_load_reports_a_failure() {
    let with = |field: &str, value: Value| {
        let mut report =
            json!({"unsaved": 0, "unsynced": 0, "violated": 0, "lost": 0, "gaps": 0, "mismatches": 0});
        (report["digests"], report["digest"]) = (1.into(), "00ff".into());
        report[field] = value;
        let mut story = story();
        story.events.insert(1, ("", Event::Load { report }));
        story.broken()
    };
    assert_eq!(with("clients", 1.into()), []);
    for (field, rule) in [
        ("unsaved", Rule::Stuck),
        ("unsynced", Rule::Stuck),
        ("violated", Rule::Violated),
        ("lost", Rule::Lost),
        ("gaps", Rule::Reordered),
        ("mismatches", Rule::Diverged),
    ] {
        assert_eq!(with(field, 1.into()), [rule]);
    }
    assert_eq!(with("digests", 2.into()), [Rule::Diverged]);
    assert_eq!(with("digest", "00fe".into()), [Rule::Diverged]);
}

#[test]
fn a_history_with_nothing_to_judge_fails() {
    assert_breaks(Rule::Stuck, |story| story.forget("finished"));
    assert_breaks(Rule::Stuck, |story| story.forget("layout"));
    assert_breaks(Rule::Stuck, |story| story.events.clear());
}
