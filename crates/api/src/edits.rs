//! Routes that edit, in two steps. Neither can apply an edit twice, however often and wherever it is repeated: the
//! first changes nothing, and the second sends the same bytes every time.

use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use loft_access::{Author, Role};
use loft_editor::{Repeat, Repeated};
use loft_formats::{Object, ObjectWriter, event};
use loft_layout::{Layout, Op, Request};
use tokio::time::timeout;

use crate::branches::{on_branch, step};
use crate::call::{Answer, Call};
use crate::draft::Seal;
use crate::problem::Json;
use crate::reads::catch_up_for_work;
use crate::{Draft, Live, Problem, plans};

/// A longer edit could hold up other requests for longer than cloning the layout does, so it is worked out on a clone.
const SHORT_EDIT_BYTES: usize = 16 << 10;
pub(crate) const MAX_EDIT_BYTES: usize = 256 << 10;
const MAX_DRAFT_BYTES: usize = 4 << 20;
/// Room for the rest of the answer that a draft came in.
const ENVELOPE_BYTES: usize = 1 << 10;
/// A relay waits only a little longer than the time limit of a request.
const DEPOSIT_PATIENCE: Duration = Duration::from_millis(400);

pub async fn draft(
    State(live): State<Live>,
    Extension(seal): Extension<Seal>,
    mut call: Call,
    body: Body,
) -> Answer {
    let text = call.text(body, MAX_EDIT_BYTES).await?;
    if let Some(object) = Object::parse(&text).ok().filter(|it| it.op().as_deref() == Some(Repeat::OP)) {
        return draft_repeat(&live, &seal, call, object).await;
    }
    let request = loft_formats::parse_edit(&text);
    call.user.require_for_edit(|| request.as_ref().is_ok_and(Request::only_comments))?;
    let request = request?;
    let branch = call.take_text("branch")?;
    let live = catch_up_for_work(&live, &mut call).await?;
    let drafting = async {
        let permit = live.permit(&call.user);
        if let Some(branch) = branch {
            call.user.require(loft_access::Role::Editor)?;
            let now_us = live.time_us().await?;
            let plan = move |layout: &mut _| step(layout, &branch, now_us, &request);
            let (draft, held) = live.draft_with(call.user.author, plan).await?;
            return Ok(Draft { held, ..draft });
        }
        let request = match loft_authoring::needs_signing(&request) {
            true => live.read(move |layout| crate::freezes::signed(layout, &request, &permit)).await??,
            false => request,
        };
        live.draft_after(call.user.author, request, call.after, text.len() > SHORT_EDIT_BYTES).await
    };
    let draft = call.in_time("the layout, which is busy", drafting).await?;
    drafted(&seal, &draft).map(Json)
}

async fn draft_repeat(live: &Live, seal: &Seal, mut call: Call, mut object: Object<'_>) -> Answer {
    call.user.require(Role::Editor)?;
    let repeat = Repeat::read(&mut object)?;
    object.take_raw("op");
    loft_formats::pass_over_envelope(&mut object);
    object.finish()?;
    let branch = call.take_text("branch")?;
    let live = catch_up_for_work(live, &mut call).await?;
    let drafting = async {
        let now_us = live.time_us().await?;
        let plan = move |layout: &mut Layout| {
            let work_out = |shown: &Layout| repeat.work_out(shown, rand::random());
            let Repeated { request, copies, left_out } = on_branch(layout, branch.clone(), work_out)??;
            let posted = branch.map(|it| step(layout, &it, now_us, &request)).transpose()?;
            let (request, held) = posted.unwrap_or((request, Vec::new()));
            Ok((request, (copies, left_out, held)))
        };
        live.draft_with(call.user.author, plan).await
    };
    let (mut draft, (copies, left_out, held)) = call.in_time("the layout, which is busy", drafting).await?;
    draft.left_out.extend(left_out);
    draft.held.extend(held);
    Ok(Json(drafted(seal, &draft)?.field("copies", &copies)))
}

