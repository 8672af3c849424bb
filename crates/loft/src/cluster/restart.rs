//! A rolling restart. A server is restarted only while its site can save, and the cluster can rule, without it.
//! The arbiter goes last, so that there is one election.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use loft_cluster::{ClusterFile, Node, Role};
use loft_link::Connector;
use loft_link::reqwest::Method;
use loft_node::{NodeStatus, StatusClient};

use super::session::{CALL_TIMEOUT, Progress, Session, Survey, arbiter_in};
use crate::status::problem;

/// A node answers as soon as it listens, long before it has read its folder.
const START_TIMEOUT: Duration = Duration::from_secs(30);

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
            Ok(_) => ask(&connector, Method::GET, node).await.context("nothing was restarted")?,
            Err(error) if node.role == Role::Relay => bail!(
                "nothing was restarted: start or remove the relay {}, or name the other nodes: {error:#}",
                node.name
            ),
            Err(_) => {}
        }
    }
    for node in nodes {
        let name = &node.name;
        while node.role == Role::Server
            && let Some(awaited) = needed_first(&session.survey().await?, node)
        {
            progress.pause(format!("before {name}, waiting for {awaited}")).await;
        }
        let before = status_of(file, node).await.with_context(|| format!("cannot restart {name}"))?;
        ask(&connector, Method::POST, node).await?;
        let mut heard = Instant::now();
        let after = loop {
            match status_of(file, node).await {
                Ok(status) if status.run != before.run && is_back(&status) => break status,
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

async fn ask(connector: &Connector, method: Method, node: &Node) -> Result<()> {
    let answer = connector.at(&node.address).request(method, "restart").timeout(CALL_TIMEOUT).send().await;
    let answer = answer.with_context(|| format!("cannot restart {}", node.name))?;
    ensure!(answer.status().is_success(), "{} refused: {}", node.name, answer.text().await?);
    Ok(())
}

async fn status_of(file: &ClusterFile, node: &Node) -> Result<NodeStatus> {
    let only = ClusterFile { nodes: vec![node.clone()], ..file.clone() };
    StatusClient::new(&only)?.all().await.remove(0)
}

fn is_back(status: &NodeStatus) -> bool {
    status.problem.is_none() && status.server.as_ref().is_none_or(|it| it.voting && it.arbiter.is_some())
}

/// A server that must be back before `next` goes, and what is the matter with it.
fn needed_first(survey: &Survey, next: &Node) -> Option<String> {
    let lacking = |is_in: &dyn Fn(&Node) -> bool| {
        let group = survey.iter().filter(|(node, _)| is_in(node));
        let away: Vec<_> = (group.clone())
            .filter(|(node, answer)| node.name != next.name && !answer.as_ref().is_ok_and(is_back))
            .collect();
        let (node, answer) = away.first().filter(|_| 2 * (away.len() + 1) >= group.count())?;
        Some(format!("{}: {}", node.name, problem(answer).unwrap_or_else(|| "it does not vote yet".into())))
    };
    lacking(&|node| node.site == next.site).or_else(|| lacking(&|_| true))
}
