//! Planning a risen wish by what its node follows, with no look at the rest of its group.
//!
//! A node is taken by the weakest way to it from a source, and a way is as strong as the source's wish or the newest definition
//! that points along it. A stronger wish turns that way round, and a weaker one turns nothing.
//!
//! In a group of several parts the way is found a part at a time, and only where it has no choice. That needs no claims, so those
//! that the wishes have made stale stay so until something else asks for them.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Solver;
use crate::bodies::{Body, granted_towards_root, reroot};
use crate::claim::Claim;
use crate::parts::Upstream;
use crate::slab::NONE;

/// For more wishes than this, one walk over a group of one part is quicker than a search from each.
const MOST_SEARCHES: u8 = 3;

/// Links, each with the node that it would compute if it were turned.
type Turns = smallvec::SmallVec<[(u32, u32); 8]>;

impl Solver {
    /// Plans some risen wishes that outrank their bodies' definitions, or touches the parts that must. No other may be left.
    pub(crate) fn contend(&mut self, wishes: &mut [Claim]) {
        wishes.sort_unstable_by(|a, b| b.cmp(a));
        let mut touched = FxHashSet::from_iter(self.groups.parts.touched_groups());
        // The vertices that follow a source which outranks all the wishes that are left.
        let (mut outranked, mut searches, mut way) = (FxHashSet::default(), FxHashMap::default(), Vec::new());
        for (index, wish) in wishes.iter().enumerate() {
            let (node, is_last) = (wish.node().expect("it is no definition"), index + 1 == wishes.len());
            let group = self.group(node);
            if !self.groups.parts.is_carved(&self.graph, node) {
                let before = searches.get(&group).copied().unwrap_or(0);
                if before == MOST_SEARCHES || self.groups.parts.is_touched(group) {
                    self.groups.parts.touch(&self.graph, node);
                } else {
                    self.plan_by_search(node, wish);
                    searches.extend((!is_last).then_some((group, before + 1)));
                }
            } else if touched.contains(&group) || !self.plan_by_parts(node, wish, &outranked, &mut way) {
                touched.insert(group);
                self.groups.parts.touch(&self.graph, node);
            } else if !is_last {
                outranked.extend(way.iter().flat_map(|&end| self.groups.parts.vertices_at(end)));
            }
        }
    }

    /// Plans a wish in a group of one part, whose plan is current but for that.
    fn plan_by_search(&mut self, node: u32, wish: &Claim) {
        let mut turns = Turns::new();
        if *wish > self.claim_on_entry(node, &mut turns) {
            self.make_source(node);
            turns.into_iter().for_each(|(link, input)| self.turn_link(link, input));
        }
    }

    /// The claim that takes the entry of a node's body. It adds the weakest way there to `turns`.
    fn claim_on_entry(&mut self, node: u32, turns: &mut Turns) -> Claim {
        let (entry, driver) = self.inlet(node);
        if self.is_locked_node(node) {
            return Claim::LOCKED;
        } else if driver == NONE {
            return self.graph.wish(entry);
        }
        let (first, mut weakest) = (turns.len(), Claim::LOCKED);
        for index in 0..self.graph.constraints[driver].adjustable {
            let (input, own) = (self.graph.node(driver, index.into()), turns.len());
            if input == entry {
                continue;
            }
            turns.push((driver, input));
            let offer = self.claim_on_input(input, turns);
            turns.drain(if offer < weakest { first..own } else { own..turns.len() });
            weakest = weakest.min(offer);
        }
        if self.graph.node(driver, 0) == entry { weakest.max(self.graph.definition(driver)) } else { weakest }
    }

    /// The same for the node itself.
    fn claim_on_input(&mut self, node: u32, turns: &mut Turns) -> Claim {
        let (claim, body) = (self.claim_on_entry(node, turns), self.graph.nodes[node].body);
        if self.outranks_definitions(claim.rank, body) {
            return claim;
        }
        reroot(&mut self.graph, self.bodies.slab[body].entry);
        granted_towards_root(&self.graph, node).fold(claim, Claim::max)
    }

    /// Plans a wish in a group of several parts, whose plan is current but for that. It lists the ends that it passes in `way`.
    /// Returns `false`, and changes nothing, if they do not decide.
    fn plan_by_parts(
        &mut self,
        node: u32,
        wish: &Claim,
        outranked: &FxHashSet<u32>,
        way: &mut Vec<u32>,
    ) -> bool {
        way.clear();
        if self.is_locked_node(node) {
            return true;
        }
        let (last, newest) = match self.groups.parts.upstream(&self.graph, node, outranked, way) {
            Upstream::Source { last, newest } => (last, newest),
            Upstream::Known => return true,
            Upstream::Choice => return false,
        };
        if *wish <= self.graph.wish(self.source_behind(last)) {
            return true;
        }
        let outranks_definitions = wish.rank.wish > newest;
        if outranks_definitions {
            self.groups.parts.turn_ends(way);
            self.turn_way(node);
        }
        outranks_definitions
    }

    /// The entry and the driver of a node's body.
    #[inline]
    fn inlet(&self, node: u32) -> (u32, u32) {
        let Body { entry, driver, .. } = self.bodies.slab[self.graph.nodes[node].body];
        (entry, driver)
    }

    /// The source that a node follows with no choice on the way.
    fn source_behind(&self, mut node: u32) -> u32 {
        loop {
            match self.inlet(node) {
                (entry, NONE) => return entry,
                (entry, driver) => node = self.graph.across(driver, entry),
            }
        }
    }

    /// Makes such a node a source, and turns each link between it and the one that it followed.
    fn turn_way(&mut self, node: u32) {
        let (mut entry, mut driver) = self.inlet(node);
        self.make_source(node);
        while driver != NONE {
            let (link, input) = (driver, self.graph.across(driver, entry));
            (entry, driver) = self.inlet(input);
            self.turn_link(link, input);
        }
    }
}
