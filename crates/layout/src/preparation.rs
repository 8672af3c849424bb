//! Doing most of a large edit's work ahead of time, a slice at a time, without changing the layout.
//!
//! Most of a paste names only what it makes itself. That part is built and solved beside the rest, to which nothing ties it.
//!
//! Invariants:
//! - The registries conceal it, so no id, identity, slot, list or count finds it. Its definitions are on no record.
//!   Only its bytes count towards the limits, and the names of its further attributes are known.
//! - So any other edit or ruling does what it would have done. One of the same writer, or a patch, first throws it away.
//! - Applying the edit gives the same state however much has been prepared.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use loft_solver::Tuning;

use crate::apply::Context;
use crate::edit::{op_priority, start_of};
use crate::{Edit, Layout, Op, Ref, is_reserved};

/// The slots of one registry that are prepared.
#[derive(Clone, Default)]
pub(crate) struct Concealed {
    slots: FixedBitSet,
    len: usize,
    /// A slice is being worked on. They are all found, and new ones join them.
    is_open: bool,
}

impl Concealed {
    /// How many are out of sight.
    #[inline]
    pub fn len(&self) -> usize {
        if self.is_open { 0 } else { self.len }
    }

    #[inline]
    pub fn contains(&self, slot: u32) -> bool {
        self.len() > 0 && self.slots.contains(slot as usize)
    }

    #[inline]
    pub fn note_new(&mut self, slot: u32) {
        if self.is_open {
            self.slots.grow_and_insert(slot as usize);
            self.len += 1;
        }
    }
}

/// An edit of which some ops have been gone through.
#[derive(Clone)]
pub(crate) struct Preparation {
    edit: Arc<Edit>,
    context: Context,
    /// The place of the first op that has not.
    next: usize,
    /// The places of those that were passed over.
    put_off: Vec<Range<usize>>,
    /// The parts of all the definitions among them.
    definitions: Vec<u32>,
    /// How many further attributes its shapes have.
    attributes: usize,
}

/// When an op can be applied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    /// Now, since it bears only on the shapes that its edit has made.
    Ahead,
    /// With the edit. It commutes with those, as it would with another edit's.
    Later,
    /// With the edit, and before any op that follows it.
    InOrder,
}

impl Edit {
    /// Whether it makes or deletes shapes, and has so many ops that copies take it in slices.
    pub fn is_large(&self) -> bool {
        self.ops.len() >= Tuning::current().large_from_ops
            && self.ops.iter().any(|op| matches!(op, Op::Create { .. } | Op::Delete { .. }))
    }
}

impl Layout {
    /// Does one more slice of the work of [applying](Self::apply) an edit, and says whether another call would do more.
    /// No reader can tell. Only one edit is prepared at a time, and it must be that very value which is applied.
    pub fn prepare(&mut self, edit: &Arc<Edit>) -> bool {
        let mut preparation = match self.preparation.take_if(|it| Arc::ptr_eq(&it.edit, edit)) {
            Some(preparation) => preparation,
            None if !self.is_next(edit) || !self.is_new(edit) || self.is_behind_curtain(edit.writer) => {
                return false;
            }
            None => {
                self.forget_preparation();
                let (context, (next, put_off, definitions)) =
                    (Context::new(edit.priority()), Default::default());
                let context = Context { accepted: true, ..context };
                Box::new(Preparation {
                    edit: edit.clone(),
                    context,
                    next,
                    put_off,
                    definitions,
                    attributes: 0,
                })
            }
        };
        let (active, waiting) = (self.constraints.concealed.len, self.waiting.len());
        let attributes = self.solver.columns().count() - preparation.attributes;
        self.open_concealed(true);
        let (has_more, defined) = self.prepare_slice(&mut preparation);
        self.open_concealed(false);
        preparation.attributes = self.solver.columns().count() - attributes;
        self.preparation = Some(preparation);
        // What becomes of a definition that is amiss depends on its being on record.
        let is_sound = self.constraints.concealed.len == active + defined && self.waiting.len() == waiting;
        if !is_sound {
            self.forget_preparation();
        }
        has_more && is_sound
    }

    /// How many further attributes there are.
    #[inline]
    pub(crate) fn further_count(&self) -> usize {
        self.solver.columns().count() - self.preparation.as_ref().map_or(0, |it| it.attributes)
    }

    fn open_concealed(&mut self, is_open: bool) {
        (self.shapes.registry.concealed.is_open, self.constraints.concealed.is_open) = (is_open, is_open);
    }

