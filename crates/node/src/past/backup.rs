//! Backing up a running cluster.
//!
//! A backup holds the settled layout, so on a quiet cluster it has the digest that every copy has. While settlement
//! waits, it holds one server's live layout and says so. The edits of that server's deposits then go
//! [on branches](super::unseen). Definitions that have no verdict yet are given the one that an arbiter would give there, and the
//! record is carried on to that layout by a forecast. One that is to do without some sites holds the server's interim instead.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use loft_access::Role;
use loft_api::{Call, IMPORTS_KEY, Problem};
use loft_directory::Directory;
use loft_layout::{Layout, Ruling};
use loft_record::{Continued, Forecast, Record};
use loft_release::backup::{Manifest, Writer};
use loft_release::{AREA, Digest, utc};
use loft_server::{Calendar, Forecaster, Interim, Lane, Seed, Server, Stacks, Worker};
use loft_settlement::Library;
use loft_wire::Vector;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::rewinding::read_log;
use super::{
    absence, aside, cabinet, catch_up, disk_problem, inspect, inspect_until, releases, sister, upgrade,
};
use crate::inbox::Input;
use crate::process::Node;

/// A backup matters most when a site is lost, so it does not wait long for one.
const SYNC_PATIENCE: Duration = Duration::from_secs(15);
const SETTLING_PATIENCE: Duration = Duration::from_secs(60);

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/backup", get(backup))
        .route("/layouts/{layout}/backup/origin", get(origin))
}

/// The id of the backup or release that the layout was started from, if any.
async fn origin(call: Call, State(node): State<Arc<Node>>) -> Result<Json<Option<u64>>, Problem> {
    call.user.require(Role::Administrator)?;
    Ok(Json(super::seeds::source_in(&*node.latest_register().await?)))
}

