//! One copy of Loft against yrs and loro, on the same generated document and script, on one core.

mod in_loro;
mod in_yrs;
mod session;
mod store;

use std::hint::black_box;

use anyhow::{Result, ensure};
use clap::Parser;
use loft_layout::Layout;
use measure::{figure, print_table, quantile, row, timed};

use in_loro::Loro;
use in_yrs::Yrs;
use session::{RIPPLE_STEPS, Session, record, translate};
use store::Store;

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

const BATCH_EDITS: usize = 256;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// The size of the layout.
    #[arg(long, default_value_t = scene::FULL_SHAPES)]
    shapes: usize,
    /// The length of the script, at 3,000 edits a second.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Chooses the layout and the script.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

const MEASURES: [&str; 13] = [
    "file, MB",
    "open, s",
    "open and read every shape, s",
    "heap then, MB",
    "once edits arrive, MB",
    "peak heap, MB",
    "bytes an edit",
    "edits a second, singly",
    "in batches of 256",
    "heap growth, bytes an edit",
    "ripple, quickest block, ms",
    "slowest block, ms",
    "bytes a ripple",
];

fn mean_bytes(edits: &[Vec<u8>]) -> f64 {
    edits.iter().map(Vec::len).sum::<usize>() as f64 / edits.len() as f64
}

/// A column of the table: the store's name, and a figure for each of the measures.
///
/// The first third of the script is not timed, so that whatever a store put off when it opened is done by then.
fn measure<S: Store>(session: &Session) -> Result<Vec<String>> {
    eprintln!("Timing {}", S::NAME);
    let before = HEAP.current_usage();
    let heap = || (HEAP.current_usage() - before) as f64;
    HEAP.reset_peak_usage();
    let (store, open_s) = timed(|| S::open(&session.file));
    let mut store = store?;
    let read_s = timed(|| black_box(store.read_shapes())).1;
    let opened = heap();

    let (edits, answer) = &session.script;
    let (warming, rest) = edits.split_at(edits.len() / 3);
    warming.chunks(1).try_for_each(|edit| store.merge(edit))?;
    let warm = heap();
    // Runs of edits are merged singly and as a batch by turns, so that both ways meet the same traffic.
    let mut totals = [(0, 0.0); 2];
    for (edits, way) in rest.chunks(BATCH_EDITS).zip([0, 1].into_iter().cycle()) {
        let (merged, seconds) =
            timed(|| edits.chunks([1, BATCH_EDITS][way]).try_for_each(|edits| store.merge(edits)));
        merged?;
        totals[way] = (totals[way].0 + edits.len(), totals[way].1 + seconds);
    }
    let [singly, batched] = totals.map(|(edits, seconds)| edits as f64 / seconds);
    let (growth, peak) = ((heap() - warm) / rest.len() as f64, HEAP.peak_usage() - before);
    ensure!(store.fingerprint() == *answer, "{} is wrong after the script", S::NAME);

    let (merged, times): (Vec<_>, Vec<_>) =
        session.ripples.0.chunks(1).map(|edit| timed(|| store.merge(edit))).unzip();
    merged.into_iter().collect::<Result<()>>()?;
    ensure!(store.fingerprint() == session.ripples.1, "{} is wrong after the ripples", S::NAME);
    let blocks_ms: Vec<_> = times.chunks(RIPPLE_STEPS).map(|times| quantile(times, 0.5) * 1e3).collect();

    let figures: [f64; MEASURES.len()] = [
        session.file.len() as f64 / 1e6,
        open_s,
        open_s + read_s,
        opened / 1e6,
        warm / 1e6,
        peak as f64 / 1e6,
        mean_bytes(&session.script.0),
        singly,
        batched,
        growth,
        quantile(&blocks_ms, 0.0),
        quantile(&blocks_ms, 1.0),
        mean_bytes(&session.ripples.0),
    ];
    Ok(row(S::NAME, figures.map(figure)))
}

fn run(args: &Args) -> Result<()> {
    let (loft, plain) = record(&scene::ship(args.shapes, args.seed)?, args.seconds, args.seed)?;
    let columns = [
        row("", MEASURES),
        measure::<Layout>(&loft)?,
        measure::<Yrs>(&translate::<Yrs>(&plain)?)?,
        measure::<Loro<false>>(&translate::<Loro<false>>(&plain)?)?,
        measure::<Loro<true>>(&translate::<Loro<true>>(&plain)?)?,
    ];
    let rows = (0..=MEASURES.len()).map(|index| columns.iter().map(|column| column[index].clone()).collect());
    let changed = plain.ripples.0.iter().map(Vec::len).sum::<usize>() / plain.ripples.0.len();
    print_table(
        &format!("One copy of {} shapes. A ripple changes {changed} attributes", args.shapes),
        rows.collect(),
    );
    Ok(())
}

fn main() -> Result<()> {
    run(&Args::parse())
}

#[test]
fn every_store_gives_the_right_answers() {
    run(&Args { shapes: 1_000, seconds: 1, seed: 1 }).unwrap();
}
