//! What reading a snapshot takes, whatever its version.

use loft_solver::{Attr, MAX_HANDLES, MAX_STAMPS, try_in_batches};
use rustc_hash::FxHashMap;

use super::{Bookkeeping, Counts};
use crate::columns::Reader;
use crate::edit::{LATEST_TIME, is_name, require};
use crate::envelope::TOO_LARGE;
use crate::keeps::Slot;
use crate::registry::Names;
use crate::shapes::append::HeldKind;
use crate::unwritten::FIRST_WRITTEN;
use crate::writers::Progress;
use crate::{DecodeError, Id, Layout, Priority, Size, Template, Writer, WrittenBy};

/// For each constraint. A snapshot that states more must have them before it is given the room.
const MOST_RESERVED_TERMS: usize = 8;
const MOST_STANDARD: usize = 7;
/// About what a further attribute takes, and a shape or constraint, beyond the arrays that are reserved.
const ATTRIBUTE_BYTES: usize = 6;
const ITEM_BYTES: usize = 48;

/// Reads the ids for some slots.
pub(super) fn load_names(
    column: &mut Reader,
    slots: std::ops::Range<usize>,
    names: &mut Names,
) -> Result<(), DecodeError> {
    try_in_batches(slots, |slot| {
        let name = column.take_str()?;
        require(is_name(name), "an id is empty or too long").map(|()| names.insert(slot as u32, name))
    })
}

/// The time of each writer's last edit of which the snapshot holds something.
#[derive(Clone, Default)]
pub(super) struct Lasts {
    times: FxHashMap<Writer, u64>,
    edit: Priority,
    latest_time: u64,
}

impl Lasts {
    #[inline]
    fn note(&mut self, priority: Priority) {
        if std::mem::replace(&mut self.edit, priority.with_part(0)) != self.edit {
            let time = self.times.entry(priority.writer()).or_default();
            *time = priority.time().max(*time);
        }
    }

    pub fn join(&mut self, other: Self) {
        other.times.into_iter().for_each(|(writer, time)| self.note(Priority::new(time, writer.get(), 0)));
    }

    #[inline(always)]
    pub fn checked(&mut self, priority: Priority) -> Result<Priority, DecodeError> {
        self.note(priority);
        require(priority.time() <= self.latest_time, "a priority is in the future").map(|()| priority)
    }
}

/// A layout that is being filled: first with shapes, in order, so that a shape's place in the snapshot is its slot.
#[derive(Default)]
pub(super) struct Loader {
    pub layout: Layout,
    pub lasts: Lasts,
    /// Those that the present columns have stated.
    pub writers: Vec<u64>,
    last_shape: Id,
    last_constraint: Id,
    pub terms: usize,
}

impl Loader {
    pub fn new(
        Bookkeeping { latest_time, writers, rejections }: Bookkeeping,
        removed: Vec<Id>,
    ) -> Result<Self, DecodeError> {
        let in_range = |progress: &Progress| progress.time <= latest_time && progress.seq < 1 << 62;
        require(
            latest_time <= LATEST_TIME && writers.iter().all(|entry| in_range(&entry.1)),
            "a time is out of range",
        )?;
        let mut loader = Self::default();
        (loader.layout.latest_time, loader.lasts.latest_time) = (latest_time, latest_time);
        loader.layout.writers = writers.into();
        loader.layout.rejections = rejections.into_iter().map(|r| ((r.id.writer(), r.id), r)).collect();
        loader.layout.removed.extend(removed);
        Ok(loader)
    }

    /// Makes room, unless the layout is too large for this program, or for the bytes that its ids take.
    pub fn reserve(&mut self, counts: Counts, name_bytes: usize) -> Result<(), DecodeError> {
        let Counts { shapes, further, constraints, terms, further_terms } = counts;
        require(shapes.saturating_add(constraints) <= name_bytes / 2, "a count is too high")?;
        Size { shapes, attributes: further, constraints, ..Size::default() }.check_opening()?;
        require(shapes.max(constraints) < MAX_STAMPS && terms < MAX_HANDLES, TOO_LARGE)?;
        let terms = terms.min(constraints * MOST_RESERVED_TERMS);
        let (layout, named) = (&mut self.layout, further_terms.min(further).min(terms));
        layout.solver.reserve_attributes(shapes * MOST_STANDARD + named, shapes + named);
        layout.solver.reserve_constraints(constraints, terms);
        layout.shapes.reserve(shapes);
        layout.constraints.reserve(constraints, |slot| layout.solver.priority(loft_solver::Con(slot)));
        if cfg!(target_family = "wasm") {
            // Its memory grows 64 KiB at a time, and each time the browser collects garbage. This grows it at once.
            let mut room = Vec::<u8>::new();
            _ = room.try_reserve(further * ATTRIBUTE_BYTES + (shapes + constraints) * ITEM_BYTES);
            std::hint::black_box(room);
        }
        Ok(())
    }

