//! What the end of an edge touches, when it is connected to nothing.

use std::cell::OnceCell;
use std::ops::Range;

use loft_layout::Value;
use rstar::RTree;
use rstar::primitives::{GeomWithData, Rectangle};

use super::body::{distance, nearest_on};
use super::document::Page;
use super::kinds::shape_name;
use super::piece::Piece;
use super::place::{Place, Placed};
use super::ties::Spot;
use crate::Area;
use crate::export::sheet::PIPE_WIDTH;

/// How near an end must be to a shape, or to a pipe, in draw.io's units. Its grid is 10.
const NEAR_SHAPE: f64 = 5.0;
const NEAR_PIPE: f64 = 2.0;
/// A pipe may also stop short by twice its width, up to this.
const FARTHEST: f64 = 25.0;
/// Where more than this many shapes overlap, the rest are not looked at.
pub const MOST_CANDIDATES: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum Outline {
    /// It follows the shape's bounds.
    Bounds,
    /// It may be anywhere inside them, as a stencil's is.
    Inside,
    Line,
}

type Entry = GeomWithData<Rectangle<[f64; 2]>, (usize, Outline)>;

pub struct Touchable {
    outlines: Vec<(usize, Outline)>,
    index: OnceCell<RTree<Entry>>,
    unit: f64,
}

pub fn float(point: [i64; 2]) -> [f64; 2] {
    point.map(|at| at as f64)
}

impl Touchable {
    pub fn new(page: &Page, placed: &[Placed], ranges: &[Range<usize>], pieces: &[Piece], unit: f64) -> Self {
        let outlines = placed.iter().zip(ranges).flat_map(|(it, range)| {
            let outline = match (&it.place, shape_name(&page.cells[it.cell].style)) {
                (Place::Run(_), _) => Outline::Line,
                (_, "" | "rect" | "rectangle" | "rounded" | "swimlane" | "table") => Outline::Bounds,
                _ => Outline::Inside,
            };
            range.clone().map(move |piece| (piece, outline))
        });
        let outlines =
            outlines.filter(|&(piece, _)| !matches!(&*pieces[piece].kind, "text" | "frame")).collect();
        Touchable { outlines, index: OnceCell::new(), unit }
    }

    /// What an end of a run touches: the smallest shape that it is on, or else the nearest pipe of another run, or
    /// else the nearest shape that a thick pipe stops just short of. Pipes that end together, and point at such a
    /// shape, touch both it and each other.
    pub fn at(&self, Spot { piece, end }: Spot, run: &Range<usize>, pieces: &[Piece]) -> Vec<usize> {
        let (point, behind) = (pieces[piece].ends[end], pieces[piece].ends[1 - end]);
        let [near_shape, near_pipe, far] =
            [NEAR_SHAPE, NEAR_PIPE, FARTHEST].map(|units| (units * self.unit) as i64);
        let width = |piece: usize| match pieces[piece].value("bore") {
            Some(Value::Number(bore)) => (bore.abs() as f64 * PIPE_WIDTH) as i64,
            _ => 0,
        };
        let index = self.index.get_or_init(|| {
            let entry = |&(piece, outline): &(usize, Outline)| {
                let area = pieces[piece].area().grown(far);
                Entry::new(Rectangle::from_corners(float(area.min), float(area.max)), (piece, outline))
            };
            RTree::bulk_load(self.outlines.iter().map(entry).collect())
        });
        let whole_run = pieces[run.clone()].iter().map(Piece::area).reduce(Area::union).unwrap_or_default();
        let candidates = index.locate_all_at_point(&float(point)).take(MOST_CANDIDATES).filter_map(|entry| {
            let (piece, outline) = entry.data;
            let (area, [from, to]) = (pieces[piece].area(), pieces[piece].ends.map(float));
            if outline == Outline::Line {
                let gap = distance(nearest_on(from, to, float(point)), float(point)) as i64;
                return (gap <= near_pipe + width(piece) / 2 && !run.contains(&piece))
                    .then_some((1, gap, piece));
            }
            let depth =
                (0..2).map(|axis| (point[axis] - area.min[axis]).min(area.max[axis] - point[axis])).min()?;
            if depth < -near_shape {
                return (-depth <= 2 * width(run.start)).then_some((2, -depth, piece));
            }
            let touches = depth <= near_shape || outline == Outline::Inside && area.union(whole_run) != area;
            touches.then_some((0, area.size().iter().sum(), piece))
        });
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_unstable();
        let Some(&(_, _, nearest)) = candidates.first() else { return Vec::new() };
        let is_near =
            |at: &[i64; 2]| distance(float(*at), float(point)) as i64 <= near_pipe + width(nearest) / 2;
        let ends_together = pieces[nearest].kind == "pipe" && pieces[nearest].ends.iter().any(is_near);
        let is_ahead = |&(rank, gap, shape): &(u8, i64, usize)| {
            let ahead = [0, 1].map(|axis| point[axis] + (point[axis] - behind[axis]).signum() * gap);
            ends_together && rank == 2 && pieces[shape].area().meets(Area::between([ahead; 2]))
        };
        [nearest].into_iter().chain(candidates.into_iter().find(is_ahead).map(|(.., shape)| shape)).collect()
    }
}
