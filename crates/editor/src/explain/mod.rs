//! Making constraints understandable: in words, on the canvas, and when one is turned down.

mod describe;
mod links;
mod problem;
mod survey;
mod trace;
mod why;
mod wrong;

pub use self::describe::{Described, describe, describe_relation, eq_showing};
pub use self::links::Overlay;
pub use self::problem::{Problem, Trouble};
pub use self::survey::{Survey, Tally};
pub use self::trace::{Deed, Traced};
pub use self::why::{Why, why};
pub use self::wrong::{Watched, Wrong};

/// What is being pointed out on the canvas.
#[derive(Default)]
pub struct Focus {
    /// As a bit for each slot, the shapes that a drag or a constraint moves, or would move, and how many they are.
    follows: Vec<u64>,
    moving: usize,
    /// The constraints that the pointer is on in a panel.
    pub pointed: Vec<String>,
    /// The selection's constraints, as last worked out.
    links: Option<Vec<links::Link>>,
    /// The version of the selection that they are for.
    version: u64,
}

impl Focus {
    pub fn show_moving(&mut self, slots: &[u32]) {
        self.follows = vec![0; slots.iter().max().map_or(0, |&last| last as usize / 64 + 1)];
        slots.iter().for_each(|&slot| self.follows[slot as usize / 64] |= 1 << (slot % 64));
        self.moving = slots.len();
    }

    pub fn follows(&self, slot: u32) -> bool {
        self.following(slot as usize / 64) >> (slot % 64) & 1 != 0
    }

    /// The same for the 64 slots of a chunk.
    pub fn following(&self, chunk: usize) -> u64 {
        self.follows.get(chunk).copied().unwrap_or(0)
    }

    pub fn moving(&self) -> usize {
        self.moving
    }

    /// Says that the selection's constraints, or the way they flow, may have changed.
    pub fn invalidate(&mut self) {
        self.links = None;
    }
}
