//! Applying a run of like ops together. That gives the state that they would one by one, for a fraction of the work.

use loft_solver::{CellWrite, Con, Island, Ties, Tuning};

use crate::apply::{Context, FETCHED_OPS};
use crate::edit::op_priority;
use crate::finger::{Finger, Landmarks};
use crate::verdicts::EarlyEnd;
use crate::{Edit, Id, Layout, Op, Priority};

/// Ops that follow each other, and are applied in the same way.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Run {
    /// To shapes of other edits.
    Writes,
    /// With their templates.
    Definitions,
    /// Deletions, and removals that leave no keep.
    Endings,
    Others,
}

impl Run {
    #[inline]
    fn of(op: &Op) -> Self {
        match op {
            Op::Write { shape, .. } if shape.0.time() > 0 => Run::Writes,
            Op::Template(_) | Op::Define { .. } => Run::Definitions,
            Op::Remove { keep: None, .. } | Op::Delete { .. } => Run::Endings,
            _ => Run::Others,
        }
    }
}

impl Layout {
    /// Applies some ops of an edit, which are numbered from `first`. `before` is shown each that may remove something.
    pub(crate) fn apply_runs(
        &mut self,
        context: &mut Context,
        mut first: usize,
        mut ops: &[Op],
        mut before: impl FnMut(&mut Self, &Op),
    ) {
        let (together_from_ops, mut fetched) = (Tuning::current().together_from_ops, first);
        while let Some(run) = ops.chunk_by(|one, next| Run::of(one) == Run::of(next)).next() {
            if fetched <= first
                && ops.len() >= FETCHED_OPS
                && matches!(ops[0], Op::Remove { keep: Some(_), .. })
            {
                self.fetch_subjects(context.edit, &ops[..FETCHED_OPS]);
                fetched = first + FETCHED_OPS;
            }
            if let [removal @ Op::Remove { keep, .. }, definition, rest @ ..] = ops
                && let Some(con) = self.redefined_by(context, [removal, definition])
            {
                before(self, removal);
                let keep = self.take_carried(context, keep.as_deref());
                self.redefine(context, con, keep, (op_priority(context.edit, first + 1), definition));
                (first, ops) = (first + 2, rest);
                continue;
            }
            let is_long = run.len() >= together_from_ops;
            match Run::of(&run[0]) {
                Run::Writes if is_long => self.write_together(context, first, run),
                Run::Definitions if is_long => self.define_together(context, first, run),
                Run::Endings if is_long => {
                    run.iter().for_each(|op| before(self, op));
                    self.end_together(context, run);
                }
                _ => {
                    for (first, ops) in (first..).step_by(FETCHED_OPS).zip(run.chunks(FETCHED_OPS)) {
                        if is_long {
                            self.fetch_subjects(context.edit, ops);
                        }
                        for (index, op) in (first..).zip(ops) {
                            before(self, op);
                            self.apply_op(context, op_priority(context.edit, index), op);
                        }
                    }
                }
            }
            (first, ops) = (first + run.len(), &ops[run.len()..]);
        }
    }

    /// Fetches the ids that up to [`FETCHED_OPS`] give, and what they remove and keep.
    fn fetch_subjects(&self, edit: Priority, ops: &[Op]) {
        self.fetch_names(ops);
        let removals = ops.iter().filter_map(|op| match op {
            Op::Remove { constraint, keep } => Some((constraint.resolve(edit), keep.as_deref())),
            _ => None,
        });
        let kept = removals.clone().filter_map(|(_, keep)| Some(keep?.shape.resolve(edit)));
        self.shapes.fetch(kept);
        let strays = self.constraints.guess(removals.map(|(id, _)| id));
        self.constraints.fetch(strays.iter().map(|&slot| self.constraints.given_name(slot)));
    }

    fn fetch_names(&self, ops: &[Op]) {
        let shapes =
            ops.iter().filter_map(|op| if let Op::Create { name, .. } = op { Some(&**name) } else { None });
        self.shapes.registry.fetch(shapes);
        self.constraints.fetch(ops.iter().filter_map(|op| Some(op.subject()?.1)));
    }

    /// For each of up to [`FETCHED_OPS`], the shape that it writes, if it does and that is here.
    #[inline]
    fn find_written(
        &self,
        landmarks: &mut Landmarks,
        edit: Priority,
        ops: &[Op],
    ) -> [Option<u32>; FETCHED_OPS] {
        let (mut ids, mut count, mut places) = ([Id::default(); FETCHED_OPS], 0, [None; FETCHED_OPS]);
        for (place, op) in places.iter_mut().zip(ops) {
            if let Op::Write { shape, .. } = op {
                ids[count] = shape.resolve(edit);
                count += usize::from(count == 0 || ids[count - 1] != ids[count]);
                *place = Some(count as u32 - 1);
            }
        }
        let mut shapes = [None; FETCHED_OPS];
        self.shapes.find_all(landmarks, &ids[..count], &mut shapes);
        places[..ops.len()].iter_mut().for_each(|place| *place = place.and_then(|it| shapes[it as usize]));
        places
    }

