//! Part lists: CSV files that update the labels, part numbers, systems and bores of shapes that exist.
//!
//! An empty cell leaves its attribute alone. A row that cannot be trusted stops the whole import.

mod mangled;
pub(crate) mod merge;
pub(crate) mod stamp;
mod table;

use std::io::Read;

use csv::StringRecord;
use loft_editor::length::{Unread, read_length};
use loft_formats::FormatError;
use loft_layout::{MAX_TEXT_BYTES, Value, format_mm};

use self::mangled::{is_ditto, is_formula_error};
use self::stamp::{Mark, STAMP, Stamp};
use self::table::Table;
use crate::export::parts::{ERROR, unguarded};
use crate::report::shown;
use crate::{ImportOptions, Report, text};

const MAX_FILE_BYTES: usize = 128 << 20;
const MAX_ROWS: usize = 1_000_000;

pub struct PartList {
    rows: Vec<Row>,
    overwrite: bool,
}

struct Row {
    line: usize,
    id: String,
    cells: Vec<Cell>,
    /// What would be the ids of its further lines, if they were rows that a stray quote has taken in.
    swallowed: Vec<String>,
}

struct Cell {
    field: &'static str,
    value: Value,
    /// What it held when it was exported, if its row has a stamp.
    exported: Option<Mark>,
    is_untouched: bool,
}

impl PartList {
    pub fn read(
        input: impl Read,
        size_bytes: u64,
        options: ImportOptions,
        report: &mut Report,
    ) -> Result<Self, FormatError> {
        let bytes = text::read_at_most(input, size_bytes, MAX_FILE_BYTES, "the part list")?;
        let text = options.encoding.decode(&bytes)?;
        let mut table = Table::open(&text)?;
        for heading in table.unread() {
            let cause = match table::is_foreign_bore(heading) {
                true => "columns that were not read, since a bore must be in millimetres",
                false => "columns that were not read",
            };
            report.note(cause, heading);
        }
        let (mut rows, mut record) = (Vec::new(), StringRecord::new());
        while let Some(line) = table.next_row(&mut record)? {
            if record == table.headings {
                continue;
            }
            let row = read_row(&table, &record, line, report)
                .map_err(|cause| FormatError::new(cause).on_line(line))?;
            match row {
                _ if row.cells.is_empty() => {}
                _ if row.id.trim().is_empty() => {
                    report.note("rows that have no id", format_args!("line {line}"))
                }
                _ if rows.len() == MAX_ROWS => {
                    return Err(FormatError::new(format!(
                        "the list has more than the limit of {MAX_ROWS} rows"
                    )));
                }
                row => rows.push(row),
            }
        }
        Ok(PartList { rows, overwrite: options.overwrite })
    }
}

fn read_row(table: &Table, record: &StringRecord, line: usize, report: &mut Report) -> Result<Row, String> {
    if record.iter().skip(table.headings.len()).any(|cell| !cell.trim().is_empty()) {
        return Err(format!(
            "the row has {} cells under {} headings: a cell that holds {:?} needs quotes round it",
            record.len(),
            table.headings.len(),
            char::from(table.separator)
        ));
    }
    let at = |column: usize| unwrapped(record.get(column).unwrap_or(""));
    // An id keeps its spaces, which may be part of it.
    let id = record.get(table.id).unwrap_or("");
    let id = if id.starts_with("=\"") { unwrapped(id) } else { unguarded(id) };
    let damaged = || format!("the {STAMP} cell has been changed: put it back, or empty it");
    let stamp = table.stamp.map(at).filter(|cell| !cell.is_empty());
    let stamp = stamp.map(|cell| Stamp::parse(cell).ok_or_else(damaged)).transpose()?;
    let (mut cells, mut exported_breaks) = (Vec::with_capacity(table.fields.len()), 0);
    for &(field, column) in &table.fields {
        let (text, exported) = (at(column), stamp.map(|stamp| stamp.mark(field)));
        let is_exported = |text: &str| exported.is_some_and(|mark| mark == Mark::of(id, text));
        let (value, is_untouched) = match text {
            _ if is_exported(text) => (Value::Text(String::new()), true),
            ERROR => continue,
            "" if stamp.is_none() => continue,
            _ if field == "bore" && !(text.is_empty() || is_formula_error(text) || is_ditto(text)) => {
                let bore = length(text, table.separator)?;
                (Value::Number(bore), is_exported(&format_mm(bore)))
            }
            _ if text.len() > MAX_TEXT_BYTES => {
                return Err(format!("the {field} is longer than the limit of {MAX_TEXT_BYTES} bytes"));
            }
            _ => (Value::Text(text.replace("\r\n", "\n")), false),
        };
        exported_breaks += usize::from(is_untouched && text.contains(['\n', '\r']));
        cells.push(Cell { field, value, exported, is_untouched });
    }
    if let Some((stamp, [kind, lengths @ ..])) = stamp.zip(table.fixed.map(|columns| columns.map(at))) {
        let tidied = lengths.map(|text| length(text, table.separator).map_or(text.into(), format_mm));
        let forms = [lengths.join(" "), tidied.join(" ")];
        if !forms.iter().any(|form| stamp.mark("rest") == Mark::of(id, &format!("{kind} {form}"))) {
            let text = "rows whose id, kind, length, place or size was edited, which a list cannot change";
            report.note(text, format_args!("{id:.60} on line {line}"));
        }
    }
    let has_new_break = record.iter().filter(|cell| cell.contains(['\n', '\r'])).count() > exported_breaks;
    let swallowed = if has_new_break { table.further_ids() } else { Vec::new() };
    Ok(Row { line, id: id.into(), cells, swallowed })
}

/// A cell's text, without the apostrophe or the `="…"` that keeps a spreadsheet from changing it.
fn unwrapped(cell: &str) -> &str {
    let cell = cell.trim();
    let quoted = cell.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    quoted.filter(|text| !text.contains('"')).unwrap_or(unguarded(cell)).trim()
}

/// Without the spaces or apostrophes between its thousands. Anywhere else, an apostrophe stands for feet.
fn ungrouped(number: &str) -> String {
    let mut groups = number.split([' ', '\u{a0}', '\u{202f}', '\'', '’']);
    let mut joined = groups.next().unwrap_or("").to_owned();
    for group in groups {
        if group.bytes().take_while(u8::is_ascii_digit).count() != 3 {
            joined.push(if group == "mm" { ' ' } else { '\'' });
        }
        joined += group;
    }
    joined
}

/// Reads a length with a decimal point or comma, and perhaps a mark between its thousands.
fn length(cell: &str, separator: u8) -> Result<i64, String> {
    // Semicolons show a country of decimal commas.
    let (usual, other) = if separator == b';' { (',', "point") } else { ('.', "comma") };
    read_length(&ungrouped(cell), usual).map_err(|unread| match unread {
        Unread::Ambiguous => {
            format!("the bore {} could have a decimal {other} or a thousands {other}", shown(cell))
        }
        Unread::Malformed => format!("the bore {} is not a length in millimetres", shown(cell)),
    })
}
