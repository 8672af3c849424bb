//! An image of strokes, which is repainted by tiles.
//!
//! A change *damages* the tiles in which it alters a pixel. Those are wiped, and the strokes that meet them are painted
//! again. That needs no clipping, since painting a stroke twice changes nothing.

use std::ops::Range;

use super::stroke::{Area, COLOUR_BITS, Form, Ink, Stroke};
use crate::figure::COLOURS;

/// A row of tiles is a `u128`.
pub const TILE_PX: usize = 32;
/// What lies behind the pipes that would move.
pub const HALO: Ink = 4 << COLOUR_BITS | COLOURS as u8;

#[derive(Default)]
pub struct Raster {
    /// Whole tiles, by rows of pixels.
    inks: Vec<Ink>,
    size: [usize; 2],
    /// By row, the tiles that must be painted, and those that have been since they were last taken.
    damaged: Vec<u128>,
    untaken: Vec<u128>,
}

impl Raster {
    /// Starts again, with every tile damaged.
    pub fn reset(&mut self, size: [usize; 2]) {
        let [columns, rows] = size.map(|side| side.div_ceil(TILE_PX));
        self.size = [columns * TILE_PX, rows * TILE_PX];
        let pixels = self.size[0] * self.size[1];
        self.inks.reserve_exact(pixels.saturating_sub(self.inks.len()));
        self.inks.resize(pixels, 0);
        (self.damaged, self.untaken) = (vec![run(0..columns); rows], vec![0; rows]);
    }

    /// The rows and the columns of the tiles that an area meets, with a halo.
    #[inline]
    fn tiles(&self, [left, top, right, bottom]: Area) -> (Range<usize>, u128) {
        let span = |first: i16, last: i16, pixels: usize| {
            let tile = |pixel: i16| pixel.div_euclid(TILE_PX as i16);
            let within = |tile: i16| (tile.max(0) as usize).min(pixels / TILE_PX);
            within(tile(first - 1))..within(tile(last + 1) + 1)
        };
        (span(top, bottom, self.size[1]), run(span(left, right, self.size[0])))
    }

    pub fn damage(&mut self, area: Area) {
        let (rows, columns) = self.tiles(area);
        self.damaged[rows].iter_mut().for_each(|row| *row |= columns);
    }

    #[inline]
    pub fn is_damaged(&self, area: Area) -> bool {
        let (rows, columns) = self.tiles(area);
        self.damaged[rows].iter().any(|row| row & columns != 0)
    }

    /// Wipes the damaged tiles, and returns whether there are any.
    pub fn wipe(&mut self) -> bool {
        for (band, &tiles) in self.inks.chunks_mut(self.size[0] * TILE_PX).zip(&self.damaged) {
            let mut rest = tiles;
            while let Some(columns) = take_run(&mut rest) {
                let columns = columns.start * TILE_PX..columns.end * TILE_PX;
                band.chunks_mut(self.size[0]).for_each(|row| row[columns.clone()].fill(0));
            }
        }
        self.damaged.iter().any(|&row| row != 0)
    }

    #[inline(never)]
    pub fn paint(&mut self, strokes: &[Stroke]) {
        let (inks, size) = (&mut self.inks[..], self.size.map(|side| side as i32));
        for &Stroke { area, form, ink } in strokes {
            let area @ [left, top, right, bottom] = area.map(i32::from);
            match form {
                Form::Solid => fill(inks, size, area, ink),
                Form::Haloed => {
                    fill(inks, size, [left - 1, top - 1, right + 1, bottom + 1], HALO);
                    fill(inks, size, area, ink);
                }
                Form::Hollow => outline(inks, size, area, ink),
                Form::Falling | Form::Rising => slant(inks, size, area, form, ink),
            }
        }
    }

    /// Says that every stroke has been painted.
    pub fn finish(&mut self) {
        self.untaken.iter_mut().zip(&mut self.damaged).for_each(|(row, new)| *row |= std::mem::take(new));
    }

    /// Takes a run of tiles that have been painted: its left and top pixel, and its rows.
    pub fn take(&mut self) -> Option<([usize; 2], impl Iterator<Item = &[Ink]>)> {
        let (row, columns) =
            self.untaken.iter_mut().enumerate().find_map(|(at, row)| Some((at, take_run(row)?)))?;
        let (top, columns) = (row * TILE_PX, columns.start * TILE_PX..columns.end * TILE_PX);
        let rows = self.inks[top * self.size[0]..].chunks(self.size[0]).take(TILE_PX);
        Some(([columns.start, top], rows.map(move |row| &row[columns.clone()])))
    }
}

fn outline(inks: &mut [Ink], size: [i32; 2], [left, top, right, bottom]: [i32; 4], ink: Ink) {
    let sides = [[left, top, right, top], [left, bottom, right, bottom]];
    let ends = [[left, top, left, bottom], [right, top, right, bottom]];
    sides.into_iter().chain(ends).for_each(|edge| fill(inks, size, edge, ink));
}

/// Paints a line as one run of pixels in each row.
fn slant(inks: &mut [Ink], size: [i32; 2], [left, top, right, bottom]: [i32; 4], form: Form, ink: Ink) {
    for row in top.max(0)..=bottom.min(size[1]) {
        let down = if form == Form::Rising { bottom - row } else { row - top };
        let [first, next] =
            [down, down + 1].map(|down| left + down * (right - left + 1) / (bottom - top + 1));
        fill(inks, size, [first, row, first.max(next - 1), row], ink);
    }
}

#[inline(always)]
fn fill(inks: &mut [Ink], [width, height]: [i32; 2], [left, top, right, bottom]: [i32; 4], ink: Ink) {
    let (left, top, right, bottom) = (left.max(0), top.max(0), right.min(width - 1), bottom.min(height - 1));
    if left > right || top > bottom {
        return;
    }
    let mut put = |at: i32| inks[at as usize] = inks[at as usize].max(ink);
    let (first, last) = (top * width + left, bottom * width + right);
    // Most strokes are three pixels or fewer. Without a loop, those take no branch that is hard to foresee.
    if (right - left) + (bottom - top) <= 2 && (left == right || top == bottom) {
        put(first);
        put(last);
        put(((top + bottom) >> 1) * width + ((left + right) >> 1));
        return;
    }
    for row in top..bottom + 1 {
        (row * width + left..row * width + right + 1).for_each(&mut put);
    }
}

/// The tiles of some columns.
#[inline]
fn run(columns: Range<usize>) -> u128 {
    let before = |column: usize| !u128::MAX.unbounded_shl(column as u32);
    before(columns.end) & !before(columns.start)
}

/// Takes the first run of tiles out of a row.
fn take_run(tiles: &mut u128) -> Option<Range<usize>> {
    let start = (*tiles != 0).then(|| tiles.trailing_zeros() as usize)?;
    let columns = start..start + (*tiles >> start).trailing_ones() as usize;
    *tiles &= !run(columns.clone());
    Some(columns)
}
