//! What the register says of a release. A record is written once. Only a [`Deletion`] ever takes its place, and that
//! stays, so a name never stands for two states.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use loft_layout::Layout;
use loft_piping::LayoutPiping;
use serde::{Deserialize, Serialize};

use crate::{Accepted, Digest};

/// The start of every release's key in the register.
pub const AREA: &str = "releases/";

const MAX_NAME_BYTES: usize = 64;
const MAX_NOTE_CHARS: usize = 500;

/// A named, settled state of the layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Its name.
    pub name: String,
    /// What its maker said of it.
    pub note: String,
    /// Who made it.
    pub user: String,
    /// When, in UTC.
    pub time: String,
    /// The sites that each computed its digests.
    pub sites: Vec<String>,
    /// What is in it.
    #[serde(flatten)]
    pub contents: Contents,
    /// The first of its problems, all of which its maker accepted by name.
    #[serde(default)]
    pub accepted: Vec<Accepted>,
}

/// What is left of a deleted release. It does not read as a [`Release`], so lists and backups pass over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The release's name.
    pub name: String,
    /// Its digest, for files that were exported from it.
    pub digest: Digest,
    /// Who deleted it.
    pub deleted_by: String,
    /// When, in UTC.
    pub deleted_at: String,
}

/// What a server works out from a settled layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The hash of its layout file.
    pub digest: Digest,
    /// The hash of its whole state, priorities included, which names its snapshot.
    pub state: Digest,
    /// How many shapes it has.
    pub shapes: usize,
    /// How many active constraints.
    pub constraints: usize,
    /// How many checks.
    #[serde(default)]
    pub checks: usize,
    /// How many problems.
    #[serde(default)]
    pub problems: usize,
}

impl Contents {
    /// Works them out.
    pub fn of(layout: &Layout) -> Self {
        Self {
            digest: Digest::of_export(layout),
            state: Digest(layout.digest()),
            shapes: layout.shape_count(),
            constraints: layout.constraints().filter(|constraint| constraint.output().is_some()).count(),
            checks: layout.check_count(),
            problems: layout.problems().len(),
        }
    }
}

/// A release's key in the register. Names that differ only in case share one, as files' names may.
pub fn key_of(name: &str) -> String {
    format!("{AREA}{}", name.to_ascii_lowercase())
}

/// Checks that a name can be part of a URL or a file's name as it is.
pub fn check_name(name: &str) -> Result<()> {
    ensure!(
        name.len() <= MAX_NAME_BYTES
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter)),
        "a release's name is 1 to {MAX_NAME_BYTES} of the letters A to Z, digits, '-', '_' and '.', \
         and starts with a letter or digit, like block-12.rev-B; its note can hold any text"
    );
    Ok(())
}

/// Checks that a note is one short line.
pub fn check_note(note: &str) -> Result<()> {
    ensure!(
        note.chars().count() <= MAX_NOTE_CHARS && !note.contains(char::is_control),
        "a release's note is one line of at most {MAX_NOTE_CHARS} characters"
    );
    Ok(())
}

/// A time since 1970, as RFC 3339 writes it.
pub fn utc(time_us: u64) -> String {
    let time_us = time_us.min(loft_layout::Priority::MAX_TIME);
    humantime::format_rfc3339_micros(SystemTime::UNIX_EPOCH + Duration::from_micros(time_us)).to_string()
}
