//! Lost work: one rule, which the trailing copy applies once and for all, and a running copy provisionally.
//!
//! An edit [names](loft_layout::Op::Names) each write that it makes cease to be a source on its author's copy. A user's last
//! write of an attribute is **lost** if the settled layout does not show its value and no edit has named it. A constraint
//! or check is lost if it was rejected, or went with a deleted shape and no edit has removed or named it.
//!
//! A colleague's name does not count if settlement has found the write still a source just after that edit, or if the edit
//! has only rejected definitions.
//!
//! Of two equal writes only the later is a source. An edit that displaces it gives up the earlier too, if it says that its author
//! [had the ruling](loft_layout::Op::HadRulings) which cut that.
//!
//! A write to a deleted shape is replaced by its user's later one to any shape of that line.
//!
//! A shape's first values are not watched, but for the lost ones that are restored with it.
//! Nor is an edit that has no list of names, since the release that made it did not name all that it displaced.

mod aftermath;
mod causes;
mod grave;
#[cfg(test)]
mod growth;
mod lines;
mod namings;
mod open;
mod provisional;
mod reading;
mod recorder;
mod replaced;
mod retied;
mod row;
mod shared_keeps;
mod shelf;
mod spared;
mod stirred;
mod successors;
mod tracing;

pub use loft_layout::{Closing, Key, NotAKey};

pub(crate) use self::aftermath::Aftermath;
pub use self::grave::{BuriedTie, Grave, Shape};
pub(crate) use self::lines::Lines;
pub(crate) use self::namings::Namings;
pub(crate) use self::open::{Open, Rules, writes_in};
pub use self::provisional::{Change, Provisional};
pub use self::reading::{holder, namesakes};
pub(crate) use self::recorder::{GivenUp, Recorder, Timing};
pub use self::replaced::{Import, Replaced};
pub use self::row::{Entry, Row, Thing, Work};
pub(crate) use self::spared::Spared;
pub(crate) use self::tracing::{Behind, behind, trace_winners};