    /// For each of an edit's ops, the shape that it writes, if it does and that is here. Its attribute is then quick to read.
    pub(crate) fn written_shapes<'a>(&'a self, edit: &'a Edit) -> impl Iterator<Item = Option<u32>> {
        let mut landmarks = Landmarks::default();
        edit.ops.chunks(FETCHED_OPS).flat_map(move |ops| {
            let shapes = self.find_written(&mut landmarks, edit.priority(), ops);
            if ops.len() >= Tuning::current().together_from_ops {
                self.fetch_attrs(ops.iter().zip(shapes).filter_map(|(op, shape)| {
                    if let Op::Write { field, .. } = op { Some((shape?, field)) } else { None }
                }));
            }
            shapes.into_iter().take(ops.len())
        })
    }

    fn write_together(&mut self, context: &mut Context, first: usize, run: &[Op]) {
        let (edit, mut landmarks) = (context.edit, Landmarks::default());
        let (mut numbers, mut others) = (Vec::with_capacity(run.len()), Vec::new());
        for (first, ops) in (first..).step_by(FETCHED_OPS).zip(run.chunks(FETCHED_OPS)) {
            let shapes = self.find_written(&mut landmarks, edit, ops);
            for ((op, shape), index) in ops.iter().zip(shapes).zip(first..) {
                let (Op::Write { field, value, .. }, Some(shape)) = (op, shape) else { continue };
                let priority = op_priority(edit, index);
                match self.shapes.standard_attr(shape, field).filter(|_| !field.is_text()) {
                    Some(cell) => {
                        let raw = value.to_raw(false, &mut self.solver.texts);
                        numbers.push(CellWrite::new(cell, raw, priority.part()));
                    }
                    None => others.push((shape, field, value, priority)),
                }
            }
            if !others.is_empty() {
                self.fetch_attrs(others.iter().map(|&(shape, field, ..)| (shape, field)));
                others
                    .drain(..)
                    .for_each(|(shape, field, value, at)| self.merge_write(shape, field, value, at));
            }
        }
        self.merge_writes(edit, &numbers);
    }

    /// Which constraints are active does not depend on the order in which they come. So those that touch no others go first.
    fn define_together(&mut self, context: &mut Context, first: usize, run: &[Op]) {
        let (mut island, mut others) = (Island::default(), Vec::new());
        for (first, ops) in (first..).step_by(FETCHED_OPS).zip(run.chunks(FETCHED_OPS)) {
            self.fetch_names(ops);
            for (index, op) in (first..).zip(ops) {
                let id = op_priority(context.edit, index);
                let Op::Define { name, template, shapes, gap } = op else {
                    self.apply_op(context, id, op);
                    continue;
                };
                let Some(equation) = self.bind_definition(context, (id, name), (*template, *gap), shapes)
                else {
                    continue;
                };
                if let Some(con) = self.solver.add_to_island(&mut island, id, equation, &context.terms) {
                    self.register(con);
                    self.constraints.insert_name(con.0, name);
                } else {
                    others.push((id, name, equation, context.terms.clone()));
                }
            }
        }
        let left = self.solver.land(island);
        self.drain(left.into_iter().map(|con| (self.order(con), con)).collect());
        others
            .into_iter()
            .for_each(|(id, name, equation, terms)| _ = self.add_bound(id, name, equation, &terms));
    }

    fn end_together(&mut self, context: &mut Context, run: &[Op]) {
        let (edit, mut finger) = (context.edit, Finger::default());
        let mut shapes = Vec::from_iter(run.iter().filter_map(|op| {
            let Op::Delete { shape } = op else { return None };
            self.shapes.find_near(&mut context.finger, shape.resolve(edit))
        }));
        let doomed = rustc_hash::FxHashSet::from_iter(shapes.iter().copied());
        for op in run {
            let Op::Remove { constraint, .. } = op else { continue };
            let id = constraint.resolve(edit);
            context.next_removal();
            match self.find_constraint_near(&mut finger, id) {
                Some(con) if doomed.contains(&self.solver.owner(self.solver.term(con, 0))) => {
                    self.note_early_end(id, EarlyEnd::Removed)
                }
                _ => self.remove(id, None),
            }
        }
        shapes.sort_unstable();
        shapes.dedup();
        self.delete_together(&shapes);
    }

    /// Deletes some shapes, given in order. They are cut loose from the rest, and their groups then go whole.
    pub(crate) fn delete_together(&mut self, shapes: &[u32]) {
        for &shape in shapes {
            self.checks.on(shape).into_iter().for_each(|check| self.remove_check(self.checks.get(check).id));
        }
        let (cells, mut inner) = loop {
            let mut cells = Vec::with_capacity(8 * shapes.len());
            shapes.iter().for_each(|&shape| self.cells(shape).for_each(|cell| cells.push(cell)));
            let waiting = Vec::from_iter(
                cells.iter().take_while(|_| !self.waiting.is_empty()).flat_map(|&it| self.waiting.at(it)),
            );
            let mut first: Vec<Con> = match waiting.is_empty().then(|| self.solver.ties(&cells)) {
                Some(Ties::Inner(inner)) => break (cells, inner),
                Some(Ties::Outer(outer)) => outer,
                None => waiting,
            };
            first.sort_by_cached_key(|&con| (self.solver.priority(con), con));
            first.dedup();
            for con in first.into_iter().rev() {
                self.note_early_end(self.solver.priority(con), EarlyEnd::Missing);
                self.drop_constraint(con, None);
            }
        };
        inner.sort_unstable();
        inner.iter().for_each(|&con| self.note_early_end(self.solver.priority(con), EarlyEnd::Missing));
        self.solver.abandon(&cells, &inner);
        // Going last first takes each from the end of its lists, and has the next edit fill their slots in order.
        for cons in inner.rchunks(FETCHED_OPS) {
            self.constraints.fetch(cons.iter().map(|con| self.constraints.given_name(con.0)));
            cons.iter().rev().for_each(|&con| self.drop_inactive(con));
        }
        for shapes in shapes.rchunks(FETCHED_OPS) {
            self.shapes.registry.fetch(shapes.iter().map(|&shape| self.shapes.given_name(shape)));
            shapes.iter().rev().for_each(|&shape| self.drop_shape(shape));
        }
        if inner.iter().any(|&con| self.waiting.shares(con)) {
            self.retry_all(&[]);
        }
    }
}
