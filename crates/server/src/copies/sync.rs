//! Answering one `Sync`.
//!
//! A saved batch is held by a majority of its site, so the reports that any majority of each site's [witnesses](crate::join)
//! make after the request name all that was saved before it. Each further report may show a batch not to have been.
//! Once that is visible, with the edits of the deposits among it, the answer waits for the
//! release of a cut that covers every definition and removal then visible, with every earlier edit, which can
//! change what a removal keeps. It also waits until any doubt about a fork among those has been audited.
//!
//! For a relay, or a copy that follows an inbox, it also waits until this server's record has every edit then visible. It asks
//! the arbiter for that cut, which would otherwise come a grace period later.

use loft_wire::{Position, Vector};

use crate::config::planted;
use crate::context::{Context, majority_of};
use crate::forks::Forks;
use crate::item::BySource;
use crate::ledger::Reach;
use crate::settlement::Settlement;

enum Stage {
    Fetching(Inquiry),
    /// Until the deposits among these batches are released.
    Releasing(Vector),
    Settling(Reach),
    /// Until this server's record has what the visible edits came to.
    Recording,
    /// Until no doubt is open, or an audit that began after this stage did has ended, and no patch has undone it.
    Trusting {
        until_audits: u64,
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

    /// The time of the newest edit that the request in hand waits to have settled or recorded, unless a cut has all of those.
    pub fn uncut(&self, cx: &Context) -> Option<u64> {
        let edits = match self.in_hand.as_ref()? {
            Sync { unrecorded: Some(edits), .. } | Sync { stage: Stage::Settling(edits), .. } => edits,
            _ => return None,
        };
        (!cx.replica.ledger().rulings.last_cut().covers(edits)).then_some(edits.time_us)
    }

    /// The id of a request that the visible items answer, if the copy is being sent them. `record` is given if it must too.
    pub fn take_finished(&mut self, cx: &Context, record: Option<&Settlement>, is_live: bool) -> Option<u64> {
        let finished = self.in_hand.take_if(|sync| sync.is_done(cx, record) && is_live)?;
        self.in_hand = self.next.take();
        Some(finished.id)
    }
}

struct Sync {
    id: u64,
    /// The last batch of this server's stream then, by which it has the edits that the copy sent before.
    own_seq: u64,
    stage: Stage,
    /// The edits that the record must have, once they are known.
    unrecorded: Option<Reach>,
    has_gone_back: bool,
}

impl Sync {
    fn new(cx: &Context, id: u64) -> Self {
        let own_seq = cx.replica.accepted().get(cx.stream);
        Self {
            id,
            own_seq,
            stage: Stage::Fetching(Inquiry::new(cx.now_us())),
            unrecorded: None,
            has_gone_back: false,
        }
    }

    fn is_done(&mut self, cx: &Context, record: Option<&Settlement>) -> bool {
        let ledger = cx.replica.ledger();
        loop {
            self.stage = match &mut self.stage {
                Stage::Fetching(inquiry) => {
                    if inquiry.shown(cx).is_none() || ledger.vector.get(cx.stream) < self.own_seq {
                        return false;
                    }
                    Stage::Releasing(ledger.vector.clone())
                }
                Stage::Releasing(batches) if ledger.deposits.has_any_in(batches) || cx.has_due_sequel() => {
                    return false;
                }
                Stage::Releasing(_) => {
                    self.unrecorded =
                        record.filter(|_| !planted!(cx.config, SyncBeforeRecord)).map(|_| ledger.reach());
                    Stage::Settling(ledger.settling.clone())
                }
                Stage::Settling(reach) if ledger.rulings.released.covers(reach) => Stage::Recording,
                Stage::Recording => {
                    if record
                        .zip(self.unrecorded.as_ref())
                        .is_some_and(|(it, edits)| !it.has_recorded(cx, edits))
                    {
                        return false;
                    }
                    // The cut has shown that some of those edits must be saved again.
                    if !cx.owed.is_empty() && !std::mem::replace(&mut self.has_gone_back, true) {
                        self.stage = Stage::Releasing(Vector::default());
                        continue;
                    }
                    Stage::Trusting { until_audits: ledger.doubts.audits + 2 }
                }
                Stage::Settling(_) => return false,
                Stage::Trusting { until_audits } => {
                    let doubts = &ledger.doubts;
                    let is_audited = doubts.audits >= *until_audits
                        && doubts.mended_upto(ledger.rulings.count) >= doubts.audited_upto;
                    return !doubts.is_open || is_audited || planted!(cx.config, SyncInDoubt);
                }
            };
        }
    }
}

/// Whether there may be twins among the visible edits. Only the cut that records them shows if one must be saved again.
pub(super) fn may_owe(cx: &Context) -> bool {
    let ledger = cx.replica.ledger();
    ledger.doubts.is_open || Forks::version(&ledger.rulings.register) > 0
}

/// How far an answered copy must be mended. It may have been fed by any server, so its own word is the only one.
pub(super) fn mended_upto(cx: &Context) -> u64 {
    let ledger = cx.replica.ledger();
    if Forks::version(&ledger.rulings.register) > 0 { ledger.doubts.audited_upto } else { 0 }
}

/// Whose word an inquiry goes by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Panel {
    /// Most of each site's witnesses.
    Witnesses,
    /// The same, but for the sites whose bits are set.
    Without(u32),
    /// Most of each site's servers.
    EverySite,
    /// Most of the servers of the site that asks.
    OwnSite,
}

