//! Reading a snapshot of versions 1 to 5, whose columns are those that a [digest](crate::digest) covers.

use loft_solver::{ERROR, MAX_TEXT_BYTES, try_in_batches};

use super::Counts;
use super::further::checked_number;
use super::loader::{Loader, load_names};
use crate::columns::Reader;
use crate::digest::{COLUMNS, Col, HAS_SLOT, REWRITTEN, value_column};
use crate::edit::require;
use crate::shapes::append::HeldKind;
use crate::{DecodeError, Field, Id};

/// These versions do not count their terms.
const USUAL_TERMS: usize = 3;

fn pick<'c, 'a, const N: usize>(columns: &'c mut [Reader<'a>], wanted: [Col; N]) -> [&'c mut Reader<'a>; N] {
    columns.get_disjoint_mut(wanted.map(|column| column as usize)).expect("they differ")
}

impl Loader {
    pub(super) fn load_by_row(&mut self, columns: &mut [Reader]) -> Result<(), DecodeError> {
        let (shapes, constraints): (usize, usize);
        (shapes, constraints, self.layout.unjudged) = columns[Col::Counts as usize].take()?;
        let (names, terms) = (&mut columns[Col::Names as usize], constraints.saturating_mul(USUAL_TERMS));
        self.reserve(Counts { shapes, constraints, terms, ..Counts::default() }, names.rest.len())?;
        load_names(names, 0..shapes, &mut self.layout.shapes.registry.names)?;
        load_names(names, 0..constraints, &mut self.layout.constraints.names)?;

        let (mut kinds, mut fields, mut values) = (Vec::new(), Vec::new(), Vec::new());
        try_in_batches(0..shapes, |_| {
            let (id, kind) = self.next_shape(pick(columns, [Col::Ids, Col::Kinds]), &mut kinds)?;
            values.clear();
            for (index, is_text) in kind.standard().iter().map(Field::is_text).enumerate() {
                values.push((self.value(columns, index, is_text)?, is_text));
            }
            let first = self.layout.solver.add_attributes(self.layout.shape_slots(), id, &values);
            self.layout.shapes.append(id, kind, first);
            for (index, &(raw, _)) in values.iter().enumerate() {
                let flags = columns[Col::Flags as usize].take_unsigned()? as u8;
                if flags & REWRITTEN != 0 {
                    let priority = self.priority(&mut columns[Col::Priorities as usize])?;
                    self.rewrite(first.nth(index), raw, priority)?;
                }
                if flags & HAS_SLOT != 0 {
                    self.set_slot(first.nth(index), &columns[Col::Slots as usize].take()?)?;
                }
            }
            self.load_further(columns, id, kind, &mut fields)
        })?;
        self.layout.shapes.release(kinds);
        self.layout.shapes.register_appended();
        self.load_constraints(
            constraints,
            pick(columns, [Col::Ids, Col::Templates, Col::Shapes, Col::Gaps]),
        )?;
        self.load_checks(&mut columns[COLUMNS..])
    }

    #[inline]
    fn value(&mut self, columns: &mut [Reader], index: usize, is_text: bool) -> Result<i64, DecodeError> {
        let column = &mut columns[value_column(index, is_text)];
        if !is_text {
            return checked_number(column.take_near()?);
        }
        let Some(text): Option<&str> = column.take()? else { return Ok(ERROR) };
        require(text.len() <= MAX_TEXT_BYTES, "a text is too long")
            .map(|()| self.layout.solver.texts.intern(text))
    }

    fn load_further(
        &mut self,
        columns: &mut [Reader],
        id: Id,
        kind: &HeldKind,
        fields: &mut Vec<Field>,
    ) -> Result<(), DecodeError> {
        let (standard, mut last) = (kind.standard().len(), None::<usize>);
        for index in standard..standard.saturating_add(columns[Col::Fields as usize].take_count()?) {
            let adopt = |field: Field| require(field.can_be_added(), "a field is reserved").map(|()| field);
            let place = columns[Col::Fields as usize].take_place(fields, adopt)?;
            let field = &fields[place];
            let in_order = last.replace(place).is_none_or(|last| fields[last] < *field);
            require(in_order && !kind.has(field), "a shape has a field twice, or out of order")?;
            let raw = self.value(columns, index, field.is_text())?;
            let flags = columns[Col::Flags as usize].take_unsigned()? as u8;
            let priority = if flags & REWRITTEN != 0 {
                self.priority(&mut columns[Col::Priorities as usize])?
            } else {
                id
            };
            let attr = self.layout.add_further(self.layout.shape_slots() - 1, field, raw, priority);
            if flags & HAS_SLOT != 0 {
                self.set_slot(attr, &columns[Col::Slots as usize].take()?)?;
            }
        }
        Ok(())
    }
}
