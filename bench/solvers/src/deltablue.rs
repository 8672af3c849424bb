//! DeltaBlue (Freeman-Benson, Maloney and Borning), with walkabout strengths, the stay optimisation and reusable plans.
//!
//! Everything is in flat arrays, with no recursion and no allocation once the buffers have grown. What executing a plan
//! reads is kept apart from what planning reads. Arithmetic is 64-bit and unchecked.

use smallvec::SmallVec;

use crate::problem::{Link, divide};

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strength {
    Weakest,
    Stay,
    Edit,
    Required,
}

struct Variable {
    constraints: SmallVec<[u32; 4]>,
    determined_by: u32,
    mark: u32,
    walkabout: Strength,
    /// Whether no edit is upstream.
    stay: bool,
}

struct Constraint {
    /// Each (variable, coefficient). A stay or an edit has one.
    terms: SmallVec<[(u32, i32); 3]>,
    gap: i64,
    strength: Strength,
    /// The variable that it computes, if it is satisfied.
    output: u32,
}

impl Constraint {
    fn inputs(&self) -> impl Iterator<Item = (u32, i32)> {
        self.terms.iter().copied().filter(|term| term.0 != self.output)
    }
}

/// A constraint's chosen method.
#[derive(Clone, Copy)]
enum Method {
    Hold,
    Offset { output: u32, input: u32, offset: i64 },
    Scale { output: (u32, i32), input: (u32, i32), gap: i64 },
    Sum { output: (u32, i32), inputs: [(u32, i32); 2], gap: i64 },
}

impl Method {
    fn of(constraint: &Constraint) -> Self {
        let output =
            *constraint.terms.iter().find(|term| term.0 == constraint.output).expect("it is satisfied");
        let (mut inputs, gap) = (constraint.inputs(), constraint.gap);
        match (inputs.next(), inputs.next()) {
            (None, _) => Self::Hold,
            (Some(input), None) if input.1 == -output.1 => {
                Self::Offset { output: output.0, input: input.0, offset: divide(gap, output.1) }
            }
            (Some(input), None) => Self::Scale { output, input, gap },
            (Some(first), Some(second)) => Self::Sum { output, inputs: [first, second], gap },
        }
    }

    #[inline]
    fn execute(&self, values: &mut [i64]) {
        let product =
            |(variable, coefficient): (u32, i32)| i64::from(coefficient) * values[variable as usize];
        let (output, value) = match *self {
            Self::Hold => return,
            Self::Offset { output, input, offset } => (output, values[input as usize] + offset),
            Self::Scale { output, input, gap } => (output.0, divide(gap - product(input), output.1)),
            Self::Sum { output, inputs, gap } => {
                (output.0, divide(gap - product(inputs[0]) - product(inputs[1]), output.1))
            }
        };
        values[output as usize] = value;
    }
}

pub struct Planner {
    pub values: Vec<i64>,
    variables: Vec<Variable>,
    constraints: Vec<Constraint>,
    methods: Vec<Method>,
    free: Vec<u32>,
    mark: u32,
    todo: Vec<u32>,
}

impl Planner {
    pub fn new(values: Vec<i64>) -> Self {
        let variable = |_| Variable {
            constraints: SmallVec::new(),
            determined_by: NONE,
            mark: 0,
            walkabout: Strength::Weakest,
            stay: true,
        };
        let variables = values.iter().map(variable).collect();
        Self { values, variables, constraints: vec![], methods: vec![], free: vec![], mark: 0, todo: vec![] }
    }

    /// Adds a stay or an edit.
    pub fn hold(&mut self, variable: u32, strength: Strength) -> u32 {
        let terms = SmallVec::from_slice(&[(variable, 1)]);
        self.add(Constraint { terms, gap: 0, strength, output: NONE })
    }

    /// Adds a required equation, and updates the values downstream as it goes.
    pub fn require(&mut self, link: &Link) -> u32 {
        let terms = link.terms().collect();
        self.add(Constraint { terms, gap: link.gap, strength: Strength::Required, output: NONE })
    }

    fn add(&mut self, constraint: Constraint) -> u32 {
        let handle = self.free.pop().unwrap_or(self.constraints.len() as u32);
        constraint.terms.iter().for_each(|term| self.variables[term.0 as usize].constraints.push(handle));
        match self.constraints.get_mut(handle as usize) {
            Some(slot) => *slot = constraint,
            None => {
                self.constraints.push(constraint);
                self.methods.push(Method::Hold);
            }
        }
        self.enforce(handle);
        handle
    }

