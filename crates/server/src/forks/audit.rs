//! Resolving a doubt, while the server goes on saving and serving.
//!
//! - The live layout is rebuilt from a trailing copy that has settled all that was in doubt, and the log since.
//!   It is replaced if the two differ, for whatever cause.
//! - Each replacement, and each proven fork, is followed by a change to the record, at which every feed starts
//!   again. So no copy keeps what a server showed it before, whichever server it has moved to.
//! - Only a writer that is proven to have forked is recorded.
//! - Servers wait a while for each other, so that one reload does for all.
//! - The doubt stays open until then, and a `Sync` waits.
//! - If no cut comes, the layout is mended *ahead* of settlement too.
//!
//! A **checkup** is the same comparison, asked for by an operator. It holds up nothing unless it mends the layout.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::doubts::Sign;
use super::orphans::Orphans;
use super::{Forks, Rebuild, Sources, Span};
use crate::Notice;
use crate::config::planted;
use crate::context::Context;
use crate::fetch::Purpose;
use crate::ledger::{Ledger, Reach};
use crate::register::Change;
use crate::workers::LiveTask;

/// How many silences a server waits for a cut, before it mends ahead of one.
const AHEAD_SILENCES: u64 = 3;
/// How many silences a server waits for its peers' audits.
const PATIENCE_SILENCES: u64 = 10;
/// For so long, further signs against a recorded writer are of the same fork.
const ONE_FORK_US: u64 = 60_000_000;

/// What peers are told of an audit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Auditing {
    #[default]
    No,
    /// It waits for a reload.
    Owing,
    /// It has mended ahead, and waits for a cut.
    Settling,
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

