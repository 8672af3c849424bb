//! How a shape looks, apart from any view: its symbol, its colour, its place in the order of drawing, and where its
//! label goes. The canvas and the exports both draw from this, so they agree.

use std::borrow::Cow;
use std::cmp::Reverse;

use loft_layout::{Layout, ShapeView, Value};
use loft_piping::{ROUNDING, Run, ShapePiping};

use crate::figure::{Figure, Symbol, number, text};
use crate::geometry::{Axis, MM};
use crate::pose::Pose;

/// The attribute that gives a label's size. With it, a label keeps its lines and is wrapped to its shape.
pub const FONT: &str = "font";
/// The attribute that puts such a label at the `top` or `bottom` of its shape, or `above`, `below`, `left` or `right` of it.
pub const LABEL_AT: &str = "label_at";
/// The attributes that shift a pipe's label from the pipe's middle, by axis.
pub const LABEL_SHIFTS: [&str; 2] = ["label_dx", "label_dy"];
/// The attribute that, if it is `yes`, draws an ellipse, pump or exchanger under what is in it, as a tank is drawn.
pub const ENCLOSES: &str = "encloses";

/// A longer line is broken. CAD programs take no more in one text.
const MOST_LINE_CHARS: usize = 250;
/// A screen shows no more of a label, and marks the cut.
const MOST_SHOWN_BYTES: usize = 2000;
const MOST_FOLDS: usize = 40;
/// A longer word is a tag or an address, and is broken rather than drawn tiny.
const MOST_WORD_CHARS: usize = 20;
const USUAL_FONT_MM: f64 = 140.0;
/// The width of an average character, and the height of a line, in font sizes.
const CHAR_WIDTH: f64 = 0.52;
const LINE_HEIGHT: f64 = 1.2;
/// The width of a character in a tag, which is mostly capitals and digits.
const TAG_CHAR_WIDTH: f64 = 0.62;
/// How much of its shape a label may take.
const INSIDE: f64 = 0.82;
/// Roughly where Unicode's scripts without spaces start, and its characters of double width.
const FIRST_UNSPACED: char = '\u{e00}';
const FIRST_WIDE: char = '\u{2e80}';

/// A shape, ready to be drawn.
#[derive(Clone, Copy)]
pub struct Print<'a> {
    /// The shape.
    pub shape: ShapeView<'a>,
    /// Its place and symbol.
    pub figure: Figure,
}

/// One line of a label. Lengths are millimetres.
#[derive(Clone, Debug, PartialEq)]
pub struct LabelLine<'a> {
    /// Its text, with no control characters.
    pub text: Cow<'a, str>,
    /// Its centre.
    pub centre: [f64; 2],
    /// Its font size.
    pub font: f64,
    /// The width that it must be squeezed into, or `f64::MAX`.
    pub room: f64,
}

/// Every shape, oldest first.
pub fn prints(layout: &Layout) -> impl Iterator<Item = Print<'_>> {
    let figure = crate::figure::figures(layout);
    layout.shapes().filter_map(move |shape| Some(Print { shape, figure: figure(shape.slot())? }))
}

