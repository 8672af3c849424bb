//! Reading a snapshot. Nothing in it is trusted: bytes that break a rule give an error, and never a panic.
//!
//! Ids and texts are read first, a column at a time, so that their hash tables stay in the cache while they fill.

use loft_solver::{
    Attr, Con, ERROR, MAX_HANDLES, MAX_RAW, MAX_STAMPS, MAX_TEXT_BYTES, Texts, try_in_batches,
};
use rustc_hash::FxHashMap;

use super::{Bookkeeping, COLUMNS, Col, HAS_SLOT, MAGIC, REWRITTEN, VALUE_COLUMNS, value_column};
use crate::columns::Reader;
use crate::edit::{LATEST_TIME, is_name, require};
use crate::envelope::TOO_LARGE;
use crate::keeps::Slot;
use crate::registry::Registry;
use crate::shapes::append::{HeldField, HeldKind};
use crate::unwritten::FIRST_WRITTEN;
use crate::writers::Progress;
use crate::{DecodeError, Field, Id, Layout, Priority, Template, Writer, WrittenBy, envelope};

/// For each constraint. A snapshot that states more must have them before it is given the room.
const MOST_RESERVED_TERMS: usize = 8;

impl Layout {
    /// Reads a snapshot or checkpoint, and solves it.
    pub fn load(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (plain, version) = envelope::inflate(MAGIC, bytes)?;
        let (Bookkeeping { latest_time, writers, rejections }, columns, removed) =
            envelope::split(&plain, version, COLUMNS)?;
        let in_range = |progress: &Progress| progress.time <= latest_time && progress.seq < 1 << 62;
        require(
            latest_time <= LATEST_TIME && writers.iter().all(|entry| in_range(&entry.1)),
            "a time is out of range",
        )?;
        let mut loader = Loader {
            layout: Self::new(),
            columns,
            writers: Vec::new(),
            texts: Vec::new(),
            lasts: Lasts::default(),
        };
        loader.layout.latest_time = latest_time;
        loader.layout.writers = writers.into_iter().collect();
        loader.layout.rejections = rejections.into_iter().map(|r| ((r.id.writer(), r.id), r)).collect();
        loader.layout.removed.extend(removed);
        loader.load()?;
        let mut layout = loader.finish()?;
        drop(plain);
        layout.activate_stored();
        layout.solve();
        Ok(layout)
    }
}

fn text(bytes: &[u8]) -> Result<&str, DecodeError> {
    str::from_utf8(bytes).map_err(|_| postcard::Error::DeserializeBadUtf8.into())
}

fn load_names<const HASH_ALL: bool>(
    column: &mut Reader,
    count: usize,
    registry: &mut Registry<HASH_ALL>,
) -> Result<(), DecodeError> {
    try_in_batches(0..count as u32, |slot| {
        let name = text(column.take_bytes()?)?;
        require(is_name(name), "an id is empty or too long")?;
        registry.insert_name(slot, name);
        Ok(())
    })
}

#[inline]
fn take_text<'a>(column: &mut Reader<'a>) -> Result<Option<&'a [u8]>, DecodeError> {
    match column.take_unsigned()? {
        0 => Ok(None),
        1 => column.take_bytes().map(Some),
        _ => Err(postcard::Error::DeserializeBadOption.into()),
    }
}

/// The raw values of a whole column of texts, of which there may be `most`.
fn load_texts(column: &mut Reader, most: usize, texts: &mut Texts) -> Result<Vec<i64>, DecodeError> {
    let (mut values, mut last) = (Vec::new(), (&[][..], 0));
    let entries = std::iter::from_fn(|| (!column.rest.is_empty()).then(|| take_text(column)));
    try_in_batches(entries, |bytes| {
        let bytes = bytes?;
        require(values.len() < most, "there are more texts than attributes")?;
        if let Some(bytes) = bytes.filter(|&bytes| !bytes.is_empty() && bytes != last.0) {
            require(bytes.len() <= MAX_TEXT_BYTES, "a text is too long")?;
            last = (bytes, texts.intern(text(bytes)?));
        }
        values.push(bytes.map_or(ERROR, |bytes| if bytes.is_empty() { 0 } else { last.1 }));
        Ok::<_, DecodeError>(())
    })?;
    Ok(values)
}

/// The time of each writer's last edit of which the snapshot holds something.
#[derive(Default)]
struct Lasts {
    times: FxHashMap<Writer, u64>,
    edit: Priority,
}

impl Lasts {
    #[inline]
    fn note(&mut self, priority: Priority) {
        if std::mem::replace(&mut self.edit, priority.with_part(0)) != self.edit {
            let time = self.times.entry(priority.writer()).or_default();
            *time = priority.time().max(*time);
        }
    }
}

