//! Lines, areas and text on a page, in millimetres from its top left corner.

use krilla::color::rgb;
use krilla::geom::{self, PathBuilder, Transform};
use krilla::num::NormalizedF32;
use krilla::paint::{Fill, FillRule, LineJoin, Paint, Stroke};
use krilla::surface::Surface;

use super::lettering::Lettering;
use crate::export::sheet::Colour;
use crate::export::symbols::Point;

/// Where the control points of a quarter circle lie, in radii from the corner that it cuts.
const CONTROL: f32 = 0.447_715;

pub struct Pen<'a, 'b> {
    pub surface: &'a mut Surface<'b>,
    pub lettering: &'a mut Lettering,
}

fn paint(Colour([red, green, blue]): Colour) -> Paint {
    rgb::Color::new(red, green, blue).into()
}

pub fn fill(colour: Colour, opacity: f64) -> Fill {
    Fill { paint: paint(colour), opacity: share(opacity), rule: FillRule::NonZero }
}

pub fn share(opacity: f64) -> NormalizedF32 {
    NormalizedF32::new(opacity as f32).expect("an opacity is from 0 to 1")
}

pub fn stroke(colour: Colour, width: f64) -> Stroke {
    Stroke { paint: paint(colour), width: width as f32, line_join: LineJoin::Round, ..Stroke::default() }
}

fn narrow(point: Point) -> [f32; 2] {
    point.map(|at| ((at * 1e3).round() / 1e3) as f32)
}

pub fn line(points: &[Point]) -> PathBuilder {
    let mut path = PathBuilder::new();
    for (index, [x, y]) in points.iter().copied().map(narrow).enumerate() {
        if index == 0 { path.move_to(x, y) } else { path.line_to(x, y) }
    }
    path
}

pub fn polygon(points: &[Point]) -> PathBuilder {
    let mut path = line(points);
    path.close();
    path
}

/// A line whose every second point is the control point of a quadratic curve.
pub fn curve(points: &[Point]) -> PathBuilder {
    let mut path = line(&points[..1]);
    for [[x1, y1], [x, y]] in points[1..].as_chunks().0.iter().map(|pair| pair.map(narrow)) {
        path.quad_to(x1, y1, x, y);
    }
    path
}

pub fn rectangle([[left, top], [right, bottom]]: [Point; 2]) -> PathBuilder {
    polygon(&[[left, top], [right, top], [right, bottom], [left, bottom]])
}

pub fn rounded(corners: [Point; 2], radii: Point) -> PathBuilder {
    let ([[left, top], [right, bottom]], [across, down]) = (corners.map(narrow), narrow(radii));
    let (mut path, x, y) = (PathBuilder::new(), across * CONTROL, down * CONTROL);
    path.move_to(right - across, top);
    path.cubic_to(right - x, top, right, top + y, right, top + down);
    path.line_to(right, bottom - down);
    path.cubic_to(right, bottom - y, right - x, bottom, right - across, bottom);
    path.line_to(left + across, bottom);
    path.cubic_to(left + x, bottom, left, bottom - y, left, bottom - down);
    path.line_to(left, top + down);
    path.cubic_to(left, top + y, left + x, top, left + across, top);
    path.close();
    path
}

impl Pen<'_, '_> {
    pub fn draw(&mut self, path: PathBuilder, fill: Option<Fill>, stroke: Option<Stroke>) {
        if let Some(path) = path.finish().filter(|_| fill.is_some() || stroke.is_some()) {
            self.surface.set_fill(fill);
            self.surface.set_stroke(stroke);
            self.surface.draw_path(&path);
        }
    }

    /// Draws in black.
    pub fn rule(&mut self, path: PathBuilder, width: f64) {
        self.draw(path, None, Some(stroke(Colour::BLACK, width)));
    }

    pub fn within(&mut self, corners: [Point; 2], draw: impl FnOnce(&mut Self)) {
        if let Some(path) = rectangle(corners).finish() {
            self.surface.push_clip_path(&path, &FillRule::NonZero);
            draw(self);
            self.surface.pop();
        }
    }

    pub fn width(&mut self, text: &str, font: f64) -> f64 {
        self.lettering.line(text).width * font
    }

    pub fn write(&mut self, text: &str, centre: Point, font: f64, colour: Colour) {
        let line = self.lettering.line(text);
        let [left, base] = narrow([centre[0] - line.width * font / 2.0, centre[1] + font * 0.35]);
        self.surface.set_fill(Some(fill(colour, 1.0)));
        self.surface.set_stroke(None);
        for run in &line.runs {
            let start = geom::Point::from_xy(left + run.left * font as f32, base);
            self.surface.draw_glyphs(start, &run.glyphs, run.font.clone(), &line.text, font as f32, false);
        }
    }

    pub fn write_turned(&mut self, text: &str, centre: Point, font: f64, colour: Colour, degrees: f64) {
        let [x, y] = narrow(centre);
        self.surface.push_transform(&Transform::from_rotate_at(degrees as f32, x, y));
        self.write(text, centre, font, colour);
        self.surface.pop();
    }

    /// Writes rightwards from a place, in a smaller font if it has to.
    pub fn write_in(&mut self, text: &str, [left, y]: Point, font: f64, room: f64) {
        let width = self.width(text, 1.0);
        let font = font.min(room / width);
        self.write(text, [left + width * font / 2.0, y], font, Colour::BLACK);
    }
}
