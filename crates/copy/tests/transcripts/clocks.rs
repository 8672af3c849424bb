//! The times that edits are given.

use loft_copy::SleepClock;
use loft_wire::{EARLY_WAIT_US, ToCopy};

use crate::script::{HOUR_US, Script};

fn offline() -> Script {
    let mut script = Script::open(|_| {});
    script.copy.set_online(false);
    script.advance();
    script
}

#[test]
fn an_edit_after_an_hour_offline_has_the_true_time() {
    let mut script = offline();
    script.wait_ms(HOUR_US / 1_000);
    script.set("A.x", 1);
    assert_eq!(script.copy.layout().latest_time(), script.epoch_us + HOUR_US);
}

#[test]
fn a_clock_that_jumps_cannot_put_an_edit_far_ahead() {
    let mut script = offline();
    for mm in 1..=10 {
        script.now_us += HOUR_US;
        script.set("A.x", mm);
    }
    assert!(script.copy.layout().latest_time() < script.epoch_us + loft_wire::MAX_AHEAD_US);
    assert_eq!(script.mm("A.x"), 10);
}

/// A copy that is online, and whose second clock shows an hour.
fn sleep_clocked(sleep_clock: fn(u64) -> SleepClock) -> Script {
    let mut script = Script::dialling(|_| {});
    script.copy.handle_sleep_clock(sleep_clock(HOUR_US));
    script.serve();
    script
}

/// How many whole hours after the start an edit is stamped now.
fn hours_of_an_edit(script: &mut Script) -> u64 {
    script.set("A.x", 1);
    (script.copy.layout().latest_time() - script.epoch_us) / HOUR_US
}

#[test]
fn an_edit_after_a_sleep_has_the_true_time_whether_or_not_the_monotonic_clock_ran() {
    for sleep_clock in [SleepClock::Uptime, SleepClock::Wall] {
        for ran_us in [0, 8 * HOUR_US] {
            let mut script = sleep_clocked(sleep_clock);
            script.copy.set_online(false);
            script.wait_ms(1_000);
            script.now_us += ran_us;
            script.copy.handle_sleep_clock(sleep_clock(9 * HOUR_US + 1_000_000));
            assert_eq!(hours_of_an_edit(&mut script), 8);
        }
    }
}

#[test]
fn a_message_that_waited_through_a_sleep_does_not_undo_it() {
    let mut script = sleep_clocked(SleepClock::Uptime);
    script.copy.handle_sleep_clock(SleepClock::Uptime(9 * HOUR_US));
    script.receive([script.heartbeat(false)]);
    assert_eq!(hours_of_an_edit(&mut script), 8);
}

#[test]
fn nor_does_the_first_message_of_a_new_connection() {
    let mut script = sleep_clocked(SleepClock::Uptime);
    script.hang_up();
    script.wait_ms(500);
    let welcome = script.welcome();
    script.copy.handle_sleep_clock(SleepClock::Uptime(9 * HOUR_US + 1_000_000));
    script.receive([welcome]);
    assert_eq!(hours_of_an_edit(&mut script), 8);
}

#[test]
fn nor_do_messages_that_waited_through_one_pause_after_another() {
    let mut script = sleep_clocked(SleepClock::Uptime);
    for hours in 1..=8 {
        let heartbeat = script.heartbeat(false);
        script.now_us += HOUR_US;
        script.copy.handle_sleep_clock(SleepClock::Uptime((1 + hours) * HOUR_US));
        script.receive([heartbeat]);
    }
    assert_eq!(hours_of_an_edit(&mut script), 8);
}

#[test]
fn a_new_connection_undoes_a_date_that_was_set_ahead() {
    let mut script = sleep_clocked(SleepClock::Wall);
    script.copy.set_online(false);
    script.wait_ms(1_000);
    script.copy.handle_sleep_clock(SleepClock::Wall(9 * HOUR_US));
    script.copy.set_online(true);
    script.advance();
    script.receive([script.welcome()]);
    script.copy.set_online(false);
    script.wait_ms(1_000);
    assert_eq!(hours_of_an_edit(&mut script), 0);
}

#[test]
fn a_date_that_is_set_online_or_back_or_years_ahead_changes_nothing() {
    for (is_online, wall_us) in [(true, 9 * HOUR_US), (false, 0), (false, 10_000 * HOUR_US)] {
        let mut script = sleep_clocked(SleepClock::Wall);
        script.copy.set_online(is_online);
        script.wait_ms(if is_online { 0 } else { 1_000 });
        script.copy.handle_sleep_clock(SleepClock::Wall(wall_us));
        assert_eq!(hours_of_an_edit(&mut script), 0);
    }
}

