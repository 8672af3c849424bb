//! A draw.io diagram, one unit to a millimetre, with a layer for each system. A pipe that is tied to a shape is
//! connected to it.
//!
//! What draw.io has no place for travels as data, so that an import gives the layout back: each cell's `loft`
//! attribute is the rest of its shape's line in a layout file, and `loftConstraints` holds the lines of the
//! constraints whose newest shape it is. The root has an empty `loft`, and in `loftRows` the lines of the rows of
//! specifications. What [counts](loft_formats::Meanings) comes before `kind`.

use std::borrow::Cow;
use std::io::{self, Write};

use loft_drawing::print::{FONT, LABEL_AT, LABEL_SHIFTS, Print};
use loft_formats::{ObjectWriter, shape_line, take_counted, unset_lines};
use loft_layout::{Field, Value, format_mm};

use super::sheet::{HULL, Layer, PIPE_WIDTH, Sheet, mm, write_each};

use super::xml::{Mm, escaped, is_allowed};
use crate::Area;
use crate::drawio::stance::{DIRECTIONS, IN_LINE, VALVE_STYLES};

/// The attribute that carries Loft's own data.
pub const DATA: &str = "loft";
/// The attribute that carries constraints.
pub const CONSTRAINTS: &str = "loftConstraints";
/// The attribute that carries the rows of specifications.
pub const ROWS: &str = "loftRows";
/// The ids of the root and the layers start with this, and those of shapes never do.
const OWN_IDS: &str = "loft-cell-";
/// Many versions of draw.io look cells up in a JavaScript array, so a file with one of these ids does not open.
const ARRAY_MEMBERS: &str = "__defineGetter__ __defineSetter__ __lookupGetter__ __lookupSetter__ __proto__ at concat \
    constructor copyWithin entries every fill filter find findIndex findLast findLastIndex flat flatMap forEach \
    hasOwnProperty includes indexOf isPrototypeOf join keys lastIndexOf length map pop propertyIsEnumerable push \
    reduce reduceRight reverse shift slice some sort splice toLocaleString toReversed toSorted toSpliced toString \
    unshift valueOf values with";

