//! Shapes and constraints as plain data, to carry them to another layout or to put them back.

use std::sync::Arc;

use loft_solver::{Attr, Con};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::keeps::Slot;
use crate::{Field, Id, Layout, Priority, Template, Value};

/// An attribute's write and keep slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttrRecord {
    /// Which attribute.
    pub field: Field,
    /// The value of its write.
    pub written: Value,
    /// The priority of that.
    pub priority: Priority,
    /// Its keep slot, if that was ever set.
    pub slot: Option<Slot>,
}

/// A shape with its attributes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShapeRecord {
    /// Its identity.
    pub id: Id,
    /// The id that it was given.
    pub name: String,
    kind: String,
    attrs: Vec<AttrRecord>,
}

/// A constraint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConstraintRecord {
    /// Its identity.
    pub id: Id,
    /// The id that it was given.
    pub name: String,
    pub(crate) template: Arc<Template>,
    /// The shapes that it names.
    pub shapes: SmallVec<[Id; 2]>,
    pub(crate) gap: i64,
}

/// About how large a constraint or a check is when it is written out.
#[derive(Clone, Copy)]
pub struct Bulk {
    /// With its shapes' ids and identities.
    pub bytes: usize,
    /// How many shapes it names.
    pub shapes: usize,
}

impl Bulk {
    fn of(name: &str, template: &Template, shapes: usize) -> Self {
        const BYTES_A_SHAPE: usize = 60;
        Self { bytes: name.len() + template.size_bytes() + BYTES_A_SHAPE * shapes, shapes }
    }
}

impl ConstraintRecord {
    /// How large it is.
    pub fn bulk(&self) -> Bulk {
        Bulk::of(&self.name, &self.template, self.shapes.len())
    }
}

impl crate::raw::CheckRecord {
    /// How large it is.
    pub fn bulk(&self) -> Bulk {
        Bulk::of(&self.name, &self.compiled.template, self.shapes.len())
    }
}

/// Each field comes with the length of the text that is written to it.
fn shape_bytes<'a>(name: &str, kind: &str, fields: impl Iterator<Item = (&'a Field, usize)>) -> usize {
    const BYTES_AN_ATTRIBUTE: usize = 24;
    name.len() + kind.len() + fields.map(|it| BYTES_AN_ATTRIBUTE + it.0.name().len() + it.1).sum::<usize>()
}

impl ShapeRecord {
    /// About how large it is when it is stored.
    pub fn size_bytes(&self) -> usize {
        let text = |it: &AttrRecord| if let Value::Text(text) = &it.written { text.len() } else { 0 };
        shape_bytes(&self.name, &self.kind, self.attrs.iter().map(|it| (&it.field, text(it))))
    }

    /// The identity of the first of its line.
    pub fn origin(&self) -> Id {
        let origin = self.attrs.iter().find_map(|it| match &it.written {
            Value::Text(origin) if it.field.is_origin() => crate::parse_identity(origin),
            _ => None,
        });
        origin.unwrap_or(self.id)
    }

    /// The same with no keep slots.
    pub fn without_slots(&self) -> Self {
        let mut record = self.clone();
        record.attrs.iter_mut().for_each(|attr| attr.slot = None);
        record
    }
}

impl Layout {
    pub(crate) fn attr_record(&self, field: &Field, attr: Attr) -> AttrRecord {
        let (raw, priority) = self.solver.written(attr);
        AttrRecord { field: field.clone(), written: self.typed(attr, raw), priority, slot: self.slot(attr) }
    }

    pub(crate) fn shape_record(&self, shape: u32) -> ShapeRecord {
        ShapeRecord {
            id: self.shapes.id(shape),
            name: self.shapes.given_name(shape).to_owned(),
            kind: self.shapes.kind(shape).to_owned(),
            attrs: self.attrs(shape).map(|(field, attr)| self.attr_record(field, attr)).collect(),
        }
    }

    pub(crate) fn shape_bytes(&self, shape: u32) -> usize {
        let text_bytes = |attr| match self.solver.written(attr).0 {
            loft_solver::ERROR | loft_solver::ABSENT => 0,
            raw => self.solver.texts.get(raw).map_or(0, str::len),
        };
        let fields = self
            .attrs(shape)
            .map(|(field, attr)| (field, if field.is_text() { text_bytes(attr) } else { 0 }));
        shape_bytes(self.shapes.given_name(shape), self.shapes.kind(shape), fields)
    }

    pub(crate) fn constraint_bulk(&self, con: Con) -> Bulk {
        let relation = self.solver.equation(con).0;
        Bulk::of(
            self.constraints.given_name(con.0),
            self.forms.template(relation),
            self.forms.form(relation).shapes,
        )
    }

    pub(crate) fn constraint_record(&self, con: Con) -> ConstraintRecord {
        let (relation, gap) = self.solver.equation(con);
        ConstraintRecord {
            id: self.solver.priority(con),
            name: self.constraints.given_name(con.0).to_owned(),
            template: self.forms.template(relation).clone(),
            shapes: self.shapes_of(con).map(|shape| self.shapes.id(shape)).collect(),
            gap,
        }
    }

    /// Adds the shape if it is absent, and takes each write and keep slot that outranks the one held.
    pub(crate) fn merge_shape(&mut self, record: &ShapeRecord) {
        let values = record.attrs.iter().map(|attr| &attr.written);
        let found = self.shapes.find(record.id);
        let shape = found.unwrap_or_else(|| self.create_shape(record.id, &record.name, &record.kind, values));
        for AttrRecord { field, written, priority, slot } in &record.attrs {
            self.merge_write(shape, field, written, *priority);
            if let Some(slot) = slot
                && let Some(attr) = self.attr(shape, field)
            {
                self.merge_slot(attr, slot);
            }
        }
    }

    /// Adds an absent constraint. `None` if a shape that it names is absent too.
    pub(crate) fn insert_constraint(&mut self, record: &ConstraintRecord) -> Option<Con> {
        let shapes: SmallVec<[u32; 4]> =
            record.shapes.iter().map(|&id| self.shapes.find(id)).collect::<Option<_>>()?;
        let relation = self.forms.acquire(&mut self.solver, &record.template).ok()?;
        let con = self.add_constraint(record.id, &record.name, relation, &shapes, record.gap);
        self.forms.release(&mut self.solver, relation);
        con
    }
}
