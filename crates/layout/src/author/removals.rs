//! Requests that remove constraints: `remove` and `delete`.
//!
//! Removing an active constraint lets in those that it kept out, which would move things before they were removed in
//! their turn. So of the constraints that go together, the waiting ones go first.

use loft_solver::Con;

use super::Draft;
use crate::{Op, Reason, Ref, Refusal, Request};

impl Request {
    pub(super) fn only_removes(&self) -> bool {
        matches!(self, Self::Remove { .. } | Self::Delete { .. } | Self::Uncheck { .. })
    }
}

impl Draft<'_> {
    /// Makes a run of a batch's requests that only remove, each given with its place in the batch.
    pub(super) fn remove_together(&mut self, run: &[(usize, &Request)]) -> Result<(), Refusal> {
        let layout = &*self.layout;
        let (mut waiting, mut rest) = (Vec::new(), Vec::new());
        for &(index, request) in run {
            let named = match request {
                Request::Remove { constraint } => layout.constraint_named(constraint),
                Request::Delete { shape } => {
                    waiting
                        .extend(layout.shapes.named(shape).into_iter().flat_map(|it| layout.waiting_on(it)));
                    None
                }
                _ => None,
            };
            match named {
                Some(con) if !layout.solver.is_active(con) => waiting.push(con),
                _ => rest.push((index, request)),
            }
        }
        waiting.sort_unstable_by_key(|&con| layout.solver.priority(con));
        waiting.dedup();
        waiting.into_iter().try_for_each(|con| self.remove(con))?;
        rest.into_iter().try_for_each(|(index, request)| self.item(index, request, 0))
    }

    pub(super) fn remove_named(&mut self, name: &str) -> Result<(), Refusal> {
        let unknown = || Refusal::new(Reason::Unknown, format!("there is no constraint {name:.80}"));
        self.remove(self.layout.constraint_named(name).ok_or_else(unknown)?)
    }

    fn remove(&mut self, con: Con) -> Result<(), Refusal> {
        self.expose_to_waiting();
        self.solve();
        let keep = self.layout.keep_for(con, self.next_priority()).map(Box::new);
        self.push(Op::Remove {
            constraint: Ref::new(self.layout.solver.priority(con), self.context.edit),
            keep,
        })
    }

    pub(super) fn delete(&mut self, name: &str) -> Result<(), Refusal> {
        let shape = self.shape(name)?;
        self.solve();
        self.expose_shape(shape);
        for con in self.layout.constraints_to_remove(shape) {
            self.remove(con)?;
        }
        self.push(Op::Delete { shape: self.shape_ref(shape) })
    }
}
