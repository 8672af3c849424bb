//! `loft new-folder`: what `loft serve --new` does before it serves.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use loft_cluster::ClusterFile;

/// Make the data folder of a new cluster's server, so that its service never needs --new
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, from `loft init`
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Which of the file's servers it is for
    #[arg(long)]
    name: String,
    /// The folder. Never use this command to replace a lost one: start the server with none instead
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    loft_node::create_folder(&ClusterFile::read(&args.cluster)?, &args.name, &args.dir)?;
    Ok(ExitCode::SUCCESS)
}
