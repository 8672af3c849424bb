//! From XML to pages of cells, in one pass and with no recursion but that into a wrapped document.
//!
//! XML that is not well formed, or is past a limit, refuses the file. A cell with a bad value is only marked.

use std::borrow::Cow;

use loft_formats::FormatError;
use quick_xml::Reader;
use quick_xml::escape::{EscapeError, unescape};
use quick_xml::events::{BytesStart, Event};

use super::cell::{Cell, Geometry, Point, Role, Style, number};
use super::wrapping::{Inflater, NO_DIAGRAM, svg_content};
use crate::Report;
use crate::report::shown;

const MAX_DEPTH: usize = 64;
const MAX_PAGES: usize = 1_000;
/// Cells, waypoints and data attributes together.
const MAX_ELEMENTS: usize = 1_000_000;
const MAX_CELLS: usize = 300_000;
const MAX_WAYPOINTS: usize = 1_000;
const MAX_ATTRIBUTES: usize = 200;
/// A picture holds a file, which holds a compressed page.
const MAX_WRAPPINGS: usize = 2;

#[derive(Default)]
pub struct Page {
    pub name: String,
    pub cells: Vec<Cell>,
}

#[derive(Default)]
pub struct Document {
    pub pages: Vec<Page>,
    pub inflater: Inflater,
    cells: usize,
    elements: usize,
}

type Attributes<'a> = Vec<(&'a str, Cow<'a, str>)>;

fn past_limit(limit: usize, what: &str) -> FormatError {
    FormatError::new(format!("it has more than the limit of {limit} {what}"))
}

impl Document {
    pub fn read(&mut self, xml: &str, wrappings: usize, report: &mut Report) -> Result<(), FormatError> {
        if wrappings > MAX_WRAPPINGS {
            return Err(FormatError::new("its pages are compressed inside one another"));
        }
        let mut reader = Reader::from_str(xml);
        let (mut open, mut packed) = (Vec::<String>::new(), String::new());
        let malformed = |at: u64, cause: &dyn std::fmt::Display| FormatError {
            line: (wrappings == 0)
                .then(|| xml.bytes().take(at as usize).filter(|&byte| byte == b'\n').count() + 1),
            cause: format!("the XML is damaged: {}", shown(&cause.to_string())),
        };
        loop {
            let event = reader.read_event().map_err(|error| malformed(reader.error_position(), &error))?;
            let inside = open.last().map_or("", |name| name);
            match &event {
                Event::Start(tag) | Event::Empty(tag)
                    if inside.is_empty() && tag.local_name().as_ref() == "svg" =>
                {
                    let content = attributes(tag).0.into_iter().find(|(name, _)| *name == "content");
                    let content = content.and_then(|(_, content)| svg_content(&content));
                    return self.read(&content.ok_or(FormatError::new(NO_DIAGRAM))?, wrappings + 1, report);
                }
                Event::Start(_) if open.len() == MAX_DEPTH => {
                    return Err(past_limit(MAX_DEPTH, "levels of XML"));
                }
                Event::Start(tag) | Event::Empty(tag) => {
                    self.element(tag, inside)?;
                    open.extend(matches!(event, Event::Start(_)).then(|| tag.local_name().as_ref().into()));
                }
                Event::Text(text) if inside == "diagram" => packed += text.trim(),
                Event::CData(text) if inside == "diagram" => packed += text.trim(),
                Event::End(_) => {
                    if inside == "diagram" && !packed.is_empty() {
                        self.unpack(&std::mem::take(&mut packed), wrappings, report)?;
                    }
                    open.pop();
                }
                Event::DocType(text) if text.contains("<!ENTITY") => {
                    return Err(FormatError::new("it defines XML entities, which draw.io never does"));
                }
                Event::Eof if open.is_empty() => return Ok(()),
                Event::Eof => {
                    return Err(malformed(xml.len() as u64, &format_args!("it ends inside <{inside}>")));
                }
                _ => {}
            }
        }
    }

    fn unpack(&mut self, text: &str, wrappings: usize, report: &mut Report) -> Result<(), FormatError> {
        let xml = if text.starts_with('<') { Some(text.into()) } else { self.inflater.page(text)? };
        match xml {
            Some(xml) => self
                .read(&xml, wrappings + 1, report)
                .map_err(|error| FormatError::new(format!("in page {}: {error}", shown(&self.page().name)))),
            None => {
                report.note("pages left out, since their compressed data is damaged", &self.page().name);
                Ok(())
            }
        }
    }

    fn page(&mut self) -> &mut Page {
        if self.pages.is_empty() {
            self.pages.push(Page { name: "Page-1".into(), cells: Vec::new() });
        }
        self.pages.last_mut().expect("there is one")
    }

