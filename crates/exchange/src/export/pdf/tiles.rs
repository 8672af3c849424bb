//! Paper, scale, and which shapes go on which sheet. Lengths are millimetres.

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::str::FromStr;

use crate::Area;
use crate::export::sheet::mm;
use crate::export::symbols::Point;

/// From the paper's edge to the drawing's frame.
pub const MARGIN: f64 = 15.0;
/// The height of the title block, and of the gap above it.
pub const TITLE_HEIGHT: f64 = 24.0;
pub const TITLE_GAP: f64 = 6.0;
/// How much of its neighbours a sheet shows.
const OVERLAP: f64 = 5.0;
pub const MOST_SHEETS: usize = 2_000;
/// On how many sheets a shape may be, on average.
const MOST_SPREAD: usize = 20;
/// At a smaller scale, a label of the usual size cannot be read.
const LEGIBLE: u32 = 50;
const PAPERS: [[f64; 2]; 5] =
    [[1189.0, 841.0], [841.0, 594.0], [594.0, 420.0], [420.0, 297.0], [297.0, 210.0]];

/// A size of paper from `A0` to `A4`, which lies on its long side.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Paper(usize);

impl Paper {
    pub(super) fn size(self) -> Point {
        PAPERS[self.0]
    }

    /// The size of the drawing's frame.
    pub(super) fn frame(self) -> Point {
        let [width, height] = self.size().map(|side| side - 2.0 * MARGIN);
        [width, height - TITLE_HEIGHT - TITLE_GAP]
    }
}

impl Default for Paper {
    fn default() -> Self {
        Paper(3)
    }
}

impl fmt::Display for Paper {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "A{}", self.0)
    }
}

impl FromStr for Paper {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = (0..PAPERS.len()).map(Paper).find(|it| it.to_string().eq_ignore_ascii_case(text));
        found.ok_or_else(|| "the sizes of paper are A0, A1, A2, A3 and A4".into())
    }
}

/// How many times smaller a sheet is than what it shows. As text it is `1:50`, or `50`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reduction(pub(super) u32);

impl Reduction {
    /// The usual ones, the largest picture first.
    pub(super) fn usual() -> impl Iterator<Item = Self> {
        (0..9).flat_map(|power| [1, 2, 5].map(|step| Reduction(step * 10u32.pow(power))))
    }
}

impl fmt::Display for Reduction {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "1:{}", self.0)
    }
}

impl FromStr for Reduction {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let times = text.strip_prefix("1:").unwrap_or(text).parse().ok().filter(|&times| times > 0);
        times.map(Reduction).ok_or_else(|| "a scale is 1 to a whole number, such as 1:50".into())
    }
}

/// Where the layout lies on paper.
#[derive(Clone, Copy)]
pub struct View {
    /// The place in the layout that is at the paper's top left corner.
    pub origin: Point,
    pub times: f64,
}

impl View {
    /// The one that puts a place of the layout at a place of the paper.
    pub fn putting(place: Point, at: Point, times: f64) -> Self {
        View { origin: [0, 1].map(|axis| place[axis] - at[axis] * times), times }
    }

    pub fn at(self, place: Point) -> Point {
        [0, 1].map(|axis| (place[axis] - self.origin[axis]) / self.times)
    }
}

/// Where a shape is drawn.
pub struct Extent {
    pub bounds: Area,
    /// If it is only a line, its ends and half its width, in micrometres.
    pub line: Option<([[i64; 2]; 2], i64)>,
}

/// A sheet's row and column.
pub type Tile = [i64; 2];

pub struct Tiles {
    pub scale: Reduction,
    corner: Point,
    step: Point,
    /// In the order of reading, each tile that has shapes, and their indices.
    pub filled: Vec<(Tile, Vec<usize>)>,
}

impl Tiles {
    /// With no scale given, it takes the largest that needs only one sheet, but keeps labels legible while it can.
    pub fn new(extent: Area, shapes: &[Extent], paper: Paper, scale: Option<Reduction>) -> io::Result<Self> {
        let room = paper.frame().map(|side| side - 2.0 * OVERLAP);
        let suits = |it: &Reduction| {
            it.0 >= LEGIBLE || (0..2).all(|axis| mm(extent.size()[axis]) <= room[axis] * f64::from(it.0))
        };
        let lay = |scale| Self::lay(extent, shapes, room, scale);
        scale.map_or_else(|| Reduction::usual().filter(suits).find_map(lay), lay).ok_or_else(|| {
            let cause = format!(
                "that takes over {MOST_SHEETS} sheets, or over {MOST_SPREAD} for each shape: choose a smaller scale, larger paper or a region"
            );
            io::Error::new(io::ErrorKind::InvalidInput, cause)
        })
    }

