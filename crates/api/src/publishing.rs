//! Routes that compare and publish a branch.
//!
//! Publishing is one edit that also ends the branch, so a repeat finds nothing to publish. Two tries that cannot see each
//! other meet in the register, [as those of an import do](crate::attempts). The later then looks again, since the earlier
//! may have lacked some steps.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use loft_access::{Gate, Role};
use loft_branch::{Branch, Comparison, Ending, Identity};
use loft_formats::{ObjectWriter, event, problem_json};
use loft_layout::{Layout, Request};
use loft_piping::LayoutPiping;

use crate::attempts::{Intent, Once, Outcome, Waits};
use crate::branches::{not_found, open, summary};
use crate::call::{Answer, Call};
use crate::consent::Consent;
use crate::plans::{describe, take_limit};
use crate::reads::{Named, catch_up_for_work, name_in};
use crate::{Draft, Json, Live, Problem};

const WAITS: Waits = Waits {
    earlier: "an earlier try at publishing this branch, which may yet be saved. Publish it again when all servers are running",
    saving: "the edit to be saved. It may yet be: publish the branch again",
};

/// A request to publish a branch.
struct Publishing {
    branch: Identity,
    version: Option<String>,
    consent: Consent,
    manner: Manner,
    gate: Gate,
}

/// How a branch is compared.
#[derive(Clone, Copy)]
struct Manner {
    /// Of what is listed.
    limit: usize,
    /// Whether steps of any size are read.
    is_unlimited: bool,
}

impl Manner {
    fn take(call: &mut Call) -> Result<Self, Problem> {
        let (limit, is_unlimited) = (take_limit(call)?, call.take_flag("unlimited")?);
        if is_unlimited {
            call.user.require(Role::Administrator)?;
        }
        Ok(Self { limit, is_unlimited })
    }
}

/// A comparison as an answer, and the edit that publishes the branch if that is ready.
fn compared(
    branch: Branch,
    gate: &Gate,
    consent: &Consent,
    manner: Manner,
) -> (Option<Request>, ObjectWriter) {
    let Manner { limit, is_unlimited } = manner;
    let (Comparison { plan, after }, old) = std::thread::scope(|scope| {
        let old = scope
            .spawn(|| HashSet::<String>::from_iter(branch.layout().problems().iter().map(|it| it.name())));
        let comparison = if is_unlimited { branch.compare_unlimited() } else { branch.compare() };
        (comparison, old.join().expect("a panic ends the process"))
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
    let (name, manner) = (name_in(path)?, Manner::take(&mut call)?);
    let live = catch_up_for_work(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let working =
        live.with_copy(move |layout| Ok(compared(open(layout, &name)?, &gate, &Consent::None, manner).1));
    call.working("the comparison", working).await?.map(Json)
}

pub async fn publish(
    State(live): State<Live>,
    Extension(gate): Extension<Gate>,
    mut call: Call,
    path: Named,
) -> Answer {
    call.user.require(Role::Editor)?;
    let (name, manner) = (name_in(path)?, Manner::take(&mut call)?);
    loft_branch::check_name(&name)?;
    let (consent, version) = (Consent::take(&mut call)?, call.take_text("version")?);
    let live = catch_up_for_work(&live, &mut call).await?;
    call.allow_for_layout(&live).await?;
    let finding = live.read(move |layout| Branch::of(layout, &name).identity());
    let branch = call.in_time("the layout, which is busy", finding).await?;
    let (publishing, mut tried) = (Arc::new(Publishing { branch, version, consent, manner, gate }), None);
    loop {
        let this = publishing.clone();
        let working = live.draft_if(call.user.author, move |[layout, _]| this.work_out(layout));
        let (draft, answer, once) = match call.working("the edit to be worked out", working).await? {
            (_, None) => {
                return Ok(Json(
                    ObjectWriter::default().field("outcome", "repeated").field("published", &true),
                ));
            }
            (None, Some((answer, _))) => return Ok(Json(answer.field("published", &false))),
            (Some(draft), Some((answer, once))) => (draft, answer, once),
        };
        if tried.replace(once.request) == Some(once.request) {
            return Err(publishing.changed("has been published without these steps, which cannot follow"));
        }
        if let Outcome::Saved(draft) = once.run(&live, &call, Intent::Save(&draft), (None, None)).await? {
            return published(&live, &call, &draft, answer).await;
        }
    }
}

async fn published(live: &Live, call: &Call, draft: &Draft, answer: ObjectWriter) -> Answer {
    let verdicts = call.in_time("verdicts. The branch is published", live.verdicts(draft)).await?;
    let rejected = verdicts.iter().filter(|it| it.rejection.is_some());
    let rejected = Vec::from_iter(rejected.map(|it| event::verdict(it).finish()));
    let answer = answer.field("published", &true).field("edit", &draft.id.text());
    Ok(Json(answer.raw("rejected", &format!("[{}]", rejected.join(",")))))
}

/// The edit, if it is ready; and the answer and the try, unless all is published already.
type WorkedOut = (Option<Request>, Option<(ObjectWriter, Once)>);

impl Publishing {
    fn work_out(&self, layout: &Layout) -> Result<WorkedOut, Problem> {
        let branch = Branch::with(layout, &self.branch);
        let is_other = |version: String| self.version.as_ref().is_some_and(|seen| *seen != version);
        if !branch.is_open() && branch.ending() == Some(Ending::Published) {
            return match branch.publication().is_some_and(|(_, version)| is_other(version)) {
                true => Err(self.changed("has been published, but not as it was compared")),
                false => Ok((None, None)),
            };
        }
        if is_other(branch.if_open().map_err(not_found)?.version()) {
            return Err(self.changed("has changed since it was compared, so this has published nothing"));
        }
        let (request, answer) = compared(branch, &self.gate, &self.consent, self.manner);
        let seen = BTreeSet::from_iter(layout.last_edits().map(|(writer, ..)| writer));
        // All tries that start from one publication are the next, whoever makes them and whichever steps they see.
        let key = format!("publish {} after {:?}", self.branch, branch.publication().map(|it| it.0));
        let once = Once { request: blake3::hash(key.as_bytes()), seen, waits: WAITS };
        Ok((request, Some((answer, once))))
    }

    fn changed(&self, rest: &str) -> Problem {
        Problem::new(StatusCode::CONFLICT, "changed", format!("the branch {} {rest}", self.branch.name))
    }
}
