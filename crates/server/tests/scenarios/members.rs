//! Changing a running cluster's servers.

use loft_roster::{Node, Request, Roster};
use loft_server::{Lane, Notice, Role};

use crate::cabinet::Drawer;
use crate::cluster::{Cluster, SECOND, STEP_US};
use crate::copy::{create, define, set};

/// Begins a change through the arbiter, and starts its new servers. `add` has their sites.
pub fn begin(cluster: &mut Cluster, add: &[usize], remove: &[usize]) {
    let (arbiter, first) = (cluster.arbiter().unwrap(), cluster.nodes.len());
    let node = |(server, site): (usize, &usize)| Node {
        name: format!("s{server}"),
        site: site.to_string(),
        address: format!("s{server}"),
    };
    let request = Request {
        add_servers: (first..).zip(add).map(node).collect(),
        remove: remove.iter().map(|server| format!("s{server}")).collect(),
        ..Request::default()
    };
    let next = cluster.server(arbiter).roster().begin(&request).unwrap();
    let write = cluster.server(arbiter).register().unwrap().replacing_roster(&next);
    let id = cluster.ask(arbiter, vec![write]);
    cluster.outcome(id).unwrap();
    add.iter().for_each(|_| cluster.add(&next));
    cluster.run(SECOND / 100);
}

fn finish(cluster: &mut Cluster, seen_from: usize) {
    cluster.until("the change is over", |it| {
        !it.server(seen_from).roster().is_changing() && it.arbiter().is_some()
    });
}

fn is_dismissed(cluster: &Cluster, server: usize) -> bool {
    cluster.noticed(server, |notice| matches!(notice, Notice::Dismissed))
}

#[test]
fn dead_servers_are_replaced_at_every_site_and_no_save_waits_for_it() {
    let mut cluster = Cluster::new(3, 3);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    [2, 5, 8].into_iter().for_each(|server| cluster.crash(server));
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    let mut value = 0;
    let mut save_us = |cluster: &mut Cluster| {
        let before_us = cluster.time_us();
        value += 1;
        cluster.save(copy, set("A.x", value));
        cluster.time_us() - before_us
    };
    let usual_us = save_us(&mut cluster);
    for (site, dead) in [2, 5, 8].into_iter().enumerate() {
        begin(&mut cluster, &[site], &[dead]);
        let is_over = |_: &usize| {
            assert!(save_us(&mut cluster) <= usual_us);
            cluster.server(0).roster().is_retired(dead)
        };
        (0..1_000).find(is_over).expect("the change ends");
    }
    [1, 4, 7].into_iter().for_each(|server| cluster.crash(server));
    cluster.save(copy, create("B", 0));
    cluster.edit(copy, define("c", "B.x = A.x"));
    let other = cluster.open(11);
    cluster.assert_agreed(&[copy, other]);
    assert_eq!(cluster.copies[other].get("B.x"), Some(value));
}

#[test]
fn an_earlier_holder_of_a_seat_helps_neither_to_save_nor_to_elect() {
    let (mut cluster, mut last, mut earlier) = (Cluster::new(1, 3), 2, None);
    for seat in [3, 4, 3] {
        cluster.crash(last);
        cluster.run(3 * SECOND);
        let roster = cluster.server(0).roster().clone();
        let name = format!("m.{}", roster.version);
        let add_servers = vec![Node { address: name.clone(), name, site: "0".into() }];
        let remove = vec![roster.seats[last].name.clone()];
        let next = roster.begin(&Request { add_servers, remove, ..Request::default() }).unwrap();
        let write = cluster.server(0).register().unwrap().replacing_roster(&next);
        let id = cluster.ask(0, vec![write]);
        cluster.outcome(id).unwrap();
        if let Some(node) = cluster.nodes.get_mut(seat) {
            earlier = Some(std::mem::replace(node, crate::cluster::Node::new(next.into())));
            cluster.start(seat);
        } else {
            cluster.add(&next);
        }
        cluster.until("the last is retired", |it| it.server(0).roster().is_retired(last));
        cluster.run(SECOND);
        last = seat;
    }
    let copy = cluster.open(0);
    [1, 3].into_iter().for_each(|server| cluster.crash(server));
    cluster.nodes[3] = earlier.unwrap();
    cluster.is_lost = |message| crate::cluster::is_a("Membership", message);
    [2, 3, 4].into_iter().for_each(|server| cluster.start(server));
    cluster.edit(copy, create("A", 1));
    cluster.run(10 * SECOND);
    assert_eq!((cluster.copies[copy].unsaved.len(), cluster.arbiter()), (1, None));
    cluster.is_lost = |_| false;
    cluster.until("it is dismissed", |it| is_dismissed(it, 3));
}

