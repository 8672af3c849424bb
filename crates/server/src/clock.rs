//! The time that copies are told, and the date.
//!
//! The time orders edits. It is the median of the cluster's wall clocks, so a minority of wrong ones cannot move it. It is never
//! more than [`MAX_AHEAD_US`] behind the newest edit, so an edit that was stamped by a wrong time beats only
//! those made before it was seen. No node takes a copy's edit from that far ahead, so no copy can drag it along.
//!
//! A cut-off site can push that time ahead for good, so nothing is dated or expired by it. The
//! date is what most clocks at most sites have reached. A server that has not heard from that many since it started
//! believes its own clock only as far as the last cut and its uptime, less any long steps, bear it out.
//!
//! Clocks that are out of reach are counted on by the monotonic clock, which can be wrong too. So each server only *reckons*
//! the time, and tells what most of its site reckon. A long step of the monotonic clock may be a pause or a jump, so
//! it tells no time until peers have answered anew. Whatever their dates, their clocks have run on by as much as was a pause.
//!
//! A push can go as far as [`MAX_TIME_US`]. From then on the time is that much after the date, so it always runs on.

use loft_wire::{LAST_TIME_US, MAX_AHEAD_US, MAX_TIME_US};

use crate::calendar::{Push, TOLERANCE_US};
use crate::context::Context;
use crate::{Calendar, Now};

/// A server whose clocks disagree waits this many times as long as usual to hear more.
const DISAGREEING_WAITS: u64 = 5;

/// A longer time without an edit is taken for a date that has been set, when the time is resumed.
const LONGEST_REST_US: i128 = 90 * 24 * 3_600_000_000;

/// A shorter step of the monotonic clock than this is believed.
const WATCHED_STEP_US: u64 = 1_000_000;

/// A longer one, and the offsets from before it.
#[derive(Clone, Copy)]
struct Step {
    length_us: i128,
    ended_us: u64,
    median_us: i128,
    least_us: i128,
}

impl Step {
    fn is_answered_by(self, cx: &Context, server: usize) -> bool {
        server == cx.config.me || cx.peers[server].answered_us > Some(self.ended_us)
    }

    /// Whether its whole site has answered since, or most of it and the rest are silent. A step that could move the
    /// cluster's time also takes two peers, who may have to be at other sites.
    fn is_answered(self, cx: &Context) -> bool {
        let has = |server| self.is_answered_by(cx, server);
        let needed =
            if self.length_us < MAX_AHEAD_US.into() { 0 } else { cx.config.expected_peers().count().min(2) };
        cx.config.expected_peers().filter(|&peer| cx.config.is_near(peer)).all(has)
            && cx.config.expected_peers().filter(|&peer| has(peer)).count() >= needed
            || cx.since(self.ended_us) > cx.config.silence_us
                && cx.majority_at(cx.config.site(), |it| has(it).into()) > 0
    }
}

/// Offsets from the monotonic clock.
#[derive(Default)]
pub(crate) struct Clock {
    median_us: i128,
    /// What an edit from ahead of the median has demanded.
    least_us: i128,
    /// The median as its site has corrected it, while most clocks are out of reach and were counted on too slowly.
    mended_us: Option<i128>,
    told_us: i128,
    date_us: i128,
    last_step: Option<Step>,
    /// Each clock's offset from before that step, until it is known how much of it was a pause.
    waking: Option<Vec<Option<i128>>>,
    /// The sum of such steps.
    stepped_us: u64,
    has_quorum: bool,
    started_us: u64,
    /// How far its own clock is ahead of a date that is not agreed yet, or else the length of a step that is in doubt.
    pub doubt_us: u64,
}

impl Clock {
    pub fn new(cx: &Context) -> Self {
        let mut clock = Self { least_us: i128::MIN, started_us: cx.now_us(), ..Self::default() };
        clock.adjust(cx);
        clock
    }

    /// Call it when the server begins to serve. A time that was pushed has run on since the newest edit, and offline
    /// copies have counted on from it. So it resumes a little short of that, and their edits are not from the future.
    pub fn resume(&mut self, cx: &Context) {
        self.adjust(cx);
        let (ledger, now_us) = (cx.replica.ledger(), i128::from(cx.now_us()));
        let edited_us =
            ledger.latest_us.saturating_sub(Push::of(&ledger.rulings.register, ledger.latest_us).0);
        let rest_us = now_us + self.median_us - i128::from(edited_us + TOLERANCE_US + MAX_AHEAD_US);
        if (0..LONGEST_REST_US).contains(&rest_us) {
            self.least_us = self.least_us.max(i128::from(ledger.latest_us) + rest_us - now_us);
            self.adjust(cx);
        }
    }

