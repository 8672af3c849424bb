//! What befalls a step's work through steps and edits that its author had not seen.

use loft_authoring::Refitter;
use loft_difference::{Question, in_words, value_of};
use loft_layout::{Field, Id, Layout, Piece, Value, attribute_name};

use crate::step::{Part, Step, find};

/// Something that a step's author is to be told.
#[derive(Clone, Debug)]
pub struct Mishap {
    /// The name of the step's post.
    pub step: String,
    /// What has happened.
    pub what: What,
}

/// What has happened to a part of a step.
#[derive(Clone, Debug)]
pub enum What {
    /// A shape, a constraint or a check has found its id taken.
    Renamed {
        /// What makes it, with the id that it was given.
        piece: Piece,
        /// The id that it has.
        to: String,
    },
    /// It fell to a later step, whose author had not seen it.
    Lost {
        /// What did.
        work: Work,
        /// The name of that step's post.
        to: String,
    },
}

/// What a step can lose.
#[derive(Clone, Debug, PartialEq)]
pub enum Work {
    /// A value that it wrote.
    Value {
        /// The id that its shape had, and the origin.
        shape: (String, Id),
        /// Which attribute it is.
        field: Field,
        /// The value.
        value: Value,
    },
    /// A constraint or a check that it made.
    Tie(Piece),
}

impl Work {
    /// All of a step's.
    pub(crate) fn of(step: &Step) -> impl Iterator<Item = Self> {
        step.parts.iter().flat_map(|part| match part {
            Part::Write(writes) => Vec::from_iter(writes.iter().map(|it| Self::Value {
                shape: (it.shape.0.clone(), it.shape.1),
                field: it.field.clone(),
                value: it.value.clone(),
            })),
            Part::Tie(pieces) => pieces.iter().cloned().map(Self::Tie).collect(),
            _ => Vec::new(),
        })
    }

    /// The ids that its shapes had, and their origins.
    pub fn shapes(&self) -> Vec<(&str, Id)> {
        match self {
            Self::Value { shape, .. } => vec![(&shape.0, shape.1)],
            Self::Tie(piece) => {
                piece.shapes().iter().map(|(name, handle)| (&**name, handle.origin)).collect()
            }
        }
    }

    /// `fitter` is of the same layout.
    pub(crate) fn shows(&self, layout: &Layout, fitter: &mut Refitter) -> bool {
        match self {
            Self::Value { shape, field, value } => {
                find(layout, shape.1).is_some_and(|it| value_of(it, field) == *value)
            }
            Self::Tie(piece) => fitter.has_tie(piece),
        }
    }

    /// The question about its loss.
    pub(crate) fn question(&self, after: &Layout) -> Question {
        const WHY: &str = "fell on the branch to a step whose author had not seen it";
        let found = self.shapes().into_iter().find_map(|it| find(after, it.1));
        let question = Question::changed(match self {
            Self::Value { shape, field, value } => {
                let name =
                    attribute_name(&found.map_or(shape.0.as_str().into(), |it| it.name()), field.name());
                format!("{name} = {} {WHY}", in_words(value))
            }
            Self::Tie(piece) => {
                let (id, text) = piece.request().stated().unwrap_or_default();
                format!("{id}, `{text:.120}`, {WHY}")
            }
        });
        found.into_iter().fold(question, Question::at)
    }
}
