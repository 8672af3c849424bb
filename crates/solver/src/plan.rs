//! Keeping the plan current, one wish at a time.
//!
//! A wish above a node's rank takes the node over, and the plan turns round along one path: each constraint on the
//! way computes its weakest other node instead, until a source is displaced. The path crosses a whole body in one step.
//!
//! When a source weakens, `recent` or `replan` finds what takes over. Once a batch has used up its budget of steps, a group is
//! only marked *unplanned*. Its bodies are then left as they are until `replan` rebuilds them at the next solve.

use crate::bodies::{Body, LARGE_BODY, reroot};
use crate::convoys::Hauls;
use crate::ranks::EntryRanks;
use crate::slab::NONE;
use crate::walk::Reach;
use crate::{Attr, Rank, Solver};

/// Incremental planning may take this many steps between solves. Past that, planning each touched group once
/// is the safer bet, and no batch costs its length times the size of a group.
const PLAN_BUDGET_STEPS: usize = 200_000;

impl Solver {
    /// Says that many changes follow, so that planning waits for the next solve.
    pub fn defer_planning(&mut self) {
        self.plan_steps = PLAN_BUDGET_STEPS;
    }

    /// Whether the plan of the node's group is current, and is to be kept so.
    pub(crate) fn is_planning(&mut self, node: u32) -> bool {
        if self.plan_steps >= PLAN_BUDGET_STEPS {
            self.groups.set_unplanned(&self.graph, node, true);
        }
        !self.groups.is_unplanned(&self.graph, node)
    }

    pub(crate) fn is_source_node(&self, node: u32) -> bool {
        let body = &self.bodies.slab[self.graph.nodes[node].body];
        body.entry == node && body.driver == NONE
    }

    /// Gives a passive attribute a node that holds `value`, with a group and a body of its own.
    pub(crate) fn enlist(&mut self, attr: Attr, value: i64) -> u32 {
        let node = self.graph.add_node(attr, value);
        self.recent.note(node, self.wish_rank(node), false);
        self.graph.nodes[node].part = self.groups.add_singleton(self.graph.nodes[node].first_term != NONE);
        if self.is_planning(node) {
            let body = self.bodies.add_empty(node);
            self.bodies.slab[body].wild = false;
            self.bodies.transfer(&mut self.graph.nodes[node], body);
        }
        node
    }

    pub(crate) fn plan_wish(&mut self, node: u32, before: Rank, after: Rank) {
        self.taken.forget();
        self.recent.note(node, after, false);
        if !self.is_planning(node) {
            return;
        }
        match (self.is_source_node(node), after < before) {
            (true, true) => self.weaken(node),
            (true, false) => self.bodies.mark_dirty(self.graph.nodes[node].body),
            (false, false) => self.offer(node),
            (false, true) => {}
        }
    }

    /// Makes a source of a node, if its wish is above its rank.
    pub(crate) fn offer(&mut self, node: u32) {
        let mut ranks = EntryRanks::default();
        if self.wish_rank(node) > self.rank(node, &mut ranks) {
            self.take(node, NONE, &mut ranks);
        }
    }

    /// Plans a constraint that has just been attached, and has locked what it locks.
    pub(crate) fn plan_addition(&mut self, constraint: u32) {
        let follower = self.graph.node(constraint, 0);
        let mut ranks = EntryRanks::default();
        let priority = self.graph.priority(constraint);
        let output = match self.graph.locked_by(constraint) {
            Some(node) => node,
            None if Rank::from(priority) > self.rank(follower, &mut ranks) => follower,
            None => self.weakest(constraint, NONE, &mut ranks),
        };
        let is_small = |node| self.bodies.slab[self.graph.nodes[node].body].size < LARGE_BODY;
        if self.could_be_rigid(constraint) && self.graph.adjustable(constraint).any(is_small) {
            self.take(output, NONE, &mut ranks);
            self.join_bodies(constraint, output);
        } else {
            self.take(output, constraint, &mut ranks);
        }
    }

    /// Makes a source of `output`, which a constraint that has just been detached took at `rank`.
    pub(crate) fn plan_removal(&mut self, constraint: u32, output: u32, rank: Rank) {
        self.recent.note(output, self.wish_rank(output), false);
        if self.graph.constraints[constraint].is_rigid() {
            self.split_body(constraint, output);
        }
        let body = self.graph.nodes[output].body;
        (self.bodies.slab[body].entry, self.bodies.slab[body].driver) = (output, NONE);
        self.bodies.mark_dirty(body);
        if self.wish_rank(output) < rank {
            self.weaken(output);
        }
    }

