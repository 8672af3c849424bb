//! What a site's return changes of a release that was made without it.

use std::collections::BTreeSet;

use loft_layout::raw::Slot;
use loft_layout::{Id, Layout, Priority, ShapeView};
use loft_query::Query;

use crate::compare::differing;

/// The ids of a release's shapes that returning edits have changed, tied otherwise, deleted or taken out of its part, and how
/// many shapes they have brought into that.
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
    let own = ids_in(release, part);
    let others = Vec::from_iter(merged.iter().chain([settled]).map(|other| (other, ids_in(other, part))));
    let is_changed = |&shape: &ShapeView| {
        others.iter().all(|(other, ids)| {
            let now = other.shape_with(shape.id()).filter(|_| ids.contains(&shape.id()));
            now.is_none_or(|now| differs_in(shape, other) || !has_same_ties(shape, now))
        })
    };
    let changed = own.iter().filter_map(|&id| release.shape_with(id)).filter(is_changed);
    let added = others[0].1.difference(&own).filter(|id| others.iter().all(|(_, ids)| ids.contains(id)));
    (BTreeSet::from_iter(changed.map(|it| it.name().to_string())).into_iter().collect(), added.count())
}

fn ids_in(layout: &Layout, part: Option<&Query>) -> BTreeSet<Id> {
    let shapes = part.map_or_else(|| layout.shapes().collect(), |part| part.on_papers(layout));
    shapes.iter().map(ShapeView::id).collect()
}

/// Whether they have the same constraints and checks, which may have been stated again.
fn has_same_ties(old: ShapeView, new: ShapeView) -> bool {
    let ids = |shape: ShapeView| {
        BTreeSet::from_iter(shape.constraints().map(|it| it.id()).chain(shape.checks().map(|it| it.id())))
    };
    let texts = |shape: ShapeView| {
        BTreeSet::from_iter(shape.constraints().map(|it| it.eq()).chain(shape.checks().map(|it| it.rule())))
    };
    ids(old) == ids(new) || texts(old) == texts(new)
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
