//! Writing a layout in any format.
//!
//! The same layout always gives the same bytes. A shape is written whole or not at all. Users' text is escaped so
//! that the program which reads the file takes it as text.

pub(crate) mod drawio;
mod dxf;
mod dxf_frame;
mod dxf_groups;
pub(crate) mod imprint;
pub(crate) mod parts;
pub(crate) mod pcf;
pub(crate) mod pdf;
pub(crate) mod sheet;
mod svg;
mod symbols;
pub(crate) mod xml;

use std::fmt;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::str::FromStr;

use loft_formats::Lack;
use loft_layout::{Layout, Reading, ShapeView};
use loft_query::{Matcher, Query};

use self::imprint::Imprint;
use self::parts::Columns;
use self::pdf::tiles::{Paper, Reduction};
use self::sheet::Sheet;
use crate::Caveat;
use crate::context::{Widened, same_in};
use crate::spools::Making;

/// A format that a layout can be written in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Loft's layout file.
    Jsonl,
    /// The same [without numbers that are out of range](loft_formats::write_shown), for a release that was made so.
    ShownJsonl,
    /// A picture.
    Svg,
    /// A drawing for CAD.
    Dxf,
    /// A draw.io diagram.
    Drawio,
    /// A list of parts and pipe lengths.
    Csv,
    /// Sheets to scale.
    Pdf,
    /// ISOGEN's piping component file.
    Pcf,
    /// A PDF with a sheet for each spool.
    Spools,
}

impl Format {
    /// Every format.
    pub const ALL: [Format; 8] = [
        Format::Jsonl,
        Format::Svg,
        Format::Dxf,
        Format::Drawio,
        Format::Csv,
        Format::Pdf,
        Format::Pcf,
        Format::Spools,
    ];

    /// Its name.
    pub fn name(self) -> &'static str {
        match self {
            Format::Jsonl | Format::ShownJsonl => "jsonl",
            Format::Svg => "svg",
            Format::Dxf => "dxf",
            Format::Drawio => "drawio",
            Format::Csv => "csv",
            Format::Pdf => "pdf",
            Format::Pcf => "pcf",
            Format::Spools => "spools",
        }
    }

    /// Its files' extension.
    pub fn extension(self) -> &'static str {
        if self == Format::Spools { Format::Pdf } else { self }.name()
    }

    /// Its `Content-Type`.
    pub fn media_type(self) -> &'static str {
        match self {
            Format::Jsonl | Format::ShownJsonl => "application/jsonl",
            Format::Svg => "image/svg+xml",
            Format::Dxf => "image/vnd.dxf",
            Format::Drawio => "application/vnd.jgraph.mxfile",
            Format::Csv => "text/csv; charset=utf-8",
            Format::Pdf | Format::Spools => "application/pdf",
            Format::Pcf => "text/plain",
        }
    }

    /// The format that a file's extension names.
    pub fn of_path(path: &Path) -> Option<Format> {
        path.extension()?.to_str()?.parse().ok()
    }
}

impl FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = Format::ALL.into_iter().find(|format| format.name().eq_ignore_ascii_case(name));
        found.ok_or_else(|| format!("the formats are {}", Format::ALL.map(Format::name).join(", ")))
    }
}

/// What an export held.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Exported {
    /// How many shapes were written.
    pub shapes: usize,
    /// The ids of the shapes that a drawing leaves out, since their place or size is an error.
    pub left_out: Vec<String>,
    /// What else it lacks.
    pub shortfall: Option<Shortfall>,
    /// For a bill, a sentence about a name in its query that is perhaps misspelt, or else about an old release's allowances.
    /// For a release's layout file, one about what is not turned on.
    pub note: Option<String>,
}

impl Exported {
    /// The header of an HTTP answer that has the note, in UTF-8.
    pub const NOTE_HEADER: &str = "loft-note";
}

/// Something that a file lacks. It prints as a sentence in ASCII, which a header can hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// So many rows of a bill have no length.
    Unmeasured(usize),
    /// A bill counts the shape with this id, which may not be in its region.
    Unplaced(String),
    /// The file of a part that 0.4.0 released does not name these fittings, which come off its pipes.
    Fittings(Vec<Lack>),
    /// So many attributes have no column.
    Columns(usize),
    /// No font has this character.
    Font(char),
    /// The file has no place to say that it was made without a site.
    Unsaid(Caveat),
    /// So many pipes cannot be cut, such as the one with this id.
    Uncut(usize, String),
}

