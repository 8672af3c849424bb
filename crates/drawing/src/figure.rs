//! A shape as it is seen: a symbol, a colour and two corners.

use loft_layout::{Layout, MAX_LENGTH, Outline, ShapeView, attribute_name};
use serde::{Deserialize, Serialize};

use crate::geometry::{Axis, MM, Point, Rect, Side};

/// The attribute that decides a shape's colour.
pub const SYSTEM: &str = "system";
/// What a text says until something is typed.
pub const NEW_TEXT: &str = "Text";

/// The symbols, in the order that they are drawn. A kind that is not here is drawn as a box.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(rename = "Kind"))]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "each is named for its kind")]
pub enum Symbol {
    Frame,
    Box,
    Tank,
    Pipe,
    Exchanger,
    Ellipse,
    Pump,
    Tee,
    Flange,
    Valve,
    Text,
}

impl Symbol {
    /// The symbol that a kind is drawn with.
    pub fn of(kind: &str) -> Self {
        match kind {
            "pipe" => Self::Pipe,
            "valve" => Self::Valve,
            "text" => Self::Text,
            "flange" => Self::Flange,
            "tee" => Self::Tee,
            "pump" => Self::Pump,
            "ellipse" => Self::Ellipse,
            "tank" => Self::Tank,
            "exchanger" => Self::Exchanger,
            "frame" => Self::Frame,
            _ => Self::Box,
        }
    }

    /// Its kind, what its ids start with, and its size when placed with a click.
    pub fn catalogue(self) -> (&'static str, &'static str, Point) {
        let (kind, prefix, size) = match self {
            Self::Frame => ("frame", "FR", [0, 6000]),
            Self::Box => ("box", "B", [1000, 600]),
            Self::Tank => ("tank", "TK", [1200, 900]),
            Self::Pipe => ("pipe", "P", [1000, 0]),
            Self::Exchanger => ("exchanger", "HX", [1100, 440]),
            Self::Ellipse => ("ellipse", "E", [400, 400]),
            Self::Pump => ("pump", "PU", [440, 440]),
            Self::Tee => ("tee", "T", [130, 130]),
            Self::Flange => ("flange", "F", [50, 180]),
            Self::Valve => ("valve", "V", [270, 180]),
            Self::Text => ("text", "L", [800, 150]),
        };
        (kind, prefix, Point(size.map(|mm| mm * MM)))
    }

    /// Whether it goes on a pipe.
    pub fn is_fitting(self) -> bool {
        matches!(self, Self::Valve | Self::Flange | Self::Tee)
    }

    /// Whether it is drawn as a line from end to end.
    pub fn is_line(self) -> bool {
        matches!(self, Self::Pipe | Self::Frame)
    }
}

/// How many colours there are: none, hull, the six usual systems, four for any others, and the last.
pub const COLOURS: usize = 13;
/// The colour of a frozen shape that is too small to draw as a symbol.
pub const FROZEN: u8 = COLOURS as u8 - 1;
/// The systems that have a colour of their own, in the order of the colours.
pub const SYSTEMS: [&str; 8] =
    ["", "hull", "fire main", "sea water", "ballast", "bilge", "fresh water", "fuel"];

fn colour(system: &str) -> u8 {
    match SYSTEMS.iter().position(|&known| known == system) {
        Some(index) => index as u8,
        None => 8 + system.bytes().fold(0u8, |sum, byte| sum.wrapping_mul(31).wrapping_add(byte)) % 4,
    }
}

/// All that drawing and gestures need of a shape's place and look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Figure {
    /// What it is drawn as.
    pub symbol: Symbol,
    /// One of the [`COLOURS`].
    #[serde(skip)]
    pub colour: u8,
    /// A pipe's start, or the corner at `x` and `y`.
    pub from: Point,
    /// A pipe's end, or the opposite corner.
    pub to: Point,
    /// Never less than zero.
    #[serde(skip)]
    pub bore: i64,
    /// One of its numbers is an error, and has been taken as 0.
    #[serde(skip)]
    pub broken: bool,
}

impl From<Outline<'_>> for Figure {
    #[inline]
    fn from(outline: Outline) -> Self {
        let mut broken = false;
        let mut checked = |number: i64| {
            let sound = (-MAX_LENGTH..=MAX_LENGTH).contains(&number);
            broken |= !sound;
            if sound { number } else { 0 }
        };
        let ([a, b, c, d], bore) = (outline.numbers.map(&mut checked), checked(outline.bore).abs());
        let (symbol, from) = (Symbol::of(outline.kind), Point([a, b]));
        let to = if symbol == Symbol::Pipe { Point([c, d]) } else { from + Point([c, d]) };
        Self { symbol, colour: colour(outline.tag), from, to, bore, broken }
    }
}

/// A reader of figures by slot. The rows of specifications have none.
pub fn figures(layout: &Layout) -> impl Fn(u32) -> Option<Figure> + '_ {
    let outline = layout.outlines(SYSTEM);
    move |slot| outline(slot).filter(|it| it.kind != loft_piping::spec::ROW_KIND).map(Figure::from)
}

