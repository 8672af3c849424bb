//! Relations that are enforced in another form than they were typed in. All of it is their author's work: what is sent is
//! ordinary definitions, checks and writes.
//!
//! - An equation that only looks like a loop is [restated](forms), and a [check](loft_layout::Kept) keeps what was typed.
//! - An inequality is such a check too. All those on one [body](links::body_of) are enforced by one [formula](bounds).
//! - A write to what either computes goes through to a [lever](levers).

pub(crate) mod forms;
pub(crate) mod levers;

use loft_layout::{AsTyped, CheckView, Kept, Layout, Request, Sense, attribute_name, attributes_in};
pub use loft_piping::relations::{bounds, bounds_of, enforcer_of, keeper_of};
pub(crate) use loft_piping::relations::{links, straightened, sum, with_lengths};

use self::levers::Levers;

/// The request that states afresh the relation which a check keeps, under an id.
pub fn relating(kept: &Kept, id: &str) -> Request {
    let pushed = kept.marks.first().filter(|_| kept.typed.sense != Sense::Equal);
    let computes = pushed.map(|(shape, field)| attribute_name(shape, field));
    Request::Restate { constraint: id.into(), eq: kept.typed.to_string(), adjust: None, computes }
}

/// Whether making a request may take more than it says, so that whoever keeps notes on requests needs it
/// [spelled out](crate::Authoring::spell_out).
pub fn may_imply_more(layout: &Layout, request: &Request) -> bool {
    fn implies<'a>(layout: &'a Layout, levers: &mut Levers<'a>, request: &Request) -> bool {
        let keeps = |check: CheckView| check.kept().is_some();
        let mut is_related = |shape: &str| {
            layout
                .shape(shape)
                .is_some_and(|it| it.checks().any(keeps) || it.attributes().any(|it| levers.goes_through(it)))
        };
        match request {
            Request::Batch(items) if items.first() == Some(&Request::Verbatim) => false,
            Request::Batch(items) => items.iter().any(|it| implies(layout, levers, it)),
            Request::Restate { .. } => true,
            Request::Define { eq, .. } if AsTyped::inequality(eq).is_some() => true,
            _ if !layout.has_relations() => false,
            Request::Define { eq, .. } => attributes_in(eq).iter().flatten().any(|it| is_related(&it.0)),
            Request::Set { values } => {
                values.iter().filter_map(|(name, _)| layout.attribute(name)).any(|it| levers.goes_through(it))
            }
            Request::Move { shapes, .. } => shapes.iter().any(|it| is_related(it)),
            Request::Delete { shape } => is_related(shape),
            Request::Remove { constraint } => {
                layout.constraint(constraint).is_none_or(|it| it.shapes().any(|it| is_related(&it.name())))
            }
            Request::Uncheck { check } => layout.check(check).is_some_and(keeps),
            _ => false,
        }
    }
    implies(layout, &mut Levers::new(layout), request)
}
