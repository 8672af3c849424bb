//! A node's account of itself, as JSON and as metrics. Any signed-in user may ask.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Json, Router};
use loft_access::User;
use loft_wire::Level;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::access::{NamedFork, recent_forks};
use crate::digest::{self, SettledDigest};
use crate::http::Caller;
use crate::inbox::Input;
use crate::process::Node;
use crate::relay::RelayInput;

/// What `GET /layouts/NAME/status` answers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Which node this is. Before 0.3.0, none said.
    pub answered_by: Option<String>,
    /// The program's version.
    pub version: String,
    /// The program's level. Before 0.4.0, none said.
    pub program_level: Option<Level>,
    /// The cluster's, once it knows that.
    pub level: Option<Level>,
    /// The process.
    pub pid: u32,
    /// Drawn at random at each start.
    pub run: u32,
    /// The version of the roster that it knows.
    pub roster: u64,
    /// Whether it has been asked to restart, and has not refused.
    #[serde(default)]
    pub is_restarting: bool,
    /// Whether it rests. Its machine then answers for it.
    #[serde(default)]
    pub is_resting: bool,
    /// Whether it has yet to run since its machine started or its folder changed, so that waking it would count as a restart.
    #[serde(default)]
    pub awaits_turn: bool,
    /// How long it has run.
    pub uptime_s: u64,
    /// Its resident memory.
    pub memory_bytes: u64,
    /// The days until its certificate expires, if they are under 14.
    #[serde(default)]
    pub certificate_days: Option<u64>,
    /// Whether it was at its limit of connections when it was asked.
    #[serde(default)]
    pub is_full: bool,
    /// What is wrong with its disks, though it may save.
    #[serde(default)]
    pub ailments: Vec<String>,
    /// Why it does not take edits, or `None` if it does.
    pub problem: Option<String>,
    /// The server's own account. There is none while its data folder is being read, or cannot be written.
    pub server: Option<loft_server::Status>,
    /// The size of a server's layout, as it is counted against its limit.
    pub layout_bytes: Option<u64>,
    /// What it has, if it is near one of its limits.
    pub fullness: Option<String>,
    /// A relay's own account. Its `server` counts among the servers of its site.
    pub relay: Option<loft_relay::Status>,
    /// The forks of the last hour, if it is a server.
    pub forks: Vec<NamedFork>,
    /// The releases whose snapshots no server has.
    #[serde(default)]
    pub lost_releases: Vec<String>,
    /// How many batches' history no server has.
    #[serde(default)]
    pub lost_history: u64,
    /// The time up to which its history may have forgotten edits.
    #[serde(default)]
    pub forgotten_us: Option<u64>,
    /// Only if `digest_at_us` asked for it, or it rests.
    pub settled_digest: Option<SettledDigest>,
    /// Only if an administrator's `checkup` asked for it.
    pub live_layout: Option<loft_server::Checkup>,
}

#[derive(Deserialize)]
struct Wanted {
    digest_at_us: Option<u64>,
    checkup: Option<Checkup>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Checkup {
    Compare,
    Mend,
}

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/status", get(status))
        .route("/layouts/{layout}/metrics", get(metrics))
        .route("/metrics", get(metrics))
}

async fn status(
    State(node): State<Arc<Node>>,
    user: User,
    Extension(caller): Extension<Caller>,
    Query(wanted): Query<Wanted>,
) -> Json<NodeStatus> {
    crate::folder::check(node.clone()).await;
    let mut status = NodeStatus { is_full: caller.is_spare, ..of(&node).await };
    if let Some(time_us) = wanted.digest_at_us.filter(|_| status.server.is_some()) {
        status.settled_digest = digest::settled_up_to(&node, time_us).await;
    }
    if let Some(checkup) = wanted.checkup.filter(|_| user.role == loft_wire::Role::Administrator) {
        status.live_layout = crate::checkups::for_status(&node, checkup == Checkup::Mend).await;
    }
    Json(status)
}

