//! Writes that have gone through an equation, and still show. No source holds one, so each edit [names](super::naming) those that
//! it ends. One that ends unnamed is lost work, like any other write.
//!
//! Before each op, a draft notes those that lie in the groups which the op bears on, or downstream of them. Once that has taken
//! about as long as looking at every relation that has been overwritten would, it does so.

use loft_layout::raw::Context;
use loft_layout::{Field, Id, Layout, Op, Priority};
use loft_solver::{Attr, Con};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::naming::nameable_write;
use crate::relations::links::body_of;

/// A walk may always take so many steps.
const LEAST_STEPS: usize = 8;
/// So many relations are looked at in the time of a step.
const RELATIONS_A_STEP: usize = 4;

/// Such a write, with its attribute's shape and field.
pub(super) type Standing = (Priority, Id, Field);

/// Those that stood before an edit, and that it may have ended so far.
#[derive(Default)]
pub(super) struct AtRisk {
    pub writes: Vec<Standing>,
    /// Whatever the edit may have changed. Any other attribute is as it was.
    visited: FxHashSet<Attr>,
    /// It is 0 once all are noted.
    steps_left: usize,
}

impl AtRisk {
    /// For an edit of a solved layout.
    pub fn in_layout(layout: &Layout) -> Self {
        let raw = layout.raw();
        let mut at_risk = Self::default();
        if let count @ 1.. = raw.overwritten().len() {
            at_risk.steps_left = LEAST_STEPS + count / RELATIONS_A_STEP;
            // No walk comes to a constraint that is waiting.
            let waiting = raw.waiting().copied().filter(|&con| raw.relation_key(con).is_some());
            at_risk
                .writes
                .extend(waiting.flat_map(|con| adjusted(layout, con)).filter_map(|it| standing(layout, it)));
        }
        at_risk
    }

    /// Call it before an op of an edit with these templates is applied.
    #[inline]
    pub fn note_op(&mut self, layout: &Layout, context: &Context, op: &Op) {
        if self.steps_left == 0 {
            return;
        }
        let (raw, edit) = (layout.raw(), context.edit);
        match op {
            Op::Write { shape, field, .. } => self.note(layout, raw.attr_of(shape.resolve(edit), field)),
            Op::Define { template, shapes, .. } => {
                let forms = context.templates[*template as usize].map(|it| raw.form(it));
                let terms = forms.into_iter().flat_map(|it| &it.terms[..it.relation.adjustable()]);
                self.note(
                    layout,
                    terms.filter_map(|(at, field)| raw.attr_of(shapes[*at].resolve(edit), field)),
                )
            }
            Op::Remove { constraint, .. } => {
                self.note_removals(layout, raw.find_constraint(constraint.resolve(edit)))
            }
            Op::Delete { shape } => {
                self.note_deletions(layout, raw.find_shape(shape.resolve(edit)).as_slice())
            }
            Op::Freeze(_) | Op::Thaw(_) | Op::OneValue => self.note_all(layout),
            Op::Post(_) if op.is_erratum() => self.note_all(layout),
            _ => {}
        }
    }

    /// Call it before some shapes are deleted.
    pub fn note_deletions(&mut self, layout: &Layout, shapes: &[u32]) {
        self.note(layout, shapes.iter().flat_map(|&it| layout.raw().cells(it)));
        self.note_removals(layout, None);
    }

    /// A removal may let in any constraint that is waiting.
    fn note_removals(&mut self, layout: &Layout, removed: Option<Con>) {
        let all = removed.into_iter().chain(layout.raw().waiting().copied());
        self.note(layout, all.flat_map(|con| adjusted(layout, con)));
    }

    /// Call it before some attributes are written.
    #[inline]
    pub fn note(&mut self, layout: &Layout, attrs: impl IntoIterator<Item = Attr>) {
        if self.steps_left > 0 && self.walk(layout, attrs).is_none() {
            self.note_all(layout);
        }
    }

    fn walk(&mut self, layout: &Layout, attrs: impl IntoIterator<Item = Attr>) -> Option<()> {
        let (solver, mut stack) = (layout.raw().solver(), SmallVec::<[Attr; 16]>::new());
        for start in attrs {
            self.step()?;
            // One that nothing names leads nowhere, and gets another handle when something does.
            stack.extend(solver.cell(start));
            while let Some(attr) = stack.pop() {
                if self.visited.insert(attr) {
                    self.writes.extend(standing(layout, attr).filter(|_| is_enforced(layout, attr)));
                    for other in solver.constraints_at(attr).flat_map(|con| adjusted(layout, con)) {
                        if other != attr {
                            self.step()?;
                            stack.push(other);
                        }
                    }
                }
            }
        }
        Some(())
    }

    fn step(&mut self) -> Option<()> {
        (self.steps_left > 1).then(|| self.steps_left -= 1)
    }

    /// Call it before anything that may change values anywhere.
    pub fn note_all(&mut self, layout: &Layout) {
        if std::mem::take(&mut self.steps_left) > 0 {
            let all = layout.raw().overwritten().flat_map(|con| adjusted(layout, con));
            self.writes
                .extend(all.filter_map(|it| standing(layout, it).filter(|_| !self.visited.contains(&it))));
        }
    }
}

fn adjusted(layout: &Layout, con: Con) -> impl Iterator<Item = Attr> {
    let solver = layout.raw().solver();
    solver.terms(con).take(solver.adjustable(con))
}

/// Whether an attribute is one that the constraint of a relation may compute.
fn is_enforced(layout: &Layout, attr: Attr) -> bool {
    let enforces =
        |con| layout.raw().relation_key(con).is_some() && adjusted(layout, con).any(|it| it == attr);
    layout.raw().solver().constraints_at(attr).any(enforces)
}

/// The attribute whose write stands for those to a locked one's body, if there is one.
pub(super) fn witness_of(layout: &Layout, attr: Attr) -> Option<Attr> {
    let body = layout.raw().enforcers().next().map(|_| body_of(layout, attr));
    body?.map(|it| it.0).find(|&it| is_enforced(layout, it))
}

fn shown_write(layout: &Layout, attr: Attr) -> Option<Priority> {
    let solver = layout.raw().solver();
    let (value, write) = solver.is_locked(attr).then(|| solver.written(attr))?;
    (value == solver.value(attr)).then(|| nameable_write(layout, attr, write))?
}

fn standing(layout: &Layout, attr: Attr) -> Option<Standing> {
    let (write, (shape, field)) = (shown_write(layout, attr)?, layout.raw().place(attr));
    Some((write, layout.raw().shape_id(shape), field.clone()))
}

/// Whether a write of an attribute of a solved layout is one.
pub(super) fn stands(layout: &Layout, write: Priority, attr: Attr) -> bool {
    layout.has_relations() && shown_write(layout, attr) == Some(write) && is_enforced(layout, attr)
}

/// All those of a solved layout.
pub(super) fn all_standing(layout: &Layout) -> Vec<Standing> {
    let all = layout.raw().enforcers().flat_map(|con| adjusted(layout, con));
    all.filter_map(|attr| standing(layout, attr)).collect()
}
