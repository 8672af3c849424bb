//! How long a copy waits for its node, and a relay for its server.

use loft_wire::LACKS_EDITS;

/// How long a live node may take to make a snapshot, or to start on what is lacking.
pub const CATCH_UP_US: u64 = 30_000_000;
/// Time to save is allowed at the rate of a slow link: a megabyte a second.
const SAVE_US_PER_BYTE: u64 = 1;
/// Leaving a node means sending again all that is in flight, so the more that is, the longer it may be silent.
const SILENCE_US_PER_MIB: u64 = 10_000;

/// How far a connection has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The hello has no answer yet.
    Greeting,
    /// The node is sending what was lacking.
    CatchingUp,
    /// The feed is up to date.
    Live,
}

/// The state of one connection, as far as its time limits go.
pub struct Wait {
    /// How far it has come.
    pub phase: Phase,
    /// When the node was last heard.
    pub heard_us: u64,
    /// When it last got on with what is awaited.
    pub progress_us: u64,
    /// The size of the edits that it has yet to save.
    pub unsaved_bytes: usize,
    /// How many times slower than usual their link may be: see [`Dialer::slowness`](crate::Dialer::slowness).
    pub slowness: u64,
}

/// How much longer than usual it may take to save this much.
pub fn time_to_save_us(unsaved_bytes: usize) -> u64 {
    unsaved_bytes as u64 * SAVE_US_PER_BYTE
}

impl Wait {
    /// When to give up on the node, and what it will then have failed to do. `patience` multiplies both limits.
    pub fn deadline(&self, silence_us: u64, stall_us: u64, patience: u64) -> (u64, &'static str) {
        let silence_us = silence_us + (self.unsaved_bytes >> 20) as u64 * SILENCE_US_PER_MIB;
        // Only a whole frame is heard, and on a slow link that alone can take long.
        let waits = if self.phase == Phase::CatchingUp { patience.max(self.slowness) } else { patience };
        let silence = (self.heard_us + silence_us * waits, "the server has gone silent");
        let (limit_us, cause) = match self.phase {
            Phase::Greeting => (stall_us * patience, LACKS_EDITS),
            Phase::CatchingUp => (CATCH_UP_US, "the server is not sending the layout"),
            Phase::Live if self.unsaved_bytes == 0 => return silence,
            Phase::Live => (
                stall_us * patience + time_to_save_us(self.unsaved_bytes) * patience.max(self.slowness),
                "the server is not saving edits",
            ),
        };
        std::cmp::min_by_key(silence, (self.progress_us + limit_us, cause), |&(deadline_us, _)| deadline_us)
    }
}
