//! Reading a snapshot. Nothing in it is trusted: bytes that break a rule give an error, and never a panic.
//!
//! A section is inflated just before it is read, so opening takes little more memory than the layout does.

use std::ops::Range;

use loft_solver::{Texts, try_in_batches};

use super::filling::Filled;
use super::further::{self, TextReader, checked_number, take_field};
use super::loader::{Loader, load_names};
use super::{
    Bookkeeping, CONSTRAINT_COLUMNS, COUNTS, Counts, FIRST_COLUMNS, MAGIC, OfShapes, SECTION_CONSTRAINTS,
    SECTION_SHAPES, SHAPE_COLUMNS, SLOTS,
};
use crate::checks::stored::CHECK_COLUMNS;
use crate::columns::Reader;
use crate::edit::require;
use crate::envelope::{self, BY_COLUMN, Stored, Unpacked};
use crate::keeps::Slot;
use crate::parallel::Crew;
use crate::registry::Names;
use crate::{DecodeError, Field, Layout, digest};

/// Room is made for as many texts as would have this length, up to so many for each shape.
const USUAL_TEXT_BYTES: usize = 16;
const MOST_RESERVED_TEXTS: usize = 3;

impl Layout {
    /// Reads a snapshot or checkpoint, and solves it.
    pub fn load(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (plain, version) = envelope::inflate(MAGIC, bytes)?;
        let first_columns = if version < BY_COLUMN { digest::COLUMNS } else { FIRST_COLUMNS };
        let (bookkeeping, columns, removed) = envelope::split(&plain, version, first_columns)?;
        let mut loader = Loader::new(bookkeeping, removed)?;
        if version < BY_COLUMN {
            Unpacked::new(&columns).read(|columns| loader.load_by_row(columns))?;
        } else {
            loader.load(&columns)?;
        }
        drop(plain);
        let mut layout = loader.finish();
        layout.activate_stored();
        if layout.has_freezes() {
            layout.solver.solve();
        }
        layout.solve();
        Ok(layout)
    }

    /// The [latest time](Self::latest_time) of a snapshot or checkpoint, without building its layout.
    pub fn latest_time_in(bytes: &[u8]) -> Result<u64, DecodeError> {
        let (plain, version) = envelope::inflate(MAGIC, bytes)?;
        let first_columns = if version < BY_COLUMN { digest::COLUMNS } else { FIRST_COLUMNS };
        envelope::split::<Bookkeeping>(&plain, version, first_columns).map(|it| it.0.latest_time)
    }
}

/// The sections of shapes, or those of constraints. The last column of each has the ids.
#[derive(Clone, Copy)]
struct Sections<'a> {
    columns: &'a [Stored<'a>],
    /// How many columns each has, and how many shapes or constraints.
    width: usize,
    length: usize,
    total: usize,
}

impl<'a> Sections<'a> {
    fn take(
        from: &mut &'a [Stored<'a>],
        width: usize,
        length: usize,
        total: usize,
    ) -> Result<Self, DecodeError> {
        let columns = from
            .split_off(..total.div_ceil(length) * width)
            .ok_or(DecodeError::Invalid("a count is too high"))?;
        Ok(Self { columns, width, length, total })
    }

    /// Each one's slots, its column of ids and its other columns.
    fn each(self) -> impl Iterator<Item = (Range<usize>, &'a Stored<'a>, &'a [Stored<'a>])> + Clone {
        let sections =
            self.columns.chunks(self.width).filter_map(<[_]>::split_last).zip((0..).step_by(self.length));
        sections.map(move |((names, rest), first)| (first..self.total.min(first + self.length), names, rest))
    }

    fn names(self) -> Result<Names, DecodeError> {
        let mut names = Names::default();
        names.reserve(self.total);
        for (slots, &column, _) in self.each() {
            Unpacked::new(&[column]).read(|columns| load_names(&mut columns[0], slots, &mut names))?;
        }
        Ok(names)
    }

    /// Has a function read some of the columns of each, given its length.
    fn read(
        self,
        crew: Crew,
        wanted: Range<usize>,
        mut read: impl FnMut(usize, &mut [Reader]) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        crew.try_in_order(
            self.each(),
            |(slots, _, columns)| (slots.len(), Unpacked::new(&columns[wanted.clone()])),
            |(count, section)| section.read(|columns| read(count, columns)),
        )
    }

    /// Reads one column of texts of each.
    fn intern(self, crew: Crew, column: usize, texts: &mut Texts) -> Result<Vec<TextReader>, DecodeError> {
        let mut readers = Vec::new();
        self.read(crew, column..column + 1, |_, columns| {
            TextReader::new(&mut columns[0], |all| texts.intern_all(all)).map(|reader| readers.push(reader))
        })?;
        Ok(readers)
    }
}

