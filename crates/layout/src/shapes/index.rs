//! Finding a further attribute. A short list is walked, and a long one has an index, so that no number of attributes
//! makes an edit dearer than its size.

use std::collections::BTreeMap;

use loft_solver::Attr;
use rustc_hash::FxHashMap;

use super::Shapes;
use crate::Field;

/// A list gets its index as it grows past this many, and keeps that while its shape lives.
pub(super) const LONGEST_WALK: usize = 64;

/// The slots of one shape's list.
#[derive(Clone, Default)]
pub(super) struct Index {
    by_field: BTreeMap<Field, u32>,
    by_attr: FxHashMap<Attr, u32>,
}

impl Index {
    fn insert(&mut self, field: &Field, attr: Attr, slot: u32) {
        self.by_field.insert(field.clone(), slot);
        self.by_attr.insert(attr, slot);
    }

    pub fn remove(&mut self, field: &Field, attr: Attr) {
        self.by_field.remove(field);
        self.by_attr.remove(&attr);
    }
}

impl Shapes {
    pub(super) fn in_slot(&self, slot: u32) -> (&Field, Attr) {
        (&self.fields.slab[self.further[slot].field].0, self.further[slot].attr)
    }

    /// The last slot of a shape's list whose field is before this one.
    pub(super) fn before(&self, shape: u32, field: &Field) -> Option<u32> {
        match self.indexes.get(&shape) {
            Some(index) => index.by_field.range(..field).next_back().map(|(_, &slot)| slot),
            None => self.further_slots(shape).take_while(|&slot| self.in_slot(slot).0 < field).last(),
        }
    }

    /// A shape's further attributes, from where a field is or would be.
    pub(super) fn further_from(
        &self,
        shape: u32,
        field: &Field,
    ) -> impl Iterator<Item = (&Field, Attr)> + use<'_> {
        let first =
            self.before(shape, field).map_or(self.slab[shape].further, |slot| self.further[slot].next);
        self.slots_from(first).map(|slot| self.in_slot(slot))
    }

    pub(super) fn further_attr(&self, shape: u32, field: &Field) -> Option<(&Field, Attr)> {
        match self.indexes.get(&shape) {
            Some(index) => index.by_field.get(field).map(|&slot| self.in_slot(slot)),
            None => self.further_attrs(shape).find(|(other, _)| *other == field),
        }
    }

    pub(super) fn field_of(&self, shape: u32, attr: Attr) -> Option<&Field> {
        let indexed = self.indexes.get(&shape).and_then(|index| index.by_attr.get(&attr));
        let found = indexed.map(|&slot| self.in_slot(slot));
        found.or_else(|| self.attrs(shape).find(|&(_, other)| other == attr)).map(|(field, _)| field)
    }

    /// Takes note of a slot that has just joined a shape's list.
    pub(super) fn index(&mut self, shape: u32, slot: u32) {
        let (mut index, slots) = match self.indexes.remove(&shape) {
            Some(index) => (index, vec![slot]),
            None if self.further_slots(shape).nth(LONGEST_WALK).is_none() => return,
            None => (Index::default(), self.further_slots(shape).collect()),
        };
        for slot in slots {
            let (field, attr) = self.in_slot(slot);
            index.insert(field, attr, slot);
        }
        self.indexes.insert(shape, index);
    }
}
