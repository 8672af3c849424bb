//! Letting the second connection doze while the first is fed so steadily that a silence says at once that it is in trouble.
//!
//! The second is then sent no edits. With each heartbeat it is told what it would have been sent, and the first must have
//! brought that. If it has not, or falls silent, the second is woken, and goes on from where the first last had it all.
//! See journal/feeds-that-listen.md.

use loft_wire::{Nap, ToServer, Vector};

use crate::Uplink;

/// A second that is awake trails by two of the first's gaps, and by this at least. One that dozes is woken after as long.
const MIN_SILENCE_US: u64 = 4_000;
/// Frames that are closer than this came in one write.
const ONE_WRITE_US: u64 = 200;
/// Each gap moves their mean by one part in so many.
const SMOOTHING: u64 = 16;
/// A shorter nap has cost more than it saved, so the next needs twice as long a steady feed.
const WORTHWHILE_US: u64 = 1_000_000;
const MAX_DOUBLINGS: u32 = 5;

/// When a second connection may doze.
#[derive(Clone, Copy, Debug)]
pub struct Dozing {
    /// The first must have been fed steadily for this long.
    pub steady_us: u64,
    /// And so often that a silence of this long is unusual.
    pub silence_us: u64,
}

impl Default for Dozing {
    fn default() -> Self {
        Self { steady_us: 200_000, silence_us: 16_000 }
    }
}

/// What a connection knows of its own feed, as a first and as a second.
#[derive(Clone, Debug, Default)]
pub(crate) struct Naps {
    fed_us: u64,
    pub(crate) mean_gap_us: u64,
    /// When it was last silent, or woken.
    troubled_us: u64,
    /// A node that probes also lets a connection doze.
    pub(crate) is_allowed: bool,
    count: u64,
    /// When the present one began, and how many sendings the first has made up for.
    current: Option<(u64, u64)>,
    doublings: u32,
}

impl Naps {
    pub(crate) fn note_feed(&mut self, now_us: u64) {
        let gap_us = now_us.saturating_sub(std::mem::replace(&mut self.fed_us, now_us));
        if gap_us > self.silence_us() {
            self.troubled_us = now_us;
        }
        if gap_us >= ONE_WRITE_US {
            self.mean_gap_us =
                (self.mean_gap_us * (SMOOTHING - 1) + gap_us.min(2 * self.silence_us())) / SMOOTHING;
        }
    }

    fn silence_us(&self) -> u64 {
        MIN_SILENCE_US.max(2 * self.mean_gap_us)
    }
}

/// These are for a second connection that is live. Each returns what to send on it.
impl<Own> Uplink<Own> {
    /// When it is to be woken, unless the first is fed by then.
    pub fn waking_us(&self, first: &Self) -> Option<u64> {
        self.naps.current.map(|_| first.naps.fed_us + first.naps.silence_us())
    }

    /// Has it doze or wake, as the first's feed calls for.
    pub fn tend_nap(&mut self, first: &Self, now_us: u64, dozing: Dozing) -> Option<ToServer> {
        let (naps, grace_us) = (&mut self.naps, first.naps.silence_us());
        if now_us >= first.naps.fed_us + grace_us || grace_us > dozing.silence_us {
            return self.wake(now_us);
        }
        let steady_us = now_us.saturating_sub(naps.troubled_us.max(first.naps.troubled_us));
        let is_steady =
            steady_us >= dozing.steady_us << naps.doublings && first.arrears.lag_us(now_us) < grace_us;
        (naps.is_allowed && is_steady && naps.current.is_none()).then(|| {
            (naps.count, naps.current) = (naps.count + 1, Some((now_us, 0)));
            ToServer::Doze(Nap { number: naps.count, grace_us })
        })
    }

    /// Takes a [`Withheld`](loft_wire::ToCopy::Withheld). Call it once the first's feed has been sifted.
    pub fn hear_withheld(
        &mut self,
        now_us: u64,
        nap: u64,
        vector: &Vector,
        sendings: u64,
    ) -> Option<ToServer> {
        let (_, passed) = self.naps.current.as_mut().filter(|_| nap == self.naps.count)?;
        if !self.arrears.excuse(vector) {
            return self.wake(now_us);
        }
        *passed = sendings;
        None
    }

