//! Freezes and their breaches as JSON.

use loft_layout::{FreezeView, Layout, Refusal, Request, Sign};
use loft_query::Query;

use crate::ObjectWriter;
use crate::event::with_sign;

/// The request that freezes the shapes which match a query now, with the fittings in their pipes.
pub fn freeze_where(layout: &Layout, sign: Box<Sign>, query: &Query) -> Result<Request, Refusal> {
    let shapes = loft_piping::with_all_that_cuts(layout, query.shapes(layout).collect());
    let shapes = Vec::from_iter(shapes.iter().map(|shape| shape.name().into()));
    if shapes.is_empty() {
        let doubt = query.doubt(layout).map(|it| format!(": {it}")).unwrap_or_default();
        return Err(Refusal::malformed(format!("no shape matches `{query:.200}`{doubt}")));
    }
    Ok(Request::Freeze { sign, shapes })
}

/// One freeze.
pub fn freeze_json(freeze: FreezeView) -> ObjectWriter {
    let state = match (freeze.is_pending(), freeze.is_thawing()) {
        (true, _) => "pending",
        (false, true) => "thawing",
        (false, false) => "frozen",
    };
    with_sign(ObjectWriter::default(), Some(freeze.sign()))
        .field("state", state)
        .field("time_ms", &(freeze.id().time() / 1_000))
        .field("shapes", &freeze.shape_count())
        .field("breaches", &freeze.breaches().len())
        .optional("caveat", freeze.caveat())
}

/// Adds the list of a layout's freezes to an object.
pub fn with_freezes(object: ObjectWriter, layout: &Layout) -> ObjectWriter {
    let all = Vec::from_iter(layout.freezes().map(|it| freeze_json(it).finish()));
    object.raw("freezes", &format!("[{}]", all.join(",")))
}

/// Adds what a freeze's owner is told of its breaches, if it has any.
pub fn with_breaches(object: ObjectWriter, freeze: FreezeView) -> Option<ObjectWriter> {
    let breaches = freeze.breaches();
    let (first, mend) = (breaches.first()?, Request::Mend { freeze: freeze.sign().name.clone() });
    let object = with_sign(object, Some(freeze.sign()))
        .field("shape", &first.shape)
        .field("shapes", &Vec::from_iter(breaches.iter().map(|it| &it.shape)))
        .field("message", &loft_layout::Breach::summary(&breaches)?)
        .raw("entries", "[]");
    Some(object.raw("restore", &crate::edit_json(&mend)))
}
