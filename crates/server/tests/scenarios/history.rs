//! What keeps history bounded: trimming, merging, sealing and retirement.

use loft_server::{Config, Item, Lane, Notice};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, set};

const BUDGET_BYTES: u64 = 12_000;

pub fn small_disk(config: &mut Config) {
    (config.segment_bytes, config.checkpoint_bytes, config.index_step_bytes) = (1_000, 2_000, 200);
    (config.disk_budget_bytes, config.recent_bytes) = (BUDGET_BYTES, 1_000);
}

fn drag(cluster: &mut Cluster, copy: usize, steps: i64) {
    for step in 1..=steps {
        cluster.edit(copy, set("A.x", step));
        cluster.run(SECOND / 10);
        assert!(cluster.status(0).disk_bytes <= BUDGET_BYTES);
    }
}

#[test]
fn an_absent_server_blocks_no_trimming_and_comes_back_by_merging() {
    let mut cluster = Cluster::tuned(1, 3, small_disk);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    cluster.crash(2);
    drag(&mut cluster, copy, 300);
    cluster.start(2);
    cluster.until("it serves", |it| it.status(2).serving);
    assert!(cluster.noticed(2, |it| matches!(it, Notice::Merged(_))));
    cluster.assert_agreed(&[copy]);
    cluster
        .until("it has a trailing copy", |it| it.status(2).trailing_rulings == it.status(0).visible.rulings);
    assert_eq!(cluster.status(2).rebases, 0);
}

#[test]
fn a_server_restarts_from_its_checkpoints_and_trimmed_log() {
    let mut cluster = Cluster::tuned(1, 1, small_disk);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    drag(&mut cluster, copy, 200);
    assert!(cluster.noticed(0, |it| matches!(it, Notice::Trimmed { forced: false })));
    cluster.crash(0);
    cluster.start(0);
    cluster.until("all is settled", |it| it.status(0).serving && it.status(0).settled);
    let reader = cluster.open(0);
    assert_eq!((cluster.copies[reader].get("A.x"), cluster.status(0).overdue), (Some(200), 0));
}

#[test]
fn a_batch_that_its_site_cannot_save_is_not_lost() {
    let mut cluster = Cluster::tuned(3, 3, small_disk);
    let (stranded, busy) = (cluster.open(0), cluster.open(3));
    cluster.crash(1);
    cluster.crash(2);
    cluster.edit(stranded, create("B", 5));
    cluster.save(busy, create("A", 0));
    // Nothing is settled while that site has no majority, so every log grows.
    for step in 1..=300 {
        cluster.edit(busy, set("A.x", step));
        cluster.run(SECOND / 10);
    }
    assert_eq!(cluster.copies[busy].get("B.x"), None);
    cluster.crash(0);
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it is saved after all", |it| it.copies[busy].get("B.x") == Some(5));
    cluster
        .until("the logs are trimmed", |it| it.servers().all(|at| it.status(at).disk_bytes <= BUDGET_BYTES));
}

#[test]
fn restarts_do_not_lengthen_vectors() {
    let mut cluster = Cluster::new(1, 3);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    for round in 1..=5 {
        cluster.crash(0);
        cluster.start(0);
        cluster.until("it serves", |it| it.status(0).serving);
        cluster.connect(copy, 0);
        cluster.save(copy, set("A.x", round));
    }
    cluster.assert_agreed(&[copy]);
    cluster.run(5 * SECOND);
    assert_eq!((cluster.copies[copy].listed_streams(), cluster.footprint(1, "listed streams")), (1, 1));
}

#[test]
fn a_retired_writer_is_still_known_to_have_been_saved() {
    let mut cluster = Cluster::tuned(1, 1, |config| {
        small_disk(config);
        config.retire_after_us = 2 * SECOND;
    });
    let (busy, laptop) = (cluster.open(0), cluster.open(0));
    cluster.save(busy, create("A", 0));
    cluster.edit(laptop, create("B", 0));
    let edit = cluster.copies[laptop].take_unsent().unwrap();
    cluster.send(laptop, edit.clone());
    drag(&mut cluster, busy, 50);
    assert!(cluster.noticed(0, |it| matches!(it, Notice::Retired(1))));
    let fed = cluster.copies[busy].edits_fed;
    cluster.send(laptop, edit);
    cluster.assert_agreed(&[busy, laptop]);
    assert_eq!(cluster.copies[busy].edits_fed, fed);
}

