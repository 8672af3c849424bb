//! Times the problem list of a layout with no checks, with checks that hold and with checks that are broken, and what
//! they add to merging an edit.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use loft_authoring::Authoring;
use loft_bench::{IMPORTER, accept};
use loft_formats::{event, read_layout};
use loft_layout::{Layout, Request, Value, Writer, attribute_name};
use loft_piping::LayoutPiping;

const RUNS: usize = 7;
const EDITS: usize = 20_000;
/// It scatters the checks and the edits over the shapes.
const STRIDE: usize = 7_919;

#[derive(Parser)]
#[command(about = "Times the problem list, and what checks add to merging an edit")]
struct Args {
    /// A layout file, as from `loft generate layout`.
    layout: PathBuf,
    /// How many checks to add.
    #[arg(long, default_value_t = 100_000)]
    checks: usize,
}

/// The least milliseconds that some work takes.
fn least_ms<S, T>(mut prepare: impl FnMut() -> S, mut work: impl FnMut(&mut S) -> T) -> f64 {
    let run = |_| {
        let (mut subject, start) = (prepare(), Instant::now());
        std::hint::black_box(work(&mut subject));
        start.elapsed().as_secs_f64() * 1e3
    };
    (0..RUNS).map(run).fold(f64::MAX, f64::min)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (mut plain, importer) = (Layout::new(), Writer::from_random(IMPORTER));
    plain.author(
        importer,
        1,
        &Request::Batch(read_layout(BufReader::new(File::open(&args.layout)?))?.edits),
    )?;
    accept(&mut plain);
    let boxes: Vec<String> =
        plain.shapes().filter(|it| it.kind() != "pipe").map(|it| it.name().into()).collect();
    ensure!(!boxes.is_empty(), "the layout has only pipes");
    let term = |index: usize, field| attribute_name(&boxes[index * STRIDE % boxes.len()], field);

    let (mut author, mut edits) = (plain.clone(), Vec::new());
    for index in 0..EDITS {
        let set = Request::Set { values: vec![(term(index, "stock"), Value::Number(index as i64))] };
        edits.push(author.author(Writer::from_random(7), 1_000, &set)?.edit);
    }

    println!("checks problems list_ms list_as_json_ms merge_us snapshot_mb");
    for (count, sign) in [(0, ""), (args.checks, "-"), (args.checks, "+")] {
        let check = |index| Request::Check {
            check: format!("k{index}"),
            rule: format!("{} >= {} {sign} 5000000", term(index, "x"), term(index + 1, "right")),
        };
        let mut checked = plain.clone();
        checked.author(importer, 2, &Request::Batch((0..count).map(check).collect()))?;
        let snapshot = checked.snapshot();
        let layout = Layout::load(&snapshot)?;
        let list_ms = least_ms(|| (), |()| layout.problems());
        let json_ms = least_ms(|| (), |()| event::problems(&layout.problems(), usize::MAX, None).finish());
        let merge_ms = least_ms(
            || layout.clone(),
            |copy| edits.iter().for_each(|edit| _ = (copy.apply(edit), copy.solve())),
        );
        let (merge_us, snapshot_mb) = (merge_ms * 1e3 / EDITS as f64, snapshot.len() as f64 / 1e6);
        println!(
            "{count} {} {list_ms:.0} {json_ms:.0} {merge_us:.2} {snapshot_mb:.2}",
            layout.problems().len()
        );
    }
    Ok(())
}
