//! Where ties have come and gone in the cut in hand. A drag's frames on either side of that move different shapes, so one row
//! cannot stand for both.

use loft_layout::{Id, Layout, Priority};
use loft_solver::Attr;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::upstream::followers;

/// A write that may move more attributes is taken to reach every tie, which costs only a row.
const MOST_ATTRIBUTES: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Retied {
    /// The last edit that tied or untied each shape.
    shapes: FxHashMap<Id, Priority>,
    last: Priority,
}

impl Retied {
    pub fn note(&mut self, edit: Priority, shapes: impl Iterator<Item = Id>) {
        for shape in shapes {
            self.last = self.last.max(edit);
            self.shapes.insert(shape, self.last);
        }
    }

    /// Whether writes to some attributes may reach a tie that has come or gone since an earlier write.
    pub fn is_reached(&self, layout: &Layout, from: impl Iterator<Item = Attr>, since: Priority) -> bool {
        if self.last < since {
            return false;
        }
        let (raw, mut stack) = (layout.raw(), Vec::from_iter(from));
        let mut reached = FxHashSet::from_iter(stack.iter().copied());
        while let Some(attr) = stack.pop() {
            let retied = self.shapes.get(&raw.shape_id(raw.solver().owner(attr)));
            if retied > Some(&since) || reached.len() > MOST_ATTRIBUTES {
                return true;
            }
            stack.extend(followers(layout, attr).filter(|&it| reached.insert(it)).take(MOST_ATTRIBUTES));
        }
        false
    }
}
