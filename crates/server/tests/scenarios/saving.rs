//! The path of an edit.

use loft_authoring::Authoring;
use loft_layout::Request;
use loft_server::{Config, Lane, Notice};
use loft_wire::{ErrorKind, MAX_AHEAD_US, MAX_TIME_US, ToServer};

use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, set};

#[test]
fn every_shape_of_cluster_saves_judges_and_agrees() {
    for (sites, servers) in [(1, 1), (1, 3), (1, 5), (2, 1), (2, 3), (3, 3), (3, 5), (8, 1)] {
        let mut cluster = Cluster::new(sites, servers);
        let (near, far) = (cluster.open(0), cluster.open(sites * servers - 1));
        cluster.save(near, Request::Batch(vec![create("A", 1), create("B", 2), define("c", "B.x = A.x")]));
        cluster.assert_agreed(&[near, far]);
        assert_eq!(cluster.copies[far].get("B.x"), Some(1));
        assert_eq!(cluster.copies[far].verdicts.len(), 1);
    }
}

#[test]
fn nobody_sees_an_edit_until_a_majority_of_its_site_has_fsynced_it() {
    let mut cluster = Cluster::new(2, 3);
    let (author, near, far) = (cluster.open(0), cluster.open(1), cluster.open(3));
    (cluster.nodes[1].stalled, cluster.nodes[2].stalled) = (Some(Lane::Log), Some(Lane::Log));
    cluster.edit(author, create("A", 1));
    cluster.run(2 * SECOND);
    assert_eq!(cluster.copies[author].unsaved.len(), 1);
    assert_eq!([near, far].map(|copy| cluster.copies[copy].get("A.x")), [None, None]);

    cluster.nodes[2].stalled = None;
    cluster.until("all have it", |it| it.copies.iter().all(|copy| copy.edits_fed == 1));
}

#[test]
fn an_edit_sent_through_two_servers_is_fed_once() {
    let mut cluster = Cluster::new(1, 3);
    let (author, reader) = (cluster.open(0), cluster.open(2));
    cluster.isolate(&[0]);
    cluster.edit(author, create("A", 1));
    cluster.run(SECOND / 10);
    cluster.connect(author, 1);
    cluster.save(author, set("A.x", 2));
    cluster.cut.clear();
    cluster.assert_agreed(&[author, reader]);
    assert_eq!(cluster.status(2).visible.iter().len(), 2);
    assert_eq!((cluster.copies[reader].edits_fed, cluster.copies[reader].get("A.x")), (2, Some(2)));
    assert_eq!(cluster.copies[author].snapshots, 1);
}

#[test]
fn a_third_site_relays_between_two_that_cannot_talk() {
    let from_memory_then_disk: [fn(&mut Config); 2] = [|_| {}, |config| config.recent_bytes = 0];
    for tune in from_memory_then_disk {
        let mut cluster = Cluster::tuned(3, 1, tune);
        let (author, reader) = (cluster.open(0), cluster.open(2));
        cluster.cut.extend([(0, 2), (2, 0)]);
        cluster.save(author, create("A", 1));
        cluster.until("it is relayed", |it| it.copies[reader].get("A.x") == Some(1));
        assert!(cluster.noticed(2, |it| matches!(it, Notice::GapFilled(_))));
    }
}

#[test]
fn a_server_welcomes_no_copy_that_has_seen_more_than_it_has() {
    let mut cluster = Cluster::new(2, 1);
    let copy = cluster.open(0);
    cluster.isolate(&[1]);
    cluster.save(copy, create("A", 1));
    cluster.connect(copy, 1);
    cluster.run(2 * SECOND);
    assert!(!cluster.copies[copy].is_caught_up);
    cluster.cut.clear();
    cluster.until("it is welcomed", |it| it.copies[copy].is_caught_up);
}

