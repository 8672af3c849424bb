//! Tapes: dragging a large group that is not rigid, without following its pointers.
//!
//! When one body moves, each link downstream of it has exactly one input that changes. So each is a step
//! `own × base = scale × input's base + constant`, and the steps can lie in one array. A link between two bodies
//! can be run either way, so people who pull at a group from different places share one tape.
//!
//! A tape is only a cache, played before the ordinary evaluation of whatever is still dirty.
//!
//! - A step's constant holds every other value and offset. It is marked stale when one of those changes.
//! - The tape is spoiled when the group's constraints change, or a link turns to a body that is not on it.

use rustc_hash::FxHashMap;

use crate::bodies::is_tame;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::{ERROR, Solver};

/// A tape is worth having from this many bodies. Debug builds use a low number, so that tests are full of tapes.
const TAPE_FROM: usize = if cfg!(debug_assertions) { 2 } else { 256 };

/// With 16-bit coefficients and bases below 2^45, a step cannot overflow 64 bits.
const BASE_BITS: u32 = 45;

#[derive(Clone, Copy)]
struct Step {
    constant: i64,
    link: u32,
    body: u32,
    /// The place of its input, where the root is 0 and the body of step `n` is `n + 1`. It never falls along a tape.
    input: u32,
    scale: i16,
    own: i16,
}

#[derive(Clone, Default)]
pub(crate) struct Tape {
    root: u32,
    steps: Vec<Step>,
    /// Each body's place. Empty until the tape is recorded.
    places: FxHashMap<u32, u32>,
    /// The steps whose constants are out of date.
    stale: Vec<u32>,
    /// The bodies that other groups depend on.
    exits: Vec<u32>,
    /// The ports of those that lead to other groups, and how many nodes ride along. `None` once a convoy changes.
    wake: Option<(Vec<u32>, usize)>,
    nodes: usize,
}

