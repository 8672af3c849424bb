//! Shapes and their attributes. The standard attributes lie side by side in the solver, and the rest in its columns.

pub(crate) mod append;
pub(crate) mod attributes;
mod changes;
pub(crate) mod outline;
pub(crate) mod rows;
pub(crate) mod scan;
mod shared;

use std::borrow::Cow;

use loft_solver::{Attr, NONE, Slab, Stamp, Stamps, places};
use smallvec::SmallVec;

use self::append::HeldKind;
use self::shared::Shared;
use crate::finger::{Finger, Landmarks, are_near};
use crate::origins::Lines;
use crate::registry::{Registry, identity_in};
use crate::{Field, Id, Layout, Value};

const PIPE: u32 = 1 << 31;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Shape {
    id: Stamp,
    /// Its kind, below the `PIPE` flag. `NONE` in a free slot.
    tag: u32,
    /// The index of its first attribute.
    first: u32,
}

impl Shape {
    #[inline]
    fn first(&self) -> Attr {
        Attr::of_cell(self.first)
    }

    #[inline]
    fn kind(&self) -> u32 {
        self.tag & !PIPE
    }

    #[inline]
    fn is_pipe(&self) -> bool {
        self.tag & PIPE != 0
    }
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Shapes {
    slab: Slab<Shape>,
    ids: Stamps,
    pub registry: Registry<true>,
    pub lines: Lines,
    kinds: Shared<Box<str>>,
    /// The further fields. Each slot is the number of a column.
    fields: Shared<Field>,
}

loft_solver::reindexed!([] Shapes);

impl Shapes {
    /// Whether there are so many fields that one shape could have nearly the most attributes.
    pub fn has_many_fields(&self) -> bool {
        self.fields.slab.slots() as usize >= crate::bounds::MAX_ATTRIBUTES / 2
    }

    pub fn len(&self) -> usize {
        self.registry.len()
    }

    /// About what it takes to store all but their values.
    pub fn size_bytes(&self) -> usize {
        self.registry.size_bytes() + self.kinds.size_bytes + self.fields.size_bytes
    }

    pub fn reserve(&mut self, more: usize) {
        self.slab.reserve(more);
        self.registry.reserve(more, |slot| self.ids.get(self.slab[slot].id));
    }

    fn reindex(&mut self) {
        self.registry.reindex(|slot| self.ids.get(self.slab[slot].id));
    }

    /// Adds a shape, but not to the registry. It takes over one use of its kind.
    #[inline]
    fn insert(&mut self, id: Id, kind: &HeldKind, first: Attr) -> u32 {
        let tag = kind.slot | if kind.is_pipe { PIPE } else { 0 };
        self.slab.insert(Shape { id: self.ids.acquire(id), tag, first: first.index() as u32 })
    }

    #[inline]
    fn register(&mut self, shape: u32) {
        self.registry.insert_identity(shape, |slot| self.ids.get(self.slab[slot].id));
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

    #[inline]
    fn holds(&self, slot: u32, id: Id) -> bool {
        slot < self.slab.slots() && self.slab[slot].tag != NONE && self.id(slot) == id
    }

    /// Makes it quicker to find some scattered identities next.
    pub fn fetch(&self, ids: impl Iterator<Item = Id>) {
        let slots = self.registry.guess(ids);
        slots.iter().for_each(|&slot| loft_solver::ask(&self.slab[slot]));
        slots.iter().for_each(|&slot| self.ids.ask(self.slab[slot].id));
    }

    /// Finds up to 64 identities, one step for all at a time, so that their waits for memory overlap.
    pub fn find_all(&self, landmarks: &mut Landmarks, ids: &[Id], slots: &mut [Option<u32>]) {
        for (slot, &id) in slots.iter_mut().zip(ids) {
            *slot = landmarks.guess(id).filter(|&slot| slot < self.slab.slots());
            slot.iter().for_each(|&slot| loft_solver::ask(&self.slab[slot]));
        }
        let is_missed = |at: usize| !slots[at].is_some_and(|slot| self.holds(slot, ids[at]));
        let missed = (0..ids.len()).fold(0, |set, at| set | u64::from(is_missed(at)) << at);
        let (mut last, mut finger) = (Id::default(), Finger::default());
        let far =
            places(missed).map(|at| ids[at]).filter(|&id| !are_near(std::mem::replace(&mut last, id), id));
        self.fetch(far);
        for at in places(missed) {
            slots[at] = self.find_near(&mut finger, ids[at]).inspect(|&slot| landmarks.note(ids[at], slot));
        }
    }

    /// As [`find`](Self::find), for one of many.
    #[inline]
    pub fn find_near(&self, finger: &mut Finger, id: Id) -> Option<u32> {
        finger.find(id, |slot| self.holds(slot, id), || self.find(id))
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
}

impl Layout {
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
        let first = self.solver.add_attributes(self.shapes.slab.vacancy(), id, &raw);
        let shape = self.shapes.insert(id, &kind, first);
        self.shapes.register(shape);
        self.shapes.registry.insert_name(shape, name);
        self.note_coming(id);
        shape
    }

    /// Removes a shape that no constraint names.
    pub(crate) fn drop_shape(&mut self, shape: u32) {
        self.note_going(shape);
        self.columns_of(shape).into_iter().for_each(|column| self.drop_from_column(shape, column));
        let (id, first) = (self.shapes.slab[shape].id, self.shapes.slab[shape].first());
        let count = self.shapes.standard(shape).len();
        (0..count).for_each(|index| self.slot_versions.remove(first.nth(index)));
        self.solver.remove_attributes(first, count);
        self.shapes.registry.remove(shape, self.shapes.id(shape));
        self.shapes.ids.release(id);
        self.shapes.kinds.release(self.shapes.slab[shape].kind());
        self.shapes.slab[shape].tag = NONE;
        self.shapes.slab.remove(shape);
    }
}