async fn metrics(State(node): State<Arc<Node>>, _: User) -> Response {
    crate::gauges::page(&node.cluster.nodes[node.me], &of(&node).await)
}

/// The server's account of itself, or why no server is running.
pub(crate) async fn of_server(node: &Node) -> Result<loft_server::Status, String> {
    node.outage().map_or(Ok(()), Err)?;
    let (reply, answer) = oneshot::channel();
    node.send(Input::Status(reply));
    answer.await.map_err(|_| node.outage().unwrap_or_else(|| "starting".into()))
}

/// The relay's account of itself, if this node is one.
pub(crate) async fn of_relay(node: &Node) -> Option<loft_relay::Status> {
    let (reply, answer) = node.is_relay().then(oneshot::channel)?;
    node.send(Input::Relay(RelayInput::Status(reply)));
    answer.await.ok()
}

impl NodeStatus {
    /// Whether it rests without something that another server has settled, as after a cut.
    pub fn rests_behind(&self, other: &Self) -> bool {
        let (Some(own), Some(theirs)) = (&self.settled_digest, &other.settled_digest) else { return false };
        self.is_resting && own.ruling < theirs.ruling && (other.is_resting || own.digest != theirs.digest)
    }

    /// That of a server with no process. `last` is what it said as it came to rest.
    pub(crate) fn at_rest(name: &str, roster: u64, last: Option<&Self>) -> Self {
        Self {
            answered_by: Some(name.into()),
            version: env!("CARGO_PKG_VERSION").into(),
            program_level: Some(Level::own()),
            pid: std::process::id(),
            roster,
            is_resting: true,
            is_restarting: false,
            uptime_s: 0,
            memory_bytes: 0,
            certificate_days: None,
            forks: Vec::new(),
            ailments: Vec::new(),
            awaits_turn: last.is_none(),
            ..last.cloned().unwrap_or_default()
        }
    }
}

pub(crate) async fn of(node: &Node) -> NodeStatus {
    let relay = of_relay(node).await;
    let own = of_server(node).await;
    let is_resting = own.as_ref().is_ok_and(|it| it.role == loft_server::Role::Resting);
    let (problem, server) = match (&relay, own) {
        _ if is_resting => (None, None),
        (Some(relay), _) => (relay.problem.clone(), None),
        (None, Ok(server)) => (server.problem.clone(), Some(server)),
        (None, Err(outage)) => (Some(outage), None),
    };
    let inventory = node.past.inventory();
    NodeStatus {
        answered_by: Some(node.name().into()),
        version: env!("CARGO_PKG_VERSION").into(),
        program_level: Some(Level::own()),
        level: node.register.level(),
        pid: std::process::id(),
        run: node.run,
        is_restarting: crate::restart::is_leaving(),
        roster: node.listing().roster.version,
        uptime_s: node.started.elapsed().as_secs(),
        memory_bytes: memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64),
        certificate_days: node
            .certificate_expires_s
            .and_then(|it| crate::tls::days_left(it, node.gate.now_s())),
        is_resting,
        awaits_turn: false,
        is_full: false,
        ailments: node.ailments.all(),
        problem,
        forks: server.iter().flat_map(|server| recent_forks(node, server)).collect(),
        fullness: crate::size::fullness(),
        layout_bytes: server.as_ref().map(|_| crate::size::layout_bytes()),
        lost_releases: inventory.lost_releases.clone(),
        lost_history: inventory.lost_history,
        forgotten_us: inventory.forgotten_us,
        server,
        relay,
        settled_digest: None,
        live_layout: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_came_to_rest_while_its_machine_was_leaving_is_back() {
        let last = NodeStatus { is_restarting: true, ..NodeStatus::default() };
        assert!(NodeStatus::at_rest("a-1", 0, Some(&last)).is_back());
    }
}
