//! Which active constraints keep another out.
//!
//! A loop is a walk from an attribute that the newcomer may adjust to another that it names, where each step crosses
//! a constraint to one of its adjustable terms. The shortest loop has no bystander, since fewer of its constraints
//! could only make a shorter one. The constraints behind a lock are a tree, so each of them is needed too.

use fixedbitset::FixedBitSet;

use crate::graph::PASSIVE;
use crate::parts::Trail;
use crate::slab::NONE;
use crate::{Attr, Con, Priority, Rank, Solver};

/// With more pairs of terms in one group, a search from each term beats tracing each pair.
const MOST_PAIRS: usize = 16;

/// Which rule a constraint would break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ClashKind {
    /// A group would not be a tree, or would depend on itself.
    Cycle,
    /// The constraints could not each compute a different attribute.
    Conflict,
}

/// Why a constraint does not fit.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Clash {
    /// The rule that it would break.
    pub kind: ClashKind,
    /// Active constraints that are enough, with `more`, to keep it out. No fewer of them would be. Those of a loop
    /// that has no `bond` are all here, in order.
    pub with: Vec<Con>,
    /// How many others there are.
    pub more: usize,
    /// What lasts exactly as long as they all stay active.
    pub bond: Option<Bond>,
}

/// A fact that some constraints make true between them.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub enum Bond {
    /// The terms with these numbers are in one group.
    Group([usize; 2]),
    /// Every adjustable term is locked.
    Locks,
}

/// Which of the constraints in a clash must be named. The rest may be only counted, which is far quicker.
#[derive(Clone, Copy, Debug)]
pub struct Naming {
    /// All from this priority on.
    pub since: Priority,
    /// And at least so many of the newest.
    pub newest: usize,
}

impl Naming {
    /// Every one.
    pub const ALL: Self = Self { since: Priority::new(0, 0, 0), newest: 0 };
}

impl Solver {
    /// Why a constraint over these attributes, which may compute the first `adjustable`, would not fit.
    pub fn clash(&self, attrs: &[Attr], adjustable: usize, naming: Naming) -> Option<Clash> {
        self.trace(attrs, adjustable, |trail| trail.name_newest(&self.groups.parts, &self.graph, naming))
    }

    /// The same, naming at least so many of the newest, and as many of the newest that the caller has marked.
    ///
    /// Parts remember their marks. Call [`forget_marks`](Self::forget_marks) when those of active constraints change.
    pub fn clash_marked(
        &self,
        attrs: &[Attr],
        adjustable: usize,
        newest: usize,
        is_marked: impl Fn(Priority) -> bool,
    ) -> Option<Clash> {
        self.trace(attrs, adjustable, |trail| {
            trail.name_newest(&self.groups.parts, &self.graph, Naming { since: Rank::LOCKED.wish, newest });
            trail.name_marked(&self.groups.parts, &self.graph, newest, is_marked);
        })
    }

    /// See [`clash_marked`](Self::clash_marked).
    pub fn forget_marks(&mut self) {
        self.groups.parts.forget_marks();
    }

    fn trace(&self, attrs: &[Attr], adjustable: usize, name: impl FnOnce(&mut Trail)) -> Option<Clash> {
        let nodes: Vec<u32> = attrs.iter().map(|&attr| self.node_of(attr).unwrap_or(PASSIVE)).collect();
        let (outputs, mut trail) = (&nodes[..adjustable], Trail::default());
        let in_group = self.loop_in_group(&nodes, adjustable);
        let to_beat = in_group.as_ref().map(|(_, path)| path.len());
        let (kind, bond) = if let Some(path) = self.shortest_loop(&nodes, &attrs[..adjustable], to_beat) {
            trail.named = path;
            (ClashKind::Cycle, None)
        } else if let Some((pair, path)) = in_group {
            trail = path;
            (ClashKind::Cycle, Some(Bond::Group(pair)))
        } else if outputs.iter().all(|&node| self.is_locked_node(node)) {
            self.groups.parts.trace_locks(&self.graph, outputs, &mut trail);
            (ClashKind::Conflict, Some(Bond::Locks))
        } else {
            return None;
        };
        name(&mut trail);
        Some(Clash { kind, with: trail.named.into_iter().map(Con).collect(), more: trail.unnamed, bond })
    }

