//! An entry as one of its two people has it.

use std::sync::Arc;

use loft_layout::{Layout, Rejection};
use loft_settlement::lost::{Closing, Entry, Grave, Key};
use serde::{Deserialize, Serialize};

/// One of the two people of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    /// Whose work it was.
    Loser,
    /// Whose edit it fell to.
    Winner,
}

impl Side {
    /// How this person dismisses an entry.
    pub fn dismissal(self) -> Closing {
        match self {
            Self::Loser => Closing::DismissedByLoser,
            Self::Winner => Closing::DismissedByWinner,
        }
    }
}

/// An open entry in an inbox. One user may have both sides of an entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenEntry {
    /// Which of its people has it.
    pub side: Side,
    /// What was lost.
    pub entry: Entry,
    /// The entry's shape as it was deleted, unless it was still there when the work was lost, or the record never had it.
    pub grave: Option<Arc<Grave>>,
}

impl OpenEntry {
    /// What tells it from others.
    pub fn key(&self) -> (Key, Side) {
        (self.entry.key(), self.side)
    }

    /// Which of the shapes that shared an identity it takes the work to have meant. It is 0 if there was only one.
    pub fn reading(&self) -> u32 {
        self.entry.id.part() % loft_layout::Priority::PARTS_PER_OP
    }

    /// Whether a reader of this solved layout is to be shown it.
    pub fn shows(&self, layout: &Layout) -> bool {
        !self.entry.is_moot(layout)
            && !crate::mended::is_mended(&self.entry, layout)
            && !crate::formulas::is_made_up_for(&self.entry, layout)
    }
}

/// The entries that one cut gave one writer about one shape. They share its grave.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub side: Side,
    pub entries: Vec<Entry>,
    pub grave: Option<Arc<Grave>>,
}

impl Lot {
    pub fn into_entries(self) -> impl Iterator<Item = OpenEntry> {
        let Self { side, entries, grave } = self;
        entries.into_iter().map(move |entry| OpenEntry { side, entry, grave: grave.clone() })
    }
}

/// A row of one writer's inbox.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum InboxRow {
    Opened(Lot),
    Closed(Key, Side),
    Rejected(Rejection),
}

/// The rows of a page. The closings come first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PageRows {
    pub closed: Vec<(Key, Side)>,
    pub opened: Vec<Lot>,
    pub rejections: Vec<Rejection>,
}
