//! `loft problems`: all that is wrong with the layout, or was accepted in a release.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use loft_exchange::Absence;
use loft_query::Query;
use serde::Deserialize;

use crate::release::parse_name;
use crate::remote::{Target, advising};
use crate::terminal::{print, printable, table};
use crate::waiting::Without;

/// List broken checks, error values, negative sizes and loose piping. The exit status is 0 only with none
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// List the problems of this release
    #[arg(long, value_name = "NAME", value_parser = parse_name, conflicts_with = "without")]
    release: Option<String>,
    /// List only those that concern a shape which matches this query, such as 'system = "ballast"'
    #[arg(long = "where", value_name = "QUERY")]
    query: Option<Query>,
    /// List what this site has now, without waiting for other sites, verdicts or settlement
    #[arg(long, conflicts_with_all = ["release", "without"])]
    no_sync: bool,
    #[command(flatten)]
    without: Without,
    /// List at most this many. The count covers all
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    limit: u32,
    /// Print JSON, which `loft release create --accept-listed` reads
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct List {
    problems: Vec<Listed>,
    #[serde(default)]
    count: usize,
    note: Option<String>,
    #[serde(flatten)]
    absence: Absence,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    #[serde(default)]
    message: String,
}

#[tokio::main]
pub async fn run(Args { target, release, query, no_sync, without, limit, json }: Args) -> Result<ExitCode> {
    let path = release.as_ref().map_or("problems".into(), |name| format!("releases/{name}/problems"));
    let query = [
        ("where", query.map(|it| it.to_string())),
        ("limit", Some(limit.to_string())),
        ("sync", release.is_none().then(|| (!no_sync).to_string())),
    ];
    let remote = target.open_without(&without).await?;
    let asking = remote.call(|node| node.get(&path).query(&query).query(&without.query()));
    let syncs = !no_sync && release.is_none();
    let answer = if syncs { without.explaining(&remote, asking).await } else { asking.await };
    let answer = answer.map_err(|error| anyhow!(advising(&error, Some("--no-sync"))))?.text().await?;
    let list: List = serde_json::from_str(&answer)?;
    list.note.as_deref().inspect(|note| eprintln!("loft: {}", printable(note)));
    let status = if list.count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    print(if json { answer } else { describe(list) }).map(|_| status)
}

fn describe(List { problems, count, absence, .. }: List) -> String {
    let summary = match count {
        0 => "no problems".into(),
        1 => "1 problem".into(),
        _ if problems.len() < count => format!("{count} problems, of which {} are listed", problems.len()),
        _ => format!("{count} problems"),
    };
    let summary = absence.caveat().map_or(summary.clone(), |absence| format!("{summary}, {absence}"));
    if problems.is_empty() {
        return summary;
    }
    let rows = problems.into_iter().map(|Listed { name, message }| [name, message]);
    format!("{}\n\n{summary}", table(["name", "what is wrong"], rows))
}

/// The names in a file that `loft problems --json` wrote, which may have been edited since.
pub fn names_in(path: &Path) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let list: List = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{} is not a list from `loft problems --json`", path.display()))?;
    Ok(list.problems.into_iter().map(|problem| problem.name).collect())
}