#[test]
fn a_server_is_replaced_at_a_site_that_the_arbiter_reaches_only_through_the_third() {
    let mut cluster = Cluster::new(3, 3);
    let [near, far] = cluster.detour();
    cluster.crash(far[2]);
    cluster.part(&near, &[9]);
    begin(&mut cluster, &[far[2] / 3], &[far[2]]);
    finish(&mut cluster, near[0]);
    assert!(cluster.server(near[0]).roster().is_retired(far[2]));
}

#[test]
fn and_while_a_server_of_the_third_is_cut_off_from_its_neighbours() {
    let mut cluster = Cluster::new(3, 3);
    let [near, far] = cluster.detour();
    let third = (far[0] + 3) % 9;
    cluster.crash(far[2]);
    cluster.part(&near, &[9]);
    cluster.part(&[third], &[third + 1, third + 2]);
    begin(&mut cluster, &[far[2] / 3], &[far[2]]);
    finish(&mut cluster, near[0]);
    assert!(cluster.server(near[0]).roster().is_retired(far[2]));
}

#[test]
fn the_arbiter_is_replaced_while_it_and_one_server_at_each_other_site_reach_no_neighbour() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    for site in 0..3 {
        let [lone, one, other] = [0, 1, 2].map(|step| 3 * site + (arbiter + step) % 3);
        cluster.part(&[lone], &[one, other]);
    }
    cluster.part(&[arbiter], &[9]);
    cluster.run(3 * SECOND);
    assert_eq!(cluster.arbiter(), Some(arbiter));
    begin(&mut cluster, &[arbiter / 3], &[arbiter]);
    finish(&mut cluster, (arbiter + 4) % 9);
    assert!(cluster.server((arbiter + 4) % 9).roster().is_retired(arbiter));
}

#[test]
fn a_whole_site_moves_to_new_servers_only_once_they_hold_its_edits() {
    let mut cluster = Cluster::new(1, 3);
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    begin(&mut cluster, &[0, 0, 0], &[0, 1, 2]);
    cluster.until("the sets overlap", |it| it.server(0).roster().is_overlapping);
    [4, 5].into_iter().for_each(|server| cluster.nodes[server].stalled = Some(Lane::Log));
    cluster.edit(copy, set("A.x", 2));
    cluster.run(10 * SECOND);
    assert!(cluster.server(0).roster().is_overlapping && !cluster.copies[copy].unsaved.is_empty());
    cluster.nodes[4].stalled = None;
    cluster.until("the old servers stop", |it| (0..3).all(|server| is_dismissed(it, server)));
    assert!(cluster.copies[copy].unsaved.is_empty());
    (0..6).for_each(|server| cluster.crash(server));
    (3..6).for_each(|server| cluster.start(server));
    cluster.until("the new servers serve", |it| it.status(5).serving);
    let copy = cluster.open(5);
    cluster.assert_agreed(&[copy]);
    assert_eq!(cluster.copies[copy].get("A.x"), Some(2));
}

/// With a power cut, the old servers' disks may be ahead of the new ones'.
#[test]
fn new_servers_that_crash_as_a_change_ends_wait_for_none_that_has_stopped() {
    for (servers, is_power_cut) in [(1, false), (1, true), (3, false), (3, true)] {
        for steps in 0..4 {
            let mut cluster = Cluster::new(1, servers);
            let (copy, old, new) = (cluster.open(0), 0..servers, servers..2 * servers);
            cluster.save(copy, create("A", 1));
            begin(&mut cluster, &vec![0; servers], &Vec::from_iter(old.clone()));
            cluster.until("a new server shows the last step", |it| {
                let mut rosters = new.clone().filter_map(|at| it.server(at).register()?.roster());
                rosters.any(|roster| roster.is_retired(0))
            });
            cluster.run(steps * STEP_US);
            new.clone().for_each(|at| cluster.nodes[at].stalled = Some(Lane::Log));
            cluster.run(SECOND / 4);
            let (stopped, running): (Vec<_>, Vec<_>) =
                old.clone().partition(|&at| is_dismissed(&cluster, at));
            let restarted = Vec::from_iter(running.into_iter().filter(|_| is_power_cut).chain(new.clone()));
            stopped.iter().chain(&restarted).for_each(|&at| cluster.crash(at));
            restarted.iter().for_each(|&at| cluster.start(at));
            cluster.until("the new servers serve", |it| new.clone().all(|at| it.status(at).serving));
            cluster.until("the old ones stop", |it| old.clone().all(|at| is_dismissed(it, at)));
            let copy = cluster.open(servers);
            cluster.save(copy, define("c", "A.y = A.x"));
            cluster.sync(copy);
            assert_eq!(cluster.copies[copy].get("A.y"), Some(1));
        }
    }
}

