//! All the ways in which one layout differs from an edited clone of it.

use std::collections::{BTreeMap, BTreeSet};

use loft_layout::{Field, Id, Layout, Piece, Priority, ShapeView};
use rustc_hash::FxHashMap;

use crate::between::values;
use crate::names::{is_outranked, named_value};
use crate::{Deed, Did, attribute_of, pieces_of, ties_on, value_of};

/// One thing that a plan would do. A shape is as it is now, unless it would come.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// A value would change, by a ripple too, or would go with its shape.
    Value(ShapeView<'a>, &'a Field),
    /// A shape would go.
    Deletion(ShapeView<'a>),
    /// One would come.
    Creation(ShapeView<'a>),
    /// A constraint or a check would go, with its shape too.
    Untying(Id, &'a Piece),
    /// One would come.
    Tying(&'a Piece),
}

impl Change<'_> {
    /// The writes and definitions that it would override.
    pub fn edits(&self) -> Vec<Priority> {
        match *self {
            Self::Value(shape, field) => {
                attribute_of(shape, field).iter().flat_map(|it| it.ties().chain([it.written()])).collect()
            }
            Self::Deletion(shape) => {
                shape.attributes().map(|it| it.written()).chain(ties_on(shape)).collect()
            }
            Self::Untying(tie, _) => vec![tie],
            Self::Creation(_) | Self::Tying(_) => Vec::new(),
        }
    }
}

/// The shapes that go, then those that come, and then those that have other values. Every shape is compared.
pub(crate) fn deeds(now: &Layout, after: &Layout) -> Vec<Deed> {
    let new = Vec::from_iter(after.shapes().filter(|it| now.shape_with(it.id()).is_none()));
    let mut successors = FxHashMap::from_iter(new.iter().rev().map(|&it| (it.origin(), it)));
    let (mut deeds, mut altered, mut remade) = (Vec::new(), Vec::new(), BTreeSet::new());
    for old in now.shapes() {
        let successor = || successors.remove(&old.origin()).inspect(|it| _ = remade.insert(it.id()));
        match after.shape_with(old.id()).or_else(successor) {
            Some(new) => altered.extend(alteration(old, new)),
            None => deeds.push(Deed::whole(old, Did::Delete)),
        }
    }
    let created = new.into_iter().filter(|it| !remade.contains(&it.id()));
    deeds.extend(created.map(|it| Deed::whole(it, Did::Create)).chain(altered));
    deeds
}

fn alteration(old: ShapeView, new: ShapeView) -> Option<Deed> {
    if values(old).eq(values(new)) {
        return None;
    }
    let fields = BTreeSet::from_iter(old.attributes().chain(new.attributes()).map(|it| it.field()));
    let both = |field: &Field| match [old, new].map(|it| is_outranked(it, field)) {
        [true, true] => [old, new].map(|it| value_of(it, field)),
        _ => [old, new].map(|it| named_value(it, field)),
    };
    let values = fields.into_iter().map(|field| (field.clone(), both(field)));
    let values = Vec::from_iter(values.filter(|(_, [was, is])| was != is));
    (!values.is_empty()).then(|| Deed {
        shape: old.name().into(),
        handle: old.handle(),
        did: Did::Alter,
        values,
    })
}

/// The constraints and checks that a layout shows, and that another lacks.
pub(crate) fn ties_only_in(layout: &Layout, other: &Layout) -> BTreeMap<Id, Piece> {
    let raw = layout.raw();
    let constraints =
        raw.constraints().map(|it| raw.constraint_id(it)).filter(|&id| !other.has_constraint(id));
    let checks = layout.checks().map(|it| it.id()).filter(|&id| other.check_with(id).is_none());
    pieces_of(layout, constraints.chain(checks).filter(|&id| !layout.is_hidden(id)))
}
