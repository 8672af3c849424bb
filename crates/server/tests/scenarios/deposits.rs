//! A copy that has seen what only a dead site has saves its edits unseen.

use loft_server::{Config, Notice};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, set};

/// The first site dies with the only `A`, and its copy deposits two edits at the second.
fn with_deposits(tune: fn(&mut Config)) -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, tune);
    let [copy, colleague] = [0, 1].map(|server| cluster.open(server));
    cluster.isolate(&[0, 1, 2]);
    cluster.save(colleague, create("A", 1));
    cluster.run(2 * SECOND);
    (0..3).for_each(|server| cluster.crash(server));
    cluster.cut.clear();
    cluster.deposit_at(copy, 3);
    cluster.save(copy, create("B", 2));
    cluster.save(copy, set("A.x", 3));
    (cluster, copy)
}

fn after_a_sync(cluster: &mut Cluster, server: usize) -> [Option<i64>; 2] {
    cluster.until("it serves", |it| it.status(server).serving);
    let reader = cluster.open(server);
    cluster.sync(reader);
    ["A.x", "B.x"].map(|it| cluster.copies[reader].get(it))
}

#[test]
fn nobody_sees_a_deposit_until_the_site_is_back_and_then_the_first_sync_has_it_without_its_server() {
    let (mut cluster, copy) = with_deposits(|_| {});
    cluster.crash(3);
    let reader = cluster.open(4);
    cluster.run(10 * SECOND);
    assert_eq!(cluster.copies[reader].layout.shapes().count(), 0);
    assert!(cluster.server(7).has_edit_by(cluster.copies[copy].writer.get()));
    (0..3).for_each(|server| cluster.start(server));
    assert_eq!(after_a_sync(&mut cluster, 8), [Some(3), Some(2)]);
    assert_eq!((cluster.footprint(8, "deposited bytes"), cluster.status(8).overdue), (0, 0));
}

#[test]
fn deposits_at_one_server_after_another_are_released_in_order_and_once() {
    let (mut cluster, copy) = with_deposits(|_| {});
    cluster.run(SECOND);
    cluster.crash(3);
    cluster.deposit_at(copy, 6);
    cluster.save(copy, set("B.x", 4));
    let reader = cluster.open(4);
    (0..3).for_each(|server| cluster.start(server));
    assert_eq!(after_a_sync(&mut cluster, 4), [Some(3), Some(4)]);
    assert_eq!(cluster.copies[reader].edits_fed, 4);
}

#[test]
fn deposits_outlast_trimming_a_power_cut_and_the_wiping_of_each_disk_in_turn() {
    let (mut cluster, _) = with_deposits(|config| {
        (config.segment_bytes, config.checkpoint_bytes, config.merge_after_batches) = (1_000, 1_000, 1);
    });
    let other = cluster.open(4);
    (0..100).for_each(|shape| cluster.save(other, create(&format!("S{shape}"), 0)));
    for server in 3..9 {
        cluster.wipe(server);
        cluster.start(server);
        cluster.until("it has caught up", |it| it.status(server).witness);
        assert!(cluster.noticed(server, |it| matches!(it, Notice::Merged(_))));
    }
    cluster.run(SECOND);
    (3..9).for_each(|server| cluster.crash(server));
    (0..9).for_each(|server| cluster.start(server));
    assert_eq!(after_a_sync(&mut cluster, 0), [Some(3), Some(2)]);
}

#[test]
fn a_copy_goes_on_at_its_own_site_while_that_is_cut_off_from_its_deposits() {
    let (mut cluster, copy) = with_deposits(|_| {});
    cluster.isolate(&[0, 1, 2]);
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(copy, 0);
    cluster.save(copy, set("A.x", 5));
    cluster.cut.clear();
    assert_eq!(after_a_sync(&mut cluster, 3), [Some(5), Some(2)]);
    cluster.assert_agreed(&[copy]);
}

#[test]
fn if_the_site_is_lost_a_sync_ends_with_the_deposits_that_name_nothing_lost_and_no_more_are_taken() {
    let (mut cluster, copy) = with_deposits(|_| {});
    for server in 0..3 {
        cluster.wipe(server);
        cluster.start(server);
    }
    assert_eq!(after_a_sync(&mut cluster, 6), [None, Some(2)]);
    assert!(cluster.noticed(3, |it| matches!(it, Notice::DepositsDropped(1))));
    assert!(cluster.copies[copy].connection.is_none());
    cluster.deposit_at(copy, 4);
    cluster.until("it is refused", |it| it.copies[copy].error.is_some());
}
