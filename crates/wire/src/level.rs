//! Levels, by which two releases work in one cluster.
//!
//! - A level only adds: a new message, op or stored form, with a new tag. So a program reads all that the one before
//!   it writes, and that one fails on whatever it would get wrong.
//! - Nothing of a level is sent, stored or ruled until the cluster has been raised to it.

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::WireError;

/// For tests of upgrades, this gives a program another level than the newest.
const VARIABLE: &str = "LOFT_LEVEL";

/// A set of messages, rules and stored forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u32);

impl Level {
    /// This release's.
    pub const NEWEST: Self = Self(8);
    /// The first at which a relay is told that its server's time may be behind.
    pub const TIME_IN_DOUBT: Self = Self(8);
    /// The first at which a server asks for several volumes of the past at once.
    pub const SEVERAL_VOLUMES: Self = Self(8);
    /// The first at which a cut settles an undo as it does any other edit.
    pub const PLAIN_UNDOS: Self = Self(8);
    /// The first at which formulas and checks have `hypot`.
    pub const ROOTS: Self = Self(8);
    /// The first at which a [print](crate::print) covers all of a large edit.
    pub const WHOLE_PRINTS: Self = Self(7);
    /// The first at which the register knows a publication by its branch's mark, and not by the name alone.
    pub const BRANCH_MARKS: Self = Self(7);
    /// The first at which every node reads a released part's query with all its digits, and turns fittings by their seats.
    pub const EXACT_PARTS: Self = Self(7);
    /// The first at which no node defines a slope that may change its length unasked.
    pub const STEADY_SLOPES: Self = Self(7);
    /// The first at which servers take [deposits](crate::Dialled::Depositing).
    pub const DEPOSITS: Self = Self(7);
    /// The first at which the ties of a large import are out of force until it shows, and the arbiter rejects one that is
    /// withdrawn or whose ids are taken.
    pub const DORMANT_TIES: Self = Self(7);
    /// The first at which a layout that starts from a release gets only what that shows.
    pub const BARE_SISTERS: Self = Self(7);
    /// The first at which an edit says which of its removals fall with its definitions, and a shift has a checksum of 64 bits.
    pub const FULL_EDITS: Self = Self(7);
    /// The first at which a freeze lets go of an input whose tie is gone.
    pub const LOOSENING: Self = Self(7);
    /// The first at which a cut keeps what its edits replaced, however many they are, and follows lost work onto returned shapes.
    pub const WHOLE_CUTS: Self = Self(7);
    /// The first at which a server that lacks its past says which rulings the voters need not keep for it.
    pub const SPARED_RULINGS: Self = Self(7);
    /// Programs before this one speak only their own.
    const FIRST: Self = Self(5);

    /// This program's. It leads the first frame of every connection.
    pub fn own() -> Self {
        static OWN: LazyLock<Level> = LazyLock::new(|| {
            std::env::var(VARIABLE)
                .map_or(Level::NEWEST, |it| Level(it.parse().expect("LOFT_LEVEL is a number")))
        });
        *OWN
    }

    /// The lowest that a program of this level speaks.
    pub fn lowest_spoken(self) -> Self {
        if self > Self::FIRST { Self(self.0 - 1) } else { self }
    }

    /// Whether a program of this level can be a node of a cluster at that one.
    pub fn speaks(self, cluster: Self) -> bool {
        (self.lowest_spoken()..=self).contains(&cluster)
    }

    /// What follows the sender's level in a first frame, if that program and this one speak a level in common.
    pub fn strip_from(frame: &[u8]) -> Result<&[u8], WireError> {
        let (theirs, body): (Self, _) =
            postcard::take_from_bytes(frame).map_err(|error| WireError::Malformed(error.to_string()))?;
        let has_common = Self::own().speaks(theirs) || theirs.speaks(Self::own());
        if has_common { Ok(body) } else { Err(WireError::Level(theirs)) }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_speaks_its_own_level_and_the_one_before_if_that_had_levels() {
        let spoken = |own| Vec::from_iter((0..10).filter(|&cluster| Level(own).speaks(Level(cluster))));
        assert_eq!([4, 5, 6, 7].map(spoken), [vec![4], vec![5], vec![5, 6], vec![6, 7]]);
    }

    #[test]
    fn a_hello_is_taken_from_the_releases_next_to_this_one() {
        let own = Level::NEWEST.0 as u8;
        let taken = (0..20).filter(|&level| Level::strip_from(&[level]).is_ok());
        assert_eq!(Vec::from_iter(taken), [own - 1, own, own + 1]);
    }
}
