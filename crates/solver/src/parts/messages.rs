//! What each part claims of each of its junctions, worked out only when it is needed.
//!
//! - A claim depends on all that lies behind it. If it is fresh, so are the claims that it was made from. So a change
//!   need spread only as far as it finds fresh ones, and all but the first step of a drag finds none.
//! - A part remembers the path between two of its ends as a *bypass*, and then passes a claim along it in constant
//!   time. That lasts until the part changes, or an offer at a third end does.
//! - Most changes alter few of the claims that they make stale. So a part is not walked again for the same offers.

use super::Parts;
use crate::claim::{Claim, Transfer};
use crate::graph::Graph;
use crate::slab::NONE;
use crate::tree::{Branch, Tree};

/// In place of a junction's one listener.
const SEVERAL: u32 = NONE - 1;

/// A constraint on a path, with its two nodes and terms on it.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Link {
    pub constraint: u32,
    pub nodes: [u32; 2],
    pub terms: [u8; 2],
}

/// Everything in pairs is in the order of the vertex's `bypassed`.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct Bypass {
    /// Towards each end.
    transfers: [Transfer; 2],
    /// The constraints that are not rigid, from the first end on.
    spine: Vec<Link>,
}

impl Parts {
    /// Follows up a change in a node's wish that leaves the plan as it is.
    #[inline]
    pub fn stir(&mut self, graph: &Graph, node: u32) {
        match self.junction_at(graph, node) {
            Some(junction) => {
                self.vertices[junction].top = graph.wish(node);
                self.stir_junction(junction, NONE);
                self.spread();
            }
            None => {
                let part = graph.nodes[node].part;
                self.vertex(part).into_iter().for_each(|piece| self.note_wish(graph, piece, node));
                self.stir_part(part);
            }
        }
    }

    /// Forgets all that was worked out from a part.
    #[inline]
    pub(super) fn stir_part(&mut self, part: u32) {
        if let Some(vertex) = self.vertex(part) {
            self.vertices[vertex].bypassed = [NONE; 2];
            for &end in &self.vertices[vertex].ends {
                self.ends[end].walked = None;
                self.stack.extend(self.ends[end].is_fresh.then_some(end));
            }
            self.spread();
        }
    }

    /// Makes the claims on the stack stale, with all that were made from them.
    fn spread(&mut self) {
        while let Some(end) = self.stack.pop() {
            self.ends[end].is_fresh = false;
            self.stir_junction(self.ends[end].junction, end);
        }
    }

    #[inline]
    fn stir_junction(&mut self, junction: u32, from: u32) {
        let listeners = self.vertices[junction].listeners;
        if listeners == SEVERAL {
            for index in 0..self.vertices[junction].ends.len() {
                let end = self.vertices[junction].ends[index];
                if end != from {
                    self.stir_end(end);
                }
            }
            self.vertices[junction].listeners = from;
        } else if listeners != NONE && listeners != from {
            self.stir_end(listeners);
            self.vertices[junction].listeners = NONE;
        }
    }

    /// Tells a part that what it is offered at an end may have changed.
    #[inline]
    fn stir_end(&mut self, end: u32) {
        self.ends[end].is_stirred = true;
        let piece = &mut self.vertices[self.ends[end].piece];
        piece.entered = end;
        if !piece.bypassed.contains(&end) {
            piece.bypassed = [NONE; 2];
        }
        for &other in piece.ends.iter().filter(|&&other| other != end && self.ends[other].is_fresh) {
            self.stack.push(other);
        }
    }

    /// The strongest claim at a junction but for one end's, and its end, or `NONE` for the junction's own wish.
    #[inline]
    fn strongest(&self, junction: u32, except: u32) -> (&Claim, u32) {
        let junction = &self.vertices[junction];
        let mut best = (&junction.top, NONE);
        for &end in junction.ends.iter().filter(|&&end| end != except) {
            debug_assert!(self.ends[end].is_fresh);
            if self.ends[end].claim > *best.0 {
                best = (&self.ends[end].claim, end);
            }
        }
        best
    }

