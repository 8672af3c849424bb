//! The **stored copy**: the layout on its user's own disk, as a snapshot and the feed since.
//!
//! Both are written as they came, so storing never reads the layout. When the feed has grown, the driver
//! [folds](StoredCopy::fold) it into a new snapshot, on another thread.
//!
//! | at the start | the copy |
//! |---|---|
//! | a node serves, and has all that is stored | takes only the feed since, and is checked at the next digest |
//! | a node's feed does not go back that far | takes a snapshot |
//! | a node lacks some of it | [holds](held) it, and takes a snapshot |
//! | a node lacks saved edits that the copy [insists on](crate::LocalCopy::insist_on) | opens apart |
//! | no node serves | opens **apart**: from what is stored, with the journal's edits on top |
//!
//! Invariants:
//! - What a journal's record rests on is written before that record.
//! - An own saved edit is durable here before the journal drops it.
//! - Nothing depends on it. Whatever entries are damaged or missing, the rest give a state that servers have had, or none.
//!   Restored edits that rest on more are [set aside](crate::aside).
//! - Several copies may add to one store, as a browser's tabs do. It then has [sides].

mod ahead;
mod entry;
mod held;
mod keeper;
mod opening;
mod replay;
mod sealed;
mod sides;

use bytes::Bytes;

pub use self::entry::Owner;
pub use self::held::Held;
pub(crate) use self::held::Holding;
pub(crate) use self::keeper::{Keeper, Source};
pub(crate) use self::opening::Opening;
pub use self::replay::{Folded, StoredCopy};

/// A change to the stored copy. The driver makes it before any later change to that or to the journal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keep {
    /// Add these entries at the end.
    Append(Bytes),
    /// Add these, and of all that was there when the copy last dialled, leave only the [remnant](StoredCopy::remnant),
    /// or if other copies add to the store, its [sides](StoredCopy::sides_beside).
    Replace(Bytes),
    /// Make all of it durable.
    Flush,
    /// Put its [fold](StoredCopy::fold) in the place of all that is there now. Nothing need wait for that.
    Fold,
    /// Remove all of it, and all that is held. The copy stores no more.
    Erase,
    /// Keep this beside it, until its [fate](crate::Event::Fate) is known. If that fails, make no later change.
    Hold(Box<Held>),
}
