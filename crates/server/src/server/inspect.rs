//! What a server says about itself.

use std::sync::Arc;

use loft_consensus::Consensus;
use loft_wire::Vector;

use super::Server;
use super::phase::Phase;
use crate::arbiter::Office;
use crate::interim::has_majority_without;
use crate::item::BySource;
use crate::ledger::Reach;
use crate::shelf::Room;
use crate::{Forks, Inquiry, Panel, Register, Role, Roster, Spell, Stage, Status};

const OUT_OF_ROOM: &str = "the disk has only the room that settlement will need: end its wait, or add space";

impl Server {
    /// Whether it is missing, and runs on a folder that may not be the one with its last edits.
    pub fn lacks_its_estate(&self) -> bool {
        self.phase.lacks_its_estate()
    }

    /// Whether it makes the rulings now.
    pub fn is_arbiter(&self) -> bool {
        self.tenure.office().is_some()
    }

    /// Whether it takes copies and their edits now.
    pub fn is_serving(&self) -> bool {
        self.problem().is_none()
    }

    /// Whether it may lack edits that it had saved before it started, since a neighbour that could tell has been away.
    pub fn is_unvouched(&self) -> bool {
        self.cx.is_unvouched
    }

    /// The register after the visible rulings, once the server has caught up.
    pub fn register(&self) -> Option<&Arc<Register>> {
        self.cx.is_member().then(|| &self.cx.replica.ledger().rulings.register)
    }

    /// The rulings after which its register is known to have been as it is now.
    pub fn register_spell(&self) -> Spell {
        let rulings = &self.cx.replica.ledger().rulings;
        Spell { from: rulings.unwritten_since.unwrap_or(rulings.count), to: rulings.count }
    }

    /// Every visible batch and ruling, with sealed streams listed, and the time of the newest edit among them.
    pub fn extent(&self) -> (Vector, u64) {
        (self.cx.replica.visible().clone(), self.cx.replica.ledger().latest_us)
    }

    /// Whether a visible ruling has made a cut that takes in every edit of an earlier [`extent`](Self::extent).
    pub fn has_cut(&self, (vector, time_us): &(Vector, u64)) -> bool {
        let edits = Reach { batches: vector.batches(), time_us: *time_us };
        self.cx.replica.ledger().rulings.last_cut().covers(&edits)
    }

    /// Whether its trailing copy is of the cluster's layout. One that lacks a restored layout is empty, at the same ruling.
    pub fn has_settled_layout(&self) -> bool {
        self.cx.origin().is_some() && self.settlement.is_current(&self.cx)
    }

    /// Whether it has taken in any edit of a writer, saved or not.
    pub fn has_edit_by(&self, writer: u64) -> bool {
        self.cx.replica.ledger().writers.last(writer).seq > 0
            || self.cx.replica.unshown_edits().any(|edit| edit.writer == writer)
            || self.cx.replica.ledger().deposits.has_edit_by(writer)
            || self.copies.has_unbatched_by(writer)
    }

    /// Begins to find out all that has been saved so far.
    pub fn inquire(&self, panel: Panel) -> Inquiry {
        Inquiry::before(panel, self.cx.now_us())
    }

    /// Whether it is known to show all of that.
    pub fn shows_all_of(&self, inquiry: &mut Inquiry) -> bool {
        inquiry.shown(&self.cx).is_some()
    }

    /// The visible deposits that have yet to be released.
    pub fn deposits(&self) -> crate::Unseen {
        self.safe.lend(&self.cx.replica.ledger().deposits)
    }

    /// What to date and expire things by, in microseconds since 1970. No one site or client can push it ahead.
    pub fn date_us(&self) -> u64 {
        self.clock.date_us(&self.cx)
    }

    /// What to delete things by: the date, as far as the last cut bears it out. Clocks that jump in a cut cannot move that.
    pub fn settled_date_us(&self) -> u64 {
        self.clock.settled_date_us(&self.cx)
    }

