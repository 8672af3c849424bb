//! Snapping to the edges and centres of the shapes in view that a drag leaves where they are.

use loft_layout::Layout;
use serde::Serialize;

use crate::Camera;
use crate::Editor;
use crate::figure::{Symbol, figures};
use crate::geometry::{AXES, Axis, Point, Rect, SIDES, Side};

const SNAP_PX: f64 = 5.0;
/// Only shapes this near are snapped to, or in a busy view every position would be one.
const NEIGHBOUR_PX: f64 = 320.0;
const MOST_TARGETS: usize = 3000;

/// What is being dragged, as it was at the start, and which of its sides snap on each axis.
pub type Held = (Rect, [&'static [Side]; 2]);

/// A line that shows two things to be in line.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Guide {
    from: Point,
    to: Point,
}

pub struct Snapper {
    targets: Vec<Rect>,
}

impl Snapper {
    pub fn new(editor: &Editor, layout: &Layout) -> Self {
        let still = |slot: &u32| {
            !editor.focus.follows(*slot) && !editor.selection.contains(*slot) && !editor.is_hidden(*slot)
        };
        let near = editor.scene.near(editor.camera.view(), 0).filter(still).take(MOST_TARGETS + 1);
        let minor = [Symbol::Text, Symbol::Flange, Symbol::Tee];
        let near: Vec<u32> = near.collect();
        let figures = near.iter().copied().filter(|_| near.len() <= MOST_TARGETS).filter_map(figures(layout));
        Self { targets: figures.filter(|it| !minor.contains(&it.symbol)).map(|it| it.bounds()).collect() }
    }

    /// The distance to go instead of `wanted`: none on an axis that is not free, and else a round one or one that
    /// puts it in line with something.
    pub fn snap(
        &self,
        camera: &Camera,
        held: Held,
        wanted: Point,
        free: [bool; 2],
        on: bool,
    ) -> (Point, Vec<Guide>) {
        let (reach, (start, sides)) = (camera.length(SNAP_PX), held);
        let wanted = Point::from_fn(|axis| if free[axis as usize] { wanted[axis] } else { 0 });
        let mut delta = Point::from_fn(|axis| camera.round(wanted[axis]));
        let mut matches = Vec::new();
        for axis in AXES.into_iter().filter(|&axis| on && free[axis as usize]) {
            // Staying put comes first, so that a level drag writes no `y`.
            if wanted[axis].abs() <= reach {
                delta[axis] = 0;
            } else if let Some((error, at, target)) = self.nearest(camera, start.shifted(wanted), axis, sides)
                && error.abs() <= reach
            {
                delta[axis] = wanted[axis] + error;
                matches.push((axis, at, target));
            }
        }
        let guide = |(axis, at, target): (Axis, i64, Rect)| {
            let both = target.union(start.shifted(delta));
            Guide { from: both.min.with(axis, at), to: both.max.with(axis, at) }
        };
        (delta, matches.into_iter().map(guide).collect())
    }

    /// The least shift along an axis that lines a side up with a target, where that is, and the target.
    fn nearest(
        &self,
        camera: &Camera,
        moved: Rect,
        axis: Axis,
        sides: [&[Side]; 2],
    ) -> Option<(i64, i64, Rect)> {
        let around = moved.grown(camera.length(NEIGHBOUR_PX));
        let lines = self.targets.iter().filter(|target| target.meets(around));
        let lines = lines.flat_map(|&target| SIDES.map(|side| (target.at(axis, side), target)));
        let pairs = lines.flat_map(|(at, target)| {
            sides[axis as usize].iter().map(move |&side| (at - moved.at(axis, side), at, target))
        });
        pairs.min_by_key(|(error, _, target)| (error.abs(), target.centre().distance(moved.centre())))
    }
}
