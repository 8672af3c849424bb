//! What a part knows of itself, so that most questions about it need no walk.

use super::{Parts, Vertex};
use crate::claim::Claim;
use crate::graph::Graph;
use crate::slab::NONE;
use crate::tree::Tree;

impl Vertex {
    /// Whether it is a part that is known to have only rigid constraints.
    #[inline]
    pub(super) fn is_rigid(&self) -> bool {
        self.top != Claim::LOCKED
    }
}

impl Parts {
    /// The junction that a node follows, if the part that computes it leaves no choice on the way. Solve first.
    pub fn inflow(&self, graph: &Graph, node: u32) -> Option<u32> {
        let own = graph.nodes[node].part;
        let part = match self.junction_at(graph, node) {
            Some(_) => self.part_with(*self.ends_of(own).iter().find(|&&end| self.ends[end].takes)?),
            None => own,
        };
        let piece = Some(&self.vertices[self.vertex(part)?]).filter(|piece| piece.is_tied)?;
        piece.ends.iter().map(|&end| &self.ends[end]).find(|end| !end.takes).map(|end| end.node)
    }

    #[inline]
    pub(super) fn is_unsummed(&self, part: u32) -> bool {
        self.vertex(part).is_some_and(|piece| !self.vertices[piece].is_summed)
    }

    /// Sums up a part that has just been weighed in `tree`, if it has a vertex and that has not been done.
    #[inline]
    pub(super) fn sum_up(&mut self, graph: &Graph, part: u32, tree: &Tree) {
        let Some(piece) = self.vertex(part).filter(|_| self.is_unsummed(part)) else { return };
        let piece = &mut self.vertices[piece];
        let constraints = || tree.branches.iter().map(|branch| &graph.constraints[branch.constraint]);
        let newest =
            tree.branches.iter().map(|branch| &branch.definition).max().expect("it has a constraint");
        let wishes = tree.members.iter().filter(|member| member.end == NONE).map(|member| &member.claim);
        let is_rigid = constraints().all(|constraint| constraint.is_rigid());
        piece.top = if is_rigid { *wishes.fold(newest, Ord::max) } else { Claim::LOCKED };
        piece.is_tied = constraints().all(|constraint| constraint.adjustable == 2);
        piece.newest = newest.rank.wish;
        piece.length = tree.length();
        piece.is_summed = true;
    }

    /// The same for one that holds `node`, and has not been weighed.
    pub(super) fn walk_and_sum_up(&mut self, graph: &Graph, part: u32, node: u32) {
        let mut tree = std::mem::take(&mut self.tree);
        self.hang(graph, part, node, &mut tree);
        tree.weigh(graph, |_| Claim::NOTHING);
        self.sum_up(graph, part, &tree);
        self.tree = tree;
    }

    /// Keeps a part's `top` true after the wish of one of its own nodes has changed.
    #[inline]
    pub(super) fn note_wish(&mut self, graph: &Graph, piece: u32, node: u32) {
        let piece = &mut self.vertices[piece];
        if piece.is_rigid() {
            let wish = graph.wish(node);
            if wish >= piece.top {
                piece.top = wish;
            } else if piece.top.node() == Some(node) {
                (piece.top, piece.is_summed) = (Claim::LOCKED, false);
            }
        }
    }

    /// Readies a part, which holds `node`, for a change in its constraints or its ends.
    #[inline]
    pub(super) fn open(&mut self, graph: &mut Graph, part: u32, node: u32) {
        self.spell_out_lock(graph, part);
        self.forget_summary(part);
        self.touch_part(part, node);
    }

    #[inline]
    pub(super) fn forget_summary(&mut self, part: u32) {
        if let Some(piece) = self.vertex(part) {
            let piece = &mut self.vertices[piece];
            (piece.is_summed, piece.is_tied, piece.length, piece.top) = (false, false, 0, Claim::LOCKED);
            piece.measured.take();
            piece.newest_marked.take();
        }
    }

    pub fn forget_marks(&mut self) {
        if self.has_marks.take().is_some() {
            (0..self.vertices.slots()).for_each(|vertex| _ = self.vertices[vertex].newest_marked.take());
        }
    }

    /// The claim that takes all of a rigid part, leaving out one end's offer, and the end that it comes in at, or `NONE`.
    /// `None` if the part is not known to be rigid, or one of its definitions is the strongest.
    #[inline]
    pub(super) fn ruling_claim(&self, piece: u32, except: u32) -> Option<(&Claim, u32)> {
        let piece = &self.vertices[piece];
        let mut best = piece.is_rigid().then_some((&piece.top, NONE))?;
        for &end in piece.ends.iter().filter(|&&end| end != except) {
            best = best.max((self.offer(end), end));
        }
        (best.1 != NONE || best.0.node().is_some()).then_some(best)
    }
}
