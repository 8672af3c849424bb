//! Who changed what. A **change** is one gesture, and what it did is how the settled layout differs for it, ripples included.
//!
//! Nothing of that is stored. A [`Rewind`] takes a scratch copy of the settled layout back through the record's
//! [steps](loft_record::Step), and compares values across those that a question is about.
//!
//! Ask a [`Past`]. For any other question, step through a [`Rewind`].

mod catalogue;
mod cone;
mod effect;
mod feed;
mod focus;
mod id;
mod list;
mod measure;
mod past;
mod rewind;
mod ripple;
mod sought;
mod take_back;
mod tally;
mod trial;
mod unlisted;
mod words;

pub use catalogue::Catalogue;
pub use effect::{Effect, Named, Shift, Summary};
pub use feed::{Cursor, Event, Page};
pub use id::{ChangeId, NotAChange, Place};
pub use list::{Change, Listing, Question};
pub use past::Past;
pub use rewind::Rewind;
pub use take_back::TakeBack;
pub use unlisted::Listed;

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The record cannot be read.
    #[error(transparent)]
    Record(#[from] loft_record::Error),
    /// There is no settled layout to go back from.
    #[error("the server has stopped, or is too busy")]
    Unavailable,
    /// Neither the layout nor any step that is kept has this shape.
    #[error("there is no shape {0:.80}, and no change that is remembered deleted one")]
    UnknownShape(String),
    /// No step that is kept is of this change.
    #[error(
        "there is no change {0}: it is mistyped, has not reached this server, or is no longer remembered"
    )]
    UnknownChange(ChangeId),
    /// The steps after a cursor are not all kept, or it is from another past.
    #[error(
        "the changes after this cursor are no longer all kept: take a new cursor, and then read the whole layout"
    )]
    Gap,
    /// A cursor is from before a restore. This one has the same place.
    #[error(
        "the layout has been restored from a backup, and may have lost what you have read: take a new cursor, and then read \
         the whole layout. If you keep only the changes, and read no shapes, go on from {0}"
    )]
    Restored(Cursor),
}
