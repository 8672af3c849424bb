//! Times Loft's commands and largest edits against a real cluster, as the layout and the job grow together.

mod client;
mod edits;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use clap::Parser;
use measure::{figure, print_table, row, timed};
use scene::{Cluster, output};

use client::Client;
use edits::Pair;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// The `loft` program.
    #[arg(long, env = "LOFT")]
    loft: PathBuf,
    /// The sizes of layout.
    #[arg(long, value_delimiter = ',', default_value = "25000,250000,2500000")]
    shapes: Vec<usize>,
    /// Chooses the layouts.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

const JOBS: [&str; 8] = [
    "import",
    "export",
    "open a client",
    "move 8% of the shapes",
    "undo a paste of 8%, oldest first",
    "the same, newest first",
    "delete a hub of 16%",
    "delete a chain of 16% from its far end",
];

fn time(command: &mut Command) -> Result<(String, Vec<f64>)> {
    let (printed, seconds) = timed(|| output(command));
    Ok((printed?, vec![seconds]))
}

/// The seconds that each of the jobs took.
fn measure(loft: &Path, shapes: usize, seed: u64) -> Result<Vec<Vec<f64>>> {
    let (cluster, ship) = (Cluster::up(loft)?, scene::ship(shapes, seed)?);
    let (file, lines) = (cluster.path("layout.jsonl"), ship.lines().take(shapes).collect::<Vec<_>>());
    let mut times = Vec::new();
    let mut note = |seconds: Vec<f64>| {
        eprintln!("{shapes} shapes, {}: {seconds:.3?} s", JOBS[times.len()]);
        times.push(seconds);
    };
    let check = |exported: String, count: usize| {
        ensure!(exported.lines().count() == count, "the export should have {count} lines");
        fs::write(&file, exported)?;
        output(Command::new(loft).arg("check").arg(&file))
    };
    let count = shapes + scene::Ship::usual_constraints(shapes);

    fs::write(&file, scene::layout_file(&ship))?;
    note(time(cluster.command("import").arg(&file))?.1);
    let (exported, seconds) = time(&mut cluster.command("export"))?;
    note(seconds);
    check(exported, count)?;
    let (author, seconds) = timed(|| Client::open(&cluster));
    note(vec![seconds]);

    let mut pair = Pair { author: author?, other: Client::open(&cluster)? };
    let part = shapes * 8 / 100;
    note(pair.move_shapes(&lines, part)?);
    let paste: Vec<_> = scene::ship(part, seed + 1)?.lines().collect();
    note(pair.undo_paste(&paste, false)?);
    note(pair.undo_paste(&paste, true)?);
    note(pair.delete_hub(2 * part)?);
    note(pair.delete_chain(2 * part)?);
    check(output(&mut cluster.command("export"))?, count + 2 * part)?;
    Ok(times)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut rows = vec![row("shapes", args.shapes.iter().map(usize::to_string))];
    rows.extend(JOBS.map(|job| vec![job.to_owned()]));
    for &shapes in &args.shapes {
        for (row, seconds) in rows[1..].iter_mut().zip(measure(&args.loft, shapes, args.seed)?) {
            row.push(seconds.into_iter().map(figure).collect::<Vec<_>>().join("/"));
        }
    }
    print_table("Seconds. For an edit: until it is applied/until it is settled on two copies", rows);
    Ok(())
}
