//! What is left of each pipe once the fittings in it are taken off.

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, ShapeView};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Plant;
use crate::astray::is_fitting;
use crate::contacts::Contact;
use crate::geometry::ROUNDING;
use crate::joints::Part;
use crate::nearby::Atlas;

/// A shorter gap beside a fitting is no piece. Symbols that touch on a slope leave one.
const SHORTEST_PIECE: i64 = 1000;

/// Which fittings are in which pipes.
pub struct Fittings<'a> {
    plant: Plant<'a>,
    /// By pipe, its fittings from its start, each with the stretch that it takes up.
    joints: FxHashMap<u32, Vec<([i64; 2], ShapeView<'a>)>>,
    /// The pipes of which that cannot be told.
    doubtful: FxHashSet<u32>,
}

/// Some shapes, and the other fittings that come off the pipes among them.
pub fn with_their_fittings<'a>(layout: &'a Layout, mut shapes: Vec<ShapeView<'a>>) -> Vec<ShapeView<'a>> {
    let pipes = Vec::from_iter(shapes.iter().filter(|it| it.kind() == PIPE_KIND).map(ShapeView::slot));
    if !pipes.is_empty() {
        let (mut all, mut known) =
            (Fittings::of(layout), FxHashSet::from_iter(shapes.iter().map(ShapeView::slot)));
        for pipe in pipes {
            let joints = all
                .joints
                .remove(&pipe)
                .into_iter()
                .flatten()
                .filter(|it| all.plant.is_shortened_by(pipe, it.0));
            shapes.extend(joints.map(|(_, fitting)| fitting).filter(|it| known.insert(it.slot())));
        }
    }
    shapes
}

impl Plant<'_> {
    pub(crate) fn is_shortened_by(self, pipe: u32, [start, end]: [i64; 2]) -> bool {
        end > ROUNDING && self.line(pipe).is_some_and(|line| start < line.length() - ROUNDING)
    }
}

/// A stretch of bare pipe.
pub struct Piece<'a> {
    /// In micrometres.
    pub length: i64,
    /// The fittings before and after it, from the pipe's start.
    pub between: [Option<ShapeView<'a>>; 2],
}

impl<'a> Fittings<'a> {
    /// Reads a whole layout.
    pub fn of(layout: &'a Layout) -> Self {
        let (plant, atlas) = (Plant::of(layout), Atlas::of(layout));
        let mut found = Self { plant, joints: FxHashMap::default(), doubtful: FxHashSet::default() };
        for fitting in layout.shapes().filter(|shape| is_fitting(shape.kind())) {
            if plant.body(fitting.slot()).is_none() {
                found.doubtful.extend(plant.tied_to(Part::fitting(fitting.slot())));
            }
            for (pipe, contact) in plant.contacts(&atlas, fitting.slot()) {
                match contact {
                    Contact::Joint(span) => found.joints.entry(pipe).or_default().push((span, fitting)),
                    Contact::Doubt(_) => _ = found.doubtful.insert(pipe),
                    Contact::Crossing => {}
                }
            }
        }
        found.joints.values_mut().for_each(|it| it.sort_by_key(|(span, fitting)| (*span, fitting.id())));
        found
    }

    /// The stretches of a pipe's centre line that no fitting takes up. `None` if its place, or that of one of its fittings,
    /// is an error, or if it cannot be told whether a fitting is in it.
    pub fn pieces(&self, pipe: ShapeView) -> Option<Vec<Piece<'a>>> {
        let length = self.plant.line(pipe.slot()).filter(|_| !self.doubtful.contains(&pipe.slot()))?.length();
        let joints = self.joints.get(&pipe.slot()).into_iter().flatten();
        let spans = joints.map(|&(span, fitting)| (span.map(|at| at.clamp(0, length)), Some(fitting)));
        let (mut pieces, mut reached, mut last) = (Vec::new(), 0, None);
        for ([start, end], fitting) in spans.chain([([length; 2], None)]) {
            if start - reached >= if fitting.or(last).is_some() { SHORTEST_PIECE } else { 1 } {
                pieces.push(Piece { length: start - reached, between: [last, fitting] });
            }
            if end >= reached {
                (reached, last) = (end, fitting);
            }
        }
        Some(pieces)
    }
}
