//! Forks: different edits under one writer and number.
//!
//! A live layout keeps whichever comes first, so servers can differ. Trailing copies keep both, and the
//! arbiter judges by a layout that is rebuilt from its own while it is in doubt.
//!
//! ```text
//! doubts: a sign of a fork    audit: rebuild from the trailing copy, and compare    record: every copy reloads
//! ```

mod audit;
mod doubts;
mod merge;
mod orphans;
mod prints;
mod rebuild;
mod record;
mod round;

pub use audit::Checkup;
pub(crate) use audit::{Audit, Auditing};
pub(crate) use doubts::{Doubts, Span};
pub(crate) use merge::Merge;
pub(crate) use prints::Prints;
pub(crate) use rebuild::{Rebuild, Sources};
pub use record::{FORKS_ALLOWED, Fork, Forks};
pub(crate) use round::{Asked, Round};