impl<'a> Print<'a> {
    /// The kind that it is drawn as.
    pub fn symbol(&self) -> &'static str {
        self.figure.symbol.catalogue().0
    }

    /// Its system, or nothing.
    pub fn system(&self) -> &'a str {
        text(self.shape, crate::figure::SYSTEM)
    }

    /// The number of its system's colour.
    pub fn colour(&self) -> usize {
        self.figure.colour.into()
    }

    /// A pipe's two ends, or the corner at `x` and `y` and the opposite one, in micrometres.
    pub fn ends(&self) -> [[i64; 2]; 2] {
        [self.figure.from.0, self.figure.to.0]
    }

    /// A pipe's bore in micrometres, or else 0.
    pub fn bore(&self) -> i64 {
        self.figure.bore
    }

    /// Whether it is a pipe that goes straight up or down.
    pub fn is_riser(&self) -> bool {
        let Figure { symbol, from, to, .. } = self.figure;
        symbol == Symbol::Pipe && from.distance(to) <= ROUNDING && self.shape.run().is_some_and(Run::is_riser)
    }

    /// Whether one of its numbers is an error, and has been taken as 0.
    pub fn is_broken(&self) -> bool {
        self.figure.broken
    }

    /// How its symbol stands.
    pub fn pose(&self) -> Pose {
        Pose::of_shape(self.shape)
    }

    /// Whether it would stand otherwise if it were joined to nothing.
    pub fn is_turned_by_its_pipes(&self) -> bool {
        self.pose() != Pose::of(self.symbol(), self.figure.bounds().size().0, |name| text(self.shape, name))
    }

    /// Whether other shapes may stand in it, and so must show.
    pub fn encloses(&self) -> bool {
        match self.figure.symbol {
            Symbol::Box | Symbol::Tank => true,
            Symbol::Exchanger | Symbol::Ellipse | Symbol::Pump => text(self.shape, ENCLOSES) == "yes",
            _ => false,
        }
    }

    /// Shapes are drawn in the order of this. Of those that enclose, a large one goes under the small ones in it.
    pub fn depth(&self) -> impl Ord + use<> {
        let Figure { symbol, colour, .. } = self.figure;
        let girth: i64 = self.figure.bounds().size().0.iter().sum();
        (self.tier(), Reverse(if self.encloses() { girth } else { 0 }), symbol, self.is_riser(), colour)
    }

    /// The coarsest part of its depth.
    pub fn tier(&self) -> impl Ord + use<> {
        if self.encloses() { Symbol::Box } else { self.figure.symbol }
    }

    /// Its whole label. A long one is folded to be legible.
    pub fn label(&self) -> Vec<LabelLine<'a>> {
        self.fold(self.lines(self.label_text()))
    }

    /// As much of that as a screen shows.
    pub fn shown_label(&self) -> Vec<LabelLine<'a>> {
        let whole = self.label_text();
        let shown = &whole[..whole.floor_char_boundary(MOST_SHOWN_BYTES)];
        let mut lines = self.lines(shown);
        if let Some(last) = lines.last_mut().filter(|_| shown.len() < whole.len()) {
            last.text += "…";
        }
        self.fold(lines)
    }

    fn fold(&self, lines: Vec<LabelLine<'a>>) -> Vec<LabelLine<'a>> {
        folded(self, &lines).unwrap_or(lines)
    }

    fn label_text(&self) -> &'a str {
        match self.shape.attribute("label") {
            Some(label) if label.text().is_none() && label.value() == Value::Error => "#error",
            label => label.and_then(|label| label.text()).unwrap_or(""),
        }
    }

    fn lines(&self, label: &'a str) -> Vec<LabelLine<'a>> {
        if label.is_empty() {
            return Vec::new();
        }
        let wrapped = |chars: usize| {
            let lines = label.lines().flat_map(|line| line.split(['\r', '\u{b}', '\u{2028}', '\u{2029}']));
            Vec::from_iter(lines.flat_map(|line| wrap(line, chars.min(MOST_LINE_CHARS), MOST_LINE_CHARS)))
        };
        let longest = |lines: &[&str]| lines.iter().map(|line| line.chars().count()).max().unwrap_or(0);
        let font = mm(number(self.shape, FONT));
        if font > 0.0 && self.figure.symbol != Symbol::Pipe {
            let place = text(self.shape, LABEL_AT);
            let least = if matches!(place, "above" | "below" | "left" | "right") { 24.0 } else { 12.0 };
            let lines =
                wrapped((mm(self.figure.bounds().size().0[0]) / font / CHAR_WIDTH).max(least) as usize);
            let size = [longest(&lines) as f64 * TAG_CHAR_WIDTH, lines.len() as f64 * LINE_HEIGHT];
            return stacked(lines, (stated_place(&self.figure, place, size, font), font, f64::MAX));
        }
        let lines = wrapped(MOST_LINE_CHARS);
        let place = fitted_place(self, longest(&lines), lines.len());
        stacked(lines, place)
    }
}