    /// What a junction offers to the part at an end.
    #[inline]
    pub(super) fn offer(&self, end: u32) -> &Claim {
        self.strongest(self.ends[end].junction, end).0
    }

    /// Puts on the stack the stale claims that a part's offers are made of, but for the offer at one end.
    #[inline]
    fn list_stale(&mut self, piece: u32, except: u32) {
        for index in 0..self.vertices[piece].ends.len() {
            let end = self.vertices[piece].ends[index];
            if end != except {
                let junction = &mut self.vertices[self.ends[end].junction];
                junction.listeners = if [NONE, end].contains(&junction.listeners) { end } else { SEVERAL };
                for &other in
                    junction.ends.iter().filter(|&&other| other != end && !self.ends[other].is_fresh)
                {
                    self.stack.push(other);
                }
            }
        }
    }

    /// Brings what a part is offered up to date, and returns its vertex, if it has one.
    #[inline]
    fn gather(&mut self, graph: &Graph, part: u32) -> Option<u32> {
        let piece = self.vertex(part)?;
        self.list_stale(piece, NONE);
        let mut done = 0;
        while let Some(&end) = self.stack.get(done) {
            self.list_stale(self.ends[end].piece, end);
            done += 1;
        }
        while let Some(end) = self.stack.pop() {
            self.refresh(graph, end);
        }
        Some(piece)
    }

    /// Hangs a part from one of its nodes, with every wish, and the offers but at some ends. Those must be up to date.
    #[inline]
    pub fn weigh(&mut self, graph: &Graph, part: u32, root: u32, except: &[u32], tree: &mut Tree) {
        self.hang(graph, part, root, tree);
        tree.weigh(graph, |end| if except.contains(&end) { Claim::NOTHING } else { *self.offer(end) });
        self.sum_up(graph, part, tree);
    }

    /// The strongest claim on a node, whatever the state of the plan.
    pub fn claim_on(&mut self, graph: &Graph, node: u32) -> Claim {
        let part = self.part_at(graph, node).0;
        if let Some((claim, _)) = self.gather(graph, part).and_then(|piece| self.ruling_claim(piece, NONE)) {
            return *claim;
        }
        let mut tree = std::mem::take(&mut self.tree);
        self.weigh(graph, part, node, &[], &mut tree);
        tree.claim_upwards(|_| true);
        let claim = tree.members[0].claim;
        self.tree = tree;
        claim
    }

    /// Brings a part's offers up to date, and plans it if one claim takes it all. Returns its source then, or `NONE`.
    #[inline]
    pub fn plan_at_once(&mut self, graph: &Graph, part: u32) -> Option<u32> {
        let piece = self.gather(graph, part)?;
        let (claim, from) = self.ruling_claim(piece, NONE)?;
        let source = claim.node().filter(|_| from == NONE).unwrap_or(NONE);
        self.slab[part].is_touched = false;
        for &end in &self.vertices[piece].ends {
            (self.ends[end].takes, self.ends[end].is_stirred) = (end != from, false);
        }
        Some(source)
    }

    /// Works out a claim from fresh ones.
    #[inline]
    fn refresh(&mut self, graph: &Graph, end: u32) {
        let piece = self.ends[end].piece;
        let (claim, decided_by) = if self.vertices[piece].bypassed.contains(&end) {
            self.pass(piece, end)
        } else if let Some((claim, from)) = self.ruling_claim(piece, end) {
            (*claim, from)
        } else {
            self.recall_walk(end).unwrap_or_else(|| self.walk_to(graph, end))
        };
        let end = &mut self.ends[end];
        (end.claim, end.decided_by, end.is_fresh) = (claim, decided_by, true);
    }

