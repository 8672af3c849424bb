//! The view: from pixels to the layout, and back.

use loft_layout::MAX_LENGTH;
use serde::{Deserialize, Serialize};

use crate::geometry::{MM, Point, Rect};

/// What is in view: a window of pixels on the layout.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Camera {
    /// The window's left edge, in millimetres.
    pub x: f64,
    /// Its top edge, in millimetres.
    pub y: f64,
    /// Pixels to a millimetre.
    pub scale: f64,
    /// Its width in pixels.
    pub width: f64,
    /// Its height in pixels.
    pub height: f64,
}

impl Default for Camera {
    fn default() -> Self {
        Self { x: 0.0, y: 0.0, scale: 1.0, width: 1000.0, height: 1000.0 }
    }
}

impl Camera {
    /// How many micrometres so many pixels cover.
    pub(crate) fn length(&self, pixels: f64) -> i64 {
        (pixels / self.scale * MM as f64).min(MAX_LENGTH as f64) as i64
    }

    pub(crate) fn pixels(&self, length: i64) -> f64 {
        length as f64 * self.scale / MM as f64
    }

    pub(crate) fn screen(&self, point: Point) -> [f64; 2] {
        let [x, y] = point.into();
        [(x - self.x) * self.scale, (y - self.y) * self.scale]
    }

    pub(crate) fn view(&self) -> Rect {
        let far = [self.x + self.width / self.scale, self.y + self.height / self.scale];
        Rect::between([self.x, self.y].into(), far.into())
    }

    /// The largest round length that is no more than two pixels.
    pub(crate) fn step(&self) -> i64 {
        let round = (0..12).flat_map(|power| [1, 5].map(|digit| digit * 10i64.pow(power)));
        round.take_while(|&step| step <= self.length(2.0)).last().unwrap_or(1)
    }

    /// A length, to the nearest step.
    pub(crate) fn round(&self, length: i64) -> i64 {
        let step = self.step();
        (length + step / 2).div_euclid(step) * step
    }
}
