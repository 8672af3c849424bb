//! Times one copy, on one core, with no network: import, snapshot, open, and every edit of a script.
//!
//! One layout authors the script and a second applies it, and the two must end with one digest.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use loft_formats::{Object, read_edit, read_layout, write_layout};
use loft_layout::{Edit, Layout, Request, Ruling, Writer};

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

/// An edit that changes this many attributes is a ripple.
const RIPPLE_ATTRIBUTES: usize = 10_000;
/// How many edits the batched pass merges for each solve.
const BATCH_EDITS: usize = 256;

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

/// Accepts the definitions so far, as the arbiter would.
fn accept(layout: &mut Layout) {
    let verdicts = layout.judge(&[]).expect("no verdict is in flight");
    layout.apply_ruling(&Ruling { verdicts, ..Ruling::default() });
}

fn import(args: &Args) -> Result<Layout> {
    let file = BufReader::new(File::open(&args.layout)?);
    let request = Request::Batch(timed("read", || read_layout(file))?.edits);
    let mut layout = Layout::new();
    let edit = timed("import", || layout.author(Writer::from_random(u64::MAX), 1, &request))?.edit;
    println!("import_mb {:.1}", edit.encode().len() as f64 / 1e6);
    accept(&mut layout);
    Ok(layout)
}

/// Authors a script's edits, and returns each with its encoding and its kind.
fn author(layout: &mut Layout, args: &Args) -> Result<Vec<(Vec<u8>, String)>> {
    let mut edits = Vec::new();
    for line in BufReader::new(File::open(&args.script)?).lines() {
        let line = line?;
        let mut object = Object::parse(&line)?;
        let (at_ms, client) = (object.take_u64("at")?.unwrap_or(0), object.take_u64("client")?.unwrap_or(0));
        let op = object.op().unwrap_or_default();
        let writer = Writer::from_random((client + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let Ok(request) = read_edit(object) else { continue };
        if let Ok(authored) = layout.author(writer, 1_800_000_000_000_000 + at_ms * 1_000, &request) {
            let kind = if authored.changed >= RIPPLE_ATTRIBUTES { "ripple".into() } else { op };
            edits.push((authored.edit.encode(), kind));
        }
    }
    Ok(edits)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut first = import(&args)?;
    let snapshot = timed("snapshot", || first.snapshot());
    println!("snapshot_mb {:.2}", snapshot.len() as f64 / 1e6);
    timed("digest", || first.digest());
    timed("export", || write_layout(&first, std::io::sink()))?;

    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    let mut second = timed("open", || Layout::load(&snapshot))?;
    let megabytes = |bytes: usize| (bytes - before) / 1_000_000;
    println!("heap_mb {}\nheap_peak_mb {}", megabytes(HEAP.current_usage()), megabytes(HEAP.peak_usage()));

    let edits = timed("author_all", || author(&mut first, &args))?;
    println!("bytes_an_edit {}", edits.iter().map(|edit| edit.0.len()).sum::<usize>() / edits.len());
    let mut times: BTreeMap<&str, Histogram<u64>> = BTreeMap::new();
    for (bytes, kind) in &edits {
        let start = Instant::now();
        second.apply(&Edit::decode(bytes)?);
        second.solve();
        let elapsed_ns = start.elapsed().as_nanos() as u64;
        times
            .entry(kind)
            .or_insert_with(|| Histogram::new(3).expect("three digits are allowed"))
            .record(elapsed_ns)?;
    }
    let mut third = Layout::load(&snapshot)?;
    let start = Instant::now();
    for batch in edits.chunks(BATCH_EDITS) {
        batch.iter().try_for_each(|(bytes, _)| Edit::decode(bytes).map(|edit| _ = third.apply(&edit)))?;
        third.solve();
    }
    let batched = edits.len() as f64 / start.elapsed().as_secs_f64();
    let digest = first.digest();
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
    let total_ns: f64 = times.values().map(|times| times.mean() * times.len() as f64).sum();
    println!(
        "edits_a_second_batched {batched:.0}\nedits_a_second {:.0}",
        edits.len() as f64 * 1e9 / total_ns
    );
    Ok(())
}