    /// Notes the offers that a claim is made of, and returns what a walk has made of the same.
    fn recall_walk(&mut self, to: u32) -> Option<(Claim, u32)> {
        let ends = &self.vertices[self.ends[to].piece].ends;
        for &from in ends.iter().filter(|&&from| from != to) {
            let offer = Some(*self.offer(from));
            if std::mem::replace(&mut self.ends[from].offered, offer) != offer {
                ends.iter().filter(|&&end| end != from).for_each(|&end| self.ends[end].walked = None);
            }
        }
        self.ends[to].walked
    }

    /// The claim at one end of a bypass, and the other end if its offer decides that, or else `NONE`.
    #[inline]
    fn pass(&self, piece: u32, to: u32) -> (Claim, u32) {
        let piece = &self.vertices[piece];
        let (side, bypass) =
            (usize::from(piece.bypassed[1] == to), piece.bypass.as_ref().expect("it is made"));
        let from = piece.bypassed[1 - side];
        let (claim, is_decided) = bypass.transfers[side].of(self.offer(from));
        (claim, if is_decided { from } else { NONE })
    }

    /// Sums up a new part that holds `node`, and works out its stale claims. All that it is offered must be fresh.
    pub(super) fn claim_downwards(&mut self, graph: &Graph, part: u32, node: u32) {
        let piece = self.vertex(part).expect("it is part of a larger group");
        for index in 0..self.vertices[piece].ends.len() {
            let end = self.vertices[piece].ends[index];
            (self.vertices[self.ends[end].junction].listeners, self.ends[end].is_stirred) = (SEVERAL, false);
            if !self.ends[end].is_fresh {
                self.refresh(graph, end);
            }
        }
        for &end in &self.vertices[piece].ends {
            let (offer, end) = (*self.offer(end), &mut self.ends[end]);
            (end.offered, end.walked) = (Some(offer), Some((end.claim, end.decided_by)));
        }
        if self.is_unsummed(part) {
            self.walk_and_sum_up(graph, part, node);
        } else if self.vertices[piece].is_rigid() {
            (self.vertices[piece].bypassed, self.vertices[piece].bypass) = ([NONE; 2], None);
        }
    }

    /// As `pass`, by a walk, which leaves a bypass from the likeliest other end, if there is one.
    #[inline(never)]
    fn walk_to(&mut self, graph: &Graph, to: u32) -> (Claim, u32) {
        let (handle, mut tree) = (self.ends[to].piece, std::mem::take(&mut self.tree));
        let piece = &self.vertices[handle];
        let others = piece.ends.iter().copied().filter(|&end| end != to);
        let from = others.max_by_key(|&end| end == piece.entered).unwrap_or(to);
        self.weigh(graph, piece.part, self.ends[to].node, &[from, to], &mut tree);
        let found = if from == to {
            tree.claim_upwards(|_| true);
            (tree.members[0].claim, NONE)
        } else {
            let start = tree.members.iter().position(|member| member.end == from).expect("it is in the part");
            let piece = &mut self.vertices[handle];
            let empty = || Box::new(Bypass { transfers: [Transfer::SAME; 2], spine: Vec::new() });
            piece.bypass.get_or_insert_with(empty).trace(graph, &mut tree, start);
            piece.bypassed = [from, to];
            self.pass(handle, to)
        };
        self.tree = tree;
        self.ends[to].walked = Some(found);
        found
    }

    /// Says that a part has been planned, as `tree` has it.
    pub fn note_plan(&mut self, part: u32, tree: &Tree) {
        self.slab[part].is_touched = false;
        for member in tree.members.iter().filter(|member| member.end != NONE) {
            (self.ends[member.end].takes, self.ends[member.end].is_stirred) = (member.taker != NONE, false);
        }
    }

    /// Given that an end's `takes` is right, lists the others at its junction that are wrong, each with what it should
    /// be. Returns whether the node is a source.
    #[inline]
    pub fn list_wrong(&self, end: u32, wrong: &mut Vec<(u32, bool)>) -> bool {
        let junction = self.ends[end].junction;
        let taker = if self.ends[end].takes { end } else { self.strongest(junction, end).1 };
        for &other in &self.vertices[junction].ends {
            if self.ends[other].takes != (other == taker) {
                wrong.push((other, other == taker));
            }
        }
        taker == NONE
    }

