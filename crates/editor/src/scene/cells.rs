//! How the index holds shapes: 35 bytes each, in chunks of neighbouring slots.

use loft_layout::MAX_LENGTH;

pub use loft_layout::places;

use super::tracks::{Positions, Track};
use crate::figure::{Figure, Symbol};
use crate::geometry::{MM, Point, Rect};

/// A set of places in a chunk is a `u64`.
pub const CHUNK_SLOTS: usize = u64::BITS as usize;

/// Bounds that meet nothing, and add nothing to a union.
pub const NOWHERE: Rect = Rect { min: Point([i64::MAX / 2; 2]), max: Point([i64::MIN / 2; 2]) };
const IN_RANGE: Rect = Rect { min: Point([-MAX_LENGTH; 2]), max: Point([MAX_LENGTH; 2]) };

#[derive(Clone, Copy)]
pub struct Look {
    pub symbol: Symbol,
    pub colour: u8,
    pub bore_mm: u8,
}

/// One shape, unpacked.
#[derive(Clone, Copy)]
pub struct Cell {
    pub bounds: Rect,
    pub look: Look,
    /// A slanting line runs from its bottom left corner, not its top left.
    pub rising: bool,
}

impl Cell {
    /// Its smaller dimension, which no track changes. A pipe has none. Text counts double, and a frame line as large,
    /// since they read badly as pixels.
    #[inline]
    pub fn girth(&self) -> i64 {
        let [width, height] = self.bounds.size().0;
        match self.look.symbol {
            Symbol::Pipe => 0,
            Symbol::Frame => MAX_LENGTH,
            Symbol::Text => height * 2,
            _ => width.min(height),
        }
    }
}

pub struct Cells {
    /// `x`, `y`, `w` and `h`, or a pipe's two ends. Each is in micrometres from the position of a track, above that
    /// track's number. Sizes have no track.
    numbers: [[i64; 4]; CHUNK_SLOTS],
    looks: [Look; CHUNK_SLOTS],
    pub occupied: u64,
}

impl Cells {
    #[inline(always)]
    pub fn get(&self, place: usize, positions: &Positions) -> Cell {
        let ([a, b, c, d], look) = (self.numbers[place], self.looks[place]);
        let number = |word: i64| word.wrapping_add(positions[usize::from(word as Track)]) >> Track::BITS;
        let (a, b) = (number(a), number(b));
        let (c, d) = match look.symbol {
            Symbol::Pipe => (number(c), number(d)),
            _ => (a + (c >> Track::BITS), b + (d >> Track::BITS)),
        };
        let bounds = Rect { min: Point([a.min(c), b.min(d)]), max: Point([a.max(c), b.max(d)]) };
        Cell { bounds, look, rising: (a < c) != (b < d) }
    }

    #[inline]
    pub fn all(&self, positions: &Positions) -> impl Iterator<Item = (usize, Cell)> {
        self.among(u64::MAX, positions)
    }

    #[inline]
    pub fn among(&self, set: u64, positions: &Positions) -> impl Iterator<Item = (usize, Cell)> {
        places(self.occupied & set).map(
            #[inline(always)]
            |place| (place, self.get(place, positions)),
        )
    }

    #[inline]
    pub fn set(&mut self, place: usize, figure: Option<Figure>, tracks: [Track; 4], positions: &Positions) {
        self.occupied = self.occupied & !(1 << place) | u64::from(figure.is_some()) << place;
        let Some(Figure { symbol, colour, from, to, bore, .. }) = figure else { return };
        let ([a, b], [c, d]) = (from.0, if symbol == Symbol::Pipe { to.0 } else { (to - from).0 });
        let word = |number: i64, track: Track| {
            (number << Track::BITS | i64::from(track)).wrapping_sub(positions[usize::from(track)])
        };
        self.numbers[place] = std::array::from_fn(|at| word([a, b, c, d][at], tracks[at]));
        self.looks[place] = Look { symbol, colour, bore_mm: (bore / MM).min(u8::MAX.into()) as u8 };
    }

    pub fn leave_tracks(&mut self, positions: &Positions) {
        for word in self.numbers.as_flattened_mut() {
            *word = word.wrapping_add(positions[usize::from(*word as Track)]) & !i64::from(Track::MAX);
        }
    }
}

/// The cells are boxed, so that a growing index never moves them, and a search passes over the rest quickly.
pub struct Chunk {
    /// It holds every shape. It grows with each move of a track, and is measured again when a search meets it.
    reach: std::cell::Cell<Rect>,
    is_measured: std::cell::Cell<bool>,
    pub greatest_girth: i64,
    pub cells: Box<Cells>,
    /// The epochs in which a shape was last read, and in which one was read or moved.
    pub read: u64,
    pub changed: u64,
}

impl Default for Chunk {
    fn default() -> Self {
        let looks = [Look { symbol: Symbol::Box, colour: 0, bore_mm: 0 }; CHUNK_SLOTS];
        let cells = Box::new(Cells { numbers: [[0; 4]; CHUNK_SLOTS], looks, occupied: 0 });
        Self {
            reach: NOWHERE.into(),
            is_measured: true.into(),
            greatest_girth: 0,
            cells,
            read: 0,
            changed: 0,
        }
    }
}

impl Chunk {
    #[inline]
    pub fn reach(&self) -> Rect {
        self.reach.get()
    }

    pub fn is_measured(&self) -> bool {
        self.is_measured.get()
    }

    /// The least bounds that hold every shape.
    pub fn bounds(&self, positions: &Positions) -> Rect {
        if !self.is_measured.replace(true) {
            self.reach.set(self.cells.all(positions).fold(NOWHERE, |all, (_, cell)| all.union(cell.bounds)));
        }
        self.reach()
    }

    /// Notes that some shapes have moved so far. Returns whether all are sure to be in range still.
    #[inline]
    pub fn note_moved(&mut self, distance: i64, epoch: u64) -> bool {
        if self.cells.occupied != 0 {
            (*self.reach.get_mut(), *self.is_measured.get_mut()) = (self.reach().grown(distance), false);
            self.changed = epoch;
        }
        IN_RANGE.contains(self.reach())
    }

    pub fn note_read(&mut self, positions: &Positions, epoch: u64) {
        let include = |(bounds, girth): (Rect, i64), (_, cell): (_, Cell)| {
            (bounds.union(cell.bounds), girth.max(cell.girth()))
        };
        (*self.reach.get_mut(), self.greatest_girth) = self.cells.all(positions).fold((NOWHERE, 0), include);
        (*self.is_measured.get_mut(), self.read, self.changed) = (true, epoch, epoch);
    }
}