#[test]
fn a_patch_leaves_a_server_files_to_check_and_trimming_does_not() {
    let mut cluster = Cluster::tuned(1, 3, small_disk);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    _ = [0, 2].map(|at| cluster.give_cabinet(at));
    cluster.run(SECOND);
    [0, 2].into_iter().for_each(|at| cluster.nodes[at].stalled = Some(Lane::Files));
    cluster.isolate(&[2]);
    drag(&mut cluster, copy, 300);
    assert!(cluster.noticed(0, |it| matches!(it, Notice::Trimmed { .. })));
    assert_eq!(cluster.status(0).unfinished, None);

    cluster.cut.clear();
    let unchecked = Some("check its releases and history");
    cluster.until("only files are left", |it| it.status(2).unfinished.as_deref() == unchecked);
    cluster.run(5 * SECOND);
    assert_eq!(cluster.status(2).unfinished.as_deref(), unchecked);
    cluster.nodes[2].stalled = None;
    cluster.until("it is whole", |it| it.status(2).unfinished.is_none());
}

/// Only the arbiter may have shown such a ruling, and its disk may be the next to be lost.
#[test]
fn the_history_gets_a_ruling_that_a_patch_has_skipped_from_the_consensus_log() {
    let mut cluster = Cluster::tuned(1, 3, |config| {
        small_disk(config);
        config.observe = true;
    });
    let [arbiter, voter, absent] = [0, 1, 2].map(|nth| (cluster.arbiter().unwrap() + nth) % 3);
    let copy = cluster.open(arbiter);
    cluster.save(copy, create("A", 0));
    cluster.isolate(&[absent]);
    drag(&mut cluster, copy, 300);
    cluster.run(5 * SECOND);
    let last = cluster.status(arbiter).visible.rulings + 1;
    cluster.edit(copy, define("c", "A.y = A.x"));
    cluster.until("it is judged", |it| it.status(arbiter).visible.rulings == last);
    cluster.crash(voter);
    cluster.cut.clear();
    let cabinet = cluster.give_cabinet(absent);
    cluster.until("it has caught up", |it| it.status(absent).trailing_rulings >= last);
    cluster.run(5 * SECOND);
    let is_last = |item: &Item| matches!(item, Item::Ruling(it) if it.number == last);
    let was_shown = |server: usize| {
        cluster.nodes[server].notices.iter().any(|it| matches!(it, Notice::Visible(item) if is_last(item)))
    };
    assert!(!cabinet.open().recorded.iter().any(|it| is_last(it)), "settlement has not read it");
    assert_eq!([arbiter, voter, absent].map(was_shown), [true, false, true]);
}

/// A known issue. A patch has what the edits came to, and no other disk has the edits.
#[test]
#[should_panic(expected = "no history has the move")]
fn the_history_has_an_edit_whose_site_is_lost_just_after_a_patch_has_brought_it() {
    let (mut cluster, west, east) = crate::arbiter::linked(|config| {
        crate::waiting::by_patches(config);
        config.observe = true;
    });
    let cabinet = cluster.give_cabinet(0);
    crate::arbiter::race_a_removal(&mut cluster, west, east);
    cluster.until("the west has the move", |it| it.copies[west].get("A.x") == Some(7));
    cluster.wipe(2);
    cluster.run(10 * SECOND);
    let is_easts = |item: &Item| matches!(item, Item::Batch(it) if it.stream.server == 2);
    let was_shown =
        cluster.nodes[0].notices.iter().any(|it| matches!(it, Notice::Visible(item) if is_easts(item)));
    assert!(was_shown || cabinet.open().recorded.iter().any(|it| is_easts(it)), "no history has the move");
}
