//! Making the lines of large ripples before they come. Any other body gets its line when it first moves.

use crate::Solver;
use crate::bodies::{Body, Role};
use crate::propagate::Agenda;
use crate::slab::NONE;
use crate::strings::of_caption;

/// Opening wakes hubs with about so many readers between them, at 300 bytes and a microsecond each.
const MOST_WOKEN: usize = 1 << 17;

impl Solver {
    /// Prepares a solver that has just been built.
    pub(crate) fn prepare_opened(&mut self) {
        let agenda = &mut Agenda::unlimited();
        self.prepare_rebuilt(agenda);
        self.wake_hubs(agenda);
        self.follow_up(true, agenda);
    }

    /// Gives new bodies the lines that their first drag would wait for, by making carriers of those that follow no other. One
    /// with one constraint is mostly a size, which no drag moves.
    #[inline]
    pub(crate) fn prepare_rebuilt(&mut self, agenda: &mut Agenda) {
        for handle in std::mem::take(&mut self.bodies.rebuilt) {
            self.follow_all_stale(agenda);
            let Body { size, entry, driver, role, .. } = self.bodies.slab[handle];
            if size == 0 || role != Role::Still || self.holds_text(entry) {
                continue;
            }
            if driver != NONE && self.reads_a_slot(driver, 0) {
                self.bodies.mark_dirty(handle);
            } else if size > 1 || self.graph.terms_at(entry).nth(1).is_some() {
                self.make_carrier(handle, agenda);
            }
            if std::mem::take(&mut self.bodies.slab[handle].dirty) {
                self.settle(handle, agenda);
            }
        }
    }

    /// Gives a slot to each passive attribute for whose readers that is worth while, if they are thousands. A sample of the
    /// terms finds those.
    fn wake_hubs(&mut self, agenda: &mut Agenda) {
        let (graph, stride) = (&self.graph, self.graph.tuning.large_group() / 16 + 1);
        let sample = (0..graph.terms.slots()).step_by(stride);
        let mut reads = Vec::from_iter(
            sample.filter_map(|term| Some((graph.terms[term].read()?, graph.constraint_of(term)))),
        );
        reads.sort_unstable();
        let mut room = MOST_WOKEN / stride;
        for readers in reads.chunk_by(|a, b| a.0 == b.0) {
            let hub = readers[0].0;
            if !(4..=room).contains(&readers.len())
                || self.node_of(hub).is_some()
                || 8 * readers.iter().filter(|it| !self.gains_by_waking(it.1)).count() > readers.len()
            {
                continue;
            }
            room -= readers.len();
            let (value, node) = (self.value(hub), self.enlist(hub, self.value(hub)));
            self.make_carrier(self.graph.nodes[node].body, agenda);
            if let Some(text) = self.is_text(hub).then(|| self.texts.get(value)).flatten() {
                let shared = self.texts.captions.share(text.to_owned(), node);
                self.spread(self.graph.nodes[node].body, of_caption(shared), agenda);
            }
        }
    }

    /// What moves already, and any formula, is quicker with a constant. A large group moves already, and so stays rigid.
    fn gains_by_waking(&self, reader: u32) -> bool {
        let follower = self.graph.node(reader, 0);
        let is_linear = self.relation(self.graph.constraints[reader].relation()).coefficients().is_some();
        let is_still = self.bodies.slab[self.graph.nodes[follower].body].role == Role::Still;
        self.holds_text(follower) || is_linear && is_still
    }
}
