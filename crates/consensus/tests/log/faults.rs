//! A seeded fuzzer. `LOFT_SEEDS=100000 cargo test -p loft-consensus faults` runs more seeds.

use std::hash::Hasher;

use bytes::Bytes;
use loft_consensus::Disk;
use rand::Rng;

use crate::cluster::{Cluster, Weather};

const SHAPES: [&[usize]; 10] = [&[3], &[3], &[3], &[5], &[3, 3, 3], &[3, 3], &[4], &[1, 1, 1], &[2], &[1]];
const FAULTY_MS: u64 = 30_000;

struct Run {
    cluster: Cluster,
    /// Servers that lost state and have not rejoined yet.
    lost: Vec<bool>,
    /// What each server will be told about its disk at its next start.
    verdict: Vec<Disk>,
    backups: Vec<Vec<Vec<Bytes>>>,
}

impl Run {
    fn pick(&mut self, bound: usize) -> usize {
        self.cluster.rng.random_range(0..bound)
    }

    fn start(&mut self, server: usize) {
        if self.cluster.servers[server].log.is_none() {
            self.cluster.start(server, self.verdict[server]);
        }
    }

    /// A minority of each site may lose state, or else any one server of a cluster that has others.
    fn may_lose_state(&self, server: usize) -> bool {
        let sites = &self.cluster.sites;
        let lost_with = |other: usize| other == server || self.lost[other];
        let is_minority = |site: &usize| {
            let members = || self.cluster.all().filter(|&other| sites[other] == *site);
            2 * members().filter(|&other| lost_with(other)).count() < members().count()
        };
        let is_alone = self.cluster.all().filter(|&other| lost_with(other)).count() == 1;
        sites.iter().all(is_minority) || (is_alone && sites.len() > 1)
    }

    fn lose_state(&mut self, server: usize) {
        self.cluster.crash(server);
        self.lost[server] = true;
        let (kind, number) = (self.pick(4), self.pick(1 << 16));
        let (disk, backups) = (&mut self.cluster.servers[server].disk, &self.backups[server]);
        self.verdict[server] = match kind {
            0 => {
                disk.clear();
                Disk::Suspect
            }
            1 if !disk.is_empty() => {
                disk.remove(number % disk.len());
                Disk::Suspect
            }
            _ => {
                *disk = backups[number % backups.len()].clone();
                Disk::Intact
            }
        };
    }

    fn fault(&mut self) {
        let n = self.cluster.sites.len();
        let (anyone, aim_at_leader) = (self.pick(n), self.pick(3) == 0);
        let server = self.cluster.leader().filter(|_| aim_at_leader).unwrap_or(anyone);
        match self.pick(20) {
            0 | 1 => self.cluster.crash(server),
            2..=5 => (0..n).for_each(|server| self.start(server)),
            6..=9 if self.may_lose_state(server) => {
                self.lose_state(server);
                self.start(server);
            }
            10 => self.backups[server].push(self.cluster.servers[server].disk.clone()),
            11 => self.cluster.isolate(server),
            12 => {
                let side: Vec<bool> = (0..n).map(|_| self.pick(2) == 0).collect();
                let one_way = self.pick(2) == 0;
                for (from, row) in self.cluster.cut.iter_mut().enumerate() {
                    (0..n).for_each(|to| row[to] = side[from] != side[to] && (side[from] || !one_way));
                }
            }
            13 | 14 => self.cluster.heal(),
            15 => self.cluster.servers[server].paused_until_ms = self.cluster.now_ms + self.pick(2000) as u64,
            16 => {
                self.cluster.servers[server].disk_stuck_until_ms =
                    self.cluster.now_ms + self.pick(2000) as u64;
            }
            17 => {
                let keep = self.pick(4);
                self.cluster.compact(server, keep);
            }
            18 => {
                let rng = &mut self.cluster.rng;
                let mut chance = |most: f64| rng.random_range(-most..most).max(0.0);
                let (loss, duplication, straggling) = (chance(0.3), chance(0.2), chance(0.3));
                let (jitter_ms, extra_sync_ms) = (chance(150.0) as u64, chance(100.0) as u64);
                self.cluster.weather =
                    Weather { loss, duplication, straggling, jitter_ms, extra_sync_ms, least_sync_ms: 0 };
            }
            19 if self.pick(3) == 0 => {
                (0..n).for_each(|server| self.cluster.crash(server));
                (0..n).for_each(|server| self.start(server));
            }
            _ => {}
        }
    }
}

/// Thirty simulated seconds of faults, after which the healed cluster must commit again.
fn run(seed: u64, planted: bool) -> Result<Cluster, String> {
    let mut cluster = Cluster::new(SHAPES[seed as usize % SHAPES.len()], seed);
    cluster.planted = planted;
    let n = cluster.sites.len();
    let (lost, verdict, backups) = (vec![false; n], vec![Disk::Intact; n], vec![vec![Vec::new()]; n]);
    let mut run = Run { cluster, lost, verdict, backups };
    let fault_gap_ms = 20 + run.pick(400);
    for _ in 0..FAULTY_MS {
        if run.pick(fault_gap_ms) == 0 {
            run.fault();
        }
        if run.pick(30) == 0 {
            (0..n).for_each(|server| _ = run.cluster.propose(server, 0));
        }
        run.cluster.step();
        for server in (0..n).filter(|&server| run.cluster.is_voting(server)) {
            (run.lost[server], run.verdict[server]) = (false, Disk::Intact);
        }
    }
    (0..n).for_each(|server| run.start(server));
    run.cluster.heal();
    run.cluster.weather = Weather::default();
    run.cluster.commit_everywhere().map(|()| run.cluster)
}

#[test]
fn logs_agree_under_faults_and_go_on_after_healing() {
    let seeds: u64 = std::env::var("LOFT_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let (mut entries, mut leaders) = (0, 0);
    for seed in 0..seeds {
        let cluster = run(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        entries += cluster.committed.len() as u64;
        leaders += cluster.leaders.len() as u64;
    }
    println!("{seeds} seeds, {entries} entries committed, {leaders} leaders");
    assert!(entries > 100 * seeds && leaders > 2 * seeds, "the faults leave too little to check");
}

#[test]
fn voting_on_an_old_disk_is_caught() {
    let is_caught = |&seed: &u64| run(seed, true).is_err_and(|error| error.starts_with("unsafe"));
    let caught = (0..100).filter(is_caught).count();
    println!("caught in {caught} of 100 seeds");
    assert!(caught > 0);
}

#[test]
fn a_seed_replays_exactly() {
    let transcript = |seed| run(seed, false).unwrap().transcript.finish();
    for seed in 0..SHAPES.len() as u64 {
        assert_eq!(transcript(seed), transcript(seed), "seed {seed}");
    }
    assert_ne!(transcript(0), transcript(1));
}
