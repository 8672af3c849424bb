//! Routes for the caller's inbox. Dismissing and restoring are edits, so those two give a draft, and change nothing.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use loft_authoring::{Restoration, Restoring};
use loft_branch::Late;
use loft_comments::{Act, Mention};
use loft_formats::{Object, ObjectWriter};
use loft_layout::{Id, Layout, Reason, Request};
use loft_record::{Inbox, OpenEntry, Report, Side};
use loft_settlement::lost::Key;
use loft_wire::Author;

use crate::call::{Answer, Call};
use crate::draft::Seal;
use crate::edits::{MAX_EDIT_BYTES, drafted};
use crate::problem::Json;
use crate::reads::{DEFAULT_PAGE_ITEMS, MAX_PAGE_ITEMS, PAGE_BYTES, place_text, read_place, take_settling};
use crate::writers::new_writer;
use crate::{Live, Problem, comments, returns};

/// Rehearsing more pieces than this could hold up other requests for longer than cloning the layout does.
const FEW_PIECES: usize = 256;
/// Each costs a search of the history. An entry that is restored by its key has its own sought.
const MOST_SOUGHT_SHAPES: usize = 64;
const SEEKING_PATIENCE: std::time::Duration = std::time::Duration::from_secs(3);
const BUSY: &str = "the layout, which is busy";

/// Reads the caller's open entries. It takes the last of the query.
async fn read(live: &Live, call: &mut Call) -> Result<Inbox, Problem> {
    let (sync, awaited) = take_settling(call)?;
    call.in_time(awaited, live.inbox(call.user.author, sync)).await
}

/// Gives the first entries whose deleted shapes the record no longer kept what the history has of those.
async fn add_graves(live: &Live, call: &Call, entries: &mut [OpenEntry]) -> Result<(), Problem> {
    let nameless =
        |it: &OpenEntry| it.entry.shape().filter(|shape| shape.is_nameless()).map(|it| it.identity());
    let shapes = BTreeSet::from_iter(entries.iter().filter_map(nameless));
    if shapes.is_empty() {
        return Ok(());
    }
    let graves = live.host.graves(shapes.into_iter().take(MOST_SOUGHT_SHAPES).collect());
    for grave in call.in_time("the history", graves).await?.into_iter().map(Arc::new) {
        for open in entries.iter_mut().filter(|it| nameless(it) == Some(grave.shape.identity())) {
            open.entry.recognise(&grave);
            (open.entry.sure, open.grave) = (false, Some(grave.clone()));
        }
    }
    Ok(())
}

fn are_many<'a>(entries: impl Iterator<Item = &'a OpenEntry>) -> bool {
    entries.map(|it| 1 + it.grave.as_ref().map_or(0, |grave| grave.pieces.len())).sum::<usize>() > FEW_PIECES
}

/// Where an entry is in the list. Edits between pages cannot make another be missed or repeated.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Breach(Id),
    Late(Id),
    Release(String),
    /// By the time of the comment, and its thread.
    Mention(Reverse<u64>, String),
    Report(Id, Key, Side),
}

const SIDES: [(Side, &str); 2] = [(Side::Loser, "-0"), (Side::Winner, "-1")];

impl Place {
    fn text(&self) -> String {
        match self {
            Self::Breach(freeze) => place_text(*freeze),
            Self::Late(step) => format!("late-{}", place_text(*step)),
            Self::Release(name) => format!("release-{name}"),
            Self::Mention(Reverse(time_ms), thread) => format!("mention-{time_ms}-{thread}"),
            Self::Report(_, key, side) => format!("{key}{}", SIDES[*side as usize].1),
        }
    }

    fn read(text: &str) -> Option<Self> {
        if let Some((time_ms, thread)) = text.strip_prefix("mention-").and_then(|it| it.split_once('-')) {
            return Some(Self::Mention(Reverse(time_ms.parse().ok()?), thread.into()));
        }
        if let Some(name) = text.strip_prefix("release-") {
            return Some(Self::Release(name.into()));
        }
        if let Some(step) = text.strip_prefix("late-") {
            return read_place(step).map(Self::Late);
        }
        let report = |(side, suffix)| {
            let key: Key = text.strip_suffix(suffix)?.parse().ok()?;
            Some(Self::Report(key.priority(), key, side))
        };
        SIDES.into_iter().find_map(report).or_else(|| read_place(text).map(Self::Breach))
    }
}

/// An entry of the list. A report is written only if it is on the page, since that takes a rehearsal.
enum Listed<'a> {
    Written(String),
    Report(Vec<&'a OpenEntry>),
}

