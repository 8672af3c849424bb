//! What servers ask of each other: findings, releases' files, the history's segments, and whether they have an edit.
//! Only nodes may ask. A request takes the route of the server's own messages, so it gets round a link that is down.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::{FromRequestParts, Path, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use bytes::Bytes;
use futures_util::future::join_all;
use loft_api::Problem;
use loft_history::{Coverage, Offer};
use loft_layout::Writer;
use loft_link::Caller;
use loft_link::reqwest::Response;
use loft_release::Digest;
use loft_roster::Stage;
use tokio::time::timeout;

use super::witness::Finding;
use super::{disk_problem, inspect, unknown};
use crate::listing::Listing;
use crate::process::Node;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// An answer may take as long as it needs, while it moves.
const STALL: Duration = Duration::from_secs(15);

/// A server of the cluster, perhaps this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Peer {
    pub index: usize,
    pub name: String,
    pub site: String,
    pub address: String,
    pub stage: Stage,
}

/// The servers that count towards their sites' majorities, and those that are being added.
pub(super) fn present(listing: &Listing) -> Vec<Peer> {
    let peer = |index| {
        let loft_cluster::Node { name, site, address, .. } = listing.server(index);
        Peer { index, name, site, address, stage: listing.roster.seats[index].stage }
    };
    listing.roster.present().map(peer).collect()
}

/// The other servers, those of this site first.
pub(super) fn others(node: &Node) -> Vec<Peer> {
    let mut peers = present(&node.listing());
    let site = peers.iter().find(|peer| peer.name == node.name()).map(|me| me.site.clone());
    peers.retain(|peer| peer.name != node.name());
    peers.sort_by_key(|peer| Some(&peer.site) != site.as_ref());
    peers
}

/// See [`loft_api::Host::is_nowhere`].
pub(crate) async fn is_nowhere(node: &Arc<Node>, writer: Writer) -> bool {
    let lacks = async |peer: Peer| peer.may_have(node, writer).await.is_ok_and(|may_have| !may_have);
    let (here, there) = tokio::join!(may_have(node, writer), join_all(others(node).into_iter().map(lacks)));
    matches!(here, Ok(false)) && !there.contains(&false)
}

/// A request closes its connection before it stops sending, and the server takes its inputs in order.
async fn may_have(node: &Arc<Node>, writer: Writer) -> Result<bool, Problem> {
    Ok(crate::live::of(node).is_sending(writer)
        || inspect(node, move |server| server.has_edit_by(writer.get())).await?)
}

impl Peer {
    async fn may_have(&self, node: &Node, writer: Writer) -> Result<bool> {
        let answer = self.get(node, format!("writers/{}", writer.get())).await?;
        Ok(serde_json::from_slice(&read(answer).await?)?)
    }

    pub async fn findings(&self, node: &Node, point: u64) -> Result<Vec<Finding>> {
        if self.name == node.name() {
            return Ok(node.past.points.findings(point));
        }
        Ok(serde_json::from_slice(&read(self.get(node, format!("points/{point}")).await?).await?)?)
    }

    /// `None` if it answers that it has no sound one.
    pub async fn release_file(&self, node: &Node, state: Digest) -> Result<Option<Bytes>> {
        match self.get(node, format!("releases/{state}")).await? {
            answer if answer.status() == StatusCode::NOT_FOUND => Ok(None),
            answer => read(answer).await.map(Some),
        }
    }

    pub async fn offers(&self, node: &Node, missing: &Coverage) -> Result<Vec<Offer>> {
        let answer = self.ask(node, "history".into(), Some(serde_json::to_vec(missing)?.into())).await?;
        Ok(serde_json::from_slice(&read(answer).await?)?)
    }

    pub async fn segment(&self, node: &Node, number: u64) -> Result<Bytes> {
        read(self.get(node, format!("history/{number}")).await?).await
    }

    async fn get(&self, node: &Node, path: String) -> Result<Response> {
        self.ask(node, path, None).await
    }

