//! `loft machine write-off`: giving up the edits that only one machine's missing servers have saved.
//!
//! It goes for the servers that are missing as it runs. Nothing records it as consent to a later loss.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use loft_client::{ask_any, find_layout};
use loft_cluster::{ClusterFile, Located};
use loft_link::Connector;
use loft_roster::machine_of;
use loft_status::{ListedLayouts, StatusClient};

use super::LOOK_INTERVAL;

/// For a layout to wake, choose an arbiter, and end the change in hand.
const PATIENCE: Duration = Duration::from_secs(60);
const LAYOUTS_AT_ONCE: usize = 8;

/// A missing server, with its layout's file.
type Missing = (ClusterFile, String);

pub async fn run(cluster: &ClusterFile, machine: &str, is_confirmed: bool) -> Result<()> {
    let missing = missing_on(cluster, machine).await?;
    ensure!(
        !missing.is_empty(),
        "no layout waits for a missing server on {machine}; `loft machine drain {machine}` replaces those that still count"
    );
    let layouts = Vec::from_iter(missing.iter().map(|(file, _)| file.layout.as_str())).join(", ");
    ensure!(
        is_confirmed,
        "{machine} may alone have saved edits of {layouts}, which this loses for good. Starting it again loses none. \
         Add --yes to go ahead"
    );
    let write_off = async |(file, server): &Missing| {
        let outcome = write_off(cluster, file, server).await;
        match &outcome {
            Ok(()) => eprintln!("{} no longer waits for {server}.", file.layout),
            Err(error) => eprintln!("loft: {} still waits for {server}: {error:#}", file.layout),
        }
        outcome.is_ok()
    };
    let done: Vec<bool> = stream::iter(&missing).map(write_off).buffered(LAYOUTS_AT_ONCE).collect().await;
    ensure!(!done.contains(&false), "some servers of {machine} were not written off");
    Ok(())
}

async fn missing_on(cluster: &ClusterFile, machine: &str) -> Result<Vec<Missing>> {
    let listed: ListedLayouts = ask_any(cluster, "/layouts").await??;
    let mut found = Vec::new();
    for layout in listed.layouts.into_iter().filter(|it| it.state != "creating") {
        let file = find_layout(cluster.clone(), layout.name).await?;
        let roster = match file.layout == cluster.layout {
            true => StatusClient::new(&file)?.roster().await?,
            false => file.roster(),
        };
        let mut names = roster.missing().map(|seat| roster.seats[seat].name.clone());
        let server = names.find(|name| machine_of(name) == machine);
        found.extend(server.map(|server| (file.following(&roster).without_missing(), server)));
    }
    Ok(found)
}

/// Returns once the directory has followed, so that the machine can be removed.
async fn write_off(cluster: &ClusterFile, file: &ClusterFile, server: &str) -> Result<()> {
    let (connector, began) = (Connector::new(file)?, Instant::now());
    loop {
        let ask = |node: loft_link::Endpoint| node.post("roster/write-offs").json(server).timeout(PATIENCE);
        let outcome = connector.call(None, ask).await;
        let placed =
            ask_any::<Located>(cluster, &format!("/layouts/{}/placement", file.layout)).await.flatten();
        if placed.is_ok_and(|it| it.roster.is_done_with(server)) {
            return Ok(());
        }
        if began.elapsed() > PATIENCE {
            outcome?;
            bail!("the change has yet to end; see `loft status`");
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}
