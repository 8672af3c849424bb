//! Taking settlement up again for edits that come late.

use loft_server::{Config, Notice, Register};
use loft_wire::{Level, ToServer};

use crate::arbiter::{link, linked};
use crate::cluster::{Cluster, SECOND, is_a};
use crate::copy::{create, remove, set};
use crate::members::begin;

pub fn small_volumes(config: &mut Config) {
    (config.segment_bytes, config.checkpoint_bytes, config.index_step_bytes) = (1_000, 2_000, 200);
}

/// The east goes offline and moves A. The west then frees B, and works on until that is long settled.
fn leave_with_a_write(cluster: &mut Cluster, west: usize, east: usize) {
    cluster.copies[east].connection = None;
    cluster.edit(east, set("A.x", 7));
    cluster.run(SECOND);
    cluster.save(west, remove("ab"));
    for step in 1..=100 {
        cluster.edit(west, set("C.x", step));
        cluster.run(SECOND / 10);
    }
    cluster.until("all is settled", |it| it.status(0).settled);
}

#[test]
fn a_sync_waits_for_what_a_late_write_does_to_a_settled_removal() {
    let (mut cluster, west, east) = linked(small_volumes);
    leave_with_a_write(&mut cluster, west, east);
    cluster.connect(east, 2);
    cluster.until("the write has come", |it| it.copies[west].get("A.x") == Some(7));
    cluster.send(west, ToServer::Sync { id: 100 });
    cluster.until("it has synced", |it| it.copies[west].synced == 100);
    assert_eq!((cluster.copies[west].get("B.x"), cluster.status(0).reach_us), (Some(7), None));
}

#[test]
fn the_result_is_the_same_whenever_the_arbiter_dies() {
    for delay_ms in (0..600).step_by(20) {
        let (mut cluster, west, east) = linked(small_volumes);
        leave_with_a_write(&mut cluster, west, east);
        let arbiter = cluster.arbiter().unwrap();
        cluster.connect(east, 2);
        cluster.run(delay_ms * 1_000);
        cluster.crash(arbiter);
        cluster.run(5 * SECOND);
        cluster.start(arbiter);
        cluster.until("it serves", |it| it.status(arbiter).serving);
        cluster.connect(west, 0);
        cluster.connect(east, 2);
        cluster.until("both are open", |it| it.copies[west].is_caught_up && it.copies[east].is_caught_up);
        cluster.assert_agreed(&[west, east]);
        assert_eq!((cluster.copies[west].get("B.x"), cluster.status(0).rebases), (Some(7), 0));
    }
}

#[test]
fn a_server_that_took_over_a_trailing_copy_gets_its_past_too() {
    let mut cluster = Cluster::tuned(1, 3, |config| {
        small_volumes(config);
        config.keep_for_absent_us = SECOND;
    });
    let (west, east) = link(&mut cluster, 0, 2);
    cluster.crash(1);
    leave_with_a_write(&mut cluster, west, east);
    cluster.start(1);
    cluster.until("it has a copy", |it| it.noticed(1, |notice| matches!(notice, Notice::FetchedTrailing(_))));
    assert_eq!(cluster.status(1).reach_us, None, "it reaches back to the beginning");
}

#[test]
fn a_distant_site_joins_though_the_past_is_in_many_small_volumes() {
    let mut cluster = Cluster::tuned(3, 1, small_volumes);
    let change = cluster.ask(0, vec![Register::default().setting_level(Level::NEWEST)]);
    cluster.outcome(change).unwrap();
    let copy = cluster.open(0);
    for step in 0..400 {
        (0..10).for_each(|nth| cluster.edit(copy, create(&format!("S{step}_{nth}"), step * nth)));
        cluster.sync(copy);
    }
    cluster.is_lost = |message| is_a("Answer", message);
    begin(&mut cluster, &[3], &[]);
    cluster.is_lost = |_| false;
    cluster.wan_us = 150_000;
    cluster.until("it has joined", |it| !it.server(0).roster().is_changing());
}