impl Tape {
    /// Every body's base, by place, when the one at `head` is moved to `base`. `None` if one is too large.
    fn run(&self, head: u32, base: i64, bases: &mut Vec<i64>) -> Option<()> {
        bases.resize(self.steps.len() + 1, 0);
        bases[head as usize] = base;
        let mut turned = vec![self.steps.len()];
        let mut place = head as usize;
        while place != 0 {
            let step = self.steps[place - 1];
            let back = Step { own: -step.scale, scale: -step.own, ..step };
            bases[step.input as usize] = back.base(bases[place]);
            turned.push(place - 1);
            place = step.input as usize;
        }
        let (mut first, mut bits) = (0, 0);
        for &end in turned.iter().rev() {
            let mut last = bases[first];
            bits |= last.unsigned_abs();
            for (step, place) in self.steps[first..end].iter().zip(first..) {
                // Along a chain the input is the last result, which need not wait for a store and a load.
                last =
                    step.base(if step.input as usize == place { last } else { bases[step.input as usize] });
                bases[place + 1] = last;
                bits |= last.unsigned_abs();
            }
            first = end + 1;
        }
        (bits >> BASE_BITS == 0).then_some(())
    }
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
            self.tapes.remove(&self.group(node));
        }
    }

    /// Drops the tape of two nodes' group, unless it runs through both.
    #[inline]
    pub(crate) fn spoil_tape_unless_on_it(&mut self, nodes: [u32; 2]) {
        let has_both =
            |tape: &Tape| nodes.iter().all(|&it| tape.places.contains_key(&self.graph.nodes[it].body));
        if self
            .tapes
            .get(&self.group(nodes[0]))
            .is_some_and(|tape| !tape.places.is_empty() && !has_both(tape))
        {
            self.spoil_tape(nodes[0]);
        }
    }

    /// Drops the tapes of all the groups that a constraint joins or reads.
    pub(crate) fn spoil_tapes(&mut self, constraint: u32) {
        for index in 0..self.graph.constraints[constraint].terms {
            self.spoil_tape(self.graph.any_node(constraint, index.into()));
        }
    }

    /// Asks for a new tape for the group in hand, if so many of its bodies have moved without one.
    pub(crate) fn suggest_tape(&mut self, moved: usize, agenda: &Agenda) {
        if moved >= TAPE_FROM {
            self.tapes.insert(agenda.group, Tape::default());
        }
    }

    /// Notes that a link's terms have changed, other than by the one that leads it moving.
    #[inline]
    pub(crate) fn stale_link(&mut self, link: u32) {
        if let Some(tape) = self.tapes.get_mut(&self.group(self.graph.node(link, 0))) {
            let places =
                self.graph.adjustable(link).filter_map(|node| tape.places.get(&self.graph.nodes[node].body));
            let steps = places.filter_map(|place| place.checked_sub(1));
            tape.stale.extend(steps.filter(|&step| tape.steps[step as usize].link == link));
            self.bound_stale(self.graph.node(link, 0));
        }
    }

    /// Notes that a body's offsets have changed.
    pub(crate) fn stale_body(&mut self, body: u32) {
        let entry = self.bodies.slab[body].entry;
        if let Some(tape) = self.tapes.get_mut(&self.group(entry))
            && let Some(&place) = tape.places.get(&body)
        {
            let from = |input| tape.steps.partition_point(|step| step.input < input) as u32;
            let onward = from(place)..from(place + 1);
            tape.stale.extend(onward.chain(place.checked_sub(1)));
            self.bound_stale(entry);
        }
    }

    fn bound_stale(&mut self, node: u32) {
        let tape = &self.tapes[&self.group(node)];
        if tape.stale.len() > 2 * tape.steps.len() {
            self.spoil_tape(node);
        }
    }

    /// Moves the group in hand by its tape, if it has one and is led by a dirty body on it.
    pub(crate) fn play_tape(&mut self, agenda: &mut Agenda) {
        self.forget_wakes();
        let Some(tape) = self.tapes.get(&agenda.group) else { return };
        let leads = |&&handle: &&u32| {
            let body = &self.bodies.slab[handle];
            (body.driver == NONE || self.graph.constraints[body.driver].adjustable == 1)
                && (tape.places.is_empty() || tape.places.contains_key(&handle))
        };
        let Some(&head) = agenda.stack.iter().find(leads) else { return };
        let value = self.entry_value(head);
        let body = &self.bodies.slab[head];
        let base = value.wrapping_sub(self.graph.nodes[body.entry].offset);
        if base != body.base
            && let Some(mut tape) = self.tapes.remove(&agenda.group)
            && self.play(&mut tape, head, base, agenda).is_some()
        {
            self.tapes.insert(agenda.group, tape);
        }
    }

    fn play(&mut self, tape: &mut Tape, head: u32, base: i64, agenda: &mut Agenda) -> Option<()> {
        self.is_plain(head).then_some(())?;
        if tape.places.is_empty() {
            tape.root = head;
            self.record(tape, agenda)?;
        }
        while let Some(index) = tape.stale.pop() {
            let Step { link, body, input, .. } = tape.steps[index as usize];
            let from = input.checked_sub(1).map_or(tape.root, |step| tape.steps[step as usize].body);
            tape.steps[index as usize] = self.step(link, from, body, input)?;
        }
        tape.run(tape.places[&head], base, &mut agenda.bases)?;
        let (ports, riders) = tape.wake.get_or_insert_with(|| self.wake(&tape.exits, agenda));
        agenda.upset.extend(&*ports);
        self.bodies.slab[tape.root].base = agenda.bases[0];
        let bases = tape.steps.iter().map(|step| step.body).zip(&agenda.bases[1..]);
        self.bodies.slab.update(bases, |body, &base| body.base = base);
        self.changed += tape.nodes + *riders;
        Some(())
    }

    fn wake(&mut self, exits: &[u32], agenda: &mut Agenda) -> (Vec<u32>, usize) {
        exits.iter().for_each(|&exit| self.gather_convoy(exit, agenda));
        self.forget_wakes();
        let riders = exits.iter().map(|&exit| self.list_ports(exit, agenda)).sum();
        (agenda.upset.drain(..).filter(|&port| !self.is_link(port, agenda.group)).collect(), riders)
    }

    #[inline]
    pub(crate) fn forget_wakes(&mut self) {
        while let Some(carrier) = self.bodies.changed_convoys.pop() {
            let group = self.group(self.bodies.slab[carrier].entry);
            self.tapes.get_mut(&group).into_iter().for_each(|tape| tape.wake = None);
        }
    }

    /// Whether a body can be on a tape: it is neither wild nor a rider.
    fn is_plain(&self, body: u32) -> bool {
        !self.bodies.slab[body].wild && self.bodies.slab[body].carrier == NONE
    }

    /// Whether a constraint computes something in this group.
    fn is_link(&self, constraint: u32, group: u32) -> bool {
        self.graph.constraints[constraint].attached != 0
            && self.group(self.graph.node(constraint, 0)) == group
    }

    /// `None` if a body is wild or rides in a convoy, or a number is too large for a step.
    fn record(&mut self, tape: &mut Tape, agenda: &mut Agenda) -> Option<()> {
        let (mut next, mut place, mut ports) = (Some(tape.root), 0, Vec::new());
        while let Some(handle) = next {
            let body = &self.bodies.slab[handle];
            tape.places.insert(handle, place);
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
                    tape.steps.push(self.step(link, handle, self.target(link), place)?);
                }
            }
            next = tape.steps.get(place as usize).map(|step| step.body);
            place += 1;
        }
        Some(())
    }

    fn step(&self, link: u32, input: u32, body: u32, place: u32) -> Option<Step> {
        (self.is_plain(input) && self.is_plain(body)).then_some(())?;
        let stored = &self.graph.constraints[link];
        let relation = self.relation(stored.relation());
        let mut constant = relation.right_side(self.graph.gap(link))?;
        let (mut scale, mut own) = (0, 0);
        for (index, &coefficient) in relation.coefficients()?.iter().enumerate() {
            let node = &self.graph.nodes[self.graph.any_node(link, index)];
            let small = || i16::try_from(coefficient).ok().filter(|&small| small != i16::MIN);
            let fixed = match node.body {
                other if other == input => small().map(|small| scale = -small).and(Some(node.offset)),
                other if other == body => small().map(|small| own = small).and(Some(node.offset)),
                _ => Some(self.bodies.value_in(&self.graph, stored, index)).filter(|&value| value != ERROR),
            };
            constant -= i128::from(coefficient) * i128::from(fixed?);
        }
        let constant = i64::try_from(constant).ok().filter(|&constant| is_tame(constant))?;
        Some(Step { constant, link, body, input: place, scale, own })
    }
}
