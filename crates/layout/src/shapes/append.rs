//! Filling an empty layout with shapes, in order, without looking up a kind or a field for each.

use loft_solver::{Attr, Column, in_batches};

use super::Shapes;
use crate::field::PIPE_KIND;
use crate::unwritten::UNWRITTEN;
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

impl Shapes {
    pub fn hold_kind(&mut self, kind: &str) -> HeldKind {
        HeldKind { slot: self.kinds.acquire(kind, || kind.into()), is_pipe: kind == PIPE_KIND }
    }

    /// Lets them all be found by identity. Done together, the waits for memory overlap.
    pub fn register_appended(&mut self) {
        in_batches(0..self.slab.slots(), |shape| self.register(shape));
    }

    pub fn release(&mut self, kinds: Vec<HeldKind>) {
        kinds.into_iter().for_each(|kind| self.kinds.release(kind.slot));
    }
}

impl Layout {
    /// Adds a shape, but not to the registry. Returns its first attribute.
    #[inline]
    pub(crate) fn append_shape(&mut self, id: Id, kind: &HeldKind, values: &[(i64, bool)]) -> Attr {
        self.shapes.kinds.share(kind.slot, 1);
        let shape = self.insert_shape(id, kind, values);
        self.shapes.slab[shape].first
    }

    /// Gives a field that they lack to the shapes at some rising distances from the first slot of a block.
    pub(crate) fn append_column(
        &mut self,
        field: &Field,
        first: u32,
        positions: &[u32],
        mut writes: &mut [(i64, Priority)],
    ) {
        let column = Column::new(self.shapes.fields.acquire(field, || field.clone()), field.is_text());
        let is_origin = field.is_origin();
        for run in positions.chunk_by(|one, other| one / u64::BITS == other / u64::BITS) {
            let (own, mut present) = (writes.split_off_mut(..run.len()).expect("each has a write"), 0);
            for (position, write) in run.iter().zip(&mut *own) {
                present |= 1 << (position % u64::BITS);
                if is_origin || write.1 == UNWRITTEN {
                    *write = self.first_write(first + position, field, write.0, write.1);
                }
            }
            let places = ((first + run[0]) / u64::BITS, present);
            self.solver.fill_column(places, column, own, |column| self.shapes.field(column));
        }
        self.shapes.fields.share(column.number(), positions.len());
        self.shapes.fields.release(column.number());
    }
}
