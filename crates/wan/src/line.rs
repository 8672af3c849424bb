//! One direction of a line, and the packets of one message.

use loft_server::{Channel, PeerMessage};
use postcard::ser_flavors::Size;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// A datagram is dropped if the queue is longer than this.
const QUEUE_US: u64 = 300_000;
/// A connection fills the queue up to this, and goes on when a tenth of that has left.
const FILLED_US: u64 = 250_000;
const QUIC_PAYLOAD_BYTES: u64 = 1_380;
/// IP, UDP, QUIC's header, frame and tag, and a share of the acknowledgements.
const QUIC_OVERHEAD_BYTES: u64 = 28 + 32 + 12;
const TCP_PAYLOAD_BYTES: u64 = 1_448;
/// IP and TCP, and an acknowledgement for every other packet.
const TCP_OVERHEAD_BYTES: u64 = 52 + 26;
/// A TLS record and a WebSocket frame.
const FRAMING_BYTES: u64 = 22 + 9;
/// A loss is noticed this much later than a round trip.
const NOTICE_US: u64 = 30_000;

/// What a line is like.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Quality {
    /// With an empty queue.
    pub round_trip_us: u64,
    /// Its speed each way, if that is limited.
    pub mbit: Option<f64>,
    /// The share of its packets that are lost at random.
    pub loss_percent: f64,
}

/// What is left to send of a message.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    channel: Channel,
    left_bytes: u64,
    /// Whether it has waited behind another message on a TCP connection, and so shares its packets.
    pub(crate) is_joined: bool,
    /// When the last of its packets so far arrives.
    due_us: u64,
}

impl Transfer {
    /// A message that is about to be sent on a channel.
    pub fn new(message: &PeerMessage, channel: Channel) -> Self {
        let size = postcard::serialize_with_flavor(message, Size::default());
        Self::of_size(size.expect("a message is plain data") as u64, channel)
    }

    fn of_size(bytes: u64, channel: Channel) -> Self {
        let (channel, left_bytes) = match channel {
            Channel::Datagram if bytes > QUIC_PAYLOAD_BYTES => (Channel::Stream, bytes),
            Channel::Datagram | Channel::Stream => (channel, bytes),
            Channel::Small | Channel::Large => (channel, bytes + FRAMING_BYTES),
        };
        Self { channel, left_bytes, is_joined: false, due_us: 0 }
    }
}

/// What has come of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// All of it is on its way, and arrives at this time.
    Arrives(u64),
    /// The queue is full. Offer the rest at this time.
    Waits(u64),
    /// It was a datagram, and never arrives.
    Lost,
}

/// The state of one direction.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    busy_until_us: u64,
    /// All that has been put on the wire.
    pub carried_bytes: u64,
}

impl Line {
    /// Queues as many of a transfer's packets as there is room for.
    pub fn carry(&mut self, quality: Quality, now_us: u64, transfer: &mut Transfer) -> Progress {
        let is_datagram = transfer.channel == Channel::Datagram;
        let (payload_bytes, overhead_bytes) = match transfer.channel.is_quic() {
            true => (QUIC_PAYLOAD_BYTES, QUIC_OVERHEAD_BYTES),
            false => (TCP_PAYLOAD_BYTES, TCP_OVERHEAD_BYTES),
        };
        let mut dice = ChaCha8Rng::seed_from_u64(now_us ^ self.carried_bytes.rotate_left(32));
        self.busy_until_us = self.busy_until_us.max(now_us);
        while transfer.left_bytes > 0 {
            match self.busy_until_us - now_us {
                QUEUE_US.. if is_datagram => return Progress::Lost,
                FILLED_US.. if !is_datagram => {
                    return Progress::Waits(self.busy_until_us - FILLED_US * 9 / 10);
                }
                _ => {}
            }
            let (bytes, mut delay_us) = (transfer.left_bytes.min(payload_bytes), quality.round_trip_us / 2);
            let overhead_bytes =
                if transfer.is_joined { overhead_bytes * bytes / payload_bytes } else { overhead_bytes };
            self.put(quality, bytes + overhead_bytes);
            while dice.random_bool(quality.loss_percent / 100.0) {
                if is_datagram {
                    return Progress::Lost;
                }
                self.put(quality, bytes + overhead_bytes);
                delay_us += quality.round_trip_us + NOTICE_US;
            }
            transfer.left_bytes -= bytes;
            transfer.due_us = transfer.due_us.max(self.busy_until_us + delay_us);
        }
        Progress::Arrives(transfer.due_us)
    }

    fn put(&mut self, quality: Quality, bytes: u64) {
        self.carried_bytes += bytes;
        self.busy_until_us += quality.mbit.map_or(0, |mbit| (bytes as f64 * 8.0 / mbit).round() as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THIN: Quality = Quality { round_trip_us: 80_000, mbit: Some(1.0), loss_percent: 0.0 };

    #[test]
    fn a_large_message_takes_its_time_and_holds_others_up_by_no_more_than_the_queue() {
        let (mut line, mut large, mut now_us) =
            (Line::default(), Transfer::of_size(1_000_000, Channel::Large), 0);
        while let Progress::Waits(until_us) = line.carry(THIN, now_us, &mut large) {
            let small = line.carry(THIN, now_us, &mut Transfer::of_size(1, Channel::Datagram));
            assert!(matches!(small, Progress::Arrives(at_us) if at_us - now_us > FILLED_US), "{small:?}");
            now_us = until_us;
        }
        assert_eq!(large.due_us, line.carried_bytes * 8 + 40_000);
        assert!((1_050_000..1_100_000).contains(&line.carried_bytes), "{line:?}");
    }

    #[test]
    fn datagrams_are_lost_at_random_and_past_the_queue_and_others_are_only_late() {
        let outcomes = |quality, channel| {
            let mut line = Line::default();
            Vec::from_iter((0..1_000).map(|_| line.carry(quality, 0, &mut Transfer::of_size(53, channel))))
        };
        let lost =
            |quality, channel| outcomes(quality, channel).iter().filter(|it| **it == Progress::Lost).count();
        let lossy = Quality { mbit: None, loss_percent: 10.0, ..THIN };
        assert_eq!(lost(THIN, Channel::Datagram), 700);
        assert!((70..130).contains(&lost(lossy, Channel::Datagram)));
        assert_eq!(lost(lossy, Channel::Small), 0);
        assert!(outcomes(lossy, Channel::Stream).contains(&Progress::Arrives(150_000)));
    }
}
