//! Who is told of a loss, by whichever way the other edit arrives. A `?` marks a provisional notice.

use loft_authoring::Authoring;
use loft_copy::{LocalCopy, Matter};
use loft_layout::{Request, Ruling, Writer};
use loft_wire::ToCopy;

use crate::script::{Script, define, set};

const DELETE_A: &str = r#"{"op":"delete","shape":"A"}"#;
const REMOVE_C: &str = r#"{"op":"remove","constraint":"c"}"#;
const NONE: [&str; 0] = [];

/// The notices so far, and in the next three seconds.
fn notices(script: &mut Script) -> Vec<String> {
    script.idle_ms(3000);
    let is_notice = |line: &String| ["over", "renamed", "withdrawn"].iter().any(|it| line.starts_with(it));
    script.take_transcript().into_iter().filter(is_notice).collect()
}

/// The notices once all is saved and settled, which must have come by the end of a sync.
fn losses(script: &mut Script) -> Vec<String> {
    let id = script.copy.sync();
    script.save_and_feed();
    let mut messages = script.settle();
    messages.push(ToCopy::Synced { id, mended_upto: 0 });
    script.receive(messages);
    let mut told = script.take_transcript();
    assert_eq!(told.pop(), Some(format!("synced {id}")));
    assert_eq!(notices(script), NONE);
    told.retain(|line| line.starts_with("over") || line.starts_with("withdrawn"));
    told
}

fn with_journal() -> Script {
    Script::open(|config| config.journal = true)
}

fn tied(mut script: Script) -> Script {
    let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
    script.receive(feeds);
    script
}

/// Sets `A.x`, which a colleague then sets without having seen that.
fn overridden(mut script: Script) -> Script {
    let mut apart = script.saved.clone();
    script.set("A.x", 1);
    script.stored();
    script.save_and_feed();
    script.idle_ms(10);
    let feed = script.saved_from(&mut apart, &set("A.x", 2));
    script.receive([feed]);
    script
}

fn make(script: &mut Script, requests: Vec<Request>) {
    script.copy.edit(script.now_us, &Request::Batch(requests)).unwrap();
    script.advance();
    // The journal may have been in the middle of another write.
    script.stored();
    script.stored();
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
    assert_eq!(losses(&mut script), ["overridden #1 A.x"]);
}

#[test]
fn an_override_counts_however_late_it_arrives() {
    let mut script = Script::open(|_| {});
    let mut laptop = script.saved.clone();
    script.set("A.x", 1);
    script.save_and_feed();
    script.settle_and_feed();
    script.idle_ms(60_000);
    let feed = script.saved_from(&mut laptop, &set("A.x", 2));
    script.receive([feed]);
    assert_eq!(losses(&mut script), ["overridden #1 A.x"]);
}

#[test]
fn a_provisional_notice_and_its_final_entry_are_one_notice() {
    let mut script = overridden(Script::open(|_| {}));
    assert_eq!(notices(&mut script), ["overridden #1 A.x?"]);
    assert_eq!(Vec::from_iter(script.copy.inbox().iter().map(|it| it.is_provisional)), [true]);
    assert_eq!(losses(&mut script), NONE);
    assert_eq!(Vec::from_iter(script.copy.inbox().iter().map(|it| it.is_provisional)), [false]);
}

#[test]
fn a_copy_whose_site_is_cut_off_does_not_wait_for_the_record() {
    let mut script = overridden(Script::open(|_| {}));
    for _ in 0..20 {
        script.wait_ms(10);
        script.receive([script.heartbeat(true)]);
    }
    assert!(script.take_transcript().contains(&"overridden #1 A.x?".into()));
}

#[test]
fn a_provisional_notice_is_not_told_again_by_the_next_run() {
    let mut script = overridden(with_journal());
    assert_eq!(notices(&mut script), ["overridden #1 A.x?"]);
    script.journal.clear();
    script.reopen(7);
    assert_eq!((losses(&mut script), script.copy.inbox().len()), (Vec::new(), 1));
}

