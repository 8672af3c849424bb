//! The record, and the inboxes that copies read from it.

use loft_layout::{Reason, Request, Value, VerdictState};
use loft_record::{Finding, Inbox, Side};
use loft_server::{Config, Lane, Notice};
use loft_settlement::lost::{Closing, Work};
use loft_wire::{Author, Claims, ErrorKind, Role, ToServer, Whose};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{Copy, create, define, remove, set};

const ANN: Author = Author(1);
const BOB: Author = Author(2);

/// A few entries fill a run of volumes, and a page.
fn small(config: &mut Config) {
    (config.segment_bytes, config.window_bytes) = (4_000, 4_000);
}

/// Opens a user's copy, which follows an inbox.
fn open_following(cluster: &mut Cluster, server: usize, user: Author, whose: Whose) -> usize {
    let copy = cluster.copies.len();
    cluster.copies.push(Copy::new(user.writer(copy as u64 + 1)));
    let claims =
        Claims { author: user, role: Role::Editor, generation: 0, expires_s: 0, id: 0, stored: None };
    cluster.copies[copy].secret = format!("{claims}.signature");
    cluster.copies[copy].inbox = Some(Inbox::new(whose));
    cluster.connect(copy, server);
    cluster.until("the copy has caught up", |it| it.copies[copy].is_caught_up);
    copy
}

fn open(cluster: &mut Cluster, server: usize, user: Author) -> usize {
    open_following(cluster, server, user, Whose::User(user))
}

fn inbox(cluster: &Cluster, copy: usize) -> &Inbox {
    cluster.copies[copy].inbox.as_ref().unwrap()
}

/// The lost writes in a copy's inbox.
fn lost(cluster: &Cluster, copy: usize) -> Vec<(Side, String, Value)> {
    let write = |it: &loft_record::OpenEntry| match &it.entry.work {
        Work::Write { shape, field, value } => {
            (it.side, format!("{}.{}", shape.name, field.name()), value.clone())
        }
        other => panic!("{other:?}"),
    };
    inbox(cluster, copy).entries().map(write).collect()
}

/// What a new copy of a user reads first.
fn read_afresh(cluster: &mut Cluster, server: usize, user: Author) -> Vec<(Side, String, Value)> {
    let copy = open(cluster, server, user);
    cluster.until("the inbox is read", |it| inbox(it, copy).is_read());
    lost(cluster, copy)
}

fn names(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|index| format!("S{index}"))
}

/// Ann and Bob each write `x` of some new shapes, and Bob's writes are later.
fn quarrel(cluster: &mut Cluster, [first, second]: [usize; 2], count: usize) -> [usize; 2] {
    let [ann, bob] = [open(cluster, first, ANN), open(cluster, second, BOB)];
    cluster.save(ann, Request::Batch(names(count).map(|name| create(&name, 0)).collect()));
    cluster.sync(bob);
    let all = |value| Request::Batch(names(count).map(|name| set(&format!("{name}.x"), value)).collect());
    let time_us = cluster.time_us() + 1_000;
    cluster.copies[ann].author(time_us, &all(1));
    cluster.copies[bob].author(time_us + 1, &all(2));
    [ann, bob, ann].into_iter().for_each(|copy| cluster.sync(copy));
    [ann, bob]
}

fn close_all(cluster: &mut Cluster, copy: usize, of: usize, closing: Closing) {
    let close = |it: &loft_record::OpenEntry| Request::Close { key: it.entry.key(), closing };
    cluster.save(copy, Request::Batch(inbox(cluster, of).entries().map(close).collect()));
    cluster.sync(copy);
}

#[test]
fn loser_and_winner_have_one_entry_before_their_syncs_are_answered_and_at_any_server_later() {
    let mut cluster = Cluster::new(3, 1);
    let [ann, bob] = quarrel(&mut cluster, [0, 1], 1);
    let told = |side| vec![(side, "S0.x".to_owned(), Value::Number(1))];
    assert_eq!([lost(&cluster, ann), lost(&cluster, bob)], [told(Side::Loser), told(Side::Winner)]);
    assert_eq!(read_afresh(&mut cluster, 2, ANN), told(Side::Loser));
    assert_eq!(read_afresh(&mut cluster, 2, Author(3)), []);
}

