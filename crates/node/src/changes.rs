//! The routes that show the roster, and begin or cancel a change to it, and the one that orders a rebase.
//!
//! A route only records what is wanted. The arbiter takes the later steps, whether or not the caller waits.

use std::sync::Arc;

use anyhow::ensure;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use loft_access::{Denied, Role, User};
use loft_link::Connector;
use loft_roster::{Request, Roster, Stage};
use loft_server::{RegisterError, Server};
use serde::{Deserialize, Serialize};

use crate::inbox::Input;
use crate::members::check_cluster;
use crate::process::Node;

/// For servers and relays alike.
pub fn common_routes() -> Router<Arc<Node>> {
    Router::new().route("/layouts/{layout}/roster", get(show)).merge(crate::restart::routes())
}

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/roster/begin", post(begin))
        .route("/layouts/{layout}/roster/cancel", post(cancel))
        .route("/layouts/{layout}/roster/abandon", post(abandon))
        .route("/layouts/{layout}/roster/forgo", post(forgo))
        .route("/layouts/{layout}/roster/write-offs", get(write_offs).post(write_off))
        .route("/layouts/{layout}/refill", post(refill))
        .route("/layouts/{layout}/settlement/rebase", post(rebase))
}

/// The servers that have been taken out with no proof that others hold all they saved, as of one roster.
#[derive(Serialize, Deserialize)]
pub struct WriteOffs {
    /// The register's own, since a cluster file may be ahead of that.
    pub roster: Option<Roster>,
    /// Their names.
    pub servers: Vec<String>,
}

/// Why the roster was not changed.
enum Problem {
    Denied(Denied),
    Refused(anyhow::Error),
    Register(RegisterError),
}

impl From<RegisterError> for Problem {
    fn from(error: RegisterError) -> Self {
        Problem::Register(error)
    }
}

impl From<Denied> for Problem {
    fn from(denied: Denied) -> Self {
        Problem::Denied(denied)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (status, text) = match self {
            Problem::Denied(denied) => return denied.into_response(),
            Problem::Refused(error) => (StatusCode::CONFLICT, format!("{error:#}")),
            Problem::Register(error @ RegisterError::Unavailable) => {
                (StatusCode::SERVICE_UNAVAILABLE, error.to_string())
            }
            Problem::Register(error @ RegisterError::NoArbiter) => {
                (StatusCode::GATEWAY_TIMEOUT, error.to_string())
            }
            Problem::Register(error) => (StatusCode::CONFLICT, format!("cannot store the roster: {error}")),
        };
        (status, text).into_response()
    }
}

async fn show(State(node): State<Arc<Node>>, _: User) -> Json<Arc<Roster>> {
    Json(node.listing().roster.clone())
}

async fn begin(
    State(node): State<Arc<Node>>,
    user: User,
    Json(request): Json<Request>,
) -> Result<Json<Roster>, Problem> {
    let server = crate::status::of_server(&node).await.map_err(|_| RegisterError::Unavailable)?;
    step(&node, &user, |roster| {
        for name in &request.give_up {
            let is_up = roster.index_of(name).is_some_and(|seat| seat == node.seat() || server.reaches(seat));
            ensure!(!is_up, "{name} is up, and may be saving edits");
        }
        if let Ok(directory) = node.directory_in(&*node.register.read()?) {
            crate::directory::check_request(&directory, &request)?;
        }
        let next = roster.begin(&request)?;
        let file = node.listing().file.following(&next);
        check_cluster(&file)?;
        Connector::new(&file)?;
        Ok((next, Vec::new()))
    })
    .await
}

async fn cancel(State(node): State<Arc<Node>>, user: User) -> Result<Json<Roster>, Problem> {
    step(&node, &user, |roster| Ok((roster.cancel()?, Vec::new()))).await
}

async fn abandon(
    State(node): State<Arc<Node>>,
    user: User,
    Json(site): Json<String>,
) -> Result<Json<Roster>, Problem> {
    let server = crate::status::of_server(&node).await.map_err(|_| RegisterError::Unavailable)?;
    step(&node, &user, |roster| Ok(with_withdrawn_written_off(without_site(&node, &server, roster, &site)?)))
        .await
}

fn without_site(
    node: &Node,
    server: &loft_server::Status,
    roster: &Roster,
    site: &str,
) -> anyhow::Result<Roster> {
    let next = roster.abandon(site)?;
    let lost = Vec::from_iter(roster.servers(Stage::is_old).filter(|&seat| !next.seats[seat].stage.is_old()));
    let up = lost.iter().filter(|&&seat| seat == node.seat() || server.reaches(seat)).count();
    ensure!(2 * up < lost.len(), "most of site {site}'s servers are up, and may be saving edits");
    Ok(next)
}

