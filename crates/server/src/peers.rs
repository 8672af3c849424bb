//! What is known of each other server, from its reports.
//!
//! Everything but what was `seen`, its room and the clock offset is about the peer's current run, and is forgotten when a
//! report names another. Within a run, knowledge only grows, so reports may come in any order.

use loft_roster::Stage;
use loft_wire::{StreamId, Vector};

use crate::fetch::Purpose;
use crate::files::Findings;
use crate::forks::Auditing;
use crate::holes::Holes;
use crate::ledger::Ledger;
use crate::members::Edition;
use crate::message::{Extent, Report, Standing, Stock};
use crate::pace::Pace;
use crate::routes::Link;

#[derive(Clone, Default)]
pub(crate) struct Peer {
    pub run: Option<u64>,
    /// When this run was first heard of. A late report can bring up one that has ended.
    pub met_us: u64,
    /// How often it has heard of a new run at its site, and when it was first known to have.
    pub starts_heard: u64,
    pub told_of_start_us: u64,
    pub standing: Standing,
    pub is_witness: bool,
    pub is_missing: bool,
    pub is_hung: bool,
    pub is_drowsy: bool,
    pub link: Link,
    pub lateness_us: u64,
    pub degrees: Vec<usize>,
    pub has_arbiter: bool,
    /// The membership that it has, and when it was last sent a newer one.
    pub edition: Edition,
    pub informed_us: Option<u64>,
    /// The newest `sent_us` of its reports.
    pub sent_us: u64,
    /// When it last reported, or said what it holds.
    pub heard_us: u64,
    /// When any message last came from it.
    pub spoke_us: u64,
    /// Its reports reflect its state at or after this moment on our clock.
    pub answered_us: Option<u64>,
    /// When it last showed that it hears us.
    pub echoed_us: u64,
    /// The time before that.
    pub echoed_before_us: u64,
    /// Its wall clock less our monotonic one.
    pub offset_us: Option<i128>,
    /// How much more that may be, since ours made a step that may have been a pause or a jump.
    pub leeway_us: i128,
    /// How far the time that it reckons is ahead of its wall clock.
    pub lead_us: Option<i64>,
    pub pace: Pace,
    /// Whether its last message named an [origin](crate::seed).
    pub has_origin: bool,
    pub accepted: Vector,
    pub held: Vector,
    /// What it held when it last had [its past](crate::refill).
    pub kept: Vector,
    /// The rulings that it has [spared](crate::refill::spared) since.
    pub spared: u64,
    pub visible: Vector,
    /// What it held when it was last a member, in this run or an earlier one.
    pub seen: Vector,
    pub seen_run: Option<u64>,
    /// The runs that it has met at this site.
    pub met: Vec<StreamId>,
    pub mark_us: u64,
    pub stuck: bool,
    pub lacks_past: bool,
    pub is_starved: bool,
    pub trailing_rulings: u64,
    pub volume_room_bytes: Option<u64>,
    pub auditing: Auditing,
    pub whole: Option<u64>,
    /// When it last spoke from data of another origin.
    pub foreign_us: Option<u64>,
    /// What it is fetching from other sites.
    pub claims: Vec<Purpose>,
    pub copies: usize,
    pub least_relayed: Option<usize>,
    /// A lower bound on its log's floor.
    pub floor: Vector,
    /// What it last said that it cannot give to a trailing copy.
    pub missing: Holes,
    pub trailing: Option<Extent>,
    pub findings: [Findings; 2],
}

impl Peer {
    pub fn is_member(&self) -> bool {
        self.standing == Standing::Member
    }