    /// Each go-between is told in the path whom to ask next.
    async fn ask(&self, node: &Node, mut path: String, json: Option<Bytes>) -> Result<Response> {
        let mut first = self.index;
        let go_betweens = inspect(node, move |server| server.go_betweens(first).to_vec()).await;
        for &before in go_betweens.unwrap_or_default().iter().rev() {
            (path, first) = (format!("via/{first}/{path}"), before);
        }
        ask_directly(node, first, &path, json).await
    }
}

/// It is a `POST` if it has a body.
async fn ask_directly(node: &Node, server: usize, path: &str, json: Option<Bytes>) -> Result<Response> {
    let peer =
        others(node).into_iter().find(|peer| peer.index == server).context("there is no such server")?;
    ensure!(!node.cuts.is_cut(server), "the link from {} is cut", peer.name);
    let (at, path) = (node.connector.at(&peer.address), format!("peer/{path}"));
    let request = match json {
        Some(json) => at.post(&path).header(CONTENT_TYPE, "application/json").body(json),
        None => at.get(&path),
    };
    Ok(timeout(ANSWER_TIMEOUT, request.send()).await??)
}

async fn read(answer: Response) -> Result<Bytes> {
    let (mut answer, mut body) = (answer.error_for_status()?, Vec::new());
    while let Some(chunk) = timeout(STALL, answer.chunk()).await?? {
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/peer/points/{id}", get(findings))
        .route("/layouts/{layout}/peer/via/{server}/{*path}", any(pass_on))
        .route("/layouts/{layout}/peer/releases/{state}", get(release_file))
        .route("/layouts/{layout}/peer/history", post(offers))
        .route("/layouts/{layout}/peer/history/{number}", get(segment))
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

async fn findings(_: FromNode, State(node): Asked, Path((_, id)): Path<(String, u64)>) -> Json<Vec<Finding>> {
    Json(node.past.points.findings(id))
}

async fn writer(
    _: FromNode,
    State(node): Asked,
    Path((_, writer)): Path<(String, u64)>,
) -> Result<Json<bool>, Problem> {
    may_have(&node, Writer::from_random(writer)).await.map(Json)
}

async fn release_file(
    _: FromNode,
    State(node): Asked,
    Path((_, state)): Path<(String, Digest)>,
) -> Result<Vec<u8>, Problem> {
    let stores = node.past.stores()?;
    node.past.with_vault(&stores, move |vault| vault.read(state)).await.map_err(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::InvalidData => unknown(error.to_string()),
        _ if loft_store::is_bad_sector(&error) => unknown(error.to_string()),
        _ => disk_problem(error),
    })
}

async fn pass_on(
    _: FromNode,
    State(node): Asked,
    Path((_, server, path)): Path<(String, usize, String)>,
    method: Method,
    body: Bytes,
) -> Result<(StatusCode, Body), Problem> {
    let answer = ask_directly(&node, server, &path, (method == Method::POST).then_some(body)).await;
    let answer = answer.map_err(|error| Problem::unavailable(error.to_string()))?;
    Ok((answer.status(), Body::from_stream(answer.bytes_stream())))
}

async fn offers(
    _: FromNode,
    State(node): Asked,
    Json(missing): Json<Coverage>,
) -> Result<Json<Vec<Offer>>, Problem> {
    let (here, stores) = (node.clone(), node.past.stores()?);
    let offers =
        move || here.past.shown.empty_into(&stores.history).and_then(|()| stores.history.offers(&missing));
    node.past.with_history(offers).await.map(Json).map_err(disk_problem)
}

async fn segment(
    _: FromNode,
    State(node): Asked,
    Path((_, number)): Path<(String, u64)>,
) -> Result<Vec<u8>, Problem> {
    let stores = node.past.stores()?;
    node.past.with_history(move || stores.history.read_segment(number)).await.map_err(disk_problem)
}
