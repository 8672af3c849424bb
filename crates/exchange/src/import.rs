//! Reading a file of any kind, and planning its import.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::str::FromStr;

use loft_formats::FormatError;
use loft_layout::{Layout, Request, Size, parse_mm};
use loft_piping::spec::{ROW_KIND, specifications};

use crate::drawio::{self, Drawing};
use crate::parts::PartList;
use crate::parts::specs::SpecList;
use crate::requests::Requests;
use crate::tally::Tally;
use crate::{Choices, Encoding, Plan, Report, Shown, layout_file, text};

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
    limit: Size,
}

enum Content {
    Layout(Requests, Tally),
    Drawing(Drawing),
    Parts(PartList),
    Spec(SpecList),
}

/// Files that people will try, by how they start, and what to do instead.
const OTHER_FILES: [(&[u8], &str); 5] = [
    (b"PK\x03\x04", "it is a zip archive, as .xlsx, .ods and .vsdx files are: save it as CSV or .drawio"),
    (b"\xd0\xcf\x11\xe0", "it is an old Office file, such as .xls: save it as CSV"),
    (b"\x1f\x8b", "it is compressed with gzip: unpack it first"),
    (b"%PDF", "it is a PDF: open it in draw.io, and save it as .drawio"),
    (b"  0\r\nSECTION", "it is DXF, which Loft only exports"),
];

/// The first bytes of a file, unless it is one of those.
fn start_of(input: &mut impl BufRead) -> Result<&[u8], FormatError> {
    let start = input.fill_buf().map_err(|error| FormatError::new(error.to_string()))?;
    let other = OTHER_FILES.iter().find(|(signature, _)| start.starts_with(signature));
    other.map_or(Ok(start), |(_, advice)| Err(FormatError::new(*advice)))
}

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
        let start = start_of(&mut input)?;
        let first = options.encoding.0.decode(start).0.trim_start().chars().next();
        let extension = name.extension().and_then(|extension| extension.to_str()).map(str::to_lowercase);
        let mut report = Report::default();
        let content = match (first, extension.as_deref()) {
            (_, Some("jsonl")) | (Some('{'), _) | (None, None) => {
                let (requests, tally) =
                    layout_file::read(BufReader::with_capacity(1 << 16, text::by_its_mark(input)))?;
                Content::Layout(requests, tally)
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
        Ok(Incoming::of(content, report))
    }

    /// Reads a list that is to be the specification with a name.
    pub fn read_spec(name: &str, input: impl Read, encoding: Encoding) -> Result<Incoming, FormatError> {
        let (mut input, mut report) = (BufReader::new(input), Report::default());
        start_of(&mut input)?;
        Ok(Incoming::of(Content::Spec(SpecList::read(name, input, encoding, &mut report)?), report))
    }

    fn of(content: Content, report: Report) -> Incoming {
        Incoming {
            content,
            report,
            shown: None,
            declare_open: false,
            choices: Choices::default(),
            limit: Size::MOST,
        }
    }

    /// Whether it is a part list or a specification, which change what the layout has.
    pub fn is_list(&self) -> bool {
        matches!(self.content, Content::Parts(_) | Content::Spec(_))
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

    /// Has it refused if it would take the layout past a lower limit than usual.
    pub fn limited_to(self, limit: Size) -> Incoming {
        Incoming { limit, ..self }
    }

    /// Works out what to add to a layout, or to change in it.
    pub fn plan(self, layout: &Layout) -> Result<Plan, FormatError> {
        let is_list = self.is_list();
        let Incoming { content, mut report, shown, choices, declare_open, limit } = self;
        let (requests, tally) = match content {
            Content::Layout(requests, tally) if tally.has_rows && !specifications(layout).is_empty() => {
                let new = requests.iter().filter(|(request, _)| !is_known_row(layout, request));
                let mut counted = Tally::default();
                (counted.lacks, counted.meanings) = (tally.lacks, tally.meanings);
                (new.inspect(|it| counted.count(&it.0)).collect(), counted)
            }
            Content::Layout(requests, tally) => (requests, tally),
            Content::Drawing(drawing) => {
                let (edits, meanings) = drawing.fit(layout, &mut report)?;
                let (requests, mut tally) = packed((edits, Vec::new()));
                tally.meanings = meanings;
                (requests, tally)
            }
            Content::Spec(list) => packed((list.fit(layout, &mut report)?, Vec::new())),
            Content::Parts(list) => packed(list.fit(layout, shown.as_ref(), &choices, &mut report)?),
        };
        tally.check_room(layout.size(), limit)?;
        tally.note_readings(layout, &mut report)?;
        tally.put_in(&mut report);
        Ok(Plan { report, requests, is_list, declare_open })
    }
}

/// The files of two parts can have the same row of a specification.
pub(crate) fn is_known_row(layout: &Layout, request: &Request) -> bool {
    let Request::Create { shape, kind, values } = request else { return false };
    let known = layout.shape(shape).filter(|it| kind == ROW_KIND && it.kind() == ROW_KIND);
    known.is_some_and(|it| {
        it.values().len() == values.len()
            && values.iter().all(|(name, own)| it.value(name).as_ref() == Some(own))
    })
}

fn packed((edits, lines): (Vec<Request>, Vec<usize>)) -> (Requests, Tally) {
    let (mut tally, lines) = (Tally::default(), lines.into_iter().map(Some).chain(std::iter::repeat(None)));
    (edits.into_iter().inspect(|edit| tally.count(edit)).zip(lines).collect(), tally)
}
