//! The `loft-sim` command: runs many seeds, or replays one with a transcript.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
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
        /// How many threads. 0 means one a core.
        #[arg(long, default_value_t = 0)]
        threads: usize,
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
fn planted(name: &str) -> Result<loft_server::Planted, String> {
    use loft_server::Planted::*;
    let all =
        [AckBeforeFsync, SkipDependency, VoteOnOldDisk, DropCorrection, TrimTooEarly, SkipAudit, SyncInDoubt];
    all.into_iter().find(|fault| format!("{fault:?}") == name).ok_or(format!("expected one of {all:?}"))
}

fn main() -> ExitCode {
    let args = Args::parse();
    let options = |detail| Options {
        detail,
        #[cfg(feature = "planted")]
        planted: args.planted,
    };
    let passed = match args.command {
        Command::Run { seeds, first, threads } => {
            run(first.into(), seeds.into(), threads, &options(Detail::None))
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

fn run(first: u64, seeds: u64, threads: usize, options: &Options) -> io::Result<bool> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().map_err(io::Error::other)?;
    let style =
        ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left").map_err(io::Error::other)?;
    let progress = ProgressBar::new(seeds).with_style(style);
    let summary = pool.install(|| {
        loft_sim::run_many(first..first + seeds, options, |seed, outcome| {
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
