//! The routes for releases: listing, making, opening, exporting, comparing and deleting.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use loft_access::Role;
use loft_api::{Call, Download, Problem, ProblemListing, Turn, take_export_options};
use loft_exchange::{ExportOptions, Format};
use loft_layout::{DecodeError, Layout};
use loft_query::Query;
use loft_release::{
    AREA, Deletion, Digest, Entry, Release, SharedName, Vault, check_name, check_note, check_part, key_of,
    utc,
};
use loft_server::{Register, RegisterError, Write};
use serde::Deserialize;
use serde_json::json;

use super::making::{make, register_problem};
use super::{aside, cabinet, catch_up, returns, unknown};
use crate::process::Node;

/// Room for the names of some 300,000 problems.
const MAX_BODY_BYTES: usize = 8 << 20;
const DEFAULT_DIFFERENCES: u64 = 1_000;
const MAX_DIFFERENCES: u64 = 1_000_000;

type Asked = State<Arc<Node>>;
type Named = Path<(String, String)>;

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/releases", get(list).post(create))
        .route("/layouts/{layout}/releases/{name}", get(record).delete(delete))
        .route("/layouts/{layout}/releases/{name}/snapshot", get(snapshot))
        .route("/layouts/{layout}/releases/{name}/export", get(export))
        .route("/layouts/{layout}/releases/{name}/compare", get(compare))
        .route("/layouts/{layout}/releases/{name}/problems", get(problems))
}

/// Every release, the newest first.
pub(super) fn all(register: &Register) -> Vec<Release> {
    let records = register.under(AREA).filter_map(|(_, stored)| serde_json::from_slice(&stored.value).ok());
    let mut releases: Vec<Release> = records.collect();
    releases.sort_by(|a, b| b.time.cmp(&a.time));
    releases
}

/// This server's register, and whether an arbiter has confirmed that it has every change made so far.
pub(super) async fn freshest(node: &Node) -> Result<(Arc<Register>, bool), Problem> {
    let is_current = node.register.latest().await.is_ok();
    Ok((node.register.read().map_err(register_problem)?, is_current))
}

/// A name's entry and its version. A name never stands for another state, so a release that is here is right, though it
/// may have been deleted since. Only an arbiter can show that there is none.
async fn entry(node: &Node, name: &str) -> Result<(Entry, u64), Problem> {
    let find = |register: Arc<Register>| {
        let stored = register.get(&key_of(name))?;
        Some((serde_json::from_slice(&stored.value).ok()?, stored.version))
    };
    if let Some(entry) = find(node.register.read().map_err(register_problem)?) {
        return Ok(entry);
    }
    let (register, is_current) = freshest(node).await?;
    find(register).ok_or_else(|| match is_current {
        true => unknown(format!("there is no release {name:.80}")),
        false => Problem::unavailable(format!(
            "this server is cut off from the arbiter, and cannot tell whether there is a release {name:.80}"
        )),
    })
}

pub(super) async fn find(node: &Node, name: &str) -> Result<Release, Problem> {
    match entry(node, name).await?.0 {
        Entry::Kept(release) => Ok(*release),
        Entry::Deleted(Deletion { name, digest, deleted_by, deleted_at }) => Err(Problem::new(
            StatusCode::GONE,
            "deleted",
            format!("{deleted_by} deleted release {name} at {deleted_at}; its digest was {digest}"),
        )),
        Entry::Shared(shared) => Err(ambiguous(&shared)),
    }
}

fn ambiguous(shared: &SharedName) -> Problem {
    Problem::new(StatusCode::CONFLICT, "conflict", shared.to_string())
}

/// A release's snapshot, checked.
pub(super) struct Snapshot(Bytes);

impl Snapshot {
    pub(super) async fn of(node: &Node, state: Digest) -> Result<Self, Problem> {
        let file = cabinet::release_file(node, state).await?;
        let file = file.ok_or_else(|| Problem::unavailable(cabinet::not_found(state)))?;
        Ok(Self(file.slice(..file.len() - Vault::CHECKSUM_BYTES)))
    }

    pub(super) fn load(&self) -> Result<Layout, Problem> {
        Layout::load(&self.0).map_err(unusable)
    }

