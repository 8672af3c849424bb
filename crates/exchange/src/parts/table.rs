//! Finding the table in a CSV file: its separator, its row of headings, and the columns that Loft knows.

use std::io::{Read, Take};
use std::sync::Arc;

use csv::{Reader, ReaderBuilder, StringRecord};
use loft_formats::FormatError;
use loft_layout::Field;

use super::further::Further;
use super::mangled::is_ditto;
use super::stamp::{MARKED, STAMP};
use super::units::check_unit;
use crate::export::parts::{FIXED, MOST_FURTHER, SOURCE, guarded, unguarded};
use crate::report::shown;

/// The headings must be within this many rows, and bytes, of the top.
const MOST_TITLE_ROWS: usize = 30;
const MOST_TITLE_BYTES: usize = 256 << 10;
/// The longest row.
const MAX_ROW_BYTES: u64 = 1 << 20;
const SEPARATORS: [u8; 4] = [b',', b';', b'\t', b'|'];

/// The headings of the column of ids, and of each attribute, the best first. Beside a `Part No`, a `Part`
/// says what the part is.
const ID: &[&str] = &["id", "shape", "shapeid", "tag", "tagno", "tagnumber", "item", "itemid"];
const FIELDS: [(&str, &[&str]); 4] = [
    ("label", &["label", "description", "name"]),
    ("part", &["partnumber", "partno", "partnr", "partnum", "partcode", "partid", "part"]),
    ("system", &["system"]),
    ("bore", &["bore", "boremm"]),
];

/// A heading that starts with this names an attribute exactly, whatever else it looks like.
const EXACT: &str = "attribute:";
pub const UNREAD: &str = "columns that were not read (to make one an attribute, head it `attribute:NAME`)";
pub const SECOND_TABLE: &str =
    "a second table starts here, with other headings: import it from a file of its own";

pub struct Table<'a> {
    text: &'a str,
    reader: Reader<Take<&'a [u8]>>,
    /// A place in the text, and its line.
    counted: (usize, usize),
    pub separator: u8,
    /// The rows above the headings, each with its line.
    titles: Vec<(usize, StringRecord)>,
    pub headings: StringRecord,
    pub id: usize,
    /// Each attribute that has a column, and that column.
    pub fields: Vec<(Arc<str>, usize)>,
    /// Those of them that are not Loft's own.
    pub further: Vec<Further>,
    pub stamp: Option<usize>,
    /// The columns of an export that an import cannot change, if it has them all.
    pub fixed: Option<[usize; FIXED.len()]>,
    /// The last row as the file has it.
    raw: &'a str,
    /// Whether an empty line stood before it.
    pub follows_empty_line: bool,
}

fn reader(text: &str, separator: u8) -> Reader<Take<&[u8]>> {
    ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(separator)
        .from_reader(text.as_bytes().take(u64::MAX))
}

fn quoted(cell: &str) -> String {
    format!("\"{}\"", cell.replace('"', "\"\""))
}

/// A heading's letters and digits, and any sign that changes its meaning.
pub fn plain(heading: &str) -> String {
    let heading = heading.to_lowercase().replace(['°', 'º'], "o");
    let letters = heading.replace(|char: char| !char.is_alphanumeric(), "");
    let is_idle = |char: char| char.is_alphanumeric() || char.is_whitespace() || "_-.,:/*()[]".contains(char);
    match &*letters {
        "part" if heading.contains(['#', '№']) => "partno".into(),
        "pn" if heading.contains('/') => "partno".into(),
        // Inches and feet are written with quotes.
        "bore" if !heading.chars().all(is_idle) => heading,
        _ => letters,
    }
}

/// Why a column that looks like one of Loft's is not read.
fn doubt(heading: &str) -> Option<&'static str> {
    match &*plain(heading) {
        "pn" => {
            Some("columns that were not read, since PN may be a pressure rating (head part numbers `part`)")
        }
        plain if plain.strip_prefix("bore").is_some_and(|unit| !matches!(unit, "" | "mm")) => {
            Some("columns that were not read, since a bore must be in millimetres")
        }
        _ => None,
    }
}

pub fn why_unread(heading: &str) -> &'static str {
    doubt(heading).unwrap_or(UNREAD)
}