impl Shortfall {
    /// The HTTP header that has it.
    pub const HEADER: &str = "loft-shortfall";
}

impl fmt::Display for Shortfall {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unmeasured(rows) => write!(
                formatter,
                "the length is #error in {rows} of the rows, since it cannot be told how a pipe is to be cut: see the problem list"
            ),
            Self::Unplaced(id) => write!(
                formatter,
                "{:.80} is counted and may lie outside the region, since a place is an error: see the problem list",
                id.escape_default().to_string()
            ),
            Self::Font(char) => write!(
                formatter,
                "some letters, such as U+{:04X}, show as boxes: install a font that has them where the file is made",
                u32::from(*char)
            ),
            Self::Fittings(lacks) => {
                let some = Vec::from_iter(
                    lacks.iter().take(10).map(|it| format!("{:.40} in {:.40}", it.fitting, it.pipe)),
                );
                write!(
                    formatter,
                    "a cut list from this file is too long, since it cannot name the fittings outside it ({} in all: {}): use `loft bom --release`",
                    lacks.len(),
                    some.join(", ").escape_default()
                )
            }
            Self::Unsaid(caveat) => write!(formatter, "the file cannot say that it is {caveat}"),
            Self::Uncut(count, id) => write!(
                formatter,
                "it lacks the pipes that cannot be cut ({count} in all, such as {:.80}): see the problem list",
                id.escape_default().to_string()
            ),
            Self::Columns(count) => {
                write!(formatter, "the list has no room for {count} of the rarest attributes")
            }
        }
    }
}

/// What an export says besides its shapes.
#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// The release that it is of. A layout file cannot name that, since the digest is its hash.
    pub release: Option<Imprint>,
    /// The sites that it lacks.
    pub absence: Option<Caveat>,
    /// Which attributes a list has.
    pub columns: Columns,
    /// The first line of a sheet's title block.
    pub title: String,
    /// The size of sheets.
    pub paper: Paper,
    /// Their scale, unless it is to be chosen.
    pub scale: Option<Reduction>,
    /// Whether they do without the machine's fonts, and so are the same on any.
    pub has_own_font_only: bool,
    /// The fittings that the layout's own files lacked.
    pub lacks: Vec<Lack>,
}

impl ExportOptions {
    /// The line by which a file names its release, and the sites that it lacks.
    pub fn provenance(&self) -> Option<String> {
        match (&self.release, &self.absence) {
            (Some(release), Some(absence)) => Some(format!("{release} [{absence}]")),
            (Some(release), None) => Some(release.to_string()),
            (None, absence) => absence.as_ref().map(Caveat::to_string),
        }
    }

    fn unsaid(&self) -> Option<Shortfall> {
        self.absence.clone().map(Shortfall::Unsaid)
    }
}

/// Writes a layout, or the shapes that match a query and the constraints and checks among them.
pub fn export(
    layout: &Layout,
    format: Format,
    query: Option<&Query>,
    output: impl Write,
) -> io::Result<Exported> {
    export_with(layout, format, query, &ExportOptions::default(), output)
}

