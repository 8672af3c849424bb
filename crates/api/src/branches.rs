//! Routes for branches.
//!
//! Publishing is one edit that also ends the branch, so a repeat finds nothing to publish. Two tries that cannot see each
//! other meet in the register, [as those of an import do](crate::attempts).

use std::collections::{BTreeSet, HashSet};

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use loft_access::{Gate, Role};
use loft_branch::{Branch, Comparison, Ending, View};
use loft_formats::{ObjectWriter, event, problem_json};
use loft_layout::{Id, Layout, Request};
use loft_piping::LayoutPiping;

use crate::attempts::{Intent, Once, Outcome, Waits};
use crate::call::{Answer, Call};
use crate::consent::Consent;
use crate::plans::{describe, take_limit};
use crate::reads::{Named, answer, catch_up, name_in, unknown};
use crate::{Json, Live, Problem};

const WAITS: Waits = Waits {
    earlier: "an earlier try at publishing this branch, which may yet be saved. Publish it again when all servers are running",
    saving: "the edit to be saved. It may yet be: publish the branch again",
};

fn open<'a>(layout: &'a Layout, name: &'a str) -> Result<Branch<'a>, Problem> {
    loft_branch::check_name(name)?;
    Branch::open(layout, name)
        .map_err(|it| Problem::new(StatusCode::NOT_FOUND, it.reason.as_str(), it.message))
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

/// The edit that adds a request to a branch.
pub(crate) fn step(layout: &Layout, name: &str, request: &Request) -> Result<Request, Problem> {
    let mut view = view(layout, name)?;
    view.edit(layout, request)?;
    view.post(layout).ok_or_else(|| unknown("branch", name))
}

fn summary(branch: Branch, gate: &Gate) -> ObjectWriter {
    let ([first, last], user) =
        (branch.span().unwrap_or_default(), |id: Id| gate.name_of_writer(id.writer_number()));
    ObjectWriter::default()
        .field("name", branch.name())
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
    let (name, note) = (name_in(path)?, call.take_text("note")?.unwrap_or_default());
    make(live, call, move |layout| Ok(Branch::of(layout, &name).create(&note)?)).await
}

pub async fn discard(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    make(live, call, move |layout| Ok(open(layout, &name)?.discard())).await
}

async fn make(
    live: Live,
    mut call: Call,
    plan: impl FnOnce(&Layout) -> Result<Request, Problem> + Send + 'static,
) -> Answer {
    call.user.require(Role::Editor)?;
    catch_up(&live, &mut call).await?;
    let drafting = async { live.draft(call.user.author, live.read(plan).await??).await };
    let draft = call.in_time("the layout, which is busy", drafting).await?;
    call.in_time("the edit to be saved. It may yet be: list the branches to see", live.save(&draft)).await?;
    Ok(Json(event::plain("saved", None).field("edit", &draft.id.text())))
}

/// A comparison as an answer, and the edit that publishes the branch if that is ready.
fn compared(branch: Branch, gate: &Gate, consent: &Consent, limit: usize) -> (Option<Request>, ObjectWriter) {
    let (Comparison { plan, after }, old) = std::thread::scope(|scope| {
        let old = scope
            .spawn(|| HashSet::<String>::from_iter(branch.layout().problems().iter().map(|it| it.name())));
        (branch.compare(), old.join().expect("a panic ends the process"))
    });
    let mut problems = after.problems();
    problems.retain(|it| !old.contains(&it.name()));
    let listed = Vec::from_iter(problems.iter().take(limit).map(|it| problem_json(it).finish()));
    let weighed = consent.weigh(&plan, &Vec::from_iter(problems.iter().map(|it| it.name())));
    let answer = describe(summary(branch, gate), &plan, &weighed, limit)
        .field("problem_count", &problems.len())
        .raw("problems", &format!("[{}]", listed.join(",")));
    ((weighed.outcome == "ready").then_some(Request::Batch(plan.requests)), answer)
}

pub async fn compare(
    State(live): State<Live>,
    Extension(gate): Extension<Gate>,
    mut call: Call,
    path: Named,
) -> Answer {
    let (name, limit) = (name_in(path)?, take_limit(&mut call)?);
    catch_up(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let working =
        live.with_copy(move |layout| Ok(compared(open(layout, &name)?, &gate, &Consent::None, limit).1));
    call.in_time("the comparison", working).await?.map(Json)
}

pub async fn publish(
    State(live): State<Live>,
    Extension(gate): Extension<Gate>,
    mut call: Call,
    path: Named,
) -> Answer {
    call.user.require(Role::Editor)?;
    let (name, limit) = (name_in(path)?, take_limit(&mut call)?);
    let (consent, version) = (Consent::take(&mut call)?, call.take_text("version")?);
    catch_up(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let working = live.draft_if(call.user.author, move |layout| {
        let branch = Branch::of(layout, &name);
        if !branch.is_open() && matches!(branch.ending(), Some((Ending::Published, _))) {
            return Ok((None, None));
        }
        if version.is_some_and(|seen| seen != branch.version()) && branch.is_open() {
            let message =
                format!("the branch {name} has changed since it was compared, so nothing is published");
            return Err(Problem::new(StatusCode::CONFLICT, "changed", message));
        }
        let (request, answer) = compared(open(layout, &name)?, &gate, &consent, limit);
        // All tries that start from one ending are one publication, whoever makes them and whichever steps they see.
        let key = format!("publish {name} after {:?}", branch.ending().map(|it| it.1));
        let seen = BTreeSet::from_iter(layout.last_edits().map(|(writer, ..)| writer));
        Ok((request, Some((answer, Once { request: blake3::hash(key.as_bytes()), seen, waits: WAITS }))))
    });
    let repeated = || ObjectWriter::default().field("outcome", "repeated").field("published", &true);
    let (draft, answer, once) = match call.in_time("the edit to be worked out", working).await? {
        (_, None) => return Ok(Json(repeated())),
        (None, Some((answer, _))) => return Ok(Json(answer.field("published", &false))),
        (Some(draft), Some((answer, once))) => (draft, answer, once),
    };
    let Outcome::Saved(draft) = once.run(&live, &call, Intent::Save(&draft), (None, None)).await? else {
        return Ok(Json(repeated()));
    };
    let verdicts = call.in_time("verdicts. The branch is published", live.verdicts(&draft)).await?;
    let rejected = verdicts.iter().filter(|it| it.rejection.is_some());
    let rejected = Vec::from_iter(rejected.map(|it| event::verdict(it).finish()));
    let answer = answer.field("published", &true).field("edit", &draft.id.text());
    Ok(Json(answer.raw("rejected", &format!("[{}]", rejected.join(",")))))
}
