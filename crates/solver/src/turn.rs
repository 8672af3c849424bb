//! Giving bodies the entries and drivers that the plan has chosen, and telling evaluation what that changes.

use crate::Solver;
use crate::bodies::{Bodies, reroot};
use crate::graph::Graph;
use crate::parts::Link;
use crate::slab::NONE;

/// Has a link compute its node on one side in place of the other.
#[inline(always)]
fn turn(graph: &mut Graph, bodies: &mut Bodies, link: &Link, side: usize) {
    let (node, stored) = (link.nodes[side], &mut graph.constraints[link.constraint]);
    stored.output = link.terms[side];
    let body = &mut bodies.slab[graph.nodes[node].body];
    (body.entry, body.driver) = (node, link.constraint);
    if !bodies.lines.turn(stored) {
        bodies.make_stale(link.constraint);
    }
}

impl Solver {
    #[inline]
    pub(crate) fn make_source(&mut self, node: u32) {
        if !self.is_source_node(node) {
            let handle = self.graph.nodes[node].body;
            (self.bodies.slab[handle].entry, self.bodies.slab[handle].driver) = (node, NONE);
            self.bodies.mark_dirty(handle);
        }
    }

    /// Has a constraint that is not rigid compute a node, if it does not yet.
    #[inline]
    pub(crate) fn turn_link(&mut self, constraint: u32, node: u32) {
        let body = &self.bodies.slab[self.graph.nodes[node].body];
        if (body.entry, body.driver) != (node, constraint) {
            let terms = [self.graph.constraints[constraint].output, self.graph.index_of(constraint, node)];
            let nodes = [self.graph.node(constraint, terms[0].into()), node];
            turn(&mut self.graph, &mut self.bodies, &Link { constraint, nodes, terms }, 1);
        }
    }

    /// Turns round every link of the bypass at an end.
    pub(crate) fn turn_spine(&mut self, end: u32) {
        let (spine, side) = self.groups.parts.spine(end);
        spine.iter().for_each(|link| turn(&mut self.graph, &mut self.bodies, link, side));
    }

    /// The node that a constraint computes. If it is rigid, its body is left rooted at its entry.
    pub(crate) fn rooted_output(&mut self, constraint: u32) -> u32 {
        if self.graph.constraints[constraint].is_rigid() {
            let entry = self.bodies.slab[self.graph.nodes[self.graph.node(constraint, 0)].body].entry;
            reroot(&mut self.graph, entry);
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
}
