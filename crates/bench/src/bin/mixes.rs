//! What each habit costs, beside a ship's ordinary traffic, and a search for the costliest mixes of them.
//!
//! Each case is played at three sites, and then to a running copy that watches and to one that edits and is behind.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use loft_bench::behind::Traffic;
use loft_bench::open;
use loft_workload::habits::Habit;
use loft_workload::script::Options;
use loft_workload::ship::{FULL_SHAPES, Ship};
use loft_workload::slipway::Slipway;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Cases, each some habits with commas between, among which `knots` adds three knots. `ordinary` has none.
    /// [default: each alone, and all together]
    cases: Vec<String>,
    /// Draw so many mixes at random instead, each with its own seed.
    #[arg(long, conflicts_with = "cases")]
    search: Option<u64>,
    /// Draws the ship, the plots' forms and the traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The ship's shapes. The plots are in proportion.
    #[arg(long, default_value_t = FULL_SHAPES)]
    shapes: usize,
    /// The length of each case's script.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// Edits a second.
    #[arg(long, default_value_t = 3000)]
    rate: u64,
    /// Cases to run at once.
    #[arg(long, default_value_t = 2)]
    threads: usize,
}

const KNOTS: &str = "knots";
const ORDINARY: &str = "ordinary";
const CLIENTS: u32 = 96;

impl Args {
    /// Each with its seed.
    fn cases(&self) -> Vec<(String, u64)> {
        let names = Vec::from_iter(Habit::ALL.map(Habit::name).into_iter().chain([KNOTS.into()]));
        let draw = |seed| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let count = random.random_range(1..=4);
            (Vec::from_iter(names.choose_multiple(&mut random, count).cloned()).join(","), seed)
        };
        let cases = match self.search {
            Some(count) => return (self.seed..self.seed + count).map(draw).collect(),
            None if self.cases.is_empty() => [&[ORDINARY.into()], &names[..], &[names.join(",")]].concat(),
            None => self.cases.clone(),
        };
        cases.into_iter().map(|case| (case, self.seed)).collect()
    }

    /// An editing copy's cost, and the case's row of the table.
    fn measure(&self, case: &str, seed: u64) -> Result<(Duration, String)> {
        let habits = case.split(',').filter(|name| ![KNOTS, ORDINARY].contains(name));
        let habits = habits.map(str::parse).collect::<Result<Vec<Habit>>>()?;
        let ship = Ship::generate(self.shapes, Ship::usual_constraints(self.shapes), seed)?;
        let slipway = Slipway::new(ship, if case.contains(KNOTS) { 3 } else { 0 }, &habits, seed);
        let options =
            Options { seed, laptops: 0, joiners: 0, ..Options::new(CLIENTS, self.rate, self.seconds) };
        let script: String = slipway.script(options)?.map(|line| line + "\n").collect();
        let traffic = Traffic::new(&open(slipway.lines())?, &script)?;
        let (costs, spent) = (traffic.costs()?, &traffic.spent);

        let editing = costs.merging + costs.authoring;
        let all_authors = spent.authoring.iter().sum();
        let totals = [costs.watching, editing, all_authors, spent.judging, spent.settling];
        let longest = [costs.stall, spent.authoring.iter().copied().max().unwrap_or_default()];
        let times = totals.into_iter().map(|time| time.div_f64(traffic.seconds())).chain(longest);
        let figures: String = times.map(|time| format!("{:9.1}", time.as_secs_f64() * 1e3)).collect();
        Ok((editing, format!("{figures}{seed:6}  {}", slipway.extras().join(", "))))
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let cases = Mutex::new(args.cases());
    let work = || -> Result<Vec<_>> {
        std::iter::from_fn(|| cases.lock().expect("nothing panics with it").pop())
            .map(|(case, seed)| args.measure(&case, seed).with_context(|| format!("{case} --seed {seed}")))
            .collect()
    };
    let shares = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..args.threads).map(|_| scope.spawn(work)));
        threads.into_iter().map(|thread| thread.join().expect("a case panicked")).collect::<Result<Vec<_>>>()
    })?;
    let mut rows = shares.concat();
    rows.sort();
    println!("{:^45}{:^18}", "ms for each second", "longest, ms");
    let heads = ["watching", "editing", "authors", "judge", "trailing", "receiver", "author"];
    println!("{}  seed  beside the ship", heads.map(|head| format!("{head:>9}")).concat());
    rows.iter().rev().for_each(|(_, row)| println!("{row}"));
    Ok(())
}
