//! Reading every attribute of many shapes, a block of slots at a time.

use loft_solver::{Attr, BLOCK_SLOTS, Column, Entry};

use crate::field::RECORDED_RANKS;
use crate::{Layout, Priority};

/// An attribute, with its write.
#[derive(Clone, Copy)]
pub(crate) struct Held {
    /// `None` for a standard one.
    pub column: Option<Column>,
    pub is_text: bool,
    /// Without one, it has no keep slot, and shows its write.
    pub cell: Option<Attr>,
    pub raw: i64,
    pub priority: Priority,
}

impl Layout {
    /// Visits the further attributes of some shapes in no set order, each with its shape's place in that list.
    #[inline]
    pub(crate) fn visit_further(&self, shapes: &[u32], mut visit: impl FnMut(usize, Entry)) {
        let (mut positions, mut next) = ([0; BLOCK_SLOTS], 0..);
        for run in shapes.chunk_by(|one, other| one / u64::BITS == other / u64::BITS) {
            let mut among = 0;
            for (place, position) in run.iter().map(|&shape| shape as usize % BLOCK_SLOTS).zip(&mut next) {
                positions[place] = position;
                among |= 1 << place;
            }
            self.solver.columns().visit(
                run[0] / u64::BITS,
                among,
                |_| true,
                #[inline(always)]
                |entry| visit(positions[entry.place], entry),
            );
        }
    }

    #[inline(always)]
    pub(crate) fn write_of(&self, entry: Entry) -> (i64, Priority) {
        match entry.moved {
            Some(attr) => self.solver.written(attr),
            None => (entry.value(), entry.priority()),
        }
    }

    /// Those of the recorded ranks, as far as any shape has had one.
    pub(crate) fn rank_columns(&self) -> [Option<Column>; 3] {
        RECORDED_RANKS.map(|name| self.shapes.further_slot(name, false).map(|it| Column::new(it, false)))
    }

    /// Visits some shapes in order, each with its attributes in the order of [`attrs`](Self::attrs). It leaves out the
    /// recorded ranks, so that a stored layout has the same digest once a server has given it those.
    pub(crate) fn visit_rows(&self, shapes: &[u32], mut visit: impl FnMut(u32, &[Held])) {
        let mut rows = vec![Vec::new(); shapes.len().min(BLOCK_SLOTS)];
        let ranks = self.rank_columns();
        for shapes in shapes.chunks(BLOCK_SLOTS) {
            for (&shape, row) in shapes.iter().zip(&mut rows) {
                row.clear();
                row.extend(self.shapes.standard_attrs(shape).map(|(field, attr)| {
                    let (raw, priority) = self.solver.written(attr);
                    Held { column: None, is_text: field.is_text(), cell: Some(attr), raw, priority }
                }));
            }
            self.visit_further(shapes, |position, entry @ Entry { column, moved: cell, .. }| {
                if ranks.contains(&Some(column)) {
                    return;
                }
                let (raw, priority) = self.write_of(entry);
                rows[position].push(Held {
                    column: Some(column),
                    is_text: column.is_text(),
                    cell,
                    raw,
                    priority,
                });
            });
            for (&shape, row) in shapes.iter().zip(&mut rows) {
                if !self.solver.columns().visits_in_order(shape / u64::BITS) {
                    row.sort_by_key(|held| held.column.map(|column| self.shapes.field(column)));
                }
                visit(shape, row);
            }
        }
    }
}
