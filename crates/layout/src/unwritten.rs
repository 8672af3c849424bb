//! Further attributes that a definition, a check or a keep names, and that no edit here has written.
//!
//! A formula may compute an attribute that its shape lacks. It writes nothing there, since a write would outlast a
//! rejection and outrank a colleague's. Such an attribute exists for just as long as a constraint or check names it,
//! or it has a keep slot, so edits give the same state in any order. Its own wish is the empty value, below every edit.

use loft_solver::{ABSENT, Attr, Con, RelationId};
use smallvec::SmallVec;

use crate::{Field, Id, Layout, Priority, Value};

/// Stands for the priority of any unwritten attribute.
pub const UNWRITTEN: Priority = Priority::new(0, 0, 0);
/// Above the priority of every unwritten attribute, and no higher than that of any edit.
pub(crate) const FIRST_WRITTEN: Priority = Priority::new(1, 0, 0);

/// The priority that an attribute has until it is written. Every copy gives it the same, and no two share one.
pub(crate) fn unwritten_priority(shape: Id, field: &Field) -> Priority {
    let hash = blake3::hash(&postcard::to_stdvec(&(shape, field)).expect("a vector takes any bytes"));
    let bits = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    Priority::new(0, bits as u64, (bits >> 64) as u32)
}

impl Layout {
    #[inline]
    pub(crate) fn is_unwritten(&self, attr: Attr) -> bool {
        self.solver.written(attr).1 < FIRST_WRITTEN
    }

    /// Whether an attribute shows an empty value that nobody gave it, and that no constraint computes. Solve first.
    #[inline]
    pub(crate) fn is_unset(&self, attr: Attr) -> bool {
        attr.is_cell() && self.solver.column(attr).is_some() && {
            let view = self.attribute_view(attr);
            view.is_source()
                && view.kept().is_none()
                && (self.is_unwritten(attr) || view.written_value() == ABSENT)
                && !self.is_absent(attr)
        }
    }

    /// The attribute, which is added unwritten if the shape lacks it and may have it. Name it or give it a slot next.
    pub(crate) fn attr_or_unwritten(&mut self, shape: u32, field: &Field) -> Option<Attr> {
        self.attr(shape, field).or_else(|| {
            self.merge_write(shape, field, &Value::empty(field), UNWRITTEN);
            self.attr(shape, field)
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
        if terms.iter().any(|(shape, field)| self.attr(*shape, field).is_none() && !field.can_be_added()) {
            return None;
        }
        terms.iter().map(|(shape, field)| self.attr_or_unwritten(*shape, field)).collect()
    }

    /// The unwritten attributes that a constraint names, each once. A formula that reads its own output has that twice.
    #[inline]
    pub(crate) fn unwritten_in(&self, con: Con) -> SmallVec<[Attr; 2]> {
        let mut attrs: SmallVec<_> = self.solver.terms(con).filter(|&attr| self.is_unwritten(attr)).collect();
        attrs.sort_unstable();
        attrs.dedup();
        attrs
    }

    /// Replaces an attribute's write, whatever its priority.
    pub(crate) fn set_write(&mut self, attr: Attr, raw: i64, mut priority: Priority) {
        if priority == UNWRITTEN {
            let (shape, field) = self.place(attr);
            priority = unwritten_priority(self.shapes.id(shape), field);
        }
        self.note_written(attr);
        self.solver.write(attr, raw, priority);
    }

    /// Whether a constraint names a cell.
    pub(crate) fn is_constrained(&self, attr: Attr) -> bool {
        self.solver.constraints_at(attr).chain(self.waiting.at(attr)).next().is_some()
    }

    /// Whether a constraint or a check names an attribute.
    pub(crate) fn is_named(&self, attr: Attr) -> bool {
        let attr = self.solver.cell(attr).unwrap_or(attr);
        self.is_constrained(attr) || self.is_checked(attr)
    }

    /// Whether a check names an attribute, which is given by its cell if it has one.
    pub(crate) fn is_checked(&self, attr: Attr) -> bool {
        let is_in = |check| self.attrs_in_check(check).any(|it| it == attr);
        self.checks.on(self.solver.owner(attr)).into_iter().any(is_in)
    }

    /// Whether a further attribute has been [taken away](Value::Absent), and nothing names it or keeps it at a value.
    /// So is one that only a hidden import gives, and one that is [outranked](crate::rivals) and that nothing names.
    #[inline]
    pub(crate) fn is_absent(&self, attr: Attr) -> bool {
        let has_no_value = || {
            self.attribute_view(attr).written_value() == ABSENT
                || self.shapes.registry.hidden.len() > 0
                    && self.is_unwritten(attr)
                    && self.slot_version(attr).is_none()
                    && self.is_named(attr)
        };
        let is_empty = || {
            self.solver.wished(attr) == 0
                && self.solver.pin(attr).map_or_else(has_no_value, |pin| pin.value == ABSENT)
                && self.solver.column(attr).is_some()
        };
        (is_empty() || self.is_eclipsed(attr)) && !self.is_named_openly(attr)
    }

    /// As [`is_named`](Self::is_named), leaving out what a hidden import says of an older shape and is not in force.
    fn is_named_openly(&self, attr: Attr) -> bool {
        let (attr, shape) = (self.solver.cell(attr).unwrap_or(attr), self.solver.owner(attr));
        let counts = |id| !self.is_hidden(id) || self.shapes.registry.hidden.contains(shape);
        let is_in =
            |check| counts(self.checks.get(check).id) && self.attrs_in_check(check).any(|it| it == attr);
        self.solver.constraints_at(attr).next().is_some()
            || self.waiting.at(attr).any(|con| counts(self.solver.priority(con)))
            || self.checks.on(shape).into_iter().any(is_in)
    }

    /// Removes those of some attributes that are unwritten, and that nothing holds any more.
    pub(crate) fn drop_unheld(&mut self, attrs: &[Attr]) {
        for &attr in attrs {
            let attr = self.solver.cell(attr).unwrap_or(attr);
            // Dividing a keep may take back a write to a standard attribute that came with its shape.
            if self.is_unwritten(attr)
                && self.solver.column(attr).is_some()
                && self.solver.pin(attr).is_none_or(|pin| pin.value == ABSENT)
                && self.slot_version(attr).is_none()
                && !self.is_named(attr)
            {
                let (shape, field) = self.place(attr);
                self.drop_further(shape, &field.clone());
            }
        }
    }
}
