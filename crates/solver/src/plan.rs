//! Keeping the plan current. Changes only touch [parts](crate::parts), and a solve plans those once.
//!
//! The plan matches each constraint with a node, and is the one such matching that grants the strongest wishes. So it
//! differs from the last along separate paths, each of which starts in a touched part. Where one leaves a part, the
//! parts at that junction disagree about who computes it, and it is followed until all agree. However many changes
//! there were, no constraint turns twice.

use crate::bodies::granted_towards_root;
use crate::risen::MOST_RISEN;
use crate::slab::NONE;
use crate::{Attr, Con, Priority, Rank, Solver};

impl Solver {
    pub(crate) fn is_source_node(&self, node: u32) -> bool {
        let body = &self.bodies.slab[self.graph.nodes[node].body];
        body.entry == node && body.driver == NONE
    }

    #[inline]
    pub(crate) fn is_locked_node(&self, node: u32) -> bool {
        self.groups.parts.is_locked(&self.graph, node)
    }

    /// Gives a passive attribute a node that holds `value`, with a group and a body of its own.
    pub(crate) fn enlist(&mut self, attr: Attr, value: i64) -> u32 {
        let node = self.graph.add_node(attr, value);
        self.house(node);
        node
    }

    /// Gives a node a group and a body of its own.
    pub(crate) fn house(&mut self, node: u32) {
        self.graph.nodes[node].part = self.groups.add_singleton(self.graph.nodes[node].first_term != NONE);
        let body = self.bodies.add_empty(node);
        self.bodies.slab[body].wild = self.holds_text(node);
        self.bodies.transfer(&mut self.graph.nodes[node], body);
    }

    /// Follows up a change in a node's wish. One that is granted and rises, or is refused and falls, turns nothing.
    #[inline]
    pub(crate) fn plan_wish(&mut self, node: u32, has_fallen: bool) {
        if has_fallen {
            self.recall_spared();
        }
        let is_source = self.is_source_node(node);
        if is_source {
            self.bodies.mark_dirty(self.graph.nodes[node].body);
        }
        if !is_source && !has_fallen && self.groups.parts.risen.len() < MOST_RISEN {
            self.groups.parts.risen.push((NONE, node));
            self.groups.parts.stir(&self.graph, node);
        } else if is_source == has_fallen {
            self.groups.parts.touch(&self.graph, node);
        } else {
            self.groups.parts.stir(&self.graph, node);
        }
    }

    /// Whether a new constraint will compute its follower, in place of that one's own wish. That is as if the wish rose.
    #[inline]
    pub(crate) fn only_takes_a_source(&self, constraint: u32) -> bool {
        let (graph, follower) = (&self.graph, self.graph.node(constraint, 0));
        self.groups.parts.is_settled_at(graph, follower)
            && self.is_source_node(follower)
            && (graph.constraints[constraint].adjustable == 1
                || graph.definition(constraint) > graph.wish(follower))
    }

    /// Plans such a constraint, once it is attached. If its follower is still the entry of a body that it has joined,
    /// that is left to the next solve.
    #[inline]
    pub(crate) fn take_source(&mut self, constraint: u32) {
        let (follower, is_rigid) =
            (self.graph.node(constraint, 0), self.graph.constraints[constraint].is_rigid());
        if is_rigid && self.is_source_node(follower) {
            return;
        }
        if self.groups.parts.untouch() && !is_rigid {
            self.turn_link(constraint, follower);
        }
    }

    /// The node that a constraint computes, if the plan is current and that is no junction.
    pub(crate) fn settled_output(&mut self, constraint: u32) -> Option<u32> {
        let output = self.groups.parts.is_settled().then(|| self.rooted_output(constraint))?;
        self.groups.parts.is_settled_at(&self.graph, output).then_some(output)
    }

    /// Follows up the removal of the constraint that computed such a node. Its inputs have lost only a refused claim.
    pub(crate) fn plan_only_at(&mut self, node: u32) {
        if self.groups.parts.untouch() && !self.groups.is_alone(&self.graph, node) {
            self.groups.parts.touch(&self.graph, node);
        }
    }

    /// Brings every output, entry and driver up to date.
    #[inline]
    pub(crate) fn plan(&mut self) {
        self.groups.parts.spared.clear();
        self.weigh_risen();
        let mut wrong = Vec::new();
        while let Some((part, node)) = self.groups.parts.next_touched(&self.graph) {
            self.plan_part(part, node, &mut wrong);
            while let Some((end, takes)) = wrong.pop() {
                if self.groups.parts.ends[end].takes != takes {
                    self.correct(end, &mut wrong);
                }
            }
        }
        self.divide_overgrown();
    }

