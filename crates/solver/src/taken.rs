//! Asking at which wish's step many attributes are taken, without paying for the depth of their group each time.
//!
//! Every removal asks, so deleting a long run from its far end would cost the square of its length. But a removal whose
//! keep stands just above that wish changes no answer, so answers are remembered until any other change.

use rustc_hash::FxHashMap;

use crate::bodies::reroot;
use crate::slab::NONE;
use crate::walk::Nodes;
use crate::{Attr, Con, Keep, Priority, Rank, Solver};

/// Remembering costs more than one walk, so it starts only after this many steps without a change.
/// Debug builds use a low number, so that tests go both ways.
const REMEMBER_FROM_STEPS: usize = if cfg!(debug_assertions) { 3 } else { 200_000 };

#[derive(Clone, Default)]
pub(crate) struct Taken {
    /// The `wish` of the rank of some nodes that are not locked.
    pub at: FxHashMap<u32, Priority>,
    steps: usize,
}

impl Taken {
    #[inline]
    pub fn forget(&mut self) {
        if self.steps != 0 {
            *self = Self::default();
        }
    }
}

impl Solver {
    /// The wish at whose step the attribute was taken, or `None` if it is locked. A keep counts as the wish that
    /// it stands above. Solve first.
    pub fn taken_at(&mut self, attr: Attr) -> Option<Priority> {
        let Some(node) = self.node_of(attr) else { return Some(self.graph.attributes.wish(attr).0.wish) };
        if self.graph.is_locked(node) {
            return None;
        }
        if self.taken.steps >= REMEMBER_FROM_STEPS {
            return Some(self.remember(node));
        }
        // Asking is no part of planning, and does not count against its budget.
        let planned = self.plan_steps;
        let rank = self.rank(node, &mut Default::default());
        self.taken.steps += std::mem::replace(&mut self.plan_steps, planned) - planned;
        Some(rank.wish)
    }

    /// The attribute that an active constraint computes, and what it was [`taken_at`](Solver::taken_at). Solve first.
    pub fn taken_by(&mut self, con: Con) -> (Attr, Option<Priority>) {
        let node = self.rooted_output(con.0);
        let attr = self.graph.nodes[node].attr();
        (attr, self.taken_at(attr))
    }

    /// The node that removing a constraint frees, and its rank, or one above it that `keep` still matches.
    /// Forgets the answers unless the removal leaves them all as they are.
    pub(crate) fn freed_by(&mut self, constraint: u32, keep: Option<(Attr, Keep)>) -> (u32, Rank) {
        let node = self.rooted_output(constraint);
        let kept = keep.filter(|&(attr, _)| attr == self.graph.nodes[node].attr()).map(|(_, keep)| keep.rank);
        if let Some(kept) = kept
            && self.taken.at.get(&node) == Some(&kept.wish)
            && kept.lift > self.graph.attributes.highest_lift
        {
            return (node, kept);
        }
        let rank = self.rank(node, &mut Default::default());
        let in_place = kept.is_some_and(|kept| kept.wish == rank.wish && kept > rank);
        let locked_alone = rank == Rank::LOCKED && self.graph.adjusters(node).nth(1).is_none();
        if !in_place && !locked_alone {
            self.taken.forget();
        }
        (node, rank)
    }

    /// Works out the answer for a node that is not locked, and for all upstream of it that lack one.
    fn remember(&mut self, start: u32) -> Priority {
        let mut stack = vec![start];
        while let Some(node) = stack.pop() {
            if self.taken.at.contains_key(&node) {
                continue;
            }
            let body = &self.bodies.slab[self.graph.nodes[node].body];
            reroot(&mut self.graph, body.entry);
            let taker = if body.entry == node { body.driver } else { self.graph.nodes[node].up };
            if taker == NONE {
                self.taken.at.insert(node, self.wish_rank(node).wish);
                continue;
            }
            let is_free_input = |&input: &u32| input != node && !self.graph.is_locked(input);
            let inputs: Nodes = self.graph.adjustable(taker).filter(is_free_input).collect();
            // `None`, for an input without an answer, is the least.
            match inputs.iter().map(|input| self.taken.at.get(input)).min().flatten() {
                Some(&last) => drop(self.taken.at.insert(node, self.raised(last.into(), taker, node).wish)),
                None => stack.extend([node].into_iter().chain(inputs)),
            }
        }
        self.taken.at[&start]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Relation;

    fn at(time: u64) -> Priority {
        Priority::new(time, 1, 0)
    }

    #[test]
    fn a_late_keep_on_a_remembered_wish_gives_way_to_a_later_one() {
        let keep = |lift, value| Keep { rank: Rank { wish: at(10), lift: at(lift) }, value };
        let mut solver = Solver::default();
        let [a, b, c] = [1, 2, 3].map(|time| solver.add_attributes(0, at(time), &[(0, false)]));
        let equal = solver.add_relation(Relation::linear(vec![1, -1], 2, 0, 1));
        let cons =
            [(4, [b, a]), (5, [c, b])].map(|(time, ends)| solver.add_constraint(at(time), equal, 0, &ends));
        cons.iter().for_each(|&con| solver.activate(con).unwrap());
        solver.set_keep(a, Some(keep(13, 100)));
        solver.set_keep(c, Some(keep(12, 200)));
        solver.solve();
        solver.taken.steps = REMEMBER_FROM_STEPS;
        assert_eq!(solver.taken_by(cons[0]), (b, Some(at(10))));
        solver.deactivate(cons[0], Some((b, keep(11, 100))));
        solver.solve();
        assert_eq!([a, b, c].map(|attr| solver.value(attr)), [100, 200, 200]);
    }

    #[test]
    fn removing_a_run_from_its_far_end_walks_it_a_bounded_number_of_times() {
        const LENGTH: u64 = 5_000;
        for coefficients in [[1, -1], [1, 1]] {
            let mut solver = Solver::default();
            let link = solver.add_relation(Relation::linear(coefficients.into(), 2, 0, 1));
            let one_way = solver.add_relation(Relation::linear(vec![1, -1], 1, 0, 1));
            let (mut last, mut cons) = (solver.add_attributes(0, at(1), &[(0, false)]), Vec::new());
            for time in (1..=LENGTH).map(|index| index * 4) {
                let next = solver.add_attributes(0, at(time), &[(0, false); 2]);
                cons.push(solver.add_constraint(at(time + 1), link, 1, &[next, last]));
                cons.push(solver.add_constraint(at(time + 2), one_way, 1, &[next.nth(1), next]));
                last = next;
            }
            cons.iter().for_each(|&con| solver.activate(con).unwrap());
            let mut steps = 0;
            for (con, lift) in cons.into_iter().rev().zip((LENGTH * 5..).map(at)) {
                solver.solve();
                let before = solver.taken.steps;
                let (attr, taken_at) = solver.taken_by(con);
                let keep =
                    Keep { rank: Rank { wish: taken_at.unwrap_or(lift), lift }, value: solver.value(attr) };
                steps += solver.taken.steps - before;
                solver.deactivate(con, Some((attr, keep)));
                steps += solver.plan_steps;
            }
            assert!(steps < 2 * REMEMBER_FROM_STEPS + 10 * LENGTH as usize, "{steps} steps");
        }
    }
}
