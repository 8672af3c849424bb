//! A node's account of itself, as JSON and as metrics. Any signed-in user may ask.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Json, Router};
use loft_access::User;
use loft_status::NodeStatus;
use loft_wire::Level;
use serde::Deserialize;
use tokio::sync::oneshot;

use crate::access::recent_forks;
use crate::digest;
use crate::http::Caller;
use crate::inbox::Input;
use crate::process::Node;
use crate::relay::RelayInput;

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
    let register = if server.is_some() || is_resting { crate::split::digest(node).await } else { None };
    let repair =
        |it: &loft_server::Status| crate::split::last_repair(&*node.register.read().ok()?, it.date_us);
    let (inventory, listing) = (node.past.inventory(), node.listing());
    NodeStatus {
        answered_by: Some(node.name().into()),
        version: env!("CARGO_PKG_VERSION").into(),
        program_level: Some(Level::own()),
        level: node.register.level(),
        pid: std::process::id(),
        run: node.run,
        is_restarting: crate::restart::is_leaving(),
        roster: listing.roster.version,
        roster_digest: Some(crate::split::roster_digest(&listing.roster)),
        register,
        repair: server.as_ref().and_then(repair),
        uptime_s: node.started.elapsed().as_secs(),
        memory_bytes: memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64),
        certificate_days: node
            .certificate_expires_s
            .and_then(|it| crate::tls::days_left(it, node.gate.now_s())),
        is_resting,
        awaits_turn: false,
        is_full: false,
        ailments: node.ailments.all(),
        stuck: loft_api::Chore::stuck(std::time::Instant::now()),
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
