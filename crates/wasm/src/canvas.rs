//! What the page draws from.

use loft_editor::{Camera, Patch, Picture, Surface};
use wasm_bindgen::prelude::*;

use crate::{Host, Session};

fn camera(numbers: &[f64]) -> Camera {
    match *numbers {
        [x, y, scale, width, height] => Camera { x, y, scale, width, height },
        _ => Camera::default(),
    }
}

/// A camera is `[x, y, scale, width, height]`. A surface is 0 for the backdrop and 1 for the minimap.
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

    /// Whether the problem list has changed since this was last asked.
    #[wasm_bindgen(js_name = takeFound)]
    pub fn take_found(&mut self) -> bool {
        self.editor.take_found()
    }

    /// Brings one slice of the problem list up to date. Returns whether there is more to do.
    pub fn survey(&mut self) -> bool {
        self.editor.survey(self.copy.layout())
    }

    /// Sets the colours of the rasters, from JSON.
    #[wasm_bindgen(js_name = setPalette)]
    pub fn set_palette(&mut self, palette: &str) -> Result<(), JsError> {
        self.editor.set_palette(&serde_json::from_str(palette)?);
        Ok(())
    }

    /// Brings the raster of a crowded view up to date.
    #[wasm_bindgen(js_name = paintBackdrop)]
    pub fn paint_backdrop(&mut self) {
        self.editor.paint_backdrop();
    }

    /// Whether the minimap needs painting.
    #[wasm_bindgen(js_name = isMinimapStale)]
    pub fn is_minimap_stale(&self, view: &[f64]) -> bool {
        self.editor.is_minimap_stale(camera(view))
    }

    /// Paints one slice of the minimap. Returns whether that finished a pass.
    #[wasm_bindgen(js_name = paintMinimap)]
    pub fn paint_minimap(&mut self, view: &[f64]) -> bool {
        self.editor.paint_minimap(camera(view))
    }

    /// Takes a part of a raster that painting has changed: its left, top, width and height, and its pixels' address.
    #[wasm_bindgen(js_name = takePatch)]
    pub fn take_patch(&mut self, surface: usize) -> Option<Vec<usize>> {
        let Patch { corner: [x, y], width, pixels } =
            self.editor.take_patch([Surface::Backdrop, Surface::Minimap][surface])?;
        Some(vec![x, y, width, pixels.len() / width, pixels.as_ptr() as usize])
    }
}
