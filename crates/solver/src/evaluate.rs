//! Evaluating one body, and listing the constraints that this may upset.

use crate::bodies::is_tame;
use crate::convoys::Hauls;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::walk::Reach;
use crate::{Attr, Solver};

impl Solver {
    /// Updates a body, and returns how many values that changed.
    pub(crate) fn evaluate(&mut self, handle: u32, agenda: &mut Agenda) -> usize {
        if self.size_bytes() > agenda.most_bytes && self.holds_text(self.bodies.slab[handle].entry) {
            agenda.put_off.push(handle);
            return 0;
        }
        let mut shifted = 0;
        if !agenda.strained.is_empty() {
            for constraint in agenda.strained.remove(&handle).unwrap_or_default() {
                shifted += self.shift(constraint, handle, agenda);
            }
        }
        let body = &self.bodies.slab[handle];
        match (body.slot(), body.wild) {
            (None, false) => agenda.evaluated.push(handle),
            (Some(slot), false) => {
                self.bodies.pages.make_stale(slot);
                return shifted;
            }
            (_, true) => self.bodies.vacate(handle),
        }
        let (entry, wanted) = (self.bodies.slab[handle].entry, self.entry_value(handle));
        let body = &self.bodies.slab[handle];
        let base =
            wanted.wrapping_sub(self.graph.nodes[entry].offset).wrapping_sub(self.bodies.carried(body));
        if body.wild || !is_tame(wanted) || !is_tame(base) {
            shifted + self.spread(handle, wanted, agenda)
        } else if base == body.base {
            shifted
        } else {
            self.translate(handle, base, agenda)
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
    /// instead, so that it can have a convoy.
    pub(crate) fn after_passive_change(&mut self, attr: Attr, before: i64) {
        self.bodies.log.changed(attr);
        if self.graph.constraints_at(attr).nth(self.graph.tuning.convoy_from).is_some() {
            let node = self.enlist(attr, before);
            self.bodies.mark_dirty(self.graph.nodes[node].body);
        } else {
            self.changed += 1;
            self.bodies.upset.extend(self.graph.constraints_at(attr));
        }
    }

    /// The value that a constraint gives to its term number `output`.
    #[inline]
    pub(crate) fn compute(&mut self, constraint: u32, output: usize) -> i64 {
        let (graph, bodies) = (&self.graph, &self.bodies);
        let stored = &graph.constraints[constraint];
        let term = |index| bodies.value_in(graph, stored, index);
        let relation = self.relations[stored.relation()].as_ref().expect("a stored relation");
        relation.compute(output, graph.gap(constraint), term, &mut self.texts)
    }

    /// Moves a whole body, with its convoy.
    fn translate(&mut self, handle: u32, base: i64, agenda: &mut Agenda) -> usize {
        let body = &mut self.bodies.slab[handle];
        let size = body.size as usize;
        if size > self.graph.tuning.convoy_from {
            body.hauls = Hauls::Always;
        }
        self.gather_convoy(handle, agenda);
        self.bodies.slab[handle].base = base;
        match self.bodies.slab[handle].carrier() {
            None => self.bodies.log.moved(handle),
            Some(_) => self.bodies.log.reshaped(handle),
        }
        let riders = self.list_ports(handle, agenda);
        let is_large = agenda.upset.len().max(agenda.evaluations) > self.graph.tuning.convoy_from;
        let wanted = if is_large { Hauls::Always } else { Hauls::ForNow };
        if self.bodies.slab[handle].hauls < wanted && self.could_haul(handle, agenda.upset.iter().copied()) {
            self.bodies.slab[handle].hauls = wanted;
            self.bodies.dragged.extend((!is_large).then_some(handle));
        }
        size + riders
    }

    /// Whether a convoy would save a body anything: it has more nodes than one, or something follows it one way
    /// and linearly, through one of its `ports`.
    pub(crate) fn could_haul(&self, handle: u32, mut ports: impl Iterator<Item = u32>) -> bool {
        let body = &self.bodies.slab[handle];
        let follows = |port| {
            let stored = &self.graph.constraints[port];
            stored.adjustable == 1
                && port != body.driver
                && self.relation(stored.relation()).coefficients().is_some()
        };
        body.convoy != NONE || body.size > 1 || ports.any(follows)
    }

    /// Forms the convoy of a tame body that is about to move, if it should have one, or fills it again after a patch.
    #[inline]
    pub(crate) fn gather_convoy(&mut self, handle: u32, agenda: &mut Agenda) {
        let body = &self.bodies.slab[handle];
        if body.convoy != NONE {
            if self.bodies.convoys[body.convoy].patched {
                self.board_riders(handle, &mut agenda.members);
            }
        } else if body.hauls != Hauls::No && body.anchor == NONE {
            self.form_convoy(handle, &mut agenda.members);
        }
    }

    /// Gathers the convoy of a body that is about to go on a page, where it takes no more riders.
    pub(crate) fn gather_last_convoy(&mut self, handle: u32, agenda: &mut Agenda) {
        if self.bodies.slab[handle].hauls != Hauls::No && !self.bodies.slab[handle].wild {
            self.bodies.slab[handle].hauls = Hauls::Always;
            self.gather_convoy(handle, agenda);
            if self.bodies.nodes_moved_by(handle) == self.bodies.slab[handle].size as usize {
                self.bodies.disband(handle);
            }
        }
    }

    /// Gives new bodies the convoys and pages that their first drag would wait for.
    #[inline]
    pub(crate) fn prepare_rebuilt(&mut self, agenda: &mut Agenda) {
        if !self.bodies.rebuilt.is_empty() {
            let mut bodies = std::mem::take(&mut self.bodies.rebuilt);
            // At opening, that is the order in which they were evaluated.
            bodies.sort();
            bodies.dedup();
            bodies.retain(|&handle| self.prepare(handle, agenda));
            self.admit(bodies, agenda);
        }
    }

    /// Forms a new body's convoy, and returns whether it should be on a page. A source with one constraint is
    /// mostly a size, which no drag moves.
    fn prepare(&mut self, handle: u32, agenda: &mut Agenda) -> bool {
        let body = &self.bodies.slab[handle];
        if body.size == 0 || body.wild || body.anchor != NONE {
            return false;
        }
        let is_spare =
            body.size == 1 && body.driver == NONE && self.graph.terms_at(body.entry).nth(1).is_none();
        if self.could_haul(handle, self.graph.ports_at(body.entry)) {
            self.bodies.slab[handle].hauls = Hauls::Always;
            self.gather_convoy(handle, agenda);
        }
        !is_spare
    }

    /// Lists the constraints that moving a body would upset. Returns how many nodes would ride along.
    pub(crate) fn list_ports(&self, handle: u32, agenda: &mut Agenda) -> usize {
        let body = &self.bodies.slab[handle];
        if body.convoy != NONE {
            let convoy = &self.bodies.convoys[body.convoy];
            agenda.upset.extend(&convoy.ports);
            return convoy.nodes;
        }
        self.list_ports_of_members(handle, &mut agenda.members, &mut agenda.upset);
        0
    }

    /// How far the follower of a rigid constraint is from where it should be. `None` if it is there, or if the
    /// constraint's body is wild or turns so now.
    #[inline]
    pub(crate) fn strain(&mut self, constraint: u32, handle: u32) -> Option<i64> {
        if self.bodies.slab[handle].wild {
            return None;
        }
        let wanted = self.compute(constraint, 0);
        self.bodies.slab[handle].wild = !is_tame(wanted);
        let error = wanted.wrapping_sub(self.bodies.value(&self.graph.nodes[self.graph.node(constraint, 0)]));
        (error != 0 && is_tame(wanted)).then_some(error)
    }

    /// Satisfies a rigid constraint by shifting the offsets on its smaller side, or else leaves the body wild.
    fn shift(&mut self, constraint: u32, handle: u32, agenda: &mut Agenda) -> usize {
        let (first, second) = (self.graph.node(constraint, 0), self.graph.node(constraint, 1));
        let Some(error) = self.strain(constraint, handle) else { return 0 };
        self.graph.constraints[constraint].set_rigid(false);
        let side = self.graph.smaller_side(first, second, Reach::Body);
        self.graph.constraints[constraint].set_rigid(true);
        let distance = if side[0] == first { error } else { -error };
        for &node in &side {
            self.graph.nodes[node].offset += distance;
            self.bodies.log.changed(self.graph.nodes[node].attr());
            self.bodies.slab[handle].wild |= !is_tame(self.graph.nodes[node].offset);
            agenda.upset.extend(self.graph.ports_at(node));
        }
        side.len()
    }

    /// Evaluates a body node by node, from its entry's value.
    fn spread(&mut self, handle: u32, entry_value: i64, agenda: &mut Agenda) -> usize {
        self.bodies.disband(handle);
        let base = self.bodies.slab[handle].base;
        self.bodies.slab[handle].base = 0;
        self.bodies.log.reshaped(handle);
        self.list_members(handle, &mut agenda.members);
        let (mut changed, mut wild) = (0, self.holds_text(self.bodies.slab[handle].entry));
        for &(node, constraint) in &agenda.members {
            let value = match constraint {
                NONE => entry_value,
                _ => self.compute(constraint, usize::from(self.graph.node(constraint, 1) == node)),
            };
            wild |= !is_tame(value);
            let before = base.wrapping_add(self.graph.nodes[node].offset);
            self.graph.nodes[node].offset = value;
            if value != before {
                changed += 1;
                self.count_shown(node, before, value);
                agenda.upset.extend(self.graph.ports_at(node));
            }
        }
        self.bodies.slab[handle].wild = wild;
        changed
    }
}
