//! Joining, splitting and dividing bodies. None of it depends on the plan being current.
//!
//! A body always has some entry. Wherever that may be wrong, the part that knows the right one is touched.

use crate::Solver;
use crate::bodies::{Body, reroot};
use crate::graph::PASSIVE;
use crate::lines::STILL;
use crate::slab::NONE;
use crate::tree::Tree;
use crate::walk::Reach;

impl Solver {
    #[inline]
    pub(crate) fn could_be_rigid(&self, constraint: u32) -> bool {
        self.relation(self.graph.constraints[constraint].relation()).is_rigid()
    }

    /// Joins the bodies at a constraint that has just been attached, if it is rigid and one of them is small.
    pub(crate) fn join_bodies(&mut self, constraint: u32) {
        self.bodies.make_stale(constraint);
        for index in 0..self.graph.constraints[constraint].terms.into() {
            self.bodies.slab[self.graph.nodes[self.graph.any_node(constraint, index)].body].is_unread = false;
        }
        if !self.could_be_rigid(constraint) || self.reads_a_slot(constraint, 2) {
            return;
        }
        let mut nodes = [0, 1].map(|index| self.graph.node(constraint, index));
        let size = |solver: &Self, node| solver.bodies.slab[solver.graph.nodes[node].body].size;
        nodes.sort_by_key(|&node| size(self, node));
        let ([small, large], sizes) = (nodes, nodes.map(|node| size(self, node)));
        if sizes[0] >= self.graph.tuning.large_body {
            return;
        }
        let [gone, handle] = nodes.map(|node| self.graph.nodes[node].body);
        let Body { entry, driver, wild, slot, is_frayed, .. } = self.bodies.slab[gone];
        let moved = self.graph.reached(small, Reach::Body);
        if (slot, self.bodies.slab[handle].slot) != (STILL, STILL) && self.are_much_read(&moved) {
            return;
        }
        match driver {
            NONE => self.groups.parts.touch(&self.graph, entry),
            _ => self.groups.parts.touch_constraint(&self.graph, driver),
        }
        reroot(&mut self.graph, small);
        self.graph.constraints[constraint].set_rigid(true);
        moved.iter().for_each(|&node| self.bodies.transfer(&mut self.graph.nodes[node], handle));
        self.graph.nodes[small].up = constraint;
        self.bodies.slab[handle].wild |= wild;
        self.bodies.slab[handle].is_frayed |= is_frayed;
        self.follow_transfer(&moved, slot, handle);
        let total = sizes[0] + sizes[1];
        if total >= 2 * self.graph.tuning.large_body && total.ilog2() > sizes[1].ilog2() {
            self.bodies.overgrown.push(large);
        }
    }

    /// Follows up some nodes that have left a slot for a body.
    fn follow_transfer(&mut self, nodes: &[u32], left: u32, handle: u32) {
        let Body { slot, wild, .. } = self.bodies.slab[handle];
        if wild {
            self.bodies.bend(handle)
        } else {
            self.bodies.mark_dirty(handle)
        }
        if left != STILL || slot != STILL {
            nodes.iter().for_each(|&node| self.make_ports_stale(node));
        }
    }

    /// Frees the bodies at a constraint that has just been detached.
    pub(crate) fn part_bodies(&mut self, constraint: u32) {
        if self.graph.constraints[constraint].is_rigid() {
            return self.split_body(constraint);
        }
        for node in self.graph.adjustable(constraint) {
            let handle = self.graph.nodes[node].body;
            if self.bodies.slab[handle].driver == constraint {
                self.bodies.slab[handle].driver = NONE;
                self.bodies.mark_dirty(handle);
            }
        }
    }

