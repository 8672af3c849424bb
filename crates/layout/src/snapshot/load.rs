//! Reading a snapshot. Nothing in it is trusted: bytes that break a rule give an error, and never a panic.

use loft_solver::{Con, ERROR, MAX_RAW, MAX_TEXT_BYTES, Solver};
use smallvec::SmallVec;

use super::{Bookkeeping, COLUMNS, Col, HAS_SLOT, MAGIC, REWRITTEN, value_column};
use crate::columns::Reader;
use crate::edit::{LATEST_TIME, is_name, require};
use crate::keeps::Slot;
use crate::unwritten::UNWRITTEN;
use crate::writers::Progress;
use crate::{DecodeError, Field, Id, Layout, Priority, Template, WrittenBy, envelope};

/// For each constraint. A snapshot that states more must have them before it is given the room.
const MOST_RESERVED_TERMS: usize = 8;

impl Layout {
    /// Reads a snapshot or checkpoint, and solves it.
    pub fn load(bytes: &[u8]) -> Result<Self, DecodeError> {
        let plain = envelope::inflate(MAGIC, bytes)?;
        let (Bookkeeping { latest_time, writers, rejections }, columns) = envelope::split(&plain, COLUMNS)?;
        let in_range = |progress: &Progress| progress.time <= latest_time && progress.seq < 1 << 62;
        require(
            latest_time <= LATEST_TIME && writers.iter().all(|entry| in_range(&entry.1)),
            "a time is out of range",
        )?;
        let mut loader = Loader { layout: Self::new(), columns, writers: Vec::new() };
        loader.layout.latest_time = latest_time;
        loader.layout.writers = writers.into_iter().collect();
        loader.layout.rejections = rejections.into_iter().map(|r| ((r.id.writer(), r.id), r)).collect();
        loader.load()?;
        require(loader.columns.iter().all(|c| c.rest.is_empty()), "bytes follow the snapshot")?;
        let mut layout = loader.layout;
        drop(plain);
        layout.activate_stored();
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
        // Each shape takes at least a byte of this column, and so does each further attribute.
        let runs = self.column(Col::Fields).rest.len().min(attributes);
        let layout = &mut self.layout;
        layout.solver.reserve_attributes(attributes, runs);
        layout.shapes.reserve(shapes, runs.saturating_sub(shapes));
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
                let flags: u8 = self.column(Col::Flags).take()?;
                let rewritten =
                    (flags & REWRITTEN != 0).then(|| self.priority(Col::Priorities)).transpose()?;
                let attr = if let Some(field) = standard.get(index) {
                    require(rewritten != Some(UNWRITTEN), "an attribute has no write")?;
                    let attr = self.layout.shapes.attr(shape, field).expect("a standard field");
                    rewritten.into_iter().for_each(|at| self.layout.solver.write(attr, values[index], at));
                    attr
                } else {
                    let allowed =
                        |field: Field| require(field.can_be_added(), "a field is reserved").map(|()| field);
                    let field = self.column(Col::Fields).take_listed(&mut fields, allowed)?;
                    require(self.layout.shapes.attr(shape, field).is_none(), "a shape has a field twice")?;
                    let raw = self.value(index, field)?;
                    self.layout.add_further(shape, field, raw, rewritten.unwrap_or(id))
                };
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
        let mut forms_used = Vec::with_capacity(count);
        let Layout { forms, solver, .. } = &mut self.layout;
        for _ in 0..count {
            let adopt = |template: Template| forms.acquire(solver, &template).map_err(|_| unfit.clone());
            forms_used.push(*self.columns[Col::Templates as usize].take_listed(&mut relations, adopt)?);
        }
        let terms: usize = forms_used.iter().map(|&relation| forms.form(relation).terms.len()).sum();
        solver.reserve_constraints(count, terms.min(MOST_RESERVED_TERMS * count));
        for relation in forms_used {
            let (id, name) = self.identity(&mut last)?;
            let mut shapes = SmallVec::<[u32; 4]>::new();
            for _ in 0..self.layout.forms.form(relation).shapes {
                let place = self.column(Col::Shapes).take_near()?;
                require((0..shape_count as i64).contains(&place), "a constraint names no shape")?;
                shapes.push(place as u32);
            }
            let gap = self.column(Col::Gaps).take()?;
            require(loft_solver::in_range(gap), "a constant is out of range")?;
            let con =
                self.layout.store_constraint(Solver::store_constraint, id, name, relation, &shapes, gap);
            con.ok_or_else(|| unfit.clone())?;
        }
        relations
            .into_iter()
            .for_each(|relation| self.layout.forms.release(&mut self.layout.solver, relation));
        Ok(())
    }
}