/// The search for all that had been saved at one moment.
#[derive(Clone)]
pub struct Inquiry {
    asked_us: u64,
    panel: Panel,
    /// It covers that, and may name unsaved batches too.
    target: Option<Vector>,
}

impl Inquiry {
    pub(crate) fn new(asked_us: u64) -> Self {
        Self::before(Panel::Witnesses, asked_us)
    }

    pub(crate) fn before(panel: Panel, asked_us: u64) -> Self {
        Self { asked_us, panel, target: None }
    }

    /// A vector that covers it, once all of that is visible.
    pub(crate) fn shown(&mut self, cx: &Context) -> Option<&Vector> {
        let is_shown = |target: &&Vector| cx.replica.visible().covers(target);
        if self.target.as_ref().filter(is_shown).is_none() {
            saved_by(cx, self.asked_us, self.panel).iter().for_each(|saved| self.narrow(saved));
        }
        self.target.as_ref().filter(is_shown)
    }

    /// Keeps what this and another vector that covers it agree on. Either may leave out a stream as sealed, so the later's
    /// rulings stand for those.
    fn narrow(&mut self, other: &Vector) {
        let target = self.target.get_or_insert_with(|| other.clone());
        if !other.covers(target) {
            let rulings = target.rulings.max(other.rulings);
            target.meet(other);
            target.rulings = rulings;
        }
    }
}

/// Covers all that any site had saved at `asked_us`, once a majority of each has reported since.
pub(super) fn saved_by(cx: &Context, asked_us: u64, panel: Panel) -> Option<Vector> {
    let is_asked = |site: usize| match panel {
        Panel::OwnSite => site == cx.config.site(),
        Panel::Without(sites) => sites & 1 << site == 0,
        Panel::Witnesses | Panel::EverySite => true,
    };
    // A missing server is in no majority. It is retired once it has handed over, or an administrator has written it off.
    if cx.config.roster.missing().any(|server| is_asked(cx.config.roster.seats[server].site)) {
        return None;
    }
    let mut target = Vector::default();
    // A site that is being added may hear that it can save before any other does.
    for site in (0..cx.members.sets.len()).filter(|&site| is_asked(site) && !cx.members.sets[site].is_empty())
    {
        target.join(&saved_at(cx, site, asked_us, panel)?);
    }
    Some(target)
}

/// Covers all that one site had saved at `asked_us`, or taken over from one that is gone, once a majority there has reported since.
fn saved_at(cx: &Context, site: usize, asked_us: u64, panel: Panel) -> Option<Vector> {
    let seats = &cx.config.roster.seats;
    let wants_witnesses = matches!(panel, Panel::Witnesses | Panel::Without(_));
    let counts = |is_witness, is_member| if wants_witnesses { is_witness } else { is_member };
    let answer = |server: usize| {
        let peer = &cx.peers[server];
        let is_fresh = peer.answered_us > Some(asked_us.max(cx.members.since_us));
        match server == cx.config.me {
            true => {
                counts(cx.is_witness, cx.is_member()).then(|| (cx.replica.accepted(), cx.replica.visible()))
            }
            false => (counts(peer.is_witness, peer.is_member()) && is_fresh)
                .then_some((&peer.accepted, &peer.visible)),
        }
    };
    (cx.majority_at(site, |server| answer(server).is_some().into()) > 0).then(|| {
        let (mut accepted, mut target) = (Vector::default(), Vector::default());
        for answer in cx.config.roster.present().filter(|&it| seats[it].site == site).filter_map(answer) {
            accepted.join(answer.0);
            target.join(answer.1);
        }
        target.rulings = accepted.rulings;
        for Position { stream, seq } in accepted.beyond(&target).iter() {
            let may_hold = |server| answer(server).map_or(seq, |(accepted, _)| accepted.get(stream));
            let sets = seats.get(usize::from(stream.server)).map(|it| &cx.members.sets[it.site]);
            // During a change, either set may have saved it alone.
            let most = sets.into_iter().flatten().map(|set| majority_of(set, may_hold)).max();
            target.advance(stream, most.unwrap_or(seq));
        }
        target
    })
}

#[cfg(test)]
mod tests {
    use loft_wire::StreamId;

    use super::*;

    #[test]
    fn an_answer_from_before_a_seal_does_not_drop_the_sealed_stream() {
        let (mut sealed, mut earlier) = (Vector::default(), Vector::default());
        (sealed.rulings, earlier.rulings) = (10, 8);
        earlier.advance(StreamId { server: 1, run: 1 }, 5);
        for answers in [[&sealed, &earlier], [&earlier, &sealed]] {
            let mut inquiry = Inquiry::new(0);
            answers.into_iter().for_each(|answer| inquiry.narrow(answer));
            let target = inquiry.target.unwrap();
            assert!(target.covers(&sealed) || target.covers(&earlier), "{target:?}");
        }
    }
}
