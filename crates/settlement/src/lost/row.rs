//! The rows of the record.

use loft_layout::{Closing, Field, Id, Key, Layout, Piece, Priority, Rejection, Value, Writer, WrittenBy};
use serde::{Deserialize, Serialize};

use super::{Grave, Shape, reading};

/// One thing that settlement has found. Take the rows of a cut in order, and tell nobody until the last is taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Row {
    /// Opens an entry, for the loser and for the winner.
    Lost(Box<Entry>),
    /// A shape was deleted.
    Buried(Box<Grave>),
    /// Closes, for both people, every entry whose key is [`Key::Work`] of a priority in a range.
    Named {
        /// The lowest.
        first: Priority,
        /// The highest, which is of the same edit.
        last: Priority,
    },
    /// Closes, for both people, the entries for earlier writes of an attribute by the same user.
    Wrote {
        /// The shape's identity, or at level 7 its origin.
        shape: Id,
        /// The attribute.
        field: Field,
        /// The later write.
        write: Priority,
    },
    /// Closes an entry, if `by` is a writer of the user who may do so.
    Closed {
        /// Which entry.
        key: Key,
        /// For whom.
        closing: Closing,
        /// The writer of the edit that says so.
        by: Writer,
    },
    /// An edit replaced something that its gesture had not.
    Replaced(Box<super::Replaced>),
    /// A definition's verdict, for an author who has missed it. That holds whether or not it opens an entry, or that is closed.
    Rejected(Box<Rejection>),
    /// The cut has dropped its first [`Replaced`](Self::Replaced) rows. Without those, no earlier one can be taken back.
    ReplacedTooMuch,
    /// A grave of this cut has some ties. This and those below need level 7.
    Tied(crate::Encoded<super::BuriedTie>),
    /// A constraint or a check that had gone was removed on purpose.
    Untied {
        /// Its identity.
        tie: Id,
        /// Who removed it.
        by: Writer,
    },
    /// This cut's entry for a write is also closed by a row that gives its shape's origin.
    OnLine(Key),
    /// Closes the entries for the same user's earlier writes of an attribute, on the deleted shapes of a line. It needs level 8.
    WroteOnLine {
        /// The line's origin.
        origin: Id,
        /// The attribute.
        field: Field,
        /// The later write.
        write: Priority,
    },
    /// As [`Named`](Self::Named), by an edit whose names go if it has to move. This and the next need level 8.
    Staked {
        /// The lowest.
        first: Priority,
        /// The highest.
        last: Priority,
        /// The start of that edit.
        by: Priority,
    },
    /// Such an edit has moved. The entries that nothing else has closed are open as they were.
    Withdrawn {
        /// The lowest that it had named.
        first: Priority,
        /// The highest.
        last: Priority,
        /// Its old start.
        by: Priority,
    },
}

/// One piece of lost work. The loser and the winner read the same entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The priority of the loser's op.
    pub id: Priority,
    /// What was lost.
    pub work: Work,
    /// The write, definition or deletion that it fell to. It may be the loser's own. A rejection has none, and work that
    /// came after its shape's deletion has none until it is [shown the grave](Self::recognise). A provisional entry has
    /// none if finding it would take a walk along constraints.
    pub winner: Option<Priority>,
    /// `false` for an edit from before the oldest point that settlement can go back to, which may have been sent twice.
    pub sure: bool,
}

/// What was lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Work {
    /// A value that was written to an attribute of a shape, which may have been deleted.
    Write { shape: Shape, field: Field, value: Value },
    /// A constraint or check that went with a deleted shape.
    Tie { shape: Shape, piece: Box<Piece> },
    /// A definition that was rejected as a cycle or a conflict.
    Rejected { rejection: Box<Rejection>, piece: Box<Piece> },
    /// The id that its author gave something, which shows another because an earlier one has that id too.
    Renamed { thing: Thing, from: String, to: String },
    /// A freeze that was rejected, so that its shapes can move.
    Unfrozen(Box<Rejection>),
    /// Something that was removed since another edit claimed its identity, when its own had left the servers' past. A freeze
    /// or a post has no piece. It needs level 8.
    Ousted { name: String, piece: Option<Box<Piece>> },
}

