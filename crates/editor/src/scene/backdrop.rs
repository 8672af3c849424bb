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
}

#[derive(Default)]
pub(super) struct Backdrop {
    pub raster: Raster,
    /// What it shows: the camera, and the version of the set of shapes that would move.
    aim: Option<(Grid, u64)>,
    epoch: u64,
    /// By chunk.
    drawn: Vec<Drawn>,
}

impl Backdrop {
    pub fn forget(&mut self) {
        self.aim = None;
    }
}

fn cover<'a>(strokes: impl Iterator<Item = &'a Stroke>) -> Option<Area> {
    let union = |a: Area, b: Area| [a[0].min(b[0]), a[1].min(b[1]), a[2].max(b[2]), a[3].max(b[3])];
    strokes.map(|stroke| stroke.area).reduce(union)
}

impl Drawn {
    #[inline(never)]
    fn replace(&mut self, strokes: &[Stroke], raster: &mut Raster) {
        let same_start = self.strokes.iter().zip(strokes).take_while(|(old, new)| old == new).count();
        let (old, new) = (&self.strokes[same_start..], &strokes[same_start..]);
        let same_end = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
        if same_end < old.len().max(new.len()) {
            // Between the first difference and the last, one area for all is quicker than comparing each.
            let differing = [old, new].map(|strokes| cover(strokes[..strokes.len() - same_end].iter()));
            differing.into_iter().flatten().for_each(|area| raster.damage(area));
            self.strokes.clear();
            self.strokes.reserve_exact(strokes.len());
            self.strokes.extend_from_slice(strokes);
            self.area = cover(strokes.iter());
        }
    }
}

impl Editor {
    /// Brings the raster of a crowded view up to date.
    pub fn paint_backdrop(&mut self) {
        let Backdrop { raster, aim, epoch, drawn } = &mut self.scene.backdrop;
        let (grid, positions) =
            (Grid::new(self.camera, self.camera.length(LARGE_PX)), &self.scene.tracks.positions);
        let (was, mut since) =
            (aim.replace((grid, self.focus.shown)), std::mem::replace(epoch, self.scene.epoch));
        if was.map(|(grid, _)| grid) != Some(grid) {
            raster.reset(grid.size);
            since = 0;
        }
        drawn.resize_with(self.scene.chunks.len(), Drawn::default);

        let (is_all_new, mut strokes) = (was != *aim, Vec::new());
        for (index, (chunk, drawn)) in self.scene.chunks.iter().zip(&mut *drawn).enumerate() {
            if chunk.changed <= since && !is_all_new {
                continue;
            }
            drawn.showing.take_if(|_| chunk.read > since);
            let mut showing = 0;
            if chunk.reach().meets(grid.view) {
                showing = *drawn.showing.get_or_insert_with(|| grid.showing(&chunk.cells, positions));
            }
            if showing != 0 || drawn.area.is_some() {
                grid.list(&chunk.cells, positions, [showing, self.focus.following(index)], &mut strokes);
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
