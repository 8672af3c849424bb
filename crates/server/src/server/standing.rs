//! When a server's word counts, and when it steps aside for one that can do better.

use super::Server;
use super::phase::Phase;
use crate::context::Context;

/// A disk hangs once one call to it has taken this many silences.
const HUNG_SILENCES: u64 = 10;
/// An arbiter makes way once its trailing copy is this many behind a peer's.
const OUTRUN_SILENCES: u64 = 5;

/// How this server's trailing copy keeps up with the best of its peers'.
#[derive(Default)]
pub(super) struct Chase {
    /// A ruling that one of those has worked through and this one has not, and since when.
    goal: Option<(u64, u64)>,
    /// Whether it has reached one in this run.
    has_caught_up: bool,
}

impl Chase {
    fn tick(&mut self, cx: &Context, own: u64) {
        let sound = cx.reachable().map(|peer| &cx.peers[peer]).filter(|peer| !peer.is_hung);
        let best = sound.map(|peer| peer.trailing_rulings).max().filter(|&best| best > own);
        self.has_caught_up |= self.goal.take_if(|(goal, _)| *goal <= own).is_some() || best.is_none();
        self.goal = best.map(|best| self.goal.unwrap_or((best, cx.now_us())));
    }

    fn lag_us(&self, cx: &Context) -> u64 {
        self.goal.map_or(0, |(_, since_us)| cx.since(since_us))
    }

    fn is_abreast(&self, cx: &Context) -> bool {
        self.has_caught_up && self.lag_us(cx) < cx.config.silence_us
    }
}

impl Server {
    /// Takes how long the oldest unfinished call to its disk has been waiting.
    pub fn set_disk_wait(&mut self, wait_us: u64) {
        self.cx.is_hung = wait_us >= HUNG_SILENCES * self.cx.config.silence_us;
    }

    /// Takes the beat that suits its driver's strain. It lengthens the rounds in which the server syncs its log.
    pub fn set_beat(&mut self, beat: crate::Beat) {
        self.cx.config.beat = beat;
    }

    /// Why its register may be behind though its links are up, if it may.
    pub fn deafness(&self) -> Option<&'static str> {
        let hung = self.cx.is_hung.then_some("the server's disk has stopped answering");
        let full = self.cx.is_full.then_some("the server's disk is nearly full");
        hung.or(full).or((!self.cx.is_member()).then_some("the server is catching up"))
    }

    /// How much later than [`date_us`](Self::date_us) it may be, until peers have told their clocks.
    pub fn date_doubt_us(&self) -> u64 {
        self.clock.doubt_us
    }

    /// Call it before copies are served.
    pub(super) fn note_if_unvouched(&mut self) {
        let cx = &self.cx;
        let is_away = |peer| cx.config.is_near(peer) && !cx.reaches(peer);
        self.cx.is_unvouched = cx.is_member()
            && !cx.is_witness
            && !self.phase.has_forgotten_nothing()
            && (cx.is_unvouched || cx.config.expected_peers().any(is_away));
    }

    pub(super) fn tick_standing(&mut self) {
        self.become_witness();
        let cx = &mut self.cx;
        if cx.is_member() {
            self.chase.tick(cx, self.settlement.place().done.rulings);
        }
        let is_fit = self.chase.is_abreast(cx);
        self.chain.with(|consensus| consensus.set_fit(is_fit));
        let is_late =
            self.tenure.office().is_some() && self.chase.lag_us(cx) >= OUTRUN_SILENCES * cx.config.silence_us;
        if is_late || cx.cannot_log() && !cx.config.roster.present().eq([cx.config.me]) {
            self.chain.with(|consensus| consensus.make_way());
        }
    }

    /// The arbiter that it can vouch for. While it cannot log, it hears neither that one nor the next.
    pub(super) fn known_arbiter(&self) -> Option<usize> {
        self.chain.arbiter().filter(|&arbiter| arbiter == self.cx.config.me || !self.cx.cannot_log())
    }

    fn hears_of_arbiter(&self) -> bool {
        self.chain.arbiter().is_some() || self.cx.reachable().any(|peer| self.cx.peers[peer].has_arbiter)
    }

    /// What verdicts wait for because this server has just started, if anything. Replacing a server needs an arbiter.
    pub(super) fn awaited_by_vote(&self) -> Option<String> {
        let cx = &self.cx;
        let is_stalled = self.chain.consensus().is_some_and(|it| !it.is_voting()) && !self.hears_of_arbiter();
        let silent = cx.names(cx.config.expected_peers().filter(|&peer| !cx.reaches(peer)));
        (is_stalled && !silent.is_empty()).then(|| {
            format!(
                "verdicts, sync and settlement wait for {silent}, without which this server cannot tell that it has \
                 forgotten no vote: start them, if need be on empty folders, or run `loft cluster abandon-site` for a \
                 site that is lost for good"
            )
        })
    }

    /// What a `Sync` waits for because this server has restarted, if anything.
    pub(super) fn awaited_by_probation(&self) -> Option<String> {
        let cx = &self.cx;
        let is_witness = |server| cx.reaches(server) && cx.peers[server].is_witness;
        let is_needed = cx.majority_at(cx.config.site(), |server| is_witness(server).into()) == 0;
        let silent =
            cx.names(cx.config.expected_peers().filter(|&peer| cx.config.is_near(peer) && !cx.reaches(peer)));
        let or_replace = if self.hears_of_arbiter() { ", or replace it and write it off" } else { "" };
        (matches!(self.phase, Phase::OnProbation(_)) && is_needed && !silent.is_empty()).then(|| {
            format!(
                "sync and settlement wait for {silent}, without which this server cannot tell that its disk lost \
                 nothing before it started: start it, if need be on an empty folder{or_replace}"
            )
        })
    }
}