    fn split_body(&mut self, constraint: u32) {
        let nodes = [0, 1].map(|index| self.graph.node(constraint, index));
        let lower = nodes[usize::from(self.graph.nodes[nodes[0]].up != constraint)];
        self.graph.nodes[lower].up = NONE;
        let handle = self.graph.nodes[lower].body;
        let Body { entry, driver, slot, .. } = self.bodies.slab[handle];
        let new = self.bodies.add_piece(handle, entry, driver);
        let moved = self.graph.smaller_side(nodes[0], nodes[1], Reach::Body);
        moved.iter().for_each(|&node| self.bodies.transfer(&mut self.graph.nodes[node], new));
        let freed = nodes[usize::from(self.graph.nodes[nodes[0]].body == self.graph.nodes[entry].body)];
        self.make_source(freed);
        self.follow_transfer(&moved, slot, new);
    }

    /// Divides the bodies that have doubled, where they can be. The plan must be current.
    #[inline]
    pub(crate) fn divide_overgrown(&mut self) {
        while let Some(node) = self.bodies.overgrown.pop() {
            let is_live = self.graph.nodes[node].part != PASSIVE;
            if is_live
                && self.bodies.slab[self.graph.nodes[node].body].size >= 2 * self.graph.tuning.large_body
            {
                self.divide_body(self.graph.nodes[node].body);
            }
        }
    }

    fn divide_body(&mut self, handle: u32) {
        let (Body { entry, driver, .. }, graph, mut tree) =
            (self.bodies.slab[handle].clone(), &self.graph, Tree::default());
        tree.hang(entry, |tree, above| {
            let rigid =
                graph.adjusters(tree.members[above].node).filter(|&it| graph.constraints[it].is_rigid());
            tree.add_branches(graph, above, rigid);
        });
        self.choose_rigid(&mut tree);
        let loose = tree.branches.iter().filter(|it| !self.graph.constraints[it.constraint].is_rigid());
        let loose: Vec<_> = loose.map(|it| (it.constraint, tree.members[it.below.start].node)).collect();
        if loose.is_empty() {
            return;
        }
        self.rebuild_bodies(&tree);
        tree.members.iter().for_each(|member| self.bodies.bend(self.graph.nodes[member.node].body));
        self.bodies.slab[self.graph.nodes[entry].body].driver = driver;
        if driver != NONE {
            self.bodies.make_stale(driver);
        }
        for (constraint, node) in loose {
            self.groups.parts.touch_constraint(&self.graph, constraint);
            self.turn_link(constraint, node);
        }
    }

    /// Going up, leaves loose each constraint that would join a large body to the rest.
    pub(crate) fn choose_rigid(&mut self, tree: &mut Tree) {
        for branch in tree.branches.iter().rev() {
            let below = tree.members.get(branch.below.start).map_or(0, |member| member.hung + 1);
            let rigid = below < self.graph.tuning.large_body && self.could_be_rigid(branch.constraint);
            self.graph.constraints[branch.constraint].set_rigid(rigid);
            tree.members[branch.above].hung += if rigid { below } else { 0 };
        }
    }

    /// Gives a tree's nodes new bodies, which are wild and dirty, and have their top nodes as sources.
    pub(crate) fn rebuild_bodies(&mut self, Tree { members, branches }: &Tree) {
        self.start_body(members[0].node);
        for branch in branches {
            if self.graph.constraints[branch.constraint].is_rigid() {
                let body = self.graph.nodes[members[branch.above].node].body;
                let node = &mut self.graph.nodes[members[branch.below.start].node];
                node.up = branch.constraint;
                self.bodies.transfer(node, body);
            } else {
                members[branch.below.clone()].iter().for_each(|member| self.start_body(member.node));
            }
        }
        if members.len() >= self.graph.tuning.large_group() {
            let nodes = members.iter().map(|member| &self.graph.nodes[member.node]);
            self.bodies.rebuilt.extend(nodes.filter(|node| node.up == NONE).map(|node| node.body));
        }
    }

    fn start_body(&mut self, node: u32) {
        let body = self.bodies.add_empty(node);
        self.bodies.mark_dirty(body);
        self.graph.nodes[node].up = NONE;
        self.bodies.transfer(&mut self.graph.nodes[node], body);
    }
}
