//! The routes by which administrators change layouts and machines.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use loft_access::{Denied, Role, User};
use loft_api::Problem;
use loft_directory::{Change, Directory, Refusal, Source};
use loft_link::Connector;
use loft_link::reqwest::Method;
use loft_release::Release;
use loft_roster::{Request, machine_of};
use loft_server::RegisterError;
use loft_sockets::listening::port_of;
use loft_status::{MachineRun, NodeStatus, StatusClient};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::archiving::RollCall;
use super::{ask, file_of, release_path, writes_for};
use crate::check_name;
use crate::process::Node;

pub(super) const OPENING_PATIENCE: Duration = Duration::from_secs(120);
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Failure(pub Problem);

impl From<Denied> for Failure {
    fn from(denied: Denied) -> Self {
        Self(denied.into())
    }
}

impl From<RegisterError> for Failure {
    fn from(error: RegisterError) -> Self {
        Self(match error {
            RegisterError::Unavailable | RegisterError::Conflict => Problem::unavailable(error.to_string()),
            RegisterError::NoArbiter => Problem::late(error.to_string()),
            RegisterError::Full | RegisterError::TooLarge => {
                Problem::new(StatusCode::CONFLICT, "limit", error.to_string())
            }
        })
    }
}

pub(super) fn refused(refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Unknown(..) => Problem::new(StatusCode::NOT_FOUND, "unknown", refusal.to_string()),
        Refusal::Rule(_) => Problem::new(StatusCode::CONFLICT, "conflict", refusal.to_string()),
    }
}

pub(super) fn malformed(error: impl std::fmt::Display) -> Problem {
    Problem::malformed(error.to_string())
}

pub(super) async fn create(
    State(node): State<Arc<Node>>,
    user: User,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wanted {
        name: String,
        sites: Option<Vec<String>>,
        servers: Option<usize>,
        from: Option<Source>,
    }
    user.require(Role::Administrator)?;
    let Wanted { name, sites, servers, from } = serde_json::from_slice(&body).map_err(malformed)?;
    make(&node, &user, Change::CreateLayout { name, sites, servers, from }).await
}

pub(super) async fn change(
    State(node): State<Arc<Node>>,
    user: User,
    body: Bytes,
) -> Result<Json<Value>, Problem> {
    user.require(Role::Administrator)?;
    make(&node, &user, serde_json::from_slice(&body).map_err(malformed)?).await
}

async fn make(node: &Node, user: &User, mut change: Change) -> Result<Json<Value>, Problem> {
    let mut roll_call = None;
    match &mut change {
        Change::CreateLayout { name, from, .. } => {
            check_name(name).map_err(malformed)?;
            if let Some(source) = from {
                check_source(node, source).await?;
            }
        }
        Change::OfferSeed { .. } => super::feed::require_machine(user)?,
        Change::RenameLayout { name, .. } => check_name(name).map_err(malformed)?,
        Change::DeleteLayout { layout, write_off } => {
            write_off.iter().try_for_each(|machine| check_name(machine)).map_err(malformed)?;
            roll_call = Some(RollCall::take(node, layout).await?);
        }
        Change::JoinMachine { machine, site, address, rack } => {
            super::feed::require_machine(user)?;
            rack.as_deref().map_or(Ok(()), check_name).map_err(malformed)?;
            check_name(machine).and(check_name(site)).and(port_of(address)).map_err(malformed)?;
            loft_link::check_plain(node.cluster.tls.as_ref(), address).map_err(malformed)?;
            check_no_twin(node, machine, site, address).await?;
        }
        Change::SetRack { rack: Some(rack), .. } => check_name(rack).map_err(malformed)?,
        _ => {}
    }
    let turn = node.office.turn.lock().await;
    let update = node.update_as(user, Role::Administrator, |register| {
        let old = node.directory_in(register).map_err(Failure)?;
        let mut new = Directory::clone(&old);
        new.apply(&change).map_err(|refusal| Failure(refused(refusal)))?;
        if let Change::CreateLayout { name, .. } = &change {
            super::ask_for_one_seed(register, &mut new, name);
        }
        if let (Change::DeleteLayout { layout, write_off }, Some(roll_call)) = (&change, &roll_call) {
            roll_call.check_deletion(register, layout, write_off).map_err(|it| Failure(refused(it)))?;
        }
        Ok::<_, Failure>(writes_for(register, &old, &new))
    });
    update.await.map_err(|Failure(problem)| problem)?;
    drop(turn);
    node.register.read().iter().for_each(|register| crate::access::teach(node, register));
    let mut made = json!(change);
    tracing::info!("{} changed the directory: {made}", user.name);
    if let Change::CreateLayout { name, .. } = &change {
        let late =
            format!("{name} opens once most of its machines at each site answer; see `loft machine list`");
        timeout(OPENING_PATIENCE, until_open(node, name)).await.map_err(|_| Problem::late(late))??;
    }
    if let Change::ArchiveLayout { layout } = &change
        && let Some(warning) = RollCall::take(node, layout).await?.warning(layout)
    {
        made["warning"] = warning.into();
    }
    Ok(Json(made))
}

