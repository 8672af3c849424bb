//! What holds at the end of every poll, before any of its actions leaves. A server that finds otherwise panics, which is a
//! crash like any other.
//!
//! Comparing vectors would be much of a poll's work, so that is done only [on request](crate::Config::asserts_vectors).

use loft_wire::Vector;

use super::Server;
use super::phase::Phase;
use crate::item::BySource;

/// The replica's vectors when they were last compared.
#[derive(Default)]
pub(super) struct HighWater {
    accepted: Vector,
    held: Vector,
    visible: Vector,
}

impl Server {
    pub(super) fn assert_invariants(&mut self) {
        // A planted fault is there for the simulator's checkers to find.
        #[cfg(feature = "planted")]
        if self.cx.config.planted.is_some() {
            return;
        }
        self.assert_states();
        if self.cx.config.asserts_vectors {
            self.assert_vectors();
        }
    }

    fn assert_states(&self) {
        let (cx, consensus) = (&self.cx, self.chain.consensus());
        match self.phase {
            Phase::CatchingUp(_) => {
                assert!(!cx.is_member() && !cx.is_witness, "a server's word counts before it has caught up");
                assert!(consensus.is_none(), "a server votes before it has caught up");
                assert!(!self.copies.has_connections(), "a server serves before it has caught up");
            }
            Phase::OnProbation(_) => assert!(cx.is_member() && !cx.is_witness, "a member misstates itself"),
            Phase::Witness => assert!(cx.is_member() && cx.is_witness, "a witness misstates itself"),
            Phase::Stopped(_) => assert!(!self.copies.has_connections(), "a stopped server serves"),
        }
        assert!(!self.is_arbiter() || consensus.is_some(), "the arbiter is on no panel");
        let (accepted, visible) = (cx.replica.accepted().rulings, cx.replica.visible().rulings);
        assert!(visible.max(cx.replica.held().rulings) <= accepted, "a ruling was never accepted");
        assert_eq!(
            cx.replica.ledger().rulings.count,
            visible,
            "the ledger has other rulings than are visible"
        );
    }

    fn assert_vectors(&mut self) {
        let (cx, replica, before) = (&self.cx, &self.cx.replica, &mut self.high_water);
        let (accepted, held, visible) = (replica.accepted(), replica.held(), replica.visible());
        let rulings = &replica.ledger().rulings;
        let within = |inner: &Vector, outer: &Vector, rule: &str| {
            assert!(outer.covers(inner), "it does not hold that {rule}: {inner:?} against {outer:?}");
        };
        within(&before.accepted, accepted, "what is accepted only grows");
        within(&before.held, held, "what is held only grows");
        within(&before.visible, visible, "what is visible only grows");
        within(held, accepted, "what is held is accepted");
        within(visible, accepted, "what is visible is accepted");
        within(visible, replica.saved(), "what is visible is saved");
        within(&rulings.judged, visible, "what is judged is visible");
        within(&rulings.last_cut().batches, &rulings.judged, "what is cut is judged");
        within(&self.told_site, held, "its site is told only of what is on disk");
        within(&cx.kept, held, "what is kept for settlement is on disk");
        within(&self.shelf.live, held, "no checkpoint is ahead of the log");
        if cx.config.roster.seats.len() == 1 {
            assert!(visible.get(cx.stream) <= held.get(cx.stream), "a batch is saved, and on no disk");
        }
        assert_eq!(
            replica.pending().len() as u64,
            accepted.lead_over(visible),
            "an item is neither pending nor visible"
        );
        before.accepted.clone_from(accepted);
        before.held.clone_from(held);
        before.visible.clone_from(visible);
    }
}