#[test]
fn each_side_is_closed_only_by_its_own_user_and_every_follower_hears_without_asking() {
    let mut cluster = Cluster::new(3, 1);
    let [ann, bob] = quarrel(&mut cluster, [0, 1], 2);
    let (other_tab, stranger) = (open(&mut cluster, 2, ANN), open(&mut cluster, 2, Author(3)));
    Closing::ALL.into_iter().for_each(|closing| close_all(&mut cluster, stranger, ann, closing));
    close_all(&mut cluster, bob, ann, Closing::DismissedByLoser);
    cluster.sync(ann);
    assert_eq!([ann, bob, other_tab].map(|copy| lost(&cluster, copy).len()), [2; 3]);
    close_all(&mut cluster, ann, ann, Closing::DismissedByLoser);
    cluster.until("the other tab has heard", |it| lost(it, other_tab).is_empty());
    assert_eq!(read_afresh(&mut cluster, 0, BOB).len(), 2);
    close_all(&mut cluster, ann, bob, Closing::Restored);
    cluster.until("the winner has heard", |it| lost(it, bob).is_empty());
}

#[test]
fn a_user_cannot_follow_the_inbox_of_another() {
    let mut cluster = Cluster::new(1, 1);
    let [ann, _] = quarrel(&mut cluster, [0, 0], 1);
    for whose in [Whose::User(ANN), Whose::Writers(vec![cluster.copies[ann].writer.get()])] {
        let copy = open_following(&mut cluster, 0, BOB, whose);
        cluster.until("it is refused", |it| it.copies[copy].error == Some(ErrorKind::Secret));
        assert!(!inbox(&cluster, copy).is_read());
    }
}

#[test]
fn a_sync_asks_for_its_cut_and_does_not_wait_out_the_grace_period() {
    let mut cluster = Cluster::tuned(3, 1, |config| config.grace_us = 3_600 * SECOND);
    cluster.raise();
    let [ann, _] = quarrel(&mut cluster, [0, 1], 1);
    assert_eq!(lost(&cluster, ann).len(), 1);
}

/// Each step closes a volume, and the budget has room for none.
fn no_past(config: &mut Config) {
    (config.disk_budget_bytes, config.segment_bytes, config.cut_step_edits) = (1, 4, 2);
}

/// The east answers a `sync`, is cut off, and frees B. The west then drags A, and the middle site answers.
fn sync_past_a_removal(cluster: &mut Cluster) {
    let (west, east) = crate::arbiter::link(cluster, 0, 2);
    let ann = open(cluster, 0, ANN);
    cluster.isolate(&[1]);
    cluster.send(ann, ToServer::Sync { id: 100 });
    cluster.run(SECOND);
    cluster.isolate(&[2]);
    cluster.part(&[1], &[0]);
    cluster.save(east, remove("ab"));
    cluster.save(west, set("A.x", 1_000));
    cluster.cut.clear();
    cluster.isolate(&[2]);
    cluster.run(10 * SECOND);
    cluster.cut.clear();
    cluster.until("the sync has ended", |it| it.copies[ann].synced == 100);
    cluster.assert_agreed(&[west, east]);
    assert_eq!(["A.x", "B.x"].map(|it| cluster.copies[east].get(it)), [Some(1_000), Some(0)]);
}

#[test]
fn a_cut_that_a_sync_has_asked_for_keeps_the_past_that_an_edit_on_its_way_needs() {
    let mut cluster = Cluster::tuned(3, 1, no_past);
    cluster.raise();
    sync_past_a_removal(&mut cluster);
    assert_eq!(cluster.status(0).overdue, 1);
}

#[test]
fn the_steps_before_that_edits_batch_keep_it_too() {
    let mut cluster = Cluster::tuned(3, 1, no_past);
    cluster.raise();
    let (west, east) = crate::arbiter::link(&mut cluster, 0, 2);
    let ann = open(&mut cluster, 0, ANN);
    cluster.copies[east].connection = None;
    cluster.edit(east, remove("ab"));
    cluster.run(SECOND / 100);
    cluster.save(west, set("A.x", 1_000));
    cluster.sync(ann);
    (1..=5).for_each(|step| cluster.save(west, set("C.x", step)));
    cluster.connect(east, 2);
    cluster.assert_agreed(&[east, west]);
    assert_eq!((cluster.copies[west].get("B.x"), cluster.status(0).overdue), (Some(0), 1));
}

