//! Reading a file of any kind, and planning its import as one request.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::str::FromStr;

use loft_authoring::Authoring;
use loft_editor::look::has_symbol;
use loft_formats::{FormatError, LayoutFile};
use loft_layout::{Layout, Refusal, Request, Value, Writer, parse_mm};
use loft_piping::ShapePiping;

use crate::drawio::{self, Drawing};
use crate::parts::PartList;
use crate::{Area, Choices, Encoding, Report, Shown, text};

/// What the user of an import has chosen.
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// A drawing's size.
    pub scale: Scale,
    /// The place for its origin. Without one, it keeps its coordinates unless it would cover other shapes.
    pub at: Option<Point>,
    /// Whether to add pages that the layout has already.
    pub again: bool,
    /// The encoding of a part list or a drawing.
    pub encoding: Encoding,
    /// Whether a part list's changes replace what others have changed since its export.
    pub overwrite: bool,
}

/// Millimetres to one of draw.io's units.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scale(pub(crate) f64);

impl Default for Scale {
    fn default() -> Self {
        Scale(1.0)
    }
}

impl FromStr for Scale {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let scale = text.trim().parse().ok().filter(|scale| (0.001..=1e6).contains(scale));
        scale.map(Scale).ok_or_else(|| "a scale is a number from 0.001 to 1000000".into())
    }
}

/// A place in a layout. As text it is `X,Y` in millimetres.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point(pub(crate) [i64; 2]);

impl FromStr for Point {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (x, y) = text.split_once(',').ok_or("a place is X,Y in millimetres")?;
        Ok(Point([parse_mm(x.trim())?, parse_mm(y.trim())?]))
    }
}

/// A file that has been read and found well formed.
pub struct Incoming {
    content: Content,
    report: Report,
    shown: Option<Shown>,
    choices: Choices,
    declare_open: bool,
}

enum Content {
    Layout(LayoutFile),
    Drawing(Drawing),
    Parts(PartList),
}

/// An import that has been fitted to a layout.
pub struct Plan {
    /// The whole import, as one batch.
    pub request: Request,
    /// What it will do. Only [authoring](Plan::note_outcome) the request tells the rest.
    pub report: Report,
    lines: Vec<usize>,
}

/// The reason that an import gives for a free end.
const IMPORTED_OPEN: &str = "open in the imported file";

/// Files that people will try, by how they start, and what to do instead.
const OTHER_FILES: [(&[u8], &str); 5] = [
    (b"PK\x03\x04", "it is a zip archive, as .xlsx, .ods and .vsdx files are: save it as CSV or .drawio"),
    (b"\xd0\xcf\x11\xe0", "it is an old Office file, such as .xls: save it as CSV"),
    (b"\x1f\x8b", "it is compressed with gzip: unpack it first"),
    (b"%PDF", "it is a PDF: open it in draw.io, and save it as .drawio"),
    (b"  0\r\nSECTION", "it is DXF, which Loft only exports"),
];

impl Incoming {
    /// Reads the file at a path.
    pub fn open(path: &Path, options: ImportOptions) -> Result<Incoming, FormatError> {
        let opened = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
        let (size, file) = opened.map_err(|error| FormatError::new(error.to_string()))?;
        Incoming::read(path, size, file, options)
    }

    /// Reads a file, whose kind its content shows, or else its name. `size_bytes` is 0 if it is not known.
    pub fn read(
        name: &Path,
        size_bytes: u64,
        input: impl Read,
        options: ImportOptions,
    ) -> Result<Incoming, FormatError> {
        let mut input = BufReader::with_capacity(1 << 16, input);
        let start = input.fill_buf().map_err(|error| FormatError::new(error.to_string()))?;
        if let Some((_, advice)) = OTHER_FILES.iter().find(|(signature, _)| start.starts_with(signature)) {
            return Err(FormatError::new(*advice));
        }
        let first = options.encoding.0.decode(start).0.trim_start().chars().next();
        let extension = name.extension().and_then(|extension| extension.to_str()).map(str::to_lowercase);
        let mut report = Report::default();
        let content = match (first, extension.as_deref()) {
            (_, Some("jsonl")) | (Some('{'), _) | (None, None) => {
                Content::Layout(loft_formats::read_layout(BufReader::new(text::by_its_mark(input)))?)
            }
            (None, _) => return Err(FormatError::new("the file is empty")),
            (_, Some("csv" | "tsv")) if first != Some('<') => {
                Content::Parts(PartList::read(input, size_bytes, options, &mut report)?)
            }
            (Some('<'), _) | (_, Some("drawio" | "dio" | "xml" | "svg" | "png")) => {
                Content::Drawing(Drawing::read(input, size_bytes, options, &mut report)?)
            }
            _ if start.starts_with(drawio::PNG) => {
                Content::Drawing(Drawing::read(input, size_bytes, options, &mut report)?)
            }
            _ => Content::Parts(PartList::read(input, size_bytes, options, &mut report)?),
        };
        Ok(Incoming { content, report, shown: None, declare_open: false, choices: Choices::default() })
    }

    /// Whether it is a part list.
    pub fn is_list(&self) -> bool {
        matches!(self.content, Content::Parts(_))
    }

