//! Snapshots and digests. Both come from one canonical encoding, so copies with equal state give equal bytes.
//!
//! A snapshot is `LOFT`, a version byte, a byte that says whether the rest is a zlib stream, the bookkeeping and
//! the columns. Solved
//! values are not stored: loading solves. A digest covers the columns and the solved values.

use std::io::{Read, Write};

use loft_solver::{Con, ERROR, MAX_RAW, MAX_TEXT_BYTES};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::columns::{Column, Dictionary, Reader};
use crate::edit::{LATEST_TIME, is_name, require};
use crate::keeps::Slot;
use crate::writers::Progress;
use crate::{DecodeError, Field, Id, Layout, Priority, Rejection, Template, Writer, WrittenBy};

/// The format of snapshots and checkpoints that this release writes.
pub const SNAPSHOT_VERSION: u8 = 1;
const MAGIC: &[u8] = b"LOFT";

/// The most that a snapshot may inflate to: over fifty times a layout of 250,000 shapes.
const MAX_INFLATED_BYTES: u64 = 2 << 30;
/// Setting up the compressor costs more than it can save on less than this.
const COMPRESS_FROM_BYTES: usize = 16 << 10;

/// What differs between copies that show the same layout, or may, and so stays out of the digest.
#[derive(Serialize, Deserialize)]
struct Bookkeeping {
    latest_time: u64,
    writers: Vec<(Writer, Progress)>,
    rejections: Vec<Rejection>,
}

/// The columns, in stored order.
#[derive(Clone, Copy)]
enum Col {
    Counts,
    Ids,
    Names,
    Kinds,
    Fields,
    /// For each attribute, the flags below.
    Flags,
    Priorities,
    Slots,
    Templates,
    Shapes,
    Gaps,
    /// The first of the value columns: one for each place among a shape's attributes, the last taking all the rest.
    Values,
}

const VALUE_COLUMNS: usize = 10;
const COLUMNS: usize = Col::Values as usize + 2 * VALUE_COLUMNS;

/// The attribute has been written since its shape was made.
const REWRITTEN: u8 = 1;
const HAS_SLOT: u8 = 2;

fn value_column(index: usize, text: bool) -> usize {
    Col::Values as usize + 2 * index.min(VALUE_COLUMNS - 1) + usize::from(text)
}

fn created_at(shape: Id, index: usize) -> Priority {
    shape.with_part(shape.part() + index as u32)
}

impl Layout {
    /// The whole state, for a copy to [`load`](Layout::load). Retired writers are left out.
    pub fn snapshot(&self) -> Vec<u8> {
        self.pack(|progress| !progress.retired)
    }

    /// The whole state, for a server to load or merge.
    pub fn checkpoint(&self) -> Vec<u8> {
        self.pack(|_| true)
    }

    /// A BLAKE3 hash of the shapes, writes, keeps, constraints, pending definitions and solved values.
    pub fn digest(&self) -> [u8; 32] {
        let shapes = self.shapes.in_order();
        let mut solved = Column::default();
        for (field, attr) in shapes.iter().flat_map(|&shape| self.shapes.attrs(shape)) {
            self.put_value(&mut solved, field, self.solver.value(attr));
        }
        let mut hasher = blake3::Hasher::new();
        for column in self.columns(&shapes).iter().chain([&solved]) {
            hasher.update(&(column.bytes.len() as u64).to_le_bytes()).update(&column.bytes);
        }
        hasher.finalize().into()
    }

    fn pack(&self, listed: impl Fn(&Progress) -> bool) -> Vec<u8> {
        let mut writers: Vec<_> =
            self.writers.iter().filter(|entry| listed(entry.1)).map(|(&w, &p)| (w, p)).collect();
        writers.sort_unstable();
        let rejections = self.rejections.values().cloned().collect();
        let mut plain = Column::default();
        plain.put(&Bookkeeping { latest_time: self.latest_time, writers, rejections });
        for column in self.columns(&self.shapes.in_order()) {
            plain.put(&column.bytes.len());
            plain.bytes.extend(column.bytes);
        }
        let compress = plain.bytes.len() >= COMPRESS_FROM_BYTES;
        let header = [MAGIC, &[SNAPSHOT_VERSION, compress.into()]].concat();
        if !compress {
            return [header, plain.bytes].concat();
        }
        let mut encoder = flate2::write::ZlibEncoder::new(header, flate2::Compression::new(2));
        encoder.write_all(&plain.bytes).and_then(|()| encoder.finish()).expect("a vector takes any bytes")
    }

    fn put_value(&self, column: &mut Column, field: &Field, raw: i64) {
        if field.is_text() { column.put(&self.solver.texts.get(raw)) } else { column.put_near(raw) }
    }

