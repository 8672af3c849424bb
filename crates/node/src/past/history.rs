//! The routes for history: a shape's changes, and whose a writer is.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::routing::get;
use loft_access::Gate;
use loft_api::{Call, Json, Problem};
use loft_formats::ObjectWriter;
use loft_history::{Answer, Change, Event, MAX_CHANGES, Question, RETENTION_DAYS, Sighting};
use loft_layout::{AttributeView, Field, Id, Layout, MAX_NAME_BYTES, Priority, Role, Value, Writer};
use loft_release::utc;
use loft_server::{Calendar, Server};

use super::sister::inherited_us;
use super::{catch_up, disk_problem, inspect, unknown, upgrade};
use crate::process::Node;

const DEFAULT_CHANGES: u64 = 100;

type Named = Path<(String, String)>;

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/layouts/{layout}/history", get(history))
        .route("/layouts/{layout}/writers/{writer}", get(writer))
}

/// An attribute that a constraint computes, and the edit to another attribute that decides its value now.
struct Follower {
    field: Field,
    name: String,
    value: Value,
    source: String,
    at: Priority,
    /// Its own last write, and whether that was seen before it gave way.
    written: Priority,
    sighting: Sighting,
    /// The other adjustable attributes of each constraint from before that write that can move it.
    ties: Vec<Vec<(Id, Field)>>,
}

/// A shape as the layout has it now.
struct Present {
    id: Id,
    origin: Id,
    followers: Vec<Follower>,
    /// Its constraints and checks.
    rules: BTreeSet<Id>,
}

fn present(layout: &Layout, name: &str) -> Option<Present> {
    let shape = layout.shape(name)?;
    let adjustable = Vec::from_iter(shape.constraints().map(|tie| {
        let terms = tie.terms().take(tie.adjustable());
        (tie.id(), Vec::from_iter(terms.map(|it| (it.shape().id(), it.field().clone()))))
    }));
    let follower = |attribute: AttributeView| {
        let (source, at) = match attribute.derivation().last()? {
            (lock, None) => (lock.name().into(), lock.id()),
            (_, Some(source)) => (source.name(), source.kept().unwrap_or(source.written())),
        };
        let (field, value) = (attribute.field().clone(), attribute.value());
        let (written, sighting) = (attribute.written(), Sighting::Unknown);
        let own = (shape.id(), field.clone());
        let ties = adjustable.iter().filter(|(tie, terms)| *tie < written && terms.contains(&own));
        let ties = ties.map(|(_, terms)| terms.iter().filter(|&it| *it != own).cloned().collect()).collect();
        Some(Follower { name: field.name().into(), field, value, source, at, written, sighting, ties })
    };
    let rules = shape.constraints().map(|it| it.id()).chain(shape.checks().map(|it| it.id())).collect();
    Some(Present {
        id: shape.id(),
        origin: shape.origin(),
        followers: shape.attributes().filter_map(follower).collect(),
        rules,
    })
}

/// See [`loft_api::Host::graves`].
pub(crate) async fn graves(
    node: &Arc<Node>,
    shapes: Vec<Id>,
) -> Result<Vec<loft_settlement::lost::Grave>, Problem> {
    let (here, stores) = (node.clone(), node.past.stores()?);
    let found = node.past.with_history(move || {
        here.past.shown.empty_into(&stores.history)?;
        shapes.into_iter().filter_map(|shape| stores.history.grave_of(shape).transpose()).collect()
    });
    found.await.map_err(disk_problem)
}

