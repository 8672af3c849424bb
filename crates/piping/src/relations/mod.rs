//! Reading the relations that are enforced in another form than they were typed in, for their authors and the problem list.

pub mod bounds;
mod keyless;
pub mod lengths;
pub mod links;
pub mod sum;

use loft_layout::{AttributeView, CheckView, ConstraintView, Kept, Layout, Mention, Sense, attribute_name};

use self::lengths::straightened;
use self::links::Links;
use self::sum::{Link, Sum, ceiling};

/// A relation that is out by more micrometres than this has not just been rounded.
pub const MOST_ROUNDING: i64 = 500;

fn attribute<'a>(layout: &'a Layout, (shape, field): &Mention) -> Option<AttributeView<'a>> {
    layout.attribute(&attribute_name(shape, field))
}

fn layout_of<'a>(constraint: &ConstraintView<'a>) -> &'a Layout {
    constraint.terms().next().expect("it has a follower").shape().layout()
}

/// The check of the equation that a constraint enforces, if it enforces one.
pub fn keeper_of<'a>(constraint: &ConstraintView<'a>) -> Option<(CheckView<'a>, Kept)> {
    let layout = Some(layout_of(constraint)).filter(|it| it.has_relations())?;
    let Some(key) = constraint.relation_key() else { return keyless::keeper_of(constraint) };
    // Two people may import one file, or run one script.
    let nearness = |check: &CheckView| {
        let shares_a_shape = check.shapes().any(|own| constraint.shapes().any(|it| it.id() == own.id()));
        (shares_a_shape, check.name() == constraint.name())
    };
    let check = layout.checks_of_relation(key).max_by_key(|it| (nearness(it), it.id()))?;
    Some((check, check.kept()?))
}

/// All the constraints that stand for the equation which a check keeps. At most one is active for long.
pub fn constraints_for<'a>(check: &CheckView<'a>) -> Vec<ConstraintView<'a>> {
    let (Some(kept), Some(shape)) = (check.kept(), check.shapes().next()) else { return Vec::new() };
    let mut found = match kept.key {
        _ if kept.typed.sense != Sense::Equal => Vec::new(),
        Some(key) => Vec::from_iter(shape.layout().constraints_of_relation(key)),
        None => keyless::candidates(shape.layout(), &kept),
    };
    found.retain(|it| keeper_of(it).is_some_and(|it| it.0.id() == check.id()));
    found.sort_by_key(|it| (it.output().is_none(), it.id()));
    found
}

/// The constraint that enforces the relation which a check keeps, if one does.
pub fn enforcer_of<'a>(check: &CheckView<'a>) -> Option<ConstraintView<'a>> {
    let (kept, layout) = (check.kept()?, check.shapes().next()?.layout());
    match bounds::pushed_by(layout, &kept) {
        Some(pushed) => bounds::formula_over(pushed).filter(|it| bounds::enforces(it, &kept)),
        None => constraints_for(check).into_iter().next(),
    }
}

/// The checks of the bounds that a constraint enforces, oldest first, if it is their formula.
pub fn bounds_of<'a>(constraint: &ConstraintView<'a>) -> Vec<(CheckView<'a>, Kept)> {
    let anchor = bounds::wanted_by(constraint).and(constraint.output());
    anchor.map(|it| bounds::Bounded::around(it).bounds).unwrap_or_default()
}

/// Whether the constraints in force make a relation hold, but for roundings that can put it out by so many micrometres. Its
/// check allows only for those of the constraints that it was first enforced by.
pub(crate) fn is_only_rounded(layout: &Layout, kept: &Kept, by: i64) -> bool {
    let slack = || match bounds::pushed_by(layout, kept) {
        Some(pushed) => {
            let formula = bounds::formula_over(pushed).filter(|it| bounds::enforces(it, kept))?;
            Some(bounds::effect_on(layout, formula.output()?.attr(), kept)?.1)
        }
        None => {
            let mut sum = Sum::of(&Link::of(layout, &straightened(layout, &kept.typed.to_string()).0)?);
            Links::new(layout).expand(&mut sum, |_, _| true)?;
            ceiling(Some(sum.slack).filter(|_| sum.terms.is_empty() && sum.constant.is_zero())?)
        }
    };
    by <= MOST_ROUNDING && slack().is_some_and(|slack| by <= slack)
}
