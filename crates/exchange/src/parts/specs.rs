//! Specifications as lists: a row for each bore. A list replaces its specification whole, or changes nothing.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use csv::StringRecord;
use loft_formats::FormatError;
use loft_layout::{Layout, Reading, Request, Value, format_mm, tidied};
use loft_piping::spec::{self, Cells, Row, SIZES, Size};

use super::bores::{Bores, is_none, length};
use super::mangled::{is_date, is_ditto, is_formula_error, is_mangled};
use super::merge::as_text;
use super::table::{Table, plain};
use super::unwrapped;
use crate::export::parts::{guarded, write_rows};
use crate::report::shown;
use crate::{Encoding, Report, text};

const MAX_FILE_BYTES: usize = 1 << 20;
const MAX_ROWS: usize = 500;
const MAX_CODE_BYTES: usize = 128;
/// A shorter stock or spool was not typed in millimetres.
const SHORTEST_STOCK: i64 = 100_000;

const BORE: [&str; 5] = ["bore", "dn", "nominalbore", "boredn", "nb"];
/// What else heads some columns, by its letters and digits. A degree sign is an `o`.
const OTHER_HEADINGS: [(&str, &[&str]); 8] = [
    ("outside", &["od", "outsidediameter"]),
    ("elbow90", &["elbow90o", "90elbow", "90oelbow", "90o"]),
    ("elbow45", &["elbow45o", "45elbow", "45oelbow", "45o"]),
    ("bendradius", &["radius"]),
    ("gap", &["weldgap", "rootgap"]),
    ("stock", &["stocklength"]),
    ("spool", &["spoollength"]),
    ("pipepart", &["part"]),
];
const OTHER_UNITS: [&str; 8] = ["m", "cm", "in", "inch", "inches", "ft", "metres", "meters"];

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Bore,
    /// One of [`spec::columns`].
    Other(usize),
}

impl Column {
    fn named(letters: &str) -> Option<Self> {
        let number = ["number", "no", "nr"].iter().find_map(|it| letters.strip_suffix(it));
        let letters = number.filter(|it| it.ends_with("part")).unwrap_or(letters);
        let own = OTHER_HEADINGS.iter().find(|it| it.1.contains(&letters)).map_or(letters, |it| it.0);
        let other = || spec::columns().iter().position(|it| it.replace('_', "") == own).map(Self::Other);
        BORE.contains(&letters).then_some(Self::Bore).or_else(other)
    }

    fn headed(heading: &str) -> Option<Self> {
        let letters = plain(heading);
        Self::named(letters.strip_suffix("mm").unwrap_or(&letters))
    }

    /// Whether a heading is that of a column in another unit. Inches and feet are written with quotes.
    fn is_in_another_unit(heading: &str) -> bool {
        let letters = plain(&heading.replace(['"', '″', '”'], "in"));
        OTHER_UNITS.iter().filter_map(|unit| letters.strip_suffix(unit)).any(|it| Self::named(it).is_some())
    }
}

