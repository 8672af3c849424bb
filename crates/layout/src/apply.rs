//! Applying edits. Every op commutes with every concurrent one, and an op that names something gone does nothing.

use loft_solver::{Attr, Keep, RelationId};
use smallvec::SmallVec;

use crate::checks::CheckRecord;
use crate::edit::start_of;
use crate::finger::Finger;
use crate::verdicts::{Definition, EarlyEnd};
use crate::writers::Progress;
use crate::{CarriedKeep, Edit, Id, Layout, Op, Priority, Ref, WrittenBy};

/// A larger edit fetches for so many of its ops at a time, as it is applied.
pub const FETCHED_OPS: usize = 64;

/// An edit that is part-way applied.
#[derive(Clone)]
pub struct Context {
    /// Its priority.
    pub edit: Priority,
    /// Its templates so far. One that does not compile is `None`.
    pub templates: SmallVec<[Option<RelationId>; 2]>,
    /// The version of its last removal.
    pub removal: Priority,
    /// Whether its definitions are known to be accepted.
    pub accepted: bool,
    /// At the last shape that it has named.
    pub finger: Finger,
    /// Whether a curtain is held up until its end.
    pub looks_behind: bool,
    /// Those of its last definition.
    pub terms: Vec<Attr>,
}

impl Context {
    /// For an edit of which nothing is applied yet.
    pub fn new(edit: Priority) -> Self {
        Self {
            edit,
            templates: SmallVec::new(),
            removal: edit,
            accepted: false,
            finger: Finger::default(),
            looks_behind: false,
            terms: Vec::new(),
        }
    }

    /// The version of its next removal.
    pub fn next_removal(&mut self) -> Priority {
        self.removal = self.removal.with_part(self.removal.part() + 1);
        self.removal
    }
}

impl Layout {
    /// Applies an edit, after all that its author had applied. Returns `false`, and does nothing, if it is a duplicate.
    pub fn apply(&mut self, edit: &Edit) -> bool {
        if !self.is_new(edit) {
            return false;
        }
        self.apply_ops(edit);
        self.count_edit(edit);
        true
    }

    pub(crate) fn apply_ops(&mut self, edit: &Edit) {
        self.note_heirs(edit);
        let (mut last_removed, replaced) = (Priority::default(), self.replaced_by(edit));
        let (mut context, put_off, next) =
            self.take_up_preparation(edit).unwrap_or_else(|| (Context::new(edit.priority()), Vec::new(), 0));
        for places in put_off.into_iter().chain(std::iter::once(next..edit.ops.len())) {
            // The definitions that were put off are on record already.
            context.accepted = places.start < next;
            self.apply_runs(
                &mut context,
                start_of(&edit.ops) + places.start,
                &edit.ops[places],
                |layout, op| layout.note_removed(edit.priority(), op, &mut last_removed),
            );
        }
        self.keep_in_reserve(replaced);
        self.release_templates(context);
    }

    /// A writer's times rise with its numbers, which is what makes identities unique. After a fork they need not, and a clone
    /// must still see its own next edit.
    pub(crate) fn is_new(&self, edit: &Edit) -> bool {
        let last = self.writers.get(edit.writer);
        // A snapshot leaves out a retired writer, and keeps what that has made.
        let last_us = last.map_or(self.latest_time, |it| it.time);
        last.is_none_or(|it| edit.seq > it.seq) && (edit.time > last_us || !self.has_identity_of(edit))
    }

    /// Whether an edit is later than its writer's last, by both number and time.
    pub(crate) fn is_next(&self, edit: &Edit) -> bool {
        self.writers.get(edit.writer).is_none_or(|last| edit.seq > last.seq && edit.time > last.time)
    }

    pub(crate) fn count_edit(&mut self, edit: &Edit) {
        // After a fork, the highest number and the latest time may be of different edits.
        self.writers.update(edit.writer, |last| {
            *last = Progress { seq: edit.seq.max(last.seq), time: edit.time.max(last.time), retired: false };
        });
        self.latest_time = self.latest_time.max(edit.time);
    }

    pub(crate) fn release_templates(&mut self, context: Context) {
        context
            .templates
            .into_iter()
            .flatten()
            .for_each(|relation| self.forms.release(&mut self.solver, relation));
        self.constraints.hidden.is_current &= !context.looks_behind;
        self.update_pins();
        self.draw_curtains();
    }

