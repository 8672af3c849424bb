//! Part lists: CSV files that update the labels, part numbers, systems and bores of shapes that exist.
//!
//! Only a cell that differs from the layout is written, so importing an export changes nothing. An empty cell
//! leaves its attribute alone. A row that cannot be trusted stops the whole import.

mod table;

use std::collections::hash_map::Entry;
use std::io::Read;

use csv::StringRecord;
use loft_editor::length::{Unread, read_length};
use loft_formats::FormatError;
use loft_layout::{Layout, MAX_TEXT_BYTES, Request, Value, attribute_name, format_mm};
use rustc_hash::FxHashMap;

use self::table::Table;
use crate::export::parts::{COLUMNS, ERROR, unguarded};
use crate::report::shown;
use crate::{Report, text};

const MAX_FILE_BYTES: usize = 64 << 20;
const MAX_ROWS: usize = 1_000_000;
/// What Excel saves for a formula that failed: in English, then its commonest in German, French, Dutch, the Nordic
/// languages, Italian, Spanish and Polish.
const FORMULA_ERRORS: &str = "#N/A #REF! #VALUE! #NAME? #DIV/0! #NUM! #NULL! #SPILL! #CALC! #ERROR! \
    #NV #BEZUG! #WERT! #VALEUR! #NOM? #N/B #VERW! #WAARDE! #I/T #VERDI! #SAKNAS! #PUUTTUU! #N/D #N/D!";

pub struct PartList {
    rows: Vec<Row>,
}

