//! Keeping the index close to the layout, a slice at a time.
//!
//! Reading a shape costs several cache misses, and colleagues move half of a large layout all the time. So a slice
//! spends most where it shows:
//!
//! | what | how it is found |
//! |---|---|
//! | a shape that was made, deleted or written | the layout lists it, and it is read at once |
//! | a ripple near the view | the chunks there are read in a short round of their own |
//! | a block that has moved as a whole | two shapes of each chunk are probed, and give its drift |
//! | anything else | every chunk is read in a long round |

use loft_layout::Layout;

use super::{CHUNK_SLOTS, Cell, Chunk, Corners, NOWHERE, Scene, corners, millimetres, shifted, union};
use crate::figure::{Figure, figures};
use crate::geometry::Rect;

/// A layout of no more chunks than this is read whole in one slice.
const SMALL_CHUNKS: usize = 128;
/// What one slice does in a larger one, which takes a few tenths of a millisecond.
const NEAR_READS: usize = 3;
const PROBES: usize = 32;
const FAR_READS: usize = 2;
/// Out of view, probes that agree this well give a drift.
const FAR_TOLERANCE_MM: u32 = 2000;

/// Where each round has got to.
#[derive(Default)]
pub(super) struct Rounds {
    near: usize,
    probe: usize,
    far: usize,
    /// How many chunks the long round has to pass before all are fresh.
    pub unread: usize,
    /// How many of the layout's touched shapes have been read.
    touched: u64,
    /// Whether the short round has found a change that has not been asked for.
    found: bool,
}

impl Scene {
    /// Says that anything may have changed.
    pub fn invalidate(&mut self, layout: &Layout) {
        self.epoch += 1;
        self.rounds.unread = usize::MAX;
        let touched = layout.touched_since(&mut self.rounds.touched);
        self.freshen(layout, touched);
    }

    /// Says that the view may look different, though no shape in it has changed.
    pub fn note_found(&mut self) {
        self.rounds.found = true;
    }

    /// Forgets all, and reads the whole layout.
    pub fn reload(&mut self, layout: &Layout) {
        self.cells.clear();
        self.chunks.clear();
        self.invalidate(layout);
    }

    /// Does one slice of each round. Returns whether any chunk may still be stale.
    fn sweep(&mut self, layout: &Layout, view: Rect) -> bool {
        self.take_in_new_slots(layout);
        let (figure, count) = (figures(layout), self.chunks.len());
        if self.rounds.unread == 0 {
            return false;
        }
        if count <= SMALL_CHUNKS {
            (0..count).for_each(|chunk| self.rounds.found |= self.refresh(chunk, &figure));
            self.rounds.unread = 0;
            return false;
        }

        let Rect { min, max } = view.grown(view.size().0.into_iter().max().unwrap_or(0) / 4);
        let (area, mut reads) = (corners(min, max), 0);
        for chunk in (self.rounds.near..count).chain(0..self.rounds.near.min(count)) {
            if self.chunks[chunk].epoch != self.epoch && self.chunks[chunk].meets(area) {
                self.rounds.found |= self.refresh(chunk, &figure);
                (self.rounds.near, reads) = (chunk + 1, reads + 1);
                if reads == NEAR_READS {
                    break;
                }
            }
        }
        for _ in 0..PROBES {
            self.rounds.probe = (self.rounds.probe + 1) % count;
            self.probe(layout, self.rounds.probe, FAR_TOLERANCE_MM);
        }
        for _ in 0..FAR_READS {
            self.rounds.far = (self.rounds.far + 1) % count;
            self.refresh(self.rounds.far, &figure);
        }
        self.rounds.unread = self.rounds.unread.min(count).saturating_sub(FAR_READS);
        self.rounds.unread > 0
    }

    /// Reads a small layout whole, and probes all of a large one.
    pub fn survey(&mut self, layout: &Layout) {
        self.sweep(layout, Rect::default());
        (0..self.chunks.len()).for_each(|chunk| _ = self.probe(layout, chunk, FAR_TOLERANCE_MM));
    }