#[test]
fn a_copy_that_is_behind_the_feed_gets_a_snapshot() {
    let mut cluster = Cluster::tuned(1, 1, |config| config.feed_bytes = 1_000);
    let (author, absent) = (cluster.open(0), cluster.open(0));
    cluster.copies[absent].connection = None;
    (0..20).for_each(|index| cluster.save(author, create(&format!("S{index}"), index)));
    cluster.connect(absent, 0);
    cluster.until("it is back", |it| it.copies[absent].is_caught_up);
    assert_eq!((cluster.copies[absent].snapshots, cluster.copies[absent].get("S19.x")), (2, Some(19)));
}

#[test]
fn a_copy_gets_a_long_partition_as_a_patch_and_goes_on_saving() {
    let mut cluster = Cluster::tuned(2, 1, |config| config.merge_after_batches = 5);
    let (west, east) = (cluster.open(0), cluster.open(1));
    cluster.isolate(&[0]);
    (0..20).for_each(|index| cluster.save(east, create(&format!("S{index}"), index)));
    cluster.cut.clear();
    cluster.until("it has merged", |it| it.noticed(0, |notice| matches!(notice, Notice::Merged(1))));
    cluster.nodes[0].stalled = Some(Lane::Live);
    cluster.save(west, create("A", 1));
    let west_copy = &cluster.copies[west];
    assert_eq!((west_copy.snapshots, west_copy.edits_fed, west_copy.get("S19.x")), (1, 1, Some(19)));

    cluster.nodes[0].stalled = None;
    cluster.assert_agreed(&[west, east]);
}

#[test]
fn a_few_large_batches_come_as_a_patch_too() {
    let mut cluster =
        Cluster::tuned(2, 1, |config| (config.merge_after_batches, config.window_bytes) = (100, 8_000));
    let (west, east) = (cluster.open(0), cluster.open(1));
    cluster.save(east, create("A", 0));
    cluster.isolate(&[0]);
    for batch in 0..20 {
        (1..20).for_each(|step| cluster.edit(east, set("A.x", batch * 20 + step)));
        cluster.save(east, set("A.y", batch));
    }
    cluster.cut.clear();
    cluster.assert_agreed(&[west, east]);
    assert!(cluster.status(0).visible.iter().all(|at| at.seq < 50));
    assert!(cluster.noticed(0, |notice| matches!(notice, Notice::Merged(1))));
}

#[test]
fn a_server_passes_a_patch_to_its_site_and_so_saves_edits_at_once() {
    let mut cluster = Cluster::tuned(2, 3, |config| config.merge_after_batches = 5);
    let (west, east) = (cluster.open(0), cluster.open(3));
    cluster.isolate(&[0, 1, 2]);
    (0..20).for_each(|index| cluster.save(east, create(&format!("S{index}"), index)));
    // These two can reach no other site, and cannot ask for a patch of their own.
    (1..3).for_each(|server| cluster.nodes[server].stalled = Some(Lane::Live));
    cluster.cut.retain(|&(from, to)| from != 0 && to != 0);
    cluster.until("it has merged", |it| it.noticed(0, |notice| matches!(notice, Notice::Merged(_))));
    cluster.save(west, create("A", 1));
    assert!((1..3).all(|server| cluster.noticed(server, |it| matches!(it, Notice::Merged(0)))));

    (1..3).for_each(|server| cluster.nodes[server].stalled = None);
    cluster.cut.clear();
    cluster.assert_agreed(&[west, east]);
}

#[test]
fn a_peer_is_not_taken_to_be_in_reach_while_a_partition_has_healed_only_one_way() {
    let mut cluster = Cluster::new(2, 1);
    cluster.cut.extend([(1, 0)]);
    cluster.run(SECOND / 10);
    cluster.isolate(&[0]);
    cluster.run(5 * SECOND);
    cluster.cut.retain(|&link| link == (0, 1));
    cluster.run(SECOND / 2);
    assert_eq!(cluster.status(0).reachable, [0; 0]);
    cluster.cut.clear();
    cluster.until("it is in reach", |it| it.status(0).reachable == [1]);
}

