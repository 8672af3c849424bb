//! Requests that remove constraints: `remove` and `delete`.
//!
//! Removing an active constraint lets in those that it kept out, which would move things before they were removed in
//! their turn. So of the constraints that go together, the waiting ones go first.

use loft_layout::{Op, Reason, Ref, Refusal, Request};
use loft_solver::Con;

use super::Draft;

pub(super) fn only_removes(request: &Request) -> bool {
    matches!(request, Request::Remove { .. } | Request::Delete { .. } | Request::Uncheck { .. })
}

impl Draft<'_> {
    /// Makes a run of a batch's requests that only remove, each given with its place in the batch.
    pub(super) fn remove_together(&mut self, run: &[(usize, &Request)]) -> Result<(), Refusal> {
        let layout = &*self.layout;
        let (mut waiting, mut rest) = (Vec::new(), Vec::new());
        for &(index, request) in run {
            let named = match request {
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
                Some(con) if !layout.raw().solver().is_active(con) => waiting.push(con),
                _ => rest.push((index, request)),
            }
        }
        waiting.sort_unstable_by_key(|&con| layout.raw().constraint_id(con));
        waiting.dedup();
        waiting.into_iter().try_for_each(|con| self.remove(con))?;
        rest.into_iter().try_for_each(|(index, request)| self.item(index, request, 0))
    }

    pub(super) fn remove_named(&mut self, name: &str) -> Result<(), Refusal> {
        let unknown = || Refusal::new(Reason::Unknown, format!("there is no constraint {name:.80}"));
        self.remove(self.layout.raw().constraint_named(name).ok_or_else(unknown)?)
    }

    fn remove(&mut self, con: Con) -> Result<(), Refusal> {
        self.expose_to_waiting();
        self.solve();
        let priority = self.next_priority();
        let keep = self.layout.raw_mut().keep_for(con, priority).map(Box::new);
        self.push(Op::Remove {
            constraint: Ref::new(self.layout.raw().constraint_id(con), self.context.edit),
            keep,
        })
    }

    pub(super) fn delete(&mut self, name: &str) -> Result<(), Refusal> {
        self.delete_slot(self.shape(name)?)
    }

    pub(super) fn delete_slot(&mut self, shape: u32) -> Result<(), Refusal> {
        self.solve();
        self.expose_shape(shape);
        for con in self.layout.raw().constraints_to_remove(shape) {
            self.remove(con)?;
        }
        self.push(Op::Delete { shape: self.shape_ref(shape) })
    }
}
