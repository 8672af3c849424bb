//! Elections and replication in scripted situations. All times are simulated.

use crate::cluster::Cluster;

/// A cluster that has settled under its first leader.
pub fn settled(shape: &[usize], seed: u64) -> (Cluster, usize) {
    let mut cluster = Cluster::new(shape, seed);
    cluster.commit_everywhere().unwrap();
    cluster.run(1000 + seed % 50);
    let leader = cluster.leader().unwrap();
    (cluster, leader)
}

#[test]
fn a_new_leader_commits_soon_after_a_death_at_each_site() {
    for (shape, seeds, limit_ms) in
        [(&[3, 3, 3][..], 500, 560), (&[1, 1, 1], 500, 1200), (&[14, 13, 13], 50, 560)]
    {
        let mut gaps_ms: Vec<u64> = (0..seeds)
            .map(|seed| {
                let (mut cluster, leader) = settled(shape, seed);
                cluster.weather.jitter_ms = 3;
                cluster.propose(leader, 0);
                cluster.run(seed % 7);
                let victims = if shape[0] > 1 { 3 } else { 1 };
                (0..victims).for_each(|site| cluster.crash((leader + site * shape[1]) % cluster.sites.len()));
                let elected_ms = cluster.run_until(|cluster| cluster.leader().is_some()).unwrap();
                let before = cluster.committed.len();
                cluster.propose(cluster.leader().unwrap(), 0);
                elected_ms + cluster.run_until(|cluster| cluster.committed.len() > before).unwrap()
            })
            .collect();
        gaps_ms.sort();
        let (median_ms, worst_ms) = (gaps_ms[gaps_ms.len() / 2], gaps_ms[gaps_ms.len() - 1]);
        println!("{shape:?}: median {median_ms} ms, worst {worst_ms} ms");
        assert!(worst_ms <= limit_ms, "{shape:?}: {gaps_ms:?}");
    }
}

#[test]
fn stalls_of_300_ms_never_change_the_leader() {
    let (mut cluster, leader) = settled(&[3, 3, 3], 1);
    for round in 0..400 {
        let until_ms = cluster.now_ms + 300;
        for (number, server) in cluster.servers.iter_mut().enumerate() {
            match round % 4 {
                0 if number == leader => server.paused_until_ms = until_ms,
                1 if number != leader => server.paused_until_ms = until_ms,
                2 => server.paused_until_ms = until_ms,
                3 => server.disk_stuck_until_ms = until_ms,
                _ => {}
            }
        }
        cluster.propose(leader, 0);
        cluster.run(500 + round % 47);
    }
    assert_eq!((cluster.leaders.len(), cluster.committed.len() > 400), (1, true));
}

#[test]
fn stalls_that_grow_as_on_a_loaded_machine_never_change_the_leader() {
    let (mut cluster, leader) = settled(&[3, 3, 3], 1);
    for stall_ms in [250, 350, 500, 750, 900, 900] {
        cluster.servers[leader].paused_until_ms = cluster.now_ms + stall_ms;
        cluster.run(3000);
    }
    assert_eq!(cluster.leaders.len(), 1);
}

#[test]
fn a_leader_that_is_replaced_and_comes_back_teaches_the_others_to_wait() {
    for seed in 0..20 {
        let (mut cluster, _) = settled(&[3, 3, 3], seed);
        for _ in 0..10 {
            let leader = cluster.leader().unwrap();
            cluster.servers[leader].paused_until_ms = cluster.now_ms + 700;
            cluster.run(3000);
        }
        // The first to stall has not seen that happen, so it may replace the second.
        assert!(cluster.leaders.len() <= 3, "seed {seed}: {:?}", cluster.leaders);
    }
}

#[test]
fn voters_with_slow_disks_give_their_candidate_time_to_win() {
    let terms = (0..20).map(|seed| {
        let (mut cluster, leader) = settled(&[3, 3, 3], seed);
        cluster.weather.extra_sync_ms = 1500;
        cluster.crash(leader);
        cluster.run_until(|cluster| cluster.leader().is_some()).unwrap();
        cluster.leaders.keys().max().unwrap() - cluster.leaders.keys().min().unwrap()
    });
    let terms: Vec<u64> = terms.collect();
    assert!(terms.iter().sum::<u64>() <= 4 * 20, "{terms:?}");
}

/// How long it takes until an entry is committed, or a minute, if the leader dies as every disk turns slow.
fn gap_on_slow_disks_ms(seed: u64, least_ms: u64, extra_ms: u64) -> u64 {
    let (mut cluster, leader) = settled(&[3, 3, 3], seed);
    (cluster.weather.least_sync_ms, cluster.weather.extra_sync_ms) = (least_ms, extra_ms);
    cluster.crash(leader);
    let (start_ms, before, mut asked) = (cluster.now_ms, cluster.committed.len(), 0);
    while cluster.committed.len() == before && cluster.now_ms < start_ms + 60_000 {
        if let Some(leader) = cluster.leader().filter(|_| asked < cluster.leaders.len()) {
            cluster.propose(leader, 0);
            asked = cluster.leaders.len();
        }
        cluster.run(10);
    }
    cluster.now_ms - start_ms
}

