//! All of a sheet but its drawing: the frame with its coordinates, the title block, and the key to the other sheets.

use loft_layout::format_mm;
use loft_query::Query;

use super::pen::{Pen, fill, line, rectangle};
use super::tiles::{MARGIN, Paper, Reduction, TITLE_GAP, TITLE_HEIGHT, Tile, Tiles, View};
use crate::ExportOptions;
use crate::export::sheet::{Colour, Sheet};
use crate::export::symbols::Point;

pub const HEAVY: f64 = 0.5;
pub const LIGHT: f64 = 0.13;
const FONT: f64 = 2.5;
/// The widths of the title block's cells, but for the first.
const SCALE_WIDTH: f64 = 60.0;
const KEY_WIDTH: f64 = 50.0;
const PADDING: f64 = 3.0;
const LEAST_TICK_GAP: f64 = 20.0;
const MOST_TITLE_CHARS: usize = 160;

pub fn frame(paper: Paper) -> [Point; 2] {
    [[MARGIN; 2], paper.frame().map(|side| MARGIN + side)]
}

/// A round length of the layout that suits the gap between two ticks.
fn round_length(view: View) -> f64 {
    let least = LEAST_TICK_GAP * view.times;
    Reduction::usual().map(|it| f64::from(it.0)).find(|&length| length >= least).unwrap_or(least)
}

fn millimetres(length: f64) -> String {
    format_mm((length * 1e3).round() as i64)
}

/// The frame, with the layout's x along its top and y down its left side.
pub fn coordinates(pen: &mut Pen, paper: Paper, view: View) {
    let (corners, step) = (frame(paper), round_length(view));
    pen.rule(rectangle(corners), HEAVY);
    for (axis, degrees) in [0.0, -90.0].into_iter().enumerate() {
        let [first, last] = corners.map(|corner| (view.origin[axis] + corner[axis] * view.times) / step);
        for place in (first.ceil() as i64..=last.floor() as i64).map(|count| count as f64 * step) {
            let at =
                |out: f64| [0, 1].map(|it| if it == axis { view.at([place; 2])[axis] } else { MARGIN - out });
            pen.rule(line(&[at(0.0), at(1.5)]), LIGHT);
            pen.write_turned(&millimetres(place), at(3.0), 2.0, Colour::BLACK, degrees);
        }
    }
}

pub fn neighbours(pen: &mut Pen, paper: Paper, tiles: &Tiles, [row, column]: Tile) {
    let [[left, top], [right, bottom]] = frame(paper);
    let [x, y] = [left.midpoint(right), top.midpoint(bottom)];
    for (tile, at, degrees) in [
        ([row - 1, column], [x, top - 7.0], 0.0),
        ([row + 1, column], [x, bottom + PADDING], 0.0),
        ([row, column - 1], [left - 7.0, y], -90.0),
        ([row, column + 1], [right + PADDING, y], -90.0),
    ] {
        if let Some(number) = tiles.number(tile) {
            pen.write_turned(&format!("Continues on sheet {number}"), at, FONT, Colour::BLACK, degrees);
        }
    }
}

/// Fills the first cell of a title block, which ends at `right`.
fn provenance(pen: &mut Pen, options: &ExportOptions, query: Option<&Query>, right: f64, remark: &str) {
    let [[left, _], [_, bottom]] = frame(options.paper);
    let top = bottom + TITLE_GAP;
    let (state, digest) = match &options.release {
        Some(release) => (format!("Release {}", release.name), format!("Digest {}", release.digest)),
        None => ("Not a release".into(), String::new()),
    };
    let mut part = query.map_or(String::new(), |query| format!("Only where {query}"));
    if let Some((end, _)) = part.char_indices().nth(MOST_TITLE_CHARS) {
        part.replace_range(end.., "…");
    }
    for (text, down, font) in [
        (&*options.title, 4.5, 5.0),
        (&state, 10.0, 3.5),
        (&digest, 14.3, FONT),
        (&part, 17.7, FONT),
        (remark, 21.1, FONT),
    ] {
        pen.write_in(text, [left + PADDING, top + down], font, right - left - 2.0 * PADDING);
    }
    if let Some(absence) = &options.absence {
        let at = [left + PADDING, top + TITLE_HEIGHT + PADDING + FONT / 2.0];
        pen.write_in(&format!("Made {absence}"), at, FONT, options.paper.frame()[0] - 2.0 * PADDING);
    }
}

/// The title block of a spool's sheet. Its second cell starts at `split`, and has some lines `about` the spool.
pub fn spool_block(
    pen: &mut Pen,
    options: &ExportOptions,
    query: Option<&Query>,
    split: f64,
    about: &[String],
    remark: &str,
) {
    let [[left, _], [right, bottom]] = frame(options.paper);
    let top = bottom + TITLE_GAP;
    for [from, to] in [[left, split], [split, right]] {
        pen.rule(rectangle([[from, top], [to, top + TITLE_HEIGHT]]), HEAVY);
    }
    provenance(pen, options, query, split, remark);
    for (text, (down, font)) in about.iter().zip([(5.0, 5.0), (11.5, 3.5), (16.5, FONT), (20.5, FONT)]) {
        pen.write_in(text, [split + PADDING, top + down], font, right - split - 2.0 * PADDING);
    }
}

pub fn title_block(pen: &mut Pen, sheet: &Sheet, view: View, heading: &str, remark: &str) {
    let options = sheet.options;
    let [[left, _], [right, bottom]] = frame(options.paper);
    let (top, key) = (bottom + TITLE_GAP, right - KEY_WIDTH);
    let scale = key - SCALE_WIDTH;
    for [from, to] in [[left, scale], [scale, key], [key, right]] {
        pen.rule(rectangle([[from, top], [to, top + TITLE_HEIGHT]]), HEAVY);
    }
    provenance(pen, options, sheet.query, scale, remark);
    let (start, length) = (scale + PADDING, round_length(view));
    let texts = [
        (heading, 5.0, 5.0),
        (&format!("Scale 1:{} on {}", view.times, options.paper), 11.5, 3.5),
        (&format!("Lengths in mm. This bar is {}", millimetres(length)), 16.5, FONT),
    ];
    for (text, down, font) in texts {
        pen.write_in(text, [start, top + down], font, SCALE_WIDTH - 2.0 * PADDING);
    }
    let bar = rectangle([[start, top + 19.5], [start + length / view.times, top + 21.0]]);
    pen.draw(bar, Some(fill(Colour::BLACK, 1.0)), None);
}

/// Where all the tiles lie in the title block's last cell.
pub fn key_view(paper: Paper, tiles: &Tiles) -> View {
    let ([_, [right, bottom]], [middle, [width, height]]) = (frame(paper), tiles.span());
    let times = (width / (KEY_WIDTH - PADDING)).max(height / (TITLE_HEIGHT - PADDING));
    View::putting(middle, [right - KEY_WIDTH / 2.0, bottom + TITLE_GAP + TITLE_HEIGHT / 2.0], times)
}