struct Row {
    line: usize,
    id: String,
    values: Vec<(&'static str, Value)>,
}

impl PartList {
    pub fn read(input: impl Read, size_bytes: u64, report: &mut Report) -> Result<Self, FormatError> {
        let bytes = text::read_at_most(input, size_bytes, MAX_FILE_BYTES, "the part list")?;
        let text = text::decode(&bytes, report)?;
        let mut table = Table::open(&text)?;
        for (column, heading) in table.headings.iter().enumerate() {
            let used = column == table.id || table.fields.iter().any(|&(_, known)| known == column);
            if !used && !heading.trim().is_empty() && !COLUMNS.contains(&heading) {
                report.note("columns that were not read", heading);
            }
        }
        let (mut rows, mut record) = (Vec::new(), StringRecord::new());
        while let Some(line) = table.next_row(&mut record)? {
            if record == table.headings {
                continue;
            }
            let row =
                read_row(&table, &record, line).map_err(|cause| FormatError::new(cause).on_line(line))?;
            match row {
                _ if row.values.is_empty() => {}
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
        Ok(PartList { rows })
    }

    /// A `set` for each value that changes, and its line.
    pub fn fit(
        self,
        layout: &Layout,
        report: &mut Report,
    ) -> Result<(Vec<Request>, Vec<usize>), FormatError> {
        let (mut edits, mut lines, mut given) = (Vec::new(), Vec::new(), FxHashMap::default());
        for Row { line, id, values } in &self.rows {
            let Some(shape) = layout.shape(id).or_else(|| layout.shape(id.trim())) else {
                report.note("ids that the layout does not have", format_args!("{id:.60} on line {line}"));
                continue;
            };
            for (field, value) in values {
                let name = || attribute_name(&shape.name(), field);
                match given.entry((shape.slot(), field)) {
                    Entry::Vacant(entry) => _ = entry.insert((line, value)),
                    Entry::Occupied(first) if first.get().1 == value => continue,
                    Entry::Occupied(first) => {
                        let cause =
                            format!("{} has a different {field} on line {}", shown(id), first.get().0);
                        return Err(FormatError::new(cause).on_line(*line));
                    }
                }
                let attribute = shape.attribute(field);
                let trouble = match (attribute.map(|attribute| attribute.value()), value) {
                    (Some(Value::Text(old)), Value::Text(new)) if is_same(&old, new) => continue,
                    (Some(Value::Number(old)), Value::Text(new)) if format_mm(old) == *new => continue,
                    (Some(old), new) if old == *new => continue,
                    _ if attribute.is_some_and(|attribute| attribute.is_locked()) => {
                        "left as they are, since a constraint computes them"
                    }
                    (_, Value::Text(new)) if is_formula_error(new) => {
                        "left as they are, since their cells hold a formula's error, such as #N/A"
                    }
                    (old, Value::Text(new)) if is_mangled(old.as_ref(), new) => {
                        "left as they are, since the spreadsheet has turned them into numbers (format the column as text)"
                    }
                    (None, Value::Number(_)) => "left out, since only a pipe has a bore",
                    _ => {
                        edits.push(Request::Set { values: vec![(name(), value.clone())] });
                        lines.push(*line);
                        continue;
                    }
                };
                report.note(trouble, format_args!("{} on line {line}", name()));
            }
        }
        if let Some(Row { line, id, .. }) = self.rows.first().filter(|_| given.is_empty()) {
            let cause = format!("the layout has no shape {}, nor any other that the list names", shown(id));
            return Err(FormatError::new(cause).on_line(*line));
        }
        report.updated = Some(edits.len());
        Ok((edits, lines))
    }
}

fn read_row(table: &Table, record: &StringRecord, line: usize) -> Result<Row, String> {
    if record.iter().skip(table.headings.len()).any(|cell| !cell.trim().is_empty()) {
        return Err(format!(
            "the row has {} cells under {} headings: a cell that holds {:?} needs quotes round it",
            record.len(),
            table.headings.len(),
            char::from(table.separator)
        ));
    }
    let mut values = Vec::new();
    for &(field, column) in &table.fields {
        let value = match unguarded(record.get(column).unwrap_or("").trim()).trim() {
            "" | ERROR => continue,
            cell if field == "bore" && !is_formula_error(cell) => {
                Value::Number(length(cell, table.separator)?)
            }
            cell if cell.len() > MAX_TEXT_BYTES => {
                return Err(format!("the {field} is longer than the limit of {MAX_TEXT_BYTES} bytes"));
            }
            cell => Value::Text(cell.replace("\r\n", "\n")),
        };
        values.push((field, value));
    }
    values.shrink_to_fit();
    Ok(Row { line, id: unguarded(record.get(table.id).unwrap_or("")).into(), values })
}

/// Reads a length with a decimal point or comma, and perhaps a mark between its thousands.
fn length(cell: &str, separator: u8) -> Result<i64, String> {
    // Semicolons show a country of decimal commas.
    let (usual, other) = if separator == b';' { (',', "point") } else { ('.', "comma") };
    read_length(&cell.replace([' ', '\u{a0}', '\u{202f}', '\''], ""), usual).map_err(|unread| match unread {
        Unread::Ambiguous => {
            format!("the bore {} could have a decimal {other} or a thousands {other}", shown(cell))
        }
        Unread::Malformed => format!("the bore {} is not a length in millimetres", shown(cell)),
    })
}

fn is_formula_error(cell: &str) -> bool {
    cell.starts_with('#') && FORMULA_ERRORS.split(' ').any(|error| error == cell)
}

fn is_same(old: &str, cell: &str) -> bool {
    old.trim() == cell || old.trim().replace("\r\n", "\n") == cell
}

/// Whether a cell is what a spreadsheet makes of digits: `00123` becomes `123`, and a long number `1.23457E+14`.
fn is_mangled(old: Option<&Value>, cell: &str) -> bool {
    let rounded = cell.contains("E+") && cell.replace(',', ".").parse::<f64>().is_ok();
    let stripped =
        |old: &str| old.bytes().all(|byte| byte.is_ascii_digit()) && old.trim_start_matches('0') == cell;
    rounded || matches!(old, Some(Value::Text(old)) if stripped(old))
}
