//! What a step displaced, so that the layout can be taken back to before it.
//!
//! Writes, shapes and constraints do not depend on order, so what is noted of them stays true whatever comes late.
//! Keeps do. When a step is replayed and they come out differently, a later chapter replaces its *track*.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::{Attr, Con, Rank};
use serde::{Deserialize, Serialize};

use crate::records::{ConstraintRecord, ShapeRecord};
use crate::unwritten::UNWRITTEN;
use crate::{Field, Id, Layout, Op, Priority, Value};

/// An attribute: its shape's identity and its field.
pub(super) type Place = (Id, Field);
pub(super) type Kept = Option<(Rank, Value)>;
/// The keeps that a step changed, as they were before it.
pub(super) type Track = BTreeMap<Place, Kept>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Notes {
    /// The write that each written attribute had before the step.
    pub writes: BTreeMap<Place, (Priority, Value)>,
    /// The shapes and constraints that it ended.
    pub shapes: Vec<ShapeRecord>,
    pub constraints: Vec<ConstraintRecord>,
    /// The shapes that those constraints name, and any definition that came after a shape of its own was deleted.
    pub freed: BTreeSet<Id>,
    /// The definitions in its edits that were rejected.
    pub rejected: Vec<Id>,
    /// By the number of the chapter that each is for.
    pub tracks: Vec<(u64, Track)>,
}

impl Notes {
    /// Notes what an op is about to displace.
    pub fn before(&mut self, layout: &Layout, edit: Priority, op: &Op) {
        match op {
            Op::Write { shape, field, .. } => {
                let shape = shape.resolve(edit);
                self.writes.entry((shape, field.clone())).or_insert_with(|| {
                    let held = layout.attr_of(shape, field).map(|attr| layout.attr_record(field, attr));
                    held.map_or((UNWRITTEN, Value::empty(field)), |held| (held.priority, held.written))
                });
            }
            Op::Define { shapes, .. } => {
                let named = shapes.iter().map(|shape| shape.resolve(edit));
                if named.clone().any(|shape| layout.shapes.find(shape).is_none()) {
                    self.freed.extend(named);
                }
            }
            Op::Remove { constraint, .. } => {
                layout
                    .find_constraint(constraint.resolve(edit))
                    .into_iter()
                    .for_each(|con| self.end(layout, con));
            }
            Op::Delete { shape } => {
                if let Some(shape) = layout.shapes.find(shape.resolve(edit)) {
                    layout.constraints_on(shape).into_iter().for_each(|con| self.end(layout, con));
                    self.shapes.push(layout.shape_record(shape));
                }
            }
            _ => {}
        }
    }

    fn end(&mut self, layout: &Layout, con: Con) {
        self.freed.extend(layout.shapes_of(con).map(|shape| layout.shapes.id(shape)));
        self.constraints.push(layout.constraint_record(con));
    }
}

impl Layout {
    pub(super) fn kept(&self, (shape, field): &Place) -> Kept {
        self.slot(self.attr_of(*shape, field)?)?.keep
    }

    pub(super) fn place_of(&self, attr: Attr) -> Place {
        let (shape, field) = self.place(attr);
        (self.shapes.id(shape), field.clone())
    }
}
