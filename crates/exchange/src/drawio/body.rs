//! A vertex in its place on the page, and where edges meet it. Lengths are draw.io's units.

use super::cell::{Point, Style};
use super::kinds::{is_oval, shape_name};
use super::stance::DIRECTIONS;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Rect {
    pub min: Point,
    pub max: Point,
}

impl Rect {
    pub fn around(centre: Point, size: Point) -> Self {
        let corner = |sign: f64| [0, 1].map(|axis| centre[axis] + sign * size[axis].abs() / 2.0);
        Rect { min: corner(-1.0), max: corner(1.0) }
    }

    pub fn at(point: Point) -> Self {
        Rect { min: point, max: point }
    }

    pub fn centre(self) -> Point {
        [0, 1].map(|axis| (self.min[axis] + self.max[axis]) / 2.0)
    }

    pub fn size(self) -> Point {
        minus(self.max, self.min)
    }

    pub fn spans(self, axis: usize, at: f64) -> bool {
        self.min[axis] <= at && at <= self.max[axis]
    }

    pub fn contains(self, point: Point) -> bool {
        (0..2).all(|axis| self.spans(axis, point[axis]))
    }

    pub fn nearest(self, point: Point) -> Point {
        [0, 1].map(|axis| point[axis].max(self.min[axis]).min(self.max[axis]))
    }
}

pub fn plus(a: Point, b: Point) -> Point {
    [a[0] + b[0], a[1] + b[1]]
}

pub fn minus(a: Point, b: Point) -> Point {
    [a[0] - b[0], a[1] - b[1]]
}

pub fn distance(a: Point, b: Point) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1])
}

/// The same point, but for one coordinate.
pub fn with(mut point: Point, axis: usize, value: f64) -> Point {
    point[axis] = value;
    point
}

/// The point of a segment that is nearest to another.
pub fn nearest_on(from: Point, to: Point, point: Point) -> Point {
    let ([dx, dy], [px, py]) = (minus(to, from), minus(point, from));
    let along = ((px * dx + py * dy) / (dx * dx + dy * dy).max(f64::MIN_POSITIVE)).clamp(0.0, 1.0);
    plus(from, [dx * along, dy * along])
}

/// Clockwise, about the origin.
pub fn turned([x, y]: Point, degrees: f64) -> Point {
    let (sin, cos) = degrees.to_radians().sin_cos();
    let [sin, cos] = [sin, cos].map(|it| if it.abs() < 1e-12 { 0.0 } else { it });
    [x * cos - y * sin, x * sin + y * cos]
}

#[derive(Clone, Copy, Default)]
pub struct Body {
    /// Before it is rotated.
    pub rect: Rect,
    /// In degrees.
    pub rotation: f64,
    /// The quarter turns that `direction` gives the picture inside its bounds.
    pub direction: u8,
    ports_turn: bool,
    flips: [bool; 2],
    flips_every_port: bool,
    oval: bool,
    /// Whether edges run to its centre, as they do at a junction.
    pub is_met_at_centre: bool,
}

impl Body {
    pub fn new(rect: Rect, style: &Style) -> Self {
        let direction = DIRECTIONS.iter().position(|name| style.is("direction", name));
        Body {
            rect,
            rotation: style.number("rotation").unwrap_or(0.0).rem_euclid(360.0),
            direction: direction.unwrap_or(0) as u8,
            ports_turn: !style.is("anchorPointDirection", "0"),
            flips: [["flipH", "stencilFlipH"], ["flipV", "stencilFlipV"]]
                .map(|keys| keys.iter().any(|key| style.is(key, "1"))),
            flips_every_port: style.is("legacyAnchorPoints", "0"),
            oval: is_oval(style),
            is_met_at_centre: style
                .get("perimeter")
                .map_or(shape_name(style) == "waypoint", |it| matches!(it, "centerPerimeter" | "none")),
        }
    }

    /// Whether its rotation is nearest to one or three quarter turns.
    pub fn is_on_its_side(&self) -> bool {
        (self.rotation / 90.0).round() % 2.0 == 1.0
    }

    /// The quarter turns of its picture, and whether that is reflected top to bottom first. draw.io flips a picture
    /// before it turns it, and swaps the two flips for one that points north or south.
    pub fn turns(&self) -> (usize, bool) {
        let [along, across] = [0, 1].map(|axis| self.flips[axis ^ usize::from(self.direction % 2)]);
        let quarters = usize::from(self.direction) + (self.rotation / 90.0).round() as usize;
        ((quarters + 2 * usize::from(along)) % 4, along != across)
    }

    /// Loft's shapes do not rotate, so it is turned to the nearest quarter.
    pub fn bounds(&self) -> Rect {
        let [width, height] = self.rect.size();
        if self.is_on_its_side() { Rect::around(self.rect.centre(), [height, width]) } else { self.rect }
    }

    /// The point at fractions of the shape, plus an offset. On the perimeter, it is pushed out from the centre.
    pub fn port(&self, fractions: Point, offset: Point, on_perimeter: bool) -> Point {
        let quarters = if self.ports_turn { self.direction } else { 0 };
        let size = self.rect.size();
        let mut point = [0, 1]
            .map(|axis| (fractions[axis] - 0.5) * size[axis ^ usize::from(quarters % 2)] + offset[axis]);
        if !on_perimeter || self.flips_every_port {
            let flipped = |axis: usize| self.flips[axis ^ usize::from(self.direction % 2)];
            point = [0, 1].map(|axis| if flipped(axis) { -point[axis] } else { point[axis] });
        }
        point = turned(point, f64::from(quarters) * 90.0);
        if on_perimeter {
            point = self.pushed_out(point, size);
        }
        plus(self.rect.centre(), turned(point, self.rotation))
    }

    fn pushed_out(&self, point: Point, size: Point) -> Point {
        let [x, y] = [0, 1].map(|axis| point[axis].abs() / (size[axis] / 2.0).max(1e-9));
        let reach = if self.oval { x.hypot(y) } else { x.max(y) };
        if reach > 0.0 { point.map(|part| part / reach) } else { point }
    }

    /// Where an edge that is not fixed to a port meets it, on the way to `next`. A square one leaves level or
    /// upright if it can.
    pub fn meeting(&self, next: Point, square: bool) -> Point {
        let bounds = self.bounds();
        let (centre, size) = (bounds.centre(), bounds.size());
        let toward = minus(next, centre);
        match [1, 0].into_iter().find(|&axis| bounds.spans(axis, next[axis]) && size[axis] > 0.0) {
            Some(level) if square && self.oval => {
                let (along, across) = (1 - level, toward[level] / (size[level] / 2.0));
                let reach = size[along] / 2.0 * (1.0 - across * across).max(0.0).sqrt();
                with(next, along, centre[along] + reach.copysign(toward[along]))
            }
            _ if square && !self.oval => bounds.nearest(next),
            _ => plus(centre, self.pushed_out(toward, size)),
        }
    }
}