    /// The node that a constraint computes. If it is rigid, its body is left rooted at its entry.
    pub(crate) fn rooted_output(&mut self, constraint: u32) -> u32 {
        if self.graph.constraints[constraint].is_rigid() {
            let entry = self.bodies.slab[self.graph.nodes[self.graph.node(constraint, 0)].body].entry;
            self.plan_steps += reroot(&mut self.graph, entry);
        }
        self.output_node(constraint, false)
    }

    /// The node that a constraint computes. `turned` says that it lies between its body's root and entry.
    pub(crate) fn output_node(&self, constraint: u32, turned: bool) -> u32 {
        let index = if self.graph.constraints[constraint].is_rigid() {
            usize::from((self.graph.nodes[self.graph.node(constraint, 0)].up == constraint) == turned)
        } else {
            self.graph.constraints[constraint].output.into()
        };
        self.graph.node(constraint, index)
    }

    /// Makes `node` the entry of its body, computed by `driver`, and turns the plan round behind it.
    fn take(&mut self, mut node: u32, mut driver: u32, ranks: &mut EntryRanks) {
        let mut is_upset = true;
        loop {
            self.plan_steps += 1;
            let handle = self.graph.nodes[node].body;
            let was_unsettled = self.bodies.slab[handle].dirty || self.bodies.slab[handle].wild;
            if is_upset || was_unsettled {
                self.bodies.mark_dirty(handle);
            }
            if driver != NONE {
                self.set_output(driver, node);
            }
            let body = &mut self.bodies.slab[handle];
            let entry = std::mem::replace(&mut body.entry, node);
            driver = std::mem::replace(&mut body.driver, driver);
            if driver == NONE {
                return;
            }
            node = self.weakest(driver, entry, ranks);
            is_upset = was_unsettled || !self.rounds_alike(driver, [entry, node]);
        }
    }

    /// Whether a constraint that holds when it computes one of two nodes also holds when it computes the other.
    #[inline]
    fn rounds_alike(&self, constraint: u32, nodes: [u32; 2]) -> bool {
        let coefficients = self.relation(self.graph.constraints[constraint].relation()).coefficients();
        let terms = self.graph.adjustable(constraint).zip(coefficients.unwrap_or_default());
        let mut sizes = terms.filter(|(node, _)| nodes.contains(node)).map(|(_, it)| it.abs());
        sizes.next() == sizes.next()
    }

    pub(crate) fn set_output(&mut self, constraint: u32, output: u32) {
        let index = self.graph.adjustable(constraint).position(|node| node == output);
        self.graph.constraints[constraint].output = index.expect("the output is adjustable") as u8;
        self.bodies.pages.rewire(constraint);
    }

    /// Hangs the body entered at `output` from the body across a new rigid constraint.
    fn join_bodies(&mut self, constraint: u32, output: u32) {
        let input = self.graph.across(constraint, output);
        self.plan_steps += reroot(&mut self.graph, output);
        self.leave_convoy(input);
        let [upper, lower] =
            [input, output].map(|node| self.bodies.slab[self.graph.nodes[node].body].clone());
        let (small, large) = if lower.size <= upper.size { (output, input) } else { (input, output) };
        let handle = self.graph.nodes[large].body;
        self.bodies.disband(self.graph.nodes[small].body);
        let moved = self.graph.reached(small, Reach::Body);
        self.graph.constraints[constraint].set_rigid(true);
        moved.iter().for_each(|&node| self.bodies.transfer(&mut self.graph.nodes[node], handle));
        self.graph.nodes[output].up = constraint;
        let defined = self.graph.priority(constraint).time();
        let body = &mut self.bodies.slab[handle];
        (body.entry, body.driver) = (upper.entry, upper.driver);
        body.newest_definition = defined.max(upper.newest_definition).max(lower.newest_definition);
        body.wild |= upper.wild || lower.wild;
        self.bodies.mark_dirty(handle);
        self.bodies.upset.push(constraint);
        self.patch_convoy(handle, moved);
    }

    #[inline]
    pub(crate) fn could_be_rigid(&self, constraint: u32) -> bool {
        self.relation(self.graph.constraints[constraint].relation()).is_rigid()
    }

    /// Parts a body, rooted at its entry, where the constraint that computed `output` was.
    fn split_body(&mut self, constraint: u32, output: u32) {
        self.graph.nodes[output].up = NONE;
        let handle = self.graph.nodes[output].body;
        let dirty = self.bodies.slab[handle].dirty;
        let whole = self.bodies.slab[handle].clone();
        let part = Body { size: 0, anchor: NONE, convoy: NONE, hauls: Hauls::No, dirty: false, ..whole };
        let part = self.bodies.slab.insert(part);
        let moved = self.graph.smaller_side(output, self.graph.across(constraint, output), Reach::Body);
        moved.iter().for_each(|&node| self.bodies.transfer(&mut self.graph.nodes[node], part));
        self.patch_convoy(handle, moved);
        if dirty {
            self.bodies.mark_dirty(part);
        }
    }
}