    fn columns(&self, shapes: &[u32]) -> [Column; COLUMNS] {
        let mut out: [Column; COLUMNS] = std::array::from_fn(|_| Column::default());
        let constraints = self.constraints_in_order();
        let (mut writers, mut kinds, mut fields) = (Dictionary::new(), Dictionary::new(), Dictionary::new());
        out[Col::Counts as usize].put(&(shapes.len(), constraints.len(), &self.unjudged));

        let mut position = vec![0; shapes.iter().max().map_or(0, |&slot| slot as usize + 1)];
        for (place, &shape) in shapes.iter().enumerate() {
            position[shape as usize] = place as i64;
            let (id, kind) = (self.shapes.id(shape), self.shapes.kind(shape));
            out[Col::Ids as usize].put_priority(id, &mut writers);
            out[Col::Names as usize].put(self.shapes.given_name(shape));
            kinds.put(&mut out[Col::Kinds as usize], kind, kind);
            let standard = Field::standard(kind).len();
            out[Col::Fields as usize].put(&(self.shapes.attrs(shape).count() - standard));
            for (index, (field, attr)) in self.shapes.attrs(shape).enumerate() {
                if index >= standard {
                    fields.put(&mut out[Col::Fields as usize], field, field);
                }
                let ((raw, priority), slot) = (self.solver.written(attr), self.slot(attr));
                self.put_value(&mut out[value_column(index, field.is_text())], field, raw);
                let rewritten = index >= standard || priority != created_at(id, index);
                out[Col::Flags as usize]
                    .put(&(u8::from(rewritten) * REWRITTEN + u8::from(slot.is_some()) * HAS_SLOT));
                if rewritten {
                    out[Col::Priorities as usize].put_priority(priority, &mut writers);
                }
                slot.into_iter().for_each(|slot| out[Col::Slots as usize].put(&slot));
            }
        }

        let mut templates = Dictionary::new();
        for con in constraints {
            let (relation, gap) = self.solver.equation(con);
            out[Col::Ids as usize].put_priority(self.solver.priority(con), &mut writers);
            out[Col::Names as usize].put(self.constraints.given_name(con.0));
            templates.put(&mut out[Col::Templates as usize], relation, &**self.forms.template(relation));
            self.shapes_of(con)
                .for_each(|shape| out[Col::Shapes as usize].put_near(position[shape as usize]));
            out[Col::Gaps as usize].put(&gap);
        }
        out
    }

    /// Reads a snapshot or checkpoint, and solves it.
    pub fn load(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut inflated = Vec::new();
        let plain = match bytes.strip_prefix(MAGIC) {
            Some([SNAPSHOT_VERSION, 0, plain @ ..]) => plain,
            Some([SNAPSHOT_VERSION, 1, packed @ ..]) => {
                let read = flate2::read::ZlibDecoder::new(packed)
                    .take(MAX_INFLATED_BYTES)
                    .read_to_end(&mut inflated);
                require(read.is_ok(), "the snapshot's compressed data is damaged").map(|()| &inflated)?
            }
            Some(&[version, ..]) if version != SNAPSHOT_VERSION => return Err(DecodeError::Version(version)),
            _ => return Err(DecodeError::Invalid("this is not a Loft snapshot")),
        };
        let mut whole = Reader::new(plain);
        let Bookkeeping { latest_time, writers, rejections } = whole.take()?;
        let in_range = |progress: &Progress| progress.time <= latest_time && progress.seq < 1 << 62;
        require(
            latest_time <= LATEST_TIME && writers.iter().all(|entry| in_range(&entry.1)),
            "a time is out of range",
        )?;
        let mut loader = Loader { layout: Self::new(), columns: Vec::new(), writers: Vec::new() };
        for _ in 0..COLUMNS {
            loader.columns.push(Reader::new(whole.take()?));
        }
        loader.layout.latest_time = latest_time;
        loader.layout.writers = writers.into_iter().collect();
        loader.layout.rejections = rejections.into_iter().map(|r| ((r.id.writer(), r.id), r)).collect();
        loader.load()?;
        require(
            whole.rest.is_empty() && loader.columns.iter().all(|c| c.rest.is_empty()),
            "bytes follow the snapshot",
        )?;
        let mut layout = loader.layout;
        drop(inflated);
        layout.solve();
        Ok(layout)
    }
}

struct Loader<'a> {
    layout: Layout,
    columns: Vec<Reader<'a>>,
    writers: Vec<u64>,
}

