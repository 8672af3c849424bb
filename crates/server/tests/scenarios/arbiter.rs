//! Verdicts and settlement.

use loft_layout::{Reason, Request};
use loft_server::{Config, Notice};
use loft_wire::ToServer;

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, remove, set};

/// Three sites of one server, with a copy at the first and the last, and B tied to A.
pub fn linked(tune: fn(&mut Config)) -> (Cluster, usize, usize) {
    let mut cluster = Cluster::tuned(3, 1, tune);
    let (west, east) = link(&mut cluster, 0, 2);
    (cluster, west, east)
}

/// Opens a copy at each of two servers, and ties B to A.
pub fn link(cluster: &mut Cluster, west: usize, east: usize) -> (usize, usize) {
    let (west, east) = (cluster.open(west), cluster.open(east));
    let shapes = vec![create("A", 0), create("B", 0), create("C", 0), define("ab", "B.x = A.x")];
    cluster.save(west, Request::Batch(shapes));
    cluster.assert_agreed(&[west, east]);
    (west, east)
}

/// Cuts the east off. It moves A; later the west, which has not seen that, frees B. Both stay busy.
pub fn race_a_removal(cluster: &mut Cluster, west: usize, east: usize) {
    cluster.isolate(&[2]);
    cluster.save(east, set("A.x", 7));
    cluster.save(west, remove("ab"));
    for step in 1..=100 {
        cluster.edit(west, set("C.x", step));
        cluster.edit(east, set("C.y", step));
        cluster.run(SECOND / 5);
    }
    cluster.cut.clear();
}

#[test]
fn of_two_definitions_that_close_a_cycle_one_is_rejected_everywhere() {
    let (mut cluster, west, east) = linked(|_| {});
    cluster.edit(west, define("bc", "C.x = B.x"));
    cluster.edit(east, define("ca", "C.x = A.x"));
    cluster.assert_agreed(&[west, east]);
    let rejected = |copy: usize| -> Vec<_> {
        let rejections = cluster.copies[copy].verdicts.iter().filter_map(|it| it.rejection.as_ref());
        rejections.map(|it| (it.constraint.clone(), it.reason)).collect()
    };
    assert_eq!(rejected(west), rejected(east));
    assert!(matches!(rejected(west)[..], [(_, Reason::Cycle)]));
}

#[test]
fn verdicts_go_on_when_the_arbiter_dies() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let copy = cluster.open((arbiter + 3) % 9);
    cluster.save(copy, Request::Batch(vec![create("A", 0), create("B", 0), define("ab", "B.x = A.x")]));
    cluster.crash(arbiter);
    cluster.assert_agreed(&[copy]);
    assert_eq!(cluster.copies[copy].verdicts.len(), 1);
}

#[test]
fn sync_waits_for_a_site_that_is_out_of_reach() {
    let (mut cluster, west, east) = linked(|_| {});
    cluster.isolate(&[2]);
    cluster.save(east, set("A.x", 7));
    cluster.send(west, ToServer::Sync { id: 100 });
    cluster.run(10 * SECOND);
    assert_ne!(cluster.copies[west].synced, 100);
    assert_eq!([west, east].map(|copy| cluster.copies[copy].is_cut_off), [false, true]);
    cluster.cut.clear();
    cluster.until("it has synced", |it| it.copies[west].synced == 100);
    assert_eq!(cluster.copies[west].get("B.x"), Some(7));
}

#[test]
fn a_keep_is_corrected_after_a_partition_however_the_edits_get_across() {
    let tunings: [fn(&mut Config); 3] = [
        |_| {},
        |config| (config.recent_bytes, config.window_bytes, config.cut_step_edits) = (0, 2_000, 5),
        |config| (config.merge_after_batches, config.window_bytes, config.cut_step_edits) = (20, 2_000, 5),
    ];
    for (index, tune) in tunings.into_iter().enumerate() {
        let (mut cluster, west, east) = linked(tune);
        race_a_removal(&mut cluster, west, east);
        cluster.assert_agreed(&[west, east]);
        assert_eq!((cluster.copies[west].get("B.x"), cluster.status(0).overdue), (Some(7), 0));
        assert_eq!(cluster.noticed(2, |it| matches!(it, Notice::Merged(_))), index == 2);
        cluster.until("every trailing copy is up to date", |it| {
            it.servers().map(|server| it.status(server)).all(|it| it.trailing_rulings == it.visible.rulings)
        });
    }
}

#[test]
fn a_late_laptop_is_settled_in_an_idle_cluster() {
    let (mut cluster, west, east) = linked(|_| {});
    cluster.copies[east].connection = None;
    cluster.edit(east, remove("ab"));
    cluster.run(SECOND);
    cluster.save(west, set("A.x", 7));
    cluster.until("all is settled", |it| it.status(0).settled);
    cluster.connect(east, 2);
    cluster.assert_agreed(&[west, east]);
    assert_eq!((cluster.copies[east].get("B.x"), cluster.status(0).overdue), (Some(0), 1));
}

#[test]
fn an_idle_cluster_makes_no_rulings_and_writes_nothing() {
    let (mut cluster, ..) = linked(|config| config.retire_after_us = 4 * SECOND);
    cluster.run(5 * SECOND);
    let before = cluster.status(0);
    cluster.run(30 * SECOND);
    let after = cluster.status(0);
    assert_eq!((before.visible, before.disk_bytes), (after.visible, after.disk_bytes));
}