#[test]
fn a_new_leader_commits_after_a_few_fsyncs_even_if_each_takes_seconds() {
    for (least_ms, extra_ms) in [(1000, 200), (2000, 200), (2700, 200), (0, 3000), (1000, 2000)] {
        let mut gaps_ms = Vec::from_iter((0..20).map(|seed| gap_on_slow_disks_ms(seed, least_ms, extra_ms)));
        gaps_ms.sort();
        let (median_ms, worst_ms, fsync_ms) = (gaps_ms[10], gaps_ms[19], least_ms + extra_ms);
        println!("fsyncs of {least_ms} to {fsync_ms} ms: median {median_ms} ms, worst {worst_ms} ms");
        assert!(median_ms <= 4 * fsync_ms && worst_ms <= 8 * fsync_ms, "{gaps_ms:?}");
    }
}

#[test]
#[should_panic(expected = "it has made way")]
fn a_leader_stays_if_every_disk_is_as_slow_as_its_own() {
    let (mut cluster, leader) = settled(&[3, 3, 3], 0);
    cluster.weather.least_sync_ms = 4000;
    cluster.propose(leader, 0);
    cluster.run(5000);
    assert_eq!(cluster.leader(), Some(leader), "it has made way");
}

#[test]
fn a_line_that_holds_everything_up_now_and_then_never_changes_the_leader() {
    for least_ms in [10, 40, 150] {
        let (mut cluster, _) = settled(&[3, 3, 3], least_ms);
        for round in 0..100 {
            cluster.one_way_ms = least_ms + round % 2 * 450;
            cluster.run(700 + round);
        }
        assert_eq!(cluster.leaders.len(), 1);
    }
}

#[test]
fn an_unfit_server_leads_only_if_no_other_can() {
    for seed in 0..20 {
        let (mut cluster, leader) = settled(&[3, 3, 3], seed);
        let fit = (leader + 1 + seed as usize % 8) % 9;
        cluster.all().for_each(|it| cluster.servers[it].log.as_mut().unwrap().set_fit(it == fit));
        cluster.crash(leader);
        cluster.commit_everywhere().unwrap();
        assert_eq!(cluster.leader(), Some(fit));
        cluster.crash(fit);
        cluster.commit_everywhere().unwrap();
    }
}

#[test]
fn a_one_way_partition_changes_the_leader_at_most_once() {
    for seed in 0..80 {
        let (mut cluster, leader) = settled(&[3, 3, 3], seed);
        let (is_deaf, has_leader, whole_site) = (seed & 1 == 0, seed & 2 == 0, seed & 4 == 0);
        let victim = if has_leader { leader } else { (leader + 3) % 9 };
        let is_inside = |server: usize| server == victim || (whole_site && server / 3 == victim / 3);
        for (from, to) in (0..9).flat_map(|from| (0..9).map(move |to| (from, to))) {
            cluster.cut[from][to] = is_inside(from) != is_inside(to) && is_inside(to) == is_deaf;
        }
        cluster.run(10_000);
        assert!(cluster.leader().is_some_and(|leader| !is_inside(leader)), "seed {seed}");
        cluster.heal();
        cluster.commit_everywhere().unwrap();
        assert_eq!(cluster.leaders.len(), 1 + usize::from(has_leader), "seed {seed}");
    }
}

#[test]
fn pipelined_proposals_reach_everyone_in_one_and_a_half_round_trips() {
    let (mut cluster, leader) = settled(&[3, 3, 3], 2);
    let before = cluster.committed.len();
    for _ in 0..40 {
        assert!(cluster.propose(leader, 0));
        cluster.run(1);
    }
    let took_ms = cluster.run_until(|cluster| cluster.servers.iter().all(|s| s.count == before + 40));
    assert!(took_ms.unwrap() <= 125, "{took_ms:?}");
}

#[test]
fn large_entries_commit_and_too_many_are_refused() {
    let (mut cluster, leader) = settled(&[3], 3);
    let before = cluster.committed.len();
    let taken = (0..10).filter(|_| cluster.propose(leader, 8 << 20)).count();
    assert_eq!(taken, 8);
    cluster.run(100);
    assert!(cluster.servers.iter().all(|server| server.count == before + 8));
    assert!(cluster.propose(leader, 8 << 20));
}

#[test]
fn a_leader_with_a_stuck_disk_makes_way() {
    let (mut cluster, leader) = settled(&[3], 4);
    cluster.servers[leader].disk_stuck_until_ms = u64::MAX;
    cluster.propose(leader, 0);
    cluster.run(5000);
    assert!(cluster.leader().is_some_and(|new| new != leader));
}

#[test]
fn a_leader_is_elected_and_stays_over_round_trips_of_800_ms() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(&[3, 3, 3], seed);
        cluster.one_way_ms = 400;
        cluster.commit_everywhere().unwrap();
        let leaders = cluster.leaders.len();
        cluster.run(10_000);
        assert_eq!((cluster.leaders.len(), cluster.leader().is_some()), (leaders, true));
    }
}
