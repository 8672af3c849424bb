//! Settling a long run of like ops together. All that is noted and stored is what it would be one by one.

use loft_layout::raw::{Context, Slot, op_priority};
use loft_layout::{Id, Op, Tuning};
use loft_solver::{Attr, Con, ERROR, Ties};
use rustc_hash::FxHashSet;

use super::{Admit, Rule, Stepper};

#[derive(PartialEq)]
pub(super) enum Run {
    /// With their templates.
    Definitions,
    /// Deletions, and removals that carry no keep.
    Endings,
    Others,
}

impl Run {
    pub fn of(op: &Op) -> Self {
        match op {
            Op::Template(_) | Op::Define { .. } => Self::Definitions,
            Op::Remove { keep: None, .. } | Op::Delete { .. } => Self::Endings,
            _ => Self::Others,
        }
    }
}

/// Shapes that are tied to nothing else, and all their constraints, each in the order of its op.
struct Block {
    ties: Vec<(Id, Con)>,
    shapes: Vec<u32>,
}

impl Stepper<'_, '_> {
    /// Applies a run whose ops are numbered from `first`, if that can be done together. Returns whether it was.
    pub(super) fn apply_together(
        &mut self,
        context: &mut Context,
        (first, run): (usize, &[Op]),
        admit: &mut impl Admit,
    ) -> bool {
        if run.len() < Tuning::current().frame_from_ops {
            return false;
        }
        match Run::of(&run[0]) {
            Run::Definitions if have_plain_names(run) => self.define_all(context, (first, run), admit),
            Run::Endings if let Some(block) = self.cut_loose(context.edit, run) => {
                self.delete_block(context, (first, run), block, admit)
            }
            _ => return false,
        }
        true
    }

    /// Applies the first two of some ops, if they only give a constraint another gap and an id that no other has. Returns whether it did.
    pub(super) fn redefine(
        &mut self,
        context: &mut Context,
        (first, ops): (usize, &[Op]),
        shifted: bool,
        admit: &mut impl Admit,
    ) -> bool {
        let [removal @ Op::Remove { constraint, keep }, definition @ Op::Define { name, .. }, ..] = ops
        else {
            return false;
        };
        let con = self.layout.raw_mut().redefined_by(context, [removal, definition]);
        let is_free = |con: &Con| self.layout.raw().constraints_given(name).all(|it| it == *con);
        let Some(con) = con.filter(|it| is_free(it) && !matches!(self.rule, Rule::Carried { .. })) else {
            return false;
        };
        let (old, [at, id]) =
            (constraint.resolve(context.edit), [0, 1].map(|it| op_priority(context.edit, first + it)));
        admit(self.layout, at, removal, false);
        let keep = self.keep_of(context, at, (old, None), keep.as_deref(), shifted);
        if admit(self.layout, id, definition, false) {
            self.deferred.basins.note_definition(id);
            self.layout.raw_mut().redefine(context, con, keep, (id, definition));
        } else {
            self.layout.raw_mut().remove(old, keep);
        }
        true
    }

    fn define_all(&mut self, context: &mut Context, (first, run): (usize, &[Op]), admit: &mut impl Admit) {
        let mut from = 0;
        for (at, op) in run.iter().enumerate() {
            let priority = op_priority(context.edit, first + at);
            if !admit(self.layout, priority, op, false) {
                self.layout.raw_mut().apply_all(context, first + from, &run[from..at]);
                from = at + 1;
            } else if matches!(op, Op::Define { .. }) {
                self.deferred.basins.note_definition(priority);
            }
        }
        self.layout.raw_mut().apply_all(context, first + from, &run[from..]);
    }

