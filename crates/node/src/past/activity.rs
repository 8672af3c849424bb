//! The routes for activity: the list of changes, what one did, and those after a cursor.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Path, State};
use axum::routing::get;
use loft_activity::{Change, ChangeId, Cursor, Effect, Event, Page, Question, Shift, Summary};
use loft_api::{Call, Json, Problem, settle};
use loft_formats::ObjectWriter;
use loft_layout::{Id, Layout, Priority, Role, Value};
use tokio::time::Instant;

use super::history::Stamper;
use super::rewinding::{Scope, between_cuts, problem, with_past};
use super::{POLL_INTERVAL, restores};
use crate::process::Node;

const DEFAULT_CHANGES: u64 = 50;
const MAX_CHANGES: u64 = 10_000;
const DEFAULT_STEPS: u64 = 1_000;
const MAX_STEPS: u64 = 100_000;
const MAX_WAIT_MS: u64 = 30_000;
/// Only a sync tells a cursor of a server that is ahead from one of a past that a restore has lost.
const SYNC_PATIENCE: Duration = Duration::from_secs(2);
/// Listing more than this would hold up the live layout for longer than cloning it does.
const FEW_SHAPES: usize = 20_000;
const AWAITED: &str = "the changes to be worked out. Ask for fewer, or give a longer `timeout_ms`";

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/activity", get(activity))
        .route("/layouts/{layout}/activity/{change}", get(one_change))
        .route("/layouts/{layout}/changes", get(changes))
}

fn array(items: impl Iterator<Item = ObjectWriter>) -> String {
    format!("[{}]", Vec::from_iter(items.map(ObjectWriter::finish)).join(","))
}

/// `edit` is the one of the change's that dates it.
fn describe(
    stamper: &Stamper,
    change: ChangeId,
    edit: Priority,
    role: Role,
    summary: &Summary,
) -> ObjectWriter {
    let freezes =
        summary.freezes.iter().map(|(deed, name)| ObjectWriter::default().field(deed.as_str(), name));
    stamper
        .stamp(edit)
        .field("change", &change.to_string())
        .field("what", &summary.words(role))
        .optional("role", (role != Role::Do).then(|| role.as_str()))
        .field("moved", &summary.moved)
        .field("altered", &summary.altered)
        .field("created", &summary.created)
        .field("deleted", &summary.deleted)
        .field("defined", &summary.defined)
        .field("removed", &summary.removed)
        .field("subjects", &summary.subjects)
        .raw("freezes", &array(freezes))
        .optional("joint", summary.is_joint.then_some(true))
        .optional("provisional", summary.is_provisional.then_some(true))
}

fn with_shifts(object: ObjectWriter, shifts: &[Shift]) -> ObjectWriter {
    // A change of type shifts a number and a text. What an equation still reads of the old one is an error.
    let side = |value_of: fn(&Shift) -> &Value| {
        let rank =
            |it: &Shift| (*value_of(it) == Value::Absent, *value_of(it) == Value::Error, !it.field.is_text());
        let is_beaten = |it: &&Shift| {
            let rival =
                it.field.rival().and_then(|rival| shifts.binary_search_by_key(&&rival, |it| &it.field).ok());
            rival.is_some_and(|at| rank(&shifts[at]) < rank(it))
        };
        let shown = shifts.iter().filter(|it| !is_beaten(it));
        shown.fold(ObjectWriter::default(), |all, it| all.value(it.field.name(), value_of(it))).finish()
    };
    if shifts.is_empty() {
        object
    } else {
        object.raw("before", &side(|it| &it.before)).raw("after", &side(|it| &it.after))
    }
}

fn take_question(node: &Node, call: &mut Call) -> Result<Question, Problem> {
    let by_age = call.take_number("since_seconds", 0..=u64::MAX)?;
    let by_age = by_age.map(|age| node.gate.date_us().saturating_sub(age.saturating_mul(1_000_000)));
    let (since_date_us, gate) =
        (call.take_number("since_date_us", 0..=u64::MAX)?.max(by_age), node.gate.clone());
    Ok(Question {
        shape: call.take_text("shape")?,
        place: call.take_part()?,
        is_by: call
            .take_text("user")?
            .map(|user| Box::new(move |writer| gate.name_of_writer(writer) == user) as _),
        since_us: since_date_us.map_or(0, |date_us| Stamper::of(node).calendar.time_us(date_us)),
        before: call
            .take("before", "a change, such as the `next` of an earlier page", |it| it.parse().ok())?,
        limit: call.take_number("limit", 1..=MAX_CHANGES)?.unwrap_or(DEFAULT_CHANGES) as usize,
    })
}