async fn backup(mut call: Call, State(node): State<Arc<Node>>) -> Result<Response, Problem> {
    call.user.require(Role::Administrator)?;
    let is_last_resort = call.take_flag("last_resort")? && !inspect(&node, Server::status).await?.readable;
    catch_up(&node, &mut call).await?;
    let live = if is_last_resort { crate::live::as_it_is(&node) } else { crate::live::of(&node) };
    let stores = node.past.stores()?;
    // Another server may have a disk that answers.
    let (here, there) = (node.clone(), stores.clone());
    let flush = move || here.past.shown.empty_into(&there.history).and_then(|()| there.history.flush());
    node.past.with_history(flush).await.map_err(disk_problem)?;
    // Read before the layout, it is not of an erratum which that lacks.
    let is_bare =
        inspect(&node, |it| it.register().is_some_and(|it| sister::doubtful_seed(it).is_none())).await?;
    let found = match &call.without[..] {
        _ if is_last_resort => None,
        [] => None,
        sites => Some(call.in_time("the other sites to answer", absence::seek(&node, sites)).await?),
    };
    let is_synced = found.is_none()
        && !is_last_resort
        && timeout(SYNC_PATIENCE, live.sync()).await.ok().transpose()?.is_some();
    let turn = releases::layout_turn(&node).await;
    let extent = inspect(&node, Server::extent).await?;
    let settled = match is_synced {
        true => timeout(SETTLING_PATIENCE, settled_layout(&node, extent.clone())).await.ok().transpose()?,
        false => None,
    };
    let (has_every_site, visible) =
        (is_synced && settled.is_some(), found.as_ref().map_or(extent.0, |it| it.vector.clone()));
    // Read after the layout, the register names every user who has edited that.
    let (last_record, mut stacks) = last_record(&node).await?;
    let unsettled_us = last_record.changes().last_cut_us() + 1;
    // Read before the layout, they have every saved edit that it lacks.
    let deposits = match &found {
        Some(found) => Some(found.unseen.clone()),
        None if settled.is_some() => None,
        None => Some(inspect(&node, Server::deposits).await?),
    };
    let (mut layout, reached, past) = match settled {
        Some((mut layout, reached, record)) => {
            // The trailing copy keeps none, and a repeated import lists them.
            layout.take_rejections(live.read(Layout::all_rejections).await?);
            (layout, reached, Recorded::Settled(record))
        }
        None if found.is_some() => {
            let Interim { forecast, vector } = absence::interim(&node).await?;
            let mut layout = forecast.layout().clone();
            layout.take_rejections(live.read(Layout::all_rejections).await?);
            (layout, vector, Recorded::Foreseen(forecast.into()))
        }
        None => {
            // Begun first, it has no edit that the layout lacks.
            let past = Recorded::Behind(begin_forecast(&node).await?.into());
            (live.with_copy(std::mem::take).await?, inspect(&node, Server::extent).await?.0, past)
        }
    };
    let absence = found.map(|found| absence::describe(&node, &found, &layout)).transpose()?;
    let past = match reads_back(&node, last_record, stacks.clone(), is_synced).await? {
        true => past,
        false => Recorded::Damaged,
    };
    let (register, is_current) = releases::freshest(&node).await?;
    let is_current = is_current && !crate::split::is_split(&node).await;
    let time = utc(inspect(&node, Server::date_us).await?);

    let mut files = Vec::new();
    for state in BTreeSet::from_iter(releases::all(&register).iter().map(|it| it.contents.state)) {
        let Some(file) = cabinet::release_file(&node, state).await? else {
            tracing::warn!("a backup goes without a release: {}", cabinet::not_found(state));
            continue;
        };
        files.push((state, file.len() as u64));
        if node.past.with_vault(&stores, move |vault| vault.read(state)).await.is_err() {
            return Err(Problem::unavailable("the server cannot store a release that it lacks"));
        }
    }
    let areas = [
        AREA,
        super::returns::AREA,
        Calendar::KEY,
        Seed::KEY,
        IMPORTS_KEY,
        upgrade::KEY,
        crate::open_ends::KEY,
        sister::KEY,
    ];
    let deleted = register.under("").filter(|(key, it)| Directory::is_deleted_entry(key, &it.value));
    let records = areas.into_iter().flat_map(|it| register.under(it)).chain(deleted);
    let records = records.map(|(key, stored)| (key.into(), stored.value.clone()));
    crate::access::directory_in(&register)
        .map_err(|error| Problem::unavailable(format!("the server cannot read the users: {error}")))?;
    crate::access::teach(&node, &register);
    let users = loft_access::Users::clone(&node.gate.directory());
    let register = users
        .into_backup(&node.gate.guarded().scope)
        .map(|(key, value)| (key, value.into()))
        .chain(records)
        .chain(is_bare.then(sister::forgotten))
        .chain([(Manifest::RECORD_KEY.into(), Default::default())])
        .chain(absence.map(|it| {
            (Manifest::ABSENCE_KEY.into(), serde_json::to_vec(&it).expect("it is plain data").into())
        }))
        .collect();
    let (cluster, name, server) =
        (node.cluster.cluster.clone(), node.cluster.layout.clone(), node.name().into());
    Ok(aside::download(&format!("{name}.loftbackup"), "application/octet-stream", move |output| {
        let _turn = turn;
        node.past.shown.empty_into(&stores.history)?;
        let mut history = stores.history.archive(&layout, &visible, &reached)?;
        let past = match past {
            Recorded::Behind(mut forecaster) => {
                forecaster.limit_to(&layout);
                forecaster
                    .catch_up(&reached, &mut stacks, |lack| read_log(&node, lack))
                    .map_err(io::Error::other)?;
                Recorded::Foreseen(forecaster.into_forecast().into())
            }
            past => past,
        };
        let unseen = deposits.iter().flat_map(|it| it.edits()).collect::<Result<Vec<_>, _>>()?;
        let unseen = super::unseen::keep(&mut layout, unseen, unsettled_us).map_err(io::Error::other)?;
        layout.solve();
        let verdicts = layout.judge(&[]).expect("no verdict is in flight");
        history.add(&unseen, &verdicts)?;
        let ruling = Ruling { verdicts, ..Ruling::default() };
        layout.apply_ruling(&ruling);
        layout.solve();
        let checkpoint = layout.checkpoint();
        let past = match past {
            Recorded::Settled(record) => Some(Continued { record, ..Continued::default() }),
            Recorded::Foreseen(mut forecast) => {
                forecast.limit_to(&layout);
                unseen.into_iter().for_each(|edit| forecast.add(edit, false));
                forecast.note(&ruling);
                Some(forecast.continue_record(&layout, &mut stacks).map_err(io::Error::other)?)
            }
            Recorded::Behind(_) | Recorded::Damaged => None,
        };
        let encoded = past.as_ref().map(|it| it.record.encode());
        let Continued { record, unshelved } = past.unwrap_or_default();
        let manifest = Manifest {
            cluster,
            layout: name,
            server,
            time,
            state: Digest(layout.digest()),
            shapes: layout.shape_count(),
            constraints: layout.constraint_count(),
            has_every_site: has_every_site && is_current,
            register,
            layout_bytes: checkpoint.len() as u64,
            files,
            history: history.sizes(),
            history_missing: history.missing,
            record: encoded.iter().map(|it| it.len() as u64).chain(record.volume_sizes()).collect(),
        };
        drop(layout);
        let mut writer = Writer::begin(output, &manifest)?;
        writer.put(&checkpoint)?;
        manifest.files.iter().try_for_each(|&(state, _)| writer.put(&stores.vault.read(state)?))?;
        history.files().try_for_each(|file| writer.put(&file?))?;
        encoded.iter().try_for_each(|it| writer.put(it))?;
        record.volumes().try_for_each(|name| match unshelved.get(name) {
            Some(volume) => writer.put(volume),
            None => writer.put(&stacks.read(name)?),
        })?;
        writer.finish()
    }))
}

