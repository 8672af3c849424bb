//! The values that one change altered. Each goes by its place among the change's aims.

use loft_difference::Aim;
use loft_layout::{Attr, Field, Id, Layout};
use rustc_hash::FxHashMap;

use crate::Shift;

/// By origin.
pub(super) struct Watched<'a>(FxHashMap<(Id, &'a Field), usize>);

impl<'a> Watched<'a> {
    pub fn new(aims: &'a [Aim]) -> Self {
        Self(aims.iter().enumerate().map(|(at, it)| ((it.shape.1.origin, &it.field), at)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find(&self, layout: &Layout, shape: Id, field: &Field) -> Option<usize> {
        self.0.get(&(layout.raw().origin_of(shape), field)).copied()
    }

    pub fn among(&self, layout: &Layout, attrs: impl IntoIterator<Item = Attr>) -> Vec<usize> {
        let places = attrs.into_iter().map(|attr| layout.raw().place(attr));
        places.filter_map(|(slot, field)| self.find(layout, layout.raw().shape_id(slot), field)).collect()
    }

    /// How far a step moved each, given its shifts and the layout that it found.
    pub fn distances(&self, before: &Layout, shifts: &[Shift]) -> Vec<(usize, i64)> {
        shifts.iter().filter_map(|it| Some((self.find(before, it.shape, &it.field)?, it.distance))).collect()
    }
}
