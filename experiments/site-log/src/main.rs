//! Saving edits at one site of three servers: Loft's leaderless streams against one Raft log.
//!
//! `TMPDIR=/dev/shm cargo run --release -p site-log`, in `experiments/`, prints a table.
//!
//! Both sides run real protocol code in virtual time, with the same traffic, links, disks and client
//! failover. The servers' own processing takes no time on either side.

mod raft;
mod streams;
mod world;

use raft::SiteLog;
use streams::Streams;
use world::{Design, Fault, play};

const SEEDS: u64 = 10;

fn main() {
    println!("| fault | design | saved p50 | saved p99 | saved max | shown p99 | over 250 ms | messages/s |");
    println!("|---|---|---|---|---|---|---|---|");
    for fault in [Fault::None, Fault::FollowerStops, Fault::LeaderStops, Fault::LeaderDiskSlow] {
        row(fault, "streams", Streams::new);
        row(fault, "Raft", |seed| SiteLog::new(seed, 1));
        row(fault, "Raft, timers 5x faster", |seed| SiteLog::new(seed, 5));
    }
}

fn row<D: Design>(fault: Fault, name: &str, new: impl Fn(u64) -> D) {
    let (mut saved_us, mut shown_us, mut messages_per_s) = (Vec::new(), Vec::new(), 0);
    for seed in 0..SEEDS {
        let outcome = play(new(seed), fault, seed);
        saved_us.extend(outcome.saved_us);
        shown_us.extend(outcome.shown_us);
        messages_per_s += outcome.messages_per_s;
    }
    saved_us.sort_unstable();
    shown_us.sort_unstable();
    let ms = |times_us: &[u64], percent: usize| times_us[(times_us.len() - 1) * percent / 100] as f64 / 1e3;
    println!(
        "| {fault:?} | {name} | {:.1} | {:.1} | {:.0} | {:.1} | {} of {} | {} |",
        ms(&saved_us, 50),
        ms(&saved_us, 99),
        ms(&saved_us, 100),
        ms(&shown_us, 99),
        shown_us.iter().filter(|&&time_us| time_us > 250_000).count(),
        shown_us.len(),
        messages_per_s / SEEDS,
    );
}
