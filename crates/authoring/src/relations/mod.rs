//! Relations that are enforced in another form than they were typed in. All of it is their author's work: what is sent is
//! ordinary definitions, checks and writes.
//!
//! - A relation is a [check](loft_layout::Kept), which has what was typed and a [key](loft_layout::RelationKey).
//! - An equation that only looks like a loop is [restated](forms), by a constraint that names that key.
//! - All the inequalities on one [body](links::body_of) are enforced by one [formula](bounds), which is a function of them.
//! - A write to what either computes goes through to a [lever](levers).
//! - Where edits that had not seen each other leave the constraints at odds with the relations, a server [repairs] them.

pub(crate) mod forms;
pub(crate) mod levers;
pub(crate) mod repairs;

use loft_layout::{AsTyped, CheckView, Kept, Layout, Request, Sense, attribute_name, attributes_in};
pub use loft_piping::relations::{bounds, bounds_of, enforcer_of, keeper_of};
pub(crate) use loft_piping::relations::{constraints_for, lengths, links, sum};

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
            layout.shape(shape).is_some_and(|it| {
                it.checks().any(keeps)
                    || it
                        .constraints()
                        .any(|it| it.relation_key().is_some() || bounds::wanted_by(&it).is_some())
                    || it.attributes().any(|it| levers.goes_through(it))
            })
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
