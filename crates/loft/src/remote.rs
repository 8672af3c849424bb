//! What the commands for releases, history and backups share: asking a server, and reading its answer.

use std::sync::OnceLock;

use anyhow::{Result, bail};
use futures_util::TryFutureExt;
use loft_cluster::{ClusterFile, Node, Role};
use loft_exchange::Caveat;
use loft_link::reqwest::{RequestBuilder, Response};
use loft_link::{Connector, Endpoint};
use loft_status::NodeStatus;
use serde_json::Value;

use crate::choosing::{self, PROBE_TIMEOUT};
use crate::waiting::Without;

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

    pub fn new(cluster: crate::chosen::Chosen, site: Option<String>) -> Self {
        Self { cluster, site }
    }

    pub fn of_layout(&self, layout: &str) -> Self {
        let cluster =
            crate::chosen::Chosen { cluster: self.cluster.cluster.clone(), layout: Some(layout.into()) };
        Self { cluster, site: self.site.clone() }
    }

    pub async fn open(self) -> Result<Remote> {
        Remote::open(self.cluster.find().await?, self.site).await
    }

    /// The same, at another site than some.
    pub async fn open_without(self, without: &Without) -> Result<Remote> {
        Remote::choose(self.cluster.find().await?, self.site, without, false).await
    }

    /// The same, but of servers that are as fit it prefers the one whose history has forgotten the least.
    pub async fn open_for_history(self, without: &Without) -> Result<Remote> {
        Remote::choose(self.cluster.find().await?, self.site, without, true).await
    }
}

impl Remote {
    /// A long request cannot tell a frozen server from a busy one, so short ones first find whom to ask first: a
    /// server that has room, serves, has caught up, has an arbiter and does not lag, or else the nearest to that.
    pub async fn open(cluster: ClusterFile, site: Option<String>) -> Result<Remote> {
        Self::choose(cluster, site, &Without::default(), false).await
    }

    pub async fn choose(
        mut cluster: ClusterFile,
        site: Option<String>,
        without: &Without,
        is_for_history: bool,
    ) -> Result<Remote> {
        if let Some(site) = site.as_ref().filter(|site| without.sites.contains(site)) {
            bail!("site {site} cannot answer without itself: name another with --site");
        }
        cluster.nodes.retain(|node| !without.sites.contains(&node.site));
        let nodes =
            site.as_deref().map_or(Ok(Vec::from_iter(&cluster.nodes)), |site| cluster.nodes_at(site))?;
        let servers = Vec::from_iter(nodes.into_iter().filter(|node| node.role == Role::Server).cloned());
        let waits = Vec::from_iter(servers.iter().map(|_| OnceLock::new()));
        let ask = |place: usize| {
            let wait = &waits[place];
            probe(cluster.clone(), servers[place].clone())
                .inspect_ok(|status| _ = wait.set(wait_to_vote(status)))
        };
        let place = choosing::fittest(servers.len(), ask, is_for_history).await?;
        let first = &servers[place].name;
        if let Some(Some(wait)) = waits[place].get() {
            eprintln!("loft: {first} has no arbiter: {wait}");
        }
        cluster.nodes.sort_by_key(|node| node.name != *first);
        Ok(Remote { connector: Connector::new(&cluster)?, site })
    }

    /// That of the server that it asks first.
    pub async fn status(&self) -> Option<NodeStatus> {
        let first = self.connector.at(&self.cluster().nodes.first()?.address);
        first.get("status").timeout(PROBE_TIMEOUT).send().await.ok()?.json().await.ok()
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
        let answer = self.connector.call(self.site.as_deref(), request).await?;
        if answer.headers().contains_key(loft_node::UNVOUCHED) {
            warn_of_unvouched();
        }
        Ok(answer)
    }
}

/// Says so once.
pub fn warn_of_unvouched() {
    static WARNING: std::sync::Once = std::sync::Once::new();
    WARNING.call_once(|| {
        eprintln!("loft: the server has restarted while a neighbour is away, so saved edits may be missing")
    });
}

/// What a server waits for that has no arbiter, and may not yet vote for one. Most requests then wait too.
fn wait_to_vote(status: &NodeStatus) -> Option<String> {
    status.server.as_ref().filter(|it| it.arbiter.is_none() && !it.voting)?.awaits.clone()
}

async fn probe(cluster: ClusterFile, node: Node) -> Result<NodeStatus> {
    let only = Connector::new(&ClusterFile { nodes: vec![node], ..cluster })?;
    Ok(only.call(None, |node| node.get("status").timeout(PROBE_TIMEOUT)).await?.json().await?)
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

/// What an answer says of the sites that it lacks.
pub fn caveat_in(answer: &Response) -> Option<Caveat> {
    Some(Caveat::new(answer.headers().get(Caveat::HEADER)?.to_str().ok()?))
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

/// An attribute's value in an answer, which leaves out one that is absent. `null` is an error.
pub fn spelt(value: Option<&Value>) -> String {
    value.map_or("none".into(), Value::to_string)
}

/// How the attributes in the `before` and `after` of a part of an answer change.
pub fn shifts(object: &Value) -> String {
    let [before, after] = ["before", "after"].map(|side| &object[side]);
    let (mut seen, names) = (std::collections::BTreeSet::new(), [before, after].map(Value::as_object));
    let names = names.into_iter().flatten().flat_map(|it| it.keys()).filter(|&it| seen.insert(it));
    let shift = |name| format!("{name} {} -> {}", spelt(before.get(name)), spelt(after.get(name)));
    Vec::from_iter(names.map(shift)).join(", ")
}

pub fn each(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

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
