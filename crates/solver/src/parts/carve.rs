//! Carving a part that is too large into several.

use super::Parts;
use crate::graph::Graph;
use crate::slab::NONE;
use crate::tree::Tree;

/// So many junctions count as all the edges of a part. One with many ends is walked far more often than one along a path, whose
/// bypass lasts, so it should be smaller.
const JUNCTIONS_TO_A_PART: u32 = 8;

impl Parts {
    /// Carves a touched part that holds `node`.
    pub(super) fn carve_again(&mut self, graph: &mut Graph, part: u32, node: u32) {
        let mut tree = std::mem::take(&mut self.tree);
        self.hang(graph, part, node, &mut tree);
        let parts = self.carve(graph, part, &mut tree);
        for (branch, &part) in tree.branches.iter().zip(&parts) {
            if !self.is_touched(part) {
                self.touch_part(part, tree.members[branch.above].node);
            }
        }
        self.tidy(graph, parts[0], node);
        self.has_carved = true;
        self.tree = tree;
    }

    /// Carves a whole group if it is too large, and takes its claims and its plan from a tree that has them.
    pub fn carve_planned(&mut self, graph: &mut Graph, tree: &mut Tree) {
        if tree.members.len() <= usize::from(graph.tuning.part_edges) + 1 {
            return;
        }
        let root = tree.members[0].node;
        let parts = self.carve(graph, graph.nodes[root].part, tree);
        for (branch, &part) in tree.branches.iter().zip(&parts) {
            for index in branch.below.clone().chain([branch.above]) {
                let member = &tree.members[index];
                let end = self.junction_at(graph, member.node).and_then(|_| self.end_at(part, member.node));
                let Some(end) = end else { continue };
                self.ends[end].takes |= member.taker == branch.constraint;
                // The tree has the claims upwards only.
                if parts.get(member.via as usize) != Some(&part) {
                    self.vertices[self.ends[end].piece].entered = end;
                    let end = &mut self.ends[end];
                    (end.claim, end.is_fresh) = (end.claim.max(tree.claim_of(branch)), true);
                }
            }
        }
        self.tidy(graph, parts[0], root);
        // Otherwise the first change far from the root would walk all the way there, long after this left the cache.
        for (branch, &part) in tree.branches.iter().zip(&parts) {
            if self.is_unsummed(part) {
                self.claim_downwards(graph, part, tree.members[branch.above].node);
            }
        }
    }

    /// Replaces a part, all of which is in `tree`. Returns each branch's new part.
    fn carve(&mut self, graph: &mut Graph, old: u32, tree: &mut Tree) -> Vec<u32> {
        let group = self.group(old);
        while let Some(&end) = self.ends_of(old).last() {
            self.remove_end(end);
        }
        // Going up, a new part starts at each branch by which enough has come to hang from a node.
        let mut parts = vec![NONE; tree.branches.len()];
        tree.members.iter_mut().for_each(|member| member.hung = 0);
        for (index, branch) in tree.branches.iter().enumerate().rev() {
            let hung: u32 = tree.members[branch.below.clone()].iter().map(|member| member.hung + 1).sum();
            let above = &mut tree.members[branch.above];
            above.hung += hung;
            if index == 0 || above.hung >= u32::from(graph.tuning.part_edges / 2) {
                (above.hung, parts[index]) =
                    (u32::from(graph.tuning.part_edges) / JUNCTIONS_TO_A_PART, self.add_vertex(group, None));
                if index > 0 && self.junction_at(graph, above.node).is_none() {
                    graph.nodes[above.node].part = self.add_vertex(group, Some(graph.wish(above.node)));
                }
            }
        }
        for (index, branch) in tree.branches.iter().enumerate() {
            if parts[index] == NONE {
                let has_sibling = tree.branches[index - 1].above == branch.above;
                parts[index] =
                    parts[if has_sibling { index - 1 } else { tree.members[branch.above].via as usize }];
            }
            self.slab[parts[index]].edges += branch.below.len() as u16;
            for member in branch.below.clone().chain([branch.above]) {
                self.place(graph, tree.members[member].node, branch.constraint, parts[index]);
            }
        }
        self.slab[old].is_touched = false;
        if old != group {
            self.remove(old);
        }
        parts
    }

    /// Puts a constraint's term at a node in a part.
    #[inline]
    fn place(&mut self, graph: &mut Graph, node: u32, constraint: u32, part: u32) {
        let Some(junction) = self.junction_at(graph, node) else {
            graph.nodes[node].part = part;
            return;
        };
        let piece = self.vertex(part).expect("it is part of a larger group");
        let end = self.end_at(part, node).unwrap_or_else(|| self.add_end(piece, junction, node));
        self.ends[end].constraints.push(constraint);
    }
}
