//! Standing for leader, and hearing others who do. Nothing here bears on safety: it only delays or drops calls.

use raft::StateRole;

use super::Consensus;
use crate::election::{Place, QUORUM_TICKS};
use crate::log::EntryId;
use crate::message::Call;

/// A leader whose disk completes nothing for this long makes way for another.
const STUCK_DISK_TICKS: u64 = 300;
/// A server that has made way does not stand for this long.
const MAKING_WAY_TICKS: u64 = 200;
/// One that is unfit stands only after this much silence, since it may have the only log that can win.
const UNFIT_TICKS: usize = 200;
/// An heir leaves the others this long to end their own rounds of asking.
const HEIR_DELAY_TICKS: usize = 2;

impl Consensus {
    /// Makes this server the one that is expected to lead a new log. It stands as soon as it can vote.
    pub fn inherit(&mut self) {
        self.heir_ticks = Some(0);
    }

    fn tick_heir(&mut self) {
        let is_decided = self.leader().is_some()
            || self.ticks > QUORUM_TICKS as u64
            || self.ticks < self.abstains_until_tick;
        self.heir_ticks.take_if(|_| is_decided || !self.is_fit);
        let can_stand = self.is_voting() && self.replica.outbox.is_synced();
        let Some(ticks) = self.heir_ticks.as_mut().filter(|_| can_stand) else { return };
        *ticks += 1;
        if *ticks == HEIR_DELAY_TICKS && self.term() == 0 {
            self.replica.campaign_outright();
        }
    }

    /// Stops leading, and leaves the next few elections to the others.
    pub fn make_way(&mut self) {
        self.abstains_until_tick = self.ticks + MAKING_WAY_TICKS;
        self.replica.stand_down();
    }

    /// Says whether this server could do a leader's work at once. If not, it stands only once the others have failed.
    pub fn set_fit(&mut self, is_fit: bool) {
        self.is_fit = is_fit;
    }

    fn place_of(&self, server: usize) -> Place {
        match self.leader().is_some_and(|leader| self.sites[leader] == self.sites[server]) {
            true => Place::Near,
            false => Place::Far,
        }
    }

    /// Whether this server still counts on its leader, and so ignores a candidate.
    pub(super) fn is_loyal(&self, candidate: usize) -> bool {
        let is_leased = self.replica.silent_ticks() < self.place_of(candidate).lease_ticks();
        self.leader().is_some_and(|leader| leader == self.me || is_leased)
    }

    pub(super) fn hear_leader(&mut self) {
        self.heard_tick = Some(self.ticks);
        self.timer.leader_heard();
    }

    /// Learns how long a leader can be silent and yet alive, even from one that has been replaced meanwhile.
    pub(super) fn note_word(&mut self, from: usize) {
        let now = (self.leader() == Some(from)).then_some(self.ticks);
        let last = std::mem::replace(&mut self.led_ticks[from], now);
        let lapse_ticks = last.map(|last| (self.ticks - last) as usize);
        // A longer one was a cut, which says nothing of the next silence.
        self.timer.note_lapse(lapse_ticks.filter(|&it| it <= QUORUM_TICKS).unwrap_or(0));
    }

    /// Avoids split votes: of those that time out together, only the best log, then the lowest number, goes on.
    pub(super) fn meet_rival(&mut self, rival: usize, last: EntryId) {
        let own = self.replica.last();
        match self.replica.role() {
            StateRole::PreCandidate if (last, self.me) > (own, rival) => self.replica.stand_down(),
            StateRole::Follower if last >= own => self.timer.wait_for_rival(self.replica.silent_ticks()),
            _ => {}
        }
    }

    /// Counts the trial votes that have come, unless the leader may only have stalled.
    pub(super) fn count_backers(&mut self) {
        if self.heard_tick.is_none_or(|tick| self.ticks - tick >= self.timer.stall_ticks() as u64) {
            for (backer, term) in std::mem::take(&mut self.backers) {
                self.replica.step(backer, term, Call::Vote { trial: true, granted: true });
            }
        }
    }

    pub(super) fn tick_leadership(&mut self) {
        self.timer.tick(self.ticks);
        self.count_backers();
        self.tick_heir();
        let (role, is_synced) = (self.replica.role(), self.replica.outbox.is_synced());
        if is_synced {
            self.disk_tick = self.ticks;
        }
        if role == StateRole::Leader {
            if self.ticks - self.disk_tick > STUCK_DISK_TICKS {
                self.replica.stand_down();
            }
            return;
        }
        // A vote leaves only once it is on disk, so the wait for its result begins then.
        if !is_synced && self.leader().is_none() {
            self.replica.end_silence();
        }
        let disks_ticks = if self.leader().is_none() { self.timer.disks_ticks() } else { 0 };
        let silent_ticks = self.replica.silent_ticks().saturating_sub(disks_ticks);
        let is_due = self.sites.len() == 1
            || self.timer.is_due(self.place_of(self.me), silent_ticks)
                && (self.is_fit || silent_ticks >= UNFIT_TICKS);
        if is_due && is_synced && self.is_voting() && self.ticks >= self.abstains_until_tick {
            if role == StateRole::Candidate {
                self.timer.election_stalled();
            }
            self.timer.restart();
            self.backers.clear();
            self.replica.campaign();
        }
    }
}
