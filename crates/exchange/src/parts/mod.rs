//! Part lists: CSV files that update the attributes of shapes that exist.
//!
//! An empty cell leaves its attribute alone. A row that cannot be trusted stops the whole import.

mod bores;
pub(crate) mod choices;
mod further;
mod mangled;
pub(crate) mod merge;
pub(crate) mod specs;
pub(crate) mod stamp;
pub(crate) mod table;
mod trial;
mod units;

use std::io::Read;
use std::sync::Arc;

use csv::StringRecord;
use loft_formats::FormatError;
use loft_layout::{MAX_TEXT_BYTES, Value, format_mm};

use self::bores::{Bores, length};
use self::further::Further;
use self::mangled::is_date;
use self::stamp::{MARKED, Mark, REST, STAMP, Stamp};
use self::table::Table;
use self::units::{NOT_A_BORE, check_unit};
use crate::export::parts::{ERROR, unguarded};
use crate::{ImportOptions, Report, text};

const MAX_FILE_BYTES: usize = 128 << 20;
const MAX_ROWS: usize = 1_000_000;
const MAX_CELLS: usize = 8_000_000;

pub struct PartList {
    rows: Vec<Row>,
    overwrite: bool,
    further: Vec<Further>,
    separator: u8,
    /// Whether it means nothing unless the layout has one of its further attributes.
    has_only_further: bool,
}

struct Row {
    line: usize,
    id: String,
    /// Whether an empty row stands between it and the last that has cells.
    follows_gap: bool,
    cells: Vec<Cell>,
    stamp: Option<Stamp>,
    /// The kind of the shape that was exported, if the row still says so.
    kind: Option<String>,
    /// What would be the ids of its further lines, if they were rows that a stray quote has taken in.
    swallowed: Vec<String>,
}

struct Cell {
    field: Arc<str>,
    value: Value,
    /// What it held when it was exported, if its row has a stamp.
    exported: Option<Mark>,
    is_untouched: bool,
    /// Whether its attribute is a further one that cannot hold text.
    needs_number: bool,
    /// Whether it stays text among numbers, since a number would not read the same.
    is_code: bool,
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
            report.note(table::why_unread(heading), heading);
        }
        let (mut rows, mut record) = (Vec::new(), StringRecord::new());
        let mut bores = Bores::new("bore", table.separator);
        let (mut cells, mut follows_gap) = (0, false);
        let bore_column = table.fields.iter().find(|it| &*it.0 == "bore").map(|it| it.1);
        let mut unit = table.check_titles(|at| Some(at) == bore_column, NOT_A_BORE);
        while let Some(line) = table.next_row(&mut record)? {
            if record == table.headings {
                continue;
            }
            follows_gap |= table.follows_empty_line || record.iter().all(|cell| cell.trim().is_empty());
            let row = read_row(&table, &record, line, &mut bores, report)
                .map_err(|cause| FormatError::new(cause).on_line(line))?;
            if unit.is_ok()
                && (row.cells.is_empty() || !row.id.contains(char::is_numeric))
                && row.stamp.is_none()
            {
                unit = check_unit(&record, |at| Some(at) == bore_column, NOT_A_BORE)
                    .map_err(|cause| FormatError::new(cause).on_line(line));
            }
            cells += row.cells.len();
            if row.id.trim().is_empty() && !row.cells.is_empty() {
                report.note("rows that have no id", format_args!("line {line}"));
            }
            match row {
                _ if row.cells.is_empty() => {}
                _ if rows.len() == MAX_ROWS || cells > MAX_CELLS => {
                    return Err(FormatError::new(format!(
                        "the list has more than the limit of {MAX_ROWS} rows or {MAX_CELLS} cells"
                    )));
                }
                row => rows.push(Row { follows_gap: std::mem::take(&mut follows_gap), ..row }),
            }
        }
        bores.check()?;
        let is_new_bore = |it: &Cell| matches!(it.value, Value::Number(_)) && !it.is_untouched;
        if rows.iter().flat_map(|it| &it.cells).any(is_new_bore) {
            unit?;
        }
        Ok(PartList {
            rows,
            overwrite: options.overwrite,
            has_only_further: table.has_only_further(),
            further: table.further,
            separator: table.separator,
        })
    }
}

