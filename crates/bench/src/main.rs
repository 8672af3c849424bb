//! Times one copy, on one core, with no network: import, snapshot, open, and every edit of a script.
//!
//! Three sites author the script and further copies apply their feed, and all must end with one digest.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use loft_authoring::Authoring;
use loft_bench::behind::{Costs, Traffic};
use loft_bench::sites::{self, Item, Played};
use loft_bench::{IMPORTER, accept};
use loft_formats::{read_layout, write_layout};
use loft_layout::{Layout, Request, SLICES, Writer};

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

/// How many edits the batched pass merges for each solve.
const BATCH_EDITS: usize = 256;

/// How many copies take turns in the pass that leaves each one's cache cold, and how many edits each has a turn.
const SHARING_COPIES: usize = 6;
const TURN_EDITS: usize = 48;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// A layout file, as from `loft generate layout`.
    layout: PathBuf,
    /// A script for it, as from `loft generate script`.
    script: PathBuf,
}

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{name}_ms {:.1}", start.elapsed().as_secs_f64() * 1e3);
    result
}

fn import(args: &Args) -> Result<Layout> {
    let file = BufReader::new(File::open(&args.layout)?);
    let request = Request::Batch(timed("read", || read_layout(file))?.edits);
    let mut layout = Layout::new();
    let edit = timed("import", || layout.author(Writer::from_random(IMPORTER), 1, &request))?.edit;
    println!("import_mb {:.1}", edit.encode().len() as f64 / 1e6);
    accept(&mut layout);
    Ok(layout)
}

/// The microseconds that an edit takes a copy that shares its core with others.
fn share_a_core(snapshot: &[u8], feed: &[Rc<Item>], digest: [u8; 32]) -> Result<f64> {
    let mut copies = (0..SHARING_COPIES).map(|_| Layout::load(snapshot)).collect::<Result<Vec<_>, _>>()?;
    let start = Instant::now();
    for turn in feed.chunks(TURN_EDITS) {
        for copy in &mut copies {
            sites::apply_together(turn, copy)?;
            copy.solve();
        }
    }
    let elapsed_us = start.elapsed().as_secs_f64() * 1e6;
    ensure!(copies.iter().all(|copy| copy.digest() == digest), "the copies that share a core differ");
    Ok(elapsed_us / (feed.len() * SHARING_COPIES) as f64)
}

/// Prints the processor time that a second of the script takes a running copy that watches, and one that edits and is behind.
fn fall_behind(layout: &Layout, script: &str) -> Result<()> {
    let traffic = Traffic::new(layout, script)?;
    let Costs { watching, merging, authoring, .. } = traffic.costs()?;
    for (name, time) in [("watching", watching), ("behind_merging", merging), ("behind_authoring", authoring)]
    {
        println!("{name}_ms_a_second {:.2}", time.as_secs_f64() * 1e3 / traffic.seconds());
    }
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    let first = import(&args)?;
    let snapshot = timed("snapshot", || first.snapshot());
    println!("snapshot_mb {:.2}", snapshot.len() as f64 / 1e6);
    timed("digest", || first.digest());
    timed("export", || write_layout(&first, std::io::sink()))?;

    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    let mut second = timed("open", || Layout::load(&snapshot))?;
    let megabytes = |bytes: usize| (bytes - before) / 1_000_000;
    println!("heap_mb {}\nheap_peak_mb {}", megabytes(HEAP.current_usage()), megabytes(HEAP.peak_usage()));

    let script = BufReader::new(File::open(&args.script)?);
    let Played { feed: edits, digest, .. } = timed("author_all", || sites::play(&first, script))?;
    let mut times: BTreeMap<&str, Histogram<u64>> = BTreeMap::new();
    let before = HEAP.current_usage();
    for item in &edits {
        let start = Instant::now();
        item.apply(&mut second)?;
        second.solve();
        let elapsed_ns = start.elapsed().as_nanos() as u64;
        times
            .entry(item.kind())
            .or_insert_with(|| Histogram::new(3).expect("three digits are allowed"))
            .record(elapsed_ns)?;
    }
    println!("heap_growth_mb {:.1}", (HEAP.current_usage() as f64 - before as f64) / 1e6);
    timed("all_slice_digests", || {
        (0..SLICES).for_each(|slice| _ = std::hint::black_box(second.digest_of(Some(slice))))
    });
    let mut third = Layout::load(&snapshot)?;
    let start = Instant::now();
    for batch in edits.chunks(BATCH_EDITS) {
        batch.iter().try_for_each(|item| item.apply(&mut third))?;
        third.solve();
    }
    let batched = edits.len() as f64 / start.elapsed().as_secs_f64();
    ensure!(digest == second.digest() && digest == third.digest(), "the copies differ");
    ensure!(second.violated() == 0, "a constraint does not hold");

    for (kind, times) in &times {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| times.value_at_quantile(quantile) as f64 / 1e3);
        println!(
            "{kind}_us n {} mean {:.1} p50 {p50:.1} p99 {p99:.1} max {max:.1}",
            times.len(),
            times.mean() / 1e3
        );
    }
    let stalls = times.values().flat_map(|times| times.iter_recorded());
    let stalls = stalls.filter(|step| step.value_iterated_to() > 1_000_000);
    let stalled_ns: u64 = stalls.map(|step| step.value_iterated_to() * step.count_at_value()).sum();
    println!("in_solves_over_1_ms_ms {:.0}", stalled_ns as f64 / 1e6);
    println!("sharing_a_core_us {:.2}", share_a_core(&snapshot, &edits, digest)?);
    fall_behind(&first, &std::fs::read_to_string(&args.script)?)?;
    let total_ns: f64 = times.values().map(|times| times.mean() * times.len() as f64).sum();
    println!(
        "edits_a_second_batched {batched:.0}\nedits_a_second {:.0}",
        edits.len() as f64 * 1e9 / total_ns
    );
    Ok(())
}
