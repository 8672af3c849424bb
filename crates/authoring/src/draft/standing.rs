//! Writes that have gone through an equation, and still show. No source holds one, so each edit [names](super::naming) those that
//! it ends. One that ends unnamed is lost work, like any other write.

use loft_layout::{Field, Id, Layout, Priority};
use loft_solver::Attr;

use super::naming::nameable_write;
use crate::relations::links::body_of;

/// Such a write, with its attribute's shape and field.
pub(super) type Standing = (Priority, Id, Field);

/// Whether an attribute is one that the constraint of a relation may compute.
fn is_enforced(layout: &Layout, attr: Attr) -> bool {
    let (raw, solver) = (layout.raw(), layout.raw().solver());
    let adjusts = |con| solver.terms(con).take(solver.adjustable(con)).any(|it| it == attr);
    solver.constraints_at(attr).any(|con| raw.relation_key(con).is_some() && adjusts(con))
}

/// The attribute whose write stands for those to a locked one's body, if there is one.
pub(super) fn witness_of(layout: &Layout, attr: Attr) -> Option<Attr> {
    let body = layout.raw().enforcers().next().map(|_| body_of(layout, attr));
    body?.map(|it| it.0).find(|&it| is_enforced(layout, it))
}

fn shown_write(layout: &Layout, attr: Attr) -> Option<Priority> {
    let solver = layout.raw().solver();
    let (value, write) = solver.written(attr);
    (value == solver.value(attr) && solver.is_locked(attr)).then(|| nameable_write(layout, attr, write))?
}

/// Whether a write of an attribute of a solved layout is one.
pub(super) fn stands(layout: &Layout, write: Priority, attr: Attr) -> bool {
    layout.has_relations() && shown_write(layout, attr) == Some(write) && is_enforced(layout, attr)
}

/// All those of a solved layout.
pub(super) fn all_standing(layout: &Layout) -> Vec<Standing> {
    let (raw, solver) = (layout.raw(), layout.raw().solver());
    let adjusted = raw.enforcers().flat_map(|con| solver.terms(con).take(solver.adjustable(con)));
    let standing = |attr| {
        let (write, (shape, field)) = (shown_write(layout, attr)?, raw.place(attr));
        Some((write, raw.shape_id(shape), field.clone()))
    };
    adjusted.filter_map(standing).collect()
}