/// The kinds of thing that have ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is its name")]
pub enum Thing {
    Shape,
    Constraint,
    Check,
}

impl Entry {
    /// Its key.
    pub fn key(&self) -> Key {
        if matches!(self.work, Work::Renamed { .. } | Work::Ousted { .. }) {
            Key::Name(self.id)
        } else {
            Key::Work(self.id)
        }
    }

    /// Whose work it was.
    pub fn loser(&self) -> Writer {
        self.id.writer()
    }

    /// Whether it fell to a freeze or its thaw, and so to nobody's choice of a value. Before level 8 only a thaw shows.
    pub fn is_to_freeze(&self) -> bool {
        matches!(self.work, Work::Write { .. }) && self.winner.is_some_and(loft_layout::is_thawed)
    }

    /// The shape that was written, or that took a constraint or check with it.
    pub fn shape(&self) -> Option<&Shape> {
        match &self.work {
            Work::Write { shape, .. } | Work::Tie { shape, .. } => Some(shape),
            Work::Rejected { .. } | Work::Renamed { .. } | Work::Unfrozen(_) | Work::Ousted { .. } => None,
        }
    }

    /// The identities of all the shapes that it speaks of.
    pub fn shapes(&self) -> Vec<Id> {
        match &self.work {
            Work::Write { shape, .. } => vec![shape.identity()],
            Work::Tie { piece, .. } | Work::Rejected { piece, .. } => {
                piece.shapes().iter().map(|(_, handle)| handle.shape).collect()
            }
            Work::Renamed { .. } | Work::Unfrozen(_) | Work::Ousted { .. } => Vec::new(),
        }
    }

    /// What would bring the work back, after the pieces in its shape's grave if that is gone.
    pub fn piece(&self) -> Option<Piece> {
        let piece = match &self.work {
            Work::Write { shape, field, value } => {
                Piece::write(&shape.name, shape.handle, field.name(), value.clone())
            }
            Work::Tie { piece, .. } => *piece.clone(),
            Work::Rejected { piece, rejection } => {
                piece.clone().replacing(rejection.void.iter().map(|it| it.id).collect())
            }
            Work::Ousted { piece, .. } => *piece.clone()?,
            Work::Renamed { .. } | Work::Unfrozen(_) => return None,
        };
        Some(piece.for_entry(self.key()))
    }

    /// Fills in the id, origin and deletion of one of its [shapes](Self::shapes) that was gone when the work arrived.
    pub fn recognise(&mut self, grave: &Grave) {
        self.recognise_shape(&grave.shape, Some(grave.deletion));
    }

    pub(super) fn recognise_shape(&mut self, known: &Shape, deletion: Option<Priority>) {
        if let Work::Tie { piece, .. } | Work::Rejected { piece, .. } = &mut self.work
            && let Some(named) = known.named_in(piece)
        {
            **piece = named;
        }
        if let Work::Write { shape, .. } | Work::Tie { shape, .. } = &mut self.work
            && shape.identity() == known.identity()
        {
            (*shape, self.winner) = (known.clone(), self.winner.or(deletion));
        }
    }

    /// Whether a solved layout shows the lost value or id again, or no longer has what was renamed. Such an entry stays
    /// open, and is left out when the inbox is read.
    pub fn is_moot(&self, layout: &Layout) -> bool {
        match &self.work {
            Work::Write { shape, field, value } => layout.shape_by(shape.handle).is_some_and(|it| {
                reading::shows(layout, it.id(), field, value)
                    || *value == Value::Absent && it.attribute(field.name()).is_none()
            }),
            Work::Renamed { thing, to, .. } => {
                reading::ids_of(layout, *thing, self.id).is_none_or(|(_, shown)| shown != *to)
            }
            Work::Tie { .. } | Work::Rejected { .. } | Work::Unfrozen(_) | Work::Ousted { .. } => false,
        }
    }
}
