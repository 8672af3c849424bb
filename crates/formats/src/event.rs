//! The events that a client prints. Each starts an [`ObjectWriter`], so callers can add fields.
//!
//! An `id` is the JSON text of the request's own `id`, which is repeated untouched.

use loft_authoring::Restoration;
use loft_layout::{Layout, Reason, Refusal, Rejection, Request, Sign, Value, Verdict};
use loft_piping::Problem;
use loft_query::{Query, QueryError};

use crate::{FormatError, ObjectWriter};

/// An event with no fields of its own.
pub fn plain(name: &str, id: Option<&str>) -> ObjectWriter {
    let event = ObjectWriter::default().field("event", name);
    match id {
        Some(id) => event.raw("id", id),
        None => event,
    }
}

/// An edit that the author's copy would not take.
pub fn refused(refusal: &Refusal, id: Option<&str>) -> ObjectWriter {
    let clash = matches!(refusal.reason, Reason::Cycle | Reason::Conflict);
    with_sign(plain("refused", id), refusal.freeze.as_deref())
        .optional("constraint", refusal.constraint.as_ref())
        .optional("accepted", clash.then_some(false))
        .field("reason", refusal.reason.as_str())
        .optional("with", (clash || !refusal.with.is_empty()).then_some(&refusal.with))
        .optional("more", (refusal.more > 0).then_some(refusal.more))
        .optional("item", refusal.item)
        .optional("rule", refusal.rule.as_ref())
        .field("message", &refusal.message)
}

/// Adds the name, owner and note of a freeze, if there is one.
pub fn with_sign(object: ObjectWriter, sign: Option<&Sign>) -> ObjectWriter {
    sign.into_iter().fold(object, |object, it| {
        object.field("freeze", &it.name).field("owner", &it.owner).field("note", &it.note)
    })
}

/// A request that could not be read.
pub fn malformed(error: &FormatError, id: Option<&str>) -> ObjectWriter {
    plain("refused", id).field("reason", Reason::Malformed.as_str()).field("message", &error.to_string())
}

/// A definition's final verdict. It has no `id`, so it is the same line on every copy.
pub fn verdict(verdict: &Verdict) -> ObjectWriter {
    let event = plain("verdict", None).field(verdict.subject.as_str(), &verdict.constraint);
    match &verdict.rejection {
        None => event.field("accepted", &true),
        Some(rejection) => with_rejection(event.field("accepted", &false), rejection),
    }
}

/// Adds why a definition was rejected.
pub fn with_rejection(object: ObjectWriter, rejection: &Rejection) -> ObjectWriter {
    with_sign(object, rejection.freeze.as_deref())
        .field("reason", rejection.reason.as_str())
        .field("with", &rejection.with)
        .optional("more", (rejection.more > 0).then_some(rejection.more))
        .field("message", &rejection.message())
}

/// An edit that may have been lost: requests that would make it again, and what none would.
pub fn unconfirmed(restated: &[Result<Request, String>], id: Option<&str>) -> ObjectWriter {
    let edits: Vec<String> = restated.iter().flatten().map(crate::edit_json).collect();
    let left_out: Vec<&String> = restated.iter().filter_map(|it| it.as_ref().err()).collect();
    plain("unconfirmed", id).raw("edits", &format!("[{}]", edits.join(","))).field("left_out", &left_out)
}

/// Adds the edits that bring lost work back, if any can.
pub fn with_restoration(object: ObjectWriter, back: Option<&Restoration>) -> ObjectWriter {
    let Some(Restoration { requests, later, left_out, .. }) = back else {
        return object.raw("restore", "null");
    };
    let object = object.raw("restore", &crate::edit_json(&Request::Batch(requests.clone())));
    let object = object.optional("left_out", (!left_out.is_empty()).then_some(left_out));
    // What holds once the other shapes are back is not known, so no tie is left to depend on another.
    let later = Vec::from_iter(later.iter().map(crate::edit_json));
    if later.is_empty() { object } else { object.raw("later", &format!("[{}]", later.join(","))) }
}

/// The values of some attributes, each once, with `null` for those that the layout lacks.
pub fn values(layout: &Layout, attributes: &[String], id: Option<&str>) -> ObjectWriter {
    values_from(attributes.iter().map(|name| (name, layout.get(name))), id)
}

/// The same, of attributes that have been read.
pub fn values_from<'a>(
    read: impl Iterator<Item = (&'a String, Option<Value>)>,
    id: Option<&str>,
) -> ObjectWriter {
    let mut seen = std::collections::BTreeSet::new();
    let values =
        read.filter(|(name, _)| seen.insert(*name)).fold(ObjectWriter::default(), |values, (name, value)| {
            values.value(name, &value.unwrap_or(Value::Error))
        });
    plain("values", id).raw("values", &values.finish())
}

/// The first `limit` of a layout's problems.
pub fn problems(problems: &[Problem], limit: usize, id: Option<&str>) -> ObjectWriter {
    crate::with_problems(plain("problems", id), problems, limit)
}

/// A layout's digest.
pub fn digest(digest: &[u8; 32], id: Option<&str>) -> ObjectWriter {
    plain("digest", id).field("digest", &crate::hex(digest))
}

/// The answer to `find`: the ids of the shapes that match, oldest first, and a note if a name seems misspelt.
pub fn found(layout: &Layout, query: &Query, id: Option<&str>) -> ObjectWriter {
    let shapes: Vec<_> = query.shapes(layout).map(|shape| shape.name()).collect();
    plain("found", id).field("shapes", &shapes).optional("note", query.doubt(layout))
}

/// The refusal of a query that cannot be read.
pub fn bad_query(error: &QueryError, id: Option<&str>) -> ObjectWriter {
    malformed(&FormatError::new(format!("where: {error}")), id).field("position", &error.position)
}

/// The answer to `problems` for those that concern a query's shapes, or else for all.
pub fn problems_of(
    layout: &Layout,
    mut found: Vec<Problem>,
    query: Option<&Query>,
    limit: usize,
    id: Option<&str>,
) -> ObjectWriter {
    query.inspect(|query| query.narrow(layout, &mut found));
    problems(&found, limit, id).optional("note", query.and_then(|query| query.doubt(layout)))
}
