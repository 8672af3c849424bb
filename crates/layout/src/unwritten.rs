//! Further attributes that a definition or a keep names, and that no edit here has written.
//!
//! Only a modified client names one, but the write may be concurrent, so both orders must give the same state. Such
//! an attribute therefore exists for just as long as a constraint names it or it has a keep slot. Every constraint on
//! it waits until it is written, so its priority, which is not unique, never takes part in a plan.

use loft_solver::{Attr, Con, RelationId};
use smallvec::SmallVec;

use crate::{Field, Id, Layout, Priority, Value};

/// The priority of an unwritten attribute: below that of every edit.
pub(crate) const UNWRITTEN: Priority = Priority::new(0, 0, 0);

impl Layout {
    pub(crate) fn is_unwritten(&self, attr: Attr) -> bool {
        self.unwritten.contains(&attr)
    }

    /// The attribute, which is added unwritten if the shape lacks it and may have it. Name it or give it a slot next.
    pub(crate) fn attr_or_unwritten(&mut self, shape: u32, field: &Field) -> Option<Attr> {
        self.shapes.attr(shape, field).or_else(|| {
            self.merge_write(shape, field, &Value::empty(field), UNWRITTEN);
            self.shapes.attr(shape, field)
        })
    }

    /// The same, for the shape with a given identity, if it still exists.
    pub(crate) fn attr_for_slot(&mut self, shape: Id, field: &Field) -> Option<Attr> {
        self.attr_or_unwritten(self.shapes.find(shape)?, field)
    }

    /// The attributes for a template's terms, of which the shapes lack some. `None` if they may not have them all.
    pub(crate) fn add_unwritten_terms(
        &mut self,
        relation: RelationId,
        shapes: &[u32],
    ) -> Option<SmallVec<[Attr; 8]>> {
        let terms = self.forms.form(relation).terms.iter();
        let terms: Vec<_> = terms.map(|(slot, field)| (shapes[*slot], field.clone())).collect();
        if terms
            .iter()
            .any(|(shape, field)| self.shapes.attr(*shape, field).is_none() && !field.can_be_added())
        {
            return None;
        }
        terms.iter().map(|(shape, field)| self.attr_or_unwritten(*shape, field)).collect()
    }

    /// The unwritten attributes that a constraint names.
    #[inline]
    pub(crate) fn unwritten_in(&self, con: Con) -> SmallVec<[Attr; 2]> {
        if self.unwritten.is_empty() {
            return SmallVec::new();
        }
        let terms = 0..self.forms.form(self.solver.equation(con).0).terms.len();
        terms.map(|term| self.solver.term(con, term)).filter(|&attr| self.is_unwritten(attr)).collect()
    }

    /// Replaces an attribute's write, whatever its priority.
    pub(crate) fn set_write(&mut self, attr: Attr, raw: i64, priority: Priority) {
        if priority == UNWRITTEN && self.unwritten.insert(attr) {
            let active: Vec<Con> = self.solver.constraints_at(attr).collect();
            self.set_aside(&active);
            self.retry_all(&active);
        }
        self.solver.write(attr, raw, priority);
        if priority != UNWRITTEN && !self.unwritten.is_empty() && self.unwritten.remove(&attr) {
            self.retry_all(&[]);
        }
    }

    /// Removes those of some unwritten attributes that nothing holds any more.
    pub(crate) fn drop_unheld(&mut self, attrs: &[Attr]) {
        for &attr in attrs {
            let is_named = self.waiting.keys().any(|&con| self.unwritten_in(con).contains(&attr));
            if self.is_unwritten(attr) && !is_named && !self.slot_versions.contains_key(&attr) {
                let (shape, field) = self.place(attr);
                self.drop_further(shape, &field.clone());
            }
        }
    }
}
