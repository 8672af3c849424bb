//! `loft load`: plays a workload script against a cluster, and prints the report.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use loft_workload::load::{Options, play};
use loft_workload::report::Share;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// The script, or `-` for standard input.
    #[arg(long)]
    script: PathBuf,
    /// Play the clients whose number is K modulo N. The N parts wait for each other to start and to finish.
    #[arg(long, value_name = "K/N", default_value_t = Share::WHOLE)]
    part: Share,
    /// Write this part's result, for `loft report` to merge.
    #[arg(long, value_name = "FILE")]
    result: Option<PathBuf>,
    /// Write what each client sent and got back, as JSON Lines.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Write one final copy as a layout file.
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// The longest wait for a final sync, or for the other parts.
    #[arg(long, default_value_t = 300)]
    timeout_seconds: u32,
    /// The time between each copy's background digest checks [default: as for any client].
    #[arg(long)]
    check_seconds: Option<u32>,
    /// Start no earlier than this time, such as 2027-01-08T09:30:00Z, so that runs on several layouts overlap.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    not_before: Option<SystemTime>,
    /// After the last line, wait for standard input to close before the final sync, so that other writers can finish.
    #[arg(long)]
    hold: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let seconds = |seconds: u32| Duration::from_secs(seconds.into());
    let options = Options {
        script: args.script,
        share: args.part,
        history: args.history,
        export: args.export,
        result: args.result,
        timeout: seconds(args.timeout_seconds),
        check_interval: args.check_seconds.map(seconds),
        not_before: args.not_before,
        holds: args.hold,
    };
    if options.share.count > 1 && options.result.is_none() {
        eprintln!("without --result, this part cannot be merged with the others afterwards");
    }
    crate::report::print(&play(&args.cluster.find_now()?, &options)?)
}
