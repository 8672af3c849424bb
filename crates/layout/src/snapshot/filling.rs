//! Building the columns of a layout that is being opened, a section at a time and apart from the layout.

use loft_solver::{Column, Columns, try_in_batches};
use rustc_hash::FxHashSet;

use super::further::{FurtherReader, TextReader};
use super::loader::{Lasts, Loader};
use crate::columns::Reader;
use crate::edit::require;
use crate::shapes::append::Fields;
use crate::unwritten::{UNWRITTEN, unwritten_priority};
use crate::{DecodeError, Field};

/// The further attributes of one section's shapes, which it numbers from 0.
pub(super) struct Filled {
    columns: Columns,
    text_bytes: usize,
    lasts: Lasts,
    /// The origins, and those that are standard for some kinds: each one's shape, column and raw value.
    special: Vec<(u32, Column, i64)>,
}

impl Filled {
    pub fn new(
        ids: &mut Reader,
        columns: &mut [Reader],
        texts: TextReader,
        fields: &Fields,
        lasts: Lasts,
    ) -> Result<Self, DecodeError> {
        let (mut writers, mut shapes) = (Vec::new(), Vec::new());
        let ids = std::iter::from_fn(|| (!ids.rest.is_empty()).then(|| ids.take_priority(&mut writers)));
        try_in_batches(ids, |id| id.map(|id| shapes.push(id)))?;
        let mut filled = Self { columns: Columns::default(), text_bytes: 0, lasts, special: Vec::new() };
        let (mut reader, mut seen) = (FurtherReader::new(texts), FxHashSet::default());
        while let Some(field) = reader.next_field(columns, &shapes, |it| filled.lasts.checked(it))? {
            let column = fields.column(&field).filter(|&column| seen.insert(column));
            let column = column.ok_or(DecodeError::Invalid("a shape has a field twice"))?;
            let is_special = field.is_origin() || !matches!(field, Field::Number(_) | Field::Text(_));
            filled.text_bytes = filled.text_bytes.saturating_add(reader.text_bytes());
            let mut writes = &mut reader.writes[..];
            for run in reader.positions.chunk_by(|one, other| one / u64::BITS == other / u64::BITS) {
                let (own, mut present) = (writes.split_off_mut(..run.len()).expect("each has a write"), 0);
                for (&position, (raw, priority)) in run.iter().zip(&mut *own) {
                    present |= 1 << (position % u64::BITS);
                    if *priority == UNWRITTEN {
                        *priority = unwritten_priority(shapes[position as usize], &field);
                    }
                    if is_special {
                        filled.special.push((position, column, *raw));
                    }
                }
                filled.columns.add((run[0] / u64::BITS, present), column, own, |it| fields.field(it));
            }
        }
        Ok(filled)
    }
}

impl Loader {
    /// Gives the shapes from a slot on their further attributes.
    pub(super) fn take_in(&mut self, first: u32, filled: Filled) -> Result<(), DecodeError> {
        self.lasts.join(filled.lasts);
        self.layout.solver.append_columns(first, filled.columns, filled.text_bytes);
        for (position, column, raw) in filled.special {
            let (shape, field) = (first + position, self.layout.shapes.field(column));
            require(!self.layout.shapes.standard(shape).contains(field), "a shape has a field twice")?;
            if field.is_origin() {
                self.layout.note_origin(shape, raw);
            }
        }
        Ok(())
    }
}
