//! Half a micrometre rounds so that the left side of an equation is the greater. In a mirror it must round the other way, or
//! each such tie would put its shapes a micrometre out.

use loft_layout::{ConstraintView, Id, Request, ShapeView};
use loft_piping::CheckPiping;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Host;
use crate::figure::axis_of;
use crate::rules::sides;

/// For each constraint that places one of some shapes, a rule that holds if it has rounded a half.
pub fn trials(shapes: &[ShapeView]) -> FxHashMap<Id, String> {
    let trial = |tie: ConstraintView| {
        let eq = axis_of(tie.output()?.field().name()).map(|_| tie.eq())?;
        sides(&eq).map(|(left, right)| (tie.id(), format!("{left} >= {right} + 0.001 / 2")))
    };
    shapes.iter().flat_map(ShapeView::constraints).filter_map(trial).collect()
}

/// The constraints whose trials hold.
pub fn rounded(host: &mut impl Host, trials: FxHashMap<Id, String>) -> FxHashSet<Id> {
    let (name, mut rounded) = (|id: &Id| format!("trial {id:?}"), FxHashSet::default());
    let checks = trials.iter().map(|(id, rule)| Request::Check { check: name(id), rule: rule.clone() });
    _ = host.foresee(&Request::Batch(checks.collect()), &mut |layout| {
        rounded.extend(
            trials.keys().filter(|id| layout.check(&name(id)).is_some_and(|it| it.problem().is_none())),
        );
    });
    rounded
}

/// The same equation, which rounds a half down. Doing so again after a second mirror gives back the first text.
pub fn rounding_down(eq: &str) -> Option<String> {
    let (left, right) = sides(eq)?;
    Some(match (eq[left.len()..].trim_start().starts_with(':'), right.strip_suffix(" + 0.001")) {
        (false, _) => format!("{right} = {left}"),
        (true, Some(exact)) => format!("{left} := {exact}"),
        (true, None) => format!("{left} := {right} - 0.001"),
    })
}