#[test]
fn a_run_is_not_told_that_it_overwrote_an_earlier_run_of_its_folder() {
    let mut script = overridden(with_journal());
    script.journal.clear();
    script.reopen(7);
    script.idle_ms(10);
    script.set("A.x", 3);
    script.stored();
    assert_eq!(losses(&mut script), ["overridden A.x"]);
}

#[test]
fn a_provisional_notice_is_withdrawn_when_its_value_shows_again() {
    let mut script = overridden(Script::open(|_| {}));
    assert_eq!(notices(&mut script), ["overridden #1 A.x?"]);
    let feed = script.colleague(&set("A.x", 1));
    script.receive([feed]);
    assert_eq!(notices(&mut script), ["withdrawn 1"]);
    assert_eq!((losses(&mut script), script.copy.inbox()), (Vec::new(), Vec::new()));
}

#[test]
fn a_provisional_notice_is_withdrawn_when_a_sync_ends_without_its_entry() {
    let mut script = Script::open(|_| {});
    let mut apart = script.saved.clone();
    script.set("A.x", 1);
    script.save_and_feed();
    let mut informed = script.saved.clone();
    script.idle_ms(10);
    let feed = script.saved_from(&mut apart, &set("A.x", 2));
    script.receive([feed]);
    assert_eq!(notices(&mut script), ["overridden #1 A.x?"]);
    // A third person has replaced it knowingly, in an edit that comes inside a snapshot.
    let request = loft_formats::parse_edit(&set("A.x", 3)).unwrap();
    let edit =
        informed.author(Writer::from_random(97), script.epoch_us + script.now_us, &request).unwrap().edit;
    script.saved.apply(&edit);
    script.batch(vec![edit.encode().into()]);
    script.hang_up();
    script.serve();
    assert_eq!((losses(&mut script), script.copy.inbox()), (vec!["withdrawn 1".into()], Vec::new()));
}

#[test]
fn a_shape_can_be_brought_back_while_its_notice_is_provisional() {
    let mut script = tied(Script::open(|_| {}));
    let mut apart = script.saved.clone();
    script.set("A.y", 7);
    script.save_and_feed();
    let feed = script.saved_from(&mut apart, DELETE_A);
    script.receive([feed]);
    assert_eq!(notices(&mut script), ["overridden #1 A.y, deleted?"]);
    let report = script.report.take().unwrap();
    let requests = script.copy.restore(&report.pieces).requests;
    make(&mut script, requests);
    assert_eq!((script.mm("A.y"), script.copy.layout().constraint_count()), (7, 1));
    assert_eq!((losses(&mut script), script.copy.inbox()), (Vec::new(), Vec::new()));
}

#[test]
fn a_dismissed_entry_leaves_at_once_and_stays_away() {
    for is_final in [false, true] {
        let mut script = overridden(with_journal());
        assert_eq!(if is_final { losses(&mut script) } else { notices(&mut script) }.len(), 1);
        let report = script.report.take().unwrap();
        make(&mut script, LocalCopy::dismissal(&report).collect());
        assert_eq!(script.copy.inbox(), []);
        assert_eq!((losses(&mut script), script.copy.inbox()), (Vec::new(), Vec::new()));
        script.journal.clear();
        script.reopen(7);
        assert_eq!((losses(&mut script), script.copy.inbox()), (Vec::new(), Vec::new()));
    }
}

/// Each way to come back: by the feed, by a snapshot, and as a new run.
fn on_return(own: &str, theirs: &str, own_is_later: bool) -> [Vec<String>; 3] {
    [0, 1, 2].map(|way| {
        let mut script = with_journal();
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
            0 => script.receive([script.welcome(), feed, ToCopy::CaughtUp]),
            _ => script.serve(),
        }
        losses(&mut script)
    })
}

#[test]
fn a_returning_laptop_hears_what_it_lost() {
    assert_eq!(on_return(&set("A.x", 1), &set("A.x", 2), false), [["overridden #1 A.x"]; 3]);
    assert_eq!(on_return(&set("A.x", 1), DELETE_A, false), [["overridden #1 A.x, deleted"]; 3]);
}

