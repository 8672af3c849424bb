//! Who makes which edit when, and through which nodes. Every part works out the same.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use loft_cluster::ClusterFile;
use loft_wire::{Author, MAX_HELLO_WRITERS};
use rand::Rng;

use crate::Args;

const UNTIMED_S: u64 = 2;
/// How long the last edit has to arrive.
const END_US: u64 = 20_000_000;
/// So many runs in a row use different writers.
const RUNS: u64 = 1 << 12;

pub fn wall_us(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// Each writer makes one edit in each round, at a random moment.
pub struct Plan {
    first_writer: u64,
    writers: u64,
    start_us: u64,
    round_us: u64,
    untimed_rounds: u64,
    rounds: u64,
}

/// One pair of connections.
#[derive(Clone)]
pub struct Post {
    pub writers: Vec<u64>,
    pub addresses: [String; 2],
    pub is_timed: bool,
}

impl Plan {
    pub fn new(args: &Args, cluster: &ClusterFile, start: SystemTime) -> Self {
        let (writers, start_us) = (args.copies, wall_us(start));
        let [untimed_rounds, timed] = [UNTIMED_S, args.seconds].map(|it| (it * args.rate).div_ceil(writers));
        let last_writer = *Author::of_secret(&cluster.secret).writers().end();
        Self {
            first_writer: last_writer - (1 + start_us / 1_000_000 % RUNS) * writers,
            writers,
            start_us,
            round_us: writers * 1_000_000 / args.rate,
            untimed_rounds,
            rounds: untimed_rounds + timed,
        }
    }

    pub fn edits(&self) -> usize {
        (self.rounds * self.writers) as usize
    }

    pub fn untimed_edits(&self) -> usize {
        (self.untimed_rounds * self.writers) as usize
    }

    pub fn end_us(&self) -> u64 {
        self.start_us + self.rounds * self.round_us + END_US
    }

    /// An edit's place among them all, unless it is a stranger's.
    pub fn number(&self, writer: u64, seq: u64) -> Option<usize> {
        let nth = writer.checked_sub(self.first_writer).filter(|&nth| nth < self.writers)?;
        (1..=self.rounds).contains(&seq).then(|| ((seq - 1) * self.writers + nth) as usize)
    }

    /// The times of a post's edits, each with which of its writers makes it. The first is last.
    pub fn turns(&self, post: &Post, random: &mut impl Rng) -> Vec<(u64, usize)> {
        let turns = (0..self.rounds).flat_map(|round| (0..post.writers.len()).map(move |nth| (round, nth)));
        let due_us = |round, part_us| self.start_us + round * self.round_us + part_us;
        let mut turns: Vec<_> =
            turns.map(|(round, nth)| (due_us(round, random.random_range(0..=self.round_us)), nth)).collect();
        turns.sort_by_key(|&turn| std::cmp::Reverse(turn));
        turns
    }

    pub fn posts(&self, cluster: &ClusterFile, only: Option<u64>) -> Result<Vec<Post>> {
        let (sites, mut writers) = (cluster.sites(), self.first_writer..self.first_writer + self.writers);
        let (near, far) = sites.split_at(if only.is_some() { 1 } else { sites.len() });
        let mut posts = Vec::new();
        for (nth, writer) in writers.by_ref().take(only.unwrap_or(self.writers) as usize).enumerate() {
            let addresses = pair(cluster, near[nth % near.len()], nth / near.len())?;
            posts.push(Post { writers: vec![writer], addresses, is_timed: true });
        }
        let shared = cluster.servers().filter(|server| far.contains(&&*server.site)).count();
        let most = shared * MAX_HELLO_WRITERS;
        ensure!(writers.clone().count() <= most, "the other sites can carry the edits of {most} copies");
        for nth in 0..shared {
            let writers = writers.clone().skip(nth).step_by(shared).collect();
            let addresses = pair(cluster, far[nth % far.len()], nth / far.len())?;
            posts.push(Post { writers, addresses, is_timed: false });
        }
        Ok(posts)
    }
}

/// The two nodes of a site's nth copy: relays, if it has any.
fn pair(cluster: &ClusterFile, site: &str, nth: usize) -> Result<[String; 2]> {
    let (nodes, relays) = cluster.ways_in(site)?;
    let count = if relays > 0 { relays } else { nodes.len() };
    let second = nth + 1 + nth / count % (count - 1).max(1);
    Ok([nth, second].map(|nth| nodes[nth % count].address.clone()))
}
