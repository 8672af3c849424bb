//! Seating a valve or a flange on a riser. It is held over the ring, and its own height says where along the riser it is.

use loft_layout::{Layout, ShapeView, attribute_name};
use loft_piping::{HEIGHTS, Run, ShapePiping};

use super::place::ON_PIPE_PX;
use super::stack::is_in;
use crate::Editor;
use crate::figure::{Figure, Symbol, end_field, term};
use crate::geometry::{AXES, Point};
use crate::ties::Tie;

/// A riser that a fitting is to go on.
#[derive(Clone, Copy)]
pub struct Riser<'a> {
    pub pipe: ShapeView<'a>,
    run: Run,
}

impl Riser<'_> {
    /// Where it is in the drawing.
    pub fn ring(self) -> Point {
        Point([self.run.0[0][0], self.run.0[0][1]])
    }

    /// The height of the middle of its longest stretch between fittings.
    pub fn vacancy(self) -> i64 {
        let [low, high] = self.run.heights();
        let tied = self
            .pipe
            .constraints()
            .flat_map(|tie| tie.shapes())
            .filter(|it| Symbol::of(it.kind()).is_fitting());
        let mut heights =
            Vec::from_iter(tied.filter_map(|it| Some(it.height()?.clamp(low, high))).chain([low, high]));
        heights.sort_unstable();
        heights
            .array_windows()
            .max_by_key(|[from, to]| to - from)
            .map_or(low, |[from, to]| from.midpoint(*to))
    }

    /// What holds a fitting on it.
    pub fn ties(self, fitting: &str) -> Vec<Tie> {
        let [across, down] = AXES.map(|axis| {
            let [middle, corner] =
                [axis.pick("cx", "cy"), axis.pick("x", "y")].map(|it| attribute_name(fitting, it));
            Tie::equal(middle, &term(self.pipe, end_field(axis, false)), 0).one_way(corner)
        });
        vec![across.seating(fitting, &self.pipe.name()), down]
    }
}

impl Editor {
    /// The risers that a symbol could go on at a point, the nearest first.
    pub(super) fn risers_at<'a>(&self, layout: &'a Layout, symbol: Symbol, point: Point) -> Vec<Riser<'a>> {
        let near = self.shapes_near(layout, point, self.camera.length(ON_PIPE_PX)).into_iter();
        let pipes =
            near.filter(|it| matches!(symbol, Symbol::Valve | Symbol::Flange) && it.1.symbol == Symbol::Pipe);
        let mut risers = Vec::from_iter(
            pipes.filter_map(|(pipe, _)| Some(Riser { pipe, run: pipe.run().filter(|it| it.is_riser())? })),
        );
        risers.sort_by_key(|it| (it.ring().distance(point), it.pipe.id()));
        risers
    }

    /// The riser that a free fitting has come to lie on, between whose ends its own height is.
    pub(super) fn riser_under<'a>(&self, layout: &'a Layout, fitting: ShapeView) -> Option<Riser<'a>> {
        let (figure, height) =
            (Figure::of(layout, fitting), fitting.attribute(HEIGHTS[2]).and(fitting.height())?);
        ["x", "y"]
            .iter()
            .all(|it| fitting.attribute(it).is_some_and(|it| it.ties().next().is_none()))
            .then_some(())?;
        self.risers_at(layout, figure.symbol, figure.bounds().centre()).into_iter().find(|it| {
            let [low, high] = it.run.heights();
            low < height
                && height < high
                && !it.pipe.is_frozen()
                && (is_in(fitting, it.pipe) || !self.selection.contains(it.pipe.slot()))
        })
    }
}