#[test]
fn a_returning_laptop_hears_what_it_wiped() {
    assert_eq!(on_return(&set("A.x", 1), &set("A.x", 2), true), [["overwrote #1 A.x"]; 3]);
    for own_is_later in [false, true] {
        assert_eq!(on_return(DELETE_A, &set("A.x", 2), own_is_later), [["overwrote #1 A.x, deleted"]; 3]);
        let tie = define("c", "B.x = A.x");
        assert_eq!(on_return(DELETE_A, &tie, own_is_later), [["overwrote #1 B.x = A.x, deleted"]; 3]);
    }
}

#[test]
fn edits_that_do_not_clash_lose_nothing() {
    for (own, theirs) in
        [(&*set("A.x", 1), &*set("A.y", 2)), (&set("A.x", 1), &set("A.x", 1)), (DELETE_A, DELETE_A)]
    {
        for own_is_later in [false, true] {
            assert_eq!(on_return(own, theirs, own_is_later), [NONE; 3]);
        }
    }
}

#[test]
fn an_unsaved_edit_that_replaced_what_it_had_seen_wipes_nothing_after_a_restart() {
    let mut script = with_journal();
    let feed = script.colleague(&set("A.x", 2));
    script.receive([feed]);
    script.set("A.x", 1);
    script.stored();
    script.reopen(7);
    assert_eq!((losses(&mut script), script.mm("A.x")), (Vec::new(), 1));
}

#[test]
fn a_knowing_edit_that_comes_inside_a_snapshot_is_no_loss() {
    let mut script = Script::open(|_| {});
    script.set("A.x", 1);
    script.save_and_feed();
    script.hang_up();
    script.colleague(&set("A.x", 2));
    script.serve();
    assert_eq!([notices(&mut script), losses(&mut script)], [NONE; 2]);
}

#[test]
fn old_work_of_a_writer_who_was_retired_and_has_come_back_is_not_taken_for_unseen() {
    for was_open in [true, false] {
        let mut script = if was_open { Script::open(|_| {}) } else { Script::dialling(|_| {}) };
        let edits = [&set("A.x", 5), &define("c", "A.x = B.x"), &set("B.x", 7)];
        let mut feeds = Vec::from_iter(edits.map(|edit| script.colleague(edit)));
        feeds.extend(script.settle());
        feeds.push(script.rule(Ruling { retired: vec![(Writer::from_random(99), 4)], ..Ruling::default() }));
        if was_open {
            script.receive(feeds)
        } else {
            script.serve()
        }
        script.idle_ms(10);
        script.set("A.x", 9);
        script.save_and_feed();
        script.colleague(&set("B.y", 1));
        script.hang_up();
        script.serve();
        assert_eq!(losses(&mut script), NONE);
    }
}

#[test]
fn work_by_a_writer_who_came_and_was_retired_while_a_copy_was_away_is_unseen() {
    for is_retired in [false, true] {
        let mut script = tied(Script::open(|_| {}));
        let mut apart = script.saved.clone();
        script.idle_ms(10);
        script.saved_from(&mut apart, &set("B.x", 7));
        script.idle_ms(10);
        script.set("A.x", 9);
        script.save();
        script.settle();
        let retired = Vec::from_iter(is_retired.then_some((Writer::from_random(98), 1)));
        script.rule(Ruling { retired, ..Ruling::default() });
        script.hang_up();
        script.serve();
        assert_eq!(losses(&mut script), ["overwrote #1 B.x"], "{is_retired}");
    }
}

