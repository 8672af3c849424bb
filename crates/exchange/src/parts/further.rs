//! Columns of further attributes. Only the layout shows which headings name one, and which hold numbers.

use std::sync::Arc;

use loft_formats::FormatError;
use loft_layout::{Field, Layout, ShapeView, Value, format_mm};
use rustc_hash::FxHashMap;

use super::PartList;
use super::bores::{Bores, length};
use super::stamp::Mark;
use super::table::UNREAD;
use crate::Report;

/// A column that is none of Loft's own.
#[derive(Clone)]
pub struct Further {
    pub name: Arc<str>,
    pub column: usize,
    /// Whether it is read even if no shape has such an attribute.
    pub is_meant: bool,
}

pub fn holds_number(shape: ShapeView, name: &str) -> Option<bool> {
    shape.attribute(name).map(|it| !it.field().is_text())
}

impl PartList {
    /// Drops the cells of columns that name no attribute, and reads numbers where the attribute holds them.
    pub(super) fn read_further(&mut self, layout: &Layout, report: &mut Report) -> Result<(), FormatError> {
        let mut columns = FxHashMap::default();
        for Further { name, is_meant, .. } in &self.further {
            let is_size = !Field::named(name, true).is_text();
            let may_exist = !is_size && layout.further_names().any(|known| known == &**name);
            let usual = layout.shapes().take_while(|_| may_exist).find_map(|shape| holds_number(shape, name));
            let is_number = usual.or(is_meant.then_some(is_size));
            if is_number.is_none() {
                report.note(UNREAD, name);
            }
            columns.insert(name.clone(), is_number.map(|it| (it, Bores::new(name, self.separator))));
        }
        for row in self.rows.iter_mut().filter(|_| !self.further.is_empty()) {
            row.cells.retain(|cell| !matches!(columns.get(&cell.field), Some(None)));
            let Ok(shape) = row.shape(layout) else { continue };
            for cell in &mut row.cells {
                if let Some(Some((is_usually_number, numbers))) = columns.get_mut(&cell.field)
                    && holds_number(shape, &cell.field).unwrap_or(*is_usually_number)
                    && let Value::Text(text) = &cell.value
                    && let Some(number) = length(text)
                {
                    cell.is_untouched |= cell.exported == Some(Mark::of(&row.id, &format_mm(number)));
                    if !cell.is_untouched {
                        numbers
                            .read(text, row.line)
                            .map_err(|cause| FormatError::new(cause).on_line(row.line))?;
                    }
                    cell.value = Value::Number(number);
                }
            }
        }
        self.rows.retain(|row| !row.cells.is_empty());
        columns.values().flatten().try_for_each(|(_, numbers)| numbers.check())
    }
}
