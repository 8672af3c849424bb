//! `loft status`: how each node is.

mod all;
mod health;
mod racks;
mod show;

use std::io::{Write, stdout};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use loft_cluster::ClusterFile;
use loft_status::StatusClient;
use loft_wire::{Claims, Role};
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use self::all::Others;
use self::health::{Depth, Health, Survey};
pub use self::health::{is_serving, unready};
use self::racks::Racks;
pub use self::show::missing;

/// While every node serves, anything else must last this many more surveys to count.
const SECOND_LOOKS: usize = 3;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Digests cost machines processor time and memory, so only this many layouts take them at once.
static DIGESTING: Semaphore = Semaphore::const_new(12);

const EXIT_STATUSES: &str = "Exit status, for the worst of all the layouts that you have a role on, unless --layout names one:
  0  Every node serves and has caught up, there is an arbiter, no digests differ, and no client has forked for an hour
  3  Something needs attention or could not be checked, but every site saves edits
  4  A site cannot be seen to save edits, or two digests differ";

/// Show each node's health, lag and digest, and every other layout that needs attention
#[derive(clap::Args)]
#[command(after_help = EXIT_STATUSES)]
pub struct Args {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// Print one JSON object, with more detail, in place of the table
    #[arg(long)]
    json: bool,
    /// Leave out the table of the cluster file's own layout, and show only a line for each layout that needs attention
    #[arg(long, conflicts_with = "layout")]
    all: bool,
    /// Take no digests, and so do not wait for settlement
    #[arg(long)]
    no_digests: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let (layouts, racks) = tokio::join!(of_layouts(&args), Racks::survey(&args));
    let ((health, json, text), racks) = (layouts?, racks.unwrap_or_default());
    let health = if racks.is_empty() { health } else { health.max(Health::Degraded) };
    let (json, text) =
        (racks.add_to(json), Vec::from_iter([text].into_iter().chain(racks.lines())).join("\n"));
    writeln!(stdout(), "{}", if args.json { json.to_string() } else { text })?;
    Ok(ExitCode::from(health as u8))
}

async fn of_layouts(args: &Args) -> Result<(Health, Value, String)> {
    match (args.all, &args.cluster.layout) {
        (true, _) => {
            let all = Others::survey(args, None).await?;
            Ok((all.health(), all.add_to(json!({"healthy": true})), all.lines().join("\n")))
        }
        (false, Some(_)) => in_detail(args).await,
        (false, None) => with_others(args).await,
    }
}

/// One layout's health, JSON and table.
async fn in_detail(args: &Args) -> Result<(Health, Value, String)> {
    let shown = |survey: &Survey| (show::json(survey), show::table(survey));
    let (health, (json, table)) = examine(args, args.cluster.find().await?, shown).await?;
    Ok((health, json, table))
}

/// The same for the cluster file's layout, and then the others in short.
async fn with_others(args: &Args) -> Result<(Health, Value, String)> {
    let own = ClusterFile::read(&args.cluster.cluster)?.layout;
    let (detail, others) = tokio::join!(in_detail(args), Others::survey(args, Some(&own)));
    let ((health, json, table), mut others) = (detail?, others.unwrap_or_default());
    for _ in 0..SECOND_LOOKS {
        if health == Health::Healthy && !others.is_complete {
            others = Others::survey(args, Some(&own)).await.unwrap_or_default();
        }
    }
    let text = [vec![table], others.lines()].concat().join("\n");
    Ok((health.max(others.health()), others.add_to(json), text))
}

/// Surveys one layout's nodes.
async fn examine<T>(
    args: &Args,
    mut cluster: ClusterFile,
    shown: impl Fn(&Survey) -> T,
) -> Result<(Health, T)> {
    let ask = async |cluster: &ClusterFile| {
        let client = StatusClient::new(cluster)?;
        let answers = client.all().await;
        if args.no_digests || answers.iter().flatten().all(|it| it.is_resting) {
            return Ok(answers);
        }
        let _turn = DIGESTING.acquire().await?;
        anyhow::Ok(client.with_digests(answers).await)
    };
    cluster = cluster.without_missing();
    let mut answers = ask(&cluster).await?;
    if let Some(roster) = StatusClient::new(&cluster)?.newer_roster(&answers).await? {
        eprintln!("loft: the nodes have changed; `loft cluster wait` brings the cluster file up to date");
        cluster = cluster.following(&roster).without_missing();
        answers = ask(&cluster).await?;
    }
    let depth = match Claims::read(&cluster.secret) {
        _ if args.no_digests => Depth::Nothing,
        Some((claims, _)) if claims.role != Role::Administrator => Depth::Digests,
        _ => Depth::LiveLayouts,
    };
    let mut survey = Survey { depth, cluster: &cluster, answers };
    for _ in 0..SECOND_LOOKS {
        if survey.may_pass() {
            tokio::time::sleep(LOOK_INTERVAL).await;
            // Digests are slow to come while something is amiss.
            let answers = StatusClient::new(&cluster)?.all().await;
            if (Survey { depth: Depth::Nothing, cluster: &cluster, answers }).health() == Health::Healthy {
                survey.answers = ask(&cluster).await?;
            }
        }
    }
    Ok((survey.health(), shown(&survey)))
}