    /// The same, for the papers of a release.
    pub(super) fn load_as(&self, release: &Release) -> Result<Layout, Problem> {
        let mut layout = self.load()?;
        release.ready(&mut layout);
        Ok(layout)
    }
}

fn unusable(error: DecodeError) -> Problem {
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "unusable", error.to_string())
}

pub(super) async fn layout_turn(node: &Node) -> Turn {
    node.past.layout_turns.take().await
}

/// Does long work on a state that some server has stored.
pub(super) async fn with_stored<T: Send + 'static>(
    node: &Node,
    state: Digest,
    work: impl FnOnce(&mut Layout) -> T + Send + 'static,
) -> Result<T, Problem> {
    let turn = layout_turn(node).await;
    let snapshot = Snapshot::of(node, state).await?;
    aside::searching("a release", move |chore| {
        let (_turn, mut layout) = (turn, snapshot.load()?);
        chore.adopt(&mut layout);
        Ok(work(&mut layout))
    })
    .await
}

async fn problems(mut call: Call, State(node): Asked, Path((_, name)): Named) -> Result<Response, Problem> {
    let listing = ProblemListing::asked_in(&mut call)?;
    catch_up(&node, &mut call).await?;
    let release = find(&node, &name).await?;
    with_stored(&node, release.contents.state, move |layout| {
        release.ready(layout);
        let Release { contents, part, absence, .. } = release;
        let mut problems = loft_release::problems_of(layout, part.as_ref());
        // If it was released with fewer, that was before 0.4.0. Later kinds are listed even so, since they spoil its papers.
        if contents.problems < problems.iter().filter(|problem| problem.kind.is_as_in_0_4_0()).count() {
            problems.retain(|problem| problem.was_listed(layout));
        }
        listing.of(layout, problems, &absence)
    })
    .await
}

async fn list(mut call: Call, State(node): Asked) -> Result<Response, Problem> {
    catch_up(&node, &mut call).await?;
    let (register, is_current) = freshest(&node).await?;
    let (mut list, returns) =
        (json!({"releases": all(&register), "complete": is_current}), returns::all(&register));
    if !returns.is_empty() {
        list["returns"] = json!(returns);
    }
    Ok(Json(list).into_response())
}

async fn create(call: Call, State(node): Asked, body: Body) -> Result<Json<Release>, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wanted {
        name: String,
        #[serde(default)]
        note: String,
        #[serde(default)]
        accept: BTreeSet<String>,
        #[serde(rename = "where")]
        part: Option<String>,
        #[serde(default)]
        without: Vec<String>,
    }
    call.user.require(Role::Editor)?;
    call.finish_query()?;
    let Wanted { name, note, accept, part, without } =
        serde_json::from_str(&call.text(body, MAX_BODY_BYTES).await?).map_err(|error| {
            Problem::malformed(format!(
                "the body must be {{\"name\", \"note\", \"where\", \"accept\", \"without\"}}: {error}"
            ))
        })?;
    check_name(&name).and(check_note(&note)).map_err(|error| Problem::malformed(error.to_string()))?;
    let part = part.map(Query::try_from).transpose()?;
    part.iter().try_for_each(check_part).map_err(|error| Problem::malformed(error.to_string()))?;
    make(&node, name, note, part, &accept, &without, &call.user).await.map(Json)
}

async fn record(
    mut call: Call,
    State(node): Asked,
    Path((_, name)): Named,
) -> Result<Json<Release>, Problem> {
    catch_up(&node, &mut call).await?;
    find(&node, &name).await.map(Json)
}

/// Asking again gives the same answer. Each server removes the snapshot by itself, once no release names it.
async fn delete(call: Call, State(node): Asked, Path((_, name)): Named) -> Result<Json<Deletion>, Problem> {
    call.user.require(Role::Administrator).and(call.user.require_unarchived())?;
    call.finish_query()?;
    loop {
        let (Release { name, contents, .. }, version) = match entry(&node, &name).await? {
            (Entry::Kept(release), version) => (*release, version),
            (Entry::Deleted(deletion), _) => return Ok(Json(deletion)),
            (Entry::Shared(shared), _) => return Err(ambiguous(&shared)),
        };
        let deleted_at = utc(super::inspect(&node, loft_server::Server::date_us).await?);
        let deletion =
            Deletion { name, digest: contents.digest, deleted_by: call.user.name.clone(), deleted_at };
        let record = serde_json::to_vec(&deletion).expect("a record is plain data");
        let write =
            Write { key: key_of(&deletion.name), expected: Some(version), value: Some(record.into()) };
        let mut writes = vec![write];
        writes.extend(returns::forgetting(&*node.register.read().map_err(register_problem)?, &deletion.name));
        match node.write_as(&call.user, Role::Administrator, writes).await? {
            Ok(_) => tracing::info!("{} deleted release {}", deletion.deleted_by, deletion.name),
            // Somebody else has just deleted it.
            Err(RegisterError::Conflict) => {}
            Err(error) => return Err(register_problem(error)),
        }
    }
}