    /// Returns whether another could follow, and how many definitions it has applied.
    fn prepare_slice(&mut self, preparation: &mut Preparation) -> (bool, usize) {
        let Preparation { edit, context, next, put_off, definitions, .. } = preparation;
        let (start, end) = (start_of(&edit.ops), edit.ops.len().min(*next + Tuning::current().slice_ops));
        let (mut from, mut defined) = (*next, 0);
        while *next < end {
            let (op, id) = (&edit.ops[*next], op_priority(context.edit, start + *next));
            let turn = match op {
                // The definitions after it go by what it compiles to.
                Op::Template(_) => {
                    self.apply_op(context, id, op);
                    Turn::Ahead
                }
                _ => self.turn_of(context, id.part(), op),
            };
            if turn != Turn::Ahead {
                self.apply_ahead(context, start + from, &edit.ops[from..*next]);
                from = *next + 1;
            }
            match (turn, put_off.last_mut()) {
                (Turn::InOrder, _) => return (false, defined),
                (Turn::Later, Some(last)) if last.end == *next => last.end += 1,
                (Turn::Later, _) => put_off.push(*next..*next + 1),
                (Turn::Ahead, _) => {}
            }
            if matches!(op, Op::Define { .. }) {
                definitions.push(id.part());
                defined += usize::from(turn == Turn::Ahead);
            }
            *next += 1;
        }
        self.apply_ahead(context, start + from, &edit.ops[from..end]);
        (end < edit.ops.len(), defined)
    }

    fn apply_ahead(&mut self, context: &mut Context, first: usize, ops: &[Op]) {
        // Its templates are in the context already.
        let templates = context.templates.len();
        self.apply_runs(context, first, ops, |_, _| {});
        for again in context.templates.drain(templates..).flatten() {
            self.forms.release(&mut self.solver, again);
        }
    }

    fn turn_of(&self, context: &Context, part: u32, op: &Op) -> Turn {
        let is_own = |shape: &Ref| shape.0.time() == 0;
        let by = |shapes: &[Ref], is_listed: bool| {
            if shapes.iter().any(|it| is_own(it) && it.0.part() >= part) {
                Turn::InOrder
            } else if is_listed || !shapes.iter().all(is_own) {
                Turn::Later
            } else {
                Turn::Ahead
            }
        };
        match op {
            Op::Create { name, .. } | Op::Define { name, .. } if is_reserved(name) => Turn::InOrder,
            Op::Create { .. } | Op::Start { .. } => Turn::Ahead,
            crate::note_op!() | Op::Incidental | Op::Given { .. } => Turn::Ahead,
            Op::Write { shape, field, .. } => by(std::slice::from_ref(shape), field.is_origin()),
            Op::Define { template, shapes, .. } => match context.templates.get(*template as usize) {
                Some(&Some(relation)) if self.forms.form(relation).cancelled.is_empty() => by(
                    shapes,
                    self.forms.form(relation).is_gear() || self.forms.relation_key(relation).is_some(),
                ),
                _ => Turn::InOrder,
            },
            Op::Check { shapes, .. } => by(shapes, true),
            Op::Heard { .. } | Op::OneValue | Op::TurnOn(_) => Turn::Later,
            _ => Turn::InOrder,
        }
    }

    /// Brings what has been prepared of an edit into sight. Returns its context, the places of the ops that were passed over,
    /// whose definitions are on record, and the place of the rest.
    pub(crate) fn take_up_preparation(&mut self, edit: &Edit) -> Option<(Context, Vec<Range<usize>>, usize)> {
        let prepared = &*self.preparation.as_ref().filter(|it| it.edit.writer == edit.writer)?.edit;
        if !std::ptr::eq(prepared, edit) {
            self.forget_preparation();
        }
        let Preparation { context, next, put_off, definitions, .. } = *self.preparation.take()?;
        for shape in self.reveal() {
            self.solver.note_owner(shape);
            self.note_coming(self.shapes.id(shape));
        }
        definitions.into_iter().for_each(|part| self.put_on_record(context.edit.with_part(part)));
        Some((context, put_off, next))
    }

    /// Returns the shapes that were concealed, in order.
    fn reveal(&mut self) -> Vec<u32> {
        self.constraints.reveal();
        self.shapes.registry.reveal().slots.ones().map(|slot| slot as u32).collect()
    }

    pub(crate) fn forget_preparation(&mut self) {
        if let Some(preparation) = self.preparation.take() {
            let shapes = self.reveal();
            self.delete_together(&shapes);
            self.release_templates(preparation.context);
        }
    }

    /// Itself, for one that reads its memory and not its registries.
    pub(crate) fn unprepared(&self) -> Cow<'_, Self> {
        let mut layout = Cow::Borrowed(self);
        if self.preparation.is_some() {
            layout.to_mut().forget_preparation();
            layout.to_mut().solve();
        }
        layout
    }
}
