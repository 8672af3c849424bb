//! Fetching into the cache what some small edits are about to need. Each step is taken for all, so that their waits overlap.

use smallvec::SmallVec;

use crate::apply::FETCHED_OPS;
use crate::{Edit, Field, Id, Layout, Op};

/// With fewer writes, too few waits for memory overlap to pay for reading everything twice.
const FROM_WRITES: usize = 4;
/// What more would fetch does not stay in the cache.
const MOST_EDITS: usize = 256;
/// Of each edit. A step of a drag has no more, and a larger edit fetches for itself.
const MOST_OPS: usize = 8;

type List<T> = SmallVec<[T; 2 * FETCHED_OPS]>;

impl Layout {
    /// Makes it quicker to apply and solve some edits next, when the layout is not in the processor's cache.
    /// It changes nothing, and gains most for a few dozen edits.
    pub fn anticipate<'a>(&self, edits: impl Iterator<Item = &'a Edit>) {
        let (mut writers, mut ids, mut writes) =
            (List::new(), List::<Id>::new(), List::<(usize, &Field)>::new());
        for edit in edits.take(MOST_EDITS).filter(|edit| edit.ops.len() < MOST_OPS) {
            writers.push(edit.writer);
            for op in &edit.ops {
                let Op::Write { shape, field, .. } = op else { continue };
                let id = shape.resolve(edit.priority());
                if ids.last() != Some(&id) {
                    ids.push(id);
                }
                writes.push((ids.len() - 1, field));
            }
        }
        if writes.len() < FROM_WRITES {
            return;
        }
        std::hint::black_box(writers.iter().fold(0, |sum, &writer| sum ^ self.last_seq(writer)));
        self.shapes.fetch(ids.iter().copied());
        let shapes = List::from_iter(ids.iter().map(|&id| self.shapes.find(id)));
        let (mut cells, mut further) = (List::new(), List::new());
        for (shape, field) in writes.iter().filter_map(|&(nth, field)| Some((shapes[nth]?, field))) {
            match self.shapes.standard_attr(shape, field) {
                Some(cell) => cells.push(cell),
                None => further.extend(self.shapes.column(field).map(|column| (shape, column))),
            }
        }
        let columns = self.solver.columns();
        columns.fetch(further.iter().copied());
        cells.extend(
            further
                .iter()
                .filter_map(|&(shape, column)| columns.find(shape, column))
                .filter(|it| it.is_cell()),
        );
        self.solver.anticipate(&cells);
    }
}
