//! Edits reach other sites without waiting for any one link or server.

use loft_layout::Request;
use loft_wan::{Quality, Wan};
use loft_wire::ToServer;

use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{create, define, set};

/// The virtual time from an edit at the first copy until the second has it, while these links lose everything.
fn crossing_us(lost: &[(usize, usize)]) -> u64 {
    let mut cluster = Cluster::new(2, 3);
    let copies = [0, 4].map(|server| cluster.open(server));
    cluster.save(copies[0], create("A", 1));
    cluster.run(SECOND);
    cluster.cut.extend(lost);
    let began_us = cluster.time_us();
    cluster.edit(copies[0], set("A.x", 2));
    cluster.until("the edit has crossed", |it| it.copies[copies[1]].get("A.x") == Some(2));
    let took_us = cluster.time_us() - began_us;
    cluster.cut.clear();
    cluster.assert_agreed(&copies);
    took_us
}

#[test]
fn losing_all_that_any_two_servers_send_across_costs_one_hop_inside_the_far_site() {
    let (calm_us, hop_us) = (crossing_us(&[]), STEP_US);
    for silent in [[0, 1], [0, 2], [1, 2]] {
        let lost: Vec<_> = silent.into_iter().flat_map(|from| (3..6).map(move |to| (from, to))).collect();
        // The origin learns that its batch is saved a hop after its neighbours do.
        let most_us = calm_us + hop_us * if silent.contains(&0) { 1 } else { 2 };
        assert!(crossing_us(&lost) <= most_us, "{silent:?}: {} against {calm_us}", crossing_us(&lost));
    }
}

/// A `sync` at each moment keeps every server reporting as often as it may.
#[test]
fn no_link_is_lost_when_a_line_becomes_thin_or_long_and_all_paths_come_back_with_room() {
    let good = Quality { round_trip_us: 40_000, ..Quality::default() };
    for poor in [Quality { mbit: Some(0.3), ..good }, Quality { round_trip_us: 300_000, ..good }] {
        let mut cluster = Cluster::new(2, 3);
        cluster.wan.insert(Wan::default()).usual = good;
        let copies = [0, 4].map(|server| cluster.open(server));
        cluster.save(copies[0], create("A", 1));
        let mut was_full = false;
        for turn in 0..400 {
            if turn == 200 {
                cluster.wan.as_mut().unwrap().usual = poor;
            }
            cluster.edit(copies[0], set("A.x", turn));
            cluster.send(copies[1], ToServer::Sync { id: turn as u64 + 1 });
            cluster.run(SECOND / 40);
            assert!(cluster.servers().all(|at| cluster.status(at).reachable.len() == 5), "{poor:?}, {turn}");
            was_full |= cluster.servers().any(|at| cluster.status(at).lines[0].full);
        }
        assert!(was_full, "{poor:?}");
        cluster.wan.as_mut().unwrap().usual.mbit = None;
        cluster.until("no line is full", |it| it.servers().all(|at| !it.status(at).lines[0].full));
        cluster.assert_agreed(&copies);
    }
}

#[test]
fn a_site_is_behind_from_the_first_edit_that_it_misses() {
    let mut cluster = Cluster::new(3, 1);
    let copy = cluster.open(0);
    let behind_s =
        |it: &Cluster| Vec::from_iter(it.status(0).lines.iter().map(|line| line.behind_us / SECOND));
    cluster.run(3 * SECOND);
    cluster.isolate(&[2]);
    for turn in 0..10 {
        cluster.save(copy, create(&format!("S{turn}"), 1));
        cluster.run(2 * SECOND + SECOND / 20);
    }
    assert_eq!(behind_s(&cluster), [0, 20]);
    cluster.cut.clear();
    cluster.until("it has caught up", |it| behind_s(it) == [0, 0]);
}

#[test]
fn between_lone_servers_the_next_bundle_makes_up_for_a_lost_one() {
    let mut cluster = Cluster::new(2, 1);
    cluster.wan.insert(Wan::default()).usual =
        Quality { round_trip_us: 80_000, mbit: None, loss_percent: 2.0 };
    let copies = [0, 1].map(|server| cluster.open(server));
    cluster.save(copies[0], create("A", 0));
    cluster.run(SECOND);
    for step in 0..1_000 {
        cluster.edit(copies[0], set("A.x", step));
        cluster.run(STEP_US);
        // The way there takes 8 steps, and asking again would take 16 more.
        assert!(cluster.copies[copies[1]].get("A.x") > Some(step - 20), "{step}");
    }
}

/// Each server of the first site has a copy that edits in every millisecond, until some sites die. For the last of those
/// milliseconds that site is cut off. Then its copies must save at the last site.
fn go_on_after_dying(sites: usize, busy_ms: i64, cut_off_ms: i64) {
    let mut cluster = Cluster::new(3, 3);
    let copies = [0, 1, 2].map(|server| cluster.open(server));
    (cluster.step_us, cluster.wan_us) = (1_000, 10_000);
    for ms in 0..busy_ms {
        if ms == busy_ms - cut_off_ms {
            cluster.isolate(&[0, 1, 2]);
        }
        for copy in copies {
            let name = format!("S{copy}at{ms}");
            let definition = (ms % 8 == 0).then(|| define(&name, &format!("{name}.y = {name}.x")));
            cluster.edit(copy, Request::Batch([create(&name, 0)].into_iter().chain(definition).collect()));
        }
        cluster.run(1_000);
    }
    (0..3 * sites).for_each(|server| cluster.crash(server));
    cluster.step_us = STEP_US;
    copies.into_iter().for_each(|copy| cluster.connect(copy, 6 + copy));
    cluster.run(SECOND);
    if cut_off_ms > 0 {
        copies.into_iter().for_each(|copy| cluster.deposit_at(copy, 6 + copy));
        cluster.run(SECOND / 10);
    }
    assert!(cluster.copies.iter().all(|it| it.unsaved.is_empty()), "a copy is stranded after {busy_ms} ms");
}

#[test]
fn copies_save_at_another_site_whenever_their_own_dies() {
    (120..130).for_each(|busy_ms| go_on_after_dying(1 + busy_ms as usize % 2, busy_ms, 0));
}

#[test]
fn copies_save_at_another_site_if_their_own_dies_while_it_is_cut_off() {
    go_on_after_dying(1, 120, 40);
}

#[test]
fn a_few_edits_go_on_crossing_while_their_receipts_are_late() {
    let mut cluster = Cluster::new(2, 3);
    let copies = [0, 3].map(|server| cluster.open(server));
    cluster.save(copies[0], create("A", 0));
    cluster.cut.extend((3..6).flat_map(|from| (0..3).map(move |to| (from, to))));
    for step in 1..=10 {
        cluster.edit(copies[0], set("A.x", step));
        cluster.run(90_000);
    }
    (0..3).for_each(|server| cluster.crash(server));
    assert_eq!(cluster.copies[copies[1]].get("A.x"), Some(10));
}
