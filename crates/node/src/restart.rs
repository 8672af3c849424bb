//! Restarting a node as whatever program now has its name. The program is tried first, so that a node which works
//! is not given up for one that cannot run, or that its peers would refuse.

use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use loft_access::{Role, User};
use tokio::process::Command;
use tokio::time::timeout;

use crate::process::{Ending, Node};

const TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// The name that this process was started by, and by which it starts again.
pub fn program() -> OsString {
    std::env::args_os().next().unwrap_or_default()
}

/// `GET` says whether a restart would be taken, and `POST` restarts.
pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new().route("/layouts/{layout}/restart", get(may_restart).post(restart))
}

async fn may_restart(user: User) -> Result<(), Response> {
    user.require(Role::Administrator).map_err(IntoResponse::into_response)?;
    try_program().await.map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")).into_response())
}

async fn restart(State(node): State<Arc<Node>>, user: User) -> Result<(), Response> {
    let name = user.name.clone();
    may_restart(user).await?;
    tracing::info!("{name} asked for a restart");
    node.end(Ending::Restart);
    Ok(())
}

async fn try_program() -> Result<()> {
    let program = program();
    let protocol = async {
        let output = Command::new(&program).arg("protocol").kill_on_drop(true).output();
        let output = timeout(TRIAL_TIMEOUT, output).await.context("it did not answer")??;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "it ended with {}: {}", output.status, said.trim_end());
        String::from_utf8_lossy(&output.stdout).trim().parse::<u32>().context("it is not Loft")
    };
    let name = program.display();
    let (new, running) =
        (protocol.await.with_context(|| format!("the program {name} does not start"))?, loft_wire::VERSION);
    ensure!(
        new == running,
        "the program {name} speaks protocol version {new}, and the running one {running}, so they cannot work \
         together; stop every node, and then start them all again"
    );
    Ok(())
}
