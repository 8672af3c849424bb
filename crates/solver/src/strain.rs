//! Rigid constraints that no longer hold, because they are new or something that they read has changed.
//!
//! One side of the body is shifted. But a constraint that reads a slot would need that at every step of a drag. It is left
//! loose instead, as a link between two bodies like any other.

use crate::Solver;
use crate::bodies::is_tame;
use crate::graph::PASSIVE;
use crate::lines::STILL;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::walk::Reach;

/// With more strained constraints than this, or with sides that add up to a quarter of it, one pass over a body beats shifting a side
/// for each.
const MOST_SHIFTS: u8 = 8;

impl Solver {
    /// The nodes in a constraint's terms, from one on.
    #[inline]
    fn nodes_read(&self, constraint: u32, from: u8) -> impl Iterator<Item = u32> {
        let read = from..self.graph.constraints[constraint].terms;
        read.map(move |index| self.graph.any_node(constraint, index.into())).filter(|&node| node != PASSIVE)
    }

    #[inline]
    pub(crate) fn reads_a_slot(&self, constraint: u32, from: u8) -> bool {
        self.nodes_read(constraint, from)
            .any(|node| self.bodies.slab[self.graph.nodes[node].body].slot != STILL)
    }

    /// Follows up a stale constraint that holds a body together.
    #[inline]
    pub(crate) fn follow_strain(&mut self, constraint: u32, handle: u32) {
        if self.reads_a_slot(constraint, 2) {
            self.bodies.slab[handle].is_frayed = true;
            return self.bodies.mark_dirty(handle);
        }
        let (wanted, body) = (self.compute(constraint, 0), &self.bodies.slab[handle]);
        let error = wanted.wrapping_sub(self.bodies.value(&self.graph.nodes[self.graph.node(constraint, 0)]));
        if body.wild || !is_tame(wanted) || error != 0 && body.shifts >= MOST_SHIFTS {
            self.bodies.bend(handle);
        } else if error != 0 {
            self.shift(constraint, handle, error);
        }
    }

    /// Moves a rigid constraint's follower by `error` against its other end, by shifting the smaller side. If much
    /// reads even that, the constraint is left loose.
    fn shift(&mut self, constraint: u32, handle: u32, error: i64) {
        let (first, second) = (self.graph.node(constraint, 0), self.graph.node(constraint, 1));
        self.graph.constraints[constraint].set_rigid(false);
        let side = self.graph.smaller_side(first, second, Reach::Body);
        self.graph.constraints[constraint].set_rigid(true);
        if self.are_much_read(&side) {
            let pieces = self.divide_at(handle, &mut Vec::new(), |_, link| link == constraint);
            return pieces.into_iter().for_each(|piece| self.bodies.mark_dirty(piece));
        }
        let distance = if side[0] == first { error } else { -error };
        for &node in &side {
            self.graph.nodes[node].offset += distance;
            self.bodies.log.changed(self.graph.nodes[node].attr());
            self.make_ports_stale(node);
            if !is_tame(self.graph.nodes[node].offset) {
                self.bodies.bend(handle);
            }
        }
        self.changed += side.len();
        let body = &mut self.bodies.slab[handle];
        body.shifts += (4 * usize::from(MOST_SHIFTS) * side.len()).div_ceil(body.size as usize) as u8;
        self.bodies.mark_dirty(handle);
    }

    /// Divides a body at each rigid constraint that reads a node, since where some of those move the others soon do, and
    /// settles the pieces. That does not change the plan.
    #[inline(never)]
    pub(crate) fn loosen(&mut self, handle: u32, agenda: &mut Agenda) {
        let reads_node = |solver: &Self, link| solver.nodes_read(link, 2).next().is_some();
        for piece in self.divide_at(handle, &mut agenda.members, reads_node) {
            self.settle(piece, agenda);
            self.follow_all_stale(agenda);
        }
    }

    /// Divides a body at some of its constraints, and returns the pieces from its entry outwards.
    pub(crate) fn divide_at(
        &mut self,
        handle: u32,
        members: &mut Vec<(u32, u32)>,
        is_loose: impl Fn(&Self, u32) -> bool,
    ) -> Vec<u32> {
        self.list_members(handle, members);
        self.bodies.slab[handle].is_unread = false;
        self.graph.nodes[members[0].0].up = NONE;
        let mut pieces = vec![handle];
        for &(node, link) in &members[1..] {
            let (body, up) = if !is_loose(self, link) {
                (self.graph.nodes[self.graph.across(link, node)].body, link)
            } else {
                self.graph.constraints[link].set_rigid(false);
                self.graph.constraints[link].output = self.graph.index_of(link, node);
                self.groups.parts.loosen(&self.graph, link);
                let piece = self.bodies.add_piece(handle, node, link);
                pieces.push(piece);
                (piece, NONE)
            };
            self.graph.nodes[node].up = up;
            if body != handle {
                self.bodies.transfer(&mut self.graph.nodes[node], body);
            }
        }
        pieces
    }
}
