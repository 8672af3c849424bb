//! DXF (AutoCAD 2007, which is UTF-8) in millimetres, with a layer for each system. DXF's y axis points up, so
//! every y changes sign. A pipe is its centre line. Each entity names its shape in extended data.
//!
//! AutoCAD takes a group only after the marker of the class that it belongs to, so their order matters.

use std::f64::consts::{SQRT_2, TAU};
use std::io::{self, Write};

use loft_drawing::print::{LabelLine, Print};
use rustc_hash::FxHashSet;

use super::dxf_frame::{APPLICATION, CHAIN_LINE, Frame};
use super::dxf_groups::Groups;
use super::sheet::{Layer, Sheet, mm};
use super::symbols::{Form, Point, Stroke, strokes};
use crate::Area;

/// DXF measures a font by its capitals.
const CAPITAL_HEIGHT: f64 = 0.7;
const COMMENT: u16 = 999;
const MOST_NAME_CHARS: usize = 60;

enum Entity<'a> {
    Line([Point; 2]),
    Circle {
        centre: Point,
        radius: f64,
    },
    Ellipse {
        centre: Point,
        radii: [f64; 2],
    },
    /// Each point comes with the bulge of the arc that leaves it.
    Polyline {
        points: Vec<(Point, f64)>,
        closed: bool,
    },
    Text(&'a LabelLine<'a>),
}

pub fn write(sheet: &Sheet, output: &mut impl Write) -> io::Result<()> {
    let (layers, mut groups) = (sheet.layers(), Groups::default());
    let names = layer_names(&layers);
    sheet.options.provenance().iter().for_each(|line| _ = groups.put(COMMENT, line));
    let frame = Frame::open(sheet, &layers, &names, &mut groups);
    for (layer, name) in layers.iter().zip(&names) {
        for print in &layer.prints {
            add(print, name, &frame, &mut groups);
            output.write_all(groups.text.as_bytes())?;
            groups.text.clear();
        }
    }
    frame.close(&mut groups);
    output.write_all(groups.text.as_bytes())
}

/// Names that CAD programs accept, and that differ whatever their case.
fn layer_names(layers: &[Layer]) -> Vec<String> {
    let mut taken = FxHashSet::from_iter(["0".to_owned(), "defpoints".to_owned()]);
    let name = |(number, layer): (usize, &Layer)| {
        let allowed =
            |char: char| if char.is_control() || r#"<>/\":;?*|,=`^%"#.contains(char) { '_' } else { char };
        let mut name: String = layer.name().chars().take(MOST_NAME_CHARS).map(allowed).collect();
        name = name.trim().to_owned();
        while name.is_empty() || !taken.insert(name.to_lowercase()) {
            name = format!("{name}_{number}");
        }
        name
    };
    layers.iter().enumerate().map(name).collect()
}

fn add(print: &Print, layer: &str, frame: &Frame, groups: &mut Groups) {
    let id: String =
        print.shape.name().chars().filter(|char| !char.is_control()).take(MOST_NAME_CHARS).collect();
    let mut put = |entity: Entity, line_type: Option<&str>| {
        groups.record(entity.kind(), frame.model_space);
        groups.put(100, "AcDbEntity").text(8, layer);
        if let Some(line_type) = line_type {
            groups.put(6, line_type);
        }
        entity.write(groups);
        groups.put(1001, APPLICATION).text(1000, &id);
        if print.symbol() == "pipe" {
            groups.put(1040, mm(print.bore()));
        }
    };
    let ends @ [from, to] = print.ends().map(|point| point.map(mm));
    match print.symbol() {
        "pipe" => put(Entity::Line(ends), None),
        "frame" if Area::between(print.ends()).size().contains(&0) => {
            put(Entity::Line(ends), Some(CHAIN_LINE))
        }
        "frame" => put(rectangle(from, to, 0.0), Some(CHAIN_LINE)),
        _ => strokes(print).filter_map(entity).for_each(|entity| put(entity, None)),
    }
    print.label().iter().filter(|line| line.font > 0.0).for_each(|line| put(Entity::Text(line), None));
}

