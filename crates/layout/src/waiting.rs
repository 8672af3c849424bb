//! The constraints that do not fit, and what keeps each of them out.
//!
//! Each holds at most [`MAX_NAMED`] of its obstacles. Those of all the longer lists share one set, so a thousand
//! definitions that wait on a long loop take little more memory than one.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use loft_solver::{Clash, ClashKind, Con};

use crate::MAX_NAMED;

#[derive(Clone)]
pub(crate) struct Obstacles {
    pub kind: ClashKind,
    pub named: Vec<Con>,
    /// How many others there are.
    pub more: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Waiting {
    entries: BTreeMap<Con, Obstacles>,
    /// At least the obstacles that no entry names.
    unnamed: FixedBitSet,
}

impl Waiting {
    /// Names the first of the clash's constraints.
    pub fn insert(&mut self, con: Con, Clash { kind, with }: Clash) {
        let (named, unnamed) = with.split_at(with.len().min(MAX_NAMED));
        self.unnamed.extend(unnamed.iter().map(|other| other.0 as usize));
        self.entries.insert(con, Obstacles { kind, named: named.into(), more: unnamed.len() });
    }

    pub fn remove(&mut self, con: &Con) -> Option<Obstacles> {
        let removed = self.entries.remove(con)?;
        if self.entries.is_empty() {
            self.unnamed = FixedBitSet::new();
        }
        Some(removed)
    }

    pub fn get(&self, con: &Con) -> Option<&Obstacles> {
        self.entries.get(con)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Con> {
        self.entries.keys()
    }

    /// Whether an active constraint may be one of those that keep a waiting one out.
    pub fn may_hold(&self, obstacles: &Obstacles, active: Con) -> bool {
        obstacles.named.contains(&active) || obstacles.more > 0 && self.unnamed.contains(active.0 as usize)
    }

    /// Those that may fit now that a constraint is no longer active. They must all be tried again.
    pub fn freed_by(&mut self, con: Con) -> Vec<Con> {
        let freed = self.entries.iter().filter(|(_, obstacles)| self.may_hold(obstacles, con));
        let freed = freed.map(|(&other, _)| other).collect();
        if self.unnamed.contains(con.0 as usize) {
            self.unnamed.clear();
        }
        freed
    }
}
