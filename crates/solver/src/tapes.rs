//! Tapes: dragging a large group that is not rigid, without following its pointers.
//!
//! When one body moves, each link downstream of it has exactly one input that changes. So each is a step
//! `own × base = scale × input's base + constant`, and the steps can lie in one array. A tape is recorded the second
//! time running that a group is moved from the same body.
//!
//! A tape is only a cache. Its constants hold every other value and offset, so it is spoiled by any change to the
//! group's constraints or plan, and by any evaluation in the group that it does not do itself.

use crate::bodies::is_tame;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::{ERROR, Solver};

/// A tape is worth having from this many bodies. Debug builds use a low number, so that tests are full of tapes.
const TAPE_FROM: usize = if cfg!(debug_assertions) { 2 } else { 256 };

/// With 16-bit coefficients and bases below 2^45, a step cannot overflow 64 bits.
const BASE_BITS: u32 = 45;

#[derive(Clone)]
struct Step {
    constant: i64,
    body: u32,
    /// The place of its input among the bases, where the root is 0 and step `n` is `n + 1`.
    input: u32,
    scale: i16,
    own: i16,
}

#[derive(Clone, Default)]
pub(crate) struct Tape {
    root: u32,
    /// Empty until it is recorded.
    steps: Vec<Step>,
    /// The bodies that other groups depend on.
    exits: Vec<u32>,
    nodes: usize,
}

impl Step {
    /// Rounds as [`crate::Relation::compute`] does.
    #[inline]
    fn base(&self, input: i64) -> i64 {
        let rest = input.wrapping_mul(self.scale.into()).wrapping_add(self.constant);
        let divisor = i64::from(self.own.abs());
        let nearest = if divisor == 1 { rest } else { rest.wrapping_add(divisor / 2).div_euclid(divisor) };
        nearest.wrapping_mul(self.own.signum().into())
    }
}

impl Solver {
    /// Drops the tape of a node's group.
    #[inline]
    pub(crate) fn spoil_tape(&mut self, node: u32) {
        if !self.tapes.is_empty() {
            self.tapes.remove(&self.graph.nodes[node].group);
        }
    }

    /// Drops the tapes of all the groups that a constraint joins or reads.
    pub(crate) fn spoil_tapes(&mut self, constraint: u32) {
        for index in 0..self.graph.constraints[constraint].terms {
            self.spoil_tape(self.graph.node(constraint, index.into()));
        }
    }

    /// Notes that moving `root` alone took so many evaluations in the group in hand.
    pub(crate) fn suggest_tape(&mut self, root: u32, evaluations: usize, agenda: &Agenda) {
        if evaluations >= TAPE_FROM {
            self.tapes.insert(agenda.group, Tape { root, ..Tape::default() });
        }
    }

    /// Solves the group in hand by its tape if `root`, the only dirty body, has one. Otherwise spoils the tape.
    pub(crate) fn play_tape(&mut self, root: Option<u32>, agenda: &mut Agenda) -> Option<()> {
        let mut tape = (!self.tapes.is_empty()).then(|| self.tapes.remove(&agenda.group))??;
        let root = root.filter(|&root| root == tape.root && !agenda.strained.contains_key(&root))?;
        if tape.steps.is_empty() {
            self.record(&mut tape, agenda)?;
        }
        let value = self.entry_value(root);
        let body = Some(&self.bodies.slab[root]).filter(|body| !body.wild && body.carrier == NONE)?;
        let base = value.wrapping_sub(self.graph.nodes[body.entry].offset);
        if base != body.base {
            let bases = &mut agenda.bases;
            bases.clear();
            bases.resize(tape.steps.len() + 1, base);
            let (mut bits, mut last) = (base.unsigned_abs(), base);
            for (place, step) in tape.steps.iter().enumerate() {
                // Along a chain the input is the last result, which need not wait for a store and a load.
                last =
                    step.base(if step.input as usize == place { last } else { bases[step.input as usize] });
                bases[place + 1] = last;
                bits |= last.unsigned_abs();
            }
            (bits >> BASE_BITS == 0).then_some(())?;
            tape.exits.iter().for_each(|&exit| self.gather_convoy(exit, agenda));
            let bases = &agenda.bases;
            self.bodies.slab[root].base = base;
            tape.steps
                .iter()
                .zip(&bases[1..])
                .for_each(|(step, &base)| self.bodies.slab[step.body].base = base);
            self.changed += tape.nodes;
            for &exit in &tape.exits {
                self.changed += self.list_ports(exit, agenda);
            }
            agenda.upset.retain(|&constraint| !self.is_link(constraint, agenda.group));
        }
        self.tapes.insert(agenda.group, tape);
        Some(())
    }

    /// Whether a constraint computes something in this group.
    fn is_link(&self, constraint: u32, group: u32) -> bool {
        self.graph.constraints[constraint].attached != 0
            && self.graph.nodes[self.graph.node(constraint, 0)].group == group
    }

    /// `None` if a body is wild or rides in a convoy, or a number is too large for a step.
    fn record(&mut self, tape: &mut Tape, agenda: &mut Agenda) -> Option<()> {
        let (mut next, mut place, mut ports) = (Some(tape.root), 0, Vec::new());
        while let Some(handle) = next {
            let body = Some(&self.bodies.slab[handle]).filter(|body| !body.wild && body.carrier == NONE)?;
            tape.nodes += body.size as usize;
            self.list_ports(handle, agenda);
            ports.append(&mut agenda.upset);
            ports.sort_unstable();
            ports.dedup();
            if body.convoy != NONE || ports.iter().any(|&port| !self.is_link(port, agenda.group)) {
                tape.exits.push(handle);
            }
            for link in ports.drain(..).filter(|&port| self.is_link(port, agenda.group)) {
                let touches = self.graph.adjustable(link).any(|node| self.graph.nodes[node].body == handle);
                if touches && self.target(link) != handle {
                    tape.steps.push(self.step(link, handle, place)?);
                }
            }
            next = tape.steps.get(place as usize).map(|step| step.body);
            place += 1;
        }
        Some(())
    }

    fn step(&self, link: u32, input: u32, place: u32) -> Option<Step> {
        let stored = &self.graph.constraints[link];
        let relation = self.relation(stored.relation);
        let (body, mut constant) = (self.target(link), relation.right_side(stored.gap)?);
        let (mut scale, mut own) = (0, 0);
        for (index, &coefficient) in relation.coefficients()?.iter().enumerate() {
            let node = &self.graph.nodes[self.graph.node(link, index)];
            let small = || i16::try_from(coefficient).ok().filter(|&small| small != i16::MIN);
            let fixed = match node.body {
                other if other == input => small().map(|small| scale = -small).and(Some(node.offset)),
                other if other == body => small().map(|small| own = small).and(Some(node.offset)),
                _ => Some(self.bodies.value(node)).filter(|&value| value != ERROR),
            };
            constant -= i128::from(coefficient) * i128::from(fixed?);
        }
        let constant = i64::try_from(constant).ok().filter(|&constant| is_tame(constant))?;
        Some(Step { constant, body, input: place, scale, own })
    }
}
