//! Loft against Hocuspocus, one after the other on this machine, with the same layout, script and client count.
//!
//! Each player fails unless every client gets every edit and the copies end equal.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use clap::Parser;
use measure::{figure, print_table, row};
use scene::{Cluster, output};
use serde_json::Value;

const HOCUSPOCUS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../hocuspocus/src/main.ts");
/// Above this, 400 Yjs documents do not fit in 100 GB.
const MOST_SHAPES_IN_FULL_COPIES: usize = 25_000;
const QUANTILES: [&str; 4] = ["p50", "p99", "p999", "max"];

#[derive(Parser)]
#[command(about)]
struct Args {
    /// The `loft` program.
    #[arg(long, env = "LOFT")]
    loft: PathBuf,
    /// The sizes of layout. Try 250000 only with 120 GB of memory.
    #[arg(long, value_delimiter = ',', default_value = "10000")]
    shapes: Vec<usize>,
    /// How many clients edit and listen.
    #[arg(long, default_value_t = 400)]
    clients: u32,
    /// Edits a second.
    #[arg(long, default_value_t = 3_000)]
    rate: u64,
    /// The length of the script.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// How long Hocuspocus gathers updates before it sends them on.
    #[arg(long, value_delimiter = ',', default_value = "0")]
    flush_delay_ms: Vec<u32>,
    /// Chooses the layouts and the scripts.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Runs a player, and returns its report's latencies, and how busy Node's threads were.
fn play(name: String, player: &mut Command) -> Result<Vec<String>> {
    eprintln!("Playing {name}");
    let report: Value = serde_json::from_str(&output(player)?)?;
    let latencies = QUANTILES.iter().map(|quantile| report["visible_ms"][quantile].as_f64().map(figure));
    let mut cells = latencies.collect::<Option<Vec<_>>>().context("the report has no latencies")?;
    cells.extend(
        ["server", "players"].map(|who| report["busy"][who].as_f64().map(figure).unwrap_or_default()),
    );
    Ok(row(name, cells))
}

fn compare(args: &Args, shapes: usize, dir: &Path) -> Result<Vec<Vec<String>>> {
    let Args { clients, rate, seconds, seed, .. } = args;
    let (layout, script) = (dir.join("layout.jsonl"), dir.join("script.jsonl"));
    let traffic = format!("--clients {clients} --rate {rate} --seconds {seconds} --laptops 0 --joiners 0");
    for (path, what) in
        [(&layout, "layout".into()), (&script, format!("script --script-seed {seed} {traffic}"))]
    {
        let words = format!("generate {what} --shapes {shapes} --seed {seed}");
        fs::write(path, output(Command::new(&args.loft).args(words.split(' ')))?)?;
    }

    let cluster = Cluster::up(&args.loft)?;
    output(cluster.command("import").arg(&layout))?;
    let mut rows =
        vec![play(format!("{shapes} shapes, Loft"), cluster.command("load").arg("--script").arg(&script))?];
    drop(cluster);

    let fitting = ["full", "shared"].into_iter().skip((shapes > MOST_SHAPES_IN_FULL_COPIES).into());
    for copies in fitting {
        for delay_ms in args.flush_delay_ms.iter().map(u32::to_string) {
            let mut node = Command::new("node");
            node.args(["--max-old-space-size=16000", HOCUSPOCUS])
                .args([&layout, &script])
                .args([copies, &delay_ms]);
            rows.push(play(
                format!("{shapes} shapes, Hocuspocus, {copies} copies, flush {delay_ms} ms"),
                &mut node,
            )?);
        }
    }
    Ok(rows)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut rows = vec![row("", QUANTILES.into_iter().chain(["server busy", "busiest player"]))];
    for &shapes in &args.shapes {
        rows.extend(compare(&args, shapes, tempfile::tempdir()?.path())?);
    }
    print_table(
        &format!("ms to the last of {} clients, at {} edits a second", args.clients, args.rate),
        rows,
    );
    Ok(())
}
