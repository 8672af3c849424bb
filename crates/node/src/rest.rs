//! In a machine's child: what keeps its server from resting, and what it leaves with the machine when it does.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::StreamExt;
use loft_server::{Bookmark, Roster, Server};
use loft_status::NodeStatus;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::digest::{inspect, settled_up_to};
use crate::process::Node;

const WAKING_POLL: Duration = Duration::from_millis(5);
/// Callers wait this long after a start for the folder to be read.
const READING_PATIENCE: Duration = Duration::from_secs(30);

/// What a resting server's machine keeps of it.
#[derive(Serialize, Deserialize)]
pub struct Keepsake {
    /// Where it stopped.
    pub bookmark: Bookmark,
    /// The last that it knew.
    pub roster: Arc<Roster>,
    /// What it said as it came to rest.
    pub status: NodeStatus,
    /// Its folder's, from when its process has ended.
    #[serde(default)]
    pub fingerprint: Mutex<Option<[u8; 32]>>,
}

/// How a server that has rested is started.
#[derive(Clone, Copy)]
pub struct Waking {
    /// What it left with its machine.
    pub bookmark: Bookmark,
    /// Whether somebody waits, so that it does not first read its whole folder back.
    pub is_called: bool,
}

#[derive(Default)]
pub(crate) struct Rest {
    /// Each request in hand has a clone.
    requests: Arc<()>,
    is_parting: watch::Sender<bool>,
    pub bookmark: watch::Sender<Option<Bookmark>>,
}

/// Whether a request needs the layout awake. `path` is under `/layouts/NAME/`. Peers wake each other by their links alone.
pub fn is_use(method: &Method, path: &str) -> bool {
    let route = path.split('/').next().unwrap_or_default();
    let is_look = method == Method::GET && path == "roster";
    !is_look && !["status", "metrics", "restart", "peer", "presence", "heard"].contains(&route)
}

/// What follows `/layouts/NAME/`.
pub fn route_of(path: &str) -> &str {
    path.splitn(4, '/').last().unwrap_or_default()
}

/// Call it before each poll.
pub(crate) fn heed(node: &Node, server: &mut Server) {
    if Arc::strong_count(&node.rest.requests) > 1 {
        server.note_use();
    }
    let is_parting = !server.wakes_peers();
    if is_parting != *node.rest.is_parting.borrow() {
        node.connector.set_waking(!is_parting);
        node.rest.is_parting.send_replace(is_parting);
    }
}

/// Keeps the server from resting for some seconds at least. If it is too late for that, this never returns.
pub(crate) async fn stay(node: Arc<Node>) {
    let is_too_late = |server: &mut Server| {
        server.note_use();
        server.is_resting()
    };
    let is_parting = *node.rest.is_parting.borrow();
    if is_parting && inspect(&node, is_too_late).await == Some(true) {
        std::future::pending().await
    }
}

/// Holds a request back while the server wakes, and keeps that awake until the whole answer has gone.
pub(crate) async fn attend(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    if !is_use(request.method(), route_of(request.uri().path())) {
        return next.run(request).await;
    }
    let in_hand = node.rest.requests.clone();
    let patience = READING_PATIENCE.saturating_sub(node.started.elapsed());
    let is_running = timeout(patience, node.outage.subscribe().wait_for(Option::is_none)).await.is_ok();
    let call = |server: &mut Server| {
        server.note_use();
        server.is_waking()
    };
    while is_running && inspect(&node, call).await == Some(true) {
        sleep(WAKING_POLL).await;
    }
    next.run(request).await.map(|body| match body.size_hint().exact() {
        Some(_) => body,
        None => Body::from_stream(body.into_data_stream().inspect(move |_| _ = &in_hand)),
    })
}

/// Waits until the server has come to rest. Callers wait from then until this returns, so slow work is done ahead.
pub(crate) async fn keepsake(node: &Arc<Node>) -> Keepsake {
    let (mut rested, mut is_parting) = (node.rest.bookmark.subscribe(), node.rest.is_parting.subscribe());
    loop {
        let bookmark = tokio::select! {
            biased;
            Ok(bookmark) = rested.wait_for(Option::is_some) => *bookmark,
            _ = is_parting.changed() => None,
        };
        if !*is_parting.borrow() {
            continue;
        }
        let own = node.clone();
        // What is not synced is written again from the log at the next start.
        _ = tokio::task::spawn_blocking(move || own.past.sync_history()).await;
        let settled_digest = settled_up_to(node, 0).await;
        if let Some(bookmark) = bookmark {
            let status = NodeStatus { settled_digest, ..crate::status::of(node).await };
            let roster = node.listing().roster.clone();
            return Keepsake { bookmark, roster, status, fingerprint: Mutex::default() };
        }
    }
}
