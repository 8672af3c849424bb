//! Which active constraints keep another out.
//!
//! A loop is a walk from an attribute that the newcomer may adjust to another that it names, where each step crosses
//! a constraint to one of its adjustable terms. The shortest loop has no bystander, since fewer of its constraints
//! could only make a shorter one. The constraints behind a lock are a tree, so each of them is needed too.

use fixedbitset::FixedBitSet;

use crate::graph::PASSIVE;
use crate::slab::NONE;
use crate::{Attr, Clash, ClashKind, Con, Solver};

impl Solver {
    /// Why a constraint over these attributes, which may compute the first `adjustable`, would not fit.
    pub fn clash(&self, attrs: &[Attr], adjustable: usize) -> Option<Clash> {
        let nodes: Vec<u32> = attrs.iter().map(|&attr| self.node_of(attr).unwrap_or(PASSIVE)).collect();
        let outputs = &nodes[..adjustable];
        let (kind, with) = match self.shortest_loop(&nodes, adjustable) {
            Some(path) => (ClashKind::Cycle, path),
            None if outputs.iter().all(|&node| self.graph.is_locked(node)) => {
                (ClashKind::Conflict, self.graph.lockers(outputs))
            }
            None => return None,
        };
        Some(Clash { kind, with: with.into_iter().map(Con).collect() })
    }

    fn shortest_loop(&self, nodes: &[u32], adjustable: usize) -> Option<Vec<u32>> {
        let order = |node| self.groups.order(&self.graph, node);
        let mut shortest: Option<Vec<u32>> = None;
        for (place, &start) in nodes[..adjustable].iter().enumerate().filter(|&(_, &node)| node != PASSIVE) {
            // Within a group, the way back to an earlier start is the way that was found from it.
            let is_end = |&(other, &node): &(usize, &u32)| {
                order(node) >= order(start) && (other > place || self.group(node) != self.group(start))
            };
            let ends: Vec<u32> = nodes.iter().enumerate().filter(is_end).map(|(_, &node)| node).collect();
            let shorter_than = shortest.as_ref().map_or(usize::MAX, Vec::len);
            shortest = self.shortest_path(start, &ends, shorter_than).or(shortest);
        }
        shortest
    }

    /// The fewest constraints by which one of `ends` depends on `start`, or is in its group.
    fn shortest_path(&self, start: u32, ends: &[u32], shorter_than: usize) -> Option<Vec<u32>> {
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
                for (term, constraint) in self.graph.terms_at(reached[index].0) {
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
