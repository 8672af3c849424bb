//! Filling an empty layout with shapes, in order, without looking up a kind or a field for each.

use loft_solver::{Attr, Column, in_batches};

use super::Shapes;
use super::shared::Shared;
use crate::field::PIPE_KIND;
use crate::{Field, Id};

/// A copy of the further fields, for other threads.
pub(crate) struct Fields(Shared<Field>);

impl Fields {
    pub fn column(&self, field: &Field) -> Option<Column> {
        self.0.find(field).map(|slot| Column::new(slot, field.is_text()))
    }

    pub fn field(&self, column: Column) -> &Field {
        &self.0.slab[column.number()].0
    }
}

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

impl Shapes {
    pub fn hold_kind(&mut self, kind: &str) -> HeldKind {
        HeldKind { slot: self.kinds.acquire(kind, || kind.into()), is_pipe: kind == PIPE_KIND }
    }

    /// Takes so many uses of a further field.
    pub fn hold_field(&mut self, (field, uses): (Field, usize)) {
        let slot = self.fields.acquire(&field, || field.clone());
        self.fields.share(slot, uses - 1);
    }

    pub fn fields(&self) -> Fields {
        Fields(self.fields.clone())
    }

    /// Adds a shape, given its first attribute, but not to the registry.
    #[inline]
    pub fn append(&mut self, id: Id, kind: &HeldKind, first: Attr) {
        self.kinds.share(kind.slot, 1);
        self.insert(id, kind, first);
    }

    /// Lets them all be found by identity. Done together, the waits for memory overlap.
    pub fn register_appended(&mut self) {
        in_batches(0..self.slab.slots(), |shape| self.register(shape));
    }

    pub fn release(&mut self, kinds: Vec<HeldKind>) {
        kinds.into_iter().for_each(|kind| self.kinds.release(kind.slot));
    }
}
