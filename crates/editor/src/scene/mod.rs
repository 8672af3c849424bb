//! What is where, and what to draw.
//!
//! The index is a flat copy of every shape's corners, by slot, with one bounding box for each chunk of slots.
//! Nothing in it is ever rebuilt or rebalanced: a change to the layout only makes every chunk stale, in constant
//! time, and stale chunks are read again a slice at a time. So the cost of a frame does not depend on how far
//! an edit rippled.
//!
//! The index only proposes shapes. Whatever is drawn as a symbol, or hit, is read from the layout itself.

mod hit;
mod picture;
mod raster;

use std::ops::Range;

use loft_layout::Layout;

pub use self::picture::Picture;
pub use self::raster::{Palette, Raster, Surface};
use crate::figure::{Figure, Symbol, figures};
use crate::geometry::{MM, Point, Rect};

const CHUNK_SLOTS: usize = 64;
/// One slice of background work covers this many chunks, and takes a few tenths of a millisecond.
const SLICE_CHUNKS: usize = 32;
/// A chunk is *lively* until it has been read this many times with no change.
const LIVELY_READS: u8 = 4;

/// Left, top, right and bottom, or the two ends of a line, in whole millimetres.
type Corners = [i32; 4];

const NOWHERE: Corners = [i32::MAX, i32::MAX, i32::MIN, i32::MIN];

fn corners(from: Point, to: Point) -> Corners {
    let ([a, b], [c, d]) = (from.0, to.0);
    [a, b, c, d].map(|length| (length / MM).clamp(i32::MIN.into(), i32::MAX.into()) as i32)
}

fn meet(a: Corners, b: Corners) -> bool {
    a[0] <= b[2] && b[0] <= a[2] && a[1] <= b[3] && b[1] <= a[3]
}

