//! What the receipts for one link's bundles say of its line: the round trip, the queue on the way out, and loss.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// The least delay of one or two such spans is taken to be that of an empty queue. Servers drain a queue of their own far
/// sooner, so a delay that lasts is a longer route, or the doing of others.
const MEMORY_US: u64 = 10_000_000;
/// Loss is counted over at least this many bundles.
const LOSS_SAMPLE: u64 = 100;
const MAX_UNANSWERED: usize = 2_048;

/// Says which bundles have come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Receipt {
    /// The highest number, and how many have come in all.
    pub number: u64,
    pub count: u64,
    /// When that one came, on the receiver's monotonic clock, and how long before this was sent.
    pub arrived_us: u64,
    pub held_us: u64,
}

/// What one receipt showed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    /// When the bundle that it names was sent.
    pub sent_us: u64,
    /// With empty queues.
    pub round_trip_us: u64,
    pub queue_us: u64,
    /// Given once for each [`LOSS_SAMPLE`].
    pub loss_percent: Option<u64>,
    /// What was on its way when the receipt came.
    pub unanswered_bytes: usize,
}

/// The least of recent values.
#[derive(Default)]
struct Least(VecDeque<(u64, i128)>);

impl Least {
    /// Notes a value, and returns how much it is above the least.
    fn excess(&mut self, now_us: u64, value: i128) -> u64 {
        let span = now_us / MEMORY_US;
        self.0.retain(|it| it.0 + 1 >= span);
        match self.0.back_mut().filter(|it| it.0 == span) {
            Some((_, least)) => *least = value.min(*least),
            None => self.0.push_back((span, value)),
        }
        self.0.iter().map(|(_, least)| value - least).max().and_then(|it| it.try_into().ok()).unwrap_or(0)
    }
}

#[derive(Default)]
pub(super) struct Gauge {
    sent: u64,
    /// The time and size of each of the last bundles, back to the last receipt.
    unanswered: VecDeque<(u64, usize)>,
    pub unanswered_bytes: usize,
    one_way: Least,
    round_trip: Least,
    /// The receipt from which loss is being counted.
    counted: Option<Receipt>,
}

impl Gauge {
    /// Notes a bundle, and returns its number.
    pub fn send(&mut self, now_us: u64, bytes: usize) -> u64 {
        self.unanswered.push_back((now_us, bytes));
        self.unanswered_bytes += bytes;
        self.forget(self.unanswered.len().saturating_sub(MAX_UNANSWERED));
        self.sent += 1;
        self.sent
    }

    /// How long a receipt has been awaited.
    pub fn awaited_us(&self, now_us: u64) -> u64 {
        self.unanswered.front().map_or(0, |&(sent_us, _)| now_us.saturating_sub(sent_us))
    }

    /// What a link loses while it is down says nothing of its line.
    pub fn note_outage(&mut self) {
        self.counted = None;
    }

    /// Returns nothing for a receipt that is no news.
    pub fn take(&mut self, now_us: u64, receipt: Receipt) -> Option<Sample> {
        let (later, unanswered_bytes) = (self.sent.checked_sub(receipt.number)?, self.unanswered_bytes);
        let sent_us = self.forget(self.unanswered.len().saturating_sub(later as usize))?;
        let round_trip_us = now_us.saturating_sub(sent_us).saturating_sub(receipt.held_us);
        let both_queues_us = self.round_trip.excess(now_us, round_trip_us.into());
        // This one goes by two clocks, of which one may have stood still.
        let queue_us = self.one_way.excess(now_us, i128::from(receipt.arrived_us) - i128::from(sent_us));
        let counted = self.counted.get_or_insert(receipt);
        let (sent, came) = (receipt.number - counted.number, receipt.count.saturating_sub(counted.count));
        let loss_percent = (sent >= LOSS_SAMPLE).then(|| {
            *counted = receipt;
            sent.saturating_sub(came) * 100 / sent
        });
        Some(Sample {
            sent_us,
            round_trip_us: round_trip_us - both_queues_us,
            queue_us: queue_us.min(both_queues_us),
            loss_percent,
            unanswered_bytes,
        })
    }

    /// Drops the oldest bundles, and returns when the last of them was sent.
    fn forget(&mut self, count: usize) -> Option<u64> {
        self.unanswered.drain(..count).fold(None, |_, (sent_us, bytes)| {
            self.unanswered_bytes -= bytes;
            Some(sent_us)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_on_the_way_out_counts_and_a_clock_that_jumps_does_not() {
        let (mut gauge, mut now_us) = (Gauge::default(), 0);
        let mut queue_us = |out_us, back_us, clock_us: u64| {
            let (number, arrived_us) = (gauge.send(now_us, 100), clock_us + now_us + out_us);
            now_us += out_us + 7 + back_us;
            gauge.take(now_us, Receipt { number, count: number, arrived_us, held_us: 7 }).unwrap().queue_us
        };
        assert_eq!(
            [queue_us(40, 40, 0), queue_us(90, 40, 0), queue_us(40, 90, 0), queue_us(40, 40, 999)],
            [0, 50, 0, 0]
        );
    }
}
