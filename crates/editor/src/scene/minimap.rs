//! Every shape as pixels, for the minimap. It is painted whole, in passes of many slices.

use super::raster::Raster;
use super::stroke::Grid;
use crate::Camera;
use crate::Editor;

/// A slice paints this many chunks, which takes about a tenth of a millisecond.
const SLICE_CHUNKS: usize = 96;

#[derive(Default)]
pub(super) struct Minimap {
    pub raster: Raster,
    /// The camera of the latest pass, and the epoch in which it began.
    aim: Option<(Grid, u64)>,
    /// The next chunk to paint, while a pass is under way.
    cursor: Option<usize>,
}

impl Minimap {
    pub fn forget(&mut self) {
        self.aim = None;
    }
}

impl Editor {
    /// Whether the minimap has a pass under way, or its last one is out of date.
    pub fn is_minimap_stale(&self, camera: Camera) -> bool {
        let Minimap { aim, cursor, .. } = &self.scene.minimap;
        cursor.is_some() || *aim != Some((Grid::new(camera, i64::MAX), self.scene.epoch))
    }

    /// Paints one slice of the minimap, starting a pass if none is under way. Returns whether that finished the pass.
    pub fn paint_minimap(&mut self, camera: Camera) -> bool {
        let (Minimap { raster, aim, cursor }, grid) = (&mut self.scene.minimap, Grid::new(camera, i64::MAX));
        let first = cursor.filter(|_| aim.is_some_and(|(was, _)| was == grid)).unwrap_or_else(|| {
            *aim = Some((grid, self.scene.epoch));
            raster.reset(grid.size);
            raster.wipe();
            0
        });
        let (positions, mut strokes) = (&self.scene.tracks.positions, Vec::new());
        for chunk in self.scene.chunks.iter().skip(first).take(SLICE_CHUNKS) {
            grid.list(&chunk.cells, positions, [grid.showing(&chunk.cells, positions), 0], &mut strokes);
            raster.paint(&strokes);
        }
        *cursor = Some(first + SLICE_CHUNKS).filter(|&next| next < self.scene.chunks.len());
        if cursor.is_none() {
            raster.finish();
        }
        cursor.is_none()
    }
}