#[test]
fn a_site_asks_for_one_patch_and_its_next_server_asks_if_the_first_cannot() {
    for asker in [0, 1] {
        let mut cluster = Cluster::tuned(2, 3, |config| config.merge_after_batches = 5);
        let (west, east) = (cluster.open(2), cluster.open(3));
        cluster.isolate(&[0, 1, 2]);
        (0..20).for_each(|index| cluster.save(east, create(&format!("S{index}"), index)));
        cluster.run(2 * SECOND);
        cluster.cut.retain(|&(from, to)| from.min(to) < asker);
        cluster.until("the copy has the patch", |it| it.copies[west].get("S19.x").is_some());
        let asked = |server| cluster.noticed(server, |notice| matches!(notice, Notice::Merged(3..)));
        assert_eq!((0..3).filter(|&server| asked(server)).collect::<Vec<_>>(), [asker]);
    }
}

#[test]
fn a_copy_that_opens_after_an_import_is_not_fed_its_verdicts() {
    let mut cluster = Cluster::new(1, 1);
    let author = cluster.open(0);
    let locked =
        |index| [create(&format!("S{index}"), 0), define(&format!("c{index}"), &format!("S{index}.x := 1"))];
    cluster.save(author, Request::Batch((0..10_000).flat_map(locked).collect()));
    cluster.sync(author);
    let reader = cluster.open(0);
    assert_eq!([author, reader].map(|copy| cluster.copies[copy].verdicts.len()), [10_000, 0]);
}

#[test]
fn a_large_edit_keeps_its_place_among_small_ones() {
    let mut cluster = Cluster::tuned(1, 3, |config| config.inline_bytes = 500);
    let (author, reader) = (cluster.open(0), cluster.open(1));
    cluster.edit(author, Request::Batch((0..100).map(|index| create(&format!("S{index}"), index)).collect()));
    let large = cluster.copies[author].take_unsent().unwrap();
    cluster.send(author, large);
    cluster.save(author, set("S7.x", -1));
    cluster.assert_agreed(&[author, reader]);
    assert_eq!(cluster.copies[reader].get("S7.x"), Some(-1));
}

#[test]
fn bad_edits_close_the_connection_and_change_nothing() {
    let mut cluster = Cluster::new(1, 1);
    let (garbled, gappy, stranger) = (cluster.open(0), cluster.open(0), cluster.open(0));
    cluster.send(garbled, ToServer::Edits(vec![vec![0xff; 9].into()]));
    cluster.edit(gappy, create("A", 1));
    cluster.edit(gappy, create("B", 1));
    let first = cluster.copies[gappy].unsaved.remove(0);
    cluster.send(stranger, ToServer::Edits(vec![first.encode().into()]));
    cluster.run(SECOND);
    assert!(cluster.copies.iter().all(|copy| copy.error == Some(ErrorKind::Protocol)));
    assert_eq!(cluster.status(0).visible.iter().len(), 0);
}

#[test]
fn one_wrong_clock_moves_nobody() {
    let mut cluster = Cluster::new(1, 3);
    cluster.nodes[0].clock_error_us = 3_600 * SECOND;
    let copy = cluster.open(0);
    cluster.run(SECOND);
    assert!(cluster.copies[copy].time_us.abs_diff(cluster.time_us()) < SECOND);
}

#[test]
fn an_edit_from_a_little_ahead_waits_for_its_time_with_those_behind_it() {
    let mut cluster = Cluster::new(1, 3);
    let [first, second] = [0, 1].map(|server| cluster.open(server));
    let ahead_us = cluster.time_us() + MAX_AHEAD_US + 10 * SECOND;
    cluster.copies[first].author(ahead_us, &create("A", 1));
    cluster.copies[first].author(ahead_us, &set("A.x", 2));
    cluster.save(second, create("B", 1));
    cluster.run(9 * SECOND);
    assert_eq!((cluster.copies[first].early_us, cluster.copies[second].get("A.x")), (Some(ahead_us), None));
    cluster.run(2 * SECOND);
    assert_eq!(cluster.copies[second].get("A.x"), Some(2));
    assert!(cluster.status(2).time_us.abs_diff(cluster.time_us()) < SECOND);
}

