//! Locked attributes, and the `conflict` rule.
//!
//! A constraint with one unlocked adjustable node locks it. In a tree that can go wrong in one way only: a new
//! constraint finds all its adjustable nodes locked already.
//!
//! Where no constraint of a part has a choice of more than two nodes, a lock at one end takes them all. So only that
//! part and its junctions are marked, until its constraints are about to change.

use smallvec::{SmallVec, smallvec};

use super::{Kind, Parts};
use crate::graph::{Graph, LOCKED};
use crate::slab::NONE;
use crate::walk::Nodes;

impl Graph {
    /// Whether a node is marked as locked, as each one is but those of a locked part.
    #[inline]
    fn is_marked(&self, node: u32) -> bool {
        self.nodes[node].tag & LOCKED != 0
    }

    #[inline]
    fn mark(&mut self, node: u32, is_locked: bool) {
        self.nodes[node].tag = self.nodes[node].tag & !LOCKED | if is_locked { LOCKED } else { 0 };
    }
}

impl Parts {
    #[inline]
    pub fn is_locked(&self, graph: &Graph, node: u32) -> bool {
        graph.is_marked(node) || self.slab[graph.nodes[node].part].kind == Kind::LockedPart
    }

    /// Locks what a newly attached constraint leaves no choice about, unless it conflicts. Returns whether it fits.
    #[inline]
    pub fn lock(&mut self, graph: &mut Graph, new: u32) -> bool {
        if graph.adjustable(new).all(|node| graph.is_marked(node)) {
            return false;
        }
        let mut queue: Nodes = smallvec![new];
        while let Some(constraint) = queue.pop() {
            let mut free =
                graph.adjustable(constraint).zip(0u8..).filter(|&(node, _)| !graph.is_marked(node));
            let only = free.next().filter(|_| free.next().is_none());
            drop(free);
            if let Some((node, index)) = only {
                graph.set_lock(constraint, Some(index));
                self.pass_on(graph, node, constraint, true, &mut queue);
            }
        }
        true
    }

    /// Unlocks all that rests on a constraint.
    pub fn unlock(&mut self, graph: &mut Graph, removed: u32) {
        self.spell_out_lock(graph, self.part_of(graph, removed));
        let mut queue: Nodes = smallvec![removed];
        while let Some(constraint) = queue.pop() {
            if let Some(node) = graph.locked_by(constraint) {
                graph.set_lock(constraint, None);
                self.pass_on(graph, node, constraint, false, &mut queue);
            }
        }
    }

    /// Locks or unlocks a constraint's node, with the whole parts that follow it, and queues the constraints that may.
    #[inline]
    fn pass_on(&mut self, graph: &mut Graph, node: u32, by: u32, locks: bool, queue: &mut Nodes) {
        graph.mark(node, locks);
        let Some(junction) = self.junction_at(graph, node) else {
            return queue.extend(graph.adjusters(node).filter(|&other| other != by));
        };
        let mut reached: SmallVec<[u32; 16]> = self.vertices[junction].ends[..].into();
        while let Some(end) = reached.pop() {
            let (constraints, piece) =
                (&self.ends[end].constraints, &mut self.vertices[self.ends[end].piece]);
            if !if locks { piece.is_tied && !constraints.contains(&by) } else { piece.locked_from == end } {
                queue.extend(constraints.iter().copied().filter(|&other| other != by));
                continue;
            }
            (self.slab[piece.part].kind, piece.locked_from) =
                if locks { (Kind::LockedPart, end) } else { (Kind::Part, NONE) };
            for &far in self.vertices[self.ends[end].piece].ends.iter().filter(|&&far| far != end) {
                graph.mark(self.ends[far].node, locks);
                reached.extend(
                    self.vertices[self.ends[far].junction].ends.iter().copied().filter(|&it| it != far),
                );
            }
        }
    }

    /// If a part is locked as a whole, marks each of its nodes and constraints instead.
    #[inline]
    pub(super) fn spell_out_lock(&mut self, graph: &mut Graph, part: u32) {
        let Some(root) = self.locked_from(part) else { return };
        let mut tree = std::mem::take(&mut self.tree);
        self.hang(graph, part, root, &mut tree);
        for branch in &tree.branches {
            graph.mark(tree.members[branch.below.start].node, true);
            graph.set_lock(branch.constraint, Some(branch.follows_above.into()));
        }
        self.tree = tree;
        self.slab[part].kind = Kind::Part;
        self.vertex(part).into_iter().for_each(|piece| self.vertices[piece].locked_from = NONE);
    }

    /// The junction from which a part is locked as a whole, if it is.
    #[inline]
    fn locked_from(&self, part: u32) -> Option<u32> {
        let piece = (self.slab[part].kind == Kind::LockedPart).then(|| self.vertex(part)).flatten()?;
        Some(self.ends[self.vertices[piece].locked_from].node)
    }

    /// Adds to a trail the constraints that lock some nodes, and those that force them in turn.
    pub fn trace_locks(&self, graph: &Graph, nodes: &[u32], trail: &mut super::Trail) {
        let mut stack = nodes.to_vec();
        while let Some(node) = stack.pop() {
            let own = graph.nodes[node].part;
            let ends = self.junction_at(graph, node).map_or(&[][..], |_| self.ends_of(own));
            let mut parts = ends.iter().map(|&end| self.part_with(end)).chain([own]);
            let whole = parts.find_map(|part| Some((part, self.locked_from(part).filter(|&it| it != node)?)));
            if let Some((part, from)) = whole {
                trail.add_stretch(self, graph, part, [node, from]);
                stack.push(from);
            } else if let Some(locker) = graph.adjusters(node).find(|&it| graph.locked_by(it) == Some(node)) {
                trail.named.push(locker);
                stack.extend(graph.adjustable(locker).filter(|&input| input != node));
            }
        }
    }
}
