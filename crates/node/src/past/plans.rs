//! The routes that take a change back, restore shapes from a release, and give the difference between two releases.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use loft_activity::ChangeId;
use loft_api::{Call, Json, Planning, Problem, Seal, settle};
use loft_difference::{Choice, Difference, Plan};
use loft_layout::Layout;

use super::releases::{Snapshot, find, layout_turn};
use super::rewinding::{Scope, with_past};
use super::{aside, catch_up, disk_problem, unknown};
use crate::process::Node;

/// Room for the ids of some 500,000 shapes.
const MAX_CHOICE_BYTES: usize = 8 << 20;

type Asked = State<Arc<Node>>;
type Named = Path<(String, String)>;

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/activity/{change}/take-back", post(take_back))
        .route("/layouts/{layout}/releases/{name}/restore", post(restore))
        .route("/layouts/{layout}/releases/{name}/difference", get(difference))
}

async fn take_back(
    mut call: Call,
    State(node): Asked,
    Extension(seal): Extension<Seal>,
    Path((_, change)): Named,
) -> Result<Json, Problem> {
    let (planning, live) = (Planning::asked_in(&mut call, seal)?, crate::live::of(&node));
    let change = change.parse::<ChangeId>().map_err(|error| Problem::malformed(error.to_string()))?;
    settle(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let looking = with_past(&node, Scope::Visible, move |past| past.take_back(change));
    let (found, extent) = call.working("the change to be worked out", looking).await?;
    let (stores, live) = (node.past.stores()?, live.foreseeing(extent.corrections));
    let plan = move |now: &Layout| {
        node.past.shown.empty_into(&stores.history).map_err(disk_problem)?;
        let reversals = stores.history.reversals_of(found.family()).map_err(disk_problem)?;
        let reversal = reversals.into_iter().rfind(|&edit| !extent.listed.has(edit));
        Ok(found.plan(now, reversal, |it| node.gate.name_of_writer(it)))
    };
    planning.answer(&live, &mut call, plan).await
}

async fn restore(
    mut call: Call,
    State(node): Asked,
    Extension(seal): Extension<Seal>,
    Path((_, name)): Named,
    body: axum::body::Body,
) -> Result<Json, Problem> {
    let (planning, live) = (Planning::asked_in(&mut call, seal)?, crate::live::of(&node));
    let choice: Choice =
        serde_json::from_str(&call.text(body, MAX_CHOICE_BYTES).await?).map_err(|error| {
            Problem::malformed(format!(
                "the body must be {{\"where\": QUERY}} or {{\"shapes\": [ID]}}: {error}"
            ))
        })?;
    let live = loft_api::catch_up_for_work(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let release = find(&node, &name).await?;
    let turn = layout_turn(&node).await;
    let snapshot = Snapshot::of(&node, release.contents.state).await?;
    let (released, turn) = aside::light(move || snapshot.load().map(|it| (it, turn))).await?;
    call.allow_for(released.size_bytes() as u64);
    let plan = move |now: &Layout| {
        let _turn = turn;
        let plan = Plan::restoring(now, &released, &choice, release.part.as_ref());
        plan.ok_or_else(|| unknown(format!("that is no shape that release {name} covers, then or now")))
    };
    planning.answer(&live, &mut call, plan).await
}

async fn difference(mut call: Call, State(node): Asked, Path((_, name)): Named) -> Result<Response, Problem> {
    let to = call.take_text("to")?.ok_or_else(|| Problem::malformed("give the other release as `to`"))?;
    let asked = call.take_part()?;
    catch_up(&node, &mut call).await?;
    let (from, to) = (find(&node, &name).await?, find(&node, &to).await?);
    let parts = [from.part, to.part];
    let turn = layout_turn(&node).await;
    let (from, to) =
        (Snapshot::of(&node, from.contents.state).await?, Snapshot::of(&node, to.contents.state).await?);
    let written = aside::light(move || {
        let (_turn, states) = (turn, [&from.load()?, &to.load()?]);
        let difference =
            Difference::between_parts(states, parts.each_ref().map(Option::as_ref), asked.as_ref());
        let difference = difference.ok_or_else(|| {
            let doubt =
                asked.and_then(|it| it.doubt(states[1])).map_or(String::new(), |it| format!(": {it}"));
            unknown(format!("that is no shape that both releases cover{doubt}"))
        })?;
        Ok::<_, Problem>(serde_json::to_string(&difference).expect("it is plain data"))
    });
    Ok(([(CONTENT_TYPE, "application/json")], written.await?).into_response())
}
