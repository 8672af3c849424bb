//! Searches for the costliest edits: every form of knot, with every kind of link, under every kind of traffic.
//!
//! Each case is played at three sites, and then on a copy that solves after every edit and on one that is far
//! behind. All must end with one digest, and with the reference solver's values. Those two copies are timed in
//! CPU time, which adds a few tenths of a microsecond to each edit.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::Parser;
use loft_bench::sites::{self, Played, Spent};
use loft_bench::{cpu_time, open};
use loft_workload::hard::{Crew, Form, Knot, Links, Traffic};

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Only the cases whose names, such as `Chain/Sums/Fight`, contain all of these.
    words: Vec<String>,
    /// The attributes in a knot.
    #[arg(long, default_value_t = 40_000)]
    size: usize,
    /// The length of each case's script.
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    /// Draws the knots and the traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Cases to run at once.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// How many of the costliest to list.
    #[arg(long, default_value_t = 30)]
    rows: usize,
}

struct Cost {
    name: String,
    /// For each step of the feed, in rising order.
    receiving: Vec<Duration>,
    authoring: Vec<Duration>,
    changed: usize,
    /// The whole feed, solved once.
    behind: Duration,
}

impl Cost {
    fn total(&self) -> Duration {
        self.receiving.iter().sum()
    }
}

fn measure(name: String, knot: &Knot, traffic: Traffic, args: &Args) -> Result<Cost> {
    let steps =
        (0..args.seconds).flat_map(|second| traffic.second(knot, Crew { clients: 30 }, second, args.seed));
    let script: String = steps.map(|step| format!("{step}\n")).collect();
    let mut late = open(knot.lines())?;
    let Played { feed, digest, spent: Spent { mut authoring, .. }, .. } =
        sites::play(&late, script.as_bytes())?;
    let (mut copy, mut receiving, mut changed) = (late.clone(), Vec::new(), 0);
    for item in &feed {
        let start = cpu_time();
        item.apply(&mut copy)?;
        changed += copy.solve();
        receiving.push(cpu_time() - start);
    }
    let start = cpu_time();
    sites::apply_together(&feed, &mut late)?;
    late.solve();
    let behind = cpu_time() - start;
    ensure!(copy.digest() == digest && late.digest() == digest, "{name}: the copies differ");
    copy.self_check().map_err(|error| anyhow!("{name}: {error}"))?;
    receiving.sort();
    authoring.sort();
    Ok(Cost { name, receiving, authoring, changed, behind })
}

fn quantiles_us(sorted: &[Duration]) -> String {
    let at = |percent: usize| sorted[(sorted.len() - 1) * percent / 100].as_secs_f64() * 1e6;
    format!("{:8.1} {:8.1} {:8.1}", at(50), at(99), at(100))
}

fn main() -> Result<()> {
    let args = &Args::parse();
    let mut cases = Vec::new();
    for (form, links) in Form::ALL.into_iter().flat_map(|form| Links::ALL.map(|links| (form, links))) {
        cases.extend(
            Traffic::ALL.map(|traffic| (format!("{form:?}/{links:?}/{traffic:?}"), form, links, traffic)),
        );
    }
    cases.retain(|(name, ..)| args.words.iter().all(|word| name.contains(word)));
    ensure!(!cases.is_empty() && args.seconds > 0, "there is no such case");
    let run = |first: usize| -> Result<Vec<Cost>> {
        let own = cases.iter().skip(first).step_by(args.threads);
        own.map(|(name, form, links, traffic)| {
            measure(name.clone(), &Knot::new(0, *form, *links, args.size, args.seed), *traffic, args)
        })
        .collect()
    };
    let shares = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.threads).map(|first| scope.spawn(move || run(first))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a case panicked")).collect::<Result<Vec<_>>>()
    })?;
    let mut costs: Vec<Cost> = shares.into_iter().flatten().collect();
    costs.sort_by_key(|cost| std::cmp::Reverse(cost.total()));

    println!(
        "{:27} {:>9} {:>9}  {:^26}  {:^26} {:>9}",
        "", "ms in all", "ns a", "receiving, µs", "authoring, µs", "behind,"
    );
    println!(
        "{:27} {:>9} {:>9}  {3:>26}  {3:>26} {4:>9}",
        "case", "", "change", "p50      p99      max", "ms"
    );
    for cost in costs.iter().take(args.rows) {
        let total_ms = cost.total().as_secs_f64() * 1e3;
        println!(
            "{:27} {total_ms:9.1} {:9.1}  {}  {} {:9.1}",
            cost.name,
            total_ms * 1e6 / (cost.changed + cost.receiving.len()) as f64,
            quantiles_us(&cost.receiving),
            quantiles_us(&cost.authoring),
            cost.behind.as_secs_f64() * 1e3
        );
    }
    println!(
        "{} cases, {:.0} ms in all",
        costs.len(),
        costs.iter().map(Cost::total).sum::<Duration>().as_secs_f64() * 1e3
    );
    Ok(())
}
