//! Enforcing many new constraints at once, where they touch no others, as those of a paste do.

use std::cell::Cell;

use super::{Fitted, Numbered};
use crate::graph::{Graph, PASSIVE};
use crate::slab::NONE;
use crate::{Attr, Con, Priority, RelationId, Solver};

/// New constraints, and their nodes, which are new too. Until it has [landed](Solver::land), each node has its number here
/// in place of a part, and the solver may only be given relations and attributes.
#[derive(Default)]
pub struct Island {
    constraints: Vec<u32>,
    nodes: Vec<u32>,
}

impl Numbered for Island {
    fn end(&self, _: &Graph) -> u32 {
        self.nodes.len() as u32 + 1
    }

    #[inline]
    fn node(&self, number: u32) -> u32 {
        self.nodes[number as usize - 1]
    }

    #[inline]
    fn number(&self, graph: &Graph, node: u32) -> u32 {
        graph.nodes[node].part
    }
}

impl Solver {
    /// Stores an inactive constraint on an island, unless a pin or a constraint off it could bear on it, or it on them.
    #[inline]
    pub fn add_to_island(
        &mut self,
        island: &mut Island,
        priority: Priority,
        (relation, gap): (RelationId, i64),
        attrs: &[Attr],
    ) -> Option<Con> {
        let (adjustable, graph) = (self.relation(relation.0).adjustable(), &mut self.graph);
        let is_apart = |(index, &attr): (usize, &Attr)| match graph.attributes.node(attr) {
            Some(node) => graph.nodes[node].body == PASSIVE,
            None => {
                graph.attributes.pin(attr).is_none()
                    && (index >= adjustable || graph.attributes.first_term(attr) == NONE)
            }
        };
        attrs.iter().enumerate().all(is_apart).then_some(())?;
        for &attr in &attrs[..adjustable] {
            let attr = graph.attributes.give_cell(attr);
            if graph.attributes.node(attr).is_none() {
                let node = graph.add_node(attr, graph.attributes.wished(attr));
                island.nodes.push(node);
                graph.nodes[node].part = island.nodes.len() as u32;
            }
        }
        let constraint = graph.add_constraint(priority, relation.0, gap, attrs, adjustable);
        self.newest.list(priority, graph.node(constraint, 0), graph.tuning.part_edges.into());
        island.constraints.push(constraint);
        Some(Con(constraint))
    }

    /// Enforces an island's constraints if they all fit together. Returns those that are left to be activated one by one.
    #[must_use]
    pub fn land(&mut self, island: Island) -> Vec<Con> {
        // A recovery houses every node.
        let is_first_try = Cell::new(!island.constraints.is_empty());
        let has_landed = self.guarded(None, |solver| is_first_try.take() && solver.try_to_land(&island));
        let left = if has_landed { &[][..] } else { &island.constraints };
        left.iter().map(|&it| Con(it)).filter(|&con| !self.is_active(con)).collect()
    }

    fn try_to_land(&mut self, island: &Island) -> bool {
        let Some(Fitted { parts, sequence, .. }) = self.fit(island, island.constraints.iter().copied())
        else {
            island.nodes.iter().for_each(|&node| self.house(node));
            return false;
        };
        let mut groups = vec![NONE; sequence.roots.len()];
        for &group in &sequence.order {
            groups[group as usize] = self.groups.add_last(parts.edges(group));
        }
        for &node in &island.nodes {
            self.graph.nodes[node].part = groups[self.graph.nodes[node].part as usize];
        }
        self.solve_groups(&sequence, |_, _| {});
        true
    }
}
