//! Times all that passes over a whole layout, on a real ship of any size.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::{IMPORTER, accept};
use loft_formats::read_layout;
use loft_layout::{Layout, Request, Value, Writer, attribute_name};
use loft_workload::ship::Ship;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

const EDIT_LINES: usize = 100_000;
const UPDATES: u64 = 100;
const UPDATED_SHAPES: u64 = 3_000;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// How many shapes the ship has, each with 15 further attributes and 3 constraints.
    shapes: usize,
    /// Where its snapshot is kept between runs.
    snapshot: PathBuf,
}

/// Prints the time that passes, the processor time of all threads, and the growth of the heap with its peak.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is not negative");
    HEAP.reset_peak_usage();
    let (start, used_before, heap_before) = (Instant::now(), used(), HEAP.current_usage());
    let result = work();
    let [wall_ms, cpu_ms] = [start.elapsed(), used() - used_before].map(|it| it.as_millis());
    let [kept, peak] =
        [HEAP.current_usage(), HEAP.peak_usage()].map(|it| it.saturating_sub(heap_before) / 1_000_000);
    println!("{name:12} {wall_ms:6} ms {cpu_ms:6} ms in all threads {kept:5} MB {peak:5} MB at the peak");
    result
}

fn generate(shapes: usize) -> Result<Layout> {
    let ship = Ship::generate(shapes, 3 * shapes, 1)?.with_attributes(15);
    let (mut layout, mut lines) = (Layout::new(), ship.lines().peekable());
    while lines.peek().is_some() {
        let text: String = lines.by_ref().take(EDIT_LINES).map(|line| format!("{line}\n")).collect();
        layout.author(
            Writer::from_random(IMPORTER),
            1,
            &Request::Batch(read_layout(text.as_bytes())?.edits),
        )?;
        accept(&mut layout);
    }
    Ok(layout)
}

/// As a script would, sets one attribute of thousands of scattered shapes at a time.
fn update(layout: &mut Layout) -> Result<()> {
    for round in 0..UPDATES {
        let write = |index: u64| {
            let slot = (round * UPDATED_SHAPES + index) * 2_654_435_761 % u64::from(layout.shape_slots());
            let field = ["status", "due", "supplier"][round as usize % 3];
            Some((
                attribute_name(&layout.shape_at(slot as u32)?.name(), field),
                Value::Text(format!("stage {round}")),
            ))
        };
        let values = (0..UPDATED_SHAPES).filter_map(write).collect();
        layout.author(Writer::from_random(1), 1, &Request::Set { values })?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    if !args.snapshot.exists() {
        std::fs::write(&args.snapshot, timed("generate", || generate(args.shapes))?.snapshot())?;
    }
    let snapshot = std::fs::read(&args.snapshot)?;
    let mut layout = timed("open", || Layout::load(&snapshot))?;
    ensure!(layout.shape_count() == args.shapes, "that snapshot is of another ship");
    ensure!(timed("snapshot", || layout.snapshot()) == snapshot, "the snapshots differ");
    let path = args.snapshot.with_extension("image");
    timed("write image", || layout.write_image(&[], File::create(&path)?))?;
    let image = File::open(&path)?;
    std::fs::remove_file(path)?;
    let read = || Layout::read_image(&[], image.metadata()?.len(), |to, at| image.read_exact_at(to, at));
    let mut behind = timed("read image", read)?;
    timed("updates", || update(&mut layout))?;
    let patch = timed("patch", || layout.patch(behind.base()));
    timed("merge", || behind.merge(&patch).map(|()| behind.solve()))?;
    ensure!(timed("digest", || layout.digest()) == behind.digest(), "the copies differ");
    println!("a snapshot of {} bytes, a patch of {}; {:?}", snapshot.len(), patch.len(), layout.size());
    Ok(())
}