async fn history(mut call: Call, State(node): State<Arc<Node>>) -> Result<Json, Problem> {
    let name =
        call.take("shape", "a shape's id", |it| (it.len() <= 2 * MAX_NAME_BYTES).then(|| it.to_owned()))?;
    let name = name.ok_or_else(|| Problem::malformed("say which shape, as in history?shape=V1"))?;
    let before_us = call.take_number("before_us", 0..=u64::MAX)?.unwrap_or(u64::MAX);
    let before_date_us = call.take_number("before_date_us", 0..=u64::MAX)?;
    let limit = call.take_number("limit", 1..=MAX_CHANGES as u64)?.unwrap_or(DEFAULT_CHANGES) as usize;
    let fold = call.take_flag("fold")?;
    catch_up(&node, &mut call).await?;

    let (live, looked_for) = (crate::live::of(&node), name.clone());
    let mut now = live.read(move |layout| present(layout, &looked_for)).await?;
    let shape = now.as_ref().map(|it| it.id);
    let (visible, _) = inspect(&node, Server::extent).await?;
    let register = node.register.read().unwrap_or_default();
    let before_us =
        before_date_us.map_or(before_us, |date_us| before_us.min(Calendar::of(&register).time_us(date_us)));
    let question = Question { name: name.clone(), shape, before_us, limit, fold };
    let (here, stores) = (node.clone(), node.past.stores()?);
    let asked = node.past.with_history(move || {
        // What cannot be written shows as a gap.
        _ = here.past.shown.empty_into(&stores.history);
        stores.history.doubt_until(upgrade::doubted_us(&register));
        for follower in now.iter_mut().flat_map(|it| &mut it.followers) {
            follower.sighting = stores.history.sighting_of(follower.written, &follower.ties)?;
        }
        stores.history.ask_within(&question, &visible).map(|(answer, missing)| (now, answer, missing))
    });
    let (now, answer, missing) = asked.await.map_err(disk_problem)?;
    let stamper = Stamper::of(&node);
    if !answer.is_known && missing == 0 {
        let forgotten = |time_us| format!(", but it has forgotten edits up to {}", stamper.date(time_us));
        let forgotten = answer.forgotten_us.map(forgotten).unwrap_or_default();
        return Err(unknown(format!(
            "there is no shape {name:.80}, and the history knows of none{forgotten}"
        )));
    }
    Ok(Json(describe(&stamper, &name, now.as_ref(), answer, missing)))
}

