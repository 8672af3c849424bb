//! SVG at full size: one unit is a millimetre, each system is a layer, and each shape a group with its id.

use std::io::{self, Write};

use loft_drawing::print::Print;

use super::sheet::{CHAIN, CHAIN_OPACITY, Colour, Layer, PIPE_WIDTH, Sheet, mm, write_each};
use super::symbols::{Form, Stroke, strokes};
use super::xml::{Mm, escaped};
use crate::Area;

pub fn write(sheet: &Sheet, output: &mut impl Write) -> io::Result<()> {
    let (extent, weight, text_ink) = (sheet.extent(), sheet.line_weight_mm(), Colour::named("ink"));
    let ([x, y], [width, height]) = (extent.min.map(mm).map(Mm), extent.size().map(mm).map(Mm));
    writeln!(output, r#"<?xml version="1.0" encoding="UTF-8"?>"#)?;
    writeln!(
        output,
        r#"<svg xmlns="http://www.w3.org/2000/svg" xmlns:inkscape="http://www.inkscape.org/namespaces/inkscape" width="{width}mm" height="{height}mm" viewBox="{x} {y} {width} {height}" style="max-width:100vw;max-height:100vh" stroke-width="{}" stroke-linejoin="round" font-family="Helvetica, Arial, 'Liberation Sans', 'DejaVu Sans', sans-serif" text-anchor="middle">"#,
        Mm(weight)
    )?;
    if let Some(line) = sheet.options.provenance() {
        writeln!(output, "<title>{}</title>", escaped(&line))?;
    }
    writeln!(output, r#"<rect x="{x}" y="{y}" width="{width}" height="{height}" fill="white"/>"#)?;
    let mut numbers = 0..;
    let mut open_layer = |layer: &Layer, output: &mut dyn Write| {
        let (number, name, ink) = (numbers.next().unwrap_or(0), escaped(layer.name()), layer.ink);
        writeln!(
            output,
            r#"<g id="layer-{number}" inkscape:groupmode="layer" inkscape:label="{name}" stroke="{ink}" fill="none">"#
        )
    };
    // As on the screen, every valve lies on every pipe whatever their systems, and labels on all.
    for layer in sheet.layers_by(Print::tier).iter().filter(|layer| layer.prints[0].symbol() != "text") {
        open_layer(layer, output)?;
        write_each(&layer.prints, output, |print, output| {
            write!(output, r#"<g data-shape="{}">"#, escaped(&print.shape.name()))?;
            symbol(print, layer, weight, output)?;
            writeln!(output, "</g>")
        })?;
        writeln!(output, "</g>")?;
    }
    for layer in sheet.layers().iter().filter(|layer| layer.prints.iter().any(|it| !it.label().is_empty())) {
        open_layer(layer, output)?;
        writeln!(output, r#"<g stroke="none" fill="{text_ink}">"#)?;
        for print in &layer.prints {
            for line in print.label() {
                let (id, x, font) = (print.shape.name(), Mm(line.centre[0]), Mm(line.font));
                let (id, y, text) =
                    (escaped(&id), Mm(line.centre[1] + line.font * 0.35), escaped(&line.text));
                writeln!(
                    output,
                    r#"<text data-shape="{id}" x="{x}" y="{y}" font-size="{font}">{text}</text>"#
                )?;
            }
        }
        writeln!(output, "</g></g>")?;
    }
    writeln!(output, "</svg>")
}

fn symbol(print: &Print, layer: &Layer, weight: f64, output: &mut impl Write) -> io::Result<()> {
    let [from, to] = print.ends();
    let [[x1, y1], [x2, y2]] = [from, to].map(|point| point.map(mm).map(Mm));
    match print.symbol() {
        "pipe" if print.is_riser() => {
            let radius = mm(print.bore()).max(4.0 * weight);
            let [ring, dot] = [radius, radius / 2.5].map(Mm);
            write!(
                output,
                r#"<circle cx="{x1}" cy="{y1}" r="{ring}" fill="white"/><circle cx="{x1}" cy="{y1}" r="{dot}" fill="{}"/>"#,
                layer.ink
            )
        }
        "pipe" => {
            let width = Mm((mm(print.bore()) * PIPE_WIDTH).max(weight));
            let cap = if Area::between(print.ends()).size().contains(&0) { "square" } else { "round" };
            write!(
                output,
                r#"<line x1="{x1}" y1="{y1}" x2="{x2}" y2="{y2}" stroke-width="{width}" stroke-linecap="{cap}"/>"#
            )
        }
        "frame" => {
            let dashes = CHAIN.map(|length| Mm(length * weight).to_string()).join(" ");
            let close = if Area::between(print.ends()).size().contains(&0) {
                String::new()
            } else {
                format!("H{x1}Z")
            };
            write!(
                output,
                r#"<path d="M{x1} {y1}H{x2}V{y2}{close}" stroke-opacity="{CHAIN_OPACITY}" stroke-dasharray="{dashes}"/>"#
            )
        }
        _ => strokes(print).try_for_each(|stroke| {
            outline(&stroke, output)?;
            match stroke.filling(print, layer.ink) {
                Some((colour, opacity @ ..1.0)) => {
                    write!(output, r#" fill="{colour}" fill-opacity="{opacity}""#)
                }
                Some((Colour::WHITE, _)) => write!(output, r#" fill="white""#),
                Some((colour, _)) => write!(output, r#" fill="{colour}""#),
                None => Ok(()),
            }?;
            write!(output, "{}/>", if stroke.part.stroke { "" } else { r#" stroke="none""# })
        }),
    }
}

/// Opens a stroke's element.
fn outline(Stroke { part, points, radius }: &Stroke, output: &mut impl Write) -> io::Result<()> {
    let ([x, y], [right, bottom]) = (points[0], points[1]);
    let [width, height] = [right - x, bottom - y];
    match part.form {
        Form::Rect | Form::Mask if width > 0.0 && height > 0.0 => {
            let [x, y, width, height] = [x, y, width, height].map(Mm);
            write!(output, r#"<rect x="{x}" y="{y}" width="{width}" height="{height}""#)?;
            if *radius > 0.0 { write!(output, r#" rx="{}""#, Mm(*radius)) } else { Ok(()) }
        }
        Form::Oval if width > 0.0 && height > 0.0 => {
            let [cx, cy, rx, ry] = [x + width / 2.0, y + height / 2.0, width / 2.0, height / 2.0].map(Mm);
            write!(output, r#"<ellipse cx="{cx}" cy="{cy}" rx="{rx}" ry="{ry}""#)
        }
        form => {
            write!(
                output,
                r#"<path d="M{} {}{}"#,
                Mm(x),
                Mm(y),
                if form == Form::Waves { 'Q' } else { 'L' }
            )?;
            points[1..].iter().try_for_each(|&[x, y]| write!(output, " {} {}", Mm(x), Mm(y)))?;
            write!(output, r#"{}""#, if form == Form::Polygon { "Z" } else { "" })
        }
    }
}
