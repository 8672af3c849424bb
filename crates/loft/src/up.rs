//! `loft up`: a whole cluster on this machine, each node in its own process.

mod children;
mod lines;
mod plan;

use std::convert::Infallible;
use std::fmt::Display;
use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use loft_client::{Client, Import, Options};
use loft_cluster::{ClusterFile, machine_of};
use loft_server::{MAX_SITE_SERVERS, MAX_SITES, Roster};
use loft_sockets::in_use::once_released;
use loft_status::StatusClient;
use loft_store::Folder;
use loft_workload::demo;
use tokio::signal::unix::{SignalKind, signal};

use self::children::Children;
use crate::status::unready;

const CLUSTER_FILE: &str = "cluster.json";
const SAMPLE_FILE: &str = "sample.jsonl";
/// It is there from the start of the first import until its end.
const UNFINISHED_FILE: &str = "import-unfinished";
/// On one machine, that is.
const MAX_SITE_RELAYS: i64 = 64;
const MAX_SITE_MACHINES: i64 = 1_000;
const COLLEAGUES: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

/// Run a whole cluster on this machine until interrupted
#[derive(clap::Args)]
pub struct Args {
    /// Holds the cluster's data, logs and cluster.json. A later run on it reopens the data
    #[arg(long)]
    dir: PathBuf,
    /// The number of sites [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_SITES as i64))]
    sites: Option<u8>,
    /// The number of servers at each site [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_SITE_SERVERS as i64))]
    servers: Option<u8>,
    /// Run this many machines at each site, and place each layout's servers on some of them [default: none, or those of the last run]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_SITE_MACHINES))]
    machines: Option<u16>,
    /// Deal each site's machines into this many racks, r1 and on [default: none, or those of the last run]
    #[arg(long, value_name = "K", requires = "machines", value_parser = clap::value_parser!(u16).range(1..=MAX_SITE_MACHINES))]
    racks: Option<u16>,
    /// The number of relays at each site [default: 0, or that of the last run]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=MAX_SITE_RELAYS))]
    relays: Option<u8>,
    /// The first of consecutive ports, one for each node [default: free ones, or those of the last run]
    #[arg(long, value_name = "BASE")]
    port: Option<u16>,
    #[command(flatten)]
    lines: lines::Lines,
    /// A layout file to load, unless the cluster has taken edits already
    #[arg(long, value_name = "FILE")]
    import: Option<PathBuf>,
    /// Start a new cluster from a backup, or from a cluster's folder of them
    #[arg(long, value_name = "BACKUP", conflicts_with = "import")]
    restore: Option<PathBuf>,
    /// Keep simulated colleagues editing the layout. A new cluster gets a sample layout, without --import
    #[arg(long)]
    demo: bool,
    /// Each data folder's budget. Logs are trimmed to fit it, except while settlement waits [default: 4096]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    disk_budget_mb: Option<u32>,
    /// How long a layout other than the first is unused before it rests, such as 10m [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = crate::serve::parse_rest_after)]
    rest_after: Option<std::time::Duration>,
    /// For fault tests: drop messages on the links that DIR/cuts.json lists, as [["from", "to"], ...]
    #[arg(long)]
    allow_faults: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let import = args.import.as_deref().map(Import::read).transpose()?;
    // Each machine costs this process a pipe and a claim on a port.
    loft_sockets::listening::max_connections()?;
    let dir = std::path::absolute(&args.dir)?;
    let _lock = once_released(dir.display(), || Folder::lock(&dir))
        .with_context(|| format!("cannot use {}", dir.display()))?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut children = Children::default();
    let outcome = tokio::select! {
        // Ctrl-C reaches the nodes too, and their end is then no news.
        biased;
        _ = interrupt.recv() => Ok(ExitCode::SUCCESS),
        _ = terminate.recv() => Ok(ExitCode::SUCCESS),
        Err(error) = keep_up(&args, &dir, import, &mut children) => Err(error),
    };
    children.stop().await?;
    outcome
}