#[test]
fn an_edit_that_a_wrong_site_has_dated_is_saved_elsewhere_once_that_sites_edits_have_come() {
    let mut cluster = Cluster::new(3, 1);
    let ahead_us = cluster.time_us() + 3_600 * SECOND;
    let copy = cluster.open(0);
    cluster.copies[copy].author(ahead_us, &create("A", 1));
    cluster.until("it is held", |it| it.copies[copy].early_us.is_some());
    cluster.push_time(&[2], ahead_us + SECOND);
    cluster.until("it is saved", |it| it.copies[copy].unsaved.is_empty());
}

#[test]
fn a_modified_client_cannot_push_the_time_at_once_or_by_steps() {
    for is_relay in [false, true] {
        let mut cluster = Cluster::new(1, 3);
        let [leaper, stepper] = [0, 1].map(|server| cluster.open(server));
        if is_relay {
            cluster.connect_as_relay(leaper, 0);
        }
        cluster.copies[leaper].author(MAX_TIME_US - 1, &create("A", 1));
        for step in 0..100 {
            let time_us = cluster.status(1).time_us + MAX_AHEAD_US + step * 1_000;
            cluster.copies[stepper].author(time_us, &create(&format!("S{step}"), 1));
            cluster.until("it is saved", |it| it.copies[stepper].unsaved.is_empty());
        }
        assert_eq!(cluster.copies[leaper].early_us, Some(MAX_TIME_US - 1));
        for server in cluster.servers() {
            assert!(
                cluster.status(server).time_us <= cluster.time_us() + SECOND / 10,
                "the time has been pushed"
            );
        }
    }
}

#[test]
fn a_flood_behind_an_early_edit_is_not_kept() {
    let mut cluster = Cluster::new(1, 1);
    let copy = cluster.open(0);
    cluster.copies[copy].author(MAX_TIME_US - 1, &create("A", 1));
    cluster.until("it is held", |it| it.copies[copy].early_us.is_some());
    let flood = vec![bytes::Bytes::from(cluster.copies[copy].unsaved[0].encode()); 100];
    (0..200).for_each(|_| cluster.send(copy, ToServer::Edits(flood.clone())));
    cluster.until("it is sent away", |it| it.copies[copy].error == Some(ErrorKind::Unavailable));
}

#[test]
fn a_time_that_is_pushed_to_its_limit_runs_on_through_a_restart_and_can_be_pushed_no_further() {
    let mut cluster = Cluster::new(1, 3);
    cluster.push_time(&[0, 1, 2], MAX_TIME_US);
    let [pusher, other] = [0, 1].map(|server| cluster.open(server));
    let pushed_us = cluster.status(2).time_us;
    cluster.crash(2);
    cluster.run(20 * SECOND);
    cluster.start(2);
    cluster.run(SECOND);
    assert!(cluster.servers().all(|server| cluster.status(server).time_us > pushed_us + 20 * SECOND));

    let told_us = cluster.copies[other].time_us;
    cluster.copies[other].author(told_us, &create("B", 1));
    cluster.until("it is saved", |it| it.status(0).latest_us == told_us);
    cluster.copies[pusher].author(told_us + 60 * SECOND, &create("C", 1));
    cluster.until("it is held", |it| it.copies[pusher].early_us.is_some());
    assert_eq!(cluster.status(0).latest_us, told_us);
}

#[test]
fn a_server_without_its_site_sends_copies_away() {
    let mut cluster = Cluster::new(1, 3);
    let copy = cluster.open(0);
    cluster.isolate(&[0]);
    cluster.until("it is sent away", |it| it.copies[copy].error == Some(ErrorKind::Unavailable));
    assert!(!cluster.status(0).serving);
}