    /// The roster that it goes by.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.cx.config.roster
    }

    /// The servers that messages to a peer go through, in order. There are none unless the link to it is down.
    pub fn go_betweens(&self, peer: usize) -> &[usize] {
        self.cx.peers.get(peer).map_or(&[], |peer| &peer.link.go_betweens)
    }

    /// Its role, its vectors, and how far behind it and settlement are.
    pub fn status(&self) -> Status {
        let (cx, consensus) = (&self.cx, self.chain.consensus().filter(|_| !self.phase.is_stopped()));
        let (ledger, problem) = (cx.replica.ledger(), self.problem());
        let (mut known, absent) = (ledger.vector.clone(), self.absent_sites());
        cx.peers.iter().for_each(|peer| known.join(&peer.visible));
        Status {
            role: match self.phase {
                Phase::Stopped(_) => Role::Failed,
                _ if self.is_resting() => Role::Resting,
                Phase::CatchingUp(_) => Role::CatchingUp,
                _ if self.is_arbiter() => Role::Arbiter,
                _ => Role::Member,
            },
            serving: problem.is_none(),
            readable: self.inability(false).is_none(),
            problem,
            witness: cx.is_witness,
            unfinished: self.unfinished(),
            arbiter: consensus.and(self.known_arbiter()),
            voting: consensus.is_some_and(Consensus::is_voting),
            roster: cx.config.roster.version,
            awaited: self.tenure.office().and(self.steward.awaited().cloned()),
            reachable: cx.linked().collect(),
            lines: cx.line_statuses(),
            routed: cx.reachable().filter(|&peer| !self.go_betweens(peer).is_empty()).collect(),
            copies: self.copies.len(),
            fed_copies: self.copies.fed(),
            edits_per_s: self.cx.edits_per_s(),
            held: ledger.compact(cx.replica.held()),
            visible: ledger.compact(&ledger.vector),
            lag_batches: known.lead_over(&ledger.vector),
            time_us: self.clock.time_us(cx),
            date_us: self.date_us(),
            latest_us: ledger.latest_us,
            settled_us: ledger.rulings.released.time_us,
            unsettled_us: match ledger.rulings.released.time_us.max(self.quiet_us) {
                0 => 0,
                since_us => ledger.latest_us.saturating_sub(since_us),
            },
            settled: ledger.rulings.released.covers(&ledger.reach())
                && !ledger.doubts.is_open
                && ledger.deposits.is_empty()
                && !self.cx.has_due_sequel(),
            awaits: self
                .awaited_by_vote()
                .or_else(|| self.awaited_by_probation())
                .or_else(|| self.awaits())
                .or_else(|| self.awaited_by_sync()),
            absent: absent.iter().map(|&site| cx.config.roster.sites[site].clone()).collect(),
            can_do_without: !absent.contains(&cx.config.site()) && has_majority_without(cx, &absent),
            trailing_rulings: self.settlement.place().done.rulings,
            overdue: ledger.rulings.overdue,
            reach_us: Some(self.settlement.reach_us())
                .filter(|&from_us| from_us > 0)
                .map(|from_us| self.clock.time_us(cx).saturating_sub(from_us)),
            reach_shortened_by: self.shelf.shortened_by(cx).map(|server| cx.names([server].into_iter())),
            rebases: ledger.rulings.rebases,
            is_damaged: self.is_damaged(),
            in_doubt: ledger.doubts.is_open,
            forks: Forks::of(&ledger.rulings.register),
            disk_bytes: self.shelf.disk_bytes(),
            room_left_us: self.shelf.room_left_us(cx),
            over_budget: self.shelf.disk_bytes() > cx.config.disk_budget_bytes,
            interim_lag_batches: self.interim.lag_batches(),
            unseen_edits: ledger.deposits.count() as u64,
            unseen_bytes: ledger.deposits.size_bytes() as u64,
            unseen_room_bytes: cx.config.deposit_bytes as u64,
        }
    }

    /// The number of entries in each table and queue that could grow.
    pub fn footprint(&self) -> Vec<(&'static str, usize)> {
        let mut sizes = self.cx.replica.footprint().to_vec();
        // No checkpoint of the trailing copy can be made while it is stuck in a cut.
        let settled = if self.settlement.on_offer().is_none() {
            &self.shelf.trailing
        } else {
            &self.settlement.place().done
        };
        let deposits = &self.cx.replica.ledger().deposits;
        sizes.extend([
            ("bytes of log that settlement needs", self.shelf.pinned_bytes(settled) as usize),
            ("bytes of log as written", self.shelf.log_bytes() as usize),
            ("feed bytes", self.copies.feed_bytes()),
            ("deposited bytes", deposits.size_bytes()),
            ("deposited bytes in memory", deposits.size_bytes() - deposits.filed_bytes()),
            ("copies", self.copies.len()),
            ("index marks", self.shelf.index_len()),
            ("rulings in the consensus log", self.chain.len()),
            ("rulings in flight", self.tenure.office().map_or(0, Office::len)),
            ("unreleased cuts", self.cx.replica.ledger().rulings.unreleased.len()),
            ("transfers", self.cx.transfers.len()),
            ("backlog bytes", self.cx.backlog_bytes),
        ]);
        sizes
    }

    /// Why it cannot take copies, if it cannot.
    pub(super) fn problem(&self) -> Option<String> {
        self.hindrance(false)
    }

    /// Why it takes no deposits either, if it does not.
    pub(super) fn refusal_of_deposits(&self) -> Option<String> {
        self.hindrance(self.copies.has_proxy())
    }

    fn hindrance(&self, has_proxy: bool) -> Option<String> {
        self.inability(has_proxy).or_else(|| (self.shelf.room >= Room::Short).then(|| OUT_OF_ROOM.into()))
    }

    /// Why it can have nothing saved, not even what settlement waits for.
    pub(super) fn inability(&self, has_proxy: bool) -> Option<String> {
        let cx = &self.cx;
        let is_cut_off = !has_proxy && !cx.can_save_at(cx.config.site());
        let is = |stage| cx.stage(cx.config.me) == stage;
        if let Phase::Stopped(cause) = &self.phase {
            return Some(cause.clone());
        }
        is(Stage::Retired)
            .then(|| super::adopt::RETIRED.into())
            .or_else(|| self.phase.lacks_its_estate().then(|| crate::join::LACKS_ITS_ESTATE.into()))
            .or_else(|| {
                (is(Stage::Withdrawn) || is(Stage::Missing) || cx.config.roster.is_closing(cx.config.site()))
                    .then(|| "the server is being taken out of the cluster".into())
            })
            .or_else(|| self.is_resting().then(|| "the server is coming to rest".into()))
            .or_else(|| cx.mismatch())
            .or_else(|| cx.is_hung.then(|| "the server's disk has stopped answering".into()))
            .or_else(|| cx.is_full.then(|| OUT_OF_ROOM.into()))
            .or_else(|| match &self.phase {
                Phase::CatchingUp(join) => Some(join.problem(cx)),
                Phase::OnProbation(join) if join.is_alone => Some(join.problem(cx)),
                _ => None,
            })
            .or_else(|| is(Stage::Joining).then(|| "the server has caught up, and is being added".into()))
            .or_else(|| {
                (!has_proxy && cx.config.roster.is_rebuilding(cx.config.site()))
                    .then(|| "most of the site's servers are being replaced".into())
            })
            .or_else(|| is_cut_off.then(|| "the server cannot reach a majority of its site".into()))
            .or_else(|| {
                (!cx.has_counted).then(|| "the server has yet to hear what its site has saved".into())
            })
            .or_else(|| {
                (!self.clock.is_sure())
                    .then(|| "the server or its neighbour has paused, and is asking the time".into())
            })
    }

    fn awaited_by_sync(&self) -> Option<String> {
        let missing = self.cx.names(self.cx.config.roster.missing());
        (!missing.is_empty()).then(|| {
            format!(
                "sync, exports and releases wait for {missing}, which may alone have saved edits: start their \
                 machines, or run `loft machine write-off` for each that is lost for good"
            )
        })
    }

    /// What settlement waits for.
    fn awaits(&self) -> Option<String> {
        let cx = &self.cx;
        let silent = cx.names(cx.config.expected_peers().filter(|&peer| !cx.reaches(peer)));
        if self.tenure.office().is_some_and(|office| office.docket.is_stuck(cx)) {
            let cure = match silent.is_empty() {
                true => "if the disks that had them are lost for good,".into(),
                false => format!(
                    "bring back {silent}. If they are lost for good, replace them or abandon their site, and"
                ),
            };
            return Some(format!(
                "verdicts and settlement wait for edits that may be one side of a fork, and that no server in reach \
                 has: {cure} run `loft cluster rebase`"
            ));
        }
        let sites: Vec<&str> =
            self.marks.behind().map(|site| cx.config.roster.sites[site].as_str()).collect();
        if !sites.is_empty() {
            return Some(format!("settlement waits for site {}", sites.join(" and site ")));
        }
        self.settlement.is_hopeless(cx).then(|| match silent.is_empty() {
            true => "settlement waits for past edits that no server has at hand: if the disks that had them are lost \
                     for good, run `loft cluster rebase`"
                .into(),
            false => format!("settlement waits for past edits that no server in reach has: bring back {silent}"),
        })
    }
}