    pub(crate) fn apply_op(&mut self, context: &mut Context, priority: Priority, op: &Op) {
        let edit = context.edit;
        match op {
            Op::Write { shape, field, value } => {
                if let Some(shape) = self.shapes.find_near(&mut context.finger, shape.resolve(edit)) {
                    self.merge_write(shape, field, value, priority);
                }
            }
            Op::Create { name, kind, values } => drop(self.create_shape(priority, name, kind, values.iter())),
            Op::Template(template) => {
                context.templates.push(self.forms.acquire(&mut self.solver, template).ok())
            }
            Op::Define { name, template, shapes, gap } => {
                if let Some(equation) =
                    self.bind_definition(context, (priority, name), (*template, *gap), shapes)
                {
                    self.add_bound(priority, name, equation, &context.terms);
                }
            }
            Op::Remove { constraint, keep } => {
                let keep = self.take_carried(context, keep.as_deref());
                self.remove(constraint.resolve(edit), keep);
            }
            Op::Delete { shape } => self.delete(shape.resolve(edit)),
            Op::Heard { constraint } => {
                let id = constraint.resolve(edit);
                self.rejections.remove(&(id.writer(), id));
            }
            Op::Check { name, rule, shapes, gap } => {
                if let Ok(compiled) = self.checks.compile(rule) {
                    let shapes = shapes.iter().map(|shape| shape.resolve(edit)).collect();
                    self.add_check(CheckRecord {
                        id: priority,
                        name: name.to_string(),
                        compiled,
                        shapes,
                        gap: *gap,
                    });
                }
            }
            Op::Uncheck { check } => self.remove_check(check.resolve(edit)),
            Op::Post(post) => {
                self.add_post(priority, post.clone());
                if op.is_erratum() {
                    self.apply_errata(priority);
                }
            }
            Op::Unpost { name, .. } if **name == *crate::ERRATUM => {}
            Op::Unpost { post, name } => self.remove_post(post.resolve(edit), name),
            Op::Freeze(freeze) => {
                self.await_verdict(context, priority);
                self.add_freeze(priority, freeze.clone());
            }
            Op::Thaw(thaw) => {
                self.await_verdict(context, priority);
                self.add_thaw(priority, thaw, context.accepted);
            }
            Op::OneValue => self.merge_one_value(Some(edit.time())),
            Op::TurnOn(reading) => self.merge_reading(*reading, Some(edit.time())),
            crate::note_op!() | Op::Incidental | Op::Given { .. } => {}
            Op::Start { .. } => context.removal = context.removal.max(priority),
        }
    }

    /// Counts a removal, and gives the keep that it carries its slot, if that wins.
    pub(crate) fn take_carried(
        &mut self,
        context: &mut Context,
        keep: Option<&CarriedKeep>,
    ) -> Option<(Attr, Keep)> {
        let (version, keep) = (context.next_removal(), keep?);
        let attr = self.kept_attr(keep, context.edit).filter(|&attr| self.wins_slot(attr, version))?;
        Some(self.claim_slot(attr, keep, context.edit, version))
    }

    pub(crate) fn await_verdict(&mut self, context: &Context, id: Id) {
        if !context.accepted {
            self.put_on_record(id);
        }
    }

    pub(crate) fn put_on_record(&mut self, id: Id) {
        // A twin's edit may have the same priority.
        let definitions = self.unjudged.entry(id.with_part(0)).or_default();
        let index = definitions.iter().rposition(|it| it.part < id.part()).map_or(0, |before| before + 1);
        definitions.insert(index, Definition { part: id.part(), ended: None });
    }

    /// Puts a definition on record. Unless it lacks a shape, lists its terms in the context, and returns its equation.
    #[inline]
    pub(crate) fn bind_definition(
        &mut self,
        context: &mut Context,
        (id, name): (Id, &str),
        (template, gap): (u32, i64),
        named: &[Ref],
    ) -> Option<(RelationId, i64)> {
        self.await_verdict(context, id);
        let mut shapes = SmallVec::<[u32; 4]>::new();
        let found =
            named.iter().map_while(|it| self.shapes.find_near(&mut context.finger, it.resolve(context.edit)));
        found.for_each(|shape| shapes.push(shape));
        let relation = context.templates.get(template as usize).copied().flatten();
        let equation = relation
            .filter(|&relation| shapes.len() == named.len() && self.has_cancelled_terms(relation, &shapes))
            .and_then(|relation| Some((relation, self.bind(relation, &shapes, gap, &mut context.terms)?)));
        if equation.is_none()
            && let Some(definition) = self.unjudged_definition(id)
        {
            definition.ended = Some(Box::new((EarlyEnd::Missing, name.to_owned())));
        }
        equation
    }

    pub(crate) fn remove(&mut self, id: Id, keep: Option<(Attr, Keep)>) {
        self.note_early_end(id, EarlyEnd::Removed);
        self.reserve.forget(id);
        match (self.find_constraint(id), keep) {
            (Some(con), _) => self.drop_constraint(con, keep),
            (None, Some((attr, keep))) => self.solver.set_keep(attr, Some(keep)),
            (None, None) => {}
        }
    }

    pub(crate) fn delete(&mut self, id: Id) {
        let Some(shape) = self.shapes.find(id) else { return };
        for con in self.constraints_on(shape) {
            self.note_early_end(self.solver.priority(con), EarlyEnd::Missing);
            self.drop_constraint(con, None);
        }
        self.checks.on(shape).into_iter().for_each(|check| self.remove_check(self.checks.get(check).id));
        self.drop_shape(shape);
    }
}
