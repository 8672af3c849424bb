//! Inequalities that push.
//!
//! `U.x >= F.right + 600` is enforced by `U.x := max(U.wanted_x + 0, F.x + F.w + 600)`. That locks the body of `U.x`, its
//! **anchor**, so all the bounds on a body share one formula. It is a function of their checks and of the body's ties.

use std::collections::BTreeMap;

use loft_layout::{
    AsTyped, AttributeView, BLOCK_SLOTS, Cell, CheckView, ConstraintView, Kept, Layout, Sense, ShapeView,
    attribute_name, places,
};
use loft_solver::{Attr, Fraction};

use super::attribute;
use super::links::{Links, body_of};
use super::sum::{Link, ONE, Sum, ceiling, weighted};

const WANTED: &str = "wanted_";
/// What tells a formula that stands for checks from one that somebody has typed, and that needs none.
const SIGNATURE: &str = " + 0";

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
pub struct Bounded<'a> {
    /// Its attributes.
    pub body: Vec<Attr>,
    /// The formula that pushes it.
    pub formula: Option<ConstraintView<'a>>,
    /// Oldest first.
    pub bounds: Vec<(CheckView<'a>, Kept)>,
}

impl<'a> Bounded<'a> {
    /// For the body of an attribute.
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
pub fn pushed_by<'a>(layout: &'a Layout, kept: &Kept) -> Option<AttributeView<'a>> {
    attribute(layout, kept.marks.first().filter(|_| kept.typed.sense != Sense::Equal)?)
}

/// What an inequality says of an anchor.
pub enum Effect {
    /// It keeps it on one side of something.
    Limit(Limit),
    /// Its sides are always so many micrometres apart the wrong way, or else 0.
    Fixed(i64),
    /// Moving the body changes both sides alike.
    Idle,
}

/// How far an anchor may go.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Limit {
    /// Whether it keeps the anchor from going lower.
    pub is_lower: bool,
    /// The expression that the anchor may not pass.
    pub at: String,
}

/// An inequality as a linear sum, and its right side if that is not linear and so has been left out.
pub fn sum_of<'t>(layout: &Layout, typed: &'t AsTyped) -> Option<(Link, Option<&'t str>)> {
    let whole = Link::of(layout, &typed.to_string()).map(|link| (link, None));
    whole
        .or_else(|| Some((Link::of(layout, &format!("{} = 0", typed.left))?, Some(&*typed.right))))
        .or_else(|| Some((Link::of(layout, &super::straightened(layout, &typed.to_string()))?, None)))
}

/// With it comes the most that the inequality may be out by in micrometres, for roundings.
pub fn effect_on(layout: &Layout, anchor: Attr, typed: &AsTyped) -> Option<(Effect, i64)> {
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
pub fn formula(anchor: AttributeView, mut limits: Vec<Limit>) -> String {
    limits.sort();
    limits.dedup();
    let mut value = attribute_name(&anchor.shape().name(), &wanted_for(anchor.field().name())) + SIGNATURE;
    for side in limits.chunk_by(|one, next| one.is_lower == next.is_lower) {
        let all = Vec::from_iter(side.iter().map(|it| &*it.at)).join(", ");
        value = format!("{}({value}, {all})", if side[0].is_lower { "max" } else { "min" });
    }
    format!("{} := {value}", anchor.name())
}

/// The formulas for bounds that compute a shape's attributes, but for any that somebody has typed.
pub fn formulas_of(shape: ShapeView<'_>) -> impl Iterator<Item = ConstraintView<'_>> {
    let (layout, raw) = (shape.layout(), shape.layout().raw());
    let wanted = raw.further_attrs(shape.slot()).filter(|it| it.0.name().starts_with(WANTED));
    let readers = wanted
        .flat_map(move |(_, attr)| raw.solver().constraints_at(raw.solver().cell(attr).unwrap_or(attr)));
    readers.filter_map(move |con| layout.constraint_with(raw.constraint_id(con))).filter(move |it| {
        let is_signed = |wanted: AttributeView| {
            wanted.shape().slot() == shape.slot()
                && it.eq().contains(&format!("({}{SIGNATURE},", wanted.name()))
        };
        it.output().is_some() && !layout.is_hidden(it.id()) && wanted_by(it).is_some_and(is_signed)
    })
}

/// All those of a layout.
pub fn formulas_in(layout: &Layout) -> Vec<ConstraintView<'_>> {
    let (mut scan, mut cells, mut found) = (layout.scan(), [Cell::Missing; BLOCK_SLOTS], Vec::new());
    let names = layout.further_names().filter(|it| it.starts_with(WANTED));
    let columns = Vec::from_iter(names.map(|name| scan.column(name)));
    for block in (0..layout.shape_blocks()).take_while(|_| !columns.is_empty()) {
        let (occupied, mut pushed) = (scan.go_to(block, u64::MAX), 0);
        for &column in &columns {
            scan.read(column, occupied, &mut cells);
            let has_it = places(occupied).filter(|&it| !matches!(cells[it], Cell::Missing));
            pushed = has_it.fold(pushed, |all, place| all | 1 << place);
        }
        let shapes = places(pushed).filter_map(|it| layout.shape_at(block * u64::BITS + it as u32));
        found.extend(shapes.flat_map(formulas_of));
    }
    found
}

/// Whether one of those has a limit that no bound on its body asks for, since its author had not heard that a bound or a tie
/// was removed. What is frozen is not pushed meanwhile.
pub fn is_outdated(formula: &ConstraintView) -> bool {
    let Some(anchor) = formula.output().filter(|it| !it.shape().is_frozen()) else { return false };
    let (layout, solver) = (anchor.shape().layout(), anchor.shape().layout().raw().solver());
    let eq = formula.eq();
    let Some((_, limits)) = eq.split_once(&format!("{}{SIGNATURE}", wanted_for(anchor.field().name())))
    else {
        return false;
    };
    let without = |rest: String, kept: Kept| match effect_on(layout, anchor.attr(), &kept.typed) {
        Some((Effect::Limit(Limit { at, .. }), _)) => {
            [",", ")"].iter().fold(rest, |rest, end| rest.replace(&format!(", {at}{end}"), end))
        }
        _ => rest,
    };
    // Most bounds name a shape that the formula does, which spares a walk of the body.
    let is_near = |it: AttributeView| solver.group_of(it.attr()) == solver.group_of(anchor.attr());
    let near = formula.shapes().flat_map(|it| it.checks()).filter_map(|it| it.kept());
    let rest = near.filter(|it| pushed_by(layout, it).is_some_and(is_near)).fold(limits.into(), without);
    rest.contains(',')
        && Bounded::around(anchor).bounds.into_iter().map(|it| it.1).fold(rest, without).contains(',')
}