/// Comments and branches are no part of a release, and may have been deleted since.
async fn snapshot(mut call: Call, State(node): Asked, Path((_, name)): Named) -> Result<Bytes, Problem> {
    catch_up(&node, &mut call).await?;
    let Snapshot(stored) = Snapshot::of(&node, find(&node, &name).await?.contents.state).await?;
    aside::light(move || loft_layout::without_posts(&stored)).await.map(Bytes::from).map_err(unusable)
}

async fn export(mut call: Call, State(node): Asked, Path((_, name)): Named) -> Result<Response, Problem> {
    let layout = node.gate.guarded().name().into();
    let format =
        call.take_text("format")?.map_or(Ok(Format::Jsonl), |it| it.parse()).map_err(Problem::malformed)?;
    let (query, options) = (call.take_part()?, take_export_options(&mut call, layout)?);
    catch_up(&node, &mut call).await?;
    let release = find(&node, &name).await?;
    let turn = layout_turn(&node).await;
    let snapshot = Snapshot::of(&node, release.contents.state).await?;
    let options =
        ExportOptions { release: Some(release.imprint()), absence: release.absence.caveat(), ..options };
    let (digest, query) = (release.contents.digest, Query::of_part(release.part.clone(), query));
    let name = release.name.clone();
    let written = aside::light(move || {
        let _turn = turn;
        let mut layout = snapshot.load_as(&release)?;
        if let Some(Err(error)) = release.part.map(|part| digest.open_part(&mut layout, &part)) {
            return Err(Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "mismatch", error.to_string()));
        }
        let is_shown_only = format == Format::Jsonl && digest.is_of_shown_only(&layout);
        Download::of(
            &layout,
            if is_shown_only { Format::ShownJsonl } else { format },
            query.as_ref(),
            &options,
        )
    });
    Ok(written.await?.send(&name))
}

async fn compare(mut call: Call, State(node): Asked, Path((_, name)): Named) -> Result<Response, Problem> {
    let to = call.take_text("to")?;
    let limit = call.take_number("limit", 0..=MAX_DIFFERENCES)?.unwrap_or(DEFAULT_DIFFERENCES) as usize;
    let live = loft_api::catch_up_for_work(&crate::live::of(&node), &mut call).await?;
    let from = find(&node, &name).await?;
    // The live layout is compared in the release's part alone.
    let mut parts = [from.part.clone(), from.part.clone()];
    let turn = layout_turn(&node).await;
    let from = (Snapshot::of(&node, from.contents.state).await?, from);
    let to = match to {
        Some(name) => {
            let to = find(&node, &name).await?;
            parts[1] = to.part.clone();
            Ok((Snapshot::of(&node, to.contents.state).await?, to))
        }
        None => Err(live.with_copy(std::mem::take).await?),
    };
    let differences = aside::searching("a comparison", move |chore| {
        let (_turn, is_release, parts) = (turn, to.is_ok(), parts.each_ref().map(Option::as_ref));
        let [mut from, mut to] = [from.0.load_as(&from.1)?, to.map_or_else(Ok, |it| it.0.load_as(&it.1))?];
        [&mut from, &mut to].into_iter().for_each(|layout| chore.adopt(layout));
        Ok::<_, Problem>(match is_release {
            true => loft_release::compare_parts(&from, &to, parts, limit),
            false => loft_release::compare_with_present(&from, &to, parts[0], limit),
        })
    });
    Ok(([(CONTENT_TYPE, "application/json")], differences.await? + "\n").into_response())
}
