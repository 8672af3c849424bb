//! Times late edits under order-free wishes and under a history log, on the same peak traffic.
//!
//! The traffic is played to its end, and only then do the late edits arrive. Each side must end equal to a twin that
//! had them on time. No block is dragged, which would only slow the playing.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use clap::Parser;
use history_log::History;
use loft_authoring::Authoring;
use loft_layout::{Edit, Layout, Request, Value};
use measure::{figure, print_table, quantile, row, timed};
use scene::{Change, FULL_SHAPES, Options, START_US, Ship, changes, hash};

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

const LATENESS_MS: [u64; 6] = [1_800_000, 300_000, 60_000, 10_000, 1_000, 100];
const EDITS_PER_LATENESS: usize = 100;
const JUDGE_EVERY_EDITS: usize = 300;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// The size of the layout.
    #[arg(long, default_value_t = FULL_SHAPES)]
    shapes: usize,
    /// The length of the traffic, and so the greatest lateness.
    #[arg(long, default_value_t = 1_800)]
    seconds: u64,
    /// Chooses the layout and the traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// One edit, in the form that each side takes.
struct Both {
    edit: Edit,
    /// Its time, and a last bit that is set for a late edit, so that no two tie.
    priority: u64,
    writes: Vec<(u32, i64)>,
}

/// The log's slot for each shape, attribute and constraint, by a hash of its name.
#[derive(Default)]
struct Slots(HashMap<u64, u32>);

impl Slots {
    fn both(&mut self, edit: Edit, request: &Request, layout: &Layout, late: bool) -> Both {
        let write = |change| {
            let (name, value) = match change {
                Change::Write { shape, field, value: Value::Number(number) } => {
                    (hash((shape, field)), number)
                }
                Change::Write { shape, field, value } => {
                    (hash((shape, field)), hash(format!("{value:?}")) as i64)
                }
                Change::Create { shape } => (hash(shape), 1),
                Change::Define { constraint, record } => (hash(constraint), hash(record) as i64),
                Change::Delete { shape: id } | Change::Remove { constraint: id } => (hash(id), 0),
            };
            let next = self.0.len() as u32;
            (*self.0.entry(name).or_insert(next), value)
        };
        let writes = changes(request, layout).into_iter().map(write).collect();
        Both { priority: edit.time * 2 + u64::from(late), edit, writes }
    }
}

fn traffic(seconds: u64, seed: u64) -> Options {
    Options { ripple_rate: 0, ..scene::peak(seconds, seed) }
}

/// Steps of drags that a laptop made at each of these times, without having seen any of the traffic.
fn late_edits(
    ship: &Ship,
    mut laptop: Layout,
    times_us: &[u64],
    slots: &mut Slots,
    seed: u64,
) -> Result<Vec<Both>> {
    let lines = scene::script(ship, traffic(60, seed + 1))?;
    let mut sets = lines.filter(|line| matches!(line.request, Request::Set { .. })).step_by(100);
    let mut edits = Vec::new();
    for &time_us in times_us.iter().flat_map(|time_us| [time_us; EDITS_PER_LATENESS]) {
        edits.extend(sets.find_map(|line| {
            let edit = laptop.author(scene::writer(1_000), time_us, &line.request).ok()?.edit;
            Some(slots.both(edit, &line.request, &laptop, true))
        }));
    }
    ensure!(edits.len() == times_us.len() * EDITS_PER_LATENESS, "the laptop ran out of edits");
    Ok(edits)
}

fn heap_mb(layout: &Layout) -> f64 {
    let before = HEAP.current_usage();
    let _copy = layout.clone();
    (HEAP.current_usage() - before) as f64 / 1e6
}

fn run(args: &Args) -> Result<()> {
    let ship = scene::ship(args.shapes, args.seed)?;
    let mut layout = scene::import(&ship)?.0;
    let lateness_ms: Vec<_> = LATENESS_MS.into_iter().filter(|&ms| ms <= args.seconds * 1_000).collect();
    let times_us: Vec<_> =
        lateness_ms.iter().map(|ms| START_US + (args.seconds * 1_000 - ms) * 1_000).collect();
    let mut slots = Slots::default();
    let late = late_edits(&ship, layout.clone(), &times_us, &mut slots, args.seed)?;

    let (mut twin, start_mb) = (layout.clone(), heap_mb(&layout));
    let (mut history, mut twin_history) = (History::default(), History::default());
    let mut on_time = late.iter().peekable();
    for (index, line) in scene::script(&ship, traffic(args.seconds, args.seed))?.enumerate() {
        let Ok(authored) = layout.author(line.writer, line.time_us, &line.request) else { continue };
        let next = slots.both(authored.edit, &line.request, &layout, false);
        history.apply(next.priority, &next.writes)?;
        for both in
            std::iter::from_fn(|| on_time.next_if(|late| late.priority < next.priority)).chain([&next])
        {
            twin.apply(&both.edit);
            twin_history.apply(both.priority, &both.writes)?;
            twin_history.forget_before(both.priority);
        }
        if index % JUDGE_EVERY_EDITS == 0 {
            twin.apply_ruling(&scene::judge(&mut layout));
            twin.solve();
        }
    }
    ensure!(on_time.next().is_none(), "a late edit is newer than the traffic");
    let end_mb = heap_mb(&layout);

    let mut rows = Vec::new();
    for ((ms, time_us), edits) in lateness_ms.iter().zip(times_us).zip(late.chunks(EDITS_PER_LATENESS)) {
        history.forget_before(time_us * 2);
        let wishes: Vec<_> =
            edits.iter().map(|late| timed(|| (layout.apply(&late.edit), layout.solve())).1).collect();
        let (applied, log): (Vec<_>, Vec<_>) =
            edits.iter().map(|late| timed(|| history.apply(late.priority, &late.writes))).unzip();
        applied.into_iter().collect::<Result<(), _>>()?;
        let micros = [&wishes, &log].map(|times| [0.5, 0.99].map(|fraction| quantile(times, fraction) * 1e6));
        let figures = micros.as_flattened().iter().copied().chain([history.log_bytes() as f64 / 1e6]);
        rows.push(row(format!("{} s", *ms as f64 / 1e3), figures.map(figure)));
    }
    twin.solve();
    ensure!(layout.digest() == twin.digest() && layout.violated() == 0, "lateness changed Loft's answer");
    ensure!(history.values() == twin_history.values(), "lateness changed the log's answer");

    rows.push(row("late by", ["wishes p50", "p99", "log p50", "p99", "log, MB"]));
    rows.reverse();
    print_table("One late edit, µs", rows);
    println!("Loft's whole copy: {start_mb:.1} MB before the traffic, and {end_mb:.1} MB after it.\n");
    Ok(())
}

fn main() -> Result<()> {
    run(&Args::parse())
}

#[test]
fn both_sides_end_as_if_nothing_had_been_late() {
    run(&Args { shapes: 1_000, seconds: 1, seed: 1 }).unwrap();
}
