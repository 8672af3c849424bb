//! The `loft` command. Each subcommand is one module, with its `Args` and its `run`.

mod chaos;
mod check;
mod client;
mod export;
mod generate;
mod import;
mod load;
mod report;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A replicated diagram editor with constraints.
#[derive(Parser)]
#[command(name = "loft", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Client(client::Args),
    Import(import::Args),
    Export(export::Args),
    /// Write a seeded ship layout, or a workload script for one.
    Generate(generate::Args),
    Check(check::Args),
    Chaos(chaos::Args),
    /// Play a workload script against a cluster, and report latencies.
    Load(load::Args),
    /// Merge the parts of one `load` run into one report.
    Report(report::Args),
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Chaos(args) => chaos::run(args),
        Command::Check(args) => check::run(args),
        Command::Client(args) => client::run(args),
        Command::Export(args) => export::run(args),
        Command::Import(args) => import::run(args),
        Command::Generate(args) => generate::run(args),
        Command::Load(args) => load::run(args),
        Command::Report(args) => report::run(args),
    }
}

fn main() -> ExitCode {
    match Cli::try_parse() {
        Ok(cli) => run(cli.command).unwrap_or_else(|error| {
            eprintln!("loft: {error:#}");
            ExitCode::FAILURE
        }),
        Err(usage) => usage.exit(),
    }
}
