//! What is where, and what to draw.
//!
//! The index is a flat copy of every shape's four numbers, by slot, with one bounding box for each chunk of slots.
//! Nothing in it is ever rebuilt or rebalanced. It [follows](follow) each change to the layout exactly, so whatever
//! is drawn from it is what would be drawn from nothing.

mod backdrop;
mod cells;
mod follow;
mod hit;
mod minimap;
mod nearby;
mod patch;
mod picture;
mod raster;
mod stroke;
mod tracks;

use self::cells::{CHUNK_SLOTS, Chunk, NOWHERE};
pub use self::patch::{Palette, Patch, Surface};
pub use self::picture::Picture;
use crate::geometry::Rect;

#[derive(Default)]
pub(crate) struct Scene {
    chunks: Vec<Chunk>,
    tracks: tracks::Tracks,
    /// Counts changes to the index.
    epoch: u64,
    /// How often the layout that it has read had called its curtains, if it has read this one.
    curtain_calls: Option<u64>,
    /// Whether the index holds so many shapes in view that only the large ones are drawn as symbols.
    crowded: bool,
    backdrop: backdrop::Backdrop,
    minimap: minimap::Minimap,
    patches: patch::Patches,
}

impl Scene {
    /// The slots of the shapes that are in an area, and at least so thick.
    pub fn near(&self, area: Rect, girth: i64) -> impl Iterator<Item = u32> + '_ {
        self.near_among(area, girth, |_| u64::MAX)
    }

    /// The same for only some places of each chunk.
    pub fn near_among(
        &self,
        area: Rect,
        girth: i64,
        among: impl Fn(usize) -> u64,
    ) -> impl Iterator<Item = u32> {
        let (chunks, positions) = (self.chunks.iter().enumerate(), &self.tracks.positions[..]);
        let is_near = move |chunk: &Chunk| chunk.reach().meets(area) && chunk.bounds(positions).meets(area);
        chunks.filter(move |(_, chunk)| chunk.greatest_girth >= girth && is_near(chunk)).flat_map(
            move |(index, chunk)| {
                let cells = chunk
                    .cells
                    .among(among(index), positions)
                    .filter(move |(_, it)| it.girth() >= girth && it.bounds.meets(area));
                cells.map(move |(place, _)| (index * CHUNK_SLOTS + place) as u32)
            },
        )
    }

    /// The bounds of the shapes in some slots.
    pub fn bounds_of(&self, slots: impl Iterator<Item = u32>) -> Option<Rect> {
        let bounds = |slot: usize| {
            let cells = &self.chunks.get(slot / CHUNK_SLOTS)?.cells;
            Some(cells.among(1 << (slot % CHUNK_SLOTS), &self.tracks.positions).next()?.1.bounds)
        };
        slots.filter_map(|slot| bounds(slot as usize)).reduce(Rect::union)
    }

    /// Says that shapes may look different, though none has changed.
    pub fn restyle(&mut self) {
        self.backdrop.forget();
    }

    /// The bounds of everything.
    pub fn extent(&self) -> Option<Rect> {
        let measured = self.chunks.iter().filter(|chunk| chunk.is_measured()).map(Chunk::reach);
        let include = |all: Rect, chunk: &Chunk| {
            if all.contains(chunk.reach()) { all } else { all.union(chunk.bounds(&self.tracks.positions)) }
        };
        Some(self.chunks.iter().fold(measured.fold(NOWHERE, Rect::union), include))
            .filter(|&all| all != NOWHERE)
    }
}