/// What a backup's record is made from.
enum Recorded {
    Settled(Record),
    Behind(Box<Forecaster>),
    Foreseen(Box<Forecast>),
    Damaged,
}

async fn begin_forecast(node: &Node) -> Result<Forecaster, Problem> {
    let (reply, answer) = oneshot::channel();
    let begin = |worker: &mut Worker, _| worker.forecast_record(move |it| _ = reply.send(it));
    node.send(Input::Visit(Lane::Trailing, Box::new(begin)));
    answer.await.map_err(|_| Problem::unavailable("the server is busy"))
}

/// Whether a record's volumes are sound. If not, a server that has just heard from peers refuses, and starts again to mend its
/// folder from theirs. Any other goes on, since its layout may be the last.
async fn reads_back(
    node: &Node,
    record: Record,
    mut stacks: Stacks,
    is_synced: bool,
) -> Result<bool, Problem> {
    // One that is gone has been merged into others meanwhile.
    let mut fault =
        move |name: &String| stacks.read(name).err().filter(|it| it.kind() != io::ErrorKind::NotFound);
    let Some(error) = aside::light(move || record.volumes().find_map(&mut fault)).await else {
        return Ok(true);
    };
    let cause = format!("cannot read the record: {error}");
    if !is_synced || node.listing().file.without_missing().servers().count() == 1 {
        tracing::warn!("a backup goes without the inboxes and the activity: {cause}");
        return Ok(false);
    }
    let inbox = node.inbox.clone();
    let fail = move |worker: &mut Worker, _| _ = inbox.send(Input::Done(worker.fail(cause)));
    node.send(Input::Visit(Lane::Trailing, Box::new(fail)));
    Err(disk_problem(error))
}

/// The record as of the last cut that the server has worked through, and its volumes.
pub(super) async fn last_record(node: &Node) -> Result<(Record, Stacks), Problem> {
    if !inspect(node, Server::has_settled_layout).await? {
        return Err(Problem::unavailable("the server has yet to copy the record from a peer"));
    }
    let (reply, answer) = oneshot::channel();
    let clone =
        |worker: &mut Worker, _| _ = reply.send(worker.record().map(|(it, stacks)| (it.clone(), stacks)));
    node.send(Input::Visit(Lane::Trailing, Box::new(clone)));
    answer.await.ok().flatten().ok_or_else(|| Problem::unavailable("the server has stopped"))
}

/// A clone of the trailing copy, once that has settled every edit of an extent, with all that it has taken in by then, and
/// the record.
async fn settled_layout(node: &Node, extent: (Vector, u64)) -> Result<(Layout, Vector, Record), Problem> {
    inspect_until(node, move |server| server.has_settled_layout() && server.has_cut(&extent)).await?;
    let rulings = inspect(node, |server| server.extent().0.rulings).await?;
    inspect_until(node, move |server| server.status().trailing_rulings >= rulings).await?;
    let (reply, answer) = oneshot::channel();
    let clone = move |layout: &Layout, done: &Vector, record: &Record| {
        _ = reply.send((layout.clone(), done.clone(), record.clone()))
    };
    node.send(Input::Visit(Lane::Trailing, Box::new(move |worker, _| worker.when_readable(clone))));
    answer.await.map_err(|_| Problem::unavailable("the server is busy"))
}