#[test]
fn that_past_is_dropped_once_no_edit_can_be_on_its_way() {
    let mut cluster = Cluster::tuned(3, 1, no_past);
    cluster.raise();
    let ann = open(&mut cluster, 0, ANN);
    cluster.save(ann, create("A", 0));
    cluster.sync(ann);
    assert_eq!(cluster.status(0).reach_us, None, "it reaches back to the beginning");
    cluster.until("it keeps no past", |it| it.status(0).reach_us.is_some());
    cluster.run(SECOND);
    let rulings = cluster.status(0).visible.rulings;
    cluster.run(10 * SECOND);
    assert_eq!(cluster.status(0).visible.rulings, rulings);
}

#[test]
fn a_server_that_has_lost_its_disk_answers_only_once_it_has_the_whole_record() {
    let mut cluster = Cluster::tuned(1, 3, |config| {
        small(config);
        (config.disk_budget_bytes, config.checkpoint_bytes) = (20_000, 4_000);
    });
    let [ann, _] = quarrel(&mut cluster, [0, 1], 100);
    for value in 0..300 {
        cluster.save(ann, set("S0.y", value));
    }
    cluster.sync(ann);
    cluster.wipe(2);
    cluster.start(2);
    cluster.nodes[2].stalled = Some(Lane::Trailing);
    cluster.until("it serves", |it| it.status(2).serving);
    let copy = open(&mut cluster, 2, ANN);
    cluster.run(SECOND);
    assert!(!inbox(&cluster, copy).is_read());
    cluster.nodes[2].stalled = None;
    cluster.until("the inbox is read", |it| inbox(it, copy).is_read());
    assert!(cluster.noticed(2, |it| matches!(it, Notice::FetchedTrailing(_))));
    assert_eq!((lost(&cluster, copy).len(), lost(&cluster, copy)), (100, lost(&cluster, ann)));
}

#[test]
fn entries_outlast_a_restart_of_every_server_and_end_with_the_retention() {
    let mut cluster = Cluster::tuned(1, 3, |config| {
        small(config);
        config.keep_record_us = 20 * SECOND;
    });
    quarrel(&mut cluster, [0, 1], 50);
    cluster.servers().for_each(|server| cluster.crash(server));
    cluster.servers().for_each(|server| cluster.start(server));
    cluster.until("they serve", |it| it.servers().all(|server| it.status(server).serving));
    assert_eq!(read_afresh(&mut cluster, 2, ANN).len(), 50);
    let volumes = |cluster: &mut Cluster| {
        let (record, _) = cluster.parts(1).1[Lane::Trailing as usize].record().unwrap();
        Vec::from_iter(record.volumes().cloned())
    };
    let old = volumes(&mut cluster);
    cluster.run(21 * SECOND);
    let copy = open(&mut cluster, 1, BOB);
    cluster.save(copy, set("S0.y", 1));
    cluster.sync(copy);
    assert_eq!(read_afresh(&mut cluster, 1, ANN), []);
    assert!(!old.is_empty() && volumes(&mut cluster).iter().all(|name| !old.contains(name)));
}

#[test]
fn work_on_a_shape_that_was_deleted_many_volumes_ago_is_told_to_both_with_its_grave() {
    let mut cluster = Cluster::tuned(1, 1, small);
    let [ann, bob] = [ANN, BOB].map(|user| open(&mut cluster, 0, user));
    cluster.save(bob, Request::Batch(names(200).map(|name| create(&name, 7)).collect()));
    cluster.sync(ann);
    cluster.copies[ann].connection = None;
    for shape in names(200) {
        cluster.save(bob, Request::Delete { shape });
    }
    cluster.sync(bob);
    cluster.edit(ann, set("S0.y", 5));
    cluster.connect(ann, 0);
    [ann, bob].into_iter().for_each(|copy| cluster.sync(copy));
    for (copy, side) in [(ann, Side::Loser), (bob, Side::Winner)] {
        assert_eq!(lost(&cluster, copy), [(side, "S0.y".to_owned(), Value::Number(5))]);
        assert_eq!(inbox(&cluster, copy).entries().next().unwrap().grave.as_ref().unwrap().shape.name, "S0");
    }
}

