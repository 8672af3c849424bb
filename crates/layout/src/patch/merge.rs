//! Merging a patch in place. Nothing in it is trusted: bytes that break a rule give an error, and never a panic.
//!
//! The result is the state of a copy that has applied every edit and ruling that either layout has. Something that
//! only one of them holds is new if the other has not seen the edit that made it, and otherwise has been removed.

use loft_solver::RelationId;
use smallvec::SmallVec;

use super::{Base, COLUMNS, Col, Header, MAGIC};
use crate::checks::stored::{CHECK_COLUMNS, StoredChecks};
use crate::columns::Reader;
use crate::edit::{LATEST_TIME, is_name, require};
use crate::envelope::{BY_COLUMN, Stored, Unpacked};
use crate::keeps::Slot;
use crate::snapshot::SECTION_SHAPES;
use crate::snapshot::further::{self, FurtherReader, TextReader};
use crate::verdicts::EarlyEnd;
use crate::{DecodeError, Field, Id, Layout, Template, Value, WrittenBy, envelope};

struct Merger<'l, 'a> {
    layout: &'l mut Layout,
    /// The other layout, without its shapes and constraints.
    other: Layout,
    columns: &'l mut [Reader<'a>],
    writers: Vec<u64>,
    /// Each holds a use of its template.
    relations: Vec<RelationId>,
}

impl Layout {
    /// Merges a [`patch`](Layout::patch) that was made from a base which this layout has all of. It does not solve.
    ///
    /// A copy must not have forgotten a writer that was retired after that base. After an error the layout can be
    /// read, but may hold a part of the patch, and should be replaced.
    pub fn merge(&mut self, patch: &[u8]) -> Result<(), DecodeError> {
        self.forget_preparation();
        let (plain, version) = envelope::inflate(MAGIC, patch)?;
        let (header, columns, removed): (Header, _, _) = envelope::split(&plain, version, COLUMNS)?;
        let Header { base, writers, latest_time, unjudged, rejections, shapes, constraints } = header;
        let in_range =
            |table: &Base, time| table.0.iter().all(|(_, last)| last.time <= time && last.seq < 1 << 62);
        require(
            latest_time <= LATEST_TIME && in_range(&writers, latest_time) && in_range(&base, LATEST_TIME),
            "a time is out of range",
        )?;
        let (columns, sections) = columns.split_at(COLUMNS + CHECK_COLUMNS);
        let is_whole =
            version < BY_COLUMN || sections.len() == shapes.0.div_ceil(SECTION_SHAPES) * further::COLUMNS;
        require(is_whole, "the patch is cut short")?;
        let other = Layout {
            writers: writers.0.iter().copied().collect(),
            unjudged,
            rejections: rejections.into_iter().map(|it| ((it.id.writer(), it.id), it)).collect(),
            latest_time,
            ..Layout::default()
        };
        // The base may have the later side of a fork, where this layout took the earlier.
        let base_times = base.0.iter().map(|(_, last)| last.time);
        self.latest_time = base_times.fold(self.latest_time.max(latest_time), u64::max);
        self.merge_writers(&base);
        self.merge_verdicts(&other);
        self.removed.extend(removed);
        let outcome = Unpacked::new(columns).read(|columns| {
            let mut merger =
                Merger { layout: self, other, columns, writers: Vec::new(), relations: Vec::new() };
            let outcome = merger.merge(shapes, constraints, sections);
            merger.relations.into_iter().for_each(|relation| self.forms.release(&mut self.solver, relation));
            outcome
        });
        self.merge_writers(&writers);
        outcome
    }

    fn merge_writers(&mut self, table: &Base) {
        for &(writer, progress) in &table.0 {
            self.writers.update(writer, |held| {
                // After a fork the higher number may have the earlier time. Going back could let an identity be made twice.
                let time = progress.time.max(held.time);
                *held = progress.max(*held);
                held.time = time;
            });
        }
    }

    fn merge_verdicts(&mut self, other: &Self) {
        let judged_by = |layout: &Self, id| layout.has_seen(id) && !layout.is_unjudged(id);
        self.rejections.retain(|key, _| other.rejections.contains_key(key) || !judged_by(other, key.1));
        // The review after a fork may reject a constraint that this layout holds as accepted.
        let is_news = |id| !judged_by(self, id) || self.find_constraint(id).is_some();
        let unheard: Vec<_> = other.rejections.iter().filter(|(key, _)| is_news(key.1)).collect();
        self.rejections.extend(unheard.into_iter().map(|(&key, rejection)| (key, rejection.clone())));

        self.unjudged.retain(|&edit, _| !other.has_seen(edit) || other.unjudged.contains_key(&edit));
        self.retry_accepted();
        self.constraints.hidden.is_current = false;
        for (&edit, definitions) in &other.unjudged {
            if !self.has_seen(edit) {
                self.unjudged.insert(edit, definitions.clone());
                continue;
            }
            for definition in definitions {
                if let Some(ended) = &definition.ended {
                    self.note_early_end(edit.with_part(definition.part), ended.0);
                }
            }
        }
    }
}

