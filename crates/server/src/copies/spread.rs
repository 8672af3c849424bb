//! Evening out a site's copies after a server has been away.
//!
//! A server with clearly more copies than another sends one away now and then. It slows down for as long as
//! that brings the other nothing, since the copies may be unable to reach it.

use crate::context::Context;

/// How many more copies than a peer a server puts up with.
const MARGIN: usize = 8;
const INTERVAL_US: u64 = 250_000;
const MAX_DOUBLINGS: u32 = 10;

#[derive(Default)]
pub(super) struct Spread {
    last_us: u64,
    /// The fewest copies that any peer had then.
    least: usize,
    doublings: u32,
}

impl Spread {
    pub fn should_shed(&mut self, cx: &Context, copies: usize) -> bool {
        let near = cx.reachable().filter(|&peer| cx.config.is_near(peer) && cx.peers[peer].is_member());
        let least = near.map(|peer| cx.peers[peer].copies).min();
        let Some(least) = least.filter(|least| copies.saturating_sub(*least) > MARGIN) else {
            self.doublings = 0;
            return false;
        };
        if least != self.least {
            self.doublings = 0;
        }
        let is_due = cx.since(self.last_us) >= INTERVAL_US << self.doublings;
        if is_due {
            *self = Self { last_us: cx.now_us(), least, doublings: (self.doublings + 1).min(MAX_DOUBLINGS) };
        }
        is_due
    }
}
