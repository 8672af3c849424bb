//! `loft import`: loads a layout file into a running cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use loft_client::{ClusterFile, Import};

/// Load a layout file as one edit, and wait until it is saved and judged.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.json.
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The site to save it at [default: the first].
    #[arg(long, value_name = "NAME")]
    site: Option<String>,
    /// The layout file (.jsonl).
    layout: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let cluster = ClusterFile::read(&args.cluster)?;
    let site = args.site.as_deref().unwrap_or(cluster.sites()[0]);
    eprintln!("reading {}", args.layout.display());
    let import = Import::read(&args.layout)?;
    let imported =
        crate::client::runtime()?.block_on(import.send(&cluster, site, |stage| eprintln!("{stage}")))?;
    for rejection in &imported.rejected {
        eprintln!("loft: {}", rejection.message());
    }
    println!("{imported}");
    Ok(if imported.rejected.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