/// The notices before and after the correction that takes `A.x` from 100 to 850. Each run of edits is own, or made apart.
fn around_a_correction(runs: &[(bool, &[String])]) -> [Vec<String>; 2] {
    let mut script = tied(Script::open(|_| {}));
    let (mut apart, mut feeds) = (script.saved.clone(), Vec::new());
    for (is_own, edit) in runs.iter().flat_map(|(is_own, edits)| edits.iter().map(move |it| (*is_own, it))) {
        script.idle_ms(10);
        if is_own { script.edit(edit) } else { feeds.push(script.saved_from(&mut apart, edit)) }
    }
    feeds.push(script.save());
    script.queue(feeds);
    let before = notices(&mut script);
    assert_eq!(script.mm("A.x"), 100);
    let after = losses(&mut script);
    assert_eq!(script.mm("A.x"), 850);
    [before, after]
}

#[test]
fn both_hear_of_a_value_that_a_correction_moves_once_its_constraint_is_gone() {
    let edits = [[set("A.x", 100)], [set("B.x", 900)], [REMOVE_C.to_owned()]];
    for (has_won, told) in [(true, "overwrote #1 A.x"), (false, "overridden #1 A.x")] {
        let runs = [(!has_won, &edits[0][..]), (has_won, &edits[1]), (!has_won, &edits[2])];
        assert_eq!(around_a_correction(&runs), [vec![], vec![told]]);
    }
}

#[test]
fn a_value_that_its_author_had_moved_is_not_lost_when_it_shows_until_a_correction() {
    let (moves, removal) = ([set("A.x", 100), set("B.x", 900)], [REMOVE_C.to_owned()]);
    assert_eq!(around_a_correction(&[(true, &moves), (false, &removal)]), [NONE; 2]);
    assert_eq!(around_a_correction(&[(false, &moves), (true, &removal)]), [NONE; 2]);
}

#[test]
fn a_value_that_its_own_author_had_replaced_is_not_lost() {
    let mut script = tied(Script::open(|_| {}));
    let mut apart = script.saved.clone();
    let edits = [set("B.x", 1), set("B.x", 2), set("A.x", 3)];
    let feeds = edits.map(|edit| script.saved_from(&mut apart, &edit));
    script.idle_ms(10);
    script.set("A.x", 9);
    script.receive(feeds);
    assert_eq!(losses(&mut script), ["overwrote #1 A.x"]);
}

#[test]
fn a_loss_is_not_told_again_at_each_reload_while_its_edit_is_unsaved() {
    let (tie, first, second) = (define("c", "B.x = A.x"), set("A.x", 1), set("A.x", 2));
    let clashes =
        [(DELETE_A, &*tie), (&tie, DELETE_A), (DELETE_A, &second), (&first, DELETE_A), (&first, &second)];
    for ((own, theirs), own_is_later) in clashes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut script = Script::open(|_| {});
        let early = own_is_later.then(|| script.colleague(theirs));
        script.idle_ms(10);
        script.edit(own);
        script.idle_ms(10);
        let feed = early.unwrap_or_else(|| script.colleague(theirs));
        script.receive([feed]);
        let mut told = Vec::new();
        for round in 0..6 {
            script.colleague(&set("B.y", round));
            script.hang_up();
            script.serve();
            told.extend(if round < 3 { notices(&mut script) } else { losses(&mut script) });
        }
        assert_eq!(told.len(), 1, "{own} {theirs} {own_is_later} {told:?}");
    }
}

#[test]
fn a_value_that_its_author_had_moved_by_a_constraint_that_is_gone_here_is_not_lost() {
    let mut script = tied(Script::open(|_| {}));
    let mut apart = script.saved.clone();
    let feeds = [set("B.x", 1), set("A.x", 2)].map(|edit| script.saved_from(&mut apart, &edit));
    script.idle_ms(10);
    script.edit(REMOVE_C);
    script.set("B.x", 9);
    script.receive(feeds);
    assert_eq!(losses(&mut script), NONE);
}

