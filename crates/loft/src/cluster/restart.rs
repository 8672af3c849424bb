//! A rolling restart. Each server itself waits until it can be spared.
//! The arbiter goes last, so that there is one election.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::{ClusterFile, Node, Role};
use loft_link::Connector;
use loft_link::reqwest::{Method, StatusCode};
use loft_status::{NodeStatus, StatusClient};

use super::session::{CALL_TIMEOUT, Progress, Session, arbiter_in};

/// A node answers as soon as it listens, long before it has read its folder.
pub const START_TIMEOUT: Duration = Duration::from_secs(30);
pub const RETRY_SPREAD: Duration = Duration::from_millis(400);

/// It can be run again after an interruption: a node that is ahead of the cluster's level has been restarted already.
pub async fn upgrade(session: &Session) -> Result<()> {
    let file = &session.file;
    let is_ahead = |status: &NodeStatus| {
        status.version == env!("CARGO_PKG_VERSION")
            && status.level.is_some()
            && status.program_level > status.level
    };
    let answers = file.nodes.iter().zip(StatusClient::new(file)?.all().await);
    let left = answers.filter(|(_, answer)| !answer.as_ref().is_ok_and(is_ahead));
    let left = Vec::from_iter(left.map(|(node, _)| node.name.clone()));
    if !left.is_empty() {
        one_at_a_time(session, &left).await?;
    }
    println!("The cluster is at protocol level {}.", raise(file).await?);
    Ok(())
}

/// Raises a layout to its nodes' level, and gives that.
pub async fn raise(file: &ClusterFile) -> Result<String> {
    let (connector, mut progress) = (Connector::new(file)?, Progress::default());
    for server in Vec::from_iter(file.servers()).into_iter().cycle() {
        let answers = file.nodes.iter().zip(StatusClient::new(file)?.all().await);
        let levels =
            BTreeMap::from_iter(answers.filter_map(|(node, it)| Some((it.ok()?.program_level?, &node.name))));
        if let [older, newer, ..] = Vec::from_iter(levels.into_values())[..] {
            bail!(
                "{older} runs an older program than {newer}; install the new one there, and run this again"
            );
        }
        let request = connector.at(&server.address).request(Method::POST, "level");
        let awaited = match request.timeout(CALL_TIMEOUT).send().await {
            Ok(answer) if answer.status().is_success() => {
                return Ok(answer.text().await?);
            }
            Ok(answer) if [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&answer.status()) => {
                bail!("{} refused: {}", server.name, answer.text().await?)
            }
            Ok(answer) => answer.text().await?,
            Err(error) => format!("{}: {error}", server.name),
        };
        progress.pause(format!("before the level is raised, waiting for {awaited}")).await;
    }
    bail!("the cluster file lists no server")
}

pub async fn one_at_a_time(session: &Session, names: &[String]) -> Result<()> {
    let file = &session.file;
    ensure!(!session.roster.is_changing(), "a change of servers is in hand; see `loft cluster wait`");
    for name in names {
        ensure!(file.nodes.iter().any(|node| node.name == *name), "there is no node {name:?}");
    }
    let arbiter = arbiter_in(&session.survey().await?).map(|(node, _)| node.name.clone());
    let mut nodes: Vec<&Node> =
        file.nodes.iter().filter(|it| names.is_empty() || names.contains(&it.name)).collect();
    nodes.sort_by_key(|node| Some(&node.name) == arbiter.as_ref());
    let (connector, mut progress) = (Connector::new(file)?, Progress::default());
    // Found out later, these would leave an upgrade half done. A server that is down is waited for in its turn.
    for node in &nodes {
        match status_of(file, node).await {
            Ok(_) => _ = ask(&connector, Method::GET, node).await.context("nothing was restarted")?,
            Err(error) if node.role == Role::Relay => bail!(
                "nothing was restarted: start or remove the relay {}, or name the other nodes: {error:#}",
                node.name
            ),
            Err(_) => {}
        }
    }
    for node in nodes {
        let name = &node.name;
        let before = loop {
            let before = status_of(file, node).await.with_context(|| format!("cannot restart {name}"))?;
            let Some(awaited) = ask(&connector, Method::POST, node).await? else { break before };
            progress.pause(format!("before {name}, waiting for {awaited}")).await;
            // Two commands that were both told to wait must not ask together again.
            tokio::time::sleep(RETRY_SPREAD.mul_f64(rand::random())).await;
        };
        let mut heard = Instant::now();
        let after = loop {
            match status_of(file, node).await {
                Ok(status) if status.run != before.run && status.is_back() => break status,
                Ok(status) => {
                    heard = Instant::now();
                    let problem = status.problem.map(|it| format!(": {it}")).unwrap_or_default();
                    progress.pause(format!("waiting for {name} to come back{problem}")).await
                }
                Err(error) if heard.elapsed() > START_TIMEOUT => {
                    bail!(
                        "{name} has not started again, so no further node was restarted; see its log: {error:#}"
                    )
                }
                Err(_) => progress.pause(format!("waiting for {name} to come back")).await,
            }
        };
        println!("Restarted {name}, at version {}.", after.version);
    }
    Ok(())
}

/// Gives what must come first, if the node cannot be spared yet.
async fn ask(connector: &Connector, method: Method, node: &Node) -> Result<Option<String>> {
    let answer = connector.at(&node.address).request(method, "restart").timeout(CALL_TIMEOUT).send().await;
    let answer = answer.with_context(|| format!("cannot restart {}", node.name))?;
    if answer.status() == StatusCode::LOCKED {
        return Ok(Some(answer.text().await?));
    }
    ensure!(answer.status().is_success(), "{} refused: {}", node.name, answer.text().await?);
    Ok(None)
}

async fn status_of(file: &ClusterFile, node: &Node) -> Result<NodeStatus> {
    let only = ClusterFile { nodes: vec![node.clone()], ..file.clone() };
    StatusClient::new(&only)?.all().await.remove(0)
}
