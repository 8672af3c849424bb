//! Edits as users state them, and the reasons for turning one down.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{Closing, Gesture, Id, ImportStep, Key, Sign, Value};

/// An edit that names things by their ids, before an author has checked it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the JSON form")]
pub enum Request {
    /// Makes a shape. A standard attribute that is left out is 0 or empty. A number may be out of range only after the
    /// error value, which is how it shows, for the same attribute.
    Create { shape: String, kind: String, values: Vec<(String, Value)> },
    /// Writes attributes, each named like `V1.x`.
    Set { values: Vec<(String, Value)> },
    /// Shifts the positions of shapes by so many micrometres.
    Move { shapes: Vec<String>, dx: i64, dy: i64 },
    /// Defines a constraint. `computes`, if given, is its follower.
    Define { constraint: String, eq: String, adjust: Option<Vec<String>>, computes: Option<String> },
    /// Removes a constraint, and moves nothing.
    Remove { constraint: String },
    /// Deletes a shape with its constraints and checks, and moves nothing.
    Delete { shape: String },
    /// Several requests, in order, as one atomic edit.
    Batch(Vec<Request>),
    /// Adds a check: a rule that is watched and never enforced.
    Check { check: String, rule: String },
    /// Removes a check.
    Uncheck { check: String },
    /// Says that a shape which the same batch has created stands for a deleted one with this origin.
    Origin { shape: String, origin: Id },
    /// Says which gesture the batch that it is in belongs to.
    Gesture(Gesture),
    /// Closes an entry of lost work. It changes nothing in the layout.
    Close { key: Key, closing: Closing },
    /// Says that the rest of the batch's writes are [incidental](crate::Op::Incidental).
    Incidental,
    /// A step of a large import.
    Import(ImportStep),
    /// A `Set` of numbers that names its shapes by identity, as a drag does. Each attribute must exist.
    Place { values: Vec<Placed> },
    /// Keeps some shapes as they are, until it is thawed.
    Freeze { sign: Box<Sign>, shapes: Vec<String> },
    /// Ends a freeze, and moves nothing.
    Thaw { freeze: String },
    /// Mends all the breaches of a freeze.
    Mend { freeze: String },
    /// Says that its batch's writes move things by a distance, as a drag does. A `Move` needs none.
    Shift,
    /// Says that its batch takes back the change that began with this edit.
    TakeBack { change: Id },
    /// Makes a [post](crate::Post), and ends those that have its name.
    Post { name: String, body: std::sync::Arc<str> },
    /// Ends the posts that have a name, if any do.
    Unpost { name: String },
    /// Has the edit end those pins of freezes' inputs whose ties are gone by its end. It moves nothing, and needs level 7.
    Loosen,
    /// Records the order along those of some pipes that have several fittings or branches, where that is not yet done.
    /// It moves nothing, and needs level 8.
    RecordOrder { pipes: Vec<Id> },
    /// Has some attributes count from now on, in a layout that had them before they meant anything. It needs level 8.
    TurnOn(crate::Reading),
    /// A `Define` that is enforced in another form if it would close a loop.
    Restate { constraint: String, eq: String, adjust: Option<Vec<String>>, computes: Option<String> },
    /// Says that the rest of its batch lists all that it does to restated equations and bounds, so that nothing is added.
    Verbatim,
    /// Gives a shape ranks that were recorded earlier, and which its batch's ties then leave alone. Below level 8 it does nothing.
    Rank { shape: String, ranks: Ranks },
    /// Says that its batch means something else by some attributes, and so does not turn them on. Refused where they count.
    LeaveOff(crate::Reading),
    /// Gives the first freeze that lacks its [cuts](crate::Cuts) those that it has now. It needs level 9.
    KeepCuts,
    /// Has the constraints agree with the relations again, where edits that had not seen each other have left the check or the
    /// constraint with this identity astray. It is refused if they agree.
    Repair { subject: Id },
}

