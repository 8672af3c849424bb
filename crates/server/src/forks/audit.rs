//! Resolving a doubt, while the server goes on saving and serving.
//!
//! - The live layout is rebuilt from a trailing copy that has settled all that was in doubt, and the log since.
//!   It is replaced if the two differ, for whatever cause.
//! - Each replacement, and each proven fork, is followed by a change to the record, at which every feed starts
//!   again. So no copy keeps what a server showed it before, whichever server it has moved to.
//! - Only a writer that is proven to have forked is recorded.
//! - Servers wait a while for each other, so that one reload does for all.
//! - The doubt stays open until then, and a `Sync` waits.
//!
//! A **checkup** is the same comparison, asked for by an operator. It holds up nothing unless it mends the layout.

use std::collections::BTreeMap;
use std::sync::Arc;

use loft_layout::{Understudy, Writer};
use loft_wire::Vector;
use serde::{Deserialize, Serialize};

use super::doubts::Sign;
use super::orphans::Orphans;
use super::{Forks, Span};
use crate::Notice;
use crate::config::planted;
use crate::context::Context;
use crate::item::{BySource, Item};
use crate::message::Purpose;
use crate::record::Place;
use crate::register::Change;
use crate::shelf::Shelf;
use crate::supply::{Reader, Supply};
use crate::workers::{AuditTask, LiveTask, TrailingTask};

/// How many silences a server waits for its peers' audits.
const PATIENCE_SILENCES: u64 = 10;

/// What peers are told of an audit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Auditing {
    #[default]
    No,
    /// It waits for a reload.
    Owing,
    Checking,
}

impl Auditing {
    /// The least advanced of the peers' audits, for something that has waited for them since `since_us`. A peer
    /// counts for a while after it falls silent, since that is when its copies move.
    fn of_peers(cx: &Context, since_us: u64) -> Self {
        let is_recent = |then_us| cx.since(then_us) < PATIENCE_SILENCES * cx.config.silence_us;
        let peers = cx.config.peers().map(|peer| &cx.peers[peer]);
        let heard = peers.filter(|peer| is_recent(since_us) && is_recent(peer.heard_us));
        heard.map(|peer| peer.auditing).max().unwrap_or_default()
    }
}

/// What a checkup found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Checkup {
    /// The live layout is what the trailing copy and the log make it.
    Equal,
    /// It was not, and has been replaced.
    Mended,
    /// It is not, and nobody vouched for the trailing copy.
    Different,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// Until the trailing copy has settled the doubt.
    Awaiting,
    /// The live lane has the understudy, which has been given `given`.
    Replaying {
        place: Place,
        given: Vector,
    },
    Comparing,
    Recording {
        since_us: u64,
    },
}

#[derive(Default)]
pub(crate) struct Audit {
    stage: Stage,
    /// The doubt in hand.
    span: Span,
    suspects: BTreeMap<u64, Sign>,
    /// The cluster's time when it was taken in hand.
    began_us: u64,
    is_reading: bool,
    /// The record's version when the layouts were compared.
    compared_version: u64,
    /// The trailing copy's last ruling then, and the doubts' count of upsets.
    compared_upto: u64,
    compared_upsets: u64,
    is_owing: bool,
    next_request_us: u64,
    requests: u64,
    orphans: Orphans,
    /// Whether a checkup that is asked for, and one that is in hand, may mend the layout.
    asked_checkup: Option<bool>,
    checkup: Option<bool>,
    /// How many checkups have begun in this run, and the number and outcome of the last to end.
    checkups: u64,
    pub last_checkup: Option<(u64, Checkup)>,
}

/// Raises a doubt, whose audit will end with a reload whatever it finds.
fn owe_reload(cx: &mut Context) {
    let visible = cx.replica.ledger().span();
    cx.replica.doubts_mut().raise(visible);
    cx.replica.doubts_mut().is_mended = true;
}