    #[inline(always)]
    pub fn priority(&mut self, column: &mut Reader) -> Result<Priority, DecodeError> {
        self.lasts.checked(column.take_priority(&mut self.writers)?)
    }

    /// The next shape's identity and kind.
    #[inline(always)]
    pub fn next_shape<'k>(
        &mut self,
        [ids, kinds]: [&mut Reader; 2],
        held: &'k mut Vec<HeldKind>,
    ) -> Result<(Id, &'k HeldKind), DecodeError> {
        let id = self.priority(ids)?;
        require(std::mem::replace(&mut self.last_shape, id) < id, "an identity is out of order")?;
        let shapes = &mut self.layout.shapes;
        let hold =
            |kind| require(is_name(kind), "a kind is empty or too long").map(|()| shapes.hold_kind(kind));
        Ok((id, kinds.take_listed(held, hold)?))
    }

    /// Gives a standard attribute's write a later priority.
    pub fn rewrite(&mut self, attr: Attr, raw: i64, priority: Priority) -> Result<(), DecodeError> {
        require(priority >= FIRST_WRITTEN, "an attribute has no write")?;
        self.layout.solver.store_write(attr, raw, priority);
        Ok(())
    }

    pub fn set_slot(&mut self, attr: Attr, slot: &Slot) -> Result<(), DecodeError> {
        self.lasts.note(slot.version);
        slot.keep.iter().for_each(|(rank, _)| self.lasts.note(rank.lift));
        self.check_room().map(|()| self.layout.set_slot(attr, Some(slot)))
    }

    /// Each term takes a handle, and it or a keep may move an attribute to a cell.
    #[inline]
    fn check_room(&self) -> Result<(), DecodeError> {
        require(self.terms < MAX_HANDLES && self.layout.solver.has_room_for_cells(), TOO_LARGE)
    }

    pub fn load_constraints(
        &mut self,
        count: usize,
        [ids, templates, places, gaps]: [&mut Reader; 4],
    ) -> Result<(), DecodeError> {
        const UNFIT: DecodeError = DecodeError::Invalid("a constraint does not match its template or shapes");
        let (mut relations, mut shapes, mut attrs) = (Vec::new(), Vec::new(), Vec::new());
        let shape_count = self.layout.shapes.len() as i64;
        try_in_batches(0..count, |_| {
            let id = self.priority(ids)?;
            require(std::mem::replace(&mut self.last_constraint, id) < id, "an identity is out of order")?;
            let Layout { forms, solver, .. } = &mut self.layout;
            let adopt = |template: Template| forms.acquire(solver, &template).map_err(|_| UNFIT);
            let relation = *templates.take_listed(&mut relations, adopt)?;
            let form = forms.form(relation);
            self.terms += form.terms.len();
            shapes.clear();
            for _ in 0..form.shapes {
                let place = places.take_near()?;
                require((0..shape_count).contains(&place), "a constraint names no shape")?;
                shapes.push(place as u32);
            }
            self.check_room()?;
            let gap = gaps.take_signed()?;
            require(loft_solver::in_range(gap), "a constant is out of range")?;
            let Some(gap) = self.layout.bind(relation, &shapes, gap, &mut attrs) else { return Err(UNFIT) };
            let con = self.layout.solver.store_constraint(id, relation, gap, &attrs);
            self.layout.register(con);
            Ok(())
        })?;
        relations
            .into_iter()
            .for_each(|relation| self.layout.forms.release(&mut self.layout.solver, relation));
        Ok(())
    }

    pub fn load_checks(&mut self, columns: &mut [Reader]) -> Result<(), DecodeError> {
        let checks = self.layout.read_checks(columns, self.layout.latest_time)?;
        checks.described.iter().for_each(|check| self.lasts.note(check.id));
        let fit = checks.known.is_empty() && checks.described.into_iter().all(|it| self.layout.add_check(it));
        require(fit, "a check does not match its shapes")
    }

    /// The layout, with its constraints only stored.
    pub fn finish(mut self) -> Layout {
        let Layout { rejections, writers, forgotten, .. } = &mut self.layout;
        rejections.keys().for_each(|key| self.lasts.note(key.1));
        forgotten.extend(self.lasts.times.into_iter().filter(|(writer, _)| writers.get(*writer).is_none()));
        self.layout
    }
}
