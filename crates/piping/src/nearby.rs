//! Finding the piping in an area.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Crew, Layout};

use crate::Plant;
use crate::astray::is_fitting;
use crate::geometry::Area;
use crate::tree::{Tree, meet};

/// So many slots are one job for a thread.
const JOB_SLOTS: u32 = 8192;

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
pub(crate) struct Atlas([Tree; 2]);

impl Atlas {
    pub fn of(layout: &Layout) -> Self {
        let (plant, crew) = (Plant::of(layout), Crew::for_items(layout.shape_count()));
        let extents = plant.gather(|slot| plant.extent(slot).map(|(sort, bounds)| (sort, (bounds, slot))));
        let tree = |sort| Tree::of(&Vec::from_iter(extents.iter().filter(|it| it.0 == sort).map(|it| it.1)));
        Self(crew.both(|| tree(Sort::Pipe), || tree(Sort::Fitting)).into())
    }
}

impl Nearby for Atlas {
    fn near(&self, area: Area, sort: Sort) -> Box<dyn Iterator<Item = u32> + '_> {
        Box::new(self.0[sort as usize].meeting(area))
    }
}

impl Nearby for Tree {
    fn near(&self, area: Area, _: Sort) -> Box<dyn Iterator<Item = u32> + '_> {
        Box::new(self.meeting(area))
    }
}

impl Plant<'_> {
    /// What each shape gives, by slot. Many are shared among threads.
    pub(crate) fn gather<T: Send>(self, give: impl Fn(u32) -> Option<T> + Sync) -> Vec<T> {
        let (slots, mut all) = (self.layout.shape_slots(), Vec::new());
        let job = |first: u32| {
            let shapes =
                (first..slots.min(first + JOB_SLOTS)).filter(|&it| self.layout.shape_at(it).is_some());
            Vec::from_iter(shapes.filter_map(&give))
        };
        let jobs = (0..slots).step_by(JOB_SLOTS as usize);
        Crew::for_items(self.layout.shape_count()).in_order(jobs, job, |more| all.extend(more));
        all
    }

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
        index
            .near(area, sort)
            .filter(move |&it| self.extent(it).is_some_and(|it| it.0 == sort && meet(it.1, area)))
    }
}
