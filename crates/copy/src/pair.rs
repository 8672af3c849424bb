//! What copies and relays share about having two connections: telling which is late, and when to change them.
//!
//! Both bring the whole feed, each in its own causal order, and an item counts from whichever brings it first. The
//! second is sent it a few milliseconds later, in fewer packets. See journal/two-feeds.md.

use loft_wire::{FeedItem, HEARTBEAT_US, Position, Vector};
use rand::Rng;

/// A first connection that is this far behind the second changes places with it.
const LATE_US: u64 = 20_000;
/// So does one that has been silent for this much longer.
const QUIETER_US: u64 = 2 * HEARTBEAT_US;
/// A second connection that is silent, behind or not yet open for this long is given up.
pub const SECOND_PATIENCE_US: u64 = 1_000_000;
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
                if number >= self.owed.rulings {
                    self.owed.rulings = 0;
                }
                other.filter(|_| is_news).into_iter().for_each(|other| other.owed.rulings = number);
                is_news
            }
            FeedItem::Patch { ref mut tally, .. } => {
                // A ruling from the other may have sealed a stream, which must not be listed again.
                let (rulings, raised) = (tally.vector.rulings, std::mem::take(&mut tally.vector));
                tally.vector = raised.iter().filter(|at| at.seq > self.owed.get(at.stream)).collect();
                tally.vector.rulings = rulings;
                raised.iter().for_each(|at| self.pay(at));
                if rulings >= self.owed.rulings {
                    self.owed.rulings = 0;
                }
                true
            }
        }
    }

    fn pay(&mut self, at: Position) {
        self.owed.seal(at);
        self.probe.take_if(|(probe, _)| probe.stream == at.stream && probe.seq <= at.seq);
    }
}

/// Whether a first connection serves so much worse than a live second that they should change places.
pub fn is_outrun(now_us: u64, first: &Arrears, first_heard_us: u64, second_heard_us: u64) -> bool {
    first.lag_us(now_us) >= LATE_US && now_us < second_heard_us + QUIETER_US
        || second_heard_us >= first_heard_us + QUIETER_US
}

/// When two connections have both been silent for so long that the second does better to try a third node.
pub fn both_silent_us(first_heard_us: u64, second_heard_us: u64, patience: u64) -> u64 {
    first_heard_us.max(second_heard_us) + QUIETER_US * patience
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
