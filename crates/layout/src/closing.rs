//! How an edit [closes](crate::Op::Close) an entry in the record of lost work.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Id, Priority, identity_in};

/// What tells entries apart. A provisional entry has the key that its final one will have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    /// The priority of a lost write, or the identity of a lost or rejected constraint or check.
    Work(Priority),
    /// The identity of a shape, constraint or check that has lost its id, or of anything that was ousted from it.
    Name(Id),
}

impl Key {
    /// The priority of the loser's op.
    pub fn priority(self) -> Priority {
        let (Self::Work(priority) | Self::Name(priority)) = self;
        priority
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Work(id) => write!(f, "work~{id:?}"),
            Self::Name(id) => write!(f, "name~{id:?}"),
        }
    }
}

/// A text that no [`Key`] is written as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not the key of an entry")]
pub struct NotAKey;

impl FromStr for Key {
    type Err = NotAKey;

    fn from_str(text: &str) -> Result<Self, NotAKey> {
        let id = identity_in(text).ok_or(NotAKey)?;
        [Self::Work(id), Self::Name(id)].into_iter().find(|key| key.to_string() == text).ok_or(NotAKey)
    }
}

/// How a person closes an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Closing {
    /// The loser has dismissed it. It stays open for the winner.
    DismissedByLoser,
    /// The winner has dismissed it. It stays open for the loser.
    DismissedByWinner,
    /// Either of them has brought the work back, which closes it for both.
    Restored,
}

impl Closing {
    /// Every way.
    pub const ALL: [Self; 3] = [Self::DismissedByLoser, Self::DismissedByWinner, Self::Restored];

    /// The word used for it in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::DismissedByLoser => "loser",
            Self::DismissedByWinner => "winner",
            Self::Restored => "restored",
        }
    }
}

/// Whether some ops bring back the work of an entry.
pub fn restores_work(ops: &[crate::Op]) -> bool {
    ops.iter().rev().any(|op| matches!(op, crate::Op::Close { closing: Closing::Restored, .. }))
}
