//! Groups, and the `cycle` rule.
//!
//! - Nodes have the same group number exactly when adjustable terms join them, and each group is a tree.
//! - A group's `order` is above that of every group that it reads. So groups never depend on themselves,
//!   and most constraints are seen to fit without a search.

use crate::Solver;
use crate::graph::{Graph, PASSIVE};
use crate::parts::{Part, Parts};
use crate::slab::NONE;
use crate::walk::Reach;

/// The room between orders that are given afresh.
pub(crate) const SPACING: i64 = 1 << 20;

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Groups {
    pub parts: Parts,
    /// No order is further from zero than this.
    extent: i64,
    /// How many steps the searches for room in the order have taken.
    #[cfg(test)]
    pub steps: usize,
}

/// A group would not be a tree, or would depend on itself.
pub(crate) struct Loop;

impl Solver {
    #[inline]
    pub(crate) fn group(&self, node: u32) -> u32 {
        self.groups.of(&self.graph, node)
    }
}

impl Groups {
    /// Takes the first groups, which are listed in order.
    pub fn start_with(&mut self, parts: Parts, order: &[u32]) {
        (self.parts, self.extent) = (parts, order.len() as i64 * SPACING);
        order.iter().zip(1..).for_each(|(&group, place)| self.parts.slab[group].order = place * SPACING);
    }

    pub fn is_alone(&self, graph: &Graph, node: u32) -> bool {
        self.parts.is_alone(graph.nodes[node].part)
    }

    /// A group for one node, which others may read already.
    pub fn add_singleton(&mut self, read: bool) -> u32 {
        self.extent += SPACING;
        self.parts.add(if read { -self.extent } else { self.extent }, 0)
    }

    /// A group of one part, which nothing reads but groups that are yet to be added.
    pub fn add_last(&mut self, edges: u16) -> u32 {
        self.extent += SPACING;
        self.parts.add(self.extent, edges)
    }

    #[inline]
    pub fn of(&self, graph: &Graph, node: u32) -> u32 {
        self.parts.group(graph.nodes[node].part)
    }

    #[inline]
    fn entry(&self, graph: &Graph, node: u32) -> &Part {
        &self.parts.slab[self.of(graph, node)]
    }

    /// Attaches all of a constraint's terms, or none if it would close a cycle. Returns whether it did.
    pub fn attach(&mut self, graph: &mut Graph, constraint: u32) -> bool {
        let follower = graph.node(constraint, 0);
        let (terms, adjustable) =
            (graph.constraints[constraint].terms, graph.constraints[constraint].adjustable);
        if (1..terms)
            .any(|index| self.of(graph, graph.any_node(constraint, index.into())) == self.of(graph, follower))
        {
            return false;
        }
        self.parts.join(graph, constraint);
        for index in 1..terms {
            let node = graph.any_node(constraint, index.into());
            let fits = if index < adjustable {
                self.join(graph, constraint, index)
            } else {
                self.read(graph, follower, node).map(|()| graph.attach_term(constraint))
            };
            if fits.is_err() {
                self.detach(graph, constraint);
                return false;
            }
        }
        true
    }

    /// Detaches whatever terms of a constraint are attached.
    pub fn detach(&mut self, graph: &mut Graph, constraint: u32) {
        for index in (0..graph.constraints[constraint].attached).rev() {
            if index < graph.constraints[constraint].adjustable {
                self.parts.split(graph, constraint);
            } else {
                graph.detach_term(constraint);
            }
        }
    }

    pub fn order(&self, graph: &Graph, node: u32) -> i64 {
        self.entry(graph, node).order
    }

    pub fn set_order(&mut self, graph: &Graph, node: u32, order: i64) {
        let group = self.of(graph, node);
        self.parts.slab[group].order = order;
        self.extent = self.extent.max(order.abs());
    }

    fn read(&mut self, graph: &mut Graph, reader: u32, input: u32) -> Result<(), Loop> {
        if self.order(graph, input) < self.order(graph, reader) {
            return Ok(());
        }
        self.put_after(graph, reader, input)
    }