fn is_headings(row: &StringRecord) -> bool {
    let is_known = |it: &&str| Column::headed(it).is_some() || Column::is_in_another_unit(it);
    row.iter().filter(is_known).count() > 1
}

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
        let (mut rows, mut record) = (BTreeMap::new(), StringRecord::new());
        let mut lengths = Bores::new("length", table.separator);
        while let Some(line) = table.next_row(&mut record)? {
            let refuse = |cause: String| FormatError::new(cause).on_line(line);
            let filled = Vec::from_iter(record.iter().map(str::trim).filter(|it| !it.is_empty()));
            let is_sentence =
                |it: &str| it.contains(' ') && !it.starts_with(char::is_numeric) && bore_in(it) == it;
            // A row of units has no digit.
            let is_remark = matches!(filled[..], [only] if is_sentence(only))
                || !filled.is_empty()
                    && !record.as_slice().contains(char::is_numeric)
                    && record != table.headings;
            if let Some(unit) = filled.iter().find(|it| is_remark && OTHER_UNITS.contains(&&*plain(it))) {
                return Err(refuse(format!("lengths must be in millimetres, and not in {}", shown(unit))));
            }
            if is_remark {
                report.note("rows that are only a remark", format_args!("line {line}"));
            }
            if is_remark || record == table.headings || filled.is_empty() {
                continue;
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
        let edits = spec::replacing(layout, &self.name, &self.rows).map_err(FormatError::new)?;
        report.rows = Some([self.rows.len(), edits.len()]);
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

fn columns(headings: &StringRecord, report: &mut Report) -> Result<Vec<Option<Column>>, String> {
    let mut columns = Vec::new();
    for heading in headings.iter().map(str::trim) {
        let column = Column::headed(heading).filter(|_| !heading.contains(['"', '″', '”']));
        if column.is_none() && Column::is_in_another_unit(heading) {
            return Err(format!("the column {} must be in millimetres", shown(heading)));
        } else if column.is_some() && columns.contains(&column) {
            return Err(format!("two columns mean what {} does", shown(heading)));
        } else if column.is_none() && !heading.is_empty() {
            report.note("columns that were not read", heading);
        }
        columns.push(column);
    }
    if columns.contains(&Some(Column::Bore)) { Ok(columns) } else { Err("no column is headed `bore`".into()) }
}

/// Without the `DN` that a bore is often written with.
fn bore_in(cell: &str) -> &str {
    cell.split_at_checked(2).filter(|it| it.0.eq_ignore_ascii_case("dn")).map_or(cell, |it| it.1.trim_start())
}

fn read_row(
    columns: &[Option<Column>],
    record: &StringRecord,
    line: usize,
    lengths: &mut Bores,
) -> Result<(i64, Cells), String> {
    let (mut bore, mut cells) = (None, Cells::default());
    for (column, cell) in
        columns.iter().zip(record).filter_map(|(column, it)| Some(((*column)?, unwrapped(it))))
    {
        let heading = if let Column::Other(at) = column { spec::columns()[at] } else { "bore" };
        let mut read = |cell: &str, place: usize| match length(cell).filter(|_| !is_date(cell)) {
            Some(length) if Size::admits(place, length) => lengths.read(cell, line),
            Some(_) => Err(format!(
                "the {heading} {} must be more than 0: leave it empty if there is none",
                shown(cell)
            )),
            None => Err(format!("the {heading} {} is not a length in millimetres", shown(cell))),
        };
        match column {
            _ if cell.is_empty() || is_none(&cell) => {}
            Column::Bore => bore = Some(read(bore_in(&cell), Size::Outside as usize)?),
            Column::Other(at) if at < SIZES => cells[at] = Some(Value::Number(read(&cell, at)?)),
            Column::Other(_) if is_ditto(&cell) || is_formula_error(&cell) || is_mangled("", &cell) => {
                return Err(format!(
                    "the {heading} {} is no part number: type it out, as text",
                    shown(&cell)
                ));
            }
            Column::Other(_) if cell.len() > MAX_CODE_BYTES || cell.contains(['\n', '\r']) => {
                return Err(format!("the {heading} must be one line of at most {MAX_CODE_BYTES} bytes"));
            }
            Column::Other(at) => cells[at] = Some(Value::Text(tidied(&cell).into())),
        }
    }
    let bore = bore.ok_or("the row has no bore")?;
    let lengths = [
        (Size::Gap, 0..bore),
        (Size::Stock, SHORTEST_STOCK..i64::MAX),
        (Size::Spool, SHORTEST_STOCK..i64::MAX),
    ];
    for (size, likely) in lengths {
        if let Some(Value::Number(length)) =
            cells[size as usize].as_ref().filter(|it| !matches!(it, Value::Number(it) if likely.contains(it)))
        {
            let [length, bore] = [*length, bore].map(format_mm);
            return Err(format!(
                "a {} of {length} cannot be in millimetres, at the bore {bore}",
                size.heading()
            ));
        }
    }
    Ok((bore, cells))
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
