//! Reading shapes by slot, fast enough to draw from.
//!
//! A slot is a small number that a shape keeps until it is deleted or the layout is loaded anew.

use loft_solver::NONE;

use crate::{Field, Layout};

/// What it takes to draw a shape. Numbers are raw: one that is out of range shows as an error.
#[derive(Clone, Copy, Debug)]
pub struct Outline<'a> {
    /// Its kind.
    pub kind: &'a str,
    /// `x`, `y`, `w` and `h`, or a pipe's `x1`, `y1`, `x2` and `y2`.
    pub numbers: [i64; 4],
    /// A pipe's bore, or else 0.
    pub bore: i64,
    /// The further text attribute that was asked for, or nothing.
    pub tag: &'a str,
}

impl Layout {
    /// One more than the highest slot that a shape can be in.
    pub fn shape_slots(&self) -> u32 {
        self.shapes.slab.slots()
    }

    #[inline]
    pub(crate) fn is_occupied(&self, slot: u32) -> bool {
        slot < self.shape_slots() && self.shapes.slab[slot].tag != NONE
    }

    /// The first two numbers of a slot's outline, which are much quicker to read than all of it.
    #[inline]
    pub fn corner(&self, slot: u32) -> Option<[i64; 2]> {
        let first = self.is_occupied(slot).then(|| self.shapes.slab[slot].first)?;
        Some([0, 1].map(|index| self.solver.value(first.nth(index))))
    }

    /// A reader of outlines by slot, which also reads the further text attribute called `tag`.
    pub fn outlines<'a>(&'a self, tag: &str) -> impl Fn(u32) -> Option<Outline<'a>> + use<'a> {
        let shapes = &self.shapes;
        let tag = shapes.fields.find(&Field::named(tag, true));
        move |slot| {
            let shape = self.is_occupied(slot).then(|| &shapes.slab[slot])?;
            let number = |index| self.solver.value(shape.first.nth(index));
            let mut further = shapes.further_slots(slot).map(|slot| &shapes.further[slot]);
            let tag = further.find(|further| Some(further.field) == tag);
            Some(Outline {
                kind: shapes.kind(slot),
                numbers: [number(0), number(1), number(2), number(3)],
                bore: if shape.is_pipe() { number(4) } else { 0 },
                tag: tag.and_then(|tag| self.solver.texts.get(self.solver.value(tag.attr))).unwrap_or(""),
            })
        }
    }
}