#[test]
fn a_winner_hears_of_a_value_that_falls_when_its_waiting_definition_is_accepted() {
    let mut script = Script::open(|_| {});
    let mut apart = script.saved.clone();
    let theirs = [define("theirs", "A.x = B.x + 1"), set("A.x", 100)];
    let theirs = theirs.map(|it| loft_formats::parse_edit(&it).unwrap());
    let theirs = theirs.map(|it| apart.author(Writer::from_random(98), script.epoch_us, &it).unwrap().edit);
    script.idle_ms(10);
    script.edit(&define("own", "A.x = B.x + 3"));
    script.save_and_feed();
    let verdicts = script.saved.judge(&[]).unwrap();
    theirs.iter().for_each(|edit| _ = script.saved.apply(edit));
    let feed = script.batch(theirs.map(|it| it.encode().into()).into());
    script.receive([feed]);
    assert_eq!((notices(&mut script), script.mm("A.x")), (Vec::new(), 100));
    let ruling = script.rule(Ruling { verdicts, ..Ruling::default() });
    script.receive([ruling]);
    assert_eq!((losses(&mut script), script.mm("A.x")), (vec!["overwrote #1 A.x".into()], 3));
}

#[test]
fn a_value_that_its_author_had_moved_is_not_lost_to_a_colleague_who_frees_it_and_ties_it() {
    let mut script = tied(Script::open(|_| {}));
    let mut apart = script.saved.clone();
    script.set("B.x", 1);
    script.idle_ms(10);
    let theirs = [REMOVE_C.into(), define("d", "B.x = A.x + 3")];
    let feeds = theirs.map(|edit| script.saved_from(&mut apart, &edit));
    script.idle_ms(10);
    script.set("A.x", 9);
    script.receive(feeds);
    script.save_and_feed();
    assert_eq!([notices(&mut script), losses(&mut script)], [NONE; 2]);
}

#[test]
fn a_value_that_an_own_edit_moves_by_an_unseen_constraint_is_lost_in_the_next_run_too() {
    for (is_seen, expected) in [(false, &["overridden #1 A.x"][..]), (true, &[])] {
        let mut script = with_journal();
        let feeds = [script.colleague(&define("c", "B.x = A.x + 50")), script.judge()];
        script.receive(feeds.into_iter().filter(|_| is_seen));
        script.idle_ms(10);
        script.copy.set_online(false);
        for (attribute, mm) in [("A.x", 100), ("B.x", 900)] {
            script.set(attribute, mm);
            script.stored();
        }
        script.reopen(7);
        assert_eq!(losses(&mut script), expected);
        script.hang_up();
        script.serve();
        assert_eq!(losses(&mut script), NONE, "it is told once");
    }
}

#[test]
fn a_winner_whose_edit_comes_from_the_journal_hears_of_what_a_correction_moves() {
    let mut script = tied(with_journal());
    let mut apart = script.saved.clone();
    script.idle_ms(10);
    script.saved_from(&mut apart, &set("A.x", 100));
    script.idle_ms(10);
    script.set("B.x", 900);
    script.stored();
    script.idle_ms(10);
    script.saved_from(&mut apart, REMOVE_C);
    script.reopen(7);
    script.save_and_feed();
    assert_eq!((notices(&mut script), script.mm("A.x")), (Vec::new(), 100));
    assert_eq!((losses(&mut script), script.mm("A.x")), (vec!["overwrote #1 A.x".into()], 850));
}

#[test]
fn a_value_that_its_author_had_moved_is_not_lost_at_a_reload_or_the_next_opening() {
    for is_fed in [true, false] {
        let mut script = tied(with_journal());
        let mut apart = script.saved.clone();
        let feeds = [set("A.x", 100), set("B.x", 900)].map(|edit| script.saved_from(&mut apart, &edit));
        script.idle_ms(10);
        script.set("A.x", 7);
        script.stored();
        script.idle_ms(10);
        let own = script.save();
        if is_fed {
            script.receive(feeds.into_iter().chain([own]));
        } else {
            script.hang_up();
            script.serve();
        }
        assert_eq!(losses(&mut script), ["overwrote #1 B.x"], "{is_fed}");
        script.journal.clear();
        script.reopen(7);
        assert_eq!(losses(&mut script), NONE, "{is_fed}");
    }
}