fn union(a: Corners, b: Corners) -> Corners {
    [a[0].min(b[0]), a[1].min(b[1]), a[2].max(b[2]), a[3].max(b[3])]
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Cell {
    /// [`NOWHERE`] in an empty slot.
    bounds: Corners,
    symbol: Symbol,
    colour: u8,
    bore_mm: u8,
    /// A slanting line runs from its bottom left corner, not its top left.
    rising: bool,
}

impl Cell {
    const EMPTY: Self = Self { bounds: NOWHERE, symbol: Symbol::Box, colour: 0, bore_mm: 0, rising: false };

    #[inline]
    fn of(figure: Figure) -> Self {
        let (Rect { min, max }, bore_mm) = (figure.bounds(), (figure.bore / MM).min(u8::MAX.into()) as u8);
        let rising = figure.from != min && figure.from != max;
        Self { bounds: corners(min, max), symbol: figure.symbol, colour: figure.colour, bore_mm, rising }
    }

    /// Its greater dimension.
    fn length_mm(&self) -> u32 {
        let [left, top, right, bottom] = self.bounds;
        right.abs_diff(left).max(bottom.abs_diff(top))
    }

    /// Its smaller dimension. Text counts double, and a frame line as large, since they read badly as pixels.
    fn girth_mm(&self) -> u32 {
        let [left, top, right, bottom] = self.bounds;
        match self.symbol {
            _ if left > right => 0,
            Symbol::Frame => u32::MAX,
            Symbol::Text => bottom.abs_diff(top).saturating_mul(2),
            _ => right.abs_diff(left).min(bottom.abs_diff(top)),
        }
    }
}

#[derive(Clone, Copy)]
struct Chunk {
    bounds: Corners,
    greatest_girth_mm: u32,
    /// The epoch in which it was last read.
    epoch: u64,
    /// For how many more reads it is lively.
    lively: u8,
}

#[derive(Default)]
pub(crate) struct Scene {
    cells: Vec<Cell>,
    chunks: Vec<Chunk>,
    /// Counts changes to the layout.
    epoch: u64,
    /// The next chunk for the sweep to look at, and how many it has to look at before all are fresh.
    cursor: usize,
    unswept: usize,
    /// Whether the index holds so many shapes in view that only the large ones are drawn as symbols.
    crowded: bool,
}

impl Scene {
    pub fn invalidate(&mut self) {
        self.epoch += 1;
        self.unswept = usize::MAX;
    }

    /// Reads one slice of the stale chunks. Returns whether any may be left.
    pub fn sweep(&mut self, layout: &Layout) -> bool {
        self.take_in_new_slots(layout);
        let (figure, slice) = (figures(layout), SLICE_CHUNKS.min(self.chunks.len()));
        for _ in 0..slice.min(self.unswept) {
            self.cursor = (self.cursor + 1) % self.chunks.len();
            self.refresh(self.cursor, &figure);
        }
        self.unswept = self.unswept.min(self.chunks.len()).saturating_sub(slice);
        self.unswept > 0
    }

    /// Reads every stale chunk.
    pub fn settle(&mut self, layout: &Layout) {
        while self.sweep(layout) {}
    }

    /// Reads the chunks of new slots out of turn, so that new shapes show at once.
    fn take_in_new_slots(&mut self, layout: &Layout) {
        let (known, slots) = (self.cells.len(), layout.shape_slots() as usize);
        if slots != known {
            self.cells.resize(slots, Cell::EMPTY);
            let empty = Chunk { bounds: NOWHERE, greatest_girth_mm: 0, epoch: u64::MAX, lively: 0 };
            self.chunks.resize(slots.div_ceil(CHUNK_SLOTS), empty);
            let figure = figures(layout);
            (known / CHUNK_SLOTS..self.chunks.len()).for_each(|chunk| self.refresh(chunk, &figure));
        }
    }

    /// Reads the chunks of some slots out of turn.
    pub fn freshen(&mut self, layout: &Layout, slots: impl Iterator<Item = u32>) {
        self.take_in_new_slots(layout);
        let figure = figures(layout);
        slots.for_each(|slot| self.refresh(slot as usize / CHUNK_SLOTS, &figure));
    }

    /// Says that some shapes are about to move, which the sweep would take a while to find out.
    pub fn expect_movement(&mut self, slots: &[u32]) {
        for &slot in slots {
            if let Some(chunk) = self.chunks.get_mut(slot as usize / CHUNK_SLOTS) {
                chunk.lively = LIVELY_READS;
            }
        }
    }

    fn slots_of(&self, chunk: usize) -> Range<usize> {
        chunk * CHUNK_SLOTS..self.cells.len().min((chunk + 1) * CHUNK_SLOTS)
    }

    #[inline]
    fn refresh(&mut self, index: usize, figure: &impl Fn(u32) -> Option<Figure>) {
        if self.chunks[index].epoch == self.epoch {
            return;
        }
        let lively = self.chunks[index].lively.saturating_sub(1);
        let mut chunk = Chunk { bounds: NOWHERE, greatest_girth_mm: 0, epoch: self.epoch, lively };
        for slot in self.slots_of(index) {
            let cell = figure(slot as u32).map_or(Cell::EMPTY, Cell::of);
            chunk.bounds = union(chunk.bounds, cell.bounds);
            chunk.greatest_girth_mm = chunk.greatest_girth_mm.max(cell.girth_mm());
            let before = std::mem::replace(&mut self.cells[slot], cell);
            if before != cell && before != Cell::EMPTY {
                chunk.lively = LIVELY_READS;
            }
        }
        self.chunks[index] = chunk;
    }

    /// The slots of the shapes that were in an area when last read, and at least so thick.
    pub fn near(&self, area: Rect, girth_mm: u32) -> impl Iterator<Item = u32> + '_ {
        let Rect { min, max } = area.grown(MM);
        let area = corners(min, max);
        let chunks = self.chunks.iter().enumerate();
        chunks
            .filter(move |(_, chunk)| chunk.greatest_girth_mm >= girth_mm && meet(chunk.bounds, area))
            .flat_map(|(index, _)| self.slots_of(index))
            .filter(move |&slot| {
                meet(self.cells[slot].bounds, area) && self.cells[slot].girth_mm() >= girth_mm
            })
            .map(|slot| slot as u32)
    }

    /// The bounds of everything, as last read.
    pub fn extent(&self) -> Option<Rect> {
        let all = self.chunks.iter().map(|chunk| chunk.bounds).fold(NOWHERE, union);
        let [left, top, right, bottom] = all.map(|mm| i64::from(mm) * MM);
        (all != NOWHERE).then_some(Rect { min: Point([left, top]), max: Point([right, bottom]) })
    }
}

impl crate::Editor {
    /// Brings one slice of the index up to date. Returns whether there is more to do.
    pub fn sweep(&mut self, layout: &Layout) -> bool {
        self.scene.sweep(layout)
    }
}
