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
    pub const NEWEST: Self = Self(9);
    /// The first at which a release's spools go by ids and not by age, and a part's file has its context.
    pub const CONTEXTS: Self = Self(9);
    /// The first at which a server whose settled layout is torn asks for a cut past every definition and removal.
    pub const FULL_CUTS: Self = Self(9);
    /// The first at which most of a closed site's servers can vouch for the rest.
    pub const CLOSED_SETS: Self = Self(9);
    /// The first at which a cut counts what solving texts costs, as it divides a keep among overdue gestures.
    pub const COSTLY_TEXTS: Self = Self(9);
    /// The first at which a cut gives the rows that shorter cuts would for removals and winners, and tells restores from other writes.
    pub const ROWS_IN_TURN: Self = Self(9);
    /// The first at which a freeze keeps how its pipes are cut.
    pub const KEPT_CUTS: Self = Self(9);
    /// The first at which a cut notes in the settled layout what its belated edits leave in doubt.
    pub const BELATED_PROBLEMS: Self = Self(9);
    /// The first at which a copy is told that nobody can vouch for its server's disk. Its program must have that level too.
    pub const UNVOUCHED: Self = Self(9);
    /// The first at which a layout's founders take one founder's seed, and registers that have split are repaired.
    pub const ONE_SEED: Self = Self(9);
    /// The first at which an edit says which large edits its author had, so that it can pass the others.
    pub const SLICES: Self = Self(9);
    /// The first at which ledgers note the edits that are much earlier than their batches, and a cut reads those first.
    pub const STRAGGLERS: Self = Self(8);
    /// The first at which an edit says how many rulings its author had.
    pub const RULINGS_HAD: Self = Self(8);
    /// The first at which a cut settles an undo as it does any other edit.
    /// Such a cut also knows which writers are one person, and applies only the shapes of a twin's edit that has to move.
    pub const PLAIN_UNDOS: Self = Self(8);
    /// The first at which a cut keeps the past that edits on their way need, and so may pass them for a `sync`.
    pub const HURRIED_CUTS: Self = Self(8);
    /// The first at which a browser stores a token of its own, which a sign-out can end.
    pub const BROWSER_TOKENS: Self = Self(8);
    /// The first at which a server packs the log and the volumes that settlement holds up.
    pub const PACKED_FILES: Self = Self(8);
    /// The first at which a ledger merges a connection's deposits, and packs their edits.
    pub const MERGED_DEPOSITS: Self = Self(8);
    /// The first at which only the server that leads a release lists its problems.
    pub const UNSEARCHED_POINTS: Self = Self(9);
    /// The first at which a sign-in that came with no refresh token has a grant.
    pub const GRANTS_FOR_ALL: Self = Self(9);
    /// The first at which word of a sign-in is no slip.
    pub const SEALED_WORD: Self = Self(9);
    /// The first at which a copy is told whether its user only views. That goes by its program, since it concerns only its connection.
    pub const VIEWING: Self = Self(9);
    /// The first at which a cut keeps what its edits replaced, however many they are. Stored cuts can be older.
    pub const WHOLE_CUTS: Self = Self(7);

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
        Self(self.0.saturating_sub(1))
    }

    /// Whether a program of this level can be a node of a cluster at that one.
    pub fn speaks(self, cluster: Self) -> bool {
        (self.lowest_spoken()..=self).contains(&cluster)
    }

    /// The sender's level in a first frame and what follows it, if that program and this one speak a level in common.
    pub fn split_from(frame: &[u8]) -> Result<(Self, &[u8]), WireError> {
        let (theirs, body): (Self, _) =
            postcard::take_from_bytes(frame).map_err(|error| WireError::Malformed(error.to_string()))?;
        let has_common = Self::own().speaks(theirs) || theirs.speaks(Self::own());
        if has_common { Ok((theirs, body)) } else { Err(WireError::Level(theirs)) }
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
    fn a_program_speaks_its_own_level_and_the_one_before() {
        let spoken = |own| Vec::from_iter((0..10).filter(|&cluster| Level(own).speaks(Level(cluster))));
        assert_eq!([8, 9].map(spoken), [vec![7, 8], vec![8, 9]]);
    }

    #[test]
    fn a_hello_is_taken_from_the_releases_next_to_this_one() {
        let own = Level::NEWEST.0 as u8;
        let taken = (0..20).filter(|&level| Level::split_from(&[level]).is_ok());
        assert_eq!(Vec::from_iter(taken), [own - 1, own, own + 1]);
    }
}