    /// Moves the server on to `now`.
    pub fn watch(&mut self, cx: &mut Context, now: Now) {
        let step_us = now.monotonic_us.saturating_sub(cx.now_us());
        if step_us < WATCHED_STEP_US {
            cx.now = now;
            return;
        }
        self.stepped_us += step_us;
        let (length_us, ended_us) = (i128::from(step_us), now.monotonic_us);
        self.last_step = Some(match self.last_step.filter(|_| self.waking.is_some()) {
            Some(open) => Step { length_us: open.length_us + length_us, ended_us, ..open },
            None => Step { length_us, ended_us, median_us: self.median_us, least_us: self.floor_us() },
        });
        self.waking.get_or_insert_with(|| (0..cx.peers.len()).map(|it| offset_us(cx, it)).collect());
        (cx.now, self.least_us) = (now, i128::MIN);
        self.mended_us = self.mended_us.map(|it| it - length_us);
        for peer in cx.peers.iter_mut().filter(|it| it.offset_us.is_some()) {
            peer.offset_us = peer.offset_us.map(|offset_us| offset_us - length_us);
            peer.leeway_us += length_us;
        }
        self.wake(cx);
        self.adjust(cx);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.wake(cx);
        if self.waking.is_none() {
            crate::pace::make_up(cx);
        }
        self.adjust(cx);
    }

    /// Once enough peers have answered since the last step, counts as much of it for the silent ones as most clocks have run on.
    fn wake(&mut self, cx: &mut Context) {
        let Some(step) = self.last_step else { return };
        let Some(before_us) = self.waking.take_if(|_| step.is_answered(cx)) else { return };
        let (heard, silent): (Vec<_>, Vec<_>) = (before_us.into_iter().enumerate())
            .filter_map(|(server, offset_us)| Some((server, offset_us? - step.length_us)))
            .partition(|&(server, _)| step.is_answered_by(cx, server));
        let run_on_us = |&(server, jumped_us): &(usize, i128)| {
            Some(offset_us(cx, server)? + cx.peers[server].leeway_us - jumped_us)
        };
        let mut runs_us = Vec::from_iter(heard.iter().filter_map(run_on_us));
        runs_us.sort_unstable();
        let paused_us = median_of(&runs_us).clamp(0, step.length_us);
        self.mended_us = self.mended_us.map(|it| it + paused_us);
        for (server, jumped_us) in silent {
            let peer = &mut cx.peers[server];
            (peer.offset_us, peer.leeway_us) = (peer.offset_us.max(Some(jumped_us + paused_us)), 0);
        }
    }

    /// Whether it knows of any pause how long it was, and most of its site have had a vote in the time that it tells.
    pub fn is_sure(&self) -> bool {
        self.waking.is_none() && self.has_quorum
    }

    /// What the newest edit demands. As much of the last step counts as the median has borne out.
    fn floor_us(&self) -> i128 {
        let kept =
            |it: Step| it.least_us.saturating_sub((it.median_us - self.median_us).clamp(0, it.length_us));
        self.last_step.map_or(self.least_us, |step| self.least_us.max(kept(step)))
    }

    fn reckoned_us(&self) -> i128 {
        self.median_us.max(self.floor_us())
    }

    /// How far the time that it reckons is ahead of its wall clock, once it has heard enough clocks to serve.
    pub fn lead_us(&self, cx: &Context) -> Option<i64> {
        let lead_us = i128::from(cx.now_us()) + self.reckoned_us() - i128::from(cx.now.wall_us);
        lead_us.try_into().ok().filter(|_| cx.is_member() && self.waking.is_none())
    }

    /// The median of what it and those of a site's servers that are in reach reckon.
    ///
    /// Between two middle ones the latest of their wall clocks decides, since a machine is more often suspended than fast.
    fn vote_us(&self, cx: &Context, site: usize) -> i128 {
        let mut votes_us = vec![self.reckoned_us()];
        let mut latest_us = own_offset_us(cx);
        for peer in cx
            .reachable()
            .filter(|&peer| cx.config.roster.seats[peer].site == site)
            .map(|peer| &cx.peers[peer])
        {
            if let Some((offset_us, lead_us)) = peer.offset_us.zip(peer.lead_us) {
                votes_us.push(offset_us + i128::from(lead_us));
                latest_us = latest_us.max(offset_us);
            }
        }
        votes_us.sort_unstable();
        let pushed_us = self.reckoned_us() - self.median_us;
        (latest_us + pushed_us).clamp(votes_us[(votes_us.len() - 1) / 2], votes_us[votes_us.len() / 2])
    }