struct Loader<'a> {
    lasts: Lasts,
    layout: Layout,
    columns: Vec<Reader<'a>>,
    writers: Vec<u64>,
    /// What is left of each column of texts.
    texts: Vec<std::vec::IntoIter<i64>>,
}

impl<'a> Loader<'a> {
    #[inline]
    fn column(&mut self, column: Col) -> &mut Reader<'a> {
        &mut self.columns[column as usize]
    }

    #[inline(always)]
    fn priority(&mut self, column: Col) -> Result<Priority, DecodeError> {
        let priority = self.columns[column as usize].take_priority(&mut self.writers)?;
        self.lasts.note(priority);
        require(priority.time() <= self.layout.latest_time, "a priority is in the future").map(|()| priority)
    }

    /// The next identity, which must be after `last`.
    #[inline(always)]
    fn identity(&mut self, last: &mut Id) -> Result<Id, DecodeError> {
        let id = self.priority(Col::Ids)?;
        require(std::mem::replace(last, id) < id, "an identity is out of order").map(|()| id)
    }

    #[inline(always)]
    fn value(&mut self, index: usize, is_text: bool) -> Result<i64, DecodeError> {
        if is_text {
            let raw = self.texts[index.min(VALUE_COLUMNS - 1)].next();
            return raw.ok_or(DecodeError::Invalid("a text is missing"));
        }
        let raw = self.columns[value_column(index, false)].take_near()?;
        require(raw == ERROR || raw.abs() <= MAX_RAW, "a number is out of range").map(|()| raw)
    }

    fn finish(mut self) -> Result<Layout, DecodeError> {
        let Layout { checks, rejections, writers, forgotten, .. } = &mut self.layout;
        let checks = checks.in_order().into_iter().map(|check| checks.get(check).id);
        let ids = checks.chain(rejections.keys().map(|key| key.1));
        ids.for_each(|id| self.lasts.note(id));
        forgotten.extend(self.lasts.times.into_iter().filter(|(writer, _)| !writers.contains_key(writer)));
        let is_read = self.columns.iter().all(|column| column.rest.is_empty());
        require(is_read, "bytes follow the snapshot").map(|()| self.layout)
    }

    fn load(&mut self) -> Result<(), DecodeError> {
        let (shapes, constraints): (usize, usize);
        (shapes, constraints, self.layout.unjudged) = self.column(Col::Counts).take()?;
        require(
            shapes.saturating_add(constraints) <= self.column(Col::Names).rest.len() / 2,
            "a count is too high",
        )?;
        let attributes = self.column(Col::Flags).rest.len();
        // Each shape takes at least a byte of this column, and so does each further attribute.
        let runs = self.column(Col::Fields).rest.len().min(attributes);
        require(runs.max(constraints) < MAX_STAMPS && attributes < MAX_HANDLES, TOO_LARGE)?;
        let layout = &mut self.layout;
        layout.solver.reserve_attributes(attributes.min(shapes * 7), shapes);
        layout.shapes.reserve(shapes);
        layout.constraints.reserve(constraints, |slot| layout.solver.priority(Con(slot)));
        let names = &mut self.columns[Col::Names as usize];
        load_names(names, shapes, &mut layout.shapes.registry)?;
        load_names(names, constraints, &mut layout.constraints)?;
        for index in 0..VALUE_COLUMNS {
            let most = attributes - self.texts.iter().map(ExactSizeIterator::len).sum::<usize>();
            let column = &mut self.columns[value_column(index, true)];
            self.texts.push(load_texts(column, most, &mut layout.solver.texts)?.into_iter());
        }
        self.load_shapes(shapes)?;
        require(self.texts.drain(..).all(|left| left.len() == 0), "bytes follow the snapshot")?;
        self.load_constraints(constraints, shapes, attributes)?;
        let checks = self.layout.read_checks(&mut self.columns[COLUMNS..], self.layout.latest_time)?;
        let fit = checks.known.is_empty() && checks.described.into_iter().all(|it| self.layout.add_check(it));
        require(fit, "a check does not match its shapes")
    }

    fn load_shapes(&mut self, count: usize) -> Result<(), DecodeError> {
        let (mut last, mut kinds, mut fields) = (Id::default(), Vec::new(), Vec::new());
        let mut values = Vec::new();
        try_in_batches(0..count, |_| {
            let id = self.identity(&mut last)?;
            let shapes = &mut self.layout.shapes;
            let hold =
                |kind| require(is_name(kind), "a kind is empty or too long").map(|()| shapes.hold_kind(kind));
            let kind = self.columns[Col::Kinds as usize].take_listed(&mut kinds, hold)?;
            values.clear();
            for (index, is_text) in kind.standard().iter().map(Field::is_text).enumerate() {
                values.push((self.value(index, is_text)?, is_text));
            }
            let first = self.layout.append_shape(id, kind, &values);
            for (index, &(raw, _)) in values.iter().enumerate() {
                let flags = self.column(Col::Flags).take_unsigned()? as u8;
                if flags & REWRITTEN != 0 {
                    let priority = self.priority(Col::Priorities)?;
                    require(priority >= FIRST_WRITTEN, "an attribute has no write")?;
                    self.layout.solver.write(first.nth(index), raw, priority);
                }
                if flags & HAS_SLOT != 0 {
                    self.load_slot(first.nth(index))?;
                }
            }
            self.load_further(id, kind, &mut fields)
        })?;
        self.layout.shapes.release(kinds, fields);
        Ok(())
    }

    #[inline]
    fn load_further(
        &mut self,
        shape: Id,
        kind: &HeldKind,
        fields: &mut Vec<HeldField>,
    ) -> Result<(), DecodeError> {
        let (standard, mut last) = (kind.standard().len(), None::<usize>);
        for index in standard..standard.saturating_add(self.column(Col::Fields).take_count()?) {
            let shapes = &mut self.layout.shapes;
            let hold = |field: Field| {
                require(field.can_be_added(), "a field is reserved").map(|()| shapes.hold_field(field))
            };
            let place = self.columns[Col::Fields as usize].take_place(fields, hold)?;
            let field = &fields[place].field;
            let in_order = last.replace(place).is_none_or(|last| fields[last].field < *field);
            require(in_order && !kind.has(field), "a shape has a field twice, or out of order")?;
            let (raw, flags) =
                (self.value(index, field.is_text())?, self.column(Col::Flags).take_unsigned()? as u8);
            let priority = if flags & REWRITTEN != 0 { self.priority(Col::Priorities)? } else { shape };
            let attr = self.layout.append_further(&fields[place], raw, priority);
            if flags & HAS_SLOT != 0 {
                self.load_slot(attr)?;
            }
        }
        Ok(())
    }

    fn load_slot(&mut self, attr: Attr) -> Result<(), DecodeError> {
        let slot: Slot = self.column(Col::Slots).take()?;
        self.lasts.note(slot.version);
        slot.keep.iter().for_each(|(rank, _)| self.lasts.note(rank.lift));
        self.layout.set_slot(attr, Some(&slot));
        Ok(())
    }

    /// Shapes were added to an empty layout in order, so a shape's place in the snapshot is its slot.
    fn load_constraints(
        &mut self,
        count: usize,
        shape_count: usize,
        attributes: usize,
    ) -> Result<(), DecodeError> {
        let (mut last, mut relations) = (Id::default(), Vec::new());
        let unfit = DecodeError::Invalid("a constraint does not match its template or shapes");
        let (mut forms_used, mut terms) = (Vec::with_capacity(count), 0);
        // Each term takes a handle, and may add an unwritten attribute.
        let mut handles = attributes;
        let Layout { forms, solver, .. } = &mut self.layout;
        try_in_batches(0..count, |_| {
            let adopt = |template: Template| forms.acquire(solver, &template).map_err(|_| unfit.clone());
            let relation = *self.columns[Col::Templates as usize].take_listed(&mut relations, adopt)?;
            let named = forms.form(relation).terms.len();
            (terms, handles) = (terms + named.min(MOST_RESERVED_TERMS), handles + named);
            forms_used.push(relation);
            require(handles < MAX_HANDLES, TOO_LARGE)
        })?;
        solver.reserve_constraints(count, terms);
        let (mut shapes, mut attrs) = (Vec::new(), Vec::new());
        try_in_batches(forms_used.into_iter(), |relation| {
            let id = self.identity(&mut last)?;
            shapes.clear();
            for _ in 0..self.layout.forms.form(relation).shapes {
                let place = self.column(Col::Shapes).take_near()?;
                require((0..shape_count as i64).contains(&place), "a constraint names no shape")?;
                shapes.push(place as u32);
            }
            let gap = self.column(Col::Gaps).take_signed()?;
            require(loft_solver::in_range(gap), "a constant is out of range")?;
            let gap = self.layout.bind(relation, &shapes, gap, &mut attrs).ok_or_else(|| unfit.clone())?;
            let con = self.layout.solver.store_constraint(id, relation, gap, &attrs);
            self.layout.register(con);
            Ok::<_, DecodeError>(())
        })?;
        relations
            .into_iter()
            .for_each(|relation| self.layout.forms.release(&mut self.layout.solver, relation));
        Ok(())
    }
}