fn entity(Stroke { part, points, radius }: Stroke) -> Option<Entity<'static>> {
    let (from, to) = (points[0], points[1]);
    let radii @ [across, down] = [0, 1].map(|axis| ((to[axis] - from[axis]) * 1e3).round() / 2e3);
    let centre = [from[0] + across, from[1] + down];
    Some(match part.form {
        Form::Mask => return None,
        Form::Oval if across > 0.0 && across == down => Entity::Circle { centre, radius: across },
        Form::Oval if across.min(down) > across.max(down) * 1e-5 => Entity::Ellipse { centre, radii },
        Form::Rect | Form::Oval => rectangle(from, to, radius),
        Form::Polygon | Form::Line => {
            polyline(points.into_iter().map(|at| (at, 0.0)), part.form == Form::Polygon)
        }
        Form::Waves => {
            // A quadratic curve rises half as far as its control point, and a bulge is the rise over half the chord.
            let arc = |pair: &[Point]| match pair {
                [start, control] if control[0] > start[0] => {
                    (*start, (control[1] - start[1]) / 2.0 / (control[0] - start[0]))
                }
                _ => (pair[0], 0.0),
            };
            polyline(points.chunks(2).map(arc), false)
        }
    })
}

fn rectangle([left, top]: Point, [right, bottom]: Point, radius: f64) -> Entity<'static> {
    if radius == 0.0 {
        let corners = [[left, top], [right, top], [right, bottom], [left, bottom]];
        return polyline(corners.into_iter().map(|at| (at, 0.0)), true);
    }
    let sides = [
        [[left + radius, top], [right - radius, top]],
        [[right, top + radius], [right, bottom - radius]],
        [[right - radius, bottom], [left + radius, bottom]],
        [[left, bottom - radius], [left, top + radius]],
    ];
    polyline(sides.into_iter().flat_map(|[start, end]| [(start, 0.0), (end, 1.0 - SQRT_2)]), true)
}

fn polyline(points: impl Iterator<Item = (Point, f64)>, closed: bool) -> Entity<'static> {
    Entity::Polyline { points: points.collect(), closed }
}

impl Entity<'_> {
    fn kind(&self) -> &'static str {
        match self {
            Entity::Line(_) => "LINE",
            Entity::Circle { .. } => "CIRCLE",
            Entity::Ellipse { .. } => "ELLIPSE",
            Entity::Polyline { .. } => "LWPOLYLINE",
            Entity::Text(_) => "TEXT",
        }
    }

    /// The groups that belong to its kind.
    fn write(self, groups: &mut Groups) {
        match self {
            Entity::Line([from, to]) => _ = groups.put(100, "AcDbLine").point(10, from).point(11, to),
            Entity::Circle { centre, radius } => {
                _ = groups.put(100, "AcDbCircle").point(10, centre).put(40, radius)
            }
            Entity::Ellipse { centre, radii: [across, down] } => {
                let major = if across > down { [across, 0.0] } else { [0.0, -down] };
                groups.put(100, "AcDbEllipse").point(10, centre).point(11, major);
                groups.put(40, across.min(down) / across.max(down)).put(41, 0).put(42, TAU);
            }
            Entity::Polyline { points, closed } => {
                groups.put(100, "AcDbPolyline").put(90, points.len()).put(70, u8::from(closed));
                for (at, bulge) in points {
                    groups.flat_point(10, at);
                    if bulge != 0.0 {
                        groups.put(42, bulge);
                    }
                }
            }
            Entity::Text(line) => {
                let height = (line.font * CAPITAL_HEIGHT * 1e4).ceil() / 1e4;
                groups
                    .put(100, "AcDbText")
                    .point(10, line.centre)
                    .put(40, height)
                    .text(1, &plain(&line.text));
                // Centred both ways.
                groups.put(72, 1).point(11, line.centre).fixed("100 AcDbText,73 2");
            }
        }
    }
}

/// Text in which CAD programs find no codes: `%%d` would be a degree sign, `%<` a field, and `\U+0041` a letter.
fn plain(text: &str) -> String {
    let text =
        if text.contains("%%") || text.contains("%<") { text.replace('%', "%%%") } else { text.into() };
    ["\\U+", "\\M+", "\\u+", "\\m+"]
        .iter()
        .fold(text, |text, code| text.replace(code, &format!("\\U+005C{}", &code[1..])))
}
