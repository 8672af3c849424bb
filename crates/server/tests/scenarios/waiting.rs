//! No timer and no disk budget changes a result: settlement waits, and servers keep what it needs.
//!
//! In each test the east moves A, and the west later frees B without having seen that. So B must end at 7.

use loft_server::{Config, Notice};

use crate::arbiter::{link, linked, race_a_removal};
use crate::cluster::{Cluster, SECOND};
use crate::copy::{define, remove, set};
use crate::history::small_disk;
use crate::overdue::small_volumes;

/// Any absence is made up by a patch, which leaves a hole in the log.
pub fn by_patches(config: &mut Config) {
    small_volumes(config);
    (config.merge_after_batches, config.recent_bytes, config.window_bytes) = (10, 0, 2_000);
}

fn drag(cluster: &mut Cluster, copies: &[usize], steps: i64) {
    for step in 1..=steps {
        copies.iter().for_each(|&copy| cluster.edit(copy, set("C.x", step)));
        cluster.run(SECOND / 10);
    }
}

fn assert_in_order(cluster: &mut Cluster, west: usize) {
    cluster.sync(west);
    let rebases = cluster.status(cluster.arbiter().unwrap()).rebases;
    assert_eq!((cluster.copies[west].get("B.x"), rebases), (Some(7), 0));
}

/// Three sites of three, of which the last is cut off with the move. Its copy is at server 8.
fn with_the_east_cut_off() -> (Cluster, usize, usize) {
    let mut cluster = Cluster::tuned(3, 3, by_patches);
    let (west, east) = link(&mut cluster, 0, 8);
    cluster.isolate(&[6, 7, 8]);
    cluster.save(east, set("A.x", 7));
    cluster.save(west, remove("ab"));
    drag(&mut cluster, &[west, east], 30);
    (cluster, west, east)
}

#[test]
fn a_site_is_waited_for_past_the_disk_budget_and_for_hours() {
    let (mut cluster, west, east) = linked(small_disk);
    race_a_removal(&mut cluster, west, east);
    cluster.isolate(&[2]);
    cluster.step_us = SECOND / 10;
    for _ in 0..200 {
        drag(&mut cluster, &[west], 4);
        cluster.run(40 * SECOND);
    }
    let status = cluster.status(0);
    assert!(status.over_budget && status.serving);
    assert_eq!(status.awaits.as_deref(), Some("settlement waits for site 2"));
    cluster.cut.clear();
    assert_in_order(&mut cluster, west);
    cluster.until("all are within the budget", |it| it.servers().all(|at| !it.status(at).over_budget));
    assert_eq!((cluster.status(0).overdue, cluster.status(0).awaits), (0, None));
}

#[test]
fn edits_are_refused_while_the_disk_still_has_room_to_settle() {
    let (mut cluster, west, east) = linked(|config| {
        small_disk(config);
        config.disk_margin_bytes = u64::MAX;
    });
    cluster.isolate(&[2]);
    cluster.save(east, set("A.x", 7));
    cluster.save(west, remove("ab"));
    drag(&mut cluster, &[west], 200);
    assert!(cluster.status(0).problem.unwrap().contains("room"));
    assert!(!cluster.copies[west].unsaved.is_empty());
    cluster.cut.clear();
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(west, 0);
    assert_in_order(&mut cluster, west);
    assert_eq!(cluster.copies[west].get("C.x"), Some(200));
}

#[test]
fn a_server_that_is_out_of_room_is_not_filled_by_a_site_with_larger_disks() {
    let (mut cluster, west, _) = linked(|config| {
        small_disk(config);
        config.disk_margin_bytes = if config.me == 1 { u64::MAX } else { 0 };
    });
    cluster.isolate(&[2]);
    drag(&mut cluster, &[west], 200);
    assert!(cluster.status(1).problem.unwrap().contains("room") && cluster.status(0).serving);
    let before_bytes = cluster.status(1).disk_bytes;
    drag(&mut cluster, &[west], 200);
    assert!(
        cluster.status(1).disk_bytes < before_bytes * 5 / 4,
        "the log of a server that is out of room still grows"
    );
}

/// Three sites of three. The last is cut off with the move, and the west has filled the disks that are small.
fn with_small_disks_filled(tune: fn(&mut Config)) -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, tune);
    let (west, east) = link(&mut cluster, 0, 8);
    cluster.isolate(&[6, 7, 8]);
    cluster.save(east, set("A.x", 7));
    cluster.save(west, remove("ab"));
    drag(&mut cluster, &[west], 150);
    let before_bytes = cluster.status(3).disk_bytes;
    drag(&mut cluster, &[west], 150);
    assert!(cluster.status(3).disk_bytes < before_bytes * 5 / 4 && cluster.copies[west].unsaved.is_empty());
    assert!(cluster.status(3).problem.unwrap().contains("room"));
    (cluster, west)
}

