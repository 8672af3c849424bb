//! What a site's return changes of a release that was made without it.

use std::collections::BTreeSet;

use loft_layout::raw::Slot;
use loft_layout::{Layout, Priority, ShapeView};
use loft_query::Query;

use crate::compare::differing;

/// The ids of a release's shapes that returning edits have changed or deleted, and how many shapes they have added to its part.
///
/// `merged` is the release with those edits alone, as any copy would apply them. `settled` has them in their order, and later work
/// too. A shape counts if it differs in both, so neither that work nor a rejected definition is blamed. With no `merged`, all
/// differences count.
pub fn changed_on_return(
    release: &Layout,
    part: Option<&Query>,
    mut merged: Option<Layout>,
    settled: &Layout,
) -> (Vec<String>, usize) {
    let differs_in = |shape: ShapeView, other: &Layout| {
        other.shape_with(shape.id()).is_none_or(|now| !differing(shape, now).is_empty())
    };
    if let Some(merged) = &mut merged {
        let differing = release.shapes().filter(|&it| differs_in(it, settled));
        differing.for_each(|shape| take_corrections(shape, release, merged, settled));
        merged.solve();
    }
    let others = Vec::from_iter(merged.iter().chain([settled]));
    let changed =
        shapes_of(release, part).into_iter().filter(|&it| others.iter().all(|other| differs_in(it, other)));
    let is_added = |it: &ShapeView| {
        release.shape_with(it.id()).is_none()
            && others.iter().all(|other| other.shape_with(it.id()).is_some())
    };
    let ids = BTreeSet::from_iter(changed.map(|it| it.name().to_string()));
    (ids.into_iter().collect(), shapes_of(settled, part).into_iter().filter(is_added).count())
}

fn shapes_of<'a>(layout: &'a Layout, part: Option<&Query>) -> Vec<ShapeView<'a>> {
    part.map_or_else(|| layout.shapes().collect(), |part| part.on_papers(layout))
}

/// A returning edit may have moved a shape by a tie that was removed later, and then only its settled keep shows that.
fn take_corrections(shape: ShapeView, release: &Layout, merged: &mut Layout, settled: &Layout) {
    let Some(now) = settled.shape_with(shape.id()) else { return };
    let is_not_later = |slot: &Slot| {
        slot.version.writer_number() == Priority::MAX_WRITER || slot.version.time() <= release.latest_time()
    };
    for attribute in now.attributes() {
        if let Some(slot) = settled.raw().slot(attribute.attr()).filter(is_not_later)
            && let Some(attr) = merged.raw_mut().attr_for_slot(shape.id(), attribute.field())
        {
            merged.raw_mut().set_slot(attr, Some(&slot));
        }
    }
}
