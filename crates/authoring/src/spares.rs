//! Clearing up after two mendings of one breach. One is rejected, but the shapes that it made are final.

use loft_layout::{Id, Layout, Request, ShapeView};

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

fn is_spare(shape: ShapeView, frozen: ShapeView) -> bool {
    let came_with_it = |id: Id| id.with_part(0) == shape.id().with_part(0);
    !shape.is_frozen()
        && shape.id() != shape.origin()
        && shape.values() == frozen.values()
        && shape.constraints().len() == 0
        && shape.checks().all(|it| came_with_it(it.id()))
}