/// Whether a heading has a meaning of its own in a list.
fn is_reserved(heading: &str) -> bool {
    let mut known = FIELDS.iter().flat_map(|it| it.1).chain(ID).chain(&FIXED).chain(&[STAMP, SOURCE]);
    doubt(heading).is_some() || known.any(|known| plain(known) == plain(heading))
}

fn after_prefix(heading: &str) -> Option<&str> {
    heading.split_once(':').filter(|it| plain(it.0) == plain(EXACT)).map(|it| it.1)
}

/// The heading that is read as a further attribute.
pub fn heading_of(name: &str) -> String {
    let is_plain = !is_reserved(name) && after_prefix(name).is_none() && guarded(name.trim()) == name;
    if is_plain { name.into() } else { guarded(&format!("{EXACT}{name}")) }
}

/// What a heading may name. Only Loft's own export means the spaces round a name.
fn further(heading: &str, column: usize, is_meant: bool, is_export: bool) -> Option<Further> {
    let heading = unguarded(heading);
    let (name, is_meant) = match after_prefix(&heading) {
        Some(name) if is_export => (name, true),
        Some(name) => (name.trim(), true),
        None if is_reserved(&heading) => return None,
        None => (heading.trim(), is_meant),
    };
    let field = Field::named(name, true);
    (field.can_be_added() && !field.is_hidden() && !MARKED.contains(&name)).then(|| Further {
        name: name.into(),
        column,
        is_meant,
        is_exact: heading_of(name) != name,
    })
}

/// The columns with the best heading that the row has.
fn columns(row: &StringRecord, headings: &[&str]) -> Vec<usize> {
    let cells: Vec<String> = row.iter().map(plain).collect();
    let best = headings.iter().find(|heading| cells.iter().any(|cell| cell == *heading));
    (0..cells.len()).filter(|&column| best.is_some_and(|best| cells[column] == *best)).collect()
}

/// Whether a cell could head a column of one of Loft's own attributes.
pub fn is_heading_of_field(cell: &str) -> bool {
    FIELDS.iter().any(|(_, headings)| headings.contains(&&*plain(cell)))
}

fn is_headings(row: &StringRecord) -> bool {
    let has_field = || row.iter().any(is_heading_of_field);
    !columns(row, ID).is_empty() && (has_field() || row.iter().any(|cell| doubt(cell).is_some()))
}

fn is_further_headings(row: &StringRecord) -> bool {
    !columns(row, ID).is_empty() && row.iter().any(|cell| further(cell, 0, true, false).is_some())
}

/// A list that has Loft's own `id`, and only further attributes, was written for Loft.
fn is_own_headings(row: &StringRecord) -> bool {
    row.iter().any(|cell| cell.trim() == ID[0]) && is_further_headings(row) && !is_headings(row)
}

impl<'a> Table<'a> {
    /// Reads any list up to the row that the first of some tests takes for its headings, and gives that row's line.
    pub fn at_headings(
        text: &'a str,
        tests: &[fn(&StringRecord) -> bool],
        wanted: &str,
    ) -> Result<(Self, Option<usize>), FormatError> {
        let top = crate::text::cut(text, MOST_TITLE_BYTES);
        let stated = top.trim_start_matches('"').strip_prefix("sep=").and_then(|rest| rest.bytes().next());
        let rows = |separator| reader(top, separator).into_records().flatten().take(MOST_TITLE_ROWS);
        let separators = || stated.filter(u8::is_ascii).into_iter().chain(SEPARATORS);
        let find = |is_headings: fn(&StringRecord) -> bool| {
            let found = separators().filter_map(|it| Some((rows(it).position(|row| is_headings(&row))?, it)));
            found.min_by_key(|&(title_rows, _)| title_rows)
        };
        let Some((title_rows, separator)) = tests.iter().copied().find_map(find) else {
            let widest = separators()
                .flat_map(rows)
                .reduce(|best, row| if row.len() > best.len() { row } else { best });
            return Err(FormatError::new(format!(
                "{wanted}; the likeliest row here is: {}",
                shown(&widest.unwrap_or_default().iter().take(20).collect::<Vec<_>>().join(" | "))
            )));
        };
        let (reader, headings) = (reader(text, separator), StringRecord::new());
        let mut table = Table {
            text,
            reader,
            counted: (0, 1),
            separator,
            titles: Vec::new(),
            headings,
            id: 0,
            fields: Vec::new(),
            further: Vec::new(),
            stamp: None,
            fixed: None,
            raw: "",
            follows_empty_line: false,
        };
        let (mut headings, mut line) = (StringRecord::new(), None);
        for _ in 0..=title_rows {
            table.titles.extend(line.map(|line| (line, headings.clone())));
            line = table.next_row(&mut headings)?;
        }
        Ok((Table { headings, ..table }, line))
    }

