//! Which shapes a release of a part speaks for.

use loft_layout::{Id, Layout, ShapeView};
use loft_query::Query;
use rustc_hash::FxHashSet;

/// The origins of the shapes that are on a part's papers.
pub(crate) fn covered(part: &Query, layout: &Layout) -> FxHashSet<Id> {
    part.on_papers(layout).iter().map(ShapeView::origin).collect()
}

/// Those of a released part in another state. Its query may no longer find it there, as after a thaw or a move. It then has
/// all that is tied to one of its shapes, and so is taken to go on into the `other` part that it meets, if there is one.
pub(crate) fn covered_in(
    state: &Layout,
    (part, released): (&Query, &FxHashSet<Id>),
    other: Option<&FxHashSet<Id>>,
) -> FxHashSet<Id> {
    let mut found = covered(part, state);
    let escaped =
        released.iter().filter(|it| !found.contains(it)).filter_map(|&it| state.shape_of_origin(it));
    let escaped = Vec::from_iter(escaped);
    let tied = escaped.iter().flat_map(ShapeView::constraints).flat_map(|it| it.shapes());
    found.extend(tied.map(|it| it.origin()));
    found.extend(
        other.filter(|other| escaped.iter().any(|it| other.contains(&it.origin()))).into_iter().flatten(),
    );
    found
}
