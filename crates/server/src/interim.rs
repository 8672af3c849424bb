//! Answering without some sites. See journal/without-a-site.md.
//!
//! Settlement waits for every site. An **interim** is what it would make of the batches that have verdicts, if no others came. The
//! trailing lane [works that out](crate::workers::Interim) on a clone, and no later result depends on it. While cuts wait, every server
//! that has an arbiter keeps one up, so that an answer costs a few seconds of edits, however long the wait has been.
//!
//! A [`Quest`] is the part of a `sync` that comes before settlement, with the word of the other sites alone. Servers that were
//! replaced while they were cut off take each other for their site, and all in their reach may know no better. So a quest first
//! waits for a ruling that was made after it began, which follows every change of servers.

use loft_wire::Vector;

use crate::context::Context;
use crate::copies::{Inquiry, Panel, has_due_deposit_in};
use crate::fetch::Purpose;
use crate::forks::{Asked, Round, Sources};
use crate::item::BySource;
use crate::register::Change;
use crate::safe::{Safe, Unseen};
use crate::settlement::Settlement;
use crate::spool::Spool;
use crate::workers::{InterimTask, PAST_WINDOWS, STRIDES_IN_A_STEP, Standing, TrailingTask};

/// One is kept up once this many strides of batches wait for a cut.
const STANDING_STRIDES: u64 = 4;

/// Why sites cannot be done without.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Indispensable {
    /// The layout has no server there.
    #[error("this layout has no site {0:.80}")]
    Unknown(String),
    /// It is the site of the server that was asked.
    #[error("this server is at site {0}: ask one at another")]
    Own(String),
    /// The rest could give no verdict.
    #[error("the other sites have no majority of the layout's servers, and nothing is certain without one")]
    Majority,
}

/// The search for all that some sites had saved at one moment, with its verdicts.
pub struct Quest {
    sites: Vec<usize>,
    stage: Stage,
    nudged_us: Option<u64>,
}

enum Stage {
    /// Until the change with this id, which writes nothing, has been ruled on.
    Confirming(u64, Inquiry),
    Fetching(Inquiry),
    /// Until those of the deposits among these batches that rest on nothing absent are released.
    Releasing(Vector),
    Judging(Found),
}

/// What a quest has found.
#[derive(Clone)]
pub struct Found {
    /// It covers all that the other sites had saved and could show.
    pub vector: Vector,
    /// The deposits that they could not.
    pub unseen: Unseen,
    /// For each absent site, its name and a date since when its edits may be lacking, which is 0 if none is known.
    pub since_us: Vec<(String, u64)>,
}

impl Quest {
    /// No other quest of this run may have its `number`.
    pub(crate) fn new(cx: &Context, names: &[String], number: u64) -> Result<Self, Indispensable> {
        let (roster, mut sites) = (&cx.config.roster, Vec::new());
        for name in names {
            let is_it = |&site: &usize| roster.sites[site] == *name && !cx.members.sets[site].is_empty();
            match (0..cx.members.sets.len()).find(is_it) {
                None => return Err(Indispensable::Unknown(name.clone())),
                Some(site) if site == cx.config.site() => return Err(Indispensable::Own(name.clone())),
                Some(site) => sites.extend((!sites.contains(&site)).then_some(site)),
            }
        }
        if !has_majority_without(cx, &sites) {
            return Err(Indispensable::Majority);
        }
        sites.sort_unstable();
        let panel = Panel::Without(sites.iter().map(|site| 1 << site).sum());
        let id = cx.stream.run.rotate_left(48) ^ number;
        Ok(Self { sites, stage: Stage::Confirming(id, Inquiry::before(panel, cx.now_us())), nudged_us: None })
    }

    /// What it has found, once the trailing copy has the verdicts on that. `date_us` is the server's.
    pub(crate) fn pursue(
        &mut self,
        cx: &Context,
        settlement: &Settlement,
        safe: &Safe,
        date_us: u64,
    ) -> Option<Found> {
        let ledger = cx.replica.ledger();
        loop {
            self.stage = match &mut self.stage {
                Stage::Confirming(id, inquiry) => {
                    let register = &ledger.rulings.register;
                    _ = register.outcome(*id)?;
                    if register.roster().is_some_and(|it| it.version > cx.config.roster.version) {
                        return None;
                    }
                    self.nudged_us = None;
                    Stage::Fetching(inquiry.clone())
                }
                Stage::Fetching(inquiry) => {
                    inquiry.shown(cx)?;
                    Stage::Releasing(ledger.vector.clone())
                }
                Stage::Releasing(batches) if has_due_deposit_in(cx, batches) || cx.has_due_sequel() => {
                    return None;
                }
                Stage::Releasing(_) => {
                    let since =
                        |&site: &usize| (cx.config.roster.sites[site].clone(), since_us(cx, site, date_us));
                    Stage::Judging(Found {
                        vector: ledger.vector.clone(),
                        unseen: safe.lend(&ledger.deposits),
                        since_us: self.sites.iter().map(since).collect(),
                    })
                }
                Stage::Judging(found) => {
                    let mut noted = settlement.place().judged.clone();
                    noted.join(&settlement.place().done);
                    return (settlement.is_current(cx) && noted.covers(&found.vector)).then(|| found.clone());
                }
            };
        }
    }