/// A label's centre, its font size, and the width that it must be squeezed into.
type Place = ([f64; 2], f64, f64);

fn mm(length: i64) -> f64 {
    length as f64 / MM as f64
}

fn stacked(lines: Vec<&str>, ([x, y], font, room): Place) -> Vec<LabelLine<'_>> {
    let middle = (lines.len() as f64 - 1.0) / 2.0;
    let lines = lines.into_iter().enumerate().filter(|(_, text)| !text.is_empty());
    lines
        .map(|(index, text)| LabelLine {
            text: if text.contains(char::is_control) {
                text.replace(char::is_control, " ").into()
            } else {
                text.into()
            },
            centre: [x, y + font * LINE_HEIGHT * (index as f64 - middle)],
            font,
            room,
        })
        .collect()
}

/// The centre of a label that has a font of its own. Its `size` is in font sizes.
fn stated_place(figure: &Figure, place: &str, size: [f64; 2], font: f64) -> [f64; 2] {
    let bounds = figure.bounds();
    let ([x, y], [width, height]): ([f64; 2], _) = (bounds.centre().into(), bounds.size().0.map(mm));
    let [across, down] = size.map(|side| font * (side / 2.0 + 1.0 / 3.0));
    match place {
        "above" => [x, y - height / 2.0 - down],
        "top" => [x, y - height / 2.0 + down],
        "bottom" => [x, y + height / 2.0 - down],
        "below" => [x, y + height / 2.0 + down],
        "left" => [x - width / 2.0 - across, y],
        "right" => [x + width / 2.0 + across, y],
        _ => [x, y],
    }
}

/// Breaks a line into pieces of so many characters, where its words allow. Thai, Chinese and the like need no spaces.
/// A word of over `word_chars` is broken after a sign such as `-`, or else anywhere.
fn wrap(whole: &str, chars: usize, word_chars: usize) -> impl Iterator<Item = &str> {
    let mut rest = Some(whole);
    std::iter::from_fn(move || {
        let (line, mut width) = (rest.take()?, 0);
        let overflows = |&(_, char): &(usize, char)| {
            width += if char >= FIRST_WIDE { 2 } else { 1 };
            width > chars
        };
        let Some((limit, char)) = line.char_indices().find(overflows) else { return Some(line) };
        let space = line[..limit + char.len_utf8()].rfind(' ');
        let within_word = || {
            let word = whole[..whole.len() - line.len()].rfind(' ').map_or(whole, |at| &whole[at + 1..]);
            word.chars().take_while(|&char| char != ' ').nth(word_chars)?;
            let sign = line[..limit].rfind(['-', '_', '/', '\\', '.', ',', ';', ':']);
            Some(sign.map(|at| at + 1).filter(|&end| end > limit / 2).unwrap_or(limit))
        };
        let end = space
            .or_else(within_word)
            .or((char >= FIRST_UNSPACED).then_some(limit))
            .or_else(|| Some(limit + line[limit..].find(' ')?));
        rest = end.map(|end| line[end..].trim_start_matches(' '));
        Some(&line[..end.unwrap_or(line.len())])
    })
}

