//! Curtains, behind which an import of any size arrives in many ordinary edits, and is shown all at once or never.
//!
//! A **curtain** is a shape with a reserved id. All that its writer makes from then on is **hidden**: it is merged, solved,
//! judged and settled like anything else, but it is not listed or counted, and has no claim on its id. Only its identity finds it.
//!
//! Its writer *raises* it with one lock, and anyone can *abandon* it with another. Two locks on one attribute conflict, so
//! the arbiter accepts exactly one. A curtain rises only once its lock is **accepted**, so nothing that has shown is ever given up.
//! What is hidden is thus a function of the shapes and accepted constraints, and converges as they do.
//!
//! The edit with that lock also ties the import to older shapes. Until its verdict, the curtain is **rising**: it claims its
//! ids, and those ties are **dormant**, so they move nothing and keep nothing out. The arbiter wakes them on a clone to judge them.
//! Before level 7 they were in force, and they still are after a lock whose gap is 0.
//!
//! The arbiter rejects that lock, and the ties with it, if one of the import's ids is taken by then, or if the import is **withdrawn**.
//! Another curtain says so by naming its writer, which takes no sight of the import.

use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;
use loft_solver::Con;

use crate::apply::Context;
use crate::constraints::Queue;
use crate::waiting::Obstacles;
use crate::{Field, Id, Layout, Priority, Reason, Rejection, Value, Verdict, Writer, WrittenBy};

/// The id and the kind of a curtain.
pub const CURTAIN: &str = "\0curtain";
/// The id of the lock that raises one.
pub const RAISED: &str = "\0curtain raised";
/// The id of the lock that abandons one.
pub const ABANDONED: &str = "\0curtain abandoned";

/// Whether an id is one of those, which no user may give and none is told of.
#[inline]
pub fn is_reserved(name: &str) -> bool {
    name.starts_with(CURTAIN)
}

/// The texts of a curtain that withdraws a writer's import.
pub fn withdrawal_of(writer: Writer) -> Value {
    Value::Text(format!("not {}", writer.get()))
}

/// What has become of a curtain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hanging {
    /// Its import may still be arriving.
    Down,
    /// A lock to raise or abandon it awaits its verdict.
    Pending,
    /// Its import shows for good.
    Raised,
    /// Its import never will. The curtain stays, since more may come behind it.
    Abandoned,
}

/// One curtain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Curtain {
    /// Its shape.
    pub id: Id,
    /// How it stands.
    pub hanging: Hanging,
}

impl Curtain {
    /// Whether something was made behind it.
    pub fn covers(self, id: Id) -> bool {
        id.writer() == self.id.writer() && id > self.id
    }
}

/// The hidden slots of one registry.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Hidden {
    /// Each holds only the identities of its first one's writer.
    spans: Vec<RangeInclusive<Id>>,
    #[serde(with = "loft_solver::image::bits")]
    slots: FixedBitSet,
    len: usize,
    /// False once something with a reserved id has come, gone or been judged.
    pub is_current: bool,
}

impl Hidden {
    /// One with the same spans, for an empty registry.
    pub fn emptied(&self) -> Self {
        Self { spans: self.spans.clone(), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn contains(&self, slot: u32) -> bool {
        self.slots.contains(slot as usize)
    }

    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.slots.ones().map(|slot| slot as u32)
    }

    #[inline]
    fn covers(&self, id: Id) -> bool {
        self.spans.iter().any(|span| span.contains(&id) && span.start().writer() == id.writer())
    }

    #[inline]
    pub fn insert(&mut self, slot: u32, id_of: impl Fn(u32) -> Id) {
        if !self.spans.is_empty() && self.covers(id_of(slot)) {
            self.slots.grow_and_insert(slot as usize);
            self.len += 1;
        }
    }

    pub fn remove(&mut self, slot: u32) {
        if self.contains(slot) {
            self.slots.remove(slot as usize);
            self.len -= 1;
        }
    }

    pub fn of(
        spans: &[RangeInclusive<Id>],
        slots: impl Iterator<Item = u32>,
        id_of: impl Fn(u32) -> Id,
    ) -> Self {
        let mut hidden = Self { spans: spans.to_vec(), is_current: true, ..Self::default() };
        if !spans.is_empty() {
            slots.for_each(|slot| hidden.insert(slot, &id_of));
        }
        hidden
    }

    /// The same in place of this one. If that hides nothing new, it looks only at what is hidden now.
    fn renewed(
        &self,
        spans: &[RangeInclusive<Id>],
        slots: impl Iterator<Item = u32>,
        id_of: impl Fn(u32) -> Id,
    ) -> Self {
        let is_within = |new: &RangeInclusive<Id>| {
            let mut own = self.spans.iter().filter(|old| old.start().writer() == new.start().writer());
            own.any(|old| old.contains(new.start()) && old.contains(new.end()))
        };
        if spans.iter().all(is_within) {
            Self::of(spans, self.slots(), id_of)
        } else {
            Self::of(spans, slots, id_of)
        }
    }
}

impl Layout {
    /// Its curtains, oldest first.
    pub fn curtains(&self) -> Vec<Curtain> {
        let curtain = |shape| Curtain { id: self.shapes.id(shape), hanging: self.hanging(shape) };
        let mut curtains = Vec::from_iter(self.shapes.registry.given(CURTAIN).map(curtain));
        curtains.sort_unstable_by_key(|it| it.id);
        curtains
    }

