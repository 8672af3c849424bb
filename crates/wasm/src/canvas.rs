//! What the page draws from.

use loft_editor::{Camera, Picture};
use wasm_bindgen::prelude::*;

use crate::{Host, Session};

fn camera(numbers: &[f64]) -> Camera {
    match *numbers {
        [x, y, scale, width, height] => Camera { x, y, scale, width, height },
        _ => Camera::default(),
    }
}

/// A camera is `[x, y, scale, width, height]`. A surface is 0 for the view and 1 for the minimap.
#[wasm_bindgen]
impl Session {
    /// Says what is in view.
    pub fn look(&mut self, view: &[f64]) {
        self.editor.look(camera(view));
    }

    /// Works out what to draw now: see [`loft_editor::Picture`]. Returns the address and length of its shapes, those of
    /// its labels, whether it is crowded, and whether it and its texts differ from the last one's. The addresses
    /// hold until the next call of this.
    pub fn picture(&mut self) -> Vec<usize> {
        let last = std::mem::replace(&mut self.picture, self.editor.picture(self.copy.layout()));
        let Picture { shapes, labels, crowded, texts } = &self.picture;
        vec![
            shapes.as_ptr() as usize,
            shapes.len(),
            labels.as_ptr() as usize,
            labels.len(),
            (*crowded).into(),
            (last != self.picture).into(),
            (last.texts != *texts).into(),
        ]
    }

    /// The texts of that picture's labels.
    pub fn texts(&self) -> String {
        self.picture.texts.clone()
    }

    /// Whether sweeping has found a change near the view since this was last asked.
    #[wasm_bindgen(js_name = takeFound)]
    pub fn take_found(&mut self) -> bool {
        self.editor.take_found()
    }

    /// Brings one slice of the index up to date. Returns whether there is more to do.
    pub fn sweep(&mut self) -> bool {
        self.editor.sweep(self.copy.layout())
    }

    /// Brings one slice of the problem list up to date. Returns whether there is more to do.
    pub fn survey(&mut self) -> bool {
        self.editor.survey(self.copy.layout())
    }

    /// Sets the colours of the rasters, from JSON.
    #[wasm_bindgen(js_name = setPalette)]
    pub fn set_palette(&mut self, palette: &str) -> Result<(), JsError> {
        self.palette = serde_json::from_str(palette)?;
        Ok(())
    }

    /// Whether a raster needs painting.
    #[wasm_bindgen(js_name = isStale)]
    pub fn is_stale(&self, surface: usize, view: &[f64]) -> bool {
        self.editor.is_stale(&self.rasters[surface], camera(view), &self.palette)
    }

    /// Paints one slice of a raster. When that finishes a pass, returns its camera and its pixels' address.
    pub fn paint(&mut self, surface: usize, view: &[f64]) -> Option<Vec<f64>> {
        let raster = &mut self.rasters[surface];
        self.editor.paint(self.copy.layout(), raster, camera(view), &self.palette).then(|| {
            let (Camera { x, y, scale, .. }, [width, height]) = (raster.camera, raster.size());
            vec![x, y, scale, width as f64, height as f64, raster.pixels.as_ptr() as usize as f64]
        })
    }
}
