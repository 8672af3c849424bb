//! Faults that last, and must hold up nobody else.

use loft_layout::Request;
use loft_server::{Config, Lane, Notice, Write};
use loft_wire::ToServer;

use crate::arbiter::link;
use crate::cluster::{Cluster, SECOND};
use crate::copy::{create, define, remove, set};

#[test]
fn sync_does_not_wait_for_a_batch_that_a_server_cannot_save() {
    let mut cluster = Cluster::new(3, 3);
    let (author, reader) = link(&mut cluster, 0, 3);
    cluster.cut.extend([(0, 1), (1, 0), (0, 2), (2, 0)]);
    cluster.edit(author, set("A.x", 7));
    cluster.run(3 * SECOND);
    assert_ne!(cluster.status(0).held, cluster.status(0).visible);
    // Its report is the first to come.
    let others = [(1, 3), (2, 3)];
    cluster.cut.extend(others);
    cluster.send(reader, ToServer::Sync { id: 100 });
    cluster.run(SECOND / 10);
    cluster.cut.retain(|link| !others.contains(link));
    cluster.run(SECOND / 2);
    assert_eq!(cluster.copies[reader].synced, 100);
}

#[test]
fn a_copy_is_shown_nothing_that_its_site_could_lose() {
    let mut cluster = Cluster::new(3, 3);
    let (west, east) = link(&mut cluster, 0, 6);
    (0..3).for_each(|server| cluster.nodes[server].stalled = Some(Lane::Log));
    cluster.save(east, Request::Batch(vec![set("A.x", 7), define("c", "C.y = C.x")]));
    cluster.run(SECOND);
    cluster.servers().for_each(|server| cluster.crash(server));
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(west, 0);
    cluster.save(west, set("A.y", 1));
}

/// The first site has merged a patch, and for seconds has been unable to write it. Its copy is at server 0.
fn with_an_unwritten_patch() -> (Cluster, usize) {
    let mut cluster = Cluster::tuned(3, 3, |config| config.merge_after_batches = 10);
    let (west, east) = link(&mut cluster, 0, 6);
    cluster.isolate(&[0, 1, 2]);
    (0..30).for_each(|step| cluster.save(east, set("A.x", step)));
    (0..3).for_each(|server| cluster.nodes[server].stalled = Some(Lane::Log));
    cluster.cut.clear();
    cluster.until("it has a patch", |it| it.noticed(0, |notice| matches!(notice, Notice::Merged(_))));
    cluster.run(5 * SECOND);
    (cluster, west)
}

#[test]
fn nor_is_it_shown_a_patch_that_its_site_could_lose() {
    let (mut cluster, west) = with_an_unwritten_patch();
    cluster.servers().for_each(|server| cluster.crash(server));
    (0..3).for_each(|server| cluster.start(server));
    cluster.until("it serves", |it| it.status(0).serving);
    cluster.connect(west, 0);
    cluster.save(west, set("A.y", 1));
}

#[test]
fn a_copy_that_waits_for_a_patch_to_be_written_gets_it_then_or_is_sent_away_without_it() {
    let (mut cluster, west) = with_an_unwritten_patch();
    (0..3).for_each(|server| cluster.nodes[server].stalled = None);
    cluster.until("it has the patch", |it| it.copies[west].get("A.x") == Some(29));

    let (mut cluster, west) = with_an_unwritten_patch();
    cluster.parts(0).0.set_disk_wait(10 * SECOND);
    cluster.until("it is sent away", |it| it.copies[west].connection.is_none());
    assert_eq!(cluster.copies[west].get("A.x"), Some(0));
}

#[test]
fn an_arbiter_is_elected_though_the_best_log_reaches_a_majority_only_through_another_site() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let [home, middle, far] = [0, 1, 2].map(|step| (arbiter / 3 + step) % 3);
    (0..3).for_each(|site| cluster.crash(3 * site + (arbiter + 1) % 3));
    let (ann, bob) = link(&mut cluster, arbiter, 3 * middle + arbiter % 3);
    cluster.isolate(&[3 * home, 3 * home + 1, 3 * home + 2]);
    cluster.save(ann, define("c", "C.y = C.x"));
    cluster.run(5 * SECOND);
    cluster.cut.retain(|(from, to)| from / 3 == far || to / 3 == far);
    cluster.save(bob, Request::Batch(vec![create("D", 0), define("d", "D.y = D.x")]));
    cluster.assert_agreed(&[ann, bob]);
    assert_eq!(cluster.copies[bob].verdicts.len(), 3);
}