#[test]
fn a_server_that_is_retired_shows_its_copies_nothing_that_its_heir_lacks() {
    let mut cluster = Cluster::tuned(3, 1, |config| config.silence_us *= 10);
    let (old, unaware, new) = (0, 1, 3);
    let (copy, colleague) = (cluster.open(old), cluster.open(unaware));
    cluster.save(colleague, create("A", 1));
    begin(&mut cluster, &[old], &[old]);
    cluster.until("the new server votes", |it| it.status(new).voting);
    // The change ends out of the sight of two servers, and one gives the other an edit.
    cluster.isolate(&[old, unaware]);
    cluster.until("the new server serves", |it| it.status(new).serving);
    cluster.save(colleague, set("A.x", 2));
    cluster.run(SECOND / 20);
    assert!(cluster.status(old).serving);
    cluster.cut.remove(&(new, old));
    cluster.cut.remove(&(old, new));
    cluster.until("it stops", |it| is_dismissed(it, old));
    cluster.connect(copy, new);
    cluster.save(copy, set("A.y", 3));
}

#[test]
fn nor_does_one_that_finds_itself_cut_off_from_its_site() {
    let mut cluster = Cluster::new(2, 3);
    let (copy, colleague) = (cluster.open(0), cluster.open(3));
    cluster.save(colleague, create("A", 1));
    cluster.sync(copy);
    // It could save through no proxy either.
    cluster.part(&[0], &[4, 5]);
    cluster.run(2 * SECOND);
    cluster.part(&[1, 2], &[0, 3, 4, 5]);
    cluster.save(colleague, set("A.x", 2));
    cluster.until("the copy is sent away", |it| it.copies[copy].connection.is_none());
    cluster.connect(copy, 1);
    cluster.save(copy, set("A.y", 3));
}

#[test]
fn a_server_is_not_retired_while_its_site_needs_it() {
    let mut cluster = Cluster::new(1, 5);
    [0, 1].into_iter().for_each(|server| cluster.crash(server));
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    begin(&mut cluster, &[], &[3, 4]);
    let copy = cluster.open(4);
    cluster.run(5 * SECOND);
    cluster.save(copy, create("A", 1));
    let awaited = cluster.status(cluster.arbiter().unwrap()).awaited;
    assert_eq!(awaited.as_deref(), Some("waiting for s0, s1 to be up"));
    cluster.start(0);
    finish(&mut cluster, 2);
}

#[test]
fn no_server_goes_until_those_that_stay_have_the_releases_and_the_history_of_today() {
    for (servers, add, remove, short) in [(3, &[0][..], &[0][..], &[3][..]), (5, &[], &[0, 1], &[3, 4])] {
        let mut cluster = Cluster::new(1, servers);
        let is_held_up = |cluster: &mut Cluster, stalled| {
            short.iter().for_each(|&at| cluster.nodes[at].stalled = stalled);
            cluster.run(5 * SECOND);
            cluster.server(2).roster().is_changing()
        };
        let old = cluster.give_cabinet(2);
        *old.open() = Drawer { files: [("r".into(), vec![1])].into(), is_broken: true, ..Drawer::default() };
        if !add.is_empty() {
            begin(&mut cluster, add, remove);
        }
        let cabinets = Vec::from_iter(short.iter().map(|&at| cluster.give_cabinet(at)));
        if add.is_empty() {
            // Their last look is from before the change.
            is_held_up(&mut cluster, None);
            is_held_up(&mut cluster, Some(Lane::Files));
            begin(&mut cluster, add, remove);
        }
        assert!(is_held_up(&mut cluster, Some(Lane::Files)));
        cabinets.iter().for_each(|it| it.open().wanted.push("r".into()));
        assert!(is_held_up(&mut cluster, None));
        assert_eq!(cluster.status(3).unfinished.as_deref(), Some("copy 1 releases, which only s2 may have"));
        old.open().is_broken = false;
        cluster.until("the sets overlap", |it| it.server(2).roster().is_overlapping);
    }
}