impl Audit {
    pub fn state(&self) -> Auditing {
        match self.stage {
            _ if self.checkup.is_some() => Auditing::No,
            Stage::Recording { .. } if self.is_owing => Auditing::Owing,
            Stage::Idle | Stage::Recording { .. } => Auditing::No,
            _ => Auditing::Checking,
        }
    }

    /// Whether the live lane may have a layout that the ledger does not know to be mended.
    pub fn is_comparing(&self) -> bool {
        matches!(self.stage, Stage::Comparing)
    }

    /// Returns the number that the checkup will have.
    pub fn ask_checkup(&mut self, may_mend: bool) -> u64 {
        self.asked_checkup = Some(may_mend);
        self.checkups + 1
    }

    pub fn understudy_made(
        &mut self,
        cx: &mut Context,
        place: Place,
        understudy: Box<Understudy>,
        forked: &[(Writer, u64)],
    ) {
        for &(writer, seq) in forked {
            cx.replica.doubts_mut().suspect(writer.get(), Sign { is_proof: true, seq });
        }
        self.suspects.clone_from(&cx.replica.ledger().doubts.suspects);
        cx.work(LiveTask::Audit(AuditTask::Begin(understudy)));
        self.stage = Stage::Replaying { given: place.done.clone(), place };
    }

    /// Takes the answer to a read of the log.
    pub fn read(&mut self, cx: &mut Context, items: Vec<Arc<Item>>) {
        self.is_reading = false;
        if let Stage::Replaying { place, given } = &mut self.stage {
            let are_judged = !given.covers(&place.judged);
            items.iter().for_each(|item| given.raise(item.source(), item.seq()));
            cx.work(LiveTask::Audit(AuditTask::Replay { items, are_judged }));
        }
    }

    pub fn compared(&mut self, cx: &mut Context, differed: bool) {
        if let Some(may_mend) = self.checkup.take() {
            return self.end_checkup(cx, differed, may_mend);
        }
        cx.notice(Notice::Audited { mended: differed });
        cx.replica.doubts_mut().compared(&self.span, self.compared_upto, self.compared_upsets, differed);
        if differed && !self.suspects.values().any(|sign| sign.is_proof) {
            self.suspects.keys().for_each(|&writer| cx.notice(Notice::Suspected(writer)));
        }
        self.stage = Stage::Recording { since_us: cx.now_us() };
    }