    /// Whether the bond of an inactive constraint's clash is still true.
    pub fn still_binds(&self, con: Con, bond: Bond) -> bool {
        match bond {
            Bond::Group(pair) => {
                let [first, second] = pair.map(|index| self.group(self.graph.any_node(con.0, index)));
                first == second
            }
            Bond::Locks => self.graph.adjustable(con.0).all(|node| self.is_locked_node(node)),
        }
    }

    /// The shortest path between two terms in one group, with their numbers, unless there are too many pairs.
    fn loop_in_group(&self, nodes: &[u32], adjustable: usize) -> Option<([usize; 2], Trail)> {
        let pairs =
            (0..adjustable).flat_map(|first| (first + 1..nodes.len()).map(move |second| [first, second]));
        let is_loop = |pair: &[usize; 2]| {
            nodes[pair[0]] != PASSIVE && self.group(nodes[pair[0]]) == self.group(nodes[pair[1]])
        };
        let pairs: Vec<_> = pairs.filter(is_loop).take(MOST_PAIRS + 1).collect();
        (pairs.len() <= MOST_PAIRS).then_some(())?;
        let trace =
            |pair: [usize; 2]| (pair, self.groups.parts.trace_path(&self.graph, pair.map(|it| nodes[it])));
        pairs.into_iter().map(trace).min_by_key(|(_, trail)| trail.len())
    }

    /// Given the length of the shortest loop within a group, this looks only for a shorter one through several.
    fn shortest_loop(&self, nodes: &[u32], adjustable: &[Attr], to_beat: Option<usize>) -> Option<Vec<u32>> {
        if to_beat.is_some_and(|length| length <= 1) {
            return None;
        }
        let order = |node| self.groups.order(&self.graph, node);
        let mut shortest: Option<Vec<u32>> = None;
        for (place, (&attr, &start)) in adjustable.iter().zip(nodes).enumerate() {
            // Within a group, the way back to an earlier start is the way that was found from it.
            let is_end = |&(other, &node): &(usize, &u32)| {
                node != PASSIVE
                    && order(node) >= order(start)
                    && (other > place && to_beat.is_none() || self.group(node) != self.group(start))
            };
            let ends: Vec<u32> = nodes.iter().enumerate().filter(is_end).map(|(_, &node)| node).collect();
            let shorter_than = shortest.as_ref().map(Vec::len).or(to_beat).unwrap_or(usize::MAX);
            shortest = self.shortest_path((attr, start), &ends, shorter_than).or(shortest);
        }
        shortest
    }

    /// The fewest constraints by which one of `ends` depends on `start`, or is in its group. That may be passive, and
    /// have readers all the same.
    fn shortest_path(
        &self,
        (attr, start): (Attr, u32),
        ends: &[u32],
        shorter_than: usize,
    ) -> Option<Vec<u32>> {
        let order = |node| self.groups.order(&self.graph, node);
        let highest = ends.iter().map(|&end| order(end)).max()?;
        let mut seen = FixedBitSet::with_capacity(self.graph.nodes.slots() as usize);
        seen.insert(start as usize);
        // Each node reached, the index of the node before it, and the constraint between them.
        let (mut reached, mut level) = (vec![(start, 0, NONE)], 0..1);
        for _ in 0..shorter_than {
            if let Some(end) = level.clone().find(|&index| ends.contains(&reached[index].0)) {
                let back = std::iter::successors(Some(end), |&index| Some(reached[index].1 as usize));
                let mut path: Vec<u32> =
                    back.take_while(|&index| index != 0).map(|index| reached[index].2).collect();
                path.reverse();
                return Some(path);
            }
            for index in level.clone() {
                for (term, constraint) in self.graph.terms_at_or(reached[index].0, attr) {
                    if self.graph.is_adjustable(term) || order(self.graph.node(constraint, 0)) <= highest {
                        let new = self.graph.adjustable(constraint).filter(|&node| !seen.put(node as usize));
                        reached.extend(new.map(|node| (node, index as u32, constraint)));
                    }
                }
            }
            level = Some(level.end..reached.len()).filter(|next| !next.is_empty())?;
        }
        None
    }
}
