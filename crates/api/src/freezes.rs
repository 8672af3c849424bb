//! Routes for freezes. The three that edit take one step, since a freeze's edit is too large to hand out, and its name
//! keeps it from being made twice. Each waits for its verdict.

use axum::extract::State;
use axum::http::StatusCode;
use loft_access::Role;
use loft_formats::{ObjectWriter, event, freeze_json, with_freezes};
use loft_layout::{Layout, Refusal, Request, Sign, Subject};
use loft_wire::Permit;

use crate::call::{Answer, Call};
use crate::problem::Json;
use crate::reads::{Named, answer, catch_up_for_work, name_in, unknown};
use crate::{Live, Problem};

/// A request as the holder of a permit may make it.
pub(crate) fn signed(layout: &Layout, request: &Request, permit: &Permit) -> Result<Request, Refusal> {
    let owner = || Ok(permit.name.clone());
    let signed =
        loft_authoring::signed(layout, request, &owner, &|name, writer| permit.check_thaw(name, writer));
    signed.map(std::borrow::Cow::into_owned)
}

pub async fn list(State(live): State<Live>, call: Call) -> Answer {
    answer(live, call, |layout| Ok(with_freezes(ObjectWriter::default(), layout))).await
}

pub async fn one(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    answer(live, call, move |layout| {
        Ok(freeze_json(layout.freeze(&name).ok_or_else(|| unknown("freeze", &name))?))
    })
    .await
}

pub async fn freeze(State(live): State<Live>, mut call: Call, path: Named) -> Answer {
    let query =
        call.take_part()?.ok_or_else(|| Problem::malformed("give a query, as in ?where=block=B12"))?;
    let sign =
        Sign { name: name_in(path)?, note: call.take_text("note")?.unwrap_or_default(), ..Sign::default() };
    make(live, call, move |layout| Ok(loft_formats::freeze_where(layout, sign.into(), &query)?)).await
}

pub async fn thaw(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    make(live, call, move |layout| Ok(Request::Thaw { freeze: known(layout, name)? })).await
}

pub async fn mend(State(live): State<Live>, call: Call, path: Named) -> Answer {
    let name = name_in(path)?;
    make(live, call, move |layout| Ok(Request::Mend { freeze: known(layout, name)? })).await
}

fn known(layout: &Layout, name: String) -> Result<String, Problem> {
    layout.freeze(&name).ok_or_else(|| unknown("freeze", &name)).map(|_| name)
}

pub(crate) async fn make(
    live: Live,
    mut call: Call,
    plan: impl FnOnce(&Layout) -> Result<Request, Problem> + Send + 'static,
) -> Answer {
    call.user.require(Role::Editor)?;
    let live = catch_up_for_work(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let permit = live.permit(&call.user);
    let drafting =
        live.draft_with(permit.author, move |layout| Ok((signed(layout, &plan(layout)?, &permit)?, ())));
    let (draft, ()) = call.in_time("the layout, which is busy", drafting).await?;
    call.in_time("the edit to be saved. It may yet be: list the freezes to see", live.save(&draft)).await?;
    let awaited = "the verdict. The edit is saved, and gets one when the arbiter is in reach";
    let verdicts = call.in_time(awaited, live.verdicts(&draft)).await?;
    if let Some(rejection) =
        verdicts.iter().filter(|it| it.subject != Subject::Constraint).find_map(|it| it.rejection.as_ref())
    {
        return Err(Problem::new(StatusCode::CONFLICT, rejection.reason.as_str(), rejection.message()));
    }
    let rejected = verdicts.iter().filter_map(|it| Some(it.rejection.as_ref()?.message()));
    let left_out = Vec::from_iter(draft.left_out.iter().cloned().chain(rejected));
    let shapes = |op: &loft_layout::Op| {
        if let loft_layout::Op::Freeze(it) = op { Some(it.frozen().len()) } else { None }
    };
    Ok(Json(
        call.absence
            .add_to(event::plain("saved", None))
            .field("edit", &draft.id.text())
            .optional("shapes", draft.decode().ops.iter().find_map(shapes))
            .optional("left_out", (!left_out.is_empty()).then_some(left_out)),
    ))
}
