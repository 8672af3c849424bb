//! Answering one `Sync`.
//!
//! A saved batch is held by a majority of its site, so the reports that any majority of each site makes
//! after the request name all that was saved before it. Once that is visible, the answer waits for the
//! release of a cut that covers every definition and removal then visible.

use loft_wire::Vector;

use crate::context::Context;
use crate::ledger::Reach;

enum Stage {
    Asking,
    Fetching { target: Vector, since_us: u64 },
    Settling(Reach),
}

pub(super) struct Sync {
    pub id: u64,
    asked_us: u64,
    /// How long to wait for a target. It may name unsaved batches that are lost for good.
    patience_us: u64,
    stage: Stage,
}

impl Sync {
    pub fn new(cx: &Context, id: u64) -> Self {
        Self { id, asked_us: cx.now_us(), patience_us: cx.config.silence_us, stage: Stage::Asking }
    }

    pub fn is_done(&mut self, cx: &Context) -> bool {
        let ledger = cx.replica.ledger();
        loop {
            self.stage = match &self.stage {
                Stage::Asking => match self.target(cx) {
                    Some(target) => Stage::Fetching { target, since_us: cx.now_us() },
                    None => return false,
                },
                Stage::Fetching { target, .. } if ledger.vector.covers(target) => {
                    Stage::Settling(ledger.settling.clone())
                }
                Stage::Fetching { since_us, .. } if cx.since(*since_us) > self.patience_us => {
                    self.patience_us += cx.config.silence_us;
                    self.asked_us = cx.now_us();
                    Stage::Asking
                }
                Stage::Fetching { .. } => return false,
                Stage::Settling(reach) => return ledger.rulings.released.covers(reach),
            };
        }
    }

    fn target(&self, cx: &Context) -> Option<Vector> {
        let has_answered = |server: usize| {
            let peer = &cx.peers[server];
            server == cx.config.me || peer.is_member() && peer.answered_us > Some(self.asked_us)
        };
        let has_majority = |site| cx.majority_at(site, |server| has_answered(server).into()) > 0;
        (0..cx.config.site_count()).all(has_majority).then(|| {
            let mut target = cx.replica.accepted().clone();
            cx.config
                .peers()
                .filter(|&peer| has_answered(peer))
                .for_each(|peer| target.join(&cx.peers[peer].accepted));
            target
        })
    }
}
