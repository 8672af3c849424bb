//! The reference solver: the rules in their plainest form, with no thought for speed.
//!
//! It is the definition of the right answer. [`crate::Solver`] must equal it in every value, output and rank.

use crate::{ClashKind, Priority, Rank, Relation, Texts};

/// A constraint over attributes that are numbered from 0.
#[derive(Clone, Debug)]
pub struct Constraint {
    /// The priority of its definition.
    pub priority: Priority,
    /// What it says.
    pub relation: Relation,
    /// Its constant.
    pub gap: i64,
    /// The attribute in each term.
    pub attributes: Vec<usize>,
}

impl Constraint {
    fn adjustable(&self) -> &[usize] {
        &self.attributes[..self.relation.adjustable()]
    }

    fn read(&self) -> &[usize] {
        &self.attributes[self.relation.adjustable()..]
    }
}

/// The solution graph and its values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Solution {
    /// Each attribute's raw value.
    pub values: Vec<i64>,
    /// For each attribute, the rank of the wish at whose step it was taken.
    pub ranks: Vec<Rank>,
    /// The attribute that each constraint computes.
    pub outputs: Vec<usize>,
}

struct Plan<'a> {
    constraints: &'a [Constraint],
    /// For each attribute, the constraints that may compute it.
    adjusters: Vec<Vec<usize>>,
    taken: Vec<Option<Rank>>,
    outputs: Vec<Option<usize>>,
}

impl<'a> Plan<'a> {
    /// The plan before any wish: a constraint with one adjustable attribute computes it.
    fn locked(attributes: usize, constraints: &'a [Constraint]) -> Self {
        let mut adjusters = vec![Vec::new(); attributes];
        for (index, constraint) in constraints.iter().enumerate() {
            constraint.adjustable().iter().for_each(|&attribute| adjusters[attribute].push(index));
        }
        let (taken, outputs) = (vec![None; attributes], vec![None; constraints.len()]);
        let mut plan = Self { constraints, adjusters, taken, outputs };
        plan.force((0..constraints.len()).collect(), Rank::LOCKED);
        plan
    }

    fn free(&self, constraint: usize) -> Vec<usize> {
        self.constraints[constraint]
            .adjustable()
            .iter()
            .copied()
            .filter(|&a| self.taken[a].is_none())
            .collect()
    }

    /// A constraint with no output and one free adjustable attribute left computes that one.
    fn force(&mut self, mut candidates: Vec<usize>, rank: Rank) {
        while let Some(constraint) = candidates.pop() {
            if let (None, &[attribute]) = (self.outputs[constraint], &self.free(constraint)[..]) {
                self.outputs[constraint] = Some(attribute);
                self.taken[attribute] = Some(rank);
                candidates.extend(&self.adjusters[attribute]);
            }
        }
    }

    /// Grants a wish if its attribute is free and, for a definition, its constraint has no output.
    fn grant(&mut self, rank: Rank, attribute: usize, definition: Option<usize>) {
        if self.taken[attribute].is_none() && definition.is_none_or(|c| self.outputs[c].is_none()) {
            definition.into_iter().for_each(|c| self.outputs[c] = Some(attribute));
            self.taken[attribute] = Some(rank);
            self.force(self.adjusters[attribute].clone(), rank);
        }
    }
}

/// Removes nodes with no incoming edge until none is left. Returns those removed, in order.
fn topological_order(nodes: usize, edges: impl Iterator<Item = (usize, usize)>) -> Vec<usize> {
    let (mut after, mut waiting) = (vec![Vec::new(); nodes], vec![0; nodes]);
    for (from, to) in edges {
        after[from].push(to);
        waiting[to] += 1;
    }
    let mut ready: Vec<usize> = (0..nodes).filter(|&node| waiting[node] == 0).collect();
    let mut order = Vec::new();
    while let Some(node) = ready.pop() {
        order.push(node);
        for &next in &after[node] {
            waiting[next] -= 1;
            if waiting[next] == 0 {
                ready.push(next);
            }
        }
    }
    order
}

/// Whether the constraints can all be active together.
pub fn check(attributes: usize, constraints: &[Constraint]) -> Result<(), ClashKind> {
    let mut parent: Vec<usize> = (0..attributes).collect();
    fn group(parent: &mut [usize], mut attribute: usize) -> usize {
        while parent[attribute] != attribute {
            parent[attribute] = parent[parent[attribute]];
            attribute = parent[attribute];
        }
        attribute
    }
    for constraint in constraints {
        for pair in constraint.adjustable().windows(2) {
            let (first, second) = (group(&mut parent, pair[0]), group(&mut parent, pair[1]));
            if first == second {
                return Err(ClashKind::Cycle);
            }
            parent[first] = second;
        }
    }
    let reads = constraints.iter().flat_map(|c| c.read().iter().map(|&input| (input, c.attributes[0])));
    let edges = reads.map(|(input, reader)| (group(&mut parent, input), group(&mut parent, reader)));
    if topological_order(attributes, edges).len() < attributes {
        return Err(ClashKind::Cycle);
    }
    let plan = Plan::locked(attributes, constraints);
    let stranded = |constraint: usize| plan.outputs[constraint].is_none() && plan.free(constraint).is_empty();
    if (0..constraints.len()).any(stranded) { Err(ClashKind::Conflict) } else { Ok(()) }
}

/// Whether all that a new constraint could compute is held: taken once the locks and some pins have had their turns.
pub fn has_only_held(
    attributes: usize,
    constraints: &[Constraint],
    pinned: &[usize],
    new: &Constraint,
) -> bool {
    let mut plan = Plan::locked(attributes, constraints);
    pinned.iter().for_each(|&attribute| plan.grant(Rank::LOCKED, attribute, None));
    new.adjustable().iter().all(|&attribute| plan.taken[attribute].is_some())
}

/// Solves constraints that pass [`check`], given each attribute's wish as (rank, raw value). That of a
/// pinned attribute is its [pin](crate::Pin::rank).
pub fn solve(wishes: &[(Rank, i64)], constraints: &[Constraint], texts: &mut Texts) -> Solution {
    let writes = wishes.iter().enumerate().map(|(attribute, wish)| (wish.0, attribute, None));
    let definitions =
        constraints.iter().enumerate().map(|(i, c)| (c.priority.into(), c.attributes[0], Some(i)));
    let mut all: Vec<(Rank, usize, Option<usize>)> = writes.chain(definitions).collect();
    all.sort();
    let mut plan = Plan::locked(wishes.len(), constraints);
    for (rank, attribute, definition) in all.into_iter().rev() {
        plan.grant(rank, attribute, definition);
    }
    let outputs: Vec<usize> =
        plan.outputs.into_iter().map(|o| o.expect("planning always completes")).collect();

    let mut computed_by = vec![None; wishes.len()];
    outputs.iter().zip(constraints).for_each(|(&output, constraint)| computed_by[output] = Some(constraint));
    let edges = constraints.iter().zip(&outputs).flat_map(|(constraint, &output)| {
        constraint.attributes.iter().filter(move |&&input| input != output).map(move |&input| (input, output))
    });
    let mut values: Vec<i64> = wishes.iter().map(|wish| wish.1).collect();
    for attribute in topological_order(wishes.len(), edges) {
        if let Some(Constraint { relation, gap, attributes, .. }) = computed_by[attribute] {
            let output = attributes.iter().position(|&other| other == attribute).expect("its own output");
            values[attribute] = relation.compute(output, *gap, |term| values[attributes[term]], texts);
        }
    }
    Solution { values, ranks: plan.taken.into_iter().flatten().collect(), outputs }
}