    /// Reads a part list up to its headings.
    pub fn open(text: &'a str) -> Result<Self, FormatError> {
        let wanted =
            "a part list needs a row of headings with `id` and an attribute, such as `part` or `material`";
        let (mut table, line) =
            Self::at_headings(text, &[is_headings, is_own_headings, is_further_headings], wanted)?;
        let headings = std::mem::take(&mut table.headings);
        let only = |names: &[&str]| match columns(&headings, names)[..] {
            [_, second, ..] => Err(FormatError {
                line,
                cause: format!("two columns are headed {}", shown(&headings[second])),
            }),
            ref found => Ok(found.first().copied()),
        };
        table.id = only(ID)?.unwrap_or(0);
        for (field, names) in FIELDS {
            table.fields.extend(only(names)?.map(|column| (field.into(), column)));
        }
        table.stamp = only(&[&plain(STAMP)])?;
        let fixed =
            FIXED.iter().filter_map(|name| headings.iter().position(|heading| heading.trim() == *name));
        table.fixed = Vec::from_iter(fixed).try_into().ok();
        // Another firm's list has columns such as `Price`, which must not become attributes.
        let (is_export, is_own) = (table.fixed.is_some(), is_own_headings(&headings));
        let is_meant = |heading: &str| is_export || is_own && !heading.contains(char::is_uppercase);
        let named = headings
            .iter()
            .enumerate()
            .filter_map(|(column, it)| further(it, column, is_meant(it), is_export));
        for it in named.take(MOST_FURTHER) {
            if table.further.iter().all(|other| other.name != it.name) {
                table.fields.push((it.name.clone(), it.column));
                table.further.push(it);
            } else if it.is_meant {
                return Err(FormatError {
                    line,
                    cause: format!("two columns are headed {}", shown(&it.name)),
                });
            }
        }
        Ok(Table { headings, ..table })
    }

    /// Refuses a list that gives another unit than millimetres above its headings.
    pub fn check_titles(&self, has_lengths: impl Fn(usize) -> bool, others: &str) -> Result<(), FormatError> {
        self.titles.iter().try_for_each(|(line, row)| {
            check_unit(row, &has_lengths, others).map_err(|cause| FormatError::new(cause).on_line(*line))
        })
    }

    /// The headings of the columns that mean nothing to an import.
    pub fn unread(&self) -> impl Iterator<Item = &str> {
        let is_read = |column| {
            column == self.id || Some(column) == self.stamp || self.fields.iter().any(|it| it.1 == column)
        };
        let headings = self.headings.iter().enumerate().filter(move |&(column, _)| !is_read(column));
        let is_exported =
            |heading: &&str| *heading == SOURCE || self.fixed.is_some() && FIXED.contains(heading);
        headings.map(|(_, heading)| heading.trim()).filter(move |it| !it.is_empty() && !is_exported(it))
    }

    /// Whether its columns are all further attributes, which only the layout can show to be any.
    pub fn has_only_further(&self) -> bool {
        !is_headings(&self.headings) && !is_own_headings(&self.headings)
    }

    /// Whether a row starts another table, whether or not Loft knows its columns.
    pub fn is_other_headings(&self, row: &StringRecord) -> bool {
        let id = row.get(self.id).unwrap_or("").trim();
        !id.starts_with("=\"") && ID.contains(&&*plain(id))
            || id.eq_ignore_ascii_case(self.headings[self.id].trim())
            || is_headings(row)
    }

