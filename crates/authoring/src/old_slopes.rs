//! Slopes that releases before 0.5.0 stored with no `adjust`, and that may therefore change the lengths of their pipes.

use loft_layout::{ConstraintView, Layout, Request, Writer};

use crate::Authoring;

/// Those that are enforced, oldest first.
pub fn old_slopes(layout: &Layout) -> impl Iterator<Item = ConstraintView<'_>> {
    layout.constraints().filter(|it| it.rise().is_some() && it.adjust().is_none() && it.output().is_some())
}

/// Those of them that have a height which is free to move.
pub fn unlocked_old_slopes(layout: &Layout) -> impl Iterator<Item = ConstraintView<'_>> {
    let mut holds = layout.holds();
    old_slopes(layout)
        .filter(move |slope| slope.rise().iter().flatten().any(|it| !it.is_locked_by(&mut holds)))
}

/// The edit that defines them again, so that they adjust only their heights. It moves nothing. It leaves out a slope that is
/// frozen, or whose heights are both locked.
pub fn restating_old_slopes(layout: &Layout, writer: Writer) -> Option<Request> {
    let (mut trial, mut requests) = (layout.clone(), Vec::new());
    for slope in old_slopes(layout) {
        let height = slope.output().filter(|it| slope.rise().is_some_and(|rise| rise.contains(it)));
        let restating = [Request::Remove { constraint: slope.name().into() }, slope.request_for(height)];
        let (batch, mut is_still) = (Request::Batch(restating.to_vec()), false);
        let mut compare =
            |after: &Layout| is_still = slope.terms().all(|it| after.get(&it.name()) == Some(it.value()));
        if trial.foresee(writer, &batch, &mut compare).is_ok()
            && is_still
            && trial.author(writer, 0, &batch).is_ok()
        {
            requests.extend(restating);
        }
    }
    (!requests.is_empty()).then_some(Request::Batch(requests))
}
