//! Ridding a settled layout of all that it holds and does not show, before it starts a new life among other people.

use loft_solver::{ABSENT, Attr, ERROR};

use crate::{Layout, Value};

impl Layout {
    /// Forgets posts, rejections, hidden imports, and the values of wishes that lost. Priorities stay, so the same shapes lead.
    pub fn forget_unshown(&mut self) {
        self.clear_posts();
        self.rejections.clear();
        let (raw, curtains) = (self.raw(), self.curtains());
        let shapes = raw.hidden_shapes().map(|shape| raw.shape_id(shape));
        let shapes = Vec::from_iter(shapes.filter(|&id| curtains.iter().any(|it| it.covers(id))));
        for check in Vec::from_iter(raw.hidden_checks().map(|check| raw.check_id(check))) {
            self.remove_check(check);
        }
        shapes.into_iter().for_each(|shape| self.delete(shape));
        self.solve();
        let outranked = |shape| {
            let further = self.further_attrs(shape).map(|(_, attr)| attr);
            further.filter(|&attr| !attr.is_cell() && self.outranking(attr).is_some())
        };
        let cells = self.shapes.in_order().into_iter().flat_map(|it| self.cells(it).chain(outranked(it)));
        let shown = cells.map(|attr| match self.is_absent(attr) {
            true => (attr, Value::Absent),
            false => (attr, self.typed(attr, self.solver.value(attr))),
        });
        for (attr, value) in Vec::from_iter(shown) {
            self.wish_for(attr, value);
        }
        self.solve();
    }

    /// Gives an attribute's write and its keep one value.
    fn wish_for(&mut self, attr: Attr, value: Value) {
        let (written, priority) = self.solver.written(attr);
        if !self.is_unwritten(attr) && written != ABSENT {
            let raw = match value.to_raw(self.solver.is_text(attr), &mut self.solver.texts) {
                // Which of two rivals shows can depend on which write is an error.
                _ if written == ERROR && self.rival(attr).is_some() => ERROR,
                ERROR if self.rival(attr).is_some() => 0,
                raw => raw,
            };
            self.set_write(attr, raw, priority);
        }
        if let Some(mut slot) = self.slot(attr).filter(|_| value != Value::Absent) {
            slot.keep = slot.keep.map(|(rank, _)| (rank, value));
            self.set_slot(attr, Some(&slot));
        }
    }
}
