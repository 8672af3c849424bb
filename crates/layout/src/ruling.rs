//! What the arbiter decides.

mod belated;
mod rejection;
mod stored;

use serde::{Deserialize, Serialize};

pub use self::rejection::{MAX_NAMED, REJECTIONS_KEPT_US, Rejection};
pub use self::stored::decode_extended;
use crate::keeps::Slot;
use crate::{Field, Id, Priority, Value, Writer};

/// A ruling has an entry for each block of so many ops that has a definition.
pub(crate) const BLOCK_OPS: u32 = 16;

/// What a verdict is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The definition of a constraint.
    Constraint,
    /// A freeze.
    Freeze,
    /// The thaw of a freeze.
    Thaw,
    /// The mending of a freeze.
    Mending,
    /// A check that has premises. Only its rejection is reported.
    Check,
    /// The end of some pins that a freeze no longer needs. It is not reported.
    Loosening,
}

impl Subject {
    /// Whether it is a constraint or a check.
    pub fn is_tie(self) -> bool {
        matches!(self, Self::Constraint | Self::Check)
    }

    /// The key under which an event names it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Constraint => "constraint",
            Self::Freeze => "freeze",
            Self::Thaw => "thaw",
            Self::Mending => "mend",
            Self::Check => "check",
            Self::Loosening => "loosen",
        }
    }
}

/// The verdict on one definition, as a copy reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Which definition.
    pub id: Id,
    /// Of what kind that is.
    pub subject: Subject,
    /// The id that its author gave the constraint, or else the name of the freeze.
    pub constraint: String,
    /// `None` if it was accepted.
    pub rejection: Option<Rejection>,
}

/// Where a definition stands, as far as its author is concerned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VerdictState {
    /// It has no verdict yet.
    Pending,
    /// It was accepted.
    Accepted,
    /// It was rejected.
    Rejected(Rejection),
    /// It was rejected, or accepted and then removed, too long ago to tell which.
    Gone,
    /// Nothing shows that its edit has arrived.
    Unknown,
}

/// Verdicts on all the definitions in some edits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// Where the judged definitions lie, in order. They are accepted unless listed below. Each entry is the start of a
    /// block of an edit's ops, since two clones' edits can have one priority. In earlier releases' rulings,
    /// the priority itself stands for the whole edit.
    pub edits: Vec<Priority>,
    /// The rejections, in order of identity. After a fork, one may be of a definition in an earlier edit.
    pub rejected: Vec<Rejection>,
}

impl Verdicts {
    /// Whether nothing was judged.
    pub fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.rejected.is_empty()
    }

    /// Whether a definition is judged here.
    pub fn judges(&self, id: Id) -> bool {
        [block_of(id), id.with_part(0)].iter().any(|entry| self.edits.binary_search(entry).is_ok())
    }

    /// Once the names of those responsible have used up some room, each rejection names only the newest, and counts the rest.
    pub fn limit_blame(&mut self, room_bytes: usize) {
        let mut size_bytes = 0;
        for Rejection { with, more, .. } in &mut self.rejected {
            size_bytes += with.iter().map(|name| 1 + name.len()).sum::<usize>();
            if size_bytes > room_bytes && with.len() > 1 {
                *more += with.len() - 1;
                *with = Vec::from_iter(with.pop());
            }
        }
    }

    /// Lists a definition that is later than all so far.
    pub(crate) fn list(&mut self, id: Id) {
        self.edits.extend((self.edits.last() != Some(&block_of(id))).then_some(block_of(id)));
    }

    /// The priorities of the edits, in order.
    pub(crate) fn priorities(&self) -> impl Iterator<Item = Priority> {
        self.edits.chunk_by(|a, b| a.with_part(0) == b.with_part(0)).map(|blocks| blocks[0].with_part(0))
    }

    /// The rejection of a definition, if it is here.
    pub fn rejection(&self, id: Id) -> Option<&Rejection> {
        self.rejected
            .binary_search_by_key(&id, |rejection| rejection.id)
            .ok()
            .map(|index| &self.rejected[index])
    }
}

/// The first block's entry is one past its start, which would stand for every edit of that priority.
pub(crate) fn block_of(id: Id) -> Priority {
    id.with_part((id.part() - id.part() % (BLOCK_OPS * Priority::PARTS_PER_OP)).max(1))
}

/// What one keep slot holds once a cut is settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// The shape's identity.
    pub shape: Id,
    /// The attribute.
    pub field: Field,
    /// What its slot holds.
    pub slot: Slot,
}

impl Correction {
    /// About what it takes in memory, and no less than in a ruling.
    pub fn size_bytes(&self) -> usize {
        let text_bytes = if let Some((_, Value::Text(text))) = &self.slot.keep { text.len() } else { 0 };
        size_of::<Self>() + self.field.name().len() + text_bytes
    }
}

/// One writer's edits in one cut that were older than settlement could go back. They were settled by the last resort.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Belated {
    /// Who made them.
    pub writer: Writer,
    /// How many there were.
    pub edits: u64,
    /// The time of the first.
    pub first_us: u64,
    /// The time of the last.
    pub last_us: u64,
    /// They took effect after all that was settled up to this time, in priority order with the others of their cut.
    pub at_us: u64,
    /// The bound of their cut.
    pub cut_us: u64,
}

impl Belated {
    /// What to tell the author of so many edits.
    pub fn message(edits: u64) -> String {
        format!(
            "{edits} of your edits came too late to be put in their exact place among other people's. They are saved, \
             but check the shapes that you moved or unlinked, and those that were linked to them."
        )
    }
}

/// The part of an entry in the arbiter's log that changes a layout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ruling {
    /// Verdicts on definitions.
    pub verdicts: Verdicts,
    /// Corrections from earlier cuts.
    pub corrections: Vec<Correction>,
    /// Idle writers, each with the number of its last edit.
    pub retired: Vec<(Writer, u64)>,
    /// The rejections of definitions from before this time are forgotten, though their authors have not had them.
    pub forgets_before_us: Option<u64>,
    /// The edits of those cuts that could not be settled in priority order, for their authors to hear of.
    pub belated: Vec<Belated>,
}

impl Ruling {
    /// How many writers it retires, and one more if it forgets rejections.
    pub fn expiries(&self) -> usize {
        self.retired.len() + usize::from(self.forgets_before_us.is_some())
    }

    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.verdicts.is_empty()
            && self.corrections.is_empty()
            && self.expiries() == 0
            && self.belated.is_empty()
    }
}
