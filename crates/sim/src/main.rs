//! The `loft-sim` command: runs many seeds, or replays one with a transcript.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand, ValueEnum};
use indicatif::{ProgressBar, ProgressStyle};
use loft_sim::delays::{Setting, Trouble, measure};
use loft_sim::{Detail, Options};

/// Runs Loft's servers and copies under seeded faults in virtual time, and checks every promise.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// Put a deliberate fault in every server.
    #[cfg(feature = "planted")]
    #[arg(long, global = true, value_parser = planted)]
    planted: Option<loft_server::Planted>,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and count what happened in them.
    Run {
        /// How many seeds.
        #[arg(long, default_value_t = 1_000)]
        seeds: u32,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first: u32,
        /// Take seeds from all 41 families in turn. `--first` then counts from the start of each.
        #[arg(long)]
        every_family: bool,
        /// How many threads. 0 means one a core.
        #[arg(long, default_value_t = 0)]
        threads: usize,
    },
    /// Measure the time to the last copy under each kind of trouble.
    Delays {
        #[command(flatten)]
        setting: Setting,
        /// The kinds of trouble [default: all].
        #[arg(value_enum)]
        troubles: Vec<Trouble>,
    },
    /// Run one seed, and print its transcript.
    Replay {
        /// The seed.
        seed: u64,
        /// How much to print.
        #[arg(long, value_enum, default_value = "story")]
        detail: Detail,
    },
}

#[cfg(feature = "planted")]
fn planted(name: &str) -> Result<loft_server::Planted, serde::de::value::Error> {
    serde::Deserialize::deserialize(serde::de::value::StrDeserializer::new(name))
}

/// Returns whether every edit reached every copy.
fn print_delays(setting: Setting, troubles: &[Trouble]) -> io::Result<bool> {
    let (mut out, mut has_arrived) = (io::stdout().lock(), true);
    writeln!(
        out,
        "trouble        p50 ms     p99   p99.9 slowest  packets/copy/s  bytes/copy/edit  saves/edit  disconnects  later p99  Mbit/s  packets/server/s  of them far  fsyncs/server/s  queue ms"
    )?;
    for &trouble in troubles {
        let delays = measure(setting, trouble);
        let [p50, p99, p999, slowest] = [500, 990, 999, 1_000].map(|it| delays.within_us(it) as f64 / 1e3);
        let (name, edits, copies) =
            (format!("{trouble:?}"), delays.visible_us.len() as f64, setting.copies as f64);
        let packets = delays.packets as f64 / copies / setting.seconds as f64;
        let (bytes, saves) = (delays.bytes as f64 / copies / edits, delays.saves as f64 / edits);
        write!(out, "{name:<13} {p50:>7.1} {p99:>7.1} {p999:>7.1} {slowest:>7.1} ")?;
        write!(out, "{packets:>15.0} {bytes:>16.1} {saves:>11.3} {:>12}", delays.disconnects)?;
        write!(out, " {:>10.1} {:>7.2}", delays.later_within_us(990) as f64 / 1e3, delays.line_mbit)?;
        let [peer, far, syncs] = [delays.peer_packets, delays.far_packets, delays.syncs]
            .map(|count| count / setting.servers() as u64 / setting.seconds);
        writeln!(out, " {peer:>17} {far:>12} {syncs:>16} {:>9.1}", delays.queue_us as f64 / 1e3)?;
        has_arrived &= delays.within_us(1_000) < u64::MAX;
    }
    Ok(has_arrived)
}

fn main() -> ExitCode {
    let args = Args::parse();
    let options = |detail| Options {
        detail,
        #[cfg(feature = "planted")]
        planted: args.planted,
    };
    let passed = match args.command {
        Command::Delays { setting, troubles } => {
            print_delays(setting, if troubles.is_empty() { Trouble::value_variants() } else { &troubles })
        }
        Command::Run { seeds, first, every_family, threads } => {
            run(first.into(), seeds.into(), every_family, threads, &options(Detail::None))
        }
        Command::Replay { seed, detail } => replay(seed, &options(detail)),
    };
    match passed {
        Ok(true) => return ExitCode::SUCCESS,
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => eprintln!("loft-sim: {error}"),
        _ => {}
    }
    ExitCode::FAILURE
}

fn run(
    first: u64,
    seeds: u64,
    has_every_family: bool,
    threads: usize,
    options: &Options,
) -> io::Result<bool> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().map_err(io::Error::other)?;
    let style =
        ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left").map_err(io::Error::other)?;
    let progress = ProgressBar::new(seeds).with_style(style);
    let all: Box<dyn Iterator<Item = u64> + Send> =
        if has_every_family { Box::new(loft_sim::every_family(first)) } else { Box::new(first..) };
    let summary = pool.install(|| {
        loft_sim::run_many(all.take(seeds as usize), options, |seed, outcome| {
            progress.inc(1);
            if let Some(violation) = &outcome.violation {
                let text = violation.to_string();
                progress
                    .suspend(|| eprintln!("seed {seed}: {:.200}", text.lines().next().unwrap_or_default()));
            }
        })
    });
    progress.finish_and_clear();
    let mut out = io::stdout().lock();
    writeln!(out, "{}", summary.tally)?;
    writeln!(
        out,
        "{seeds} seeds from {first}: {} failed. {:.1} simulated hours in {:.0} s on {} threads.",
        summary.violations.len(),
        summary.simulated_us as f64 / 3.6e9,
        progress.elapsed().as_secs_f64(),
        pool.current_num_threads(),
    )?;
    if let Some(seed) = summary.violations.keys().next() {
        writeln!(out, "To see the first failure: loft-sim replay {seed}")?;
    }
    Ok(summary.violations.is_empty())
}

fn replay(seed: u64, options: &Options) -> io::Result<bool> {
    let outcome = loft_sim::run(seed, options);
    let mut out = io::BufWriter::new(io::stdout().lock());
    outcome.transcript.iter().try_for_each(|line| writeln!(out, "{line}"))?;
    match &outcome.violation {
        Some(violation) => writeln!(out, "seed {seed} FAILED. {violation}")?,
        None => writeln!(out, "seed {seed} passed, with fingerprint {:016x}", outcome.fingerprint)?,
    }
    out.flush()?;
    Ok(outcome.violation.is_none())
}
