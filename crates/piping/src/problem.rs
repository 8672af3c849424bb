//! The entries of the problem list.

use loft_layout::raw::Outcome;
use loft_layout::{CheckView, Id, format_mm};

use crate::relations::is_only_rounded;

/// What is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProblemKind {
    /// A frozen shape is missing, or differs.
    Breach,
    /// A check does not hold, or cannot be worked out.
    Check,
    /// A constraint has no verdict, and is not enforced because it does not fit.
    Waiting,
    /// A slope from before 0.5.0 may change the length of its pipe.
    Slope,
    /// An attribute has the error value.
    Error,
    /// An attribute that nobody has given a value shows as 0 or the empty text, since an equation names it.
    Unset,
    /// Two attributes have one name, or two names or two codes look alike.
    Twin,
    /// A width, height or bore is below zero.
    Negative,
    /// A shape has no width or no height.
    Flat,
    /// The end of a branch is tied to a pipe sideways, and no longer reaches it.
    Branch,
    /// A valve or another fitting follows a pipe, and is no longer on it.
    Fitting,
    /// A pipe's end or a fitting is neither joined nor declared open, or is both.
    Loose,
    /// One pipe runs inside another, two fittings take up one stretch of a pipe, or a fitting may or may not be in a pipe.
    Overlap,
    /// Two fittings or branches have changed places or come apart along a pipe, or a pipe was turned round without one of its fittings.
    Order,
    /// A run passes through the shape that it leaves, and no check watches for that.
    Through,
    /// Two people have each brought one deleted shape back, or made equal ones under one id, and this is the later of the two.
    Double,
    /// A piece of equipment has the tag of an older one.
    Tag,
    /// Two systems are joined with no valve between them.
    System,
    /// A height is no length, or an end or a fitting is not at the height of its pipe.
    Height,
    /// A pipe's specification lacks a row or a figure that it needs.
    Spec,
    /// No fitting suits the pipes that meet at a place.
    Joint,
    /// A pipe has no room for its fittings.
    Short,
    /// A frozen pipe is not cut as it was when it was frozen.
    Recut,
    /// A bound that has been removed is still in the formula that pushes a shape.
    Bound,
    /// A value rests where a removal left it, and an edit that came too late to be put in order might have changed that.
    Belated,
}

impl ProblemKind {
    /// Whether it is about two shapes that touch.
    pub fn is_contact(self) -> bool {
        matches!(self, Self::Overlap | Self::Through)
    }

    /// The word used for it in JSON and in names.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Breach => "breach",
            Self::Check => "check",
            Self::Waiting => "waiting",
            Self::Slope => "slope",
            Self::Error => "error",
            Self::Unset => "unset",
            Self::Twin => "twin",
            Self::Negative => "negative",
            Self::Flat => "flat",
            Self::Branch => "branch",
            Self::Fitting => "fitting",
            Self::Loose => "loose",
            Self::Overlap => "overlap",
            Self::Order => "order",
            Self::Through => "through",
            Self::Double => "double",
            Self::Tag => "tag",
            Self::System => "system",
            Self::Height => "height",
            Self::Spec => "spec",
            Self::Joint => "joint",
            Self::Short => "short",
            Self::Recut => "recut",
            Self::Bound => "bound",
            Self::Belated => "belated",
        }
    }
}

/// What would end a problem.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Give a reason in the [declaration](crate::DECLARATIONS) with this full name.
    Declare(String),
    /// Empty that.
    Undeclare(String),
    /// Mend the freeze with this name.
    Mend(String),
    /// Give the guests of its pipe new [ranks](crate::RANKS), or its fitting the pipe's [`TURNED_ROUND`](crate::TURNED_ROUND).
    Rank,
}

/// One entry in the problem list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// What is wrong.
    pub kind: ProblemKind,
    /// With what: the id of a check, a constraint or a shape, or else the name of an attribute.
    pub subject: String,
    /// The identity of the check, constraint or freeze, or else of the first shape.
    pub id: Id,
    /// By how many micrometres, if that can be said.
    pub by: Option<i64>,
    /// The ids of the shapes concerned, the chief one first.
    pub shapes: Vec<String>,
    /// For a pipe's end or a fitting, where it is and the nearest place on its pipe, or the same place if it has none.
    pub gap: Option<[[i64; 2]; 2]>,
    /// For a pipe's end or a fitting, what to write if it is where it should be.
    pub remedy: Option<Remedy>,
    /// The same in words, without a full stop.
    pub message: String,
}

impl Problem {
    /// Its name, such as `check:k1`, which stays the same while it lasts, and which a release accepts it by.
    pub fn name(&self) -> String {
        match &self.shapes[..] {
            [one, other, ..] if self.kind.is_contact() => {
                format!("{}:{one}/{other}", self.kind.as_str())
            }
            _ => format!("{}:{}", self.kind.as_str(), self.subject),
        }
    }

    /// What the list is sorted by.
    pub fn order(&self) -> (ProblemKind, Id) {
        (self.kind, self.id)
    }
}

impl From<loft_layout::Breach> for Problem {
    fn from(breach: loft_layout::Breach) -> Self {
        Self {
            kind: ProblemKind::Breach,
            message: breach.message(),
            subject: breach.shape.clone(),
            id: breach.freeze,
            by: None,
            shapes: vec![breach.shape],
            gap: None,
            remedy: Some(Remedy::Mend(breach.sign.name)),
        }
    }
}

/// What piping adds to a check.
pub trait CheckPiping {
    /// Its entry in the problem list, if it is broken.
    fn problem(&self) -> Option<Problem>;
}

impl CheckPiping for CheckView<'_> {
    fn problem(&self) -> Option<Problem> {
        let outcome = Some(self.outcome()).filter(|&it| it != Outcome::Holds)?;
        let (rule, kept, layout) = (self.wording(), self.kept(), self.shapes().next()?.layout());
        let slack = kept.as_ref().map_or(0, |it| it.slack);
        let (by, how) = match outcome {
            Outcome::Holds => return None,
            Outcome::Misses(by) if kept.is_some_and(|it| is_only_rounded(layout, &it, by + slack)) => {
                return None;
            }
            Outcome::Misses(by) => (Some(by + slack), format!("is out by {} mm", format_mm(by + slack))),
            Outcome::TextsDiffer => (None, "does not hold".into()),
            Outcome::Fails => (None, "cannot be worked out".into()),
        };
        Some(Problem {
            kind: ProblemKind::Check,
            subject: self.name().into(),
            id: self.id(),
            by,
            shapes: self.shapes().map(|shape| shape.name().into()).collect(),
            gap: None,
            remedy: None,
            message: format!("{rule:.160} {how}"),
        })
    }
}
