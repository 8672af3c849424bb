//! The cluster's [`Level`]: noting it at first, raising it, and stopping a node that it has left behind.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use loft_access::{Role, User};
use loft_status::StatusClient;
use loft_wire::Level;
use tokio::sync::watch;

use crate::process::Node;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Gives a layout that has no level that of the cluster's first layout, or else this server's own.
pub async fn note_first(node: Arc<Node>, first: Option<Level>) {
    let level = first.filter(|&it| Level::own().speaks(it)).unwrap_or(Level::own());
    let mut register = node.register.watch();
    while let Ok(Some(register)) = register.wait_for(Option::is_some).await.map(|it| it.clone())
        && register.level().is_none()
        && node.register.write(vec![register.setting_level(level)]).await.is_err()
    {
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Raises a layout that rested through an upgrade, once the cluster's first layout has this server's level.
pub async fn follow_first(node: Arc<Node>, mut first: watch::Receiver<Option<Level>>) {
    if first.wait_for(|it| *it == Some(Level::own())).await.is_ok() {
        while above(&mut node.register.watch_level(), None).await < Level::own()
            // Asking the arbiter while a node is away would keep the layout from resting.
            && (check_nodes(&node).await.is_err() || raise_to_own(&node, "an upgrade").await.is_err())
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// The level that the cluster is known to have reached.
pub fn known(node: &Node) -> Level {
    node.register.level().unwrap_or(Level::own().lowest_spoken())
}

/// Waits until the cluster's level is known to be above `than`.
pub async fn above(level: &mut watch::Receiver<Option<Level>>, than: Option<Level>) -> Level {
    let level = level.wait_for(|level| *level > than).await.expect("the node outlives its tasks");
    level.expect("only a level is above anything")
}

/// Ends, with what to do about it, if the cluster is raised past this program.
pub async fn left_behind(node: &Node) -> Error {
    let own = Level::own();
    let level = above(&mut node.register.watch_level(), Some(own)).await;
    anyhow!(
        "the cluster has been raised to protocol level {level}, and this program has {own}; install the newer one"
    )
}

/// `POST` raises the cluster to this server's level and answers with that, or with 423 and the node that is not ready.
pub fn routes() -> Router<Arc<Node>> {
    Router::new().route("/layouts/{layout}/level", post(raise))
}

async fn raise(State(node): State<Arc<Node>>, user: User) -> Result<Json<Level>, Response> {
    user.require(Role::Administrator).map_err(IntoResponse::into_response)?;
    let raised = raise_to_own(&node, &user.name).await.map(|()| Json(Level::own()));
    raised.map_err(|error| (StatusCode::LOCKED, format!("{error:#}")).into_response())
}

async fn raise_to_own(node: &Node, who: &str) -> Result<()> {
    let register = node.register.latest().await?;
    if register.level() < Some(Level::own()) {
        check_nodes(node).await?;
        node.register.write(vec![register.setting_level(Level::own())]).await?;
        tracing::info!("{who} raised the cluster to protocol level {}", Level::own());
    }
    // In a register that has split, that write may have taken effect on this side alone.
    crate::split::repair(node).await.context("the servers' registers, which differ")
}

/// A node that goes back after this has seen it is [left behind](left_behind), which costs only its absence.
async fn check_nodes(node: &Node) -> Result<()> {
    let listing = node.listing();
    ensure!(!listing.roster.is_changing(), "the change of servers that is in hand");
    let file = listing.file.without_missing();
    for (peer, answer) in file.nodes.iter().zip(StatusClient::new(&file)?.all().await) {
        match answer {
            Ok(status) if status.program_level == Some(Level::own()) => {}
            Ok(_) => bail!("{}: it runs another program", peer.name),
            Err(error) => bail!("{}: {error:#}", peer.name),
        }
    }
    Ok(())
}
