//! Restarts on intact, older, damaged and empty disks.

use bytes::Bytes;
use loft_consensus::{Config, Consensus, Disk, StartError};

use crate::cluster::Cluster;
use crate::scenarios::settled;

/// The leader and one follower commit an entry. Then the leader dies, and that follower loses the entry.
fn lose_one_of_two_holders(disk: Disk, planted: bool) -> (Cluster, usize) {
    let (mut cluster, leader) = settled(&[3], 5);
    let (holder, ignorant) = ((leader + 1) % 3, (leader + 2) % 3);
    let backup = if disk == Disk::Intact { cluster.servers[holder].disk.clone() } else { Vec::new() };
    cluster.isolate(ignorant);
    cluster.propose(leader, 0);
    cluster.run(100);
    cluster.crash(leader);
    cluster.crash(holder);
    (cluster.servers[holder].disk, cluster.planted) = (backup, planted);
    cluster.start(holder, disk);
    cluster.heal();
    cluster.run(10_000);
    (cluster, leader)
}

#[test]
fn a_lost_disk_waits_for_the_server_that_has_the_entry() {
    for disk in [Disk::Intact, Disk::Suspect, Disk::New] {
        let (mut cluster, old_leader) = lose_one_of_two_holders(disk, false);
        assert_eq!(cluster.leader(), None, "{disk:?}");
        cluster.start(old_leader, Disk::Intact);
        cluster.commit_everywhere().unwrap();
    }
}

#[test]
fn without_the_rule_that_entry_is_lost() {
    let (cluster, _) = lose_one_of_two_holders(Disk::Intact, true);
    assert!(cluster.violation.unwrap().contains("leads without an entry"));
}

#[test]
fn new_disks_wait_for_the_server_that_may_know_of_an_earlier_creation() {
    let mut cluster = Cluster::new(&[3], 5);
    cluster.isolate(0);
    cluster.run(10_000);
    assert_eq!(cluster.leader(), None);
    cluster.heal();
    cluster.commit_everywhere().unwrap();
}

#[test]
fn a_cluster_is_created_only_once() {
    let mut cluster = Cluster::new(&[3], 5);
    cluster.isolate(0);
    for server in cluster.all() {
        cluster.crash(server);
        cluster.servers[server].disk.clear();
        cluster.start(server, Disk::Unused);
    }
    cluster.run_until(|it| it.leader().is_some()).unwrap();
    cluster.propose(cluster.leader().unwrap(), 0);
    cluster.run(200);
    [1, 2].into_iter().for_each(|server| cluster.crash(server));
    cluster.servers[1].disk.clear();
    cluster.start(1, Disk::New);
    cluster.heal();
    cluster.run(10_000);
    assert_eq!((cluster.leader(), &cluster.violation), (None, &None));
    cluster.start(2, Disk::Intact);
    cluster.commit_everywhere().unwrap();
}

/// Lets messages pass only within `group`.
fn connect_only(cluster: &mut Cluster, group: &[usize]) {
    for (from, row) in cluster.cut.iter_mut().enumerate() {
        row.iter_mut()
            .enumerate()
            .for_each(|(to, cut)| *cut = !group.contains(&from) || !group.contains(&to));
    }
}

fn term(cluster: &Cluster, server: usize) -> u64 {
    cluster.servers[server].log.as_ref().map_or(0, Consensus::term)
}

/// Five servers. A candidate has the vote of one other, which then forgets it and rejoins through the other three.
/// Returns the candidate, that voter, and the three.
fn lose_a_vote() -> (Cluster, usize, usize, [usize; 3]) {
    let (mut cluster, leader) = settled(&[5], 11);
    cluster.crash(leader);
    cluster.start(leader, Disk::Intact);
    let backups: Vec<_> = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    let old_term = term(&cluster, leader);
    let has_moved_on = |cluster: &Cluster| cluster.all().find(|&server| term(cluster, server) > old_term);
    cluster.run_until(|cluster| has_moved_on(cluster).is_some()).unwrap();
    let candidate = has_moved_on(&cluster).unwrap();
    let [voter, rest @ ..] = [1, 2, 3, 4].map(|step| (candidate + step) % 5);
    connect_only(&mut cluster, &[candidate, voter]);
    cluster.run(10);
    assert_eq!([voter, rest[0]].map(|server| term(&cluster, server)), [old_term + 1, old_term]);
    cluster.crash(voter);
    cluster.servers[voter].disk = backups[voter].clone();
    (cluster, candidate, voter, rest)
}

