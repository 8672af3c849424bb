//! Two people who mend one breach at once make the same things. One mending is rejected, and nobody has lost anything.

use std::collections::BTreeSet;

use loft_authoring::Refitter;
use loft_layout::{Handle, Id, Layout, ShapeView};
use loft_settlement::lost::{Entry, Thing, Work, holder};

/// Whether an entry is only for a second making of something that a freeze has back.
pub(crate) fn is_mended(entry: &Entry, layout: &Layout) -> bool {
    match &entry.work {
        Work::Rejected { rejection, piece } if rejection.freeze.is_some() => {
            let has_returned =
                |it: &Handle| it.shape != it.origin && it.shape.with_part(0) == entry.id.with_part(0);
            let mut returned = piece.shapes().iter().map(|it| it.1).filter(has_returned);
            returned.any(|it| is_spare(layout, it)) || Refitter::new(layout).has_tie(piece)
        }
        Work::Renamed { thing, from, .. } => holder(layout, *thing, from).is_some_and(|holder| {
            let [own, other] = [entry.id, holder].map(|id| shapes_of(layout, *thing, id));
            let lines = |shapes: &[ShapeView]| BTreeSet::from_iter(shapes.iter().map(|it| it.origin()));
            let has_frozen_return = |(id, shapes): (Id, &Vec<ShapeView>)| {
                shapes.iter().any(|it| {
                    it.is_frozen() && it.id() != it.origin() && it.id().with_part(0) == id.with_part(0)
                })
            };
            lines(&own) == lines(&other)
                && [(entry.id, &own), (holder, &other)].into_iter().any(has_frozen_return)
        }),
        _ => false,
    }
}

/// Whether a shape that was brought back has gone again, or another of its line is frozen in its place.
fn is_spare(layout: &Layout, handle: Handle) -> bool {
    let mut line = layout.shape_of_origin(handle.origin).into_iter().chain(layout.doubles());
    layout.shape_with(handle.shape).is_none_or(|shape| {
        !shape.is_frozen() && line.any(|it| it.origin() == handle.origin && it.is_frozen())
    })
}

/// A shape itself, or those of a tie.
fn shapes_of(layout: &Layout, thing: Thing, id: Id) -> Vec<ShapeView<'_>> {
    match thing {
        Thing::Shape => layout.shape_with(id).into_iter().collect(),
        Thing::Constraint => layout.constraint_with(id).into_iter().flat_map(|it| it.shapes()).collect(),
        Thing::Check => layout.check_with(id).into_iter().flat_map(|it| it.shapes()).collect(),
    }
}
