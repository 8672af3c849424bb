//! `loft check`: checks a layout file with code that shares nothing with the solver.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;

/// Check that every constraint and check in a layout file holds.
///
/// Also finds dangling names, duplicate ids, two constraints that compute one attribute, and cycles. Prints a
/// summary as one line of JSON, and exits with 1 if there is any problem.
#[derive(clap::Args)]
pub struct Args {
    /// The layout file (.jsonl), or - for standard input
    layout: PathBuf,
}

pub fn run(Args { layout }: Args) -> anyhow::Result<ExitCode> {
    let report = if layout.as_os_str() == "-" {
        loft_check::check(io::stdin().lock())
    } else {
        File::open(&layout).and_then(|file| loft_check::check(BufReader::new(file)))
    };
    let report = report.with_context(|| format!("cannot read {}", layout.display()))?;
    for problem in &report.problems {
        eprintln!("{}:{}: {}", layout.display(), problem.line, problem);
    }
    println!("{}", serde_json::to_string(&report)?);
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
