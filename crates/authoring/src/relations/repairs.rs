//! Finding where the constraints are at odds with the relations. A [repair](Request::Repair) leaves nothing to find there.

use std::collections::BTreeSet;

use loft_layout::raw::Outcome;
use loft_layout::{AttributeView, CheckView, ConstraintView, Hold, Kept, Layout, Limit, Request, ShapeView};
use loft_solver::ClashKind;

use super::bounds::{
    formula_over, formulas_in, has_a_stray_limit, is_frozen_in, limit_on, limits_of, margin_of, pushed_by,
    wanted_by,
};
use super::forms::UNNAMED;
use crate::blanks::terms_of;

/// What would keep out a formula with a limit, if one could be defined at all. None can while it reads a text.
pub(crate) fn clash_of(anchor: AttributeView, limit: &Limit) -> Option<Option<ClashKind>> {
    let (layout, eq) = (anchor.shape().layout(), format!("{} := {}", anchor.name(), limit.at));
    let definition = Request::Define { constraint: "c".into(), eq, adjust: None, computes: None };
    let (terms, _) = terms_of(layout, &definition)?;
    Some(layout.raw().solver().clash(&terms, 1, UNNAMED).map(|it| it.kind))
}

/// Whether such a formula would close no loop, and meet no lock but the one that it replaces.
pub(crate) fn fits(anchor: AttributeView, limit: &Limit, replaces: bool) -> bool {
    clash_of(anchor, limit).is_some_and(|clash| clash.is_none_or(|it| replaces && it == ClashKind::Conflict))
}

/// Whether a bound that is not enforced may come to be, though nobody has asked. One that is broken would then move something.
/// That is no surprise, unless it was only watched before level 9, or is on a pipe that may have been turned since.
pub(crate) fn may_take_hold(layout: &Layout, check: &CheckView, kept: &Kept) -> bool {
    let is_met = || margin_of(layout, kept).map_or(check.outcome() == Outcome::Holds, |it| it >= -kept.slack);
    kept.key.is_some() && kept.marks.len() == 1 || is_met()
}

/// Whether a definition on an anchor's shape awaits a verdict that may yet put it in force.
fn is_contested(anchor: AttributeView) -> bool {
    let raw = anchor.shape().layout().raw();
    raw.waiting_on(anchor.shape().slot()).any(|con| raw.solver().term(con, 0) == anchor.attr())
}

/// Whether a check is a bound that could push, and does not.
fn lacks_its_limit(layout: &Layout, check: &CheckView) -> Option<()> {
    let kept = check.kept()?;
    let pushed = pushed_by(layout, &kept)?;
    let (anchor, limits) = match formula_over(pushed) {
        Some(formula) => (formula.output()?, Some(limits_of(&formula)?)),
        None => (Some(pushed).filter(|it| layout.holds().on(it.attr()) == Hold::Free)?, None),
    };
    let limit = limit_on(anchor, &kept).filter(|it| limits.as_ref().is_none_or(|all| !all.contains(it)))?;
    let is_free = !is_frozen_in(anchor) && !is_contested(anchor);
    (is_free && may_take_hold(layout, check, &kept) && fits(anchor, &limit, limits.is_some())).then_some(())
}

/// Whether a formula for bounds has a limit too many, or nowhere that it is wanted, and can be given another.
fn is_out_of_date(formula: &ConstraintView) -> bool {
    // Whoever removed the last bound that they knew of took that away.
    let is_lost = wanted_by(formula).is_some_and(|it| it.shape().layout().raw().is_unset(it.attr()));
    let is_free = || formula.output().is_some_and(|it| !is_frozen_in(it) && !is_contested(it));
    (is_lost || has_a_stray_limit(formula)) && is_free()
}

/// The edits that a solved layout needs. Making one may make later ones needless, and those are refused.
pub fn repairs_for(layout: &Layout) -> Vec<Request> {
    let strays = layout.stray_constraints().map(|it| it.id());
    let formulas = formulas_in(layout).into_iter().filter(is_out_of_date);
    let checks = layout.has_relations().then(|| layout.checks()).into_iter().flatten();
    let bounds = checks.filter(|it| lacks_its_limit(layout, it).is_some()).map(|it| it.id());
    let subjects = layout.orphans().chain(strays).chain(formulas.map(|it| it.id())).chain(bounds);
    subjects.map(|subject| Request::Repair { subject }).collect()
}

/// Those for the bounds that bear on some shapes, at a cost that does not grow with the layout.
pub fn repairs_of_bounds_on<'a>(shapes: impl Iterator<Item = ShapeView<'a>>) -> Vec<Request> {
    let mut subjects = BTreeSet::new();
    for shape in shapes {
        subjects.extend(shape.attributes().filter_map(formula_over).filter(is_out_of_date).map(|it| it.id()));
        let bounds = shape.checks().filter(|it| lacks_its_limit(shape.layout(), it).is_some());
        subjects.extend(bounds.map(|it| it.id()));
    }
    subjects.into_iter().map(|subject| Request::Repair { subject }).collect()
}