#[test]
fn old_servers_stay_until_the_new_have_every_volume_of_past_edits() {
    let mut cluster = Cluster::tuned(1, 3, |config| {
        (config.segment_bytes, config.checkpoint_bytes) = (2 << 10, 2 << 10);
    });
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 0));
    (0..400).for_each(|value| cluster.save(copy, set("A.x", value)));
    cluster.run(5 * SECOND);
    cluster.is_lost = |message| {
        ["File", "Volumes"]
            .iter()
            .any(|it| format!("{message:?}").starts_with(&format!("PeerMessage(Answer({it}")))
    };
    begin(&mut cluster, &[0, 0, 0], &[0, 1, 2]);
    cluster.run(20 * SECOND);
    assert!(cluster.server(3).roster().is_changing() && cluster.status(3).unfinished.is_some());
    cluster.is_lost = |_| false;
    finish(&mut cluster, 3);
    assert!((3..6).all(|at| cluster.status(at).reach_us.is_none()));
}

pub fn order(cluster: &mut Cluster, next_after: fn(&Roster) -> Roster) {
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    let at = cluster.arbiter().unwrap();
    let next = next_after(cluster.server(at).roster());
    let id = cluster.ask(at, vec![cluster.server(at).register().unwrap().replacing_roster(&next)]);
    cluster.outcome(id).unwrap();
}

#[test]
fn a_change_whose_new_servers_die_in_the_overlap_is_reverted_and_the_site_saves_again() {
    for (sites, steps) in [2, 3].into_iter().flat_map(|sites| (0..8).map(move |steps| (sites, steps))) {
        let mut cluster = Cluster::new(sites, 3);
        let (copy, new) = (cluster.open(0), 3 * sites);
        begin(&mut cluster, &[0, 0], &[1, 2]);
        cluster.until("the sets overlap", |it| it.server(new).roster().is_overlapping);
        (new..new + 2).for_each(|at| cluster.withhold_files(at));
        cluster.run(steps * 2 * STEP_US);
        (new..new + 2).for_each(|server| cluster.crash(server));
        cluster.run(5 * SECOND);
        order(&mut cluster, |roster| roster.cancel().unwrap());
        finish(&mut cluster, 0);
        cluster.run(5 * SECOND);
        // The old servers vote again, so there is an arbiter without another two.
        cluster.crash(new - 1);
        cluster.crash(1);
        cluster.connect(copy, 0);
        cluster.save(copy, create("A", 1));
        cluster.edit(copy, define("c", "A.y = A.x"));
        cluster.assert_agreed(&[copy]);
    }
}

/// Two sites, at one of which two new servers vote, and have been out of reach for a while.
fn with_new_voters_out_of_reach() -> Cluster {
    let mut cluster = Cluster::new(2, 3);
    begin(&mut cluster, &[0, 0], &[1, 2]);
    cluster.until("the sets overlap", |it| it.server(6).roster().is_overlapping);
    (6..8).for_each(|at| cluster.withhold_files(at));
    cluster.until("the new servers vote", |it| it.status(6).voting && it.status(7).voting);
    cluster.isolate(&[6, 7]);
    cluster.run(5 * SECOND);
    cluster.until("there is an arbiter", |it| it.arbiter().is_some_and(|at| at < 6));
    cluster
}

/// Asks the arbiter to cancel the change, and returns that server.
fn ask_to_cancel(cluster: &mut Cluster) -> usize {
    let at = cluster.arbiter().unwrap();
    let next = cluster.server(at).roster().cancel().unwrap();
    cluster.ask(at, vec![cluster.server(at).register().unwrap().replacing_roster(&next)]);
    at
}

fn assert_cancelled(cluster: &mut Cluster) {
    cluster.until("the old servers alone vote", |it| {
        (0..6).all(|at| it.status(at).voting && it.server(at).roster().is_retired(6))
    });
    (6..8).for_each(|server| cluster.crash(server));
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.edit(copy, define("c", "A.y = A.x"));
    cluster.assert_agreed(&[copy]);
    let rosters = Vec::from_iter((0..6).map(|at| cluster.server(at).register().unwrap().roster()));
    assert!(rosters.iter().all(|it| it.as_ref() == Some(&**cluster.server(0).roster())), "{rosters:?}");
}

