//! Everyday ways of working that cost far more than a drag, to mix with a [ship](crate::ship)'s ordinary traffic.
//!
//! Each [`Habit`] is practised on a [`Plot`] of its own beside the ship. The layout's seed draws the plot's form.

mod plot;
mod rows;
mod work;

use std::str::FromStr;

use anyhow::{Context, Error};

pub use plot::Plot;
pub use rows::Ties;

use crate::hard::{Crew, Step};
use crate::ship::Ship;

/// The percentage of a script's edits that the habits of many small edits share.
const BUSY_PERCENT: u64 = 75;

/// One way of working.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Habit {
    /// Everybody moves selections of a few dozen shapes, and now and then draws a link again.
    Selections,
    /// A long chain is locked and unlocked while three people drag it.
    Locks,
    /// Thousands of shapes are pasted in one edit, and deleted in another.
    Pastes,
    /// Somebody types a text that tens of thousands of captions read.
    Captions,
    /// People drag shapes that a tree of formulas adds up, and somebody scrubs a spacing that many links read.
    Rollup,
    /// Somebody moves thousands of selected shapes, thirty times a second.
    Moves,
    /// A script sets an attribute of thousands of the ship's shapes every two seconds.
    Updates,
    /// Three people drag one long chain from far apart, while it is cut and joined.
    Tug,
}

impl Habit {
    /// Every habit.
    pub const ALL: [Self; 8] = [
        Self::Selections,
        Self::Locks,
        Self::Pastes,
        Self::Captions,
        Self::Rollup,
        Self::Moves,
        Self::Updates,
        Self::Tug,
    ];

    /// What the command line calls it.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    fn is_busy(self) -> bool {
        matches!(self, Self::Selections | Self::Rollup)
    }
}

impl FromStr for Habit {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let found = Self::ALL.into_iter().find(|habit| habit.name() == name);
        found.with_context(|| format!("the habits are {}", Self::ALL.map(Self::name).join(", ")))
    }
}

/// The steps of second `second` of a script of `rate` edits a second.
pub(crate) fn second(
    plots: &[Plot],
    ship: &Ship,
    crew: Crew,
    rate: u64,
    second: u64,
    seed: u64,
) -> Vec<Step> {
    let busy = plots.iter().filter(|plot| plot.habit.is_busy()).count().max(1);
    let share = (rate * BUSY_PERCENT / 100) as usize / busy;
    plots.iter().flat_map(|plot| work::Work::new(plot, crew, second, seed).steps(ship, share)).collect()
}
