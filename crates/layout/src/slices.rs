//! Digests of one slice of a layout, which are quick enough to take while people work.
//!
//! A slice is an equal share of the shapes, and one of the constraints, each a stretch of their order of identity. That
//! is mostly the order in which they lie in memory. A check is in the slices of the shapes that it names.

use std::ops::Range;

use loft_solver::Con;

use crate::Layout;
use crate::columns::Column;

/// How many slices a layout of up to about 250,000 shapes has.
pub const SLICES: u32 = 251;
/// Larger layouts have more, so that a slice takes no longer. All are prime, so that a copy which takes every few
/// comes to each.
const SLICE_COUNTS: [u32; 7] = [SLICES, 509, 1_021, 2_039, 4_093, 8_191, 16_381];
const MAX_SLICE_SHAPES: usize = 1_100;

fn slice_count(shapes: usize) -> u32 {
    let [smaller @ .., most] = SLICE_COUNTS;
    smaller.into_iter().find(|&count| shapes <= count as usize * MAX_SLICE_SHAPES).unwrap_or(most)
}

/// The places of a slice among `len`.
fn share(slice: u32, count: u32, len: usize) -> Range<usize> {
    let start = |slice: u32| (len as u64 * u64::from(slice) / u64::from(count)) as usize;
    start(slice % count)..start(slice % count + 1)
}

impl Layout {
    /// A BLAKE3 hash of the shapes, writes, keeps, constraints, checks and solved values in one slice, or else the
    /// whole [`digest`](Layout::digest). Past the last slice, the numbers start again from the first.
    pub fn digest_of(&self, slice: Option<u32>) -> [u8; 32] {
        let Some(slice) = slice else { return self.digest() };
        let (count, mut out) = (slice_count(self.shapes.len()), Column::default());
        let places = share(slice, count, self.shapes.len());
        for shape in self.shapes.registry.stretch(places, |slot| self.shapes.id(slot)) {
            out.put(&(self.shapes.id(shape), self.shapes.given_name(shape), self.shapes.kind(shape)));
            for (field, attr) in self.attrs(shape) {
                let (raw, priority) = self.solver.written(attr);
                let values = [raw, self.solver.value(attr)].map(|raw| self.typed(attr, raw));
                out.put(&(field, priority, values, self.slot(attr)));
            }
            for slot in self.checks.on(shape) {
                let check = self.checks.get(slot);
                out.put(&(check.id, self.checks.given_name(slot), &check.compiled.template, check.gap));
            }
        }
        let places = share(slice, count, self.constraints.len());
        for con in
            self.constraints.stretch(places, |slot| self.solver.priority(Con(slot))).into_iter().map(Con)
        {
            let (id, (relation, gap)) = (self.solver.priority(con), self.solver.equation(con));
            out.put(&(id, self.constraints.given_name(con.0), &**self.forms.template(relation), gap));
            out.put(&(self.is_unjudged(id), self.solver.is_active(con)));
            self.shapes_of(con).for_each(|shape| out.put(&self.shapes.id(shape)));
        }
        if !self.posts.is_empty() {
            out.put(&self.posts_version());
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

    #[test]
    fn every_place_is_in_one_slice() {
        for len in [0, 1, 250, 700_001] {
            assert!((0..SLICES).flat_map(|slice| share(slice, SLICES, len)).eq(0..len));
        }
    }
}
