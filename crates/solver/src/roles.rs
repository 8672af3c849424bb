//! Settling a dirty body: choosing the slot that it moves with, and bringing it up to date.
//!
//! A body is still until it moves, or reads one that has. From then on it is a *carrier*, with a slot of its own, and its
//! driver is a line. But labels and fittings hang on a pipe run one way, and move exactly as far. Each is a *rider*
//! on the run's slot, and costs its moves nothing.

use crate::Solver;
use crate::bodies::{Body, Role, is_tame};
use crate::graph::PASSIVE;
use crate::lines::STILL;
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::strings::as_caption;

/// A change to a rider is followed up through the graph as far as the next lines, so no more hang one behind another.
const MOST_DEPTH: u8 = 4;

/// What a body's driver lets it do.
pub(crate) enum Choice {
    Stand,
    Ride {
        slot: u32,
        depth: u8,
    },
    Carry,
    /// An input is about to be evaluated afresh, which will make the driver stale again.
    Wait,
}

impl Solver {
    #[inline]
    pub(crate) fn settle(&mut self, handle: u32, agenda: &mut Agenda) {
        if std::mem::take(&mut self.bodies.slab[handle].is_frayed) {
            return self.loosen(handle, agenda);
        }
        self.effort += 1;
        self.bodies.slab[handle].shifts = 0;
        if self.bodies.slab[handle].role != Role::Carrier {
            let is_settled = match self.choose(handle) {
                Choice::Stand => self.hang(handle, STILL, Role::Still, agenda),
                Choice::Ride { slot, depth } => self.hang(handle, slot, Role::Rider { depth }, agenda),
                Choice::Carry => false,
                Choice::Wait => true,
            };
            if is_settled {
                return;
            }
            self.make_carrier(handle, agenda);
        }
        let Body { driver, is_bent, .. } = self.bodies.slab[handle];
        if driver == NONE || is_bent {
            self.evaluate(handle, agenda);
        } else {
            self.bodies.make_stale(driver);
        }
    }

    #[inline]
    pub(crate) fn choose(&self, handle: u32) -> Choice {
        let (graph, &Body { driver, role, .. }) = (&self.graph, &self.bodies.slab[handle]);
        if driver == NONE {
            return if role == Role::Still { Choice::Stand } else { Choice::Carry };
        }
        let stored = &graph.constraints[driver];
        let coefficients = self.relation(stored.relation()).coefficients().filter(|_| stored.adjustable == 1);
        let (mut slot, mut depth, mut pull) = (STILL, 1, 0);
        for index in (0..stored.terms).filter(|&index| index != stored.output).map(usize::from) {
            let input = &self.bodies.slab[graph.nodes[graph.any_node(driver, index)].body];
            match coefficients {
                _ if input.slot == STILL => {}
                _ if input.is_bent => return Choice::Wait,
                Some(coefficients) if !input.wild && (slot == STILL || slot == input.slot) => {
                    (slot, pull) = (input.slot, pull - coefficients[index]);
                    if let Role::Rider { depth: before } = input.role {
                        depth = depth.max(before + 1);
                    }
                }
                _ => return Choice::Carry,
            }
        }
        match coefficients {
            _ if pull == 0 => Choice::Stand,
            Some(&[own, ..]) if pull == own && depth <= MOST_DEPTH => Choice::Ride { slot, depth },
            _ => Choice::Carry,
        }
    }

    /// Settles a body on a slot that is not its own. Returns `false` if it had better be a carrier.
    #[inline]
    fn hang(&mut self, handle: u32, slot: u32, role: Role, agenda: &mut Agenda) -> bool {
        let (wanted, before) = (self.entry_value(handle), self.bodies.slab[handle].clone());
        let distance = wanted.wrapping_sub(self.bodies.value(&self.graph.nodes[before.entry]));
        // An error spreads from the entry, so a wild body may change with that alone.
        let is_whole = !before.wild || before.size == 1 && !before.is_bent;
        if distance == 0 && is_whole && (before.slot, before.role) == (slot, role) {
            return true;
        }
        if role == Role::Still && self.shift_unread(handle, wanted) {
            return true;
        }
        self.list_ports(handle, &mut agenda.members, &mut agenda.ports);
        agenda.walked += (agenda.members.len() + agenda.ports.len()) as u64;
        self.bodies.slab[handle].is_unread = agenda.ports.is_empty();
        agenda.ports.retain(|&port| port != before.driver);
        let is_busy = self.is_busy(agenda);
        if if slot == STILL { distance != 0 && (is_busy || !agenda.ports.is_empty()) } else { is_busy } {
            let unshown = as_caption(wanted).filter(|_| self.holds_text(before.entry));
            unshown.into_iter().for_each(|caption| self.texts.captions.drop_if_unheld(caption));
            return false;
        }
        agenda.ports.iter().for_each(|&port| self.bodies.make_stale(port));
        self.bodies.set_slot(handle, slot, role);
        let base = self.bodies.slab[handle].base.wrapping_add(distance);
        if !before.wild && is_tame(wanted) && is_tame(base) {
            self.bodies.slab[handle].base = base;
            self.changed += if distance == 0 { 0 } else { before.size as usize };
            return true;
        }
        self.spread(handle, wanted, agenda);
        slot == STILL || !self.bodies.slab[handle].wild
    }

    /// Brings a body's entry to a value, if it is still and nothing reads it. Returns whether it did.
    #[inline]
    pub(crate) fn shift_unread(&mut self, handle: u32, wanted: i64) -> bool {
        let body = &mut self.bodies.slab[handle];
        let base = wanted.wrapping_sub(self.graph.nodes[body.entry].offset);
        let can =
            body.is_unread && body.role == Role::Still && !body.wild && is_tame(wanted) && is_tame(base);
        if can && base != body.base {
            body.base = base;
            self.changed += body.size as usize;
            self.bodies.log.reshaped(handle);
        }
        can
    }

    /// Whether the body whose members and other ports are listed has too many to be without a slot of its own.
    #[inline]
    pub(crate) fn is_busy(&self, listed: &Agenda) -> bool {
        listed.ports.len() + listed.members.len() > self.graph.tuning.most_ports
    }

    /// Makes a body a carrier, and leaves its ports to the caller.
    pub(crate) fn give_slot(&mut self, handle: u32) {
        let slot = self.bodies.lines.slots.add(handle);
        self.bodies.set_slot(handle, slot, Role::Carrier);
    }

    pub(crate) fn make_carrier(&mut self, handle: u32, agenda: &mut Agenda) {
        self.give_slot(handle);
        self.list_ports(handle, &mut agenda.members, &mut agenda.ports);
        agenda.ports.iter().for_each(|&port| self.bodies.make_stale(port));
    }

    /// The bodies that move with a slot.
    pub(crate) fn bodies_on(&self, slot: u32) -> Vec<u32> {
        let is_aboard = |&body: &u32| body != PASSIVE && self.bodies.slab[body].slot == slot;
        let mut bodies = Vec::from_iter(Some(self.bodies.lines.slots.carrier(slot)).filter(is_aboard));
        let mut known: rustc_hash::FxHashSet<u32> = bodies.iter().copied().collect();
        let (mut members, mut ports, mut done) = (Vec::new(), Vec::new(), 0);
        while let Some(&body) = bodies.get(done) {
            self.list_ports(body, &mut members, &mut ports);
            let targets = ports.iter().map(|&port| self.target(port));
            bodies.extend(targets.filter(|target| is_aboard(target) && known.insert(*target)));
            done += 1;
        }
        bodies
    }
}
