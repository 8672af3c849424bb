//! Restarting a whole machine as whatever program now has its name, once every layout can spare its server there.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures_util::future::try_join_all;
use loft_access::{Role, User};
use loft_api::Problem;
use loft_node::Ending;
use loft_status::MachineRun;
use loft_wire::Level;

use crate::Machine;
use crate::passing::Reach;

const MAX_REFUSAL_BYTES: usize = 16 << 10;

async fn check(machine: &Machine, head: &Parts) -> Result<User, Problem> {
    let user = machine.identify(head).await?;
    user.require(Role::Administrator)?;
    let unfit = |error| Problem::new(StatusCode::CONFLICT, "conflict", format!("{error:#}"));
    loft_node::hosting::try_program(machine.view().terms.level).await.map(|_| user).map_err(unfit)
}

pub async fn show(State(machine): State<Arc<Machine>>, head: Parts) -> Result<Json<MachineRun>, Problem> {
    check(&machine, &head).await?;
    Ok(Json(MachineRun { run: machine.run, version: env!("CARGO_PKG_VERSION").into(), level: Level::own() }))
}

/// Answers 423 while some layout needs its server here.
pub async fn restart(State(machine): State<Arc<Machine>>, head: Parts) -> Result<(), Problem> {
    let user = check(&machine, &head).await?;
    let mut layouts = Vec::from_iter(machine.children.borrow().keys().cloned());
    layouts.extend(machine.resident.as_ref().map(|_| machine.options.cluster.layout.clone()));
    std::mem::forget(try_join_all(layouts.iter().map(|id| take_leave(&machine, id, head.clone()))).await?);
    tracing::info!("{} asked for a restart", user.name);
    match &machine.resident {
        Some(resident) => resident.end(Ending::Restart),
        None => machine.restart_now.notify_one(),
    }
    Ok(())
}

/// No other server of the layout counts on this one for as long as the answer is kept.
async fn take_leave(
    machine: &Machine,
    id: &str,
    mut head: Parts,
) -> Result<axum::response::Response, Problem> {
    head.uri = format!("/layouts/{id}/restart/leave").parse().expect("a layout's name is plain");
    let answer = machine.pass_request(id, Reach::ThisMachine, head, Body::empty()).await?;
    let status = answer.status();
    if status.is_success() {
        return Ok(answer);
    }
    let said = to_bytes(answer.into_body(), MAX_REFUSAL_BYTES).await.unwrap_or_default();
    let said = loft_link::message_in(String::from_utf8_lossy(&said).into());
    Err(Problem::new(status, "conflict", format!("layout {id}: {said}")))
}
