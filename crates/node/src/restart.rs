//! Restarting a node as whatever program now has its name. The program is tried first, so that a node which works
//! is not given up for one that cannot run, or that its peers would refuse.

use std::ffi::OsString;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use loft_access::{Role, User};
use loft_cluster::ClusterFile;
use loft_status::{NodeStatus, StatusClient};
use loft_wire::Level;
use tokio::process::Command;
use tokio::time::timeout;

use crate::process::{Ending, Node};

const TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// The name that this process was started by, and by which it starts again.
pub fn program() -> OsString {
    std::env::args_os().next().unwrap_or_default()
}

/// `GET` says whether a restart would be taken, and `POST` restarts, or answers 423 while the server cannot be spared.
pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/restart", get(may_restart).post(restart))
        .route("/layouts/{layout}/restart/leave", post(leave))
}

async fn may_restart(State(node): State<Arc<Node>>, user: User) -> Result<(), Response> {
    user.require(Role::Administrator).map_err(IntoResponse::into_response)?;
    try_program(node.register.level())
        .await
        .map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")).into_response())
}

async fn restart(State(node): State<Arc<Node>>, user: User) -> Result<(), Response> {
    let name = user.name.clone();
    std::mem::forget(take_leave(&node, user).await?);
    tracing::info!("{name} asked for a restart");
    node.end(Ending::Restart);
    Ok(())
}

/// For this node's machine, which restarts it with its other servers. The leave lasts until the answer's body is dropped.
async fn leave(State(node): State<Arc<Node>>, user: User) -> Result<Body, Response> {
    let leaving = take_leave(&node, user).await?;
    Ok(Body::from_stream(futures_util::stream::once(async move {
        let _leaving = leaving;
        std::future::pending::<Result<Bytes>>().await
    })))
}

async fn take_leave(node: &Arc<Node>, user: User) -> Result<Leaving, Response> {
    may_restart(State(node.clone()), user).await?;
    let leaving = Leaving::announce();
    if !node.is_relay()
        && let Some(awaited) = needed_first(node).await
    {
        return Err((StatusCode::LOCKED, awaited).into_response());
    }
    Ok(leaving)
}

/// Shows in the status that this node may be about to go. Each shows it before it looks at the others, so no two both
/// count on the other.
struct Leaving;

static LEAVING: AtomicUsize = AtomicUsize::new(0);

impl Leaving {
    fn announce() -> Self {
        LEAVING.fetch_add(1, Ordering::SeqCst);
        Self
    }
}

impl Drop for Leaving {
    fn drop(&mut self) {
        LEAVING.fetch_sub(1, Ordering::SeqCst);
    }
}

pub(crate) fn is_leaving() -> bool {
    LEAVING.load(Ordering::SeqCst) > 0
}

/// A server that must be back before its site can save, and the cluster can rule, without this one.
async fn needed_first(node: &Node) -> Option<String> {
    let file = &node.listing().file.without_missing();
    let servers = ClusterFile { nodes: file.servers().cloned().collect(), ..file.clone() };
    let answers = match StatusClient::new(&servers) {
        Ok(client) => client.all().await,
        Err(error) => return Some(format!("its peers' answers: {error:#}")),
    };
    let lacking = |is_in: &dyn Fn(&str) -> bool| {
        let group = servers.nodes.iter().zip(&answers).filter(|(peer, _)| is_in(&peer.site));
        let away: Vec<_> = (group.clone())
            .filter(|(peer, answer)| {
                peer.name != node.name() && !answer.as_ref().is_ok_and(NodeStatus::is_back)
            })
            .collect();
        let (peer, answer) = away.first().filter(|_| 2 * (away.len() + 1) >= group.count())?;
        let problem =
            answer.as_ref().map_or_else(|error| Some(format!("{error:#}")), |it| it.problem.clone());
        Some(format!(
            "{}: {}",
            peer.name,
            problem.as_deref().unwrap_or(
                "it is restarting, or has yet to vote, to reach the arbiter or to hear from its whole site"
            )
        ))
    };
    lacking(&|site| site == node.own().site).or_else(|| lacking(&|_| true))
}

/// Asks the program that now has this one's name for its level.
pub async fn installed_level() -> Result<Level> {
    let program = program();
    let level = async {
        let output = Command::new(&program).arg("protocol").kill_on_drop(true).output();
        let output = timeout(TRIAL_TIMEOUT, output).await.context("it did not answer")??;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "it ended with {}: {}", output.status, said.trim_end());
        String::from_utf8_lossy(&output.stdout).trim().parse().map(Level).context("it is not Loft")
    };
    level.await.with_context(|| format!("the program {} does not start", program.display()))
}

/// Checks that the installed program starts, and speaks the cluster's level if that is known, or else this program's.
pub async fn try_program(cluster: Option<Level>) -> Result<()> {
    let (new, cluster) = (installed_level().await?, cluster.unwrap_or(Level::own()));
    let advice = match new < cluster {
        true => "only a backup leads back from a level that has been raised",
        false => "upgrade through the releases between, or stop every node and then start them all again",
    };
    ensure!(
        new.speaks(cluster),
        "the program {} has protocol level {new}, and the cluster is at {cluster}; {advice}",
        program().display()
    );
    Ok(())
}
