//! How much a link to another site has room for, beside all else that crosses it.
//!
//! Each receipt shows how long its piece waited in a queue. The window grows while pieces do not wait, and shrinks when they
//! do. So transfers fill what edits and reports leave, and hold those up by little more than [`QUEUE_US`].

use crate::context::Context;

/// The longest that pieces should wait.
const QUEUE_US: u64 = 25_000;
/// A piece takes about this long to send.
const PIECE_US: u64 = 8_000;
const MIN_PIECE_BYTES: u64 = 1 << 10;
const MIN_WINDOW_BYTES: u64 = 4 << 10;
/// What any link is taken to have room for.
pub(super) const FIRST_WINDOW_BYTES: u64 = 32 << 10;
const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// For this many round trips after it has shrunk, the window grows by one part in as many. Otherwise it doubles.
const CAREFUL_TRIPS: u64 = 8;
/// Two clocks drift apart by less than one part in this many.
const DRIFT: u64 = 2_000;

pub(super) struct Room {
    window_bytes: u64,
    /// When the next piece may go, so that a window is spread over a round trip.
    next_us: u64,
    path: Option<Path>,
    /// When a piece last had to wait for room. Only a window that is used grows.
    filled_us: u64,
    /// When the first of the receipts came that have all shown a queue.
    queued_us: Option<u64>,
    shrunk_us: Option<u64>,
}

/// The link with no queue.
#[derive(Clone, Copy)]
struct Path {
    trip_us: u64,
    /// The way there, from one end's clock to the other's.
    way_us: i128,
    measured_us: u64,
}

impl Room {
    /// A link within a site is never measured.
    pub fn towards(cx: &Context, peer: usize) -> Self {
        Self::new(match cx.config.is_far(peer) {
            false => MAX_WINDOW_BYTES,
            true if cx.is_line_full(peer) => MIN_WINDOW_BYTES,
            true => FIRST_WINDOW_BYTES,
        })
    }

    fn new(window_bytes: u64) -> Self {
        Self { window_bytes, next_us: 0, path: None, filled_us: 0, queued_us: None, shrunk_us: None }
    }

    pub fn window_bytes(&self) -> usize {
        self.window_bytes as usize
    }

    pub fn measured_us(&self) -> Option<u64> {
        self.path.map(|path| path.measured_us)
    }

    /// The largest message that need not go in pieces.
    pub fn whole_bytes(&self) -> usize {
        self.carries(QUEUE_US).max(FIRST_WINDOW_BYTES) as usize
    }

    pub fn piece_bytes(&self) -> usize {
        self.carries(PIECE_US).max(MIN_PIECE_BYTES) as usize
    }

    fn carries(&self, time_us: u64) -> u64 {
        self.window_bytes * time_us / self.path.map_or(0, |path| path.trip_us).max(4 * time_us)
    }

    /// When another piece may go, unless that waits for a receipt.
    pub fn due_us(&mut self, now_us: u64, flying_bytes: usize) -> Option<u64> {
        let due_us = ((flying_bytes as u64) < self.window_bytes).then_some(self.next_us);
        if due_us.is_none_or(|due_us| due_us > now_us) {
            self.filled_us = now_us;
        }
        due_us
    }

    pub fn sent(&mut self, now_us: u64, size_bytes: usize) {
        let takes_us = size_bytes as u64 * self.path.map_or(0, |path| path.trip_us) / self.window_bytes;
        self.next_us = self.next_us.max(now_us.saturating_sub(PIECE_US)) + takes_us;
    }

    /// Takes the receipt for a piece, which came at `came_us` by the receiver's clock. The queue is at least `known_us`: it
    /// may have stood since before the first piece.
    pub fn received(&mut self, now_us: u64, sent_us: u64, came_us: u64, size_bytes: usize, known_us: u64) {
        let (trip_us, way_us) = (now_us.saturating_sub(sent_us), i128::from(came_us) - i128::from(sent_us));
        let mut path = Path { trip_us, way_us, measured_us: now_us };
        if let Some(known) = self.path {
            let drift_us = i128::from(now_us.saturating_sub(known.measured_us) / DRIFT);
            (path.trip_us, path.way_us) = (trip_us.min(known.trip_us), way_us.min(known.way_us + drift_us));
        }
        self.path = Some(path);
        // The round trip has the queue on the way back too, and the way there has any jump of a clock.
        let queue_us = (way_us - path.way_us).min((trip_us - path.trip_us).into()) as u64;
        let queue_us = queue_us.max(known_us);
        if queue_us <= QUEUE_US {
            self.queued_us = None;
            let careful_us = CAREFUL_TRIPS * (path.trip_us + QUEUE_US);
            let is_careful = self.shrunk_us.is_some_and(|at_us| now_us < at_us + careful_us);
            if self.filled_us >= sent_us {
                self.window_bytes += size_bytes as u64 / if is_careful { CAREFUL_TRIPS } else { 1 };
            }
        } else if now_us >= *self.queued_us.get_or_insert(now_us) + QUEUE_US && Some(sent_us) > self.shrunk_us
        {
            // A busy server delays a few pieces, which then come at once. A queue lasts.
            let fitting_bytes = self.window_bytes * path.trip_us / (path.trip_us + queue_us);
            (self.window_bytes, self.shrunk_us) = (fitting_bytes.max(self.window_bytes / 3), Some(now_us));
        }
        self.window_bytes = self.window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Sends for 20 s. Returns the percentage of the line that was used, and the wait in its queue of nine pieces in ten.
    fn fill(kbit_s: u64, trip_us: u64) -> (u64, u64) {
        let (mut room, mut flying) = (Room::new(FIRST_WINDOW_BYTES), VecDeque::<(u64, u64, usize)>::new());
        let (mut free_us, mut busy_us, mut waits) = (0, 0, Vec::new());
        flying.push_back((0, trip_us / 2, 0));
        for now_us in (0..20_000_000).step_by(1_000) {
            while let Some((sent_us, came_us, bytes)) = flying.pop_front_if(|it| it.1 + trip_us / 2 <= now_us)
            {
                room.received(now_us, sent_us, came_us + 777_000_000, bytes, 0);
            }
            while room.due_us(now_us, flying.iter().map(|it| it.2).sum()).is_some_and(|it| it <= now_us) {
                let (bytes, start_us) = (room.piece_bytes(), now_us.max(free_us));
                free_us = start_us + bytes as u64 * 8_000 / kbit_s;
                busy_us += free_us - start_us;
                waits.push(start_us - now_us);
                flying.push_back((now_us, free_us + trip_us / 2, bytes));
                room.sent(now_us, bytes);
            }
        }
        waits.sort_unstable();
        (busy_us / 200_000, waits[waits.len() * 9 / 10])
    }

    #[test]
    fn pieces_fill_any_line_and_keep_its_queue_short() {
        for kbit_s in [1_000, 10_000, 100_000] {
            for trip_us in [20_000, 80_000, 300_000] {
                let (percent, wait_us) = fill(kbit_s, trip_us);
                assert!(
                    percent >= 80 && wait_us <= 3 * QUEUE_US,
                    "{kbit_s}, {trip_us}: {percent}, {wait_us}"
                );
            }
        }
    }
}