/// Until the hand-over the panel has six voters, so after a power cut it needs the dead ones, as it did before the cancellation.
#[test]
fn a_cancelled_change_ends_after_a_power_cut_at_any_moment() {
    for steps in [0, 1, 2, 4, 7, 15] {
        let mut cluster = with_new_voters_out_of_reach();
        (6..8).for_each(|server| cluster.wipe(server));
        let at = ask_to_cancel(&mut cluster);
        cluster.until("it is cancelled", |it| it.server(at).roster().has_withdrawn());
        cluster.run(steps * STEP_US);
        (0..6).for_each(|server| cluster.crash(server));
        cluster.cut.clear();
        (0..6).for_each(|server| cluster.start(server));
        cluster.run(10 * SECOND);
        if cluster.arbiter().is_none() {
            let awaits = cluster.status(3).awaits.unwrap();
            assert!(awaits.contains("wait for s6, s7") && awaits.contains("empty folders"), "{awaits}");
            (6..8).for_each(|server| cluster.start(server));
        }
        assert_cancelled(&mut cluster);
    }
}

/// The dead ones and two that have since gone back could have ruled, for all that the rest can tell.
#[test]
#[should_panic(expected = "the old servers alone vote")]
fn a_cancelled_change_ends_after_a_power_cut_without_its_dead_new_servers() {
    let mut cluster = with_new_voters_out_of_reach();
    (6..8).for_each(|server| cluster.wipe(server));
    let at = ask_to_cancel(&mut cluster);
    cluster.until("it is cancelled", |it| it.server(at).roster().has_withdrawn());
    (0..6).for_each(|server| cluster.crash(server));
    (0..6).for_each(|server| cluster.start(server));
    assert_cancelled(&mut cluster);
}

#[test]
fn once_the_new_servers_are_retired_a_power_cut_does_not_bring_back_the_need_for_them() {
    let mut cluster = with_new_voters_out_of_reach();
    (6..8).for_each(|server| cluster.crash(server));
    ask_to_cancel(&mut cluster);
    cluster.until("they are retired", |it| (0..6).any(|at| it.server(at).roster().is_retired(6)));
    (0..6).for_each(|server| cluster.crash(server));
    (0..6).for_each(|server| cluster.start(server));
    assert_cancelled(&mut cluster);
}

/// The new voters are back just in time to commit the cancellation with two others, which spread the roster and then lose their disks.
#[test]
fn a_cancelled_change_ends_though_only_its_new_servers_and_two_lost_disks_held_the_ruling() {
    let mut cluster = with_new_voters_out_of_reach();
    let wiped = [0, cluster.arbiter().unwrap().max(3)];
    cluster.cut.clear();
    cluster.isolate(&[wiped[0], wiped[1], 6, 7]);
    ask_to_cancel(&mut cluster);
    cluster.until("it is cancelled", |it| it.server(wiped[1]).roster().has_withdrawn());
    cluster.is_lost = |message| !format!("{message:?}").starts_with("PeerMessage(Membership");
    cluster.cut.clear();
    cluster.until("all know it", |it| (0..6).all(|at| it.server(at).roster().has_withdrawn()));
    wiped.into_iter().for_each(|at| cluster.wipe(at));
    cluster.is_lost = |_| false;
    wiped.into_iter().for_each(|at| cluster.start(at));
    assert_cancelled(&mut cluster);
}

#[test]
fn new_servers_that_alone_vote_hand_back_before_a_revert_retires_them() {
    let mut cluster = Cluster::new(1, 3);
    begin(&mut cluster, &[0, 0, 0], &[0, 1, 2]);
    cluster.until("the sets overlap", |it| it.server(3).roster().is_overlapping);
    (3..6).for_each(|at| cluster.withhold_files(at));
    cluster.until("a new server is the arbiter", |it| it.arbiter() >= Some(3));
    order(&mut cluster, |roster| roster.cancel().unwrap());
    cluster.until("the new servers stop", |it| (3..6).all(|server| is_dismissed(it, server)));
    (3..6).for_each(|server| cluster.crash(server));
    let copy = cluster.open(0);
    cluster.save(copy, create("A", 1));
    cluster.edit(copy, define("c", "A.y = A.x"));
    cluster.assert_agreed(&[copy]);
}