pub async fn list(State(live): State<Live>, mut call: Call) -> Answer {
    let from = call.take("from", "the `next` of an earlier page", Place::read)?;
    let limit = call.take_number("limit", 1..=MAX_PAGE_ITEMS)?.unwrap_or(DEFAULT_PAGE_ITEMS) as usize;
    let (inbox, user) = (read(&live, &mut call).await?, call.user.author);
    let is_nameless = |it: &&OpenEntry| it.entry.shape().is_some_and(|shape| shape.is_nameless());
    let mut sought = Vec::from_iter(inbox.entries().filter(is_nameless).cloned());
    // The list is of use without them.
    _ = tokio::time::timeout(SEEKING_PATIENCE, add_graves(&live, &call, &mut sought)).await;
    let (mentions, returns) = (mentions(&live, &call).await?, returns::own(&live, &call));
    let is_long = are_many(inbox.entries().chain(&sought));
    let page = live.rehearsing(is_long, move |layout| {
        let mut sought = sought.iter().peekable();
        let entries = inbox.entries().map(|it| sought.next_if(|other| other.key() == it.key()).unwrap_or(it));
        let groups = Report::group(entries.filter(|it| it.shows(layout)), layout);
        let reports = groups.into_iter().map(|notices| {
            let (key, side) = notices[0].key();
            (Place::Report(key.priority(), key, side), Listed::Report(notices))
        });
        let mut all = Vec::from_iter(reports);
        for (place, entry) in mentions.into_iter().chain(breaches(layout, user)) {
            all.push((place, Listed::Written(entry)));
        }
        let late = Late::all(layout, |writer| Author::of_writer(writer) == Some(user));
        all.extend(late.map(|it| (Place::Late(it.id()), Listed::Written(it.entry()))));
        let returns = returns::open_entries(&returns, layout);
        all.extend(returns.map(|(name, entry)| (Place::Release(name.into()), Listed::Written(entry))));
        all.retain(|(place, _)| Some(place) >= from.as_ref());
        all.sort_by(|a, b| a.0.cmp(&b.0));
        let (mut page, mut size_bytes, mut next) = (Vec::new(), 0, None);
        for (place, entry) in all {
            if page.len() == limit || size_bytes > PAGE_BYTES {
                next = Some(place.text());
                break;
            }
            page.push(match entry {
                Listed::Written(entry) => entry,
                Listed::Report(notices) => {
                    let report = Report::gather(notices.into_iter().map(|it| (it, false)), layout).remove(0);
                    let back = layout.restore(new_writer(user, layout), &report.pieces);
                    report.write(ObjectWriter::default().field("kind", report.kind()), Some(&back)).finish()
                }
            });
            size_bytes += page[page.len() - 1].len();
        }
        let page = ObjectWriter::default().raw("entries", &format!("[{}]", page.join(",")));
        (page.field("next", &next), next.map(|_| inbox))
    });
    let (page, unfinished) =
        if is_long { call.working(BUSY, page).await } else { call.in_time(BUSY, page).await }?;
    unfinished.into_iter().for_each(|inbox| live.inboxes.keep(user, inbox));
    Ok(Json(page))
}

fn breaches(layout: &Layout, user: Author) -> impl Iterator<Item = (Place, String)> {
    let own = layout.freezes().filter(move |it| Author::of_writer(it.id().writer_number()) == Some(user));
    own.filter_map(|freeze| {
        let place = Place::Breach(freeze.id());
        let entry = loft_formats::with_breaches(ObjectWriter::default().field("kind", "breach"), freeze)?;
        Some((place, entry.finish()))
    })
}

async fn mentions(live: &Live, call: &Call) -> Result<Vec<(Place, String)>, Problem> {
    let all =
        comments::read(live, call, |layout, threads, user| Ok(threads.mentions(layout, &user.name))).await?;
    let place = |it: &Mention| Place::Mention(Reverse(it.comment.time_ms), it.thread.clone());
    Ok(all.iter().map(|it| (place(it), it.entry())).collect())
}

/// The keys in a request's body.
async fn named(call: &Call, body: Body) -> Result<Vec<String>, Problem> {
    let text = call.text(body, MAX_EDIT_BYTES).await?;
    let mut object = Object::parse(&text)?;
    let entries = object.require("entries", Object::take_strs)?;
    object.finish()?;
    if entries.is_empty() { Err(Problem::malformed("name at least one entry")) } else { Ok(entries) }
}

