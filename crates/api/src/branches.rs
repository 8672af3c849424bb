//! Routes that list, start, read, edit and discard branches.

use std::collections::BTreeSet;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use loft_access::{Gate, Role};
use loft_branch::{Branch, View};
use loft_formats::{ObjectWriter, event};
use loft_layout::{Id, Layout, Refusal, Request};
use loft_wire::Author;

use crate::call::{Answer, Call};
use crate::reads::{Named, answer, catch_up, catch_up_by, name_in, unknown};
use crate::{Json, Live, Problem};

pub(crate) fn open<'a>(layout: &'a Layout, name: &'a str) -> Result<Branch<'a>, Problem> {
    loft_branch::check_name(name)?;
    Branch::open(layout, name).map_err(not_found)
}

pub(crate) fn not_found(refusal: Refusal) -> Problem {
    Problem::new(StatusCode::NOT_FOUND, refusal.reason.as_str(), refusal.message)
}

/// Reads what a branch shows, or with none the layout itself.
pub(crate) fn on_branch<T>(
    layout: &Layout,
    name: Option<String>,
    read: impl FnOnce(&Layout) -> T,
) -> Result<T, Problem> {
    let view = name.map(|name| view(layout, &name)).transpose()?;
    Ok(read(view.as_ref().map_or(layout, View::layout)))
}

fn view(layout: &Layout, name: &str) -> Result<View, Problem> {
    open(layout, name).map(|_| View::new(layout, name, rand::random()))
}

/// The edit that adds a request to a branch, and the attributes that are held there.
pub(crate) fn step(
    layout: &Layout,
    name: &str,
    now_us: u64,
    request: &Request,
) -> Result<(Request, Vec<String>), Problem> {
    let mut view = view(layout, name)?;
    let held = view.edit(layout, now_us, request)?;
    Ok((view.post(layout).ok_or_else(|| unknown("branch", name))??, held))
}

pub(crate) fn summary(branch: Branch, gate: &Gate) -> ObjectWriter {
    let ([first, last], user) =
        (branch.span().unwrap_or_default(), |id: Id| gate.name_of_writer(id.writer_number()));
    ObjectWriter::default()
        .field("name", &branch.name())
        .field("note", branch.note())
        .field("owner", &user(first))
        .field("steps", &branch.step_count())
        .field("changed_by", &user(last))
        .field("changed_ms", &(last.time() / 1000))
        .field("version", &branch.version())
}

pub async fn list(State(live): State<Live>, Extension(gate): Extension<Gate>, call: Call) -> Answer {
    answer(live, call, move |layout| {
        let all = Vec::from_iter(Branch::all(layout).map(|it| summary(it, &gate).finish()));
        Ok(ObjectWriter::default().raw("branches", &format!("[{}]", all.join(","))))
    })
    .await
}

pub async fn create(State(live): State<Live>, mut call: Call, path: Named) -> Answer {
    call.user.require(Role::Editor)?;
    let (name, note) = (name_in(path)?, call.take_text("note")?.unwrap_or_default());
    catch_up(&live, &mut call).await?;
    Ok(make(&live, &call, move |layout| Ok((Branch::of(layout, &name).create(&note)?, ()))).await?.0)
}

/// Refuses a branch that has other users' work.
fn check_is_own(branch: Branch, author: Author, gate: &Gate) -> Result<(), Problem> {
    let others = branch.writers().into_iter().filter(|&it| Author::of_writer(it) != Some(author));
    let names = Vec::from_iter(BTreeSet::from_iter(others.map(|it| gate.name_of_writer(it)))).join(", ");
    let message = format!(
        "the branch {} has work by {names}. To throw that away, add --yes, or yes=true in the API",
        branch.name()
    );
    if names.is_empty() { Ok(()) } else { Err(Problem::new(StatusCode::CONFLICT, "changed", message)) }
}

pub async fn discard(
    State(live): State<Live>,
    Extension(gate): Extension<Gate>,
    mut call: Call,
    path: Named,
) -> Answer {
    call.user.require(Role::Editor)?;
    let (name, is_abandoned) = (name_in(path)?, call.take_flag("abandoned")?);
    let (author, is_agreed) = (call.user.author, call.take_flag("yes")?);
    let syncs = catch_up_by(&live, &mut call, false, live.sync()).await?;
    let publication = |branch: Branch| branch.publication().map(|it| it.0);
    let plan = move |layout: &Layout| {
        let branch = open(layout, &name)?;
        let request = if is_abandoned { branch.remove() } else { branch.discard()? };
        // `abandoned` speaks only for a branch that needs it.
        if !is_agreed && branch.discard().is_ok() {
            check_is_own(branch, author, &gate)?;
        }
        Ok((request, (branch.identity(), publication(branch))))
    };
    let (saved, (identity, known)) = make(&live, &call, plan).await?;
    let check = move |layout: &Layout| match Branch::with(layout, &identity) {
        branch if publication(branch) == known => Ok(()),
        _ => {
            let message = format!(
                "the branch {} was published meanwhile: only what that left is discarded",
                identity.name
            );
            Err(Problem::new(StatusCode::CONFLICT, "changed", message))
        }
    };
    let checking = async {
        if syncs {
            live.sync().await?;
        }
        live.read(check).await?
    };
    call.in_time("every site to answer. The branch is discarded, unless one has published it", checking)
        .await?;
    Ok(saved)
}

/// Saves the edit that `plan` gives, and passes on the rest.
async fn make<T: Send + 'static>(
    live: &Live,
    call: &Call,
    plan: impl FnOnce(&Layout) -> Result<(Request, T), Problem> + Send + 'static,
) -> Result<(Json, T), Problem> {
    let drafting = async {
        let (request, rest) = live.read(plan).await??;
        Ok((live.draft(call.user.author, request).await?, rest))
    };
    let (draft, rest) = call.in_time("the layout, which is busy", drafting).await?;
    call.in_time("the edit to be saved. It may yet be: list the branches to see", live.save(&draft)).await?;
    Ok((Json(event::plain("saved", None).field("edit", &draft.id.text())), rest))
}