    fn lay(extent: Area, shapes: &[Extent], room: Point, scale: Reduction) -> Option<Self> {
        let times = f64::from(scale.0);
        let (step, size) = (room.map(|side| side * times), extent.size().map(mm));
        let counts = [0, 1].map(|axis| (size[axis] / step[axis]).ceil().max(1.0));
        let corner = [0, 1].map(|axis| mm(extent.min[axis]) - (counts[axis] * step[axis] - size[axis]) / 2.0);
        // The tiles under its bounds, with `None` for those that it misses, which count towards the limit.
        let under = |&Extent { bounds: shape, line }: &Extent, reach: f64| {
            let [columns, rows] = [0, 1].map(|axis| {
                let index =
                    |at: f64| ((at - corner[axis]) / step[axis]).clamp(0.0, counts[axis] - 1.0) as i64;
                index(mm(shape.min[axis]) - reach)..=index(mm(shape.max[axis]) + reach)
            });
            let is_crossed = move |&[row, column]: &Tile| {
                let at =
                    |far: i64, axis: usize| corner[axis] + ([column, row][axis] + far) as f64 * step[axis];
                let tile = Area::between([0, 1].map(|far| [0, 1].map(|axis| (at(far, axis) * 1e3) as i64)));
                line.is_none_or(|(ends, half)| !tile.grown(half + (reach * 1e3) as i64 + 1).is_beside(ends))
            };
            rows.flat_map(move |row| columns.clone().map(move |column| [row, column]))
                .map(move |tile| Some(tile).filter(is_crossed))
        };
        let mut filled = BTreeMap::<Tile, Vec<usize>>::new();
        for (count, tile) in shapes.iter().flat_map(|shape| under(shape, 0.0)).enumerate() {
            filled.extend(tile.map(|tile| (tile, Vec::new())));
            (filled.len() <= MOST_SHEETS && count < MOST_SPREAD * shapes.len().max(MOST_SHEETS))
                .then_some(())?;
        }
        for (index, shape) in shapes.iter().enumerate() {
            for tile in under(shape, OVERLAP * times).flatten() {
                filled.entry(tile).and_modify(|shapes| shapes.push(index));
            }
        }
        filled.extend(shapes.is_empty().then(Default::default));
        Some(Tiles { scale, corner, step, filled: filled.into_iter().collect() })
    }

    /// Its corners in the layout.
    pub fn corners(&self, [row, column]: Tile) -> [Point; 2] {
        [0, 1].map(|far| {
            [0, 1].map(|axis| self.corner[axis] + ([column, row][axis] + far) as f64 * self.step[axis])
        })
    }

    pub fn view(&self, tile: Tile) -> View {
        View::putting(self.corners(tile)[0], [MARGIN + OVERLAP; 2], self.scale.0.into())
    }

    /// The middle and the size of all the tiles together.
    pub fn span(&self) -> [Point; 2] {
        let [first, last] = [i64::min, i64::max]
            .map(|pick| [0, 1].map(|axis| self.filled.iter().map(|it| it.0[axis]).reduce(pick).unwrap_or(0)));
        let (low, high) = (self.corners(first)[0], self.corners(last)[1]);
        [[0, 1].map(|axis| low[axis].midpoint(high[axis])), [0, 1].map(|axis| high[axis] - low[axis])]
    }

    /// The number of a tile's sheet, if it has one.
    pub fn number(&self, tile: Tile) -> Option<usize> {
        Some(self.filled.binary_search_by_key(&tile, |it| it.0).ok()? + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn solid(bounds: Area) -> Extent {
        Extent { bounds, line: None }
    }

    #[test]
    fn a_slanted_pipe_is_only_on_the_sheets_that_it_crosses() {
        let ends = [[0, 0], [24_000_000, 18_000_000]];
        let (bounds, scale) = (Area::between(ends), Some(Reduction(20)));
        let sheets = |line| {
            Tiles::new(bounds, &[Extent { bounds, line }], Paper::default(), scale).unwrap().filled.len()
        };
        assert_eq!([None, Some((ends, 50_000))].map(sheets), [16, 8]);
    }

    #[test]
    fn a_shape_is_on_every_sheet_that_it_reaches_at_its_true_scale_and_empty_sheets_are_left_out() {
        let metres = |from: i64, to: i64| Area::between([[from * 1_000_000, 0], [to * 1_000_000, 0]]);
        let lay = |scale| {
            Tiles::new(metres(0, 76), &[metres(0, 30), metres(75, 76)].map(solid), Paper::default(), scale)
        };
        let tiles = lay(None).unwrap();
        assert_eq!(tiles.filled, [([0, 0], vec![0]), ([0, 1], vec![0]), ([0, 3], vec![1])]);
        assert_eq!([19_000.0, 30_000.0].map(|x| tiles.view([0, 1]).at([x, 0.0])[0]), [20.0, 240.0]);
        assert_eq!([[0, 2], [0, 3]].map(|tile| tiles.number(tile)), [None, Some(3)]);
        let vast = [solid(metres(0, 1_000_000))];
        assert!(Tiles::new(vast[0].bounds, &vast, Paper::default(), Some(Reduction(50))).is_err());
        assert_eq!(Tiles::new(vast[0].bounds, &vast, Paper::default(), None).unwrap().scale, Reduction(2000));
    }
}
