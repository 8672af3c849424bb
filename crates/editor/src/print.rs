//! How a shape looks, apart from any view: its symbol, its colour, its place in the order of drawing, and where its
//! label goes. The canvas and the exports both draw from this, so they agree.

use std::borrow::Cow;
use std::cmp::Reverse;

use loft_layout::{Layout, ShapeView, Value};

use crate::figure::{Figure, Symbol, number, text};
use crate::geometry::{Axis, MM};

/// The attribute that gives a label's size. With it, a label keeps its lines and is wrapped to its shape.
pub const FONT: &str = "font";
/// The attribute that puts such a label at the `top` or `bottom` of its shape, or `above` or `below` it.
pub const LABEL_AT: &str = "label_at";

const MOST_LABEL_CHARS: usize = 200;
const MOST_LINES: usize = 40;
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
    pub(crate) figure: Figure,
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

/// Shapes are drawn in the order of this. Boxes are filled, so a large one goes under the small ones in it.
pub(crate) fn depth(figure: &Figure) -> impl Ord + use<> {
    let girth = if figure.symbol == Symbol::Box { figure.bounds().size().0.iter().sum() } else { 0 };
    (figure.symbol, Reverse::<i64>(girth), figure.colour)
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

    /// Whether one of its numbers is an error, and has been taken as 0.
    pub fn is_broken(&self) -> bool {
        self.figure.broken
    }

    /// Shapes are drawn in the order of this.
    pub fn depth(&self) -> impl Ord + use<> {
        depth(&self.figure)
    }

    /// Its label.
    pub fn label(&self) -> Vec<LabelLine<'a>> {
        let label = match self.shape.attribute("label") {
            Some(label) if label.text().is_none() && label.value() == Value::Error => "#error",
            label => label.and_then(|label| label.text()).unwrap_or(""),
        };
        if label.is_empty() {
            return Vec::new();
        }
        match number(self.shape, FONT) {
            font if font > 0 && self.figure.symbol != Symbol::Pipe => self.paragraph(label, mm(font)),
            _ => {
                let text = flat(label);
                let (centre, font, room) = fitted_place(&self.figure, text.chars().count());
                vec![LabelLine { text, centre, font, room }]
            }
        }
    }

    /// Its label for a screen, where a long one is folded to be legible. A file keeps it whole, so that a search finds it.
    pub(crate) fn folded_label(&self) -> Vec<LabelLine<'a>> {
        let lines = self.label();
        lines.first().and_then(|line| folded(&self.figure, line)).unwrap_or(lines)
    }

    fn paragraph(&self, label: &'a str, font: f64) -> Vec<LabelLine<'a>> {
        let bounds = self.figure.bounds();
        let ([x, y], [width, height]): ([f64; 2], _) = (bounds.centre().into(), bounds.size().0.map(mm));
        let place = text(self.shape, LABEL_AT);
        let outside = matches!(place, "above" | "below");
        let chars = (width / font / CHAR_WIDTH).max(if outside { 24.0 } else { 12.0 }) as usize;
        let lines: Vec<&str> =
            label.lines().flat_map(|line| wrap(line, chars, usize::MAX)).take(MOST_LINES).collect();
        let (step, half) = (font * LINE_HEIGHT, font * LINE_HEIGHT * lines.len() as f64 / 2.0);
        let middle = y + match place {
            "above" => -height / 2.0 - half - font / 3.0,
            "top" => -height / 2.0 + half + font / 3.0,
            "bottom" => height / 2.0 - half - font / 3.0,
            "below" => height / 2.0 + half + font / 3.0,
            _ => 0.0,
        };
        let line = |(index, text): (usize, &'a str)| LabelLine {
            text: flat(text),
            centre: [x, middle - half + step * (index as f64 + 0.5)],
            font,
            room: f64::MAX,
        };
        lines.into_iter().enumerate().filter(|(_, text)| !text.is_empty()).map(line).collect()
    }
}

fn mm(length: i64) -> f64 {
    length as f64 / MM as f64
}

fn flat(text: &str) -> Cow<'_, str> {
    if text.len() <= MOST_LABEL_CHARS && !text.contains(char::is_control) {
        return text.into();
    }
    text.chars().take(MOST_LABEL_CHARS).map(|char| if char.is_control() { ' ' } else { char }).collect()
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

/// A label that is inside its shape, on several lines, if that lets it be much larger than on one.
fn folded<'a>(figure: &Figure, line: &LabelLine) -> Option<Vec<LabelLine<'a>>> {
    const WORTHWHILE: f64 = 1.5;
    let largest = fitted_place(figure, 1).1;
    if line.room == f64::MAX || largest <= line.font * WORTHWHILE {
        return None;
    }
    // An ellipse has less room in its corners, and a tank under its waves.
    let share = if figure.symbol == Symbol::Box { INSIDE } else { 0.65 };
    let [width, height] = figure.bounds().size().0.map(|side| mm(side) * share);
    let fonts = std::iter::successors(Some(largest), |font| Some(font * 0.9));
    fonts.take_while(|&font| font > line.font * WORTHWHILE).take(MOST_LINES).find_map(|font| {
        let (chars, step) = ((width / font / CHAR_WIDTH) as usize, font * LINE_HEIGHT);
        let most = ((height / step) as usize).min(MOST_LINES);
        if chars * most < line.text.chars().count().saturating_sub(most) {
            return None;
        }
        let texts: Vec<&str> = wrap(&line.text, chars.max(2), MOST_WORD_CHARS).take(most + 1).collect();
        let [x, top] = [line.centre[0], line.centre[1] - step * (texts.len() as f64 - 1.0) / 2.0];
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

/// Where a label of so many characters goes if it has no font of its own: its centre, font size and room.
fn fitted_place(figure: &Figure, chars: usize) -> ([f64; 2], f64, f64) {
    let bounds = figure.bounds();
    let ([x, y], [width, height]): ([f64; 2], _) = (bounds.centre().into(), bounds.size().0.map(mm));
    let fitted = |font: f64, room: f64| font.min(room / (CHAR_WIDTH * chars as f64));
    let (y, font, room) = match figure.symbol {
        Symbol::Text => (y, (height * 0.8).min(fitted(f64::MAX, width).max(height * 0.5)), f64::MAX),
        Symbol::Box | Symbol::Tank | Symbol::Ellipse => {
            (y, fitted((height * 0.45).min(USUAL_FONT_MM.max(width / 30.0)), width * INSIDE), width)
        }
        Symbol::Frame => (y - height / 2.0 - USUAL_FONT_MM, USUAL_FONT_MM * 1.2, f64::MAX),
        Symbol::Pipe => {
            let font = mm(figure.bore * 2).min(USUAL_FONT_MM);
            let beside = if figure.heading() == Some(Axis::X) { font } else { 0.0 };
            (y - beside, font, f64::MAX)
        }
        _ => {
            let font = (width.max(height) * 0.45).min(USUAL_FONT_MM);
            // A valve lies along its pipe and a flange across it. Under one in a riser, the pipe would cross the label.
            let is_in_riser = match figure.symbol {
                Symbol::Valve => height > width,
                Symbol::Flange => width > height,
                _ => false,
            };
            if is_in_riser {
                let half = font * TAG_CHAR_WIDTH * chars as f64 / 2.0;
                return ([x + width / 2.0 + font / 2.0 + half, y], font, f64::MAX);
            }
            (y + height / 2.0 + font * 0.8, font, f64::MAX)
        }
    };
    ([x, y], font, room)
}
