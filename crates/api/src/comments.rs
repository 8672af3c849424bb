//! Routes for comments. Changing a thread is an edit, so that gives a draft.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use loft_comments::{Act, Sought, Subject, Threads, User};
use loft_formats::ObjectWriter;
use loft_layout::{Edit, Layout, Op};
use serde_json::json;

use crate::call::{Answer, Call};
use crate::draft::Seal;
use crate::edits::{MAX_EDIT_BYTES, drafted};
use crate::problem::Json;
use crate::reads::{DEFAULT_PAGE_ITEMS, MAX_PAGE_ITEMS, PAGE_BYTES, catch_up};
use crate::{Live, Problem};

const BUSY: &str = "the layout, which is busy";

/// Reads the layout and its threads.
pub(crate) async fn read<T: Send + 'static>(
    live: &Live,
    call: &Call,
    read: impl FnOnce(&Layout, &Threads, &User) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (threads, permit) = (live.threads.clone(), live.permit(&call.user));
    let reading = live.read(move |layout| {
        let mut threads = threads.lock().expect("a panic ends the process");
        threads.follow(layout);
        read(layout, &threads, &User { name: permit.name, is_administrator: permit.is_administrator })
    });
    call.in_time(BUSY, reading).await?
}

/// Refuses a draft whose posts have ceased to fit since it was made, unless it is saved already. One that also removes a
/// post is let through, so that room can always be freed.
pub(crate) async fn check_room(live: &Live, call: &Call, edit: Edit) -> Result<(), Problem> {
    if !edit.ops.iter().any(|op| matches!(op, Op::Post(_))) {
        return Ok(());
    }
    read(live, call, move |layout, threads, _| {
        let frees_room = |op: &Op| {
            matches!(op, Op::Unpost { name, post } if layout.posts_named(name).any(|it| it.id == post.resolve(edit.priority())))
        };
        if layout.last_seq(edit.writer) >= edit.seq || edit.ops.iter().any(frees_room) {
            return Ok(());
        }
        let mut posts = edit.ops.iter().filter_map(|op| if let Op::Post(post) = op { Some(post) } else { None });
        Ok(posts.try_for_each(|post| layout.check_room_for(post).and(threads.check_room_for(&post.name)))?)
    })
    .await
}

pub async fn list(State(live): State<Live>, mut call: Call) -> Answer {
    let on = match (call.take_text("shape")?, call.take_text("branch")?) {
        (Some(_), Some(_)) => return Err(Problem::malformed("give `shape` or `branch`, not both")),
        (shape, branch) => shape.map(Subject::Shape).or(branch.map(Subject::Branch)),
    };
    let state = call.take("state", "open or resolved", |it| serde_json::from_value(json!(it)).ok())?;
    let sought = Sought { on, state, words: call.take_text("words")?.unwrap_or_default() };
    let from = call.take_text("from")?.unwrap_or_default();
    let limit = call.take_number("limit", 1..=MAX_PAGE_ITEMS)?.unwrap_or(DEFAULT_PAGE_ITEMS) as usize;
    catch_up(&live, &mut call).await?;
    read(&live, &call, move |layout, threads, _| {
        let mut found = threads.find(layout, &sought).into_iter().filter(|it| **it >= *from);
        let (mut page, mut size_bytes) = (Vec::new(), 0);
        while page.len() < limit
            && size_bytes <= PAGE_BYTES
            && let Some(thread) = found.next()
        {
            page.push(serde_json::to_string(&threads.get(layout, thread)).expect("it is plain data"));
            size_bytes += page[page.len() - 1].len();
        }
        Ok(Json(
            ObjectWriter::default()
                .raw("threads", &format!("[{}]", page.join(",")))
                .field("next", &found.next()),
        ))
    })
    .await
}

pub async fn draft(
    State(live): State<Live>,
    Extension(seal): Extension<Seal>,
    mut call: Call,
    body: Body,
) -> Answer {
    call.user.require_for_edit(|| true)?;
    let act: Act = serde_json::from_str(&call.text(body, MAX_EDIT_BYTES).await?)
        .map_err(|error| Problem::malformed(format!("{:.300}", error.to_string())))?;
    catch_up(&live, &mut call).await?;
    act.check_mentions(&live.host.people())?;
    let (request, thread) = read(&live, &call, move |layout, threads, user| {
        Ok(threads.request(layout, user, &act, rand::random())?)
    })
    .await?;
    let draft = call.in_time(BUSY, live.draft(call.user.author, request)).await?;
    Ok(Json(drafted(&seal, &draft)?.field("thread", &thread)))
}
