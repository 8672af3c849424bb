//! What copies and relays share about having two connections: telling which is late, and when to change them.
//!
//! Both bring the whole feed, each in its own causal order, and an item counts from whichever brings it first. The
//! second is sent it a few milliseconds later, in fewer packets. See journal/two-feeds.md.

use loft_wire::{FeedItem, HEARTBEAT_US, Position, Vector};
use rand::Rng;

use crate::wait::Phase;
use crate::{Dialer, Uplink};

/// A first connection that is this far behind the second changes places with it. Its usual gap is allowed too, up to as much.
const LATE_US: u64 = 20_000;
/// So does one that has been silent for this much longer.
const QUIETER_US: u64 = 2 * HEARTBEAT_US;
/// A second connection that is silent, behind or not yet open for this long is given up.
const SECOND_PATIENCE_US: u64 = 1_000_000;
const FIRST_PAUSE_US: u64 = 20_000;
const MAX_DOUBLINGS: u32 = 9;
/// One that lasts this long makes up for all that failed before it.
const FORGIVE_US: u64 = 5_000_000;

/// What the other connection has brought, and this one has yet to.
#[derive(Clone, Debug, Default)]
pub struct Arrears {
    owed: Vector,
    /// One of those batches, and when it came.
    probe: Option<(Position, u64)>,
}

impl Arrears {
    /// The last that it owes of each stream, and of the rulings.
    pub fn owed(&self) -> &Vector {
        &self.owed
    }

    /// Whether it has brought all that the other has.
    pub fn is_clear(&self) -> bool {
        self.owed == Vector::default()
    }

    /// How long it has been known to be behind.
    pub fn lag_us(&self, now_us: u64) -> u64 {
        self.probe.map_or(0, |(_, since_us)| now_us.saturating_sub(since_us))
    }

    /// Takes an item that this connection has brought, and says whether it is news. If so, the `other` now owes it.
    /// A patch always is, and the other connection must then end.
    pub fn sift(&mut self, now_us: u64, item: &mut FeedItem, other: Option<&mut Arrears>) -> bool {
        match *item {
            FeedItem::Batch { stream, seq, .. } => {
                let (at, is_news) = (Position { stream, seq }, seq > self.owed.get(stream));
                if !is_news {
                    self.pay(at);
                } else if let Some(other) = other {
                    other.owed.advance(stream, seq);
                    other.probe.get_or_insert((at, now_us));
                }
                is_news
            }
            FeedItem::Ruling { number, .. } => {
                let is_news = number > self.owed.rulings;
                self.pay_rulings(number);
                other.filter(|_| is_news).into_iter().for_each(|other| other.owed.rulings = number);
                is_news
            }
            FeedItem::Patch { ref mut tally, .. } => {
                // A ruling from the other may have sealed a stream, which must not be listed again.
                let (rulings, raised) = (tally.vector.rulings, std::mem::take(&mut tally.vector));
                tally.vector = raised.iter().filter(|at| at.seq > self.owed.get(at.stream)).collect();
                tally.vector.rulings = rulings;
                raised.iter().for_each(|at| self.pay(at));
                self.pay_rulings(rulings);
                true
            }
        }
    }

    /// Takes these as brought, if the other has brought them all.
    pub(crate) fn excuse(&mut self, vector: &Vector) -> bool {
        let has_all = self.owed.covers(vector);
        if has_all {
            vector.iter().for_each(|at| self.pay(at));
            self.pay_rulings(vector.rulings);
        }
        has_all
    }

    fn pay_rulings(&mut self, upto: u64) {
        if upto >= self.owed.rulings {
            self.owed.rulings = 0;
        }
    }

    fn pay(&mut self, at: Position) {
        self.owed.seal(at);
        self.probe.take_if(|(probe, _)| probe.stream == at.stream && probe.seq <= at.seq);
    }
}

impl<Own> Uplink<Own> {
    /// Whether this first connection serves so much worse than a live second that they should change places.
    pub fn is_outrun_by(&self, second: &Self, now_us: u64) -> bool {
        self.arrears.lag_us(now_us) >= LATE_US + self.naps.mean_gap_us.min(LATE_US)
            && now_us < second.heard_us + QUIETER_US
            || second.heard_us >= if second.is_busy() { self.quiet_us() } else { self.heard_us } + QUIETER_US
    }

    /// How patient to be with this first connection. If the second is no better, the trouble is likely to be at this end.
    pub fn patience(&self, second: Option<&Self>, dialer: &Dialer) -> u64 {
        let has_second = second.is_some_and(|it| it.phase == Phase::Live || it.dialled_us > self.heard_us);
        dialer.patience() << u8::from(has_second)
    }

    /// When both will have been silent for so long that the second does better to try a third node, and the node to leave.
    pub fn third_due(&self, second: Option<&Self>, dialer: &Dialer) -> Option<(u64, usize)> {
        let second = second.filter(|it| it.phase == Phase::Live && dialer.has_third())?;
        Some((self.quiet_us().max(second.quiet_us()) + QUIETER_US * dialer.patience(), second.node))
    }

    /// Whether this second connection is to be given up.
    pub fn is_hopeless(&self, now_us: u64, dialer: &Dialer) -> bool {
        let since_us = if self.phase == Phase::Live { self.quiet_us() } else { self.idle_us() };
        now_us.saturating_sub(since_us).max(self.arrears.lag_us(now_us))
            > SECOND_PATIENCE_US * dialer.patience()
    }

    /// Whether this second connection could be the first now.
    pub fn can_take_over(&self, now_us: u64, silence_us: u64) -> bool {
        self.phase == Phase::Live && now_us < self.quiet_us() + silence_us
    }
}

/// When to open a second connection, and where not.
#[derive(Clone, Debug, Default)]
pub struct Redial {
    /// None is opened before this.
    pub at_us: u64,
    /// The node of the last one.
    pub avoid: Option<usize>,
    failures: u32,
}

impl Redial {
    /// At once, and not to this node.
    pub fn avoiding(node: usize) -> Self {
        Self { avoid: Some(node), ..Self::default() }
    }

    /// One to `node`, which was dialled at `dialled_us`, has failed.
    pub fn fail(&mut self, now_us: u64, node: usize, dialled_us: u64, random: &mut impl Rng) {
        if now_us >= dialled_us + FORGIVE_US {
            self.failures = 0;
        }
        let pause_us = FIRST_PAUSE_US << self.failures;
        (self.at_us, self.avoid) = (now_us + random.random_range(pause_us / 2..=pause_us), Some(node));
        self.failures = (self.failures + 1).min(MAX_DOUBLINGS);
    }
}
