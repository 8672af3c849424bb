//! A page as Loft's shapes, in micrometres, before they have ids or a place in a layout.
//!
//! Every value here is one that a layout accepts. Whatever is not carried over is reported.

use std::ops::Range;

use loft_drawing::length::read_length;
use loft_drawing::look::symbol_of;
use loft_drawing::print::{FONT, LABEL_AT, LABEL_SHIFTS};
use loft_formats::FormatError;
use loft_layout::{MAX_LENGTH, MAX_NAME_BYTES, MAX_TEXT_BYTES, Value};

use super::body::{Body, minus, plus};
use super::cell::{Cell, Point, Role};
use super::document::Page;
use super::kinds::{kind_of, shape_name};
use super::label::{has_unfilled, label_of};
use super::piece::{Piece, restore, share_along};
use super::place::{Place, Placed, along, name, place};
use super::route::NEARLY;
use super::stance::{mark_enclosures, orient};
use super::ties::{Tie, ties};
use crate::Report;
use crate::export::drawio::{CONSTRAINTS, DATA, ROWS, drawn_as};
use crate::export::sheet::{NO_SYSTEM, PIPE_WIDTH};
use crate::export::xml::escaped;
use crate::text::cut;

/// What the shapes of a file may come to. A layer's name, or an edge's part, is repeated on many of them.
const MAX_SHAPES: usize = 500_000;
const MAX_SHAPES_BYTES: usize = 128 << 20;
/// What each value counts for, beside its text, when it is copied along a bent line.
const COPY_BYTES: usize = 32;
/// Of a cell's data attributes, since each is compared with all that its shape has.
const MOST_DATA: usize = 300;
const USUAL_FONT: f64 = 12.0;
/// The least bore, in draw.io's units. It is about that of a line of three.
const LEAST_BORE: f64 = 5.0;

pub struct Sketch {
    pub name: String,
    pub pieces: Vec<Piece>,
    /// The pieces of each element.
    pub ranges: Vec<Range<usize>>,
    pub ties: Vec<Tie>,
    /// Each pipe that is connected to a shape, with that shape.
    pub connections: Vec<[usize; 2]>,
    /// Whether Loft exported the page.
    pub is_export: bool,
    /// For such a page, or one with cells pasted from it, Loft's constraints, as lines of a layout file.
    pub constraints: Option<String>,
    /// The rows of specifications that it carries, in the same form.
    pub rows: String,
}

pub struct Sketcher<'a> {
    pub report: &'a mut Report,
    /// Micrometres to one of draw.io's units.
    pub unit: f64,
    pub shapes: usize,
    pub bytes: usize,
}

