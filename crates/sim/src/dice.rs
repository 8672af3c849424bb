//! The only source of randomness in a run. The same seed gives the same draws on every platform.
//!
//! Each [`Topic`] has dice of its own, so a packet more moves no fault, and changes nobody's next act.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// What a draw is for. Numbers are those of servers, relays or copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// What is decided before the storm.
    Plan,
    /// The delays and losses between two servers.
    Link(usize, usize),
    /// The same for copies and relays.
    Connections,
    /// The shape and quality of the lines between sites.
    Lines,
    /// How long a server's work takes.
    Machine(usize),
    /// When and how a server starts again.
    Restarts(usize),
    /// The stops that follow from what a server did: an ambush, or a disk's error.
    Mishaps(usize),
    Relay(usize),
    RelayFaults(usize),
    /// How long a copy's work takes.
    Desk(usize),
    /// When people act, and who.
    Acts,
    /// A copy's settings, and what its user asks for.
    Person(usize),
    Faults,
    Forker,
    Lulls,
    Imports,
    Releases,
    Absences,
    Level,
    Administrator,
    /// What befalls the servers that a change adds or removes.
    Newcomers,
    /// Which trials follow the storm.
    Ending,
    Waits,
}

/// All the dice of one run.
pub struct Cup {
    seed: u64,
    /// With how many turns the topic has had.
    dice: BTreeMap<Topic, (u64, Dice)>,
}

impl Cup {
    pub fn new(seed: u64) -> Self {
        Self { seed, dice: BTreeMap::new() }
    }

    pub fn of(&mut self, topic: Topic) -> &mut Dice {
        &mut self.dice.entry(topic).or_insert_with(|| (0, Dice::keyed(self.seed, topic, 0))).1
    }

    /// Begins a topic's next turn, whose draws do not depend on how many the earlier turns took.
    pub fn turn(&mut self, topic: Topic) {
        let turn = self.dice.get(&topic).map_or(0, |(turn, _)| *turn) + 1;
        self.dice.insert(topic, (turn, Dice::keyed(self.seed, topic, turn)));
    }
}

/// A seeded generator, with the draws that the simulator uses.
#[derive(Clone)]
pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Keyed by the topic's name, so that a new topic moves no other.
    fn keyed(seed: u64, topic: Topic, turn: u64) -> Self {
        let key = [&seed.to_le_bytes(), &turn.to_le_bytes(), format!("{topic:?}").as_bytes()].concat();
        Self(ChaCha8Rng::from_seed(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0))))
    }

    /// An independent generator, so that extra draws in one part of a run leave the others as they were.
    pub fn fork(&mut self) -> Self {
        Self::new(self.bits())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// A number in `-limit..=limit`.
    pub fn signed(&mut self, limit: i64) -> i64 {
        self.0.random_range(-limit..=limit)
    }

    /// An index into something of length `len`, which must not be 0.
    pub fn index(&mut self, len: usize) -> usize {
        self.0.random_range(0..len)
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_ratio(chance, 100)
    }

    /// A number in `range` whose order of magnitude is uniform, so short and long spans are both common.
    pub fn scale(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let floor = 1 << self.within(low.max(1).ilog2().into()..=high.ilog2().into());
        self.within(low.max(floor)..=high.min(2 * floor - 1))
    }

    pub fn choose<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.choose(&mut self.0)
    }

    /// One of `items`, which must not be empty.
    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.index(items.len())]
    }
}
