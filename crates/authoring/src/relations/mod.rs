//! Relations that are enforced in another form than they were typed in. All of it is their author's work: what is sent is
//! ordinary definitions, checks and writes.
//!
//! - An equation that only looks like a loop is [restated](forms), and a [check](loft_layout::Kept) keeps what was typed.
//! - An inequality is such a check too. All those on one [body](links::body_of) are enforced by one [formula](bounds).
//! - A write to what either computes goes through to a [lever](levers).

pub(crate) mod bounds;
pub(crate) mod forms;
pub(crate) mod levers;
pub(crate) mod links;
mod sum;

use std::collections::BTreeSet;

use loft_layout::raw::Statement;
use loft_layout::{
    AsTyped, AttributeView, CheckView, ConstraintView, Kept, Layout, Mention, Request, Sense, ShapeView,
    Value, attribute_name, attributes_in,
};

use self::levers::Levers;

/// No two constraints that are in force name just the same attributes.
fn mentions_of(constraint: &ConstraintView) -> BTreeSet<Mention> {
    attributes_in(&constraint.eq()).into_iter().flatten().collect()
}

fn attribute<'a>(layout: &'a Layout, (shape, field): &Mention) -> Option<AttributeView<'a>> {
    layout.attribute(&attribute_name(shape, field))
}

/// An equation with each pipe's length spelled out, as a check has it.
pub(crate) fn with_lengths(layout: &Layout, eq: &str) -> String {
    Statement::new(eq).ok().and_then(|it| layout.with_lengths(&it)).unwrap_or_else(|| eq.into())
}

/// That, with the length of each pipe that runs along one axis as the distance between its ends, which is linear.
pub(crate) fn straightened(layout: &Layout, eq: &str) -> String {
    let straighten = |eq: String, pipe: ShapeView| {
        let at = |field| if let Some(Value::Number(number)) = pipe.value(field) { number } else { 0 };
        let mut apart = pipe.measured_between().unwrap_or_default();
        apart.retain(|[from, to]| at(from) != at(to));
        let (&[[from, to]], Some(length)) = (&apart[..], pipe.length_formula()) else { return eq };
        let (sign, name) =
            (if at(to) < at(from) { "-" } else { "" }, |field| attribute_name(&pipe.name(), field));
        eq.replace(&length, &format!("({sign}({} - {}))", name(to), name(from)))
    };
    let named = attributes_in(eq).into_iter().flatten().filter(|_| eq.contains("hypot("));
    named.filter_map(|(shape, _)| layout.shape(&shape)).fold(eq.into(), straighten)
}

/// The check that keeps the equation which a constraint restates, if it restates one.
pub fn keeper_of<'a>(constraint: &ConstraintView<'a>) -> Option<(CheckView<'a>, Kept)> {
    let shape = Some(constraint.terms().next()?.shape()).filter(|it| it.layout().has_relations())?;
    let mentions = std::cell::LazyCell::new(|| mentions_of(constraint));
    let kept = shape.checks().filter_map(|check| Some((check, check.kept()?)));
    let mut equations = kept.filter(|(_, kept)| kept.typed.sense == Sense::Equal);
    equations.find(|(_, kept)| BTreeSet::from_iter(kept.marks.iter().cloned()) == *mentions)
}

/// The constraint that enforces the relation which a check keeps, if one does.
pub fn enforcer_of<'a>(check: &CheckView<'a>) -> Option<ConstraintView<'a>> {
    let (kept, layout) = (check.kept()?, check.shapes().next()?.layout());
    let first = attribute(layout, kept.marks.first()?)?;
    if kept.typed.sense != Sense::Equal {
        return bounds::Bounded::around(first).formula.filter(|it| bounds::enforces(it, &kept.typed));
    }
    let marks = BTreeSet::from_iter(kept.marks);
    first.shape().constraints().find(|it| it.terms().any(|term| term == first) && mentions_of(it) == marks)
}

/// The checks of the bounds that a constraint enforces, oldest first, if it is their formula.
pub fn bounds_of<'a>(constraint: &ConstraintView<'a>) -> Vec<(CheckView<'a>, Kept)> {
    let anchor = bounds::wanted_by(constraint).and(constraint.output());
    anchor.map(|it| bounds::Bounded::around(it).bounds).unwrap_or_default()
}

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
