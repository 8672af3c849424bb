//! Specifications as lists: a row for each bore. A list replaces its specification whole, or changes nothing.

mod columns;
mod figures;

use std::collections::{BTreeMap, HashSet};
use std::io::{self, Read, Write};

use csv::StringRecord;
use loft_formats::FormatError;
use loft_layout::{Layout, Reading, Request, Value, format_mm};
use loft_piping::spec::{self, Cells, Row};

use self::columns::{Column, columns, is_headings};
use self::figures::{is_figure, read_row};
use super::bores::Bores;
use super::merge::as_text;
use super::table::{SECOND_TABLE, Table, plain};
use super::units::{NOT_IN_A_SPECIFICATION, check_unit, is_metres};
use crate::export::parts::{guarded, write_rows};
use crate::{Encoding, Report, text};

const MAX_FILE_BYTES: usize = 1 << 20;
const MAX_ROWS: usize = 500;
const UNIT_HEADINGS: [&str; 4] = ["unit", "units", "uom", "unitofmeasure"];

/// A list that has been read and found well formed.
pub struct SpecList {
    name: String,
    rows: BTreeMap<i64, Cells>,
}

impl SpecList {
    pub fn read(
        name: &str,
        input: impl Read,
        encoding: Encoding,
        report: &mut Report,
    ) -> Result<Self, FormatError> {
        spec::check_name(name).map_err(FormatError::new)?;
        let bytes = text::read_at_most(input, 0, MAX_FILE_BYTES, "the specification")?;
        let text = encoding.decode(&bytes)?;
        let wanted = "a specification needs a row of headings with `bore` and a size, such as `elbow90`";
        let (mut table, line) = Table::at_headings(&text, &[is_headings], wanted)?;
        let columns = columns(&table.headings, report).map_err(|cause| FormatError { line, cause })?;
        let has_lengths = |at: usize| columns.get(at).copied().flatten().is_some_and(Column::has_lengths);
        let units = table.headings.iter().position(|it| UNIT_HEADINGS.contains(&&*plain(it)));
        table.check_titles(has_lengths, NOT_IN_A_SPECIFICATION)?;
        let (mut rows, mut record) = (BTreeMap::new(), StringRecord::new());
        let (mut lengths, mut other_headings) = (Bores::new("length", table.separator), None);
        let mut subheadings = HashSet::new();
        while let Some(line) = table.next_row(&mut record)? {
            let refuse = |cause: String| FormatError::new(cause).on_line(line);
            if is_headings(&record) {
                let mut pairs = columns.iter().enumerate();
                if !pairs.all(|(at, own)| record.get(at).and_then(Column::headed) == *own) {
                    return Err(refuse(SECOND_TABLE.into()));
                }
                other_headings = None;
                continue;
            }
            let has_figures = record.iter().enumerate().any(|(at, it)| has_lengths(at) && is_figure(it));
            // Beside figures, a bare sign may be a ditto mark, or what pipe is ordered by. Figures in metres are refused as such.
            let may_give_unit = |at| match has_figures {
                true => !is_metres(&record[at]) && (Some(at) == units || plain(&record[at]).len() > 2),
                false => Some(at) == units || has_lengths(at),
            };
            check_unit(&record, may_give_unit, NOT_IN_A_SPECIFICATION).map_err(refuse)?;
            if !has_figures {
                let filled = Vec::from_iter(record.iter().filter(|it| !it.trim().is_empty()));
                if !filled.is_empty() {
                    report.note("rows that are only a remark", format_args!("line {line}"));
                }
                // Headings can take several rows, so none starts a table before the first figures, or when it comes again.
                let is_heading = |it: &&str| Column::headed(it.trim().trim_end_matches('s')).is_some();
                let has_several = filled.iter().filter(|it| plain(it) != "mm").count() > 1;
                let cells = Vec::from_iter(record.iter().map(String::from));
                if rows.is_empty() {
                    subheadings.insert(cells);
                } else if (has_several || filled.iter().any(is_heading)) && !subheadings.contains(&cells) {
                    other_headings.get_or_insert(line);
                }
                continue;
            }
            if let Some(line) = other_headings {
                let cause = format!("{SECOND_TABLE}. If this is a remark, make it a sentence in one cell");
                return Err(FormatError::new(cause).on_line(line));
            }
            table.check_width(&record).and_then(|()| table.check_quotes(&record)).map_err(refuse)?;
            let (bore, cells) = read_row(&columns, &record, line, &mut lengths)
                .or_else(|cause| lengths.check().and(Err(refuse(cause))))?;
            if rows.insert(bore, cells.clone()).is_some_and(|earlier| earlier != cells) {
                return Err(refuse(format!(
                    "an earlier row has other figures for the bore {}",
                    format_mm(bore)
                )));
            }
            if rows.len() > MAX_ROWS {
                return Err(refuse(format!("the list has more than the limit of {MAX_ROWS} rows")));
            }
        }
        lengths.check()?;
        if rows.is_empty() {
            return Err(FormatError::new("the list has no rows under its headings"));
        }
        Ok(Self { name: name.into(), rows })
    }

    /// The edits that give the layout this specification.
    pub fn fit(self, layout: &Layout, report: &mut Report) -> Result<Vec<Request>, FormatError> {
        let (edits, changed) = spec::replacing(layout, &self.name, &self.rows).map_err(FormatError::new)?;
        report.rows = Some([self.rows.len(), changed]);
        for edit in &edits {
            if let Request::Delete { shape } = edit {
                report.note("rows that the list lacks, and that are deleted", shape);
            }
        }
        if layout.passes_over(Reading::Specs) {
            let text = "this layout had an attribute before it named a specification, so that counts only once it is turned on";
            report.note(text, spec::SPEC);
        }
        Ok(edits)
    }
}

/// Writes a specification as a list that an import takes.
pub fn write_spec(rows: &[Row], output: &mut impl Write) -> io::Result<()> {
    let cell = |value: Option<Value>| match value {
        Some(Value::Text(text)) => guarded(&text),
        other => as_text(other.as_ref()),
    };
    let headings = Vec::from_iter(["bore"].into_iter().chain(spec::columns()).map(String::from));
    let rows =
        rows.iter().map(|row| Vec::from_iter([format_mm(row.bore)].into_iter().chain(row.cells().map(cell))));
    let rows = Vec::from_iter([headings].into_iter().chain(rows));
    if rows.iter().flatten().any(|it| !it.is_ascii()) {
        output.write_all("\u{feff}".as_bytes())?;
    }
    write_rows(rows, output)
}