fn describe(
    stamper: &Stamper,
    name: &str,
    now: Option<&Present>,
    answer: Answer,
    missing: u64,
) -> ObjectWriter {
    let (shape, followers) = (now.map(|it| it.id), now.map_or(&[][..], |it| &it.followers));
    let has_lost_an_end = now.is_some_and(|now| {
        answer.unended.iter().any(|(shape, rule)| *shape == now.id && !now.rules.contains(rule))
    });
    let list = |items: Vec<ObjectWriter>| {
        format!("[{}]", items.into_iter().map(ObjectWriter::finish).collect::<Vec<_>>().join(","))
    };
    let meant =
        now.map(|it| it.origin).or(answer.changes.iter().max_by_key(|it| it.shape).map(|it| it.origin));
    let change = |Change { at, from_us, shape: changed, origin, role, event }: &Change| {
        let object = stamper.stamp(*at).optional("other_shape", (Some(*origin) != meant).then_some(true));
        let object = object.optional("role", (*role != Role::Do).then(|| role.as_str()));
        let named = |values: &[(Field, Value)]| {
            let add =
                |object: ObjectWriter, (field, value): &(Field, Value)| object.value(field.name(), value);
            values.iter().fold(ObjectWriter::default(), add).finish()
        };
        match event {
            Event::Created { kind, values } => {
                let object = object.field("did", "create").field("kind", kind).raw("values", &named(values));
                object.optional("returns", (origin != changed).then_some(true))
            }
            Event::Set { values, edits, overridden, standing, incidental } => {
                let mark = |by, attribute: &str, may_be_seen: bool| {
                    stamper
                        .stamp(by)
                        .field("attribute", attribute)
                        .optional("may_be_seen", may_be_seen.then_some(true))
                };
                let direct = overridden.iter().map(|it| mark(it.by, it.field.name(), it.may_be_seen));
                let pulled = followers.iter().filter(|it| {
                    let is_other = it.at > *at && it.at.writer_number() != at.writer_number();
                    let is_elsewhere = !values.contains(&(it.field.clone(), it.value.clone()));
                    shape == Some(*changed)
                        && standing.contains(&it.field)
                        && is_other
                        && is_elsewhere
                        && it.sighting != Sighting::Seen
                });
                let pulled = pulled.map(|it| {
                    mark(it.at, &it.name, it.sighting == Sighting::Unknown).field("through", &it.source)
                });
                let object = object.field("did", "set").raw("values", &named(values)).field("edits", edits);
                let emptied = BTreeSet::from_iter(
                    values.iter().filter(|it| it.1 == Value::Absent).map(|it| it.0.name()),
                );
                let object = object.optional("emptied", Some(emptied).filter(|it| !it.is_empty()));
                let object = object.optional("from_us", (*edits > 1).then_some(from_us));
                let incidental = Vec::from_iter(incidental.iter().map(Field::name));
                let object = object.optional("incidental", Some(incidental).filter(|it| !it.is_empty()));
                object.raw("overridden", &list(direct.chain(pulled).collect()))
            }
            Event::Defined { constraint, rejected } => object
                .field("did", "define")
                .field("constraint", constraint)
                .optional("rejected", rejected.as_ref()),
            Event::Removed { constraint } => object.field("did", "remove").field("constraint", constraint),
            Event::Checked { check, rejected } => {
                object.field("did", "check").field("check", check).optional("rejected", rejected.as_ref())
            }
            Event::Unchecked { check } => object.field("did", "uncheck").field("check", check),
            Event::Deleted => object.field("did", "delete"),
        }
    };
    let follower = |it: &Follower| {
        stamper
            .stamp(it.at)
            .field("attribute", &it.name)
            .value("value", &it.value)
            .field("source", &it.source)
    };
    ObjectWriter::default()
        .field("shape", name)
        .field("exists", &shape.is_some())
        .raw("changes", &list(answer.changes.iter().map(change).collect()))
        .field("more", &answer.has_more)
        .raw("follows", &list(followers.iter().map(follower).collect()))
        .field("retention_days", &RETENTION_DAYS)
        .field("forgotten_until", &answer.forgotten_us.map(|it| stamper.date(it)))
        .field("thinned_until", &answer.thinned_us.map(|it| stamper.date(it)))
        .field("missing_batches", &missing)
        .field("may_lack_ends", &(answer.may_lack_ends || has_lost_an_end))
}

/// Says who made an edit, and when.
pub(super) struct Stamper<'a> {
    pub gate: &'a Gate,
    pub calendar: Calendar,
    pub inherited_us: u64,
}

impl<'a> Stamper<'a> {
    pub fn of(node: &'a Node) -> Self {
        let register = node.register.read().unwrap_or_default();
        Self { gate: &node.gate, calendar: Calendar::of(&register), inherited_us: inherited_us(&register) }
    }

    pub fn stamp(&self, at: Priority) -> ObjectWriter {
        let user = (at.time() > self.inherited_us).then(|| self.gate.name_of_writer(at.writer_number()));
        ObjectWriter::default()
            .field("time", &self.date(at.time()))
            .field("time_us", &at.time())
            .field("user", user.as_deref().unwrap_or("Loft"))
            .field("writer", &format!("{:x}", at.writer_number()))
    }

    pub fn date(&self, time_us: u64) -> String {
        utc(self.calendar.date_us(time_us, self.gate.date_us()))
    }
}

/// Names only a user who has a role on this layout, or whose writer has edited it.
async fn writer(
    mut call: Call,
    State(node): State<Arc<Node>>,
    Path((_, writer)): Named,
) -> Result<Json, Problem> {
    catch_up(&node, &mut call).await?;
    let number = u64::from_str_radix(&writer, 16).ok().filter(|&number| number <= Priority::MAX_WRITER);
    let number = number.ok_or_else(|| Problem::malformed("a writer is up to 12 hexadecimal digits"))?;
    let last_us = crate::live::of(&node).read(move |it| it.last_time(Writer::from_random(number))).await?;
    let user = match last_us > Stamper::of(&node).inherited_us {
        true => node.gate.name_of_writer(number),
        false => node.gate.name_of_member(number),
    };
    Ok(Json(ObjectWriter::default().field("user", &user)))
}