#[test]
fn a_change_whose_new_servers_alone_vote_and_lose_their_disks_ends_once_they_start_on_empty_folders() {
    for (lost, is_reverted) in [(3..5, false), (3..6, false), (3..5, true), (3..6, true)] {
        let mut cluster = Cluster::new(1, 3);
        let copy = cluster.open(0);
        cluster.save(copy, create("A", 1));
        begin(&mut cluster, &[0, 0, 0], &[0, 1, 2]);
        cluster.until("the sets overlap", |it| it.server(3).roster().is_overlapping);
        (3..6).for_each(|at| cluster.withhold_files(at));
        cluster.until("a new server is the arbiter", |it| it.arbiter() >= Some(3));
        lost.clone().for_each(|server| cluster.wipe(server));
        cluster.run(10 * SECOND);
        assert_eq!(cluster.arbiter(), None);
        lost.clone().for_each(|server| cluster.start(server));
        if is_reverted {
            (3..6).for_each(|at| cluster.withhold_files(at));
            order(&mut cluster, |roster| roster.cancel().unwrap());
        } else {
            cluster.give_cabinet(5);
        }
        let stays = if is_reverted { 0 } else { 3 };
        finish(&mut cluster, stays);
        cluster.connect(copy, stays);
        cluster.save(copy, define("c", "A.y = A.x"));
        cluster.sync(copy);
        assert_eq!(cluster.copies[copy].get("A.y"), Some(1));
    }
}

#[test]
fn once_a_dead_site_is_abandoned_nothing_waits_for_it_and_it_stops_if_it_returns() {
    let mut cluster = Cluster::new(3, 3);
    let (copy, far) = (cluster.open(0), cluster.open(6));
    cluster.save(far, create("A", 1));
    cluster.sync(copy);
    (6..9).for_each(|server| cluster.crash(server));
    cluster.edit(copy, define("c", "A.y = A.x"));
    cluster.run(40 * SECOND);
    order(&mut cluster, |roster| roster.abandon("2").unwrap());
    cluster.assert_agreed(&[copy]);
    // Four of the six that are left are a majority.
    [2, 5].into_iter().for_each(|server| cluster.crash(server));
    cluster.edit(copy, define("d", "A.w = A.x"));
    cluster.assert_agreed(&[copy]);
    (6..9).for_each(|server| cluster.start(server));
    cluster.until("they stop", |it| (6..9).all(|server| is_dismissed(it, server)));
}

#[test]
fn empty_folders_make_no_second_cluster_with_a_server_that_missed_its_retirement() {
    let mut cluster = Cluster::new(1, 3);
    cluster.crash(2);
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    begin(&mut cluster, &[0, 0, 0], &[0, 1, 2]);
    finish(&mut cluster, 3);
    cluster.run(5 * SECOND);
    (0..2).for_each(|server| cluster.wipe(server));
    (0..3).for_each(|server| cluster.start(server));
    cluster.run(30 * SECOND);
    assert!((0..3).all(|server| !cluster.status(server).serving));
    assert!(cluster.status(0).problem.unwrap().contains("loft cluster refill"));
}

#[test]
fn two_retired_servers_that_never_heard_of_it_save_nothing_with_a_third() {
    let mut cluster = Cluster::new(1, 5);
    [0, 1].into_iter().for_each(|server| cluster.crash(server));
    cluster.until("there is an arbiter", |it| it.arbiter().is_some());
    begin(&mut cluster, &[], &[0, 1]);
    finish(&mut cluster, 2);
    cluster.run(SECOND);
    cluster.crash(2);
    cluster.isolate(&[0, 1, 2]);
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("they stop", |it| {
        assert!((0..3).all(|server| !it.status(server).serving));
        is_dismissed(it, 0) && is_dismissed(it, 1)
    });
}

#[test]
fn an_empty_disk_with_the_first_cluster_file_finds_the_servers_of_today() {
    let mut cluster = Cluster::new(1, 3);
    let copy = cluster.open(0);
    begin(&mut cluster, &[0, 0], &[1, 2]);
    finish(&mut cluster, 0);
    cluster.save(copy, create("A", 1));
    (0..3).for_each(|server| cluster.wipe(server));
    cluster.start(0);
    cluster.until("it votes", |it| it.status(0).voting);
    let copy = cluster.open(0);
    assert_eq!(cluster.copies[copy].get("A.x"), Some(1));
}

#[test]
fn an_arbiter_stays_while_a_change_waits_for_something_that_no_other_could_hasten() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let (old, voter) = ((arbiter + 3) % 9, (arbiter + 6) % 9);
    cluster.part(&[old], &Vec::from_iter((0..9).filter(|&it| it != old && it != voter)));
    cluster.run(2 * SECOND);
    begin(&mut cluster, &[old / 3], &[old]);
    cluster.crash(9);
    cluster.run(20 * SECOND);
    assert!(!cluster.noticed(arbiter, |it| matches!(it, Notice::Arbiter(false))), "the arbiter stays");
}