    /// A writer's newest curtain.
    pub fn curtain_of(&self, writer: Writer) -> Option<Curtain> {
        self.curtains().into_iter().rfind(|it| it.id.writer() == writer)
    }

    /// Whether what a writer made now would be hidden, or might yet be.
    pub fn is_behind_curtain(&self, writer: Writer) -> bool {
        self.constraints.hidden.spans.iter().any(|span| span.start().writer() == writer)
            && self.curtain_of(writer).is_some_and(|it| it.hanging != Hanging::Raised)
    }

    /// Whether whatever has an identity is hidden, or would be.
    pub fn is_hidden(&self, id: Id) -> bool {
        self.constraints.hidden.covers(id)
    }

    /// Whether a verdict is on a curtain's lock, so that no user is told of it.
    pub fn hides(&self, verdict: &Verdict) -> bool {
        is_reserved(&verdict.constraint)
    }

    /// How many shapes are behind curtains.
    pub fn hidden_shape_count(&self) -> usize {
        self.shapes.registry.counted_len() - self.shape_count()
    }

    /// It changes whenever shapes are hidden or shown, which [`take_changes`](Self::take_changes) does not list.
    pub fn curtain_calls(&self) -> u64 {
        self.curtain_calls
    }

    fn hanging(&self, curtain: u32) -> Hanging {
        match self.constraints_on(curtain).into_iter().find(|&con| self.solver.is_active(con)) {
            None => Hanging::Down,
            Some(lock) if self.is_unjudged(self.solver.priority(lock)) => Hanging::Pending,
            Some(lock) if self.constraints.given_name(lock.0) == RAISED => Hanging::Raised,
            Some(_) => Hanging::Abandoned,
        }
    }

    /// Lets the rest of an edit that is being made name what is behind a curtain.
    pub(crate) fn look_behind(&mut self, context: &mut Context, curtain: Id) {
        context.looks_behind = true;
        self.hide_afresh(Some(curtain));
    }

    /// Brings up to date what is hidden. Every edit, ruling and solve ends with this.
    #[inline]
    pub(crate) fn draw_curtains(&mut self) {
        if !(self.shapes.registry.hidden.is_current && self.constraints.hidden.is_current) {
            self.hide_afresh(None);
        }
    }

    /// Whether something is hidden behind a rising curtain, so that its id is taken.
    fn is_claimed(&self, id: Id) -> bool {
        self.rising.iter().any(|lock| lock.writer() == id.writer())
            && self.is_hidden(id)
            && !self.is_withdrawn(id.writer())
    }

    fn is_withdrawn(&self, writer: Writer) -> bool {
        let mut labels = self.shapes.registry.given(CURTAIN).filter_map(|it| self.attr(it, &Field::Label));
        labels.any(|label| self.shown(label) == withdrawal_of(writer))
    }

    /// The rejections of the raising locks that must not be accepted, and of the ties that came with them.
    pub(crate) fn fallen_imports(&self) -> Vec<Rejection> {
        let (mut locks, mut standing, mut fallen) = (self.rising.clone(), Vec::new(), Vec::new());
        locks.sort_unstable();
        for lock in locks {
            let Some(cause) = self.objection_to(lock, &standing) else {
                standing.push(lock.writer());
                continue;
            };
            for con in self.pending_with(&[lock]) {
                let (id, constraint) = (self.solver.priority(con), self.constraints.given_name(con.0).into());
                let reason = if id == lock { cause.reason } else { Reason::Conflict };
                fallen.push(Rejection { id, constraint, reason, ..cause.clone() });
            }
        }
        fallen
    }

    /// Why an import cannot show beside those of some writers. A `Duplicate` names an id that is taken.
    fn objection_to(&self, lock: Id, standing: &[Writer]) -> Option<Rejection> {
        let con = self.find_constraint(lock)?;
        if !self.solver.is_active(con) || self.solver.equation(con).1 == 0 {
            return self.clash(con);
        }
        let (reason, with) = if self.is_withdrawn(lock.writer()) {
            (Reason::Conflict, ABANDONED)
        } else {
            let taken = self.ids_shared(lock.writer(), &|id| standing.contains(&id.writer()));
            (Reason::Duplicate, taken.into_iter().flatten().next()?)
        };
        Some(Rejection { with: vec![with.into()], ..Rejection::blameless(lock, RAISED.into(), reason) })
    }