    /// The block that a run takes away, if its removals are sure to move nothing, and to leave keeps above every wish.
    fn cut_loose(&mut self, edit: Id, run: &[Op]) -> Option<Block> {
        (matches!(self.rule, Rule::Exact) && self.layout.latest_time() < edit.time()).then_some(())?;
        let (raw, mut ties, mut shapes) = (self.layout.raw(), Vec::new(), Vec::new());
        for op in run {
            match op {
                Op::Delete { shape } => {
                    let shape = self.layout.shape_with(shape.resolve(edit)).filter(|it| !it.is_frozen())?;
                    shapes.push(Some(shape.slot()).filter(|&it| raw.waiting_on(it).next().is_none())?);
                }
                Op::Remove { constraint, .. } if shapes.is_empty() => {
                    ties.push((constraint.resolve(edit), raw.find_constraint(constraint.resolve(edit))?));
                }
                _ => return None,
            }
        }
        (FxHashSet::from_iter(&shapes).len() == shapes.len()).then_some(())?;
        let cells = Vec::from_iter(shapes.iter().flat_map(|&shape| raw.cells(shape)));
        let Ties::Inner(mut inner) = raw.solver().ties(&cells) else { return None };
        let mut removed = Vec::from_iter(ties.iter().map(|it| it.1));
        inner.sort_unstable();
        removed.sort_unstable();
        (inner == removed && cells.iter().all(|&it| raw.solver().pin(it).is_none())).then_some(())?;
        self.deferred.make_all(self.layout);
        self.layout.solve();
        cells
            .iter()
            .all(|&it| self.layout.raw().solver().value(it) != ERROR)
            .then_some(Block { ties, shapes })
    }

    /// A keep makes a source of what its constraint computed, and ranks where that did. So it changes no later removal's
    /// keep, and its constraint can stay until the whole block goes.
    fn delete_block(
        &mut self,
        context: &mut Context,
        (first, run): (usize, &[Op]),
        Block { ties, shapes }: Block,
        admit: &mut impl Admit,
    ) {
        let (edit, mut slots) = (context.edit, Vec::with_capacity(ties.len()));
        let mut parts = (first..).map(|at| op_priority(edit, at)).zip(run);
        let taken = self.layout.raw().solver().all_taken_by(&Vec::from_iter(ties.iter().map(|it| it.1)));
        for (((id, con), taken), (priority, op)) in ties.into_iter().zip(taken).zip(&mut parts) {
            admit(self.layout, priority, op, false);
            // What was locked may have been freed since.
            match self.keep_of(context, priority, (id, Some(taken).filter(|it| it.1.is_some())), None, true) {
                Some((attr, keep)) if self.may_stay(con, attr) => {
                    // A raw text would not outlast the next solve.
                    let value = self.layout.raw().typed(attr, keep.value);
                    slots.push((attr, Slot { version: context.removal, keep: Some((keep.rank, value)) }));
                }
                keep => {
                    self.layout.raw_mut().remove(id, keep);
                    self.layout.solve();
                }
            }
        }
        slots.iter().for_each(|(attr, slot)| self.layout.raw_mut().set_slot(*attr, Some(slot)));
        for (shape, (priority, op)) in shapes.into_iter().zip(parts) {
            admit(self.layout, priority, op, true);
            self.forget(shape);
        }
        let version = context.removal;
        self.layout.raw_mut().apply_all(context, first, run);
        context.removal = version;
    }

    /// It may not if its removal would unlock what others compute from, or could take an unwritten attribute away.
    fn may_stay(&self, con: Con, output: Attr) -> bool {
        let (raw, solver) = (self.layout.raw(), self.layout.raw().solver());
        (!solver.is_locked(output) || solver.constraints_at(output).all(|it| it == con))
            && solver.terms(con).all(|it| it == output || !raw.is_unwritten(it))
    }
}

/// Whether no definition's id means anything to a later one.
fn have_plain_names(run: &[Op]) -> bool {
    let mut seen = FxHashSet::with_capacity_and_hasher(run.len(), Default::default());
    let mut names =
        run.iter().filter_map(|op| if let Op::Define { name, .. } = op { Some(&**name) } else { None });
    names.all(|name| !loft_layout::is_reserved(name) && seen.insert(name))
}
