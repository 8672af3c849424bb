//! The constraints that do not fit, and what keeps each of them out.
//!
//! Each holds at most [`MAX_NAMED`] of its obstacles, or else the bond that they make. The obstacles of long loops
//! through several groups, which make none, share one set, and those loops are remembered. So a thousand definitions that wait on a long loop take little more memory or time than one.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use loft_solver::{Bond, Clash, Con, Solver};

use crate::MAX_NAMED;
use crate::constraints::Order;
use crate::routes::Routes;

#[derive(Clone)]
pub(crate) enum Obstacles {
    /// All of them.
    Few(Clash),
    /// They make this bond, and are traced again if they are to be named.
    Bonded(Bond),
    /// They are in the shared set, and are traced again likewise.
    Many,
}

#[derive(Clone, Default)]
pub(crate) struct Waiting {
    entries: BTreeMap<Con, Obstacles>,
    /// At least the obstacles of each entry that has many, and the constraints on every route.
    shared: FixedBitSet,
    pub routes: Routes,
}

impl Waiting {
    /// Takes a constraint's obstacles, of which none is later in order than `last`.
    pub fn insert(&mut self, con: Con, clash: Clash, last: Order) {
        match clash.bond {
            _ if clash.more == 0 && clash.with.len() <= MAX_NAMED => {
                _ = self.entries.insert(con, Obstacles::Few(clash))
            }
            Some(bond) => _ = self.entries.insert(con, Obstacles::Bonded(bond)),
            None => {
                self.routes.add(&clash.with, last);
                self.insert_with_many(con, &clash.with);
            }
        }
    }

    /// Takes those of a constraint's obstacles that are on no route.
    pub fn insert_with_many(&mut self, con: Con, obstacles: &[Con]) {
        self.shared.extend(obstacles.iter().map(|other| other.0 as usize));
        self.entries.insert(con, Obstacles::Many);
    }

    pub fn remove(&mut self, con: &Con) -> Option<Obstacles> {
        let removed = self.entries.remove(con)?;
        if self.entries.is_empty() {
            self.forget_shared();
        }
        Some(removed)
    }

    /// Every entry that has many obstacles must then be tried again.
    pub fn forget_shared(&mut self) {
        (self.shared, self.routes) = Default::default();
    }

    pub fn get(&self, con: &Con) -> Option<&Obstacles> {
        self.entries.get(con)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Con> {
        self.entries.keys()
    }

    /// Whether an active constraint may be one of those that keep a waiting one out.
    pub fn may_hold(&self, obstacles: &Obstacles, active: Con) -> bool {
        match obstacles {
            Obstacles::Few(clash) => clash.with.contains(&active),
            Obstacles::Bonded(_) => true,
            Obstacles::Many => self.shared.contains(active.0 as usize),
        }
    }

    /// Those that may fit now that a constraint is no longer active. They must all be tried again.
    pub fn freed_by(&mut self, solver: &Solver, con: Con) -> Vec<Con> {
        let freed = self.entries.iter().filter(|&(&other, obstacles)| match obstacles {
            Obstacles::Bonded(bond) => !solver.still_binds(other, *bond),
            _ => self.may_hold(obstacles, con),
        });
        let freed = freed.map(|(&other, _)| other).collect();
        if self.shared.contains(con.0 as usize) {
            self.forget_shared();
        }
        freed
    }
}
