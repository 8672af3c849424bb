//! Shapes, their labels, and the dimensions of pipes.

use krilla::paint::{LineCap, Stroke, StrokeDash};
use loft_drawing::print::Print;
use loft_layout::{ShapeView, format_mm};
use loft_piping::ShapePiping;
use loft_piping::spec::spec_of;
use rstar::primitives::Rectangle;
use rstar::{AABB, RTree};

use super::pen::{Pen, curve, fill, line, polygon, rectangle, rounded, share, stroke};
use super::tiles::View;
use crate::Area;
use crate::export::parts::ERROR;
use crate::export::sheet::{CHAIN, CHAIN_OPACITY, Colour, PIPE_WIDTH, mm, reach};
use crate::export::symbols::{Form, Point, strokes};

pub const DIMENSION_INK: Colour = Colour([70; 3]);
const DIMENSION_FONT: f64 = 1.8;
const DIMENSION_WEIGHT: f64 = 0.08;
/// From a pipe's side to its dimension line.
const DIMENSION_GAP: f64 = 2.4;
/// How many distances are tried, a millimetre apart.
const DIMENSION_STEPS: u8 = 4;
const MOST_COVERED: usize = 8;
/// The radius of the smallest riser that shows.
const LEAST_RING: f64 = 0.8;

/// A shape, and its system's colour.
pub struct Figure<'a> {
    pub print: &'a Print<'a>,
    pub ink: Colour,
}