/// Checks that a machine which joins at a new address is not still running at its old one.
async fn check_no_twin(node: &Node, name: &str, site: &str, address: &str) -> Result<(), Problem> {
    let directory = node.directory_in(&*node.register.read().map_err(|it| Failure::from(it).0)?)?;
    let moved = directory.machines.get(name).filter(|it| it.site == site && it.address != address);
    let Some(old) = moved.map(|it| &it.address) else { return Ok(()) };
    let get = |address, path| node.connector.bare_request(Method::GET, address, path).timeout(CALL_TIMEOUT);
    let run_at = async |address| {
        Some(ask::<MachineRun>(&node.cluster, get(address, "/machine/restart")).await.ok()?.run)
    };
    let is_there = ask::<String>(&node.cluster, get(old, "/machine")).await.is_ok_and(|it| it == name);
    // Both addresses may lead to one machine.
    if is_there && run_at(old).await != run_at(address).await {
        return Err(refused(Refusal::Rule(format!(
            "{name} is running at {old}: stop that, or use another name"
        ))));
    }
    Ok(())
}

/// Checks that a release is there to start from, and puts its layout's id in place of the name.
async fn check_source(node: &Node, source: &mut Source) -> Result<(), Problem> {
    let Source::Release { layout, release, is_bare } = source else {
        return Err(malformed("a backup is restored by `loft backup restore`"));
    };
    loft_release::check_name(release).map_err(malformed)?;
    let directory = node.directory_in(&*node.latest_register().await?)?;
    let file = directory.find(layout).and_then(|(id, _)| file_of(&node.cluster, &directory, id));
    let file = file.ok_or_else(|| refused(Refusal::Unknown("layout", layout.clone())))?;
    let look = async {
        let (connector, path) = (Connector::new(&file)?, release_path(release));
        let release: Release = connector.call(None, |node| node.get(&path)).await?.json().await?;
        ensure!(
            release.part.is_none(),
            "{} is a release of a part: export that, and import it",
            release.name
        );
        Ok(())
    };
    look.await.map_err(|error| refused(Refusal::Rule(format!("{error:#}"))))?;
    *layout = file.layout;
    *is_bare = true;
    Ok(())
}

/// Waits until most servers at each site take edits and have an arbiter, and no other that answers is still starting.
async fn until_open(node: &Node, id: &str) -> Result<(), Problem> {
    loop {
        sleep(LOOK_INTERVAL).await;
        let directory = node.directory_in(&*node.register.read().map_err(|it| Failure::from(it).0)?)?;
        directory.find(id).ok_or_else(|| refused(Refusal::Rule(format!("{id} has been deleted"))))?;
        let Some(file) = file_of(&node.cluster, &directory, id) else { continue };
        let file = file.without_missing();
        let answers = StatusClient::new(&file).map_err(malformed)?.all().await;
        let is_ready = |it: &NodeStatus| {
            let has_rested = it.is_resting && it.settled_digest.is_some();
            has_rested || it.problem.is_none() && it.server.as_ref().is_some_and(|it| it.arbiter.is_some())
        };
        let is_up = |site: &&str| {
            let there =
                Vec::from_iter(file.nodes.iter().zip(&answers).filter(|(node, _)| node.site == *site));
            2 * there.iter().filter(|(_, answer)| answer.is_ok()).count() > there.len()
        };
        if answers.iter().flatten().all(is_ready) && file.sites().iter().all(is_up) {
            return Ok(());
        }
    }
}

/// Checks a change of the first layout's servers, which are machines too.
pub fn check_request(directory: &Directory, request: &Request) -> anyhow::Result<()> {
    // The planner has seen to all this.
    if request.version.is_some() {
        return Ok(());
    }
    for name in
        request.remove.iter().filter(|it| directory.machines.get(*it).is_some_and(|it| !it.has_joined))
    {
        ensure!(
            directory.layouts_on(name).count() <= 1,
            "{name} has servers of other layouts too: join another machine, and use `loft machine drain {name}`"
        );
    }
    for server in &request.add_servers {
        let is_other = |it: &loft_directory::Machine| {
            it.has_joined && (&it.address, &it.site) != (&server.address, &server.site)
        };
        ensure!(
            !directory.machines.get(machine_of(&server.name)).is_some_and(is_other),
            "a machine at another address is called {}",
            server.name
        );
    }
    Ok(())
}