    /// A change that would have the arbiter rule, if it is time to ask for one.
    pub(crate) fn nudge(&mut self, cx: &Context) -> Option<Change> {
        let judged = &cx.replica.ledger().rulings.judged;
        let change = match &self.stage {
            &Stage::Confirming(id, _) => Change { id, writes: Vec::new() },
            Stage::Judging(found) if !judged.covers(&found.vector.batches()) => nudge(cx),
            _ => return None,
        };
        self.nudged_us.is_none_or(|at_us| cx.since(at_us) >= cx.config.request_timeout_us).then(|| {
            self.nudged_us = Some(cx.now_us());
            change
        })
    }
}

/// Whether most of the voters are at other sites than these.
pub(crate) fn has_majority_without(cx: &Context, sites: &[usize]) -> bool {
    let voters = &cx.panel().voters;
    2 * voters.iter().filter(|&&it| !sites.contains(&cx.config.roster.seats[it].site)).count() > voters.len()
}

/// Edits with no definition call for no ruling, but an interim takes only those that one depends on.
fn nudge(cx: &Context) -> Change {
    Change { id: cx.stream.run.rotate_left(32) ^ cx.replica.visible().rulings, writes: Vec::new() }
}

/// The last moment at which most of a site are known to have held nothing that this server lacks, or else the last cut's.
/// Its missing servers may have saved edits by themselves, and no cut waits for those. So each must have been heard too.
fn since_us(cx: &Context, site: usize, date_us: u64) -> u64 {
    let ledger = cx.replica.ledger();
    let heard_us = |server: usize| {
        let peer = &cx.peers[server];
        let answered_us = peer.answered_us.filter(|_| ledger.vector.covers(&peer.visible));
        answered_us.map_or(0, |at_us| date_us.saturating_sub(cx.since(at_us)))
    };
    let cut_us =
        crate::Calendar::of(&ledger.rulings.register).date_us(ledger.rulings.last_cut().time_us, date_us);
    let present_us = Some(cx.majority_at(site, heard_us)).filter(|&it| it > 0).unwrap_or(cut_us);
    let missing = cx.config.roster.missing().filter(|&it| cx.config.roster.seats[it].site == site);
    missing.map(heard_us).fold(present_us, u64::min)
}

/// Keeps the trailing lane's interim supplied.
#[derive(Default)]
pub(crate) struct Supplier {
    standing: Standing,
    /// The tasks that the lane has yet to answer.
    working: usize,
    round: Round,
    /// For a waypoint.
    has_room: bool,
    next_try_us: u64,
    next_nudge_us: u64,
    quests: u64,
}

impl Supplier {
    pub fn next_quest(&mut self) -> u64 {
        self.quests += 1;
        self.quests
    }

    pub fn work(&mut self, cx: &mut Context, task: InterimTask) {
        self.working += 1;
        cx.work(TrailingTask::Interim(task));
    }

    pub fn lag_batches(&self) -> u64 {
        self.standing.lag_batches
    }

    pub fn heard(&mut self, standing: Standing, is_answer: bool) {
        (self.standing, self.working) = (standing, self.working - usize::from(is_answer));
    }

    pub fn read(&mut self, cx: &mut Context, server: usize, spool: Spool) {
        self.round.answered(cx, server);
        if spool.count() > 0 {
            self.round.start_again();
            self.work(cx, InterimTask::Take(spool, self.has_room));
        }
    }

    /// `is_held_up` says that there is an arbiter, and that it can make no cut. Gives what this server should put in a
    /// ruling, if it is the arbiter.
    pub fn tick(&mut self, cx: &mut Context, sources: &mut Sources, is_held_up: bool) -> Option<Change> {
        let (ledger, stride) = (cx.replica.ledger(), cx.config.cut_step_edits.div_ceil(STRIDES_IN_A_STEP));
        self.has_room = sources.shelf.can_spare(2 * PAST_WINDOWS * cx.config.window_bytes as u64);
        let lead_over = |other: &Vector| ledger.vector.batches().lead_over(other);
        let is_wanted =
            is_held_up && lead_over(&ledger.rulings.last_cut().batches) >= STANDING_STRIDES * stride;
        let is_due =
            is_wanted && cx.now_us() >= self.next_nudge_us && lead_over(&ledger.rulings.judged) >= stride;
        let change = is_due.then(|| nudge(cx));
        if is_due {
            self.next_nudge_us = cx.now_us() + cx.config.cut_interval_us;
        }
        if self.working > 0 || cx.now_us() < self.next_try_us || self.round.is_waiting(cx, Purpose::Interim) {
            return change;
        }
        if let Some(need) = &self.standing.need {
            match self.round.ask(cx, sources, Purpose::Interim, need) {
                Asked::Here(spool) => self.read(cx, cx.config.me, spool),
                Asked::Later => {}
                Asked::Nobody => self.try_later(cx, InterimTask::Starve),
            }
        } else if is_wanted && !self.standing.is_running && sources.settlement.has_no_cut_ahead(cx) {
            self.try_later(cx, InterimTask::Stand);
        }
        change
    }

    fn try_later(&mut self, cx: &mut Context, task: InterimTask) {
        self.round.start_again();
        self.next_try_us = cx.now_us() + cx.config.request_timeout_us;
        self.work(cx, task);
    }
}
