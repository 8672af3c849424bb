//! Reading the relations that are enforced in another form than they were typed in, for their authors and the problem list.

pub mod bounds;
pub mod links;
pub mod sum;

use std::collections::BTreeSet;

use loft_layout::raw::Statement;
use loft_layout::{
    AttributeView, CheckView, ConstraintView, Kept, Layout, Mention, Sense, ShapeView, Value, attribute_name,
    attributes_in,
};

/// No two constraints that are in force name just the same attributes.
fn mentions_of(constraint: &ConstraintView) -> BTreeSet<Mention> {
    attributes_in(&constraint.eq()).into_iter().flatten().collect()
}

fn attribute<'a>(layout: &'a Layout, (shape, field): &Mention) -> Option<AttributeView<'a>> {
    layout.attribute(&attribute_name(shape, field))
}

/// An equation with each pipe's length spelled out, as a check has it.
pub fn with_lengths(layout: &Layout, eq: &str) -> String {
    Statement::new(eq).ok().and_then(|it| layout.with_lengths(&it)).unwrap_or_else(|| eq.into())
}

/// That, with the length of each pipe that runs along one axis as the distance between its ends, which is linear.
pub fn straightened(layout: &Layout, eq: &str) -> String {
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
