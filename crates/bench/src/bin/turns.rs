//! Times ordinary traffic on whole copies that [take turns](loft_bench::turns) on one thread.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Parser;
use loft_bench::cpu_time;
use loft_bench::turns::{MESSAGE_US, Traffic, Turns, Watcher, make_traffic};
use loft_workload::script::Options;
use loft_workload::ship::Ship;

const CLIENTS: u32 = 1_500;
const SPELL_US: u64 = 200_000;

/// As in the program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes the ship has.
    #[arg(long, default_value_t = 1_000_000)]
    shapes: usize,
    /// How many edits are made in a second.
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    /// For how long.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The seed of the ship.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A file that keeps the ship and its edits for later runs, which then ignore the flags above.
    #[arg(long)]
    kept: Option<PathBuf>,
    /// How many copies there are.
    #[arg(long, default_value_t = 8)]
    copies: u64,
    /// How far apart a copy's turns are. Several are tried by turns, for a fifth of a second each.
    #[arg(long, value_delimiter = ',', default_value = "2,20")]
    gaps_ms: Vec<u64>,
}

fn traffic(args: &Args) -> Result<Traffic> {
    if let Some(path) = args.kept.as_ref().filter(|it| it.exists()) {
        return Ok(postcard::from_bytes(&std::fs::read(path)?)?);
    }
    let ship = Ship::generate(args.shapes, args.shapes * 14 / 5, args.seed)?;
    let traffic = make_traffic(&ship, Options::new(CLIENTS, args.rate, args.seconds))?;
    if let Some(path) = &args.kept {
        std::fs::write(path, postcard::to_stdvec(&traffic)?)?;
    }
    Ok(traffic)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (snapshot, feed, digest) = traffic(&args)?;
    let mut watchers = (0..args.copies).map(|_| Watcher::open(&snapshot)).collect::<Result<Vec<_>>>()?;
    eprintln!("playing");
    let (mut turns, mut spent) = (Turns::new(&feed), vec![(0.0, 0); args.gaps_ms.len()]);
    loop {
        let nth = (turns.now_us / SPELL_US) as usize % args.gaps_ms.len();
        let Some(edits) = turns.go_on((1_000 * args.gaps_ms[nth] / MESSAGE_US).max(1)) else { break };
        let start = cpu_time();
        watchers.iter_mut().try_for_each(|it| it.take(&turns, drop))?;
        spent[nth].0 += (cpu_time() - start).as_secs_f64() * 1e6;
        spent[nth].1 += edits * watchers.len();
    }
    for (gap_ms, (spent_us, edits)) in args.gaps_ms.iter().zip(spent) {
        println!("{:.2} µs an edit, with turns {gap_ms} ms apart", spent_us / edits as f64);
    }
    ensure!(watchers.iter().take(1).all(|it| it.copy.layout().digest() == digest), "a copy differs");
    Ok(())
}