/// The caller's open entries with some keys.
async fn chosen(live: &Live, call: &mut Call, entries: &[String]) -> Result<Vec<OpenEntry>, Problem> {
    call.user.require_for_edit(|| entries.is_empty())?;
    let parse = |text: &String| {
        text.parse().map_err(|_| Problem::malformed(format!("\"{text:.80}\" is not the key of an entry")))
    };
    let mut keys = entries.iter().map(parse).collect::<Result<BTreeSet<Key>, _>>()?;
    let inbox = read(live, call).await?;
    let sides = |&key: &Key| SIDES.map(|(side, _)| inbox.get(key, side).cloned());
    let open = Vec::from_iter(keys.iter().flat_map(sides).flatten());
    if inbox.entries().count() > open.len() + DEFAULT_PAGE_ITEMS as usize {
        live.inboxes.keep(call.user.author, inbox);
    }
    open.iter().for_each(|it| _ = keys.remove(&it.entry.key()));
    let unknown = |key| format!("your inbox has no open entry {key}");
    keys.first().map_or(Ok(open), |key| {
        Err(Problem::new(StatusCode::NOT_FOUND, Reason::Unknown.as_str(), unknown(key)))
    })
}

pub async fn dismiss(
    State(live): State<Live>,
    Extension(seal): Extension<Seal>,
    mut call: Call,
    body: Body,
) -> Answer {
    let (mentions, mut others): (Vec<_>, Vec<_>) =
        named(&call, body).await?.into_iter().partition(|it| Mention::thread_in(it).is_some());
    let own = returns::own(&live, &call);
    let told = Vec::from_iter(others.iter().filter_map(|key| returns::dismissal(&own, key)));
    call.user.require_for_edit(|| told.is_empty())?;
    others.retain(|key| returns::dismissal(&own, key).is_none());
    let entries = chosen(&live, &mut call, &others).await?;
    let dismissals = comments::read(&live, &call, move |layout, threads, user| {
        let acts =
            mentions.iter().filter_map(|key| Mention::thread_in(key)).map(|thread| Act::Dismiss { thread });
        acts.map(|act| Ok(threads.request(layout, user, &act, rand::random())?.0)).collect()
    });
    let dismissals: Vec<Request> = dismissals.await?;
    let close = |it: &OpenEntry| Request::Close { key: it.entry.key(), closing: it.side.dismissal() };
    let request = Request::Batch(entries.iter().map(close).chain(dismissals).chain(told).collect());
    drafted(&seal, &call.in_time(BUSY, live.draft(call.user.author, request)).await?).map(Json)
}

pub async fn restore(
    State(live): State<Live>,
    Extension(seal): Extension<Seal>,
    mut call: Call,
    body: Body,
) -> Answer {
    let keys = named(&call, body).await?;
    let (mut entries, user) = (chosen(&live, &mut call, &keys).await?, call.user.author);
    add_graves(&live, &call, &mut entries).await?;
    let drafting = async {
        if are_many(entries.iter()) {
            return live.draft_with(user, move |layout| restoring(layout, user, entries)).await;
        }
        let (request, back) =
            live.rehearsing(false, move |layout| restoring(layout, user, entries)).await??;
        Ok((live.draft(user, request).await?, back))
    };
    let (draft, Restoration { later, left_out, .. }) = call.in_time(BUSY, drafting).await?;
    let later = Vec::from_iter(later.iter().map(loft_formats::edit_json));
    Ok(Json(
        drafted(&seal, &draft)?.raw("later", &format!("[{}]", later.join(","))).field("left_out", &left_out),
    ))
}

/// The edit that brings some entries' work back.
fn restoring(
    layout: &mut Layout,
    user: Author,
    mut entries: Vec<OpenEntry>,
) -> Result<(Request, Restoration), Problem> {
    entries.dedup_by_key(|it| it.entry.key());
    if let Some(renaming) = entries.iter().find(|it| it.entry.piece().is_none()) {
        let key = renaming.entry.key();
        return Err(Problem::malformed(format!("{key} is a renaming, which can only be dismissed")));
    }
    let mut buried = BTreeSet::new();
    let graves =
        entries.iter().filter_map(|it| it.grave.as_ref()).filter(|it| buried.insert(it.shape.identity()));
    let own = entries.iter().filter_map(|it| it.entry.piece());
    let pieces = Vec::from_iter(graves.flat_map(|grave| grave.pieces.iter()).chain(own));
    let mut back = layout.restore(new_writer(user, layout), &pieces);
    let requests = std::mem::take(&mut back.requests);
    if requests.is_empty() {
        let cause = back.left_out.first().map_or("it names a shape that is deleted", String::as_str);
        let message = format!("none of it can be brought back: {cause}");
        return Err(Problem::new(StatusCode::CONFLICT, Reason::Conflict.as_str(), message));
    }
    Ok((Request::Batch(requests), back))
}
