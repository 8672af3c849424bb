//! How much a QUIC link may have in flight.
//!
//! The usual rules halve the window at every loss, so at 1% loss over 80 ms they carry less than the edits need. This
//! one takes a little loss for noise. When more than a tenth of a round's bytes are lost, the path is full, and the
//! window falls to less than what got through.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

const LEAST_BYTES: u64 = 8 << 10;
const FIRST_BYTES: u64 = 256 << 10;
const MOST_BYTES: u64 = 2 << 20;
/// Fewer losses than this in a round say nothing, however few its packets.
const LEAST_LOSSES: u64 = 3;

pub(crate) struct Windows;

impl ControllerFactory for Windows {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(Window::new(now, mtu))
    }
}

/// A round lasts until a packet that was sent in it is acknowledged or lost.
#[derive(Clone)]
struct Window {
    bytes: u64,
    mtu_bytes: u64,
    round_began: Instant,
    delivered_bytes: u64,
    lost_bytes: u64,
    losses: u64,
}

impl Window {
    fn new(now: Instant, mtu: u16) -> Self {
        Self {
            bytes: FIRST_BYTES,
            mtu_bytes: mtu.into(),
            round_began: now,
            delivered_bytes: 0,
            lost_bytes: 0,
            losses: 0,
        }
    }

    fn note(&mut self, now: Instant, sent: Instant, delivered_bytes: u64, lost_bytes: u64) {
        self.delivered_bytes += delivered_bytes;
        self.lost_bytes += lost_bytes;
        self.losses += lost_bytes.div_ceil(self.mtu_bytes);
        if sent < self.round_began {
            return;
        }
        let is_full = self.losses >= LEAST_LOSSES && self.lost_bytes * 9 > self.delivered_bytes;
        let bytes = if is_full { self.delivered_bytes.min(self.bytes) * 7 / 10 } else { self.bytes * 9 / 8 };
        *self = Self { bytes: bytes.clamp(LEAST_BYTES, MOST_BYTES), ..Self::new(now, self.mtu_bytes as u16) };
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.note(now, sent, bytes, 0);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        self.note(now, sent, 0, lost_bytes);
        if is_persistent {
            self.bytes = LEAST_BYTES;
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu_bytes = mtu.into();
    }

    fn window(&self) -> u64 {
        self.bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The window after each of 100 rounds, on a path that carries so many of the bytes offered.
    fn windows(carried: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut now = Instant::now();
        let mut window = Window::new(now, 1_200);
        let round = |_| {
            let (sent, offered) = (now, window.bytes);
            now += Duration::from_millis(80);
            window.note(now, sent, carried(offered), offered - carried(offered));
            window.bytes
        };
        (0..100).map(round).collect()
    }

    #[test]
    fn a_little_loss_is_ignored_and_a_full_path_is_not_overrun() {
        assert!(windows(|offered| offered * 98 / 100).is_sorted());
        let settled = &windows(|offered| offered.min(100_000))[10..];
        assert!(settled.iter().all(|bytes| (70_000..=125_000).contains(bytes)), "{settled:?}");
        assert!(settled.iter().sum::<u64>() / 90 < 100_000);
    }
}
