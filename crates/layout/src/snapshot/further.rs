//! The writes to further attributes in one section of shapes, field by field, for a snapshot or a patch.
//!
//! The fields that most shapes have come first. Each text is in full once for each field.

use std::cmp::Reverse;
use std::ops::Range;

use loft_solver::{ABSENT, ERROR, MAX_RAW, MAX_TEXT_BYTES, Texts, try_in_batches};
use rustc_hash::FxHashMap;

use crate::columns::{Column, Dictionary, Reader};
use crate::edit::require;
use crate::unwritten::{FIRST_WRITTEN, UNWRITTEN};
use crate::{DecodeError, Field, Id, Layout, Priority};

/// The columns, in stored order.
#[derive(Clone, Copy)]
enum Col {
    /// Each field, with the count of its writes.
    Fields,
    /// Unless every shape has one, how many shapes are passed over before each write.
    Gaps,
    Numbers,
    Codes,
    Texts,
    /// How many parts after its shape's identity each write's priority is, or 0 if that is in the next column.
    Parts,
    Priorities,
}

pub(crate) const COLUMNS: usize = Col::Priorities as usize + 1;
pub(super) const FIELDS: usize = Col::Fields as usize;
pub(crate) const TEXTS: usize = Col::Texts as usize;

const ERROR_CODE: usize = 0;
const ABSENT_CODE: usize = 1;
/// The next text of those that are in full. Each higher code stands for one that has come before.
const NEXT_CODE: usize = 2;

/// Writes texts as codes, and then each of them once in full.
#[derive(Default)]
pub(super) struct TextWriter {
    codes: FxHashMap<i64, u32>,
    raws: Vec<i64>,
}

impl TextWriter {
    #[inline]
    pub fn put(&mut self, column: &mut Column, raw: i64) {
        let code = match self.codes.get(&raw) {
            Some(&code) => code as usize,
            None if raw == ERROR => ERROR_CODE,
            None if raw == ABSENT => ABSENT_CODE,
            None => {
                self.raws.push(raw);
                self.codes.insert(raw, (NEXT_CODE + self.raws.len()) as u32);
                NEXT_CODE
            }
        };
        column.put_unsigned(code as u64);
    }

    pub fn finish(self, column: &mut Column, texts: &Texts) {
        self.raws.into_iter().for_each(|raw| column.put_str(texts.get(raw).expect("it is no error")));
    }
}

/// Reads what one [`TextWriter`] after another wrote.
pub(crate) struct TextReader {
    /// The raw value and the length of each text that is in full.
    all: Vec<(u32, u32)>,
    /// Those that the present writer has stated so far.
    stated: Range<usize>,
    /// The length of all that has been read.
    pub read_bytes: usize,
}

impl TextReader {
    pub fn new(in_full: &mut Reader, intern: impl FnOnce(&[&str]) -> Vec<i64>) -> Result<Self, DecodeError> {
        let mut texts = Vec::new();
        try_in_batches(
            std::iter::from_fn(|| (!in_full.rest.is_empty()).then(|| in_full.take_str())),
            |text| {
                text.and_then(|text| {
                    require(text.len() <= MAX_TEXT_BYTES, "a text is too long").map(|()| texts.push(text))
                })
            },
        )?;
        let all = intern(&texts)
            .into_iter()
            .zip(&texts)
            .map(|(raw, text)| (raw as u32, text.len() as u32))
            .collect();
        Ok(Self { all, stated: 0..0, read_bytes: 0 })
    }

    #[inline(always)]
    pub fn take(&mut self, codes: &mut Reader) -> Result<i64, DecodeError> {
        let index = match codes.take_count()? {
            ERROR_CODE => return Ok(ERROR),
            ABSENT_CODE => return Ok(ABSENT),
            NEXT_CODE => {
                self.stated.end += 1;
                self.stated.end - 1
            }
            code => self.stated.start.saturating_add(code - NEXT_CODE - 1),
        };
        let Some(&(raw, bytes)) = self.all.get(index) else {
            return Err(DecodeError::Invalid("a text is missing"));
        };
        self.read_bytes = self.read_bytes.saturating_add(bytes as usize);
        Ok(raw.into())
    }
}

#[inline]
pub(super) fn checked_number(raw: i64) -> Result<i64, DecodeError> {
    require(raw == ERROR || raw == ABSENT || raw.abs() <= MAX_RAW, "a number is out of range").map(|()| raw)
}

