//! A list of parts and pipe lengths: CSV with a byte order mark and CRLF, which every spreadsheet opens as UTF-8.

use std::io::{self, Write};

use loft_editor::print::Print;
use loft_layout::{Value, WrittenBy, format_mm};

use super::sheet::{Sheet, write_each};
use crate::Area;
use crate::parts::merge::as_text;
use crate::parts::stamp::{MARKED, Mark, NUL, STAMP, Stamp};
use crate::plan::file_writer;

const COLUMNS: [&str; 12] = [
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
    STAMP,
];
/// The columns that an import cannot change.
pub const FIXED: [&str; 6] = ["kind", "length_mm", "x_mm", "y_mm", "width_mm", "height_mm"];
/// What stands for a value that is an error.
pub const ERROR: &str = "#error";

pub fn write(sheet: &Sheet, output: &mut impl Write) -> io::Result<()> {
    output.write_all("\u{feff}".as_bytes())?;
    write_rows([COLUMNS], output)?;
    let pages = Vec::from_iter(sheet.prints.chunks(16));
    write_each(&pages, output, |page, output| write_rows(page.iter().map(row), output))
}

fn write_rows<T: AsRef<[u8]>>(
    rows: impl IntoIterator<Item = [T; 12]>,
    output: &mut impl Write,
) -> io::Result<()> {
    let mut table = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
    rows.into_iter().try_for_each(|row| table.write_record(row))?;
    table.flush()
}

fn row(print: &Print) -> [String; 12] {
    let shape = print.shape;
    let cell = |field: &str| match shape.value(field) {
        Some(Value::Text(text)) => guarded(&text),
        other => as_text(other.as_ref()),
    };
    let [id, kind] = [&shape.name(), shape.kind()].map(guarded);
    let [length, x, y, width, height] = match print.symbol() {
        "pipe" if print.is_broken() => [ERROR.into(), cell("x1"), cell("y1"), String::new(), String::new()],
        "pipe" => [format_mm(length(print)), cell("x1"), cell("y1"), String::new(), String::new()],
        _ => [String::new(), cell("x"), cell("y"), cell("w"), cell("h")],
    };
    let marks = MARKED.map(|field| match field {
        "rest" => Mark::of(&shape.name(), &[shape.kind().trim(), &length, &x, &y, &width, &height].join(" ")),
        _ => Mark::of(&shape.name(), &as_text(shape.value(field).as_ref())),
    });
    let origin = Some(shape.origin()).filter(|origin| origin.writer() != file_writer());
    let stamp = Stamp::new(&shape.name(), marks, origin);
    [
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
        stamp.to_string(),
    ]
}

/// To the nearest micrometre.
fn length(pipe: &Print) -> i64 {
    let squared: i128 =
        Area::between(pipe.ends()).size().into_iter().map(|side| i128::from(side).pow(2)).sum();
    (((squared * 4).isqrt() + 1) / 2) as i64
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
fn guarded(text: &str) -> String {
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
