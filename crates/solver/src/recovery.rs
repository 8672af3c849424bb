//! Going on after a bug in the incremental solver.
//!
//! Every server works through the same edits in the same steps, and does so again from its log at each start. So a
//! panic here would stop them all, for good. But the solution is a function of the wishes and the active constraints
//! alone, and all else is a cache. After a panic, that is thrown away, and the step is taken again without it.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{Attr, Con, Solver};

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the solver will recover from a panic on this thread, which a panic hook must then let unwind.
pub fn recovers_from_panic() -> bool {
    IS_GUARDED.get()
}

impl Solver {
    /// Takes a step that changes no wish, and that may attach or detach the one constraint `subject`.
    #[inline]
    pub(crate) fn guarded<T>(&mut self, subject: Option<Con>, step: impl Fn(&mut Self) -> T) -> T {
        let subject = subject.map(|con| (con, self.is_active(con)));
        IS_GUARDED.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| step(self)));
        IS_GUARDED.set(false);
        outcome.unwrap_or_else(|_| {
            self.start_afresh(subject);
            step(self)
        })
    }

    /// Builds every cache again, and keeps every handle. `subject` says whether one constraint is to be active.
    #[cold]
    fn start_afresh(&mut self, subject: Option<(Con, bool)>) {
        let is_active = |&con: &Con| subject.filter(|it| it.0 == con).map_or(self.is_active(con), |it| it.1);
        let active: Vec<Con> = (0..self.graph.constraints.len()).map(Con).filter(is_active).collect();
        (self.groups, self.bodies, self.agenda) = Default::default();
        self.graph.detach_all();
        for attr in (0..self.graph.attributes.slots()).map(Attr::of_cell) {
            self.node_of(attr).into_iter().for_each(|node| self.house(node));
        }
        for con in active {
            self.attach(con).expect("they fitted together before");
        }
        (self.changed, self.computed_bytes) = (self.attribute_slots(), 0);
        self.recoveries += 1;
    }
}

#[cfg(test)]
mod tests {
    use crate::{Priority, Relation, Solver};

    #[test]
    fn a_step_that_panics_is_taken_again_with_the_right_result() {
        let mut solver = Solver::default();
        let at = |time| Priority::new(time, 1, 0);
        let attrs = [1, 2, 3, 4].map(|time| solver.add_attributes(0, at(time), &[(0, false)]));
        let [two_way, one_way] =
            [2, 1].map(|it| solver.add_relation(Relation::linear(vec![1, -1], it, 0, 1)));
        let links =
            [(two_way, 1, 0), (two_way, 2, 1), (one_way, 3, 2)].map(|(relation, follower, leader)| {
                solver.add_constraint(at(5 + leader as u64), relation, 10, &[attrs[follower], attrs[leader]])
            });
        let spoil = |solver: &mut Solver| solver.bodies.slab = Default::default();
        for link in links {
            spoil(&mut solver);
            solver.activate(link).unwrap();
        }
        solver.write(attrs[1], 100, at(9));
        spoil(&mut solver);
        solver.solve();
        assert_eq!(attrs.map(|attr| solver.value(attr)), [90, 100, 110, 120]);

        spoil(&mut solver);
        solver.deactivate(links[0], None);
        solver.solve();
        assert_eq!(attrs.map(|attr| solver.value(attr)), [0, 100, 110, 120]);
        assert!(solver.self_check().unwrap_err().contains("recovered"), "tests never pass by a recovery");
        assert!(std::mem::take(&mut solver.recoveries) >= 3);
        solver.self_check().unwrap();
    }
}
