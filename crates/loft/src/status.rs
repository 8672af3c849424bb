//! `loft status`: how each node is.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use comfy_table::{Table, presets};
use loft_cluster::{ClusterFile, Node};
use loft_node::{NodeStatus, StatusClient};
use serde_json::{Value, json};

/// Shows each node's health. The exit status is 0 only if all serve and know of an arbiter
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// Print one JSON object, with more detail, in place of the table
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let cluster = ClusterFile::read(&args.cluster)?;
    let answers = StatusClient::new(&cluster)?.all().await;
    let healthy = answers.iter().all(|answer| problem(answer).is_none());
    let nodes = cluster.nodes.iter().zip(&answers);
    if args.json {
        let nodes: Vec<Value> = nodes.map(|(node, answer)| to_json(&cluster, node, answer)).collect();
        writeln!(stdout(), "{}", json!({ "healthy": healthy, "nodes": nodes }))?;
    } else {
        let mut table = Table::new();
        table.load_preset(presets::NOTHING);
        table.set_header([
            "node", "arbiter", "peers", "copies", "lag", "settled", "overdue", "memory", "disk", "state",
        ]);
        table.add_rows(nodes.map(|(node, answer)| to_row(&cluster, node, answer)));
        writeln!(stdout(), "{}", table.trim_fmt())?;
    }
    Ok(if healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What keeps a node from doing all its work, if anything does.
pub fn problem(answer: &Result<NodeStatus>) -> Option<String> {
    match answer {
        Err(error) => Some(format!("{error:#}")),
        Ok(NodeStatus { problem: Some(problem), .. }) => Some(problem.clone()),
        Ok(NodeStatus { server: Some(server), .. }) if server.arbiter.is_some() => None,
        Ok(_) => Some("saving edits, but with no arbiter: verdicts and settlement wait".into()),
    }
}

fn arbiter<'a>(cluster: &'a ClusterFile, status: &NodeStatus) -> Option<&'a str> {
    Some(&cluster.nodes.get(status.server.as_ref()?.arbiter?)?.name)
}

fn to_json(cluster: &ClusterFile, node: &Node, answer: &Result<NodeStatus>) -> Value {
    let status = answer.as_ref().ok();
    json!({
        "name": node.name,
        "site": node.site,
        "address": node.address,
        "serving": status.is_some_and(|status| status.problem.is_none()),
        "problem": problem(answer),
        "arbiter": status.and_then(|status| arbiter(cluster, status)),
        "version": status.map(|status| &status.version),
        "pid": status.map(|status| status.pid),
        "uptime_s": status.map(|status| status.uptime_s),
        "memory_bytes": status.map(|status| status.memory_bytes),
        "server": status.and_then(|status| status.server.as_ref()),
    })
}

fn to_row(cluster: &ClusterFile, node: &Node, answer: &Result<NodeStatus>) -> Vec<String> {
    let status = answer.as_ref().ok();
    let server = status.and_then(|status| status.server.as_ref());
    let mebibytes = |bytes: u64| format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20));
    let cells = [
        Some(node.name.clone()),
        status.and_then(|status| arbiter(cluster, status)).map(String::from),
        server.map(|server| format!("{}/{}", server.reachable.len(), cluster.nodes.len() - 1)),
        server.map(|server| server.copies.to_string()),
        server.map(|server| server.lag_batches.to_string()),
        server.map(|server| match server.latest_us.saturating_sub(server.settled_us) {
            _ if server.settled => "all".into(),
            _ if server.settled_us == 0 => "none".into(),
            behind_us => format!("{:.1} s behind", behind_us as f64 / 1e6),
        }),
        server.map(|server| server.overdue.to_string()),
        status.map(|status| mebibytes(status.memory_bytes)),
        server.map(|server| mebibytes(server.disk_bytes)),
        Some(problem(answer).unwrap_or_else(|| "serving".into())),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into())).into()
}
