//! Damage to a live layout in memory is found, never reaches the disk, and leaves no copy that opened from it wrong.

use std::fs;

use loft_authoring::Authoring;
use loft_layout::Writer;
use loft_server::{Config, Lane, Notice, Role};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, set};

fn often(config: &mut Config) {
    config.scrub_interval_us = 10 * SECOND;
}

/// Server 0 has an `A.x` that nobody wrote. Returns a copy at its neighbour, and one that has opened from it.
fn damaged(cluster: &mut Cluster) -> (usize, usize) {
    let author = cluster.open(1);
    cluster.save(author, create("A", 1));
    cluster.run(SECOND / 2);
    let live = cluster.parts(0).1[Lane::Live as usize].live_layout().unwrap();
    live.author(Writer::from_random(5), 0, &set("A.x", 666)).unwrap();
    let reader = cluster.open(0);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(666));
    (author, reader)
}

/// Starts it again, as its process would, and checks what a copy that opens there gets.
fn assert_recovers(cluster: &mut Cluster) {
    assert!(cluster.status(0).problem.unwrap().contains("memory"));
    cluster.crash(0);
    cluster.start(0);
    cluster.until("it serves", |it| it.status(0).serving);
    let fresh = cluster.open(0);
    assert_eq!(cluster.copies[fresh].get("A.x"), Some(1));
}

fn reloads(cluster: &Cluster) -> usize {
    cluster.nodes[1].notices.iter().filter(|it| matches!(it, Notice::Reloading)).count()
}

#[test]
fn damage_is_found_at_rest_and_a_copy_that_opened_from_it_reloads_wherever_it_is() {
    let mut cluster = Cluster::tuned(1, 3, often);
    let (author, reader) = damaged(&mut cluster);
    cluster.until("it stops", |it| it.status(0).role == Role::Failed);
    cluster.connect(reader, 2);
    assert_recovers(&mut cluster);
    cluster.until("the copy is right", |it| it.copies[reader].get("A.x") == Some(1));
    cluster.run(SECOND);
    cluster.crash(0);
    cluster.start(0);
    cluster.run(30 * SECOND);
    assert_eq!(reloads(&cluster), 1);
    cluster.assert_agreed(&[author, reader]);
}

#[test]
fn damage_is_found_under_load_at_a_site_that_is_cut_off_and_the_reload_outlasts_a_restart() {
    let mut cluster = Cluster::tuned(3, 3, |config| config.checkpoint_bytes = 20_000);
    cluster.isolate(&[0, 1, 2]);
    let (author, _) = damaged(&mut cluster);
    let has_stopped = |&step: &i64| {
        cluster.save(author, set("A.y", step));
        cluster.status(0).role == Role::Failed
    };
    (0..2_000).find(has_stopped).expect("it stops");
    assert!(!cluster.noticed(0, |it| matches!(it, Notice::Checkpointed)));
    assert_recovers(&mut cluster);
    cluster.crash(0);
    cluster.start(0);
    cluster.cut.clear();
    cluster.until("copies reload", |it| reloads(it) > 0);
}

#[test]
fn edits_and_verdicts_do_not_wait_for_a_scrub() {
    let mut cluster = Cluster::tuned(1, 1, |config| config.checkpoint_bytes = 1_000);
    cluster.nodes[0].stalled = Some(Lane::Scrub);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    (1..200).for_each(|step| cluster.save(copy, set("A.x", step)));
    cluster.save(copy, crate::copy::define("c", "A.y = A.x"));
    cluster.sync(copy);
    assert!(!cluster.noticed(0, |it| matches!(it, Notice::Checkpointed)));
    cluster.nodes[0].stalled = None;
    cluster.until("there is a checkpoint", |it| it.noticed(0, |it| matches!(it, Notice::Checkpointed)));
}

#[test]
fn a_checkpoint_that_has_rotted_is_replaced_from_memory() {
    let mut cluster = Cluster::tuned(1, 1, often);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.until("there is a checkpoint", |it| it.noticed(0, |it| matches!(it, Notice::Checkpointed)));
    let path = cluster.nodes[0].dir.path().join("blob.live");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    cluster.until("it says so", |it| it.noticed(0, |it| matches!(it, Notice::Unscrubbed(_))));
    cluster.run(SECOND);
    cluster.crash(0);
    cluster.start(0);
    cluster.until("it serves", |it| it.status(0).serving);
    let fresh = cluster.open(0);
    assert_eq!(cluster.copies[fresh].get("A.x"), Some(1));
}

#[test]
#[should_panic(expected = "a value that nobody wrote")]
fn a_copy_that_syncs_at_a_damaged_server_reads_what_was_written() {
    let mut cluster = Cluster::new(1, 3);
    let (_, reader) = damaged(&mut cluster);
    cluster.sync(reader);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1), "a value that nobody wrote");
}