#[test]
fn a_rejection_is_told_to_the_next_run_though_the_loss_of_its_definition_was_told() {
    let mut script = with_journal();
    script.edit(&define("t", "A.y = B.y"));
    script.stored();
    let feeds = [script.colleague(DELETE_A), script.save()];
    script.receive(feeds);
    assert_eq!(notices(&mut script), ["overridden #1 A.y = B.y, deleted?"]);
    script.judge();
    script.journal.clear();
    for (seed, times) in [(7, 1), (8, 0)] {
        script.reopen(seed);
        let told = script.take_transcript();
        assert_eq!(told.iter().filter(|it| it.ends_with("t: missing")).count(), times, "{told:?}");
        assert_eq!(losses(&mut script), NONE);
    }
}

#[test]
fn a_rejection_is_in_the_inbox_with_its_equation_from_its_verdict_on() {
    let mut script = with_journal();
    let feeds = [script.colleague(&define("theirs", "A.x = B.x + 1")), script.judge()];
    script.edit(&define("mine", "B.x = A.x + 1"));
    script.stored();
    let feeds = feeds.into_iter().chain([script.save(), script.judge()]);
    script.receive(feeds);
    let equations = |script: &Script| {
        let eq = |matter| if let Matter::Rejected { eq, .. } = matter { eq } else { panic!("{matter:?}") };
        Vec::from_iter(script.copy.inbox().into_iter().map(|it| eq(it.matter)))
    };
    script.idle_ms(200);
    assert_eq!(equations(&script), ["B.x = A.x + 1"]);
    script.journal.clear();
    script.reopen(7);
    assert_eq!(losses(&mut script), NONE);
    assert_eq!(equations(&script), ["B.x = A.x + 1"]);
}

#[test]
fn an_author_hears_once_that_an_id_has_gone_to_a_colleague() {
    let create = r#"{"op":"create","shape":"V9","kind":"box"}"#;
    let mut script = Script::open(|_| {});
    let feed = script.colleague(create);
    script.idle_ms(10);
    script.edit(create);
    script.receive([feed]);
    assert_eq!(notices(&mut script), ["renamed #1 V9?"]);
    script.save_and_feed();
    script.settle_and_feed();
    assert_eq!((notices(&mut script), script.copy.inbox().len()), (Vec::new(), 1));
}

#[test]
fn old_work_is_left_to_the_record_unless_the_copy_has_been_cut_off_since() {
    for was_cut_off in [false, true] {
        let mut script = Script::open(|_| {});
        let mut apart = script.saved.clone();
        script.set("A.x", 1);
        script.save_and_feed();
        for is_cut_off in [false, was_cut_off] {
            script.now_us += 150_000;
            script.receive([script.heartbeat(is_cut_off)]);
            script.idle_ms(200_000);
        }
        let feed = script.saved_from(&mut apart, &set("A.x", 2));
        script.receive([feed]);
        let (provisional, settled) = (notices(&mut script), losses(&mut script));
        assert_eq!([provisional.len(), settled.len()], [was_cut_off, !was_cut_off].map(usize::from));
    }
}

#[test]
fn a_loss_stays_in_the_inbox_when_its_loser_thaws_the_shape() {
    let mut script = overridden(Script::open(|_| {}));
    assert_eq!(losses(&mut script), ["overridden #1 A.x"]);
    let (author, level) = (loft_wire::Author::SECRET, loft_wire::Level::NEWEST);
    let permit = loft_wire::Permit { author, name: "admin".into(), is_administrator: true, level };
    let feeds = [script.colleague(r#"{"op":"freeze","freeze":"aft","shapes":["A"]}"#), script.judge()];
    script.receive(feeds.into_iter().chain([ToCopy::Permit(permit)]));
    script.edit(r#"{"op":"thaw","freeze":"aft"}"#);
    script.save_and_feed();
    script.settle_and_feed();
    assert_eq!((script.copy.layout().has_freezes(), script.copy.inbox().len()), (false, 1));
}
