//! What a small shape leaves on a raster. It depends on nothing but the shape and the camera.

use super::cells::{Cell, Cells, places};
use super::tracks::Positions;
use crate::Camera;
use crate::figure::Symbol;
use crate::geometry::{MM, Rect};

const MOST_PIXELS_A_SIDE: f64 = 4096.0;
/// Lengths on a raster are in these parts of a pixel.
const PIXEL: i32 = 256;
/// Anything further from a raster than this many pixels is taken to be this far.
const REACH_PX: f64 = (1 << 21) as f64;
/// A stroke is cut off this far from a raster's corner.
const CUT_PX: i32 = 1 << 13;

/// A pixel of a raster: how strong its ink is, from 0 to [`STRONGEST`], above which colour it has. Where shapes
/// overlap the greatest wins, so the order in which they are painted does not matter, nor how often.
pub type Ink = u8;
pub const STRONGEST: u8 = 15;
pub const COLOUR_BITS: u32 = 4;
/// The strength of a pipe that is a pixel long, and thinner than one.
const PIPE_STRENGTH: i32 = 9;
/// The least strength of a shape that a filter picks.
const MATCH_STRENGTH: i32 = 12;

/// The left, top, right and bottom pixel.
pub type Area = [i16; 4];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Solid,
    Haloed,
    Hollow,
    Falling,
    Rising,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stroke {
    pub area: Area,
    pub form: Form,
    pub ink: Ink,
}

/// A camera, in whole numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Grid {
    pub size: [usize; 2],
    /// All that can leave a stroke on it.
    pub view: Rect,
    origin: [i64; 2],
    /// Parts of a pixel to a micrometre, times 2^32, and the greatest length that it is applied to.
    scale: i64,
    reach: i64,
    /// Only a pipe shows if it is shorter than the first, and nothing that is as thick as the second.
    shortest: i64,
    large: i64,
}

/// The strength, for a length of so many parts, of what has another strength from a pixel up.
#[inline(always)]
fn faded(strength: i32, length: i32) -> i32 {
    (strength * length.min(PIXEL) + PIXEL / 2) >> PIXEL.ilog2()
}

impl Grid {
    pub fn new(camera: Camera, large: i64) -> Self {
        let scale = (camera.scale / MM as f64 * f64::from(PIXEL) * 2f64.powi(32)).clamp(1.0, 2f64.powi(50));
        Self {
            size: [camera.width, camera.height]
                .map(|side| side.ceil().clamp(1.0, MOST_PIXELS_A_SIDE) as usize),
            view: camera.view().grown(camera.length(3.0)),
            origin: camera.view().min.0,
            scale: scale.ceil() as i64,
            reach: (REACH_PX * f64::from(PIXEL) * 2f64.powi(32) / scale) as i64,
            shortest: camera.length(1.0),
            large: large.max(1),
        }
    }

    pub fn has_scale_of(&self, other: &Self) -> bool {
        (self.scale, self.shortest, self.large) == (other.scale, other.shortest, other.large)
    }

    /// The places of the shapes that may leave a stroke, however their tracks move and the camera pans.
    pub fn showing(&self, cells: &Cells, positions: &Positions) -> u64 {
        let shows = |cell: &Cell| {
            let [width, height] = cell.bounds.size().0;
            cell.look.symbol == Symbol::Pipe
                || (width.max(height) >= self.shortest
                    && cell.girth() < self.large
                    && self.figure(cell).1 > 0)
        };
        cells.all(positions).fold(0, |set, (place, cell)| set | u64::from(shows(&cell)) << place)
    }

    /// Lists the strokes of those places. The pipes in `halos` get one.
    #[inline(never)]
    pub fn list(
        &self,
        cells: &Cells,
        positions: &Positions,
        [showing, halos]: [u64; 2],
        strokes: &mut Vec<Stroke>,
    ) {
        strokes.clear();
        self.add(cells, positions, [showing, halos], |strength| strength, strokes);
    }

    /// The same under a filter. Each shape that `matches` leaves a stroke, however small it is, and the others faint ones.
    #[inline(never)]
    pub fn list_filtered(
        &self,
        cells: &Cells,
        positions: &Positions,
        [showing, halos, matches]: [u64; 3],
        strokes: &mut Vec<Stroke>,
    ) {
        strokes.clear();
        let small = cells.among(matches & !showing, positions).filter(|(_, cell)| cell.girth() < self.large);
        let strong = small.fold(showing & matches, |set, (place, _)| set | 1 << place);
        self.add(cells, positions, [showing & !matches, halos], |strength| (strength + 2) / 5, strokes);
        self.add(cells, positions, [strong, halos], |strength| strength.max(MATCH_STRENGTH), strokes);
    }