#[test]
fn a_verdict_can_be_read_after_layouts_have_forgotten_it_and_its_entry_is_dismissed() {
    let mut cluster = Cluster::tuned(1, 1, |config| {
        (config.retire_after_us, config.keep_rejections_us) = (SECOND, 2 * SECOND);
    });
    let [ann, bob] = [ANN, BOB].map(|user| open(&mut cluster, 0, user));
    cluster.save(bob, Request::Batch(names(2).map(|name| create(&name, 0)).collect()));
    cluster.sync(ann);
    cluster.copies[ann].connection = None;
    cluster.save(bob, define("first", "S0.x = S1.x"));
    cluster.sync(bob);
    cluster
        .edit(ann, Request::Batch(vec![define("clash", "S0.x = S1.x + 1"), define("fine", "S0.y = S1.y")]));
    let ids = Vec::from_iter(cluster.copies[ann].unsaved[0].definitions());
    cluster.connect(ann, 0);
    [ann, bob].into_iter().for_each(|copy| cluster.sync(copy));
    let other_tab = open(&mut cluster, 0, ANN);
    close_all(&mut cluster, other_tab, ann, Closing::DismissedByLoser);
    cluster.run(5 * SECOND);
    cluster.save(bob, remove("fine"));
    cluster.until("it is forgotten", |it| it.copies[bob].layout.verdict_state(ids[0]) == VerdictState::Gone);

    cluster.copies[ann].inbox = Some(Inbox::new(Whose::User(ANN)));
    cluster.connect(ann, 0);
    cluster.until("the inbox is read", |it| inbox(it, ann).is_read());
    let read = inbox(&cluster, ann);
    assert!(matches!(read.verdict_on(ids[0]), Finding::Rejected(it) if it.reason == Reason::Cycle));
    assert_eq!((read.verdict_on(ids[1]), read.entries().count()), (Finding::Accepted, 0));
}

#[test]
fn a_rebase_keeps_the_entries_and_a_later_write_still_closes_one() {
    let mut cluster = Cluster::tuned(3, 1, crate::waiting::by_patches);
    let [ann, bob] = quarrel(&mut cluster, [0, 1], 2);
    let east = cluster.open(2);
    cluster.isolate(&[2]);
    cluster.until("the others have an arbiter", |it| it.arbiter().is_some_and(|server| server < 2));
    (0..100).for_each(|value| cluster.save(east, set("S0.y", value)));
    cluster.cut.clear();
    cluster.until("the west has them", |it| it.copies[ann].get("S0.y") == Some(99));
    cluster.wipe(2);
    cluster.start(2);
    cluster.run(50 * SECOND);
    assert_eq!(crate::waiting::order_rebase(&mut cluster), 1);

    assert_eq!(read_afresh(&mut cluster, 2, ANN).len(), 2);
    cluster.save(ann, set("S1.x", 9));
    [ann, bob].into_iter().for_each(|copy| cluster.sync(copy));
    assert_eq!([ann, bob].map(|copy| lost(&cluster, copy).len()), [1, 1]);
}

#[test]
fn a_write_that_arrives_after_its_users_later_one_is_not_lost() {
    assert!(bring_an_earlier_write_last(Cluster::tuned(1, 1, small), ANN, 0).is_empty());
}

/// No server then knows who wrote in between. If a colleague did, her write is lost, so she must be told either way.
#[test]
fn once_the_later_one_has_left_the_stored_past_she_is_told_but_not_for_sure() {
    let with_little_room = |config: &mut Config| {
        small(config);
        config.disk_budget_bytes = 16_000;
    };
    for between in [ANN, Author(3)] {
        assert_eq!(
            bring_an_earlier_write_last(Cluster::tuned(1, 1, with_little_room), between, 1_000),
            [false]
        );
    }
    assert_eq!(bring_an_earlier_write_last(Cluster::tuned(1, 1, small), Author(3), 0), [true]);
}