/// A label that is inside its shape, on more lines, if that lets it be much larger.
fn folded<'a>(print: &Print, lines: &[LabelLine]) -> Option<Vec<LabelLine<'a>>> {
    const WORTHWHILE: f64 = 1.5;
    let (line, last) = (lines.first()?, lines.last()?);
    let (figure, largest) = (&print.figure, fitted_place(print, 1, 1).1);
    if line.room == f64::MAX || largest <= line.font * WORTHWHILE {
        return None;
    }
    // An ellipse has less room in its corners, and a tank under its waves.
    let share = match figure.symbol {
        Symbol::Text => 1.0,
        Symbol::Box => INSIDE,
        _ => 0.65,
    };
    let length: usize = lines.iter().map(|line| line.text.chars().count()).sum();
    let [width, height] = figure.bounds().size().0.map(|side| mm(side) * share);
    let fonts = std::iter::successors(Some(largest), |font| Some(font * 0.9));
    fonts.take_while(|&font| font > line.font * WORTHWHILE).take(MOST_FOLDS).find_map(|font| {
        let (chars, step) = ((width / font / CHAR_WIDTH) as usize, font * LINE_HEIGHT);
        let most = ((height / step) as usize).min(MOST_FOLDS);
        if chars * most < length.saturating_sub(most) {
            return None;
        }
        let texts = lines.iter().flat_map(|line| wrap(&line.text, chars.max(2), MOST_WORD_CHARS));
        let texts = Vec::from_iter(texts.take(most + 1));
        let [x, top] = [
            line.centre[0],
            (line.centre[1] + last.centre[1]) / 2.0 - step * (texts.len() as f64 - 1.0) / 2.0,
        ];
        let place = |(index, text): (usize, &&str)| LabelLine {
            text: text.to_string().into(),
            centre: [x, top + step * index as f64],
            font,
            room: line.room,
        };
        let fits = texts.len() <= most && texts.iter().all(|text| text.chars().count() <= chars);
        fits.then(|| texts.iter().enumerate().map(place).collect())
    })
}

/// Where a label of so many lines, of up to so many characters, goes if it has no font of its own.
fn fitted_place(print: &Print, chars: usize, lines: usize) -> Place {
    let (figure, bounds, lines) = (&print.figure, print.figure.bounds(), lines as f64);
    let ([x, y], [width, height]): ([f64; 2], _) = (bounds.centre().into(), bounds.size().0.map(mm));
    let fitted = |font: f64, room: f64| font.min(room / (CHAR_WIDTH * chars as f64));
    // A label that is outside its shape grows away from it.
    let growth = |font: f64| font * LINE_HEIGHT * (lines - 1.0) / 2.0;
    let (y, font, room) = match figure.symbol {
        Symbol::Text => (y, fitted(height / lines * 0.8, width), width),
        Symbol::Box | Symbol::Tank | Symbol::Ellipse => {
            let tallest = height * (INSIDE / LINE_HEIGHT / lines).min(0.45);
            (y, fitted(tallest.min(USUAL_FONT_MM.max(width / 30.0)), width * INSIDE), width)
        }
        Symbol::Frame => {
            let font = USUAL_FONT_MM * 1.2;
            (y - height / 2.0 - USUAL_FONT_MM - growth(font), font, f64::MAX)
        }
        Symbol::Pipe => {
            // A pipe with no bore is still drawn, as a line.
            let font = if figure.bore == 0 { USUAL_FONT_MM } else { mm(figure.bore * 2).min(USUAL_FONT_MM) };
            let [dx, dy] = LABEL_SHIFTS.map(|name| mm(number(print.shape, name)));
            let beside =
                if figure.heading() == Some(Axis::X) && dy == 0.0 { font + growth(font) } else { 0.0 };
            return ([x + dx, y + dy - beside], font, f64::MAX);
        }
        _ => {
            let font = (width.max(height) * 0.45).min(USUAL_FONT_MM);
            // A valve lies along its pipe and a flange across it. Under one in a riser, the pipe would cross the label.
            let is_in_riser = match figure.symbol {
                Symbol::Valve => print.pose().is_upright(),
                Symbol::Flange => width > height,
                _ => false,
            };
            if is_in_riser {
                let half = font * TAG_CHAR_WIDTH * chars as f64 / 2.0;
                return ([x + width / 2.0 + font / 2.0 + half, y], font, f64::MAX);
            }
            (y + height / 2.0 + font * 0.8 + growth(font), font, f64::MAX)
        }
    };
    // A shape with no width or height has nothing to fit its label to.
    if font > 0.0 { ([x, y], font, room) } else { ([x, y], USUAL_FONT_MM, f64::MAX) }
}
