//! `loft layout`: the cluster's layouts.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use loft_client::ask_any;
use loft_cluster::ClusterFile;
use loft_directory::{Change, Source};
use loft_status::ListedLayouts;

use crate::directory::{call, change};
use crate::init::parse_name;
use crate::terminal::{exit_status, print_table};

/// Create, list, rename, archive and delete layouts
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
    /// Creates a layout, and waits until it can be edited. Only administrators have a role on it at first
    Create {
        /// Its name: letters, digits, - and _
        #[arg(value_parser = parse_name)]
        name: String,
        /// Start from a release of another layout
        #[arg(long, value_name = "LAYOUT@RELEASE", value_parser = parse_source)]
        from: Option<Source>,
        /// Its sites, separated by commas [default: those of the cluster's first layout]
        #[arg(long, value_name = "NAMES", value_delimiter = ',')]
        sites: Option<Vec<String>>,
        /// The number of its servers at each site [default: as for the cluster's first layout]
        #[arg(long, value_name = "N")]
        servers: Option<usize>,
    },
    /// Lists the layouts that you have a role on, and their machines
    List {
        /// Print one JSON object in place of the table
        #[arg(long)]
        json: bool,
    },
    /// Gives a layout another name. The old one still leads to it
    Rename {
        /// The layout
        layout: String,
        /// Its new name
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Brings a layout to these sites and takes it from any others, while people edit
    Sites {
        /// The layout
        layout: String,
        /// All its sites from now on, separated by commas
        #[arg(value_delimiter = ',', required = true)]
        sites: Vec<String>,
        /// The number of its servers at each new site [default: as at its first]
        #[arg(long, value_name = "N")]
        servers: Option<usize>,
    },
    /// Lets a layout only be read. The exit status is 3 if a machine has yet to hear of that, and may go on saving edits
    Archive {
        /// The layout
        layout: String,
    },
    /// Lets an archived layout be edited again
    Unarchive {
        /// The layout
        layout: String,
    },
    /// Deletes an archived layout from every machine, with its releases and history. Its names are never used again
    Delete {
        /// The layout
        layout: String,
        /// Go ahead. Without it, nothing is deleted
        #[arg(long)]
        yes: bool,
        /// Do without these machines' word that it is archived, and give up the edits that they may still be saving
        #[arg(long, value_name = "MACHINES", value_delimiter = ',', value_parser = parse_name)]
        write_off: Vec<String>,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let cluster = ClusterFile::read(&args.cluster)?;
    let (done, wanted) = match args.command {
        Command::List { json } => return list(&cluster, json).await,
        Command::Create { name, from, sites, servers } => {
            let page =
                ClusterFile { layout: name.clone(), ..cluster.clone() }.page_at(&cluster.nodes[0].address);
            (
                format!("Created {name}, which opens at {page}"),
                Change::CreateLayout { name, sites, servers, from },
            )
        }
        Command::Rename { layout, name } => {
            (format!("Renamed {layout} to {name}."), Change::RenameLayout { layout, name })
        }
        Command::Sites { layout, sites, servers } => (
            format!(
                "{layout} is moving to the sites {}. `loft layout list` shows how far it has come.",
                sites.join(", ")
            ),
            Change::SetSites { layout, sites, servers },
        ),
        Command::Archive { layout } => return archive(&cluster, layout).await,
        Command::Unarchive { layout } => {
            (format!("{layout} can be edited."), Change::UnarchiveLayout { layout })
        }
        Command::Delete { layout, yes, write_off } => {
            ensure!(
                yes,
                "this deletes {layout} for good, with its releases and history; add --yes to go ahead"
            );
            (format!("Deleted {layout}."), Change::DeleteLayout { layout, write_off })
        }
    };
    change(&cluster, &wanted).await?;
    eprintln!("{done}");
    Ok(ExitCode::SUCCESS)
}

async fn archive(cluster: &ClusterFile, layout: String) -> Result<ExitCode> {
    let wanted = Change::ArchiveLayout { layout: layout.clone() };
    let made: serde_json::Value =
        call(cluster, |it| it.post("directory").json(&wanted)).await?.json().await?;
    match made["warning"].as_str() {
        Some(warning) => eprintln!("loft: {warning}. That ends when they reach the directory."),
        None => eprintln!("{layout} can only be read."),
    }
    Ok(exit_status(made["warning"].is_null()))
}

async fn list(cluster: &ClusterFile, json: bool) -> Result<ExitCode> {
    let listed: ListedLayouts = ask_any(cluster, "/layouts").await??;
    if !listed.complete {
        eprintln!("loft: the directory is out of reach, so the latest changes may be missing");
    }
    if json {
        writeln!(stdout(), "{}", serde_json::to_string(&listed)?)?;
    } else {
        let rows = listed
            .layouts
            .into_iter()
            .map(|it| [it.name, it.state, it.role.to_string(), it.machines.join(" ")]);
        print_table(["name", "state", "role", "machines"], rows)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn parse_source(text: &str) -> Result<Source> {
    let (layout, release) = text.split_once('@').context("expected LAYOUT@RELEASE")?;
    Ok(Source::Release { layout: parse_name(layout)?, release: release.into(), is_bare: false })
}
