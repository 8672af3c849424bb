//! Inequalities that push.
//!
//! `U.x >= F.right + 600` is enforced by `U.x := max(U.wanted_x, F.x + F.w + 600)`. That locks the body of `U.x`, its
//! **anchor**, so all the bounds on a body share one formula. It is a function of their checks and of the body's ties.

use std::collections::BTreeMap;

use loft_layout::{AsTyped, AttributeView, CheckView, ConstraintView, Kept, Layout, Sense, attribute_name};
use loft_solver::{Attr, Fraction};

use super::attribute;
use super::links::{Links, body_of};
use super::sum::{Link, ONE, Sum, ceiling, weighted};

const WANTED: &str = "wanted_";

/// The name of the attribute that says where an anchor was last put.
pub fn wanted_for(field: &str) -> String {
    format!("{WANTED}{field}")
}

/// That attribute, if a constraint is the formula of some bounds.
pub fn wanted_by<'a>(constraint: &ConstraintView<'a>) -> Option<AttributeView<'a>> {
    let mut terms = Some(constraint).filter(|it| it.adjustable() == 1)?.terms();
    let (anchor, wanted) = (terms.next()?, terms.next()?);
    let is_its = wanted.field().name().strip_prefix(WANTED) == Some(anchor.field().name());
    (is_its && wanted.shape().slot() == anchor.shape().slot()).then_some(wanted)
}

/// A body, and what bounds it.
pub(crate) struct Bounded<'a> {
    pub body: Vec<Attr>,
    pub formula: Option<ConstraintView<'a>>,
    /// Oldest first.
    pub bounds: Vec<(CheckView<'a>, Kept)>,
}

impl<'a> Bounded<'a> {
    pub fn around(start: AttributeView<'a>) -> Self {
        let layout = start.shape().layout();
        let (raw, solver) = (layout.raw(), layout.raw().solver());
        let body = Vec::from_iter(body_of(layout, start.attr()).map(|it| it.0));
        let (mut formula, mut bounds) = (None, BTreeMap::new());
        for &attr in &body {
            for con in solver.constraints_at(attr) {
                if solver.adjustable(con) == 1 && solver.term(con, 0) == attr {
                    formula =
                        layout.constraint_with(solver.priority(con)).filter(|it| wanted_by(it).is_some());
                }
            }
            for check in raw.attribute_view(attr).shape().checks() {
                let kept =
                    check.kept().filter(|it| pushed_by(layout, it).is_some_and(|it| it.attr() == attr));
                bounds.extend(kept.map(|kept| (check.id(), (check, kept))));
            }
        }
        Self { body, formula, bounds: bounds.into_values().collect() }
    }
}

/// The attribute that a check's relation pushes, if that is an inequality.
pub(crate) fn pushed_by<'a>(layout: &'a Layout, kept: &Kept) -> Option<AttributeView<'a>> {
    attribute(layout, kept.marks.first().filter(|_| kept.typed.sense != Sense::Equal)?)
}

/// What an inequality says of an anchor.
pub(crate) enum Effect {
    Limit(Limit),
    /// Its sides are always so many micrometres apart the wrong way, or else 0.
    Fixed(i64),
    /// Moving the body changes both sides alike.
    Idle,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Limit {
    pub is_lower: bool,
    /// The expression that the anchor may not pass.
    pub at: String,
}

/// An inequality as a linear sum, and its right side if that is not linear and so has been left out.
pub(crate) fn sum_of<'t>(layout: &Layout, typed: &'t AsTyped) -> Option<(Link, Option<&'t str>)> {
    let whole = Link::of(layout, &typed.to_string()).map(|link| (link, None));
    whole
        .or_else(|| Some((Link::of(layout, &format!("{} = 0", typed.left))?, Some(&*typed.right))))
        .or_else(|| Some((Link::of(layout, &super::straightened(layout, &typed.to_string()))?, None)))
}

/// With it comes the most that the inequality may be out by in micrometres, for roundings.
pub(crate) fn effect_on(layout: &Layout, anchor: Attr, typed: &AsTyped) -> Option<(Effect, i64)> {
    let (link, right) = sum_of(layout, typed)?;
    let mut sum = Sum::of(&link);
    Links::new(layout).gather(&mut sum, anchor)?;
    let link = sum.to_link(layout);
    let Some(weight) = link.weight(anchor) else {
        let excess = if typed.sense == Sense::AtMost { link.constant } else { link.constant.negated() };
        let is_fixed = link.terms.is_empty() && right.is_none();
        let effect = if is_fixed { Effect::Fixed(ceiling(excess)?.max(0)) } else { Effect::Idle };
        return Some((effect, ceiling(link.slack)?));
    };
    let share = ONE.over(weight)?;
    let mut at = link.spell(layout, anchor, share.negated())?;
    let mut rounding = link.rounding([anchor].into_iter())?;
    if let Some(right) = right {
        let sign = if share.sign().is_lt() { '-' } else { '+' };
        at = format!("{at} {sign} {}", weighted(share.abs(), &format!("({right})")));
        rounding = weight.abs().over(Fraction::whole(2000))?;
    }
    let is_lower = (typed.sense == Sense::AtLeast) == weight.sign().is_gt();
    Some((Effect::Limit(Limit { is_lower, at }), ceiling(link.slack.plus(rounding)?)?))
}

/// Whether a formula has the limit that an inequality comes to.
pub(super) fn enforces(formula: &ConstraintView, typed: &AsTyped) -> bool {
    let effect = formula.output().and_then(|anchor| effect_on(anchor.shape().layout(), anchor.attr(), typed));
    let has = |at: &str| [',', ')'].iter().any(|end| formula.eq().contains(&format!(", {at}{end}")));
    matches!(effect, Some((Effect::Limit(limit), _)) if has(&limit.at))
}

/// By how many micrometres a linear inequality is met now, or below 0 missed.
pub fn margin_of(layout: &Layout, typed: &AsTyped) -> Option<i64> {
    let link = Link::of(layout, &super::straightened(layout, &typed.to_string()))?;
    let add = |sum: Fraction, &(attr, weight): &(Attr, Fraction)| {
        sum.plus(weight.times(Fraction::from_micrometres(layout.raw().solver().value(attr)))?)
    };
    let excess = link.terms.iter().try_fold(link.constant, add)?;
    if typed.sense == Sense::AtMost { excess.negated() } else { excess }.to_micrometres()
}

/// The formula for some limits. Of two that contradict each other, the lower one is met.
pub(crate) fn formula(anchor: AttributeView, mut limits: Vec<Limit>) -> String {
    limits.sort();
    limits.dedup();
    let mut value = attribute_name(&anchor.shape().name(), &wanted_for(anchor.field().name()));
    for side in limits.chunk_by(|one, next| one.is_lower == next.is_lower) {
        let all = Vec::from_iter(side.iter().map(|it| &*it.at)).join(", ");
        value = format!("{}({value}, {all})", if side[0].is_lower { "max" } else { "min" });
    }
    format!("{} := {value}", anchor.name())
}