    pub fn remove(&mut self, handle: u32) {
        let constraint = &mut self.constraints[handle as usize];
        let output = std::mem::replace(&mut constraint.output, NONE);
        for term in &constraint.terms {
            self.variables[term.0 as usize].constraints.retain(|other| *other != handle);
        }
        self.free.push(handle);
        if output == NONE {
            return;
        }
        let freed = &mut self.variables[output as usize];
        (freed.determined_by, freed.walkabout, freed.stay) = (NONE, Strength::Weakest, true);
        let mut unsatisfied = Vec::new();
        self.push_consumers(output, &mut |other| unsatisfied.push(other));
        while let Some(consumer) = self.todo.pop() {
            let output = self.recalculate(consumer, false);
            self.push_consumers(output, &mut |other| unsatisfied.push(other));
        }
        unsatisfied.sort_by_key(|&other| std::cmp::Reverse(self.constraints[other as usize].strength));
        for other in unsatisfied {
            if self.constraints[other as usize].output == NONE {
                self.enforce(other);
            }
        }
    }

    /// Lists the constraints downstream of an edit, each after those that it depends on.
    pub fn extract_plan(&mut self, edit: u32, plan: &mut Vec<u32>) {
        self.mark += 1;
        plan.clear();
        self.todo.push(edit);
        while let Some(handle) = self.todo.pop() {
            let constraint = &self.constraints[handle as usize];
            let known = |(input, _): (u32, i32)| {
                let input = &self.variables[input as usize];
                input.mark == self.mark || input.stay
            };
            let output = constraint.output;
            if self.variables[output as usize].mark != self.mark && constraint.inputs().all(known) {
                plan.push(handle);
                self.variables[output as usize].mark = self.mark;
                self.push_consumers(output, &mut drop);
            }
        }
    }

    pub fn execute(&mut self, plan: &[u32]) {
        plan.iter().for_each(|&handle| self.methods[handle as usize].execute(&mut self.values));
    }

    /// Satisfies a constraint, then the one that it overrides, and so on.
    fn enforce(&mut self, mut handle: u32) {
        self.mark += 1;
        let execute = self.constraints[handle as usize].strength == Strength::Required;
        while handle != NONE {
            handle = self.satisfy(handle, execute);
        }
    }

    /// Gives a constraint its most weakly held variable, and returns the constraint that computed that.
    fn satisfy(&mut self, handle: u32, execute: bool) -> u32 {
        let constraint = &mut self.constraints[handle as usize];
        let candidates = constraint.terms.iter().map(|term| (term.0, &self.variables[term.0 as usize]));
        let weakest = candidates
            .filter(|(_, variable)| variable.mark != self.mark && variable.walkabout < constraint.strength)
            .min_by_key(|(_, variable)| variable.walkabout);
        let Some((output, _)) = weakest else {
            assert!(constraint.strength != Strength::Required, "a required constraint cannot be satisfied");
            return NONE;
        };
        constraint.output = output;
        self.methods[handle as usize] = Method::of(constraint);
        constraint.inputs().for_each(|input| self.variables[input.0 as usize].mark = self.mark);
        let overridden = std::mem::replace(&mut self.variables[output as usize].determined_by, handle);
        if overridden != NONE {
            self.constraints[overridden as usize].output = NONE;
        }
        self.todo.push(handle);
        while let Some(next) = self.todo.pop() {
            let reached = self.recalculate(next, execute);
            assert!(self.variables[reached as usize].mark != self.mark, "the constraints form a cycle");
            self.push_consumers(reached, &mut drop);
        }
        self.variables[output as usize].mark = self.mark;
        overridden
    }

    /// Works out the walkabout strength and stay flag of a constraint's output, and returns that output.
    #[inline]
    fn recalculate(&mut self, handle: u32, execute: bool) -> u32 {
        let constraint = &self.constraints[handle as usize];
        let (mut walkabout, mut stay) = (constraint.strength, constraint.strength != Strength::Edit);
        for (input, _) in constraint.inputs() {
            walkabout = walkabout.min(self.variables[input as usize].walkabout);
            stay &= self.variables[input as usize].stay;
        }
        let output = &mut self.variables[constraint.output as usize];
        (output.walkabout, output.stay) = (walkabout, stay);
        if execute {
            self.methods[handle as usize].execute(&mut self.values);
        }
        constraint.output
    }

    /// Puts the satisfied constraints that read a variable on `todo`, and reports the unsatisfied ones.
    #[inline]
    fn push_consumers(&mut self, variable: u32, unsatisfied: &mut impl FnMut(u32)) {
        let variable = &self.variables[variable as usize];
        for &handle in variable.constraints.iter().filter(|&&handle| handle != variable.determined_by) {
            match self.constraints[handle as usize].output {
                NONE => unsatisfied(handle),
                _ => self.todo.push(handle),
            }
        }
    }
}