impl Layout {
    /// The columns for those writes that are wanted, which is asked with the shape's identity and the write's priority.
    pub(crate) fn further_columns(
        &self,
        shapes: &[u32],
        mut is_wanted: impl FnMut(Id, Priority) -> bool,
    ) -> [Column; COLUMNS] {
        let ids = Vec::from_iter(shapes.iter().map(|&shape| self.shapes.id(shape)));
        let (mut lists, mut numbers) = (Vec::<(_, Vec<(usize, i64, Priority)>)>::new(), FxHashMap::default());
        let mut current = 0;
        self.visit_further(shapes, |position, entry| {
            let (raw, priority) = self.write_of(entry);
            if is_wanted(ids[position], priority) {
                if lists.get(current).is_none_or(|list| list.0 != entry.column) {
                    current = *numbers.entry(entry.column).or_insert(lists.len());
                    lists.extend((current == lists.len()).then(|| (entry.column, Vec::new())));
                }
                lists[current].1.push((position, raw, priority));
            }
        });
        lists.sort_unstable_by_key(|(column, writes)| (Reverse(writes.len()), self.shapes.field(*column)));

        let (mut out, mut writers): ([Column; COLUMNS], _) = (Default::default(), Dictionary::new());
        for (column, mut writes) in lists {
            writes.sort_unstable_by_key(|write| write.0);
            out[Col::Fields as usize].put(&(self.shapes.field(column), writes.len()));
            let (mut texts, mut next) = (TextWriter::default(), 0);
            for &(position, raw, priority) in &writes {
                if writes.len() < shapes.len() {
                    out[Col::Gaps as usize].put_unsigned((position - next) as u64);
                    next = position + 1;
                }
                if column.is_text() {
                    texts.put(&mut out[Col::Codes as usize], raw);
                } else {
                    out[Col::Numbers as usize].put_signed(raw);
                }
                let id = ids[position];
                if priority.with_part(0) == id.with_part(0) && priority.part() > id.part() {
                    out[Col::Parts as usize].put_unsigned((priority.part() - id.part()).into());
                } else {
                    out[Col::Parts as usize].put_unsigned(0);
                    let priority = if priority < FIRST_WRITTEN { UNWRITTEN } else { priority };
                    out[Col::Priorities as usize].put_priority(priority, &mut writers);
                }
            }
            texts.finish(&mut out[Col::Texts as usize], &self.solver.texts);
        }
        out
    }
}

/// The next field of a section of so many shapes, with the count of its writes.
pub(super) fn take_field(fields: &mut Reader, shapes: usize) -> Result<(Field, usize), DecodeError> {
    let (field, count): (Field, usize) = fields.take()?;
    require(field.can_be_added(), "a field is reserved")?;
    require((1..=shapes).contains(&count), "an attribute has no shape").map(|()| (field, count))
}

/// Reads those columns, a field at a time.
pub(crate) struct FurtherReader {
    texts: TextReader,
    writers: Vec<u64>,
    /// Of the last field: the places in the section of the shapes that have writes, in order, and those writes.
    pub positions: Vec<u32>,
    pub writes: Vec<(i64, Priority)>,
}

impl FurtherReader {
    /// Given what has been read from the column of texts.
    pub fn new(texts: TextReader) -> Self {
        Self { texts, writers: Vec::new(), positions: Vec::new(), writes: Vec::new() }
    }

    /// The length of the last field's texts.
    pub fn text_bytes(&self) -> usize {
        self.texts.read_bytes
    }

    /// Reads the next field, if there is one. `check` is given each priority that is not of its shape's own edit.
    pub fn next_field(
        &mut self,
        columns: &mut [Reader],
        ids: &[Id],
        mut check: impl FnMut(Priority) -> Result<Priority, DecodeError>,
    ) -> Result<Option<Field>, DecodeError> {
        let [fields, gaps, numbers, codes, _, parts, priorities] = columns else {
            return Err(DecodeError::Invalid("a column is missing"));
        };
        if fields.rest.is_empty() {
            return Ok(None);
        }
        let (field, count) = take_field(fields, ids.len())?;
        let (is_text, mut next) = (field.is_text(), 0usize);
        (self.texts.stated.start, self.texts.read_bytes) = (self.texts.stated.end, 0);
        self.positions.clear();
        self.writes.clear();
        for _ in 0..count {
            let position = if count < ids.len() { next.saturating_add(gaps.take_count()?) } else { next };
            require(position < ids.len(), "an attribute has no shape")?;
            let id = ids[position];
            next = position + 1;
            let raw = match is_text {
                true => self.texts.take(codes)?,
                false => checked_number(numbers.take_signed()?)?,
            };
            let priority = match parts.take_unsigned()? {
                0 => check(priorities.take_priority(&mut self.writers)?)?,
                step if step <= (Priority::MAX_PART - id.part()).into() => {
                    id.with_part(id.part() + step as u32)
                }
                _ => return Err(DecodeError::Invalid("a priority is out of range")),
            };
            self.positions.push(position as u32);
            self.writes.push((raw, priority));
        }
        Ok(Some(field))
    }
}
