//! Why a definition was rejected, in a bounded size.

use serde::{Deserialize, Serialize};

use crate::{Id, Reason};

/// A rejection or refusal names at most this many of the constraints responsible, and counts the rest.
pub const MAX_NAMED: usize = 64;
/// How long a rejection is kept for an author who has not heard of it.
pub const REJECTIONS_KEPT_US: u64 = KEPT_DAYS * 24 * 3600 * 1_000_000;
const KEPT_DAYS: u64 = 30;
const NAMED_IN_MESSAGE: usize = 8;

/// A definition's final rejection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Rejection {
    /// Which definition.
    pub id: Id,
    /// The id that its author gave it.
    pub constraint: String,
    /// `Cycle`, `Conflict` or `Missing`. It is `Unknown` only in one that is [forgotten](Self::forgotten).
    pub reason: Reason,
    /// The newest of the active constraints responsible, oldest first.
    pub with: Vec<String>,
    /// How many others are responsible too.
    pub more: usize,
}

impl Rejection {
    pub(crate) fn blameless(id: Id, constraint: String, reason: Reason) -> Self {
        Self { id, constraint, reason, with: Vec::new(), more: 0 }
    }

    /// What to tell the author of a definition that is [`Gone`](crate::Standing::Gone).
    pub fn forgotten(id: Id, constraint: String) -> Self {
        Self::blameless(id, constraint, Reason::Unknown)
    }

    /// The reason in words.
    pub fn message(&self) -> String {
        let (name, named) = (&self.constraint, self.with.len().min(NAMED_IN_MESSAGE));
        let mut others = self.with[..named].join(", ");
        let more = self.more.saturating_add(self.with.len() - named);
        if more > 0 {
            others += &format!(" and {more} more");
        }
        match self.reason {
            Reason::Cycle if others.is_empty() => format!("{name} would make an attribute depend on itself"),
            Reason::Cycle => format!("{name} would close a cycle with {others}"),
            Reason::Conflict => {
                format!("{name} has nothing left to compute: all it could adjust is fixed by {others}")
            }
            Reason::Unknown => {
                format!("{name} was rejected or has been removed; it is older than the servers' record")
            }
            _ => format!("{name} names a shape that was deleted at the same time"),
        }
    }
}

/// Version 0.1.0 stored every name and no count. Its rejections are cut down as they are read.
#[derive(Serialize, Deserialize)]
struct Stored(Id, String, Cause, Vec<String>);

#[derive(Serialize, Deserialize)]
enum Cause {
    Cycle,
    Conflict,
    Missing,
    Counted { reason: Reason, more: usize },
}

impl From<Rejection> for Stored {
    fn from(Rejection { id, constraint, reason, with, more }: Rejection) -> Self {
        let cause = match (reason, more) {
            (Reason::Cycle, 0) => Cause::Cycle,
            (Reason::Conflict, 0) => Cause::Conflict,
            (Reason::Missing, 0) => Cause::Missing,
            _ => Cause::Counted { reason, more },
        };
        Self(id, constraint, cause, with)
    }
}

impl From<Stored> for Rejection {
    fn from(Stored(id, constraint, cause, mut with): Stored) -> Self {
        let (reason, more) = match cause {
            Cause::Cycle => (Reason::Cycle, 0),
            Cause::Conflict => (Reason::Conflict, 0),
            Cause::Missing => (Reason::Missing, 0),
            Cause::Counted { reason, more } => (reason, more),
        };
        let dropped = with.len().saturating_sub(MAX_NAMED);
        Self { id, constraint, reason, with: with.split_off(dropped), more: more.saturating_add(dropped) }
    }
}
