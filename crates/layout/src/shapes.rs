//! Shapes and their attributes. The standard attributes lie side by side in the solver, and the rest in a list.

pub(crate) mod append;
mod changes;
mod index;
pub(crate) mod outline;
pub(crate) mod scan;
mod shared;

use std::borrow::Cow;

use loft_solver::{Attr, NONE, Slab, Stamp, Stamps};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::append::HeldKind;
use self::index::Index;
use self::shared::Shared;
use crate::origins::Lines;
use crate::registry::{Registry, derived, identity_in, parse_identity};
use crate::unwritten::{UNWRITTEN, unwritten_priority};
use crate::{Field, Handle, Id, Layout, Priority, Value};

const PIPE: u32 = 1 << 31;

#[derive(Clone)]
struct Shape {
    id: Stamp,
    /// Its kind, below the `PIPE` flag. `NONE` in a free slot.
    tag: u32,
    first: Attr,
    /// The first of its further attributes, or `NONE`.
    further: u32,
}

impl Shape {
    fn kind(&self) -> u32 {
        self.tag & !PIPE
    }

    fn is_pipe(&self) -> bool {
        self.tag & PIPE != 0
    }
}

#[derive(Clone)]
struct Further {
    /// `NONE` in a free slot.
    field: u32,
    attr: Attr,
    next: u32,
}

fn some(slot: u32) -> Option<u32> {
    (slot != NONE).then_some(slot)
}

#[derive(Clone, Default)]
pub(crate) struct Shapes {
    slab: Slab<Shape>,
    ids: Stamps,
    further: Slab<Further>,
    indexes: FxHashMap<u32, Index>,
    pub registry: Registry<true>,
    pub lines: Lines,
    kinds: Shared<Box<str>>,
    fields: Shared<Field>,
}

impl Shapes {
    pub fn len(&self) -> usize {
        self.registry.len()
    }

    /// About what it takes to store all but their values.
    pub fn size_bytes(&self) -> usize {
        self.registry.size_bytes() + self.kinds.size_bytes + self.fields.size_bytes
    }

    pub fn reserve(&mut self, more: usize, further: usize) {
        self.slab.reserve(more);
        self.further.reserve(further);
        self.registry.reserve(more, |slot| self.ids.get(self.slab[slot].id));
    }

    #[inline]
    pub fn id(&self, shape: u32) -> Id {
        self.ids.get(self.slab[shape].id)
    }

    #[inline]
    pub fn kind(&self, shape: u32) -> &str {
        &self.kinds.slab[self.slab[shape].kind()].0
    }

    pub fn given_name(&self, shape: u32) -> &str {
        self.registry.given_name(shape)
    }

