//! Which shape stands for one that was deleted and made again. Its id does not say, since anybody may reuse that.
//!
//! The shapes that stand for one another form a *line*, and its *origin* is the identity of the first. Each later one
//! holds that in a hidden text, which only the edit that makes it can write. The earliest live shape of a line stands
//! for it, and any other is a [double](ShapeView::double_of).

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::registry::derived;
use crate::{Edit, Field, Id, Layout, Op, Priority, ShapeView, Value, parse_identity};

const ORIGIN: &str = "\0origin";

impl Field {
    /// The hidden text that holds a shape's origin.
    pub fn origin() -> Self {
        Self::Text(ORIGIN.into())
    }

    /// Whether it is the hidden text that holds a shape's origin.
    #[inline]
    pub fn is_origin(&self) -> bool {
        matches!(self, Self::Text(name) if &**name == ORIGIN)
    }
}

/// A way to [find a shape](Layout::shape_by) whatever becomes of its id, even once it has been deleted and made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle {
    /// The identity of the first of its line.
    pub origin: Id,
    /// Its own identity.
    pub shape: Id,
}

impl Handle {
    /// For a shape that is the first of its line, or of which only the origin is known.
    pub fn first(origin: Id) -> Self {
        Self { origin, shape: origin }
    }

    /// An id by which a request names whatever stands for the shape when that request is made.
    pub fn lasting_id(&self, name: &str) -> String {
        derived(name, &format!("{:?}", self.origin))
    }
}

/// The live shapes that are not the first of their lines.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lines {
    origins: FxHashMap<Id, Id>,
    /// Each origin with each such shape.
    members: BTreeSet<(Id, Id)>,
}

impl Lines {
    pub fn insert(&mut self, Handle { origin, shape }: Handle) {
        self.origins.insert(shape, origin);
        self.members.insert((origin, shape));
    }

    pub fn remove(&mut self, shape: Id) {
        if let Some(origin) = self.origins.remove(&shape) {
            self.members.remove(&(origin, shape));
        }
    }

    pub fn origin_of(&self, shape: Id) -> Id {
        self.origins.get(&shape).copied().unwrap_or(shape)
    }

    pub fn earliest(&self, origin: Id) -> Option<Id> {
        self.members.range((origin, origin)..).next().filter(|it| it.0 == origin).map(|it| it.1)
    }
}

impl Edit {
    /// The shapes that it makes to stand for others, each with the op that says so.
    pub fn returned_shapes(&self) -> impl Iterator<Item = (Priority, Handle)> {
        self.parts().filter_map(|(at, op)| match op {
            Op::Write { shape, field, value: Value::Text(origin) } if field.is_origin() => {
                Some((at, Handle { origin: parse_identity(origin)?, shape: shape.resolve(self.priority()) }))
            }
            _ => None,
        })
    }
}

impl Layout {
    /// The shape that stands for a line.
    pub fn shape_of_origin(&self, origin: Id) -> Option<ShapeView<'_>> {
        self.shape_at(self.shapes.of_origin(origin)?)
    }

    /// The shape itself while it lasts, and after that whichever stands for its line.
    pub fn shape_by(&self, handle: Handle) -> Option<ShapeView<'_>> {
        self.shape_with(handle.shape).or_else(|| self.shape_of_origin(handle.origin))
    }

    /// The shapes that are [doubles](ShapeView::double_of), by origin and then oldest first.
    pub fn doubles(&self) -> impl Iterator<Item = ShapeView<'_>> {
        let later = self.shapes.lines.members.iter().filter_map(|&(_, shape)| self.shape_with(shape));
        later.filter(|it| it.double_of().is_some())
    }

    /// A hash of what a constraint says of which lines, so that it is the same for one that has been made again.
    pub fn constraint_print(&self, id: Id) -> Option<u64> {
        let (con, mut hasher) = (self.find_constraint(id)?, DefaultHasher::new());
        let (relation, gap) = self.solver.equation(con);
        (&self.forms.template(relation).text, gap).hash(&mut hasher);
        self.shapes_of(con).for_each(|it| self.shapes.lines.origin_of(self.shapes.id(it)).hash(&mut hasher));
        Some(hasher.finish())
    }
}

impl<'a> ShapeView<'a> {
    /// The identity of the first of its line, which is its own unless it was made again after a deletion.
    pub fn origin(&self) -> Id {
        self.layout().shapes.lines.origin_of(self.id())
    }

    /// What finds it later.
    pub fn handle(&self) -> Handle {
        Handle { origin: self.origin(), shape: self.id() }
    }

    /// The earlier shape that stands for its line, if there is one.
    pub fn double_of(&self) -> Option<Self> {
        let origin = Some(self.origin()).filter(|&origin| origin != self.id())?;
        self.layout().shape_of_origin(origin).filter(|first| first.id() != self.id())
    }
}
