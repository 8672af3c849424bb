//! Writes that the trailing copy has taken and not yet given to the solver.
//!
//! Writes commute with every other op, and only a removal reads values: those of its own group, and so of the
//! groups upstream of that. All other writes can wait for the end of the cut, and by then most are outranked. So a
//! drag elsewhere in the layout is not solved again for each removal.

use loft_layout::{Field, Id, Layout, Priority, Value};
use loft_solver::{Attr, Con};
use rustc_hash::FxHashMap;

use crate::upstream::{Basins, Upstream};

const MAX_WAITING_WRITES: usize = 1_000;
/// After so many removals, solving for all the writes costs less than looking upstream of each further one.
const MAX_SEARCHES: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Deferred {
    /// The highest write of a number to each attribute. It is empty between cuts.
    writes: FxHashMap<Attr, (Priority, i64)>,
    /// How often it has looked upstream since it was last emptied.
    searches: usize,
    pub basins: Basins,
}

impl Deferred {
    /// Takes a write, unless it is of a text, adds an attribute, or is only data. Returns whether it did.
    pub fn take(
        &mut self,
        layout: &mut Layout,
        shape: Id,
        field: &Field,
        value: &Value,
        priority: Priority,
    ) -> bool {
        let can_wait = |attr: &Attr| {
            attr.is_cell()
                && !field.is_text()
                && !layout.raw().is_unwritten(*attr)
                && layout.raw().rival(*attr).is_none()
        };
        let Some(attr) = layout.raw().attr_of(shape, field).filter(can_wait) else { return false };
        let write = (priority, layout.raw_mut().raw_value(field, value));
        self.writes.entry(attr).and_modify(|held| *held = write.max(*held)).or_insert(write);
        true
    }

    /// An attribute's write, whether or not that is waiting.
    pub fn written(&self, layout: &Layout, attr: Attr) -> (i64, Priority) {
        let made = layout.raw().solver().written(attr);
        self.writes.get(&attr).filter(|it| it.0 > made.1).map_or(made, |&(priority, raw)| (raw, priority))
    }

    /// Forgets the writes to a shape that is about to be deleted.
    pub fn forget(&mut self, layout: &Layout, shape: u32) {
        for attr in layout.raw().cells(shape) {
            self.writes.remove(&attr);
            self.basins.forget(attr);
        }
    }

    /// Makes every write that can decide what a constraint computes, or the value of that.
    pub fn make_for(&mut self, layout: &mut Layout, con: Con) {
        self.searches += 1;
        if self.writes.is_empty() || self.searches > MAX_SEARCHES {
            return self.make_all(layout);
        }
        let Upstream { attrs, basins } = self.basins.upstream(layout, con);
        for attr in attrs {
            self.writes.remove(&attr).into_iter().for_each(|write| make(layout, attr, write));
        }
        for basin in basins {
            let writes = self.writes.extract_if(|attr, _| basin.contains(attr.index()));
            writes.for_each(|(attr, write)| make(layout, attr, write));
        }
    }

    /// Makes every write that can decide one of a shape's values.
    pub fn make_for_shape(&mut self, layout: &mut Layout, shape: u32) {
        layout.raw().constraints_on(shape).into_iter().for_each(|con| self.make_for(layout, con));
        for attr in Vec::from_iter(layout.raw().cells(shape)) {
            self.writes.remove(&attr).into_iter().for_each(|write| make(layout, attr, write));
        }
    }

    /// Makes every write that can decide whether some attributes are sources.
    pub fn make_for_attrs(&mut self, layout: &mut Layout, attrs: &[Attr]) {
        for &attr in attrs {
            let ties = Vec::from_iter(layout.raw().solver().constraints_at(attr));
            ties.into_iter().for_each(|con| self.make_for(layout, con));
            self.writes.remove(&attr).into_iter().for_each(|write| make(layout, attr, write));
        }
    }

    /// Makes every write if so many wait that looking through them costs more.
    pub fn shorten(&mut self, layout: &mut Layout) {
        if self.writes.len() > MAX_WAITING_WRITES {
            self.make_all(layout);
        }
    }

    pub fn make_all(&mut self, layout: &mut Layout) {
        self.searches = 0;
        std::mem::take(&mut self.writes).into_iter().for_each(|(attr, write)| make(layout, attr, write));
    }
}

fn make(layout: &mut Layout, attr: Attr, (priority, raw): (Priority, i64)) {
    if priority > layout.raw().solver().written(attr).1 {
        layout.raw_mut().set_write(attr, raw, priority);
    }
}
