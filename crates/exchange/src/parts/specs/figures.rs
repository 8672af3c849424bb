//! A row of a specification. Its bore shows what its other figures can be, so one in another unit is refused even unlabelled.

use csv::StringRecord;
use loft_layout::{Value, format_mm, tidied};
use loft_piping::spec::{Cells, SIZES, Size};

use super::columns::Column;
use crate::parts::bores::{Bores, is_none, length};
use crate::parts::mangled::{is_date, is_ditto, is_formula_error, is_mangled};
use crate::parts::unwrapped;
use crate::report::shown;

const MAX_CODE_BYTES: usize = 128;
const MM: i64 = 1000;
const SMALLEST_BORE: i64 = 3 * MM;

/// Whether a length could be in millimetres. No real fitting comes near these bounds, and an inch is 25.4 times off.
fn is_likely(size: Size, bore: i64, length: i64) -> bool {
    let (least, most) = match size {
        Size::Outside => (bore / 2, 4 * bore),
        Size::Elbow90 | Size::Tee => (bore / 4, 20 * bore),
        Size::Elbow45 | Size::Reducer => (bore / 10, 20 * bore),
        Size::Flange => (3 * MM + bore / 50, 20 * bore),
        Size::BendRadius => (bore / 4, 100 * bore),
        Size::Gap => (MM / 5, bore - 1),
        Size::Stock | Size::Spool => (100 * MM, i64::MAX),
    };
    (least..=most).contains(&length) || size == Size::Gap && length == 0
}

/// Without the `DN` that a bore is often written with.
fn bore_in(cell: &str) -> &str {
    cell.split_at_checked(2).filter(|it| it.0.eq_ignore_ascii_case("dn")).map_or(cell, |it| it.1.trim_start())
}

/// Whether a cell is meant as a figure, right or wrong. `1) Long radius` and `2 welds each` are not.
pub fn is_figure(cell: &str) -> bool {
    let cell = &unwrapped(cell);
    let after_digits = cell.trim_start_matches(|it: char| it.is_ascii_digit());
    let has_word = cell.split(|it: char| !it.is_alphabetic()).any(|it| it.chars().count() > 2);
    bore_in(cell).trim_start_matches(['-', '−', '+', '.', ',']).starts_with(|it: char| it.is_ascii_digit())
        && !after_digits.starts_with(')')
        && !has_word
        && !is_date(cell)
}

fn read_length(
    column: Column,
    cell: &str,
    line: usize,
    lengths: &mut Bores,
    is_likely: impl Fn(i64) -> bool,
) -> Result<i64, String> {
    let (heading, place) = (column.heading(), if let Column::Other(at) = column { at } else { 0 });
    match length(cell).filter(|_| !is_date(cell)) {
        Some(length) if Size::admits(place, length) => lengths.read_likely(cell, line, is_likely),
        Some(_) => {
            Err(format!("the {heading} {} must be more than 0: leave it empty if there is none", shown(cell)))
        }
        None => Err(format!("the {heading} {} is not a length in millimetres", shown(cell))),
    }
}

fn read_code(heading: &str, cell: &str) -> Result<Value, String> {
    if is_ditto(cell) || is_formula_error(cell) || is_mangled("", cell) {
        Err(format!("the {heading} {} is no part number: type it out, as text", shown(cell)))
    } else if cell.len() > MAX_CODE_BYTES || cell.contains(['\n', '\r']) {
        Err(format!("the {heading} must be one line of at most {MAX_CODE_BYTES} bytes"))
    } else {
        Ok(Value::Text(tidied(cell).into()))
    }
}

pub fn read_row(
    columns: &[Option<Column>],
    record: &StringRecord,
    line: usize,
    lengths: &mut Bores,
) -> Result<(i64, Cells), String> {
    let given = columns.iter().zip(record).filter_map(|(column, it)| Some(((*column)?, unwrapped(it))));
    let given = Vec::from_iter(given.filter(|(_, cell)| !cell.is_empty() && !is_none(cell)));
    let (_, bore) = given.iter().find(|it| it.0 == Column::Bore).ok_or("the row has no bore")?;
    let bore = read_length(Column::Bore, bore_in(bore), line, lengths, |it| it >= SMALLEST_BORE)?;
    if bore < SMALLEST_BORE {
        return Err(format!("a bore of {} cannot be in millimetres", format_mm(bore)));
    }
    let mut cells = Cells::default();
    for &(column, ref cell) in &given {
        let Column::Other(at) = column else { continue };
        if at >= SIZES {
            cells[at] = Some(read_code(column.heading(), cell)?);
            continue;
        }
        let is_likely = |length| is_likely(Size::ALL[at], bore, length);
        let length = read_length(column, cell, line, lengths, is_likely)?;
        if !is_likely(length) {
            let (heading, [length, bore]) = (column.heading(), [length, bore].map(format_mm));
            return Err(format!("the {heading} {length} cannot be in millimetres, at the bore {bore}"));
        }
        cells[at] = Some(Value::Number(length));
    }
    Ok((bore, cells))
}
