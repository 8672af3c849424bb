//! Inequalities that push.
//!
//! `U.x >= F.right + 600` is enforced by `U.x := max(U.wanted_x + 0, F.x + F.w + 600)`. That locks the body of `U.x`, its
//! **anchor**, so all the bounds on a body share one formula. It is a function of their checks and of the body's ties.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{
    AsTyped, AttributeView, BLOCK_SLOTS, Cell, CheckView, ConstraintView, Hold, Kept, Layout, Limit, Sense,
    ShapeView, limits_in, places,
};
use loft_solver::{Attr, Fraction};

use super::attribute;
use super::lengths::straightened_between;
use super::links::{Links, body_of};
use super::sum::{Link, ONE, Sum, ceiling, weighted};

const WANTED: &str = "wanted_";

/// The name of the attribute that says where an anchor was last put.
pub fn wanted_for(field: &str) -> String {
    format!("{WANTED}{field}")
}

/// Whether a name is such a one.
pub fn is_wanted_name(field: &str) -> bool {
    field.starts_with(WANTED)
}

/// That attribute, if a constraint is the formula of some bounds.
pub fn wanted_by<'a>(constraint: &ConstraintView<'a>) -> Option<AttributeView<'a>> {
    let mut terms = Some(constraint).filter(|it| it.adjustable() == 1)?.terms();
    let (anchor, wanted) = (terms.next()?, terms.next()?);
    let is_its = wanted.field().name().strip_prefix(WANTED) == Some(anchor.field().name());
    (is_its && wanted.shape().slot() == anchor.shape().slot()).then_some(wanted)
}

