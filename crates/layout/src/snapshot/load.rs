//! Reading a snapshot. Nothing in it is trusted: bytes that break a rule give an error, and never a panic.
//!
//! A section is inflated just before it is read, so opening takes little more memory than the layout does.

use loft_solver::try_in_batches;

use super::further::{self, FurtherReader, TextReader, checked_number};
use super::loader::{Loader, load_names};
use super::{
    CONSTRAINT_COLUMNS, COUNTS, Counts, FIRST_COLUMNS, MAGIC, OfShapes, SECTION_CONSTRAINTS, SECTION_SHAPES,
    SHAPE_COLUMNS, SLOTS,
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
        layout.solve();
        Ok(layout)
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
    fn each(
        self,
    ) -> impl Iterator<Item = (std::ops::Range<usize>, &'a Stored<'a>, &'a [Stored<'a>])> + Clone {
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

    /// Has a function read all but the ids of each, given its length.
    fn read(
        self,
        crew: Crew,
        mut read: impl FnMut(usize, &mut [Reader]) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        crew.try_in_order(
            self.each(),
            |(slots, _, columns)| (slots.len(), Unpacked::new(columns)),
            |(count, section)| section.read(|columns| read(count, columns)),
        )
    }
}

impl Loader {
    fn load(&mut self, columns: &[Stored]) -> Result<(), DecodeError> {
        let (first, mut rest) = columns.split_at(FIRST_COLUMNS + CHECK_COLUMNS);
        let counts: Counts;
        (counts, self.layout.unjudged) = Unpacked::new(&[first[COUNTS]]).read(|columns| columns[0].take())?;
        let shapes = Sections::take(&mut rest, SHAPE_COLUMNS, SECTION_SHAPES, counts.shapes)?;
        let constraints =
            Sections::take(&mut rest, CONSTRAINT_COLUMNS, SECTION_CONSTRAINTS, counts.constraints)?;
        require(rest.is_empty(), "bytes follow the snapshot")?;
        let name_bytes = shapes.each().chain(constraints.each()).map(|(_, names, _)| names.plain_bytes());
        self.reserve(counts, name_bytes.fold(0, usize::saturating_add))?;
        let in_full = [OfShapes::Texts as usize, OfShapes::Further as usize + further::TEXTS];
        let text_bytes =
            shapes.each().flat_map(|(_, _, columns)| in_full.map(|it| columns[it].plain_bytes()));
        let most_texts = MOST_RESERVED_TEXTS * counts.shapes;
        self.layout
            .solver
            .texts
            .reserve(most_texts.min(text_bytes.fold(0, usize::saturating_add) / USUAL_TEXT_BYTES));

        let crew = Crew::for_items(counts.shapes + counts.constraints);
        let (names, loaded) = crew.both(
            || crew.both(|| shapes.names(), || constraints.names()),
            || {
                shapes.read(crew, |count, columns| self.load_shapes(count, columns))?;
                self.layout.shapes.register_appended();
                Unpacked::new(&[first[SLOTS]]).read(|columns| self.load_slots(&mut columns[0]))?;
                constraints.read(crew, |count, columns| {
                    self.writers.clear();
                    self.load_constraints(count, columns.first_chunk_mut().expect("it has them").each_mut())
                })
            },
        );
        (self.layout.shapes.registry.names, self.layout.constraints.names, ()) =
            (names.0?, names.1?, loaded?);
        Unpacked::new(&first[FIRST_COLUMNS..]).read(|columns| self.load_checks(columns))
    }

    fn load_shapes(&mut self, count: usize, columns: &mut [Reader]) -> Result<(), DecodeError> {
        let (standard, further) = columns.split_at_mut(OfShapes::Further as usize);
        let [identities, kinds, rewritten, priorities, labels, parts, in_full, numbers @ ..] = standard
        else {
            unreachable!("a section has all its columns")
        };
        let (first_slot, mut ids) = (self.layout.shape_slots(), Vec::with_capacity(count));
        let (mut held, mut values) = (Vec::new(), Vec::new());
        let mut texts = TextReader::new(in_full, |all| self.layout.solver.texts.intern_all(all))?;
        self.writers.clear();
        try_in_batches(0..count, |_| {
            let (id, kind) = self.next_shape([identities, kinds], &mut held)?;
            values.clear();
            for column in &mut numbers[..kind.standard().len() - 2] {
                values.push((checked_number(column.take_near()?)?, false));
            }
            for codes in [&mut *labels, parts] {
                values.push((texts.take(codes)?, true));
            }
            ids.push(id);
            let first = self.layout.append_shape(id, kind, &values);
            let rewritten = rewritten.take_unsigned()?;
            require(rewritten >> values.len() == 0, "a shape has too many attributes")?;
            loft_solver::places(rewritten)
                .try_for_each(|index| self.rewrite(first.nth(index), values[index].0, priorities))
        })?;
        self.layout.shapes.release(held);

        let mut reader = FurtherReader::new(further, |all| self.layout.solver.texts.intern_all(all))?;
        let mut fields = rustc_hash::FxHashSet::default();
        while let Some(field) = reader.next_field(further, &ids, |it| self.lasts.checked(it))? {
            let is_standard =
                |&position: &u32| self.layout.shapes.standard(first_slot + position).contains(&field);
            let is_further = matches!(field, Field::Number(_) | Field::Text(_))
                || !reader.positions.iter().any(is_standard);
            require(is_further && fields.insert(field.clone()), "a shape has a field twice")?;
            self.layout.solver.count_filled_texts(reader.text_bytes());
            self.layout.append_column(&field, first_slot, &reader.positions, &mut reader.writes);
        }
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
