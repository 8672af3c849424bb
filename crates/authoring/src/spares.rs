//! Clearing up after breaches. Of two mendings one is rejected, but the shapes that it made are final. And whoever deleted a
//! frozen shape may undo that, still without having heard of the freeze.

use std::collections::BTreeMap;

use loft_layout::raw::Original;
use loft_layout::{FreezeView, Id, Layout, Request, ShapeView};

/// The edit that deletes each untouched copy of a frozen shape, if there is any. Solve first.
pub fn deleting_spares(layout: &Layout) -> Option<Request> {
    let mut spares = Vec::new();
    let doubles = Vec::from_iter(layout.doubles());
    for later in doubles.chunk_by(|a, b| a.origin() == b.origin()) {
        let line = || later[0].double_of().into_iter().chain(later.iter().copied());
        let frozen = line().find(|it| it.freeze().is_some_and(|it| !it.is_pending() && !it.is_mending()));
        spares.extend(line().filter(|&it| frozen.is_some_and(|frozen| is_spare(it, frozen))));
    }
    // The newest go first, since an id passes to a newer namesake.
    spares.sort_unstable_by_key(|it| std::cmp::Reverse(it.id()));
    let deletions = Vec::from_iter(spares.iter().map(|it| Request::Delete { shape: it.name().into() }));
    (!deletions.is_empty()).then_some(Request::Batch(deletions))
}

/// The edit that mends a freeze whose missing shapes are all back as they were, if there is one. Solve first.
pub fn mending_returns(layout: &Layout) -> Option<Request> {
    let is_back = |freeze: &FreezeView| {
        let is_as_it_was = |(original, values): &(Original, Vec<_>)| {
            let Some(shape) = freeze.stand_in(original.origin) else { return false };
            let shown = shape.attributes().map(|it| (it.field().clone(), it.value()));
            BTreeMap::from_iter(shown) == values.iter().cloned().collect()
        };
        let breaches = if freeze.losses() > 0 { freeze.breaches() } else { Vec::new() };
        !breaches.is_empty()
            && breaches.iter().all(|it| it.is_back)
            && freeze.missing().is_ok_and(|it| it.shapes.iter().all(is_as_it_was))
    };
    let freeze = layout.freezes().filter(|it| !it.is_mending() && !it.is_thawing()).find(is_back)?;
    Some(Request::Mend { freeze: freeze.sign().name.clone() })
}

fn is_spare(shape: ShapeView, frozen: ShapeView) -> bool {
    let came_with_it = |id: Id| id.with_part(0) == shape.id().with_part(0);
    !shape.is_frozen()
        && shape.id() != shape.origin()
        && shape.values() == frozen.values()
        && shape.constraints().len() == 0
        && shape.checks().all(|it| came_with_it(it.id()))
}