fn assert_all_catch_up(mut cluster: Cluster, west: usize) {
    assert_in_order(&mut cluster, west);
    cluster.until("all serve", |it| it.servers().all(|at| it.status(at).serving));
    let middle = cluster.open(3);
    cluster.assert_agreed(&[west, middle]);
}

#[test]
fn a_site_with_full_disks_catches_up_unaided_even_if_the_heal_is_only_through_the_third_site() {
    for is_direct in [true, false] {
        let (mut cluster, west) = with_small_disks_filled(|config| {
            small_disk(config);
            config.disk_margin_bytes = if config.me / 3 == 1 { u64::MAX } else { 0 };
        });
        cluster.cut.retain(|(from, to)| !is_direct && from / 3 != 0 && to / 3 != 0);
        assert_all_catch_up(cluster, west);
    }
}

#[test]
fn a_full_disk_does_not_log_all_that_it_has_shed_at_the_heal() {
    let (mut cluster, west) = with_small_disks_filled(|config| {
        small_disk(config);
        config.disk_margin_bytes = if config.me / 3 == 1 { u64::MAX } else { 0 };
        (config.disk_budget_bytes, config.window_bytes) = (1 << 30, 16_000);
    });
    drag(&mut cluster, &[west], 600);
    let before_bytes = cluster.status(3).disk_bytes;
    cluster.cut.clear();
    cluster.until("it has caught up", |it| it.status(3).latest_us == it.status(0).latest_us);
    assert!(cluster.status(3).disk_bytes < 2 * before_bytes, "the heal fills its disk");
    assert_all_catch_up(cluster, west);
}

#[test]
fn a_full_disk_is_not_filled_while_settlement_waits_for_one_server() {
    let mut cluster = Cluster::tuned(3, 3, |config| {
        small_disk(config);
        config.disk_margin_bytes = if config.me / 3 == 1 { u64::MAX } else { 0 };
    });
    let (west, _) = link(&mut cluster, 0, 1);
    [7, 8].into_iter().for_each(|server| cluster.crash(server));
    cluster.start(7);
    drag(&mut cluster, &[west], 150);
    let before_bytes = cluster.status(3).disk_bytes;
    drag(&mut cluster, &[west], 150);
    assert!(cluster.status(3).disk_bytes < before_bytes * 5 / 4, "its disk goes on filling");
}

#[test]
fn nor_when_its_server_restarts_during_the_cut() {
    let (mut cluster, west) = with_small_disks_filled(|config| {
        small_disk(config);
        config.disk_margin_bytes = if config.me / 3 == 1 { u64::MAX } else { 0 };
        config.disk_budget_bytes = 1 << 30;
    });
    let roomy_bytes = cluster.status(0).disk_bytes;
    for step in 1..=600_i64 {
        // These do not pack.
        cluster.edit(west, set("C.x", step.pow(5) % 999_999_937));
        cluster.run(SECOND / 10);
    }
    assert!(cluster.status(0).disk_bytes > roomy_bytes + 4_000, "the backlog is too small to show");
    let before_bytes = cluster.status(3).disk_bytes;
    cluster.crash(3);
    cluster.start(3);
    cluster.run(10 * SECOND);
    // A start writes its checkpoints, which is much beside a packed log, but less than one segment.
    let started_bytes = cluster.status(3).disk_bytes;
    assert!(started_bytes < before_bytes + 1_000, "it has taken in the backlog");
    drag(&mut cluster, &[west], 600);
    assert!(cluster.status(3).disk_bytes < started_bytes * 5 / 4, "its disk goes on filling");
}

#[test]
fn one_full_disk_holds_up_neither_its_site_nor_verdicts() {
    let (mut cluster, west) = with_small_disks_filled(|config| {
        small_disk(config);
        config.disk_margin_bytes = if config.me == 3 { u64::MAX } else { 0 };
    });
    let middle = cluster.open(4);
    cluster.save(middle, define("c", "C.y = A.y"));
    cluster.until("it has a verdict", |it| !it.copies[middle].verdicts.is_empty());
    cluster.cut.clear();
    assert_all_catch_up(cluster, west);
}

#[test]
fn a_partition_may_heal_one_link_at_a_time() {
    let (mut cluster, west, east) = with_the_east_cut_off();
    let home = cluster.arbiter().unwrap() / 3;
    cluster.cut.retain(|(from, to)| from / 3 == home || to / 3 == home);
    drag(&mut cluster, &[west, east], 150);
    assert!(cluster.noticed(0, |it| matches!(it, Notice::Merged(_))));
    assert_in_order(&mut cluster, west);
}

