//! The list of symbols and labels to draw in one frame.

use loft_layout::Layout;

use crate::Editor;
use crate::figure::{Figure, figures};
use crate::print::Print;

/// With more shapes than this in view, only the large ones are drawn as symbols, and the rest as a raster.
const MOST_SYMBOLS: usize = 2500;
/// The most marked shapes that are drawn as symbols though they are small.
const MOST_MARKED: usize = 1000;
/// In a crowded view, a shape this thick is large.
pub(super) const LARGE_PX: f64 = 12.0;
const SMALLEST_FONT_PX: f64 = 5.0;
const LARGEST_FONT_PX: f64 = 2000.0;
/// The index is searched this far outside the view, for labels that overhang.
const MARGIN_PX: f64 = 80.0;
/// No outline or halo reaches further than this from its shape.
const HALO_PX: f64 = 12.0;

/// What to draw, in pixels from the view's corner.
#[derive(Default, PartialEq)]
pub struct Picture {
    /// For each shape: symbol, colour, marks, two corners (or ends), and a pipe's bore or a symbol's pose. A riser's
    /// bore is negative. In the order of drawing.
    pub shapes: Vec<f64>,
    /// For each label: centre, font size to half a pixel, and greatest width. Changing the font is slow, so
    /// they are in order of size.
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
    /// The mark of a shape that the filter dims. Those come first, and have no labels.
    pub const DIMMED: u8 = 16;
    /// The mark of a frozen shape. A crowded picture has none, since the rims would hide the small shapes.
    pub const FROZEN: u8 = 32;
}

impl Editor {
    /// What to draw now. Every shape in it is as the layout has it.
    pub fn picture(&mut self, layout: &Layout) -> Picture {
        let (camera, figure) = (self.camera, figures(layout));
        let area = camera.view().grown(camera.length(MARGIN_PX));
        let hovered = self.hovered.and_then(|id| layout.shape_with(id)).map(|shape| shape.slot());
        let troubled = self.trouble.slots(layout);

        // The limit is lower on the way back, so that a view at the limit does not flicker.
        let limit = if self.scene.crowded { MOST_SYMBOLS * 9 / 10 } else { MOST_SYMBOLS };
        let visible = |chunk| self.filter.visible(chunk);
        let mut slots: Vec<u32> = self.scene.near_among(area, 0, visible).take(limit + 1).collect();
        self.scene.crowded = slots.len() > limit;
        if self.scene.crowded {
            slots.clear();
            slots
                .extend(self.scene.near_among(area, camera.length(LARGE_PX), visible).take(MOST_SYMBOLS * 4));
        }
        if self.scene.crowded || self.filter.query.is_some() {
            // Of a large selection, some from every part are marked.
            let marked = self.selection.slots().step_by(self.selection.len().div_ceil(MOST_MARKED).max(1));
            slots.extend(marked.chain(hovered.filter(|&it| !self.is_hidden(it))));
            slots.extend(troubled.iter().take(MOST_MARKED));
            slots.sort_unstable();
            slots.dedup();
        }
        let mut shown: Vec<(u32, Figure)> = slots
            .into_iter()
            .filter_map(|slot| Some((slot, figure(slot).filter(|figure| figure.bounds().meets(area))?)))
            .collect();
        let print = |slot, figure| Print { shape: layout.shape_at(slot).expect("it has a figure"), figure };
        let is_dimmed = |slot| !self.filter.matches(slot) && !self.selection.contains(slot);
        shown.sort_by_cached_key(|&(slot, figure)| {
            let print = print(slot, figure);
            (!is_dimmed(slot), print.depth(), print.shape.id())
        });
        let in_view = shown.iter().map(|(slot, _)| *slot).filter(|_| !self.scene.crowded);
        self.survey.attend(in_view.chain(self.selection.slots().take(MOST_MARKED)));

        let mut picture = Picture { crowded: self.scene.crowded, ..Picture::default() };
        let (mut lines, seen) = (Vec::new(), camera.view().grown(camera.length(HALO_PX)));
        picture.shapes.reserve(shown.len() * 8);
        for (slot, figure) in shown {
            let marks = [
                (Picture::SELECTED, self.selection.contains(slot)),
                (Picture::HOVERED, hovered == Some(slot)),
                (Picture::FOLLOWS, self.focus.follows(slot)),
                (Picture::TROUBLED, figure.broken || troubled.contains(&slot)),
                (Picture::DIMMED, is_dimmed(slot)),
                (
                    Picture::FROZEN,
                    !picture.crowded && !is_dimmed(slot) && print(slot, figure).shape.is_frozen(),
                ),
            ];
            let marks: u8 = marks.into_iter().filter(|&(_, on)| on).map(|(mark, _)| mark).sum();
            let ([x1, y1], [x2, y2]) = (camera.screen(figure.from), camera.screen(figure.to));
            let [symbol, colour, marks] = [figure.symbol as u8, figure.colour, marks].map(f64::from);
            let print = print(slot, figure);
            let detail = match figure.symbol.is_line() {
                true if print.is_riser() => -camera.pixels(figure.bore.max(1)),
                true => camera.pixels(figure.bore),
                false => print.pose().code(),
            };
            if figure.bounds().grown(figure.bore / 2).meets(seen) {
                picture.shapes.extend([symbol, colour, marks, x1, y1, x2, y2, detail]);
            }
            let label = (!is_dimmed(slot)).then(|| print.shown_label()).into_iter().flatten();
            lines.extend(label.filter(|line| line.font * camera.scale >= SMALLEST_FONT_PX));
        }
        let font_px = |font: f64| ((font * camera.scale * 2.0).round() / 2.0).min(LARGEST_FONT_PX);
        lines.sort_by(|a, b| font_px(a.font).total_cmp(&font_px(b.font)));
        for line in lines {
            let [x, y] = camera.screen(line.centre.into());
            picture.labels.extend([x, y, font_px(line.font), line.room * camera.scale]);
            picture.texts.extend([&*line.text, "\n"]);
        }
        picture
    }
}
