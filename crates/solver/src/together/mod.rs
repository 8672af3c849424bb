//! Building many groups at once: all of them when a layout is opened, or those of an [`Island`].
//!
//! Constraints are first only stored. Each rule is then checked in one pass over them all, and each group is planned
//! and evaluated once, in order. Every array is made at its final size, and nothing is put on an agenda.

mod divide;
mod island;
mod order;

use self::divide::Numbered;
pub use self::island::Island;
use crate::batches::{in_batches, try_in_batches};
use crate::bodies::is_tame;
use crate::graph::Graph;
use crate::parts::Parts;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::tree::{Member, Tree};
use crate::{Attr, Con, Priority, RelationId, Solver};

/// New groups, in the order in which to solve them.
struct Sequence {
    /// By group, one of its nodes.
    roots: Vec<u32>,
    order: Vec<u32>,
    /// Where in that each [train](order::order) starts.
    trains: fixedbitset::FixedBitSet,
}

/// Constraints that have been attached, and whose nodes are in parts that the solver does not have yet.
struct Fitted {
    parts: Parts,
    sequence: Sequence,
    /// How many could be rigid.
    joins: usize,
}

impl Solver {
    /// Makes room for so many more attributes, which will be added in so many runs.
    pub fn reserve_attributes(&mut self, attributes: usize, runs: usize) {
        self.graph.attributes.reserve(attributes, runs);
    }

    /// Makes room for so many more constraints, with so many terms between them.
    pub fn reserve_constraints(&mut self, constraints: usize, terms: usize) {
        self.graph.constraints.reserve(constraints);
        self.graph.terms.reserve(terms);
        // Each constraint computes a node of its own. The other nodes are sources, which are far fewer.
        self.graph.nodes.reserve(constraints + constraints / 8);
    }

    /// As [`add_constraint`](Self::add_constraint), for a solver that has had constraints in no other way.
    ///
    /// Change no wish or constraint from then until [`activate_together`](Self::activate_together) has succeeded.
    #[inline]
    pub fn store_constraint(
        &mut self,
        priority: Priority,
        relation: RelationId,
        gap: i64,
        attrs: &[Attr],
    ) -> Con {
        let adjustable = self.relation(relation.0).adjustable();
        for &attr in &attrs[..adjustable] {
            let attr = self.graph.attributes.give_cell(attr);
            if self.node_of(attr).is_none() {
                self.graph.add_node(attr, self.graph.attributes.wished(attr));
            }
        }
        self.newest.pass_over(priority);
        Con(self.graph.add_constraint(priority, relation.0, gap, attrs, adjustable))
    }

    /// Enforces all the stored constraints but `left_out`, which is sorted, if they fit together. Otherwise it
    /// enforces none, returns `false`, and may be called again with fewer.
    ///
    /// `is_position` is given owners with their attributes. It picks those that people move, whose first moves are then quicker.
    #[must_use]
    pub fn activate_together(&mut self, left_out: &[Con], is_position: impl Fn(u32, Attr) -> bool) -> bool {
        let count = self.graph.constraints.len();
        let chosen = (0..count).filter(|&constraint| left_out.binary_search(&Con(constraint)).is_err());
        self.graph.nodes.shrink_to_fit();
        let Some(Fitted { parts, sequence, joins }) = self.fit(&divide::All, chosen) else { return false };
        self.groups.start_with(parts, &sequence.order);
        self.bodies.slab.reserve(self.graph.nodes.slots() as usize - joins);
        let agenda = &mut Agenda::unlimited();
        self.solve_groups(&sequence, |solver, body| solver.prepare_small(body, &is_position, agenda));
        self.prepare_opened(agenda);
        true
    }

    /// Attaches some constraints, unless they do not fit together. They may name only these nodes, which have no others.
    fn fit(
        &mut self,
        nodes: &impl Numbered,
        chosen: impl DoubleEndedIterator<Item = u32> + Clone,
    ) -> Option<Fitted> {
        let (mut parts, roots) = divide::divide(&mut self.graph, nodes, chosen.clone())?;
        let (order, trains) = order::order(&self.graph, &parts, &roots, chosen.clone())?;
        let mut joins = 0;
        let attached = try_in_batches(chosen.clone(), |constraint| {
            joins += usize::from(self.could_be_rigid(constraint));
            attach(&mut self.graph, &mut parts, constraint).then_some(()).ok_or(())
        });
        if attached.is_err() {
            chosen.rev().for_each(|constraint| take_back(&mut self.graph, &mut parts, constraint));
            return None;
        }
        Some(Fitted { parts, sequence: Sequence { roots, order, trains }, joins })
    }

