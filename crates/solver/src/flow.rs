//! Following the plan from constraint to constraint, for those who explain it.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::bodies::towards_root;
use crate::slab::NONE;
use crate::{Attr, Con, Priority, Rank, Solver};

/// Gives [`Solver::output`] for many constraints, paying for the depth of each rigid group once.
pub struct Flow<'a> {
    pub(crate) solver: &'a Solver,
    /// The bodies whose turned constraints are listed.
    bodies: FxHashSet<u32>,
    turned: FxHashSet<u32>,
}

impl Solver {
    /// How many of a constraint's leading terms it may compute.
    #[inline]
    pub fn adjustable(&self, con: Con) -> usize {
        self.graph.constraints[con.0].adjustable.into()
    }

    /// The sources of which one gives way if the attribute is written, as of the last solve. It takes a step for each
    /// body or part on the way, and passes over those whose starts are in `visited`, to which it adds.
    pub fn sources_behind(&self, attr: Attr, visited: &mut FxHashSet<Attr>) -> Vec<Attr> {
        let mut sources = Vec::new();
        self.visit_sources_behind(attr, visited, |source| sources.push(source));
        sources
    }

    /// The same, one at a time.
    pub fn visit_sources_behind(
        &self,
        attr: Attr,
        visited: &mut FxHashSet<Attr>,
        mut visit: impl FnMut(Attr),
    ) {
        let Some(node) = self.node_of(attr) else { return visit(attr) };
        let (graph, mut stack) = (&self.graph, smallvec::SmallVec::<[u32; 8]>::from_slice(&[node]));
        while let Some(node) = stack.pop() {
            let body = &self.bodies.slab[graph.nodes[node].body];
            let junction = (body.size < graph.tuning.part_edges.into())
                .then(|| self.groups.parts.inflow(graph, node))
                .flatten();
            let step = if junction.is_some() { node } else { body.entry };
            if self.is_locked_node(node) || !visited.insert(graph.nodes[step].attr()) {
                continue;
            }
            if let Some(junction) = junction {
                stack.push(junction);
                continue;
            }
            match body.driver {
                NONE => visit(graph.nodes[body.entry].attr()),
                driver => stack.extend(graph.adjustable(driver).filter(|&input| input != body.entry)),
            }
        }
    }

    /// The source of an attribute's body, if that has one, as of the last solve. It is then the only one behind it.
    #[inline]
    pub fn source_in_body(&self, attr: Attr) -> Option<Attr> {
        let body = &self.bodies.slab[self.graph.nodes[self.node_of(attr)?].body];
        (body.driver == NONE).then(|| self.graph.nodes[body.entry].attr())
    }

    /// A number that the attributes of one group share until the constraints change. `None` if none may compute it.
    #[inline]
    pub fn group_of(&self, attr: Attr) -> Option<u32> {
        self.node_of(attr).map(|node| self.group(node))
    }

    /// [`taken_by`](Solver::taken_by) for all the constraints of some groups that no pin holds, in a step for each. Solve first.
    pub fn all_taken_by(&self, cons: &[Con]) -> Vec<(Attr, Option<Priority>)> {
        let mut flow = self.flow();
        let outputs = Vec::from_iter(cons.iter().map(|&con| flow.output(con)));
        let computing = FxHashMap::from_iter(outputs.iter().copied().zip(0..));
        let (mut ranks, mut stack) = (vec![None; cons.len()], Vec::from_iter(0..cons.len()));
        while let Some(&at) = stack.last() {
            let (con, output, depth, mut weakest) = (cons[at], outputs[at], stack.len(), Rank::LOCKED);
            for input in self.terms(con).take(self.adjustable(con)).filter(|&it| it != output) {
                match computing.get(&input).map(|&other: &usize| (other, ranks[other])) {
                    Some((other, None)) => stack.push(other),
                    Some((_, Some(rank))) => weakest = weakest.min(rank),
                    None => weakest = weakest.min(self.graph.attributes.wish(input).0),
                }
            }
            if stack.len() == depth {
                let definition = (self.term(con, 0) == output).then(|| self.graph.definition(con.0).rank);
                ranks[at] = definition.max(Some(weakest));
                stack.pop();
            }
        }
        let wishes = ranks.into_iter().map(|rank| rank.filter(|&it| it != Rank::LOCKED).map(|it| it.wish));
        outputs.into_iter().zip(wishes).collect()
    }

    /// A reader of the plan as of the last solve.
    pub fn flow(&self) -> Flow<'_> {
        Flow { solver: self, bodies: FxHashSet::default(), turned: FxHashSet::default() }
    }
}

impl Flow<'_> {
    /// The attribute that an active constraint computes.
    pub fn output(&mut self, con: Con) -> Attr {
        let Solver { graph, bodies, .. } = self.solver;
        let body = graph.nodes[graph.node(con.0, 0)].body;
        if graph.constraints[con.0].is_rigid() && self.bodies.insert(body) {
            self.turned.extend(towards_root(graph, bodies.slab[body].entry).map(|(_, up)| up));
        }
        graph.nodes[self.solver.output_node(con.0, self.turned.contains(&con.0))].attr()
    }

    /// The wish where flow enters the attribute's rigid group: a cheap estimate of [`Solver::taken_at`].
    pub fn strength(&self, attr: Attr) -> Rank {
        let Solver { graph, bodies, .. } = self.solver;
        let entry = |node| graph.nodes[bodies.slab[graph.nodes[node].body].entry].attr();
        graph.attributes.wish(self.solver.node_of(attr).map_or(attr, entry)).0
    }
}
