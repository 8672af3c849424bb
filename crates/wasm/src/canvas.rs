//! What the page draws from.

use loft_editor::Camera;
use wasm_bindgen::prelude::*;

use crate::{Host, Session};

/// One frame's symbols and labels: see [`loft_editor::Picture`].
#[wasm_bindgen(getter_with_clone)]
pub struct Picture {
    pub shapes: Vec<f64>,
    pub labels: Vec<f64>,
    pub texts: String,
    pub crowded: bool,
}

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

    /// What to draw now.
    pub fn picture(&mut self) -> Picture {
        let loft_editor::Picture { shapes, labels, texts, crowded } = self.editor.picture(self.copy.layout());
        Picture { shapes, labels, texts, crowded }
    }

    /// Brings one slice of the index up to date. Returns whether there is more to do.
    pub fn sweep(&mut self) -> bool {
        self.editor.sweep(self.copy.layout())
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
