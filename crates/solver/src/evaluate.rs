//! Evaluating a body through the graph: a source, or one that no line can give a value.

use crate::bodies::{Body, Role, is_tame};
use crate::lines::is_within_reach;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::{Attr, Solver};

impl Solver {
    /// Updates a carrier, by its slot if it can.
    #[inline]
    pub(crate) fn evaluate(&mut self, handle: u32, agenda: &mut Agenda) {
        let (wanted, &Body { base, entry, slot, wild, .. }) =
            (self.entry_value(handle), &self.bodies.slab[handle]);
        let distance = wanted.wrapping_sub(base).wrapping_sub(self.graph.nodes[entry].offset);
        if wild && self.holds_text(entry) {
            let shared = self.share(handle, wanted);
            if self.bodies.slab[handle].is_bent || shared != self.bodies.value(&self.graph.nodes[entry]) {
                self.spread(handle, shared, agenda);
            }
        } else if wild || !is_tame(wanted) || !is_within_reach(distance) {
            self.spread(handle, wanted, agenda);
        } else if self.bodies.lines.set(slot, distance) {
            self.changed += *self.bodies.lines.slots.nodes(slot) as usize;
            self.bodies.log.moved(slot);
        }
    }

    /// The value that a body's entry should have.
    #[inline]
    pub(crate) fn entry_value(&mut self, handle: u32) -> i64 {
        match self.bodies.slab[handle].driver {
            NONE => self.graph.attributes.wished(self.graph.nodes[self.bodies.slab[handle].entry].attr()),
            driver => self.compute(driver, self.graph.constraints[driver].output.into()),
        }
    }

    /// Follows up a change in a passive attribute. One that many constraints read is given a node and a body
    /// instead, so that it can have a slot.
    pub(crate) fn after_passive_change(&mut self, attr: Attr, before: i64) {
        self.bodies.log.changed(attr);
        if self.graph.constraints_at(attr).nth(self.graph.tuning.most_ports).is_some() {
            let node = self.enlist(attr, before);
            self.bodies.mark_dirty(self.graph.nodes[node].body);
        } else {
            self.changed += 1;
            self.graph.constraints_at(attr).for_each(|constraint| self.bodies.make_stale(constraint));
        }
    }

    /// The value that a constraint gives to its term number `output`.
    #[inline]
    pub(crate) fn compute(&mut self, constraint: u32, output: usize) -> i64 {
        if self.relation(self.graph.constraints[constraint].relation()).text_steps().is_some()
            && let Some(value) = self.compose(constraint)
        {
            return value;
        }
        let (graph, bodies) = (&self.graph, &self.bodies);
        let stored = &graph.constraints[constraint];
        let term = |index| bodies.value_in(graph, stored, index);
        let relation = self.relations[stored.relation()].as_ref().expect("a stored relation");
        relation.compute(output, graph.gap(constraint), term, &mut self.texts)
    }

    /// Evaluates a body node by node, from its entry's value. Its offsets are then whole values. Unless it is a
    /// carrier, its ports are left to the caller.
    pub(crate) fn spread(&mut self, handle: u32, entry_value: i64, agenda: &mut Agenda) {
        let (origin, was) = (self.bodies.origin(handle), self.bodies.slab[handle].clone());
        if was.role == Role::Carrier && self.bodies.lines.set(was.slot, 0) {
            self.bodies.log.moved(was.slot);
        }
        self.bodies.slab[handle].base = -self.bodies.lines.slots.distance(was.slot);
        self.bodies.log.reshaped(handle);
        self.list_members(handle, &mut agenda.members);
        agenda.walked += agenda.members.len() as u64;
        let (mut has_new_raws, mut wild) = (false, self.holds_text(was.entry));
        for &(node, constraint) in &agenda.members {
            let value = match constraint {
                NONE => entry_value,
                _ => self.compute(constraint, usize::from(self.graph.node(constraint, 1) == node)),
            };
            wild |= !is_tame(value);
            let before = origin.wrapping_add(self.graph.nodes[node].offset);
            self.graph.nodes[node].offset = value;
            has_new_raws |= value != before;
            self.changed += usize::from(self.count_shown(node, before, value));
        }
        (self.bodies.slab[handle].wild, self.bodies.slab[handle].is_bent) = (wild, false);
        if was.role != Role::Carrier {
            return;
        }
        // The lines at a carrier that stays wild hold none of its values.
        if was.is_bent || !was.wild || !wild {
            agenda.members.iter().for_each(|&(node, _)| self.make_ports_stale(node));
        } else if has_new_raws {
            self.bodies.lines.mark_readers(was.slot);
        }
    }
}