/// A shape's [recorded ranks](crate::raw::RECORDED_RANKS), in that order.
pub type Ranks = [Option<i64>; 3];

impl Request {
    /// The same with a [loosening](Self::Loosen), if it may call for one.
    pub fn with_loosening(&self, layout: &crate::Layout) -> Cow<'_, Self> {
        match self {
            _ if !layout.freezes().any(|it| it.has_inputs()) || !self.unties() => Cow::Borrowed(self),
            Self::Batch(items) => Cow::Owned(Self::Batch([items, &[Self::Loosen][..]].concat())),
            _ => Cow::Owned(Self::Batch(vec![Self::Loosen, self.clone()])),
        }
    }

    fn unties(&self) -> bool {
        match self {
            Self::Batch(items) => items.iter().any(Self::unties),
            _ => matches!(self, Self::Remove { .. } | Self::Delete { .. }),
        }
    }
}

/// A shape's identity, one of its fields, and a length in micrometres.
pub type Placed = (Id, crate::Field, i64);

/// Why an edit is refused or a definition rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// A group would contain a loop or depend on itself.
    Cycle,
    /// The constraints could not each compute a different attribute.
    Conflict,
    /// A shape that the definition names was deleted concurrently.
    Missing,
    /// The edit or its equation makes no sense.
    Malformed,
    /// It names something that this copy lacks.
    Unknown,
    /// Its id is in use.
    Duplicate,
    /// It sets only attributes that are locked or computed one-way.
    Locked,
    /// It is past a stated limit.
    Limit,
    /// Too many definitions are pending while the site is cut off.
    CutOff,
    /// Its author may only view.
    ReadOnly,
    /// It would change only what a freeze holds, or delete a frozen shape.
    Frozen,
    /// Its author may not make that freeze or thaw.
    Forbidden,
}

impl Reason {
    /// The word used for it in events.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Cycle => "cycle",
            Self::Conflict => "conflict",
            Self::Missing => "missing",
            Self::Malformed => "malformed",
            Self::Unknown => "unknown",
            Self::Duplicate => "duplicate",
            Self::Locked => "locked",
            Self::Limit => "limit",
            Self::ReadOnly => "read_only",
            Self::CutOff => "cut_off",
            Self::Frozen => "frozen",
            Self::Forbidden => "forbidden",
        }
    }
}

/// An edit that its author's copy turned down. Nothing has changed, and nothing is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The kind of problem.
    pub reason: Reason,
    /// The place and the cause, in words.
    pub message: String,
    /// The definition at fault, if one is.
    pub constraint: Option<Box<str>>,
    /// For a cycle or conflict, the active constraints responsible.
    pub with: Vec<String>,
    /// How many others are responsible too.
    pub more: usize,
    /// For a batch, the index of the request at fault.
    pub item: Option<usize>,
    /// For a definition that can be kept as a check instead, the rule of that check.
    pub rule: Option<Box<str>>,
    /// The freeze that stands in the way, if one does.
    pub freeze: Option<Box<Sign>>,
}

impl Refusal {
    /// A refusal that involves no constraint.
    pub fn new(reason: Reason, message: impl Into<String>) -> Self {
        Self {
            reason,
            message: message.into(),
            constraint: None,
            with: Vec::new(),
            more: 0,
            item: None,
            rule: None,
            freeze: None,
        }
    }

    /// The same, naming the constraint or check that it is about.
    pub fn within(self, name: &str, text: &str) -> Self {
        Self { message: format!("in {name}, `{text:.120}`: {self}"), ..self }
    }

    /// The same, saying that the definition can be kept as a check with this rule.
    pub fn offering(self, rule: String) -> Self {
        let message = format!("{}. It can be kept as a check", self.message.trim_end_matches('.'));
        Self { message, rule: Some(rule.into()), ..self }
    }

    /// For a request that makes no sense.
    pub fn malformed(message: impl Into<String>) -> Self {
        Self::new(Reason::Malformed, message)
    }
}