#[test]
fn a_candidate_does_not_count_a_vote_that_was_forgotten() {
    let (mut cluster, candidate, voter, rest) = lose_a_vote();
    // The candidate's request to a third server is still on its way while the voter rejoins.
    let late = cluster.take_dropped(candidate, rest[0]);
    connect_only(&mut cluster, &[voter, rest[0], rest[1], rest[2]]);
    cluster.start(voter, Disk::Intact);
    cluster.run_until(|cluster| cluster.is_voting(voter)).unwrap();
    connect_only(&mut cluster, &[candidate, rest[0]]);
    cluster.deliver(candidate, rest[0], late);
    cluster.run(10);
    assert_eq!(term(&cluster, rest[0]), term(&cluster, candidate));
    assert_eq!(cluster.servers[candidate].log.as_ref().unwrap().leader(), None);
}

#[test]
fn a_server_does_not_vote_again_in_a_term_that_it_has_heard_of() {
    let (mut cluster, candidate, voter, rest) = lose_a_vote();
    connect_only(&mut cluster, &[voter, candidate, rest[0], rest[1]]);
    cluster.start(voter, Disk::Intact);
    cluster.run_until(|cluster| cluster.is_voting(voter)).unwrap();
    connect_only(&mut cluster, &[voter, rest[0], rest[1]]);
    let forgotten_term = term(&cluster, candidate);
    cluster.run_until(|cluster| cluster.leader().is_some()).unwrap();
    assert!(term(&cluster, voter) > forgotten_term);
}

#[test]
fn power_loss_on_all_servers_needs_no_help() {
    for shape in [&[1][..], &[2], &[3], &[3, 3, 3], &[14, 13, 13]] {
        let (mut cluster, leader) = settled(shape, 6);
        cluster.propose(leader, 0);
        cluster.all().for_each(|server| cluster.crash(server));
        cluster.all().for_each(|server| cluster.start(server, Disk::Intact));
        let took_ms = cluster.run_until(|cluster| cluster.leader().is_some()).unwrap();
        println!("{shape:?}: a leader {took_ms} ms after power returns");
        cluster.commit_everywhere().unwrap();
    }
}

#[test]
fn a_floor_that_died_with_its_only_holder_is_given_up() {
    let (mut cluster, leader) = settled(&[5], 7);
    let restarted = (leader + 1) % 5;
    cluster.all().for_each(|peer| cluster.cut[leader][peer] = true);
    cluster.propose(leader, 0);
    cluster.all().filter(|&peer| peer != leader).for_each(|peer| cluster.crash(peer));
    cluster.run_until(|cluster| cluster.leader().is_none()).unwrap();
    cluster.heal();
    cluster.all().filter(|&peer| peer != leader).for_each(|peer| cluster.start(peer, Disk::Intact));
    cluster.run(300);
    cluster.crash(leader);
    cluster.run(500);
    assert!(!cluster.is_voting(restarted));
    cluster.servers[leader].disk.clear();
    cluster.start(leader, Disk::Suspect);
    cluster.commit_everywhere().unwrap();
}

/// As when a new cluster's folders are copied before its first start.
#[test]
fn servers_without_records_begin_a_log_only_when_all_are_there() {
    let mut cluster = Cluster::new(&[3], 8);
    cluster.all().for_each(|server| cluster.crash(server));
    cluster.servers.iter_mut().for_each(|server| server.disk.clear());
    (0..2).for_each(|server| cluster.start(server, Disk::Suspect));
    cluster.run(5000);
    (0..2).for_each(|server| cluster.start(server, Disk::Intact));
    cluster.run(5000);
    assert!(cluster.leaders.is_empty());
    cluster.start(2, Disk::Suspect);
    cluster.commit_everywhere().unwrap();
}

#[test]
fn a_wiped_server_is_restored_from_the_leaders_compaction() {
    let (mut cluster, leader) = settled(&[3], 9);
    cluster.compact(leader, 0);
    cluster.run(10);
    assert_eq!(cluster.servers[leader].disk.len(), 1);
    let wiped = (leader + 1) % 3;
    cluster.servers[wiped].disk.clear();
    cluster.start(wiped, Disk::Suspect);
    cluster.commit_everywhere().unwrap();
    assert_eq!((cluster.servers[wiped].restores, cluster.leaders.len()), (1, 1));
}

#[test]
fn records_of_another_cluster_size_or_a_later_version_are_refused() {
    let (cluster, _) = settled(&[3], 10);
    let start = |me, servers, records: &[Bytes]| {
        Consensus::start(Config { me, sites: vec![0; servers], seed: 0 }, Disk::Intact, records, 0).err()
    };
    let disk = &cluster.servers[0].disk;
    assert_eq!(start(0, 5, disk), Some(StartError::Resized { recorded: 3, servers: 5 }));
    assert_eq!(start(3, 3, disk), Some(StartError::NotAMember { me: 3, servers: 3 }));
    assert_eq!(start(0, 3, &[Bytes::from_static(&[2, 0])]), Some(StartError::NewerFormat(2)));
}