/// The same, with options.
pub fn export_with(
    layout: &Layout,
    format: Format,
    query: Option<&Query>,
    options: &ExportOptions,
    output: impl Write,
) -> io::Result<Exported> {
    let output = &mut BufWriter::with_capacity(1 << 16, output);
    let write: fn(&Sheet, &mut BufWriter<_>) -> io::Result<Option<Shortfall>> = match format {
        Format::Jsonl | Format::ShownJsonl => {
            let exported =
                layout_file(layout, format, query, &options.lacks, options.release.is_some(), output)?;
            return Ok(Exported { shortfall: exported.shortfall.or(options.unsaid()), ..exported });
        }
        Format::Pcf | Format::Spools => return for_the_shop(layout, format, query, options, output),
        Format::Svg => |sheet, output| svg::write(sheet, output).map(|()| None),
        Format::Dxf => |sheet, output| dxf::write(sheet, output).map(|()| None),
        Format::Drawio => |sheet, output| drawio::write(sheet, output).map(|()| None),
        Format::Csv => parts::write,
        Format::Pdf => pdf::write,
    };
    let mut sheet = Sheet::new(layout, query, options);
    if format == Format::Pdf && query.is_some() {
        sheet.add_fittings();
    }
    let left_out = if format == Format::Csv { Vec::new() } else { sheet.drop_broken() };
    let has_no_rows = format == Format::Csv && sheet.prints.is_empty();
    let shortfall = write(&sheet, output)?.or(options.unsaid().filter(|_| has_no_rows));
    output.flush()?;
    Ok(Exported { shapes: sheet.prints.len(), left_out, shortfall, note: None })
}

/// Writes the layout file of a part as a release has it.
pub fn export_released(layout: &Layout, part: &Query, output: impl Write) -> io::Result<Exported> {
    layout_file(layout, Format::Jsonl, Some(part), &[], true, output)
}

/// A part has the pipes that its bill counts.
fn for_the_shop(
    layout: &Layout,
    format: Format,
    query: Option<&Query>,
    options: &ExportOptions,
    output: &mut impl Write,
) -> io::Result<Exported> {
    let mut matcher = query.map(|query| Matcher::by_middles(query, layout));
    let shapes = layout.shapes().filter(|shape| matcher.as_mut().is_none_or(|it| it.matches(shape.slot())));
    let wide = Widened::of(layout, &options.lacks);
    let (wide, lacks) = Widened::or(&wide, layout, &options.lacks);
    let making = Making::of(wide, shapes.filter_map(|it| same_in(wide, it)), lacks);
    let shortfall = match format {
        Format::Pcf => pcf::write(&making, options, output).map(|()| None),
        _ => pdf::spools::write(&making, query, options, output),
    }?;
    output.flush()?;
    Ok(Exported {
        shapes: making.pipes.len(),
        shortfall: making.shortfall().or(shortfall),
        ..Exported::default()
    })
}

fn layout_file(
    layout: &Layout,
    format: Format,
    query: Option<&Query>,
    lacks: &[Lack],
    is_released: bool,
    mut output: impl Write,
) -> io::Result<Exported> {
    let (own, wide, is_part) = (layout, Widened::of(layout, lacks), query.is_some() || !lacks.is_empty());
    let (layout, lacks) = Widened::or(&wide, own, lacks);
    let mut is_held = vec![!is_part; layout.shape_slots() as usize];
    let mut hold = |shapes: &mut dyn Iterator<Item = ShapeView>| {
        shapes
            .filter_map(|it| same_in(layout, it).map(|it| it.slot()))
            .inspect(|&slot| is_held[slot as usize] = true)
            .count()
    };
    let shapes = match query {
        Some(query) => hold(&mut query.shapes(own)),
        None if is_part => hold(&mut own.shapes()),
        None => own.shape_count(),
    };
    let lacks = if is_part { crate::lacks::complete_part(layout, lacks, &mut is_held) } else { Vec::new() };
    let holds = |shape: ShapeView| is_held[shape.slot() as usize];
    loft_formats::write_part(layout, holds, format == Format::Jsonl, &mut output)?;
    // An old release's file keeps its bytes.
    if query.is_some_and(Query::is_of_old_release) && !lacks.is_empty() {
        return Ok(Exported { shapes, shortfall: Some(Shortfall::Fittings(lacks)), ..Exported::default() });
    }
    lacks.iter().try_for_each(|it| writeln!(output, "{}", it.line()))?;
    // A release's file is just what its digest covers. Any other keeps its meaning even if a script rewrites its shapes.
    let is_off = |&reading: &Reading| {
        !is_released
            && layout.passes_over(reading)
            && layout.shapes().any(|it| holds(it) && it.passes_over(reading))
    };
    Reading::ALL
        .into_iter()
        .filter(is_off)
        .try_for_each(|it| writeln!(output, "{}", loft_formats::left_off_line(it)))?;
    output.flush()?;
    Ok(Exported { shapes, ..Exported::default() })
}