    pub fn adjust(&mut self, cx: &Context) {
        let now_us = i128::from(cx.now_us());
        let offsets = offsets_us(cx);
        self.median_us = median_of(&offsets);
        let are_most_silent = 2 * cx.reachable().count() < cx.config.expected_peers().count();
        self.mended_us.take_if(|it| !are_most_silent || *it < self.median_us + i128::from(WATCHED_STEP_US));
        self.median_us = self.mended_us.unwrap_or(self.median_us);
        if !are_enough(cx, &offsets) {
            // Most of the few that it has heard may be the wrong ones, so its own site must bear them out. If that turns on a
            // neighbour whom it has not heard, most of another site will do in its place.
            // A clock that is behind the last cut is known to be wrong, and holds nothing back.
            let passed = 1..cut_date_us(cx).unwrap_or(0).saturating_sub(MAX_AHEAD_US);
            let others_us =
                cx.members.serving_sites.iter().map(|&it| cx.majority_at(it, |it| wall_us(cx, it)));
            let at_site_us = |unheard_us| {
                cx.majority_at(cx.config.site(), |server| match wall_us(cx, server) {
                    0 => unheard_us,
                    wall_us if passed.contains(&wall_us) => MAX_TIME_US,
                    wall_us => wall_us,
                })
            };
            if at_site_us(0) > 0 {
                let site_us = at_site_us(others_us.max().unwrap_or(0));
                self.median_us = self.median_us.min(i128::from(site_us) - now_us);
            }
        }
        let latest_us = i128::from(cx.replica.ledger().latest_us);
        let demanded_us = latest_us - i128::from(MAX_AHEAD_US) - now_us;
        // One that the median meets is not kept, or it would gain with a monotonic clock that runs fast.
        self.least_us =
            Some(self.least_us.max(demanded_us)).filter(|&it| it > self.median_us).unwrap_or(i128::MIN);
        let votes =
            |server| server == cx.config.me || cx.reaches(server) && cx.peers[server].lead_us.is_some();
        // One that saves by proxy has no neighbours to ask.
        let own = cx.config.site();
        let mut sites = [own].into_iter().chain(cx.members.serving_sites.iter().copied());
        let voting = sites.find(|&site| cx.majority_at(site, |server| votes(server).into()) > 0);
        self.told_us = self.vote_us(cx, voting.unwrap_or(own)).max(demanded_us);
        self.has_quorum = voting.is_some();
        if are_most_silent && voting == Some(own) && self.is_sure() {
            // An edit from ahead moves only votes, and a date that is set moves only clocks.
            let site_us = i128::from(cx.majority_at(cx.config.site(), |server| wall_us(cx, server))) - now_us;
            let behind_us = (self.told_us - self.reckoned_us()).min(site_us - self.median_us);
            if behind_us >= WATCHED_STEP_US.into() {
                if self.floor_us() > self.median_us {
                    self.least_us = self.floor_us() + behind_us;
                }
                self.median_us += behind_us;
                self.mended_us = Some(self.median_us);
            }
        }
        let agreed_us = agreed_date_us(cx);
        let date_us = agreed_us.unwrap_or_else(|| self.cautious_date_us(cx));
        self.date_us = i128::from(date_us) - now_us;
        let unsure_us = self.last_step.filter(|_| self.waking.is_some()).map_or(0, |it| it.length_us as u64);
        self.doubt_us = agreed_us.map_or_else(|| cx.now.wall_us - date_us, |_| unsure_us);
    }

    fn cautious_date_us(&self, cx: &Context) -> u64 {
        let awake_us = cx.now_us() - self.stepped_us;
        cut_date_us(cx).map_or(cx.now.wall_us, |cut_us| cx.now.wall_us.min(cut_us + awake_us))
    }

    /// Whether a server that has just started may tell copies the time. The median of the first few clocks that it
    /// hears could be a wrong minority's, so most of all the clocks must agree, unless the rest cannot be heard.
    pub fn is_set(cx: &Context, waited_us: u64) -> bool {
        let offsets = offsets_us(cx);
        let waits = if agree(&offsets) { 1 } else { DISAGREEING_WAITS };
        are_enough(cx, &offsets) || waited_us >= waits * cx.config.join_wait_us
    }