    /// Whether an import that awaits its verdict has a shape, a constraint and a check with an id.
    #[inline]
    pub fn claims(&self, name: &str) -> [bool; 3] {
        if self.rising.is_empty() {
            return [false; 3];
        }
        [
            self.shapes.registry.given(name).any(|slot| self.is_claimed(self.shapes.id(slot))),
            self.constraints.given(name).any(|slot| self.is_claimed(self.solver.priority(Con(slot)))),
            self.checks.registry.given(name).any(|slot| self.is_claimed(self.checks.get(slot).id)),
        ]
    }

    /// Whether a constraint is out of force until its verdict.
    #[inline]
    pub(crate) fn is_dormant(&self, con: Con) -> bool {
        self.rising.iter().any(|&lock| {
            let id = self.solver.priority(con);
            lock < id
                && lock.with_part(0) == id.with_part(0)
                && !self.is_judging
                && self.is_unjudged(id)
                && self.find_constraint(lock).is_some_and(|lock| self.solver.equation(lock).1 != 0)
        })
    }

    /// The constraints that await their verdicts along with some locks.
    fn pending_with(&self, locks: &[Id]) -> Vec<Con> {
        let edits = locks.iter().filter_map(|lock| self.unjudged.get_key_value(&lock.with_part(0)));
        let ids = edits.flat_map(|(edit, all)| all.iter().map(|it| edit.with_part(it.part)));
        ids.filter_map(|id| self.find_constraint(id)).collect()
    }

    pub(crate) fn has_dormant_ties(&self) -> bool {
        self.pending_with(&self.rising).into_iter().any(|con| self.is_dormant(con))
    }

    /// Puts them in force for good, on a clone that is to judge them.
    pub(crate) fn wake_ties(&mut self) {
        self.is_judging = true;
        self.review_dormancy(self.pending_with(&self.rising));
    }

    fn review_dormancy(&mut self, ties: Vec<Con>) {
        let mut queue = Queue::new();
        for con in ties {
            match (self.is_dormant(con), self.waiting.get(&con)) {
                (true, None) if self.solver.is_active(con) => self.requeue(con, &mut queue),
                (true, _) | (false, Some(Obstacles::Dormant)) => _ = queue.insert((self.order(con), con)),
                (false, _) => {}
            }
        }
        self.drain(queue);
    }

    fn note_rising(&mut self, held_up: Option<Id>) {
        let locks = self.constraints.given(RAISED).map(Con);
        let locks = locks.filter(|&lock| self.shapes_of(lock).all(|it| Some(self.shapes.id(it)) != held_up));
        let locks =
            locks.map(|lock| self.solver.priority(lock)).filter(|&lock| self.is_unjudged(lock)).collect();
        let earlier = std::mem::replace(&mut self.rising, locks);
        self.review_dormancy([self.pending_with(&earlier), self.pending_with(&self.rising)].concat());
    }

    fn hide_afresh(&mut self, held_up: Option<Id>) {
        self.note_rising(held_up);
        let mut spans = Vec::new();
        for shape in self.shapes.registry.given(CURTAIN) {
            let id = self.shapes.id(shape);
            let is_up = held_up == Some(id) || self.hanging(shape) == Hanging::Raised;
            let latest = Priority::new(Priority::MAX_TIME, id.writer_number(), Priority::MAX_PART);
            spans.push(id..=if is_up { id } else { latest });
            let locks = self.constraints_on(shape).into_iter().map(|con| self.solver.priority(con));
            spans.extend(locks.map(|id| id..=id));
        }
        let Layout { shapes, constraints, checks, solver, .. } = self;
        (shapes.registry.hidden.is_current, constraints.hidden.is_current) = (true, true);
        if spans != constraints.hidden.spans {
            shapes.registry.hidden =
                shapes.registry.hidden.renewed(&spans, shapes.slots(), |slot| shapes.id(slot));
            constraints.hidden =
                constraints.hidden.renewed(&spans, constraints.slots(), |slot| solver.priority(Con(slot)));
            checks.registry.hidden =
                checks.registry.hidden.renewed(&spans, checks.registry.slots(), |slot| checks.get(slot).id);
            self.curtain_calls += 1;
        }
    }

    pub(crate) fn hidden_shapes(&self) -> impl Iterator<Item = u32> {
        self.shapes.registry.hidden.slots()
    }

    pub(crate) fn hidden_checks(&self) -> impl Iterator<Item = u32> {
        self.checks.registry.hidden.slots()
    }

    /// The ids of the shapes, the constraints and the checks that a writer has made, and that something else has too, which shows or is claimed.
    pub(crate) fn contested_ids(&self, writer: Writer) -> [Vec<&str>; 3] {
        self.ids_shared(writer, &|id| self.is_claimed(id))
    }

    fn ids_shared(&self, writer: Writer, is_claimed: &dyn Fn(Id) -> bool) -> [Vec<&str>; 3] {
        [
            self.shapes.registry.contested(writer, is_claimed, |slot| self.shapes.id(slot)),
            self.constraints.contested(writer, is_claimed, |slot| self.solver.priority(Con(slot))),
            self.checks.registry.contested(writer, is_claimed, |slot| self.checks.get(slot).id),
        ]
    }
}
