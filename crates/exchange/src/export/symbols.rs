//! The strokes of each symbol, from the table that the editor's canvas draws from too.

use std::sync::LazyLock;

use loft_drawing::pose::VALVE_TYPES;
use loft_drawing::print::Print;
use rustc_hash::FxHashMap;
use serde::Deserialize;

use super::sheet::{Colour, HULL, mm};
use crate::Area;

pub type Point = [f64; 2];

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Fill {
    Tint,
    Paper,
    Ink,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// Between two corners.
    Rect,
    /// A rectangle that only hides what is under it.
    Mask,
    /// Between two corners.
    Oval,
    Polygon,
    Line,
    /// A liquid's surface: a line whose every second point is the control point of a quadratic curve.
    Waves,
}

/// Its points are fractions of the shape, or, if it turns, fractions along and across the way that it faces.
#[derive(Deserialize)]
pub struct Part {
    pub form: Form,
    points: Option<Vec<f64>>,
    /// The corners' radius, or the depth of the waves, as a fraction of the shorter side.
    #[serde(default)]
    round: f64,
    #[serde(default)]
    turns: bool,
    pub fill: Option<Fill>,
    #[serde(default)]
    pub stroke: bool,
}

/// A part of a symbol, in its place. Lengths are millimetres.
pub struct Stroke {
    pub part: &'static Part,
    pub points: Vec<Point>,
    pub radius: f64,
}

impl Stroke {
    /// The colour and opacity of its inside. A box or a tank can lie over another layer's shapes, which must show through it.
    pub fn filling(&self, print: &Print, ink: Colour) -> Option<(Colour, f64)> {
        match self.part.fill? {
            Fill::Tint if print.symbol() == "box" && print.system() == HULL => None,
            Fill::Paper if print.encloses() => None,
            Fill::Tint if print.encloses() => Some((ink, 0.11)),
            Fill::Tint => Some((ink.tint(), 1.0)),
            Fill::Ink => Some((ink, 1.0)),
            Fill::Paper => Some((Colour::WHITE, 1.0)),
        }
    }
}

/// The strokes of any shape but a pipe or a frame, which are lines.
pub fn strokes(print: &Print) -> impl Iterator<Item = Stroke> {
    static SYMBOLS: LazyLock<FxHashMap<&str, Vec<Part>>> =
        LazyLock::new(|| serde_json::from_str(loft_drawing::look::SYMBOLS).expect("the table is sound"));
    let area = Area::between(print.ends());
    let (corner, size) = (area.min.map(mm), area.size().map(mm));
    let pose = print.pose();
    let parts = match pose.variant {
        0 => SYMBOLS.get(print.symbol()),
        variant => SYMBOLS.get(&*format!("valve {}", VALVE_TYPES[variant])),
    };
    parts.into_iter().flatten().map(move |part| {
        let radius = size[0].min(size[1]) * part.round;
        let place = |&pair: &Point| {
            let pair = if part.turns { pose.place(pair) } else { pair };
            [0, 1].map(|axis| corner[axis] + pair[axis] * size[axis])
        };
        let (pairs, _) = part.points.as_deref().unwrap_or(&[0.0, 0.0, 1.0, 1.0]).as_chunks();
        let points = match part.form {
            Form::Waves => waves(corner, size[0], radius),
            Form::Polygon | Form::Line => pairs.iter().map(place).collect(),
            Form::Rect | Form::Mask | Form::Oval => {
                let (from, to) = (place(&pairs[0]), place(&pairs[1]));
                [f64::min, f64::max].map(|pick| [0, 1].map(|axis| pick(from[axis], to[axis]))).into()
            }
        };
        Stroke { part, points, radius }
    })
}

fn waves([x, y]: Point, width: f64, depth: f64) -> Vec<Point> {
    let quarters = ((width / depth).round() as usize).clamp(2, 60) * 4;
    let point =
        |at: usize| [x + width * at as f64 / quarters as f64, y + depth * [1.0, 0.82, 1.0, 1.18][at % 4]];
    (0..=quarters).map(point).collect()
}