impl<'a> Loader<'a> {
    fn column(&mut self, column: Col) -> &mut Reader<'a> {
        &mut self.columns[column as usize]
    }

    fn priority(&mut self, column: Col) -> Result<Priority, DecodeError> {
        let priority = self.columns[column as usize].take_priority(&mut self.writers)?;
        require(priority.time() <= self.layout.latest_time, "a priority is in the future").map(|()| priority)
    }

    /// The next identity, which must be after `last`, and its id.
    fn identity(&mut self, last: &mut Id) -> Result<(Id, &'a str), DecodeError> {
        let (id, name) = (self.priority(Col::Ids)?, self.column(Col::Names).take()?);
        require(
            std::mem::replace(last, id) < id && is_name(name),
            "an identity is out of order, or its id too long",
        )?;
        Ok((id, name))
    }

    fn value(&mut self, index: usize, field: &Field) -> Result<i64, DecodeError> {
        let column = &mut self.columns[value_column(index, field.is_text())];
        if !field.is_text() {
            let raw = column.take_near()?;
            return require(raw == ERROR || raw.abs() <= MAX_RAW, "a number is out of range").map(|()| raw);
        }
        let text: Option<&str> = column.take()?;
        require(text.is_none_or(|text| text.len() <= MAX_TEXT_BYTES), "a text is too long")?;
        Ok(text.map_or(ERROR, |text| self.layout.solver.texts.intern(text)))
    }

    fn load(&mut self) -> Result<(), DecodeError> {
        let (shapes, constraints): (usize, usize);
        (shapes, constraints, self.layout.unjudged) = self.column(Col::Counts).take()?;
        require(
            shapes.saturating_add(constraints) <= self.column(Col::Names).rest.len() / 2,
            "a count is too high",
        )?;
        let attributes = self.column(Col::Flags).rest.len();
        let layout = &mut self.layout;
        layout.solver.reserve(attributes, constraints);
        layout.solver.defer_planning();
        layout.shapes.reserve(shapes);
        layout.constraints.reserve(constraints, |slot| layout.solver.priority(Con(slot)));
        self.load_shapes(shapes)?;
        self.load_constraints(constraints, shapes)
    }

    fn load_shapes(&mut self, count: usize) -> Result<(), DecodeError> {
        let (mut last, mut kinds, mut fields) = (Id::default(), Vec::<&str>::new(), Vec::<Field>::new());
        for _ in 0..count {
            let (id, name) = self.identity(&mut last)?;
            let named = |kind| require(is_name(kind), "a kind is empty or too long").map(|()| kind);
            let kind = *self.column(Col::Kinds).take_listed(&mut kinds, named)?;
            let standard = Field::standard(kind);
            let values = standard.iter().enumerate().map(|(index, field)| self.value(index, field));
            let values: SmallVec<[i64; 8]> = values.collect::<Result<_, _>>()?;
            let shape = self.layout.add_shape(id, name, kind, values.iter().copied());
            let further: usize = self.column(Col::Fields).take()?;
            for index in 0..standard.len().saturating_add(further) {
                let (attr, raw) = if let Some(field) = standard.get(index) {
                    (self.layout.shapes.attr(shape, field).expect("a standard field"), values[index])
                } else {
                    let allowed =
                        |field: Field| require(field.can_be_added(), "a field is reserved").map(|()| field);
                    let field = self.column(Col::Fields).take_listed(&mut fields, allowed)?;
                    require(self.layout.shapes.attr(shape, field).is_none(), "a shape has a field twice")?;
                    let raw = self.value(index, field)?;
                    (self.layout.add_further(shape, field, raw, id), raw)
                };
                let flags: u8 = self.column(Col::Flags).take()?;
                if flags & REWRITTEN != 0 {
                    let priority = self.priority(Col::Priorities)?;
                    self.layout.solver.write(attr, raw, priority);
                }
                if flags & HAS_SLOT != 0 {
                    let slot: Slot = self.column(Col::Slots).take()?;
                    self.layout.set_slot(attr, Some(&slot));
                }
            }
        }
        Ok(())
    }

    /// Shapes were added to an empty layout in order, so a shape's place in the snapshot is its slot.
    fn load_constraints(&mut self, count: usize, shape_count: usize) -> Result<(), DecodeError> {
        let (mut last, mut relations) = (Id::default(), Vec::new());
        let unfit = DecodeError::Invalid("a constraint does not match its template or shapes");
        for _ in 0..count {
            let (id, name) = self.identity(&mut last)?;
            let Layout { forms, solver, .. } = &mut self.layout;
            let adopt = |template: Template| forms.acquire(solver, &template).map_err(|_| unfit.clone());
            let relation = *self.columns[Col::Templates as usize].take_listed(&mut relations, adopt)?;
            let mut shapes = SmallVec::<[u32; 4]>::new();
            for _ in 0..self.layout.forms.form(relation).shapes {
                let place = self.column(Col::Shapes).take_near()?;
                require((0..shape_count as i64).contains(&place), "a constraint names no shape")?;
                shapes.push(place as u32);
            }
            let gap = self.column(Col::Gaps).take()?;
            require(loft_solver::in_range(gap), "a constant is out of range")?;
            self.layout.add_constraint(id, name, relation, &shapes, gap).ok_or_else(|| unfit.clone())?;
        }
        relations
            .into_iter()
            .for_each(|relation| self.layout.forms.release(&mut self.layout.solver, relation));
        Ok(())
    }
}