async fn activity(mut call: Call, State(node): State<Arc<Node>>) -> Result<Json, Problem> {
    let (question, live) = (take_question(&node, &mut call)?, crate::live::of(&node));
    settle(&live, &mut call).await?;
    let (shape, place) = (question.shape.clone(), question.place.clone());
    let answer = async {
        let (listing, extent) = with_past(&node, Scope::Visible, move |past| match past.list(&question) {
            Err(unknown @ loft_activity::Error::UnknownShape(_)) => Ok(Err(unknown)),
            listing => listing.map(Ok),
        })
        .await?;
        live.read(move |layout| {
            // A shape that is only in the live layout has no listed change yet.
            let is_new = shape.as_ref().is_some_and(|name| layout.shape(name).is_some());
            let listing = listing.or_else(|unknown| is_new.then(Default::default).ok_or(unknown));
            (
                listing,
                Some(extent.settled_us).filter(|&it| it > 0),
                extent.listed.lacks(layout, shape.as_deref()),
                place.and_then(|it| it.doubt(layout)),
                layout.known_writers().0,
            )
        })
        .await
    };
    let (listing, settled_us, mut unsettled, doubt, writers) = call.in_time(AWAITED, answer).await?;
    let (listing, stamper) = (listing.map_err(|it| super::unknown(it.to_string()))?, Stamper::of(&node));
    let change =
        |it: &Change| with_shifts(describe(&stamper, it.id, it.last_edit, it.role, &it.summary), &it.shifts);
    let writers = writers.into_iter().filter(|&(_, last_us)| last_us > stamper.inherited_us);
    let people = BTreeSet::from_iter(writers.map(|(writer, _)| node.gate.name_of_writer(writer.get())));
    let mut users = BTreeSet::new();
    unsettled.retain(|edit| users.insert(node.gate.name_of_writer(edit.writer_number())));
    Ok(Json(
        ObjectWriter::default()
            .raw("changes", &array(listing.changes.iter().map(change)))
            .field("next", &listing.next.map(|it| it.to_string()))
            .field("settled_until", &settled_us.map(|it| stamper.date(it)))
            .raw("unsettled", &array(unsettled.into_iter().map(|edit| stamper.stamp(edit))))
            .field("forgotten_until", &listing.forgotten_us.map(|it| stamper.date(it)))
            .field("people", &people)
            .optional("doubt", doubt),
    ))
}

async fn one_change(
    mut call: Call,
    State(node): State<Arc<Node>>,
    Path((_, change)): Path<(String, String)>,
) -> Result<Json, Problem> {
    let change = change.parse::<ChangeId>().map_err(|error| Problem::malformed(error.to_string()))?;
    let live = crate::live::of(&node);
    settle(&live, &mut call).await?;
    let (effect, _) =
        call.in_time(AWAITED, with_past(&node, Scope::Visible, move |past| past.effect_of(change))).await?;
    let summary = effect.summary();
    let head = describe(&Stamper::of(&node), change, change.0, effect.role, &summary);
    let shapes = match summary.created + summary.altered + summary.deleted {
        0..=FEW_SHAPES => call.in_time(AWAITED, live.read(move |layout| shapes_of(&effect, layout))).await?,
        _ => call.in_time(AWAITED, live.with_copy(move |layout| shapes_of(&effect, layout))).await?,
    };
    Ok(Json(head.raw("shapes", &shapes)))
}

/// What a change did to each shape that the layout still has, and to each that it deleted.
fn shapes_of(effect: &Effect, layout: &Layout) -> String {
    let deed = |name: &str, did| ObjectWriter::default().field("shape", name).field("did", did);
    let to_living = |shape: Id, did| layout.shape_with(shape).map(|it| deed(&it.name(), did));
    let imported = effect
        .imports
        .iter()
        .flat_map(|import| layout.shapes().map(|it| it.id()).filter(|&it| import.covers(it)));
    let created =
        imported.chain(effect.created.iter().map(|it| it.0)).filter_map(|it| to_living(it, "create"));
    let altered = effect.altered().filter_map(|it| Some(with_shifts(to_living(it[0].shape, "alter")?, it)));
    let deleted = effect.deleted.iter().map(|(shape, name)| {
        let values = effect.last_values.get(shape).into_iter().flatten();
        let values =
            values.fold(ObjectWriter::default(), |all, (field, value)| all.value(field.name(), value));
        deed(name, "delete").raw("before", &values.finish())
    });
    array(created.chain(deleted).chain(altered))
}

async fn changes(mut call: Call, State(node): State<Arc<Node>>) -> Result<Json, Problem> {
    let after = call.take("cursor", "the `cursor` of an earlier answer", |it| it.parse::<Cursor>().ok())?;
    let limit = call.take_number("limit", 1..=MAX_STEPS)?.unwrap_or(DEFAULT_STEPS);
    let wait = Duration::from_millis(call.take_number("wait_ms", 0..=MAX_WAIT_MS)?.unwrap_or(0));
    let waited = Instant::now() + call.allow_to_wait(wait);
    let live = crate::live::of(&node);
    let mut is_synced = settle(&live, &mut call).await?.then_some(true);
    let page = async {
        let restore = restores::mark(&node).await.map_err(|it| Problem::unavailable(it.to_string()))?;
        after.iter().try_for_each(|it| it.require_restore(restore)).map_err(problem)?;
        loop {
            let end =
                between_cuts(&node, move |_, it| Cursor::at_end(&it.changes()).in_restore(restore)).await;
            let end = end.map_err(|_| Problem::unavailable("the server is busy"))?;
            match after {
                Some(after) if after.is_followed_by(end) => {
                    return Ok(with_past(&node, Scope::Settled, move |past| past.feed(after, limit))
                        .await?
                        .0);
                }
                Some(after) if after.is_beyond(end) && is_synced.is_none() => {
                    let sync = tokio::time::timeout(SYNC_PATIENCE, live.await_record(true));
                    is_synced = Some(sync.await.ok().transpose()?.is_some());
                }
                Some(after) if after.is_beyond(end) && is_synced == Some(true) => {
                    return Err(problem(loft_activity::Error::Gap));
                }
                Some(_) if Instant::now() < waited => tokio::time::sleep(POLL_INTERVAL).await,
                _ => return Ok(Page { cursor: after.unwrap_or(end), ..Page::default() }),
            }
        }
    };
    let (page, stamper) = (call.in_time(AWAITED, page).await?, Stamper::of(&node));
    let event = |it: &Event| {
        describe(&stamper, it.change, it.change.0, it.role, &it.summary)
            .field("cursor", &it.cursor.to_string())
    };
    Ok(Json(
        ObjectWriter::default()
            .raw("changes", &array(page.events.iter().map(event)))
            .field("shapes", &page.shapes)
            .field("cursor", &page.cursor.to_string())
            .field("more", &page.has_more),
    ))
}
