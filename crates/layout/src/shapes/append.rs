//! Filling an empty layout with shapes, in order, without looking up a kind or a field for each.

use loft_solver::{Attr, Column};

use super::Shapes;
use crate::field::PIPE_KIND;
use crate::{Field, Id, Layout, Priority};

/// One use of a kind.
pub(crate) struct HeldKind {
    pub(super) slot: u32,
    pub(super) is_pipe: bool,
}

impl HeldKind {
    pub fn standard(&self) -> &'static [Field] {
        Field::of_pipe_or_box(self.is_pipe)
    }

    /// Whether a field is among the standard ones.
    pub fn has(&self, field: &Field) -> bool {
        field.standard_index(self.is_pipe).is_some()
    }
}

/// One use of a further field.
pub(crate) struct HeldField {
    slot: u32,
    pub field: Field,
}

impl Shapes {
    pub fn hold_kind(&mut self, kind: &str) -> HeldKind {
        HeldKind { slot: self.kinds.acquire(kind, || kind.into()), is_pipe: kind == PIPE_KIND }
    }

    pub fn hold_field(&mut self, field: Field) -> HeldField {
        HeldField { slot: self.fields.acquire(&field, || field.clone()), field }
    }

    pub fn release(&mut self, kinds: Vec<HeldKind>, fields: Vec<HeldField>) {
        kinds.into_iter().for_each(|kind| self.kinds.release(kind.slot));
        fields.into_iter().for_each(|field| self.fields.release(field.slot));
    }
}

impl Layout {
    /// Adds a shape whose id the registry has already. Returns its first attribute.
    #[inline]
    pub(crate) fn append_shape(&mut self, id: Id, kind: &HeldKind, values: &[(i64, bool)]) -> Attr {
        self.shapes.kinds.share(kind.slot, 1);
        let shape = self.insert_shape(id, kind, values);
        self.shapes.slab[shape].first
    }

    /// Gives the last shape an attribute that it lacks.
    #[inline]
    pub(crate) fn append_further(&mut self, field: &HeldField, raw: i64, priority: Priority) -> Attr {
        let shape = self.shapes.slab.slots() - 1;
        let column = Column::new(field.slot, field.field.is_text());
        self.shapes.fields.share(field.slot, 1);
        let write = self.first_write(shape, &field.field, raw, priority);
        self.solver.add_in_column(shape, column, write, |column| self.shapes.field(column))
    }
}
