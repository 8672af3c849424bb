//! Making slots and lines before they are needed: those of large ripples, and in a layout that is opened, those of all that follows
//! a position. Any other body gets its own when it first moves.

use crate::bodies::{Body, Role};
use crate::propagate::Agenda;
use crate::roles::Choice;
use crate::slab::NONE;
use crate::strings::of_caption;
use crate::{Attr, Con, Solver};

/// Opening wakes hubs with about so many readers between them, at 300 bytes and a microsecond each.
const MOST_WOKEN: usize = 1 << 17;
/// A group of bodies with up to so many nodes takes a line for every few, so dividing them adds little to its ripples.
const SMALL_BODY: u32 = 12;

impl Solver {
    /// Gives a body that has just been built the role that its first move would, while it is in the cache. Those that read it one way
    /// are prepared later, and see its slot then. So of its ports only those that may turn are made stale.
    #[inline]
    pub(crate) fn prepare_small(
        &mut self,
        handle: u32,
        is_position: impl Fn(u32, Attr) -> bool,
        agenda: &mut Agenda,
    ) {
        let Body { entry, driver, wild, .. } = self.bodies.slab[handle];
        let attr = self.graph.nodes[entry].attr();
        let may_lead = !wild && !self.is_locked_node(entry) && is_position(self.owner(attr), attr);
        let choice = if may_lead { Choice::Carry } else { self.choose(handle) };
        if matches!(choice, Choice::Stand) {
            return;
        }
        if wild {
            return self.bodies.make_stale(driver);
        }
        self.list_ports(handle, &mut agenda.members, &mut agenda.ports);
        if agenda.ports.is_empty() {
            self.bodies.slab[handle].is_unread = true;
            return;
        }
        agenda.ports.retain(|&port| port != driver);
        match choice {
            Choice::Ride { slot, depth } if !self.is_busy(agenda) => {
                self.bodies.set_slot(handle, slot, Role::Rider { depth })
            }
            _ => {
                self.give_slot(handle);
                if driver != NONE {
                    self.bodies.make_stale(driver);
                }
            }
        }
        let turning = agenda.ports.iter().filter(|&&port| self.graph.constraints[port].adjustable > 1);
        turning.for_each(|&port| self.bodies.make_stale(port));
    }

    /// Prepares the rest of a solver that has just been built.
    pub(crate) fn prepare_opened(&mut self, agenda: &mut Agenda) {
        let small_slots = self.bodies.lines.slots.count();
        let divisive = self.hubs(|_, reader| self.joins_a_small_body(reader));
        self.divide_rebuilt(&divisive, agenda);
        self.prepare_rebuilt(agenda);
        for hub in
            self.hubs(|hub, reader| divisive.contains(&hub) || self.gains_by_waking(reader, small_slots))
        {
            self.wake(hub, agenda);
        }
        self.follow_up(true, agenda);
    }

    /// Gives new bodies the lines that their first drag would wait for, by making carriers of those that follow no other. One
    /// with one constraint is mostly a size, which no drag moves.
    #[inline]
    pub(crate) fn prepare_rebuilt(&mut self, agenda: &mut Agenda) {
        for handle in std::mem::take(&mut self.bodies.rebuilt) {
            self.follow_all_stale(agenda);
            let Body { size, entry, driver, role, .. } = self.bodies.slab[handle];
            if size == 0 || role != Role::Still {
                continue;
            }
            if driver != NONE && self.reads_a_slot(driver, 0) {
                self.bodies.mark_dirty(handle);
            } else if !self.holds_text(entry) && (size > 1 || self.graph.terms_at(entry).nth(1).is_some()) {
                self.make_carrier(handle, agenda);
            }
            if std::mem::take(&mut self.bodies.slab[handle].dirty) {
                self.settle(handle, agenda);
            }
        }
    }

    /// The passive attributes with thousands of readers, nearly all of which pass a test. A sample of the terms finds those.
    fn hubs(&self, passes: impl Fn(Attr, u32) -> bool) -> Vec<Attr> {
        let (graph, stride) = (&self.graph, self.graph.tuning.large_group() / 16 + 1);
        let sample = (0..graph.terms.slots()).step_by(stride);
        let mut reads = Vec::from_iter(
            sample.filter_map(|term| Some((graph.terms[term].read()?, graph.constraint_of(term)))),
        );
        reads.sort_unstable();
        let (mut hubs, mut room) = (Vec::new(), MOST_WOKEN / stride);
        for readers in reads.chunk_by(|a, b| a.0 == b.0) {
            let hub = readers[0].0;
            if !(4..=room).contains(&readers.len())
                || self.node_of(hub).is_some()
                || 8 * readers.iter().filter(|it| !passes(hub, it.1)).count() > readers.len()
            {
                continue;
            }
            room -= readers.len();
            hubs.push(hub);
        }
        hubs
    }

    /// Gives a hub a slot.
    fn wake(&mut self, hub: Attr, agenda: &mut Agenda) {
        let (value, node) = (self.value(hub), self.enlist(hub, self.value(hub)));
        self.make_carrier(self.graph.nodes[node].body, agenda);
        if let Some(text) = self.is_text(hub).then(|| self.texts.get(value)).flatten() {
            let shared = self.texts.captions.share(text.to_owned(), node);
            self.spread(self.graph.nodes[node].body, of_caption(shared), agenda);
        }
    }

    fn is_small(&self, body: u32) -> bool {
        (2..=SMALL_BODY).contains(&self.bodies.slab[body].size) && !self.bodies.slab[body].wild
    }

    fn joins_a_small_body(&self, constraint: u32) -> bool {
        self.graph.constraints[constraint].is_rigid() && self.is_small(self.target(constraint))
    }

    /// Divides the small new bodies where they read some hubs. The pieces take each one's place, so their lines are in order.
    fn divide_rebuilt(&mut self, hubs: &[Attr], agenda: &mut Agenda) {
        let reads_one = |solver: &Self, link| solver.terms(Con(link)).any(|term| hubs.contains(&term));
        for body in std::mem::take(&mut self.bodies.rebuilt) {
            if hubs.is_empty() || !self.is_small(body) {
                self.bodies.rebuilt.push(body);
            } else {
                let pieces = self.divide_at(body, &mut agenda.members, reads_one);
                self.bodies.rebuilt.extend(pieces);
            }
        }
    }

    /// Any formula is quicker with a constant, and so is a large ripple, whose groups then stay rigid. The slots below
    /// `small_slots` are in none.
    fn gains_by_waking(&self, reader: u32, small_slots: u32) -> bool {
        let follower = self.graph.node(reader, 0);
        let is_linear = self.relation(self.graph.constraints[reader].relation()).coefficients().is_some();
        self.holds_text(follower)
            || is_linear && self.bodies.slab[self.graph.nodes[follower].body].slot < small_slots
    }
}
