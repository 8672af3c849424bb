//! Routes for a site that is away: a copy's sync without it, and what its return has changed of the caller's releases.

use axum::extract::State;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use loft_exchange::Return;
use loft_formats::{ObjectWriter, event};
use loft_layout::{Layout, Request};

use crate::call::{Answer, Call};
use crate::problem::Json;
use crate::reads::in_time_on;
use crate::{Live, Problem};

/// The start of the key of such an entry of an inbox, and of the name of the post that dismisses it.
const ENTRY_PREFIX: &str = "release-";
const POST_PREFIX: &str = "told/";

pub async fn sync(State(live): State<Live>, mut call: Call) -> Answer {
    call.take_without().and_then(|()| call.finish_query())?;
    if call.without.is_empty() {
        return Err(Problem::malformed("name the sites to do without, as in ?without=c"));
    }
    let (goal, absence) = in_time_on(&live, &call, "", live.host.goal_without(&call.without)).await?;
    let goal = BASE64_STANDARD.encode(postcard::to_stdvec(&goal).expect("it is plain data"));
    Ok(Json(absence.add_to(event::plain("synced", None)).field("goal", &goal)))
}

pub async fn list(State(live): State<Live>, call: Call) -> Answer {
    call.finish_query()?;
    let own = own(&live, &call);
    let is_awaited = own.iter().any(|it| it.outcome.is_none());
    let listing =
        live.read(move |layout| Vec::from_iter(open_entries(&own, layout).map(|it| it.1)).join(","));
    let entries = call.in_time("the layout, which is busy", listing).await?;
    Ok(Json(ObjectWriter::default().raw("entries", &format!("[{entries}]")).field("awaited", &is_awaited)))
}

/// Those of the caller's releases.
pub(crate) fn own(live: &Live, call: &Call) -> Vec<Return> {
    live.host.returns().into_iter().filter(|it| it.user == call.user.name).collect()
}

/// The entries of an inbox for those that changed something, and are not dismissed, each with its release's name.
pub(crate) fn open_entries<'a>(
    all: &'a [Return],
    layout: &'a Layout,
) -> impl Iterator<Item = (&'a str, String)> {
    all.iter().filter(|it| layout.post(&format!("{POST_PREFIX}{}", it.release)).is_none()).filter_map(|it| {
        let outcome = it.outcome.as_ref().filter(|outcome| outcome.count + outcome.added > 0)?;
        let entry = ObjectWriter::default()
            .field("kind", "release")
            .field("entries", &[format!("{ENTRY_PREFIX}{}", it.release)])
            .field("release", &it.release)
            .field("without", &it.without)
            .field("shapes", &outcome.shapes)
            .field("count", &outcome.count)
            .field("added", &outcome.added)
            .field("sure", &outcome.sure)
            .field("message", &it.to_string());
        Some((&*it.release, entry.finish()))
    })
}

/// The request that dismisses such an entry, if this is the key of one.
pub(crate) fn dismissal(own: &[Return], key: &str) -> Option<Request> {
    let it =
        own.iter().find(|it| it.outcome.is_some() && Some(&*it.release) == key.strip_prefix(ENTRY_PREFIX))?;
    Some(Request::Post { name: format!("{POST_PREFIX}{}", it.release), body: it.user.as_str().into() })
}
