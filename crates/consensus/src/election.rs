//! When to campaign, and whom to listen to. raft-rs would draw its timeouts from the thread's random generator, so its own
//! timer is set to never and this one, drawn from the seed, takes its place. Nothing here bears on safety.
//!
//! Only a leader's neighbours can tell its silence from a slow line. So they stand first, and are listened to sooner.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) const TICK_US: u64 = 10_000;
pub(crate) const HEARTBEAT_TICKS: usize = 5;
/// A leader that hears no majority in this long steps down.
pub(crate) const QUORUM_TICKS: usize = 100;
/// No term begins after less silence. It outlasts a stall of 0.3 s and a heartbeat.
const STALL_TICKS: usize = 36;
/// A neighbour asks for trial votes this long before then, so that they have come.
const TRIAL_TICKS: usize = 10;
/// A follower ignores candidates for this long after hearing its leader: that one's neighbours, and others.
const NEAR_LEASE_TICKS: usize = 15;
const FAR_LEASE_TICKS: usize = 45;
/// Starts late enough that the other followers' leases have run out too.
const TIMEOUT_TICKS: Range<usize> = 55..75;
/// Long enough for a rival to finish both rounds of its election.
const COURTESY_TICKS: usize = 50;
const MAX_PATIENCE: usize = 4;
/// A disk that took longer was stuck, which says nothing of the others.
const MAX_DISK_TICKS: usize = 300;
/// A silence that the leader came back from counts for a tick less after so many.
const FORGETTING_TICKS: u64 = 50;

/// Where a server is, seen from the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Near,
    Far,
}

impl Place {
    pub fn lease_ticks(self) -> usize {
        match self {
            Place::Near => NEAR_LEASE_TICKS,
            Place::Far => FAR_LEASE_TICKS,
        }
    }
}

pub(crate) struct ElectionTimer {
    rng: ChaCha8Rng,
    timeout_ticks: usize,
    /// Multiplies the timeout after elections that did not finish, in case the network is slower than it.
    patience: usize,
    /// The silence up to which a rival is waited for. That is allowed once a timeout: one that can send but not hear
    /// must not hold us off.
    courtesy_ticks: Option<usize>,
    /// The longest silence that a leader has lately come back from, as on a loaded machine or a full line.
    lapse_ticks: usize,
    /// How long this server's last write has taken since it heard a leader, if that was longer than a stall.
    disk_ticks: usize,
}

impl ElectionTimer {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut timer = ElectionTimer {
            rng,
            timeout_ticks: 0,
            patience: 1,
            courtesy_ticks: None,
            lapse_ticks: 0,
            disk_ticks: 0,
        };
        timer.restart();
        timer
    }

    /// Every wait is longer by this, so that it outlasts twice the lapse.
    fn slack_ticks(&self) -> usize {
        (2 * self.lapse_ticks).clamp(STALL_TICKS, MAX_PATIENCE * STALL_TICKS) - STALL_TICKS
    }

    pub fn is_due(&self, place: Place, silent_ticks: usize) -> bool {
        let timeout_ticks = match place {
            Place::Near => STALL_TICKS - TRIAL_TICKS,
            Place::Far => self.timeout_ticks,
        };
        silent_ticks >= (timeout_ticks + self.slack_ticks()).max(self.courtesy_ticks.unwrap_or(0))
    }

    /// The silence after which trial votes may begin a term.
    pub fn stall_ticks(&self) -> usize {
        STALL_TICKS + self.slack_ticks()
    }

    pub fn restart(&mut self) {
        // Drawn as u32, so that a seed means the same on every platform.
        let ticks = self.rng.random_range(TIMEOUT_TICKS.start as u32..TIMEOUT_TICKS.end as u32);
        (self.timeout_ticks, self.courtesy_ticks) = (ticks as usize * self.patience, None);
    }

    pub fn election_stalled(&mut self) {
        self.patience = (self.patience + 1).min(MAX_PATIENCE);
    }

    pub fn note_lapse(&mut self, lapse_ticks: usize) {
        self.lapse_ticks = self.lapse_ticks.max(lapse_ticks);
    }

    pub fn note_disk(&mut self, ticks: usize) {
        self.disk_ticks = if ticks > STALL_TICKS { ticks.min(MAX_DISK_TICKS) } else { 0 };
    }

    /// How much of a silence in an election may be the others' disks, going by its own.
    pub fn disks_ticks(&self) -> usize {
        2 * self.disk_ticks
    }

    pub fn leader_heard(&mut self) {
        self.disk_ticks = 0;
        if self.patience > 1 || self.courtesy_ticks.is_some() {
            self.patience = 1;
            self.restart();
        }
    }

    pub fn tick(&mut self, ticks: u64) {
        self.lapse_ticks = self.lapse_ticks.saturating_sub(ticks.is_multiple_of(FORGETTING_TICKS).into());
    }

    pub fn wait_for_rival(&mut self, silent_ticks: usize) {
        self.courtesy_ticks.get_or_insert(silent_ticks + COURTESY_TICKS);
    }
}
