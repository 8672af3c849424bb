//! What the arbiter decides.

mod rejection;

use serde::{Deserialize, Serialize};

pub use self::rejection::{MAX_NAMED, REJECTIONS_KEPT_US, Rejection};
use crate::keeps::Slot;
use crate::{Field, Id, Priority, Writer};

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
    /// It was rejected, or accepted and then removed, too long ago to tell which.
    Gone,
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
    /// Idle writers, each with the number of its last edit. The reserved writer 0 has a time instead: the
    /// rejections of earlier definitions are forgotten, though their authors have not had them.
    pub retired: Vec<(Writer, u64)>,
}

impl Ruling {
    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.verdicts.is_empty() && self.corrections.is_empty() && self.retired.is_empty()
    }
}
