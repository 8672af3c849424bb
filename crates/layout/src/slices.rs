//! Digests of one slice of a layout, which are quick enough to take while people work.
//!
//! Each shape is in one slice, by its identity, and each constraint or check is in the slices of the shapes that it names.

use fixedbitset::FixedBitSet;

use crate::columns::Column;
use crate::edit::PARTS_PER_OP;
use crate::{Id, Layout};

/// How many slices a layout of up to about 250,000 shapes has.
pub const SLICES: u32 = 251;
/// Larger layouts have more, so that a slice takes no longer. All are prime, so that no regular pattern in an import
/// favours some.
const SLICE_COUNTS: [u32; 7] = [SLICES, 509, 1_021, 2_039, 4_093, 8_191, 16_381];
const MAX_SLICE_SHAPES: usize = 1_100;

fn slice_count(shapes: usize) -> u32 {
    let [smaller @ .., most] = SLICE_COUNTS;
    smaller.into_iter().find(|&count| shapes <= count as usize * MAX_SLICE_SHAPES).unwrap_or(most)
}

fn is_in_slice(id: Id, slice: u32, count: u32) -> bool {
    (id.time() as u32).wrapping_add(id.part() / PARTS_PER_OP) % count == slice
}

impl Layout {
    /// A BLAKE3 hash of the shapes, writes, keeps, constraints, checks and solved values in one slice, or else the
    /// whole [`digest`](Layout::digest). Past the last slice, the numbers start again from the first.
    pub fn digest_of(&self, slice: Option<u32>) -> [u8; 32] {
        let Some(slice) = slice else { return self.digest() };
        let count = slice_count(self.shapes.len());
        let (slice, mut slots) = (slice % count, FixedBitSet::with_capacity(self.shapes.len()));
        // In order of slot, the identities are read from memory in one sweep.
        self.shapes.slots().for_each(|shape| slots.grow_and_insert(shape as usize));
        let shapes = slots.ones().map(|shape| (self.shapes.id(shape as u32), shape as u32));
        let mut shapes: Vec<_> = shapes.filter(|&(id, _)| is_in_slice(id, slice, count)).collect();
        shapes.sort_unstable();
        let mut out = Column::default();
        for (id, shape) in shapes {
            out.put(&(id, self.shapes.given_name(shape), self.shapes.kind(shape)));
            for (field, attr) in self.shapes.attrs(shape) {
                let (raw, priority) = self.solver.written(attr);
                let values = [raw, self.solver.value(attr)].map(|raw| self.typed(attr, raw));
                out.put(&(field, priority, values, self.slot(attr)));
            }
            for con in self.constraints_on(shape) {
                let (id, (relation, gap)) = (self.solver.priority(con), self.solver.equation(con));
                out.put(&(id, self.constraints.given_name(con.0), &**self.forms.template(relation), gap));
                out.put(&(self.is_unjudged(id), self.solver.is_active(con)));
            }
            for slot in self.checks.on(shape) {
                let check = self.checks.get(slot);
                out.put(&(check.id, self.checks.given_name(slot), &check.compiled.template, check.gap));
            }
        }
        blake3::hash(&out.bytes).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_of_a_larger_layout_is_no_larger() {
        assert_eq!([0, 250_000, 2_500_000, 10_000_000].map(slice_count), [251, 251, 4_093, 16_381]);
    }
}