    pub fn take_report(&mut self, report: &Report, stage: Stage, my_run: u64, ledger: &Ledger, now_us: u64) {
        if self.run != Some(report.run) {
            let seen = std::mem::take(&mut self.seen);
            *self = Peer {
                run: Some(report.run),
                met_us: now_us,
                told_of_start_us: now_us,
                seen,
                seen_run: self.seen_run,
                offset_us: self.offset_us,
                leeway_us: self.leeway_us,
                has_origin: self.has_origin,
                volume_room_bytes: self.volume_room_bytes,
                ..Peer::default()
            };
        }
        if report.sent_us >= self.sent_us {
            (self.sent_us, self.edition) = (report.sent_us, report.edition);
            self.read_clock(report, my_run, now_us);
            (self.stuck, self.copies, self.least_relayed) =
                (report.stuck, report.copies, report.least_relayed);
            (self.lacks_past, self.is_hung) = (report.lacks_past, report.is_hung);
            self.degrees.clone_from(&report.degrees);
            self.lateness_us = report.lateness_us.into();
            self.has_arbiter = report.has_arbiter;
            (self.is_drowsy, self.is_starved) = (report.is_drowsy, report.is_starved);
            self.link.unlinked.clone_from(&report.unlinked);
            self.claims.clone_from(&report.claims);
            self.met.clone_from(&report.met);
            self.volume_room_bytes = report.volume_room_bytes.or(self.volume_room_bytes);
            (self.whole, self.auditing) = (report.whole, report.auditing);
            if !self.is_member() {
                self.standing = report.standing;
            }
        }
        if let Some((run, sent_us)) = report.echo
            && run == my_run
            && Some(sent_us) > self.answered_us
        {
            self.answered_us = Some(sent_us);
            (self.echoed_before_us, self.echoed_us) = (self.echoed_us, now_us);
        }
        self.is_missing = stage == Stage::Missing;
        self.is_witness |= report.is_witness;
        self.mark_us = self.mark_us.max(report.mark_us);
        self.accepted.join(&ledger.expand(&report.accepted));
        self.visible.join(&ledger.expand(&report.visible));
        self.trailing_rulings = self.trailing_rulings.max(report.trailing_rulings);
        if !report.lacks_past {
            self.kept.join(&ledger.expand(&report.held));
        }
        self.take_held(&report.held, report.starts_heard, ledger, now_us);
    }

    /// A report was made before now, and after the one that it echoes. It may have waited any part of that time, so the
    /// offset changes only if it does not fit those bounds.
    fn read_clock(&mut self, report: &Report, my_run: u64, now_us: u64) {
        let offset_at = |own_us: u64| i128::from(report.wall_us) - i128::from(own_us);
        let echoed_us = report.echo.filter(|&(run, _)| run == my_run).map(|(_, sent_us)| sent_us);
        let (least_us, most_us) = (offset_at(now_us), echoed_us.map_or(i128::MAX, offset_at));
        let both = self.offset_us.map(|it| (it.max(least_us), (it + self.leeway_us).min(most_us)));
        let (least_us, most_us) = both.filter(|(least, most)| least <= most).unwrap_or((least_us, least_us));
        (self.offset_us, self.leeway_us) = (Some(least_us), most_us - least_us);
        self.lead_us = report.lead_us;
        if let Some(echoed_us) = echoed_us {
            self.pace.read(report, echoed_us, now_us);
        }
    }

    pub fn take_held(&mut self, held: &Vector, starts_heard: u64, ledger: &Ledger, now_us: u64) {
        if starts_heard > self.starts_heard {
            (self.starts_heard, self.told_of_start_us) = (starts_heard, now_us);
        }
        self.heard_us = now_us;
        self.held.join(&ledger.expand(held));
        self.accepted.join(&self.held);
        // Otherwise what a stand-in had copied would show the missing server's own folder to be old.
        if self.is_member() && (self.is_witness || !self.is_missing) {
            self.seen.clone_from(&self.held);
            self.seen_run = self.run;
        }
    }

    pub fn take_spared(&mut self, run: u64, rulings: u64) {
        if self.run == Some(run) {
            self.spared = self.spared.max(rulings);
        }
    }

    pub fn take_stock(&mut self, stock: Stock, ledger: &Ledger) {
        if self.run == Some(stock.run) {
            self.floor.join(&stock.floor);
            self.floor.fold_like(&ledger.vector);
            (self.missing, self.trailing) = (stock.missing, stock.trailing);
        }
    }
}
