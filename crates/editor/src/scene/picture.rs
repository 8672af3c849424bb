//! The list of symbols and labels to draw in one frame.

use std::cmp::Reverse;

use loft_layout::{Layout, Value};

use crate::Editor;
use crate::figure::{Figure, Symbol, figures};
use crate::geometry::{Axis, Camera, MM};

/// With more shapes than this in view, only the large ones are drawn as symbols, and the rest as a raster.
const MOST_SYMBOLS: usize = 2500;
/// The most marked shapes that are drawn as symbols though they are small.
const MOST_MARKED: usize = 1000;
/// In a crowded view, a shape this thick is large.
pub(super) const LARGE_PX: f64 = 12.0;
const SMALLEST_FONT_PX: f64 = 5.0;
const MOST_LABEL_CHARS: usize = 200;
/// The index is searched this far outside the view, for labels that overhang and shapes that are moving in.
const MARGIN_PX: f64 = 80.0;

/// What to draw, in pixels from the view's corner.
#[derive(Default)]
pub struct Picture {
    /// For each shape: symbol, colour, marks, two corners (or ends), and bore. In the order of drawing.
    pub shapes: Vec<f64>,
    /// For each label: colour, centre, font size and greatest width.
    pub labels: Vec<f64>,
    /// The labels' texts, a line each.
    pub texts: String,
    /// Whether small shapes are left out, for a raster to show.
    pub crowded: bool,
}

impl Picture {
    /// The mark of a selected shape.
    pub const SELECTED: u8 = 1;
    /// The mark of the shape under the pointer.
    pub const HOVERED: u8 = 2;
    /// The mark of a shape that would move.
    pub const FOLLOWS: u8 = 4;
    /// The mark of a shape that a problem involves, or that has an error value.
    pub const TROUBLED: u8 = 8;

    fn add_label(&mut self, camera: &Camera, figure: &Figure, label: &str) {
        let Some((centre, font, width)) = label_place(camera, figure, label.chars().count()) else { return };
        let colour = if figure.symbol == Symbol::Text && figure.colour == 1 { 1 } else { 0 };
        self.labels.extend([colour.into(), centre[0], centre[1], font, width]);
        let flat =
            label.chars().take(MOST_LABEL_CHARS).map(|char| if char.is_control() { ' ' } else { char });
        self.texts.extend(flat.chain(['\n']));
    }
}

/// Where a label of so many characters goes: its centre, font size and greatest width. `None` if unreadable.
fn label_place(camera: &Camera, figure: &Figure, chars: usize) -> Option<([f64; 2], f64, f64)> {
    let bounds = figure.bounds();
    let ([x, y], [width, height]) =
        (camera.screen(bounds.centre()), bounds.size().0.map(|side| camera.pixels(side)));
    let usual = camera.pixels(140 * MM);
    let fitted = |font: f64, room: f64| font.min(room / (0.52 * chars as f64));
    let (y, font, room) = match figure.symbol {
        Symbol::Text => (y, (height * 0.8).min(fitted(f64::MAX, width).max(height * 0.5)), f64::MAX),
        Symbol::Box | Symbol::Tank | Symbol::Ellipse => {
            (y, fitted((height * 0.45).min(usual.max(width / 30.0)), width * 0.88), width)
        }
        Symbol::Frame => (y - height / 2.0 - usual, usual * 1.2, f64::MAX),
        Symbol::Pipe => {
            let font = camera.pixels(figure.bore * 2).min(usual);
            let beside = if figure.heading() == Some(Axis::X) { font } else { 0.0 };
            (y - beside, font, f64::MAX)
        }
        _ => {
            let font = (width.max(height) * 0.45).min(usual);
            (y + height / 2.0 + font * 0.8, font, f64::MAX)
        }
    };
    (font >= SMALLEST_FONT_PX).then_some(([x, y], font, room))
}

impl Editor {
    /// What to draw now. Every shape in it is as the layout has it.
    pub fn picture(&mut self, layout: &Layout) -> Picture {
        self.scene.freshen(layout, self.selection.slots().take(MOST_MARKED));
        let (camera, figure) = (self.camera, figures(layout));
        let area = camera.view().grown(camera.length(MARGIN_PX));
        let hovered = self.hovered.and_then(|id| layout.shape_with(id)).map(|shape| shape.slot());
        let troubled = self.trouble.slots(layout);

        // The limit is lower on the way back, so that a view at the limit does not flicker.
        let limit = if self.scene.crowded { MOST_SYMBOLS * 9 / 10 } else { MOST_SYMBOLS };
        let mut slots: Vec<u32> = self.scene.near(area, 0).take(limit + 1).collect();
        self.scene.crowded = slots.len() > limit;
        if self.scene.crowded {
            slots.clear();
            slots.extend(self.scene.near(area, (camera.length(LARGE_PX) / MM) as u32).take(MOST_SYMBOLS * 4));
            slots.extend(self.selection.slots().take(MOST_MARKED).chain(hovered));
            slots.extend(troubled.iter().take(MOST_MARKED));
            slots.sort_unstable();
            slots.dedup();
        }
        let mut shown: Vec<(u32, Figure)> = slots
            .into_iter()
            .filter_map(|slot| Some((slot, figure(slot).filter(|figure| figure.bounds().meets(area))?)))
            .collect();
        // Boxes are filled, so a large one goes under the small ones in it.
        let girth =
            |it: &Figure| if it.symbol == Symbol::Box { it.bounds().size().0.iter().sum() } else { 0 };
        shown.sort_unstable_by_key(|(slot, it)| (it.symbol, Reverse::<i64>(girth(it)), it.colour, *slot));

        let mut picture = Picture { crowded: self.scene.crowded, ..Picture::default() };
        picture.shapes.reserve(shown.len() * 8);
        for (slot, figure) in shown {
            let marks = [
                (Picture::SELECTED, self.selection.contains(slot)),
                (Picture::HOVERED, hovered == Some(slot)),
                (Picture::FOLLOWS, self.focus.follows(slot)),
                (Picture::TROUBLED, figure.broken || troubled.contains(&slot)),
            ];
            let marks: u8 = marks.into_iter().filter(|&(_, on)| on).map(|(mark, _)| mark).sum();
            let ([x1, y1], [x2, y2]) = (camera.screen(figure.from), camera.screen(figure.to));
            let [symbol, colour, marks] = [figure.symbol as u8, figure.colour, marks].map(f64::from);
            picture.shapes.extend([symbol, colour, marks, x1, y1, x2, y2, camera.pixels(figure.bore)]);
            if label_place(&camera, &figure, 1).is_some()
                && let Some(label) = layout.shape_at(slot).and_then(|shape| shape.attribute("label"))
            {
                match label.text() {
                    Some("") => {}
                    Some(text) => picture.add_label(&camera, &figure, text),
                    None if label.value() == Value::Error => picture.add_label(&camera, &figure, "#error"),
                    None => {}
                }
            }
        }
        picture
    }
}
