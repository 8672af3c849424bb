//! What is left of each pipe once the fittings on it are taken off.

use std::collections::HashMap;

use loft_layout::raw::PIPE_KIND;
use loft_layout::{Layout, ShapeView};

use crate::Plant;
use crate::astray::{ENDS, Point, distance, is_fitting};

/// Which fittings sit on which pipes.
pub struct Fittings<'a> {
    plant: Plant<'a>,
    /// By pipe, those that are joined to it, and those that its ends are joined to.
    joined: HashMap<u32, Vec<u32>>,
    /// By pipe, the pipes that it is joined to, and where.
    joints: HashMap<u32, Vec<(u32, Point)>>,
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
        let plant = Plant::of(layout);
        let mut found = Self { plant, joined: HashMap::new(), joints: HashMap::new() };
        for part in layout.shapes().flat_map(|shape| plant.parts_of(shape.slot())) {
            let mut hosts = Vec::from_iter(plant.hosts(part));
            hosts.dedup();
            for host in hosts {
                match (part.is_end(), plant.raw().kind(host)) {
                    (false, PIPE_KIND) => found.joined.entry(host).or_default().push(part.shape),
                    (true, PIPE_KIND) => {
                        for [pipe, other] in [[host, part.shape], [part.shape, host]] {
                            found
                                .joints
                                .entry(pipe)
                                .or_default()
                                .extend(plant.spot(part).map(|at| (other, at)));
                        }
                    }
                    (true, kind) if is_fitting(kind) => {
                        found.joined.entry(part.shape).or_default().push(host)
                    }
                    _ => {}
                }
            }
        }
        found
    }

    /// Those that are joined to a pipe, and those of its neighbours that cover the joint, as a tee does a branch's.
    fn on(&self, pipe: u32) -> impl Iterator<Item = u32> {
        let joined = |pipe: u32| self.joined.get(&pipe).into_iter().flatten().copied();
        let covering = self.joints.get(&pipe).into_iter().flatten().flat_map(move |&(other, at)| {
            joined(other).filter(move |&fitting| self.plant.nearest_on(fitting, at) == Some(at))
        });
        joined(pipe).chain(covering)
    }

    /// The stretches of a pipe's centre line that no fitting on it covers, unless its place is an error.
    pub fn pieces(&self, pipe: ShapeView) -> Option<Vec<Piece<'a>>> {
        let ends = [self.plant.pair(pipe.slot(), &ENDS[0])?, self.plant.pair(pipe.slot(), &ENDS[1])?];
        let [from, to] = ends.map(|end| end.map(|at| 2 * at));
        let length = (distance(from, to) + 1) / 2;
        let cover = |fitting| {
            Some((covered(ends, length, self.plant.body(fitting)?)?, self.plant.layout.shape_at(fitting)))
        };
        let mut covers = Vec::from_iter(self.on(pipe.slot()).filter_map(cover));
        covers.sort_by_key(|(span, fitting)| (*span, fitting.map(|it| it.id())));
        let (mut pieces, mut reached, mut last) = (Vec::new(), 0, None);
        for ([start, end], fitting) in covers.into_iter().chain([([length; 2], None)]) {
            if start > reached {
                pieces.push(Piece { length: start - reached, between: [last, fitting] });
            }
            if end > reached {
                (reached, last) = (end, fitting);
            }
        }
        Some(pieces)
    }
}

/// How far along a line it enters and leaves a rectangle.
fn covered([from, to]: [Point; 2], length: i64, [low, high]: [Point; 2]) -> Option<[i64; 2]> {
    let (mut enters, mut leaves) = (0, i128::from(length));
    for axis in 0..2 {
        let run = i128::from(to[axis] - from[axis]);
        if run == 0 {
            (low[axis]..=high[axis]).contains(&from[axis]).then_some(())?;
            continue;
        }
        let [one, other] =
            [low, high].map(|side| i128::from(side[axis] - from[axis]) * i128::from(length) / run);
        (enters, leaves) = (enters.max(one.min(other)), leaves.min(one.max(other)));
    }
    (enters < leaves).then_some([enters as i64, leaves as i64])
}