    pub fn name(&self, shape: u32) -> Cow<'_, str> {
        self.registry.name(shape, |slot| self.id(slot))
    }

    pub fn find(&self, id: Id) -> Option<u32> {
        self.registry.find(id, |slot| self.id(slot))
    }

    /// The one that stands for a line.
    pub fn of_origin(&self, origin: Id) -> Option<u32> {
        self.find(origin).or_else(|| self.find(self.lines.earliest(origin)?))
    }

    /// The one that shows an id, or else the one that stands for the origin which that id ends with.
    pub fn named(&self, name: &str) -> Option<u32> {
        self.registry.named(name, |slot| self.id(slot)).or_else(|| self.of_origin(identity_in(name)?))
    }

    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.registry.slots()
    }

    pub fn in_order(&self) -> Vec<u32> {
        self.registry.in_order(|slot| self.id(slot))
    }

    fn further_slots(&self, shape: u32) -> impl Iterator<Item = u32> + '_ {
        self.slots_from(self.slab[shape].further)
    }

    fn slots_from(&self, first: u32) -> impl Iterator<Item = u32> + '_ {
        std::iter::successors(some(first), |&slot| some(self.further[slot].next))
    }

    /// The shape's attributes: the standard ones in their order, and then the rest in order of field.
    #[inline]
    pub fn attrs(&self, shape: u32) -> impl Iterator<Item = (&Field, Attr)> {
        let first = self.slab[shape].first;
        let standard = Field::of_pipe_or_box(self.slab[shape].is_pipe()).iter().enumerate();
        standard.map(move |(index, field)| (field, first.nth(index))).chain(self.further_attrs(shape))
    }

    /// Those that users see.
    pub fn shown_attrs(&self, shape: u32) -> impl Iterator<Item = (&Field, Attr)> {
        self.attrs(shape).filter(|(field, _)| !field.is_hidden())
    }

    #[inline]
    pub fn further_attrs(&self, shape: u32) -> impl Iterator<Item = (&Field, Attr)> {
        self.further_slots(shape).map(|slot| self.in_slot(slot))
    }

    #[inline]
    pub fn attr(&self, shape: u32, field: &Field) -> Option<Attr> {
        match field.standard_index(self.slab[shape].is_pipe()) {
            Some(index) => Some(self.slab[shape].first.nth(index)),
            None => self.further_attr(shape, field).map(|(_, attr)| attr),
        }
    }

    /// The name that one of a shape's fields shows. Concurrent edits can give a shape both a number and a text of
    /// one name, and the text then shows a derived one.
    pub fn field_name<'a>(&self, shape: u32, field: &'a Field) -> Cow<'a, str> {
        match field {
            Field::Text(name) if self.has_number_named(shape, name) => derived(name, "text").into(),
            _ => field.name().into(),
        }
    }

    fn has_number_named(&self, shape: u32, name: &str) -> bool {
        // Numbers come before texts, and most lists have none.
        let has_number =
            self.further_attrs(shape).next().is_some_and(|(field, _)| !matches!(field, Field::Text(_)));
        has_number && self.further_attr(shape, &Field::Number(name.into())).is_some()
    }

    /// The attribute that shows a name.
    pub fn attr_named(&self, shape: u32, name: &str) -> Option<(&Field, Attr)> {
        let mut standard = self.attrs(shape).take(Field::of_pipe_or_box(self.slab[shape].is_pipe()).len());
        standard.find(|(field, _)| field.name() == name).or_else(|| {
            let plain = [false, true]
                .into_iter()
                .filter_map(|text| self.further_attr(shape, &Field::named(name, text)));
            // A long name is cut short in a derived one.
            let derived = name.strip_suffix("~text").into_iter().flat_map(|stem| {
                let from = self.further_from(shape, &Field::Text(stem.into()));
                from.take_while(move |(field, _)| field.name().starts_with(stem))
            });
            let shows =
                |(field, _): &(&Field, Attr)| !field.is_hidden() && self.field_name(shape, field) == name;
            plain.chain(derived).find(shows)
        })
    }

    /// Points the list past `previous`, or its start, at `next`. Returns what it pointed at before.
    fn relink(&mut self, shape: u32, previous: Option<u32>, next: u32) -> u32 {
        match previous {
            Some(slot) => std::mem::replace(&mut self.further[slot].next, next),
            None => std::mem::replace(&mut self.slab[shape].further, next),
        }
    }
}

impl Layout {
    /// Adds a shape, all but its id. It takes over one use of its kind.
    #[inline]
    fn insert_shape(&mut self, id: Id, kind: &HeldKind, values: &[(i64, bool)]) -> u32 {
        let shapes = &mut self.shapes;
        let first = self.solver.add_attributes(shapes.slab.vacancy(), id, values);
        let tag = kind.slot | if kind.is_pipe { PIPE } else { 0 };
        let shape = shapes.slab.insert(Shape { id: shapes.ids.acquire(id), tag, first, further: NONE });
        shapes.registry.insert_identity(shape, |slot| shapes.ids.get(shapes.slab[slot].id));
        shape
    }