    /// Whether clocks that could move the median may yet be heard. A site's minority may be dead for good, so it gets only the
    /// time that its machines could take to start.
    pub fn awaits_others(&self, cx: &Context) -> bool {
        let is_unheard = |&site: &usize| cx.majority_at(site, |server| wall_us(cx, server)) == 0;
        sure_median_us(cx).is_none()
            && (cx.since(self.started_us) < cx.config.clock_wait_us
                || cx.members.serving_sites.iter().any(is_unheard))
    }

    pub fn date_us(&self, cx: &Context) -> u64 {
        (i128::from(cx.now_us()) + self.date_us).clamp(0, MAX_TIME_US.into()) as u64
    }

    pub fn settled_date_us(&self, cx: &Context) -> u64 {
        self.date_us(cx).min(cut_date_us(cx).unwrap_or(u64::MAX))
    }

    pub fn time_us(&self, cx: &Context) -> u64 {
        let (offset_us, most_us) = match cx.replica.ledger().latest_us {
            ..MAX_TIME_US => (self.told_us, MAX_TIME_US),
            _ => ((self.date_us + i128::from(MAX_TIME_US)).max(self.floor_us()), LAST_TIME_US),
        };
        (i128::from(cx.now_us()) + offset_us).clamp(0, most_us.into()) as u64
    }
}

/// Of two middle ones the earlier is taken: being behind does no lasting harm.
fn median_of(sorted: &[i128]) -> i128 {
    sorted[(sorted.len() - 1) / 2]
}

fn own_offset_us(cx: &Context) -> i128 {
    i128::from(cx.now.wall_us) - i128::from(cx.now_us())
}

/// A step that is in doubt counts as a jump, so that nothing is dated or deleted by it.
fn offset_us(cx: &Context, server: usize) -> Option<i128> {
    if server == cx.config.me { Some(own_offset_us(cx)) } else { cx.peers[server].offset_us }
}

/// Those of the clocks that it has heard, and of its own, in order.
fn offsets_us(cx: &Context) -> Vec<i128> {
    let mut offsets = Vec::from_iter((0..cx.peers.len()).filter_map(|server| offset_us(cx, server)));
    offsets.sort_unstable();
    offsets
}

fn agree(offsets: &[i128]) -> bool {
    offsets[offsets.len() - 1] - offsets[0] <= MAX_AHEAD_US.into()
}

/// Whether the clocks that it has not heard could not change the median.
fn are_enough(cx: &Context, offsets: &[i128]) -> bool {
    let servers = cx.config.expected_peers().count() + 1;
    offsets.len() >= servers || offsets.windows(servers / 2 + 1).any(agree)
}

/// What a server's clock shows, or 0 if it has not been heard.
fn wall_us(cx: &Context, server: usize) -> u64 {
    let shown = |offset_us: i128| (i128::from(cx.now_us()) + offset_us).clamp(0, MAX_TIME_US.into()) as u64;
    offset_us(cx, server).map_or(0, shown)
}

/// The date, once a majority of the servers at a majority of the sites have told theirs.
pub(crate) fn agreed_date_us(cx: &Context) -> Option<u64> {
    date_if_unheard_show(cx, 0)
}

/// Once it is agreed, the date that is nearest to an expected one, of those that the clocks which are not heard leave open.
///
/// Beside one of those, a single slow clock sets the agreed date back. That only delays what expires, but as a lead of the
/// time over the date it would last.
pub(crate) fn nearest_date_us(cx: &Context, expected_us: u64) -> Option<u64> {
    agreed_date_us(cx).and(date_if_unheard_show(cx, expected_us))
}

fn date_if_unheard_show(cx: &Context, unheard_us: u64) -> Option<u64> {
    let shown_us = |server| offset_us(cx, server).map_or(unheard_us, |_| wall_us(cx, server));
    let at_site = |&site: &usize| cx.majority_at(site, shown_us);
    let mut dates_us: Vec<u64> = cx.members.serving_sites.iter().map(at_site).collect();
    dates_us.sort_unstable();
    dates_us.get(dates_us.len().checked_sub(1)? / 2).copied().filter(|&date_us| date_us > 0)
}

/// What the median clock shows, once those that are not heard could not change that.
pub(crate) fn sure_median_us(cx: &Context) -> Option<u64> {
    let offsets = Some(offsets_us(cx)).filter(|offsets| are_enough(cx, offsets))?;
    (i128::from(cx.now_us()) + median_of(&offsets)).try_into().ok()
}

fn cut_date_us(cx: &Context) -> Option<u64> {
    let rulings = &cx.replica.ledger().rulings;
    let cut_us = rulings.last_cut().time_us;
    (cut_us > 0).then(|| Calendar::of(&rulings.register).noted_date_us(cut_us))
}
