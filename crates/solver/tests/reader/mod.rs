//! A copy of every value, which is kept up from the solver's log alone.

use std::collections::{BTreeMap, BTreeSet};

use loft_solver::{Attr, Mover, Solver};

#[derive(Default)]
pub struct Reader {
    /// By owner.
    values: Vec<(i64, Option<Mover>)>,
    origins: BTreeMap<Mover, i64>,
    calls: usize,
}

impl Reader {
    /// The owner of each attribute is its place in `attrs`. Some calls are skipped, so that the log spans solves.
    pub fn follow_and_compare(&mut self, solver: &Solver, attrs: &[Attr]) {
        self.calls += 1;
        if self.calls % 7 > 4 {
            return;
        }
        let read = |&attr: &Attr| (solver.value(attr), solver.mover(attr));
        self.values.resize(attrs.len(), (0, None));
        if let Some(changes) = solver.take_changes() {
            let movers: BTreeSet<Mover> = changes.movers.into_iter().collect();
            for (value, mover) in &mut self.values {
                if let Some(mover) = mover.filter(|mover| movers.contains(mover)) {
                    *value = value.wrapping_add(solver.origin(mover).wrapping_sub(self.origins[&mover]));
                }
            }
            changes
                .owners
                .iter()
                .for_each(|&owner| self.values[owner as usize] = read(&attrs[owner as usize]));
            assert_eq!(self.values, attrs.iter().map(read).collect::<Vec<_>>(), "the log tells every change");
        } else {
            self.values = attrs.iter().map(read).collect();
        }

        let mut moved: BTreeMap<Mover, BTreeSet<u32>> = BTreeMap::new();
        for (owner, &(_, mover)) in (0..).zip(&self.values) {
            mover.into_iter().for_each(|mover| _ = moved.entry(mover).or_default().insert(owner));
        }
        self.origins = moved.keys().map(|&mover| (mover, solver.origin(mover))).collect();
        for (mover, owners) in moved {
            let mut listed = Vec::new();
            solver.list_moved_by(mover, &mut listed);
            assert_eq!(owners, listed.into_iter().collect(), "a mover lists all that it moves");
        }
    }
}
