//! Restarting and upgrading a cluster that has several layouts, or machines that have joined it.
//! The machines go one at a time, each once all of its layouts can spare it.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use loft_client::ask_any;
use loft_cluster::Located;
use loft_cluster::{ClusterFile, Role};
use loft_link::reqwest::StatusCode;
use loft_link::{Connector, message_in};
use loft_node::ListedMachine;
use loft_status::{ListedLayouts, MachineRun, NodeStatus, StatusClient};
use loft_wire::Level;

use super::restart::{RETRY_SPREAD, START_TIMEOUT, one_at_a_time, raise};
use super::session::{CALL_TIMEOUT, Progress, Session};

/// Whether there is more to restart than the nodes of the session's layout.
pub async fn are_needed(session: &Session) -> bool {
    let listed = ask_any::<ListedLayouts>(&session.file, "/layouts").await.flatten();
    listed.is_ok_and(|it| it.layouts.len() > 1)
        || crate::machine::list(&session.file)
            .await
            .is_ok_and(|all| all.machines.iter().any(|it| it.has_joined))
}

pub async fn restart(session: &Session, names: &[String]) -> Result<()> {
    restart_unless_above(session, names, None).await.map(drop)
}

/// It can be run again after an interruption, since the first layout's level is raised last.
/// It wakes the layouts that rest, since a level can be raised only while all of a layout's servers are in touch.
pub async fn upgrade(session: &Session) -> Result<()> {
    let level = session.survey().await?.into_iter().filter_map(|(_, answer)| answer.ok()?.level).max();
    for file in restart_unless_above(session, &[], level).await?.iter().rev() {
        let may_rest = |it: &NodeStatus| it.is_resting && it.level.is_some() && it.level == it.program_level;
        if StatusClient::new(file)?.all().await.iter().all(|it| it.as_ref().is_ok_and(may_rest)) {
            continue;
        }
        println!("Layout {} is at protocol level {}.", file.layout, raise(file).await?);
    }
    Ok(())
}

/// Gives each layout's file, once its restarted servers are back.
async fn restart_unless_above(
    session: &Session,
    names: &[String],
    level: Option<Level>,
) -> Result<Vec<ClusterFile>> {
    let (file, mut progress) = (&session.file, Progress::default());
    let (connector, mut machines) = (Connector::new(file)?, crate::machine::list(file).await?.machines);
    let relays = file.nodes.iter().filter(|node| node.role == Role::Relay).map(|node| node.name.clone());
    let relays = Vec::from_iter(relays.filter(|name| names.is_empty() || names.contains(name)));
    machines.retain(|machine| names.is_empty() || names.contains(&machine.name));
    for name in names {
        ensure!(
            relays.contains(name) || machines.iter().any(|it| it.name == *name),
            "there is no machine {name:?}"
        );
    }
    let mut left = Vec::new();
    for machine in &machines {
        let before = run_of(&connector, machine).await;
        let before = before.with_context(|| format!("nothing was restarted, because of {}", machine.name))?;
        let is_ahead =
            before.version == env!("CARGO_PKG_VERSION") && level.is_some_and(|it| before.level > it);
        left.extend((!is_ahead).then_some((machine, before.run)));
    }
    if !relays.is_empty() {
        one_at_a_time(session, &relays).await?;
    }
    for (machine, run) in left {
        let after = restart_one(&connector, machine, run, &mut progress).await?;
        println!("Restarted {}, at version {}.", machine.name, after.version);
    }
    let mut files = Vec::new();
    for layout in
        ask_any::<ListedLayouts>(file, "/layouts").await??.layouts.iter().filter(|it| it.state != "creating")
    {
        let located: Located = ask_any(file, &format!("/layouts/{}/placement", layout.name)).await??;
        let mut restarted =
            files.push_mut(file.of_layout(&layout.name, &located.roster).without_missing()).clone();
        restarted
            .nodes
            .retain(|node| machines.iter().any(|it| it.name == loft_cluster::machine_of(&node.name)));
        let client = StatusClient::new(&restarted)?;
        while !client.all().await.iter().all(|answer| answer.as_ref().is_ok_and(NodeStatus::is_back)) {
            progress.pause(format!("waiting for the servers of {} to come back", layout.name)).await;
        }
    }
    Ok(files)
}

async fn restart_one(
    connector: &Connector,
    machine: &ListedMachine,
    run: u32,
    progress: &mut Progress,
) -> Result<MachineRun> {
    let name = &machine.name;
    loop {
        let request = connector.at(&machine.address).root().post("machine/restart").timeout(CALL_TIMEOUT);
        let answer = request.send().await.with_context(|| format!("cannot restart {name}"))?;
        match (answer.status(), message_in(answer.text().await?)) {
            (StatusCode::OK, _) => break,
            // A server that comes to rest while it is asked for leave gives no answer.
            (status, awaited) if status == StatusCode::LOCKED || status.is_server_error() => {
                progress.pause(format!("before {name}, waiting for {awaited}")).await
            }
            (_, refusal) => bail!("{name} refused: {refusal}"),
        }
        tokio::time::sleep(RETRY_SPREAD.mul_f64(rand::random())).await;
    }
    let asked = Instant::now();
    loop {
        match run_of(connector, machine).await {
            Ok(after) if after.run != run => return Ok(after),
            _ if asked.elapsed() > START_TIMEOUT => {
                bail!("{name} has not started again, so no further machine was restarted; see its log")
            }
            _ => progress.pause(format!("waiting for {name} to come back")).await,
        }
    }
}

async fn run_of(connector: &Connector, machine: &ListedMachine) -> Result<MachineRun> {
    let answer =
        connector.at(&machine.address).root().get("machine/restart").timeout(CALL_TIMEOUT).send().await?;
    ensure!(answer.status().is_success(), message_in(answer.text().await?));
    Ok(answer.json().await?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::SeqCst;

    use axum::extract::State;
    use axum::routing::get;
    use axum::{Json, Router};
    use serde_json::{from_value, json};

    use super::*;

    #[tokio::test]
    async fn a_machine_is_asked_again_if_a_server_came_to_rest_while_it_was_asked_for_leave() {
        let show = async |State(asked): State<Arc<AtomicU32>>| {
            Json(MachineRun { run: asked.load(SeqCst) / 2, version: "0".into(), level: Level::own() })
        };
        let restart = async |State(asked): State<Arc<AtomicU32>>| match asked.fetch_add(1, SeqCst) {
            0 => StatusCode::BAD_GATEWAY,
            _ => StatusCode::OK,
        };
        let routes = Router::new().route("/machine/restart", get(show).post(restart));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(axum::serve(listener, routes.with_state(Arc::default())).into_future());

        let file = from_value(json!({"cluster": "c", "layout": "main", "secret": "s", "nodes": []})).unwrap();
        let machine = json!({
            "name": "a-1", "site": "a", "address": address, "duty": "working", "has_joined": true,
            "layouts": [], "awake": [],
        });
        let (connector, machine) = (Connector::new(&file).unwrap(), from_value(machine).unwrap());
        assert_eq!(restart_one(&connector, &machine, 0, &mut Progress::default()).await.unwrap().run, 1);
    }
}