impl Loader {
    pub(super) fn load(&mut self, columns: &[Stored]) -> Result<(), DecodeError> {
        let (first, mut rest) = columns.split_at(FIRST_COLUMNS + CHECK_COLUMNS);
        let counts = Unpacked::new(&[first[COUNTS]]).read(|columns| {
            let counts: Counts;
            (counts, self.layout.unjudged) = columns[0].take()?;
            self.layout.merge_freezes(&mut columns[0], |_| false, |_, id| self.lasts.checked(id).is_ok())?;
            self.layout.merge_posts(&mut columns[0], |_| false, |_, _| true)?;
            self.layout.reserve = self.layout.take_reserve(&mut columns[0])?;
            self.layout.take_one_value(&mut columns[0])?;
            Ok(counts)
        })?;
        let shapes = Sections::take(&mut rest, SHAPE_COLUMNS, SECTION_SHAPES, counts.shapes)?;
        let constraints =
            Sections::take(&mut rest, CONSTRAINT_COLUMNS, SECTION_CONSTRAINTS, counts.constraints)?;
        require(rest.len() <= 1, "bytes follow the snapshot")?;
        if !rest.is_empty() {
            self.layout.heirs = Unpacked::new(rest).read(|columns| columns[0].take())?;
        }
        let name_bytes = shapes.each().chain(constraints.each()).map(|(_, names, _)| names.plain_bytes());
        self.reserve(counts, name_bytes.fold(0, usize::saturating_add))?;
        let crew = Crew::for_items(counts.shapes + counts.constraints);
        let (names, loaded) = crew.both(
            || crew.both(|| shapes.names(), || constraints.names()),
            || {
                self.load_shapes(shapes, crew)?;
                Unpacked::new(&[first[SLOTS]]).read(|columns| self.load_slots(&mut columns[0]))?;
                constraints.read(crew, 0..CONSTRAINT_COLUMNS - 1, |count, columns| {
                    self.writers.clear();
                    self.load_constraints(count, columns.first_chunk_mut().expect("it has them").each_mut())
                })
            },
        );
        (self.layout.shapes.registry.names, self.layout.constraints.names, ()) =
            (names.0?, names.1?, loaded?);
        Unpacked::new(&first[FIRST_COLUMNS..]).read(|columns| self.load_checks(columns))
    }

    /// The further attributes are read meanwhile, by threads that have the solver's texts.
    fn load_shapes(&mut self, sections: Sections, crew: Crew) -> Result<(), DecodeError> {
        const FURTHER: usize = OfShapes::Further as usize;
        const IN_FULL: [usize; 2] = [OfShapes::Texts as usize, FURTHER + further::TEXTS];
        const FIELDS: usize = FURTHER + further::FIELDS;
        sections.read(crew, FIELDS..FIELDS + 1, |shapes, columns| {
            while !columns[0].rest.is_empty() {
                self.layout.shapes.hold_field(take_field(&mut columns[0], shapes)?);
            }
            Ok(())
        })?;
        let (mut texts, fields, lasts) = (Texts::default(), self.layout.shapes.fields(), self.lasts.clone());
        let text_bytes =
            sections.each().flat_map(|(_, _, columns)| IN_FULL.map(|it| columns[it].plain_bytes()));
        texts.reserve(
            (text_bytes.fold(0, usize::saturating_add) / USUAL_TEXT_BYTES)
                .min(MOST_RESERVED_TEXTS * sections.total),
        );
        let mut labels = sections.intern(crew, IN_FULL[0], &mut texts)?.into_iter();
        let fill = |((_, _, columns), texts): ((_, _, &[Stored]), _)| {
            let mut wanted = [&[columns[OfShapes::Ids as usize]], &columns[FURTHER..]].concat();
            wanted[1 + further::TEXTS] = Stored::Plain(&[]);
            Unpacked::new(&wanted).read(|columns| {
                let (ids, columns) = columns.split_first_mut().expect("it has them");
                Filled::new(ids, columns, texts, &fields, lasts.clone())
            })
        };
        let (filled, loaded) = crew.both(
            || {
                sections
                    .intern(crew, IN_FULL[1], &mut texts)
                    .map(|all| crew.share(sections.each().zip(all).collect(), fill))
            },
            || {
                sections
                    .read(crew, 0..FURTHER, |count, columns| {
                        self.load_standard(count, columns, labels.next().expect("each has some"))
                    })
                    .map(|()| self.layout.shapes.register_appended())
            },
        );
        (self.layout.solver.texts, ()) = (texts, loaded?);
        sections
            .each()
            .zip(filled?)
            .try_for_each(|((slots, ..), filled)| self.take_in(slots.start as u32, filled?))
    }

    fn load_standard(
        &mut self,
        count: usize,
        columns: &mut [Reader],
        mut texts: TextReader,
    ) -> Result<(), DecodeError> {
        let [identities, kinds, rewritten, priorities, labels, parts, in_full, numbers @ ..] = columns else {
            unreachable!("a section has all its columns")
        };
        in_full.rest = &[];
        let (mut held, mut values, mut rewriters) = (Vec::new(), Vec::new(), Vec::new());
        self.writers.clear();
        try_in_batches(0..count, |_| {
            let (id, kind) = self.next_shape([identities, kinds], &mut held)?;
            values.clear();
            for column in &mut numbers[..kind.standard().len() - 2] {
                values.push((checked_number(column.take_near()?)?, false));
            }
            values.extend([(texts.take(labels)?, true), (texts.take(parts)?, true)]);
            let first = self.layout.solver.store_attributes(self.layout.shape_slots(), id, &values);
            self.layout.shapes.append(id, kind, first);
            let rewritten = rewritten.take_unsigned()?;
            require(rewritten >> values.len() == 0, "a shape has too many attributes")?;
            loft_solver::places(rewritten).try_for_each(|index| {
                let priority = self.lasts.checked(priorities.take_priority(&mut rewriters)?)?;
                self.rewrite(first.nth(index), values[index].0, priority)
            })
        })?;
        self.layout.solver.count_stored_texts(texts.read_bytes);
        self.layout.shapes.release(held);
        Ok(())
    }

    fn load_slots(&mut self, column: &mut Reader) -> Result<(), DecodeError> {
        while !column.rest.is_empty() {
            let (shape, field, slot): (u32, Field, Slot) = column.take()?;
            let attr = self.layout.is_occupied(shape).then(|| self.layout.attr(shape, &field)).flatten();
            self.set_slot(attr.ok_or(DecodeError::Invalid("a keep has no attribute"))?, &slot)?;
        }
        Ok(())
    }
}
