//! Reading shapes by slot, fast enough to draw from.
//!
//! A slot is a small number that a shape keeps until it is deleted or the layout is loaded anew.

use loft_solver::{Attr, Mover, NONE};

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
        slot < self.shape_slots()
            && self.shapes.slab[slot].tag != NONE
            && !self.shapes.registry.hidden.contains(slot)
            && !self.shapes.registry.concealed.contains(slot)
    }

    /// A reader of outlines by slot, which also reads the further text attribute called `tag`.
    pub fn outlines<'a>(&'a self, tag: &str) -> impl Fn(u32) -> Option<Outline<'a>> + use<'a> {
        let attrs = self.outline_attrs(tag);
        move |slot| {
            let (first, bore, tag) = attrs(slot)?;
            let number = |index| self.solver.value(first.nth(index));
            Some(Outline {
                kind: self.shapes.kind(slot),
                numbers: [number(0), number(1), number(2), number(3)],
                bore: bore.map_or(0, |bore| self.solver.value(bore)),
                tag: tag.and_then(|tag| self.solver.texts.get(self.solver.value(tag))).unwrap_or(""),
            })
        }
    }

    /// A reader of what an outline's four numbers, its bore and its tag move with.
    pub fn outline_movers<'a>(&'a self, tag: &str) -> impl Fn(u32) -> [Option<Mover>; 6] + use<'a> {
        let attrs = self.outline_attrs(tag);
        move |slot| {
            let Some((first, bore, tag)) = attrs(slot) else { return [None; 6] };
            let [a, b, c, d] = [0, 1, 2, 3].map(|index| Some(first.nth(index)));
            [a, b, c, d, bore, tag].map(|attr| self.solver.mover(attr?))
        }
    }

    /// A reader of a shape's first attribute, its bore and its tag.
    fn outline_attrs<'a>(
        &'a self,
        tag: &str,
    ) -> impl Fn(u32) -> Option<(Attr, Option<Attr>, Option<Attr>)> + use<'a> {
        let shapes = &self.shapes;
        let tag = shapes.column(&Field::named(tag, true));
        let is_contested = tag.is_some_and(|tag| self.rival_column(tag).is_some());
        move |slot| {
            let shape = self.is_occupied(slot).then(|| &shapes.slab[slot])?;
            let tag = tag.and_then(|tag| self.solver.columns().find(slot, tag));
            let tag = tag.filter(|&tag| !is_contested || self.outranking(tag).is_none());
            Some((shape.first(), shape.is_pipe().then(|| shape.first().nth(4)), tag))
        }
    }
}
