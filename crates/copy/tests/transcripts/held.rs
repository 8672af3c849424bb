//! Holding a stored copy that a node lacks some of.

use loft_copy::Held;
use loft_wire::ToCopy;

use crate::script::{Script, set};
use crate::stored::worked;

/// A run that has opened at a node with nothing of what the last run stored.
fn behind(mut script: Script) -> Script {
    let older = Script::dialling(|_| {});
    (script.saved, script.vector, script.holds) = (older.saved, older.vector, true);
    script.resume("yard", 2);
    script.idle_ms(200);
    script.serve();
    script
}

fn fates(script: &mut Script, messages: impl IntoIterator<Item = ToCopy>) -> Vec<String> {
    script.receive(messages);
    let is_wanted = |line: &String| line.starts_with("held") || line.starts_with("send has");
    script.take_transcript().into_iter().filter(is_wanted).collect()
}

fn synced(id: u64) -> ToCopy {
    ToCopy::Synced { id, mended_upto: 0 }
}

#[test]
fn all_that_it_showed_is_held_and_only_a_sync_decides_its_fate() {
    for has_all in [false, true] {
        let mut script = worked();
        let feed = script.colleague(&set("A.x", 3));
        script.receive([feed]);
        script.idle_ms(2_100);
        let shown = script.copy.layout().digest();
        let mut script = behind(script);
        assert_eq!(script.copy.layout().digest(), script.saved.digest());
        let [held] = &script.held[..] else { panic!("one is held") };
        assert_eq!(Held::decode(&held.encode()).unwrap().layout().unwrap().digest(), shown);
        assert!(fates(&mut script, [ToCopy::Has(true)]).is_empty() && script.copy.is_holding());
        assert_eq!(fates(&mut script, [synced(1)]).len(), 1);
        assert_eq!(fates(&mut script, [ToCopy::Has(has_all)]), [format!("held, and lost: {}", !has_all)]);
        assert!(!script.copy.is_holding());
    }
}

#[test]
fn a_later_run_asks_about_it_and_again_at_the_next_node() {
    let mut script = behind(worked());
    script.resume("yard", 3);
    script.serve();
    assert_eq!(fates(&mut script, [synced(1)]).len(), 1);
    script.hang_up();
    script.await_dial();
    script.serve();
    assert_eq!(fates(&mut script, [synced(2)]).len(), 1);
    assert_eq!(fates(&mut script, [ToCopy::Has(false)]), ["held, and lost: true"]);
    assert_eq!(script.held.len(), 1);
}

#[test]
fn nothing_is_held_if_the_node_has_it_all() {
    for lags_at_first in [false, true] {
        let mut script = worked();
        script.holds = true;
        script.resume("yard", 2);
        script.idle_ms(if lags_at_first { 200 } else { 0 });
        script.receive([script.welcome(), script.snapshot(), ToCopy::CaughtUp]);
        assert!(script.copy.is_ready() && script.held.is_empty());
    }
}

#[test]
fn a_side_is_held_too() {
    let mut script = worked();
    (script.insists, script.holds) = (true, true);
    let others = script.pieces.concat();
    let feed = script.colleague(&set("A.x", 5));
    script.receive([feed]);
    script.idle_ms(2_100);
    let shown = script.copy.layout().digest();
    script.replace_stored(others.into());
    script.resume("yard", 2);
    assert_eq!(Vec::from_iter(script.held.iter().map(|it| it.layout().unwrap().digest())), [shown]);
}

#[test]
fn a_side_is_not_held_anew_when_the_cluster_goes_on_without_it() {
    let mut script = worked();
    script.insists = true;
    script.memos.clear();
    let mut script = behind(script);
    for seed in 3..6 {
        let feed = script.judge();
        script.receive([feed]);
        script.idle_ms(2_100);
        script.resume("yard", seed);
        assert_eq!(script.held.len(), 1);
        script.serve();
    }
}
