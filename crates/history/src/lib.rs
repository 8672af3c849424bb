//! Who changed each shape, and when: one server's index of past edits.
//!
//! A [`History`] is given each batch and ruling as it becomes visible, and keeps its own files, so trimming the
//! log takes nothing from it. It knows exactly which items it has. What it lacks can be copied from a peer's.
//!
//! ```text
//! items ── rows ── recent (memory, and a journal) ── whole segments ── thinned segments ── remains
//! ```
//!
//! Rows may be held twice, since segments from peers overlap. Readers drop the repeats.

mod archive;
mod coverage;
mod frame;
mod history;
mod journal;
mod query;
mod regain;
mod remains;
mod rows;
mod segment;
mod sightings;
mod upkeep;
mod writes;

pub use archive::Archive;
pub use coverage::Coverage;
pub use history::{History, Limits, Offer, RETENTION_DAYS, RETENTION_US};
pub use query::{Answer, Change, Event, MAX_CHANGES, Override, Question, Sighting};

fn invalid(cause: impl ToString) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, cause.to_string())
}