    #[inline(always)]
    fn add(
        &self,
        cells: &Cells,
        positions: &Positions,
        [showing, halos]: [u64; 2],
        weigh: impl Fn(i32) -> i32,
        strokes: &mut Vec<Stroke>,
    ) {
        for place in places(showing) {
            let cell = cells.get(place, positions);
            let Rect { min, max } = cell.bounds;
            let edge = |at: i64, axis: usize| self.length(at.wrapping_sub(self.origin[axis]));
            let edges = [edge(min.0[0], 0), edge(min.0[1], 1), edge(max.0[0], 0), edge(max.0[1], 1)];
            let (width, height, mut colour) = (edges[2] - edges[0], edges[3] - edges[1], cell.look.colour);
            let (form, strength) = if cell.look.symbol != Symbol::Pipe {
                colour *= u8::from(cell.look.symbol != Symbol::Text);
                self.figure(&cell)
            } else if width.min(height) > PIXEL {
                (if cell.rising { Form::Rising } else { Form::Falling }, PIPE_STRENGTH)
            } else {
                let bore = faded(STRONGEST.into(), self.length(i64::from(cell.look.bore_mm) * MM));
                let form = if halos >> place & 1 != 0 { Form::Haloed } else { Form::Solid };
                (form, faded(bore.max(PIPE_STRENGTH), width.max(height)))
            };
            let strength = weigh(strength);
            if strength > 0 && cell.bounds.meets(self.view) {
                strokes.push(Stroke {
                    area: area(edges, form),
                    form,
                    ink: (strength as u8) << COLOUR_BITS | colour,
                });
            }
        }
    }

    #[inline(always)]
    fn length(&self, length: i64) -> i32 {
        ((length.min(self.reach).max(-self.reach) * self.scale) >> 32) as i32
    }

    /// The form and strength of what is not a pipe.
    #[inline]
    fn figure(&self, cell: &Cell) -> (Form, i32) {
        let [width, height] = cell.bounds.size().0;
        match (cell.look.symbol, self.length(width.min(height))) {
            (Symbol::Frame, _) => (Form::Solid, 3),
            (Symbol::Text, thinnest) => (Form::Solid, faded(2, thinnest)),
            (_, thinnest) if thinnest < 4 * PIXEL => (Form::Solid, faded(8, thinnest)),
            _ => (Form::Hollow, 8),
        }
    }
}

/// The pixels between some edges, which are one at least.
#[inline(always)]
fn area(edges: [i32; 4], form: Form) -> Area {
    let first = |edge: i32| edge >> PIXEL.ilog2();
    let (left, top) = (first(edges[0]), first(edges[1]));
    let area = [left, top, first(edges[2] - PIXEL / 2).max(left), first(edges[3] - PIXEL / 2).max(top)];
    let is_near = left.min(top) >= -CUT_PX && area[2].max(area[3]) <= CUT_PX;
    let [left, top, right, bottom] = if is_near { area } else { cut(area, form) };
    [left as i16, top as i16, right as i16, bottom as i16]
}

/// Cuts an area down. A slanting line keeps its slope.
#[cold]
fn cut(area: [i32; 4], form: Form) -> [i32; 4] {
    let within = |area: [i32; 4]| area.map(|pixel| pixel.clamp(-CUT_PX, CUT_PX));
    let [left, top, right, bottom] = area.map(f64::from);
    let (from, to) = match form {
        Form::Falling => ([left, top], [right, bottom]),
        Form::Rising => ([left, bottom], [right, top]),
        _ => return within(area),
    };
    // How far along it is the point of the line that is nearest to another, of those between the cuts.
    let limit = |along: f64, axis: usize| {
        let [a, b] = [-CUT_PX, CUT_PX].map(|cut| (f64::from(cut) - from[axis]) / (to[axis] - from[axis]));
        along.max(a.min(b)).min(a.max(b))
    };
    let [start, end] = [0.0, 1.0].map(|along| limit(limit(along, 0), 1));
    let [[x1, x2], [y1, y2]] = [0, 1]
        .map(|axis| [start, end].map(|along| (from[axis] + (to[axis] - from[axis]) * along).round() as i32));
    within([x1.min(x2), y1.min(y2), x1.max(x2), y1.max(y2)])
}
