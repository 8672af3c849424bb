//! Evening out a site's copies after a server or a relay has been away.
//!
//! A node with clearly more copies than another asks one to move now and then. It slows down for as long as
//! that brings the other nothing, since the copies may be unable to reach it.

/// How many more copies than a peer a node puts up with.
const MARGIN: usize = 8;
/// A relay counts as this many copies, so that a server puts up with one more relay than a peer, and not two.
pub(super) const RELAY_WEIGHT: usize = MARGIN / 2 + 1;
const INTERVAL_US: u64 = 250_000;
const MAX_DOUBLINGS: u32 = 10;

/// When to send a copy away.
#[derive(Default)]
pub struct Spread {
    last_us: u64,
    /// The fewest copies that any peer had then.
    least: usize,
    doublings: u32,
}

impl Spread {
    /// Whether to send one away now, given the `least` that any peer has.
    pub fn should_shed(&mut self, now_us: u64, copies: usize, least: Option<usize>) -> bool {
        let Some(least) = least.filter(|least| copies.saturating_sub(*least) > MARGIN) else {
            self.doublings = 0;
            return false;
        };
        if least != self.least {
            self.doublings = 0;
        }
        let is_due = now_us.saturating_sub(self.last_us) >= INTERVAL_US << self.doublings;
        if is_due {
            *self = Self { last_us: now_us, least, doublings: (self.doublings + 1).min(MAX_DOUBLINGS) };
        }
        is_due
    }
}