#[test]
fn a_quiet_copy_is_offered_one_digest() {
    let mut cluster = Cluster::new(1, 1);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.run(30 * SECOND);
    assert_eq!(cluster.copies[copy].digests_matched, 1);
}

#[test]
fn a_crowded_server_sends_copies_away_until_the_site_is_nearly_even() {
    let mut cluster = Cluster::new(1, 3);
    (0..30).for_each(|_| _ = cluster.open(0));
    for round in 0..100 {
        cluster.run(SECOND / 10);
        for copy in 0..cluster.copies.len() {
            if cluster.copies[copy].error == Some(ErrorKind::Unavailable) {
                cluster.connect(copy, 1 + (round + copy) % 2);
            }
        }
    }
    let counts = [0, 1, 2].map(|server| cluster.status(server).copies);
    assert_eq!(counts.iter().sum::<usize>(), 30);
    assert!(counts[0] >= 10 && counts[0] <= counts[1].min(counts[2]) + 8, "{counts:?}");
}

#[test]
fn an_edit_that_names_a_shape_which_its_server_lacks_is_refused() {
    let mut cluster = Cluster::new(3, 1);
    let (modified, honest) = (cluster.open(0), cluster.open(1));
    cluster.isolate(&[0]);
    cluster.save(honest, create("A", 1));
    // It has learnt of the shape some other way.
    let (mut borrowed, writer) = (cluster.copies[honest].layout.clone(), cluster.copies[modified].writer);
    let edit = borrowed.author(writer, cluster.time_us(), &set("A.x", 2)).unwrap().edit;
    cluster.send(modified, ToServer::Edits(vec![edit.encode().into()]));
    cluster.run(SECOND);
    assert_eq!(cluster.copies[modified].error, Some(ErrorKind::Protocol));

    cluster.cut.clear();
    let witness = cluster.open(0);
    cluster.assert_agreed(&[honest, witness]);
    assert_eq!(cluster.copies[witness].get("A.x"), Some(1));
}

#[test]
fn a_busy_server_sends_a_crowd_of_copies_away_only_if_its_site_has_a_relay() {
    let mut cluster = Cluster::new(1, 1);
    let copies: Vec<usize> = (0..120).map(|_| cluster.open(0)).collect();
    let work = |cluster: &mut Cluster| {
        for _ in 0..50 {
            (0..250).for_each(|x| cluster.edit(copies[59], set("A.x", x)));
            cluster.run(SECOND / 100);
        }
        cluster.copies.iter().filter(|copy| copy.error == Some(ErrorKind::Unavailable)).count()
    };
    cluster.save(copies[59], create("A", 1));
    assert_eq!(work(&mut cluster), 0);
    cluster.connect_as_relay(copies[58], 0);
    // At 25,000 edits a second it has room for 100 of its 120 connections, one of which the relay has left open.
    assert_eq!(work(&mut cluster), 20);
    assert_eq!(cluster.copies[copies[58]].error, None);
}

#[test]
fn a_quiet_time_does_not_count_as_settlement_falling_behind() {
    let mut cluster = Cluster::new(1, 3);
    let author = cluster.open(0);
    cluster.save(author, create("A", 1));
    cluster.run(100 * SECOND);
    cluster.save(author, set("A.x", 2));
    let status = cluster.status(0);
    assert!(!status.settled && status.unsettled_us < SECOND, "{status:?}");

    cluster.nodes.iter_mut().for_each(|node| node.stalled = Some(Lane::Trailing));
    cluster.save(author, Request::Batch(vec![create("B", 2), define("c", "B.x = A.x")]));
    cluster.run(5 * SECOND);
    cluster.save(author, set("A.x", 3));
    assert!(cluster.status(0).unsettled_us >= 5 * SECOND);
}