#[test]
fn a_site_that_is_heard_by_a_majority_and_hears_none_is_not_elected() {
    let mut cluster = Cluster::new(3, 3);
    [0, 3, 6].into_iter().for_each(|server| cluster.crash(server));
    let copy = cluster.open(7);
    for (deaf, unheard) in [(0, 1), (1, 0)].repeat(3) {
        cluster.sync(copy);
        cluster.run(SECOND);
        [[0, 1, 2], [3, 4, 5]].iter().for_each(|site| cluster.isolate(site));
        cluster.run(3 * SECOND);
        cluster.cut.retain(|(from, to)| (from / 3, to / 3) == (unheard, deaf));
        cluster.until("there is an arbiter", |it| {
            assert!(it.status(7).arbiter.is_none_or(|elected| elected / 3 != deaf), "site {deaf} has won");
            it.arbiter().is_some()
        });
        cluster.sync(copy);
        cluster.cut.clear();
    }
}

/// Sites 0 and 1 are joined only through site 2, which server 0 reaches only through its neighbours.
fn with_a_server_two_hops_from_a_site() -> (Cluster, usize) {
    let mut cluster = Cluster::new(3, 3);
    let copy = cluster.open(0);
    cluster.isolate(&[0, 1, 2]);
    cluster.cut.retain(|&(from, to)| from.max(to) < 6 || from.min(to) == 0);
    cluster.run(5 * SECOND);
    (cluster, copy)
}

#[test]
fn a_sync_is_answered_two_hops_from_a_site() {
    let (mut cluster, copy) = with_a_server_two_hops_from_a_site();
    let author = cluster.open(3);
    for mm in 1..=3 {
        cluster.save(author, if mm == 1 { create("A", 1) } else { set("A.x", mm) });
        cluster.sync(copy);
        assert_eq!(cluster.copies[copy].get("A.x"), Some(mm));
    }
}

#[test]
fn the_register_is_changed_from_there_wherever_the_arbiter_is() {
    let (mut cluster, _) = with_a_server_two_hops_from_a_site();
    let mut sites = Vec::new();
    while !sites.contains(&1) {
        let arbiter = cluster.arbiter().unwrap();
        sites.push(arbiter / 3);
        let write = Write { key: format!("a/{}", sites.len()), expected: None, value: Some("c".into()) };
        let change = cluster.ask(0, vec![write]);
        cluster.outcome(change).unwrap();
        cluster.crash(arbiter);
        cluster.until("there is another arbiter", |it| it.arbiter().is_some());
        cluster.start(arbiter);
        cluster.run(10 * SECOND);
        assert!(sites.len() < 20, "{sites:?}");
    }
}

#[test]
fn the_register_is_changed_from_a_site_that_reaches_the_arbiter_only_through_the_third() {
    let mut cluster = Cluster::new(3, 1);
    let arbiter = cluster.arbiter().unwrap();
    let far = (arbiter + 1) % 3;
    cluster.cut.extend([(arbiter, far), (far, arbiter)]);
    cluster.run(5 * SECOND);
    assert_eq!(cluster.arbiter(), Some(arbiter));
    let change = cluster.ask(far, vec![Write { key: "a/b".into(), expected: None, value: Some("c".into()) }]);
    cluster.outcome(change).unwrap();
}

#[test]
fn a_server_that_restarts_at_such_a_site_votes_again() {
    let mut cluster = Cluster::new(3, 3);
    let [near, far] = cluster.detour();
    cluster.crash(far[0]);
    link(&mut cluster, near[0], far[1]);
    cluster.start(far[0]);
    cluster.run(10 * SECOND);
    let status = cluster.status(far[0]);
    assert_eq!((status.voting, status.awaits), (true, None));
}

