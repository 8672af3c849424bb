//! `loft report`: merges the parts of one `loft load` run into one report.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use loft_workload::report::{Part, Report};

#[derive(clap::Args)]
pub struct Args {
    /// What `loft load --result` wrote, for every part.
    #[arg(required = true, value_name = "FILE")]
    results: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let parts = args.results.iter().map(|path| Part::read(path)).collect::<Result<_>>()?;
    print(&Report::merge(parts)?)
}

/// Prints why the run failed, if it did, and then the report.
pub fn print(report: &Report) -> Result<ExitCode> {
    let failures = report.failures();
    failures.iter().for_each(|failure| eprintln!("failed: {failure}"));
    writeln!(std::io::stdout(), "{}", serde_json::to_string(report)?)?;
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
