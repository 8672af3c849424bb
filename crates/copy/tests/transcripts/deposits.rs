//! A copy goes on showing what it has deposited, though a node has a twin's edits under the same numbers.

use loft_layout::Edit;
use loft_wire::{Position, StreamId, ToCopy, Vector};

use crate::patches::patch;
use crate::script::{Script, set};
use crate::stored::{open_apart, worked};
use crate::twins::{create, serve_until_saved};

fn make(script: &mut Script, edit: &str) {
    script.edit(edit);
    script.stored();
}

/// The next node that it dials answers with a snapshot.
fn reload(script: &mut Script) {
    script.await_dial();
    let (welcome, snapshot) = (script.welcome(), script.snapshot());
    script.receive([vec![welcome, snapshot], script.reached(), vec![ToCopy::CaughtUp]].concat());
}

#[test]
fn a_patch_with_a_twins_edit_does_not_take_them_for_deleted() {
    let mut script = worked();
    let base = script.saved.base();
    make(&mut script, &create("Own"));
    script.hang_up();
    script.take_deposits();
    script.wait_ms(1);
    script.saved_by(script.copy.writer(), &set("B.x", 9));
    script.await_dial();
    script.receive([script.welcome(), patch(&script, script.saved.patch(base)), ToCopy::CaughtUp]);
    assert_eq!((script.copy.unsaved(), script.mm("Own.x")), (0, 0));
}

#[test]
fn nor_does_it_while_a_later_run_parts_from_that_twin() {
    let mut script = worked();
    let (base, writer) = (script.saved.base(), script.copy.writer());
    make(&mut script, &create("Own"));
    script.hang_up();
    script.take_deposits();
    script.wait_ms(1);
    script.saved_by(writer, &set("B.x", 9));
    script.resume("yard", 2);
    (0..2).for_each(|_| script.serve());
    assert_eq!(script.take_transcript().last().unwrap(), "send sync 0");
    script.receive([patch(&script, script.saved.patch(base))]);
    assert_eq!(script.mm("Own.x"), 0);
}

#[test]
fn a_run_keeps_its_folders_deposits_in_sight_though_the_twins_last_edit_could_have_followed_them() {
    let mut script = worked();
    let (writer, mut mended) = (script.copy.writer(), script.saved.clone());
    make(&mut script, &create("Own"));
    script.wait_ms(1);
    (1..3).for_each(|mm| _ = script.saved_by(writer, &set("B.x", mm)));
    open_apart(&mut script, 2);
    make(&mut script, &set("Own.x", 5));
    let deposits = script.take_deposits();
    assert_eq!((deposits.len(), script.copy.unsaved()), (2, 0));
    script.takes_deposits = false;
    while script.take_transcript().last().is_none_or(|it| it != "send sync 0") {
        reload(&mut script);
        assert_eq!(script.mm("Own.x"), 5);
    }
    deposits.iter().for_each(|it| assert!(mended.apply(&Edit::decode(it).unwrap())));
    mended.solve();
    script.saved = mended;
    script.batch(deposits);
    script.receive([ToCopy::Synced { id: 0, mended_upto: 0 }]);
    assert_eq!(serve_until_saved(&mut script), [""; 0]);
    assert_eq!((script.copy.undelivered(), script.mm("Own.x")), (0, 5));
}

#[test]
fn so_does_the_run_that_made_them_however_long_the_mending_takes() {
    let mut script = worked();
    make(&mut script, &create("Own"));
    script.hang_up();
    script.take_deposits();
    script.saved_by(script.copy.writer(), &set("B.x", 9));
    script.takes_deposits = false;
    while script.take_transcript().last().is_none_or(|it| it != "send sync 0") {
        reload(&mut script);
        assert_eq!(script.mm("Own.x"), 0);
    }
}

#[test]
fn waiting_for_their_receipts_does_not_keep_the_folder_from_opening_with_them() {
    let mut script = worked();
    make(&mut script, &create("Own"));
    script.hang_up();
    let receipt = Position { stream: StreamId { server: 4, run: 1 }, seq: 1 };
    let fed = std::mem::replace(&mut script.vector, Vector::from_iter([receipt]));
    script.take_deposits();
    (script.vector, script.takes_deposits) = (fed, false);
    script.saved_by(script.copy.writer(), &set("B.x", 9));
    reload(&mut script);
    make(&mut script, &set("Own.x", 5));
    script.await_dial();
    assert_eq!(
        script.hello.as_ref().unwrap().needs.get(receipt.stream),
        1,
        "it asks for a node that has them"
    );
    assert_eq!(open_apart(&mut script, 2), ["opens apart", "ready"]);
    assert_eq!(script.mm("Own.x"), 5);
}

/// It has deposited three edits, which are a long backlog if two are the most that it sends again.
fn depositing(long_backlog_edits: usize) -> Script {
    let mut script = Script::open(|config| config.long_backlog_edits = long_backlog_edits);
    script.hang_up();
    (1..=3).for_each(|mm| script.set("A.x", mm));
    assert_eq!(script.take_deposits().len(), 3);
    script.take_transcript();
    script
}

fn refusal(cause: &str) -> [ToCopy; 1] {
    [ToCopy::Error { kind: loft_wire::ErrorKind::Unavailable, message: cause.into() }]
}

#[test]
fn a_copy_with_a_long_backlog_dials_no_node_until_a_server_says_that_it_is_released() {
    let has_dialled = |script: &mut Script| script.take_transcript().iter().any(|it| it.starts_with("dial"));
    let mut short = depositing(3);
    short.idle_ms(500);
    assert!(has_dialled(&mut short));
    let mut long = depositing(2);
    long.idle_ms(10_000);
    assert!(!has_dialled(&mut long));
    long.takes_deposits = false;
    long.receive(refusal(loft_wire::CAN_SERVE));
    assert!(has_dialled(&mut long));
}

#[test]
fn a_copy_says_so_if_the_servers_have_no_room_for_its_deposits() {
    let mut script = depositing(2);
    script.receive(refusal(loft_wire::NO_ROOM_FOR_DEPOSITS));
    script.set("A.x", 4);
    script.wait_ms(30_000);
    let told = Vec::from_iter(script.take_transcript().into_iter().filter(|it| it.contains("not saving")));
    assert!(matches!(&told[..], [cause] if cause.ends_with(loft_wire::NO_ROOM_FOR_DEPOSITS)), "{told:?}");
}