impl Figure {
    /// A shape's figure.
    pub fn of(layout: &Layout, shape: ShapeView) -> Self {
        layout.outlines(SYSTEM)(shape.slot()).expect("a view is of a live shape").into()
    }

    /// The centre line of a pipe.
    pub fn pipe(from: Point, to: Point) -> Self {
        Self { symbol: Symbol::Pipe, colour: 0, from, to, bore: 0, broken: false }
    }

    /// From end to end.
    pub fn line(&self) -> loft_piping::Line {
        loft_piping::Line([self.from.0, self.to.0])
    }

    /// The rectangle between its corners or ends.
    pub fn bounds(&self) -> Rect {
        Rect::between(self.from, self.to)
    }

    /// The axis that a level or upright line runs along.
    pub fn heading(&self) -> Option<Axis> {
        let run = self.to - self.from;
        Some(run.major_axis()).filter(|axis| self.symbol.is_line() && run[axis.other()] == 0)
    }

    /// The axis that a line runs mainly along.
    pub fn course(&self) -> Axis {
        (self.to - self.from).major_axis()
    }

    /// Whether it is a pipe that is neither level nor upright.
    pub fn is_slanted(&self) -> bool {
        self.symbol == Symbol::Pipe && self.heading().is_none()
    }

    /// The place on a line that is straight across its course from a point, or else the nearer end.
    pub fn abreast_of(&self, point: Point) -> Point {
        let (along, run) = (self.course(), self.to - self.from);
        let gone = i128::from(self.bounds().nearest(point)[along] - self.from[along]);
        let share = |axis| (i128::from(run[axis]) * gone).checked_div(run[along].into()).unwrap_or(0) as i64;
        self.from + Point::from_fn(share)
    }

    /// How far a point is from the shape: 0 inside it.
    pub fn distance(&self, point: Point) -> i64 {
        if !self.symbol.is_line() {
            return point.distance(self.bounds().nearest(point));
        }
        let ([dx, dy], [px, py]): ([f64; 2], [f64; 2]) =
            ((self.to - self.from).into(), (point - self.from).into());
        let along = ((px * dx + py * dy) / (dx * dx + dy * dy).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
        (point.distance(self.from + [dx * along, dy * along].into()) - self.bore / 2).max(0)
    }

    /// The field that stands for a side in equations. A pipe's middle is its start.
    pub fn field(&self, axis: Axis, side: Side) -> &'static str {
        if self.symbol == Symbol::Pipe {
            let end = side != Side::Middle && (side == Side::High) == (self.to[axis] > self.from[axis]);
            return end_field(axis, end);
        }
        axis.pick(["x", "cx", "right"], ["y", "cy", "bottom"])[side as usize]
    }

    /// The place on the shape that a field stands for.
    pub fn spot(&self, field: &str) -> Point {
        let centre = self.bounds().centre();
        match field {
            "x1" | "y1" => self.from,
            "x2" | "y2" => self.to,
            "x" | "left" => centre.with(Axis::X, self.from[Axis::X]),
            "y" | "top" => centre.with(Axis::Y, self.from[Axis::Y]),
            "right" => centre.with(Axis::X, self.to[Axis::X]),
            "bottom" => centre.with(Axis::Y, self.to[Axis::Y]),
            _ => centre,
        }
    }
}

/// A coordinate of a pipe's start or end.
pub fn end_field(axis: Axis, end: bool) -> &'static str {
    axis.pick(["x1", "x2"], ["y1", "y2"])[usize::from(end)]
}

/// The axis of a position, or of a shorthand for one.
pub fn axis_of(field: &str) -> Option<Axis> {
    match field {
        "x" | "x1" | "x2" | "left" | "cx" | "right" => Some(Axis::X),
        "y" | "y1" | "y2" | "top" | "cy" | "bottom" => Some(Axis::Y),
        _ => None,
    }
}

/// The full name of one of a shape's fields.
pub fn term(shape: ShapeView, field: &str) -> String {
    attribute_name(&shape.name(), field)
}

/// A text attribute, or nothing.
pub fn text<'a>(shape: ShapeView<'a>, field: &str) -> &'a str {
    shape.attribute(field).and_then(|attribute| attribute.text()).unwrap_or("")
}

/// A numeric attribute or shorthand, or 0.
pub fn number(shape: ShapeView, field: &str) -> i64 {
    match shape.value(field) {
        Some(loft_layout::Value::Number(number)) => number,
        _ => 0,
    }
}

/// What a field is called in a sentence.
pub fn noun(field: &str) -> &str {
    match field {
        "x" | "left" => "left edge",
        "y" | "top" => "top edge",
        "right" => "right edge",
        "bottom" => "bottom edge",
        "cx" => "centre",
        "cy" => "middle",
        "w" => "width",
        "h" => "height",
        "x1" => "start x",
        "y1" => "start y",
        "x2" => "end x",
        "y2" => "end y",
        "part" => "part number",
        other => other,
    }
}