/// Returns whether each of her entries is sure.
fn bring_an_earlier_write_last(mut cluster: Cluster, between: Author, edits_meanwhile: i64) -> Vec<bool> {
    let [laptop, desk, bob] = [ANN, between, BOB].map(|user| open(&mut cluster, 0, user));
    cluster.save(bob, create("S0", 7));
    [laptop, desk].into_iter().for_each(|copy| cluster.sync(copy));
    cluster.copies[laptop].connection = None;
    cluster.edit(laptop, set("S0.y", 5));
    for (copy, value) in [(desk, 6), (bob, 7)] {
        cluster.run(SECOND);
        cluster.sync(copy);
        cluster.save(copy, set("S0.y", value));
        cluster.sync(copy);
    }
    (0..edits_meanwhile).for_each(|x| cluster.save(bob, set("S0.x", x)));
    cluster.sync(bob);
    cluster.connect(laptop, 0);
    cluster.sync(laptop);
    inbox(&cluster, laptop).entries().map(|it| it.entry.sure).collect()
}

#[test]
fn nobody_can_build_on_an_import_that_ends_in_a_cut_and_is_abandoned() {
    use loft_layout::ImportStep::{Abandon, Lower, Raise, Sweep};
    let mut cluster = Cluster::new(3, 1);
    let arbiter = cluster.arbiter().unwrap();
    let apart = (arbiter + 1) % 3;
    let (importer, sweeper) = (cluster.open(apart), cluster.open(arbiter));
    let ann = open(&mut cluster, apart, ANN);
    cluster.save(importer, Request::Import(Lower));
    cluster.sync(sweeper);
    let curtain = cluster.copies[sweeper].layout.curtains()[0].id;
    cluster.isolate(&[apart]);
    cluster.edit(importer, Request::Batch(vec![Request::Import(Raise(curtain, true)), create("A", 1)]));
    // She takes the id before she hears that the import has claimed it.
    cluster.save(ann, create("A", 2));
    cluster.until("she has its last edit", |it| it.copies[ann].layout.unjudged_count() == 1);
    assert_eq!(cluster.copies[ann].get("A.x"), Some(2));
    assert_eq!(cluster.copies[ann].layout.shape_count(), 1);
    cluster.save(ann, define("hers", "A.y := A.x"));
    cluster.save(sweeper, Request::Import(Abandon(curtain)));
    cluster.run(3 * SECOND);
    cluster.cut.clear();
    cluster.sync(sweeper);
    cluster.save(sweeper, Request::Import(Sweep(curtain, 9)));
    cluster.sync(ann);
    assert_eq!(
        (cluster.copies[ann].get("A.y"), cluster.copies[ann].layout.hidden_shape_count()),
        (Some(2), 0)
    );
    assert_eq!(inbox(&cluster, ann).entries().count(), 0);
}

/// Its 100 edits replace 80 MB.
#[test]
fn a_busy_partition_costs_the_activity_no_step() {
    let mut cluster = Cluster::tuned(2, 1, |config| config.cut_step_edits = 5);
    let [ann, bob] = [open(&mut cluster, 0, ANN), open(&mut cluster, 1, BOB)];
    cluster.save(ann, create("A", 0));
    cluster.sync(ann);
    cluster.isolate(&[0]);
    for edit in 0..100 {
        let note = |it| (format!("A.note{it}"), Value::Text(format!("{edit:16000}")));
        cluster.save(ann, Request::Set { values: (0..50).map(note).collect() });
        cluster.run(SECOND / 4);
    }
    cluster.cut.clear();
    [ann, bob].into_iter().for_each(|copy| cluster.sync(copy));
    let [(record, mut stacks), (other, _)] = [0, 1].map(|server| {
        let (record, stacks) = cluster.parts(server).1[Lane::Trailing as usize].record().unwrap();
        (record.clone(), stacks)
    });
    assert!(record == other);
    let sheaves = record.changes().stretches().concat();
    let mut numbers =
        Vec::from_iter(sheaves.iter().flat_map(|it| it.steps(&mut stacks).unwrap()).map(|it| it.number));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(1..=101));
}
