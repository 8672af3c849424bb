//! Asking every server whether it may have an edit by a writer. Only nodes may ask.
//!
//! A request takes the route of the server's own messages, so it gets round a link that is down.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::extract::{FromRequestParts, Path, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::routing::get;
use axum::{Json, Router};
use futures_util::future::join_all;
use loft_api::Problem;
use loft_layout::Writer;
use loft_link::Caller;

use super::inspect;
use crate::process::Node;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// See [`loft_api::Host::is_nowhere`].
pub(crate) async fn is_nowhere(node: &Arc<Node>, writer: Writer) -> bool {
    let others = Vec::from_iter(node.listing().roster.present().filter(|&server| server != node.seat()));
    let lacks = async |server| ask(node, server, writer).await.is_ok_and(|may_have| !may_have);
    let (here, there) = tokio::join!(may_have(node, writer), join_all(others.into_iter().map(lacks)));
    matches!(here, Ok(false)) && !there.contains(&false)
}

/// A request closes its connection before it stops sending, and the server takes its inputs in order.
async fn may_have(node: &Arc<Node>, writer: Writer) -> Result<bool, Problem> {
    Ok(crate::live::of(node).is_sending(writer)
        || inspect(node, move |server| server.has_edit_by(writer.get())).await?)
}

/// Each go-between is told in the path whom to ask next.
async fn ask(node: &Node, mut first: usize, writer: Writer) -> Result<bool> {
    let mut path = format!("writers/{}", writer.get());
    let go_betweens = inspect(node, move |server| server.go_betweens(first).to_vec()).await;
    for &before in go_betweens.unwrap_or_default().iter().rev() {
        (path, first) = (format!("via/{first}/{path}"), before);
    }
    ask_directly(node, first, &path).await
}

async fn ask_directly(node: &Node, server: usize, path: &str) -> Result<bool> {
    let listing = node.listing();
    ensure!(
        server != node.seat() && listing.roster.present().any(|it| it == server),
        "there is no such server"
    );
    let peer = listing.server(server);
    ensure!(!node.cuts.is_cut(server), "the link from {} is cut", peer.name);
    let request = node.connector.at(&peer.address).get(&format!("peer/{path}")).timeout(ANSWER_TIMEOUT);
    Ok(serde_json::from_slice(&request.send().await?.error_for_status()?.bytes().await?)?)
}

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/peer/via/{server}/{*path}", get(pass_on))
        .route("/layouts/{layout}/peer/writers/{writer}", get(writer))
}

/// Shows that the caller is a server of this cluster.
struct FromNode;

impl FromRequestParts<Arc<Node>> for FromNode {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self, Problem> {
        let caller: &Caller = parts.extensions.get().expect("the listener adds it");
        let secret =
            parts.headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
        let name = caller.node.as_deref().unwrap_or("a node");
        node.gate.admit_node(caller, secret.unwrap_or_default(), &node.cluster.layout, name)?;
        // A relay shows its own certificate for whoever calls it.
        caller.node.iter().try_for_each(|name| node.listing().seat_of(name).map(drop))?;
        Ok(Self)
    }
}

type Asked = State<Arc<Node>>;

async fn writer(
    _: FromNode,
    State(node): Asked,
    Path((_, writer)): Path<(String, u64)>,
) -> Result<Json<bool>, Problem> {
    may_have(&node, Writer::from_random(writer)).await.map(Json)
}

async fn pass_on(
    _: FromNode,
    State(node): Asked,
    Path((_, server, path)): Path<(String, usize, String)>,
) -> Result<Json<bool>, Problem> {
    ask_directly(&node, server, &path)
        .await
        .map(Json)
        .map_err(|error| Problem::unavailable(error.to_string()))
}
