//! An index of rectangles that is built once.

use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, RTree};

use crate::geometry::Area;

/// Rectangles, each with a shape's slot.
pub(crate) struct Tree(RTree<GeomWithData<Rectangle<[i64; 2]>, u32>>);

pub(crate) fn meet([low, high]: Area, [from, to]: Area) -> bool {
    (0..2).all(|axis| low[axis] <= to[axis] && from[axis] <= high[axis])
}

impl Tree {
    pub fn of(entries: &[(Area, u32)]) -> Self {
        let entry =
            |&([low, high], slot): &(Area, u32)| GeomWithData::new(Rectangle::from_corners(low, high), slot);
        Self(RTree::bulk_load(entries.iter().map(entry).collect()))
    }

    /// The slots of those that meet an area, edges included.
    pub fn meeting(&self, [low, high]: Area) -> impl Iterator<Item = u32> {
        self.0.locate_in_envelope_intersecting(&AABB::from_corners(low, high)).map(|entry| entry.data)
    }
}
