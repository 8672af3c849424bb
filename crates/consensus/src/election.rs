//! When to campaign. raft-rs would draw its timeouts from the thread's random generator, so its own timer
//! is set to never and this one, drawn from the seed, takes its place. Nothing here bears on safety.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) const TICK_US: u64 = 10_000;
pub(crate) const HEARTBEAT_TICKS: usize = 5;
/// A follower ignores candidates for this long after hearing its leader, and a leader that hears no majority
/// in this long steps down. It outlasts a stall of 0.3 s and a heartbeat either side.
pub(crate) const LEASE_TICKS: usize = 45;
/// Starts late enough that the other followers' leases have run out too.
const TIMEOUT_TICKS: Range<usize> = 55..75;
/// Long enough for a rival to finish both rounds of its election.
const COURTESY_TICKS: usize = 25;
const MAX_PATIENCE: usize = 4;

pub(crate) struct ElectionTimer {
    rng: ChaCha8Rng,
    timeout_ticks: usize,
    /// Multiplies the timeout after elections that did not finish, in case the network is slower than it.
    patience: usize,
    /// Waiting for a rival is allowed once a timeout: one that can send but not hear must not hold us off.
    courteous: bool,
}

impl ElectionTimer {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut timer = ElectionTimer { rng, timeout_ticks: 0, patience: 1, courteous: true };
        timer.restart();
        timer
    }

    pub fn is_due(&self, silent_ticks: usize) -> bool {
        silent_ticks >= self.timeout_ticks
    }

    pub fn restart(&mut self) {
        // Drawn as u32, so that a seed means the same on every platform.
        let ticks = self.rng.random_range(TIMEOUT_TICKS.start as u32..TIMEOUT_TICKS.end as u32);
        (self.timeout_ticks, self.courteous) = (ticks as usize * self.patience, true);
    }

    pub fn election_stalled(&mut self) {
        self.patience = (self.patience + 1).min(MAX_PATIENCE);
    }

    pub fn leader_heard(&mut self) {
        if self.patience > 1 || !self.courteous {
            self.patience = 1;
            self.restart();
        }
    }

    pub fn wait_for_rival(&mut self, silent_ticks: usize) {
        if std::mem::take(&mut self.courteous) {
            self.timeout_ticks = self.timeout_ticks.max(silent_ticks + COURTESY_TICKS);
        }
    }
}
