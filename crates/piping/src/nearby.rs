//! Finding the piping in an area.

use loft_layout::Layout;
use loft_layout::raw::PIPE_KIND;
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, RTree};

use crate::Plant;
use crate::astray::is_fitting;
use crate::geometry::Area;

/// The two sorts of piping.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sort {
    /// A pipe.
    Pipe,
    /// A valve, flange, tee or pump.
    Fitting,
}

/// An index of where a layout's shapes are.
pub trait Nearby {
    /// The slots of all the shapes of a sort whose bounds meet an area, each once, in any order. It may give others too.
    fn near(&self, area: Area, sort: Sort) -> Box<dyn Iterator<Item = u32> + '_>;
}

/// An index of all of a layout's piping, as it is at one moment.
pub(crate) struct Atlas([RTree<GeomWithData<Rectangle<[i64; 2]>, u32>>; 2]);

impl Atlas {
    pub fn of(layout: &Layout) -> Self {
        let mut entries = [Vec::new(), Vec::new()];
        for slot in layout.shapes().map(|shape| shape.slot()) {
            if let Some((sort, [low, high])) = Plant::of(layout).extent(slot) {
                entries[sort as usize].push(GeomWithData::new(Rectangle::from_corners(low, high), slot));
            }
        }
        Self(entries.map(RTree::bulk_load))
    }
}

impl Nearby for Atlas {
    fn near(&self, [low, high]: Area, sort: Sort) -> Box<dyn Iterator<Item = u32> + '_> {
        let found = self.0[sort as usize].locate_in_envelope_intersecting(&AABB::from_corners(low, high));
        Box::new(found.map(|entry| entry.data))
    }
}

impl Plant<'_> {
    /// The sort and the bounds of a pipe or a fitting that is more than a point.
    pub(crate) fn extent(self, shape: u32) -> Option<(Sort, Area)> {
        let (sort, bounds) = match self.layout.shape_at(shape)?.kind() {
            PIPE_KIND => (Sort::Pipe, self.line(shape)?.bounds()),
            kind if is_fitting(kind) => (Sort::Fitting, self.body(shape)?.bounds),
            _ => return None,
        };
        (bounds[0] != bounds[1] || sort == Sort::Pipe && self.is_riser(shape)).then_some((sort, bounds))
    }

    /// Just the shapes of a sort whose bounds meet an area, so that every index gives the same.
    pub(crate) fn within(self, index: &dyn Nearby, area: Area, sort: Sort) -> impl Iterator<Item = u32> {
        let meets = move |[low, high]: Area| {
            (0..2).all(|axis| low[axis] <= area[1][axis] && area[0][axis] <= high[axis])
        };
        index
            .near(area, sort)
            .filter(move |&it| self.extent(it).is_some_and(|it| it.0 == sort && meets(it.1)))
    }
}
