//! What is left of each pipe once the fittings in it are taken off.

use loft_layout::{Layout, ShapeView};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Plant;
use crate::astray::is_fitting;
use crate::contacts::Contact;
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
