//! Answering without some sites, from the server's [interim](loft_server::Interim).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use loft_api::{Goal, Problem};
use loft_exchange::{Absence, Unseen};
use loft_layout::{Id, Layout, Op};
use loft_release::utc;
use loft_server::{Found, Indispensable, Interim};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{POLL_INTERVAL, aside, inspect, inspect_mut, inspect_until, releases};
use crate::process::Node;

const QUEST_INTERVAL: Duration = Duration::from_millis(20);
/// So much of a list of unseen work is ids, since a release's record has it.
const MOST_ID_BYTES: usize = 4 << 10;

/// Waits until the server shows all that the other sites have saved by now, with its verdicts.
pub(crate) async fn seek(node: &Node, sites: &[String]) -> Result<Found, Problem> {
    let sites = sites.to_vec();
    let quest = inspect_mut(node, move |server| server.seek_without(&sites)).await?.map_err(refusal)?;
    let quest = Arc::new(Mutex::new(quest));
    loop {
        let quest = quest.clone();
        let pursue = move |server: &mut loft_server::Server| {
            server.pursue(&mut quest.lock().expect("a panic ends the process"))
        };
        match inspect_mut(node, pursue).await? {
            Some(found) => return Ok(found),
            None => sleep(QUEST_INTERVAL).await,
        }
    }
}

fn refusal(cause: Indispensable) -> Problem {
    match cause {
        Indispensable::Unknown(_) => Problem::malformed(cause.to_string()),
        Indispensable::Own(_) => Problem::unavailable(cause.to_string()),
        _ => Problem::new(StatusCode::CONFLICT, "indispensable", cause.to_string()),
    }
}

/// One that has all that an earlier [search](seek) has found.
pub(super) async fn interim(node: &Node) -> Result<Interim, Problem> {
    loop {
        let (reply, answer) = oneshot::channel();
        inspect_mut(node, |server| server.ask_interim(|interim| _ = reply.send(interim))).await?;
        match answer.await {
            Ok(interim) => return Ok(interim),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// The priority order of all that the other sites have saved by now.
pub(crate) async fn layout_without(node: &Arc<Node>, sites: &[String]) -> Result<(Layout, Absence), Problem> {
    let (found, node) = (seek(node, sites).await?, node.clone());
    let Interim { forecast, .. } = interim(&node).await?;
    aside::light(move || {
        let layout = forecast.into_state();
        describe(&node, &found, &layout).map(|absence| (layout, absence))
    })
    .await
}

/// What a copy needs to show the same. After a fork it may lack a side until the audit, so that is waited for.
pub(crate) async fn goal_without(node: &Arc<Node>, sites: &[String]) -> Result<(Goal, Absence), Problem> {
    let found = seek(node, sites).await?;
    inspect_until(node, |server| !server.status().in_doubt).await?;
    let turn = releases::layout_turn(node).await;
    let (Interim { forecast, vector }, node) = (interim(node).await?, node.clone());
    let vector = inspect(&node, move |server| server.compact(&vector)).await?;
    aside::light(move || {
        let _turn = turn;
        Ok(((vector, forecast.corrections().collect()), describe(&node, &found, forecast.layout())?))
    })
    .await
}

/// What a layout lacks that has all that was found.
pub(crate) fn describe(node: &Node, found: &Found, layout: &Layout) -> Result<Absence, Problem> {
    let (mut made, mut by_user) = (BTreeMap::new(), BTreeMap::<String, (usize, BTreeSet<Id>)>::new());
    for edit in found.unseen.edits() {
        let edit = edit.map_err(|error| {
            Problem::unavailable(format!("the server cannot read the unseen edits: {error}"))
        })?;
        if edit.seq <= layout.last_seq(edit.writer) {
            continue;
        }
        let (count, shapes) = by_user.entry(node.gate.name_of_writer(edit.writer.get())).or_default();
        *count += 1;
        for (id, op) in edit.parts() {
            match op {
                Op::Create { name, .. } => _ = (shapes.insert(id), made.insert(id, name.to_string())),
                Op::Write { shape, .. } | Op::Delete { shape } => {
                    _ = shapes.insert(shape.resolve(id.with_part(0)))
                }
                Op::Define { shapes: tied, .. } => {
                    shapes.extend(tied.iter().map(|it| it.resolve(id.with_part(0))))
                }
                _ => {}
            }
        }
    }
    let most_bytes = MOST_ID_BYTES / by_user.len().max(1);
    let unseen = |(user, (edits, ids)): (String, (usize, BTreeSet<Id>))| {
        let name = |id: &Id| {
            layout.shape_with(*id).map(|it| it.name().to_string()).or_else(|| made.get(id).cloned())
        };
        let mut size_bytes = 0;
        let shapes = Vec::from_iter(ids.iter().filter_map(name).take_while(|name| {
            size_bytes += name.len() + 3;
            size_bytes <= most_bytes
        }));
        Unseen { user, edits, more: ids.len() - shapes.len(), shapes }
    };
    Ok(Absence {
        without: found.since_us.iter().map(|(site, _)| site.clone()).collect(),
        since: found.since_us.iter().map(|(site, since_us)| (site.clone(), utc(*since_us))).collect(),
        unseen: by_user.into_iter().map(unseen).collect(),
    })
}
