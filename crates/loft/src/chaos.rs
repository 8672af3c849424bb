//! `loft chaos`: a fault test of a real cluster, judged by what its clients saw.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use loft_chaos::{Errand, Fault, Target, Trial};
use signal_hook::consts::{SIGINT, SIGTERM};

/// Inject faults into a real cluster, and check what its clients saw against Loft's promises
///
/// Prints a report as one line of JSON, and exits with 1 if a promise was broken.
#[derive(clap::Args)]
pub struct Args {
    /// A new folder for the data, the logs and the history [default: a temporary one, kept only on failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Test this running cluster, whose faults come from elsewhere. The test's shapes stay in its layout
    #[arg(long, value_name = "FILE", conflicts_with = "up")]
    cluster: Option<PathBuf>,
    /// That cluster's layout [default: the cluster file's, which is usually main]
    #[arg(long, value_name = "NAME", requires = "cluster", value_parser = crate::init::parse_name)]
    layout: Option<String>,
    /// Only judge the history of an earlier test
    #[arg(long, value_name = "HISTORY", exclusive = true)]
    judge: Option<PathBuf>,
    /// Chooses the faults and the edits
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The least time to go on. Each kind of fault on servers and links gets at least one turn
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=7200))]
    seconds: u64,
    /// The kinds of fault, separated by commas [default: all but long-partition, replace, resize, add-site and the lasting ones]
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    faults: Option<Vec<Fault>>,
    /// Every kind of fault
    #[arg(long, conflicts_with = "faults")]
    all_faults: bool,
    /// What to do besides editing through clients, separated by commas [default: all but bulk, and none with --cluster]
    #[arg(long, value_delimiter = ',', value_name = "KINDS", num_args = 0..=1)]
    errands: Option<Vec<Errand>>,
    /// Give the new cluster certificates
    #[arg(long, conflicts_with = "cluster")]
    tls: bool,
    /// Editing clients at each site. One more only reads
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=100))]
    clients: u16,
    /// Edits a second from each client
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// The longest wait for any one answer; make it longer than the longest fault
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = value_parser!(u32).range(1..))]
    patience: u32,
    /// A script for `loft load` to play meanwhile
    #[arg(long, value_name = "SCRIPT")]
    load: Option<PathBuf>,
    /// Further options for `loft up`, such as --import FILE
    #[arg(last = true, value_name = "UP_OPTIONS", default_values = ["--wan-ms", "40"])]
    up: Vec<String>,
}

pub fn run(mut args: Args) -> Result<ExitCode> {
    if let Some(history) = &args.judge {
        return judge(history);
    }
    for file in args.cluster.iter().chain(&args.load) {
        fs::metadata(file).with_context(|| format!("cannot read {}", file.display()))?;
    }
    let is_temporary = args.dir.is_none();
    let dir = match &args.dir {
        Some(dir) => std::path::absolute(dir)?,
        None => tempfile::Builder::new().prefix("loft-chaos-").tempdir()?.keep(),
    };
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    ensure!(fs::read_dir(&dir)?.next().is_none(), "{} is not empty; choose a new --dir", dir.display());
    eprintln!("The data, the logs and the history are in {}", dir.display());
    if let (Some(cluster), layout @ Some(_)) = (args.cluster.clone(), args.layout) {
        crate::chosen::Chosen { cluster, layout }
            .find_now()?
            .write(args.cluster.insert(dir.join("layout.json")))?;
    }

    // The first signal winds the test down, so that no node is left behind. A second ends it at once.
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 1, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let trial = Trial {
        loft: std::env::current_exe()?,
        dir: dir.clone(),
        // A release's name stays taken, so a running cluster gets none unless they are asked for.
        errands: args.errands.unwrap_or(if args.cluster.is_some() { Vec::new() } else { Errand::light() }),
        target: args
            .cluster
            .map_or(Target::Local { arguments: args.up, has_tls: args.tls }, Target::Existing),
        seed: args.seed,
        duration: Duration::from_secs(args.seconds),
        faults: args.faults.unwrap_or_else(if args.all_faults { Fault::all } else { Fault::brief }),
        clients_per_site: args.clients.into(),
        edit_period: Duration::from_secs(1) / args.rate,
        patience: Duration::from_secs(args.patience.into()),
        load: args.load,
    };
    let code = judge(&trial.run(&interrupted)?)?;
    if is_temporary && code == ExitCode::SUCCESS {
        fs::remove_dir_all(dir)?;
    }
    Ok(code)
}

fn judge(history: &std::path::Path) -> Result<ExitCode> {
    let report = loft_chaos::judge_file(history)?;
    for violation in &report.violations {
        eprintln!("{}:{}: {:?}: {}", history.display(), violation.line, violation.rule, violation.message);
    }
    eprintln!("{}", if report.ok { "Every promise held." } else { "The test failed." });
    println!("{}", serde_json::to_string(&report)?);
    Ok(if report.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
