//! `loft status`: how each node is.

mod health;
mod show;

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use loft_cluster::ClusterFile;
use loft_node::StatusClient;

use self::health::Survey;
pub use self::health::problem;

const EXIT_STATUSES: &str = "Exit status:
  0  Every node serves and has caught up, there is an arbiter, no digests differ, and no client has forked for an hour
  3  Something needs attention, but every site saves edits
  4  A site cannot be seen to save edits, or two digests differ";

/// Show each node's health, lag and digest
#[derive(clap::Args)]
#[command(after_help = EXIT_STATUSES)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE", default_value = "cluster.json")]
    cluster: PathBuf,
    /// Print one JSON object, with more detail, in place of the table
    #[arg(long)]
    json: bool,
    /// Take no digests, and so do not wait for settlement
    #[arg(long)]
    no_digests: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let survey = async |cluster: &ClusterFile| {
        let client = StatusClient::new(cluster)?;
        anyhow::Ok(if args.no_digests { client.all().await } else { client.all_with_digests().await })
    };
    let mut cluster = ClusterFile::read(&args.cluster)?;
    let mut answers = survey(&cluster).await?;
    if answers.iter().flatten().any(|status| status.roster > cluster.version()) {
        eprintln!("loft: the nodes have changed; `loft cluster wait` brings the cluster file up to date");
        cluster = cluster.following(&StatusClient::new(&cluster)?.roster().await?);
        answers = survey(&cluster).await?;
    }
    let survey = Survey { cluster: &cluster, answers };
    writeln!(stdout(), "{}", if args.json { show::json(&survey).to_string() } else { show::table(&survey) })?;
    Ok(ExitCode::from(survey.health() as u8))
}