    fn join(&mut self, graph: &mut Graph, constraint: u32, index: u8) -> Result<(), Loop> {
        let (a, b) = (graph.node(constraint, 0), graph.node(constraint, index.into()));
        let (low, high) = if self.order(graph, a) <= self.order(graph, b) { (a, b) } else { (b, a) };
        let level = self.order(graph, low) == self.order(graph, high);
        let order = if self.of(graph, a) == self.of(graph, b) {
            return Err(Loop);
        } else if graph.nodes[b].first_term == NONE {
            self.order(graph, a)
        } else if level || self.is_alone(graph, a) && graph.terms_at(a).all(|(_, other)| other == constraint)
        {
            self.order(graph, b)
        } else if let Some(order) = self.order_of_larger(graph, a, b) {
            order
        } else {
            // The one's inputs are below where it was, and the other's are below where that is now.
            let was = self.order(graph, low);
            self.put_after(graph, low, high)?;
            was.max(self.order(graph, high))
        };
        self.parts.join(graph, constraint);
        self.set_order(graph, a, order);
        Ok(())
    }

    /// The order of the larger of two groups, if the smaller could have it too. Then no path leads from one to the
    /// other. That costs a walk over the smaller alone, however much depends on either.
    fn order_of_larger(&self, graph: &mut Graph, a: u32, b: u32) -> Option<i64> {
        let smaller = graph.smaller_side(a, b, Reach::Group);
        let (graph, order) = (&*graph, self.order(graph, if smaller[0] == a { b } else { a }));
        let allows = |(term, constraint): (u32, u32)| {
            if !graph.is_adjustable(term) {
                return order < self.order(graph, graph.node(constraint, 0));
            }
            let stored = &graph.constraints[constraint];
            let mut inputs =
                (stored.adjustable..stored.attached).map(|it| graph.any_node(constraint, it.into()));
            inputs.all(|input| input == PASSIVE || self.order(graph, input) < order)
        };
        smaller.iter().flat_map(|&node| graph.terms_at(node)).all(allows).then_some(order)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use crate::{Attr, Priority, Relation, Solver};

    /// Makes a linear constraint over each list of attributes, and returns the steps that reordering took.
    fn steps(attributes: usize, links: impl Iterator<Item = (Vec<usize>, usize)>) -> usize {
        let (mut solver, at) = (Solver::default(), |time: usize| Priority::new(time as u64 + 1, 1, 0));
        let attrs: Vec<Attr> =
            (0..attributes).map(|it| solver.add_attributes(0, at(it), &[(0, false)])).collect();
        for (time, (terms, adjustable)) in (attributes..).zip(links) {
            let relation = solver.add_relation(Relation::linear(vec![1; terms.len()], adjustable, 0, 1));
            let terms: Vec<Attr> = terms.into_iter().map(|term| attrs[term]).collect();
            let con = solver.add_constraint(at(time), relation, 0, &terms);
            solver.activate(con).unwrap();
        }
        solver.solve();
        solver.self_check().unwrap();
        solver.groups.steps
    }

    #[test]
    fn tying_the_widths_of_a_row_afterwards_searches_nothing() {
        const BOXES: usize = 500;
        let row = (1..BOXES).map(|at| (vec![at, at - 1, BOXES + at - 1], 2));
        let widths = (1..BOXES).map(|at| (vec![BOXES + at, BOXES], 2));
        assert_eq!(steps(2 * BOXES, row.chain(widths)), 0);
    }

    #[test]
    fn a_grid_of_one_way_links_in_any_order_takes_time_in_proportion() {
        let steps_a_link = |side: usize| {
            let inner = (side..side * side).filter(|at| at % side > 0);
            let mut links: Vec<_> = inner.map(|at| (vec![at, at - 1, at - side], 1)).collect();
            links.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
            steps(side * side, links.into_iter()) / (side * side)
        };
        assert!(steps_a_link(80) <= 2 * steps_a_link(20).max(1), "the work grows faster than the grid");
    }
}