/// The answer that hands out a draft.
pub(crate) fn drafted(seal: &Seal, draft: &Draft) -> Result<ObjectWriter, Problem> {
    let sealed = seal.close(draft);
    if sealed.len() > MAX_DRAFT_BYTES {
        return Err(Problem::too_large("the edit's draft", MAX_DRAFT_BYTES));
    }
    let [left_out, held] = [&draft.left_out, &draft.held].map(|it| (!it.is_empty()).then_some(it));
    Ok(event::plain("drafted", None)
        .field("draft", &sealed)
        .optional("left_out", left_out)
        .optional("held", held))
}

pub async fn save(
    State(live): State<Live>,
    Extension(seal): Extension<Seal>,
    mut call: Call,
    body: Body,
) -> Answer {
    let wants_verdicts = call.take_flag("verdicts")?;
    call.finish_query()?;
    let most_bytes = if call.user.role >= Role::Editor { plans::MAX_PLAN_BYTES } else { MAX_DRAFT_BYTES };
    let draft = draft_in(&call.text(body, most_bytes + ENVELOPE_BYTES).await?).and_then(|it| seal.open(&it));
    call.user.require_for_edit(|| draft.as_ref().is_ok_and(|it| it.decode().only_comments()))?;
    let draft = draft?;
    if Author::of_writer(draft.id.writer.get()) != Some(call.user.author) {
        return Err(Problem::new(StatusCode::FORBIDDEN, "forbidden", "the draft is another user's"));
    }
    // Its user may have ceased to be an administrator since.
    let permit = live.permit(&call.user);
    let check = |op: &Op| match op {
        Op::Thaw(thaw) => permit.check_thaw(&thaw.name, thaw.freeze().writer_number()),
        _ if op.is_erratum() => Err("only a node may make an erratum".into()),
        Op::Post(_) => permit.check_post(op.commenter()),
        Op::Unpost { .. } => permit.check_unpost(op.commenter()),
        _ => Ok(()),
    };
    let edit = draft.decode();
    edit.ops.iter().try_for_each(check).map_err(loft_access::Denied::Forbidden)?;
    crate::comments::check_room(&live, &call, edit).await?;
    let saving =
        call.in_time("the edit to be saved. It may yet be: send the same draft again", live.save(&draft));
    if let Err(problem) = saving.await {
        // Reads here will not show it, so it is not called `saved`.
        let is_deposited = problem.is_late()
            && !wants_verdicts
            && matches!(timeout(DEPOSIT_PATIENCE, live.deposit(&draft)).await, Ok(Ok(true)));
        return is_deposited
            .then(|| Json(event::plain("deposited", None).field("edit", &draft.id.text())))
            .ok_or(problem);
    }
    let saved = event::plain("saved", None).field("edit", &draft.id.text());
    if !wants_verdicts {
        return Ok(Json(saved));
    }
    let awaited = "verdicts. The edit is saved: send the same draft again to go on waiting";
    let verdicts = call.in_time(awaited, live.verdicts(&draft)).await?;
    let verdicts: Vec<String> = verdicts.iter().map(|verdict| event::verdict(verdict).finish()).collect();
    Ok(Json(saved.raw("verdicts", &format!("[{}]", verdicts.join(",")))))
}

fn draft_in(body: &str) -> Result<String, Problem> {
    let mut object = Object::parse(body)?;
    if object.has("op") {
        return Err(Problem::malformed(
            "this takes a draft: POST the edit to `drafts`, and that answer here",
        ));
    }
    // An answer from `drafts` may be passed on as it is, even a refusal.
    if object.take_str("event")?.is_some_and(|event| event == "refused") {
        let cause = object.take_str("message")?.unwrap_or_default();
        return Err(Problem::malformed(format!(
            "there is no draft, since the edit was refused: {cause:.500}"
        )));
    }
    let sealed = object.require("draft", Object::take_str)?;
    // One from `inbox/restore` or `comments`, or with a plan, has these too.
    ["later", "left_out", "held", "thread", "copies"]
        .into_iter()
        .chain(plans::FIELDS)
        .for_each(|name| _ = object.take_raw(name));
    object.finish()?;
    Ok(sealed)
}