fn read_row(
    table: &Table,
    record: &StringRecord,
    line: usize,
    bores: &mut Bores,
    report: &mut Report,
) -> Result<Row, String> {
    table.check_width(record)?;
    table.check_quotes(record)?;
    let at = |column: usize| unwrapped(record.get(column).unwrap_or(""));
    // An id keeps its spaces, which may be part of it.
    let id = record.get(table.id).unwrap_or("");
    let id = &if id.starts_with("=\"") { unwrapped(id) } else { unguarded(id) };
    let damaged = || format!("the {STAMP} cell has been changed: put it back, or empty it");
    let stamp = table.stamp.map(at).filter(|cell| !cell.is_empty());
    let stamp = stamp.map(|cell| Stamp::parse(&cell).ok_or_else(damaged)).transpose()?;
    if stamp.is_none() && table.is_other_headings(record) {
        return Err(format!(
            "{}. If this is a shape's row, write its id as in =\"Tag\"",
            table::SECOND_TABLE
        ));
    }
    let mut cells = Vec::new();
    for (name, column) in &table.fields {
        let field = &**name;
        let (text, exported) = (&*at(*column), stamp.as_ref().map(|stamp| stamp.mark(id, field)));
        let is_exported = |text: &str| exported.is_some_and(|mark| mark == Mark::of(id, text));
        let (value, is_untouched) = match text {
            "" if !MARKED.contains(&field) && is_exported("") => continue,
            _ if is_exported(text) => {
                let bore = length(text).filter(|_| field == "bore").map(Value::Number);
                (bore.unwrap_or_else(|| Value::Text(text.replace("\r\n", "\n"))), true)
            }
            ERROR => continue,
            "" if stamp.is_none() => continue,
            _ if field == "bore" && !is_date(text) && length(text).is_some() => {
                match length(text).filter(|&bore| is_exported(&format_mm(bore))) {
                    Some(bore) => (Value::Number(bore), true),
                    None => (Value::Number(bores.read(text, line)?), false),
                }
            }
            _ if text.len() > MAX_TEXT_BYTES => {
                return Err(format!("the {field} is longer than the limit of {MAX_TEXT_BYTES} bytes"));
            }
            _ if field == "label" => (Value::Text(text.replace("\r\n", "\n")), false),
            _ => (Value::Text(loft_layout::tidied(text).replace("\r\n", "\n")), false),
        };
        cells.push(Cell {
            field: name.clone(),
            value,
            exported,
            is_untouched,
            needs_number: false,
            is_code: false,
        });
    }
    let mut exported_kind = None;
    if let Some((stamp, [kind, lengths @ ..])) =
        stamp.as_ref().zip(table.fixed.map(|columns| columns.map(at)))
    {
        let tidied = lengths.each_ref().map(|text| length(text).map_or(text.clone(), format_mm));
        let forms = [lengths.join(" "), tidied.join(" ")];
        if forms.iter().any(|form| stamp.mark(id, REST) == Mark::of(id, &format!("{kind} {form}"))) {
            exported_kind = Some(kind);
        } else {
            let text = "rows whose id, kind, length, place or size was edited, which a list cannot change";
            report.note(text, format_args!("{id:.60} on line {line}"));
        }
    }
    // A row that had taken in the next would end with that one's stamp, which fits no cell under this id.
    let is_whole =
        cells.iter().any(|cell| cell.is_untouched) && table.stamp > table.fields.iter().map(|it| it.1).max();
    let swallowed = if is_whole { Vec::new() } else { table.further_ids(record)? };
    Ok(Row { line, id: id.clone(), follows_gap: false, cells, stamp, kind: exported_kind, swallowed })
}

/// A cell's text, without the apostrophe or the `="…"` that keeps a spreadsheet from changing it.
fn unwrapped(cell: &str) -> String {
    // People type a space after the separator, and so before the apostrophe.
    let cell = if cell.contains(['=', '+', '-', '@']) { cell.trim_start_matches(' ') } else { cell };
    let quoted = cell.trim().strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    let text = quoted.filter(|text| !text.contains('"')).map_or_else(|| unguarded(cell), Into::into);
    text.trim().into()
}
