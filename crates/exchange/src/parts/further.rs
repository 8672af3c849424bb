//! Columns of further attributes. Only the layout shows which headings name one, and which hold numbers.

use std::sync::Arc;

use loft_drawing::typed::{Typed, field_welds};
use loft_formats::FormatError;
use loft_layout::{Layout, Value, format_mm};
use loft_piping::FIELD_WELDS;
use loft_piping::spec::SPEC;
use rustc_hash::FxHashMap;

use super::bores::{Bores, is_none, length};
use super::mangled::{is_date, is_ditto, is_formula_error};
use super::stamp::Mark;
use super::table::UNREAD;
use super::{PartList, Row};
use crate::Report;
use crate::report::shown;

/// A column that is none of Loft's own.
#[derive(Clone)]
pub struct Further {
    pub name: Arc<str>,
    pub column: usize,
    /// Whether it is read even if no shape has such an attribute.
    pub is_meant: bool,
    /// Whether its heading says to take the name letter for letter.
    pub is_exact: bool,
}

/// Spells a cell's distances as the layout reads them. What only a spreadsheet would write is held back later.
fn read_field_welds(value: &mut Value, numbers: &mut Bores, line: usize) -> Result<(), FormatError> {
    let Value::Text(text) = value else { return Ok(()) };
    if is_none(text) {
        text.clear();
    } else if !is_formula_error(text) && !is_ditto(text) {
        let read = |it: &str| length(it).filter(|_| !is_date(it)).and_then(|_| numbers.read(it, line).ok());
        *text = field_welds(text, read).map_err(|cause| FormatError::new(cause).on_line(line))?;
    }
    Ok(())
}

/// One that names an attribute.
struct Column {
    name: Arc<str>,
    typed: Typed,
    numbers: Bores,
}

type Columns = FxHashMap<Arc<str>, Option<Column>>;

impl PartList {
    /// Drops the cells of columns that name no attribute, and reads numbers where the attribute holds them.
    pub(super) fn read_further(&mut self, layout: &Layout, report: &mut Report) -> Result<(), FormatError> {
        let mut columns = self.columns(layout, report)?;
        if self.has_only_further && columns.values().all(Option::is_none) {
            let name = shown(&self.further[0].name);
            return Err(FormatError::new(format!(
                "no column of the list is an attribute of the layout: to make {name} one, head it `attribute:{name}`"
            )));
        }
        for row in self.rows.iter_mut().filter(|_| !self.further.is_empty()) {
            row.cells.retain(|cell| !matches!(columns.get(&cell.field), Some(None)));
            let Ok(shape) = row.shape(layout).map(Some) else { continue };
            for cell in &mut row.cells {
                let Some(Some(Column { name, typed, numbers })) = columns.get_mut(&cell.field) else {
                    continue;
                };
                cell.field = name.clone();
                cell.needs_number = typed.needs_number(shape);
                if **name == *FIELD_WELDS && !cell.is_untouched {
                    read_field_welds(&mut cell.value, numbers, row.line)?;
                }
                if typed.holds_number(shape) == Some(true)
                    && let Value::Text(text) = &cell.value
                    && let Some(number) = length(text)
                {
                    let value = typed.value_in_file(shape, text, Some(number));
                    cell.is_code = value != Value::Number(number);
                    cell.is_untouched |=
                        !cell.is_code && cell.exported == Some(Mark::of(&row.id, &format_mm(number)));
                    if !cell.is_untouched && **name != *FIELD_WELDS {
                        numbers
                            .read(text, row.line)
                            .map_err(|cause| FormatError::new(cause).on_line(row.line))?;
                    }
                    cell.value = value;
                } else {
                    cell.is_code = typed.fixed_as_text(shape) == Some(false);
                }
            }
        }
        self.rows.retain(|row| !row.cells.is_empty());
        columns.values().flatten().try_for_each(|column| column.numbers.check())
    }

    /// What each heading names, if anything.
    fn columns(&self, layout: &Layout, report: &mut Report) -> Result<Columns, FormatError> {
        let mut columns = Columns::default();
        for Further { name: heading, is_meant, is_exact, .. } in &self.further {
            let mut typed = Typed::named(layout, heading);
            // Spaces round a name are a slip, unless it was exported so. With no stamps, only a known name shows a slip.
            let is_known = typed.has_numbers.is_some() || [SPEC, FIELD_WELDS].contains(&&*typed.name);
            let was_exported = |row: &Row| {
                row.stamp.as_ref().map_or(!is_known, |it| it.mark(&row.id, heading) != Mark::of(&row.id, ""))
            };
            let is_spelt = || heading.trim() == &**heading || self.rows.iter().any(was_exported);
            if *is_exact && *typed.name != **heading && is_spelt() {
                typed = Typed { name: heading.to_string(), has_numbers: None };
            }
            let name = Arc::<str>::from(&*typed.name);
            let is_read = *is_meant || typed.has_numbers.is_some();
            if !is_read {
                report.note(UNREAD, heading);
            } else if columns.values().flatten().any(|other| other.name == name) {
                return Err(FormatError::new(format!("two columns are headed {}", shown(&name))));
            }
            let numbers = Bores::new(&name, self.separator);
            columns.insert(heading.clone(), is_read.then_some(Column { name, typed, numbers }));
        }
        Ok(columns)
    }
}
