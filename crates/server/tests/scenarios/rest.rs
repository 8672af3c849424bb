//! Servers that come to rest, and what their bookmarks do and do not prove.

use loft_server::{Lane, Notice};
use loft_wire::ToServer;

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define};
use crate::restart::{copy_of, roll_back};

fn cluster() -> Cluster {
    Cluster::tuned(3, 3, |config| {
        (config.rest_after_us, config.checkpoint_bytes) = (Some(3 * SECOND), 64 << 10)
    })
}

pub fn leave(cluster: &mut Cluster, copy: usize) {
    let (server, id) = cluster.copies[copy].connection.take().unwrap();
    cluster.parts(server).0.handle_copy_closed(id);
}

pub fn rest(cluster: &mut Cluster, servers: &[usize]) {
    for &server in servers {
        let bookmark = |it: &Cluster| match it.nodes[server].notices.last() {
            Some(&Notice::Rested(bookmark)) => Some(bookmark),
            _ => None,
        };
        cluster.until("it rests", |it| bookmark(it).is_some());
        cluster.nodes[server].bookmark = bookmark(cluster);
        cluster.nodes[server].notices.clear();
        cluster.crash(server);
    }
}

pub fn wake(cluster: &mut Cluster, servers: &[usize]) {
    servers.iter().for_each(|&server| cluster.start(server));
    cluster.until("they serve", |it| servers.iter().all(|&server| it.status(server).serving));
}

const ALL: [usize; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];
const FIRST_TWO: [usize; 6] = [0, 1, 3, 4, 6, 7];
const LAST_TWO: [usize; 6] = [1, 2, 4, 5, 7, 8];

#[test]
fn two_of_each_site_wake_and_do_all_the_work_unless_a_disk_is_from_an_earlier_rest() {
    for is_rolled_back in [false, true] {
        let mut cluster = cluster();
        rest(&mut cluster, &ALL);
        let snapshots = [1, 4, 7].map(|server| (server, copy_of(cluster.nodes[server].dir.path())));
        wake(&mut cluster, &FIRST_TWO);
        let author = cluster.open(0);
        cluster.save(author, create("A", 1));
        cluster.save(author, define("c", "A.y = A.x"));
        cluster.sync(author);
        leave(&mut cluster, author);
        rest(&mut cluster, &FIRST_TWO);

        for (server, snapshot) in snapshots.iter().filter(|_| is_rolled_back) {
            roll_back(&cluster, *server, snapshot);
        }
        wake(&mut cluster, &LAST_TWO);
        let reader = cluster.open(2);
        if is_rolled_back {
            cluster.send(reader, ToServer::Sync { id: 1 });
            cluster.run(10 * SECOND);
            assert_eq!((cluster.copies[reader].synced, cluster.arbiter()), (0, None));
            wake(&mut cluster, &[0, 3, 6]);
        }
        cluster.sync(reader);
        assert_eq!(cluster.copies[reader].get("A.y"), Some(1));
    }
}

/// Server 2 has slept through an edit. It wakes beside server 1, which has lost that edit without a trace.
fn woken_beside_an_old_disk() -> Cluster {
    let mut cluster = Cluster::tuned(1, 3, |config| config.rest_after_us = Some(3 * SECOND));
    rest(&mut cluster, &[0, 1, 2]);
    let snapshot = copy_of(cluster.nodes[1].dir.path());
    wake(&mut cluster, &[0, 1]);
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    leave(&mut cluster, author);
    rest(&mut cluster, &[0, 1]);
    roll_back(&cluster, 1, &snapshot);
    [1, 2].into_iter().for_each(|server| cluster.start(server));
    cluster
}

#[test]
fn a_server_that_wakes_beside_a_restarted_one_waits_for_the_third() {
    let mut cluster = woken_beside_an_old_disk();
    cluster.run(SECOND);
    cluster.start(0);
    cluster.until("it serves", |it| it.status(2).serving);
    let reader = cluster.open(2);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
}

#[test]
fn if_the_third_stays_away_it_is_no_witness_and_says_what_it_awaits() {
    let mut cluster = woken_beside_an_old_disk();
    cluster.run(10 * SECOND);
    let status = cluster.status(2);
    assert!(status.serving && !status.witness);
    assert!(status.awaits.unwrap().starts_with("sync and settlement wait for s0,"));
}

#[test]
fn two_that_wake_together_do_not_wait_for_the_third() {
    let mut cluster = cluster();
    rest(&mut cluster, &ALL);
    FIRST_TWO.into_iter().for_each(|server| cluster.start(server));
    cluster.run(SECOND / 2);
    assert!(FIRST_TWO.map(|server| cluster.status(server)).iter().all(|it| it.serving && it.witness));
}

#[test]
fn no_server_rests_while_a_copy_is_open_at_another_or_a_cut_keeps_edits_from_settling() {
    let mut cluster = cluster();
    let author = cluster.open(0);
    cluster.run(8 * SECOND);
    assert!(!ALL.iter().any(|&server| cluster.server(server).is_resting()));
    cluster.isolate(&ALL[..3]);
    cluster.save(author, create("A", 1));
    leave(&mut cluster, author);
    rest(&mut cluster, &ALL[3..]);
    cluster.run(8 * SECOND);
    assert!(ALL[..3].iter().all(|&server| cluster.server(server).wakes_peers()));
    cluster.cut.clear();
    wake(&mut cluster, &ALL[3..]);
    rest(&mut cluster, &ALL);
    wake(&mut cluster, &ALL[6..]);
    let reader = cluster.open(6);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(1));
}

#[test]
fn a_copy_opens_before_a_woken_server_has_built_its_layout() {
    let mut cluster = cluster();
    let author = cluster.open(0);
    (0..100).for_each(|number| cluster.edit(author, create(&format!("S{number}"), number)));
    cluster.sync(author);
    leave(&mut cluster, author);
    rest(&mut cluster, &ALL);
    cluster.nodes[0].stalled = Some(Lane::Live);
    wake(&mut cluster, &ALL);
    let reader = cluster.open(0);
    assert_eq!(cluster.copies[reader].get("S99.x"), Some(99));
}

#[test]
fn servers_that_wake_alone_and_behind_vote_but_undo_no_verdict_and_serve_nobody() {
    let mut cluster = cluster();
    rest(&mut cluster, &ALL);
    wake(&mut cluster, &FIRST_TWO);
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    cluster.save(author, define("c", "A.y = A.x"));
    cluster.sync(author);
    let ruled = cluster.status(0).visible;
    [3, 4, 6, 7].into_iter().for_each(|server| cluster.crash(server));
    [2, 5, 8].into_iter().for_each(|server| cluster.start(server));
    cluster.run(10 * SECOND);
    assert!(cluster.status(cluster.arbiter().unwrap()).visible.covers(&ruled));
    assert!([5, 8].map(|server| cluster.status(server)).iter().all(|it| it.voting && !it.serving));
    wake(&mut cluster, &[3, 4, 6, 7]);
    let reader = cluster.open(8);
    cluster.assert_agreed(&[author, reader]);
    assert_eq!(cluster.copies[reader].get("A.y"), Some(1));
}
