//! What the register says of a release. A record is written once. Only a [`Deletion`] ever takes its place, and that
//! stays, so a name never stands for two states.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use loft_exchange::{Absence, Imprint};
use loft_layout::{Crew, Layout, ShapeView};
use loft_piping::{LayoutPiping, Problem};
use loft_query::Query;
use serde::{Deserialize, Serialize};

use crate::{Accepted, Digest};

/// The start of every release's key in the register.
pub const AREA: &str = "releases/";

pub(crate) const MAX_NAME_BYTES: usize = 64;
const MAX_NOTE_CHARS: usize = 500;
const MAX_PART_BYTES: usize = 2000;

/// A named, settled state of the layout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
    /// Which shapes it has, unless it has all. Its snapshot is of the whole layout even so.
    #[serde(rename = "where", default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Query>,
    /// Whether that query heeds every digit of a text, and its file names the fittings that it lacks, as since 0.5.0.
    #[serde(rename = "exact", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_exact: bool,
    /// Whether its bills say which allowances they have, as since 0.6.0. An older one's keep their bytes.
    #[serde(rename = "allowances", default, skip_serializing_if = "std::ops::Not::not")]
    pub states_allowances: bool,
    /// Whether its spools are named, its joints closed and its part's file made as from level 9. An older one keeps its papers.
    #[serde(rename = "context", default, skip_serializing_if = "std::ops::Not::not")]
    pub has_context: bool,
    /// A sentence about a name in that query that was perhaps misspelt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// What is in it.
    #[serde(flatten)]
    pub contents: Contents,
    /// The sites that it was made without, if any.
    #[serde(flatten)]
    pub absence: Absence,
    /// The first of its problems, all of which its maker accepted by name.
    #[serde(default)]
    pub accepted: Vec<Accepted>,
}

impl Serialize for Release {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// A release keeps the shapes that its query picked when it was made.
impl<'de> Deserialize<'de> for Release {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let release = Self::deserialize(deserializer)?;
        let part = release.part.map(|part| if release.is_exact { part } else { part.rounding_texts() });
        Ok(Self { part, ..release })
    }
}

impl Release {
    /// Has the layout of its snapshot read by the rules that it was made under.
    pub fn ready(&self, layout: &mut Layout) {
        if !self.has_context {
            layout.read_as_in_0_6_0();
        }
    }

    /// What its exports say of it.
    pub fn imprint(&self) -> Imprint {
        Imprint { name: self.name.clone(), digest: self.contents.digest.to_string() }
    }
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
        let (contents, problems) = Crew::for_items(layout.shape_count())
            .both(|| Self::unsearched(layout), || layout.problems().len());
        Self { problems, ..contents }
    }

    /// The same with no problem counted.
    pub fn unsearched(layout: &Layout) -> Self {
        let (digest, state) = Crew::for_items(layout.shape_count())
            .both(|| Digest::of_export(layout), || Digest(layout.digest()));
        Self {
            digest,
            state,
            shapes: layout.shape_count(),
            constraints: layout.constraints().filter(|constraint| constraint.output().is_some()).count(),
            checks: layout.check_count(),
            problems: 0,
        }
    }

    /// Those of a part of the same layout, with no problem counted.
    pub fn of_part(self, layout: &Layout, part: &Query) -> Self {
        let mut is_in = vec![false; layout.shape_slots() as usize];
        part.shapes(layout).for_each(|shape| is_in[shape.slot() as usize] = true);
        let holds = |shape: ShapeView| is_in[shape.slot() as usize];
        Self {
            digest: Digest::of_part(layout, part),
            state: self.state,
            shapes: is_in.iter().filter(|&&it| it).count(),
            constraints: layout
                .constraints()
                .filter(|it| it.output().is_some() && it.shapes().all(holds))
                .count(),
            checks: layout.checks().filter(|it| it.shapes().all(holds)).count(),
            problems: 0,
        }
    }
}

/// The problems that stand in the way of releasing a part of a layout, or else all of it.
pub fn problems_of(layout: &Layout, part: Option<&Query>) -> Vec<Problem> {
    part.map_or_else(|| layout.problems(), |part| part.problems(layout))
}

/// Checks that a query is short enough for a record.
pub fn check_part(part: &Query) -> Result<()> {
    ensure!(
        part.to_string().len() <= MAX_PART_BYTES,
        "a release's query is at most {MAX_PART_BYTES} bytes; give its shapes an attribute, such as block, and name that"
    );
    Ok(())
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
