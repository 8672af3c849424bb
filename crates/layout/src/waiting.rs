//! The constraints that do not fit, and what keeps each of them out.
//!
//! Each holds at most [`MAX_NAMED`] of its obstacles, or else the bond that they make. The obstacles of long loops
//! through several groups, which make none, share one set, and those loops are remembered. So a thousand definitions that wait on a long loop take little more memory or time than one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use fixedbitset::FixedBitSet;
use loft_solver::{Attr, Bond, Clash, Con, Solver};

use crate::constraints::Order;
use crate::routes::Routes;
use crate::{Id, MAX_NAMED};

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) enum Obstacles {
    /// All of them.
    Few(Clash),
    /// They make this bond, and are traced again if they are to be named. None that is accepted, and none that is
    /// pending, is later in order than these.
    Bonded(Bond, [Order; 2]),
    /// They are in the shared set, and are traced again likewise.
    Many,
    /// Freezes hold all that it could compute.
    Barred,
    /// It ties an import that does not [show](crate::curtains) yet.
    Dormant,
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Waiting {
    entries: BTreeMap<Con, Obstacles>,
    /// The entries by each attribute that they name.
    by_attr: BTreeSet<(Attr, Con)>,
    /// Those with few obstacles by each of them, and those with many under `None`.
    by_obstacle: BTreeSet<(Option<Con>, Con)>,
    /// Those with a bond by each of its bounds, since losing a later constraint of that kind cannot break it. The second
    /// set has the **links**: those with just two terms that anything could compute, which are in one group. Each had exactly
    /// one loop when it was entered.
    by_bound: [BTreeSet<(Order, Con)>; 2],
    /// The newest constraint that a [swap](Self::note_swap) may have put on a link's loop.
    swapped_in: Id,
    /// At least the obstacles of each entry that has many, and the constraints on every route.
    #[serde(with = "loft_solver::image::bits")]
    shared: FixedBitSet,
    pub routes: Routes,
    barred: BTreeSet<Con>,
}

impl Obstacles {
    fn keys(&self) -> Vec<Option<Con>> {
        match self {
            Self::Few(clash) => clash.with.iter().copied().map(Some).collect(),
            Self::Bonded(..) | Self::Barred | Self::Dormant => Vec::new(),
            Self::Many => vec![None],
        }
    }
}

fn is_link(solver: &Solver, con: Con, bond: Bond) -> bool {
    matches!(bond, Bond::Group(_)) && solver.terms(con).filter_map(|attr| solver.group_of(attr)).count() == 2
}

fn listed_under<K: Copy + Ord>(index: &BTreeSet<(K, Con)>, key: K) -> impl Iterator<Item = Con> {
    index.range((key, Con(0))..=(key, Con(u32::MAX))).map(|&(_, con)| con)
}

impl Waiting {
    /// Takes a constraint's obstacles, of which the newest is named and none is later in order than `last`.
    pub fn insert(&mut self, solver: &Solver, con: Con, clash: Clash, last: Order) {
        match clash.bond {
            _ if clash.more == 0 && clash.with.len() <= MAX_NAMED => {
                self.enter(solver, con, Obstacles::Few(clash))
            }
            Some(bond) => {
                let newest =
                    clash.with.iter().map(|&other| solver.priority(other)).max().expect("it is named");
                // Any that is pending may yet be accepted.
                let bounds = [(false, newest), (true, if last.0 { last.1 } else { Id::default() })];
                self.by_bound[usize::from(is_link(solver, con, bond))]
                    .extend(bounds.map(|bound| (bound, con)));
                self.enter(solver, con, Obstacles::Bonded(bond, bounds));
            }
            None => {
                self.routes.add(&clash.with, last);
                self.insert_with_many(solver, con, &clash.with);
            }
        }
    }

    /// Takes those of a constraint's obstacles that are on no route.
    pub fn insert_with_many(&mut self, solver: &Solver, con: Con, obstacles: &[Con]) {
        self.shared.extend(obstacles.iter().map(|other| other.0 as usize));
        self.enter(solver, con, Obstacles::Many);
    }

    pub fn bar(&mut self, solver: &Solver, con: Con) {
        self.barred.insert(con);
        self.enter(solver, con, Obstacles::Barred);
    }

    pub fn is_barred(&self, con: Con) -> bool {
        self.barred.contains(&con)
    }

    pub fn barred(&self) -> impl Iterator<Item = Con> {
        self.barred.iter().copied()
    }

    pub fn enter(&mut self, solver: &Solver, con: Con, obstacles: Obstacles) {
        self.by_attr.extend(solver.terms(con).map(|attr| (attr, con)));
        self.by_obstacle.extend(obstacles.keys().into_iter().map(|key| (key, con)));
        self.entries.insert(con, obstacles);
    }

    /// Returns whether it was waiting.
    pub fn remove(&mut self, solver: &Solver, con: Con) -> bool {
        let Some(obstacles) = self.entries.remove(&con) else { return false };
        self.barred.remove(&con);
        solver.terms(con).for_each(|attr| _ = self.by_attr.remove(&(attr, con)));
        obstacles.keys().into_iter().for_each(|key| _ = self.by_obstacle.remove(&(key, con)));
        if let Obstacles::Bonded(_, bounds) = obstacles {
            // What it reads may have come to be computed since it was entered.
            for listed in &mut self.by_bound {
                bounds.into_iter().for_each(|bound| _ = listed.remove(&(bound, con)));
            }
        }
        if self.entries.is_empty() {
            self.swapped_in = Id::default();
            self.forget_shared();
        }
        true
    }

    /// Those that name an attribute.
    pub fn at(&self, attr: Attr) -> impl Iterator<Item = Con> {
        listed_under(&self.by_attr, attr)
    }

    /// Whether a constraint may be on a route, or among the many obstacles of an entry.
    pub fn shares(&self, con: Con) -> bool {
        self.shared.contains(con.0 as usize)
    }

    /// Every entry that has many obstacles must then be tried again.
    pub fn forget_shared(&mut self) {
        (self.shared, self.routes) = Default::default();
    }

    pub fn get(&self, con: &Con) -> Option<&Obstacles> {
        self.entries.get(con)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Con> {
        self.entries.keys()
    }

    /// Whether an active constraint may be one of those that keep a waiting one out.
    pub fn may_hold(&self, obstacles: &Obstacles, active: Con, order: Order) -> bool {
        match obstacles {
            Obstacles::Few(clash) => clash.with.contains(&active),
            Obstacles::Bonded(_, bounds) => {
                order <= bounds[usize::from(order.0)].max((false, self.swapped_in))
            }
            Obstacles::Many => self.shared.contains(active.0 as usize),
            Obstacles::Barred | Obstacles::Dormant => false,
        }
    }

    /// Those that may fit now that a constraint is no longer active, but for the links. They must all be tried again.
    pub fn freed_by(&mut self, solver: &Solver, con: Con, order: Order) -> Vec<Con> {
        let mut freed = self.take_unbound(solver, false, order);
        freed.extend(listed_under(&self.by_obstacle, Some(con)));
        if self.shares(con) {
            freed.extend(listed_under(&self.by_obstacle, None));
            self.forget_shared();
        }
        freed
    }

    /// The same for the links.
    pub fn links_freed_by(&mut self, solver: &Solver, order: Order) -> Vec<Con> {
        let is_on_any = order <= (false, self.swapped_in);
        self.take_unbound(solver, true, if is_on_any { Order::default() } else { order })
    }

    /// A constraint has taken the place of the last on its loop, and joined the same two halves of their group. So a link's
    /// loop that ran through that one now runs through the rest of them, which are all earlier, and the link goes on waiting.
    pub fn note_swap(&mut self, newest: Id) {
        if !self.entries.is_empty() {
            self.swapped_in = self.swapped_in.max(newest);
        }
    }

    fn take_unbound(&mut self, solver: &Solver, are_links: bool, from: Order) -> Vec<Con> {
        let is_unbound = |&(_, other): &(Order, Con)| {
            #[cfg(test)]
            crate::heal_tests::CHECKED.with(|checked| checked.update(|it| it + 1));
            matches!(self.entries[&other], Obstacles::Bonded(bond, _) if !solver.still_binds(other, bond))
        };
        let end = if from.0 { Unbounded } else { Excluded(((true, Id::default()), Con(0))) };
        let listed = &mut self.by_bound[usize::from(are_links)];
        listed.extract_if((Included((from, Con(0))), end), is_unbound).map(|(_, other)| other).collect()
    }
}
