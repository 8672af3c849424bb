//! The small shapes of a crowded view, as a raster that lies under its symbols.
//!
//! It keeps each chunk's strokes. A chunk that has changed lists them again, and damages the raster only where they
//! differ, which for most of colleagues' edits is nowhere.

use super::picture::LARGE_PX;
use super::raster::Raster;
use super::stroke::{Area, Grid, Stroke};
use crate::Editor;

#[derive(Default)]
struct Drawn {
    strokes: Vec<Stroke>,
    area: Option<Area>,
    /// The places that may leave a stroke, if that is known.
    showing: Option<u64>,
    /// The places of the shapes that would move.
    halos: u64,
    /// The places that the filter picks.
    matches: u64,
}

#[derive(Default)]
pub(super) struct Backdrop {
    pub raster: Raster,
    /// The camera and the epoch that it shows.
    grid: Option<Grid>,
    epoch: u64,
    /// By chunk.
    drawn: Vec<Drawn>,
}

impl Backdrop {
    pub fn forget(&mut self) {
        self.grid = None;
    }
}

fn cover(strokes: &[Stroke]) -> Option<Area> {
    let union = |a: Area, b: Area| [a[0].min(b[0]), a[1].min(b[1]), a[2].max(b[2]), a[3].max(b[3])];
    strokes.iter().map(|stroke| stroke.area).reduce(union)
}

impl Drawn {
    #[inline(never)]
    fn replace(&mut self, strokes: &[Stroke], raster: &mut Raster) {
        let same_start = self.strokes.iter().zip(strokes).take_while(|(old, new)| old == new).count();
        let (old, new) = (&self.strokes[same_start..], &strokes[same_start..]);
        let same_end = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
        if same_end == old.len().max(new.len()) {
            return;
        }
        // One area for all from the first difference to the last is quicker than comparing each.
        let mut damaged = [self.area, cover(strokes)];
        self.area = damaged[1];
        if same_start + same_end > strokes.len() / 2 {
            damaged = [old, new].map(|strokes| cover(&strokes[..strokes.len() - same_end]));
        }
        damaged.into_iter().flatten().for_each(|area| raster.damage(area));
        self.strokes.clear();
        self.strokes.reserve_exact(strokes.len());
        self.strokes.extend_from_slice(strokes);
    }
}

impl Editor {
    /// Brings the raster of a crowded view up to date.
    pub fn paint_backdrop(&mut self) {
        let Backdrop { raster, grid: shown, epoch, drawn } = &mut self.scene.backdrop;
        let (grid, positions) =
            (Grid::new(self.camera, self.camera.length(LARGE_PX)), &self.scene.tracks.positions);
        let (was, since) = (shown.replace(grid), std::mem::replace(epoch, self.scene.epoch));
        let (has_moved, has_zoomed) = (was != Some(grid), !was.is_some_and(|was| was.has_scale_of(&grid)));
        if has_moved {
            raster.reset(grid.size);
        }
        drawn.resize_with(self.scene.chunks.len(), Drawn::default);

        let mut strokes = Vec::new();
        for (index, (chunk, drawn)) in self.scene.chunks.iter().zip(&mut *drawn).enumerate() {
            let (halos, matches) = (self.focus.following(index), self.filter.block(index));
            let is_alike = (drawn.halos, drawn.matches) == (halos, matches);
            (drawn.halos, drawn.matches) = (halos, matches);
            if is_alike && chunk.changed <= since && !has_moved {
                continue;
            }
            drawn.showing.take_if(|_| has_zoomed || chunk.read > since);
            let (mut showing, is_in_view) = (0, chunk.reach().meets(grid.view));
            if is_in_view {
                showing = *drawn.showing.get_or_insert_with(|| grid.showing(&chunk.cells, positions));
            }
            if is_in_view && self.filter.query.is_some() {
                let showing = showing & self.filter.visible(index);
                grid.list_filtered(&chunk.cells, positions, [showing, halos, matches], &mut strokes);
                drawn.replace(&strokes, raster);
            } else if showing != 0 || drawn.area.is_some() {
                grid.list(&chunk.cells, positions, [showing, halos], &mut strokes);
                drawn.replace(&strokes, raster);
            }
        }
        if raster.wipe() {
            for drawn in drawn {
                if drawn.area.is_some_and(|area| raster.is_damaged(area)) {
                    raster.paint(&drawn.strokes);
                }
            }
            raster.finish();
        }
    }
}