#[test]
fn the_arbiter_that_a_hung_server_last_knew_hides_no_wait_for_votes() {
    let mut cluster = Cluster::new(3, 3);
    let arbiter = cluster.arbiter().unwrap();
    let [lost, one, other] = [0, 1, 2].map(|step| (arbiter / 3 + step) % 3 * 3);
    cluster.parts(one).0.set_disk_wait(10 * SECOND);
    (lost..lost + 3).chain([one + 1, other]).for_each(|server| cluster.crash(server));
    [one + 1, other].into_iter().for_each(|server| cluster.start(server));
    cluster.run(10 * SECOND);
    assert_eq!(cluster.status(one).arbiter, None);
    assert!(cluster.status(other).awaits.unwrap().starts_with("verdicts, sync and settlement wait"));
}

/// Each site reaches only the one before it and the one after it.
fn ring(sites: usize, servers: usize) -> Cluster {
    let mut cluster = Cluster::new(sites, servers);
    let at = |site: usize| Vec::from_iter(site % sites * servers..(site % sites + 1) * servers);
    (0..sites).for_each(|site| (2..sites - 1).for_each(|step| cluster.part(&at(site), &at(site + step))));
    cluster
}

#[test]
fn settlement_goes_on_in_a_ring_of_four_sites() {
    let mut cluster = Cluster::new(4, 1);
    let copy = cluster.open(0);
    (0..2).for_each(|site| cluster.part(&[site], &[site + 2]));
    cluster.save(copy, create("A", 1));
    cluster.run(30 * SECOND);
    assert!(cluster.status(0).settled, "all is settled");
}

#[test]
fn every_sync_in_a_ring_brings_what_the_far_site_has_saved() {
    for (sites, servers) in [(4, 1), (4, 3), (5, 1)] {
        let mut cluster = ring(sites, servers);
        let (author, reader) = link(&mut cluster, 0, 2 * servers);
        for mm in 1..=3 {
            cluster.save(author, set("A.x", mm));
            cluster.sync(reader);
            assert_eq!(cluster.copies[reader].get("A.x"), Some(mm));
        }
    }
}

#[test]
fn what_the_far_site_said_for_one_sync_does_not_answer_the_next() {
    let mut cluster = ring(4, 1);
    let (author, reader) = link(&mut cluster, 0, 2);
    cluster.sync(reader);
    cluster.isolate(&[0]);
    cluster.save(author, set("A.x", 7));
    cluster.send(reader, ToServer::Sync { id: 100 });
    cluster.run(10 * SECOND);
    assert_ne!(cluster.copies[reader].synced, 100);
    cluster.cut.retain(|&link| link != (0, 1) && link != (1, 0));
    cluster.until("it has synced", |it| it.copies[reader].synced == 100);
    assert_eq!(cluster.copies[reader].get("A.x"), Some(7));
}

/// Each site reaches only its neighbours, and the first does not reach the last.
fn line(sites: usize, servers: usize) -> Cluster {
    let mut cluster = ring(sites, servers);
    cluster.part(&Vec::from_iter(0..servers), &Vec::from_iter((sites - 1) * servers..sites * servers));
    cluster
}

#[test]
fn verdicts_syncs_and_changes_get_to_every_site_of_a_ring_or_a_line() {
    for mut cluster in [ring(6, 1), ring(6, 3), line(5, 1), line(5, 3), line(8, 1)] {
        cluster.wan_us = 40_000;
        cluster.run(3 * SECOND);
        // The next arbiter is elected across the gaps.
        cluster.until("there is an arbiter", |it| it.arbiter().is_some());
        let arbiter = cluster.arbiter().unwrap();
        cluster.crash(arbiter);
        cluster.start(arbiter);
        cluster.until("all vote", |it| it.servers().all(|at| it.status(at).voting) && it.arbiter().is_some());
        let mut copies = Vec::new();
        for server in cluster.servers() {
            let (copy, shape) = (cluster.open(server), format!("S{server}"));
            let tie = define(&shape, &format!("{shape}.y = {shape}.x"));
            cluster.save(copy, Request::Batch(vec![create(&shape, 1), tie]));
            cluster.sync(copy);
            assert_eq!(cluster.copies[copy].verdicts.len(), 1);
            let change =
                cluster.ask(server, vec![Write { key: shape, expected: None, value: Some("c".into()) }]);
            cluster.outcome(change).unwrap();
            copies.push(copy);
        }
        cluster.assert_agreed(&copies[..2]);
    }
}