#[test]
fn a_change_ends_though_its_newcomer_has_no_link_to_the_arbiters_site() {
    for delay in 0..8 {
        let mut cluster = Cluster::new(3, 3);
        let arbiter = cluster.arbiter().unwrap();
        let site = (arbiter / 3 + 1) % 3;
        cluster.crash(3 * site);
        cluster.part(&[9], &Vec::from_iter((0..9).filter(|it| it / 3 != site)));
        cluster.run(2 * SECOND + delay * 7 * STEP_US);
        begin(&mut cluster, &[site], &[3 * site]);
        finish(&mut cluster, arbiter);
    }
}

#[test]
fn a_new_site_takes_no_copies_until_it_counts_and_then_sync_waits_for_it() {
    let mut cluster = Cluster::new(1, 3);
    let old = cluster.open(0);
    cluster.save(old, create("A", 1));
    begin(&mut cluster, &[1, 1, 1], &[]);
    cluster.crash(5);
    cluster.run(5 * SECOND);
    assert_eq!((cluster.status(3).role, cluster.status(3).serving), (Role::Member, false));
    cluster.assert_agreed(&[old]);
    cluster.start(5);
    finish(&mut cluster, 3);
    let new = cluster.open(3);
    cluster.isolate(&[3, 4, 5]);
    cluster.save(new, set("A.x", 2));
    cluster.send(old, loft_wire::ToServer::Sync { id: 100 });
    cluster.run(5 * SECOND);
    assert_ne!(cluster.copies[old].synced, 100);
    cluster.cut.clear();
    cluster.until("it has synced", |it| it.copies[old].synced == 100);
    assert_eq!(cluster.copies[old].get("A.x"), Some(2));
}

#[test]
fn a_server_whose_folder_says_that_its_site_is_being_added_does_not_catch_up_alone() {
    let mut cluster = Cluster::new(1, 3);
    begin(&mut cluster, &[1, 1, 1], &[]);
    cluster.crash(5);
    cluster.until("it has caught up", |it| it.status(3).role == Role::Member);
    cluster.run(SECOND);
    cluster.crash(3);
    cluster.isolate(&[3]);
    cluster.start(3);
    cluster.run(15 * SECOND);
    // For all that it knows, the site has long been saving, and this folder is an old copy.
    assert_eq!((cluster.status(3).role, cluster.status(3).witness), (Role::CatchingUp, false));
    cluster.cut.clear();
    cluster.start(5);
    finish(&mut cluster, 3);
}

#[test]
fn sync_waits_for_a_new_site_from_when_it_could_learn_that_it_saves() {
    let mut cluster = Cluster::new(1, 3);
    let old = cluster.open(0);
    begin(&mut cluster, &[1], &[]);
    cluster.until("the sets overlap", |it| it.server(0).roster().is_overlapping);
    cluster.isolate(&[3]);
    cluster.send(old, loft_wire::ToServer::Sync { id: 100 });
    cluster.run(5 * SECOND);
    assert_ne!(cluster.copies[old].synced, 100);
    cluster.cut.clear();
    cluster.until("it has synced", |it| it.copies[old].synced == 100);
}

#[test]
fn a_server_that_missed_a_change_makes_no_old_majority_with_one_that_knows() {
    let mut cluster = Cluster::new(1, 3);
    cluster.isolate(&[1]);
    cluster.until("it is missed", |it| !it.status(1).serving && it.arbiter().is_some_and(|at| at != 1));
    cluster.cut.extend([(3, 1), (4, 1)]);
    begin(&mut cluster, &[0, 0], &[]);
    finish(&mut cluster, 0);
    cluster.cut.clear();
    cluster.isolate(&[0, 1]);
    cluster.is_lost = |message| !format!("{message:?}").starts_with("PeerMessage(Report");
    for _ in 0..100 {
        cluster.run(SECOND / 20);
        assert_eq!((cluster.status(1).roster, cluster.status(1).serving), (0, false));
    }
}

