//! What the arbiter decides.

use serde::{Deserialize, Serialize};

use crate::keeps::Slot;
use crate::{Field, Id, Priority, Reason, Writer};

/// A message names this many of the constraints responsible. `with` has them all.
const NAMED_IN_MESSAGE: usize = 8;

/// A definition's final rejection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    /// Which definition.
    pub id: Id,
    /// The id that its author gave it.
    pub constraint: String,
    /// `Cycle`, `Conflict` or `Missing`.
    pub reason: Reason,
    /// The active constraints responsible, oldest first.
    pub with: Vec<String>,
}

impl Rejection {
    /// The reason in words.
    pub fn message(&self) -> String {
        let name = &self.constraint;
        let mut others = self.with[..self.with.len().min(NAMED_IN_MESSAGE)].join(", ");
        if self.with.len() > NAMED_IN_MESSAGE {
            others += &format!(" and {} more", self.with.len() - NAMED_IN_MESSAGE);
        }
        match self.reason {
            Reason::Cycle if others.is_empty() => format!("{name} would make an attribute depend on itself"),
            Reason::Cycle => format!("{name} would close a cycle with {others}"),
            Reason::Conflict => {
                format!("{name} has nothing left to compute: all it could adjust is fixed by {others}")
            }
            _ => format!("{name} names a shape that was deleted at the same time"),
        }
    }
}

/// The verdict on one definition, as a copy reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Which definition.
    pub id: Id,
    /// The id that its author gave it.
    pub constraint: String,
    /// `None` if it was accepted.
    pub rejection: Option<Rejection>,
}

/// Where a definition stands, as far as its author is concerned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has no verdict yet.
    Pending,
    /// It was accepted.
    Accepted,
    /// It was rejected.
    Rejected(Rejection),
}

/// Verdicts on all the definitions in some edits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// The priorities of the edits, in order. Their definitions are accepted unless listed below.
    pub edits: Vec<Priority>,
    /// The rejections, in order of identity.
    pub rejected: Vec<Rejection>,
}

impl Verdicts {
    /// Whether nothing was judged.
    pub fn is_empty(&self) -> bool {
        self.edits.is_empty()
    }

    /// The rejection of a definition, if it is here.
    pub fn rejection(&self, id: Id) -> Option<&Rejection> {
        self.rejected
            .binary_search_by_key(&id, |rejection| rejection.id)
            .ok()
            .map(|index| &self.rejected[index])
    }
}

/// What one keep slot holds once a cut is settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    pub(crate) shape: Id,
    pub(crate) field: Field,
    pub(crate) slot: Slot,
}

/// The part of an entry in the arbiter's log that changes a layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    /// Verdicts on definitions.
    pub verdicts: Verdicts,
    /// Corrections from earlier cuts.
    pub corrections: Vec<Correction>,
    /// Idle writers, each with the number of its last edit.
    pub retired: Vec<(Writer, u64)>,
}

impl Ruling {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.verdicts.is_empty() && self.corrections.is_empty() && self.retired.is_empty()
    }
}
