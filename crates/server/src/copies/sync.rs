//! Answering one `Sync`.
//!
//! A saved batch is held by a majority of its site, so the reports that any majority of each site makes
//! after the request name all that was saved before it. Once that is visible, the answer waits for the
//! release of a cut that covers every definition and removal then visible, with every earlier edit, which can
//! change what a removal keeps. It also waits for any doubt about a fork to be closed.
//!
//! A server that gets no such reports from some site puts a *question* in its own. Any peer that reaches every
//! site answers with what it would wait for, had the request come to it.

use loft_wire::Vector;

use crate::config::planted;
use crate::context::Context;
use crate::forks::{Auditing, Forks};
use crate::ledger::Reach;

enum Stage {
    Asking,
    Fetching {
        target: Vector,
        since_us: u64,
    },
    Settling(Reach),
    /// Until no doubt is open. New ones cannot put it off past the end of an audit that began after this stage did.
    Trusting {
        until_audits: u64,
        since_us: u64,
    },
}

/// One connection's requests. A later one does not replace the one in hand, which could then be put off for ever.
#[derive(Default)]
pub(super) struct Syncs {
    in_hand: Option<Sync>,
    next: Option<Sync>,
}

impl Syncs {
    pub fn is_empty(&self) -> bool {
        self.in_hand.is_none()
    }

    pub fn ask(&mut self, cx: &Context, id: u64) {
        *(if self.is_empty() { &mut self.in_hand } else { &mut self.next }) = Some(Sync::new(cx, id));
    }

    /// The id of a request that the visible items answer, if the copy is being sent them.
    pub fn take_finished(&mut self, cx: &Context, is_live: bool) -> Option<u64> {
        let finished = self.in_hand.take_if(|sync| sync.is_done(cx) && is_live)?;
        self.in_hand = self.next.take();
        Some(finished.id)
    }
}

struct Sync {
    id: u64,
    asked_us: u64,
    /// How long to wait for a target. It may name unsaved batches that are lost for good.
    patience_us: u64,
    stage: Stage,
}

impl Sync {
    fn new(cx: &Context, id: u64) -> Self {
        Self { id, asked_us: cx.now_us(), patience_us: cx.config.silence_us, stage: Stage::Asking }
    }

    fn is_done(&mut self, cx: &Context) -> bool {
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
                Stage::Settling(reach) if ledger.rulings.released.covers(reach) => {
                    Stage::Trusting { until_audits: ledger.doubts.audits + 2, since_us: cx.now_us() }
                }
                Stage::Settling(_) => return false,
                Stage::Trusting { until_audits, since_us } => {
                    let is_audited = !ledger.doubts.is_open || ledger.doubts.audits >= *until_audits;
                    // The copy may have reloaded at a peer that had yet to mend its layout.
                    let is_awaited = Forks::version(&ledger.rulings.register) > 0
                        && Auditing::of_peers(cx, *since_us) != Auditing::No;
                    return is_audited && !is_awaited || planted!(cx.config, SyncInDoubt);
                }
            };
        }
    }

    fn target(&self, cx: &Context) -> Option<Vector> {
        let hearsay = || last_answer(cx).filter(|(question_us, _)| *question_us > self.asked_us);
        saved_by(cx, self.asked_us).or_else(|| hearsay().map(|(_, saved)| saved.clone()))
    }
}

fn last_answer(cx: &Context) -> Option<&(u64, Vector)> {
    cx.config
        .peers()
        .filter_map(|peer| cx.peers[peer].answer.as_ref())
        .max_by_key(|(question_us, _)| *question_us)
}

/// The question to put next. One is kept until it is answered, however many requests come meanwhile.
pub(super) fn next_question<'a>(
    cx: &Context,
    question_us: Option<u64>,
    mut all: impl Iterator<Item = &'a Syncs>,
) -> Option<u64> {
    let is_stuck = |sync: &Sync| {
        matches!(sync.stage, Stage::Asking) && cx.since(sync.asked_us) > cx.config.request_timeout_us
    };
    let open_us =
        question_us.filter(|&question_us| last_answer(cx).is_none_or(|answer| answer.0 < question_us));
    all.any(|syncs| syncs.in_hand.as_ref().is_some_and(is_stuck)).then(|| open_us.unwrap_or(cx.now_us()))
}

/// Covers all that any site had saved at `asked_us`, once a majority of each has reported since.
pub(crate) fn saved_by(cx: &Context, asked_us: u64) -> Option<Vector> {
    let has_answered = |server: usize| {
        let peer = &cx.peers[server];
        server == cx.config.me
            || peer.is_member() && peer.answered_us > Some(asked_us.max(cx.members.since_us))
    };
    let has_majority = |site| cx.majority_at(site, |server| has_answered(server).into()) > 0;
    cx.members.serving_sites.iter().copied().all(has_majority).then(|| {
        let mut target = cx.replica.accepted().clone();
        cx.config
            .peers()
            .filter(|&peer| has_answered(peer))
            .for_each(|peer| target.join(&cx.peers[peer].accepted));
        target
    })
}