impl<'a> Figure<'a> {
    pub fn pipe(&self) -> Option<ShapeView<'a>> {
        (self.print.symbol() == "pipe").then_some(self.print.shape)
    }

    /// What can be said of a pipe, the fullest first. Among pipes that have specifications, a star marks one that has none.
    fn captions(&self, has_specs: bool) -> impl Iterator<Item = String> {
        let shape = self.print.shape;
        let star = if has_specs && spec_of(shape).is_none() { "*" } else { "" };
        let length = shape.run().map_or(ERROR.into(), |run| format_mm(run.length())) + star;
        let named = format!("{}: {length}", shape.name());
        let with_bore = (self.print.bore() > 0).then(|| format!("{named} Ø{}", format_mm(self.print.bore())));
        let heights = shape.run().map(|run| run.0.map(|end| format_mm(end[2])));
        let with_heights = heights.filter(|it| *it != ["0"; 2]).map(|[start, end]| {
            let heights = if start == end { start } else { format!("{start} to {end}") };
            format!("{} z {heights}", with_bore.as_ref().unwrap_or(&named))
        });
        with_heights.into_iter().chain(with_bore).chain([named, length])
    }

    /// Draws a riser as a ring round its place, with its caption below and to the right.
    pub fn riser(&self, pen: &mut Pen, view: View, has_specs: bool) {
        if self.print.is_riser() {
            let ([x, y], radius) = (self.ends(view)[0], (mm(self.print.bore()) / view.times).max(LEAST_RING));
            let ring =
                |radius: f64| rounded([[x - radius, y - radius], [x + radius, y + radius]], [radius; 2]);
            pen.draw(ring(radius), Some(fill(Colour::WHITE, 1.0)), Some(stroke(self.ink, radius / 5.0)));
            pen.draw(ring(radius / 2.5), Some(fill(self.ink, 1.0)), None);
            let text = self.captions(has_specs).next().unwrap_or_default();
            let centre =
                [x + radius + pen.width(&text, DIMENSION_FONT) / 2.0, y + radius + DIMENSION_FONT / 2.0];
            pen.write(&text, centre, DIMENSION_FONT, DIMENSION_INK);
        }
    }

    fn ends(&self, view: View) -> [Point; 2] {
        self.print.ends().map(|end| view.at(end.map(mm)))
    }

    fn pipe_width(&self, view: View) -> f64 {
        mm(self.print.bore()) * PIPE_WIDTH / view.times
    }

    /// What dimensions should keep off.
    pub fn footprint(&self, view: View) -> Option<Rectangle<Point>> {
        let Area { min, max } =
            (!matches!(self.print.symbol(), "pipe" | "frame")).then(|| reach(self.print))?;
        Some(Rectangle::from_corners(view.at(min.map(mm)), view.at(max.map(mm))))
    }

    /// `weight` is the width of outlines on the paper.
    pub fn draw(&self, pen: &mut Pen, view: View, weight: f64) {
        let (ends, is_flat) = (self.ends(view), Area::between(self.print.ends()).size().contains(&0));
        match self.print.symbol() {
            "pipe" => {
                let line_cap = if is_flat { LineCap::Square } else { LineCap::Round };
                let wall = Stroke { line_cap, ..stroke(self.ink, self.pipe_width(view).max(weight)) };
                pen.draw(line(&ends), None, Some(wall));
            }
            "frame" => {
                let dash = StrokeDash { array: CHAIN.map(|it| (it * weight) as f32).into(), offset: 0.0 };
                let chain =
                    Stroke { dash: Some(dash), opacity: share(CHAIN_OPACITY), ..stroke(self.ink, weight) };
                pen.draw(if is_flat { line(&ends) } else { rectangle(ends) }, None, Some(chain));
            }
            _ => strokes(self.print).for_each(|it| {
                let points = Vec::from_iter(it.points.iter().map(|&point| view.at(point)));
                let corners = [points[0], points[1]];
                let path = match it.part.form {
                    Form::Rect | Form::Mask if it.radius > 0.0 => {
                        rounded(corners, [it.radius / view.times; 2])
                    }
                    Form::Rect | Form::Mask => rectangle(corners),
                    Form::Oval => {
                        rounded(corners, [0, 1].map(|axis| (points[1][axis] - points[0][axis]) / 2.0))
                    }
                    Form::Polygon => polygon(&points),
                    Form::Line => line(&points),
                    Form::Waves => curve(&points),
                };
                let filling = it.filling(self.print, self.ink).map(|(colour, opacity)| fill(colour, opacity));
                pen.draw(path, filling, it.part.stroke.then(|| stroke(self.ink, weight)));
            }),
        }
    }

    /// Leaves out lines whose font on the paper is under `least`.
    pub fn label(&self, pen: &mut Pen, view: View, least: f64) {
        for line in self.print.label().iter().filter(|line| line.font / view.times >= least) {
            let font = line.font.min(line.room / pen.width(&line.text, 1.0));
            pen.write(&line.text, view.at(line.centre), font / view.times, Colour::BLACK);
        }
    }

    /// Gives a fitting's id, by which cut lists name it. That goes above and to the left, clear of its pipe and its label.
    pub fn tag(&self, pen: &mut Pen, view: View) {
        if matches!(self.print.symbol(), "valve" | "flange" | "tee" | "pump") {
            let (id, [one, other]) = (self.print.shape.name(), self.ends(view));
            let [left, top] = [0, 1].map(|axis| one[axis].min(other[axis]));
            let centre = [left - pen.width(&id, DIMENSION_FONT) / 2.0, top - DIMENSION_FONT / 2.0];
            let is_legible = (0..2).any(|axis| (one[axis] - other[axis]).abs() >= DIMENSION_FONT);
            is_legible.then(|| pen.write(&id, centre, DIMENSION_FONT, DIMENSION_INK));
        }
    }

    /// Gives a pipe's length between its ends, its id and its bore, as far as they fit along what the frame shows of it.
    /// It takes the nearest place beside the pipe that covers the least.
    pub fn dimension(
        &self,
        pen: &mut Pen,
        view: View,
        [low, high]: [Point; 2],
        taken: &RTree<Rectangle<Point>>,
        has_specs: bool,
    ) {
        if self.print.symbol() != "pipe"
            || self.print.is_riser()
            || self.print.ends()[0] == self.print.ends()[1]
        {
            return;
        }
        // It is read from below or from the right.
        let mut ends = self.ends(view);
        ends.sort_by(|one, other| one[0].total_cmp(&other[0]).then(other[1].total_cmp(&one[1])));
        let run = [0, 1].map(|axis| ends[1][axis] - ends[0][axis]);
        let whole = run[0].hypot(run[1]);
        let (way @ [x, y], gap) = (run.map(|side| side / whole), DIMENSION_GAP + self.pipe_width(view) / 2.0);
        let at =
            |along: f64, aside: f64| [ends[0][0] + along * x - aside * y, ends[0][1] + along * y + aside * x];
        let (from, to) = (0..2).filter(|&axis| way[axis] != 0.0).fold((0.0, whole), |(from, to), axis| {
            let [one, other] = [low, high].map(|side| (side[axis] - ends[0][axis]) / way[axis]);
            (one.min(other).max(from), one.max(other).min(to))
        });
        let fits = |text: &String| pen.width(text, DIMENSION_FONT) + 1.0 < to - from;
        let Some(text) = self.captions(has_specs).find(fits) else { return };
        let (middle, half) = (from.midpoint(to), pen.width(&text, DIMENSION_FONT) / 2.0 + 0.4);
        let covered = |&gap: &f64| {
            let corners = [-half, half]
                .map(|along| [-0.5, 0.5].map(|up| at(middle + along, gap + up * DIMENSION_FONT)));
            taken
                .locate_in_envelope_intersecting(&AABB::from_points(corners.as_flattened()))
                .take(MOST_COVERED)
                .count()
        };
        let places =
            (0..DIMENSION_STEPS).flat_map(|step| [1.0, -1.0].map(|side| side * (gap + f64::from(step))));
        let gap = places.min_by_key(covered).unwrap_or(gap);
        for (end, inner) in [(0.0, middle - half), (whole, middle + half)] {
            let path =
                line(&[at(end, gap / 3.0), at(end, gap + 0.6 * gap.signum()), at(end, gap), at(inner, gap)]);
            pen.draw(path, None, Some(stroke(DIMENSION_INK, DIMENSION_WEIGHT)));
        }
        pen.write_turned(&text, at(middle, gap), DIMENSION_FONT, DIMENSION_INK, y.atan2(x).to_degrees());
    }
}