    /// Corrects an end that is wrong, unless its part is to be planned anyway.
    #[inline]
    fn correct(&mut self, end: u32, wrong: &mut Vec<(u32, bool)>) {
        let parts = &mut self.groups.parts;
        let part = parts.part_with(end);
        if parts.is_touched(part) {
            return;
        }
        if let Some(from) = parts.rigid_inflow(end) {
            for index in 0..parts.ends_of(part).len() {
                let parts = &mut self.groups.parts;
                let other = parts.ends_of(part)[index];
                if std::mem::replace(&mut parts.ends[other].takes, other != from) == (other == from)
                    && other != end
                {
                    self.check_junction(other, wrong);
                }
            }
        } else if let Some(far) = parts.turn_bypass(end) {
            self.turn_spine(end);
            self.check_junction(far, wrong);
        } else {
            self.plan_part(part, self.groups.parts.ends[end].node, wrong);
        }
    }

    fn plan_part(&mut self, part: u32, root: u32, wrong: &mut Vec<(u32, bool)>) {
        if let Some(source) = self.groups.parts.plan_at_once(&self.graph, part) {
            if source != NONE {
                self.make_source(source);
            }
            for index in 0..self.groups.parts.ends_of(part).len() {
                self.check_junction(self.groups.parts.ends_of(part)[index], wrong);
            }
            return;
        }
        let mut tree = std::mem::take(&mut self.groups.parts.tree);
        self.groups.parts.weigh(&self.graph, part, root, &[], &mut tree);
        tree.choose_takers();
        self.groups.parts.note_plan(part, &tree);
        for member in &tree.members {
            if member.taker != NONE && !self.graph.constraints[member.taker].is_rigid() {
                self.turn_link(member.taker, member.node);
            }
            if member.end != NONE {
                self.check_junction(member.end, wrong);
            } else if member.taker == NONE {
                self.make_source(member.node);
            }
        }
        self.groups.parts.tree = tree;
    }

    #[inline]
    fn check_junction(&mut self, end: u32, wrong: &mut Vec<(u32, bool)>) {
        if self.groups.parts.list_wrong(end, wrong) {
            self.make_source(self.groups.parts.ends[end].node);
        }
    }

    /// The wish at whose step the attribute was taken, or `None` if it is locked or held. A keep counts as the wish that
    /// it stands above.
    pub fn taken_at(&mut self, attr: Attr) -> Option<Priority> {
        wish_of(self.rank_of(attr))
    }

    pub(crate) fn rank_of(&mut self, attr: Attr) -> Rank {
        match self.node_of(attr) {
            None => self.graph.attributes.wish(attr).0,
            Some(node) if self.is_locked_node(node) => Rank::LOCKED,
            Some(node) => self.groups.parts.claim_on(&self.graph, node).rank,
        }
    }

    /// The attribute that an active constraint computes, and what it was [`taken_at`](Solver::taken_at). Solve first.
    pub fn taken_by(&mut self, con: Con) -> (Attr, Option<Priority>) {
        let node = self.rooted_output(con.0);
        let attr = self.graph.nodes[node].attr();
        let rank = self.graph.constraints[con.0].is_rigid().then(|| self.rank_from_entry(node)).flatten();
        debug_assert!(rank.is_none_or(|rank| rank == self.rank_of(attr)));
        (attr, wish_of(rank.unwrap_or_else(|| self.rank_of(attr))))
    }

    /// The rank of a node whose body is rooted at a source, from the way there. That spares a walk over a group of one part.
    fn rank_from_entry(&self, node: u32) -> Option<Rank> {
        let (graph, parts) = (&self.graph, &self.groups.parts);
        let body = &self.bodies.slab[graph.nodes[node].body];
        (body.driver == NONE && parts.is_settled() && parts.is_at_rest(graph, node)).then_some(())?;
        Some(granted_towards_root(graph, node).fold(graph.wish(body.entry), Ord::max).rank)
    }
}

/// `None` for the rank of what is locked or held.
fn wish_of(rank: Rank) -> Option<Priority> {
    (rank != Rank::LOCKED && rank.tier().is_none()).then_some(rank.wish)
}
