//! The answer of every route that works out an edit from a difference. Each gives a draft, and changes nothing.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use loft_access::Role;
use loft_difference::{Deed, Did, Difference, Plan, Question};
use loft_formats::ObjectWriter;
use loft_layout::{Layout, Request};

use crate::call::{Answer, Call};
use crate::consent::{Consent, Weighed};
use crate::draft::Seal;
use crate::{Json, Live, Problem, catch_up_for_work};

/// Room for the edit that takes back the import of a whole ship.
pub(crate) const MAX_PLAN_BYTES: usize = 96 << 20;
const DEFAULT_LISTED: u64 = 1_000;
/// What an answer has beside its draft.
pub(crate) const FIELDS: [&str; 10] = [
    "outcome",
    "result",
    "created",
    "altered",
    "deleted",
    "defined",
    "removed",
    "question_count",
    "questions",
    "shapes",
];

/// How a plan is asked for.
pub struct Planning {
    seal: Seal,
    form: Form,
    consent: Consent,
    /// The most questions, and the most shapes, to list.
    limit: usize,
}

/// How its edit is handed out.
#[derive(Clone, Copy)]
enum Form {
    Draft,
    /// For the editor, whose own copy makes the edit so that it can be undone.
    Request,
    Withheld,
}

impl Planning {
    /// Takes its parameters, for somebody who may edit.
    pub fn asked_in(call: &mut Call, seal: Seal) -> Result<Self, Problem> {
        call.user.require(Role::Editor)?;
        let form = match (call.take_flag("dry_run")?, call.take_flag("for_editor")?) {
            (true, _) => Form::Withheld,
            (false, true) => Form::Request,
            (false, false) => Form::Draft,
        };
        let limit = take_limit(call)?;
        Ok(Self { seal, form, consent: Consent::take(call)?, limit })
    }

    /// Answers with what `plan` makes of a clone of the layout.
    pub async fn answer(
        self,
        live: &Live,
        call: &mut Call,
        plan: impl FnOnce(&Layout) -> Result<Plan, Problem> + Send + 'static,
    ) -> Answer {
        let working = live.draft_if(call.user.author, move |[layout, of_copies]| {
            let plan = plan(layout)?;
            let weighed = self.consent.weigh(&plan, &[]);
            let answer = describe(ObjectWriter::default(), &plan, &weighed, self.limit);
            Ok(match if weighed.outcome == "ready" { self.form } else { Form::Withheld } {
                Form::Draft => (Some(Request::Batch(plan.requests)), answer),
                Form::Request => (None, answer.field("request", &for_editor(of_copies, plan.requests))),
                Form::Withheld => (None, answer),
            })
        });
        let (draft, answer) = call.working("the edit to be worked out", working).await?;
        match draft.map(|it| self.seal.close(&it)) {
            Some(sealed) if sealed.len() > MAX_PLAN_BYTES => {
                Err(Problem::too_large("the edit's draft", MAX_PLAN_BYTES))
            }
            sealed => Ok(Json(answer.optional("draft", sealed))),
        }
    }
}

/// The edit, and what each attribute that it writes is now. The editor makes it only while those are the same.
fn for_editor(layout: &Layout, items: Vec<Request>) -> String {
    let sets =
        items.iter().filter_map(|it| if let Request::Set { values } = it { Some(values) } else { None });
    let found = Vec::from_iter(sets.flatten().map(|(name, _)| (name.clone(), layout.get(name))));
    serde_json::to_string(&(Request::Batch(items), found)).expect("it is plain data")
}

/// Takes the most questions, and the most shapes, to list.
pub(crate) fn take_limit(call: &mut Call) -> Result<usize, Problem> {
    Ok(call.take_number("limit", 0..=1_000_000)?.unwrap_or(DEFAULT_LISTED) as usize)
}

pub(crate) fn describe(answer: ObjectWriter, plan: &Plan, weighed: &Weighed, limit: usize) -> ObjectWriter {
    let count = |did| plan.deeds.iter().filter(|it| it.did == did).count();
    let list = |items: Vec<String>| format!("[{}]", items.join(","));
    let question = |it: &Question| {
        ObjectWriter::default()
            .field("kind", it.doubt.as_str())
            .field("message", &it.message)
            .optional("shape", it.shape.as_ref())
            .finish()
    };
    answer
        .field("outcome", weighed.outcome)
        .field("result", &weighed.result)
        .field("created", &count(Did::Create))
        .field("altered", &count(Did::Alter))
        .field("deleted", &count(Did::Delete))
        .field("defined", &plan.defined)
        .field("removed", &plan.removed)
        .field("question_count", &plan.questions.len())
        .raw("questions", &list(plan.questions.iter().take(limit).map(question).collect()))
        .raw("shapes", &list(plan.deeds.iter().take(limit).map(deed).collect()))
}

fn deed(Deed { shape, handle, did, values }: &Deed) -> String {
    let side = |side: usize| {
        values
            .iter()
            .fold(ObjectWriter::default(), |all, (field, both)| all.value(field.name(), &both[side]))
            .finish()
    };
    ObjectWriter::default()
        .field("shape", shape)
        .field("origin", &format!("{:?}", handle.origin))
        .field("did", ["create", "alter", "delete"][*did as usize])
        .raw("before", &side(0))
        .raw("after", &side(1))
        .finish()
}

/// Fits what another layout's `difference` route gave. So the caller needs a role on that too, and no server acts for them.
pub async fn apply(
    State(live): State<Live>,
    Extension(seal): Extension<Seal>,
    mut call: Call,
    body: Body,
) -> Answer {
    let planning = Planning::asked_in(&mut call, seal)?;
    call.allow_for_layout(&live).await?;
    let text = call.text(body, MAX_PLAN_BYTES).await?;
    call.allow_for(text.len() as u64);
    let live = catch_up_for_work(&live, &mut call).await?;
    let plan = move |layout: &Layout| {
        let malformed =
            |error| Problem::malformed(format!("the body must be a release's `difference`: {error}"));
        Ok(serde_json::from_str::<Difference>(&text).map_err(malformed)?.fit_to_sister(layout))
    };
    planning.answer(&live, &mut call, plan).await
}
