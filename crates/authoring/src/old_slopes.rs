//! Slopes that releases before 0.5.0 stored with no `adjust`, and that may therefore change the lengths of their pipes.

use std::collections::BTreeSet;

use loft_layout::{Layout, Request, Writer};

use crate::Authoring;
use crate::blanks::rise_of;

/// Whether two definitions of one equation may adjust the same attributes. An old slope counts as adjusting only its heights,
/// which is what defining it again gives.
pub fn adjust_alike(layout: &Layout, one: &Request, other: &Request) -> bool {
    let (
        Request::Define { eq, adjust, computes, .. },
        Request::Define { adjust: others, computes: other, .. },
    ) = (one, other)
    else {
        return true;
    };
    let (listed, follower) = match (adjust, others) {
        (None, Some(listed)) => (listed, computes),
        (Some(listed), None) => (listed, other),
        _ => return adjust == others,
    };
    rise_of(layout, eq).is_some_and(|heights| {
        BTreeSet::from_iter(&heights) == BTreeSet::from_iter(listed)
            && follower.iter().all(|it| heights.contains(it))
    })
}

/// The edit that defines those again which [may stretch](loft_layout::ConstraintView::may_stretch), so that they adjust only
/// their heights. It leaves out any that would move something.
pub fn restating_old_slopes(layout: &Layout, writer: Writer) -> Option<Request> {
    let (mut trial, mut requests) = (layout.clone(), Vec::new());
    for slope in layout.constraints().filter(|it| it.may_stretch()) {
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