#[test]
fn an_idle_server_sends_little_even_among_forty_and_less_once_it_rests() {
    for (sites, servers, limits) in [(3, 3, [160, 80]), (8, 5, [350, 250])] {
        let mut cluster = Cluster::new(sites, servers);
        for (wait_us, most) in [SECOND, 5 * SECOND].into_iter().zip(limits) {
            cluster.run(wait_us);
            let before = cluster.messages_sent;
            cluster.run(SECOND);
            assert!(cluster.servers().all(|at| cluster.status(at).reachable.len() == sites * servers - 1));
            let sent = (cluster.messages_sent - before) / (sites * servers);
            assert!(sent <= most, "{sent} messages a second among {sites} sites, after {wait_us} µs");
        }
    }
}

#[test]
fn a_move_leaves_the_office_empty_for_no_election_timeout() {
    for is_arbiter_leaving in [false, true] {
        let mut cluster = Cluster::new(3, 3);
        cluster.run(SECOND);
        let arbiter = cluster.arbiter().unwrap();
        let leaving = if is_arbiter_leaving { arbiter } else { (arbiter + 3) % 9 };
        begin(&mut cluster, &[leaving / 3], &[leaving]);
        let mut empty_us = 0;
        let is_over = |_: &u64| {
            cluster.run(STEP_US);
            empty_us += STEP_US * u64::from(cluster.arbiter().is_none());
            cluster.server((leaving + 1) % 9).roster().is_retired(leaving)
        };
        (0..60 * SECOND / STEP_US).find(is_over).expect("the change ends");
        println!("the office was empty for {empty_us} µs");
        assert!(empty_us < SECOND / 10, "{empty_us}");
        assert_eq!(cluster.arbiter() == Some(arbiter), !is_arbiter_leaving);
    }
}

#[test]
fn after_a_restart_the_rest_rule_without_a_lost_site_only_when_an_administrator_forgoes_it() {
    // With four sites or more, the rest need no such word.
    let mut cluster = Cluster::new(3, 3);
    let copy = cluster.open(5);
    cluster.save(copy, create("A", 1));
    cluster.save(copy, define("lock", "A.y := 7"));
    cluster.sync(copy);
    cluster.servers().for_each(|server| cluster.crash(server));
    let (rest, last) = (3..9, 8);
    (3..last).for_each(|server| cluster.start(server));
    cluster.run(5 * SECOND);
    (3..last).for_each(|server| cluster.parts(server).0.handle_forgo("0"));
    cluster.run(5 * SECOND);
    assert_eq!(cluster.arbiter(), None, "a server of another site is silent");
    (3..last).for_each(|server| cluster.crash(server));
    rest.clone().for_each(|server| cluster.start(server));
    cluster.run(10 * SECOND);
    assert_eq!(cluster.arbiter(), None, "the word does not outlast a restart");

    rest.for_each(|server| cluster.parts(server).0.handle_forgo("0"));
    order(&mut cluster, |roster| roster.abandon("0").unwrap());
    finish(&mut cluster, last);
    let reader = cluster.open(last);
    cluster.save(reader, create("B", 2));
    cluster.sync(reader);
    assert_eq!(["A.y", "B.x"].map(|it| cluster.copies[reader].get(it)), [Some(7_000), Some(2)]);
}

#[test]
#[should_panic(expected = "a verdict took")]
fn no_verdict_waits_long_for_a_server_to_be_moved() {
    let mut cluster = Cluster::new(3, 3);
    cluster.wan_us = SECOND / 25;
    let arbiter = cluster.arbiter().unwrap();
    let (home, moved) = ((arbiter + 3) % 9, (arbiter + 6) % 9);
    let copy = cluster.open(home);
    cluster.save(copy, create("A", 0));
    let verdict_us = |cluster: &mut Cluster| {
        let (before_us, count) = (cluster.now_us, cluster.copies[copy].verdicts.len());
        let name = format!("S{count}");
        cluster.edit(copy, create(&name, 0));
        cluster.edit(copy, define(&format!("c{count}"), &format!("{name}.x = A.x")));
        cluster.until("it has a verdict", |it| it.copies[copy].verdicts.len() > count);
        cluster.now_us - before_us
    };
    let usual_us = (0..5).map(|_| verdict_us(&mut cluster)).last().unwrap();
    begin(&mut cluster, &[moved / 3], &[moved]);
    let mut worst_us = 0;
    let is_over = |_: &usize| {
        worst_us = worst_us.max(verdict_us(&mut cluster));
        cluster.server(home).roster().is_retired(moved)
    };
    (0..200).find(is_over).expect("the change ends");
    assert!(worst_us <= 2 * usual_us, "a verdict took {worst_us} µs, and not {usual_us}");
}