/// Lets this server vote without a site that is about to be abandoned, which takes an arbiter.
async fn forgo(State(node): State<Arc<Node>>, user: User, Json(site): Json<String>) -> Result<(), Problem> {
    user.require(Role::Administrator)?;
    let server = crate::status::of_server(&node).await.map_err(|_| RegisterError::Unavailable)?;
    let roster = node.listing().roster.clone();
    without_site(&node, &server, &roster, &site).map_err(Problem::Refused)?;
    tracing::warn!("{} allowed it to vote without site {site}", user.name);
    node.send(Input::Inspect(Box::new(move |server| server.handle_forgo(&site))));
    Ok(())
}

async fn write_off(
    State(node): State<Arc<Node>>,
    user: User,
    Json(name): Json<String>,
) -> Result<Json<Roster>, Problem> {
    let server = crate::status::of_server(&node).await.map_err(|_| RegisterError::Unavailable)?;
    let roster = node.listing().roster.clone();
    let is_up = roster.index_of(&name).is_some_and(|seat| seat == node.seat() || server.reaches(seat));
    if is_up && roster.is_missing(&name) {
        // The arbiter retires it once it has handed over what its present folder has.
        node.update_as(&user, Role::Administrator, |it| Ok::<_, Problem>(vec![it.writing_off(&name)]))
            .await?;
        return Ok(Json(Roster::clone(&roster)));
    }
    step(&node, &user, |roster| {
        ensure!(!is_up, "{name} is up");
        Ok(with_withdrawn_written_off(roster.let_go(std::slice::from_ref(&name))?))
    })
    .await
}

fn with_withdrawn_written_off(next: Roster) -> (Roster, Vec<usize>) {
    let withdrawn = next.servers(|stage| stage == Stage::Withdrawn).collect();
    (next, withdrawn)
}

async fn write_offs(State(node): State<Arc<Node>>, user: User) -> Result<Json<WriteOffs>, Problem> {
    user.require(Role::Administrator)?;
    let register = node.register.read()?;
    Ok(Json(WriteOffs {
        roster: register.roster(),
        servers: register.written_off().map(String::from).collect(),
    }))
}

/// A server with no register admits only the holder of the cluster's secret as an administrator.
async fn refill(State(node): State<Arc<Node>>, user: User) -> Result<(), Problem> {
    user.require(Role::Administrator)?;
    tracing::warn!("{} allowed a refill from the folders that are left", user.name);
    node.send(Input::Inspect(Box::new(Server::handle_refill)));
    Ok(())
}

/// Answers once the arbiter has obeyed or declined.
async fn rebase(State(node): State<Arc<Node>>, user: User) -> Result<(), Problem> {
    node.update_as(&user, Role::Administrator, |register| Ok::<_, Problem>(vec![register.ordering_rebase()]))
        .await?;
    tracing::warn!("{} ordered a rebase", user.name);
    _ = node.register.watch().wait_for(|it| it.as_ref().is_some_and(|it| !it.has_rebase_order())).await;
    Ok(())
}

/// Gives the roster in force afterwards. `next_after` also names the servers that the step writes off.
async fn step(
    node: &Node,
    user: &User,
    next_after: impl Fn(&Roster) -> anyhow::Result<(Roster, Vec<usize>)>,
) -> Result<Json<Roster>, Problem> {
    let mut written = None;
    // In a register that has split, servers may have taken a later roster from the other side.
    let in_force = crate::digest::inspect(node, |server| server.roster().clone()).await;
    let update = node.update_as(user, Role::Administrator, |register| {
        let current = register.roster().unwrap_or_else(|| node.cluster.roster());
        let current = in_force.as_deref().filter(|it| it.version > current.version).unwrap_or(&current);
        let (next, lost) = next_after(current).map_err(Problem::Refused)?;
        let mut writes =
            Vec::from_iter(lost.iter().map(|&seat| register.writing_off(&next.seats[seat].name)));
        writes.push(register.replacing_roster(written.insert(next)));
        Ok::<_, Problem>(writes)
    });
    update.await?;
    let roster = written.expect("an update decides at least once");
    tracing::info!("{} asked for version {} of the list of nodes", user.name, roster.version);
    Ok(Json(roster))
}
