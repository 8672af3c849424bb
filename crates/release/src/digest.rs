//! A release's digest: the BLAKE3 hash of its layout file.
//!
//! It covers only what an export shows, so a file can be checked against it with no cluster, and with `b3sum`.

use std::fmt;
use std::io::{self, BufRead, BufWriter};
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use loft_exchange::{FacingRule, export_released, state_facings};
use loft_formats::{Lines, left_off_line};
use loft_layout::{Layout, Reading};
use loft_query::Query;
use serde::{Deserialize, Serialize};

/// A hash, written as 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// The digest of the layout file that a layout gives.
    pub fn of_export(layout: &Layout) -> Self {
        Self::of_written(|output| loft_formats::write_layout(layout, output))
    }

    /// The digest of the layout file of the shapes that match a query.
    pub fn of_part(layout: &Layout, part: &Query) -> Self {
        Self::of_written(|output| export_released(layout, part, output).map(drop))
    }

    /// Readies a stored layout for the exports of the part that was released with this digest. Fails unless it comes to that.
    pub fn open_part(self, layout: &mut Layout, part: &Query) -> Result<()> {
        if Self::of_part(layout, part) == self {
            return Ok(());
        }
        for rule in [FacingRule::SeatsFirst, FacingRule::Majority] {
            let mut stated = layout.clone();
            state_facings(&mut stated, part, rule);
            if Self::of_part(&stated, part) == self {
                *layout = stated;
                return Ok(());
            }
        }
        bail!("the released part does not come to its digest {self} here")
    }

    /// Whether it was taken before 0.3.0, of a layout whose file has since gained its numbers that are out of range.
    pub fn is_of_shown_only(self, layout: &Layout) -> bool {
        loft_formats::out_of_range_lines(layout.constraints()).next().is_some()
            && self == Self::of_written(|output| loft_formats::write_shown(layout, output))
    }

    fn of_written(write: impl FnOnce(BufWriter<&mut blake3::Hasher>) -> io::Result<()>) -> Self {
        let mut hasher = blake3::Hasher::new();
        write(BufWriter::with_capacity(1 << 16, &mut hasher)).expect("a hash takes any bytes");
        Self(hasher.finalize().into())
    }
}

/// The digest of a layout file. A byte-order mark, line endings, blank lines and [what is left off](left_off_line) do not count.
///
/// ```
/// let digest = |file: &str| loft_release::digest_of_file(file.as_bytes()).unwrap();
/// assert_eq!(digest("{}\n{\"left_off\":\"specs\"}\n"), digest("{}\n"));
/// ```
pub fn digest_of_file(file: impl BufRead) -> Result<Digest> {
    let (mut lines, mut hasher) = (Lines::new(file), blake3::Hasher::new());
    let passed = Reading::ALL.map(left_off_line);
    while let Some((number, line)) = lines.next_line()? {
        let line = line.map_err(|error| error.on_line(number))?;
        if !passed.iter().any(|it| it == line) {
            hasher.update(line.as_bytes()).update(b"\n");
        }
    }
    Ok(Digest(hasher.finalize().into()))
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl FromStr for Digest {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let hash = blake3::Hash::from_hex(text.trim()).ok();
        Ok(Self(hash.context("a digest is 64 hexadecimal digits, as `loft release list` prints it")?.into()))
    }
}

impl TryFrom<String> for Digest {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> Self {
        digest.to_string()
    }
}