    /// Returns a change for the arbiter, if one is due. Call it once the live lane has all that is visible.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        shelf: &mut Shelf,
        supply: &mut Supply,
        time_us: u64,
    ) -> Option<Change> {
        let mut change = None;
        match self.stage {
            Stage::Idle if planted!(cx.config, SkipAudit) => cx.replica.doubts_mut().is_open = false,
            Stage::Idle if cx.replica.ledger().doubts.is_open => {
                cx.notice(Notice::Doubted);
                self.began_us = time_us;
                self.begin(cx);
            }
            Stage::Idle if self.asked_checkup.is_some() => {
                (self.checkup, self.checkups) = (self.asked_checkup.take(), self.checkups + 1);
                self.begin(cx);
            }
            Stage::Replaying { .. } => self.replay(cx, shelf, supply),
            Stage::Recording { since_us } => change = self.record(cx, shelf, since_us, time_us),
            _ => {}
        }
        self.orphans.watch(cx);
        if matches!(self.stage, Stage::Idle) && self.orphans.adopt(cx) {
            owe_reload(cx);
        }
        change
    }

    fn end_checkup(&mut self, cx: &mut Context, differed: bool, may_mend: bool) {
        let outcome = match (differed, may_mend) {
            (false, _) => Checkup::Equal,
            (true, false) => Checkup::Different,
            (true, true) => Checkup::Mended,
        };
        if outcome == Checkup::Mended {
            cx.notice(Notice::Audited { mended: true });
            owe_reload(cx);
        }
        (self.stage, self.last_checkup) = (Stage::Idle, Some((self.checkups, outcome)));
    }

    /// Asks for a trailing copy that has settled the doubt, and passed all that the log lacks.
    fn begin(&mut self, cx: &mut Context) {
        self.span.clone_from(&cx.replica.ledger().doubts.raised);
        let mut wanted = self.span.clone();
        wanted.vector.join(cx.replica.floor());
        wanted.vector.meet(cx.replica.visible());
        self.stage = Stage::Awaiting;
        cx.work(TrailingTask::Understudy(wanted));
    }

    fn replay(&mut self, cx: &mut Context, shelf: &Shelf, supply: &mut Supply) {
        while let Stage::Replaying { place, given } = &self.stage
            && !self.is_reading
            && !cx.is_backlogged()
        {
            let (visible, rulings) = (cx.replica.visible(), &cx.replica.ledger().rulings);
            if rulings.epoch > place.epoch || !given.covers_both(visible, cx.replica.floor()) {
                cx.work(LiveTask::Audit(AuditTask::Abandon));
                return self.begin(cx);
            }
            if !visible.covers(&place.done) || !visible.covers(&place.judged) {
                return;
            }
            if given.covers(visible) {
                // The understudy has corrections that the live layout gets only when they are released.
                if rulings.unreleased.front().is_none_or(|(number, _)| *number > place.done.rulings) {
                    (self.compared_upto, self.compared_upsets) =
                        (place.done.rulings, cx.replica.ledger().doubts.upsets);
                    (self.stage, self.compared_version) =
                        (Stage::Comparing, Forks::version(&rulings.register));
                    cx.work(LiveTask::Audit(AuditTask::Compare { may_mend: self.checkup != Some(false) }));
                }
                return;
            }
            // An edit may be in two batches, and only the first ruling to depend on either has its verdicts.
            let upto = if given.covers(&place.judged) { visible } else { &place.judged }.clone();
            let reader = Reader { server: cx.config.me, purpose: Purpose::Audit, id: 0 };
            match supply.read(cx, shelf, reader, given.clone(), upto) {
                Some(items) => self.read(cx, items),
                None => self.is_reading = true,
            }
        }
    }

    fn record(&mut self, cx: &mut Context, shelf: &mut Shelf, since_us: u64, time_us: u64) -> Option<Change> {
        let register = cx.replica.ledger().rulings.register.clone();
        if Forks::version(&register) != self.compared_version {
            cx.replica.doubts_mut().is_mended = false;
        }
        let (forks, doubts) = (Forks::of(&register), &cx.replica.ledger().doubts);
        self.is_owing = doubts.is_mended || !self.unrecorded(&forks, &self.suspects).is_empty();
        let peers = Auditing::of_peers(cx, since_us);
        if !self.is_owing {
            if peers == Auditing::No {
                cx.replica.doubts_mut().close(&self.span, self.compared_upto);
                shelf.outdate();
                self.stage = Stage::Idle;
            }
            return None;
        }
        let is_paused = forks.is_paused(time_us, cx.config.reload_pause_us);
        if peers == Auditing::Checking || is_paused || cx.now_us() < self.next_request_us {
            return None;
        }
        self.next_request_us = cx.now_us() + cx.config.request_timeout_us;
        self.requests += 1;
        let new = self.unrecorded(&forks, &doubts.suspects);
        let id = !cx.stream.run.rotate_left(32).wrapping_add(self.requests);
        Some(Change { id, writes: vec![forks.with(&register, time_us, &new)] })
    }

    /// The proven forks that the record lacks. Servers see different numbers of one forked run of edits, so a
    /// writer that has been recorded during this audit is not recorded again.
    fn unrecorded(&self, forks: &Forks, suspects: &BTreeMap<u64, Sign>) -> Vec<(u64, u64)> {
        let is_recorded = |writer, seq| {
            let mut own = forks.latest.iter().filter(|fork| fork.writer == writer);
            own.any(|fork| fork.seq >= seq || fork.time_us >= self.began_us)
        };
        let new = suspects.iter().filter(|&(&writer, sign)| sign.is_proof && !is_recorded(writer, sign.seq));
        new.map(|(&writer, sign)| (writer, sign.seq)).collect()
    }
}
