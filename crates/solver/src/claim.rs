//! Claims, and what a path through a group does to one.
//!
//! The plan is max-min message passing on each group's tree. A node *offers* a constraint the strongest of its own wish
//! and its other constraints' claims. A constraint *claims* a node with the weakest offer of its other nodes, except
//! that it claims its follower at least with its definition, and nothing else if that definition beats the follower's
//! offer. The strongest claim on a node takes it, and is its rank.

use crate::graph::Graph;
use crate::pile::HANDLE;
use crate::{Priority, Rank};

/// The strength of a wish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) struct Claim {
    pub rank: Rank,
    /// Whose wish it is. That tells wishes apart even if a faulty writer has given them one rank, so that
    /// every part makes the same choice.
    tie: u32,
}

impl Claim {
    pub const NOTHING: Self = Self { rank: Rank { wish: NEVER, lift: NEVER }, tie: 0 };
    pub const LOCKED: Self = Self { rank: Rank::LOCKED, tie: u32::MAX };

    /// The node whose wish it is, unless it is a definition's.
    #[inline]
    pub fn node(&self) -> Option<u32> {
        (self.tie < HANDLE).then_some(self.tie)
    }
}

const NEVER: Priority = Priority::new(0, 0, 0);

impl Graph {
    /// A node's write or keep.
    #[inline]
    pub fn wish(&self, node: u32) -> Claim {
        Claim { rank: self.attributes.wish(self.nodes[node].attr()).0, tie: node }
    }

    /// A constraint's wish to compute its follower.
    #[inline]
    pub fn definition(&self, constraint: u32) -> Claim {
        Claim { rank: self.priority(constraint).into(), tie: HANDLE + constraint }
    }
}

/// The claim at one end of a path, as a function of the offer at the other. Its size does not depend on the path's.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Transfer {
    /// An offer between these two decides every choice on the path, and arrives as at least `floor`.
    low: Claim,
    high: Claim,
    floor: Claim,
    /// What arrives of an offer up to `low`, and of any other from `high`.
    below: Claim,
    above: Claim,
}

impl Transfer {
    /// That of a path with no steps.
    pub const SAME: Self = Self {
        low: Claim::NOTHING,
        high: Claim::LOCKED,
        floor: Claim::NOTHING,
        below: Claim::NOTHING,
        above: Claim::LOCKED,
    };

    /// What arrives, and whether the offer decided every choice.
    #[inline]
    pub fn of(&self, offer: &Claim) -> (Claim, bool) {
        if *offer <= self.low {
            (self.below, false)
        } else if *offer > self.high {
            (self.above, false)
        } else {
            (*offer.max(&self.floor), true)
        }
    }

    /// Adds a node, on which something off the path has this claim.
    pub fn or_rival(&mut self, rival: Claim) {
        self.must_beat(rival);
        (self.below, self.above) = (self.below.max(rival), self.above.max(rival));
    }

    /// Adds a constraint whose weakest offer from off the path is this.
    pub fn or_weaker(&mut self, offer: Claim) {
        self.high = if self.floor > offer { Claim::NOTHING } else { self.high.min(offer) };
        (self.below, self.above) = (self.below.min(offer), self.above.min(offer));
    }

    /// Adds the definition of a constraint that the path enters by its follower.
    pub fn against(&mut self, definition: Claim) {
        self.must_beat(definition);
        let passed = |claim| if claim > definition { claim } else { Claim::NOTHING };
        (self.below, self.above) = (passed(self.below), passed(self.above));
    }

    /// Adds the definition of a constraint that the path leaves by its follower.
    pub fn with(&mut self, definition: Claim) {
        for claim in [&mut self.floor, &mut self.below, &mut self.above] {
            *claim = definition.max(*claim);
        }
    }

    fn must_beat(&mut self, claim: Claim) {
        if claim > self.floor {
            self.low = self.low.max(claim);
        }
    }
}
