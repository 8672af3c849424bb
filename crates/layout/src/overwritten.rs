//! Which relations' constraints may compute an attribute that has been written since its shape was made. Only such a write can be
//! lost, so an author need look at no other relation. The list is drawn up when it is first asked for, and kept up from then on.

use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;
use loft_solver::{Attr, CellWrite, Con};

use crate::{Layout, Priority};

#[derive(Clone, Default)]
pub(crate) struct Overwritten {
    /// Every cell that a relation's constraint may compute, and some that one used to.
    cells: FixedBitSet,
    /// The slots of all such constraints, and perhaps of other relations'.
    slots: BTreeSet<u32>,
}

impl Layout {
    pub(crate) fn list_overwritten(&mut self) {
        if self.overwritten.is_none() && !self.enforcers.is_empty() {
            self.overwritten = Some(Box::default());
            Vec::from_iter(self.enforcers.iter().map(|it| Con(it.1)))
                .into_iter()
                .for_each(|it| self.note_enforcer(it));
        }
    }

    /// [List](Self::list_overwritten) them first.
    pub(crate) fn overwritten(&self) -> impl ExactSizeIterator<Item = Con> {
        self.overwritten.as_ref().map(|it| it.slots.iter()).unwrap_or_default().map(|&slot| Con(slot))
    }

    /// Takes in a relation's constraint.
    pub(crate) fn note_enforcer(&mut self, con: Con) {
        let Some(list) = &mut self.overwritten else { return };
        for attr in self.solver.terms(con).take(self.solver.adjustable(con)) {
            let (shape, write) = (self.shapes.id(self.solver.owner(attr)), self.solver.written(attr).1);
            list.cells.grow_and_insert(attr.index());
            if !(shape..shape.with_part(shape.part() + Priority::PARTS_PER_OP)).contains(&write) {
                list.slots.insert(con.0);
            }
        }
    }

    pub(crate) fn forget_enforcer(&mut self, con: Con) {
        self.overwritten.iter_mut().for_each(|list| _ = list.slots.remove(&con.0));
    }

    /// Takes in an attribute that is written.
    #[inline]
    pub(crate) fn note_written(&mut self, attr: Attr) {
        if let Some(list) = &mut self.overwritten
            && let Some(cell) = self.solver.cell(attr).filter(|it| list.cells.contains(it.index()))
        {
            let all = self.solver.constraints_at(cell).chain(self.waiting.at(cell));
            let enforces = |con: &Con| self.forms.relation_key(self.solver.equation(*con).0).is_some();
            list.slots.extend(all.filter(enforces).map(|it| it.0));
        }
    }

    /// Takes each of an edit's writes that outranks its attribute's. They must be in order of priority.
    pub(crate) fn merge_writes(&mut self, edit: Priority, writes: &[CellWrite]) {
        if self.overwritten.is_some() {
            writes.iter().for_each(|it| self.note_written(it.cell()));
        }
        self.solver.merge_writes(edit, writes);
    }
}