async fn keep_up(
    args: &Args,
    dir: &Path,
    import: Option<Import>,
    children: &mut Children,
) -> Result<Infallible> {
    let mut cluster = plan::prepare(args, dir)?;
    let cluster_file = dir.join(CLUSTER_FILE);
    // Scripts wait for this file to appear, and must not find the last run's.
    match fs::remove_file(&cluster_file) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    while let Some(roster) = start(&mut cluster, dir, children).await? {
        say("the cluster has changed its nodes since the last run");
        std::mem::take(children).stop().await?;
        cluster = plan::follow(args, dir, &roster)?;
    }
    tokio::select! {
        opened = open(args, dir, &cluster, import) => opened?,
        exit = children.next_exit() => bail!(exit?.0),
    }
    cluster.write(&cluster_file)?;
    writeln!(std::io::stdout(), "ready {} {}", cluster_file.display(), cluster.url)?;

    let report_exits = async {
        loop {
            say(children.next_exit().await?.0);
        }
    };
    let colleagues = async {
        if args.demo {
            say(format_args!("{COLLEAGUES} simulated colleagues are at work; Ctrl-C stops everything"));
            if let Err(error) = demo::keep_working(&cluster, COLLEAGUES).await {
                say(format_args!("the simulated colleagues have stopped: {error:#}"));
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        failed = report_exits => failed,
        never = colleagues => never,
    }
}

/// Starts the nodes, and waits until they serve. Gives the cluster's roster instead, if that has other nodes.
async fn start(cluster: &mut ClusterFile, dir: &Path, children: &mut Children) -> Result<Option<Roster>> {
    let servers = cluster.servers().count();
    let relays = match cluster.nodes.len() - servers {
        0 => String::new(),
        relays => format!(" and {relays} relays"),
    };
    say(format_args!("starting {servers} servers{relays}; the sites are {}", cluster.sites().join(", ")));
    for machine in &mut cluster.machines {
        machine.pid = children.start(&machine.name, &machine.command, dir)?;
    }
    for node in &mut cluster.nodes {
        node.pid = match cluster.machines.iter().find(|machine| machine.name == machine_of(&node.name)) {
            Some(machine) => machine.pid,
            None => children.start(&node.name, &node.command, dir)?,
        };
    }
    let other_roster = async {
        loop {
            if let Some(roster) = roster_with_other_nodes(cluster).await {
                return roster;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    // The others know who has taken the place of a node that was removed.
    let failure = async {
        loop {
            let (exit, is_removed) = children.next_exit().await?;
            ensure!(is_removed && !children.is_empty(), exit);
            say(exit);
        }
    };
    tokio::select! {
        roster = other_roster => Ok(Some(roster)),
        serving = wait_until_serving(cluster) => Ok(serving.map(|_| roster_with_other_nodes(cluster))?.await),
        failed = failure => failed,
    }
}

async fn roster_with_other_nodes(cluster: &ClusterFile) -> Option<Roster> {
    let roster = StatusClient::new(cluster).ok()?.roster().await.ok()?;
    (cluster.following(&roster).nodes != cluster.nodes).then_some(roster)
}

/// Waits for the nodes, then gives a cluster that has never taken an edit its first layout.
async fn open(args: &Args, dir: &Path, cluster: &ClusterFile, import: Option<Import>) -> Result<()> {
    let has_edits = wait_until_serving(cluster).await?;
    wait_until_joined(cluster).await?;
    if let Some(folder) = args.restore.as_deref().filter(|path| crate::backup::list::is_at(path)) {
        say(crate::backup::all::restore(cluster, folder).await?.summary("restored")?);
    }
    let mark = dir.join(UNFINISHED_FILE);
    let is_resumed = (import.is_some() || args.demo) && mark.exists();
    let has_edits = has_edits && (!is_resumed || shows_shapes(cluster).await?);
    let import = match import {
        Some(_) if has_edits => {
            say("the cluster has a layout already, so --import is skipped; `loft import` adds to a layout");
            None
        }
        None if args.demo && !has_edits => {
            demo::write_sample(&dir.join(SAMPLE_FILE))?;
            Some(Import::read(&dir.join(SAMPLE_FILE))?)
        }
        None if !args.demo => return Ok(()),
        import => import,
    };
    if let Some(import) = import {
        fs::File::create(&mark)?.sync_all()?;
        say(import.send(cluster, cluster.sites()[0], crate::progress::shown()).await?);
        wait_until_serving(cluster).await?;
    }
    if mark.exists() {
        fs::remove_file(mark)?;
    }
    Ok(())
}

/// An import that was interrupted has left edits, which show all of it or nothing.
async fn shows_shapes(cluster: &ClusterFile) -> Result<bool> {
    let mut client = Client::open(cluster, cluster.sites()[0], Options::default()).await?;
    client.sync().await?;
    Ok(client.layout().shape_count() > 0)
}

/// Returns whether the cluster has ever taken an edit.
async fn wait_until_serving(cluster: &ClusterFile) -> Result<bool> {
    let client = StatusClient::new(cluster)?;
    let mut last_report = Instant::now();
    loop {
        let answers = client.all().await;
        let mut problems = cluster.nodes.iter().zip(&answers).filter_map(|(node, it)| {
            // Until a new cluster has noted its level, it refuses comments, branches and freezes.
            let lacks_level = it.as_ref().is_ok_and(|status| status.level.is_none());
            Some((
                node,
                unready(it).or(lacks_level.then(|| "it has yet to learn the cluster's level".into()))?,
            ))
        });
        let Some((node, first)) = problems.next() else {
            return Ok(answers.iter().flatten().flat_map(|status| &status.server).any(|it| it.latest_us > 0));
        };
        if last_report.elapsed() >= PROGRESS_INTERVAL {
            let waiting = 1 + problems.count();
            say(format_args!("waiting for {waiting} of {} nodes ({}: {first})", answers.len(), node.name));
            last_report = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_until_joined(cluster: &ClusterFile) -> Result<()> {
    let mut last_report = Instant::now();
    let mut awaited = Vec::from_iter(&cluster.machines);
    while let Some(first) = awaited.first() {
        if last_report.elapsed() >= PROGRESS_INTERVAL {
            say(format_args!("waiting for {} machines to report, such as {}", awaited.len(), first.name));
            last_report = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let listed = crate::machine::list(cluster).await.map(|it| it.machines).unwrap_or_default();
        awaited.retain(|own| !listed.iter().any(|it| it.name == own.name && it.used.is_some()));
    }
    Ok(())
}

/// Progress, which must not end the cluster if nobody reads it any more.
fn say(line: impl Display) {
    _ = writeln!(std::io::stderr(), "{line}");
}
