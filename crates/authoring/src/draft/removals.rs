//! Requests that remove constraints: `remove` and `delete`.
//!
//! Removing an active constraint lets in those that it kept out, which would move things before they were removed in
//! their turn. So of the constraints that go together, the waiting ones go first.
//!
//! Shapes that are deleted together are first cut loose from the rest. Nothing that happens among them can then move anything
//! that stays, so their own constraints go with no keeps. Those ops are applied only when something must read the layout, or the
//! edit is past refusing, which spares noting how to take them back.

use std::ops::Range;

use loft_layout::raw::FETCHED_OPS;
use loft_layout::{Op, Reason, Ref, Refusal, Request, VerdictState};
use loft_solver::Con;
use rustc_hash::FxHashSet;

use super::{Draft, op_priority};

/// Shapes that the edit has deleted, and that are still in the layout.
#[derive(Default)]
pub(super) struct Doomed {
    pub shapes: FxHashSet<u32>,
    /// The constraints among them.
    pub ties: Vec<Con>,
    /// The ops that are yet to be applied.
    ops: Range<usize>,
}

pub(super) fn only_removes(request: &Request) -> bool {
    matches!(request, Request::Remove { .. } | Request::Delete { .. } | Request::Uncheck { .. })
}

fn deleted_by(request: &Request) -> Option<&str> {
    if let Request::Delete { shape } = request { Some(shape) } else { None }
}