#[test]
fn a_cut_off_site_may_restart_its_servers_in_turn_or_give_each_a_new_disk() {
    for stop in [Cluster::crash, Cluster::wipe] {
        let (mut cluster, west, east) = with_the_east_cut_off();
        for (server, other) in [(6, 8), (7, 8), (8, 6)] {
            cluster.connect(east, other);
            stop(&mut cluster, server);
            drag(&mut cluster, &[east], 30);
            cluster.start(server);
            cluster.until("it is whole", |it| {
                it.status(server).serving && it.status(server).unfinished.is_none()
            });
            assert!(cluster.noticed(server, |it| matches!(it, Notice::Merged(_))));
        }
        // What has been put back outlasts a power cut, and one server's is enough.
        (6..9).for_each(|server| cluster.crash(server));
        cluster.cut.clear();
        (6..9).for_each(|server| cluster.start(server));
        cluster.until("they serve", |it| (6..9).all(|server| it.status(server).serving));
        cluster.crash(8);
        assert_in_order(&mut cluster, west);
    }
}

#[test]
fn the_past_outlives_the_first_server_to_settle_a_partition() {
    for delay_ms in (0..400).step_by(40) {
        let mut cluster = Cluster::tuned(3, 3, by_patches);
        let (west, east) = link(&mut cluster, 0, 8);
        let laptop = cluster.open(3);
        cluster.copies[laptop].connection = None;
        cluster.edit(laptop, set("A.x", 7));
        cluster.isolate(&[6, 7, 8]);
        cluster.run(SECOND);
        cluster.save(west, remove("ab"));
        drag(&mut cluster, &[west, east], 60);
        let arbiter = cluster.arbiter().unwrap();
        cluster.cut.clear();
        cluster.until("it has settled", |it| it.status(arbiter).settled);
        cluster.run(delay_ms * 1_000);
        cluster.wipe(arbiter);
        cluster.connect(laptop, if arbiter == 3 { 4 } else { 3 });
        cluster.until("it is open", |it| it.copies[laptop].is_caught_up);
        assert_in_order(&mut cluster, laptop);
    }
}

/// Returns how many rebases there have been, once the order is obeyed or declined.
pub fn order_rebase(cluster: &mut Cluster) -> u64 {
    let write = cluster.server(0).register().unwrap().ordering_rebase();
    let change = cluster.ask(0, vec![write]);
    cluster.outcome(change).unwrap();
    cluster.until("it is decided", |it| !it.server(0).register().unwrap().has_rebase_order());
    cluster.status(0).rebases
}

/// The east's only disk is lost when the others have its edits from a patch alone.
fn lose_the_past(cluster: &mut Cluster, west: usize, east: usize) {
    race_a_removal(cluster, west, east);
    cluster.until("the west has the move", |it| it.copies[west].get("A.x") == Some(7));
    cluster.wipe(2);
    cluster.start(2);
    cluster.run(50 * SECOND);
    assert!(cluster.status(0).awaits.unwrap().contains("loft cluster rebase"));
}

#[test]
fn a_rebase_can_be_finished_or_ordered_again_whenever_the_arbiter_dies() {
    for delay_ms in (0..120).step_by(10) {
        let (mut cluster, west, east) = linked(by_patches);
        lose_the_past(&mut cluster, west, east);
        let (arbiter, write) =
            (cluster.arbiter().unwrap(), cluster.server(0).register().unwrap().ordering_rebase());
        cluster.ask(0, vec![write]);
        cluster.run(delay_ms * 1_000);
        cluster.crash(arbiter);
        cluster.start(arbiter);
        cluster.run(10 * SECOND);
        if cluster.status(0).awaits.is_some() {
            order_rebase(&mut cluster);
        }
        let copy = cluster.open(1);
        cluster.save(copy, define("ca", "C.y = A.y"));
        cluster.assert_agreed(&[copy]);
        assert_eq!(cluster.copies[copy].get("A.x"), Some(7));
        cluster.until("all are whole", |it| it.servers().all(|at| it.status(at).unfinished.is_none()));
    }
}

#[test]
fn only_an_administrator_gives_up_on_edits_that_no_disk_has_and_on_no_others() {
    let (mut cluster, west, east) = linked(by_patches);
    assert_eq!(order_rebase(&mut cluster), 0);
    lose_the_past(&mut cluster, west, east);
    assert_eq!((cluster.status(0).rebases, order_rebase(&mut cluster)), (0, 1));
    cluster.assert_agreed(&[west]);
    cluster.until("all are whole", |it| it.servers().all(|at| it.status(at).unfinished.is_none()));
}
