//! Why a definition was rejected, in a bounded size.

use serde::{Deserialize, Serialize};

use crate::{Id, Reason, Sign, Subject, VoidRemoval};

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
    /// Of what kind that is.
    pub subject: Subject,
    /// The id that its author gave the constraint, or else the name of the freeze.
    pub constraint: String,
    /// `Cycle`, `Conflict` or `Missing`. It is `Unknown` only in one that is [forgotten](Self::forgotten).
    pub reason: Reason,
    /// The newest of the active constraints responsible, oldest first.
    pub with: Vec<String>,
    /// How many others are responsible too.
    pub more: usize,
    /// The freeze that keeps a constraint out, if one does.
    pub freeze: Option<Box<Sign>>,
    /// The removals of the constraints and checks that it was to replace, and that stay.
    pub void: Vec<VoidRemoval>,
}

impl Rejection {
    pub(crate) fn blameless(id: Id, constraint: String, reason: Reason) -> Self {
        let (with, more, freeze, void) = Default::default();
        Self { id, subject: Subject::Constraint, constraint, reason, with, more, freeze, void }
    }

    /// What to tell the author of a definition that is [`Gone`](crate::VerdictState::Gone).
    pub fn forgotten(id: Id, constraint: String) -> Self {
        Self::blameless(id, constraint, Reason::Unknown)
    }

    fn message_on_freeze(&self) -> String {
        let cause = match (self.subject, self.reason) {
            (_, Reason::Unknown) => "its verdict is older than the servers' record",
            (Subject::Thaw, Reason::Missing) => "it has been thawed already",
            (Subject::Thaw, _) => {
                "it was mended, or a tie to it was removed, at the same time. Thaw it again"
            }
            (Subject::Mending, Reason::Duplicate) => "it has been mended already",
            (Subject::Mending, _) => "it, or what is tied to it, was changed at the same time",
            (_, Reason::Duplicate) => "another freeze took that name at the same time",
            (_, Reason::Missing) => "its shapes were deleted at the same time",
            _ => {
                "a constraint, a check or a freeze that was made at the same time contradicts it. Freeze them again"
            }
        };
        let done = match self.subject {
            Subject::Thaw => "thawed",
            Subject::Mending => "mended",
            _ => "frozen",
        };
        format!("{} was not {done}: {cause}", self.constraint)
    }

    /// The reason in words.
    pub fn message(&self) -> String {
        match &self.void[..] {
            [] => self.cause(),
            [one] => format!("{}. The earlier {} stays", self.cause(), one.constraint),
            all => format!("{}. The {} that it replaced stay", self.cause(), all.len()),
        }
    }

    fn cause(&self) -> String {
        let (name, named) = (&self.constraint, self.with.len().min(NAMED_IN_MESSAGE));
        let mut others = self.with[..named].join(", ");
        let more = self.more.saturating_add(self.with.len() - named);
        if more > 0 {
            others += &format!(" and {more} more");
        }
        match &self.freeze {
            Some(sign) if self.subject == Subject::Check => {
                return format!("the check {name} rests on a change that was kept out by {sign}");
            }
            Some(sign) => return format!("{name} would change what is held by {sign}"),
            None => {}
        }
        match self.reason {
            Reason::Duplicate if self.subject == Subject::Check => {
                format!(
                    "the check {name} was turned or replaced by somebody else at the same time, and theirs stands"
                )
            }
            Reason::Conflict if self.subject == Subject::Check => {
                format!("the relation {name} was rejected with its constraint")
            }
            _ if self.subject != Subject::Constraint => self.message_on_freeze(),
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
    Counted {
        reason: Reason,
        more: usize,
    },
    Frozen {
        reason: Reason,
        more: usize,
        subject: Subject,
        freeze: Option<Box<Sign>>,
    },
    Replacing {
        reason: Reason,
        more: usize,
        subject: Subject,
        freeze: Option<Box<Sign>>,
        void: Vec<VoidRemoval>,
    },
}

impl From<Rejection> for Stored {
    fn from(Rejection { id, subject, constraint, reason, with, more, freeze, void }: Rejection) -> Self {
        let cause = match (reason, more) {
            _ if !void.is_empty() => Cause::Replacing { reason, more, subject, freeze, void },
            _ if subject != Subject::Constraint || freeze.is_some() => {
                Cause::Frozen { reason, more, subject, freeze }
            }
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
            Cause::Counted { reason, more }
            | Cause::Frozen { reason, more, .. }
            | Cause::Replacing { reason, more, .. } => (reason, more),
        };
        let (subject, freeze, void) = match cause {
            Cause::Frozen { subject, freeze, .. } => (subject, freeze, Vec::new()),
            Cause::Replacing { subject, freeze, void, .. } => (subject, freeze, void),
            _ => (Subject::Constraint, None, Vec::new()),
        };
        let dropped = with.len().saturating_sub(MAX_NAMED);
        Self {
            id,
            subject,
            freeze,
            void,
            constraint,
            reason,
            with: with.split_off(dropped),
            more: more.saturating_add(dropped),
        }
    }
}
