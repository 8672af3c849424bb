//! What the commands for releases, history and backups share: asking a server, and reading its answer.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Result, anyhow};
use loft_cluster::{ClusterFile, Role};
use loft_link::reqwest::{RequestBuilder, Response};
use loft_link::{Connector, Endpoint};
use loft_node::NodeStatus;
use serde_json::Value;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const SYNC_PATIENCE_MS: &str = "15000";

/// Whom to ask.
#[derive(clap::Args, Clone)]
pub struct Target {
    #[command(flatten)]
    cluster: crate::chosen::Chosen,
    /// The site to ask [default: the first that is well]
    #[arg(long, value_name = "NAME", global = true)]
    site: Option<String>,
}

pub struct Remote {
    connector: Connector,
    site: Option<String>,
}

impl Target {
    /// The cluster file as it is written.
    pub fn read_file(&self) -> Result<ClusterFile> {
        ClusterFile::read(&self.cluster.cluster)
    }

    pub fn of_layout(&self, layout: &str) -> Self {
        let cluster =
            crate::chosen::Chosen { cluster: self.cluster.cluster.clone(), layout: Some(layout.into()) };
        Self { cluster, site: self.site.clone() }
    }

    pub async fn open(self) -> Result<Remote> {
        Remote::open(self.cluster.find().await?, self.site).await
    }

    /// The same, but of servers that are as fit it prefers the one whose history has forgotten the least.
    pub async fn open_for_history(self) -> Result<Remote> {
        Remote::choose(self.cluster.find().await?, self.site, true).await
    }
}

impl Remote {
    /// A long request cannot tell a frozen server from a busy one, so short ones first find whom to ask first: a
    /// server that has room, serves, has caught up and has an arbiter, or else the nearest to that.
    pub async fn open(cluster: ClusterFile, site: Option<String>) -> Result<Remote> {
        Self::choose(cluster, site, false).await
    }

    async fn choose(mut cluster: ClusterFile, site: Option<String>, is_for_history: bool) -> Result<Remote> {
        let nodes =
            site.as_deref().map_or(Ok(Vec::from_iter(&cluster.nodes)), |site| cluster.nodes_at(site))?;
        let (mut best, mut failure) = (None, anyhow!("the cluster file lists no server"));
        for node in nodes.into_iter().filter(|node| node.role == Role::Server) {
            let only = Connector::new(&ClusterFile { nodes: vec![node.clone()], ..cluster.clone() })?;
            let probe = only.call(None, |node| node.get("status").timeout(PROBE_TIMEOUT));
            let status: NodeStatus = match probe.await {
                Ok(answer) => answer.json().await?,
                Err(error) => {
                    failure = error;
                    continue;
                }
            };
            let fitness = (
                !status.is_full,
                status.server.map(|it| (it.serving, it.arbiter.is_some(), it.unfinished.is_none())),
                Reverse(status.forgotten_us.filter(|_| is_for_history)),
            );
            best.take_if(|(best, _)| fitness > *best);
            best.get_or_insert((fitness, node.name.clone()));
            if fitness == (true, Some((true, true, true)), Reverse(None)) {
                break;
            }
        }
        let (_, first) = best.ok_or(failure)?;
        cluster.nodes.sort_by_key(|node| node.name != first);
        Ok(Remote { connector: Connector::new(&cluster)?, site })
    }

    pub fn cluster(&self) -> &ClusterFile {
        self.connector.cluster()
    }

    /// Whether the server soon has all that any site has saved. If not, it says so.
    pub async fn can_sync(&self) -> bool {
        self.syncs_for("shapes").await
    }

    /// The same, once that is in its record too.
    pub async fn can_settle(&self) -> bool {
        self.syncs_for("changes").await
    }

    async fn syncs_for(&self, route: &str) -> bool {
        let query = [("limit", "1"), ("sync", "true"), ("timeout_ms", SYNC_PATIENCE_MS)];
        let outcome = self.call(|node| node.get(route).query(&query)).await;
        let complain = |error: &_| {
            eprintln!("loft: edits saved at other sites may be missing: {}", advising(error, None));
        };
        outcome.inspect_err(complain).is_ok()
    }

    /// Saves a draft, and says so if nobody can see it yet.
    pub async fn save(&self, draft: &Value, query: &[(&str, &str)]) -> Result<Value> {
        let saved: Value =
            self.call(|node| node.post("edits").query(query).json(draft)).await?.json().await?;
        if saved["event"] == "deposited" {
            eprintln!("loft: the edit is saved unseen, and shows once a site that is out of reach is back");
        }
        Ok(saved)
    }

    pub async fn call(&self, request: impl Fn(Endpoint) -> RequestBuilder) -> Result<Response> {
        self.connector.call(self.site.as_deref(), request).await
    }
}

/// A server's error, with a command's own option for not waiting, or none, in place of the HTTP API's.
pub fn advising(error: &anyhow::Error, option: Option<&str>) -> String {
    let message = format!("{error:#}");
    match (message.split_once(". `sync=false`"), option) {
        (Some((cause, advice)), Some(option)) => format!("{cause}. `{option}`{advice}"),
        (Some((cause, _)), None) => cause.into(),
        (None, _) => message,
    }
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

pub fn each(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_names_the_commands_own_option() {
        let error = anyhow!("waited for every site. `sync=false` goes by what this server has");
        let advice = "waited for every site. `--no-sync` goes by what this server has";
        assert_eq!(
            [advising(&error, Some("--no-sync")), advising(&error, None)],
            [advice, "waited for every site"]
        );
    }
}
