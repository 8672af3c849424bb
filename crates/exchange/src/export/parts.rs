//! A list of parts and pipe lengths: CSV with a byte order mark and CRLF, which every spreadsheet opens as UTF-8.

use std::cmp::Reverse;
use std::io::{self, Write};

use loft_drawing::print::Print;
use loft_layout::{Field, ShapeView, Value, WrittenBy, format_mm};
use loft_piping::{Run, ShapePiping};
use rustc_hash::FxHashMap;

use super::sheet::{Sheet, write_each};
use crate::Shortfall;
use crate::parts::merge::as_text;
use crate::parts::stamp::{MARKED, Mark, NUL, REST, STAMP, Stamp};
use crate::parts::table::heading_of;
use crate::plan::file_writer;

const COLUMNS: [&str; 11] = [
    "id",
    "kind",
    "system",
    "label",
    "part",
    "bore_mm",
    "length_mm",
    "x_mm",
    "y_mm",
    "width_mm",
    "height_mm",
];
/// The heading of the column that names a release.
pub const SOURCE: &str = "exported_from";
/// The most columns of further attributes.
pub const MOST_FURTHER: usize = 256;
/// The columns that an import cannot change.
pub const FIXED: [&str; 6] = ["kind", "length_mm", "x_mm", "y_mm", "width_mm", "height_mm"];
/// What stands for a value that is an error.
pub const ERROR: &str = "#error";

/// Which attributes a list has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Columns {
    /// All that its shapes have.
    #[default]
    All,
    /// Only those that every list has, as before 0.4.0.
    Standard,
}

impl Columns {
    /// Those that an exported list has.
    pub fn of(file: &str) -> Self {
        let standard = format!("{},{STAMP}", COLUMNS.join(","));
        if file.lines().next().is_some_and(|line| line.ends_with(&standard)) {
            Self::Standard
        } else {
            Self::All
        }
    }
}

pub fn write(sheet: &Sheet, output: &mut impl Write) -> io::Result<Option<Shortfall>> {
    let mut further = if sheet.options.columns == Columns::All { further_names(sheet) } else { Vec::new() };
    let dropped = further.drain(MOST_FURTHER.min(further.len())..).count();
    further.sort();
    let source = sheet.options.provenance();
    let headings = COLUMNS.map(String::from).into_iter().chain(further.iter().map(|name| heading_of(name)));
    output.write_all("\u{feff}".as_bytes())?;
    write_rows([headings.chain(source.iter().map(|_| SOURCE.into())).chain([STAMP.into()])], output)?;
    let pages = Vec::from_iter(sheet.prints.chunks(16));
    let row = |print: &Print| row(print, &further, source.as_deref());
    write_each(&pages, output, |page, output| write_rows(page.iter().map(row), output))?;
    Ok((dropped > 0).then_some(Shortfall::Columns(dropped)))
}

/// The attributes that have no standard column, the commonest first.
fn further_names(sheet: &Sheet) -> Vec<String> {
    let mut counts = FxHashMap::<_, usize>::default();
    for Print { shape, .. } in &sheet.prints {
        for (name, _) in shape.given_values().into_iter().skip(Field::standard(shape.kind()).len()) {
            *counts.entry(name).or_default() += 1;
        }
    }
    counts.retain(|name, _| !matches!(&**name, "system" | "bore"));
    let mut names = Vec::from_iter(counts.into_iter().map(|(name, count)| (Reverse(count), name)));
    names.sort();
    names.into_iter().map(|(_, name)| name.into()).collect()
}

pub fn write_rows(
    rows: impl IntoIterator<Item: IntoIterator<Item: AsRef<[u8]>>>,
    output: &mut impl Write,
) -> io::Result<()> {
    let mut table = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
    rows.into_iter().try_for_each(|row| table.write_record(row))?;
    table.flush()
}

/// An attribute's value, unless that is only what an equation reads for want of one.
pub fn given(shape: ShapeView, name: &str) -> Option<Value> {
    shape.value(name).filter(|it| *it != Value::Number(0) || !loft_formats::is_unset(shape, name))
}

fn row(print: &Print, further: &[String], source: Option<&str>) -> Vec<String> {
    let shape = print.shape;
    let cell = |field: &str| match given(shape, field) {
        Some(Value::Text(text)) => guarded(&text),
        other => as_text(other.as_ref()),
    };
    let [id, kind] = [&shape.name(), shape.kind()].map(guarded);
    let [length, x, y, width, height] = match print.symbol() {
        "pipe" if print.is_broken() || shape.run().is_none() => {
            [ERROR.into(), cell("x1"), cell("y1"), String::new(), String::new()]
        }
        "pipe" => [format_mm(length(print)), cell("x1"), cell("y1"), String::new(), String::new()],
        _ => [String::new(), cell("x"), cell("y"), cell("w"), cell("h")],
    };
    let marks = MARKED.map(|field| match field {
        REST => Mark::of(&shape.name(), &[shape.kind().trim(), &length, &x, &y, &width, &height].join(" ")),
        _ => Mark::of(&shape.name(), &as_text(given(shape, field).as_ref())),
    });
    let origin = Some(shape.origin()).filter(|origin| origin.writer() != file_writer());
    let arrival = Some(shape.id()).filter(|_| !shape.layout().has_seen(shape.origin()));
    let mut stamp = Stamp::new(&shape.name(), marks, origin, arrival);
    further.iter().for_each(|name| stamp.add(&shape.name(), name, &as_text(given(shape, name).as_ref())));
    let mut row = vec![
        id,
        kind,
        cell("system"),
        cell("label"),
        cell("part"),
        cell("bore"),
        length,
        x,
        y,
        width,
        height,
    ];
    row.extend(
        further.iter().map(|name| cell(name)).chain(source.map(Into::into)).chain([stamp.to_string()]),
    );
    row
}

/// In space, to the nearest micrometre.
fn length(pipe: &Print) -> i64 {
    pipe.shape.run().map_or(0, Run::length)
}

/// The parts of a text, each with whether it is the first. A spreadsheet that expects another separator makes a cell of each.
fn pieces(text: &str) -> impl Iterator<Item = (&str, bool)> {
    text.split_inclusive([';', '\t', '\n', '\r']).enumerate().map(|(index, piece)| (piece, index == 0))
}

/// Whether a spreadsheet would run the piece as a formula, or it looks as if it had been guarded against that.
fn needs_guard(piece: &str, is_first: bool) -> bool {
    let bare = piece.trim_start_matches(|char: char| char.is_whitespace() || "'\"".contains(char));
    is_first && piece.trim_start_matches('\'').starts_with(['\t', '\r'])
        || bare.starts_with(['=', '+', '-', '@'])
}

/// An apostrophe in front keeps a cell as text.
pub fn guarded(text: &str) -> String {
    let text = text.replace('\0', NUL);
    pieces(&text)
        .flat_map(|(piece, is_first)| [if needs_guard(piece, is_first) { "'" } else { "" }, piece])
        .collect()
}

/// Takes the apostrophes of [`guarded`] off.
pub fn unguarded(cell: &str) -> String {
    let bare = |(piece, is_first)| {
        str::strip_prefix(piece, '\'').filter(|it| needs_guard(it, is_first)).unwrap_or(piece)
    };
    pieces(cell).map(bare).collect()
}