impl<'a> Merger<'_, 'a> {
    fn column(&mut self, column: Col) -> &mut Reader<'a> {
        &mut self.columns[column as usize]
    }

    fn priority(&mut self, column: Col) -> Result<Id, DecodeError> {
        let priority = self.columns[column as usize].take_priority(&mut self.writers)?;
        require(priority.time() <= self.other.latest_time, "a priority is in the future").map(|()| priority)
    }

    fn name(&mut self) -> Result<&'a str, DecodeError> {
        let name = self.column(Col::Names).take()?;
        require(is_name(name), "an id is empty or too long").map(|()| name)
    }

    fn merge(
        &mut self,
        shapes: (usize, usize),
        constraints: (usize, usize),
        sections: &[Stored],
    ) -> Result<(), DecodeError> {
        let (held, mut theirs, mut dropped) = (self.layout.constraints_in_order(), Vec::new(), Vec::new());
        let has_reserve = self.layout.has_reserve();
        let note = |id| theirs.extend(has_reserve.then_some(id));
        for con in self.removed(held, |layout, con| layout.solver.priority(con), constraints.0, note)? {
            dropped.push(self.layout.solver.priority(con));
            self.layout.drop_constraint(con, None);
        }
        let (held, mut live) = (self.layout.shapes.in_order(), Vec::new());
        for shape in
            self.removed(held, |layout, shape| layout.shapes.id(shape), shapes.0, |id| live.push(id))?
        {
            self.layout.removed.extend([self.layout.shapes.id(shape)]);
            self.layout.delete(self.layout.shapes.id(shape));
        }
        let (mut kinds, mut fields) = (Vec::new(), Vec::new());
        (0..shapes.1).try_for_each(|_| self.merge_shape(&mut kinds, &mut fields))?;
        for (ids, columns) in live.chunks(SECTION_SHAPES).zip(sections.chunks(further::COLUMNS)) {
            Unpacked::new(columns).read(|columns| self.merge_further(ids, columns))?;
        }
        (0..constraints.1).try_for_each(|_| self.merge_constraint())?;
        let (column, other) = (&mut self.columns[Col::Gaps as usize], &self.other);
        self.layout.merge_freezes(column, |id| other.has_seen(id), |layout, id| !layout.has_seen(id))?;
        self.layout.merge_posts(column, |id| other.has_seen(id), |layout, id| !layout.has_seen(id))?;
        self.layout.apply_errata(Id::default());
        self.layout.update_pins();
        let reserve = self.layout.take_reserve(column)?;
        self.layout.take_one_value(column)?;
        self.merge_checks(&mut theirs, &mut dropped)?;
        theirs.sort();
        dropped.sort();
        self.layout.merge_reserve(
            reserve,
            |layout, id| layout.has_seen(id) && dropped.binary_search(&id).is_err(),
            |id| self.other.has_seen(id) && theirs.binary_search(&id).is_err(),
        );
        Ok(())
    }

    fn merge_further(&mut self, ids: &[Id], columns: &mut [Reader]) -> Result<(), DecodeError> {
        let intern =
            |texts: &[&str]| texts.iter().map(|text| self.layout.solver.texts.intern(text)).collect();
        let texts = TextReader::new(&mut columns[further::TEXTS], intern)?;
        let (mut reader, latest_time) = (FurtherReader::new(texts), self.other.latest_time);
        let check = |it: Id| require(it.time() <= latest_time, "a priority is in the future").map(|()| it);
        while let Some(field) = reader.next_field(columns, ids, check)? {
            for (&position, &(raw, priority)) in reader.positions.iter().zip(&reader.writes) {
                if let Some(shape) = self.layout.shapes.find(ids[position as usize]) {
                    self.layout.merge_raw(shape, &field, |_| raw, priority);
                }
            }
        }
        Ok(())
    }

    /// Those of `held` that the other layout has seen, and that are not among its next `count` identities.
    fn removed<T: Copy>(
        &mut self,
        held: Vec<T>,
        id_of: impl Fn(&Layout, T) -> Id,
        count: usize,
        mut note: impl FnMut(Id),
    ) -> Result<Vec<T>, DecodeError> {
        let (mut held, mut removed) = (held.into_iter().peekable(), Vec::new());
        for _ in 0..count {
            let live = self.priority(Col::Live)?;
            note(live);
            while let Some(next) = held.next_if(|&next| id_of(self.layout, next) <= live) {
                removed.extend((id_of(self.layout, next) < live).then_some(next));
            }
        }
        removed.extend(held);
        removed.retain(|&each| self.other.has_seen(id_of(self.layout, each)));
        Ok(removed)
    }

    fn merge_shape(&mut self, kinds: &mut Vec<&'a str>, fields: &mut Vec<Field>) -> Result<(), DecodeError> {
        let id = self.priority(Col::Ids)?;
        let mut shape = self.layout.shapes.find(id);
        let (is_new, count): (bool, usize) = self.column(Col::Flags).take()?;
        if is_new {
            let named = |kind| require(is_name(kind), "a kind is empty or too long").map(|()| kind);
            let (name, kind) = (self.name()?, *self.column(Col::Kinds).take_listed(kinds, named)?);
            let values = Field::standard(kind).iter().map(|_| self.column(Col::Values).take());
            let values: SmallVec<[Value; 8]> = values.collect::<Result<_, _>>()?;
            if shape.is_none() && !self.layout.has_seen(id) {
                shape = Some(self.layout.create_shape(id, name, kind, values.iter()));
            }
        }
        for _ in 0..count {
            let field = self.column(Col::Fields).take_listed(fields, Ok)?;
            let (has_write, has_slot): (bool, bool) = self.column(Col::Flags).take()?;
            if has_write {
                let (priority, value) = (self.priority(Col::Priorities)?, self.column(Col::Values).take()?);
                shape.into_iter().for_each(|shape| self.layout.merge_write(shape, field, &value, priority));
            }
            if has_slot {
                let slot: Slot = self.column(Col::Slots).take()?;
                require(slot.version.time() <= self.other.latest_time, "a keep is in the future")?;
                let attr = shape.and_then(|shape| self.layout.attr_or_unwritten(shape, field));
                attr.into_iter().for_each(|attr| self.layout.merge_slot(attr, &slot));
            }
        }
        Ok(())
    }

    /// Lists the other layout's checks, and those that were here and are dropped.
    fn merge_checks(&mut self, theirs: &mut Vec<Id>, dropped: &mut Vec<Id>) -> Result<(), DecodeError> {
        let layout = &mut *self.layout;
        let StoredChecks { known, described } =
            layout.read_checks(&mut self.columns[COLUMNS..], self.other.latest_time)?;
        for check in layout.checks.in_order() {
            let id = layout.checks.get(check).id;
            let is_live =
                known.binary_search(&id).is_ok() || described.binary_search_by_key(&id, |it| it.id).is_ok();
            if !is_live && self.other.has_seen(id) {
                layout.remove_check(id);
                dropped.push(id);
            }
        }
        theirs.extend(known.into_iter().chain(described.iter().map(|it| it.id)));
        for check in described {
            if !layout.has_seen(check.id) {
                layout.add_check(check);
            }
        }
        Ok(())
    }

    fn merge_constraint(&mut self) -> Result<(), DecodeError> {
        let (id, name) = (self.priority(Col::Ids)?, self.name()?);
        let Layout { forms, solver, .. } = &mut *self.layout;
        let adopt = |template: Template| {
            forms.acquire(solver, &template).map_err(|_| DecodeError::Invalid("a template does not compile"))
        };
        let relation = *self.columns[Col::Templates as usize].take_listed(&mut self.relations, adopt)?;
        let mut shapes = SmallVec::<[u32; 4]>::new();
        for _ in 0..self.layout.forms.form(relation).shapes {
            let shape = self.priority(Col::Shapes)?;
            shapes.extend(self.layout.shapes.find(shape));
        }
        let gap = self.column(Col::Gaps).take()?;
        require(loft_solver::in_range(gap), "a constant is out of range")?;
        let layout = &mut *self.layout;
        if !layout.has_seen(id)
            && layout.find_constraint(id).is_none()
            && layout.add_constraint(id, name, relation, &shapes, gap).is_none()
            && let Some(definition) = layout.unjudged_definition(id)
        {
            definition.ended = Some(Box::new((EarlyEnd::Missing, name.to_owned())));
        }
        Ok(())
    }
}
