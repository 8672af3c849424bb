//! `loft machine`: running a machine, and looking after the cluster's machines.

mod write_off;

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use loft_cluster::ClusterFile;
use loft_directory::{Change, Duty};
use loft_machine::Joining;
use loft_node::{ListedMachine, ListedMachines};

use crate::directory::{call, change};
use crate::init::{parse_name, parse_server};
use crate::serve::Service;
use crate::terminal::print_table;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Run a machine, and list, drain, write off and remove machines
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE", global = true, default_value = "cluster.json")]
    cluster: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Joins this machine to the cluster, and runs the servers that are placed on it until interrupted
    Join(Box<Join>),
    #[command(flatten)]
    Other(Order),
}

#[derive(clap::Args)]
struct Join {
    /// Its site, and where others reach it, such as yard=10.0.1.4:7400 [default: as in the cluster file, or else as it last was]
    #[arg(value_name = "SITE=HOST:PORT", value_parser = parse_server)]
    place: Option<(String, String)>,
    /// The machine's name, which is also its certificate's
    #[arg(long, value_parser = parse_name)]
    name: String,
    /// The rack that it is in, or whatever else of its site can die with it. It counts if it differs from the last start's [default: the one that it was last given]
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    rack: Option<String>,
    /// Its folder. The data folder of a server by this name will do, and keeps its layout
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    service: Service,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Lists the machines, and what their servers take
    List {
        /// Print one JSON object, with each machine's layouts, in place of the table
        #[arg(long)]
        json: bool,
    },
    /// Says which rack a machine is in. A layout's servers that share one are then moved apart
    Rack {
        /// The machine
        name: String,
        /// The rack
        #[arg(value_parser = parse_name, required_unless_present = "none")]
        rack: Option<String>,
        /// It shares a rack with no other
        #[arg(long, conflicts_with = "rack")]
        none: bool,
    },
    /// Moves every server off a machine, and waits for that. It loses no saved edit, and so fails if a dead machine may
    /// alone have some. The cluster goes on if this is interrupted
    Drain {
        /// The machine
        name: String,
    },
    /// Stops waiting for a machine that is lost for good. Any saved edit that only it has is lost
    WriteOff {
        /// The machine
        name: String,
        /// Go ahead. Without it, this only names the layouts that may lose edits
        #[arg(long)]
        yes: bool,
    },
    /// Lets a drained machine take servers again
    Resume {
        /// The machine
        name: String,
    },
    /// Forgets a machine that has no servers
    Remove {
        /// The machine
        name: String,
    },
    /// Sets how long a machine must be dead before its servers are replaced. It is 2m at first
    ReplaceAfter {
        /// Such as 90s or 1h
        #[arg(value_parser = humantime::parse_duration)]
        time: Duration,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    let cluster = ClusterFile::read(&args.cluster)?;
    match args.command {
        Command::Join(options) => join(cluster, &args.cluster, *options),
        Command::Other(order) => give(&cluster, order).map(|()| ExitCode::SUCCESS),
    }
}

fn join(
    cluster: ClusterFile,
    path: &Path,
    Join { place, name, rack, dir, service }: Join,
) -> Result<ExitCode> {
    let (site, address) = match place {
        Some(place) => place,
        None => loft_machine::place_of(&cluster, &name, &dir)?
            .with_context(|| format!("the cluster file has no machine {name}, so give its SITE=HOST:PORT"))?,
    };
    service.bind_fate();
    let machine = service.machine(cluster, path, loft_roster::Node { name, site, address }, dir);
    let joining = Joining { machine, rack, listen: service.listen, create: service.new, is_leaving: false };
    let ending = loft_machine::run_machine(joining)?;
    crate::serve::end(&service, ending)
}

#[tokio::main(flavor = "current_thread")]
async fn give(cluster: &ClusterFile, order: Order) -> Result<()> {
    match order {
        Order::List { json: true } => {
            Ok(writeln!(stdout(), "{}", serde_json::to_string(&list(cluster).await?)?)?)
        }
        Order::List { json: false } => {
            let headings = ["name", "site", "address", "state", "layouts", "memory", "cores", "rack"];
            print_table(headings, list(cluster).await?.machines.into_iter().map(row))?;
            Ok(())
        }
        Order::Rack { name, rack, .. } => change(cluster, &Change::SetRack { machine: name, rack }).await,
        Order::Drain { name } => drain(cluster, name).await,
        Order::WriteOff { name, yes } => write_off::run(cluster, &name, yes).await,
        Order::Resume { name } => change(cluster, &Change::ResumeMachine { machine: name }).await,
        Order::Remove { name } => change(cluster, &Change::RemoveMachine { machine: name }).await,
        Order::ReplaceAfter { time } => {
            let seconds = time.as_secs().try_into().context("that is too long")?;
            change(cluster, &Change::ReplaceAfter { seconds }).await
        }
    }
}

pub async fn list(cluster: &ClusterFile) -> Result<ListedMachines> {
    Ok(call(cluster, |machine| machine.get("machines")).await?.json().await?)
}

fn row(
    ListedMachine { name, site, rack, address, duty, layouts, used, capacity, .. }: ListedMachine,
) -> [String; 8] {
    let state = match (used, duty) {
        (None, _) => "silent",
        (_, Duty::Working) => "working",
        (_, Duty::Draining) if layouts.is_empty() => "drained",
        (_, Duty::Draining) => "draining",
    };
    let figures = used.zip(capacity).map(|(used, all)| {
        let cores = format!("{:.2} of {}", f64::from(used.millicores) / 1_000.0, all.millicores / 1_000);
        [format!("{} of {} MiB", used.memory_mib, all.memory_mib), cores]
    });
    let [memory, cores] = figures.unwrap_or_default();
    [name, site, address, state.into(), layouts.len().to_string(), memory, cores, rack.unwrap_or_default()]
}

/// The directory's own servers may be moving, so it is no failure if they do not answer for a while.
async fn drain(cluster: &ClusterFile, name: String) -> Result<()> {
    change(cluster, &Change::DrainMachine { machine: name.clone() }).await?;
    let mut said = String::new();
    loop {
        let news = match list(cluster).await.map(|all| all.machines.into_iter().find(|it| it.name == name)) {
            Ok(Some(machine)) if !machine.layouts.is_empty() => {
                ensure!(machine.duty == Duty::Draining, "somebody has let {name} take servers again");
                ensure!(
                    machine.used.is_some() || machine.missing != machine.layouts,
                    "{name} is silent, and may alone have saved edits of {}. Start it again, and the drain ends by itself. \
                     If it is lost for good, see `loft machine write-off {name}`",
                    machine.missing.join(", ")
                );
                format!("moving the servers of {}", machine.layouts.join(", "))
            }
            Ok(_) => break,
            Err(_) => "waiting for the directory".into(),
        };
        if news != said {
            eprintln!("{news}");
            said = news;
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
    eprintln!("{name} has no servers, and gets none until `loft machine resume {name}`.");
    Ok(())
}