    /// Refuses quotes that may be round a cell or part of it. The library would guess.
    pub fn check_quotes(&self, row: &StringRecord) -> Result<(), String> {
        let mut rest = self.raw;
        for cell in row {
            let (is_sound, length) = if rest.starts_with('"') {
                let whole = quoted(cell);
                (rest.starts_with(&whole) || rest.starts_with(&quoted(cell.trim_end())), whole.len())
            } else {
                (!cell.trim_start().starts_with('"'), cell.len())
            };
            if !is_sound && !is_ditto(cell.trim()) {
                return Err(format!(
                    "the quotes of {} read two ways: put quotes round the whole cell, with no space before them, and double any in it",
                    shown(cell.trim())
                ));
            }
            rest = rest.get(length + 1..).unwrap_or("");
        }
        Ok(())
    }

    /// Refuses a row that has another separator, or that a stray one may have shifted. Even an empty cell past the headings is a sign of that.
    pub fn check_width(&self, row: &StringRecord) -> Result<(), String> {
        if let [only] = Vec::from_iter(row)[..]
            && let Some(other) = SEPARATORS.into_iter().map(char::from).find(|&it| only.contains(it))
            && only.split(other).next().is_some_and(|id| !id.trim().contains(' '))
            && !self.raw.starts_with('"')
        {
            let own = char::from(self.separator);
            return Err(format!("the row has {other:?} between its cells, and the headings have {own:?}"));
        }
        let filled =
            |row: &StringRecord| Vec::from_iter(row).iter().rposition(|cell| !cell.trim().is_empty());
        let (Some(last), Some(last_heading)) = (filled(row), filled(&self.headings)) else { return Ok(()) };
        if row.len() <= self.headings.len() && last <= last_heading {
            return Ok(());
        }
        Err(format!(
            "the row has {} cells under {} headings: a cell that holds {:?} needs quotes round it, and each column a heading",
            row.len(),
            last_heading + 1,
            char::from(self.separator)
        ))
    }

    /// What stands in the column of ids on each of the last row's lines after its first, where it has several cells.
    pub fn further_ids(&self, row: &StringRecord) -> Result<Vec<String>, String> {
        let separator = char::from(self.separator);
        // Two ditto marks, one under the other, are sound quotes round the rest of one row and the start of the next.
        let is_between_dittos = |cell: &str| {
            let cell = cell.trim_matches(' ');
            cell.starts_with([separator, '\n', '\r'])
                && cell.ends_with(separator)
                && cell.contains(['\n', '\r'])
        };
        if row.iter().any(is_between_dittos) {
            return Err(
                "a ditto mark (\") is read as a quote, and takes in the next row: type the value out".into(),
            );
        }
        let lines = self.raw.split(['\n', '\r']).skip(1).filter(|line| line.contains(separator));
        Ok(lines.take(64).filter_map(|line| line.split(separator).nth(self.id)).map(Into::into).collect())
    }

    /// Reads a row, and returns the line that it starts on.
    pub fn next_row(&mut self, row: &mut StringRecord) -> Result<Option<usize>, FormatError> {
        let from = self.reader.position().byte() as usize;
        self.reader.get_mut().set_limit(MAX_ROW_BYTES);
        // The text is sound, so reading fails only where the limit cuts a character in two.
        let found = self.reader.read_record(row).unwrap_or(false);
        let to = self.text.floor_char_boundary(self.reader.position().byte() as usize);
        let raw = self.text[from..to].trim_start_matches(['\r', '\n']);
        let passed = &self.text[self.counted.0..to - raw.len()];
        let breaks = passed.matches('\n').count().max(passed.matches('\r').count());
        let last = self.raw.trim_end_matches(['\r', '\n']);
        self.follows_empty_line = breaks > last.matches('\n').count().max(last.matches('\r').count()) + 1;
        self.counted = (to - raw.len(), self.counted.1 + breaks);
        // The library lets an unclosed quote swallow the rows after it. A sound cell is in the file just as quoted.
        let swallowed = |cell: &str| !raw.contains(&quoted(cell));
        self.raw = raw;
        let cause = if row.iter().filter(|cell| cell.contains(['\n', '\r'])).take(64).any(swallowed) {
            "a cell opens a quote (\") and does not close it"
        } else if self.reader.get_ref().limit() == 0 {
            "the row is longer than the limit of 1 MiB"
        } else {
            return Ok(found.then_some(self.counted.1));
        };
        Err(FormatError::new(cause).on_line(self.counted.1))
    }
}