/// Why the layouts are compared.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Twins' edits of one time may yet be settled in another order.
    Ahead,
    Settled,
    Checkup {
        may_mend: bool,
    },
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// Until the trailing copy has settled the doubt.
    Awaiting {
        since_us: u64,
    },
    Rebuilding(Kind, Rebuild),
    Comparing(Kind),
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
    /// The last doubt that it has mended ahead of, during the one in hand.
    ahead_of: Option<Span>,
    /// Whether a scrub has found a difference since the last rebuild began.
    is_distrusted: bool,
    /// The record's version when the layouts were compared.
    compared_version: u64,
    /// The trailing copy's last ruling then, and the doubts' count of upsets.
    compared_upto: u64,
    compared_upsets: u64,
    is_owing: bool,
    next_request_us: u64,
    requests: u64,
    orphans: Orphans,
    /// Whether a checkup that is asked for may mend the layout.
    asked_checkup: Option<bool>,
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
            Stage::Rebuilding(Kind::Checkup { .. }, _) | Stage::Comparing(Kind::Checkup { .. }) => {
                Auditing::No
            }
            Stage::Awaiting { .. } if self.ahead_of.is_some() => Auditing::Settling,
            Stage::Recording { .. } if self.is_owing => Auditing::Owing,
            Stage::Idle | Stage::Recording { .. } => Auditing::No,
            _ => Auditing::Checking,
        }
    }

    pub fn is_at_work(&self) -> bool {
        self.asked_checkup.is_some() || !matches!(self.stage, Stage::Idle)
    }

    /// Whether the live lane may have a layout that the ledger does not know to be mended.
    pub fn is_comparing(&self) -> bool {
        matches!(self.stage, Stage::Comparing(_))
    }

    /// Returns the number that the checkup will have.
    pub fn ask_checkup(&mut self, may_mend: bool) -> u64 {
        *self.asked_checkup.get_or_insert(may_mend) |= may_mend;
        self.checkups + 1
    }

    /// Has the layout mended ahead once more, if a cut is keeping the doubt open.
    pub fn distrust(&mut self) {
        self.is_distrusted = true;
    }

    pub fn rebuild(&mut self) -> Option<&mut Rebuild> {
        if let Stage::Rebuilding(_, rebuild) = &mut self.stage { Some(rebuild) } else { None }
    }

    pub fn compared(&mut self, cx: &mut Context, differed: bool) {
        let since_us = cx.now_us();
        let doubts = cx.replica.doubts_mut();
        self.stage = match self.stage {
            Stage::Comparing(Kind::Checkup { may_mend }) => return self.end_checkup(cx, differed, may_mend),
            Stage::Comparing(Kind::Ahead) => {
                doubts.is_mended |= differed;
                Stage::Awaiting { since_us }
            }
            _ => {
                doubts.compared(&self.span, self.compared_upto, self.compared_upsets, differed);
                Stage::Recording { since_us }
            }
        };
        cx.replica.doubts_mut().rebuilt_for.clone_from(&self.ahead_of);
        cx.notice(Notice::Audited { mended: differed });
        if differed && !self.suspects.values().any(|sign| sign.is_proof) {
            self.suspects.keys().for_each(|&writer| cx.notice(Notice::Suspected(writer)));
        }
    }

    /// Returns a change for the arbiter, if one is due. Call it once the live lane has all that is visible.
    pub fn tick(&mut self, cx: &mut Context, sources: &mut Sources, time_us: u64) -> Option<Change> {
        let (mut change, doubts) = (None, &cx.replica.ledger().doubts);
        // The trailing copy has also passed all that the log lacks.
        let has_settled = |span: &Span| {
            let mut wanted = span.clone();
            wanted.vector.join(cx.replica.floor());
            wanted.vector.meet(cx.replica.visible());
            sources.settlement.has_settled(&wanted)
        };
        match self.stage {
            Stage::Idle if planted!(cx.config, SkipAudit) => cx.replica.doubts_mut().is_open = false,
            Stage::Idle if doubts.is_open => {
                (self.span, self.began_us, self.ahead_of) = (doubts.raised.clone(), time_us, None);
                self.stage = Stage::Awaiting { since_us: cx.now_us() };
                cx.notice(Notice::Doubted);
            }
            Stage::Idle
                if let Some(may_mend) = self.asked_checkup
                    && has_settled(&doubts.raised) =>
            {
                (self.asked_checkup, self.checkups) = (None, self.checkups + 1);
                self.begin(cx, Kind::Checkup { may_mend });
            }
            Stage::Awaiting { .. } if has_settled(&self.span) => self.begin(cx, Kind::Settled),
            Stage::Awaiting { since_us } if self.is_due_ahead(cx, since_us) => self.begin(cx, Kind::Ahead),
            Stage::Awaiting { since_us } if self.ahead_of.is_some() => {
                change = self.record(cx, since_us, time_us)
            }
            Stage::Rebuilding(..) => self.replay(cx, sources),
            Stage::Recording { since_us } => {
                change = self.record(cx, since_us, time_us);
                if !self.is_owing && Auditing::of_peers(cx, since_us) == Auditing::No {
                    cx.replica.doubts_mut().close(&self.span, self.compared_upto);
                    self.stage = Stage::Idle;
                }
            }
            _ => {}
        }
        cx.replica.doubts_mut().is_stuck = match &self.stage {
            Stage::Rebuilding(_, rebuild) => rebuild.is_stuck(cx),
            _ => sources.settlement.is_hopeless(cx),
        };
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

    fn is_due_ahead(&self, cx: &Context, since_us: u64) -> bool {
        let ledger = cx.replica.ledger();
        let doubted = Reach { batches: self.span.vector.batches(), time_us: self.span.time_us };
        cx.since(since_us) >= AHEAD_SILENCES * cx.config.silence_us
            && (self.is_distrusted || self.ahead_of.as_ref() != Some(&ledger.doubts.raised))
            && !ledger.rulings.last_cut().covers(&doubted)
    }

    fn begin(&mut self, cx: &Context, kind: Kind) {
        self.is_distrusted = false;
        self.stage = Stage::Rebuilding(kind, Rebuild::new(cx, Purpose::Audit));
    }

    fn replay(&mut self, cx: &mut Context, sources: &mut Sources) {
        let Stage::Rebuilding(kind, rebuild) = &mut self.stage else { return };
        let (kind, Some(upto)) = (*kind, rebuild.tick(cx, sources)) else { return };
        let Ledger { rulings, doubts, .. } = cx.replica.ledger();
        // The understudy has corrections that the live layout gets only when they are released.
        if rulings.unreleased.front().is_none_or(|(number, _)| *number > upto) {
            self.suspects.clone_from(&doubts.suspects);
            (self.compared_upto, self.compared_upsets) = (upto, doubts.upsets);
            (self.stage, self.compared_version) = (Stage::Comparing(kind), Forks::version(&rulings.register));
            self.ahead_of = Some(doubts.raised.clone());
            cx.work(LiveTask::Compare { may_mend: kind != Kind::Checkup { may_mend: false } });
        }
    }

    /// Works out whether a reload is owed, and asks for it if that is due.
    fn record(&mut self, cx: &mut Context, since_us: u64, time_us: u64) -> Option<Change> {
        let register = cx.replica.ledger().rulings.register.clone();
        if Forks::version(&register) != self.compared_version {
            cx.replica.doubts_mut().is_mended = false;
        }
        let (forks, doubts) = (Forks::of(&register), &cx.replica.ledger().doubts);
        self.is_owing = doubts.is_mended || !self.unrecorded(&forks, &self.suspects).is_empty();
        let is_early = Auditing::of_peers(cx, since_us) > self.state();
        let is_paused = forks.is_paused(time_us, cx.config.reload_pause_us);
        if !self.is_owing || is_early || is_paused || cx.now_us() < self.next_request_us {
            return None;
        }
        self.next_request_us = cx.now_us() + cx.config.request_timeout_us;
        self.requests += 1;
        let new = self.unrecorded(&forks, &doubts.suspects);
        let id = !cx.stream.run.rotate_left(32).wrapping_add(self.requests);
        Some(Change { id, writes: vec![forks.with(&register, time_us, &new)] })
    }

    /// The proven forks that the record lacks. Twins go on until they have reloaded, and then send what they made
    /// meanwhile. So a writer that has been recorded during this audit, or just before, is not recorded again.
    fn unrecorded(&self, forks: &Forks, suspects: &BTreeMap<u64, Sign>) -> Vec<(u64, u64)> {
        let is_recorded = |writer, seq| {
            let mut own = forks.latest.iter().filter(|fork| fork.writer == writer);
            own.any(|fork| fork.seq >= seq || fork.time_us + ONE_FORK_US >= self.began_us)
        };
        let new = suspects.iter().filter(|&(&writer, sign)| sign.is_proof && !is_recorded(writer, sign.seq));
        new.map(|(&writer, sign)| (writer, sign.seq)).collect()
    }
}