    fn element(&mut self, tag: &BytesStart, inside: &str) -> Result<(), FormatError> {
        let (name, (attributes, mut damage)) = (tag.local_name(), attributes(tag));
        let get = |key: &str| attributes.iter().find(|(name, _)| *name == key).map(|(_, value)| &**value);
        match (inside, name.as_ref()) {
            ("", "mxfile" | "mxGraphModel" | "root") => return Ok(()),
            (_, "diagram") if self.pages.len() == MAX_PAGES => return Err(past_limit(MAX_PAGES, "pages")),
            (_, "diagram") => {
                let name = get("name").map_or_else(|| format!("Page-{}", self.pages.len() + 1), shown);
                self.pages.push(Page { name, cells: Vec::new() });
                return Ok(());
            }
            ("", other) => {
                return Err(FormatError::new(format!(
                    "it is not a draw.io file: its XML starts with <{other:.40}>"
                )));
            }
            ("root", _) if self.cells == MAX_CELLS => return Err(past_limit(MAX_CELLS, "cells")),
            ("root", name) => {
                let mut cell = Cell::default();
                if name != "mxCell" {
                    let data = attributes.iter().filter(|(name, _)| !matches!(*name, "id" | "label"));
                    cell.data = data.map(|(name, value)| (name.to_string(), value.to_string())).collect();
                    (cell.id, cell.label) =
                        (get("id").unwrap_or("").into(), get("label").unwrap_or("").into());
                }
                (self.cells, self.elements) = (self.cells + 1, self.elements + 1 + cell.data.len());
                self.page().cells.push(cell);
            }
            ("Array", "mxPoint") => self.elements += 1,
            _ => {}
        }
        if self.elements > MAX_ELEMENTS {
            return Err(past_limit(MAX_ELEMENTS, "cells, waypoints and data attributes"));
        }
        let Some(cell) = self.pages.last_mut().and_then(|page| page.cells.last_mut()) else { return Ok(()) };
        let flag = |key: &str| matches!(get(key), Some("1" | "true"));
        let mut pair = |keys: [&str; 2]| -> Point {
            keys.map(|key| {
                let text = get(key).filter(|text| !text.is_empty()).unwrap_or("0");
                number(text).unwrap_or_else(|| {
                    damage = Some(format!("its {key} is {text:.20}"));
                    0.0
                })
            })
        };
        match (name.as_ref(), cell.geometry.as_deref_mut(), get("as")) {
            ("mxCell", ..) => {
                let text = |key: &str| Box::<str>::from(get(key).unwrap_or(""));
                if inside == "root" {
                    (cell.id, cell.label) = (text("id"), text("value"));
                }
                (cell.parent, cell.terminals) = (text("parent"), ["source", "target"].map(text));
                (cell.hidden, cell.collapsed) = (get("visible") == Some("0"), flag("collapsed"));
                cell.style = Style(text("style"));
                cell.role = match (flag("edge"), flag("vertex")) {
                    (true, _) => Role::Edge,
                    (_, true) => Role::Vertex,
                    _ => Role::Holder,
                };
            }
            ("mxGeometry", ..) => {
                let (at, size) = (pair(["x", "y"]), pair(["width", "height"]));
                cell.geometry =
                    Some(Box::new(Geometry { at, size, relative: flag("relative"), ..Geometry::default() }));
            }
            ("mxRectangle", Some(geometry), _) if cell.collapsed => geometry.size = pair(["width", "height"]),
            ("mxPoint", Some(geometry), Some("offset")) => geometry.offset = pair(["x", "y"]),
            // An end that is connected often keeps a stale point, so a bad one is only missing.
            ("mxPoint", Some(geometry), Some(end @ ("sourcePoint" | "targetPoint"))) => {
                let point = pair(["x", "y"]);
                geometry.ends[usize::from(end == "targetPoint")] = damage.take().is_none().then_some(point);
            }
            ("mxPoint", Some(geometry), _) if geometry.waypoints.len() == MAX_WAYPOINTS => {
                damage = Some(format!("it has over {MAX_WAYPOINTS} waypoints"));
            }
            ("mxPoint", Some(geometry), _) if inside == "Array" => geometry.waypoints.push(pair(["x", "y"])),
            _ => {}
        }
        cell.damage = cell.damage.take().or(damage.map(Into::into));
        Ok(())
    }
}

/// An attribute's value. The library's own way stops at 10 MB, and a whole drawing can be in one.
fn text_of(value: Cow<str>) -> Result<Cow<str>, EscapeError> {
    if !value.contains(['&', '\t', '\n', '\r']) {
        return Ok(value);
    }
    Ok(unescape(&value.replace("\r\n", " ").replace(['\t', '\n', '\r'], " "))?.into_owned().into())
}

/// The attributes that can be read, and what is wrong with any other.
fn attributes<'a>(tag: &'a BytesStart) -> (Attributes<'a>, Option<String>) {
    let (mut found, mut damage) = (Vec::new(), None);
    for (index, attribute) in tag.attributes().with_checks(false).enumerate() {
        if index == MAX_ATTRIBUTES {
            return (found, Some(format!("it has over {MAX_ATTRIBUTES} attributes")));
        }
        match attribute.map(|it| (it.key.0, text_of(it.value))) {
            Ok((name, Ok(value))) => found.push((name, value)),
            Ok((name, Err(_))) => damage = Some(format!("its {name:.40} has a bad &")),
            Err(_) => damage = Some("its attributes are not well formed".into()),
        }
    }
    (found, damage)
}