    /// Ends its nap, if it has one. It cannot be the first before that.
    pub fn wake(&mut self, now_us: u64) -> Option<ToServer> {
        let naps = &mut self.naps;
        let (since_us, passed) = naps.current.take()?;
        naps.doublings =
            if now_us < since_us + WORTHWHILE_US { (naps.doublings + 1).min(MAX_DOUBLINGS) } else { 0 };
        naps.troubled_us = now_us;
        Some(ToServer::Wake { passed })
    }
}

#[cfg(test)]
mod tests {
    use loft_wire::{FeedItem, StreamId, ToCopy};

    use super::*;
    use crate::Link;

    const STREAM: StreamId = StreamId { server: 0, run: 1 };

    struct Pair {
        first: Uplink<()>,
        second: Uplink<()>,
        now_us: u64,
        seq: u64,
    }

    impl Pair {
        fn new(is_probed: bool) -> Self {
            let [first, mut second] = [0, 1].map(|node| Uplink::new(Link(0), node, 0, 0, ()));
            if is_probed {
                second.hear(0, &loft_wire::encode(&ToCopy::Probe)[0]).unwrap();
            }
            Self { first, second, now_us: 0, seq: 0 }
        }

        /// The first brings a batch after each gap. Returns what is said on the second.
        fn feed(&mut self, gap_us: u64, count: u64) -> Vec<ToServer> {
            let mut said = Vec::new();
            for _ in 0..count {
                (self.now_us, self.seq) = (self.now_us + gap_us, self.seq + 1);
                let waking_us = self.second.waking_us(&self.first).filter(|&it| it < self.now_us);
                said.extend(
                    waking_us.and_then(|it| self.second.tend_nap(&self.first, it, Dozing::default())),
                );
                self.first.naps.note_feed(self.now_us);
                let mut item = FeedItem::Batch { stream: STREAM, seq: self.seq, edits: Vec::new() };
                self.first.arrears.sift(self.now_us, &mut item, Some(&mut self.second.arrears));
                said.extend(self.second.tend_nap(&self.first, self.now_us, Dozing::default()));
            }
            said
        }

        fn withhold(&mut self, nap: u64, seq: u64, sendings: u64) -> Option<ToServer> {
            let mut vector = Vector::default();
            vector.advance(STREAM, seq);
            self.second.hear_withheld(self.now_us, nap, &vector, sendings)
        }
    }

    const DOZE: ToServer = ToServer::Doze(Nap { number: 1, grace_us: MIN_SILENCE_US });

    #[test]
    fn it_dozes_only_beside_a_steady_feed_and_at_a_node_that_has_probed() {
        assert_eq!(Pair::new(true).feed(1_000, 300), [DOZE]);
        assert_eq!(Pair::new(true).feed(30_000, 300), []);
        assert_eq!(Pair::new(false).feed(1_000, 300), []);
    }

    #[test]
    fn a_silence_wakes_it_after_what_was_made_good_and_the_next_nap_comes_later() {
        let mut pair = Pair::new(true);
        pair.feed(1_000, 300);
        assert_eq!(pair.withhold(1, 300, 90), None);
        assert!(pair.second.arrears.is_clear());
        assert_eq!(pair.feed(5_000, 1), [ToServer::Wake { passed: 90 }]);
        assert_eq!(pair.feed(1_000, 390), []);
        assert_eq!(pair.feed(1_000, 20).len(), 1);
        assert_eq!(pair.withhold(1, 9_999, 95), None, "that is of the last nap");
    }

    #[test]
    fn so_does_word_of_what_the_first_has_not_brought() {
        let mut pair = Pair::new(true);
        pair.feed(1_000, 300);
        assert_eq!(pair.withhold(1, 290, 80), None);
        assert_eq!(pair.withhold(1, 301, 91), Some(ToServer::Wake { passed: 80 }));
    }
}