/// A page sees just what it would after a sleep, so only a node can tell.
#[test]
fn an_edit_after_a_date_is_set_hours_ahead_offline_waits_and_is_then_handed_back() {
    let mut script = sleep_clocked(SleepClock::Wall);
    let before = script.mm("A.x");
    script.copy.set_online(false);
    script.wait_ms(1_000);
    script.copy.handle_sleep_clock(SleepClock::Wall(9 * HOUR_US));
    script.set("A.x", 71);
    let time_us = script.copy.layout().latest_time();
    script.copy.set_online(true);
    script.advance();
    script.receive([script.welcome(), ToCopy::CaughtUp]);
    script.take_transcript();
    for waited_us in (0..EARLY_WAIT_US).step_by(50_000) {
        script.receive([ToCopy::Early { time_us, left_us: 9 * HOUR_US, waited_us }]);
        script.wait_ms(50);
    }
    assert_eq!(script.mm("A.x"), 71);
    script.receive([ToCopy::Early { time_us, left_us: 9 * HOUR_US, waited_us: EARLY_WAIT_US }]);
    script.set("A.x", 72);
    script.serve();
    let cause = "an edit is dated ahead of the cluster's time, so a clock is wrong";
    let told = script.take_transcript();
    assert_eq!(told[..2], [format!("not saving: {cause}"), format!("left: {cause}")]);
    assert_eq!(told[3..6], ["unconfirmed #1", "unconfirmed #2", "reloaded"]);
    assert_eq!((script.mm("A.x"), script.copy.unsaved()), (before, 0));
    assert_eq!(hours_of_an_edit(&mut script), 0);
}

/// A copy whose edits, made offline with a wrong clock, have been handed back.
fn shelved_from_the_future(edits: &[&str]) -> Script {
    let mut script = Script::open(|config| config.shelves = true);
    script.copy.handle_sleep_clock(SleepClock::Wall(0));
    script.copy.set_online(false);
    script.wait_ms(1_000);
    script.copy.handle_sleep_clock(SleepClock::Wall(9 * HOUR_US));
    let mut time_us = u64::MAX;
    for edit in edits {
        script.copy.edit(script.now_us, &loft_formats::parse_edit(edit).unwrap()).unwrap();
        time_us = time_us.min(script.copy.layout().latest_time());
    }
    script.copy.set_online(true);
    script.advance();
    script.receive([script.welcome(), ToCopy::CaughtUp]);
    script.receive([ToCopy::Early { time_us, left_us: 9 * HOUR_US, waited_us: EARLY_WAIT_US }]);
    script.serve();
    assert!(script.take_transcript().contains(&format!("shelved Ok({})", edits.len() + 1)));
    let live = script.copy.layout();
    assert!(live.shape("N").is_none() && live.latest_time() < time_us - 8 * HOUR_US);
    script
}

#[test]
fn an_edit_from_the_future_is_kept_on_a_branch_that_can_be_published_now() {
    let script = shelved_from_the_future(&[r#"{"op":"create","shape":"N","kind":"box","deck":2}"#]);
    let comparison = loft_branch::Branch::all(script.copy.layout()).next().unwrap().compare();
    assert_eq!(comparison.plan.questions, []);
    assert_eq!(comparison.after.get("N.deck"), Some(loft_layout::Value::Number(2_000)));
}

#[test]
fn a_time_that_has_been_pushed_to_its_limit_is_counted_on_from() {
    let mut script = Script::dialling(|_| {});
    script.epoch_us += loft_wire::MAX_TIME_US;
    script.serve();
    script.copy.set_online(false);
    script.wait_ms(HOUR_US / 1_000);
    assert_eq!(hours_of_an_edit(&mut script), 1);
}

#[test]
fn what_edits_from_the_future_made_and_took_away_again_is_not_on_their_branch() {
    let script = shelved_from_the_future(&[
        r#"{"op":"create","shape":"M","kind":"box"}"#,
        r#"{"op":"create","shape":"N","kind":"box"}"#,
        r#"{"op":"delete","shape":"M"}"#,
        r#"{"op":"define","constraint":"lock","eq":"N.x = 0"}"#,
        r#"{"op":"remove","constraint":"lock"}"#,
    ]);
    let plan = loft_branch::Branch::all(script.copy.layout()).next().unwrap().compare().plan;
    assert_eq!((plan.deeds.len(), plan.defined), (1, 0));
}
