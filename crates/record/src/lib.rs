//! The record of what settlement has found, and each user's inbox of it. It has no I/O and no clock.
//!
//! ```text
//! a cut's rows ── Record::write ── a series for each topic ── Inboxes::page ── Inbox::take ── entries
//! ```
//!
//! A [`Record`] is a function of the cuts, so every server has the same one, in the same volumes. Nothing in it is ever
//! rewritten: an entry is closed by a later row, and whole volumes pass the retention.

mod changes;
mod entries;
mod forecast;
mod formulas;
mod graves;
mod inbox;
mod mended;
mod open;
mod pages;
mod record;
mod report;
mod series;
mod staged;
mod untied;

pub use changes::{Changes, Sheaf, Step};
pub use entries::{OpenEntry, Side};
pub use forecast::{Continued, Forecast, Pace};
pub use inbox::{Change, Finding, Inbox};
pub use open::MAX_OPEN_ENTRIES;
pub use pages::Inboxes;
pub use record::{Record, Terms};
pub use report::{Matter, Report};

/// How long the record and the history last.
pub const RETENTION_DAYS: u64 = 400;
/// The same in microseconds.
pub const RETENTION_US: u64 = RETENTION_DAYS * 24 * 3600 * 1_000_000;

/// Why a part of the record cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The library failed, or lacks a volume.
    #[error("cannot read or write a volume of the record: {0}")]
    Library(#[from] std::io::Error),
    /// Some rows are not what this program writes.
    #[error("cannot use rows of the record: {0}")]
    Decode(#[from] postcard::Error),
    /// A forecast cannot go back far enough for an overdue edit.
    #[error(transparent)]
    Annals(#[from] loft_settlement::AnnalsError),
}

fn encode(value: &impl serde::Serialize) -> bytes::Bytes {
    // Most rows fit here, and so take one allocation.
    match postcard::to_slice(value, &mut [0; 1024]) {
        Ok(bytes) => bytes::Bytes::copy_from_slice(bytes),
        Err(_) => {
            let mut bytes = Vec::new();
            loft_settlement::put(&mut bytes, value);
            bytes.into()
        }
    }
}