pub fn write(sheet: &Sheet, output: &mut impl Write) -> io::Result<()> {
    let page = sheet.options.provenance().unwrap_or("Layout".into());
    writeln!(output, r#"<mxfile host="Loft"><diagram name="{}" id="loft">"#, escaped(&page))?;
    writeln!(output, r#"<mxGraphModel grid="0" page="0"><root>"#)?;
    let (layers, slots, weight) = (sheet.layers(), sheet.by_slot(), sheet.line_weight_mm());
    let mut constraints = vec![String::new(); slots.len()];
    let rows = sheet.rows();
    sheet.constraint_lines(&rows).for_each(|(slot, line)| constraints[slot].extend([&*line, "\n"]));
    for shape in sheet.prints.iter().map(|it| it.shape).chain(rows.iter().copied()) {
        constraints[shape.slot() as usize].extend(unset_lines(shape).into_iter().map(|it| it + "\n"));
    }
    write!(output, r#"<object id="{OWN_IDS}root" label="" {DATA}="""#)?;
    write_lines(ROWS, rows.iter().map(|&it| shape_line(it) + "\n").collect(), output)?;
    write_lines(CONSTRAINTS, rows.iter().map(|it| &*constraints[it.slot() as usize]).collect(), output)?;
    writeln!(output, "><mxCell/></object>")?;
    if layers.is_empty() {
        writeln!(output, r#"<mxCell id="{OWN_IDS}layer" parent="{OWN_IDS}root"/>"#)?;
    }
    for (number, layer) in layers.iter().enumerate() {
        let (parent, name) = (format!("{OWN_IDS}layer-{number}"), escaped(layer.name()));
        writeln!(output, r#"<mxCell id="{parent}" value="{name}" parent="{OWN_IDS}root"/>"#)?;
        write_each(&layer.prints, output, |print, output| {
            open_object(print, constraints[print.shape.slot() as usize].clone(), output)?;
            write!(output, r#"<mxCell parent="{parent}" style="{}"#, style(print, layer, weight))?;
            if print.symbol() == "pipe" { edge(print, &slots, output) } else { vertex(print, output) }?;
            writeln!(output, "</mxCell></object>")
        })?;
    }
    writeln!(output, "</root></mxGraphModel></diagram></mxfile>")
}

/// JSON escapes the other characters that XML cannot hold.
fn json_safe(json: String) -> String {
    if json.is_ascii() { json } else { json.replace('\u{fffe}', "\\ufffe").replace('\u{ffff}', "\\uffff") }
}

/// Writes an attribute with some lines of a layout file, if there are any.
fn write_lines(name: &str, lines: String, output: &mut impl Write) -> io::Result<()> {
    if lines.is_empty() { Ok(()) } else { write!(output, r#" {name}="{}""#, escaped(&json_safe(lines))) }
}

fn cell_id<'a>(print: &Print<'a>) -> Cow<'a, str> {
    let name = print.shape.name();
    let is_member = ARRAY_MEMBERS.contains(&*name) && ARRAY_MEMBERS.split(' ').any(|member| member == name);
    if name.starts_with(OWN_IDS) || is_member || !name.chars().all(is_allowed) {
        return format!("{OWN_IDS}{}", &blake3::hash(name.as_bytes()).to_hex()[..20]).into();
    }
    name
}

fn open_object(print: &Print, constraints: String, output: &mut impl Write) -> io::Result<()> {
    let (id, name) = (cell_id(print), print.shape.name());
    write!(output, r#"<object id="{}""#, escaped(&id))?;
    let mut data = ObjectWriter::default().optional("shape", (id != name).then_some(&name));
    let mut values = print.shape.given_values();
    data = data.values(&take_counted(&print.shape, &mut values)).field("kind", print.shape.kind());
    let failed = print.shape.failed_texts();
    data = data.optional("null_texts", (!failed.is_empty()).then_some(failed));
    for (field, value) in values {
        match (&*field, &value) {
            ("x" | "y" | "x1" | "y1" | "x2" | "y2", _) => {}
            ("w" | "h", Value::Number(0..)) if print.symbol() != "pipe" => {}
            ("label" | "part", Value::Text(text)) if text.chars().all(is_allowed) => {
                write!(output, r#" {field}="{}""#, escaped(text))?
            }
            _ => data = data.value(&field, &value),
        }
    }
    write_lines(CONSTRAINTS, constraints, output)?;
    write!(output, r#" {DATA}="{}">"#, escaped(&json_safe(data.finish())))
}

/// The kind that a drawing would give to the [style] of a symbol, without Loft's data.
pub fn drawn_as(symbol: &str) -> &str {
    match symbol {
        "frame" | "tank" | "flange" => "box",
        "tee" => "ellipse",
        _ => symbol,
    }
}

/// Labels are plain text, since `html` is off.
fn style(print: &Print, layer: &Layer, weight: f64) -> String {
    let (pose, ink) = (print.pose(), layer.ink);
    let tint = if print.encloses() { format!("{ink};fillOpacity=11") } else { ink.tint().to_string() };
    let (look, fill) = match print.symbol() {
        "pipe" => ("endArrow=none;edgeStyle=none", "none".into()),
        "frame" => ("dashed=1;dashPattern=14 4 2 4", "none".into()),
        "text" => ("text", "none".into()),
        "box" if layer.system == HULL => ("rounded=0", "none".into()),
        "box" => ("rounded=0", tint),
        "tank" => ("rounded=1;arcSize=22", tint),
        "exchanger" => ("shape=mxgraph.pid.heat_exchangers.heater", tint),
        "pump" => ("shape=mxgraph.pid.pumps_-_iso.pump_(liquid)", tint),
        "valve" => ("shape=mxgraph.pid2valves.valve", tint),
        "tee" => ("ellipse", ink.to_string()),
        "flange" => ("rounded=0", ink.to_string()),
        _ if print.encloses() => ("ellipse", "none".into()),
        _ => ("ellipse", "#ffffff".into()),
    };
    let stroke = if print.symbol() == "text" { "none".into() } else { ink.to_string() };
    let weight = Mm((mm(print.bore()) * PIPE_WIDTH).max(weight));
    let mut style = format!("{look};fillColor={fill};strokeColor={stroke};strokeWidth={weight};");
    if print.symbol() == "valve" {
        style += &format!("valveType={};", VALVE_STYLES[pose.variant]);
    }
    if pose.quarters > 0 && print.symbol() != "flange" {
        style += &format!("direction={};anchorPointDirection=0;", DIRECTIONS[pose.quarters]);
    }
    if print.is_turned_by_its_pipes() {
        style += &format!("{IN_LINE}={};", DIRECTIONS[pose.quarters]);
    }
    if pose.mirrored {
        style += if pose.is_upright() { "flipH=1;" } else { "flipV=1;" };
    }
    if let Some(line) = print.label().first() {
        let [top, bottom] = [Area::between(print.ends()).min[1], Area::between(print.ends()).max[1]].map(mm);
        let at = print.shape.attribute(LABEL_AT).filter(|_| print.shape.attribute(FONT).is_some());
        style += match at.and_then(|at| at.text()) {
            _ if print.symbol() == "pipe" => "verticalAlign=bottom;labelBackgroundColor=none;",
            Some("left") => "labelPosition=left;align=right;",
            _ if line.centre[0] > mm(Area::between(print.ends()).max[0]) => "labelPosition=right;align=left;",
            _ if line.centre[1] < top => "verticalLabelPosition=top;verticalAlign=bottom;",
            _ if line.centre[1] > bottom => "verticalLabelPosition=bottom;verticalAlign=top;",
            Some("top") => "verticalAlign=top;",
            Some("bottom") => "verticalAlign=bottom;",
            _ => "align=center;verticalAlign=middle;",
        };
        if line.room < f64::MAX {
            style += "whiteSpace=wrap;";
        }
        style += &format!("fontSize={};", Mm(line.font));
    }
    style
}

fn vertex(print: &Print, output: &mut impl Write) -> io::Result<()> {
    let area = Area::between(print.ends());
    let ([x, y], [width, height]) = (area.min.map(format_mm), area.size().map(format_mm));
    write!(
        output,
        r#"" vertex="1"><mxGeometry x="{x}" y="{y}" width="{width}" height="{height}" as="geometry"/>"#
    )
}

fn edge(pipe: &Print, slots: &[Option<&Print>], output: &mut impl Write) -> io::Result<()> {
    let mut terminals = String::new();
    let ends = [("source", "exit"), ("target", "entry")].into_iter().zip(pipe.ends());
    for (((terminal, side), at), shape) in ends.zip(holders(pipe, slots)) {
        let Some(shape) = shape else { continue };
        let area = Area::between(shape.ends());
        for (axis, (fraction, offset)) in [("X", "Dx"), ("Y", "Dy")].into_iter().enumerate() {
            let (from, size) = (at[axis] - area.min[axis], area.size()[axis]);
            // draw.io mirrors a shape's ports with it.
            let from = if axis == 1 && shape.pose().mirrored { size - from } else { from };
            let halves = (0..=2).rfind(|halves| from * 2 == size * halves).unwrap_or(0);
            let rest = format_mm(if halves == 0 { from } else { 0 });
            write!(output, "{side}{fraction}={};{side}{offset}={rest};", halves as f64 / 2.0)?;
        }
        write!(output, "{side}Perimeter=0;")?;
        terminals += &format!(r#" {terminal}="{}""#, escaped(&cell_id(shape)));
    }
    let [[x1, y1], [x2, y2]] = pipe.ends().map(|point| point.map(format_mm));
    write!(
        output,
        r#"" edge="1"{terminals}><mxGeometry relative="1" as="geometry"><mxPoint x="{x1}" y="{y1}" as="sourcePoint"/><mxPoint x="{x2}" y="{y2}" as="targetPoint"/>"#
    )?;
    let shifts =
        LABEL_SHIFTS.map(|name| if let Some(Value::Number(by)) = pipe.shape.value(name) { by } else { 0 });
    if shifts != [0; 2] {
        let [x, y] = shifts.map(format_mm);
        write!(output, r#"<mxPoint x="{x}" y="{y}" as="offset"/>"#)?;
    }
    write!(output, "</mxGeometry>")
}

/// The shapes that a pipe's start and end are connected to.
pub fn holders<'a>(pipe: &Print, slots: &[Option<&'a Print<'a>>]) -> [Option<&'a Print<'a>>; 2] {
    let ends = [[Field::X1, Field::Y1], [Field::X2, Field::Y2]];
    [0, 1].map(|end| holder(pipe, &ends[end], pipe.ends()[end], slots))
}

/// The shape that a pipe's end lies on, and that a two-way constraint ties it to.
fn holder<'a>(
    pipe: &Print,
    end: &[Field; 2],
    at: [i64; 2],
    slots: &[Option<&'a Print<'a>>],
) -> Option<&'a Print<'a>> {
    let held = pipe.shape.constraints().filter(|tie| tie.adjustable() == 2).filter_map(|tie| {
        let mut terms = tie.terms();
        let (first, second) = (terms.next()?, terms.next()?);
        let (own, other) =
            if first.shape().slot() == pipe.shape.slot() { (first, second) } else { (second, first) };
        let shape = slots[other.shape().slot() as usize].filter(|_| end.contains(own.field()))?;
        (shape.symbol() != "pipe" && Area::between(shape.ends()).meets(Area::between([at, at])))
            .then_some((tie.id(), shape))
    });
    held.min_by_key(|(id, _)| *id).map(|(_, shape)| shape)
}