    /// Plans and evaluates each of some new groups. The bodies of each small train are then given to `prepare`, in order.
    fn solve_groups(
        &mut self,
        Sequence { roots, order, trains }: &Sequence,
        mut prepare: impl FnMut(&mut Self, u32),
    ) {
        let (mut tree, mut train, mut nodes) = (Tree::default(), Vec::new(), 0);
        in_batches(order.iter().map(|&group| roots[group as usize]).zip(1..), |(root, next)| {
            if self.groups.is_alone(&self.graph, root) {
                self.solve_alone(root);
                train.push(self.graph.nodes[root].body);
                nodes += 1;
            } else {
                self.solve_tree(root, &mut tree, &mut train);
                nodes += tree.members.len();
            }
            if next == order.len() || trains[next] {
                if std::mem::take(&mut nodes) >= self.graph.tuning.large_group() {
                    self.bodies.rebuilt.append(&mut train);
                }
                train.drain(..).for_each(|body| prepare(self, body));
            }
        });
    }

    /// Most groups are one node that follows others one way. [`attach`] has left that constraint in `up`.
    fn solve_alone(&mut self, node: u32) {
        let driver = self.graph.nodes[node].up;
        if driver != NONE {
            self.compute_node(node, driver, 0);
            self.graph.nodes[node].up = NONE;
        }
        let body = self.bodies.add_empty(node);
        (self.bodies.slab[body].driver, self.bodies.slab[body].wild) = (driver, self.holds_text(node));
        self.bodies.transfer(&mut self.graph.nodes[node], body);
    }

    /// Lists the bodies that it makes in `made`.
    fn solve_tree(&mut self, root: u32, tree: &mut Tree, made: &mut Vec<u32>) {
        let dirty_before = self.bodies.dirty.len();
        self.groups.parts.weigh(&self.graph, self.graph.nodes[root].part, root, &[], tree);
        tree.choose_takers();
        let Tree { members, branches } = &*tree;
        // Each source holds its wish already. Flow runs up the tree as far as it does, and then only down.
        for branch in branches.iter().rev().filter(|it| members[it.above].taker == it.constraint) {
            self.compute_member(&members[branch.above]);
        }
        for branch in branches.iter() {
            let output = members[branch.below.clone()].iter().find(|it| it.taker == branch.constraint);
            output.into_iter().for_each(|member| self.compute_member(member));
        }
        self.choose_rigid(tree);
        self.rebuild_bodies(tree);
        for &Member { node, taker, .. } in &tree.members {
            if taker == NONE || !self.graph.constraints[taker].is_rigid() {
                let body = &mut self.bodies.slab[self.graph.nodes[node].body];
                (body.entry, body.driver) = (node, taker);
            }
        }
        self.groups.parts.carve_planned(&mut self.graph, tree);
        for body in self.bodies.dirty.drain(dirty_before..) {
            made.push(body);
            (self.bodies.slab[body].dirty, self.bodies.slab[body].wild) = (false, false);
        }
        let holds_text = self.holds_text(root);
        let nodes = tree.members.iter().map(|member| &self.graph.nodes[member.node]);
        let wild = nodes.filter(|node| holds_text || !is_tame(node.offset));
        wild.for_each(|node| self.bodies.slab[node.body].wild = true);
    }

    #[inline]
    fn compute_member(&mut self, member: &Member) {
        let output = self.graph.index_of(member.taker, member.node);
        self.graph.constraints[member.taker].output = output;
        self.compute_node(member.node, member.taker, output);
    }

    #[inline]
    fn compute_node(&mut self, node: u32, constraint: u32, output: u8) {
        let (before, value) = (self.graph.nodes[node].offset, self.compute(constraint, output.into()));
        self.graph.nodes[node].offset = value;
        self.changed += usize::from(self.count_shown(node, before, value));
    }
}

/// Attaches a constraint that makes no cycle, and locks what it locks. Returns `false` if it conflicts.
#[inline]
fn attach(graph: &mut Graph, parts: &mut Parts, constraint: u32) -> bool {
    (0..graph.constraints[constraint].terms).for_each(|_| graph.attach_term(constraint));
    if graph.constraints[constraint].adjustable == 1 {
        let follower = graph.node(constraint, 0);
        graph.nodes[follower].up = constraint;
    }
    parts.lock(graph, constraint)
}

fn take_back(graph: &mut Graph, parts: &mut Parts, constraint: u32) {
    if graph.constraints[constraint].attached != 0 {
        parts.unlock(graph, constraint);
    }
    (0..graph.constraints[constraint].attached).for_each(|_| graph.detach_term(constraint));
    let follower = graph.node(constraint, 0);
    graph.nodes[follower].up = NONE;
}