    /// If a wrong end's part is rigid, and flow is to come into it at an end, gives that end. It takes all the others.
    #[inline]
    pub fn rigid_inflow(&self, end: u32) -> Option<u32> {
        let from = if self.ends[end].takes { end } else { self.ends[end].decided_by };
        (from != NONE && self.vertices[self.ends[end].piece].is_rigid()).then_some(from)
    }

    /// Corrects a wrong end of an untouched part, if that only turns its bypass round. Returns the far end.
    #[inline]
    pub fn turn_bypass(&mut self, end: u32) -> Option<u32> {
        let (far, piece) = (self.ends[end].decided_by, &self.vertices[self.ends[end].piece]);
        let is_calm = |other: &u32| piece.bypassed.contains(other) || !self.ends[*other].is_stirred;
        let only_turns = (piece.bypassed == [end, far] || piece.bypassed == [far, end])
            && self.ends[far].takes != self.ends[end].takes
            && piece.ends.iter().all(is_calm);
        only_turns.then(|| {
            [end, far].into_iter().for_each(|end| self.ends[end].takes ^= true);
            far
        })
    }

    /// The links of the bypass at an end, and which of each one's two nodes it computes.
    #[inline]
    pub fn spine(&self, end: u32) -> (&[Link], usize) {
        let piece = &self.vertices[self.ends[end].piece];
        let spine = &piece.bypass.as_ref().expect("it is made").spine;
        (spine, usize::from(self.ends[piece.bypassed[1]].takes))
    }
}

impl Bypass {
    /// Follows a weighed tree from one member up to the root.
    fn trace(&mut self, graph: &Graph, tree: &mut Tree, start: usize) {
        let up = |tree: &Tree, member: usize| {
            tree.branches.get(tree.members[member].via as usize).map(|it| it.above)
        };
        let path: Vec<usize> = std::iter::successors(Some(start), |&member| up(tree, member)).collect();
        let skipped: Vec<usize> = path.iter().map(|&member| tree.members[member].via as usize).collect();
        let mut skipped = skipped.into_iter().peekable();
        tree.claim_upwards(|branch| skipped.next_if_eq(&branch).is_none());

        let steps = path.windows(2).map(|pair| (pair[0], &tree.branches[tree.members[pair[0]].via as usize]));
        let [back, onward] = &mut self.transfers;
        (*back, *onward) = (Transfer::SAME, Transfer::SAME);
        onward.or_rival(tree.members[start].claim);
        steps.clone().for_each(|(lower, branch)| cross(onward, tree, branch, [lower, branch.above]));
        back.or_rival(tree.members[0].claim);
        steps.clone().rev().for_each(|(lower, branch)| cross(back, tree, branch, [branch.above, lower]));

        self.spine.clear();
        self.spine.extend(steps.filter(|(_, it)| !graph.constraints[it.constraint].is_rigid()).map(
            |(lower, branch)| {
                let (constraint, nodes) =
                    (branch.constraint, [lower, branch.above].map(|it| tree.members[it].node));
                Link { constraint, nodes, terms: nodes.map(|node| graph.index_of(constraint, node)) }
            },
        ));
        self.spine.shrink_to_fit();
    }
}

/// Adds to a transfer a step across a branch, from one of its members to another.
#[inline]
fn cross(transfer: &mut Transfer, tree: &Tree, branch: &Branch, [from, to]: [usize; 2]) {
    let follower = if branch.follows_above { branch.above } else { branch.below.start };
    if follower == from {
        transfer.against(branch.definition);
    }
    for side in branch.below.clone().filter(|&member| member != from && member != to) {
        let offer = tree.members[side].claim;
        transfer.or_weaker(if side == follower && branch.definition > offer {
            Claim::NOTHING
        } else {
            offer
        });
    }
    if follower == to {
        transfer.with(branch.definition);
    }
    transfer.or_rival(tree.members[to].claim);
}