impl Sketcher<'_> {
    pub fn sketch(&mut self, page: Page) -> Result<Sketch, FormatError> {
        let placed = place(&page, MAX_LENGTH as f64 / self.unit, self.report);
        let (mut pieces, mut ranges, mut systems) = (Vec::new(), Vec::<Range<usize>>::new(), Vec::new());
        for it in &placed {
            let cell = &page.cells[it.cell];
            let is_named_layer = cell.role == Role::Holder && !["", "Background"].contains(&&*cell.label);
            let system: &str =
                it.parent.map_or("", |parent| if is_named_layer { &cell.label } else { systems[parent] });
            systems.push(system);
            let first = pieces.len();
            let ancestors = std::iter::successors(it.parent, |&at| placed[at].parent);
            let (label, was_struck) = label_of(cell, ancestors.map(|at| &page.cells[placed[at].cell]));
            if was_struck {
                self.report.note("labels whose struck-out text is left out", name(&page, cell));
            }
            let is_hidden = cell.style.is("noLabel", "1") && !label.is_empty();
            if is_hidden {
                self.report.note("labels that are hidden, and so left out", name(&page, cell));
            }
            let label = if is_hidden { String::new() } else { label };
            if has_unfilled(cell, &label) {
                self.report.note("labels that keep a placeholder such as %date%", name(&page, cell));
            }
            if it.parent.is_none() && cell.role != Role::Holder && !cell.parent.is_empty() {
                self.report.note(
                    "elements whose group or layer is missing, which may be misplaced",
                    name(&page, cell),
                );
            }
            match &it.place {
                Place::Holder => {}
                Place::Body(body) => pieces.push(self.vertex(&page, cell, label, body)),
                Place::Run(points) => {
                    self.edge(&page, it, label, points, &mut pieces);
                    if is_route_guessed(cell, points, it.terminals.map(|end| Some(&placed[end?].place))) {
                        let text = "edges whose bends Loft chose, and which draw.io may route otherwise";
                        self.report.note(text, name(&page, cell));
                    }
                }
            }
            for (index, piece) in pieces[first..].iter_mut().enumerate() {
                self.carry_data(cell, piece, index == 0);
                if piece.is_own {
                    self.note_revisions(&page, cell, piece, system);
                } else if system != NO_SYSTEM {
                    piece.set_text("system", system);
                }
                if let Place::Body(body) = &it.place
                    && (!piece.is_own || kind_of(&cell.style) == Some(&piece.kind))
                {
                    orient(piece, body, &cell.style, |text| self.report.note(text, name(&page, cell)));
                }
                self.count(1, piece.id.len() + size_bytes(piece))?;
            }
            share_along(&mut pieces[first..]);
            if let [first, rest @ ..] = &pieces[first..] {
                self.count(
                    0,
                    rest.len().saturating_mul(size_bytes(first) + COPY_BYTES * first.values.len()),
                )?;
            }
            if cell.collapsed {
                self.report.note("folded elements, which now show", name(&page, cell));
            }
            ranges.push(first..pieces.len());
        }
        mark_enclosures(&mut pieces);
        let is_export = page.cells.iter().any(|cell| cell.role == Role::Holder && cell.datum(DATA).is_some());
        let constraints: String = page.cells.iter().filter_map(|cell| cell.datum(CONSTRAINTS)).collect();
        let constraints = (is_export || !constraints.is_empty()).then_some(constraints);
        let ends = placed.iter().zip(&ranges).filter(|(it, _)| matches!(it.place, Place::Run(_)));
        let ends = ends.flat_map(|(it, run)| it.terminals.into_iter().zip([run.start, run.end - 1]));
        let connections =
            ends.filter_map(|(terminal, pipe)| Some([pipe, ranges[terminal?].clone().next()?])).collect();
        // A page of Loft's own has its constraints, and needs these ties only if it has been edited.
        let report = if is_export { &mut Report::default() } else { &mut *self.report };
        let ties = ties(&page, &placed, &ranges, &mut pieces, self.unit, report);
        let rows = page.cells.iter().filter_map(|cell| cell.datum(ROWS)).collect();
        Ok(Sketch { name: page.name, pieces, ranges, ties, connections, is_export, constraints, rows })
    }

    /// Reports what was changed in draw.io about a shape of Loft's own, where its data decides.
    fn note_revisions(&mut self, page: &Page, cell: &Cell, piece: &Piece, layer: &str) {
        let exported = Some(piece.text("system")).filter(|it| !it.is_empty()).unwrap_or(NO_SYSTEM);
        if !layer.is_empty() && escaped(layer) != escaped(exported) {
            self.report
                .note("shapes that were moved to another layer, and keep their system", name(page, cell));
        }
        if piece.kind != "pipe" && kind_of(&cell.style) != Some(drawn_as(symbol_of(&piece.kind))) {
            self.report.note("shapes that were given another stencil, and keep their kind", name(page, cell));
        }
    }

    fn count(&mut self, shapes: usize, bytes: usize) -> Result<(), FormatError> {
        self.bytes = self.bytes.saturating_add(bytes);
        self.shapes += shapes;
        if self.shapes > MAX_SHAPES || self.bytes > MAX_SHAPES_BYTES {
            let limit = format!("{MAX_SHAPES} shapes or {} MiB of text", MAX_SHAPES_BYTES >> 20);
            return Err(FormatError::new(format!("it comes to more than the limit of {limit}")));
        }
        Ok(())
    }

    fn length(&self, units: f64) -> i64 {
        ((units * self.unit).round() as i64).clamp(-MAX_LENGTH, MAX_LENGTH)
    }

    fn piece(&self, id: String, kind: &str, ends: [Point; 2]) -> Piece {
        Piece {
            id,
            kind: kind.into(),
            ends: ends.map(|point| point.map(|at| (at * self.unit).round() as i64)),
            values: Vec::new(),
            is_own: false,
            meanings: Default::default(),
        }
    }

    fn fitted(&mut self, page: &Page, cell: &Cell, label: String) -> String {
        if label.len() > MAX_TEXT_BYTES {
            self.report.note("labels cut to 16,384 bytes", name(page, cell));
        }
        cut(&label, MAX_TEXT_BYTES).into()
    }

    fn vertex(&mut self, page: &Page, cell: &Cell, label: String, body: &Body) -> Piece {
        let (style, label, mut bounds) = (&cell.style, self.fitted(page, cell, label), body.bounds());
        let font = style.number("fontSize").unwrap_or(USUAL_FONT).clamp(1.0, 1000.0);
        let kind = kind_of(style).unwrap_or_else(|| {
            self.report
                .note("shapes with no symbol in Loft, which became boxes", cut(shape_name(style), 200));
            "box"
        });
        if body.rotation % 90.0 != 0.0 {
            self.report.note("rotations rounded to a quarter turn", name(page, cell));
        }
        let is_own = cell.datum(DATA).is_some();
        // An edge's label has only a centre.
        let is_point = bounds.size() == [0.0; 2] && !label.is_empty() && !is_own;
        if is_point {
            let chars = label.lines().map(|line| line.chars().count()).max().unwrap_or(0);
            let size = [chars as f64 * 0.6, label.lines().count() as f64 * 1.2].map(|it| (it * font).ceil());
            bounds = super::body::Rect::around(bounds.centre(), size);
        }
        let id = cut(&cell.id, MAX_NAME_BYTES).into();
        let mut piece = self.piece(id, if is_point { "text" } else { kind }, [bounds.min, bounds.max]);
        piece.set_text("label", &label);
        if is_own {
            return piece;
        }
        if !label.is_empty() {
            piece.set(FONT, Value::Number(self.length(font)));
            let place = match (style.get("verticalLabelPosition"), style.get("verticalAlign")) {
                _ if is_point => "",
                (Some("top"), _) => "above",
                (Some("bottom"), _) => "below",
                _ if style.is("labelPosition", "left") => "left",
                _ if style.is("labelPosition", "right") => "right",
                _ if matches!(kind, "valve" | "pump" | "tee" | "flange" | "exchanger") => "below",
                (_, Some(side @ ("top" | "bottom"))) => side,
                _ if matches!(shape_name(style), "swimlane" | "table") => "top",
                _ if shape_name(style) == "image" => "below",
                _ => "",
            };
            piece.set_text(LABEL_AT, place);
        }
        piece
    }

    fn edge(
        &mut self,
        page: &Page,
        placed: &Placed,
        label: String,
        points: &[Point],
        pieces: &mut Vec<Piece>,
    ) {
        let cell = &page.cells[placed.cell];
        let (style, label) = (&cell.style, self.fitted(page, cell, label));
        let (at, offset) = cell.geometry.as_ref().map_or_else(Default::default, |it| (it.at, it.offset));
        let (labelled, label_place) = along(points, at);
        let drawn =
            self.length((style.number("strokeWidth").unwrap_or(1.0) / PIPE_WIDTH).max(LEAST_BORE).round());
        let bore = cell.datum("bore").and_then(read_bore).unwrap_or(drawn);
        for (index, pair) in points.windows(2).enumerate() {
            let id = cut(&cell.id, MAX_NAME_BYTES);
            let id =
                if index == 0 { id.into() } else { format!("{}.{}", cut(id, MAX_NAME_BYTES - 8), index + 1) };
            let mut piece = self.piece(id, "pipe", [pair[0], pair[1]]);
            if index == labelled && !label.is_empty() {
                piece.set_text("label", &label);
                let shifts = minus(plus(label_place, offset), plus(pair[0], pair[1]).map(|sum| sum / 2.0));
                for (name, by) in LABEL_SHIFTS.into_iter().zip(shifts).filter(|(_, by)| by.abs() >= NEARLY) {
                    piece.set(name, Value::Number(self.length(by)));
                }
            }
            if index > 0 || cell.datum(DATA).is_none() {
                piece.set("bore", Value::Number(bore));
            }
            pieces.push(piece);
        }
        let is_broken = |end: usize| !cell.terminals[end].is_empty() && placed.terminals[end].is_none();
        let is_curved =
            style.is("curved", "1") && points.len() > 2 || style.is("edgeStyle", "isometricEdgeStyle");
        let has_arrow =
            !style.is("endArrow", "none") || style.get("startArrow").is_some_and(|it| it != "none");
        let notes = [
            (style.is("dashed", "1"), "dashed lines, which became pipes like any other"),
            (is_broken(0) || is_broken(1), "edges connected to something that is missing or damaged"),
            (is_curved, "curved or isometric edges, which became straight pipes"),
            (has_arrow, "arrowheads, which pipes do not have"),
        ];
        notes
            .iter()
            .filter(|(applies, _)| *applies)
            .for_each(|(_, text)| self.report.note(text, name(page, cell)));
    }

    /// Data becomes attributes. Of a run's pipes, the first holds all but a part and a system until that is spread.
    fn carry_data(&mut self, cell: &Cell, piece: &mut Piece, is_first: bool) {
        // Loft's own goes first, so that data which says otherwise is reported.
        let (own, rest): (Vec<_>, Vec<_>) = cell.data.iter().partition(|(name, _)| name == DATA);
        let is_essential = |name: &str| ["part", "system", "bore", DATA, CONSTRAINTS].contains(&name);
        for (index, (name, text)) in own.into_iter().chain(rest).enumerate() {
            let fits = match &**name {
                _ if index >= MOST_DATA && !is_essential(name) => !is_first || text.is_empty(),
                "part" | "system" => piece.set(name, Value::Text(cut(text, MAX_TEXT_BYTES).into())),
                _ if !is_first => true,
                DATA => !piece.is_own && restore(piece, text).is_ok(),
                "placeholders" | CONSTRAINTS => true,
                "bore" if piece.kind == "pipe" => {
                    text.is_empty()
                        || read_bore(text).is_some_and(|bore| piece.set(name, Value::Number(bore)))
                }
                _ => text.is_empty() || piece.set(name, Value::Text(text.clone())),
            };
            if !fits || text.len() > MAX_TEXT_BYTES && name != DATA && name != CONSTRAINTS {
                self.report.note(
                    "data that a shape cannot hold in full, or has another value for",
                    format_args!("{name:.40} of {:.40}", cell.id),
                );
            }
        }
    }
}

fn size_bytes(piece: &Piece) -> usize {
    let size = |value: &Value| if let Value::Text(text) = value { text.len() } else { 8 };
    piece.values.iter().map(|(name, value)| name.len() + size(value)).sum()
}

/// Whether an edge is of a sort for which Loft's routers are known to differ from draw.io's at times.
fn is_route_guessed(cell: &Cell, points: &[Point], terminals: [Option<&Place>; 2]) -> bool {
    let has_waypoints = cell.geometry.as_ref().is_some_and(|it| !it.waypoints.is_empty());
    let is_turned =
        |end: Option<&Place>| matches!(end, Some(Place::Body(body)) if body.rotation % 180.0 != 0.0);
    match cell.style.get("edgeStyle") {
        Some("entityRelationEdgeStyle") => true,
        Some("orthogonalEdgeStyle") if !has_waypoints && points.len() > 2 => true,
        Some("none") | None => false,
        Some(_) => terminals.into_iter().any(is_turned),
    }
}

/// Not one that could be read in two ways, or that no pipe can have.
fn read_bore(text: &str) -> Option<i64> {
    read_length(text, '.').ok().filter(|&bore| bore > 0)
}