impl Draft<'_> {
    /// Makes a run of a batch's requests that only remove, each given with its place in the batch.
    pub(super) fn remove_together(&mut self, run: &[(usize, &Request)]) -> Result<(), Refusal> {
        if run.is_empty() {
            return Ok(());
        }
        self.catch_up();
        let layout = &*self.layout;
        let (mut waiting, mut rest) = (Vec::new(), Vec::new());
        let has_waiting = layout.raw().waiting().next().is_some();
        for &(index, request) in run {
            let named = match request {
                _ if !has_waiting => None,
                Request::Remove { constraint } => layout.raw().constraint_named(constraint),
                Request::Delete { shape } => {
                    waiting.extend(
                        layout
                            .raw()
                            .shape_named(shape)
                            .into_iter()
                            .flat_map(|it| layout.raw().waiting_on(it)),
                    );
                    None
                }
                _ => None,
            };
            match named {
                Some(con) if !layout.raw().solver().is_active(con) => {
                    self.spelled.iter_mut().for_each(|all| all.push(request.clone()));
                    if self.minds_relations() {
                        self.untidy.note_naming(layout, con);
                    }
                    waiting.push(con);
                }
                _ => rest.push((index, request)),
            }
        }
        waiting.sort_unstable_by_key(|&con| layout.raw().constraint_id(con));
        waiting.dedup();
        waiting.into_iter().try_for_each(|con| self.remove(con))?;
        let mut rest = &rest[..];
        while let Some(&(index, request)) = rest.first() {
            self.catch_up();
            // An id that comes again means the shape that it has passed to by then.
            let raw = self.layout.raw();
            let shapes = Vec::from_iter(rest.iter().enumerate().map_while(|(nth, &(_, request))| {
                let shape = deleted_by(request)?;
                if nth % FETCHED_OPS == 1 {
                    raw.fetch_shapes(rest[nth..].iter().take(FETCHED_OPS).map_while(|it| deleted_by(it.1)));
                }
                raw.shape_named(shape).filter(|&it| self.doomed.shapes.insert(it))
            }));
            rest[..shapes.len()].iter().for_each(|&(_, deletion)| self.note_spelled(|| deletion.clone()));
            match &shapes[..] {
                [] => self.item(index, request, 0)?,
                _ => self.delete_doomed(&shapes).map_err(|it| Refusal { item: Some(index), ..it })?,
            }
            rest = &rest[shapes.len().max(1)..];
        }
        Ok(())
    }

    pub(super) fn remove_named(&mut self, name: &str) -> Result<(), Refusal> {
        let unknown = || Refusal::new(Reason::Unknown, format!("there is no constraint {name:.80}"));
        let con = self.layout.raw().constraint_named(name);
        // A relation that shares a formula, or that needs none, has only its check.
        if con.is_none() && self.layout.check(name).is_some_and(|it| it.kept().is_some()) {
            return self.imply(&Request::Uncheck { check: name.into() });
        }
        self.note_spelled(|| Request::Remove { constraint: name.into() });
        let con = con.ok_or_else(unknown)?;
        if self.minds_relations() {
            self.solve();
            self.untidy.note_naming(self.layout, con);
        }
        self.remove(con)
    }

    pub(super) fn remove(&mut self, con: Con) -> Result<(), Refusal> {
        self.expose_to_waiting();
        self.solve();
        if self.minds_relations() {
            self.untidy.note_removal(self.layout, con);
        }
        let priority = self.next_priority();
        let keep = self.layout.raw_mut().keep_for(con, priority).map(Box::new);
        self.push(Op::Remove {
            constraint: Ref::new(self.layout.raw().constraint_id(con), self.context.edit),
            keep,
        })
    }

    pub(super) fn delete(&mut self, name: &str) -> Result<(), Refusal> {
        self.delete_slots(&[self.shape(name)?])
    }

    pub(super) fn delete_slots(&mut self, shapes: &[u32]) -> Result<(), Refusal> {
        self.doomed.shapes.extend(shapes);
        self.delete_doomed(shapes)
    }

    /// Deletes the doomed shapes, in this order.
    fn delete_doomed(&mut self, shapes: &[u32]) -> Result<(), Refusal> {
        shapes.iter().try_for_each(|&shape| self.refuse_if_frozen(shape))?;
        self.exposed.own.clear();
        self.solve();
        self.exposed.at_risk.note_deletions(self.layout, shapes);
        shapes.iter().for_each(|&shape| self.expose_shape(shape));
        for &shape in if self.minds_relations() { shapes } else { &[] } {
            self.untidy.note_deletion(self.layout, shape, |it| self.doomed.shapes.contains(&it));
        }
        let (raw, mut seen) =
            (self.layout.raw(), FxHashSet::with_capacity_and_hasher(2 * shapes.len(), Default::default()));
        // Nobody has seen the ties of an import that awaits its verdict. They go as those made elsewhere meanwhile do.
        let is_unseen =
            |id| self.layout.is_hidden(id) && self.layout.verdict_state(id) == VerdictState::Pending;
        let all = shapes.iter().flat_map(|&shape| raw.constraints_to_remove(shape));
        let all = all.filter(|&con| seen.insert(con) && !is_unseen(raw.constraint_id(con)));
        let (inner, outer): (Vec<Con>, Vec<Con>) = all.partition(|&con| {
            raw.solver().is_active(con) && raw.shapes_of(con).all(|it| self.doomed.shapes.contains(&it))
        });
        outer.into_iter().try_for_each(|con| self.remove(con))?;
        self.solve();
        self.ops.reserve(inner.len() + shapes.len() + super::NOTES);
        let first = self.ops.len();
        for &con in &inner {
            let constraint = Ref::new(self.layout.raw().constraint_id(con), self.context.edit);
            self.postpone(Op::Remove { constraint, keep: None })?;
        }
        shapes.iter().try_for_each(|&shape| self.postpone(Op::Delete { shape: self.shape_ref(shape) }))?;
        (self.doomed.ties, self.doomed.ops) = (inner, first..self.ops.len());
        Ok(())
    }

    fn postpone(&mut self, op: Op) -> Result<(), Refusal> {
        self.admit(&op).map(|_| self.ops.push(op))
    }

    /// Takes the doomed shapes out of the layout, so that they can be put back.
    pub(super) fn catch_up(&mut self) {
        if self.doomed.shapes.is_empty() {
            return;
        }
        let (start, ops) = (self.first_op(), std::mem::take(&mut self.ops));
        for index in std::mem::take(&mut self.doomed).ops {
            let priority = op_priority(self.context.edit, start + index);
            self.prepare_undo(priority, &ops[index]);
            self.layout.raw_mut().apply_op(&mut self.context, priority, &ops[index]);
        }
        self.ops = ops;
    }

    /// Takes them out for good.
    pub(super) fn apply_postponed(&mut self) {
        let ops = std::mem::take(&mut self.doomed).ops;
        let first = self.first_op() + ops.start;
        self.layout.raw_mut().apply_all(&mut self.context, first, &self.ops[ops]);
    }
}
