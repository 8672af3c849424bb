//! Keeping [anchors](crate::anchors) in step with the ties that an edit adds and removes.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::Con;

use super::Draft;
use crate::{Id, Op, Refusal};

/// The pipes and fittings whose ties an edit changes, each with the shapes that it is untied from.
pub(super) type Retied = BTreeMap<Id, BTreeSet<Id>>;

impl Draft<'_> {
    /// Notes a constraint that has been defined, or is about to be removed.
    pub(super) fn note_retied(&mut self, con: Con, is_removed: bool) {
        let layout = &*self.layout;
        let ids = || layout.shapes_of(con).map(|shape| layout.shapes.id(shape));
        if ids().all(|id| id.with_part(0) == self.context.edit) {
            return;
        }
        for shape in layout.shapes_of(con).filter(|&shape| layout.parts_of(shape).next().is_some()) {
            self.retied.entry(layout.shapes.id(shape)).or_default().extend(ids().filter(|_| is_removed));
        }
    }

    pub(super) fn write_anchors(&mut self) -> Result<(), Refusal> {
        if self.retied.is_empty() {
            return Ok(());
        }
        self.solve();
        let (layout, mut ops) = (&*self.layout, Vec::new());
        for (&id, untied) in &self.retied {
            for part in layout.shapes.find(id).into_iter().flat_map(|shape| layout.parts_of(shape)) {
                let write = layout.anchoring(part, self.context.edit, |host| untied.contains(&host));
                let shape = self.shape_ref(part.shape);
                ops.extend(write.map(|(field, value)| Op::Write { shape, field, value }));
            }
        }
        ops.into_iter().try_for_each(|op| self.push(op))?;
        // These are no changes of the author's.
        self.layout.solve();
        Ok(())
    }
}