#[test]
fn a_route_is_used_only_while_the_link_is_down_in_either_direction() {
    let mut cluster = Cluster::new(3, 3);
    let is_direct = |it: &Cluster| {
        it.servers()
            .filter(|&at| it.nodes[at].running.is_some())
            .all(|at| it.servers().all(|to| it.server(at).go_betweens(to).is_empty()))
    };
    cluster.run(SECOND);
    assert!(is_direct(&cluster));
    cluster.cut.insert((0, 3));
    cluster.run(2 * SECOND);
    assert_eq!((cluster.status(0).routed, cluster.status(3).routed), (vec![3], vec![0]));
    assert!(matches!(cluster.server(0).go_betweens(3), [1 | 2 | 4 | 5]), "it crosses between sites once");
    cluster.cut.clear();
    cluster.run(SECOND / 10);
    assert!(is_direct(&cluster));
    cluster.crash(3);
    cluster.run(2 * SECOND);
    assert!(is_direct(&cluster), "nothing is sent round to a server that is down");
}

#[test]
fn an_arbiter_whose_trailing_copy_stands_still_makes_way() {
    let mut cluster = Cluster::new(1, 3);
    let arbiter = cluster.arbiter().unwrap();
    let (copy, _) = link(&mut cluster, (arbiter + 1) % 3, arbiter);
    cluster.nodes[arbiter].stalled = Some(Lane::Trailing);
    cluster.save(copy, remove("ab"));
    cluster.sync(copy);
    assert_ne!(cluster.arbiter(), Some(arbiter));
}

#[test]
fn servers_whose_disks_hang_say_so_and_do_not_count_for_their_site() {
    let mut cluster = Cluster::new(1, 3);
    (0..2).for_each(|server| cluster.parts(server).0.set_disk_wait(10 * SECOND));
    cluster.run(5 * SECOND);
    assert!(cluster.status(0).problem.unwrap().contains("disk"));
    assert!(cluster.status(2).problem.unwrap().contains("majority"));
    assert_eq!(cluster.arbiter(), None);
    (0..2).for_each(|server| cluster.parts(server).0.set_disk_wait(0));
    cluster.until("all serve", |it| it.servers().all(|server| it.status(server).serving));
}

#[test]
fn servers_catch_up_from_other_sites_when_their_neighbour_cannot_read_its_log() {
    let plain: fn(&mut Config) = |config| config.recent_bytes = 0;
    // Only the neighbour's log goes back far enough, so the others must give a patch.
    let trimmed: fn(&mut Config) = |config| {
        config.recent_bytes = 0;
        if config.me != 6 {
            crate::history::small_disk(config);
            config.keep_for_absent_us = 0;
        }
    };
    for (tune, wait_us) in [(plain, 0), (plain, 10 * SECOND), (trimmed, 0), (trimmed, 10 * SECOND)] {
        let mut cluster = Cluster::tuned(3, 3, tune);
        let (west, _) = link(&mut cluster, 0, 3);
        cluster.isolate(&[7]);
        (0..300).for_each(|step| cluster.save(west, set("A.x", step)));
        cluster.run(5 * SECOND);
        cluster.isolate(&[8]);
        cluster.save(west, set("A.y", 1));
        cluster.run(SECOND);
        cluster.nodes[6].stalled = Some(Lane::Archive);
        cluster.parts(6).0.set_disk_wait(wait_us);
        cluster.cut.retain(|&(from, to)| from == 8 || to == 8);
        let all = cluster.status(0).visible.rulings;
        cluster.until("it has caught up", |it| it.status(7).visible.rulings >= all);
        cluster.until("it has settled that", |it| it.status(7).trailing_rulings >= all);
    }
}

#[test]
fn settlement_goes_on_while_a_site_takes_seconds_to_save() {
    let mut cluster = Cluster::new(2, 3);
    let (west, east) = link(&mut cluster, 0, 3);
    cluster.save(west, remove("ab"));
    cluster.send(west, ToServer::Sync { id: 100 });
    for step in 1..=150 {
        let stalled = (step % 20 != 0).then_some(Lane::Log);
        (4..6).for_each(|server| cluster.nodes[server].stalled = stalled);
        cluster.edit(east, set("C.x", step));
        cluster.run(SECOND / 10);
    }
    assert_eq!(cluster.copies[west].synced, 100);
}
