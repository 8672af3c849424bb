//! The latest wishes, so that a source can weaken without its whole large group being looked at.
//!
//! When a source falls to some rank, only wishes above that rank can take over. A keep is stale by a moment or two,
//! so those are nearly always recent. Every wish on a node that plans is either listed here, or no later than `floor`.

use std::collections::VecDeque;

use crate::{Rank, Solver};

/// Debug builds use a low number, so that tests go both ways.
const LISTED_WISHES: usize = if cfg!(debug_assertions) { 32 } else { 8_192 };

#[derive(Clone)]
struct Wish {
    time: u64,
    node: u32,
    is_definition: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Recent {
    wishes: VecDeque<Wish>,
    floor: u64,
}

impl Recent {
    /// Says that there are wishes, none of them listed, up to a time.
    pub fn start_at(&mut self, time: u64) {
        self.floor = time;
    }

    #[inline]
    pub fn note(&mut self, node: u32, rank: Rank, is_definition: bool) {
        if rank.wish.time() > self.floor {
            if let Some(oldest) =
                (self.wishes.len() == LISTED_WISHES).then(|| self.wishes.pop_front()).flatten()
            {
                self.floor = self.floor.max(oldest.time);
            }
            self.wishes.push_back(Wish { time: rank.wish.time(), node, is_definition });
        }
    }
}

impl Solver {
    /// Mends the plan after the wish of a source has weakened.
    pub(crate) fn weaken(&mut self, source: u32) {
        self.bodies.mark_dirty(self.graph.nodes[source].body);
        let Some(mut rivals) = self.rivals(source) else { return self.replan_in_place(source) };
        rivals.sort_unstable_by_key(|&node| std::cmp::Reverse(self.wish_rank(node)));
        rivals.dedup();
        rivals.into_iter().for_each(|node| self.offer(node));
    }

    /// The nodes of a large group whose wishes may outrank a source's. `None` if that is not known, or a definition may.
    fn rivals(&self, source: u32) -> Option<Vec<u32>> {
        let (group, time) = (self.group(source), self.wish_rank(source).wish.time());
        (group != self.graph.nodes[source].part && time > self.recent.floor).then_some(())?;
        let rivals =
            self.recent.wishes.iter().filter(|wish| wish.time >= time && self.group(wish.node) == group);
        rivals.map(|wish| (!wish.is_definition).then_some(wish.node)).collect()
    }
}
