//! What an edit's author says that it is a part of.

use serde::{Deserialize, Serialize};

use crate::{Edit, Op, Request};

/// One action of a person, such as a drag. It is all of one writer's edits that have its number.
/// An edit that names no gesture is one by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Gesture {
    /// Any number that no other gesture of its writer has.
    pub number: u32,
    /// What the edit does for it. That of its last edit goes for the whole gesture.
    pub role: Role,
}

/// What a gesture is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// New work.
    #[default]
    Do,
    /// It takes back an earlier gesture.
    Undo,
    /// It takes back an undo.
    Redo,
    /// It takes back the earlier edits of its own gesture, so that this has come to nothing.
    Cancel,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 4] = [Self::Do, Self::Undo, Self::Redo, Self::Cancel];

    /// The word used for it in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Do => "do",
            Self::Undo => "undo",
            Self::Redo => "redo",
            Self::Cancel => "cancel",
        }
    }
}

/// An undo, or the cancelling of a drag, [numbers](Op::Start) its ops from this on, and no other edit gets so far. So a layout
/// shows which of its writes nobody chose, however it came by them.
pub const FIRST_OP_TAKING_BACK: u32 = 1 << 23;

/// Whether an op is part of an undo, or of the cancelling of a drag.
pub fn takes_back(op: crate::Priority) -> bool {
    op.part() / crate::Priority::PARTS_PER_OP >= FIRST_OP_TAKING_BACK
}

impl Request {
    /// Whether it says that it is an undo, or the cancelling of a drag.
    pub fn takes_back(&self) -> bool {
        match self {
            Self::Batch(items) => items.iter().any(Self::takes_back),
            _ => matches!(self, Self::Gesture(Gesture { role: Role::Undo | Role::Cancel, .. })),
        }
    }

    /// The same as a batch that says which gesture it belongs to. The items of a batch keep their places.
    pub fn in_gesture(self, gesture: Gesture) -> Self {
        let mut items = if let Self::Batch(items) = self { items } else { vec![self] };
        items.push(Self::Gesture(gesture));
        Self::Batch(items)
    }
}

impl Edit {
    /// The gesture that it says it belongs to.
    pub fn gesture(&self) -> Option<Gesture> {
        self.ops.iter().rev().find_map(|op| if let Op::Gesture(gesture) = op { Some(*gesture) } else { None })
    }
}