    /// Holds a part list to the changes of a preview. A cell whose value has changed since then is a clash.
    pub fn within(self, preview: Option<Shown>) -> Incoming {
        Incoming { shown: preview, ..self }
    }

    /// Has a part list write some cells that it would hold back, and leave others.
    pub fn choosing(self, choices: Choices) -> Incoming {
        Incoming { choices, ..self }
    }

    /// Says whether to declare open the new ends and fittings that are joined to nothing.
    pub fn declaring_open(self, declare_open: bool) -> Incoming {
        Incoming { declare_open, ..self }
    }

    /// Works out what to add to a layout, or to change in it.
    pub fn plan(self, layout: &Layout) -> Result<Plan, FormatError> {
        let Incoming { content, mut report, shown, choices, declare_open } = self;
        let (edits, lines) = match content {
            Content::Layout(file) => (file.edits, file.lines),
            Content::Drawing(drawing) => (drawing.fit(layout, &mut report)?, Vec::new()),
            Content::Parts(list) => list.fit(layout, shown.as_ref(), &choices, &mut report)?,
        };
        for edit in &edits {
            match edit {
                Request::Create { kind, values, .. } => {
                    if !has_symbol(kind) && has_symbol(&kind.to_lowercase().replace([' ', '.'], "")) {
                        report.note(
                            "kinds that are drawn as boxes, since they are not spelt as Loft's are",
                            kind,
                        );
                    }
                    report.shapes += 1;
                    report.errors += values.iter().filter(|(_, value)| *value == Value::Error).count();
                }
                Request::Define { .. } => report.constraints += 1,
                Request::Check { .. } => report.checks += 1,
                _ => {}
            }
        }
        let bounds = edits.iter().filter_map(area_of).reduce(Area::union);
        report.bounds = bounds.map(|area| [area.min, area.max].map(|corner| corner.map(|at| at / 1000)));
        let mut plan = Plan { request: Request::Batch(edits), report, lines };
        if declare_open {
            plan.declare_free_ends(layout)?;
        }
        Ok(plan)
    }
}

/// Who makes the shapes of a layout that belongs to no cluster. Their identities only say where they stood in its files.
pub(crate) fn file_writer() -> Writer {
    Writer::from_random(1)
}

/// Where a request puts a shape.
fn area_of(request: &Request) -> Option<Area> {
    let Request::Create { kind, values, .. } = request else { return None };
    let names = if kind == "pipe" { ["x1", "y1", "x2", "y2"] } else { ["x", "y", "w", "h"] };
    let [a, b, c, d] = names.map(|name| match values.iter().find(|(known, _)| known == name) {
        Some((_, Value::Number(number))) => *number,
        _ => 0,
    });
    Some(Area::between([
        [a, b],
        if kind == "pipe" { [c, d] } else { [a.saturating_add(c), b.saturating_add(d)] },
    ]))
}

impl Plan {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        matches!(&self.request, Request::Batch(edits) if edits.is_empty())
    }

    /// A refusal of its request, with the file's line where there is one.
    pub fn explain(&self, refusal: &Refusal) -> FormatError {
        let line = refusal.item.and_then(|item| self.lines.get(item).copied());
        FormatError { line, cause: format!("{} ({})", refusal.message, refusal.reason.as_str()) }
    }

    /// Carries it out on a layout that belongs to no cluster.
    pub fn apply(mut self, layout: &mut Layout) -> Result<Report, FormatError> {
        if self.is_empty() {
            return Ok(self.report);
        }
        let authored = layout.author(file_writer(), 0, &self.request);
        let moved = authored.map_err(|refusal| self.explain(&refusal))?.moved;
        self.note_outcome(layout, moved);
        Ok(self.report)
    }

    /// Completes the report, from the layout on which the request has just been authored.
    pub fn note_outcome(&mut self, layout: &Layout, moved: usize) {
        self.report.moved = moved;
        if !self.report.declared {
            self.note_free_ends(layout);
        }
    }

    /// Reports the free ends of its shapes, and gives the writes that declare them.
    fn note_free_ends(&mut self, layout: &Layout) -> Vec<(String, Value)> {
        let Request::Batch(edits) = &self.request else { return Vec::new() };
        let shapes = edits.iter().filter_map(|edit| match edit {
            Request::Create { shape, .. } => layout.shape(shape),
            _ => None,
        });
        let free = shapes.flat_map(|shape| shape.ends()).filter(|end| end.is_free());
        let writes = Vec::from_iter(free.filter_map(|end| end.declaring(IMPORTED_OPEN)));
        self.report.free = writes.len();
        self.report.free_ends = writes.iter().map(|(name, _)| name.clone()).collect();
        writes
    }

    /// Only solving the file shows which ends are free, so this does that on a clone.
    fn declare_free_ends(&mut self, layout: &Layout) -> Result<(), FormatError> {
        let mut trial = layout.clone();
        let mut writers = (1..).map(Writer::from_random);
        let writer = writers.find(|&writer| layout.last_seq(writer) == 0).expect("they never end");
        trial.author(writer, 0, &self.request).map_err(|refusal| self.explain(&refusal))?;
        let values = self.note_free_ends(&trial);
        self.report.declared = true;
        if let (Request::Batch(edits), false) = (&mut self.request, values.is_empty()) {
            edits.push(Request::Set { values });
        }
        Ok(())
    }
}