/// The anchor, if an attribute is one that such a formula reads as that.
pub fn anchor_of(wanted: AttributeView<'_>) -> Option<AttributeView<'_>> {
    let anchor = wanted.shape().attribute(wanted.field().name().strip_prefix(WANTED)?)?;
    formula_at(anchor.shape().layout(), anchor.attr()).map(|_| anchor)
}

/// Whether it is. Nobody types such an attribute: it follows from where its anchor is put.
pub fn is_wanted(attribute: AttributeView) -> bool {
    anchor_of(attribute).is_some()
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

/// The formula that computes an attribute, if it is an anchor.
fn formula_at(layout: &Layout, attr: Attr) -> Option<ConstraintView<'_>> {
    let solver = layout.raw().solver();
    let computes_it = |&con: &_| solver.adjustable(con) == 1 && solver.term(con, 0) == attr;
    let con = solver.constraints_at(attr).find(computes_it)?;
    layout.constraint_with(solver.priority(con)).filter(|it| wanted_by(it).is_some())
}

/// The formula that pushes an attribute's body.
pub fn formula_over(attribute: AttributeView<'_>) -> Option<ConstraintView<'_>> {
    let layout = Some(attribute).filter(|it| it.is_locked())?.shape().layout();
    body_of(layout, attribute.attr()).find_map(|(attr, _)| formula_at(layout, attr))
}

impl<'a> Bounded<'a> {
    /// For the body of an attribute.
    pub fn around(start: AttributeView<'a>) -> Self {
        let layout = start.shape().layout();
        let body = Vec::from_iter(body_of(layout, start.attr()).map(|it| it.0));
        let mut bounds = BTreeMap::new();
        for &attr in &body {
            for check in layout.raw().attribute_view(attr).shape().checks() {
                let kept =
                    check.kept().filter(|it| pushed_by(layout, it).is_some_and(|it| it.attr() == attr));
                bounds.extend(kept.map(|kept| (check.id(), (check, kept))));
            }
        }
        let formula = body.iter().find_map(|&attr| formula_at(layout, attr));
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

/// A relation with its lengths as linear sums.
fn straight(layout: &Layout, Kept { typed, marks, .. }: &Kept) -> Option<Link> {
    let ends = marks.get(1..).filter(|_| typed.sense != Sense::Equal).unwrap_or_default();
    Link::of(layout, &straightened_between(layout, &typed.to_string(), ends))
}

/// An inequality as a linear sum, if it is one as it was typed, and its right side if that is not linear and so has been left out.
pub fn sum_as_typed<'t>(layout: &Layout, typed: &'t AsTyped) -> Option<(Link, Option<&'t str>)> {
    let whole = Link::of(layout, &typed.to_string()).map(|link| (link, None));
    whole.or_else(|| Some((Link::of(layout, &format!("{} = 0", typed.left))?, Some(&*typed.right))))
}

/// What a bound says of an anchor. With it comes the most that the inequality may be out by in micrometres, for roundings.
pub fn effect_on(layout: &Layout, anchor: Attr, kept: &Kept) -> Option<(Effect, i64)> {
    let typed = &kept.typed;
    let (link, right) = sum_as_typed(layout, typed).or_else(|| Some((straight(layout, kept)?, None)))?;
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
    Some((Effect::Limit(Limit::new(is_lower, &at)?), ceiling(link.slack.plus(rounding)?)?))
}

/// The limit that a bound puts on an anchor, if it puts one.
pub fn limit_on(anchor: AttributeView, kept: &Kept) -> Option<Limit> {
    match effect_on(anchor.shape().layout(), anchor.attr(), kept)?.0 {
        Effect::Limit(limit) => Some(limit),
        Effect::Fixed(_) | Effect::Idle => None,
    }
}

/// Whether a check is a bound that needs no limit, since ties keep its sides far enough apart.
pub fn is_met_by_ties(check: &CheckView) -> bool {
    let effect = |layout, kept: Kept| effect_on(layout, pushed_by(layout, &kept)?.attr(), &kept);
    let found = check.shapes().next().zip(check.kept()).and_then(|(it, kept)| effect(it.layout(), kept));
    matches!(found, Some((Effect::Fixed(0), _)))
}

/// The limits of a formula for bounds. `None` for any other constraint, and for one like it that somebody has typed.
pub fn limits_of(constraint: &ConstraintView) -> Option<BTreeSet<Limit>> {
    wanted_by(constraint).and_then(|_| limits_in(&constraint.eq()))
}

/// Whether a formula has the limit that a bound comes to.
pub(super) fn enforces(formula: &ConstraintView, kept: &Kept) -> bool {
    let limit = formula.output().and_then(|anchor| limit_on(anchor, kept));
    limit.zip(limits_of(formula)).is_some_and(|(limit, all)| all.contains(&limit))
}

/// By how many micrometres a linear inequality is met now, or below 0 missed. For an equation it is 0.
pub fn margin_of(layout: &Layout, kept: &Kept) -> Option<i64> {
    let link = straight(layout, kept)?;
    let add = |sum: Fraction, &(attr, weight): &(Attr, Fraction)| {
        sum.plus(weight.times(Fraction::from_micrometres(layout.raw().solver().value(attr)))?)
    };
    let excess = link.terms.iter().try_fold(link.constant, add)?;
    if kept.typed.sense == Sense::AtMost { excess.negated() } else { excess }.to_micrometres()
}

/// The formulas for bounds that compute a shape's attributes, but for any that somebody has typed.
pub fn formulas_of(shape: ShapeView<'_>) -> impl Iterator<Item = ConstraintView<'_>> {
    let (layout, raw) = (shape.layout(), shape.layout().raw());
    let wanted = raw.further_attrs(shape.slot()).filter(|it| it.0.name().starts_with(WANTED));
    let readers = wanted
        .flat_map(move |(_, attr)| raw.solver().constraints_at(raw.solver().cell(attr).unwrap_or(attr)));
    readers.filter_map(move |con| layout.constraint_with(raw.constraint_id(con))).filter(move |it| {
        let is_its = it.output().is_some_and(|it| it.shape().slot() == shape.slot());
        is_its && !layout.is_hidden(it.id()) && limits_of(it).is_some()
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

/// Whether a freeze holds the body of an anchor, which can then be given no other formula.
pub fn is_frozen_in(anchor: AttributeView) -> bool {
    let (shape, layout) = (anchor.shape(), anchor.shape().layout());
    let is_pinned = |it: AttributeView| !matches!(layout.holds().on(it.attr()), Hold::Free | Hold::Locked);
    let wanted = || shape.attribute(&wanted_for(anchor.field().name()));
    layout.has_freezes() && (shape.is_frozen() || is_pinned(anchor) || wanted().is_some_and(is_pinned))
}

/// Whether one of those has a limit that no bound on its body asks for, since its author had not heard that a bound or a tie
/// was removed. What is frozen is not pushed meanwhile.
pub fn has_a_stray_limit(formula: &ConstraintView) -> bool {
    let (Some(anchor), Some(mut left)) = (formula.output(), limits_of(formula)) else { return false };
    let (layout, solver) = (anchor.shape().layout(), anchor.shape().layout().raw().solver());
    let mut explains_all = |bounds: Vec<Kept>| {
        bounds.iter().filter_map(|it| limit_on(anchor, it)).for_each(|it| _ = left.remove(&it));
        left.is_empty()
    };
    // Most bounds name a shape that the formula does, which spares a walk of the body.
    let is_near =
        |it: AttributeView| it == anchor || solver.group_of(it.attr()) == solver.group_of(anchor.attr());
    let near = formula.shapes().flat_map(|it| it.checks()).filter_map(|it| it.kept());
    !explains_all(near.filter(|it| pushed_by(layout, it).is_some_and(is_near)).collect())
        && !is_frozen_in(anchor)
        && !explains_all(Bounded::around(anchor).bounds.into_iter().map(|it| it.1).collect())
}