    pub(crate) fn create_shape<'a>(
        &mut self,
        id: Id,
        name: &str,
        kind: &str,
        values: impl Iterator<Item = &'a Value>,
    ) -> u32 {
        let kind = self.shapes.hold_kind(kind);
        let values =
            kind.standard().iter().map(Field::is_text).zip(values.chain(std::iter::repeat(&Value::Error)));
        let raw: SmallVec<[_; 8]> =
            values.map(|(text, value)| (value.to_raw(text, &mut self.solver.texts), text)).collect();
        let shape = self.insert_shape(id, &kind, &raw);
        self.shapes.registry.insert_name(shape, name);
        shape
    }

    /// Removes a shape that no constraint names.
    pub(crate) fn drop_shape(&mut self, shape: u32) {
        while let Some(slot) = some(self.shapes.slab[shape].further) {
            self.drop_further(shape, &self.shapes.fields.slab[self.shapes.further[slot].field].0.clone());
        }
        self.shapes.indexes.remove(&shape);
        let Shape { id, first, .. } = self.shapes.slab[shape];
        self.drop_attributes(first, Field::standard(self.shapes.kind(shape)).len());
        self.shapes.registry.remove(shape, self.shapes.id(shape));
        self.shapes.ids.release(id);
        self.shapes.kinds.release(self.shapes.slab[shape].kind());
        self.shapes.slab[shape].tag = NONE;
        self.shapes.slab.remove(shape);
    }

    /// Gives a shape an attribute that it lacks.
    fn add_further(&mut self, shape: u32, field: &Field, raw: i64, priority: Priority) -> Attr {
        let (previous, field) =
            (self.shapes.before(shape, field), self.shapes.fields.acquire(field, || field.clone()));
        let slot = self.insert_further(shape, previous, field, raw, priority);
        self.shapes.index(shape, slot);
        self.shapes.further[slot].attr
    }

    /// Puts an attribute in a shape's list, after `previous`. It takes over one use of its field, and returns the slot.
    #[inline]
    fn insert_further(
        &mut self,
        shape: u32,
        previous: Option<u32>,
        field: u32,
        raw: i64,
        priority: Priority,
    ) -> u32 {
        let shapes = &mut self.shapes;
        let held = &shapes.fields.slab[field].0;
        let priority =
            if priority == UNWRITTEN { unwritten_priority(shapes.id(shape), held) } else { priority };
        if held.is_origin() {
            let (shape, origin) = (shapes.id(shape), self.solver.texts.get(raw).and_then(parse_identity));
            origin
                .filter(|&it| it < shape)
                .into_iter()
                .for_each(|origin| shapes.lines.insert(Handle { origin, shape }));
        }
        let attr = self.solver.add_attributes(shape, priority, &[(raw, held.is_text())]);
        let slot = shapes.further.insert(Further { field, attr, next: NONE });
        shapes.further[slot].next = shapes.relink(shape, previous, slot);
        slot
    }

    /// Removes a further attribute that no constraint names.
    pub(crate) fn drop_further(&mut self, shape: u32, field: &Field) {
        if field.is_origin() {
            self.shapes.lines.remove(self.shapes.id(shape));
        }
        let previous = self.shapes.before(shape, field);
        let slot = self.shapes.relink(shape, previous, NONE);
        if let Some(index) = self.shapes.indexes.get_mut(&shape) {
            index.remove(field, self.shapes.further[slot].attr);
        }
        let Further { field, attr, next } = self.shapes.further[slot];
        self.shapes.relink(shape, previous, next);
        self.shapes.fields.release(field);
        self.shapes.further[slot].field = NONE;
        self.shapes.further.remove(slot);
        self.drop_attributes(attr, 1);
    }

    fn drop_attributes(&mut self, first: Attr, count: usize) {
        for index in 0..count {
            self.slot_versions.remove(&first.nth(index));
        }
        self.solver.remove_attributes(first, count);
    }

    /// Takes a write if it outranks the attribute's, adding the attribute if need be. An origin never changes.
    pub(crate) fn merge_write(&mut self, shape: u32, field: &Field, value: &Value, priority: Priority) {
        let attr = self.shapes.attr(shape, field);
        if attr.map_or_else(
            || field.can_be_added(),
            |attr| priority > self.solver.written(attr).1 && !field.is_origin(),
        ) {
            let raw = value.to_raw(field.is_text(), &mut self.solver.texts);
            match attr {
                Some(attr) => self.set_write(attr, raw, priority),
                None => drop(self.add_further(shape, field, raw, priority)),
            }
        }
    }

    /// The attribute of the shape with a given identity.
    pub(crate) fn attr_of(&self, shape: Id, field: &Field) -> Option<Attr> {
        self.shapes.attr(self.shapes.find(shape)?, field)
    }

    /// The shape and field of an attribute.
    pub(crate) fn place(&self, attr: Attr) -> (u32, &Field) {
        let shape = self.solver.owner(attr);
        (shape, self.shapes.field_of(shape, attr).expect("a live attribute"))
    }

    /// A raw value of the attribute's type.
    pub(crate) fn typed(&self, attr: Attr, raw: i64) -> Value {
        Value::from_raw(raw, self.solver.is_text(attr), &self.solver.texts)
    }
}