    /// Reads the chunks of new slots out of turn, so that new shapes show at once.
    fn take_in_new_slots(&mut self, layout: &Layout) {
        let (known, slots) = (self.cells.len(), layout.shape_slots() as usize);
        if slots != known {
            if slots > self.cells.capacity() {
                self.cells.reserve_exact(slots + slots / 16 + CHUNK_SLOTS - known);
            }
            self.cells.resize(slots, Cell::EMPTY);
            self.chunks.truncate(known / CHUNK_SLOTS);
            self.chunks.resize(slots.div_ceil(CHUNK_SLOTS), Chunk::UNREAD);
            let figure = figures(layout);
            (known / CHUNK_SLOTS..self.chunks.len()).for_each(|chunk| _ = self.refresh(chunk, &figure));
        }
    }

    /// Reads some slots out of turn.
    pub fn freshen(&mut self, layout: &Layout, slots: impl Iterator<Item = u32>) {
        self.take_in_new_slots(layout);
        let figure = figures(layout);
        for slot in slots {
            let Some(chunk) = self.chunks.get_mut(slot as usize / CHUNK_SLOTS) else { continue };
            let undrifted = |cell: Cell| Cell {
                bounds: shifted(cell.bounds, chunk.drift.map(i32::saturating_neg)),
                ..cell
            };
            let cell = figure(slot).map(Cell::of).map_or(Cell::EMPTY, undrifted);
            chunk.include(&cell);
            self.cells[slot as usize] = cell;
        }
    }

    /// Sets a stale chunk's drift, or reads it if its probes have not moved alike. Returns whether it was read.
    pub(super) fn probe(&mut self, layout: &Layout, index: usize, tolerance_mm: u32) -> bool {
        let chunk = &mut self.chunks[index];
        let Some(probes) = chunk.probes.filter(|_| chunk.epoch != self.epoch) else { return false };
        let moved = probes.map(|(offset, was)| {
            let now = layout.corner((index * CHUNK_SLOTS) as u32 + u32::from(offset))?.map(millimetres);
            Some([0, 1].map(|axis| now[axis].saturating_sub(was[axis])))
        });
        if let [Some(first), Some(last)] = moved
            && (0..2).all(|axis| first[axis].abs_diff(last[axis]) <= tolerance_mm)
        {
            chunk.drift = first;
            return false;
        }
        self.refresh(index, &figures(layout));
        true
    }

    /// Reads a chunk if it is stale. Returns whether it had changed.
    pub(super) fn refresh(&mut self, index: usize, figure: &impl Fn(u32) -> Option<Figure>) -> bool {
        if self.chunks[index].epoch == self.epoch {
            return false;
        }
        let (mut chunk, mut changed) = (Chunk { epoch: self.epoch, ..Chunk::UNREAD }, false);
        for slot in self.slots_of(index) {
            let figure = figure(slot as u32);
            if let Some(figure) = &figure {
                let probe = ((slot % CHUNK_SLOTS) as u8, figure.from.0.map(millimetres));
                chunk.probes.get_or_insert([probe; 2])[1] = probe;
            }
            let cell = figure.map_or(Cell::EMPTY, Cell::of);
            chunk.include(&cell);
            changed |= std::mem::replace(&mut self.cells[slot], cell) != cell;
        }
        self.chunks[index] = chunk;
        changed
    }
}

impl Chunk {
    const UNREAD: Self =
        Self { bounds: NOWHERE, greatest_girth_mm: 0, epoch: u64::MAX, drift: [0, 0], probes: None };

    fn include(&mut self, cell: &Cell) {
        self.bounds = union(self.bounds, cell.bounds);
        self.greatest_girth_mm = self.greatest_girth_mm.max(cell.girth_mm());
    }

    /// Whether it was in an area when read, or has drifted there.
    #[inline]
    pub(super) fn meets(&self, area: Corners) -> bool {
        self.holds(self.bounds, area)
    }

    /// The same for some bounds within it.
    #[inline]
    pub(super) fn holds(&self, bounds: Corners, area: Corners) -> bool {
        super::meet(bounds, area) || (self.drift != [0, 0] && super::meet(shifted(bounds, self.drift), area))
    }
}

impl crate::Editor {
    /// Brings one slice of the index up to date. Returns whether there is more to do.
    pub fn sweep(&mut self, layout: &Layout) -> bool {
        self.scene.sweep(layout, self.camera.view())
    }

    /// Whether sweeping has found a change near the view since this was last asked.
    pub fn take_found(&mut self) -> bool {
        std::mem::take(&mut self.scene.rounds.found)
    }
}
